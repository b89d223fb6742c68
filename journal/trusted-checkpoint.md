# The trusted checkpoint, old conflicts and the genesis check

## Problem

A retired committee can sign any history at no cost. A new node took the first certified history that it received, and the same keys could halt every running node with one
certificate of an old height.

## The setting

| Option | Outcome |
|---|---|
| Trust a committee record | Rejected. A record covers a seed and a stake table, not the history of its own term. A checkpoint hash covers everything before it, and `pawl_getStatus` already reports one. |
| Sync forward, and compare at the trusted height | Rejected. Certificates are append-only, so a forged prefix would need a rollback, and an attacker could make the node start over any number of times. Execution would wait for the last certificate. |
| Start from a snapshot at the checkpoint | Rejected. A checkpoint has no state root, and an exchange needs the old receipts. |
| Follow parent hashes backward, store each hash, then sync forward as before | Chosen. No false certificate is ever stored, and each executed checkpoint can be reported at once. |

The cost is a second download of the missing certificates, 256 per round trip and without pairings, and one temporary row per height. The search survives a restart.
A node without the setting holds two more fields and has no further timer.

A signer is idle below the trusted height. Otherwise a retired quorum could answer its `Query` with "nothing newer", and G7 would give it a guard at an old height.
The one-second timeout of G6 starts when the voter first runs, because it would otherwise have passed before the first query.

## Old conflicts

A conflict halts a node exactly while L12 keeps the stake of that term locked. An older certificate is still verified before it is logged, so the warning cannot be forged;
it costs one pairing and the link, as an invalid one does. The price: two groups of nodes that were separated for longer than the period no longer halt when they meet.

## The genesis check

| Option | Outcome |
|---|---|
| Verify at every start | 2,000 test nodes would each pay for 300 proofs, and so would each restart. |
| Verify once per data directory | Chosen as the default. The store records the chain id. |
| A `chain_id` in the config stands for the check | Chosen as well; `testnet init` writes it. The error for a mismatch does not print the file's id, so that nobody pins an unchecked one by copying it. |
