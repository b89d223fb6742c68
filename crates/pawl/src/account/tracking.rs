//! Decides a transaction's outcome from the reports of all listed nodes.
//!
//! A verified proof decides by itself. Any other outcome needs the agreement of every listed node: a silent one
//! may be the only honest one.

use std::{cell::Cell, pin::pin, time::Duration};

use futures::{StreamExt, channel::mpsc, future::join_all};
use pawl_api::{ErrorCode, TransactionInfo, TransactionStatus};
use pawl_certificate::{Committee, Hash};
use pawl_chain::Transaction;
use pawl_node::format_state;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep_until, timeout},
};

use super::{
    deadline::Deadline,
    failure::{Failure, FailureKind},
    node_poller::{Report, poll_repeatedly},
    node_pool::{FAILOVER_DELAY, NodePool, Transport},
    payment::{Intent, Payment},
};

/// A current node's answer reflects every checkpoint that was final 5 s earlier. This adds a margin.
const MAX_STALENESS: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WaitLevel {
    /// It cannot be reverted
    Final,
    /// It is below two pivot blocks. A reorg or a recovery can still undo it
    Mined,
    /// It is on a node's disk. It can still fail
    Accepted,
}

/// The transaction that a command follows.
pub struct Subject<'a> {
    pub hash: Hash,
    /// Sent to each node that lacks it.
    pub transaction: Option<Transaction>,
    /// Gives the other transactions that earlier commands may have sent for it.
    pub payment: Option<&'a Payment<'a>>,
    pub intent: Intent,
}

impl<'a> Subject<'a> {
    pub fn from_hash(hash: Hash) -> Self {
        Self { hash, transaction: None, payment: None, intent: Intent::Pay }
    }

    pub fn from_transaction(transaction: Transaction) -> Self {
        let hash = transaction.get_hash();
        Self { transaction: Some(transaction), ..Self::from_hash(hash) }
    }

    pub fn from_payment(payment: &'a Payment, intent: Intent, chain_id: &Hash) -> Self {
        let transaction = payment.sign_transaction(intent, chain_id);
        Self { payment: Some(payment), intent, ..Self::from_transaction(transaction) }
    }
}

pub struct Tracker<'a, C> {
    pub pool: &'a NodePool<C>,
    pub subject: Subject<'a>,
    pub level: WaitLevel,
    /// With it, success needs a verified proof.
    pub committee: Option<&'a Committee>,
}

/// The status is `None` if the transaction has only been accepted.
pub type TrackingResult = Result<Option<TransactionInfo>, Failure>;

/// The report with the highest rank describes the transaction.
fn rank_report(report: &Report) -> u8 {
    match report {
        Report::Inconclusive(_) => 0,
        Report::Unavailable { .. } => 1,
        Report::Unknown(_) => 2,
        Report::Refused(_) => 3,
        Report::Deferred(_) => 4,
        Report::Accepted | Report::Unfinalized(TransactionStatus::Pending) => 5,
        Report::Unfinalized(_) => 6,
        Report::Confirmed(_) => 7,
        Report::Failed => 8,
        Report::Final(..) => 9,
    }
}

/// How one node's report bears on the claim of another, in ascending order of weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Relation {
    Agreement,
    /// The node may yet confirm the claim.
    Lag,
    /// The node does not answer.
    Silence,
    /// The node lacks the data to confirm or deny the claim.
    MissingData,
    /// Two current and honest nodes cannot keep giving these reports.
    Contradiction,
}

fn compare_reports(claim: &Report, other: Option<&Report>) -> Relation {
    use Report::*;
    let Some(other) = other else { return Relation::Lag };
    match (claim, other) {
        (Final(_, first), Final(_, second))
            if first.transaction_hash == second.transaction_hash =>
        {
            Relation::Agreement
        }
        (Failed, Failed) | (Confirmed(_), Confirmed(_)) => Relation::Agreement,
        // These claims decide no payment.
        _ if !matches!(claim, Final(..) | Failed | Confirmed(_)) => Relation::Agreement,
        (_, Unavailable { has_answered: false, .. }) => Relation::Silence,
        (_, Unavailable { .. }) | (Confirmed(_), Deferred(_) | Accepted | Unfinalized(_)) => {
            Relation::Lag
        }
        // A node may never have received a failed transaction.
        (_, Inconclusive(_)) | (Failed, Unknown(_)) => Relation::MissingData,
        _ => Relation::Contradiction,
    }
}

fn format_claim(claim: &Report) -> &'static str {
    match claim {
        Report::Failed => "failed",
        Report::Confirmed(_) => "mined",
        _ => "final",
    }
}

