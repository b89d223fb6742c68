//! Deletion of dead blocks, by reference counts and in steps of bounded cost.

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{BlockStatus, Dag, record::Index};

/// Upper bound on the blocks that one call scans, and on those that it deletes.
const STEP_BLOCKS: usize = 2048;

/// The state of a pass over the unmerged blocks, which include every discardable block.
#[derive(Default)]
pub struct DiscardProgress {
    /// Whether no block can have become discardable since the last pass started.
    pub is_clean: bool,
    /// Where the running pass continues.
    cursor: Option<Index>,
    candidates: Vec<Index>,
}

impl Dag {
    /// Deletes dead blocks that are in the past of no live block and no block in
    /// `pinned`. Called about once a second, also during a pause; cheap when there are none.
    /// A fork of thousands of blocks takes several calls.
    pub fn discard_dead_blocks(&mut self, pinned: &[Hash]) -> StoreResult<()> {
        if self.discard.candidates.is_empty() {
            self.scan_discard_candidates()?;
        }
        let (mut deleted_count, mut deleted_bodies) = (0, Vec::new());
        while deleted_count < STEP_BLOCKS
            && let Some(index) = self.discard.candidates.pop()
        {
            // Rule W10.
            let Some(block) = self.records.get(index)? else { continue };
            if block.dependent_count > 0 || self.compute_status(&block)? != BlockStatus::Dead {
                continue;
            }
            if pinned.contains(&block.hash) {
                self.discard.is_clean = false;
                continue;
            }
            for dependency in block.iter_dependencies() {
                if self.find_dependency(dependency)?.is_some_and(|block| !block.is_final()) {
                    let record = self.get_record_mut(dependency)?;
                    record.dependent_count -= 1;
                    if record.dependent_count == 0 {
                        self.discard.candidates.push(dependency);
                    }
                }
            }
            self.records.delete(index);
            self.fingerprints.remove_body(index);
            self.indices.delete(block.hash);
            self.set_unmerged(index, false);
            deleted_bodies.extend((block.transaction_count > 0).then_some(index));
            self.state.unfinalized_count -= 1;
            deleted_count += 1;
        }
        self.bodies.delete_bodies(&deleted_bodies, &mut self.pending)?;
        if deleted_count > 0 { self.write_changes() } else { Ok(()) }
    }

    fn scan_discard_candidates(&mut self) -> StoreResult<()> {
        if self.discard.cursor.is_none() {
            if self.discard.is_clean {
                return Ok(());
            }
            self.discard.is_clean = true;
        }
        let candidates = self.scan_unmerged(self.discard.cursor.unwrap_or(0), STEP_BLOCKS)?;
        self.discard.cursor = candidates.get(STEP_BLOCKS - 1).map(|last| last + 1);
        self.discard.candidates = candidates;
        Ok(())
    }
}
