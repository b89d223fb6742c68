//! Sends batches, or at a high rate references to them, to the relay peers (rule S3).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use pawl_chain::batch::{BatchId, BatchReference, MAX_BATCH_LENGTH};
use pawl_peers::{ConnectionId, Peer};
use rand_chacha::ChaCha8Rng;

use super::store::BatchStore;
use crate::{Context, DagConfig, DagMessage, MAX_MESSAGE_BATCHES, MAX_MESSAGE_PAIRINGS, Mirror};

/// Upper bound on the pending transactions that are offered to a link at one time.
pub(crate) const MAX_PENDING_ANNOUNCEMENTS: usize = 1 << 16;
/// Transactions that stay pending are announced to one peer this often.
const REBROADCAST_INTERVAL: Duration = Duration::from_secs(3);
/// Up to this many transactions of this node's clients are sent whole at any rate, since no peer has them. More
/// would take a large part of a slow link, outside its window.
const MAX_FIRST_HOP_TRANSACTIONS: usize = 8;
/// That excludes a peer that has missed its `Status`.
const MAX_SILENCE: Duration = Duration::from_millis(2500);

/// What decides about a push, and the batches to push.
type RelayView<'a> = (&'a Mirror, &'a BatchStore);

/// Batches that wait for the timer or for another message to share a frame with.
#[derive(Default)]
struct LinkQueue {
    own_batches: Vec<BatchReference>,
    relayed_batches: Vec<BatchReference>,
    /// The transactions of both.
    transaction_count: usize,
    /// Those that the peer has sent or announced since the lists were last filtered.
    known_ids: HashSet<BatchId>,
    /// Whether the timer may send the queue. Otherwise it only repairs what the members omit.
    is_pushed: bool,
}

fn count_transactions(references: &[BatchReference]) -> usize {
    references.iter().map(|it| usize::from(it.length)).sum()
}

impl LinkQueue {
    fn remove_known_batches(&mut self) {
        if !self.known_ids.is_empty() {
            self.own_batches.retain(|it| !self.known_ids.contains(&it.id));
            self.relayed_batches.retain(|it| !self.known_ids.contains(&it.id));
            self.transaction_count =
                count_transactions(&self.own_batches) + count_transactions(&self.relayed_batches);
            self.known_ids.clear();
        }
    }

    /// `pushed_until` is the time up to which earlier pushes have used the link's rate.
    fn into_messages(
        mut self,
        now: Duration,
        (mirror, store): RelayView,
        pushed_until: &mut Duration,
    ) -> Vec<DagMessage> {
        self.remove_known_batches();
        let Self { own_batches: mut references, relayed_batches, transaction_count, .. } = self;
        let (own_batch_count, own_count) = (references.len(), count_transactions(&references));
        references.extend(relayed_batches);
        let mut reserve_push = |count: usize| {
            let end = now.max(*pushed_until) + mirror.transaction_rate.compute_push_time(count);
            (end <= now + Duration::from_secs(1)).then(|| *pushed_until = end).is_some()
        };
        let pushed_count = if !mirror.transaction_rate.is_high() && reserve_push(transaction_count)
        {
            references.len()
        } else if own_count <= MAX_FIRST_HOP_TRANSACTIONS && reserve_push(own_count) {
            own_batch_count
        } else {
            0
        };
        create_messages(store, references.split_at(pushed_count))
    }
}

pub(crate) struct BatchRelay {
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
}

