//! The one queue of missing data: decides which link is asked for which item, and when (rule S20).
//!
//! - Each link is asked for its items in the order of their [`Need`].
//! - A link owes at most its window. All links together borrow at most one allowance beyond their windows,
//!   apart from those that are overdue.
//! - An item is requested from one link, and from a further one when it is overdue. For a block, that is
//!   after at most `MAX_DEFERRAL`, unless other links deliver the link's blocks at half of its own rate, or
//!   both links are slow.
//! - Slow responses cause no copies: a slow link waits for two of its response times, a request is repeated
//!   only once it is known to be lost, and [`FetchQueue::find_min_hedge_time`] bounds the other duplicates.

mod link;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use link::{Link, OutstandingRequest, OwedItems, Purpose, RequestToken};
use pawl_certificate::Hash;
use pawl_chain::HashedShortId;
use pawl_gadget::{
    MAX_DEFERRAL, REQUEST_TIMEOUT, RESPONSE_TARGET_BYTES, RETRANSMIT_DELAY, RequestId,
};
use pawl_peers::ConnectionId;
use window::{Lane, MIN_WINDOW_BYTES};

use crate::{MAX_MESSAGE_TRANSACTIONS, Request, wakeups::Wakeups};

/// The size that is expected of a transaction: a transfer with a short memo.
pub(crate) const TRANSFER_BYTES: usize = 160;
/// By [`Lane`]: what the links may owe beyond their windows. With it an idle link earns a window.
const ALLOWANCE_BYTES: [usize; 2] = [RESPONSE_TARGET_BYTES, 128 << 10];
/// A request is for a quarter of the window, within these sizes, or for one item.
const MIN_REQUEST_BYTES: usize = 64 << 10;
const MAX_REQUEST_BYTES: usize = RESPONSE_TARGET_BYTES / 2;
/// While any link owes a block, one with a queue gets no request for gossip for this long after its last request.
const MAX_GOSSIP_YIELD: Duration = Duration::from_secs(1);
const DRAIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The size of a response without any item: a tag and a length.
const MAX_EMPTY_RESPONSE_BYTES: usize = 5;
/// Per link.
const MAX_OUTSTANDING_REQUESTS: usize = 256;
/// A large response is far more often late than lost.
const LARGE_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
/// The interval of the probes for a late request is at least its age divided by this.
const LOSS_PROBE_DIVISOR: u32 = 4;
/// A request for gossip is not repeated. It is abandoned after this long, plus two response times.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(6);
/// Per interval, this many requests for less than `MIN_WINDOW_BYTES` of gossip are sent. Fewer and larger
/// responses are cheaper to verify.
const MAX_SMALL_GOSSIP_REQUESTS: usize = 2;
/// Per link, and in equal shares for all links: 12 and 48 MiB. A dropped id leaves a gap in its sender's nonces
/// until a block or a rebroadcast brings it, so one link's queue holds a burst of 2 s at 100,000 a second.
const MAX_LINK_GOSSIP_ENTRIES: usize = 1 << 18;
const MAX_TOTAL_GOSSIP_ENTRIES: usize = 1 << 20;
/// The ids of other requests of the chain count up from zero.
const FIRST_REQUEST_ID: RequestId = 1 << (RequestId::BITS - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// For a block in the past of one that a certificate, a proposal or a requirement names.
    Finality,
    Block,
    Gossip,
}

