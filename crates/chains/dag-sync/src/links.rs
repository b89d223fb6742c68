//! Joins the queue of missing data with block sync and with the admission of gossip.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use pawl_chain::{HashedShortId, Transaction};
use pawl_gadget::{Event, RequestId, count_bytes};
use pawl_peers::{ConnectionId, Peer, Quota};
use pawl_store::StoreResult;

use crate::{
    Context, DagConfig, DagMessage, Mirror, Request, Response,
    admission::AdmissionQueue,
    block_sync::{BlockSync, BodySync, SyncContext},
    fetch::{AnsweredRequest, Entry, FetchHost, FetchQueue, Item, Need},
    message::SHORT_ID_COST,
    peer_error::PeerError,
};

/// No link that owes a response is asked for more gossip while this many transactions wait for their admission.
const MAX_UNADMITTED_TRANSACTIONS: usize = 40 << 10;

pub(crate) struct Links {
    pub block_sync: BlockSync,
    fetch_queue: FetchQueue,
    /// The requests whose responses wait in the inbox, and the transactions of those for gossip.
    answered_requests: BTreeMap<(ConnectionId, RequestId), (AnsweredRequest, usize)>,
}

struct Host<'a> {
    context: &'a mut Context,
    mirror: &'a Mirror,
    bodies: &'a BodySync,
    admission: &'a AdmissionQueue,
    /// The links with a response in the inbox.
    answered_links: Vec<ConnectionId>,
    is_admission_full: bool,
}

/// See [`FetchHost::retain_missing`].
fn retain_missing(mirror: &Mirror, bodies: &BodySync, items: &mut Vec<Item>, need: Need) {
    let mut short_ids = Vec::with_capacity(items.len());
    short_ids.extend(items.iter().filter_map(Item::get_short_id));
    if need == Need::Gossip {
        mirror.received.retain_unreceived(&mut short_ids);
    }
    mirror.retain_missing_ids(&mut short_ids);
    let mut missing_ids = short_ids.into_iter().peekable();
    items.retain(|item| match item {
        Item::Transaction(short_id) => missing_ids.next_if_eq(short_id).is_some(),
        Item::Layout(hash) => bodies.lacks_layout(hash),
        Item::Body(hash) => bodies.lacks_body(hash),
    });
}

impl FetchHost for Host<'_> {
    fn is_trusted(&self, connection: ConnectionId) -> bool {
        self.context.peers.is_trusted(connection)
    }

    fn is_vote_link(&self, connection: ConnectionId) -> bool {
        self.context.peers.get(connection).is_some_and(Peer::is_vote_link)
    }

    fn retain_missing(&self, items: &mut Vec<Item>, need: Need) {
        retain_missing(self.mirror, self.bodies, items, need);
    }

    fn accepts_gossip(&mut self, connection: ConnectionId, is_idle: bool) -> bool {
        let is_idle = is_idle && !self.answered_links.contains(&connection);
        (!self.is_admission_full || is_idle && self.admission.can_request_batch(connection))
            && self.context.peers.charge_quota(
                self.context.now,
                connection,
                Quota::Transactions,
                Duration::ZERO,
            )
    }

    fn send_request(&mut self, connection: ConnectionId, id: RequestId, request: Request) {
        if let Request::Bodies { hashes } | Request::Layouts { hashes } = &request {
            self.context.emit_event(Event::BodiesRequested { hashes: hashes.clone() });
        }
        self.context.peers.send(connection, DagMessage::Request { id, request });
    }
}

impl Links {
    pub fn new(config: &DagConfig) -> Self {
        let fetch_queue = FetchQueue::new(config.transaction_batch_delay / 2);
        Self { block_sync: BlockSync::default(), fetch_queue, answered_requests: BTreeMap::new() }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.block_sync.get_deadline().into_iter().chain(self.fetch_queue.get_deadline()).min()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.answered_requests.retain(|key, _| key.0 != connection);
        self.block_sync.remove_peer(connection);
        self.fetch_queue.remove_peer(connection);
    }

    pub fn handle_tick(&mut self, context: &mut Context, mirror: &mut Mirror) {
        mirror.received.remove_expired(context.now, self.block_sync.bodies.has_open_plans());
        self.fetch_queue.handle_tick();
        self.block_sync.schedule_pass();
        self.block_sync.bodies.handle_tick(&mut SyncContext {
            context,
            mirror,
            fetch_queue: &mut self.fetch_queue,
        });
    }

    /// Must follow each admission of transactions.
    pub fn handle_admission(&mut self) {
        self.fetch_queue.wake_blocked_links();
        self.block_sync.bodies.wake_open_plans();
    }

