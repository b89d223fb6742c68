//! Moves transactions between peers and nodes. Only what the enforcing node accepts is passed on (rule B16).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use indexmap::IndexMap;
use pawl_certificate::Hash;
use pawl_gadget::{count_bytes, estimate_response_cost};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use super::{
    mempool::append_hashes,
    outbound::OutboundQueues,
    outbox::Outbox,
    queue::{Queued, TransactionQueue},
    recent_set::RecentSet,
};
use crate::{
    BitcoinMessage, Context, NodeRole, RawTransaction, Source, links::MAX_REQUESTED_TRANSACTIONS,
};

pub(super) const BORDER: Source = Source::Node(NodeRole::Border);
/// The estimated time in which the node checks one transaction, and each of its bytes.
const VALIDATION_COST: Duration = Duration::from_micros(100);
const VALIDATION_BYTE_COST: Duration = Duration::from_nanos(400);

/// Why transactions are read from the enforcing node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum ReadPurpose {
    /// They are new.
    Relay,
    /// They precede the session, so the peers are expected to have them.
    Cache,
    /// A peer or the border node lacks them.
    Repair(Source),
}

#[derive(Default)]
pub(crate) struct TransactionRelay {
    pub(super) batch_delay: Duration,
    /// The digests of what has been relayed lately.
    relayed: RecentSet,
    /// What has yet to be read from the enforcing node, in the order of the purposes' turns.
    reads: IndexMap<ReadPurpose, VecDeque<Hash>>,
    /// What waits for the enforcing node, in the order of the sources' turns.
    inbound: IndexMap<Source, TransactionQueue>,
    /// Until this time, transactions from peers wait to share a request.
    validate_at: Option<Duration>,
    /// The digests of the outstanding batch, with the sources that have them.
    holders: BTreeMap<Hash, BTreeSet<Source>>,
    pub(super) for_border: TransactionQueue,
    pub for_peers: OutboundQueues,
}

/// Sends the answer to a request, and charges the link for it.
pub(super) fn send_reply(context: &mut Context, connection: ConnectionId, message: BitcoinMessage) {
    let cost = estimate_response_cost(count_bytes(&message));
    context.peers.charge_quota(context.now, connection, Quota::Requests, cost);
    context.peers.send(connection, message);
}

impl TransactionRelay {
    /// A batch that is due waits up to a quarter of its delay for another input, which saves a wakeup.
    pub(super) fn get_deadline(&self) -> Option<Duration> {
        self.get_batch_time().map(|time| time + self.batch_delay / 4)
    }

    /// Returns from when the waiting transactions may go to the enforcing node.
    pub fn get_batch_time(&self) -> Option<Duration> {
        self.validate_at.filter(|_| !self.inbound.is_empty())
    }

    pub(super) fn advance_clock(&mut self, now: Duration) {
        self.relayed.remove_expired(now);
        self.validate_at.take_if(|time| *time <= now);
    }

    /// The enforcing node may have lost its mempool.
    pub(super) fn reset_session(&mut self) {
        (self.relayed, self.reads, self.holders) = Default::default();
    }

    pub fn remove_source(&mut self, source: Source) {
        self.inbound.shift_remove(&source);
        self.reads.shift_remove(&ReadPurpose::Repair(source));
        match source {
            Source::Peer(connection) => self.for_peers.remove_queue(connection),
            _ => self.for_border = TransactionQueue::default(),
        }
    }

    /// Returns whether further transactions of `source` can be fetched without overflowing its queue.
    pub(super) fn has_room(&self, source: Source) -> bool {
        self.inbound.get(&source).is_none_or(|queue| !queue.has_full_batch())
    }

    pub(super) fn has_reads(&self, purpose: ReadPurpose) -> bool {
        self.reads.contains_key(&purpose)
    }

    pub(super) fn queue_reads(&mut self, purpose: ReadPurpose, hashes: Vec<Hash>) {
        if !hashes.is_empty() {
            append_hashes(self.reads.entry(purpose).or_default(), hashes);
        }
    }

