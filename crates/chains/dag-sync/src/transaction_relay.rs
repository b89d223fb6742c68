//! Sends transactions, or at a high rate their short ids, to the relay peers, in batches (rule S3).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    mem,
    time::Duration,
};

use pawl_chain::{Transaction, mempool::MAX_PENDING_TRANSACTION_BYTES};
use pawl_peers::{ConnectionId, Peer};
use pawl_store::StoreResult;
use rand_chacha::ChaCha8Rng;

use crate::{
    Context, DagConfig, DagMessage, MAX_MESSAGE_TRANSACTIONS, Mirror, message::TRANSACTION_COST,
    transaction_rate::PUSH_BURST_DURATION,
};

/// Transactions that stay pending are announced to one peer this often.
const REBROADCAST_INTERVAL: Duration = Duration::from_secs(3);
/// Upper bound on those of one rebroadcast, and on those that a new link gets.
const MAX_REBROADCAST_TRANSACTIONS: usize = 1 << 16;
/// Up to this many transactions of this node's clients are sent whole at any rate, since no peer has them. More
/// would take a large part of a slow link, outside its window.
const MAX_FIRST_HOP_TRANSACTIONS: usize = 8;
/// That excludes a peer that has missed its `Status`.
const MAX_SILENCE: Duration = Duration::from_millis(2500);
/// A link with a longer round trip gets only batches of up to `MAX_FIRST_HOP_TRANSACTIONS` whole. No window limits
/// pushes, so the copies from all links would queue up for as long as a shortage lasts.
const MAX_PUSH_ROUND_TRIP: Duration = Duration::from_secs(1);

/// Short ids that wait for the batch timer or for another message to share a frame with.
#[derive(Default)]
struct LinkQueue {
    client_ids: Vec<u64>,
    relayed_ids: Vec<u64>,
    /// Those that the peer has sent or announced since the lists were last filtered.
    known_ids: HashSet<u64>,
    /// Whether the batch timer may send the queue. Otherwise it only repairs what the members omit.
    is_pushed: bool,
    /// Whether the link's round trip exceeds `MAX_PUSH_ROUND_TRIP`.
    is_slow: bool,
}

impl LinkQueue {
    fn count_ids(&self) -> usize {
        self.client_ids.len() + self.relayed_ids.len()
    }

    fn remove_known_ids(&mut self) {
        if !self.known_ids.is_empty() {
            self.relayed_ids.retain(|short_id| !self.known_ids.contains(short_id));
            self.client_ids.retain(|short_id| !self.known_ids.contains(short_id));
            self.known_ids.clear();
        }
    }

    /// `pushed_until` is the time up to which earlier pushes have used the link's rate.
    fn into_messages(
        mut self,
        now: Duration,
        mirror: &Mirror,
        pushed_until: &mut Duration,
    ) -> Vec<DagMessage> {
        self.remove_known_ids();
        let Self { client_ids: mut short_ids, relayed_ids, is_slow, .. } = self;
        let client_count =
            if short_ids.len() <= MAX_FIRST_HOP_TRANSACTIONS { short_ids.len() } else { 0 };
        short_ids.extend(relayed_ids);
        let mut reserve_push = |count: usize| {
            let end = now.max(*pushed_until) + mirror.transaction_rate.compute_push_time(count);
            (end <= now + PUSH_BURST_DURATION).then(|| *pushed_until = end).map(|()| count)
        };
        let is_announced = mirror.transaction_rate.is_high()
            || is_slow && short_ids.len() > MAX_FIRST_HOP_TRANSACTIONS;
        let pushed_count = (!is_announced).then(|| reserve_push(short_ids.len())).flatten();
        create_messages(
            mirror,
            &short_ids,
            pushed_count.or_else(|| reserve_push(client_count)).unwrap_or(0),
        )
    }
}

