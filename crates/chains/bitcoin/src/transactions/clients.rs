//! Decides the answer to each `pawl_sendTransaction`, and submits the outbox's rows (rules O1 and O4).

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_gadget::SyncTicket;
use pawl_store::StoreResult;

use super::{
    TransactionState, TransactionStep, Transactions,
    conflicts::Outcome,
    decoded::DecodedTransaction,
    outbox::{CLIENT_TERMS, CopyKind, Origin, Outbox, is_mined},
};
use crate::{
    Context, Lane, NodeRequest, NodeResponse, NodeRole, RawTransaction, Refusal, mirror::Mirror,
};

const ROLE: NodeRole = NodeRole::Enforcing;
/// Bounds the transactions that wait for the enforcing node. Each counts with [`SUBMISSION_BYTES`].
const MAX_WAITING_BYTES: usize = 16 << 20;
const SUBMISSION_BYTES: usize = 4 << 10;
const MAX_BATCH_COUNT: usize = 16;
/// A transaction is not passed to the node after this time.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(8);
/// The time before an attempt whose answer may be outdated is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The answer to a client. Only [`Self::Failed`] rules out that the transaction is mined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionResult {
    /// The transaction with this hash is final, or durable in the outbox.
    Acknowledged(Hash),
    Undecodable,
    /// The transaction with this hash is final, and conflicts with it or with an ancestor.
    Failed(Hash),
    /// The enforcing node has refused it, or would, for this reason.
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
    is_sent: bool,
}

/// The clients' transactions and the due rows take turns on [`Lane::Outbox`].
#[derive(Default)]
pub(crate) struct Submissions {
    waiting: VecDeque<Submission>,
    pub(super) retry_at: Option<Duration>,
    /// The outstanding request has one of these, and was sent at the finalized `request_height`.
    sent: Vec<Submission>,
    sent_rows: Vec<Hash>,
    request_height: u64,
    is_row_next: bool,
    /// Each is released once its ticket is durable.
    results: VecDeque<(SyncTicket, u64, SubmissionResult)>,
}

impl Submissions {
    pub fn poll_completion(&mut self, ticket: SyncTicket) -> Option<(u64, SubmissionResult)> {
        let (_, id, result) = self.results.pop_front_if(|(required, ..)| *required <= ticket)?;
        Some((id, result))
    }

    pub fn add_result(&mut self, context: &mut Context, id: u64, result: SubmissionResult) {
        use SubmissionResult::*;
        let needs_sync = matches!(result, Acknowledged(_) | Failed(_) | Forgotten);
        let ticket = needs_sync.then(|| context.persistence.request_sync());
        self.results.push_back((ticket.unwrap_or_default(), id, result));
    }

    /// The node may or may not have executed the outstanding request of the session that has ended.
    pub(super) fn reset_session(&mut self, outbox: &mut Outbox) {
        self.waiting.extend(self.sent.drain(..));
        self.sent_rows.drain(..).for_each(|hash| outbox.make_due(hash));
    }

    fn take_client_batch(&mut self) -> Option<NodeRequest> {
        let count =
            if self.retry_at.is_some() { 0 } else { self.waiting.len().min(MAX_BATCH_COUNT) };
        self.sent.extend(self.waiting.drain(..count).map(|it| Submission { is_sent: true, ..it }));
        let batch = self.sent.iter().map(|submission| submission.transaction.clone());
        (count > 0).then(|| NodeRequest::AdmitTransactions(batch.collect()))
    }
}

/// Returns the answer once the outbox has `copy`. Anyone can extend an MWEB part with an input, and then spend
/// that, so another part does not deliver the client's.
fn acknowledge_copy(submission: &Submission, copy: &RawTransaction) -> SubmissionResult {
    let [own_part, stored_part] = [&submission.transaction, copy].map(|it| it.decode_parts()?.1);
    match own_part.is_none() || own_part == stored_part {
        true => SubmissionResult::Acknowledged(submission.hash),
        false => SubmissionResult::Unknown("the enforcing node has it with another MWEB part"),
    }
}

