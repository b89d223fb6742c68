//! When each link's download and offers are examined again. A pass reads only the links that are due,
//! so a message from one link causes no work for each other one.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use pawl_peers::ConnectionId;

#[derive(Default)]
pub(super) struct Wakeups {
    times: BTreeMap<ConnectionId, Duration>,
    /// The links that wait for a transaction from another source.
    transaction_links: BTreeSet<ConnectionId>,
    is_every_link_due: bool,
}

impl Wakeups {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.is_every_link_due.then_some(Duration::ZERO).or(self.times.values().copied().min())
    }

    /// Makes `connection` due no later than `time`.
    pub fn wake_link(&mut self, connection: ConnectionId, time: Duration) {
        self.times.entry(connection).and_modify(|it| *it = time.min(*it)).or_insert(time);
    }

    pub fn wake_all_links(&mut self) {
        self.is_every_link_due = true;
    }

    /// Makes `connection` due at the next [`Self::wake_transaction_links`].
    pub fn wait_for_transactions(&mut self, connection: ConnectionId) {
        self.transaction_links.insert(connection);
    }

    pub fn wake_transaction_links(&mut self) {
        self.times.extend(
            mem::take(&mut self.transaction_links).into_iter().map(|id| (id, Duration::ZERO)),
        );
    }

    /// Returns whether `now` is at least `time`, and otherwise wakes `connection` at `time`.
    pub fn has_reached(&mut self, now: Duration, connection: ConnectionId, time: Duration) -> bool {
        if now < time {
            self.wake_link(connection, time);
        }
        now >= time
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.times.remove(&connection);
        self.transaction_links.remove(&connection);
    }

    /// Removes and returns the due links. `busy_links` are all that have a download or an offer.
    pub fn take_due_links(
        &mut self,
        now: Duration,
        busy_links: impl Iterator<Item = ConnectionId>,
    ) -> BTreeSet<ConnectionId> {
        if mem::take(&mut self.is_every_link_due) {
            *self = Self::default();
            return busy_links.collect();
        }
        self.times.extract_if(.., |_, time| *time <= now).map(|(id, _)| id).collect()
    }
}
