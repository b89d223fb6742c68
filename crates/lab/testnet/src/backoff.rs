//! Holds back the transactions of senders that an overloaded node has refused.
//!
//! After the node's retry hint, a sender repeats its lowest nonce. Each answer other than a further
//! refusal releases two more, so that a backlog drains quickly and is never repeated as a whole.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use foldhash::HashMap;

const RELEASE_COUNT_PER_ANSWER: usize = 2;

struct SenderQueue<T> {
    /// By nonce; never empty.
    items: VecDeque<T>,
    /// Whether `resume_times` has an entry for this sender.
    is_suspended: bool,
}

/// Holds at most the transactions of the trace. The order of `T` is that of one sender's nonces.
pub struct Backoff<T> {
    queues: HashMap<u64, SenderQueue<T>>,
    resume_times: BTreeSet<(Duration, u64)>,
    released: Vec<T>,
}

impl<T: Ord> SenderQueue<T> {
    fn insert_item(&mut self, item: T) {
        let is_last = self.items.back().is_none_or(|last| *last < item);
        let index =
            if is_last { self.items.len() } else { self.items.partition_point(|it| *it < item) };
        self.items.insert(index, item);
    }
}

impl<T: Ord> Backoff<T> {
    pub fn new() -> Self {
        Self { queues: HashMap::default(), resume_times: BTreeSet::new(), released: Vec::new() }
    }

    /// Releases a new transaction at once, unless earlier ones of `sender` are held.
    pub fn add_item(&mut self, sender: u64, item: T) {
        match self.queues.get_mut(&sender) {
            Some(queue) => queue.insert_item(item),
            None => self.released.push(item),
        }
    }

    /// Holds a refused transaction, and all later ones of `sender`, until `resume_time`.
    pub fn defer_item(&mut self, sender: u64, item: T, resume_time: Duration) {
        let empty = SenderQueue { items: VecDeque::new(), is_suspended: false };
        let queue = self.queues.entry(sender).or_insert(empty);
        queue.insert_item(item);
        if !std::mem::replace(&mut queue.is_suspended, true) {
            self.resume_times.insert((resume_time, sender));
        }
    }

    /// Notes that a transaction of `sender` was accepted or has failed for good.
    pub fn record_answer(&mut self, sender: u64) {
        (0..RELEASE_COUNT_PER_ANSWER).for_each(|_| self.release_item(sender));
    }

    /// Returns the transactions that may be sent at `now`.
    pub fn take_released(&mut self, now: Duration) -> Vec<T> {
        while let Some(&(time, sender)) = self.resume_times.first().filter(|(time, _)| *time <= now)
        {
            self.resume_times.remove(&(time, sender));
            self.queues.entry(sender).and_modify(|queue| queue.is_suspended = false);
            self.release_item(sender);
        }
        std::mem::take(&mut self.released)
    }

    /// Returns when `take_released` next returns a transaction, unless an answer comes first.
    pub fn get_deadline(&self) -> Option<Duration> {
        let immediately = (!self.released.is_empty()).then_some(Duration::ZERO);
        immediately.or(self.resume_times.first().map(|(time, _)| *time))
    }

    fn release_item(&mut self, sender: u64) {
        if let Some(queue) = self.queues.get_mut(&sender).filter(|queue| !queue.is_suspended) {
            self.released.extend(queue.items.pop_front());
            if queue.items.is_empty() {
                self.queues.remove(&sender);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_sender_waits_for_the_hint_and_resumes_in_nonce_order() {
        let (refused, other, hint) = (1, 2, Duration::from_secs(3));
        let mut backoff = Backoff::new();
        [1, 0].into_iter().for_each(|nonce| backoff.defer_item(refused, nonce, hint));
        (2..4).for_each(|nonce| backoff.add_item(refused, nonce));
        backoff.add_item(other, 99);
        backoff.record_answer(refused);
        assert_eq!(backoff.take_released(hint / 2), [99]);
        assert_eq!(backoff.get_deadline(), Some(hint));
        for expected in [&[0][..], &[1, 2], &[3]] {
            assert_eq!(backoff.take_released(hint), expected);
            backoff.record_answer(refused);
        }
        backoff.add_item(refused, 4);
        assert_eq!((backoff.take_released(hint), backoff.get_deadline()), (vec![4], None));
    }
}
