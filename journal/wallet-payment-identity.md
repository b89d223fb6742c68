# One success, one payment

> Replaced by [A withdrawal is a key and a nonce](withdrawal-keys.md).

## Problem

Twenty concurrent equal `pawl wallet send --wait` commands all exited 0, and 12 to 16 were paid. Commands that read the same `next_nonce` signed the same bytes,
because Ed25519 is deterministic. The node cannot tell those from a retry, which must succeed. The transaction format had to stay at version 1.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The node says whether a transaction is new | Two nodes both say yes. |
| A lock file | It covers one machine and one node: the next node may not have the previous transaction yet. |
| A random memo | Exchanges route deposits by memo, and stake actions have none. |
| An index from sender and nonce to the transaction, for retries | A row for every transfer on every node. A retry could also claim an equal payment of another command. |
| A salt in the signature's nonce | Chosen. The hash covers the signature, and verifiers do not change. |

A command never signs a second transaction after losing a nonce. A refusal does not prove that the first is void, since a proxy may have repeated it on another node,
and a node that falsely answers `failed` could collect one payment per attempt.

The salt makes a retry with `--nonce` a different transaction, which is safe but fails if the first arrived. A local log of salts restores the idempotent retry, and its lock
orders the commands of one machine.

## Without `--wait`

Two nodes can each accept one transaction of a nonce, so returning on acceptance still reports both. Only finality settles it, but waiting 180 s by default would break every script
that sends and then tracks. The command waits until its own hash is mined below two pivot blocks, and a command whose nonce another transaction has taken waits for finality.
What remains needs a nonce collision across nodes together with a deeper reorg, or with 10 s without a block.
