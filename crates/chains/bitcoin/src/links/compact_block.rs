//! A block in which short ids replace the transactions that the receiver is expected to have (rule B30).

use std::{collections::HashMap, ops::Range, sync::Arc};

use bitcoin::hashes::siphash24;
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_peers::decode_list;

use super::message::MAX_PART_BYTES;
use crate::{RawBlock, RawHeader, RawTransaction};

/// A block of the smallest transactions has about half as many.
pub(super) const MAX_COMPACT_PARTS: usize = 1 << 15;
/// With the ids and the framing of all parts, a block of this size fits one frame.
pub(super) const MAX_COMPACT_BLOCK_BYTES: usize = MAX_PART_BYTES - 16 * MAX_COMPACT_PARTS;

/// The block is the concatenation of `header` and its parts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub(super) header: RawHeader,
    /// Covers every byte of the block, and is the key of the short ids.
    checksum: Hash,
    /// One per part.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_COMPACT_PARTS>")]
    short_ids: Vec<u64>,
    /// The index and the bytes of each part that the receiver is not expected to have.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_COMPACT_PARTS>")]
    literals: Vec<(u16, Vec<u8>)>,
}

/// The result of [`CompactBlock::reconstruct_block`].
#[derive(Debug, PartialEq)]
pub(super) enum Reconstruction {
    Complete(RawBlock),
    /// The ascending indexes of the parts that are unknown.
    Incomplete(Vec<u16>),
    /// The parts are too large, or do not match the checksum.
    Invalid,
}