impl Transactions {
    pub fn submit_transaction(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        id: u64,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        let Some(DecodedTransaction { hash, .. }) = DecodedTransaction::decode(&transaction) else {
            self.submissions.add_result(context, id, SubmissionResult::Undecodable);
            return Ok(());
        };
        let deadline = context.now + SUBMISSION_TIMEOUT;
        let submission = Submission { id, hash, transaction, deadline, is_sent: false };
        let sizes =
            self.submissions.waiting.iter().map(|it| SUBMISSION_BYTES + it.transaction.0.len());
        let overload =
            (sizes.sum::<usize>() >= MAX_WAITING_BYTES).then_some(SubmissionResult::Overloaded);
        match self.decide_locally(mirror, &submission, None)?.or(overload) {
            Some(result) => self.submissions.add_result(context, id, result),
            None => self.submissions.waiting.push_back(submission),
        }
        Ok(())
    }

    /// Returns the answer if it needs no call to the node. `accepted_copy` is what that has just returned.
    fn decide_locally(
        &mut self,
        mirror: &Mirror,
        submission: &Submission,
        accepted_copy: Option<&RawTransaction>,
    ) -> StoreResult<Option<SubmissionResult>> {
        let Submission { hash, transaction, .. } = submission;
        let outcome = self.outbox.record_outcome(transaction)?;
        if let Some(Outcome::Conflict(record)) = outcome {
            return Ok(Some(match self.outbox.conflicts.decide_state(&record)? {
                TransactionState::Failed(conflict) => SubmissionResult::Failed(conflict),
                TransactionState::Disputed(_) => SubmissionResult::Unknown(
                    "a final transaction conflicts with it, but the border node's chain may lack that",
                ),
                TransactionState::FinalByKernels { .. } => SubmissionResult::Acknowledged(*hash),
                _ => SubmissionResult::Refused(format!(
                    "the final transaction {} conflicts with it, but another transaction can have its MWEB part",
                    record.conflict
                )),
            }));
        }
        // The row may lack a valid copy, so only the node can acknowledge other bytes.
        let has_row = self.outbox.is_acknowledged(hash);
        if outcome.is_some() || has_row && self.outbox.has_valid_copy(hash, transaction)? {
            return Ok(Some(SubmissionResult::Acknowledged(*hash)));
        }
        if let Some(copy) = accepted_copy.filter(|_| has_row) {
            return Ok(Some(acknowledge_copy(submission, copy)));
        }
        if !has_row && !self.outbox.has_capacity(Origin::Client) {
            return Ok(Some(SubmissionResult::Overloaded));
        }
        if mirror.find_mining_block(hash)?.is_none() {
            return Ok(None);
        }
        // No node checks the client's copy of a mined transaction. If its block is displaced, the block's
        // copy joins the stripped one, but a block has no copy of an MWEB part.
        let decoded = DecodedTransaction::decode(transaction);
        let decoded =
            decoded.filter(|it| it.mweb_kernels.is_empty() && it.list_peg_in_kernels().is_empty());
        let (kind, copy) = match (self.mempool.copies.load_copy(hash)?, decoded) {
            (Some(copy), _) => (CopyKind::Verified, copy),
            (None, Some(DecodedTransaction { mut body, .. })) => {
                body.input.iter_mut().for_each(|input| input.witness.clear());
                (CopyKind::Unverified, RawTransaction::encode(&body))
            }
            _ => {
                let reason = "it is mined, but this node has no verified copy of its MWEB part";
                return Ok(Some(SubmissionResult::Unknown(reason)));
            }
        };
        let result = acknowledge_copy(submission, &copy);
        self.outbox.add_transaction(CLIENT_TERMS, kind, copy).map(|_| Some(result))
    }

