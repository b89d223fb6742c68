//! The blocks that the database's checkpoints cover, by which it is compared with a wallet.

use pawl_certificate::BlockId;
use serde::{Deserialize, Serialize};

use crate::{position::Position, scan::Batch, state::State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockRange {
    /// The first position of the database when that was scanned, and the height of its first block.
    first_block: Option<(Position, u64)>,
    /// No credit has its receipt in an earlier block. `None` if the database has credits of an earlier release.
    #[serde(default)]
    pub min_credit_height: Option<u64>,
    /// The pivot block of the cursor. `None` until a migrated database has passed a checkpoint.
    pub last_block: Option<BlockId>,
}

fn find_first_position(state: &State) -> Option<Position> {
    let mut ranges = state.iter_chains().map(|(_, range)| range);
    let range = ranges.find(|range| range.end > state.first_position)?;
    Some(range.start.max(state.first_position))
}

impl State {
    /// `batch` starts at `start`, and the cursor has passed it.
    pub fn record_blocks(&mut self, start: Position, batch: &Batch) {
        let first_position = find_first_position(self);
        let mut first_height = batch.first_block_height;
        let min_height = self
            .block_range
            .min_credit_height
            .or((self.credits.last_id == 0).then_some(first_height));
        self.block_range.min_credit_height = min_height.map(|height| height.min(first_height));
        for (height, pivot) in (start.height..).zip(&batch.pivots) {
            let position = Position { height, ..start };
            if Some(position) == first_position {
                self.block_range.first_block = Some((position, first_height));
            }
            if position.get_successor() == self.get_next_position() {
                self.block_range.last_block = Some(*pivot);
            }
            first_height = pivot.height + 1;
        }
    }

    /// Returns the height of the first block that the database covers. It is unknown after a migration or a
    /// `skip`, until the next rescan.
    pub fn get_first_block_height(&self) -> Option<u64> {
        let (position, height) = self.block_range.first_block?;
        (Some(position) == find_first_position(self)).then_some(height)
    }
}
