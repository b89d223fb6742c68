//! Recovers the transactions of blocks that can no longer become final (rule B16).

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

use pawl_certificate::{BlockId, Hash};
use pawl_finality::receipt_tables::load_position;
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::{
    BlockTransaction, Branch, Context, NodeRequest, NodeRole, RawBlock, RawTransaction,
    mirror::Mirror,
    nodes::{HistoryReader, Recipient},
};

const RECIPIENT: Recipient = Recipient::Node(NodeRole::Enforcing);
/// Above this size, the transactions of the newest blocks of invalidated branches are dropped.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
const PENDING_BRANCHES_KEY: &[u8] = b"bitcoin/displaced-branches";
const UNLISTED_ROOTS_KEY: &[u8] = b"bitcoin/unlisted-roots";

#[derive(Default)]
pub(crate) struct DisplacedTransactions {
    /// For each invalidated branch, the newest block that has not been read, and the fork's height.
    branches: VecDeque<(BlockId, u64)>,
    /// The transactions of each block that was read, newest first.
    buffered: VecDeque<Vec<RawTransaction>>,
    buffered_bytes: usize,
    /// The tip and the fork's height of each invalidated branch, until its transactions are retained.
    pending_branches: Vec<(BlockId, u64)>,
    has_unwritten_changes: bool,
    /// Whether `pending_branches` must be read again from their tips.
    is_restart_due: bool,
    /// Possible roots of invalidated branches whose tips have yet to be listed. The node may have mined
    /// on a branch between pawl's last read of its tip and the invalidation.
    unlisted_roots: BTreeSet<BlockId>,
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
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let pending_branches =
            store.load(Table::Metadata, PENDING_BRANCHES_KEY)?.unwrap_or_default();
        let unlisted_roots = store.load(Table::Metadata, UNLISTED_ROOTS_KEY)?.unwrap_or_default();
        Ok(Self { pending_branches, unlisted_roots, ..Self::default() })
    }

    /// A read without a session returns no block, and so has ended its branch.
    pub fn reset_session(&mut self) {
        self.is_restart_due = true;
    }

    fn write_changes(&mut self, store: &dyn Store) -> StoreResult<()> {
        if !mem::take(&mut self.has_unwritten_changes) {
            return Ok(());
        }
        let mut batch = Batch::default();
        batch.put(Table::Metadata, PENDING_BRANCHES_KEY, &self.pending_branches);
        batch.put(Table::Metadata, UNLISTED_ROOTS_KEY, &self.unlisted_roots);
        store.write(batch)
    }

    /// Has the blocks above `fork_height` that lead to `tip` read from the node, unless the mirror has
    /// them. They were mined on that node while the mirror could not follow it.
    pub fn add_branch(&mut self, tip: BlockId, fork_height: u64) {
        self.branches.push_back((tip, fork_height));
        if !self.pending_branches.contains(&(tip, fork_height)) {
            self.pending_branches.push((tip, fork_height));
            self.has_unwritten_changes = true;
        }
    }

    /// Schedules a listing of the inactive branches that start with any of `roots`.
    pub fn add_unlisted_roots(&mut self, roots: impl IntoIterator<Item = BlockId>) {
        self.unlisted_roots.extend(roots);
        self.has_unwritten_changes = true;
    }

    /// Returns the request for the tips of `unlisted_roots`, except those of the final or pivot chain.
    pub fn request_branches(&mut self, mirror: &Mirror) -> StoreResult<Option<NodeRequest>> {
        for root in mem::take(&mut self.unlisted_roots) {
            if mirror.get_chain_hash(root.height)? != Some(root.hash) {
                self.unlisted_roots.insert(root);
            } else {
                self.has_unwritten_changes = true;
            }
        }
        let heights = self.unlisted_roots.iter().map(|root| root.height);
        Ok(heights.clone().min().zip(heights.max()).map(|(min_height, max_height)| {
            let root_heights = min_height..max_height + 1;
            NodeRequest::ListBranches { min_tip_height: min_height, root_heights }
        }))
    }

    /// Takes the result of [`Self::request_branches`].
    pub fn add_listed_branches(&mut self, mirror: &Mirror, branches: &[Branch]) -> StoreResult<()> {
        let roots = mem::take(&mut self.unlisted_roots);
        self.has_unwritten_changes = true;
        for Branch { root, tip, .. } in branches.iter().filter(|it| roots.contains(&it.root)) {
            let is_pending = self.pending_branches.iter().any(|(pending, _)| pending == tip);
            if !is_pending && mirror.get_body(&tip.hash)?.is_none() {
                self.add_branch(*tip, root.height - 1);
            }
        }
        Ok(())
    }

    /// Returns whether an invalidated branch may have transactions that have yet to be retained.
    pub fn is_reading(&self) -> bool {
        !self.pending_branches.is_empty() || !self.unlisted_roots.is_empty()
    }

    pub fn request_block(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        history: &mut HistoryReader,
    ) -> StoreResult<()> {
        if self.has_unwritten_changes {
            self.write_changes(&*mirror.store)?;
            // The invalidation does not wait for this sync, so that a slow disk cannot delay it.
            context.persistence.request_sync();
        }
        if !history.has_read(RECIPIENT) && mem::take(&mut self.is_restart_due) {
            self.branches = self.pending_branches.clone().into();
            (self.buffered, self.buffered_bytes) = Default::default();
        }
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
        if self.is_restart_due || !self.branches.is_empty() || !self.unlisted_roots.is_empty() {
            return Ok(false);
        }
        if let Some(BlockId { hash, .. }) = mirror.tree.get_oldest_dead_block() {
            retain_transactions(list_unmined(mirror, &mirror.load_transactions(&hash)?)?)?;
            return mirror.delete_dead_block().map(|_| true);
        }
        let Some(transactions) = self.buffered.pop_back() else {
            self.has_unwritten_changes |= !mem::take(&mut self.pending_branches).is_empty();
            return self.write_changes(&*mirror.store).map(|()| false);
        };
        self.buffered_bytes -= count_bytes(&transactions);
        retain_transactions(transactions).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use pawl_store::MemoryStore;

    use super::*;

    #[test]
    fn unlisted_root_counts_as_an_unread_branch() {
        let store = MemoryStore::default();
        let mut displaced = DisplacedTransactions::open(&store).unwrap();
        assert!(!displaced.is_reading());
        displaced.add_unlisted_roots([BlockId { height: 1, hash: Hash([1; 32]) }]);
        assert!(displaced.is_reading());
        displaced.write_changes(&store).unwrap();
        assert!(DisplacedTransactions::open(&store).unwrap().is_reading());
    }
}