    /// Returns whether more rows can be checked without a response.
    pub(super) fn deliver_transactions(&mut self, step: &mut TransactionStep) -> StoreResult<bool> {
        if let Some(exchange) = step.sessions.take_response(ROLE, Lane::Outbox) {
            self.handle_delivery(step, exchange)?;
        }
        let TransactionStep { context, mirror, sessions, .. } = step;
        let (now, lane) = (context.now, &mut self.submissions);
        lane.retry_at.take_if(|time| *time <= now);
        let is_connected = sessions.is_connected(ROLE);
        while let Some(it) = lane.waiting.pop_front_if(|it| !is_connected || now >= it.deadline) {
            let unknown = SubmissionResult::Unknown("the enforcing node has given no valid answer");
            let result = if it.is_sent { unknown } else { SubmissionResult::NodeUnavailable };
            lane.add_result(context, it.id, result);
        }
        if !step.is_synchronized || !sessions.is_idle(ROLE, Lane::Outbox) {
            return Ok(false);
        }
        lane.request_height = mirror.tree.get_checkpoint().height;
        let mut request =
            if mem::take(&mut lane.is_row_next) { None } else { lane.take_client_batch() };
        if request.is_none() {
            let (time_ms, tip) =
                (context.checkpoints.get_executed().time_ms, mirror.tree.get_tip());
            let batch;
            (lane.sent_rows, batch) =
                self.outbox.take_due_rows((now, time_ms), tip.height, |it| is_mined(mirror, it))?;
            request = (!batch.is_empty()).then_some(NodeRequest::SendTransactions(batch));
        }
        let Some(request) = request.or_else(|| lane.take_client_batch()) else {
            return Ok(self.outbox.has_due_rows());
        };
        lane.is_row_next = !lane.sent.is_empty();
        sessions.send_request(ROLE, Lane::Outbox, request);
        Ok(false)
    }

    fn handle_delivery(
        &mut self,
        step: &mut TransactionStep,
        exchange: (NodeRequest, NodeResponse),
    ) -> StoreResult<()> {
        let TransactionStep { context, mirror, .. } = step;
        match exchange {
            (NodeRequest::SendTransactions(sent), NodeResponse::Sent(results)) => {
                let (hashes, tip_height) =
                    (mem::take(&mut self.submissions.sent_rows), mirror.tree.get_tip().height);
                for (hash, result) in hashes.into_iter().zip(&results) {
                    let Err(refusal) = *result else { continue };
                    let height = (refusal == Refusal::MissingInput).then_some(tip_height);
                    if self
                        .outbox
                        .record_refusal(hash, height)
                        .is_some_and(|it| self.scan.is_complete(it))
                    {
                        self.outbox.remove_orphan(&hash, |it| is_mined(mirror, it))?;
                    }
                }
                let accepted =
                    results.into_iter().zip(sent).filter_map(|(it, raw)| Some((it.ok()?, raw)));
                self.accept_transactions(context, accepted.collect(), true)?;
            }
            (_, NodeResponse::Admitted { refusals, transactions, tip }) => {
                // A block that the mirror lacks may have the only copy of an ancestor, or the transaction.
                let (has_tip, mut accepted) = (mirror.contains_block(tip)?, Vec::new());
                self.scan.extend_index(mirror, tip.height.min(self.submissions.request_height))?;
                for copy in transactions.into_iter().filter(|_| has_tip) {
                    accepted.extend(
                        DecodedTransaction::decode(&copy).map(|it| (it.hash, copy.clone())),
                    );
                    self.outbox.add_transaction(CLIENT_TERMS, CopyKind::Verified, copy)?;
                }
                let copies = BTreeMap::from_iter(accepted.iter().cloned());
                self.accept_transactions(context, accepted, true)?;
                for (it, refusal) in mem::take(&mut self.submissions.sent).into_iter().zip(refusals)
                {
                    let refusal = refusal.filter(|_| tip == mirror.tree.get_tip());
                    match self
                        .decide_locally(mirror, &it, copies.get(&it.hash))?
                        .or(refusal.map(SubmissionResult::Refused))
                    {
                        Some(result) => self.submissions.add_result(context, it.id, result),
                        None => {
                            self.submissions.retry_at = Some(context.now + RETRY_DELAY);
                            self.submissions.waiting.push_back(it);
                        }
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}
