//! The transactions that have been requested, so that gossip and block sync request each once.

use std::{collections::HashMap, mem, time::Duration};

/// An entry is kept for one or two generations.
const GENERATION_TIME: Duration = Duration::from_secs(2);
/// 8.5 MiB per generation. Beyond it, a transaction may be requested from several peers.
const MAX_GENERATION_ENTRIES: usize = 7 << 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestState {
    Unrequested,
    Outstanding,
    /// The transaction has arrived, also if the mempool has refused it.
    Received,
}

/// The time of each request in microseconds, by short id. `RECEIVED` replaces it.
type Generation = HashMap<u64, u64>;

const RECEIVED: u64 = u64::MAX;

/// No behavior depends on the order of the hash tables.
#[derive(Default)]
pub(crate) struct RequestTracker {
    current: Generation,
    previous: Generation,
    generation_started_at: Duration,
}

impl RequestTracker {
    pub fn record_request(&mut self, now: Duration, short_id: u64) {
        if self.current.len() < MAX_GENERATION_ENTRIES {
            self.current.insert(short_id, now.as_micros() as u64);
        }
    }

    fn find_entry(&mut self, short_id: u64) -> Option<&mut u64> {
        self.current.get_mut(&short_id).or_else(|| self.previous.get_mut(&short_id))
    }

    pub fn record_delivery(&mut self, short_id: u64) {
        if let Some(entry) = self.find_entry(short_id) {
            *entry = RECEIVED;
        }
    }

    /// Lets another peer be asked at once, unless the transaction has arrived.
    pub fn cancel_request(&mut self, short_id: u64) {
        if self.find_entry(short_id).is_some_and(|entry| *entry != RECEIVED) {
            self.current.remove(&short_id);
            self.previous.remove(&short_id);
        }
    }

    /// A request counts as outstanding while it is younger than `timeout`.
    pub fn get_state(&self, now: Duration, short_id: u64, timeout: Duration) -> RequestState {
        match self.current.get(&short_id).or_else(|| self.previous.get(&short_id)) {
            Some(&RECEIVED) => RequestState::Received,
            Some(&time_us) if now < Duration::from_micros(time_us) + timeout => {
                RequestState::Outstanding
            }
            _ => RequestState::Unrequested,
        }
    }

    pub fn is_outstanding(&self, now: Duration, short_id: u64, timeout: Duration) -> bool {
        self.get_state(now, short_id, timeout) == RequestState::Outstanding
    }

    pub fn remove_expired(&mut self, now: Duration) {
        if now >= self.generation_started_at + GENERATION_TIME {
            let next = Generation::with_capacity(self.current.len());
            self.previous = mem::replace(&mut self.current, next);
            self.generation_started_at = now;
        }
    }
}
