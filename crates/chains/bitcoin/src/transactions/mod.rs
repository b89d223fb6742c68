//! Moves transactions between peers and nodes. Only what the enforcing node accepts is passed on (rule B16).

mod displaced;
mod queue;
mod recent_set;
mod template;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

pub(crate) use displaced::DisplacedTransactions;
use pawl_certificate::Hash;
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use queue::{Queued, TransactionQueue};
use recent_set::RecentSet;
pub(crate) use template::TemplateTracker;

use crate::{
    BitcoinMessage, Context, Lane, NodeRequest, NodeResponse, NodeRole, RawTransaction, Source,
    mirror::Mirror, nodes::Sessions,
};

const OWN_NODE: Source = Source::Node(NodeRole::Enforcing);
const MAX_ANNOUNCED_HASHES: usize = 1 << 15;
const MAX_HASHES_PER_READ: usize = 128;
/// The estimated time in which the node checks one transaction, and each of its bytes.
const VALIDATION_COST: Duration = Duration::from_micros(100);
const VALIDATION_BYTE_COST: Duration = Duration::from_nanos(400);

pub(crate) struct TransactionRelay {
    batch_delay: Duration,
    /// The hashes and digests of what the enforcing node has accepted lately.
    accepted: RecentSet,
    /// What each node has announced, and has yet to be read from it.
    announced: BTreeMap<NodeRole, VecDeque<Hash>>,
    /// What waits for the enforcing node.
    inbound: BTreeMap<Source, TransactionQueue>,
    /// The source of the newest batch that was sent to the enforcing node.
    last_source: Source,
    /// Whether the next request to the enforcing node prefers a read to a batch.
    is_read_next: bool,
    /// Whether the border node's template has been requested in its session. It holds the best of the
    /// transactions that the node announced earlier.
    has_border_template: bool,
    for_border: TransactionQueue,
    for_peers: TransactionQueue,
    /// The digests in `for_peers`, with the peers that have them.
    holders: BTreeMap<Hash, BTreeSet<ConnectionId>>,
    flush_at: Option<Duration>,
    pub template: TemplateTracker,
}

