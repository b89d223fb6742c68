//! Verifies the batches of peers, and offers them to the mempool in order of arrival (rule S3).

use std::{sync::Arc, time::Duration};

use pawl_chain::{
    Transaction, TransactionError,
    batch::{BatchId, BatchReference, EncodedTransactions, MAX_BATCH_LENGTH, TransactionBatch},
    mempool::NEW_TRANSFER_COST,
    verifier::PAIRING_TRANSACTION_COST,
};
use pawl_gadget::{Priority, Verification};
use pawl_peers::{ConnectionId, Quota};

use super::{Gossip, Recipients};
use crate::{
    Context, MAX_MESSAGE_PAIRINGS, Mirror,
    fetch::Need,
    jobs::{LinkJobs, LinkVerdict},
    message::TRANSACTION_COST,
    peer_error::PeerError,
};

/// While this many groups are queued, pushed batches wait in the inbox. Requests have as many again.
const MAX_QUEUED_GROUPS: usize = 16;
/// No link that owes a response is asked for more gossip while this many transactions wait for their admission.
const MAX_QUEUED_TRANSACTIONS: usize = 40 << 10;
/// Beyond this many, the batches of untrusted links are dropped, and their blocks are fetched whole.
const MAX_UNTRUSTED_QUEUED_TRANSACTIONS: usize = 4 * MAX_QUEUED_TRANSACTIONS;
/// Signatures that fail together are verified again one by one, which takes 4.4 times as long in all.
const FORGED_COST_FACTOR: u32 = 5;
/// A batch is relayed as it is if the mempool has added one in this many of its transactions. Otherwise those form a
/// new batch, so no peer can make the network carry much that it does not admit.
const MAX_RELAY_OVERHEAD: usize = 4;

/// Batches of one link that are verified and admitted together.
pub(super) struct Group {
    id: u64,
    source: ConnectionId,
    transaction_count: usize,
    /// What the link is charged if none of its transactions is new.
    cost: Duration,
    /// The valid batches, after the verdict.
    batches: Option<Vec<Arc<TransactionBatch>>>,
    queued_at: Duration,
}

pub(crate) struct VerifiedBatches {
    group_id: u64,
    results: Vec<(BatchId, Result<Arc<TransactionBatch>, TransactionError>)>,
}

impl Gossip {
    fn has_room(&self, connection: ConnectionId, max_group_count: usize) -> bool {
        self.groups.len() < max_group_count && self.groups.iter().all(|it| it.source != connection)
    }

    /// Returns whether batches that `connection` has pushed may leave the inbox.
    pub fn accepts_push(&self, connection: ConnectionId) -> bool {
        self.has_room(connection, MAX_QUEUED_GROUPS)
    }

    /// Returns whether `connection` may be asked for gossip although the queue is full.
    pub fn has_reserved_room(&self, connection: ConnectionId) -> bool {
        self.has_room(connection, 2 * MAX_QUEUED_GROUPS)
    }

    /// Returns whether the queue is full with `extra_count` further transactions.
    pub fn is_queue_full(&self, mirror: &Mirror, extra_count: usize) -> bool {
        self.queued_count + extra_count
            >= mirror.load.compute_request_limit().min(MAX_QUEUED_TRANSACTIONS)
    }

