//! A set of outputs in bounded memory, with false positives but no false negatives.

use pawl_certificate::Hash;

const BIT_COUNT: usize = 1 << 24;

/// A Bloom filter with one bit per output. It allocates at the first insertion.
#[derive(Default)]
pub(super) struct OutputFilter {
    bytes: Vec<u8>,
}

fn compute_bit_index(output: &Hash) -> usize {
    usize::from(output.0[0]) << 16 | usize::from(output.0[1]) << 8 | usize::from(output.0[2])
}

impl OutputFilter {
    pub fn insert_outputs(&mut self, outputs: &[Hash]) {
        if self.bytes.is_empty() {
            self.bytes = vec![0; BIT_COUNT / 8];
        }
        for index in outputs.iter().map(compute_bit_index) {
            self.bytes[index / 8] |= 1 << (index % 8);
        }
    }

    pub fn may_contain_any(&self, outputs: &[Hash]) -> bool {
        (outputs.iter().map(compute_bit_index))
            .any(|index| self.bytes.get(index / 8).is_some_and(|it| it & (1 << (index % 8)) != 0))
    }
}
