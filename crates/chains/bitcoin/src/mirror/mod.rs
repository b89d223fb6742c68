//! The local copy of the enforcing node's blocks, which answers the gadget without waiting for it.

mod final_chain;
mod kernel_index;
mod tree;

use std::{collections::BTreeMap, mem, sync::Arc};

use final_chain::FinalChain;
pub use final_chain::{BlockInfo, FinalBlockReader};
pub(crate) use kernel_index::UNINDEXED_HEIGHT_KEY;
use pawl_certificate::{BlockId, Hash, Receipt};
use pawl_finality::receipt_tables::index_transaction;
use pawl_gadget::RESPONSE_TARGET_BYTES;
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table};
pub(crate) use tree::{BlockFlags, BlockRecord, BlockSummary, BlockTree, Validity};

use crate::{
    ActivationSignal, BitcoinGenesis, BlockTransaction, RawBlock, ledger::summarize_block,
};

const FIRST_BODY_KEY: &[u8] = b"bitcoin/first-body";
const MAX_DELETIONS_PER_SLICE: u64 = 256;

pub(crate) struct Mirror {
    pub store: Arc<dyn Store>,
    pub tree: BlockTree,
    pub final_chain: FinalChain,
    /// The height of the oldest final block whose body is stored.
    first_body_height: u64,
    /// The node has this final block and its ancestors on disk.
    pub flushed_height: u64,
    /// The size of the blocks that have become final since the last flush was requested.
    pub finalized_bytes: usize,
    /// [`crate::BitcoinRecovery::immature_receipts`].
    pub genesis_receipts: BTreeMap<u64, Vec<Receipt>>,
    pub signal: ActivationSignal,
}

impl Mirror {
    pub fn open(store: Arc<dyn Store>, genesis: &BitcoinGenesis) -> StoreResult<Self> {
        let (anchor, recovery) = (genesis.anchor, genesis.recovery.clone());
        let tree = BlockTree::open(&*store, anchor)?;
        let newest_unindexed =
            if genesis.work_chain.get_profile().has_mweb { tree.get_checkpoint() } else { anchor };
        kernel_index::migrate_kernel_index(&*store, newest_unindexed.height)?;
        let first_body_height = store.load(Table::Metadata, FIRST_BODY_KEY)?;
        let first_body_height = first_body_height.unwrap_or(anchor.height + 1);
        Ok(Self {
            tree,
            final_chain: FinalChain::open(store.clone(), anchor)?,
            first_body_height,
            flushed_height: first_body_height - 1,
            finalized_bytes: 0,
            genesis_receipts: recovery.map(|it| it.immature_receipts).unwrap_or_default(),
            signal: ActivationSignal::new(&genesis.compute_chain_id()),
            store,
        })
    }

