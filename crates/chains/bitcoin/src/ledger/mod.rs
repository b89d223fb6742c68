//! Derives receipts and stake from the blocks that a checkpoint finalizes (rules B9 and B10).

mod sender;
mod stake_floor;
#[cfg(test)]
mod stake_model;
mod stakes;

use std::collections::BTreeMap;

use bitcoin::Script;
use pawl_certificate::{Address, Amount, BlockId, Hash, Parameters, ProtocolVersion, Receipt};
use pawl_finality::{
    ExecutionResult,
    receipt_tables::{ChunkRoots, index_transaction, write_receipts},
};
use pawl_store::{Batch, StoreResult, Table};
use sender::OutputRecipients;
pub use stakes::StakeOutput;
pub(crate) use stakes::{StakeEvent, Stakes};

use crate::{
    BlockTransaction, COINBASE_MATURITY, map_script,
    mirror::{BlockFlags, BlockSummary, BlockTree, Mirror},
};

/// A block weighs at least 1 for this many bytes of its transactions.
const BYTES_PER_WEIGHT: usize = 256;

/// The outputs that move coins into and out of Litecoin's extension block are none of these.
fn is_address_script(script: &Script) -> bool {
    script.is_p2pkh()
        || script.is_p2sh()
        || script.is_p2wpkh()
        || script.is_p2wsh()
        || script.is_p2tr()
}

/// Yields the index and the output of each payment that has a receipt.
fn iter_payments(transaction: &BlockTransaction) -> impl Iterator<Item = (u32, &bitcoin::TxOut)> {
    let outputs = (0..).zip(&transaction.body.output);
    outputs.filter(|(_, it)| it.value.to_sat() > 0 && is_address_script(&it.script_pubkey))
}

/// Rule B9. The `sender` of a coinbase transaction is zero.
pub fn create_receipts(
    transaction: &BlockTransaction,
    sender: Address,
) -> impl Iterator<Item = Receipt> {
    iter_payments(transaction).map(move |(index, output)| Receipt {
        transaction_hash: transaction.hash,
        sender,
        recipient: map_script(&output.script_pubkey),
        amount: Amount(output.value.to_sat()),
        memo: String::new(),
        output_index: Some(index),
        block: None,
    })
}

fn load_immature_receipts(mirror: &Mirror, height: u64) -> StoreResult<Vec<Receipt>> {
    if let Some(receipts) = mirror.genesis_receipts.get(&height) {
        return Ok(receipts.clone());
    }
    Ok(mirror.store.load(Table::ImmatureReceipts, &height.to_be_bytes())?.unwrap_or_default())
}

/// Summarizes a child of `parent` that has `transactions`.
pub(crate) fn summarize_block(
    mirror: &Mirror,
    parent: BlockId,
    transactions: &[BlockTransaction],
) -> StoreResult<BlockSummary> {
    let tree = &mirror.tree;
    let matured_count = match (parent.height + 1).checked_sub(COINBASE_MATURITY) {
        None => 0,
        Some(height) => {
            match tree.get_ancestor(&parent.hash, height).and_then(|it| tree.get_record(&it)) {
                Some(record) => record.summary.coinbase_receipt_count as usize,
                None => load_immature_receipts(mirror, height)?.len(),
            }
        }
    };
    let mut counts = transactions.iter().map(|transaction| iter_payments(transaction).count());
    let coinbase_count = counts.next().unwrap_or(0);
    let byte_count: usize = transactions.iter().map(|it| it.body.total_size()).sum();
    let weight = (matured_count + counts.sum::<usize>()).max(byte_count / BYTES_PER_WEIGHT);
    Ok(BlockSummary {
        weight: weight as u32,
        coinbase_receipt_count: coinbase_count as u32,
        flags: BlockFlags::new(
            transactions.iter().skip(1).any(|it| !it.is_integration),
            mirror.signal.is_in_block(transactions),
        ),
    })
}

/// Returns the newest ancestor of the block `hash`, or that block, that one checkpoint may cover.
pub(crate) fn limit_checkpoint(
    tree: &BlockTree,
    parameters: &Parameters,
    hash: &Hash,
) -> Option<BlockId> {
    tree.find_block(hash)?;
    let (mut pivot, mut weight) = (tree.get_checkpoint(), 0);
    for (index, block) in
        tree.iter_path(*hash).take(parameters.max_epoch_blocks as usize).enumerate()
    {
        weight += tree.get_record(&block.hash)?.summary.weight;
        if index > 0 && weight > parameters.limits.max_checkpoint_transactions {
            break;
        }
        pivot = block;
    }
    Some(pivot)
}

