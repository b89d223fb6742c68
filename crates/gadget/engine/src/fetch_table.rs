//! Outstanding requests, at most one per peer: ids, retransmission, timeouts and hedging (rule S7).
//!
//! A fetch from an untrusted link defers none from a trusted link, so no number of unstaked peers can
//! delay one.

use std::{collections::BTreeMap, time::Duration};

use borsh::BorshSerialize;
use pawl_peers::{ConnectionId, Peer};
use tracing::debug;

use crate::{Context, Message, RequestId};

/// A request is sent again, with the same id, after this long, and then at doubling intervals.
pub const RETRANSMIT_DELAY: Duration = Duration::from_millis(1500);
/// A second peer is asked for the same kind of data once the first has been silent this long.
pub const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Other peers' fetches, which rest on unverified claims, defer a link's offers for at most this long.
/// A shorter time would duplicate the bodies that a congested network is still delivering.
pub const MAX_DEFERRAL: Duration = Duration::from_secs(10);
/// A fetch that keeps making progress defers others of its kind for at most this long.
const MAX_EXCLUSIVE_TIME: Duration = Duration::from_secs(2);
/// Exceeds a round trip at the message delay of 30 s that promise P6 allows.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(65);
const MAX_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
/// How long a peer is not asked after a fetch from it failed.
const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// One selection in this many ignores trust, so that slow members cannot take every turn.
const OPEN_TURN_INTERVAL: u64 = 4;

/// A sequence of requests to one peer. `T` is the requester's own state.
pub struct Fetch<T, M> {
    pub state: T,
    pub started_at: Duration,
    /// When the newest request was first sent.
    pub requested_at: Duration,
    /// [`Peer::is_trusted`] at the start.
    pub is_trusted: bool,
    id: RequestId,
    /// The request and the time of its next transmission, until a response arrives.
    retransmission: Option<(Message<M>, Duration)>,
}

#[derive(Clone, Copy, Default)]
struct PeerHistory {
    last_started_at: Duration,
    is_trusted: bool,
    /// No fetch starts before this time, after a failed one.
    retry_at: Duration,
}

/// The fetches of one requester, and the deadline of its next scheduling pass.
pub struct FetchTable<T, M> {
    fetches: BTreeMap<ConnectionId, Fetch<T, M>>,
    histories: BTreeMap<ConnectionId, PeerHistory>,
    next_id: RequestId,
    selection_count: u64,
    deadline: Option<Duration>,
}

impl<T, M> Default for FetchTable<T, M> {
    fn default() -> Self {
        Self {
            fetches: BTreeMap::new(),
            histories: BTreeMap::new(),
            next_id: 0,
            selection_count: 0,
            deadline: None,
        }
    }
}

impl<T, M: BorshSerialize + Clone> FetchTable<T, M> {
    /// Returns an empty table that ignores the responses to an earlier one, whose next id was `next_id`.
    pub fn with_next_id(next_id: RequestId) -> Self {
        Self { next_id, ..Self::default() }
    }