    /// Returns the hash of the final or pivot block at `height`.
    pub fn get_chain_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        match height < self.tree.get_checkpoint().height {
            true => self.final_chain.get_hash(height),
            false => Ok(self.tree.get_pivot_hash(height)),
        }
    }

    /// Returns whether `block` is final or in the tree.
    pub fn contains_block(&self, block: BlockId) -> StoreResult<bool> {
        Ok(self.tree.find_block(&block.hash) == Some(block)
            || self.get_chain_hash(block.height)? == Some(block.hash))
    }

    pub fn get_block(&self, hash: &Hash) -> StoreResult<Option<BlockInfo>> {
        let Some(record) = self.tree.get_record(hash) else {
            return self.final_chain.reader.get_by_hash(hash);
        };
        let (id, header) = (BlockId { height: record.height, hash: *hash }, record.header);
        Ok(Some(BlockInfo {
            id,
            header,
            checkpoint_height: None,
            is_pivot: self.tree.is_pivot(id),
        }))
    }

    pub fn get_body(&self, hash: &Hash) -> StoreResult<Option<RawBlock>> {
        read_body(&*self.store, hash)
    }

    /// Returns the stored bodies of a prefix of `hashes`, until they fill one response.
    pub fn list_bodies(&self, hashes: &[Hash]) -> StoreResult<Vec<RawBlock>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        while byte_count < RESPONSE_TARGET_BYTES
            && let Some(hash) = hashes.get(blocks.len())
            && let Some(block) = self.get_body(hash)?
        {
            byte_count += block.0.len();
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Returns the body of an unfinalized block.
    pub fn load_body(&self, hash: &Hash) -> StoreResult<RawBlock> {
        self.get_body(hash)?.ok_or_else(|| report_corrupt_body(hash, "it is missing"))
    }

    /// Returns the transactions of an unfinalized block.
    pub fn load_transactions(&self, hash: &Hash) -> StoreResult<Vec<BlockTransaction>> {
        self.load_body(hash)?
            .decode_transactions()
            .map_err(|error| report_corrupt_body(hash, error))
    }

    /// Stores a `block` that was read from the enforcing node, if rule B2 admits it and it is new.
    /// Returns its id and the number of its transactions.
    pub fn insert_block(&mut self, block: &RawBlock) -> StoreResult<Option<(BlockId, usize)>> {
        let Some(header) = block.get_header() else { return Ok(None) };
        let (hash, parent) =
            (header.compute_hash(), self.tree.find_parent(&header.get_parent_hash()));
        let Some(parent) = parent.filter(|_| self.tree.find_block(&hash).is_none()) else {
            return Ok(None);
        };
        let transactions = block.decode_transactions().map_err(|error| {
            StoreError::io(
                format!("block {hash} of the enforcing node"),
                format!("cannot decode it: {error}"),
            )
        })?;
        let id = BlockId { height: parent.height + 1, hash };
        self.tree.insert_block(id, header, summarize_block(self, parent, &transactions)?);
        let mut batch = Batch::default();
        batch.put(Table::MirrorBodies, &hash.0, block);
        for transaction_hash in
            transactions.iter().map(|it| it.hash).chain(block.list_kernel_hashes())
        {
            self.add_containing_hash(&transaction_hash, hash, &mut batch)?;
        }
        self.tree.write_changes(&mut batch);
        self.store.write(batch)?;
        Ok(Some((id, transactions.len())))
    }

    /// Returns the hashes of the blocks that contain a transaction which has yet to take effect.
    pub fn load_containing_hashes(&self, transaction_hash: &Hash) -> StoreResult<Vec<Hash>> {
        Ok(self.store.load(Table::MirrorTransactions, &transaction_hash.0)?.unwrap_or_default())
    }

    fn add_containing_hash(
        &self,
        transaction_hash: &Hash,
        hash: Hash,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let mut hashes = self.load_containing_hashes(transaction_hash)?;
        hashes.retain(|other| *other != hash);
        hashes.push(hash);
        batch.put(Table::MirrorTransactions, &transaction_hash.0, &hashes);
        Ok(())
    }

    fn remove_containing_hash(
        &self,
        transaction_hash: &Hash,
        hash: Hash,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let mut hashes = self.load_containing_hashes(transaction_hash)?;
        hashes.retain(|other| *other != hash);
        match hashes.is_empty() {
            true => batch.delete(Table::MirrorTransactions, &transaction_hash.0),
            false => batch.put(Table::MirrorTransactions, &transaction_hash.0, &hashes),
        }
        Ok(())
    }

    /// Returns the blocks of the tree that contain a transaction.
    pub fn list_containing_blocks(&self, transaction_hash: &Hash) -> StoreResult<Vec<BlockId>> {
        let hashes = self.load_containing_hashes(transaction_hash)?;
        Ok(hashes.iter().filter_map(|hash| self.tree.find_block(hash)).collect())
    }

    /// Returns the unfinalized pivot block that contains a transaction.
    pub fn find_mining_block(&self, transaction_hash: &Hash) -> StoreResult<Option<BlockId>> {
        let blocks = self.list_containing_blocks(transaction_hash)?;
        Ok(blocks.into_iter().find(|block| self.tree.is_pivot(*block)))
    }

    /// Makes the pivot block `pivot` and its ancestors final. `transaction_hashes` take effect.
    pub fn finalize_blocks(
        &mut self,
        checkpoint_height: u64,
        pivot: BlockId,
        transaction_hashes: &[Hash],
        batch: &mut Batch,
    ) -> StoreResult<()> {
        for (height, header) in self.tree.set_checkpoint(pivot, batch) {
            self.final_chain.add_header(height, &header, checkpoint_height, batch);
            for hash in self.load_body(&header.compute_hash())?.list_kernel_hashes() {
                // A kernel's hash never equals a transaction's, so no receipt loses its row.
                index_transaction(checkpoint_height, &hash, batch);
                batch.delete(Table::MirrorTransactions, &hash.0);
            }
        }
        for hash in transaction_hashes {
            batch.delete(Table::MirrorTransactions, &hash.0);
        }
        Ok(())
    }

    /// Deletes the oldest block that has left the tree.
    pub fn delete_dead_block(&mut self) -> StoreResult<()> {
        let mut batch = Batch::default();
        let block = self.tree.pop_dead_block(&mut batch);
        block.map_or(Ok(()), |block| self.delete_body(block.hash, batch))
    }

    /// Deletes the side block `root`, which is above the base, and its descendants. They may be stored again.
    pub fn delete_branch(&mut self, root: BlockId) -> StoreResult<()> {
        // Newest first, so that each batch leaves a whole tree.
        for BlockId { hash, .. } in self.tree.remove_branch(root).into_iter().rev() {
            let mut batch = Batch::default();
            batch.delete(Table::MirrorBlocks, &hash.0);
            self.delete_body(hash, batch)?;
        }
        Ok(())
    }

    /// Stores another copy of an unfinalized block. Only its extension block may differ.
    pub fn replace_body(&mut self, hash: &Hash, block: &RawBlock) -> StoreResult<()> {
        let mut batch = Batch::default();
        for kernel_hash in self.get_body(hash)?.iter().flat_map(RawBlock::list_kernel_hashes) {
            self.remove_containing_hash(&kernel_hash, *hash, &mut batch)?;
        }
        // The last write of a row wins.
        for kernel_hash in block.list_kernel_hashes() {
            self.add_containing_hash(&kernel_hash, *hash, &mut batch)?;
        }
        batch.put(Table::MirrorBodies, &hash.0, block);
        self.store.write(batch)
    }

    /// Writes `batch` with the deletion of the body of `hash`.
    fn delete_body(&mut self, hash: Hash, mut batch: Batch) -> StoreResult<()> {
        let transactions = self.load_transactions(&hash)?;
        let kernel_hashes = self.load_body(&hash)?.list_kernel_hashes();
        for transaction_hash in transactions.iter().map(|it| it.hash).chain(kernel_hashes) {
            self.remove_containing_hash(&transaction_hash, hash, &mut batch)?;
        }
        batch.delete(Table::MirrorBodies, &hash.0);
        self.store.write(batch)
    }

    pub fn has_flushed_bodies(&self) -> bool {
        self.first_body_height <= self.flushed_height
    }

    /// Deletes some bodies that the node has on disk (rule B8).
    pub fn delete_flushed_bodies(&mut self) -> StoreResult<()> {
        let end = (self.flushed_height + 1).min(self.first_body_height + MAX_DELETIONS_PER_SLICE);
        let mut batch = Batch::default();
        for height in mem::replace(&mut self.first_body_height, end)..end {
            batch.delete(
                Table::MirrorBodies,
                &self.final_chain.load_header(height)?.compute_hash().0,
            );
        }
        batch.put(Table::Metadata, FIRST_BODY_KEY, &end);
        self.store.write(batch)
    }

    pub fn write_changes(&mut self) -> StoreResult<()> {
        let mut batch = Batch::default();
        self.tree.write_changes(&mut batch);
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }
}

/// Returns the body of an unfinalized block, or of a final one that the node may not have flushed.
pub fn read_body(store: &dyn StoreReader, hash: &Hash) -> StoreResult<Option<RawBlock>> {
    store.load(Table::MirrorBodies, &hash.0)
}

fn report_corrupt_body(hash: &Hash, reason: impl std::fmt::Display) -> StoreError {
    StoreError::corrupt_row(Table::MirrorBodies, &hash.0, reason)
}
