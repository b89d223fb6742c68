//! The transactions that have been requested, so that gossip and block sync request each once.

use std::{mem, time::Duration};

use pawl_chain::{HashedShortId, ShortIdMap, Transaction};

/// An entry is kept for one or two generations.
const GENERATION_TIME: Duration = Duration::from_secs(2);
/// 21 MiB per generation. Beyond it, a transaction may be requested from several peers.
const MAX_GENERATION_ENTRIES: usize = 7 << 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestState {
    Unrequested,
    Outstanding,
    /// The transaction has arrived, also if the mempool has refused it.
    Received,
}

/// The time of each request in microseconds, by short id. `RECEIVED` replaces it.
type Generation = ShortIdMap<u64>;

const RECEIVED: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct RequestTracker {
    current: Generation,
    previous: Generation,
    generation_started_at: Duration,
}

impl RequestTracker {
    pub fn record_request(&mut self, now: Duration, short_id: impl Into<HashedShortId>) {
        if self.current.count_values() < MAX_GENERATION_ENTRIES {
            self.current.insert(short_id.into(), now.as_micros() as u64);
        }
    }

    fn find_entry(&self, short_id: HashedShortId) -> Option<u64> {
        self.current.get(short_id).or_else(|| self.previous.get(short_id)).copied()
    }

    /// Loads the entries of `short_ids` into the CPU's cache. A few hundred stay there.
    pub fn prefetch_entries(&self, short_ids: &[HashedShortId]) {
        self.current.prefetch_slots(short_ids);
        self.previous.prefetch_slots(short_ids);
    }

    /// A transaction that needs a pairing stays outstanding, since its verification may be skipped.
    pub fn record_deliveries(&mut self, transactions: &[Transaction]) {
        let delivered = transactions.iter().filter(|it| !it.get_body().action.needs_pairing());
        let short_ids = Vec::from_iter(delivered.map(HashedShortId::from));
        self.current.prefetch_slots(&short_ids);
        for short_id in short_ids {
            let mut generations = [&mut self.current, &mut self.previous].into_iter();
            if let Some(generation) = generations.find(|it| it.get(short_id).is_some()) {
                generation.insert(short_id, RECEIVED);
            }
        }
    }

    /// Lets another peer be asked at once, unless the transaction has arrived.
    pub fn cancel_request(&mut self, short_id: u64) {
        let short_id = short_id.into();
        if self.find_entry(short_id).is_some_and(|entry| entry != RECEIVED) {
            self.current.remove(short_id);
            self.previous.remove(short_id);
        }
    }

    /// A request counts as outstanding while it is younger than `timeout`.
    pub fn get_state(
        &self,
        now: Duration,
        short_id: impl Into<HashedShortId>,
        timeout: Duration,
    ) -> RequestState {
        match self.find_entry(short_id.into()) {
            Some(RECEIVED) => RequestState::Received,
            Some(time_us) if now < Duration::from_micros(time_us) + timeout => {
                RequestState::Outstanding
            }
            _ => RequestState::Unrequested,
        }
    }

    pub fn is_outstanding(
        &self,
        now: Duration,
        short_id: impl Into<HashedShortId>,
        timeout: Duration,
    ) -> bool {
        self.get_state(now, short_id, timeout) == RequestState::Outstanding
    }

    pub fn remove_expired(&mut self, now: Duration) {
        if now >= self.generation_started_at + GENERATION_TIME {
            let next = Generation::with_capacity(self.current.count_values());
            self.previous = mem::replace(&mut self.current, next);
            self.generation_started_at = now;
        }
    }
}
