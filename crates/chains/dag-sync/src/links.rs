//! Everything that the built-in chain exchanges with peers: joins the queue of missing data with block sync and gossip.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pawl_chain::{
    Block, Transaction,
    batch::{BatchReference, BatchedBody, EncodedTransactions},
};
use pawl_gadget::{Event, RequestId, count_bytes};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use rand_chacha::ChaCha8Rng;

use crate::{
    Announcement, Context, DagConfig, DagMessage, Mirror, Request, Response,
    block_sync::{BlockSync, BodySync, REBUILD_COST, SyncContext},
    fetch::{AnsweredRequest, Entry, FetchHost, FetchQueue, Item, Need},
    gossip::{Gossip, MAX_PENDING_ANNOUNCEMENTS},
    jobs::{LinkJobs, LinkVerdict},
    message::TRANSACTION_COST,
    peer_error::PeerError,
};

pub(crate) struct Links {
    pub block_sync: BlockSync,
    pub gossip: Gossip,
    fetch_queue: FetchQueue,
    jobs: LinkJobs,
    /// The requests whose responses wait in the inbox, and the transactions of their batches.
    answered_requests: BTreeMap<(ConnectionId, RequestId), (AnsweredRequest, usize)>,
    /// The links for which [`Self::send_pending`] is repeated at the next tick.
    unserved_links: BTreeSet<ConnectionId>,
}

struct Host<'a> {
    context: &'a mut Context,
    bodies: &'a BodySync,
    gossip: &'a Gossip,
    /// The links with a response in the inbox.
    answered_links: Vec<ConnectionId>,
    is_admission_full: bool,
}