/// What the blocks from the checkpoint to one pivot block do.
pub(crate) struct Execution {
    pub pivot_hash: Hash,
    pub result: ExecutionResult,
    /// The transactions that take effect. A coinbase with receipts does so when it matures.
    pub transaction_hashes: Vec<Hash>,
    pub stake_events: Vec<StakeEvent>,
    pub byte_count: usize,
    receipts: Vec<Receipt>,
    chunk_roots: ChunkRoots,
    /// The transactions that pay no address.
    hashes_without_receipts: Vec<Hash>,
    /// The changed rows of [`Table::ImmatureReceipts`]. An empty list deletes its row.
    immature_receipts: BTreeMap<u64, Vec<Receipt>>,
    outputs: OutputRecipients,
}

impl Execution {
    /// `pivot_hash` is the checkpoint's pivot block or a block of the tree. `version` is that of the checkpoint.
    pub fn execute_blocks(mirror: &Mirror, pivot_hash: Hash, version: u16) -> StoreResult<Self> {
        let (mut receipts, mut immature_receipts) = (Vec::new(), BTreeMap::new());
        let (mut transaction_hashes, mut hashes_without_receipts) = (Vec::new(), Vec::new());
        let (mut stake_events, mut block_count, mut byte_count) = (Vec::new(), 0, 0);
        let mut outputs = OutputRecipients::new(version);
        for block in mirror.tree.iter_path(pivot_hash) {
            block_count += 1;
            let named_block = ProtocolVersion(version).has_receipt_blocks().then_some(block);
            let add_block = |receipt| Receipt { block: named_block.map(Box::new), ..receipt };
            if let Some(height) = block.height.checked_sub(COINBASE_MATURITY) {
                let matured = match immature_receipts.insert(height, Vec::new()) {
                    Some(matured) => matured,
                    None => load_immature_receipts(mirror, height)?,
                };
                transaction_hashes.extend(matured.first().map(|it: &Receipt| it.transaction_hash));
                outputs.add_outputs(&matured);
                receipts.extend(matured);
            }
            for (index, transaction) in mirror.load_transactions(&block.hash)?.iter().enumerate() {
                byte_count += transaction.body.total_size();
                outputs.add_p2pk_outputs(transaction);
                outputs.add_zero_value_outputs(transaction);
                if index == 0 && iter_payments(transaction).next().is_some() {
                    let rewards = create_receipts(transaction, Address::ZERO).map(add_block);
                    immature_receipts.insert(block.height, rewards.collect());
                    continue;
                }
                transaction_hashes.push(transaction.hash);
                let receipt_count = receipts.len();
                let (sender, memo) = outputs.spend_inputs(&*mirror.store, transaction)?;
                let add_memo = |receipt| Receipt { memo: memo.clone(), ..receipt };
                receipts.extend(create_receipts(transaction, sender).map(add_memo).map(add_block));
                outputs.add_outputs(&receipts[receipt_count..]);
                hashes_without_receipts
                    .extend((receipts.len() == receipt_count).then_some(transaction.hash));
                stake_events.extend(StakeEvent::extract_events(transaction));
            }
        }
        let chunk_roots = ChunkRoots::new(&receipts);
        let (receipt_count, receipts_root) =
            (receipts.len() as u32, chunk_roots.compute_receipts_root());
        Ok(Self {
            pivot_hash,
            result: ExecutionResult { block_count, receipt_count, receipts_root },
            transaction_hashes,
            stake_events,
            byte_count,
            receipts,
            chunk_roots,
            hashes_without_receipts,
            immature_receipts,
            outputs,
        })
    }

    pub fn write_receipts(&self, checkpoint_height: u64, batch: &mut Batch) {
        write_receipts(checkpoint_height, &self.receipts, &self.chunk_roots, batch);
        self.outputs.write_changes(batch);
        for hash in &self.hashes_without_receipts {
            index_transaction(checkpoint_height, hash, batch);
        }
        for (height, receipts) in &self.immature_receipts {
            match receipts.is_empty() {
                true => batch.delete(Table::ImmatureReceipts, &height.to_be_bytes()),
                false => batch.put(Table::ImmatureReceipts, &height.to_be_bytes(), receipts),
            }
        }
    }
}
