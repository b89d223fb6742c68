# The verified deposit stream and the crediting service

## Proving that nothing was left out

A proof per deposit shows inclusion only. The stream therefore downloads every receipt of every checkpoint and recomputes the root; the address filter is
local, so nodes never learn the exchange's addresses. That is about 330 bytes of JSON per transfer: 4 kB/s at 40,000 an hour.

The cursor is a height and three hashes. It holds the committee's hash and not its record, which any node can supply, so storing it with each credit is cheap.

## Polling and failover

A node that says "nothing new" cannot be told from a pause, so one subscription with a failover timeout would add that timeout to the wait whenever a node
lags or lies. That design was not built. The stream long-polls two nodes at once, the last one that delivered and one in rotation, and takes the first valid answer.
It costs twice the download. `cargo bench -p pawl-client --bench stream`, mock nodes on loopback, load average near 90 on 32 cores:

| Hanging nodes listed before the good one | Final to delivered, p50 | Maximum of 100 |
|---|---|---|
| 0 | 1.7 ms | 6.9 ms |
| 1 | 2.4 ms | 22 ms |
| 2 | 1.7 ms | 1.48 s, once |

A checkpoint larger than a page is downloaded in parts, and only after its certificate has verified: otherwise a forged `receipt_count` would set the memory use.

Catching up costs one pairing per checkpoint. Verifying a page in parallel gave 993, 1,529 and 1,148 checkpoints a second against 580, 479 and 307 on one thread,
with no core idle; an idle machine was not available. Checking only the last certificate of a page and following parent hashes back would be faster still, but
a stream that verifies every certificate is easier to audit.

## Exactly once

The first idea was a compare-and-swap on the cursor, with the loser restarting its stream. The service instead makes inserts idempotent (a unique transaction
hash) and lets the cursor only advance. Two instances then need no leader, and `--rescan` needs no code of its own. One case remained: a database that is restored while
the service runs would get a gap, so each transaction checks that the stored cursor has not moved behind the batch. A lock per transaction makes `id` grow in commit order.

Memos are stored as bytes, because PostgreSQL's `text` refuses NUL and one such memo would stop crediting for ever. SQLite amounts are text, because its integers end at 2^63.

The watch list only grows within a process, and is reloaded after checkpoints arrive and before they are filtered. A file that is caught half rewritten thus hides no known address.
A million addresses load in 1.3 s and 107 MiB (unoptimized build).

## Review of the signature wrapper

Against blst 0.3.17: `key_validate` and `sig_validate(.., true)` check the subgroup and the identity, so `verify` may skip both. The sum of valid keys can still be the
identity; `verify` refuses it, and a test pins that. `aggregate_signatures` skips the subgroup check on purpose, as its result is verified. No defect was found.
The public `aggregate_verify` and `hash_to_G2` vectors cover operations that the wrapper does not expose.

A certificate is 688 to 700 bytes. It verified in 1.3 to 1.9 ms (p50) with cached keys and in 12 to 19 ms with none, at a load average of 85 to 170
(`cargo bench -p pawl-certificate`). The target of 1.5 ms still has to be confirmed on an idle machine.
