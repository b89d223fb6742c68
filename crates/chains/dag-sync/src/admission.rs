//! Takes transactions from clients and from the signer into the mempool. Their signatures are verified
//! concurrently, and they are admitted in order of arrival.

use std::{collections::VecDeque, time::Duration};

use pawl_chain::{
    Transaction, TransactionBody, TransactionError,
    ledger::StateView,
    mempool::{Admission, Origin, VerifiedSubmission},
};
use pawl_gadget::{Priority, SyncTicket, Verification};
use pawl_store::StoreResult;

use crate::{
    Context, Mirror,
    client_limit::{Backlog, ClientLimit},
    links::Links,
};

/// Identifies one call of [`crate::DagBackend::submit_transactions`].
pub type SubmissionId = u64;
/// One result per submitted transaction.
pub type SubmissionResults = Vec<Result<(), TransactionError>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Client,
    /// This node's signer, which needs no result.
    Signer,
}

pub(crate) struct SubmissionVerdict(SubmissionId, VerifiedSubmission);

struct QueuedBatch {
    id: SubmissionId,
    source: Source,
    transactions: Vec<Transaction>,
    unverified_count: usize,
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
    /// Returns the number of transactions that wait for their verification or admission.
    pub fn count_queued_transactions(&self) -> usize {
        self.batches.iter().map(|it| it.unverified_count).sum()
    }

    /// Checks `transactions` against the latest state, and starts the verification of the new ones.
    /// `peer_count` transactions of peers wait for their admission.
    pub fn start_batch(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        source: Source,
        transactions: Vec<Transaction>,
        peer_count: usize,
    ) -> StoreResult<SubmissionId> {
        let Mirror { ledger, mempool, verifier, load, flow_control, checkpoint_capacity, .. } =
            mirror;
        let mut ready_count =
            mempool.count_ready_transactions() + self.count_queued_transactions() + peer_count;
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
        let submission =
            mempool.prepare_submission(ledger, &transactions, Origin::Client, check_load)?;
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
        links: &mut Links,
    ) -> StoreResult<usize> {
        let Some(QueuedBatch { id, source, transactions, verified: Some(verified), .. }) =
            self.batches.pop_front_if(|batch| batch.verified.is_some())
        else {
            return Ok(0);
        };
        let results = mirror.mempool.complete_submission(&mirror.ledger, verified)?;
        let needs_sync = results.iter().any(Result::is_ok);
        let added =
            transactions.iter().zip(&results).filter(|(_, it)| **it == Ok(Admission::Added));
        let added = Vec::from_iter(added.map(|(transaction, _)| transaction.clone()));
        let results = results.into_iter().map(|result| result.map(drop));
        links.relay_own(context, mirror, added);
        if source == Source::Client {
            let ticket =
                if needs_sync { context.persistence.request_sync() } else { SyncTicket::default() };
            self.unsynced_results.push_back((ticket, id, results.collect()));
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
