//! What the gadget needs of a proof-of-work node.

use std::{task::Poll, time::Duration};

use pawl_certificate::{BlockId, Hash, PublicKey, StakeUpdate};
use pawl_store::StoreResult;

use crate::{inclusion::InclusionSource, pivot_time::AttestedChain};

/// A block as seen from the newest executed checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockState {
    /// The block or a part of its past is not held.
    Missing,
    /// Held, but not a strict descendant of the checkpoint.
    NotLive,
    /// A strict descendant of the checkpoint, which is eligible after a further `remaining_delay`
    /// on this node's pivot chain. Zero means eligible.
    Live { height: u64, remaining_delay: Duration },
}

/// The outcome of executing the blocks that a checkpoint would finalize.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExecutionResult {
    pub block_count: u32,
    pub receipt_count: u32,
    pub receipts_root: Hash,
}

/// The work chain above the newest executed checkpoint. Every error is fatal to the node.
pub trait WorkChain: InclusionSource {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState>;

    /// Returns the timers of the pivot chain. `None` if eligibility follows a fixed schedule.
    fn get_attested_chain(&mut self) -> Option<&mut dyn AttestedChain>;

    /// Returns the newest eligible block on the pivot chain, above the checkpoint.
    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>>;

    /// Returns how long it takes until the next pivot block is eligible, if the pivot chain stays.
    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>>;

    /// Returns the newest block above the checkpoint that is eligible within at most `lead_time` if
    /// the pivot chain stays, and how long it takes until that is another block.
    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)>;

    /// Returns the ancestor at `height` of a live block, or the block itself at its own height.
    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>>;

    /// Returns the newest ancestor of a live block, or the block itself, that one checkpoint may cover.
    /// The checkpoint's own pivot block is also accepted, here and as `pivot` below.
    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>>;

    /// Executes up to `pivot`, which is live and within [`Self::limit_checkpoint`].
    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionResult>;

    /// As [`Self::execute`], but the chain may leave the work to a job. It then wakes the caller, which
    /// repeats the call.
    fn poll_execution(&mut self, pivot: &Hash) -> StoreResult<Poll<ExecutionResult>> {
        self.execute(pivot).map(Poll::Ready)
    }

    /// Returns the updates whose proofs this node has held for `min_age`, in ascending order of their
    /// keys. There are none on a chain that records evidence and resumptions in its blocks.
    fn list_stake_updates(&self, _min_age: Duration) -> Vec<StakeUpdate> {
        Vec::new()
    }

    /// Returns whether this node has verified evidence that `key` signed twice, final or not. It never
    /// waits for a job, and may return false during one.
    fn has_double_sign_evidence(&self, _key: &PublicKey) -> StoreResult<bool> {
        Ok(false)
    }

    /// Returns whether the held block `hash` is final once `pivot` is.
    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool>;
}
