# Every place that deletes or replaces a node's final history

| Place | Deletes or replaces | Established first |
|---|---|---|
| `DataDirectory::recover_content` | The files of an incomplete store | Their source database is there, or they hold no row. |
| `DataDirectory::abort_creation` | The copy of a failed migration or backup | This process created it, and the source is unchanged. |
| `DataDirectory::create_placeholder` | `chain.sqlite` and its log | The copy was verified under the same lock, or has every row of it, or the file has no table. |
| `back_up_store` | Files in its target | The target was empty, and the source is the store that a node would open. |
| `LogFile::truncate_file` | The end of the log | The valid records reach every synced position. |
| `delete_unreferenced_files`, the compactor | Runs, logs and value files | A durable manifest names their replacements, and those are present. |
| `Pruner::run_step`, `Dag::prune_epochs` | Certificates, receipts and blocks | They are older than the retention in certified time, and three terms below a durable checkpoint. |
| `SnapshotSync::store_history` | Handoffs and records | They are verified, and no stored certificate of their height differs. |
| `complete_installation` | The state and all earlier history | The root is certified, the history is beyond the retention or was never current (N7), and the peer has not contradicted it (N8). |
| `Archive::finish_snapshot`, `delete_other_chunks` | Chunks | No retained snapshot has them. |
| `pawl genesis recover` | Nothing; it refuses an existing output directory | A later checkpoint in the directory or an export needs `--checkpoint`. |

Five of these lacked their check: see [backups](incomplete-backups.md), [the second upgrade](second-upgrade-deleted-history.md), [the stale flag](stale-initial-sync-flag.md), [another history](snapshot-over-another-history.md)
and [the recovery](recovery-proof-contradicted-by-directory.md).