    /// Takes the `short_ids` that `connection` has announced.
    pub fn add_announced_ids(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        short_ids: &[u64],
    ) {
        // Each is looked up once more when it is next in the queue.
        context.peers.charge_quota(
            context.now,
            connection,
            Quota::Transactions,
            SHORT_ID_COST * short_ids.len() as u32,
        );
        let entries = short_ids.iter().map(|it| Entry::from(HashedShortId::from(*it)));
        self.fetch_queue.add_entries(context.now, (connection, Need::Gossip), entries);
    }

    /// Returns whether `response` should be queued for [`Self::handle_response`].
    pub fn accept_response(
        &mut self,
        now: Duration,
        key: (ConnectionId, RequestId),
        response: &Response,
    ) -> bool {
        let (item_count, transaction_count) = match response {
            Response::Bodies(bodies) => (bodies.len(), 0),
            Response::Layouts(layouts) => (layouts.len(), 0),
            Response::Transactions(transactions) => (0, transactions.len()),
            _ => (0, 0),
        };
        if let Some(request) =
            self.fetch_queue.accept_response(now, key, (item_count, count_bytes(response)))
        {
            let is_probe = request.items.is_empty();
            self.answered_requests
                .extend((!is_probe).then_some((key, (request, transaction_count))));
            return !is_probe;
        }
        self.block_sync.accept_headers(now, key.0, key.1)
    }

    /// Returns the transactions that `response` brings as gossip.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        key @ (connection, _): (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<Vec<Transaction>> {
        let Some((request, _)) = self.answered_requests.remove(&key) else {
            return self
                .block_sync
                .handle_headers(context, mirror, key, response)
                .map(|()| Vec::new());
        };
        let (need, items) = (request.need, &request.items);
        if need != Need::Gossip {
            let mut missing_items = vec![items[0]];
            retain_missing(mirror, &self.block_sync.bodies, &mut missing_items, need);
            self.fetch_queue.record_result(&request, !missing_items.is_empty());
        }
        let sync = &mut SyncContext { context, mirror, fetch_queue: &mut self.fetch_queue };
        let hashes = items.iter().filter_map(Item::get_block_hash);
        let bodies = &mut self.block_sync.bodies;
        match (items[0], response) {
            (Item::Body(_), Response::Bodies(received)) if !received.is_empty() => {
                hashes
                    .zip(received)
                    .for_each(|(hash, body)| bodies.handle_body(sync, (connection, hash), body));
            }
            (Item::Layout(_), Response::Layouts(layouts)) if !layouts.is_empty() => {
                hashes.zip(layouts).for_each(|(hash, layout)| {
                    bodies.handle_layout(sync.context, (connection, hash), layout)
                });
            }
            (Item::Body(_) | Item::Layout(_), Response::Unavailable) => {
                bodies.record_failure(sync, connection)
            }
            (
                Item::Transaction(_),
                response @ (Response::Transactions(_) | Response::Unavailable),
            ) => {
                let transactions =
                    if let Response::Transactions(it) = response { it } else { Vec::new() };
                if transactions.len() < items.len() {
                    sync.fetch_queue.wake_deferred_links();
                }
                bodies.wake_open_plans();
                if transactions.len() > items.len() {
                    PeerError::UnexpectedResponse.close_link(sync.context, connection);
                } else if need == Need::Gossip {
                    sync.mirror.received.record_gossip(&transactions);
                    return Ok(transactions);
                } else {
                    sync.mirror.received.add_block_transactions(transactions);
                    let mut short_ids = Vec::from_iter(items.iter().filter_map(Item::get_short_id));
                    sync.mirror.retain_missing_ids(&mut short_ids);
                    let short_ids = HashSet::from_iter(short_ids.iter().map(|it| it.value));
                    bodies.abandon_transactions(connection, &short_ids);
                }
            }
            _ => PeerError::UnexpectedResponse.close_link(sync.context, connection),
        }
        Ok(Vec::new())
    }

    /// See [`BlockSync::run_pass`].
    pub fn run_block_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<bool> {
        self.block_sync.run_pass(&mut SyncContext {
            context,
            mirror,
            fetch_queue: &mut self.fetch_queue,
        })
    }

    /// Sends the requests that are due.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        admission: &AdmissionQueue,
    ) {
        let now = context.now;
        if self.fetch_queue.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        let answered_count: usize = self.answered_requests.values().map(|it| it.1).sum();
        let limit = mirror.load.compute_request_limit().min(MAX_UNADMITTED_TRANSACTIONS);
        let mut host = Host {
            context,
            mirror,
            bodies: &self.block_sync.bodies,
            admission,
            answered_links: self.answered_requests.keys().map(|key| key.0).collect(),
            is_admission_full: answered_count + admission.count_queued_transactions() >= limit,
        };
        for connection in self.fetch_queue.run_pass(now, &mut host) {
            let sync = &mut SyncContext { context, mirror, fetch_queue: &mut self.fetch_queue };
            self.block_sync.bodies.record_failure(sync, connection);
        }
    }
}
