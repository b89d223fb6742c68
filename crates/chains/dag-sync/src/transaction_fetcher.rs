//! Requests each announced transaction from one of the peers that have announced it (rule S3).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_chain::{HashedShortId, Transaction};
use pawl_peers::{ConnectionId, Quota};

use crate::{
    Context, DagMessage, MAX_MESSAGE_TRANSACTIONS, Mirror, admission::AdmissionQueue,
    message::SHORT_ID_COST, request_tracker::RequestState,
};

/// Per peer: 512 KiB, or 1.5 MiB if all are deferred. Blocks bring the transactions of the ids that are dropped.
pub(crate) const MAX_ANNOUNCED_IDS: usize = 64 * MAX_MESSAGE_TRANSACTIONS;
/// A transaction is requested from a second peer after this long. It exceeds the queue delay of a
/// saturated peer, so congestion causes no duplicates.
const GOSSIP_HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// An id that has been deferred for this long is requested whatever other peers owe, so that they
/// cannot withhold it in turns.
const MAX_DEFERRAL: Duration = GOSSIP_HEDGE_DELAY.saturating_mul(2);
/// A peer that does not respond gets no other request for this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(6);
/// Requests per pass that are not full. Fewer and larger responses are cheaper to verify.
const MAX_PARTIAL_REQUESTS: usize = 2;
/// Full requests that one peer may owe: 80,000 transactions a second at a round trip of 200 ms.
const MAX_PIPELINED_REQUESTS: usize = 16;
/// A response that takes this much longer than twice the peer's fastest has waited in a queue, as do the
/// blocks and votes behind it.
const MAX_RESPONSE_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// No request is pipelined beyond this: 6 MiB of transfers, which the inbox holds.
const MAX_OUTSTANDING_TRANSACTIONS: usize = 40 * MAX_MESSAGE_TRANSACTIONS;
/// An id that another peer owes is looked up again after this long.
const RECHECK_DELAY: Duration = Duration::from_millis(500);
/// The ids whose lookups wait for memory together.
const LOOKUP_CHUNK_LENGTH: usize = 128;

#[derive(Default)]
struct PeerState {
    announced_ids: VecDeque<u64>,
    /// When each of the leading `announced_ids` that has returned from `deferred_ids` was first deferred.
    deferral_times: VecDeque<Duration>,
    /// Ids that another peer owes, each with the time of its first deferral.
    deferred_ids: Vec<(u64, Duration)>,
    /// When they return to `announced_ids`.
    recheck_at: Duration,
    /// The time and the ids of each outstanding request, oldest first.
    requests: VecDeque<(Duration, Vec<u64>)>,
    /// How many further requests may follow an outstanding one. A timely full response adds one, and a
    /// late one halves it.
    pipeline_depth: usize,
    fastest_response_time: Option<Duration>,
    requested_at: Duration,
    /// The requests whose responses have not arrived. The others wait in the inbox.
    expected_count: usize,
}

pub(crate) struct TransactionFetcher {
    pass_interval: Duration,
    peers: BTreeMap<ConnectionId, PeerState>,
    is_pass_needed: bool,
    next_pass_at: Duration,
}

impl PeerState {
    fn count_ids(&self) -> usize {
        self.announced_ids.len() + self.deferred_ids.len()
    }

    /// Returns the ids of one request, and the number of ids that it looked up.
    fn select_ids(&mut self, now: Duration, mirror: &mut Mirror) -> (Vec<u64>, u32) {
        let Mirror { dag, mempool, requests, .. } = mirror;
        let (mut selected_ids, mut lookup_count) = (Vec::new(), 0);
        let mut hashed_ids = Vec::new();
        while selected_ids.len() < MAX_MESSAGE_TRANSACTIONS
            && let Some(short_id) = self.announced_ids.pop_front()
        {
            let offset = lookup_count as usize % LOOKUP_CHUNK_LENGTH;
            if offset == 0 {
                let next_ids = [&short_id].into_iter().chain(&self.announced_ids).copied();
                hashed_ids = next_ids.take(LOOKUP_CHUNK_LENGTH).map(HashedShortId::from).collect();
                requests.prefetch_entries(&hashed_ids);
                let is_unrequested = |it: &HashedShortId| {
                    requests.get_state(now, *it, GOSSIP_HEDGE_DELAY) == RequestState::Unrequested
                };
                mempool.prefetch_short_ids(
                    dag,
                    &Vec::from_iter(hashed_ids.iter().copied().filter(is_unrequested)),
                );
            }
            let hashed_id = hashed_ids[offset];
            lookup_count += 1;
            let deferred_at = self.deferral_times.pop_front().unwrap_or(now);
            match requests.get_state(now, hashed_id, GOSSIP_HEDGE_DELAY) {
                RequestState::Received => {}
                RequestState::Outstanding if now < deferred_at + MAX_DEFERRAL => {
                    if self.deferred_ids.is_empty() {
                        self.recheck_at = now + RECHECK_DELAY;
                    }
                    self.deferred_ids.push((short_id, deferred_at));
                }
                _ if mempool.has_short_id(dag, hashed_id) => {}
                _ => {
                    requests.record_request(now, hashed_id);
                    selected_ids.push(short_id);
                }
            }
        }
        (selected_ids, lookup_count)
    }

    fn record_response_time(&mut self, response_time: Duration, is_full: bool) {
        let fastest = self.fastest_response_time.unwrap_or(response_time).min(response_time);
        self.fastest_response_time = Some(fastest);
        self.pipeline_depth = match response_time > 2 * fastest + MAX_RESPONSE_QUEUE_DELAY {
            true => self.pipeline_depth / 2,
            false => (self.pipeline_depth + usize::from(is_full)).min(MAX_PIPELINED_REQUESTS - 1),
        };
    }