impl TransactionRelay {
    pub fn new(batch_delay: Duration) -> Self {
        Self {
            batch_delay,
            accepted: RecentSet::default(),
            announced: BTreeMap::new(),
            inbound: BTreeMap::new(),
            last_source: OWN_NODE,
            is_read_next: false,
            has_border_template: false,
            for_border: TransactionQueue::default(),
            for_peers: TransactionQueue::default(),
            holders: BTreeMap::new(),
            flush_at: None,
            template: TemplateTracker::default(),
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.flush_at
    }

    /// The node may have lost its mempool.
    pub fn reset_session(&mut self, role: NodeRole) {
        self.announced.remove(&role);
        self.has_border_template &= role != NodeRole::Border;
        if role == NodeRole::Enforcing {
            (self.accepted, self.template) = Default::default();
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.inbound.remove(&Source::Peer(connection));
    }

    pub fn handle_announcement(&mut self, role: NodeRole, hashes: Vec<Hash>) {
        let queue = self.announced.entry(role).or_default();
        queue.extend(hashes.into_iter().take(MAX_ANNOUNCED_HASHES - queue.len()));
    }

    /// Queues `transactions` for the enforcing node, up to the capacity for `source`.
    pub fn add_transactions(
        &mut self,
        source: Source,
        transactions: impl IntoIterator<Item = RawTransaction>,
    ) {
        for transaction in transactions.into_iter().map(Queued::new) {
            if let (Source::Peer(connection), Some(holders)) =
                (source, self.holders.get_mut(&transaction.digest))
            {
                holders.insert(connection);
            } else if !self.accepted.contains(&transaction.digest) {
                self.inbound.entry(source).or_default().push(transaction);
            }
        }
    }

    /// Returns whether the transactions of a displaced block can be queued.
    pub fn accepts_displaced(&self) -> bool {
        !self.inbound.contains_key(&OWN_NODE)
    }

    /// Queues the transactions of one displaced block, whatever their size.
    pub fn add_displaced(&mut self, transactions: Vec<RawTransaction>) {
        if !transactions.is_empty() {
            self.inbound.insert(OWN_NODE, transactions.into_iter().map(Queued::new).collect());
        }
    }

    /// Passes on a transaction from `source` that is in the enforcing node's mempool.
    fn relay_transaction(
        &mut self,
        now: Duration,
        source: Source,
        hash: Hash,
        transaction: Queued,
    ) {
        self.accepted.insert(now, &hash);
        self.accepted.insert(now, &transaction.digest);
        if source != Source::Node(NodeRole::Border) {
            self.for_border.push(transaction.clone());
        }
        let holders = self.holders.entry(transaction.digest).or_default();
        if let Source::Peer(connection) = source {
            holders.insert(connection);
        }
        self.for_peers.push(transaction);
        let flush_at = if self.for_peers.has_full_batch() { now } else { now + self.batch_delay };
        self.flush_at = Some(self.flush_at.map_or(flush_at, |time| time.min(flush_at)));
    }

    /// The template is read only if `is_synchronized`: the node's tip is that of `mirror`.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        sessions: &mut Sessions,
        mirror: &Mirror,
        is_synchronized: bool,
    ) -> StoreResult<()> {
        self.accepted.remove_expired(context.now);
        for role in [NodeRole::FinalOnly, NodeRole::Border, NodeRole::Enforcing] {
            if let Some((request, response)) = sessions.take_response(role, Lane::Transactions) {
                self.handle_response(context.now, mirror, role, request, response)?;
            }
            if sessions.is_idle(role, Lane::Transactions)
                && let Some(request) = self.select_request(context, role, is_synchronized)
            {
                sessions.send_request(role, Lane::Transactions, request);
            }
        }
        if !sessions.is_connected(NodeRole::Border) {
            self.for_border = TransactionQueue::default();
        }
        if self.flush_at.take_if(|time| *time <= context.now).is_some() {
            self.send_to_peers(context);
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        role: NodeRole,
        request: NodeRequest,
        response: NodeResponse,
    ) -> StoreResult<()> {
        match (role, request, response) {
            (
                NodeRole::Enforcing,
                NodeRequest::GetTransactions(hashes),
                NodeResponse::Transactions(found),
            ) => {
                for (hash, transaction) in hashes.into_iter().zip(found) {
                    transaction.into_iter().for_each(|it| {
                        self.relay_transaction(now, OWN_NODE, hash, Queued::new(it))
                    });
                }
            }
            (_, _, NodeResponse::Transactions(found)) => {
                self.add_transactions(Source::Node(role), found.into_iter().flatten());
            }
            (
                NodeRole::Enforcing,
                NodeRequest::SendTransactions(sent),
                NodeResponse::Sent(hashes),
            ) => {
                for (transaction, hash) in sent.into_iter().zip(hashes) {
                    if let Some(hash) = hash {
                        self.relay_transaction(
                            now,
                            self.last_source,
                            hash,
                            Queued::new(transaction),
                        );
                    }
                }
            }
            (NodeRole::Border, _, NodeResponse::Template(template)) => {
                self.add_transactions(
                    Source::Node(role),
                    template.into_iter().flat_map(|it| it.transactions),
                );
            }
            (_, _, NodeResponse::Template(template)) => {
                for (hash, transaction) in self.template.set_template(mirror, template)? {
                    self.relay_transaction(now, OWN_NODE, hash, Queued::new(transaction));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn select_request(
        &mut self,
        context: &mut Context,
        role: NodeRole,
        is_synchronized: bool,
    ) -> Option<NodeRequest> {
        match role {
            NodeRole::Enforcing if is_synchronized && self.template.start_poll(context) => {
                Some(NodeRequest::GetTemplate)
            }
            NodeRole::Enforcing => {
                self.is_read_next = !self.is_read_next;
                let read = if self.is_read_next { self.request_announced(role) } else { None };
                read.or_else(|| self.request_validation(context))
                    .or_else(|| self.request_announced(role))
            }
            NodeRole::Border
                if is_synchronized && !mem::replace(&mut self.has_border_template, true) =>
            {
                Some(NodeRequest::GetTemplate)
            }
            NodeRole::Border if !self.for_border.is_empty() => {
                let batch = self.for_border.take_batch().into_iter().map(|it| it.transaction);
                Some(NodeRequest::SendTransactions(batch.collect()))
            }
            // Reading more would overflow the queue.
            _ if self.inbound.contains_key(&Source::Node(role)) => None,
            _ => self.request_announced(role),
        }
    }

    fn request_announced(&mut self, role: NodeRole) -> Option<NodeRequest> {
        let queue = self.announced.get_mut(&role)?;
        let unknown =
            std::iter::from_fn(|| queue.pop_front()).filter(|it| !self.accepted.contains(it));
        let hashes = Vec::from_iter(unknown.take(MAX_HASHES_PER_READ));
        (!hashes.is_empty()).then_some(NodeRequest::GetTransactions(hashes))
    }

    /// Sends the next source's batch to the enforcing node.
    fn request_validation(&mut self, context: &mut Context) -> Option<NodeRequest> {
        loop {
            let sources = self.inbound.keys().copied();
            let source = sources.min_by_key(|source| (*source <= self.last_source, *source))?;
            let mut queue = self.inbound.remove(&source)?;
            let mut batch = queue.take_batch();
            if !queue.is_empty() {
                self.inbound.insert(source, queue);
            }
            batch.retain(|it| source == OWN_NODE || !self.accepted.contains(&it.digest));
            self.last_source = source;
            if !batch.is_empty() {
                let costs = batch.iter().map(|it| {
                    VALIDATION_COST + VALIDATION_BYTE_COST * it.transaction.0.len() as u32
                });
                source.charge_quota(context, Quota::Transactions, costs.sum());
                return Some(NodeRequest::SendTransactions(
                    batch.into_iter().map(|it| it.transaction).collect(),
                ));
            }
        }
    }

    fn send_to_peers(&mut self, context: &mut Context) {
        let holders = mem::take(&mut self.holders);
        let peers = context.peers.iter().filter(|(_, peer)| peer.carries_blocks());
        let links = Vec::from_iter(peers.map(|(connection, peer)| (connection, peer.is_relay)));
        while !self.for_peers.is_empty() {
            let batch = self.for_peers.take_batch();
            for &(connection, is_relay) in &links {
                // A link without a relay slot carries only what no peer has sent.
                let unknown = batch.iter().filter(|it| match &holders[&it.digest] {
                    holders if is_relay => !holders.contains(&connection),
                    holders => holders.is_empty(),
                });
                let transactions = Vec::from_iter(unknown.map(|it| it.transaction.clone()));
                if !transactions.is_empty() {
                    context.peers.send(connection, BitcoinMessage::Transactions(transactions));
                }
            }
        }
    }
}
