//! Takes transactions from clients and peers into the mempool. Their signatures are verified
//! concurrently, and they are admitted in order of arrival.

use std::{collections::VecDeque, mem, time::Duration};

use pawl_chain::{
    Transaction, TransactionError,
    mempool::{
        Admission, AdmissionResult, ClientLoad, NEW_TRANSFER_COST, Origin, Submission,
        VerifiedSubmission,
    },
};
use pawl_gadget::{Priority, SyncTicket, Verification};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use crate::{
    ChainState, Context, DagMessage, Mirror, peer_error::PeerError,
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

/// In the order in which a batch passes them.
enum Stage {
    Unchecked(Vec<Transaction>),
    Checking,
    Verifying,
    Verified(VerifiedSubmission),
    Admitting,
}

struct QueuedBatch {
    id: SubmissionId,
    source: Source,
    stage: Stage,
    short_ids: Vec<u64>,
    /// All transactions, until they are checked.
    unverified_count: usize,
    cost: Duration,
    queued_at: Duration,
}

/// How much admission one work takes.
#[derive(Clone, Copy)]
pub(crate) struct WorkLimits {
    pub max_admitted_batches: usize,
    /// It checks no further batch once it has this many transactions.
    pub max_checked_transactions: usize,
}

/// The steps of admission that need the ledger and the mempool.
#[derive(Default)]
pub(crate) struct AdmissionWork {
    verified: Vec<(VerifiedSubmission, usize)>,
    unchecked: Vec<(Source, Vec<Transaction>)>,
    now: Duration,
    backlog_limit: usize,
}

impl AdmissionWork {
    pub fn count_transactions(&self) -> usize {
        self.verified.iter().map(|it| it.1).chain(self.unchecked.iter().map(|it| it.1.len())).sum()
    }

    /// Admits the verified batches, and checks the others against the latest state.
    pub fn run_steps(
        mut self,
        state: &mut ChainState,
    ) -> StoreResult<(Vec<Vec<AdmissionResult>>, Vec<Submission>)> {
        let admit_batch = |(batch, _)| state.mempool.complete_submission(&state.ledger, batch);
        let admitted = self.verified.drain(..).map(admit_batch).collect::<StoreResult<_>>()?;
        let unchecked = mem::take(&mut self.unchecked).into_iter();
        let checked = unchecked.map(|(source, batch)| self.check_batch(state, source, &batch));
        Ok((admitted, checked.collect::<StoreResult<_>>()?))
    }

    fn check_batch(
        &self,
        ChainState { ledger, mempool, .. }: &mut ChainState,
        source: Source,
        transactions: &[Transaction],
    ) -> StoreResult<Submission> {
        let origin = if matches!(source, Source::Peer(_)) { Origin::Peer } else { Origin::Client };
        let load = ClientLoad { now: self.now, backlog_limit: self.backlog_limit };
        let load = (source == Source::Client).then_some(load);
        mempool.prepare_submission(ledger, transactions, origin, load)
    }
}

#[derive(Default)]
pub(crate) struct AdmissionQueue {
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

    pub fn push_batch(
        &mut self,
        now: Duration,
        source: Source,
        transactions: Vec<Transaction>,
    ) -> SubmissionId {
        let id = self.next_id;
        self.next_id += 1;
        self.batches.push_back(QueuedBatch {
            id,
            source,
            short_ids: transactions.iter().map(Transaction::get_short_id).collect(),
            unverified_count: transactions.len(),
            stage: Stage::Unchecked(transactions),
            cost: Duration::ZERO,
            queued_at: now,
        });
        id
    }

    /// Returns whether [`Self::take_work`] has a batch. They are checked and admitted in order.
    pub fn has_work(&self, max_admitted_batches: usize) -> bool {
        let first_stage =
            self.batches.front().filter(|_| max_admitted_batches > 0).map(|it| &it.stage);
        matches!(first_stage, Some(Stage::Verified(_)))
            || self.batches.back().is_some_and(|it| matches!(it.stage, Stage::Unchecked(_)))
    }

    /// The caller passes its results to [`Self::finish_batch`] and [`Self::start_verification`], in order,
    /// before the next call.
    pub fn take_work(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        WorkLimits { max_admitted_batches, max_checked_transactions }: WorkLimits,
    ) -> AdmissionWork {
        let Mirror { load, flow_control, checkpoint_capacity, .. } = mirror;
        let mut work = AdmissionWork {
            now,
            backlog_limit: load
                .compute_backlog_limit()
                .min(flow_control.compute_backlog_limit())
                .min(checkpoint_capacity.compute_backlog_limit()),
            ..AdmissionWork::default()
        };
        let mut unchecked_count = 0;
        for (index, batch) in self.batches.iter_mut().enumerate() {
            let length = batch.short_ids.len();
            batch.stage = match mem::replace(&mut batch.stage, Stage::Checking) {
                Stage::Verified(submission)
                    if index == work.verified.len() && index < max_admitted_batches =>
                {
                    work.verified.push((submission, length));
                    Stage::Admitting
                }
                Stage::Unchecked(transactions) if unchecked_count < max_checked_transactions => {
                    unchecked_count += length;
                    work.unchecked.push((batch.source, transactions));
                    Stage::Checking
                }
                stage => stage,
            };
        }
        work
    }

    /// Starts the verification of the new transactions of the oldest batch that was being checked.
    pub fn start_verification(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        submission: Submission,
    ) {
        let batch = self.batches.iter_mut().find(|it| matches!(it.stage, Stage::Checking));
        let batch = batch.expect("a batch stays queued while it is checked");
        (batch.cost, batch.unverified_count) =
            (submission.estimate_cost(), submission.count_unverified());
        let (id, verifier) = (batch.id, mirror.verifier.clone());
        batch.stage = if batch.unverified_count == 0 {
            Stage::Verified(submission.verify(&verifier))
        } else {
            let verify_batch = move || SubmissionVerdict(id, submission.verify(&verifier));
            let job = Verification::new(Priority::Admission, batch.cost, verify_batch);
            context.start_verification(job);
            Stage::Verifying
        };
    }

    pub fn handle_verdict(&mut self, SubmissionVerdict(id, verified): SubmissionVerdict) {
        let batch = self.batches.iter_mut().find(|batch| batch.id == id);
        batch.expect("a batch stays queued until its verdict").stage = Stage::Verified(verified);
    }

    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.batches.front().map(|batch| batch.queued_at)
    }

    /// Takes the `results` of the oldest batch's admission, and relays its new transactions.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        relay: &mut TransactionRelay,
        results: Vec<AdmissionResult>,
    ) {
        let batch = self.batches.pop_front_if(|batch| matches!(batch.stage, Stage::Admitting));
        let QueuedBatch { id, source, short_ids, cost, .. } =
            batch.expect("a batch stays queued while it is admitted");
        let needs_sync = results.iter().any(Result::is_ok);
        let added = short_ids.iter().zip(&results).filter(|(_, it)| **it == Ok(Admission::Added));
        let added = Vec::from_iter(added.map(|(short_id, _)| *short_id));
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
    }

    pub fn poll_results(
        &mut self,
        durable_ticket: SyncTicket,
    ) -> Option<(SubmissionId, SubmissionResults)> {
        let entry = self.unsynced_results.pop_front_if(|(ticket, ..)| *ticket <= durable_ticket);
        entry.map(|(_, id, results)| (id, results))
    }
}
