//! The deposits of one checkpoint, by recipient. Each is encoded when a reader first needs it.

use std::sync::OnceLock;

use hyper::body::Bytes;
use pawl_api::{Cursor, Deposit};
use pawl_certificate::{Address, Hash};

use super::cache::CachedItem;
use crate::{
    engine_handle::QueryResult,
    history::{iter_receipts, load_certificate},
    transport::encode_json,
    view::NodeView,
};

/// Upper bounds on the memory of a deposit with its JSON, and on that of one byte of its memo.
const DEPOSIT_BYTES: usize = 640;
const MEMO_BYTE_FACTOR: usize = 7;

pub(super) struct DepositIndex {
    /// The position after the last deposit.
    pub end_cursor: Cursor,
    pub checkpoint_hash: Hash,
    deposits: Vec<(Deposit, OnceLock<Bytes>)>,
    /// The indexes of `deposits`, sorted by recipient and then by index.
    by_recipient: Vec<u32>,
    byte_count: usize,
}

impl CachedItem for DepositIndex {
    /// A cursor trails its reader by up to 64 empty checkpoints.
    const MAX_HEIGHT_COUNT: u64 = 128;
    const MAX_BYTES: usize = 96 << 20;

    fn load(view: &NodeView, height: u64) -> QueryResult<Self> {
        let certificate = load_certificate(view, height)?;
        let (checkpoint, checkpoint_hash) = (&certificate.checkpoint, certificate.checkpoint_hash);
        let mut deposits = Vec::with_capacity(checkpoint.receipt_count as usize);
        let mut byte_count = 0;
        for entry in iter_receipts(view, &certificate, 0)? {
            let (index, receipt) = entry?;
            byte_count += DEPOSIT_BYTES + MEMO_BYTE_FACTOR * receipt.memo.len();
            deposits.push((Deposit::new(checkpoint, index, receipt), OnceLock::new()));
        }
        let mut by_recipient = Vec::from_iter(0..checkpoint.receipt_count);
        by_recipient.sort_by_key(|&index| &deposits[index as usize].0.receipt.recipient);
        let end_cursor =
            Cursor::new(&view.status.chain_id, height, &checkpoint_hash, checkpoint.receipt_count);
        Ok(Self { end_cursor, checkpoint_hash, deposits, by_recipient, byte_count })
    }

    fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

impl DepositIndex {
    fn get_recipient(&self, index: u32) -> &Address {
        &self.deposits[index as usize].0.receipt.recipient
    }

    /// Yields each recipient once.
    pub fn iter_recipients(&self) -> impl Iterator<Item = &Address> {
        let groups =
            self.by_recipient.chunk_by(|&a, &b| self.get_recipient(a) == self.get_recipient(b));
        groups.map(|group| self.get_recipient(group[0]))
    }

    pub fn encode_deposit(&self, index: u32) -> &Bytes {
        let (deposit, json) = &self.deposits[index as usize];
        json.get_or_init(|| encode_json(deposit))
    }

    /// Returns the first `limit` indexes from `first_index` whose recipients are in the sorted
    /// `addresses`, or any with `None`. It searches the longer list for the entries of the shorter.
    pub fn find_deposits(
        &self,
        addresses: Option<&[Address]>,
        first_index: u32,
        limit: usize,
    ) -> Vec<u32> {
        let indexes = first_index..self.end_cursor.receipt_count;
        let Some(addresses) = addresses else { return indexes.take(limit).collect() };
        if addresses.len() >= indexes.len() {
            let is_selected =
                |&index: &u32| addresses.binary_search(self.get_recipient(index)).is_ok();
            return indexes.filter(is_selected).take(limit).collect();
        }
        let find_matches = |address| {
            let is_before =
                |&index: &u32| (self.get_recipient(index), index) < (address, first_index);
            let later = &self.by_recipient[self.by_recipient.partition_point(is_before)..];
            later
                .iter()
                .copied()
                .take_while(move |&it| self.get_recipient(it) == address)
                .take(limit)
        };
        let mut matches = Vec::from_iter(addresses.iter().flat_map(find_matches));
        matches.sort_unstable();
        matches.truncate(limit);
        matches
    }
}
