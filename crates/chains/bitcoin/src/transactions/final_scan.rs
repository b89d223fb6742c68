//! Compares final blocks with the outbox, and so ends its rows (rule O3).

use std::{collections::VecDeque, mem, ops::Range, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};

use super::{TransactionStep, decoded::list_input_ids, outbox::Outbox};
use crate::{NodeRole, RawBlock, mirror::Mirror, nodes::Recipient};

const CURSORS_KEY: &[u8] = b"bitcoin/outbox-scan";
const RECIPIENT: Recipient = Recipient::Node(NodeRole::Enforcing);
const BLOCKS_PER_READ: usize = 32;
/// The time before a read that returned no block is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause after a rescan, for each of its blocks and bytes. A growing fork requests one per block.
const PAUSE_PER_BLOCK: Duration = Duration::from_millis(2);
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(200);

/// No final block has a row or a conflict of one, except possibly those that this names. The anchor and
/// its ancestors are final too.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Cursors {
    /// The blocks from this height on.
    next_height: u64,
    /// The rest of the rescan in progress.
    rescan_heights: Range<u64>,
    /// The blocks from this height on, for the rows that have entered since that rescan started.
    queued_height: Option<u64>,
}

#[derive(Default)]
pub(crate) struct FinalScan {
    cursors: Cursors,
    /// Blocks from the enforcing node, whose bodies the mirror has deleted.
    read_blocks: VecDeque<RawBlock>,
    read_at: Duration,
    rescan_pause: Duration,
    rescan_at: Duration,
}

impl Cursors {
    fn new(mirror: &Mirror) -> Self {
        let next_height = mirror.tree.get_checkpoint().height + 1;
        Self { next_height, rescan_heights: 0..0, queued_height: None }
    }
}

impl FinalScan {
    pub(super) fn open(mirror: &Mirror) -> StoreResult<Self> {
        let cursors = mirror.store.load(Table::Metadata, CURSORS_KEY)?;
        let mut scan = Self::default();
        scan.set_cursors(&*mirror.store, cursors.unwrap_or_else(|| Cursors::new(mirror)))?;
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

    pub(super) fn get_scanned_height(&self) -> u64 {
        self.cursors.next_height - 1
    }

    /// Returns whether a block up to `height` has yet to be compared with some row.
    pub(super) fn has_unscanned_block(&self, height: u64) -> bool {
        let Cursors { rescan_heights, queued_height, .. } = &self.cursors;
        rescan_heights.clone().take(1).chain(*queued_height).any(|it| it <= height)
    }

    /// Precedes the entry of rows whose inputs are known to be unspent only up to the final block at
    /// `checked_height`.
    pub(super) fn queue_rescan(&mut self, mirror: &Mirror, checked_height: u64) -> StoreResult<()> {
        let height = checked_height.max(mirror.final_chain.get_min_height()) + 1;
        if height >= self.cursors.queued_height.unwrap_or(self.cursors.next_height) {
            return Ok(());
        }
        let cursors = Cursors { queued_height: Some(height), ..self.cursors.clone() };
        self.set_cursors(&*mirror.store, cursors)
    }

    /// Takes the result of a [`crate::nodes::HistoryReader::queue_read`].
    pub fn add_read_blocks(&mut self, now: Duration, blocks: Vec<RawBlock>) {
        self.read_at = now + RETRY_DELAY * u32::from(blocks.is_empty());
        self.read_blocks = blocks.into();
    }

    /// Scans one block or queues its read, and returns whether it has.
    pub(super) fn run_step(
        &mut self,
        step: &mut TransactionStep,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        let (now, mirror) = (step.context.now, &*step.mirror);
        // The transactions of a dead block enter first, so that they need no rescan.
        if mirror.tree.get_oldest_dead_block().is_some() {
            return Ok(false);
        }
        if outbox.count_rows() == 0 {
            self.read_blocks.clear();
            return self.set_cursors(&*mirror.store, Cursors::new(mirror)).map(|()| false);
        }
        let mut cursors = self.cursors.clone();
        let new_heights = cursors.next_height..mirror.tree.get_checkpoint().height + 1;
        if cursors.rescan_heights.is_empty()
            && let Some(height) = cursors.queued_height.take_if(|_| now >= self.rescan_at)
        {
            cursors.rescan_heights = height..cursors.next_height;
        }
        let is_rescan = new_heights.is_empty();
        let heights = if is_rescan { cursors.rescan_heights.clone() } else { new_heights };
        let height = heights.start;
        let mut hashes = heights.filter_map(|height| mirror.get_chain_hash(height).transpose());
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
        scan_block(outbox, height, &block)?;
        if is_rescan {
            cursors.rescan_heights.start += 1;
            self.rescan_pause += PAUSE_PER_BLOCK + PAUSE_PER_BYTE * block.0.len() as u32;
            if cursors.rescan_heights.is_empty() {
                self.rescan_at = now + mem::take(&mut self.rescan_pause);
            }
        } else {
            cursors.next_height += 1;
        }
        self.set_cursors(&*mirror.store, cursors).map(|()| true)
    }
}

/// Removes the rows that the final `block` has, and fails those that conflict with it.
fn scan_block(outbox: &mut Outbox, height: u64, block: &RawBlock) -> StoreResult<()> {
    let transactions = block.decode_transactions().map_err(|error| {
        StoreError::io(format!("final block {height}"), format!("cannot decode it: {error}"))
    })?;
    for hash in transactions.iter().map(|it| it.hash).chain(block.list_kernel_hashes()) {
        outbox.remove_row(&hash, Batch::default())?;
    }
    for transaction in &transactions {
        let inputs = list_input_ids(&transaction.body);
        // An extension block merges its transactions, so the one that integrates it stands for them.
        let mweb_inputs = transaction.is_integration.then(|| block.list_mweb_inputs());
        for input in inputs.iter().chain(mweb_inputs.iter().flatten()) {
            outbox.fail_spenders(input, transaction.hash)?;
        }
    }
    Ok(())
}