impl Need {
    fn get_lane(self) -> Lane {
        if self == Self::Gossip { Lane::Gossip } else { Lane::Blocks }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Item {
    Transaction(HashedShortId),
    Layout(Hash),
    Body(Hash),
}

impl Item {
    pub fn get_short_id(&self) -> Option<HashedShortId> {
        if let Self::Transaction(short_id) = self { Some(*short_id) } else { None }
    }

    pub fn get_block_hash(&self) -> Option<Hash> {
        if let Self::Layout(hash) | Self::Body(hash) = self { Some(*hash) } else { None }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub item: Item,
    /// An estimate.
    pub byte_count: u32,
}

impl From<HashedShortId> for Entry {
    fn from(short_id: HashedShortId) -> Self {
        Self { item: Item::Transaction(short_id), byte_count: TRANSFER_BYTES as u32 }
    }
}

/// What the queue asks of the node.
pub(crate) trait FetchHost {
    fn is_trusted(&self, connection: ConnectionId) -> bool;
    /// See [`pawl_peers::Peer::is_vote_link`].
    fn is_vote_link(&self, connection: ConnectionId) -> bool;
    /// Removes the items that this node has, and keeps the order of the others.
    fn retain_missing(&self, items: &mut Vec<Item>, need: Need);
    /// Returns whether this node can verify more gossip from a link. One that `is_idle` owes nothing.
    fn accepts_gossip(&mut self, connection: ConnectionId, is_idle: bool) -> bool;
    fn send_request(&mut self, connection: ConnectionId, id: RequestId, request: Request);
}

/// A request whose response has arrived.
pub(crate) struct AnsweredRequest {
    pub need: Need,
    /// The leading items that the response covers. The others are queued again.
    pub items: Vec<Item>,
    is_duplicate: bool,
    /// The items count as owed until this is dropped.
    token: Arc<RequestToken>,
}

/// A part of the shared allowance.
struct Loan {
    id: RequestId,
    lane: Lane,
    is_trusted: bool,
    byte_count: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    links: BTreeMap<ConnectionId, Link>,
    owed_items: OwedItems,
    /// Oldest first. A loan ends with its request, or after `MAX_DEFERRAL`.
    loans: VecDeque<Loan>,
    wakeups: Wakeups,
    /// The links that wait for the allowance, or for [`FetchHost::accepts_gossip`].
    blocked_links: BTreeSet<ConnectionId>,
    request_count: RequestId,
    small_gossip_interval: Duration,
    /// The end of the current interval, and its small requests for gossip.
    small_gossip_requests: (Duration, usize),
    /// When the next vote link may send a duplicate request.
    vote_link_turn_at: Duration,
}

fn create_request(entries: &[Entry]) -> Request {
    let short_ids = entries.iter().filter_map(|it| Some(it.item.get_short_id()?.value)).collect();
    let hashes = entries.iter().filter_map(|entry| entry.item.get_block_hash()).collect();
    match entries.first().map(|entry| entry.item) {
        None | Some(Item::Transaction(_)) => Request::Transactions { short_ids },
        Some(Item::Layout(_)) => Request::Layouts { hashes },
        Some(Item::Body(_)) => Request::Bodies { hashes },
    }
}

impl FetchQueue {
    pub fn new(small_gossip_interval: Duration) -> Self {
        Self { small_gossip_interval, ..Self::default() }
    }

    /// Returns when [`Self::run_pass`] has something to do.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.wakeups.get_deadline()
    }

    pub fn is_owed(&self, item: &Item) -> bool {
        self.owed_items.find_request(item).is_some()
    }

    /// Returns whether something that `connection` has offered for a block waits for its request.
    pub fn has_block_entries(&self, connection: ConnectionId) -> bool {
        let queues = self
            .links
            .get(&connection)
            .map_or(&[][..], |link| &link.queues[..Need::Gossip as usize]);
        queues.iter().any(|queue| queue.count_entries() > 0)
    }

    /// Returns the time that the last response on `connection` took, or zero before the first.
    pub fn get_response_time(&self, connection: ConnectionId) -> Duration {
        self.links.get(&connection).map_or(Duration::ZERO, |link| link.window.get_response_time())
    }

    /// Records that `connection` offers `entries`.
    pub fn add_entries(
        &mut self,
        now: Duration,
        (connection, need): (ConnectionId, Need),
        entries: impl IntoIterator<Item = Entry>,
    ) {
        let share = MAX_LINK_GOSSIP_ENTRIES.min(MAX_TOTAL_GOSSIP_ENTRIES / (self.links.len() + 1));
        // A new link overtakes none.
        let link = self
            .links
            .entry(connection)
            .or_insert_with(|| Link { requested_at: now, ..Link::default() });
        let queue = &mut link.queues[need as usize];
        let old_count = queue.count_entries();
        let limit = if need == Need::Gossip { share.saturating_sub(old_count) } else { usize::MAX };
        queue.unrequested.extend(entries.into_iter().take(limit));
        if queue.count_entries() > old_count {
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
    }

    /// Forgets what `connection` has offered for blocks. Its outstanding requests remain.
    pub fn remove_block_entries(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.queues[..Need::Gossip as usize].fill_with(Default::default);
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
    }

    /// Records that `byte_count` bytes of a block that `connection` offers have arrived and match their header.
    pub fn postpone_link(&mut self, now: Duration, connection: ConnectionId, byte_count: usize) {
        if let Some(link) = self.links.get_mut(&connection) {
            let response_bytes =
                RESPONSE_TARGET_BYTES.max(link.window.get_window_bytes(Lane::Blocks));
            let (delay, share) =
                (link.window.get_postponement(), byte_count as f64 / response_bytes as f64);
            link.postponed_until =
                (link.postponed_until.max(now) + delay.mul_f64(share)).min(now + delay);
        }
    }

    /// Makes the links due that wait for the allowance or for [`FetchHost::accepts_gossip`].
    pub fn wake_blocked_links(&mut self) {
        self.wakeups.wake_links(mem::take(&mut self.blocked_links));
    }

    /// Makes the links due that may wait for an item which is no longer owed.
    pub fn wake_deferred_links(&mut self) {
        let is_deferred = |link: &Link| link.queues.iter().any(|it| it.hedge_at.is_some());
        self.wakeups.wake_links(self.links.iter().filter(|it| is_deferred(it.1)).map(|it| *it.0));
    }

    pub fn handle_tick(&mut self) {
        self.owed_items.remove_answered_items();
        for queue in self.links.values_mut().flat_map(|link| &mut link.queues) {
            if queue.count_entries() == 0 {
                *queue = Default::default();
            }
        }
        self.wake_blocked_links();
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        let requests = self.links.remove(&connection).map(|link| link.requests).unwrap_or_default();
        requests.keys().for_each(|id| self.return_loan(*id));
        if !requests.is_empty() {
            self.wake_deferred_links();
        }
        self.wakeups.remove_peer(connection);
        self.blocked_links.remove(&connection);
    }

    fn return_loan(&mut self, id: RequestId) {
        if let Some(index) = self.loans.iter().position(|loan| loan.id == id) {
            self.loans.remove(index);
            self.wake_blocked_links();
        }
    }

    /// Takes a response of `byte_count` bytes that covers `item_count` items, or all if that is zero. Returns
    /// `None` unless it is the first to the outstanding request `id`.
    pub fn accept_response(
        &mut self,
        now: Duration,
        (connection, id): (ConnectionId, RequestId),
        (item_count, byte_count): (usize, usize),
    ) -> Option<AnsweredRequest> {
        let link = self.links.get_mut(&connection)?;
        let mut request = link.requests.remove(&id)?;
        let RequestToken { need, requested_at, .. } = *request.token;
        for earlier in link.requests.values_mut().filter(|it| it.next_id <= id) {
            earlier.is_overtaken = true;
            if earlier.is_late {
                earlier.deadline = now;
                self.wakeups.wake_link(connection, Duration::ZERO);
            }
        }
        let is_duplicate = request.purpose == Purpose::Duplicate;
        if request.purpose == Purpose::SlownessProbe {
            link.window.record_slowness_probe(now - requested_at);
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
        if matches!(request.purpose, Purpose::LossProbe | Purpose::SlownessProbe) {
            let items = Vec::new();
            return Some(AnsweredRequest { need, items, is_duplicate, token: request.token });
        }
        if !request.entries.is_empty() {
            link.has_delivered = byte_count > MAX_EMPTY_RESPONSE_BYTES;
        }
        let byte_count = (!request.entries.is_empty()).then_some(byte_count);
        link.window.record_response(
            (requested_at, now),
            (byte_count, need.get_lane()),
            request.was_idle,
        );
        if (1..request.entries.len()).contains(&item_count) {
            for entry in request.entries.drain(item_count..).rev() {
                self.owed_items.remove_item(&entry.item);
                link.queues[need as usize].unrequested.push_front(entry);
            }
        }
        let is_late = link.window.is_congested(Lane::Blocks);
        // Links that have all delivered one body late must not all repeat the next.
        if let Some(byte_count) = byte_count.filter(|_| need != Need::Gossip && is_late) {
            self.postpone_link(now, connection, byte_count);
        }
        self.return_loan(id);
        if need != Need::Gossip {
            self.wake_blocked_links();
        }
        self.wakeups.wake_link(connection, Duration::ZERO);
        let items = request.entries.iter().map(|entry| entry.item).collect();
        Some(AnsweredRequest { need, items, is_duplicate, token: request.token })
    }

    /// Records whether this node still lacked the first item of `request` when it handled the response.
    pub fn record_result(&mut self, request: &AnsweredRequest, was_missing: bool) {
        let connection = request.token.connection;
        if let Some(link) = self.links.get_mut(&connection) {
            link.has_won_duplicate =
                was_missing && (request.is_duplicate || link.has_won_duplicate);
            self.wakeups.wake_link(connection, Duration::ZERO);
        }
    }

    /// Sends the requests that are due. Returns the links whose requests for blocks have timed out.
    pub fn run_pass(&mut self, now: Duration, host: &mut impl FetchHost) -> Vec<ConnectionId> {
        while self.loans.pop_front_if(|loan| loan.expires_at <= now).is_some() {
            self.wake_blocked_links();
        }
        let mut connections = self.wakeups.take_due_links(now);
        connections.retain(|connection| self.links.contains_key(connection));
        connections.sort_by_cached_key(|id| (!host.is_trusted(*id), self.links[id].requested_at));
        let failed_links =
            connections.iter().copied().filter(|id| self.apply_timeouts(now, host, *id));
        let failed_links = Vec::from_iter(failed_links);
        for &connection in &connections {
            // Links end their pauses at different times, so a link's next request may find a queue again.
            let link = &self.links[&connection];
            let is_busy =
                link.queues[Need::Gossip as usize].count_entries() > 0 || link.requests.len() > 1;
            if now < link.window.get_drain_deadline()
                && is_busy
                && link.requests.len() < MAX_OUTSTANDING_REQUESTS
            {
                let probe_at = link.requested_at + DRAIN_PROBE_INTERVAL;
                if self.wakeups.has_reached(now, connection, probe_at) {
                    self.send_probe(now, host, connection, Purpose::Original);
                    self.wakeups.wake_link(connection, now + DRAIN_PROBE_INTERVAL);
                }
            }
        }
        for need in [Need::Finality, Need::Block, Need::Gossip] {
            // A link that is blocked gets no request for a lesser need.
            connections.retain(|connection| {
                let is_blocked = !self.fill_window(now, host, (*connection, need));
                let link = &self.links[connection];
                let deadlines = link.requests.values().map(|request| request.deadline);
                if let Some(time) = deadlines.chain(link.queues[need as usize].hedge_at).min() {
                    self.wakeups.wake_link(*connection, time);
                }
                !is_blocked
            });
        }
        failed_links
    }

    /// Repeats or abandons the late requests of `connection`. Returns whether it has abandoned one for blocks.
    fn apply_timeouts(
        &mut self,
        now: Duration,
        host: &mut impl FetchHost,
        connection: ConnectionId,
    ) -> bool {
        let link = self.links.get_mut(&connection).expect("the pass has found the link");
        link.window.advance_time(now);
        let (next_id, mut needs_probe) = (FIRST_REQUEST_ID | self.request_count, false);
        let is_expired = |request: &OutstandingRequest| {
            request.token.need == Need::Gossip
                || now >= request.token.requested_at + REQUEST_TIMEOUT
        };
        let abandoned = Vec::from_iter(link.requests.extract_if(.., |id, request| {
            if now < request.deadline || is_expired(request) {
                return now >= request.deadline;
            }
            // A second copy of a late response would feed the congestion that delays it.
            let age = now - request.token.requested_at;
            request.is_late = !mem::take(&mut request.is_overtaken);
            let delay = if request.is_late {
                needs_probe = true;
                RETRANSMIT_DELAY.max(age / LOSS_PROBE_DIVISOR)
            } else {
                host.send_request(connection, *id, create_request(&request.entries));
                request.next_id = next_id;
                age.min(LARGE_RETRANSMIT_DELAY)
            };
            request.deadline = (now + delay).min(request.token.requested_at + REQUEST_TIMEOUT);
            false
        }));
        if let Some((_, request)) = abandoned.iter().find(|(_, it)| !it.entries.is_empty()) {
            link.window.record_timeout(now - request.token.requested_at);
        }
        if needs_probe && link.requests.len() < 2 * MAX_OUTSTANDING_REQUESTS {
            self.send_probe(now, host, connection, Purpose::LossProbe);
        }
        abandoned.iter().any(|(_, request)| request.token.need != Need::Gossip)
    }

    /// Returns whether the duplicate requests of `connection` wait for their turn. A signer that lags may have
    /// a vote link to every holder of a block, and those that have never won would all send it a copy.
    fn takes_turns(&self, host: &impl FetchHost, connection: ConnectionId) -> bool {
        host.is_vote_link(connection) && !self.links[&connection].has_won_duplicate
    }

    /// Returns the time before which `connection` is asked for no item that another link owes. Of the links that
    /// take turns, one is asked per `MAX_DEFERRAL`. A link that has stalled must answer first.
    fn find_min_hedge_time(
        &self,
        now: Duration,
        host: &impl FetchHost,
        connection: ConnectionId,
    ) -> Duration {
        let (link, takes_turns) = (&self.links[&connection], self.takes_turns(host, connection));
        if link.has_stalled(now) || takes_turns && link.owes_blocks() {
            // A response wakes the link earlier.
            now + REQUEST_TIMEOUT
        } else if takes_turns {
            self.vote_link_turn_at
        } else {
            Duration::ZERO
        }
    }

    /// Requests entries of `need` from `connection`. Returns false if one remains that does not fit.
    fn fill_window(
        &mut self,
        now: Duration,
        host: &mut impl FetchHost,
        (connection, need): (ConnectionId, Need),
    ) -> bool {
        let (lane, is_trusted) = (need.get_lane(), host.is_trusted(connection));
        let link = &self.links[&connection];
        let is_credible = is_trusted || link.has_delivered && !link.has_stalled(now);
        let max_deferral = link.window.get_slow_deferral().filter(|_| is_credible);
        let create_token =
            || RequestToken { connection, need, is_trusted, max_deferral, requested_at: now };
        let mut has_borrowed = false;
        self.links.entry(connection).and_modify(|link| link.queues[need as usize].forget_checks());
        let is_complete = loop {
            let (token, min_hedge_time) =
                (create_token(), self.find_min_hedge_time(now, host, connection));
            let link = self.links.get_mut(&connection).expect("the pass has found the link");
            let Some(first) = link.peek_entry((&token, min_hedge_time), &self.owed_items, host)
            else {
                break true;
            };
            let Some(space) = self.find_space(now, host, &token, first) else {
                break false;
            };
            has_borrowed |= space.is_borrowed;
            self.request_entries(host, (Arc::new(token), min_hedge_time), first, space);
        };
        // A link that waits gets no request, so nothing else would show that it has become fast.
        let link = &self.links[&connection];
        if need != Need::Gossip
            && link.queues[need as usize].hedge_at.is_some()
            && link.window.get_slow_deferral().is_some()
            && link.requests.is_empty()
            && !self.takes_turns(host, connection)
        {
            self.send_probe(now, host, connection, Purpose::SlownessProbe);
        }
        let link = self.links.get_mut(&connection).expect("the pass has found the link");
        link.small_gossip_at.take_if(|_| is_complete && need == Need::Gossip);
        let blocked_at = &mut link.blocked_times[lane as usize];
        if is_complete && need != Need::Finality {
            *blocked_at = None;
        } else if has_borrowed {
            *blocked_at = blocked_at.map(|_| now);
            self.wakeups.wake_link(connection, now + link.window.get_hedge_delay(lane));
        }
        is_complete
    }

    /// Returns the space for a request that starts with `first`, or else arranges the link's wakeup.
    fn find_space(
        &mut self,
        now: Duration,
        host: &mut impl FetchHost,
        &RequestToken { connection, need, is_trusted, .. }: &RequestToken,
        first: Entry,
    ) -> Option<Space> {
        let link = self.links.get(&connection)?;
        let yields_until = link.requested_at + MAX_GOSSIP_YIELD;
        if need == Need::Gossip
            && now < yields_until
            && link.window.has_queue()
            && self.links.values().any(Link::owes_blocks)
        {
            self.blocked_links.insert(connection);
            self.wakeups.wake_link(connection, yields_until);
            return None;
        }
        let link = self.links.get_mut(&connection)?;
        let (lane, is_gossip) = (need.get_lane(), need == Need::Gossip);
        let is_idle = if is_gossip { link.is_idle() } else { !link.owes_blocks() };
        let may_drain = is_gossip || !is_idle && need != Need::Finality;
        if link.requests.len() >= MAX_OUTSTANDING_REQUESTS
            || may_drain
                && !self.wakeups.has_reached(now, connection, link.window.get_drain_deadline())
        {
            return None;
        }
        if is_gossip && !host.accepts_gossip(connection, is_idle) {
            self.blocked_links.insert(connection);
            return None;
        }
        let later_entries = link.queues[need as usize].unrequested.iter();
        let mut byte_count = first.byte_count as usize;
        let is_small_gossip = is_gossip
            && later_entries.skip(1).all(|entry| {
                byte_count += entry.byte_count as usize;
                byte_count < MIN_WINDOW_BYTES
            })
            && byte_count < MIN_WINDOW_BYTES;
        let (interval_end, small_count) = &mut self.small_gossip_requests;
        if now >= *interval_end {
            (*interval_end, *small_count) = (now + self.small_gossip_interval, 0);
        }
        // The wait also lets a push of the same transactions arrive.
        if is_small_gossip
            && (now < *link.small_gossip_at.get_or_insert(*interval_end)
                || *small_count == MAX_SMALL_GOSSIP_REQUESTS)
        {
            self.wakeups.wake_link(connection, *interval_end);
            return None;
        }

        let window_bytes = link.window.get_window_bytes(lane);
        let request_bytes = (window_bytes / 4).clamp(MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
        let free_bytes = window_bytes.saturating_sub(link.count_owed_bytes(lane, false));
        // Trusted links count only their own class, and gossip counts both lanes.
        let is_counted =
            |loan: &&Loan| loan.is_trusted >= is_trusted && (is_gossip || loan.lane == lane);
        let borrowed_bytes: usize =
            self.loans.iter().filter(is_counted).map(|loan| loan.byte_count).sum();
        let (allowance, own_bytes) =
            (ALLOWANCE_BYTES[lane as usize], link.count_owed_bytes(lane, true));
        let (byte_count, is_borrowed) = if first.byte_count as usize <= free_bytes {
            (free_bytes, false)
        } else if !is_idle && (own_bytes >= allowance || link.window.is_congested(lane)) {
            return None;
        } else if borrowed_bytes < allowance {
            (allowance - borrowed_bytes.max(own_bytes), true)
        } else {
            self.blocked_links.insert(connection);
            let blocked_at = *link.blocked_times[lane as usize].get_or_insert(now);
            let deferred_at = link.queues[need as usize].get_deferral_time().unwrap_or(now);
            let overdue_at = (blocked_at.min(deferred_at) + link.window.get_hedge_delay(lane))
                .max(link.get_postponed_time(lane));
            if !self.wakeups.has_reached(now, connection, overdue_at) || is_gossip && !is_idle {
                return None;
            }
            (if is_gossip { MIN_WINDOW_BYTES } else { allowance - own_bytes }, true)
        };
        *small_count += usize::from(is_small_gossip);
        link.small_gossip_at.take_if(|_| is_gossip);
        Some(Space { byte_count: byte_count.min(request_bytes), is_borrowed })
    }

    /// Sends one request for the link's next entry `first`, and for those of its kind after it that fit `space`.
    fn request_entries(
        &mut self,
        host: &mut impl FetchHost,
        (token, mut min_hedge_time): (Arc<RequestToken>, Duration),
        first: Entry,
        mut space: Space,
    ) {
        let RequestToken { connection, need, is_trusted, requested_at: now, .. } = *token;
        let purpose =
            if self.is_owed(&first.item) { Purpose::Duplicate } else { Purpose::Original };
        match (self.takes_turns(host, connection), purpose) {
            (false, _) => {}
            (true, Purpose::Duplicate) => {
                self.vote_link_turn_at = self.vote_link_turn_at.max(now + MAX_DEFERRAL);
                space.byte_count = space.byte_count.min(MIN_WINDOW_BYTES);
            }
            (true, _) => min_hedge_time = now + MAX_DEFERRAL,
        }
        let link = self.links.get_mut(&connection).expect("the pass has found the link");
        let (mut entries, mut byte_count) = (Vec::<Entry>::new(), 0);
        while entries.len() < MAX_MESSAGE_TRANSACTIONS
            && let Some(entry) = link.peek_entry((&token, min_hedge_time), &self.owed_items, host)
            && entries.first().is_none_or(|first| {
                mem::discriminant(&first.item) == mem::discriminant(&entry.item)
                    && byte_count + entry.byte_count as usize <= space.byte_count
            })
        {
            link.queues[need as usize].remove_peeked();
            self.owed_items.insert_item(entry.item, &token);
            byte_count += entry.byte_count as usize;
            entries.push(entry);
        }
        // A large response cannot tell latency from a low rate, so an empty one precedes it.
        if need != Need::Gossip && link.is_idle() && byte_count > MIN_WINDOW_BYTES {
            self.send_probe(now, host, connection, Purpose::Original);
        }
        let id = self.send_request(host, (token, purpose), entries, space.is_borrowed);
        let (lane, expires_at) = (need.get_lane(), now + MAX_DEFERRAL);
        self.loans.extend(space.is_borrowed.then_some(Loan {
            id,
            lane,
            is_trusted,
            byte_count,
            expires_at,
        }));
    }

    /// Sends an empty request.
    fn send_probe(
        &mut self,
        now: Duration,
        host: &mut impl FetchHost,
        connection: ConnectionId,
        purpose: Purpose,
    ) {
        let token = RequestToken {
            connection,
            need: Need::Gossip,
            is_trusted: false,
            max_deferral: None,
            requested_at: now,
        };
        self.send_request(host, (token.into(), purpose), Vec::new(), false);
    }

    fn send_request(
        &mut self,
        host: &mut impl FetchHost,
        (token, purpose): (Arc<RequestToken>, Purpose),
        entries: Vec<Entry>,
        is_borrowed: bool,
    ) -> RequestId {
        let RequestToken { connection, need, requested_at: now, .. } = *token;
        let link = self.links.get_mut(&connection).expect("the pass has found the link");
        let byte_count = entries.iter().map(|entry| entry.byte_count as usize).sum();
        let delay = match need {
            _ if entries.is_empty() => REQUEST_TIMEOUT,
            Need::Gossip => GOSSIP_TIMEOUT,
            _ if byte_count > MIN_WINDOW_BYTES => LARGE_RETRANSMIT_DELAY,
            _ => RETRANSMIT_DELAY,
        };
        let deadline =
            now + REQUEST_TIMEOUT.min(delay + link.window.get_timeout_extension(need.get_lane()));
        let (id, was_idle) = (FIRST_REQUEST_ID | self.request_count, link.is_idle());
        self.request_count = self.request_count.wrapping_add(1);
        host.send_request(connection, id, create_request(&entries));
        link.requests.insert(
            id,
            OutstandingRequest {
                token,
                entries,
                byte_count,
                is_borrowed,
                was_idle,
                purpose,
                deadline,
                next_id: FIRST_REQUEST_ID | self.request_count,
                is_overtaken: false,
                is_late: false,
            },
        );
        if matches!(purpose, Purpose::Original | Purpose::Duplicate) {
            link.requested_at = now;
        }
        id
    }
}

/// What the next request of a link may ask for.
struct Space {
    byte_count: usize,
    is_borrowed: bool,
}