    /// Returns the next hashes to read. `is_needed` selects among them.
    pub(super) fn take_reads(
        &mut self,
        is_needed: impl Fn(ReadPurpose, &Hash) -> bool,
    ) -> Option<(ReadPurpose, Vec<Hash>)> {
        let is_blocked =
            |it: &_| *it == ReadPurpose::Repair(BORDER) && self.for_border.has_full_batch();
        while let Some(index) = self.reads.keys().position(|it| !is_blocked(it)) {
            let (purpose, mut queue) = self.reads.shift_remove_index(index)?;
            let hashes =
                std::iter::from_fn(|| queue.pop_front()).filter(|it| is_needed(purpose, it));
            let hashes = Vec::from_iter(hashes.take(MAX_REQUESTED_TRANSACTIONS));
            self.reads.extend((!queue.is_empty()).then_some((purpose, queue)));
            if !hashes.is_empty() {
                return Some((purpose, hashes));
            }
        }
        None
    }

    /// Queues `transactions` for the enforcing node, up to the capacity for `source`.
    pub(super) fn add_transactions(&mut self, source: Source, transactions: Vec<RawTransaction>) {
        let mut relayed_digests = BTreeSet::new();
        for transaction in transactions.into_iter().map(Queued::new) {
            if let Some(holders) = self.holders.get_mut(&transaction.digest) {
                holders.insert(source);
            } else if self.relayed.contains(&transaction.digest) {
                relayed_digests.insert(transaction.digest);
            } else {
                self.inbound.entry(source).or_default().push(transaction);
            }
        }
        if let Source::Peer(connection) = source {
            self.for_peers.remove_transactions(connection, &relayed_digests);
        }
    }

    /// Passes on `transactions`, which are in the enforcing node's mempool, to all but their holders.
    /// Only with `is_repeat` does that include those that have been relayed lately.
    pub(super) fn relay_transactions(
        &mut self,
        context: &mut Context,
        transactions: impl IntoIterator<Item = RawTransaction>,
        is_repeat: bool,
    ) {
        let mut entries = Vec::new();
        for transaction in transactions.into_iter().map(Queued::new) {
            if is_repeat || !self.relayed.contains(&transaction.digest) {
                self.relayed.insert(context.now, &transaction.digest);
                let holders = self.holders.remove(&transaction.digest).unwrap_or_default();
                if !holders.contains(&BORDER) {
                    self.for_border.push(transaction.clone());
                }
                entries.push((transaction, holders));
            }
        }
        self.for_peers.queue_transactions(context, &entries);
    }

    /// Returns one batch for the enforcing node, unless it is too early. The sources take turns to fill it.
    pub(super) fn take_batch(
        &mut self,
        context: &mut Context,
        outbox: &Outbox,
    ) -> StoreResult<Vec<RawTransaction>> {
        self.holders.clear();
        let may_wait = |(source, queue): (&Source, &TransactionQueue)| {
            matches!(source, Source::Peer(_)) && !queue.has_full_batch()
        };
        if self.validate_at.is_some() && self.inbound.iter().all(may_wait) {
            return Ok(Vec::new());
        }
        let mut batch = TransactionQueue::default();
        while !batch.has_full_batch()
            && let Some((source, mut queue)) = self.inbound.shift_remove_index(0)
        {
            let mut cost = Duration::ZERO;
            for entry in queue.take_batch() {
                if self.relayed.contains(&entry.digest) {
                    continue;
                }
                let holders = self.holders.entry(entry.digest).or_default();
                let is_new = holders.insert(source);
                // The first holder pays, also for its own duplicates.
                if holders.len() == 1 {
                    cost +=
                        VALIDATION_COST + VALIDATION_BYTE_COST * entry.transaction.0.len() as u32;
                    let is_sent = is_new && !outbox.is_withheld(&entry.transaction)?;
                    batch.extend(is_sent.then_some(entry));
                }
            }
            self.inbound.extend((!queue.is_empty()).then_some((source, queue)));
            source.charge_quota(context, Quota::Transactions, cost);
        }
        if !batch.is_empty() {
            self.validate_at = self.inbound.is_empty().then(|| context.now + self.batch_delay);
        }
        Ok(batch.into_transactions())
    }
}
