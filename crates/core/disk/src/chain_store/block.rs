//! A block of a run: sorted rows, their offsets, a Bloom filter, and the sizes of those two.

use super::row::{Row, get_key_prefix};

const TRAILER_BYTES: usize = 4;
/// 12.8 bits per key, which gives 1% false positives.
const KEYS_PER_FILTER_WORD: usize = 5;

/// Returns the index of the filter word for `key_hash`, and the bits that the key sets in it.
fn locate_filter_bits(key_hash: u64, word_count: usize) -> (usize, u64) {
    let mask = (0..5).fold(0, |mask, index| mask | 1 << (key_hash >> (6 * index) & 63));
    ((((key_hash >> 32) * word_count as u64) >> 32) as usize, mask)
}

pub(super) struct Block {
    bytes: Vec<u8>,
    offsets_start: usize,
    filter_start: usize,
    /// The prefix of each key, or empty. A search in it misses the processor's cache less often.
    key_prefixes: Vec<u64>,
}

impl Block {
    /// `bytes` must have passed their checksum.
    pub fn new(bytes: Vec<u8>) -> Self {
        let trailer_start = bytes.len() - TRAILER_BYTES;
        let counts = bytes[trailer_start..].as_chunks().0;
        let [row_count, word_count] = [0, 1].map(|index| u16::from_le_bytes(counts[index]));
        let filter_start = trailer_start - 8 * usize::from(word_count);
        Self {
            offsets_start: filter_start - 2 * usize::from(row_count),
            filter_start,
            bytes,
            key_prefixes: Vec::new(),
        }
    }

    /// Speeds up the searches of a block that is cached.
    pub fn index_key_prefixes(&mut self) {
        let get_prefix =
            |offset: &[u8; 2]| get_key_prefix(Row::decode_key(self.get_bytes_from(*offset)));
        self.key_prefixes = self.get_offsets().iter().map(get_prefix).collect();
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.key_prefixes[..])
    }

    fn get_offsets(&self) -> &[[u8; 2]] {
        self.bytes[self.offsets_start..self.filter_start].as_chunks().0
    }

    fn get_bytes_from(&self, offset: [u8; 2]) -> &[u8] {
        &self.bytes[u16::from_le_bytes(offset).into()..]
    }

    pub fn get_row(&self, index: usize) -> Option<Row<'_>> {
        Some(Row::decode(self.get_bytes_from(*self.get_offsets().get(index)?)))
    }

    /// Returns the index of the first row whose key is at least `key`, or the number of rows.
    pub fn find_lower_bound(&self, key: &[u8]) -> usize {
        let target = (get_key_prefix(key), key);
        let index = self.key_prefixes.partition_point(|prefix| *prefix < target.0);
        if self.key_prefixes.get(index).is_some_and(|prefix| *prefix > target.0) {
            return index;
        }
        self.get_offsets().partition_point(|offset| {
            let key = Row::decode_key(self.get_bytes_from(*offset));
            (get_key_prefix(key), key) < target
        })
    }

    /// Returns false only if the block has a filter, and no key below the block has `key_hash`.
    pub fn may_contain(&self, key_hash: u64) -> bool {
        let words = self.bytes[self.filter_start..].as_chunks().0;
        let (index, mask) = locate_filter_bits(key_hash, words.len());
        words.get(index).is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u16>,
}

fn convert_to_u16(value: usize) -> u16 {
    value.try_into().expect("a block is finished long before 64 KiB")
}

impl BlockBuilder {
    pub fn add_row(&mut self, row: Row) {
        self.offsets.push(convert_to_u16(self.bytes.len()));
        row.encode(&mut self.bytes);
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_last_key(&self) -> Option<&[u8]> {
        Some(Row::decode_key(&self.bytes[usize::from(*self.offsets.last()?)..]))
    }

    /// Passes the block, with a filter of `key_hashes`, to `write`, and starts an empty block.
    pub fn finish_block<T>(&mut self, key_hashes: &[u64], write: impl FnOnce(&[u8]) -> T) -> T {
        let mut words = vec![0_u64; key_hashes.len().div_ceil(KEYS_PER_FILTER_WORD)];
        for key_hash in key_hashes {
            let (index, mask) = locate_filter_bits(*key_hash, words.len());
            words[index] |= mask;
        }
        self.bytes.extend(self.offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        self.bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        for count in [self.offsets.len(), words.len()] {
            self.bytes.extend(convert_to_u16(count).to_le_bytes());
        }
        let result = write(&self.bytes);
        self.bytes.clear();
        self.offsets.clear();
        result
    }
}
