//! Keeps across a restart when this node received its oldest unfinalized block (rule R4).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::{ChainBackend, ChainSummary, Context, finalizer::Finalizer};

const DATES_KEY: &[u8] = b"engine/oldest-block";

/// Unix times on this node's wall clock.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockDates {
    hash: Hash,
    /// When a peer first named the block.
    known_at_ms: u64,
    /// When its pivot time was zero.
    pivot_start_ms: u64,
}

impl BlockDates {
    pub fn compute_known_time(&self, wall_time: Duration) -> Duration {
        wall_time.saturating_sub(Duration::from_millis(self.known_at_ms))
    }

    /// Unlike the pivot time that votes follow, it includes the downtime.
    pub fn compute_pivot_time(&self, wall_time: Duration) -> Duration {
        wall_time.saturating_sub(Duration::from_millis(self.pivot_start_ms))
    }
}

pub(crate) struct BlockDateRecorder {
    /// What an earlier process has stored.
    restored_dates: Option<BlockDates>,
    stored_hash: Option<Hash>,
    /// The executed height at the previous tick.
    tick_height: Option<u64>,
}

impl BlockDateRecorder {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let restored_dates = store.load::<BlockDates>(Table::Metadata, DATES_KEY)?;
        let stored_hash = restored_dates.map(|dates| dates.hash);
        Ok(Self { restored_dates, stored_hash, tick_height: None })
    }

    /// Returns the dates that an earlier process has stored for the oldest block of `summary`.
    pub fn find_restored_dates(&self, summary: &ChainSummary) -> Option<BlockDates> {
        let hash = summary.oldest_pivot_time.and(summary.oldest_confirmed_hash)?;
        self.restored_dates.filter(|dates| dates.hash == hash)
    }

    /// Stores the dates of a new oldest block, without a sync. It does nothing while each tick has another
    /// checkpoint, or while the timers of this process may omit a download or a downtime.
    pub fn handle_tick<B: ChainBackend>(
        &mut self,
        context: &Context<B::Message>,
        backend: &B,
        finalizer: &Finalizer,
    ) -> StoreResult<()> {
        let (checkpoints, height) =
            (&context.checkpoints, context.checkpoints.get_executed().height);
        if self.tick_height.replace(height) != Some(height)
            || finalizer.has_downloaded_checkpoint
            || finalizer.is_restarted()
        {
            return Ok(());
        }
        let summary = backend.create_summary()?;
        let (Some(hash), Some(pivot_time)) =
            (summary.oldest_confirmed_hash, summary.oldest_pivot_time)
        else {
            return Ok(());
        };
        if self.stored_hash.replace(hash) == Some(hash) {
            return Ok(());
        }
        let to_date = |age| checkpoints.wall_time.saturating_sub(age).as_millis() as u64;
        let known_at_ms = to_date(summary.compute_known_time(context.now));
        let dates = BlockDates { hash, known_at_ms, pivot_start_ms: to_date(pivot_time) };
        let mut batch = Batch::default();
        batch.put(Table::Metadata, DATES_KEY, &dates);
        checkpoints.store.write(batch)
    }
}