impl FetchHost for Host<'_> {
    fn is_trusted(&self, connection: ConnectionId) -> bool {
        self.context.peers.is_trusted(connection)
    }

    fn get_receive_time(&self, connection: ConnectionId) -> Duration {
        self.context.peers.get(connection).map_or(Duration::ZERO, |peer| peer.last_received_at)
    }

    fn is_missing(&self, item: &Item, need: Need) -> bool {
        match item {
            Item::Batch(id) => self.gossip.batches.is_missing(*id, need),
            Item::Layout(hash) => self.bodies.lacks_layout(hash),
            Item::Body(hash) => self.bodies.lacks_body(hash),
        }
    }

    fn accepts_gossip(&mut self, connection: ConnectionId, is_idle: bool) -> bool {
        let is_idle = is_idle && !self.answered_links.contains(&connection);
        (!self.is_admission_full || is_idle && self.gossip.has_reserved_room(connection))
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
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            block_sync: BlockSync::default(),
            gossip: Gossip::new(config, rng),
            fetch_queue: FetchQueue::new(config.transaction_batch_delay / 2),
            jobs: LinkJobs::default(),
            answered_requests: BTreeMap::new(),
            unserved_links: BTreeSet::new(),
        }
    }

    fn split_parts<'a>(
        &'a mut self,
        context: &'a mut Context,
        mirror: &'a mut Mirror,
    ) -> (&'a mut BlockSync, SyncContext<'a>) {
        let Self { block_sync, gossip, fetch_queue, jobs, .. } = self;
        (block_sync, SyncContext { context, mirror, fetch_queue, gossip, jobs })
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let verdict_deadline = self.jobs.verdicts.front().map(|_| Duration::ZERO);
        let deadlines = [
            self.block_sync.get_deadline(),
            self.gossip.get_deadline(),
            self.fetch_queue.get_deadline(),
        ];
        verdict_deadline.or(deadlines.into_iter().flatten().min())
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.answered_requests.retain(|key, _| key.0 != connection);
        self.block_sync.remove_peer(connection);
        self.gossip.relay.remove_peer(connection);
        self.fetch_queue.remove_peer(connection);
    }

    /// Returns whether `message` may leave the inbox.
    pub fn is_ready(&self, connection: ConnectionId, message: &DagMessage) -> bool {
        !matches!(message, DagMessage::Batches(_)) || self.gossip.accepts_push(connection)
    }

    pub fn handle_timer(&mut self, context: &mut Context, mirror: &Mirror) {
        self.gossip.handle_timer(context, mirror, &mut self.jobs);
    }

    pub fn handle_tick(&mut self, context: &mut Context, mirror: &mut Mirror) {
        self.fetch_queue.handle_tick();
        let (block_sync, mut sync) = self.split_parts(context, mirror);
        block_sync.schedule_pass();
        block_sync.bodies.handle_tick(&mut sync);
        for connection in std::mem::take(&mut self.unserved_links) {
            self.send_pending(context, mirror, connection);
        }
        // The peer requests what it lacks at its own pace, so a backlog leaves as fast as new transactions.
        if self.gossip.relay.poll_rebroadcast(context.now) {
            let stale = mirror.mempool.collect_stale_transactions(MAX_PENDING_ANNOUNCEMENTS);
            if !stale.is_empty()
                && let Some(connection) = self.gossip.relay.choose_link(context)
            {
                Gossip::send_pending(context, &mut self.jobs, (connection, true), stale);
            }
        }
    }

    /// Sends the pending transactions on a new relay link, once it is within its quota (rule S9). Clients
    /// may have submitted them while this node had no link, and the peer may get no other relay slot.
    pub fn send_pending(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
    ) {
        let Some(is_own) = context.peers.get(connection).map(|it| it.own_subscription.relay) else {
            return;
        };
        if !context.peers.charge_peer(context.now, connection, Duration::ZERO) {
            self.unserved_links.insert(connection);
            return;
        }
        let pending = mirror.mempool.collect_pending_transactions(MAX_PENDING_ANNOUNCEMENTS);
        context.peers.charge_peer(context.now, connection, TRANSACTION_COST * pending.len() as u32);
        Gossip::send_pending(context, &mut self.jobs, (connection, is_own), pending);
    }

    /// See [`Gossip::relay_own`].
    pub fn relay_own(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        transactions: Vec<Transaction>,
    ) {
        self.gossip.relay_own(context, mirror, &mut self.jobs, transactions);
    }

    /// See [`Gossip::finish_admission`].
    pub fn finish_admission(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        added_flags: &[bool],
    ) {
        self.gossip.finish_admission(context, mirror, &mut self.jobs, added_flags);
        self.fetch_queue.wake_blocked_links();
    }

    pub fn announce_mined_block(
        &mut self,
        context: &mut Context,
        Block { header, transactions }: Block,
    ) {
        let cost = REBUILD_COST * transactions.len() as u32;
        self.jobs.start_job(context, cost, move || {
            LinkVerdict::Mined(header, BatchedBody::new(&transactions))
        });
    }

    /// Takes the batches that `connection` has announced.
    pub fn handle_references(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        connection: ConnectionId,
        references: &[BatchReference],
    ) {
        self.gossip.record_holder(now, mirror, connection, references);
        let missing =
            references.iter().filter(|it| self.gossip.batches.is_missing(it.id, Need::Gossip));
        self.fetch_queue.add_entries(now, (connection, Need::Gossip), missing.map(Entry::from));
    }

    /// Takes the batches that `connection` has pushed.
    pub fn handle_push(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        connection: ConnectionId,
        batches: Vec<EncodedTransactions>,
    ) {
        let batches = batches.into_iter().map(|it| (it.compute_reference(), it)).collect();
        self.gossip.receive_batches(context, mirror, (connection, Need::Gossip), batches);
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
            Response::Batches(batches) => {
                (batches.len(), batches.iter().flatten().map(|it| it.get_length()).sum())
            }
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
        self.block_sync.accept_headers(key.0, key.1)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        key @ (connection, _): (ConnectionId, RequestId),
        response: Response,
    ) -> StoreResult<()> {
        let Some((request, _)) = self.answered_requests.remove(&key) else {
            return self.block_sync.handle_headers(context, mirror, key, response);
        };
        let (BlockSync { bodies, .. }, mut sync) = self.split_parts(context, mirror);
        let hashes =
            Vec::from_iter(request.items.iter().filter_map(Item::get_block_hash)).into_iter();
        match (request.items[0], response) {
            (Item::Body(_), Response::Bodies(received)) if !received.is_empty() => {
                bodies.start_decoding(&mut sync, (connection, request), hashes.zip(received));
            }
            (Item::Layout(_), Response::Layouts(layouts)) if !layouts.is_empty() => {
                hashes.zip(layouts).for_each(|(hash, layout)| {
                    bodies.handle_layout(sync.context, (connection, hash), layout)
                });
            }
            (Item::Body(_) | Item::Layout(_), Response::Unavailable) => {
                bodies.record_failure(&mut sync, connection)
            }
            (Item::Batch(_), Response::Batches(batches)) => {
                handle_batches(bodies, &mut sync, (connection, request), batches)
            }
            (Item::Batch(_), Response::Unavailable) => {
                handle_batches(bodies, &mut sync, (connection, request), Vec::new())
            }
            _ => PeerError::UnexpectedResponse.close_link(sync.context, connection),
        }
        Ok(())
    }

    pub fn queue_verdict(&mut self, verdict: LinkVerdict) {
        self.jobs.verdicts.push_back(verdict);
    }

    /// Takes the results of the jobs that have ended.
    pub fn handle_verdicts(&mut self, context: &mut Context, mirror: &mut Mirror) {
        let (block_sync, mut sync) = self.split_parts(context, mirror);
        while let Some(verdict) = sync.jobs.verdicts.pop_front() {
            match verdict {
                LinkVerdict::Verified(verdict) => {
                    sync.gossip.handle_verdict(sync.context, verdict);
                    block_sync.bodies.wake_open_plans();
                }
                LinkVerdict::Packed(packed) => {
                    sync.gossip.handle_packed(sync.context, sync.mirror, packed);
                    block_sync.bodies.wake_open_plans();
                }
                LinkVerdict::Decoded(decoded) => {
                    block_sync.bodies.handle_decoded_bodies(&mut sync, decoded)
                }
                LinkVerdict::Rebuilt(rebuilt) => {
                    block_sync.bodies.handle_rebuilt_body(&mut sync, rebuilt)
                }
                LinkVerdict::Body(Some(verdict)) => {
                    block_sync.bodies.handle_verdict(&mut sync, verdict);
                    block_sync.schedule_pass();
                }
                LinkVerdict::Mined(header, BatchedBody { layout, batches, .. }) => {
                    batches.iter().for_each(|batch| {
                        sync.gossip.batches.insert_batch(sync.context.now, batch)
                    });
                    block_sync.announce_own_block(
                        sync.context,
                        Announcement { header, layout: Arc::new(layout) },
                    );
                }
                LinkVerdict::Body(None) | LinkVerdict::Dropped => {}
            }
        }
    }

    /// See [`BlockSync::run_pass`].
    pub fn run_block_pass(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<bool> {
        self.handle_verdicts(context, mirror);
        let (block_sync, mut sync) = self.split_parts(context, mirror);
        block_sync.run_pass(&mut sync)
    }

    /// Sends the requests that are due.
    pub fn send_requests(&mut self, context: &mut Context, mirror: &mut Mirror) {
        let now = context.now;
        if self.fetch_queue.get_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        let mut host = Host {
            context,
            bodies: &self.block_sync.bodies,
            gossip: &self.gossip,
            answered_links: self.answered_requests.keys().map(|key| key.0).collect(),
            is_admission_full: self
                .gossip
                .is_queue_full(mirror, self.answered_requests.values().map(|it| it.1).sum()),
        };
        for connection in self.fetch_queue.run_pass(now, &mut host) {
            let (block_sync, mut sync) = self.split_parts(context, mirror);
            block_sync.bodies.record_failure(&mut sync, connection);
        }
    }
}

/// Takes the response to a `request` for batches, in which `None` is one that `source` does not hold.
fn handle_batches(
    bodies: &mut BodySync,
    sync: &mut SyncContext,
    (source, request): (ConnectionId, AnsweredRequest),
    batches: Vec<Option<EncodedTransactions>>,
) {
    let (ids, mut received) = (request.items.iter().filter_map(Item::get_batch_id), Vec::new());
    for (id, encoding) in ids.clone().zip(batches).filter_map(|(id, it)| Some((id, it?))) {
        let reference = encoding.compute_reference();
        if reference.id != id {
            return PeerError::UnexpectedResponse.close_link(sync.context, source);
        }
        received.push((reference, encoding));
    }
    sync.gossip.receive_batches(sync.context, sync.mirror, (source, request.need), received);
    let missing_ids =
        BTreeSet::from_iter(ids.filter(|id| sync.gossip.batches.is_missing(*id, Need::Block)));
    if !missing_ids.is_empty() {
        sync.fetch_queue.wake_deferred_links();
        bodies.abandon_batches(source, &missing_ids);
    }
}
