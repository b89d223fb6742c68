//! Describes a body as ranges of batches, so that a peer that holds those needs no download (rule S4).

use std::{collections::HashMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BatchReference, MAX_BATCH_LENGTH, TransactionBatch};
use crate::Transaction;

const MAX_RANGE_LENGTH: u32 = 64;

/// Only a hint: no header authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BodyLayout {
    pub transaction_count: u32,
    /// Empty if the body must be fetched whole.
    pub batches: Vec<BatchReference>,
    /// The body in order. From the most significant bit, each has an index into `batches` in 16 bits, the index
    /// of its first transaction in 10, and its length less 1 in 6.
    pub ranges: Vec<u32>,
}

/// A list of transactions with batches that hold them.
pub struct BatchedBody {
    pub layout: BodyLayout,
    /// Those of the layout, in its order.
    pub batches: Vec<Arc<TransactionBatch>>,
    /// How many of the last `batches` are new, because no existing batch was known to hold their transactions.
    pub new_count: usize,
}

fn get_range_length(range: u32) -> u32 {
    range % MAX_RANGE_LENGTH + 1
}

impl BodyLayout {
    pub fn without_batches(transaction_count: u32) -> Self {
        Self { transaction_count, batches: Vec::new(), ranges: Vec::new() }
    }

    pub fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of_val(&self.batches[..]) + size_of_val(&self.ranges[..])
    }

    /// Returns whether the ranges, if there are any, have `transaction_count` transactions, which then bounds the size.
    pub fn is_consistent(&self) -> bool {
        let count: u64 = self.ranges.iter().map(|range| u64::from(get_range_length(*range))).sum();
        self.batches.len() <= self.ranges.len()
            && count == if self.has_batches() { self.transaction_count.into() } else { 0 }
            && self.batches.iter().all(|it| (1..=MAX_BATCH_LENGTH).contains(&it.length.into()))
    }

    /// Returns the body, or `None` if a range is outside `batches`, which are those of the layout.
    pub fn rebuild_body(&self, batches: &[Arc<TransactionBatch>]) -> Option<Vec<Transaction>> {
        let mut transactions = Vec::with_capacity(self.transaction_count as usize);
        for &range in &self.ranges {
            let (batch, start) = (batches.get(range as usize >> 16)?, (range as u16 >> 6) as usize);
            transactions.extend_from_slice(
                batch.transactions.get(start..start + get_range_length(range) as usize)?,
            );
        }
        Some(transactions)
    }
}

impl BatchedBody {
    /// Names the existing batches of `transactions`, and packs the others. Each must have been in this node's
    /// mempool, and they are at most 65,536.
    pub fn new(transactions: &[Transaction]) -> Self {
        assert!(transactions.len() <= 1 << 16, "a layout names at most 65,536 batches");
        let (mut batches, mut batch_indexes) = (Vec::new(), HashMap::new());
        let mut find_position = |transaction: &Transaction| {
            transaction.get_batch_hint().access_value(|(batch, index)| {
                let batch_index = match batch_indexes.get(&batch.as_ptr()) {
                    Some(batch_index) => *batch_index,
                    None => {
                        batches.push(batch.upgrade()?);
                        *batch_indexes.entry(batch.as_ptr()).or_insert(batches.len() as u32 - 1)
                    }
                };
                Some((batch_index, u32::from(*index)))
            })
        };
        let positions = Vec::from_iter(transactions.iter().map(&mut find_position));
        let unpacked = transactions.iter().zip(&positions).filter(|it| it.1.is_none());
        let new_batches =
            TransactionBatch::pack_transactions(&Vec::from_iter(unpacked.map(|it| it.0.clone())));
        let mut new_positions =
            (batches.len() as u32..).zip(&new_batches).flat_map(|(batch_index, batch)| {
                (0..batch.transactions.len() as u32).map(move |it| (batch_index, it))
            });
        let mut ranges = Vec::<u32>::new();
        for position in positions {
            let (batch_index, index) =
                position.or_else(|| new_positions.next()).expect("it was packed");
            let start = batch_index << 10 | index;
            match ranges.last_mut() {
                Some(last)
                    if index > 0
                        && get_range_length(*last) < MAX_RANGE_LENGTH
                        && (*last >> 6) + get_range_length(*last) == start =>
                {
                    *last += 1
                }
                _ => ranges.push(start << 6),
            }
        }
        let new_count = new_batches.len();
        batches.extend(new_batches);
        let references = batches.iter().map(|batch| batch.get_reference()).collect();
        let layout = BodyLayout {
            transaction_count: transactions.len() as u32,
            batches: references,
            ranges,
        };
        Self { layout, batches, new_count }
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Address, Amount, FORMAT_VERSION};
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Action, TransactionBody};

    fn create_transfers(count: u64) -> Vec<Transaction> {
        let (sender, recipient) = (Address([1; 32]), Address([2; 32]));
        let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
        let create_body = |nonce| TransactionBody {
            version: FORMAT_VERSION,
            sender,
            nonce,
            action: action.clone(),
        };
        (0..count).map(|nonce| Transaction::new(create_body(nonce), [0; 64])).collect()
    }

    #[test]
    fn any_selection_is_rebuilt_whichever_of_its_batches_still_exist() {
        for seed in 0..50 {
            let (mut rng, transfers) = (ChaCha8Rng::seed_from_u64(seed), create_transfers(3000));
            let chunks = transfers.chunks(rng.random_range(1..2000));
            let mut batches = Vec::from_iter(chunks.flat_map(TransactionBatch::pack_transactions));
            let has_evictions = seed % 2 == 0;
            batches.retain(|_| !has_evictions || rng.random_bool(0.5));
            let mut selection = Vec::from_iter(transfers.chunks(rng.random_range(1..1500)));
            selection.shuffle(&mut rng);
            let body = selection[..rng.random_range(1..=selection.len())].concat();
            let BatchedBody { layout, batches, new_count } = BatchedBody::new(&body);
            assert!(layout.is_consistent() && (has_evictions || new_count == 0), "seed {seed}");
            assert_eq!(layout.rebuild_body(&batches), Some(body), "seed {seed}");
        }
    }

    #[test]
    fn whole_batches_take_one_range_per_64_transactions() {
        assert_eq!(BatchedBody::new(&create_transfers(2048)).layout.ranges.len(), 32);
    }

    #[test]
    fn range_outside_its_batch_gives_no_body() {
        let BatchedBody { mut layout, batches, .. } = BatchedBody::new(&create_transfers(3));
        for range in [3, 1 << 6 | 2, 1 << 16] {
            layout.ranges = vec![range];
            assert_eq!(layout.rebuild_body(&batches), None);
        }
    }
}
