//! Recovers the transactions of blocks that can no longer become final (rule B16).

use std::collections::VecDeque;

use pawl_certificate::{BlockId, Hash};
use pawl_finality::receipt_tables::load_position;
use pawl_store::StoreResult;

use crate::{
    BlockTransaction, NodeRole, RawBlock, RawTransaction,
    mirror::Mirror,
    nodes::{HistoryReader, Recipient},
};

const RECIPIENT: Recipient = Recipient::Node(NodeRole::Enforcing);
/// Above this size, the transactions of the newest blocks of invalidated branches are dropped.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct DisplacedTransactions {
    /// For each invalidated branch, the newest block that has not been read, and the fork's height.
    branches: VecDeque<(BlockId, u64)>,
    /// The transactions of each block that was read, newest first.
    buffered: VecDeque<Vec<RawTransaction>>,
    buffered_bytes: usize,
}

fn count_bytes(transactions: &[RawTransaction]) -> usize {
    transactions.iter().map(|transaction| transaction.0.len()).sum()
}

/// Returns whether the transaction `hash` is final or in a pivot block.
pub(super) fn is_mined(mirror: &Mirror, hash: &Hash) -> StoreResult<bool> {
    Ok(mirror.find_mining_block(hash)?.is_some() || load_position(&*mirror.store, hash)?.is_some())
}

/// Returns those of a block's `transactions` that a mempool may take and that are not mined.
fn list_unmined(
    mirror: &Mirror,
    transactions: &[BlockTransaction],
) -> StoreResult<Vec<RawTransaction>> {
    let mut unmined = Vec::new();
    for transaction in transactions.iter().skip(1).filter(|it| !it.is_integration) {
        if !is_mined(mirror, &transaction.hash)? {
            unmined.push(RawTransaction::encode(&transaction.body));
        }
    }
    Ok(unmined)
}

impl DisplacedTransactions {
    /// Has the blocks above `fork_height` that lead to `tip` read from the node, unless the mirror has
    /// them. They were mined on that node while the mirror could not follow it.
    pub fn add_branch(&mut self, tip: BlockId, fork_height: u64) {
        self.branches.push_back((tip, fork_height));
    }

    /// Returns whether an invalidated branch may have transactions that have yet to be retained.
    pub fn is_reading(&self) -> bool {
        !self.branches.is_empty() || !self.buffered.is_empty()
    }

    pub fn request_block(
        &mut self,
        mirror: &Mirror,
        history: &mut HistoryReader,
    ) -> StoreResult<()> {
        while let Some(&(block, fork_height)) = self.branches.front()
            && !history.has_read(RECIPIENT)
        {
            match block.height > fork_height && mirror.get_body(&block.hash)?.is_none() {
                true => history.queue_read(RECIPIENT, vec![block.hash]),
                false => _ = self.branches.pop_front(),
            }
        }
        Ok(())
    }

    /// Takes the result of [`Self::request_block`].
    pub fn add_read_blocks(&mut self, mirror: &Mirror, blocks: Vec<RawBlock>) -> StoreResult<()> {
        let Some((BlockId { height, .. }, fork_height)) = self.branches.pop_front() else {
            return Ok(());
        };
        let decode = |block: &RawBlock| block.get_header().zip(block.decode_transactions().ok());
        let Some((header, transactions)) = blocks.first().and_then(decode) else { return Ok(()) };
        let parent = BlockId { height: height - 1, hash: header.get_parent_hash() };
        self.branches.push_front((parent, fork_height));
        let unmined = list_unmined(mirror, &transactions)?;
        self.buffered_bytes += count_bytes(&unmined);
        self.buffered.extend((!unmined.is_empty()).then_some(unmined));
        while self.buffered_bytes > MAX_BUFFERED_BYTES {
            self.buffered_bytes -= count_bytes(&self.buffered.pop_front().unwrap_or_default());
        }
        Ok(())
    }

    /// Passes the unmined transactions of the oldest displaced block to `retain_transactions`, and then
    /// deletes or forgets that block. Returns whether there was one.
    pub fn take_block(
        &mut self,
        mirror: &mut Mirror,
        retain_transactions: impl FnOnce(Vec<RawTransaction>) -> StoreResult<()>,
    ) -> StoreResult<bool> {
        if !self.branches.is_empty() {
            return Ok(false);
        }
        if let Some(BlockId { hash, .. }) = mirror.tree.get_oldest_dead_block() {
            retain_transactions(list_unmined(mirror, &mirror.load_transactions(&hash)?)?)?;
            return mirror.delete_dead_block().map(|_| true);
        }
        let Some(transactions) = self.buffered.pop_back() else { return Ok(false) };
        self.buffered_bytes -= count_bytes(&transactions);
        retain_transactions(transactions).map(|()| true)
    }
}
