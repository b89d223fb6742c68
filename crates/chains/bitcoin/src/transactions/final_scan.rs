//! Indexes what the final blocks spend, and so ends the outbox's rows (rule O3).

use std::{collections::VecDeque, mem, ops::Range, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_finality::receipt_tables::index_transaction;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};

use super::{
    TransactionStep,
    decoded::{compute_height_id, list_input_ids},
    outbox::{EXPIRY_TIME, Outbox},
};
use crate::{BitcoinGenesis, NodeRole, RawBlock, mirror::Mirror, nodes::Recipient};

const CURSORS_KEY: &[u8] = b"bitcoin/spender-index";
/// Schema version 2 has no index. It stores the next height, and the heights that it has yet to scan again.
const OLD_CURSORS_KEY: &[u8] = b"bitcoin/outbox-scan";
const RECIPIENT: Recipient = Recipient::Node(NodeRole::Enforcing);
const BLOCKS_PER_READ: usize = 32;
/// The time before a read that returned no block is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The anchor and its ancestors are final too.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Cursors {
    indexed_heights: Range<u64>,
    /// The index is extended down to this height, which is at most that of the anchor's child.
    target_height: u64,
}

#[derive(Default)]
pub(crate) struct FinalScan {
    cursors: Cursors,
    /// Whether the blocks up to the anchor are those of a halted network, whose payments get a position.
    is_recovered: bool,
    /// Blocks from the enforcing node, whose bodies the mirror has deleted.
    read_blocks: VecDeque<RawBlock>,
    read_at: Duration,
}

impl Cursors {
    fn new(mirror: &Mirror) -> StoreResult<Self> {
        let old: Option<(u64, Range<u64>, Option<u64>)> =
            mirror.store.load(Table::Metadata, OLD_CURSORS_KEY)?;
        let (_, rescan_heights, queued_height) = old.unwrap_or_default();
        let heights = rescan_heights.take(1).chain(queued_height);
        let next_height = mirror.tree.get_checkpoint().height + 1;
        Ok(Self {
            indexed_heights: next_height..next_height,
            target_height: heights.fold(mirror.final_chain.anchor.height + 1, u64::min),
        })
    }
}

impl FinalScan {
    pub(super) fn open(mirror: &mut Mirror, genesis: &BitcoinGenesis) -> StoreResult<Self> {
        let cursors = mirror.store.load(Table::Metadata, CURSORS_KEY)?;
        let mut cursors = cursors.map_or_else(|| Cursors::new(mirror), Ok)?;
        let mut scan = Self { is_recovered: genesis.recovery.is_some(), ..Self::default() };
        if scan.is_recovered {
            // The genesis does not name the anchor of the halted network.
            let depth = EXPIRY_TIME.div_duration_f64(genesis.parameters.get_block_interval());
            let first_height = genesis.anchor.height.saturating_sub(depth as u64) + 1;
            cursors.target_height = cursors.target_height.min(first_height);
            mirror.final_chain.request_ancestors(first_height);
        }
        scan.set_cursors(&*mirror.store, cursors)?;
        Ok(scan)
    }

    fn set_cursors(&mut self, store: &dyn Store, cursors: Cursors) -> StoreResult<()> {
        if mem::replace(&mut self.cursors, cursors) == self.cursors {
            return Ok(());
        }
        let mut batch = Batch::default();
        batch.put(Table::Metadata, CURSORS_KEY, &self.cursors);
        store.write(batch)
    }

    /// Returns whether a block up to `height` has yet to be indexed.
    pub(super) fn has_unscanned_block(&self, height: u64) -> bool {
        self.cursors.target_height < self.cursors.indexed_heights.start.min(height + 1)
    }

    /// Returns whether a payment of the halted network may have yet to get its position.
    pub(super) fn has_unscanned_history(&self, mirror: &Mirror) -> bool {
        self.is_recovered && self.has_unscanned_block(mirror.final_chain.anchor.height)
    }

