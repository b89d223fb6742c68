//! Decides the answer to each `pawl_sendTransaction` (rule O1).

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_finality::receipt_tables::load_position;
use pawl_gadget::SyncTicket;
use pawl_store::StoreResult;

use super::{
    decoded::DecodedTransaction,
    mempool::MempoolCache,
    outbox::{CopyKind, Origin, Outbox},
};
use crate::{Context, RawTransaction, mirror::Mirror};

/// Bounds the transactions that wait for the enforcing node. Each counts with [`SUBMISSION_BYTES`].
const MAX_WAITING_BYTES: usize = 16 << 20;
const SUBMISSION_BYTES: usize = 4 << 10;
const MAX_BATCH_COUNT: usize = 16;
/// A transaction is not passed to the node after this time.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(8);
/// The time before an attempt whose answer may be outdated is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The answer to a client. Only [`Self::Failed`] rules out that the transaction is mined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionResult {
    /// The transaction with this hash is final, or durable in the outbox.
    Acknowledged(Hash),
    Undecodable,
    /// The transaction with this hash is final, and conflicts with it or with an ancestor.
    Failed(Hash),
    /// The enforcing node has refused it for this reason.
    Refused(String),
    /// The outbox or the queue for the node is full.
    Overloaded,
    /// The enforcing node is disconnected or catching up, and has not received it.
    NodeUnavailable,
    /// The answer to a request to forget a transaction, once the outbox durably lacks it.
    Forgotten,
    /// It is not acknowledged, but the node may have it.
    Unknown(&'static str),
}

struct Submission {
    id: u64,
    hash: Hash,
    transaction: RawTransaction,
    deadline: Duration,
    /// `None` before the first attempt.
    retry_at: Option<Duration>,
}

/// What a decision reads and changes.
pub(super) struct Admission<'a> {
    pub context: &'a mut Context,
    pub mirror: &'a Mirror,
    pub outbox: &'a mut Outbox,
    pub mempool: &'a MempoolCache,
}

impl Admission<'_> {
    /// Returns the answer if it does not depend on the node.
    fn decide_locally(&mut self, submission: &Submission) -> StoreResult<Option<SubmissionResult>> {
        let Submission { hash, transaction, .. } = submission;
        if self.outbox.is_acknowledged(hash) || load_position(&*self.mirror.store, hash)?.is_some()
        {
            return Ok(Some(SubmissionResult::Acknowledged(*hash)));
        }
        if let Some(conflict) = self.outbox.load_conflict(hash)? {
            return Ok(Some(SubmissionResult::Failed(conflict)));
        }
        if !self.outbox.has_capacity(Origin::Acknowledged) {
            return Ok(Some(SubmissionResult::Overloaded));
        }
        if self.mirror.find_mining_block(hash)?.is_none() {
            return Ok(None);
        }
        // No node checks the client's copy of a mined transaction. If its block is displaced, the block's
        // copy replaces the stripped one, but a block has no copy of an MWEB part.
        let (kind, copy) = match (self.mempool.get_copy(hash), transaction.decode_parts()) {
            (Some(copy), _) => (CopyKind::Verified, copy.clone()),
            (None, Some((mut body, None))) => {
                body.input.iter_mut().for_each(|input| input.witness.clear());
                (CopyKind::Unverified, RawTransaction::encode(&body))
            }
            _ => {
                let reason = "it is mined, but this node has no verified copy of its MWEB part";
                return Ok(Some(SubmissionResult::Unknown(reason)));
            }
        };
        self.outbox.add_transaction((Origin::Acknowledged, u64::MAX), kind, copy)?;
        Ok(Some(SubmissionResult::Acknowledged(*hash)))
    }
}

#[derive(Default)]
pub(crate) struct Submissions {
    waiting: VecDeque<Submission>,
    /// Those of the outstanding request.
    sent: Vec<Submission>,
    /// Each is released once its ticket is durable.
    completions: VecDeque<(SyncTicket, u64, SubmissionResult)>,
}

