//! Requests each announced transaction from one of the peers that have announced it (rule S3).

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use pawl_chain::Transaction;
use pawl_peers::{ConnectionId, Quota};

use crate::{Context, DagMessage, MAX_MESSAGE_TRANSACTIONS, Mirror, message::SHORT_ID_COST};

/// Per peer: 128 KiB. Blocks bring the transactions of the ids that are dropped.
const MAX_ANNOUNCED_IDS: usize = 16 * MAX_MESSAGE_TRANSACTIONS;
/// A transaction is requested from a second peer after this long. It exceeds the queue delay of a
/// saturated peer, so congestion causes no duplicates.
const GOSSIP_HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// A peer that does not respond gets no other request for this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(6);
/// Requests per pass that are not full. Fewer and larger responses are cheaper to verify.
const MAX_PARTIAL_REQUESTS: usize = 2;

#[derive(Default)]
struct PeerState {
    announced_ids: VecDeque<u64>,
    /// The outstanding request, or empty.
    requested_ids: Vec<u64>,
    requested_at: Duration,
    is_response_expected: bool,
}

pub(crate) struct TransactionFetcher {
    pass_interval: Duration,
    peers: BTreeMap<ConnectionId, PeerState>,
    is_pass_needed: bool,
    next_pass_at: Duration,
}

impl PeerState {
    /// Moves the ids of one request to `requested_ids`. Returns the number of ids that it looked up.
    fn select_ids(&mut self, now: Duration, mirror: &mut Mirror) -> u32 {
        let Mirror { dag, mempool, requests, .. } = mirror;
        let (mut outstanding_ids, mut lookup_count) = (Vec::new(), 0);
        self.requested_ids.clear();
        while self.requested_ids.len() < MAX_MESSAGE_TRANSACTIONS
            && let Some(short_id) = self.announced_ids.pop_front()
        {
            lookup_count += 1;
            if requests.is_received(short_id) || mempool.find_by_short_id(dag, short_id).is_some() {
                continue;
            }
            if requests.is_outstanding(now, short_id, GOSSIP_HEDGE_DELAY) {
                outstanding_ids.push(short_id);
            } else {
                requests.record_request(now, short_id);
                self.requested_ids.push(short_id);
            }
        }
        self.announced_ids.extend(outstanding_ids);
        lookup_count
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

    pub fn schedule_pass(&mut self) {
        self.is_pass_needed = self.peers.values().any(|peer| !peer.announced_ids.is_empty());
    }

    pub fn add_announced_ids(&mut self, connection: ConnectionId, short_ids: &[u64]) {
        let queue = &mut self.peers.entry(connection).or_default().announced_ids;
        queue.extend(short_ids.iter().take(MAX_ANNOUNCED_IDS - queue.len()));
        self.is_pass_needed = true;
    }

    /// Returns whether a response from `connection` is the first since the last request.
    pub fn accept_response(&mut self, connection: ConnectionId) -> bool {
        self.peers.get_mut(&connection).is_some_and(|it| mem::take(&mut it.is_response_expected))
    }

    /// Ends the request to `connection`.
    pub fn finish_request(
        &mut self,
        mirror: &mut Mirror,
        connection: ConnectionId,
        transactions: &[Transaction],
    ) {
        let Some(peer) = self.peers.get_mut(&connection) else { return };
        let requested_ids = mem::take(&mut peer.requested_ids);
        transactions.iter().for_each(|it| mirror.requests.record_delivery(it.get_short_id()));
        requested_ids.iter().for_each(|short_id| mirror.requests.cancel_request(*short_id));
        if transactions.len() == MAX_MESSAGE_TRANSACTIONS {
            self.next_pass_at = Duration::ZERO;
        }
        self.schedule_pass();
    }

    pub fn remove_peer(&mut self, mirror: &mut Mirror, connection: ConnectionId) {
        self.finish_request(mirror, connection, &[]);
        self.peers.remove(&connection);
    }

    /// If a pass is due, sends requests to the idle peers that were asked longest ago. With
    /// `can_accept_batch`, a saturated node requests no more than it verifies.
    pub fn run_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        can_accept_batch: impl Fn(ConnectionId) -> bool,
    ) {
        let now = context.now;
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        (self.is_pass_needed, self.next_pass_at) = (false, now + self.pass_interval);
        let mut idle_peers = Vec::from_iter(self.peers.iter_mut().filter(|(connection, peer)| {
            can_accept_batch(**connection)
                && !peer.announced_ids.is_empty()
                && (peer.requested_ids.is_empty() || now >= peer.requested_at + RESPONSE_TIMEOUT)
        }));
        idle_peers.sort_by_key(|(_, peer)| peer.requested_at);
        let mut partial_count = 0;
        for (&connection, peer) in idle_peers {
            if partial_count == MAX_PARTIAL_REQUESTS {
                self.is_pass_needed = true;
                break;
            }
            if !context.peers.charge_quota(now, connection, Quota::Transactions, Duration::ZERO) {
                continue;
            }
            let cost = SHORT_ID_COST * peer.select_ids(now, mirror);
            context.peers.charge_quota(now, connection, Quota::Transactions, cost);
            if !peer.requested_ids.is_empty() {
                (peer.requested_at, peer.is_response_expected) = (now, true);
                partial_count += usize::from(peer.requested_ids.len() < MAX_MESSAGE_TRANSACTIONS);
                let request = DagMessage::GetTransactions(peer.requested_ids.clone());
                context.peers.send(connection, request);
            }
        }
    }
}
