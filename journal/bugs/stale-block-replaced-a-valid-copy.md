# A stale block replaced the only valid copy of a payment

**Found by** an independent tester (a model). A displaced chain of 40 payments exceeded the mempool's limit of 25, so the rest stayed unverified. One stale block then had payment 30 with a flipped bit in its signature, and 11 payments stayed `pending`. It also lost an acknowledged payment.

**Cause.** A hash covers no witness, and a node validates no script of a stale block. The outbox let any later copy replace an unverified one, so that a block's copy would replace a client's stripped one.

**Invariant.** No copy is discarded until a mempool has returned one.

| Option | Verdict |
|---|---|
| Keep the first copy | The attacker sends its block first. |
| Prefer a copy from a connected block | It needs each source's word on what it has validated. An honest stale block is never connected, and would tie with the attacker's. |
| **Keep every distinct copy, and submit all** | Chosen. Only the node can tell which is valid. Each further copy costs a block, and counts against the row's origin. Copies that exceed one request take turns. |

The marker of an integration transaction is not covered by the hash either, and the newest copy's marker decided whether a row was ever submitted. Now one copy without it suffices.

**Bounds.** A reviewer (a model) found that a copy did not cost a block. A node checks no input of a side block, so one block can have thousands of copies, or thousands of spenders of one output. Each rewrote a longer row, in one step: by calculation 12 GB for one copy of 3 MB and 4,000 small ones.
Copies from the border node also count against the row's origin, which their reader does not check, so nothing limited a row.

- A block now adds one spender per output. A block with two is invalid, so it has displaced no payment.
- A row discards its largest copies beyond 4 MiB, which weakens the invariant. To displace a valid copy takes 10 blocks if it has the largest standard size, and 16,000 if it has 250 bytes. Discarding the newest would take one.

**Tests.** `verified_copy_replaces_any_other_and_is_never_replaced` asserted the replacement. `only_a_verified_copy_replaces_another_and_is_never_replaced` has its steps and more. The model node accepts every witness, which is why no seed found this.
