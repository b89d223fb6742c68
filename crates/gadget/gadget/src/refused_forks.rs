//! The most recently refused forks, for display. They are stored, so that a restart hides none.

use std::mem;

use pawl_certificate::Hash;
use pawl_status::RefusedFork;
use pawl_store::{Batch, Store, StoreResult, Table};

const REFUSED_FORKS_KEY: &[u8] = b"status/v1/refused_forks";
const MAX_FORK_COUNT: usize = 16;

/// The fields of a [`RefusedFork`], in their order.
type StoredFork = (Hash, u64, u64, u64, u64);

pub struct RefusedForks {
    /// Oldest first.
    forks: Vec<RefusedFork>,
    is_saved: bool,
}

impl RefusedForks {
    pub(crate) fn load(store: &dyn Store) -> StoreResult<Self> {
        let rows: Vec<StoredFork> =
            store.load(Table::Metadata, REFUSED_FORKS_KEY)?.unwrap_or_default();
        let create_fork =
            |(tip_hash, tip_height, own_tip_height, finalized_height, refused_at_ms)| RefusedFork {
                tip_hash,
                tip_height,
                own_tip_height,
                finalized_height,
                refused_at_ms,
            };
        Ok(Self { forks: rows.into_iter().map(create_fork).collect(), is_saved: true })
    }

    /// Runs once per tick, so that peers cannot set the rate of writes.
    pub(crate) fn save_changes(&mut self, store: &dyn Store) -> StoreResult<()> {
        if mem::replace(&mut self.is_saved, true) {
            return Ok(());
        }
        let create_row = |it: &RefusedFork| -> StoredFork {
            (it.tip_hash, it.tip_height, it.own_tip_height, it.finalized_height, it.refused_at_ms)
        };
        let (rows, mut batch) =
            (Vec::from_iter(self.forks.iter().map(create_row)), Batch::default());
        batch.put(Table::Metadata, REFUSED_FORKS_KEY, &rows);
        store.write(batch)
    }

    pub(crate) fn get_forks(&self) -> &[RefusedFork] {
        &self.forks
    }

    pub fn contains_tip(&self, tip_hash: &Hash) -> bool {
        self.forks.iter().any(|fork| fork.tip_hash == *tip_hash)
    }

    /// With `replaces_newest`, `fork` is an extension of the newest entry.
    pub fn add_fork(&mut self, fork: RefusedFork, replaces_newest: bool) {
        if replaces_newest {
            self.forks.pop();
        } else if self.forks.len() >= MAX_FORK_COUNT {
            self.forks.remove(0);
        }
        self.forks.push(fork);
        self.is_saved = false;
    }
}
