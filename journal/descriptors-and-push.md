# Descriptors, the HTTP API and the webhook

> Partly replaced by [No row depends on the progress of a registration](registration-progress.md).

Builds on `crediting-roles.md`, which had rejected descriptors because the built-in chain has no public derivation, and on `address-registry.md`.

## The problem

An independent tester (a model) tried pawl as an exchange. The only input was an address file that all instances had to share, each new line scanned the whole chain again, and the books had to poll SQL.

## Descriptors

**Invariant.** A checkpoint is scanned only while each descriptor is registered for its lookahead beyond every index that is used up to and including that checkpoint. Otherwise it is scanned again once that holds.
Derived addresses are ordinary entries of the registry, so the crediting rule has no new input. These options were argued, and only the last was built:

| Option | Why not |
|---|---|
| Register each extension from the first checkpoint, as a file does | Each payment to a new index would scan the whole chain again. |
| Register it from the current checkpoint | `--rescan` could never credit a payment beyond the lookahead, and a backfill would have to lower the entries. |
| Scan first, extend afterwards, and let the backfill repeat the checkpoint | Change beyond the edge is an unknown sender in the first scan, so its payment to a deposit address is credited for good. |
| Derive within the scan | It holds the lock for as long as the lookahead is large, and the credit limit has summed the checkpoint before. |
| **Mark the used indexes, derive outside the lock, and try the checkpoint again** | Chosen. It costs two more commits for a checkpoint with a new greatest index. |

A derived entry counts from the first checkpoint, but its registration makes nothing unscanned. So any later scan credits a payment that was beyond the lookahead, which is late and never wrong.
One case needed its own line: a backfill can show that an index was used earlier than the scans of later checkpoints assumed. A late row therefore makes the following checkpoints unscanned.

The descriptors are in the state, and not only in the options, so that an instance without them cannot scan past the edge, and a restore moves them back with the cursor. They are identified by their first 64 scripts,
because one wallet has many spellings, and `multi` and `sortedmulti` share some scripts.

A lack of more than 10,000 deposit addresses does not hold new checkpoints, since raising a lookahead to millions takes minutes. Meanwhile a sweep from an address that is still missing to a deposit address is a credit, as with a large file.
A million addresses are sorted together, for the reason in `address-registry.md`.

A seeded model plays payments at and beyond the edge, change that is spent in its own checkpoint, two instances with different options, and restores.

I assumed that Litecoin Core exports descriptors. Debian's 0.21.2 has neither descriptor wallets nor `listdescriptors`. The JSON formats of Bitcoin Core and HWI are tested with documents that I wrote, not with those programs.

## The API and the webhook

The routes, their handlers and the OpenAPI document come from the same types. One thread runs all writes, so crediting waits for at most one request of an instance.

`pawl_credits` is already an ordered outbox, so a webhook needs only a cursor. A lease with an expiry time would need a common clock and writes while idle. Instead a sender stores a random claim for each page,
and another instance takes over when it has seen the same claim for 1.5 timeouts of its own clock. A replay clears the claim, so a late acknowledgement cannot undo it.
A page of 100 credits costs one commit, where one request for each credit would cost 100.

## What a tester found

An independent tester (a model) followed the guide in 7 commands, and found that I had treated delivery as a plain read:

| Find | Now |
|---|---|
| The webhook started before `--own-addresses` applied, and pushed the hot wallet's old credits in 9 of 10 starts. | A page is read only from a snapshot that has the instance's own addresses, as a scan is. |
| A page omits an invalid credit, so one that became valid again was never pushed. | Regaining the role `deposit` moves the webhooks back. A reader of the API must ask for that address. |
| `set-role` of a descriptor overrode a listed own address. | Such an entry is marked as the operator's choice. |
| After a restore, a credit is pushed with its descriptor's label before the customer's is registered again. | Pages show a label that is set later. The first push still had the descriptor's, because one field had both meanings. Now `descriptor_label` is separate, and `label` is the registered one or null. Waiting for the label is no option: a restored database cannot know that it had one. |

## Figures

`docs/performance.md` has them: one run for each database, on processes, with a development build on a shared and overloaded machine. On SQLite, 10 million addresses took 27 µs each. Derivation and registration alternate
instead of overlapping, and two instances both derive each range. I did not separate their shares, so the distance from the roofline is unknown.
On PostgreSQL the cursor once stood still for 11.5 s during the registration, while two threads of derivation, the server, the nodes and my tests shared 2 cores. I did not find out which of them caused it.
I could not reproduce it. With 10 million listed addresses on 3 cores, and with 6 million derived ones on 2, PostgreSQL logged no statement of over 0.4 s, though its default `max_wal_size` forced a checkpoint every 6 to 50 s.
For the list, the cursor stood still for 12.9 s while the file was read and staged, and afterwards for at most 1.9 s. The descriptor took 317 s. So the machine's load remains the probable cause.
