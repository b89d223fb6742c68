//! Outstanding requests, at most one per peer: ids, retransmission, timeouts and deferral (rule S7).
//!
//! A link may be deferred by other links' fetches, which avoids duplicate downloads, until it is
//! *overdue*. Only verified data that the link would have delivered itself postpones that time. Every
//! wait for another link must end at [`FetchTable::get_overdue_time`].
//!
//! No timer shows whether a peer is silent, or whether it or this node is slow. So the other waits grow: with
//! the measured response time before a repeat, and with the number of open fetches before a further one.

use std::{collections::BTreeMap, time::Duration};

use borsh::BorshSerialize;
use pawl_peers::{ConnectionId, LinkMessage, Peer};
use tracing::debug;

use crate::{Context, Message, RequestId};

/// A request is sent again, with the same id, after this long or two response times, and then at doubling intervals.
pub const RETRANSMIT_DELAY: Duration = Duration::from_millis(1500);
/// A second peer is asked for the same kind of data once the first has been silent this long.
pub const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Each further fetch that is open for the same data doubles that delay, up to this many times.
const MAX_HEDGE_BACKOFF_COUNT: usize = 6;
/// A link that has waited this long is overdue, unless [`FetchTable::postpone_link`] applies.
pub const MAX_DEFERRAL: Duration = Duration::from_secs(2);
/// The bounds on what one full response of other links postpones a link by.
const MIN_POSTPONEMENT: Duration = HEDGE_DELAY;
const MAX_POSTPONEMENT: Duration = Duration::from_secs(10);
/// Assumed for a link that has not delivered data yet.
const INITIAL_RESPONSE_TIME: Duration = Duration::from_millis(500);
/// Exceeds a round trip at the message delay of 30 s that promise P6 allows.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(65);
const MAX_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
/// How long a peer is not asked after a fetch from it failed.
const FAILURE_DELAY: Duration = Duration::from_millis(500);

/// A sequence of requests to one peer. `T` is the requester's own state.
pub struct Fetch<T, M> {
    pub state: T,
    pub started_at: Duration,
    /// When the newest request was first sent.
    pub requested_at: Duration,
    /// [`pawl_peers::Peer::is_trusted`] at the start.
    pub is_trusted: bool,
    id: RequestId,
    /// Until a response arrives.
    retransmission: Option<Retransmission<M>>,
}

struct Retransmission<M> {
    request: Message<M>,
    due_at: Duration,
    /// A large response holds up its link's later frames, and a second copy would feed the congestion
    /// that delays it. So its request is repeated only once a frame has arrived after this time.
    min_received_at: Option<Duration>,
}

#[derive(Clone, Copy, Default)]
struct PeerHistory {
    last_started_at: Option<Duration>,
    is_trusted: bool,
    /// No fetch starts before this time, after a failed one.
    retry_at: Duration,
    /// How long the link's last response with data took.
    response_time: Option<Duration>,
    postponed_until: Duration,
}

/// The fetches of one requester, and the deadline of its next scheduling pass.
pub struct FetchTable<T, M> {
    fetches: BTreeMap<ConnectionId, Fetch<T, M>>,
    histories: BTreeMap<ConnectionId, PeerHistory>,
    next_id: RequestId,
    deadline: Option<Duration>,
    /// Before this time no further vote link is overdue.
    vote_link_turn_at: Duration,
    /// How long the last response with data took, on any link.
    last_response_time: Duration,
}

