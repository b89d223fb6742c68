//! Carries clients' transactions to the engine, in groups that share one sync.

use std::{collections::BTreeMap, time::Duration};

use pawl_api::{ErrorCode, RpcError};
use pawl_chain::{Transaction, TransactionError};
use pawl_engine::{Engine, EngineError, SubmissionId};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout, timeout_at},
};

use crate::{
    engine_handle::send_request,
    transport::{Caller, Permit, Scheduler},
};

/// No call joins a group that has this many transactions.
const MAX_GROUP_TRANSACTIONS: usize = 1024;
/// A smaller group waits for further calls, since a group costs a sync and four thread wakeups.
const MIN_IMMEDIATE_GROUP_TRANSACTIONS: usize = 128;
const GROUP_INTERVAL_PER_TRANSACTION: Duration = Duration::from_millis(1);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(20);
/// Groups that the engine has not answered.
const MAX_OUTSTANDING_GROUPS: usize = 8;
/// Transactions that the engine has not answered. Further ones wait in the scheduler, in a fair order.
const MAX_OUTSTANDING_TRANSACTIONS: u32 = 8192;
/// A call that has waited this long in the scheduler is refused, with this delay as its retry hint.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type SubmissionResults = Vec<Result<(), RpcError>>;

/// The transactions of one call, or of one group.
pub(crate) struct Submission {
    transactions: Vec<Transaction>,
    reply: oneshot::Sender<SubmissionResults>,
}

/// The RPC thread's side.
pub(crate) struct Submitter {
    scheduler: Scheduler,
    calls: mpsc::Sender<(Submission, Permit)>,
}

impl Submitter {
    pub fn start(groups: mpsc::Sender<Submission>) -> Self {
        let (calls, queue) = mpsc::channel(MAX_OUTSTANDING_TRANSACTIONS as usize);
        tokio::spawn(merge_calls(queue, groups));
        Self { scheduler: Scheduler::new(MAX_OUTSTANDING_TRANSACTIONS), calls }
    }

    pub async fn submit_transactions(
        &self,
        caller: &Caller,
        transactions: Vec<Transaction>,
    ) -> Result<SubmissionResults, RpcError> {
        let request = self.scheduler.acquire_permit(caller.flow, transactions.len().max(1) as u32);
        let Ok(permit) = timeout(QUEUE_TIMEOUT, request).await else {
            let error =
                RpcError::for_overload("the node is overloaded; retry later", QUEUE_TIMEOUT);
            return Ok(vec![Err(error); transactions.len()]);
        };
        send_request(&self.calls, |reply| (Submission { transactions, reply }, permit)).await
    }
}

/// Returns how long after a group of `transaction_count` a small group starts. A client that sends
/// one transaction at a time never waits, and no client is held below 1,000 transactions a second.
fn compute_group_interval(transaction_count: usize) -> Duration {
    let interval = GROUP_INTERVAL_PER_TRANSACTION * transaction_count.saturating_sub(1) as u32;
    interval.min(MAX_GROUP_INTERVAL)
}

/// Holds each call's permit, of type `P`, until the call is answered.
async fn merge_calls<P: Send + 'static>(
    mut calls: mpsc::Receiver<(Submission, P)>,
    groups: mpsc::Sender<Submission>,
) {
    let mut deadline = Instant::now();
    while let Ok(slot) = groups.reserve().await
        && let mut next_call @ Some(_) = calls.recv().await
    {
        // Lets every connection with a readable request join the group.
        tokio::task::yield_now().await;
        let (mut transactions, mut members) = (Vec::new(), Vec::new());
        while let Some((call, permit)) = next_call {
            members.push((call.transactions.len(), call.reply, permit));
            transactions.extend(call.transactions);
            next_call = (transactions.len() < MAX_GROUP_TRANSACTIONS)
                .then(|| calls.try_recv().ok())
                .flatten();
            let is_small = transactions.len() < MIN_IMMEDIATE_GROUP_TRANSACTIONS;
            if next_call.is_none() && is_small && Instant::now() < deadline {
                next_call = timeout_at(deadline, calls.recv()).await.ok().flatten();
            }
        }
        deadline = Instant::now() + compute_group_interval(transactions.len());
        let (reply, results) = oneshot::channel();
        slot.send(Submission { transactions, reply });
        tokio::spawn(async move {
            let Ok(mut results) = results.await.map(Vec::into_iter) else { return };
            for (transaction_count, reply, _permit) in members {
                drop(reply.send(results.by_ref().take(transaction_count).collect()));
            }
        });
    }
}

