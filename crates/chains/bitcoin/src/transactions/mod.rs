//! Moves transactions between peers and nodes. Only what the enforcing node accepts is passed on (rule B16).

mod displaced;
mod outbound;
mod queue;
mod recent_set;
mod retention;
mod side_blocks;
mod support;
mod template;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

pub(crate) use displaced::DisplacedTransactions;
use indexmap::{IndexMap, IndexSet};
use outbound::OutboundQueues;
use pawl_certificate::Hash;
use pawl_gadget::{count_bytes, estimate_response_cost};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use queue::{Queued, TransactionQueue};
use recent_set::RecentSet;
pub(crate) use retention::RetainedTransactions;
pub use retention::{AncestorSearch, ClientTransaction, RequiredOutputs, RetentionResult};
use retention::{Origin, PredecessorSearch};
pub(crate) use template::{Displaced, TemplateTracker};

use crate::{
    BitcoinMessage, Context, Lane, NodeRequest, NodeResponse, NodeRole, RawTransaction, Source,
    mirror::Mirror, nodes::Sessions,
};

const OWN_NODE: Source = Source::Node(NodeRole::Enforcing);
/// For each node. A mempool of the default 300 MB holds about half as many of the smallest transactions.
const MAX_ANNOUNCED_HASHES: usize = 1 << 19;
const MAX_UNVERIFIED_HASHES: usize = 1 << 15;
/// The driver's limit on a response holds this many of the largest standard transactions.
const MAX_HASHES_PER_READ: usize = 64;
/// The time before a border node that gave no template is asked again.
const TEMPLATE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The estimated time in which the node checks one transaction, and each of its bytes.
const VALIDATION_COST: Duration = Duration::from_micros(100);
const VALIDATION_BYTE_COST: Duration = Duration::from_nanos(400);

pub(crate) struct TransactionRelay {
    batch_delay: Duration,
    /// The hashes and digests of what the enforcing node has accepted lately.
    accepted: RecentSet,
    /// What each node has announced, and has yet to be read from it.
    announced: BTreeMap<NodeRole, VecDeque<Hash>>,
    /// Transactions to read from the enforcing node again, because an answer may have been outdated.
    unverified_hashes: IndexSet<Hash>,
    /// [`RetainedTransactions::get_next_sequence`] before the enforcing node's outstanding request.
    request_sequence: u64,
    /// The same for [`Lane::Chain`], in whose requests the driver reads the mempool.
    chain_request_sequence: u64,
    /// What waits for the enforcing node, in the order of the sources' turns.
    inbound: IndexMap<Source, TransactionQueue>,
    /// Until this time, transactions from peers wait to share a request.
    validate_at: Option<Duration>,
    /// The digests of the outstanding batch, with the sources that have them.
    holders: BTreeMap<Hash, BTreeSet<Source>>,
    /// Whether the next request to the enforcing node prefers a read to a batch.
    is_read_next: bool,
    /// Whether the border node's template has been requested in its session. It holds the best of the
    /// transactions that the node announced earlier.
    has_border_template: bool,
    border_template_retry_at: Duration,
    /// The members to ask for their templates, in the order of their turns. A new link comes last.
    polled_links: IndexSet<ConnectionId>,
    for_border: TransactionQueue,
    pub for_peers: OutboundQueues,
    pub template: TemplateTracker,
    pub retained: RetainedTransactions,
}

impl TransactionRelay {
    pub fn new(batch_delay: Duration, retained: RetainedTransactions) -> Self {
        Self {
            batch_delay,
            accepted: RecentSet::default(),
            announced: BTreeMap::new(),
            unverified_hashes: IndexSet::new(),
            request_sequence: 0,
            chain_request_sequence: 0,
            inbound: IndexMap::new(),
            validate_at: None,
            holders: BTreeMap::new(),
            is_read_next: false,
            has_border_template: false,
            border_template_retry_at: Duration::ZERO,
            polled_links: IndexSet::new(),
            for_border: TransactionQueue::default(),
            for_peers: OutboundQueues::default(),
            template: TemplateTracker::default(),
            retained,
        }
    }

