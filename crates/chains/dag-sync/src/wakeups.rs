//! When each link is examined again. A pass reads only the links that are due, so a message from one link
//! causes no work for each other one.

use std::{collections::BTreeMap, time::Duration};

use pawl_peers::ConnectionId;

#[derive(Default)]
pub(crate) struct Wakeups {
    times: BTreeMap<ConnectionId, Duration>,
}

impl Wakeups {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.times.values().copied().min()
    }

    /// Makes `connection` due no later than `time`.
    pub fn wake_link(&mut self, connection: ConnectionId, time: Duration) {
        self.times.entry(connection).and_modify(|it| *it = time.min(*it)).or_insert(time);
    }

    /// Makes `connections` due at once.
    pub fn wake_links(&mut self, connections: impl IntoIterator<Item = ConnectionId>) {
        self.times.extend(connections.into_iter().map(|id| (id, Duration::ZERO)));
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
    }

    pub fn take_due_links(&mut self, now: Duration) -> Vec<ConnectionId> {
        self.times.extract_if(.., |_, time| *time <= now).map(|(id, _)| id).collect()
    }
}