impl Submissions {
    pub fn poll_completion(&mut self, ticket: SyncTicket) -> Option<(u64, SubmissionResult)> {
        let (_, id, result) =
            self.completions.pop_front_if(|(required, ..)| *required <= ticket)?;
        Some((id, result))
    }

    pub fn complete_submission(
        &mut self,
        context: &mut Context,
        id: u64,
        result: SubmissionResult,
    ) {
        let ticket = match result {
            SubmissionResult::Acknowledged(_)
            | SubmissionResult::Failed(_)
            | SubmissionResult::Forgotten => context.persistence.request_sync(),
            _ => SyncTicket::default(),
        };
        self.completions.push_back((ticket, id, result));
    }

    pub(super) fn add_submission(
        &mut self,
        admission: &mut Admission,
        id: u64,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        let Some(DecodedTransaction { hash, .. }) = DecodedTransaction::decode(&transaction) else {
            self.complete_submission(admission.context, id, SubmissionResult::Undecodable);
            return Ok(());
        };
        let deadline = admission.context.now + SUBMISSION_TIMEOUT;
        let submission = Submission { id, hash, transaction, deadline, retry_at: None };
        let sizes = self.waiting.iter().map(|it| SUBMISSION_BYTES + it.transaction.0.len());
        let is_full = sizes.sum::<usize>() >= MAX_WAITING_BYTES;
        let result = admission.decide_locally(&submission)?;
        match result.or(is_full.then_some(SubmissionResult::Overloaded)) {
            Some(result) => self.complete_submission(admission.context, id, result),
            None => self.waiting.push_back(submission),
        }
        Ok(())
    }

    /// Returns when a waiting transaction may be passed to the node again, if that is after `now`.
    pub(super) fn get_retry_time(&self, now: Duration) -> Option<Duration> {
        self.waiting.back()?.retry_at.filter(|time| *time > now)
    }

    /// The node may have executed the outstanding request of the session that has ended.
    pub(super) fn reset_session(&mut self) {
        for submission in self.sent.drain(..).rev() {
            self.waiting.push_front(submission);
        }
    }

    /// Answers the transactions that can no longer wait for the node.
    pub(super) fn remove_expired(&mut self, context: &mut Context, is_connected: bool) {
        let now = context.now;
        while let Some(it) = self.waiting.pop_front_if(|it| !is_connected || now >= it.deadline) {
            let result = match it.retry_at {
                Some(_) => {
                    SubmissionResult::Unknown("the enforcing node has given no valid answer")
                }
                None => SubmissionResult::NodeUnavailable,
            };
            self.complete_submission(context, it.id, result);
        }
    }

    /// Returns the transactions of the next request, in the order of their arrival.
    pub(super) fn take_batch(&mut self, now: Duration) -> Vec<RawTransaction> {
        while self.sent.len() < MAX_BATCH_COUNT
            && let Some(submission) = self.waiting.pop_front_if(|it| it.retry_at <= Some(now))
        {
            self.sent.push(Submission { retry_at: Some(now + RETRY_DELAY), ..submission });
        }
        self.sent.iter().map(|submission| submission.transaction.clone()).collect()
    }

    /// Answers the batch, of which the outbox has the accepted transactions. A refusal counts only if the
    /// node was on the pivot tip, since the transaction may be in a block that the mirror lacks.
    pub(super) fn handle_refusals(
        &mut self,
        admission: &mut Admission,
        refusals: Vec<Option<String>>,
        is_on_pivot_tip: bool,
    ) -> StoreResult<()> {
        for (submission, refusal) in mem::take(&mut self.sent).into_iter().zip(refusals) {
            let refusal = refusal.filter(|_| is_on_pivot_tip).map(SubmissionResult::Refused);
            match admission.decide_locally(&submission)?.or(refusal) {
                Some(result) => self.complete_submission(admission.context, submission.id, result),
                None => self.waiting.push_back(submission),
            }
        }
        Ok(())
    }
}
