# Damage to the last synced write passed for a power loss

**Found by** an earlier audit (a model), and until now only stated in the manual. If the last acknowledged batch was damaged, and the power failed before the record of its sync was durable, the node discarded it as a torn end.

**Cause.** Neither the sync marker nor the log's sync record was durable when a sync returned. With one sync per batch, no format can tell a torn batch from one that was complete and then damaged: both leave the same bytes.

**Fix.** The marker is synced after the log and before the sync returns, also at a start. A second copy of each batch within the one sync was rejected, because it doubles the bytes written. The sync records stay, for a marker that is itself stale.

**Cost.** A second `fdatasync` per sync, of one overwritten sector. In a loop of 500 on a loaded virtual disk, its median was 0.21 ms, after 0.55 ms for that of a 4,000-byte append. On a disk whose flush dominates, a sync takes twice as long. The format is unchanged.

**Test.** `damage_to_the_last_synced_batch_is_reported_after_a_power_loss`.
