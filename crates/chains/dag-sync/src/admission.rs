//! Takes transactions from clients and peers into the mempool. Their signatures are verified
//! concurrently, and they are admitted in order of arrival.

use std::{collections::VecDeque, time::Duration};

use pawl_chain::{
    Transaction, TransactionBody, TransactionError,
    ledger::StateView,
    mempool::{Admission, NEW_TRANSFER_COST, Origin, VerifiedSubmission},
};
use pawl_gadget::{Priority, SyncTicket, Verification};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use crate::{
    Context, DagMessage, Mirror,
    client_limit::{Backlog, ClientLimit},
    peer_error::PeerError,
    transaction_relay::TransactionRelay,
};

/// While this many batches are queued, pushed transactions wait in the inbox. Each takes up to 20 ms
/// to verify, which bounds the wait of a block that names its transactions.
const MAX_QUEUED_BATCHES: usize = 16;
/// A batch that fails is verified again one by one, which takes 4.4 times as long in all.
const FORGED_BATCH_COST_FACTOR: u32 = 5;

/// Identifies one call of [`crate::DagBackend::submit_transactions`].
pub type SubmissionId = u64;
/// One result per submitted transaction.
pub type SubmissionResults = Vec<Result<(), TransactionError>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Client,
    /// This node's signer, which needs no result.
    Signer,
    Peer(ConnectionId),
}

pub(crate) struct SubmissionVerdict(SubmissionId, VerifiedSubmission);

struct QueuedBatch {
    id: SubmissionId,
    source: Source,
    transactions: Vec<Transaction>,
    unverified_count: usize,
    cost: Duration,
    verified: Option<VerifiedSubmission>,
    queued_at: Duration,
}

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    client_limit: ClientLimit,
    batches: VecDeque<QueuedBatch>,
    next_id: SubmissionId,
    /// Clients' results, which wait for a sync.
    unsynced_results: VecDeque<(SyncTicket, SubmissionId, SubmissionResults)>,
}

impl AdmissionQueue {
    fn has_room(&self, connection: ConnectionId, max_batch_count: usize) -> bool {
        self.batches.len() < max_batch_count
            && self.batches.iter().all(|it| it.source != Source::Peer(connection))
    }

    /// Returns whether `connection` may be asked for a batch. Pushed batches take only half of that room.
    pub fn can_request_batch(&self, connection: ConnectionId) -> bool {
        self.has_room(connection, 2 * MAX_QUEUED_BATCHES)
    }

    /// Returns the number of transactions that wait for their verification or admission.
    pub fn count_queued_transactions(&self) -> usize {
        self.batches.iter().map(|it| it.unverified_count).sum()
    }

    /// Returns whether `message` may leave the inbox.
    pub fn is_ready(&self, connection: ConnectionId, message: &DagMessage) -> bool {
        !matches!(message, DagMessage::Transactions(_))
            || self.has_room(connection, MAX_QUEUED_BATCHES)
    }

