//! Rule I9. Dead blocks that are kept, so that the next honest block can reference them.

use pawl_store::StoreResult;

use super::{
    Dag,
    past_set::PastSet,
    pivot_time::convert_to_nanoseconds,
    record::{Index, Record},
};

/// A retained block expires once the checkpoint is this many pivot blocks above it.
pub(super) const RETENTION_HEIGHT: u64 = 4096;

impl Dag {
    /// Appends to `bypassed` the blocks that branch off below the pivot block at `height`, are not
    /// final, and have been off the pivot chain for long enough that every node holds them.
    ///
    /// A fork that was the pivot chain until the checkpoint arrived does not qualify, nor does one
    /// that has just been released. So no node is made to fetch a fork that it has refused.
    pub(super) fn collect_bypassed_blocks(
        &self,
        height: u64,
        bypassed: &mut Vec<Index>,
    ) -> StoreResult<()> {
        let parameters = &self.parameters;
        let minimum_time = convert_to_nanoseconds(
            parameters.get_inclusion_grace().min(parameters.get_confirmation_delay()) / 2,
        );
        let mut stack = Vec::from_iter(self.get_pivot_record(height - 1)?.first_child);
        // The limit bounds the cost after a pause. By default it exceeds the blocks of one delay.
        while bypassed.len() < self.get_max_epoch_blocks() / 4
            && let Some(index) = stack.pop()
        {
            let block = self.get_record(index)?;
            stack.extend(block.next_sibling);
            let side_time = self.compute_age(&block) - self.compute_pivot_time(&block);
            if !block.is_pivot() && side_time >= minimum_time {
                stack.extend(block.first_child);
                bypassed.extend((!block.is_final()).then_some(index));
            }
        }
        Ok(())
    }

    /// Retains, oldest first, as many of the `bypassed` blocks and of those that are already
    /// retained as fit in half an epoch with their past. Called after the checkpoint has moved.
    pub(super) fn retain_blocks(&mut self, mut bypassed: Vec<Index>) -> StoreResult<()> {
        for &index in &self.retained_tips {
            let height = self.get_record(index)?.header.height;
            if self.state.checkpoint.height < height + RETENTION_HEIGHT {
                bypassed.push(index);
            }
        }
        bypassed.sort_unstable();
        let past = PastSet::new(self, self.get_max_epoch_blocks() / 2, Record::is_final);
        let tips = past.fill(bypassed.into_iter().map(Ok))?;
        if tips != self.retained_tips {
            self.retained_tips = tips;
            self.discard.is_clean = false;
        }
        Ok(())
    }
}
