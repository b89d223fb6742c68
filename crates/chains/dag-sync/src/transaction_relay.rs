//! Sends transactions, or at a high rate their short ids, to the relay peers, in batches (rule S3).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use pawl_chain::Transaction;
use pawl_peers::{ConnectionId, Peer};
use rand_chacha::ChaCha8Rng;

use crate::{Context, DagConfig, DagMessage, MAX_MESSAGE_TRANSACTIONS, Mirror};

/// Transactions that stay pending are sent to one peer this often, this many at a time.
const REBROADCAST_INTERVAL: Duration = Duration::from_secs(3);
const MAX_REBROADCAST_TRANSACTIONS: usize = 512;
/// Upper bound on the pending transactions that are sent on a newly dialed relay link.
const MAX_INITIAL_TRANSACTIONS: usize = 8192;

pub(crate) struct TransactionRelay {
    batch_delay: Duration,
    push_count: usize,
    rng: ChaCha8Rng,
    /// Transactions that wait for the batch timer or for another message to share a frame with. A
    /// link's `Status` empties its queue at least every 2 s.
    queues: BTreeMap<ConnectionId, Vec<Transaction>>,
    /// When the longest queues are sent.
    batch_deadline: Option<Duration>,
    /// From this time on, a client's transaction is sent at once.
    first_hop_at: Duration,
    rebroadcast_at: Duration,
}

impl TransactionRelay {
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            batch_delay: config.transaction_batch_delay,
            push_count: config.transaction_push_count,
            rng,
            queues: BTreeMap::new(),
            batch_deadline: None,
            first_hop_at: Duration::ZERO,
            rebroadcast_at: Duration::ZERO,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.batch_deadline
    }

    /// Queues `transactions` on every relay link but `source`, and starts the batch timer.
    pub fn queue_transactions(
        &mut self,
        context: &Context,
        transactions: &[Transaction],
        source: Option<ConnectionId>,
    ) {
        if transactions.is_empty() {
            return;
        }
        let peers = context.peers.iter().filter(|(connection, peer)| match source {
            Some(source) => peer.is_relay && *connection != source,
            None => peer.carries_blocks(),
        });
        for (connection, _) in peers {
            self.queues.entry(connection).or_default().extend_from_slice(transactions);
        }
        self.batch_deadline.get_or_insert(context.now + self.batch_delay);
    }

    /// The first hop does not wait: until then only this node has the transaction. Under load it does,
    /// because a frame for each transaction would rule out batch verification.
    pub fn queue_client_transactions(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        transactions: &[Transaction],
    ) {
        self.queue_transactions(context, transactions, None);
        if !transactions.is_empty() && context.now >= self.first_hop_at {
            self.first_hop_at = context.now + self.batch_delay;
            self.send_longest_queues(context, mirror, usize::MAX);
        }
    }

    /// Drops from a link's queue the transactions that its peer has just sent or announced.
    pub fn unqueue_transactions(
        &mut self,
        connection: ConnectionId,
        short_ids: impl Iterator<Item = u64>,
    ) {
        if let Some(queue) = self.queues.get_mut(&connection) {
            let short_ids: HashSet<u64> = short_ids.collect();
            queue.retain(|transaction| !short_ids.contains(&transaction.get_short_id()));
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
    }

    /// Empties the queue of `connection`.
    pub fn take_messages(&mut self, mirror: &Mirror, connection: ConnectionId) -> Vec<DagMessage> {
        create_messages(mirror, &self.queues.remove(&connection).unwrap_or_default())
    }

    pub fn handle_timer(&mut self, context: &mut Context, mirror: &Mirror) {
        if self.batch_deadline.is_some_and(|deadline| deadline <= context.now) {
            self.send_longest_queues(context, mirror, self.push_count);
        }
    }

    fn send_longest_queues(&mut self, context: &mut Context, mirror: &Mirror, link_count: usize) {
        self.batch_deadline = None;
        let mut queues =
            Vec::from_iter(self.queues.iter().map(|(id, it)| (Reverse(it.len()), *id)));
        queues.sort_unstable();
        for (_, connection) in queues.into_iter().take(link_count) {
            for message in self.take_messages(mirror, connection) {
                context.peers.send(connection, message);
            }
        }
    }

    /// Sends the pending transactions, which clients may have submitted while the node had no link.
    pub fn send_pending(context: &mut Context, mirror: &mut Mirror, connection: ConnectionId) {
        let pending = mirror.mempool.collect_pending_transactions(MAX_INITIAL_TRANSACTIONS);
        for message in create_messages(mirror, &pending) {
            context.peers.send(connection, message);
        }
    }

    pub fn rebroadcast_stale(&mut self, context: &mut Context, mirror: &mut Mirror) {
        if context.now < self.rebroadcast_at {
            return;
        }
        self.rebroadcast_at = context.now + REBROADCAST_INTERVAL;
        let stale = mirror.mempool.collect_stale_transactions(MAX_REBROADCAST_TRANSACTIONS);
        if !stale.is_empty()
            && let Some(connection) = context.peers.choose_peer(&mut self.rng, Peer::carries_blocks)
        {
            for message in create_messages(mirror, &stale) {
                context.peers.send(connection, message);
            }
        }
    }
}

fn create_messages(mirror: &Mirror, transactions: &[Transaction]) -> Vec<DagMessage> {
    let is_pushed = mirror.transaction_rate.allows_push(transactions.len());
    let create_message = |batch: &[Transaction]| match is_pushed {
        true => DagMessage::Transactions(batch.to_vec()),
        false => DagMessage::TransactionIds(batch.iter().map(Transaction::get_short_id).collect()),
    };
    transactions.chunks(MAX_MESSAGE_TRANSACTIONS).map(create_message).collect()
}