    /// A batch that is due waits up to a quarter of its delay for another input, which saves a wakeup.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.get_batch_time().map(|time| time + self.batch_delay / 4)
    }

    /// Returns from when the waiting transactions may go to the enforcing node.
    pub fn get_batch_time(&self) -> Option<Duration> {
        self.validate_at.filter(|_| !self.inbound.is_empty())
    }

    /// The node may have lost its mempool.
    pub fn reset_session(&mut self, role: NodeRole) {
        self.announced.remove(&role);
        self.has_border_template &= role != NodeRole::Border;
        if role == NodeRole::Enforcing {
            (self.accepted, self.holders, self.template) = Default::default();
            self.retained.record_mempool_loss();
            self.chain_request_sequence = self.retained.get_next_sequence();
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.inbound.shift_remove(&Source::Peer(connection));
        self.for_peers.remove_queue(connection);
    }

    /// Returns whether any of `hashes` is new. A node also announces what it was sent.
    pub fn handle_announcement(&mut self, role: NodeRole, mut hashes: Vec<Hash>) -> bool {
        hashes.retain(|hash| !self.accepted.contains(hash));
        let has_new_hash = !hashes.is_empty();
        let queue = self.announced.entry(role).or_default();
        queue.extend(hashes.into_iter().take(MAX_ANNOUNCED_HASHES - queue.len()));
        has_new_hash
    }

    /// Queues `transactions` for the enforcing node, up to the capacity for `source`.
    pub fn add_transactions(
        &mut self,
        source: Source,
        transactions: impl IntoIterator<Item = RawTransaction>,
    ) {
        let mut accepted_digests = BTreeSet::new();
        for transaction in transactions.into_iter().map(Queued::new) {
            if let Some(holders) = self.holders.get_mut(&transaction.digest) {
                holders.insert(source);
            } else if self.accepted.contains(&transaction.digest) {
                accepted_digests.insert(transaction.digest);
            } else {
                self.inbound.entry(source).or_default().push(transaction);
            }
        }
        if let Source::Peer(connection) = source {
            self.for_peers.remove_transactions(connection, &accepted_digests);
        }
    }

    /// Returns whether the transactions of a displaced block can be queued.
    pub fn accepts_displaced(&self) -> bool {
        !self.inbound.contains_key(&OWN_NODE)
    }

    /// Stores and queues the transactions of one displaced block, whatever their size.
    pub fn add_displaced(
        &mut self,
        context: &Context,
        transactions: Vec<RawTransaction>,
    ) -> StoreResult<()> {
        for transaction in transactions.into_iter().map(Queued::new) {
            self.retained.add_transaction(context, Origin::DeadBlock, &transaction);
            self.inbound.entry(OWN_NODE).or_default().extend([transaction]);
        }
        self.retained.write_changes()
    }

    pub fn retain_client_transaction(
        &mut self,
        context: &Context,
        transaction: ClientTransaction,
    ) -> StoreResult<RetentionResult> {
        let result = self.retained.add_client_transaction(context, transaction);
        self.retained.write_changes().map(|()| result)
    }

    /// Retains transactions that the enforcing node's mempool may be about to lose.
    pub fn retain_mempool(
        &mut self,
        context: &Context,
        transactions: Vec<RawTransaction>,
    ) -> StoreResult<()> {
        for transaction in transactions.into_iter().map(Queued::new) {
            let sequence = self.chain_request_sequence;
            if !self.retained.record_acceptance(context, Origin::Mempool, &transaction, sequence) {
                let hash = transaction.transaction.compute_node_hash().map(|(hash, _)| hash);
                self.unverified_hashes.extend(hash);
            }
        }
        self.retained.write_changes()
    }

    /// Retains and queues transactions of the node with `role`, which offers each only once.
    fn add_node_transactions(
        &mut self,
        context: &Context,
        role: NodeRole,
        transactions: Vec<RawTransaction>,
    ) {
        for transaction in transactions.iter().cloned().map(Queued::new) {
            self.retained.add_transaction(context, Origin::OtherNode, &transaction);
        }
        self.add_transactions(Source::Node(role), transactions);
    }

    /// Returns whether the scan of the retained transactions can continue without a response.
    pub fn can_continue_scan(&self) -> bool {
        self.retained.is_scanning() && self.accepts_displaced()
    }

    /// Passes on `transactions`, which are in the enforcing node's mempool, to all but their holders.
    /// `is_cached` is true for those of a template, which the node caches beyond a replacement.
    fn relay_transactions(
        &mut self,
        context: &mut Context,
        transactions: impl IntoIterator<Item = (Hash, RawTransaction)>,
        is_cached: bool,
    ) {
        let (mut holders, mut entries) = (mem::take(&mut self.holders), Vec::new());
        for (hash, transaction) in transactions {
            let transaction = Queued::new(transaction);
            self.accepted.insert(context.now, &hash);
            self.accepted.insert(context.now, &transaction.digest);
            let holders = holders.remove(&transaction.digest).unwrap_or_default();
            let origin = match holders.iter().any(|it| matches!(it, Source::Peer(_))) {
                true => Origin::Peer,
                false => Origin::Mempool,
            };
            let is_verified = match is_cached {
                true => self.retained.contains_digest(&transaction.digest),
                false => self.retained.record_acceptance(
                    context,
                    origin,
                    &transaction,
                    self.request_sequence,
                ),
            };
            if !is_verified && self.unverified_hashes.len() < MAX_UNVERIFIED_HASHES {
                self.unverified_hashes.insert(hash);
            }
            if !is_verified && !is_cached {
                continue;
            }
            // Each peer restores its own node's mempool.
            if self.retained.record_relay(&transaction.digest) && holders.iter().eq([&OWN_NODE]) {
                continue;
            }
            if !holders.contains(&Source::Node(NodeRole::Border)) {
                self.for_border.push(transaction.clone());
            }
            entries.push((transaction, holders));
        }
        self.for_peers.queue_transactions(context, &entries);
    }

    /// Asks the next of the members that have no relay slot for this node, and so send it no transaction.
    fn poll_member(&mut self, context: &mut Context) {
        let members = context
            .peers
            .iter()
            .filter(|(_, it)| it.is_trusted && it.carries_blocks() && !it.is_relay);
        let members = BTreeSet::from_iter(members.map(|(connection, _)| connection));
        self.polled_links.retain(|connection| members.contains(connection));
        self.polled_links.extend(members);
        if let Some(connection) = self.polled_links.shift_remove_index(0) {
            self.polled_links.insert(connection);
            context.peers.send(connection, BitcoinMessage::GetTemplate);
        }
    }

    /// Answers [`BitcoinMessage::GetTemplate`].
    pub fn send_template(&mut self, context: &mut Context, connection: ConnectionId) {
        if !context.peers.charge_quota(context.now, connection, Quota::Requests, Duration::ZERO) {
            return;
        }
        let mut queue = TransactionQueue::default();
        queue.extend(self.template.get_transactions().iter().cloned().map(Queued::new));
        for message in queue.into_messages() {
            let cost = estimate_response_cost(count_bytes(&message));
            context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
            context.peers.send(connection, message);
        }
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
        self.validate_at.take_if(|time| *time <= context.now);
        if sessions.is_idle(NodeRole::Enforcing, Lane::Chain) {
            self.chain_request_sequence = self.retained.get_next_sequence();
        }
        if is_synchronized && self.accepts_displaced() {
            let due = self.retained.scan_entries(context, mirror)?;
            self.inbound.extend((!due.is_empty()).then_some((OWN_NODE, due)));
        }
        for role in [NodeRole::FinalOnly, NodeRole::Border, NodeRole::Enforcing] {
            if let Some((request, response)) = sessions.take_response(role, Lane::Transactions) {
                self.handle_response(context, mirror, role, request, response)?;
            }
            if sessions.is_idle(role, Lane::Transactions)
                && let Some(request) =
                    self.select_request(context, mirror, role, is_synchronized)?
            {
                if role == NodeRole::Enforcing {
                    self.retained.record_request();
                    self.request_sequence = self.retained.get_next_sequence();
                }
                sessions.send_request(role, Lane::Transactions, request);
            }
        }
        if !sessions.is_connected(NodeRole::Border) {
            self.for_border = TransactionQueue::default();
        }
        self.retained.write_changes()
    }

    fn handle_response(
        &mut self,
        context: &mut Context,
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
                let found =
                    hashes.into_iter().zip(found).filter_map(|(hash, it)| Some((hash, it?)));
                self.relay_transactions(context, found, false);
            }
            (_, _, NodeResponse::Transactions(found)) => {
                self.add_node_transactions(context, role, found.into_iter().flatten().collect());
            }
            (
                NodeRole::Enforcing,
                NodeRequest::SendTransactions(sent),
                NodeResponse::Sent(hashes),
            ) => {
                for (_, transaction) in hashes.iter().zip(&sent).filter(|(hash, _)| hash.is_none())
                {
                    self.retained.record_refusal(context.now, &transaction.compute_digest());
                }
                let sent = hashes.into_iter().zip(sent).filter_map(|(hash, it)| Some((hash?, it)));
                // A request can repeat a transaction as the predecessor of another.
                self.relay_transactions(context, IndexMap::<_, _>::from_iter(sent), false);
            }
            (NodeRole::Border, _, NodeResponse::Template(Some(template))) => {
                self.add_node_transactions(context, role, template.transactions);
            }
            (NodeRole::Border, _, NodeResponse::Template(None)) => {
                self.has_border_template = false;
                self.border_template_retry_at = context.now + TEMPLATE_RETRY_DELAY;
            }
            (_, _, NodeResponse::Template(template)) => {
                let is_defending = context.checkpoints.get_election().get_context().is_defending();
                let stale = self.template.set_template(mirror, template, is_defending)?;
                self.relay_transactions(context, stale, true);
                self.poll_member(context);
            }
            _ => {}
        }
        Ok(())
    }

    fn select_request(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        role: NodeRole,
        is_synchronized: bool,
    ) -> StoreResult<Option<NodeRequest>> {
        Ok(match role {
            NodeRole::Enforcing if is_synchronized && self.template.start_poll(context) => {
                Some(NodeRequest::GetTemplate)
            }
            NodeRole::Enforcing => {
                self.is_read_next = !self.is_read_next;
                let read = if self.is_read_next { self.request_announced(role) } else { None };
                match read {
                    Some(_) => read,
                    None => self
                        .request_validation(context, mirror)?
                        .or_else(|| self.request_announced(role)),
                }
            }
            NodeRole::Border
                if is_synchronized
                    && context.now >= self.border_template_retry_at
                    && !mem::replace(&mut self.has_border_template, true) =>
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
        })
    }

    fn request_announced(&mut self, role: NodeRole) -> Option<NodeRequest> {
        let queue = self.announced.entry(role).or_default();
        let unknown =
            std::iter::from_fn(|| queue.pop_front()).filter(|it| !self.accepted.contains(it));
        // Two connections announce the same hash while one replaces the other.
        let mut hashes: IndexSet<Hash> = IndexSet::from_iter(unknown.take(MAX_HASHES_PER_READ));
        if queue.is_empty() {
            queue.shrink_to(MAX_HASHES_PER_READ);
        }
        if role == NodeRole::Enforcing {
            let count = self.unverified_hashes.len().min(MAX_HASHES_PER_READ - hashes.len());
            hashes.extend(self.unverified_hashes.drain(..count));
        }
        (!hashes.is_empty()).then(|| NodeRequest::GetTransactions(hashes.into_iter().collect()))
    }

    /// Sends one batch to the enforcing node. The sources take turns to fill it.
    fn request_validation(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
    ) -> StoreResult<Option<NodeRequest>> {
        let may_wait = |(source, queue): (&Source, &TransactionQueue)| {
            matches!(source, Source::Peer(_)) && !queue.has_full_batch()
        };
        if self.validate_at.is_some() && self.inbound.iter().all(may_wait) {
            return Ok(None);
        }
        let is_pivot = |block| mirror.tree.is_pivot(block);
        let mut search = PredecessorSearch::new(&is_pivot);
        let estimate_cost =
            |it: &Queued| VALIDATION_COST + VALIDATION_BYTE_COST * it.transaction.0.len() as u32;
        let mut batch = TransactionQueue::default();
        while !batch.has_full_batch()
            && let Some((source, mut queue)) = self.inbound.shift_remove_index(0)
        {
            let mut cost = Duration::ZERO;
            let mut entries = queue.take_batch().into_iter();
            while !batch.is_full()
                && let Some(entry) = entries.next()
            {
                if source != OWN_NODE && self.accepted.contains(&entry.digest) {
                    continue;
                }
                let Some(predecessors) =
                    self.retained.load_predecessors(&mut search, &entry, source == OWN_NODE)?
                else {
                    continue;
                };
                for predecessor in predecessors {
                    self.holders.entry(predecessor.digest).or_default().insert(OWN_NODE);
                    cost += estimate_cost(&predecessor);
                    batch.extend([predecessor]);
                }
                let holders = self.holders.entry(entry.digest).or_default();
                let is_new = holders.insert(source);
                // The first holder pays, also for its own duplicates.
                if holders.len() == 1 {
                    cost += estimate_cost(&entry);
                    batch.extend(is_new.then_some(entry));
                }
            }
            queue.restore_entries(entries);
            self.inbound.extend((!queue.is_empty()).then_some((source, queue)));
            source.charge_quota(context, Quota::Transactions, cost);
        }
        if batch.is_empty() {
            return Ok(None);
        }
        self.validate_at = self.inbound.is_empty().then(|| context.now + self.batch_delay);
        Ok(Some(NodeRequest::SendTransactions(batch.into_transactions())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pawl_store::MemoryStore;

    use super::*;

    #[test]
    fn every_transaction_of_a_full_border_mempool_is_requested() {
        let store = Arc::new(MemoryStore::default());
        let retained = RetainedTransactions::open(store, Duration::ZERO).unwrap();
        let mut relay = TransactionRelay::new(Duration::ZERO, retained);
        let create_hash = |index: u32| RawTransaction(index.to_be_bytes().into()).compute_digest();
        let hashes = Vec::from_iter((0..270_000).map(create_hash));
        relay.handle_announcement(NodeRole::Border, hashes.clone());
        for chunk in hashes.chunks(MAX_HASHES_PER_READ) {
            let expected = NodeRequest::GetTransactions(chunk.to_vec());
            assert_eq!(relay.request_announced(NodeRole::Border), Some(expected));
        }
    }
}
