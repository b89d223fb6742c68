//! Turns input bytes into choices. An exhausted input yields zeros.

use std::collections::VecDeque;

#[derive(Clone)]
pub(super) struct Choices<'a>(&'a [u8]);

impl<'a> Choices<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns an index below `count`, which is 1 to 256.
    pub fn choose_index(&mut self, count: usize) -> usize {
        usize::from(*self.0.split_off_first().unwrap_or(&0)) % count
    }

    pub fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.choose_index(items.len())]
    }

    /// Returns one of `values`, which are newest first, and most often the newest.
    pub fn choose_recent<T: Clone>(&mut self, values: &VecDeque<T>) -> Option<T> {
        let index = self.choose_index(2 * values.len().max(1));
        values.get(index).or(values.front()).cloned()
    }

    pub fn choose_list<T>(
        &mut self,
        max_length: usize,
        mut create_item: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.choose_index(max_length + 1)).map(|_| create_item(self)).collect()
    }

    pub fn is_likely(&mut self) -> bool {
        self.choose_index(2) == 0
    }

    /// Holds for one byte value in 16.
    pub fn is_rare(&mut self) -> bool {
        self.choose_index(16) == 15
    }

    /// Returns `expected` for three byte values in four, and otherwise a neighbor or an extreme.
    pub fn vary_u64(&mut self, expected: u64) -> u64 {
        match self.choose_index(48) {
            0..36 => expected,
            36..38 => expected.wrapping_add(1),
            38..40 => expected.wrapping_sub(1),
            40 => expected.wrapping_add(2),
            41 => 0,
            42 => u64::MAX,
            43 => u64::MAX - self.choose_index(32) as u64,
            44 => 1 << self.choose_index(64),
            _ => self.choose_index(32) as u64,
        }
    }

    /// As [`Self::vary_u64`]; truncation maps the extremes to those of `u32`.
    pub fn vary_u32(&mut self, expected: u32) -> u32 {
        self.vary_u64(expected.into()) as u32
    }
}