    /// Returns the number of peers' transactions that wait for their verification or admission.
    pub fn count_queued_transactions(&self) -> usize {
        self.queued_count
    }

    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.groups.front().map(|group| group.queued_at)
    }

    fn queue_group(
        &mut self,
        now: Duration,
        source: ConnectionId,
        transaction_count: usize,
        cost: Duration,
    ) -> &mut Group {
        (self.group_count, self.queued_count) =
            (self.group_count + 1, self.queued_count + transaction_count);
        self.groups.push_back(Group {
            id: self.group_count,
            source,
            transaction_count,
            cost,
            batches: None,
            queued_at: now,
        });
        self.groups.back_mut().expect("it was just pushed")
    }

    /// Records that `source` holds the batches `references`.
    pub fn record_holder(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        source: ConnectionId,
        references: &[BatchReference],
    ) {
        self.relay.unqueue_batches(source, references.iter().map(|it| it.id));
        let (mut batches, mut count) = (Vec::new(), 0);
        for reference in references {
            if self.is_queue_full(mirror, count) {
                break;
            } else if let Some(batch) = self.batches.take_readmission(now, reference.id) {
                count += batch.get_transactions().len();
                batches.push(batch);
            }
        }
        if count > 0 {
            self.queue_group(now, source, count, TRANSACTION_COST * count as u32).batches =
                Some(batches);
        }
    }

    /// Starts to verify those of `batches` that are missing for `need`.
    pub fn receive_batches(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        (source, need): (ConnectionId, Need),
        batches: Vec<(BatchReference, EncodedTransactions)>,
    ) {
        let pairing_flags = Vec::from_iter(batches.iter().map(|it| it.1.needs_pairing()));
        let pairing_count = pairing_flags.iter().filter(|it| **it).count();
        if pairing_count > MAX_MESSAGE_PAIRINGS {
            return PeerError::PairingCount(pairing_count).close_link(context, source);
        }
        let is_trusted = context.peers.is_trusted(source);
        if !is_trusted && self.queued_count > MAX_UNTRUSTED_QUEUED_TRANSACTIONS {
            return;
        }
        self.record_holder(
            context.now,
            mirror,
            source,
            &Vec::from_iter(batches.iter().map(|it| it.0)),
        );
        // Any link can name junk in a layout, so one without trust overtakes gossip only once it has delivered a block.
        let has_delivered =
            context.peers.get(source).is_some_and(|peer| peer.block_delivered_at.is_some());
        let priority = if (is_trusted || has_delivered) && need != Need::Gossip {
            Priority::Chain
        } else {
            Priority::Admission
        };
        let mut batches = batches.into_iter().zip(pairing_flags).peekable();
        while batches.peek().is_some() {
            let (mut selected, mut count, mut cost) = (Vec::new(), 0, Duration::ZERO);
            while let Some(((reference, encoding), needs_pairing)) = batches
                .next_if(|((_, it), _)| count == 0 || count + it.get_length() <= MAX_BATCH_LENGTH)
            {
                if self.batches.is_missing(reference.id, need) {
                    self.batches.start_verification(reference.id);
                    count += encoding.get_length().max(1);
                    cost += if needs_pairing {
                        PAIRING_TRANSACTION_COST
                    } else {
                        NEW_TRANSFER_COST * encoding.get_length() as u32
                    };
                    selected.push((reference.id, encoding));
                }
            }
            if count > 0 {
                let (group_id, verifier) = (
                    self.queue_group(context.now, source, count, cost).id,
                    mirror.verifier.clone(),
                );
                let verify_group = move || {
                    LinkVerdict::Verified(VerifiedBatches {
                        group_id,
                        results: verifier.verify_batches(selected),
                    })
                };
                context.start_verification(Verification::new(priority, cost, verify_group));
            }
        }
    }

    /// Blocks can use the valid batches at once.
    pub fn handle_verdict(
        &mut self,
        context: &mut Context,
        VerifiedBatches { group_id, results }: VerifiedBatches,
    ) {
        let group = self
            .groups
            .iter_mut()
            .find(|it| it.id == group_id)
            .expect("a group waits for its verdict");
        let (batches, mut first_error) = (group.batches.insert(Vec::new()), None);
        for (id, result) in results {
            match result {
                Ok(batch) => {
                    self.batches.insert_batch(context.now, &batch);
                    batches.push(batch);
                }
                Err(error) => {
                    self.batches.remove_invalid(id);
                    first_error.get_or_insert(error);
                }
            }
        }
        if let Some(error) = first_error {
            PeerError::Transaction(error).close_link(context, group.source);
            group.cost *= FORGED_COST_FACTOR;
        }
    }

    /// Returns the transactions of the oldest group if it is verified. [`Self::finish_admission`] removes it.
    pub fn peek_admission(&self) -> Option<impl Iterator<Item = &Transaction>> {
        Some(
            self.groups
                .front()?
                .batches
                .as_ref()?
                .iter()
                .flat_map(|batch| batch.get_transactions()),
        )
    }

    /// Charges the link of the oldest group, and relays what is new. `added_flags` says for each transaction of
    /// [`Self::peek_admission`] whether the mempool has added it.
    pub fn finish_admission(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        jobs: &mut LinkJobs,
        mut added_flags: &[bool],
    ) {
        let Group { source, transaction_count, cost, batches, .. } =
            self.groups.pop_front().expect("a group was offered");
        self.queued_count -= transaction_count;
        // Rule S9. New transactions are free while this node has the capacity for them.
        let count_added = |flags: &[bool]| flags.iter().filter(|it| **it).count();
        let free_count = if mirror.load.is_saturated() { 0 } else { count_added(added_flags) };
        let cost = cost.saturating_sub(NEW_TRANSFER_COST * free_count as u32);
        context.peers.charge_quota(context.now, source, Quota::Transactions, cost);
        let (mut references, mut remainder) = (Vec::new(), Vec::new());
        for batch in batches.into_iter().flatten() {
            let flags =
                added_flags.split_off(..batch.get_transactions().len()).expect("each has a flag");
            if !flags.contains(&false) {
                self.batches.postpone_readmission(context.now, batch.get_reference().id);
            }
            match count_added(flags) {
                0 => {}
                count if MAX_RELAY_OVERHEAD * count >= flags.len() => {
                    references.push(batch.get_reference())
                }
                _ => remainder.extend(
                    batch
                        .get_transactions()
                        .iter()
                        .zip(flags)
                        .filter(|it| *it.1)
                        .map(|it| it.0.clone()),
                ),
            }
        }
        self.relay.queue_batches(context, (mirror, &self.batches), &references, Some(source));
        Self::start_packing(context, jobs, remainder, Recipients::RelayLinks { source });
    }
}
