//! Tracks what the last sync made durable, so that a vote for old blocks needs none (rule A6).

use pawl_certificate::Checkpoint;
use pawl_chain::dag::Dag;
use pawl_store::StoreResult;

/// Lower bounds on what is durable.
#[derive(Clone, Copy, Default)]
pub(crate) struct DurablePrefix {
    pub checkpoint_height: u64,
    /// Blocks with a lower arrival index are durable.
    pub arrival_index_end: u64,
}

impl DurablePrefix {
    /// Returns whether the parent of `checkpoint`, and the blocks that it names, are durable.
    pub fn covers(&self, dag: &Dag, checkpoint: &Checkpoint) -> StoreResult<bool> {
        for hash in [checkpoint.pivot_hash].iter().chain(&checkpoint.required_block) {
            if dag.get_arrival_index(hash)?.is_none_or(|index| index >= self.arrival_index_end) {
                return Ok(false);
            }
        }
        Ok(checkpoint.height <= self.checkpoint_height + 1)
    }
}