pub(crate) struct TransactionRelay {
    batch_delay: Duration,
    push_count: usize,
    rng: ChaCha8Rng,
    /// A link's `Status` empties its queue at least every 2 s.
    queues: BTreeMap<ConnectionId, LinkQueue>,
    /// See [`LinkQueue::into_messages`].
    push_times: BTreeMap<ConnectionId, Duration>,
    /// The newest clock reading at which a transaction was queued.
    queued_at: Duration,
    /// When the longest queues are sent.
    batch_deadline: Option<Duration>,
    /// From this time on, a client's transaction is sent at once.
    first_hop_at: Duration,
    rebroadcast_at: Duration,
    /// The links for which [`Self::send_pending`] is repeated at the next tick.
    unserved_links: BTreeSet<ConnectionId>,
}

impl TransactionRelay {
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            batch_delay: config.transaction_batch_delay,
            push_count: config.transaction_push_count,
            rng,
            queues: BTreeMap::new(),
            push_times: BTreeMap::new(),
            queued_at: Duration::ZERO,
            batch_deadline: None,
            first_hop_at: Duration::ZERO,
            rebroadcast_at: Duration::ZERO,
            unserved_links: BTreeSet::new(),
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.batch_deadline
    }

    /// The first hop does not wait: until then only this node has the transaction. Under load it does,
    /// because a frame for each transaction would rule out batch verification.
    pub fn queue_client_transactions(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        short_ids: &[u64],
    ) {
        self.queue_transactions(context, mirror, short_ids, None);
        if !short_ids.is_empty() && context.now >= self.first_hop_at {
            self.first_hop_at = context.now + self.batch_delay;
            self.send_longest_queues(context, mirror, usize::MAX);
        }
    }

    /// Queues `short_ids` on every relay link but `source`. The batch timer pushes those from a trusted
    /// `source` only to subscribers, like blocks. A queue that fills a message is sent at once.
    pub fn queue_transactions(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        short_ids: &[u64],
        source: Option<ConnectionId>,
    ) {
        if short_ids.is_empty() {
            return;
        }
        self.queued_at = context.now;
        // At a high rate every link shares the load, and frames are full anyway.
        let is_flooded = mirror.transaction_rate.is_high()
            || source.is_none_or(|source| !context.peers.is_trusted(source));
        let describe_link = |(connection, peer): (ConnectionId, &Peer)| {
            (connection, peer.last_received_at, is_flooded || peer.remote_subscription.finality)
        };
        let peers = &context.peers;
        let links: Vec<_> = match source {
            Some(source) => {
                peers.iter_relay().filter(|it| it.0 != source).map(describe_link).collect()
            }
            None => peers.iter().filter(|it| it.1.carries_blocks()).map(describe_link).collect(),
        };
        for (connection, received_at, is_pushed) in links {
            if is_pushed {
                self.batch_deadline.get_or_insert(context.now + self.batch_delay);
            }
            let queue = self.queues.entry(connection).or_default();
            queue.is_pushed |= is_pushed;
            queue.is_slow =
                context.peers.get_leases().get_round_trip(connection) > Some(MAX_PUSH_ROUND_TRIP);
            match source.is_none() && context.now < received_at + MAX_SILENCE {
                true => queue.client_ids.extend_from_slice(short_ids),
                false => queue.relayed_ids.extend_from_slice(short_ids),
            }
            if queue.count_ids() >= MAX_MESSAGE_TRANSACTIONS {
                self.send_queue(context, mirror, connection);
            }
        }
    }

    /// Drops from a link's queue the transactions that its peer has just sent or announced.
    pub fn unqueue_transactions(
        &mut self,
        connection: ConnectionId,
        short_ids: impl Iterator<Item = u64>,
    ) {
        if let Some(queue) = self.queues.get_mut(&connection) {
            queue.known_ids.extend(short_ids);
            if queue.known_ids.len() >= queue.count_ids() {
                queue.remove_known_ids();
            }
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
        self.push_times.remove(&connection);
    }

    /// Empties the queue of `connection`.
    pub fn take_messages(&mut self, mirror: &Mirror, connection: ConnectionId) -> Vec<DagMessage> {
        let Some(queue) = self.queues.remove(&connection) else { return Vec::new() };
        queue.into_messages(self.queued_at, mirror, self.push_times.entry(connection).or_default())
    }

    pub fn handle_timer(&mut self, context: &mut Context, mirror: &Mirror) {
        if self.batch_deadline.is_some_and(|deadline| deadline <= context.now) {
            self.send_longest_queues(context, mirror, self.push_count);
        }
    }

    fn send_longest_queues(&mut self, context: &mut Context, mirror: &Mirror, link_count: usize) {
        self.batch_deadline = None;
        let queues = self.queues.iter().filter(|(_, queue)| queue.is_pushed);
        let mut queues = Vec::from_iter(queues.map(|(id, it)| (Reverse(it.count_ids()), *id)));
        queues.sort_unstable();
        for (_, connection) in queues.into_iter().take(link_count) {
            self.send_queue(context, mirror, connection);
        }
    }

    fn send_queue(&mut self, context: &mut Context, mirror: &Mirror, connection: ConnectionId) {
        for message in self.take_messages(mirror, connection) {
            context.peers.send(connection, message);
        }
    }

    /// Sends the pending transactions on a new relay link, once it is within its quota (rule S9). Clients
    /// may have submitted them while this node had no link, and the peer may get no other relay slot.
    pub fn send_pending(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
    ) -> StoreResult<()> {
        let Some(is_own) = context.peers.get(connection).map(|it| it.own_subscription.relay) else {
            return Ok(());
        };
        if !context.peers.charge_peer(context.now, connection, Duration::ZERO) {
            self.unserved_links.insert(connection);
            return Ok(());
        }
        let pending = mirror
            .state
            .get_mut()?
            .mempool
            .collect_pending_transactions(MAX_REBROADCAST_TRANSACTIONS);
        context.peers.charge_peer(context.now, connection, TRANSACTION_COST * pending.len() as u32);
        send_transactions(context, mirror, connection, &pending, is_own);
        Ok(())
    }

    /// The peer requests what it lacks at its own pace, so a backlog leaves as fast as new transactions.
    pub fn rebroadcast_stale(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        for connection in mem::take(&mut self.unserved_links) {
            self.send_pending(context, mirror, connection)?;
        }
        if context.now < self.rebroadcast_at {
            return Ok(());
        }
        self.rebroadcast_at = context.now + REBROADCAST_INTERVAL;
        let stale = mirror
            .state
            .get_mut()?
            .mempool
            .collect_stale_transactions(MAX_REBROADCAST_TRANSACTIONS);
        if !stale.is_empty()
            && let Some(connection) = context.peers.choose_peer(&mut self.rng, Peer::carries_blocks)
        {
            send_transactions(context, mirror, connection, &stale, true);
        }
        Ok(())
    }
}