impl<T, M> Default for FetchTable<T, M> {
    fn default() -> Self {
        Self {
            fetches: BTreeMap::new(),
            histories: BTreeMap::new(),
            next_id: 0,
            deadline: None,
            vote_link_turn_at: Duration::ZERO,
            last_response_time: Duration::ZERO,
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

    /// Returns an id that no other request of this table has.
    pub fn allocate_id(&mut self) -> RequestId {
        let id = self.next_id;
        self.next_id = id.wrapping_add(1);
        id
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
            (Some(context.now), context.peers.is_trusted(connection));
    }

    /// Sends the next request of the fetch from `connection`, which replaces any outstanding one. A
    /// `retransmit_delay` above [`RETRANSMIT_DELAY`] marks the response as large.
    pub fn send_request(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        state: T,
        retransmit_delay: Duration,
        create_request: impl FnOnce(RequestId) -> Message<M>,
    ) {
        let response_time = self.histories.get(&connection).and_then(|it| it.response_time);
        let response_time = response_time.unwrap_or(self.last_response_time);
        let delay = retransmit_delay.max(MAX_RETRANSMIT_DELAY.min(2 * response_time));
        let (request, retransmit_at) = (create_request(self.next_id), context.now + delay);
        context.peers.send(connection, request.clone());
        let min_received_at =
            (retransmit_delay > RETRANSMIT_DELAY).then(|| context.now + retransmit_delay / 2);
        let retransmission = Retransmission { request, due_at: retransmit_at, min_received_at };
        self.insert_fetch(context.now, connection, state, Some(retransmission));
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
        retransmission: Option<Retransmission<M>>,
    ) -> RequestId {
        let id = self.allocate_id();
        let history = self.histories.get(&connection);
        let (started_at, is_trusted) =
            history.map_or((now, false), |it| (it.last_started_at.unwrap_or(now), it.is_trusted));
        let fetch = Fetch { state, started_at, requested_at: now, is_trusted, id, retransmission };
        self.fetches.insert(connection, fetch);
        id
    }

    /// Ends the retransmission of request `id`. Returns false unless this is its first response.
    pub fn accept_response(&mut self, connection: ConnectionId, id: RequestId) -> bool {
        let fetch = self.fetches.get_mut(&connection).filter(|fetch| fetch.id == id);
        fetch.is_some_and(|fetch| fetch.retransmission.take().is_some())
    }

    /// Returns the state of the fetch from `connection` if its newest id is `id`.
    pub fn get_state_mut(&mut self, connection: ConnectionId, id: RequestId) -> Option<&mut T> {
        self.fetches.get_mut(&connection).filter(|it| it.id == id).map(|fetch| &mut fetch.state)
    }

    /// Removes the fetch from `connection` if its newest id is `id`.
    pub fn take_state(&mut self, connection: ConnectionId, id: RequestId) -> Option<T> {
        self.get_state_mut(connection, id)?;
        self.fetches.remove(&connection).map(|fetch| fetch.state)
    }

    /// As [`Self::take_state`], and makes a pass due.
    pub fn take_fetch(&mut self, connection: ConnectionId, id: RequestId) -> Option<T> {
        self.take_state(connection, id).inspect(|_| self.schedule_pass(Duration::ZERO))
    }

    pub fn cancel_fetches(&mut self, mut is_cancelled: impl FnMut(ConnectionId, &T) -> bool) {
        self.fetches.retain(|connection, fetch| !is_cancelled(*connection, &fetch.state));
    }

    /// Measures the response to request `id`, which has data. Must precede [`Self::take_fetch`].
    pub fn record_response_time(&mut self, now: Duration, connection: ConnectionId, id: RequestId) {
        if let Some(fetch) = self.fetches.get(&connection).filter(|fetch| fetch.id == id) {
            self.last_response_time = now - fetch.requested_at;
            self.histories.entry(connection).or_default().response_time =
                Some(self.last_response_time);
        }
    }

    /// Records that other links have delivered `response_count` full responses of verified data for
    /// which the open link `connection` waits. Each postpones it by twice its own response time.
    pub fn postpone_link(&mut self, now: Duration, connection: ConnectionId, response_count: f64) {
        let history = self.histories.entry(connection).or_default();
        let response_time = history.response_time.unwrap_or(INITIAL_RESPONSE_TIME);
        let delay = (2 * response_time).clamp(MIN_POSTPONEMENT, MAX_POSTPONEMENT);
        let time = history.postponed_until.max(now) + delay.mul_f64(response_count);
        history.postponed_until = time.min(now + delay.max(MAX_DEFERRAL));
    }

    /// Calls [`Self::postpone_link`] for every link but `source`, whose data all of them wait for.
    pub fn postpone_other_links(
        &mut self,
        context: &Context<M>,
        source: ConnectionId,
        response_count: f64,
    ) {
        for (connection, _) in context.peers.iter().filter(|(id, _)| *id != source) {
            self.postpone_link(context.now, connection, response_count);
        }
    }

    /// Returns from when no other link defers `connection`, which has waited since `waiting_since`.
    pub fn get_overdue_time(&self, connection: ConnectionId, waiting_since: Duration) -> Duration {
        let postponed_until = self.histories.get(&connection).map(|it| it.postponed_until);
        postponed_until.unwrap_or_default().max(waiting_since + MAX_DEFERRAL)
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
            let Some(Retransmission { request, due_at, min_received_at }) =
                &mut fetch.retransmission
            else {
                return timeout_at;
            };
            if now >= *due_at {
                let mut delay = (now - fetch.requested_at).min(MAX_RETRANSMIT_DELAY);
                if context.peers.get(*connection).map(|peer| peer.last_received_at)
                    >= *min_received_at
                {
                    context.peers.send(*connection, request.clone());
                    *min_received_at = min_received_at.map(|_| now + delay / 2);
                } else {
                    context.peers.send(*connection, LinkMessage::Ping);
                    delay = RETRANSMIT_DELAY;
                }
                *due_at = timeout_at.min(now + delay);
            }
            *due_at
        });
        if let Some(deadline) = deadlines.min() {
            self.schedule_pass(deadline);
        }
        expired
    }