/// The event loop's side.
pub(crate) struct SubmissionQueue {
    receiver: mpsc::Receiver<Submission>,
    received_group: Option<Submission>,
    outstanding_groups: BTreeMap<SubmissionId, oneshot::Sender<SubmissionResults>>,
}

impl SubmissionQueue {
    pub fn new() -> (mpsc::Sender<Submission>, Self) {
        let (sender, receiver) = mpsc::channel(1);
        (sender, Self { receiver, received_group: None, outstanding_groups: BTreeMap::new() })
    }

    /// Completes when [`Self::submit_group`] has work. Cancel-safe.
    pub async fn wait_until_ready(&mut self) {
        if self.received_group.is_none() && self.outstanding_groups.len() < MAX_OUTSTANDING_GROUPS {
            self.received_group = self.receiver.recv().await;
        }
        if self.received_group.is_none() {
            std::future::pending().await
        }
    }

    pub fn submit_group(&mut self, engine: &mut Engine, now: Duration) -> Result<(), EngineError> {
        let Some(Submission { transactions, reply }) = self.received_group.take() else {
            return Ok(());
        };
        let id = engine.submit_transactions(now, &transactions)?;
        self.outstanding_groups.insert(id, reply);
        Ok(())
    }

    pub fn answer_groups(&mut self, engine: &mut Engine) {
        while let Some((id, results)) = engine.poll_submission() {
            if let Some(reply) = self.outstanding_groups.remove(&id) {
                let convert_result = |result: Result<_, _>| result.map_err(convert_error);
                drop(reply.send(results.into_iter().map(convert_result).collect()));
            }
        }
    }
}

/// The mempool does not know whether a refusal is permanent; `refusals` decides that.
fn convert_error(error: TransactionError) -> RpcError {
    let message = error.to_string();
    match (error.get_retry_after(), error) {
        (Some(delay), _) => RpcError::for_overload(message, delay),
        (None, TransactionError::Invalid(_)) => {
            RpcError::new(ErrorCode::InvalidTransaction, message)
        }
        (None, _) => RpcError::new(ErrorCode::DeclinedTransaction, message),
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Amount, Hash};
    use pawl_chain::{AccountKey, Action};

    use super::*;

    #[tokio::test]
    async fn small_group_waits_unless_the_previous_one_had_one_transaction() {
        let key = AccountKey::derive_test_key(0);
        let action = Action::Transfer {
            recipient: key.get_address(),
            amount: Amount(1),
            memo: String::new(),
        };
        let transaction = key.sign_transaction(&Hash::ZERO, 0, action);
        let ((calls, queue), (group_sender, mut groups)) = (mpsc::channel(1), mpsc::channel(1));
        tokio::spawn(merge_calls(queue, group_sender));
        let start_time = Instant::now();
        for transaction_count in [MIN_IMMEDIATE_GROUP_TRANSACTIONS, 1] {
            let transactions = vec![transaction.clone(); transaction_count];
            calls
                .send((Submission { transactions, reply: oneshot::channel().0 }, ()))
                .await
                .unwrap();
            assert_eq!(groups.recv().await.unwrap().transactions.len(), transaction_count);
        }
        assert!(start_time.elapsed() >= MAX_GROUP_INTERVAL);
        assert_eq!(compute_group_interval(1), Duration::ZERO);
    }
}