impl BatchRelay {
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
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.batch_deadline
    }

    /// The first hop does not wait: until then only this node has the transaction. Under load it does,
    /// because a frame for each transaction would rule out batch verification.
    pub fn queue_own_batches(
        &mut self,
        context: &mut Context,
        view: RelayView,
        references: &[BatchReference],
    ) {
        self.queue_batches(context, view, references, None);
        if !references.is_empty() && context.now >= self.first_hop_at {
            self.first_hop_at = context.now + self.batch_delay;
            self.send_longest_queues(context, view, usize::MAX);
        }
    }

    /// Queues `references` on every relay link but `source`. The batch timer pushes those from a trusted
    /// `source` only to subscribers, like blocks. A queue with the transactions of a full batch is sent at once.
    pub fn queue_batches(
        &mut self,
        context: &mut Context,
        view: RelayView,
        references: &[BatchReference],
        source: Option<ConnectionId>,
    ) {
        if references.is_empty() {
            return;
        }
        self.queued_at = context.now;
        // At a high rate every link shares the load, and frames are full anyway.
        let is_flooded = view.0.transaction_rate.is_high()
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
            match source.is_none() && context.now < received_at + MAX_SILENCE {
                true => queue.own_batches.extend_from_slice(references),
                false => queue.relayed_batches.extend_from_slice(references),
            }
            queue.transaction_count += count_transactions(references);
            if queue.transaction_count >= MAX_BATCH_LENGTH {
                self.send_queue(context, view, connection);
            }
        }
    }

    /// Drops from a link's queue the batches that its peer has just sent or announced.
    pub fn unqueue_batches(
        &mut self,
        connection: ConnectionId,
        ids: impl Iterator<Item = BatchId>,
    ) {
        if let Some(queue) = self.queues.get_mut(&connection) {
            queue.known_ids.extend(ids);
            if queue.known_ids.len() >= queue.own_batches.len() + queue.relayed_batches.len() {
                queue.remove_known_batches();
            }
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
        self.push_times.remove(&connection);
    }

    /// Empties the queue of `connection`.
    pub fn take_messages(&mut self, view: RelayView, connection: ConnectionId) -> Vec<DagMessage> {
        let Some(queue) = self.queues.remove(&connection) else { return Vec::new() };
        queue.into_messages(self.queued_at, view, self.push_times.entry(connection).or_default())
    }

    pub fn handle_timer(&mut self, context: &mut Context, view: RelayView) {
        if self.batch_deadline.is_some_and(|deadline| deadline <= context.now) {
            self.send_longest_queues(context, view, self.push_count);
        }
    }

    fn send_longest_queues(&mut self, context: &mut Context, view: RelayView, link_count: usize) {
        self.batch_deadline = None;
        let queues = self.queues.iter().filter(|(_, queue)| queue.is_pushed);
        let mut queues =
            Vec::from_iter(queues.map(|(id, it)| (Reverse(it.transaction_count), *id)));
        queues.sort_unstable();
        for (_, connection) in queues.into_iter().take(link_count) {
            self.send_queue(context, view, connection);
        }
    }

    fn send_queue(&mut self, context: &mut Context, view: RelayView, connection: ConnectionId) {
        for message in self.take_messages(view, connection) {
            context.peers.send(connection, message);
        }
    }

    /// Returns whether it is time to offer the stale transactions to a link.
    pub fn poll_rebroadcast(&mut self, now: Duration) -> bool {
        let is_due = now >= self.rebroadcast_at;
        if is_due {
            self.rebroadcast_at = now + REBROADCAST_INTERVAL;
        }
        is_due
    }

    pub fn choose_link(&mut self, context: &Context) -> Option<ConnectionId> {
        context.peers.choose_peer(&mut self.rng, Peer::carries_blocks)
    }
}

/// Sends `references` on one link at once.
pub(super) fn send_batches(
    context: &mut Context,
    (mirror, store): RelayView,
    (connection, may_push): (ConnectionId, bool),
    references: &[BatchReference],
) {
    let is_pushed = may_push && mirror.transaction_rate.allows_push(count_transactions(references));
    for message in
        create_messages(store, references.split_at(if is_pushed { references.len() } else { 0 }))
    {
        context.peers.send(connection, message);
    }
}

fn create_messages(
    store: &BatchStore,
    (pushed, announced): (&[BatchReference], &[BatchReference]),
) -> Vec<DagMessage> {
    let mut batches = pushed.iter().filter_map(|it| store.find_batch(it.id)).peekable();
    let mut messages = Vec::new();
    while batches.peek().is_some() {
        let (mut encodings, mut transaction_count, mut pairing_count) = (Vec::new(), 0, 0);
        while let Some(batch) = batches.next_if(|it| {
            transaction_count + it.get_transactions().len() <= MAX_BATCH_LENGTH
                && pairing_count < MAX_MESSAGE_PAIRINGS
        }) {
            encodings.push(batch.get_encoding().clone());
            transaction_count += batch.get_transactions().len();
            pairing_count += usize::from(batch.needs_pairing());
        }
        messages.push(DagMessage::Batches(encodings));
    }
    messages.extend(
        announced.chunks(MAX_MESSAGE_BATCHES).map(|it| DagMessage::BatchReferences(it.to_vec())),
    );
    messages
}
