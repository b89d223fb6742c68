# `pawl stake`, read against Litecoin Core's source

A model compared what the commands assume with the source of 0.21.5.6.

| Assumption | Source | Fix | Test |
|---|---|---|---|
| `dumpprivkey` uses Bitcoin's version bytes | The main network uses 176, which the `bitcoin` crate refuses. So `lock`, `renew` and `withdraw` could not work there. Test networks share Bitcoin's byte. | Any version is accepted; the key is compared with the owner's anyway | `secret_key_of_each_network_is_parsed` |
| Only the number of ancestors can refuse the lock after its payment | Each ancestor also has at most 25 descendants, and both sets at most 101 kB | All four limits are checked first | `nothing_is_paid_for_a_lock_that_exceeds_the_descendant_limit` |
| If the payment's fee suffices, so does the lock's | Change that would be dust goes to the payment's fee | The lock's fee is compared with `mempoolminfee`, and an estimate is rounded up | `nothing_is_paid_for_a_lock_whose_fee_is_too_low` |
| A descriptor wallet has `listdescriptors` | 0.21 has such wallets, but not that call | The error names the cause | |
| Only the enforcing node needs 0.21.5.6 | pawl also invalidates blocks of a final-only node, which can hang 0.21.2 | It needs that version too | `final_only_node_needs_the_minimum_version` |

These are as assumed: the address prefixes and message starts of the three networks, error -11, `missing-inputs`, the default `maxfeerate`, and the limits on witness items and data outputs.
Litecoin's dust limit is ten times Bitcoin's, but the node applies it before it looks for inputs, so the test of the lock finds it before anything is paid.

Oversized checkpoints do not hide a stake proof. A proof may have 32 KiB and has a message of its own, and [a signer ignores a Sign vote above 1,800 bytes](bugs/oversized-evidence.md).
