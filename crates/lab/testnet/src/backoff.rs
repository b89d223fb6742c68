//! Holds back the transactions of senders that an overloaded node has refused.
//!
//! After the retry hint for its lowest refused nonce, a sender repeats as many as were accepted since its
//! previous wait, and at least one. Each answer other than a further refusal releases two more, so that
//! a backlog drains quickly and is never repeated as a whole.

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
    /// The answers since the sender last resumed.
    answer_count: usize,
}

/// Holds at most the transactions of the trace. The order of `T` is that of one sender's nonces.
pub struct Backoff<T> {
    queues: HashMap<u64, SenderQueue<T>>,
    resume_times: BTreeSet<(Duration, u64)>,
    released: Vec<T>,
}

impl<T: Ord> SenderQueue<T> {
    /// Returns the index of `item`.
    fn insert_item(&mut self, item: T) -> usize {
        let is_last = self.items.back().is_none_or(|last| *last < item);
        let index =
            if is_last { self.items.len() } else { self.items.partition_point(|it| *it < item) };
        self.items.insert(index, item);
        index
    }
}

impl<T: Ord> Backoff<T> {
    pub fn new() -> Self {
        Self { queues: HashMap::default(), resume_times: BTreeSet::new(), released: Vec::new() }
    }

    /// Releases a new transaction at once, unless earlier ones of `sender` are held.
    pub fn add_item(&mut self, sender: u64, item: T) {
        match self.queues.get_mut(&sender) {
            Some(queue) => _ = queue.insert_item(item),
            None => self.released.push(item),
        }
    }

    /// Holds a refused transaction, and all later ones of `sender`, until `resume_time`. A nonce above a
    /// held one suspends nothing, since a sender that keeps sending those would never fill its gap.
    pub fn defer_item(&mut self, sender: u64, item: T, resume_time: Duration) {
        let empty = SenderQueue { items: VecDeque::new(), is_suspended: false, answer_count: 0 };
        let queue = self.queues.entry(sender).or_insert(empty);
        if queue.insert_item(item) == 0 && !std::mem::replace(&mut queue.is_suspended, true) {
            self.resume_times.insert((resume_time, sender));
        }
    }

    /// Notes that a transaction of `sender` was accepted or has failed for good.
    pub fn record_answer(&mut self, sender: u64) {
        self.queues.entry(sender).and_modify(|queue| queue.answer_count += 1);
        (0..RELEASE_COUNT_PER_ANSWER).for_each(|_| self.release_item(sender));
    }

    /// Returns the transactions that may be sent at `now`.
    pub fn take_released(&mut self, now: Duration) -> Vec<T> {
        while let Some(&(time, sender)) = self.resume_times.first().filter(|(time, _)| *time <= now)
        {
            self.resume_times.remove(&(time, sender));
            let queue = self.queues.get_mut(&sender).expect("a suspended sender has a queue");
            queue.is_suspended = false;
            let release_count = std::mem::take(&mut queue.answer_count).max(1);
            (0..release_count).for_each(|_| self.release_item(sender));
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
    fn refusals_of_new_nonces_do_not_stop_the_retries_of_lower_ones() {
        let (sender, hint) = (1, Duration::from_secs(1));
        let mut backoff = Backoff::new();
        (0..8).for_each(|nonce| backoff.defer_item(sender, nonce, hint));
        assert_eq!(backoff.take_released(hint), [0]);
        backoff.defer_item(sender, 8, 2 * hint);
        (0..2).for_each(|_| backoff.record_answer(sender));
        assert_eq!(backoff.take_released(hint), [1, 2, 3, 4]);
        backoff.defer_item(sender, 2, 2 * hint);
        assert_eq!(backoff.take_released(2 * hint), [2, 5]);
    }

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