    /// Abandons the requests that have timed out, and takes back the deferred ids that are due.
    fn apply_timeouts(&mut self, now: Duration) {
        if now >= self.requested_at + RESPONSE_TIMEOUT {
            self.requests.clear();
            self.expected_count = 0;
        }
        if now >= self.recheck_at {
            for (short_id, deferred_at) in self.deferred_ids.drain(..).rev() {
                self.announced_ids.push_front(short_id);
                self.deferral_times.push_front(deferred_at);
            }
        }
    }
}

impl TransactionFetcher {
    pub fn new(pass_interval: Duration) -> Self {
        let (peers, next_pass_at) = Default::default();
        Self { pass_interval, peers, is_pass_needed: false, next_pass_at }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.is_pass_needed.then_some(self.next_pass_at)
    }

    /// The pass is due at once if a peer has announced a full request.
    pub fn schedule_pass(&mut self) {
        self.is_pass_needed = self.peers.values().any(|peer| peer.count_ids() > 0);
        if self.peers.values().any(|peer| peer.announced_ids.len() >= MAX_MESSAGE_TRANSACTIONS) {
            self.next_pass_at = Duration::ZERO;
        }
    }

    pub fn add_announced_ids(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        short_ids: &[u64],
    ) {
        // A new link overtakes none.
        let create_peer = || PeerState { requested_at: now, ..PeerState::default() };
        let peer = self.peers.entry(connection).or_insert_with(create_peer);
        let free_count = MAX_ANNOUNCED_IDS - peer.count_ids();
        peer.announced_ids.extend(short_ids.iter().take(free_count));
        self.schedule_pass();
    }

    /// Returns whether `connection` owes a response, and counts one.
    pub fn accept_response(&mut self, connection: ConnectionId) -> bool {
        let peer = self.peers.get_mut(&connection).filter(|peer| peer.expected_count > 0);
        peer.map(|peer| peer.expected_count -= 1).is_some()
    }

    /// Ends the oldest request to `connection`.
    pub fn finish_request(
        &mut self,
        now: Duration,
        mirror: &mut Mirror,
        connection: ConnectionId,
        transactions: &[Transaction],
    ) {
        let Some(peer) = self.peers.get_mut(&connection) else { return };
        mirror.requests.record_deliveries(transactions);
        let Some((requested_at, requested_ids)) = peer.requests.pop_front() else { return };
        peer.record_response_time(
            now - requested_at,
            transactions.len() == MAX_MESSAGE_TRANSACTIONS,
        );
        if transactions.len() < requested_ids.len() {
            requested_ids.iter().for_each(|short_id| mirror.requests.cancel_request(*short_id));
        }
        self.schedule_pass();
    }

    pub fn remove_peer(&mut self, mirror: &mut Mirror, connection: ConnectionId) {
        let requests = self.peers.remove(&connection).into_iter().flat_map(|peer| peer.requests);
        requests.flat_map(|it| it.1).for_each(|short_id| mirror.requests.cancel_request(short_id));
        self.schedule_pass();
    }

    /// If a pass is due, sends requests to the peers that were asked longest ago. A peer gets further
    /// full requests while this node keeps up, and otherwise one when its last batch is verified.
    pub fn run_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        admission: &AdmissionQueue,
    ) {
        let now = context.now;
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        (self.is_pass_needed, self.next_pass_at) = (false, now + self.pass_interval);
        self.peers.values_mut().for_each(|peer| peer.apply_timeouts(now));
        let requests = self.peers.values().flat_map(|peer| &peer.requests);
        let mut outstanding_count =
            requests.map(|it| it.1.len()).sum::<usize>() + admission.count_queued_transactions();
        let limit = mirror.load.compute_request_limit().min(MAX_OUTSTANDING_TRANSACTIONS);
        let mut peers = Vec::from_iter(self.peers.iter_mut().filter(|(_, it)| it.count_ids() > 0));
        peers.sort_by_key(|(_, peer)| peer.requested_at);
        let mut partial_count = 0;
        for (&connection, peer) in peers {
            loop {
                let is_idle = peer.requests.is_empty() && admission.can_request_batch(connection);
                let is_full = peer.announced_ids.len() >= MAX_MESSAGE_TRANSACTIONS;
                if is_idle && !is_full && partial_count == MAX_PARTIAL_REQUESTS {
                    self.is_pass_needed = true;
                    break;
                }
                let is_pipelined = is_full
                    && outstanding_count + MAX_MESSAGE_TRANSACTIONS <= limit
                    && peer.requests.len() <= peer.pipeline_depth;
                if !(is_idle || is_pipelined)
                    || !context.peers.charge_quota(
                        now,
                        connection,
                        Quota::Transactions,
                        Duration::ZERO,
                    )
                {
                    break;
                }
                let (short_ids, lookup_count) = peer.select_ids(now, mirror);
                let cost = SHORT_ID_COST * lookup_count;
                context.peers.charge_quota(now, connection, Quota::Transactions, cost);
                if short_ids.is_empty() {
                    break;
                }
                outstanding_count += short_ids.len();
                partial_count += usize::from(!is_full);
                (peer.requested_at, peer.expected_count) = (now, peer.expected_count + 1);
                peer.requests.push_back((now, short_ids.clone()));
                context.peers.send(connection, DagMessage::GetTransactions(short_ids));
            }
            self.is_pass_needed |= !peer.deferred_ids.is_empty();
        }
    }
}