    /// Checks `transactions` against the latest state, and starts the verification of the new ones.
    pub fn start_batch(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        source: Source,
        transactions: Vec<Transaction>,
    ) -> StoreResult<SubmissionId> {
        let Mirror { ledger, mempool, verifier, load, flow_control, checkpoint_capacity, .. } =
            mirror;
        let origin = if matches!(source, Source::Peer(_)) { Origin::Peer } else { Origin::Client };
        let mut ready_count = mempool.count_ready_transactions() + self.count_queued_transactions();
        let blocked_count = flow_control.count_excess_blocked(
            mempool.count_pending_transactions() - mempool.count_ready_transactions(),
        );
        let limit = load
            .compute_backlog_limit()
            .min(flow_control.compute_backlog_limit())
            .min(checkpoint_capacity.compute_backlog_limit());
        if source == Source::Client {
            self.client_limit.record_submission(context.now, transactions.len());
        }
        let check_load = |body: &TransactionBody, is_blocked| {
            // Blocked transactions must not count against those that would unblock them.
            let backlog =
                Backlog { count: ready_count + if is_blocked { blocked_count } else { 0 }, limit };
            let mut result = Ok(());
            if source == Source::Client && !backlog.is_short() {
                let final_nonce = ledger.get_account(&body.sender, StateView::Final)?.nonce;
                let unfinalized_count = body.nonce.saturating_sub(final_nonce);
                result =
                    self.client_limit.check_transaction(context.now, backlog, unfinalized_count);
            }
            ready_count += usize::from(result.is_ok());
            Ok(result)
        };
        let submission = mempool.prepare_submission(ledger, &transactions, origin, check_load)?;
        let (id, cost, verifier) = (self.next_id, submission.estimate_cost(), verifier.clone());
        self.next_id += 1;
        let unverified_count = submission.count_unverified();
        let verified = if unverified_count == 0 {
            Some(submission.verify(&verifier))
        } else {
            let verify_batch = move || SubmissionVerdict(id, submission.verify(&verifier));
            context.start_verification(Verification::new(Priority::Admission, cost, verify_batch));
            None
        };
        self.batches.push_back(QueuedBatch {
            id,
            source,
            transactions,
            unverified_count,
            cost,
            verified,
            queued_at: context.now,
        });
        Ok(id)
    }

    pub fn handle_verdict(&mut self, SubmissionVerdict(id, verified): SubmissionVerdict) {
        let batch = self.batches.iter_mut().find(|batch| batch.id == id);
        batch.expect("a batch stays queued until its verdict").verified = Some(verified);
    }

    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.batches.front().map(|batch| batch.queued_at)
    }

    pub fn has_verified_batch(&self) -> bool {
        self.batches.front().is_some_and(|batch| batch.verified.is_some())
    }

    /// Admits the oldest batch if it is verified, and relays its new transactions. Returns its length.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        relay: &mut TransactionRelay,
    ) -> StoreResult<usize> {
        let Some(QueuedBatch { id, source, transactions, cost, verified: Some(verified), .. }) =
            self.batches.pop_front_if(|batch| batch.verified.is_some())
        else {
            return Ok(0);
        };
        let results = mirror.mempool.complete_submission(&mirror.ledger, verified)?;
        let needs_sync = results.iter().any(Result::is_ok);
        let added =
            transactions.iter().zip(&results).filter(|(_, it)| **it == Ok(Admission::Added));
        let added = Vec::from_iter(added.map(|(transaction, _)| transaction.get_short_id()));
        let results = results.into_iter().map(|result| result.map(drop));
        if let Source::Peer(connection) = source {
            // Rule S9. New transactions are free while this node has the capacity for them.
            let free_count = if mirror.load.is_saturated() { 0 } else { added.len() };
            let mut cost = cost.saturating_sub(NEW_TRANSFER_COST * free_count as u32);
            relay.queue_transactions(context, mirror, &added, Some(connection));
            let mut errors = results.filter_map(Result::err);
            if let Some(error) = errors.find(|error| matches!(error, TransactionError::Invalid(_)))
            {
                PeerError::Transaction(error).close_link(context, connection);
                cost *= FORGED_BATCH_COST_FACTOR;
            }
            context.peers.charge_quota(context.now, connection, Quota::Transactions, cost);
        } else {
            relay.queue_client_transactions(context, mirror, &added);
            if source == Source::Client {
                let ticket = if needs_sync {
                    context.persistence.request_sync()
                } else {
                    SyncTicket::default()
                };
                self.unsynced_results.push_back((ticket, id, results.collect()));
            }
        }
        Ok(transactions.len())
    }

    pub fn poll_results(
        &mut self,
        durable_ticket: SyncTicket,
    ) -> Option<(SubmissionId, SubmissionResults)> {
        let entry = self.unsynced_results.pop_front_if(|(ticket, ..)| *ticket <= durable_ticket);
        entry.map(|(_, id, results)| (id, results))
    }
}
