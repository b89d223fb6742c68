//! A sequence with constant-time indexing, in which an insertion costs its distance from the previous one.
//!
//! A reorg, or a batch from another node, inserts thousands of ascending nonces into the middle of one
//! sender's queue. A vector would move the rest of the queue for each.

use std::collections::VecDeque;

use smallvec::SmallVec;

/// The items of `head`, followed by those of `tail`.
pub(super) struct GapBuffer<T> {
    /// Most senders have one entry, which a scan of all queues then reads without following a pointer.
    head: SmallVec<[T; 1]>,
    #[expect(clippy::box_collection, reason = "it is rarely present, and the box saves 24 bytes")]
    tail: Option<Box<VecDeque<T>>>,
}

/// An insertion that moves at most this many items leaves the gap where it is.
const MAX_SHIFTED_ITEMS: usize = 64;

impl<T> GapBuffer<T> {
    pub fn new() -> Self {
        Self { head: SmallVec::new(), tail: None }
    }

    pub fn len(&self) -> usize {
        self.head.len() + self.tail.as_ref().map_or(0, |tail| tail.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.head.iter().chain(self.tail.iter().flat_map(|tail| tail.iter()))
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        self.head.get(index).or_else(|| self.tail.as_ref()?.get(index - self.head.len()))
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        match index.checked_sub(self.head.len()) {
            None => self.head.get_mut(index),
            Some(offset) => self.tail.as_mut()?.get_mut(offset),
        }
    }

    /// As [`slice::partition_point`].
    pub fn partition_point(&self, predicate: impl Fn(&T) -> bool) -> usize {
        self.head.partition_point(&predicate)
            + self.tail.as_ref().map_or(0, |tail| tail.partition_point(&predicate))
    }

    pub fn insert(&mut self, index: usize, item: T) {
        let (head_length, length) = (self.head.len(), self.len());
        if index <= head_length && head_length - index <= MAX_SHIFTED_ITEMS {
            return self.head.insert(index, item);
        }
        let tail = self.tail.get_or_insert_default();
        if index > head_length && length - index <= MAX_SHIFTED_ITEMS {
            return tail.insert(index - head_length, item);
        }
        match index.checked_sub(head_length) {
            Some(count) => self.head.extend(tail.drain(..count)),
            None => self.head.drain(index..).rev().for_each(|item| tail.push_front(item)),
        }
        self.head.push(item);
    }

    /// Removes the item at `index`, which exists.
    pub fn remove(&mut self, index: usize) -> T {
        let item = match index.checked_sub(self.head.len()) {
            None => Some(self.head.remove(index)),
            Some(offset) => self.tail.as_mut().and_then(|tail| tail.remove(offset)),
        };
        self.shrink_storage();
        item.expect("index is below the length")
    }

    /// Passes the first `count` items, which exist, to `take_item`.
    pub fn remove_prefix(&mut self, count: usize, mut take_item: impl FnMut(T)) {
        let head_count = count.min(self.head.len());
        self.head.drain(..head_count).for_each(&mut take_item);
        if let Some(tail) = &mut self.tail {
            tail.drain(..count - head_count).for_each(take_item);
        }
        self.shrink_storage();
    }

    fn shrink_storage(&mut self) {
        self.tail.take_if(|tail| tail.is_empty());
        if let Some(tail) = self.tail.as_mut().filter(|tail| 4 * tail.len() <= tail.capacity()) {
            tail.shrink_to_fit();
        }
        if 4 * self.head.len() <= self.head.capacity() {
            self.head.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn random_operations_match_a_sorted_vector() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut buffer, mut expected) = (GapBuffer::new(), Vec::<u32>::new());
        for _ in 0..20_000 {
            let index = rng.random_range(0..=expected.len());
            match rng.random_range(0..500) {
                0 => {
                    let mut removed = Vec::new();
                    buffer.remove_prefix(index, |item| removed.push(item));
                    assert_eq!(removed, Vec::from_iter(expected.drain(..index)));
                }
                1..100 if index < expected.len() => {
                    assert_eq!(buffer.remove(index), expected.remove(index));
                }
                _ => {
                    let item = rng.random();
                    let index = buffer.partition_point(|other| *other < item);
                    assert_eq!(index, expected.partition_point(|other| *other < item));
                    buffer.insert(index, item);
                    expected.insert(index, item);
                }
            }
            assert_eq!(buffer.len(), expected.len());
            assert_eq!(buffer.get(index), expected.get(index));
            assert_eq!(buffer.get_mut(index), expected.get_mut(index));
            assert!(buffer.iter().eq(&expected));
        }
    }
}