    /// Returns whether every requested block up to `height` is final and indexed.
    pub(super) fn is_complete(&self, height: u64) -> bool {
        height < self.cursors.indexed_heights.end && !self.has_unscanned_block(height)
    }

    /// Precedes the entry of rows whose inputs are known to be unspent only up to the final block at
    /// `checked_height`.
    pub(super) fn extend_index(&mut self, mirror: &Mirror, checked_height: u64) -> StoreResult<()> {
        let height = checked_height.max(mirror.final_chain.get_min_height()) + 1;
        let target_height = self.cursors.target_height.min(height);
        self.set_cursors(&*mirror.store, Cursors { target_height, ..self.cursors.clone() })
    }

    /// Takes the result of a [`crate::nodes::HistoryReader::queue_read`].
    pub fn add_read_blocks(&mut self, now: Duration, blocks: Vec<RawBlock>) {
        self.read_at = now + RETRY_DELAY * u32::from(blocks.is_empty());
        self.read_blocks = blocks.into();
    }

    /// Scans one block or queues its read, and returns whether it has. New blocks precede older ones.
    pub(super) fn run_step(
        &mut self,
        step: &mut TransactionStep,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        let (now, mirror) = (step.context.now, &*step.mirror);
        let Cursors { indexed_heights: Range { start, end }, target_height } = self.cursors;
        let new_heights = end..mirror.tree.get_checkpoint().height + 1;
        let mut heights = new_heights.chain((target_height..start).rev()).peekable();
        let Some(&height) = heights.peek() else { return Ok(false) };
        let mut hashes = heights.map_while(|height| mirror.get_chain_hash(height).transpose());
        let Some(hash) = hashes.next().transpose()? else { return Ok(false) };
        let block = self.read_blocks.pop_front_if(|it| it.compute_hash() == Some(hash));
        let Some(block) = block.map_or_else(|| mirror.get_body(&hash), |it| Ok(Some(it)))? else {
            let is_due = now >= self.read_at && !step.history.has_read(RECIPIENT);
            if is_due {
                let hashes = [Ok(hash)].into_iter().chain(hashes).take(BLOCKS_PER_READ);
                step.history.queue_read(RECIPIENT, hashes.collect::<StoreResult<_>>()?);
            }
            return Ok(is_due);
        };
        let is_history = self.is_recovered && height <= mirror.final_chain.anchor.height;
        scan_block(outbox, height, &block, is_history.then_some(&*mirror.store))?;
        let indexed_heights = start.min(height)..end.max(height + 1);
        self.set_cursors(&*mirror.store, Cursors { indexed_heights, target_height }).map(|()| true)
    }
}

/// With a `position_store`, the block's payments become final there in checkpoint 0. Its coinbase may mature later.
fn scan_block(
    outbox: &mut Outbox,
    height: u64,
    block: &RawBlock,
    position_store: Option<&dyn Store>,
) -> StoreResult<()> {
    let transactions = block.decode_transactions().map_err(|error| {
        StoreError::io(format!("final block {height}"), format!("cannot decode it: {error}"))
    })?;
    if let Some(store) = position_store {
        let mut batch = Batch::default();
        let hashes = transactions.iter().skip(1).map(|it| it.hash);
        hashes
            .chain(block.list_kernel_hashes())
            .for_each(|it| index_transaction(0, &it, &mut batch));
        store.write(batch)?;
    }
    let mut spenders = Vec::new();
    for transaction in &transactions {
        let mut ids = match transaction.body.is_coinbase() {
            true => vec![compute_height_id(height as i64)],
            false => list_input_ids(&transaction.body),
        };
        // An extension block merges its transactions, so the one that integrates it stands for them.
        if transaction.is_integration {
            ids.extend(block.list_mweb_inputs().into_iter().chain(block.list_kernel_hashes()));
        }
        spenders.extend(ids.into_iter().map(|id| (id, transaction.hash)));
    }
    outbox.record_final_spends(&spenders)
}
