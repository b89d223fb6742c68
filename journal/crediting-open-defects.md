# Why some defects of crediting stay open

Each was read again. K11 and K12 have since been fixed, and none of these options was built.

| Id | What a fix would need | Verdict |
|---|---|---|
| K8 | In its test, the row is deleted, passed and restored while no instance runs, so the service sees the same database before and after. | No fix of that form exists. After two restores, an older backup and then a newer one, the service does see the abandoned ids. It could keep their ranges beside the journal and repeat those credits, but only for the API: a reader of the table needs a new id, which the operator's foreign keys forbid. |
| K14 | A limit in a final-only node. pawl does not know which outputs are the exchange's deposits, so it has no amount to count. | It could only withhold every block until a stock node has confirmed it, which is a limit of 0 and needs new settings. As a default it would stop crediting in a 70% attack. `pawl deposits` is the path with a limit. |
| K9 | A credit that cannot depend on the new descriptor. A sender is the hash of a script, so any can be one of its addresses, and only the backfill shows how far its indexes reach. | Every credit depends on it. Crediting meanwhile, and disputing afterwards, would break [the rule](registration-progress.md) that a sweep from a stored descriptor is never credited. Only a faster registration shortens the wait. |
| K10 | Crediting by the previous version of a file while the new one is read. | A sweep from an address that only the new version lists would be credited and then disputed, although the exchange had listed it in time. The wait is the answer on which no money moves, and `register --unused` has none. |
| K23 | A proof that no other receipt pays the exchange. | Without one deposit, a bundle equals the export of a database in which that credit is invalid, so no verifier can refuse it. Completeness needs the list of addresses and every receipt of the period, which is another product. |

K23 was read once more, and the verdict holds. A digest in the last line can be recomputed as the count can, and a signature needs a key that the exchange and its auditor do not share.

K22 was read, and nothing was built. To drop a replaced deposit at once, the node's copy of the mempool needs an index of spent outputs. The two other limits bound the service's memory.