impl<C: Transport> Tracker<'_, C> {
    /// Returns once the transaction is at `self.level`. Passes each node's reports to `on_report`, and
    /// each change of the transaction's state to `on_progress`.
    pub async fn wait_for_outcome(
        &self,
        deadline: Deadline,
        mut on_report: impl FnMut(&Report),
        mut on_progress: impl FnMut(&str),
    ) -> TrackingResult {
        let ((sender, mut receiver), first_report) = (mpsc::unbounded(), SetOnce::new());
        let publish_report = |index, report| {
            let _ = (first_report.set(()), sender.unbounded_send((index, report)));
        };
        let unrefused_send_count = Cell::new(0);
        let run_poller = async |(position, index)| {
            // The node that gave the nonce gets the transaction first, for the next command's nonce.
            if position > 0 {
                drop(timeout(FAILOVER_DELAY, first_report.wait()).await);
            }
            poll_repeatedly(self, index, &publish_report, &unrefused_send_count).await
        };
        let mut pollers = pin!(join_all(self.pool.iter_indexes().enumerate().map(run_poller)));
        let mut reports = Vec::from_iter(self.pool.iter_indexes().map(|_| None));
        let (mut contact_time, mut agreement_time) = (Instant::now(), Instant::now());
        let (mut progress, mut is_accepted) = (String::from("No node has answered."), false);
        loop {
            let (index, report) = tokio::select! {
                biased;
                () = sleep_until(deadline.compute_end_time(contact_time)) => {
                    if is_accepted {
                        return Ok(None);
                    }
                    return Err(Failure::new(FailureKind::Undecided, format!("the wait has timed out. {progress}")));
                }
                Some(entry) = receiver.next() => entry,
                _ = &mut pollers => unreachable!("a poller never returns"),
            };
            on_report(&report);
            let has_answered = !matches!(report, Report::Unavailable { has_answered: false, .. });
            match &report {
                Report::Accepted if self.level == WaitLevel::Accepted => is_accepted = true,
                Report::Final(intent, info) if self.committee.is_some() => {
                    return self.interpret_final(*intent, info);
                }
                _ => {}
            }
            reports[index] = Some(report);
            // A node's first report follows a send to it, or its failure to answer in time.
            if is_accepted {
                if reports.iter().all(Option::is_some) {
                    return Ok(None);
                }
                continue;
            }
            let claim =
                reports.iter().flatten().max_by_key(|it| rank_report(it)).expect("one is set");
            let relations = reports.iter().map(|other| compare_reports(claim, other.as_ref()));
            let (relation, index) = relations.zip(0..).max().expect("a pool has a node");
            if has_answered && relation != Relation::Silence {
                contact_time = Instant::now();
            }
            if relation < Relation::MissingData {
                agreement_time = Instant::now();
            }
            let (url, status) = (self.pool.get_client(index).get_url(), format_claim(claim));
            let text = match relation {
                Relation::Agreement => {
                    match self.decide_outcome(claim, unrefused_send_count.get() > 0) {
                        Some(result) => return result,
                        None => self.describe_progress(claim),
                    }
                }
                Relation::Lag | Relation::Silence => match &reports[index] {
                    Some(Report::Unavailable { reason, .. }) => Some(format!(
                        "One node says `{status}`. Without a proof, {url} must agree: {reason}."
                    )),
                    _ => self.describe_progress(claim),
                },
                _ if agreement_time.elapsed() < MAX_STALENESS => None,
                Relation::MissingData => {
                    let reason =
                        format!("one node says `{status}`, and {url} lacks the data to agree");
                    return Err(Failure::new(FailureKind::Unresolved, reason));
                }
                Relation::Contradiction => {
                    let reason =
                        format!("the nodes disagree: one says `{status}`, and {url} does not");
                    return Err(Failure::new(FailureKind::Undecided, reason));
                }
            };
            if let Some(text) = text.filter(|text| *text != progress) {
                on_progress(&text);
                progress = text;
            }
        }
    }

    /// Returns the outcome if all nodes agree with `claim`, or `None` if it can still change.
    fn decide_outcome(&self, claim: &Report, may_be_stored: bool) -> Option<TrackingResult> {
        let (kind, reason) = match claim {
            Report::Final(intent, info) => return Some(self.interpret_final(*intent, info)),
            Report::Confirmed(info) => return Some(Ok(Some(info.clone()))),
            Report::Failed => (FailureKind::Failed, "a conflicting transaction is final".into()),
            Report::Refused(error) if !may_be_stored => (FailureKind::Refused, error.to_string()),
            Report::Refused(error) if error.has_code(ErrorCode::InvalidTransaction) => (
                FailureKind::Undecided,
                format!("a node now refuses it, as after a recovery of the chain: {error}"),
            ),
            Report::Unknown(reason) => (FailureKind::Refused, reason.clone()),
            Report::Inconclusive(reason) => (FailureKind::Unresolved, reason.clone()),
            _ => return None,
        };
        Some(Err(Failure::new(kind, reason)))
    }

    fn interpret_final(&self, intent: Intent, info: &TransactionInfo) -> TrackingResult {
        let (kind, name) = match intent {
            _ if intent == self.subject.intent => return Ok(Some(info.clone())),
            Intent::Pay => (FailureKind::Paid, "the payment"),
            Intent::Cancel => (FailureKind::Cancelled, "the payment's cancellation"),
        };
        Err(Failure::new(
            kind,
            format!("{name} is final, as transaction {}", info.transaction_hash),
        ))
    }

    fn describe_progress(&self, claim: &Report) -> Option<String> {
        Some(match claim {
            Report::Unavailable { reason, .. } => format!("Retrying after an error: {reason}."),
            Report::Deferred(Some(error)) if error.has_code(ErrorCode::MempoolFull) => {
                "The node is overloaded; retrying.".into()
            }
            Report::Refused(error) | Report::Deferred(Some(error)) => {
                format!("Retrying after an error: {error}.")
            }
            Report::Unfinalized(status) => {
                format!("Transaction {} is {}.", self.subject.hash, format_state(*status))
            }
            _ => return None,
        })
    }
}
