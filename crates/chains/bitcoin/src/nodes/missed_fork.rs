//! Reads the transactions that a refused fork took from the border node's mempool between two sessions (rule B11).

use pawl_certificate::BlockId;
use pawl_store::StoreResult;

use crate::{NodeRequest, RawBlock, RawTransaction, mirror::Mirror, transactions::list_unmined};

/// No further block is read beyond either limit, so a fork's length does not affect the cost.
const MAX_BLOCK_COUNT: u64 = 1024;
const MAX_READ_BYTES: usize = 16 << 20;

/// A walk from the node's first tip in a session towards the fork point.
pub(super) struct MissedFork {
    next_block: BlockId,
    /// No block at or below this height is read.
    end_height: u64,
    byte_count: usize,
    /// The unmined transactions of each block, newest first.
    transactions: Vec<Vec<RawTransaction>>,
}

impl MissedFork {
    pub fn new(tip: BlockId) -> Self {
        let end_height = tip.height.saturating_sub(MAX_BLOCK_COUNT);
        Self { next_block: tip, end_height, byte_count: 0, transactions: Vec::new() }
    }

    /// `common` is a block of the node's active chain that the mirror has.
    pub fn record_common_block(&mut self, common: BlockId) {
        self.end_height = self.end_height.max(common.height);
    }

    pub fn select_request(&self) -> Option<NodeRequest> {
        (self.next_block.height > self.end_height && self.byte_count < MAX_READ_BYTES)
            .then(|| NodeRequest::GetBlocks(vec![self.next_block.hash]))
    }

    /// Takes the answer to [`Self::select_request`]. The walk ends at a missing or undecodable block.
    pub fn add_block(&mut self, mirror: &Mirror, block: Option<RawBlock>) -> StoreResult<()> {
        let decode =
            |it: RawBlock| Some((it.get_header()?, it.decode_transactions().ok()?, it.0.len()));
        let Some((header, transactions, byte_count)) = block.and_then(decode) else {
            self.end_height = u64::MAX;
            return Ok(());
        };
        self.next_block =
            BlockId { height: self.next_block.height - 1, hash: header.get_parent_hash() };
        self.byte_count += byte_count;
        let unmined = list_unmined(mirror, &transactions)?;
        self.transactions.extend((!unmined.is_empty()).then_some(unmined));
        Ok(())
    }

    /// Removes the transactions of the oldest block, once the walk has ended.
    pub fn take_transactions(&mut self) -> Option<Vec<RawTransaction>> {
        let has_ended = self.select_request().is_none();
        self.transactions.pop_if(|_| has_ended)
    }
}
