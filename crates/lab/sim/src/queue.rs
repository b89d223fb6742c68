//! The event queue.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

/// Yields items by time, and in order of insertion among equal times.
pub(crate) struct Queue<T> {
    /// Time in nanoseconds, sequence number and index into `slots`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    sequence: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), sequence: 0 }
    }

    pub fn push(&mut self, time: Duration, item: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(item);
        self.sequence += 1;
        self.heap.push(Reverse((time.as_nanos() as u64, self.sequence, slot)));
    }

    /// Removes the first item, unless its time is after `end`.
    pub fn pop_until(&mut self, end: Duration) -> Option<(Duration, T)> {
        let &Reverse((nanoseconds, _, slot)) = self.heap.peek()?;
        let time = Some(Duration::from_nanos(nanoseconds)).filter(|&time| time <= end)?;
        self.heap.pop();
        self.free_slots.push(slot);
        Some((time, self.slots[slot].take().expect("the heap lists only occupied slots")))
    }
}