    /// Returns until when the fetches for which `is_competing` holds defer a link that is not overdue.
    /// A fetch from an untrusted link defers none from a link that `is_trusted`.
    pub fn find_hedge_time(&self, is_trusted: bool, is_competing: impl Fn(&T) -> bool) -> Duration {
        let competing = self
            .fetches
            .values()
            .filter(|fetch| fetch.is_trusted >= is_trusted && is_competing(&fetch.state));
        let backoff_count = competing.clone().count().saturating_sub(1);
        let factor = 1 << backoff_count.min(MAX_HEDGE_BACKOFF_COUNT);
        let hedge_times = competing.map(|fetch| {
            (fetch.requested_at + HEDGE_DELAY * factor)
                .min(fetch.started_at + MAX_DEFERRAL * factor)
        });
        hedge_times.max().unwrap_or_default()
    }

    /// Returns whether `now` is at least `time`, and otherwise schedules a pass for `time`.
    pub fn has_reached(&mut self, now: Duration, time: Duration) -> bool {
        if now < time {
            self.schedule_pass(time);
        }
        now >= time
    }

    /// Returns the end of the delay after the last failed fetch from `connection`.
    pub fn get_retry_time(&self, connection: ConnectionId) -> Duration {
        self.histories.get(&connection).map_or(Duration::ZERO, |history| history.retry_at)
    }

    /// Returns whether `connection` can be asked now.
    pub fn is_available(&mut self, now: Duration, connection: ConnectionId) -> bool {
        !self.fetches.contains_key(&connection)
            && self.has_reached(now, self.get_retry_time(connection))
    }

    /// Returns a key that sorts trusted links first, and then those that have waited longest since
    /// their last fetch. A new link has waited since it opened.
    pub fn get_turn_order(
        &self,
        context: &Context<M>,
        connection: ConnectionId,
    ) -> (bool, Duration) {
        let opened_at = context.peers.get(connection).map_or(context.now, |peer| peer.opened_at);
        let started_at = self.histories.get(&connection).and_then(|it| it.last_started_at);
        (!context.peers.is_trusted(connection), started_at.unwrap_or(opened_at))
    }

    /// Returns whether `connection` is overdue for data that any link may have, and that this node has
    /// lacked since `missing_since`. Otherwise schedules a pass for that time.
    pub fn is_overdue(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
        missing_since: Duration,
    ) -> bool {
        let opened_at = context.peers.get(connection).map_or(context.now, |peer| peer.opened_at);
        let overdue_at = self.get_overdue_time(connection, missing_since.max(opened_at));
        self.has_reached(context.now, overdue_at)
    }

    /// Returns the available links of `candidates` to ask for data that this node has lacked since
    /// `missing_since`: all that are overdue, and the first other one in turn unless it is deferred by
    /// these or by `hedge_times`, which is indexed by [`Peer::is_trusted`]. Vote links become overdue in
    /// turn, one per [`MAX_DEFERRAL`].
    pub fn select_peers(
        &mut self,
        context: &Context<M>,
        candidates: impl Iterator<Item = ConnectionId>,
        missing_since: Duration,
        hedge_times: [Duration; 2],
    ) -> Vec<ConnectionId> {
        let now = context.now;
        let available = Vec::from_iter(candidates.filter(|id| self.is_available(now, *id)));
        let is_vote_link = |id| context.peers.get(id).is_some_and(Peer::is_vote_link);
        let vote_links = available.iter().copied().filter(|id| is_vote_link(*id));
        let vote_link = vote_links.min_by_key(|id| self.get_turn_order(context, *id));
        let vote_link = vote_link.filter(|_| self.has_reached(now, self.vote_link_turn_at));
        let (mut selected, waiting): (Vec<_>, Vec<_>) = available.into_iter().partition(|id| {
            (!is_vote_link(*id) || vote_link == Some(*id))
                && self.is_overdue(context, *id, missing_since)
        });
        if vote_link.is_some_and(|id| selected.contains(&id)) {
            self.vote_link_turn_at = now + MAX_DEFERRAL;
        }
        if let Some(next) = waiting.into_iter().min_by_key(|id| self.get_turn_order(context, *id)) {
            let is_trusted = context.peers.is_trusted(next);
            if selected.iter().all(|id| is_trusted && !context.peers.is_trusted(*id))
                && self.has_reached(now, hedge_times[usize::from(is_trusted)])
            {
                self.schedule_pass(now + HEDGE_DELAY);
                selected.push(next);
            }
        }
        selected
    }

    /// Returns [`Self::find_hedge_time`] for an untrusted and a trusted link.
    pub fn find_hedge_times(&self, is_competing: impl Fn(&T) -> bool) -> [Duration; 2] {
        [false, true].map(|is_trusted| self.find_hedge_time(is_trusted, &is_competing))
    }
}