fn send_transactions(
    context: &mut Context,
    mirror: &Mirror,
    connection: ConnectionId,
    transactions: &[Transaction],
    may_push: bool,
) {
    let short_ids = Vec::from_iter(transactions.iter().map(Transaction::get_short_id));
    let is_pushed = may_push && mirror.transaction_rate.allows_push(short_ids.len());
    for message in create_messages(mirror, &short_ids, if is_pushed { short_ids.len() } else { 0 })
    {
        context.peers.send(connection, message);
    }
}

/// Returns the transactions of the first `pushed_count` of `short_ids`, and announces the others.
fn create_messages(mirror: &Mirror, short_ids: &[u64], pushed_count: usize) -> Vec<DagMessage> {
    let (pushed_ids, announced_ids) = short_ids.split_at(pushed_count);
    let pushed = collect_relayable_transactions(mirror, pushed_ids);
    let pushed = pushed.chunks(MAX_MESSAGE_TRANSACTIONS).map(<[_]>::to_vec);
    let announced = announced_ids.chunks(MAX_MESSAGE_TRANSACTIONS).map(<[_]>::to_vec);
    pushed.map(DagMessage::Transactions).chain(announced.map(DagMessage::TransactionIds)).collect()
}

/// Returns the transactions of `short_ids` that this node holds, except the oversized ones of recent blocks.
pub(crate) fn collect_relayable_transactions(
    mirror: &Mirror,
    short_ids: &[u64],
) -> Vec<Transaction> {
    let found = mirror.index.iter_by_short_ids(&mirror.dag, short_ids).flatten();
    found.filter(|it| it.get_byte_count() <= MAX_PENDING_TRANSACTION_BYTES).collect()
}
