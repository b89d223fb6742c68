# Stake from a cold key, open registrations, and what certificates show about a signer

## Problem

A trial as a staker (by a model) found that a watch-only wallet fails with `the wallet has no private keys`, that delegation needs the signer's keystore for each delegator, and that nobody can pay signers by evidence.

## A lock by PSBT

Rule B12 reveals the 240-byte registration in the witness of input 0, under a script that hashes three 80-byte items. That is no miniscript, so no wallet signs it. But the rule never required that script's key to be the owner's.

| Option | Result |
|---|---|
| The owner signs the reveal script | Only pawl can, so no hardware wallet could lock. |
| The whole amount passes through a single-use key on the online machine | One PSBT, but that machine can steal the stake, which is what a cold key is meant to prevent. A lock whose fee is too low strands it. |
| A new rule that links a stake output to a later reveal | One PSBT, but the ledger would store pending locks, and it would need version 5. |
| **The single-use key holds 10,000 units, and the rest comes from the owner's P2WPKH output** | Two PSBTs with standard inputs, signed together. It needs no new rule, and the lock itself proves that the signer has the owner key. |

The lock's hash must be known before the payment is signed, so the payment may spend only SegWit coins. For P2SH-SegWit, the input script follows from the PSBT's redeem script.

The stake script is the miniscript `and_v(v:pk(K),after(T))`. Litecoin Core 0.21 cannot sign it even in a PSBT, as the guide's test shows, so `pawl stake sign` does it beside an offline node. That creates a trap: a wallet can sign the lock, and turn out 180 days later not to sign the withdrawal. So a withdrawal can be prepared before its lock is sent, and the guide verifies its signature first.

`embit` 0.8, as an independent signer with a BIP 84 key, signed all three files from their derivation paths, and derived the same script from the printed descriptor. That was one run, and is not in CI. No device has been tested.

## Open registrations

`owner_proof` stops a thief from registering a copied key first. On the built-in chain that matters, because a key has one owner. Beside Litecoin, outputs only add up, so the proof is merely the signer's consent. From version 5 a signature on the zero address gives that consent to everybody. It costs a second verification for such a lock and for an invalid one, each of which locks a minimum stake.

Dropping the consent altogether would have allowed a one-transaction lock that names a known key. It was rejected: a signer could then be given seats that it never agreed to serve.

## The participation report

The first idea was to count each key in the `signers` of certificates. That is wrong to pay by: a certificate closes at the quorum, nodes hold different ones, and whoever has the shares chooses. Paying by it would reward proximity, and pay proposers to leave rivals out.

Checkpoints already carry `participation` (rules A16 and C8), which is under the checkpoint's hash, and which a late signer can enter for a whole term. The report pays by that, and shows the certificate count beside it. Its weakness is that it proves one signature per term. A finer record would need a change of what is certified.

An export is one chain of parent hashes, so a record of any of its terms authenticates all of it. That matters because last month's record has expired by the time of a payment. The verifier keeps one term in memory.