fn compute_checksum(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

fn compute_short_id(checksum: &Hash, bytes: &[u8]) -> u64 {
    let [k0, k1] = [0, 1].map(|index| u64::from_le_bytes(checksum.0.as_chunks().0[index]));
    siphash24::Hash::hash_to_u64_with_keys(k0, k1, bytes)
}

impl CompactBlock {
    /// The parts at the ascending `literal_indexes` come with their bytes, and so do those that no mempool has.
    /// Returns `None` if `block` is undecodable, or the result would exceed a limit.
    pub fn new(block: &RawBlock, literal_indexes: &[u16]) -> Option<Self> {
        let header = block.get_header().filter(|_| block.0.len() <= MAX_COMPACT_BLOCK_BYTES)?;
        let (mut parts, mut offset) = (Vec::<(Range<usize>, bool)>::new(), header.0.len());
        let end = block.0.len();
        for range in block.list_payment_ranges()?.into_iter().chain(std::iter::once(end..end)) {
            let gap = std::mem::replace(&mut offset, range.end)..range.start;
            parts.extend([(gap, true), (range, false)].into_iter().filter(|it| !it.0.is_empty()));
        }
        let checksum = compute_checksum(&block.0);
        let mut compact = Self { header, checksum, short_ids: Vec::new(), literals: Vec::new() };
        for (index, (range, is_literal)) in (0..MAX_COMPACT_PARTS as u16).zip(&parts) {
            let bytes = &block.0[range.clone()];
            compact.short_ids.push(compute_short_id(&checksum, bytes));
            if *is_literal || literal_indexes.binary_search(&index).is_ok() {
                compact.literals.push((index, bytes.into()));
            }
        }
        (parts.len() <= MAX_COMPACT_PARTS).then_some(compact)
    }

    /// Reads `known` until every part is found.
    pub(super) fn reconstruct_block<'a>(
        &self,
        mut known: impl Iterator<Item = &'a RawTransaction>,
    ) -> Reconstruction {
        let mut parts: Vec<Option<Arc<[u8]>>> = vec![None; self.short_ids.len()];
        for (index, bytes) in &self.literals {
            let Some(part) = parts.get_mut(usize::from(*index)) else {
                return Reconstruction::Invalid;
            };
            *part = Some(bytes[..].into());
        }
        let ids = self.short_ids.iter().enumerate().filter(|(index, _)| parts[*index].is_none());
        let mut missing = HashMap::<u64, usize>::from_iter(ids.map(|(index, id)| (*id, index)));
        while !missing.is_empty()
            && let Some(transaction) = known.next()
        {
            // A block has a peg-in without its MWEB part.
            let stripped =
                transaction.has_mweb_part().then(|| transaction.decode_parts()).flatten();
            let stripped = stripped.map(|(body, _)| RawTransaction::encode(&body));
            let RawTransaction(bytes) = stripped.as_ref().unwrap_or(transaction);
            if let Some(index) = missing.remove(&compute_short_id(&self.checksum, bytes)) {
                parts[index] = Some(bytes.clone());
            }
        }
        let missing_indexes = (0..).zip(&parts).filter(|(_, part)| part.is_none());
        let missing_indexes = Vec::from_iter(missing_indexes.map(|(index, _)| index));
        let parts =
            [&self.header.0[..]].into_iter().chain(parts.iter().flatten().map(|it| &it[..]));
        let parts = Vec::from_iter(parts);
        if parts.iter().map(|it| it.len()).sum::<usize>() > MAX_COMPACT_BLOCK_BYTES {
            return Reconstruction::Invalid;
        }
        if !missing_indexes.is_empty() {
            return Reconstruction::Incomplete(missing_indexes);
        }
        match parts.concat() {
            bytes if compute_checksum(&bytes) == self.checksum => {
                Reconstruction::Complete(RawBlock(bytes.into()))
            }
            _ => Reconstruction::Invalid,
        }
    }

    /// Returns this block without the bytes of the parts at the ascending `indexes`.
    pub(super) fn remove_literals(mut self, indexes: &[u16]) -> Self {
        self.literals.retain(|(index, _)| indexes.binary_search(index).is_err());
        self
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{
        Network, OutPoint, Transaction, TxIn, consensus::serialize, constants::genesis_block,
    };

    use super::*;

    /// Returns a block with 100 payments and trailing bytes, and those payments.
    fn create_block() -> (RawBlock, Vec<RawTransaction>) {
        let mut block = genesis_block(Network::Bitcoin);
        let coinbase = block.txdata[0].clone();
        block.txdata.extend((0..100).map(|index| {
            let previous_output = OutPoint::new(coinbase.compute_txid(), index);
            Transaction {
                input: vec![TxIn { previous_output, ..TxIn::default() }],
                ..coinbase.clone()
            }
        }));
        let payments = block.txdata[1..].iter().map(RawTransaction::encode).collect();
        (RawBlock([serialize(&block), vec![1, 2, 3]].concat().into()), payments)
    }

    #[test]
    fn block_is_reconstructed_from_known_and_requested_transactions() {
        let (block, mut known) = create_block();
        let compact = CompactBlock::new(&block, &[]).unwrap();
        assert_eq!(compact.literals.len(), 2);
        assert_eq!(
            compact.reconstruct_block(known.iter().rev()),
            Reconstruction::Complete(block.clone())
        );
        known.drain(10..12);
        assert_eq!(
            compact.reconstruct_block(known.iter()),
            Reconstruction::Incomplete(vec![11, 12])
        );
        let reply = CompactBlock::new(&block, &[11, 12]).unwrap();
        assert_eq!(reply.reconstruct_block(known.iter()), Reconstruction::Complete(block));
        assert_eq!(reply.remove_literals(&[11, 12]), compact);
    }

    #[test]
    fn altered_or_misplaced_part_is_invalid() {
        let (block, known) = create_block();
        let alterations: [fn(&mut CompactBlock); 4] = [
            |it| it.short_ids.swap(1, 2),
            |it| it.literals[1].1.push(0),
            |it| it.literals[1].0 = 102,
            |it| it.literals[1].1.resize(MAX_COMPACT_BLOCK_BYTES, 0),
        ];
        for alter in alterations {
            let mut compact = CompactBlock::new(&block, &[]).unwrap();
            alter(&mut compact);
            assert_eq!(compact.reconstruct_block(known.iter()), Reconstruction::Invalid);
        }
    }
}