    pub fn get_next_id(&self) -> RequestId {
        self.next_id
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Makes a scheduling pass due no later than `time`.
    pub fn schedule_pass(&mut self, time: Duration) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Clears the deadline and returns true, if it has passed.
    pub fn start_pass(&mut self, now: Duration) -> bool {
        self.deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Fetch<T, M>> {
        self.fetches.get(&connection)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Fetch<T, M>)> + Clone {
        self.fetches.iter().map(|(connection, fetch)| (*connection, fetch))
    }

    /// Marks the start of a fetch, whose first request follows.
    pub fn start_fetch(&mut self, context: &Context<M>, connection: ConnectionId) {
        let history = self.histories.entry(connection).or_default();
        (history.last_started_at, history.is_trusted) =
            (context.now, context.peers.is_trusted(connection));
    }

    /// Sends the next request of the fetch from `connection`, which replaces any outstanding one.
    pub fn send_request(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        state: T,
        retransmit_delay: Duration,
        create_request: impl FnOnce(RequestId) -> Message<M>,
    ) {
        let (request, retransmit_at) =
            (create_request(self.next_id), context.now + retransmit_delay);
        context.peers.send(connection, request.clone());
        self.insert_fetch(context.now, connection, state, Some((request, retransmit_at)));
        self.schedule_pass(retransmit_at);
    }

    /// Keeps the fetch from `connection` open during local work. Returns the id that resumes it.
    pub fn suspend_fetch(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        state: T,
    ) -> RequestId {
        self.insert_fetch(now, connection, state, None)
    }

    fn insert_fetch(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        state: T,
        retransmission: Option<(Message<M>, Duration)>,
    ) -> RequestId {
        let id = self.next_id;
        self.next_id = id.wrapping_add(1);
        let history = self.histories.get(&connection);
        let (started_at, is_trusted) =
            history.map_or((now, false), |it| (it.last_started_at, it.is_trusted));
        let fetch = Fetch { state, started_at, requested_at: now, is_trusted, id, retransmission };
        self.fetches.insert(connection, fetch);
        id
    }

    /// Ends the retransmission of request `id`. Returns false unless this is its first response.
    pub fn accept_response(&mut self, connection: ConnectionId, id: RequestId) -> bool {
        let fetch = self.fetches.get_mut(&connection).filter(|fetch| fetch.id == id);
        fetch.is_some_and(|fetch| fetch.retransmission.take().is_some())
    }

    /// Removes the fetch from `connection` if its newest id is `id`.
    pub fn take_fetch(&mut self, connection: ConnectionId, id: RequestId) -> Option<T> {
        self.fetches.get(&connection).filter(|fetch| fetch.id == id)?;
        self.schedule_pass(Duration::ZERO);
        self.fetches.remove(&connection).map(|fetch| fetch.state)
    }

    pub fn cancel_fetches(&mut self, mut is_cancelled: impl FnMut(ConnectionId, &T) -> bool) {
        self.fetches.retain(|connection, fetch| !is_cancelled(*connection, &fetch.state));
    }

    /// Gives `connection`, which has delivered a full page, the next turn too.
    pub fn keep_turn(&mut self, connection: ConnectionId) {
        self.histories.entry(connection).and_modify(|it| it.last_started_at = Duration::ZERO);
    }

    pub fn record_failure(&mut self, now: Duration, connection: ConnectionId) {
        if let Some(history) = self.histories.get_mut(&connection) {
            history.retry_at = now + FAILURE_DELAY;
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.histories.remove(&connection);
        if self.fetches.remove(&connection).is_some() {
            self.schedule_pass(Duration::ZERO);
        }
    }

    /// Retransmits the late requests. Removes and returns the fetches that have timed out.
    pub fn check_timeouts(&mut self, context: &mut Context<M>) -> Vec<(ConnectionId, T)> {
        let now = context.now;
        let expired = self.fetches.extract_if(.., |_, it| now >= it.requested_at + REQUEST_TIMEOUT);
        let expired = Vec::from_iter(expired.map(|(connection, fetch)| (connection, fetch.state)));
        for (connection, _) in &expired {
            debug!(connection = connection.0, timeout = ?REQUEST_TIMEOUT, "a request timed out");
            self.record_failure(now, *connection);
        }
        let deadlines = self.fetches.iter_mut().map(|(connection, fetch)| {
            let timeout_at = fetch.requested_at + REQUEST_TIMEOUT;
            let Some((request, retransmit_at)) = &mut fetch.retransmission else {
                return timeout_at;
            };
            if now >= *retransmit_at {
                let delay = (now - fetch.requested_at).min(MAX_RETRANSMIT_DELAY);
                *retransmit_at = timeout_at.min(now + delay);
                context.peers.send(*connection, request.clone());
            }
            *retransmit_at
        });
        if let Some(deadline) = deadlines.min() {
            self.schedule_pass(deadline);
        }
        expired
    }

    /// Returns whether a fetch for which `is_competing` holds is too recent to be hedged by a link whose
    /// [`Peer::is_trusted`] is `is_trusted`. If so, a pass is scheduled for the time at which that ends.
    pub fn defers_hedge(
        &mut self,
        now: Duration,
        is_trusted: bool,
        is_competing: impl Fn(&T) -> bool,
    ) -> bool {
        let competing = self
            .fetches
            .values()
            .filter(|fetch| fetch.is_trusted >= is_trusted && is_competing(&fetch.state));
        let hedge_times = competing.map(|fetch| {
            (fetch.requested_at + HEDGE_DELAY).min(fetch.started_at + MAX_EXCLUSIVE_TIME)
        });
        hedge_times.max().is_some_and(|hedge_at| !self.has_reached(now, hedge_at))
    }

    /// Returns whether `now` is at least `time`, and otherwise schedules a pass for `time`.
    pub fn has_reached(&mut self, now: Duration, time: Duration) -> bool {
        if now < time {
            self.schedule_pass(time);
        }
        now >= time
    }

    /// Returns whether `connection` can be asked now.
    pub fn is_available(&mut self, now: Duration, connection: ConnectionId) -> bool {
        let retry_at = self.histories.get(&connection).map_or(now, |history| history.retry_at);
        !self.fetches.contains_key(&connection) && self.has_reached(now, retry_at)
    }

    /// Returns a key that sorts trusted links first, and then those that have waited longest.
    pub fn get_turn_order(
        &self,
        context: &Context<M>,
        connection: ConnectionId,
    ) -> (bool, Duration) {
        (!context.peers.is_trusted(connection), self.get_wait_start(context, connection))
    }

    /// Returns since when `connection` has waited for a turn. A new link is thus the last.
    fn get_wait_start(&self, context: &Context<M>, connection: ConnectionId) -> Duration {
        let opened_at = context.peers.get(connection).map_or(context.now, |peer| peer.opened_at);
        self.histories.get(&connection).map_or(opened_at, |history| history.last_started_at)
    }

    /// Returns the peer that has waited longest, trusted ones first, of those that are available, satisfy
    /// `is_candidate`, and are not deferred by a fetch for which `is_competing` holds.
    pub fn select_peer(
        &mut self,
        context: &Context<M>,
        is_competing: impl Fn(&T) -> bool,
        is_candidate: impl Fn(&Peer) -> bool,
    ) -> Option<ConnectionId> {
        let now = context.now;
        if self.defers_hedge(now, true, &is_competing) {
            return None;
        }
        let needs_trust = self.defers_hedge(now, false, is_competing);
        let candidates = context.peers.iter().filter(|(connection, peer)| {
            (peer.is_trusted || !needs_trust)
                && is_candidate(peer)
                && self.is_available(now, *connection)
        });
        let candidates = Vec::from_iter(candidates.map(|(id, peer)| (id, peer.is_trusted)));
        let prefers_trusted = !(self.selection_count + 1).is_multiple_of(OPEN_TURN_INTERVAL);
        let (connection, is_trusted) = candidates.into_iter().min_by_key(|&(id, is_trusted)| {
            (prefers_trusted && !is_trusted, self.get_wait_start(context, id))
        })?;
        self.selection_count += 1;
        // A trusted link can follow an untrusted one at once.
        self.schedule_pass(if is_trusted { now + HEDGE_DELAY } else { now });
        Some(connection)
    }
}
