//! Bounds what one checkpoint makes final. Rule W8.

use std::collections::BTreeMap;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Dag, record::Index};
use crate::{
    Transaction,
    key_hash::Fingerprint,
    probe_table::{PREFETCH_COUNT, ProbeTable},
    transaction::prefetch_transactions,
};

/// From version 3 on, the bodies hold up to this many times the limit, if the excess is repeats.
const MAX_REPEAT_FACTOR: usize = 16;

/// A shorter body is read again instead, so a quiet node keeps no fingerprints.
const MIN_RECORDED_LENGTH: usize = 256;
/// The fingerprints may take this many times the memory of the decoded bodies.
const MEMORY_FACTOR: usize = 2;

fn compute_fingerprints(transactions: &[Transaction]) -> Box<[Fingerprint]> {
    let mut fingerprints = Vec::with_capacity(transactions.len());
    for chunk in transactions.chunks(PREFETCH_COUNT) {
        prefetch_transactions(chunk);
        fingerprints.extend(chunk.iter().map(|it| Fingerprint::new(&it.get_hash())));
    }
    fingerprints.into()
}

/// The fingerprints of the large unfinalized bodies, which have left the cache when a checkpoint needs
/// their count.
#[derive(Default)]
pub(super) struct BodyFingerprints {
    bodies: BTreeMap<Index, Box<[Fingerprint]>>,
    byte_count: usize,
}

impl BodyFingerprints {
    /// Records nothing at the memory limit, which follows from `cache_bytes`: the oldest are needed first.
    pub fn insert_body(&mut self, index: Index, transactions: &[Transaction], cache_bytes: usize) {
        if transactions.len() >= MIN_RECORDED_LENGTH
            && self.byte_count < MEMORY_FACTOR * cache_bytes
        {
            let fingerprints = compute_fingerprints(transactions);
            self.byte_count += size_of_val(&*fingerprints);
            self.bodies.insert(index, fingerprints);
        }
    }

    pub fn remove_body(&mut self, index: Index) {
        self.byte_count -= self.bodies.remove(&index).map_or(0, |it| size_of_val(&*it));
    }
}

/// Counts the distinct transactions of each prefix of one sequence of blocks after the checkpoint. A signer
/// checks the same sequence several times per height.
///
/// Two fingerprints of 262,144 collide with a probability of 2e-9. The count is then too low by one, so this
/// node still accepts every valid checkpoint.
#[derive(Default)]
pub(super) struct DistinctCounter {
    /// Each block, with the count up to it.
    totals: Vec<(Index, usize)>,
    fingerprints: ProbeTable<Fingerprint>,
}

impl DistinctCounter {
    fn add_block(&mut self, index: Index, fingerprints: &[Fingerprint]) {
        for chunk in fingerprints.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|it| self.fingerprints.prefetch_slot(it.get_key_hash()));
            for &it in chunk {
                self.fingerprints.insert(it.get_key_hash(), |other| *other == it, it);
            }
        }
        self.totals.push((index, self.fingerprints.count_values()));
    }
}

impl Dag {
    /// Returns the newest ancestor of the live block `hash`, or the block itself, that adds at most
    /// `max_epoch_blocks` blocks to the final ledger and, unless they are one epoch, at most
    /// `max_checkpoint_transactions` transactions. `None` unless `hash` is live or the checkpoint.
    pub fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        let Some(block) = self.find_extendable_record(hash)? else { return Ok(None) };
        let (mut blocks, mut transaction_count) = (Vec::new(), 0);
        let mut newest = None;
        for height in self.state.checkpoint.height + 1..=block.header.height {
            let ancestor = self.find_ancestor(block.clone(), height)?;
            for index in ancestor.iter_epoch() {
                blocks.push(index);
                transaction_count += self.get_record(index)?.transaction_count as usize;
            }
            if blocks.len() > self.get_max_epoch_blocks()
                || (newest.is_some() && !self.is_within_limit(&blocks, transaction_count)?)
            {
                break;
            }
            newest = Some(ancestor.get_id());
        }
        Ok(newest.or(Some(self.state.checkpoint)))
    }

    /// The bodies of `blocks` hold `transaction_count` transactions. It reads none within the limit.
    fn is_within_limit(&self, blocks: &[Index], transaction_count: usize) -> StoreResult<bool> {
        let limit = self.parameters.limits.max_checkpoint_transactions as usize;
        // Only the parameters of version 3 and later have a `reference_depth`.
        let counts_distinct = self.parameters.reference_depth > 0;
        Ok(transaction_count <= limit
            || (counts_distinct
                && transaction_count <= MAX_REPEAT_FACTOR * limit
                && self.count_distinct_transactions(blocks, limit)? <= limit))
    }

    /// `blocks` is not empty, and has more than `limit` transactions.
    fn count_distinct_transactions(&self, blocks: &[Index], limit: usize) -> StoreResult<usize> {
        let mut counter = self.distinct_counter.borrow_mut();
        if counter.totals.is_empty()
            || blocks.iter().zip(&counter.totals).any(|(block, (counted, _))| block != counted)
        {
            let fingerprints = ProbeTable::with_capacity(limit);
            *counter = DistinctCounter { totals: Vec::new(), fingerprints };
        }
        for &index in blocks.iter().skip(counter.totals.len()) {
            match (self.fingerprints.bodies.get(&index), self.get_record(index)?.transaction_count)
            {
                (Some(fingerprints), _) => counter.add_block(index, fingerprints),
                (None, 0) => counter.add_block(index, &[]),
                (None, length) => {
                    let body = self.bodies.load_body(index, length)?;
                    counter.add_block(index, &compute_fingerprints(&body));
                }
            }
        }
        Ok(counter.totals[blocks.len() - 1].1)
    }
}
