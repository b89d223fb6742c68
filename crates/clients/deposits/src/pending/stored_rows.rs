//! A copy of the table of unfinalized deposits, so that a round reads and writes only what has changed.
//!
//! Another instance or a restore can outdate it until it is loaded again. That shows no credited deposit as
//! pending, because the view decides that.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{
    PendingDeposit,
    table::{load_cache, write_cache},
};
use crate::{
    TransferKey,
    database::TRANSFER_TABLES,
    state::State,
    store::{CHUNK_ROW_COUNT, Store},
};

/// The time between two loads is at least this, and this multiple of the last one's duration.
const MIN_LOAD_INTERVAL: Duration = Duration::from_secs(5);
const LOAD_INTERVAL_FACTOR: u32 = 50;

/// A key with its new row, or with `None` for a deletion.
pub(super) type Change = (TransferKey, Option<PendingDeposit>);

#[derive(Default)]
pub(super) struct StoredRows {
    pub rows: HashMap<TransferKey, PendingDeposit>,
    /// The listed and stored keys that have a credit or an internal transfer.
    pub settled_keys: HashSet<TransferKey>,
    /// The last id of each table of transfers that `settled_keys` reflects.
    last_ids: [i64; 2],
    next_load_time: Option<Instant>,
}

impl StoredRows {
    /// Catches up with the snapshot of `state`. `listed` has the deposits that the node lists.
    pub fn update(
        &mut self,
        store: &mut Store,
        state: &State,
        listed: &HashMap<TransferKey, PendingDeposit>,
    ) -> Result<()> {
        let (start_time, last_ids) =
            (Instant::now(), [state.credits.last_id, state.internal_transfers.last_id]);
        let mut should_load = self.next_load_time.is_none_or(|time| time <= start_time);
        for (table, (old_id, new_id)) in
            TRANSFER_TABLES.into_iter().zip(self.last_ids.into_iter().zip(last_ids))
        {
            if !should_load && old_id != new_id {
                // Beyond that many new rows, a lookup of each pending key is cheaper.
                let limit = self.rows.len().max(listed.len()).clamp(1, 10 * CHUNK_ROW_COUNT);
                let rows = store.load_page(table, old_id, limit)?;
                should_load = rows.last().is_none_or(|row| row.id != new_id);
                self.settled_keys.extend(rows.iter().map(|row| row.get_key()));
            }
        }
        let mut unknown_keys = Vec::new();
        if should_load {
            self.rows = load_cache(store)?.into_iter().map(|row| (row.get_key(), row)).collect();
            self.settled_keys.clear();
            unknown_keys.extend(self.rows.keys().copied());
        }
        let is_unknown =
            |key: &&TransferKey| !self.rows.contains_key(key) && !self.settled_keys.contains(key);
        unknown_keys.extend(listed.keys().filter(is_unknown).copied());
        for table in TRANSFER_TABLES {
            self.settled_keys.extend(store.find_keys(table, unknown_keys.iter().map(|key| key.0))?);
        }
        self.settled_keys.retain(|key| self.rows.contains_key(key) || listed.contains_key(key));
        self.last_ids = last_ids;
        if should_load {
            let interval = MIN_LOAD_INTERVAL.max(start_time.elapsed() * LOAD_INTERVAL_FACTOR);
            self.next_load_time = Some(start_time + interval);
        }
        Ok(())
    }

    /// After an error, the caller discards this copy.
    pub fn apply_changes(&mut self, store: &mut Store, mut changes: Vec<Change>) -> Result<()> {
        changes.sort_unstable_by_key(|(key, _)| *key);
        write_cache(store, &changes)?;
        for (key, row) in changes {
            match row {
                Some(row) => self.rows.insert(key, row),
                None => self.rows.remove(&key),
            };
        }
        Ok(())
    }
}
