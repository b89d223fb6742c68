//! Carries clients' transactions to the engine, in groups that share one sync.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use pawl_api::{ErrorCode, RpcError};
use pawl_chain::{Transaction, TransactionError, mempool::RefusalCache};
use pawl_engine::{Engine, EngineError, SubmissionId, SubmissionResults as EngineResults};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout, timeout_at},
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
/// The answers of all calls together report one overload error per this time, which is ten times its cost.
const REFUSAL_INTERVAL: Duration = Duration::from_micros(20);
/// An answer with fewer overload errors is not delayed.
const MIN_DELAYED_REFUSALS: u32 = 64;

pub(crate) type SubmissionResults = Vec<Result<(), RpcError>>;

/// The transactions of one call, or of one group.
pub(crate) struct Submission {
    transactions: Vec<Transaction>,
    /// The longest wait of a call for its permit.
    delay: Duration,
    reply: oneshot::Sender<EngineResults>,
}

/// The RPC thread's side.
pub(crate) struct Submitter {
    scheduler: Scheduler,
    calls: mpsc::Sender<(Submission, Permit)>,
    refusal_cache: Mutex<RefusalCache>,
    /// Orders the answers that wait for [`REFUSAL_INTERVAL`].
    refusal_scheduler: Scheduler,
    start_time: Instant,
}

impl Submitter {
    pub fn start(groups: mpsc::Sender<Submission>) -> Self {
        let (calls, queue) = mpsc::channel(MAX_OUTSTANDING_TRANSACTIONS as usize);
        tokio::spawn(merge_calls(queue, groups));
        Self {
            scheduler: Scheduler::new(MAX_OUTSTANDING_TRANSACTIONS),
            calls,
            refusal_cache: Mutex::default(),
            refusal_scheduler: Scheduler::new(1),
            start_time: Instant::now(),
        }
    }

    fn use_refusal_cache<T>(&self, call: impl FnOnce(&mut RefusalCache, Duration) -> T) -> T {
        let mut cache = self.refusal_cache.lock().expect("the cache does not panic");
        call(&mut cache, self.start_time.elapsed())
    }

    pub async fn submit_transactions(
        &self,
        caller: &Caller,
        transactions: &[Transaction],
    ) -> Result<SubmissionResults, RpcError> {
        let mut results = self.use_refusal_cache(|cache, now| {
            Vec::from_iter(transactions.iter().map(|it| cache.check_transaction(now, it)))
        });
        let indexes = Vec::from_iter((0..results.len()).filter(|index| results[*index].is_ok()));
        if !indexes.is_empty() {
            let unchecked = indexes.iter().map(|index| transactions[*index].clone()).collect();
            let engine_results = self.send_to_engine(caller, unchecked).await?;
            self.use_refusal_cache(|cache, now| {
                for (index, result) in indexes.into_iter().zip(engine_results) {
                    results[index] =
                        result.inspect_err(|it| cache.record_error(now, &transactions[index], it));
                }
            });
        }
        self.delay_refusals(caller, &results).await;
        Ok(results.into_iter().map(|result| result.map_err(convert_error)).collect())
    }

    async fn send_to_engine(
        &self,
        caller: &Caller,
        transactions: Vec<Transaction>,
    ) -> Result<EngineResults, RpcError> {
        let start_time = Instant::now();
        let request = self.scheduler.acquire_permit(caller.flow, transactions.len() as u32);
        let Ok(permit) = timeout(QUEUE_TIMEOUT, request).await else {
            let error = TransactionError::Overloaded { retry_after: QUEUE_TIMEOUT };
            return Ok(vec![Err(error); transactions.len()]);
        };
        let delay = start_time.elapsed();
        send_request(&self.calls, |reply| (Submission { transactions, delay, reply }, permit)).await
    }

    /// Slows a client that keeps sending after a refusal, so that its requests leave the CPU to others.
    async fn delay_refusals(&self, caller: &Caller, results: &EngineResults) {
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        let refusal_count = errors.filter_map(TransactionError::get_retry_after).count() as u32;
        if refusal_count >= MIN_DELAYED_REFUSALS {
            let wait_for_turn = async {
                let _permit = self.refusal_scheduler.acquire_permit(caller.flow, 1).await;
                sleep(REFUSAL_INTERVAL * refusal_count).await;
            };
            drop(timeout(QUEUE_TIMEOUT, wait_for_turn).await);
        }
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
        let (mut transactions, mut members, mut delay) = (Vec::new(), Vec::new(), Duration::ZERO);
        while let Some((call, permit)) = next_call {
            members.push((call.transactions.len(), call.reply, permit));
            transactions.extend(call.transactions);
            delay = delay.max(call.delay);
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
        slot.send(Submission { transactions, delay, reply });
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
    outstanding_groups: BTreeMap<SubmissionId, oneshot::Sender<EngineResults>>,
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
        let Some(Submission { transactions, delay, reply }) = self.received_group.take() else {
            return Ok(());
        };
        engine.get_backend_mut().record_client_delay(delay);
        let id = engine.submit_transactions(now, &transactions)?;
        self.outstanding_groups.insert(id, reply);
        Ok(())
    }

    pub fn answer_groups(&mut self, engine: &mut Engine) {
        while let Some((id, results)) = engine.poll_submission() {
            if let Some(reply) = self.outstanding_groups.remove(&id) {
                drop(reply.send(results));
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
                .send((
                    Submission { transactions, delay: Duration::ZERO, reply: oneshot::channel().0 },
                    (),
                ))
                .await
                .unwrap();
            assert_eq!(groups.recv().await.unwrap().transactions.len(), transaction_count);
        }
        assert!(start_time.elapsed() >= MAX_GROUP_INTERVAL);
        assert_eq!(compute_group_interval(1), Duration::ZERO);
    }
}
