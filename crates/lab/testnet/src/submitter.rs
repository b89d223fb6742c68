//! Submits transactions on schedule, whatever the nodes' response times, and fails over.
//!
//! A lost transaction blocks all later nonces of its sender. So a node's acceptance is remembered
//! until that node has had time to relay it, and is repeated elsewhere if the node fails before.

use std::{collections::VecDeque, iter, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use pawl_api::{ErrorCode, RpcError, SendOutcome, limits::MAX_SENT_TRANSACTIONS};
use pawl_client::{Client, ClientError};
use tokio::task::JoinSet;

use crate::{
    backoff::Backoff,
    clock::{get_unix_time, sleep_until},
    wallet::Wallet,
};

/// A node that takes longer to answer counts as down until it answers a probe.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that still answers this long after an acceptance has relayed the transaction.
const RELAY_TIME: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A submitter that is behind its schedule handles the responses after this many submissions.
const MAX_STEP_SUBMISSIONS: usize = 8192;
/// Per node, which works on this many full requests at once.
const MAX_CONCURRENT_REQUESTS: usize = 8;
/// A flood also fills the node's queue, in which a call waits for up to 2 s.
const MAX_CONCURRENT_FLOOD_REQUESTS: usize = 64;
const FLOOD_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a transaction that cannot take effect is offered; the node may be behind.
const MAX_INAPPLICABLE_COUNT: u8 = 40;
/// Overload is local to a node, so a refused transaction tries this many other nodes before its
/// sender backs off.
const MAX_REDIRECT_COUNT: u8 = 2;

/// The one result of a submission.
pub struct Outcome {
    /// Its index in the wallet.
    pub index: usize,
    /// The index of the node that accepted it, or the last error.
    pub result: Result<usize, String>,
    /// Whether an overloaded node refused it first.
    pub was_deferred: bool,
}

/// It is small, because an overload queues hundreds of millions.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    /// Its index in the wallet.
    index: u32,
    /// The node to try next.
    node_index: u32,
    inapplicable_count: u8,
    /// How often an overloaded node has refused it.
    overload_count: u8,
    /// Whether its outcome has been reported.
    was_accepted: bool,
    was_sent: bool,
}

struct Node {
    client: Client,
    queue: VecDeque<Attempt>,
    /// Precedes `queue`, because a sender's later transactions wait for these at the nodes.
    retry_queue: VecDeque<Attempt>,
    /// Only a full request joins one that is in flight. That bounds the connections, and batches what
    /// arrives meanwhile.
    request_count: usize,
    /// The error that took it out of use.
    failure: Option<String>,
    /// Accepted transactions that may not have left the node, with their acceptance times.
    unrelayed: VecDeque<(Duration, Attempt)>,
    has_probe_scheduled: bool,
    /// The end of the retry hint in its last response. Until then, no refused transaction is redirected to it.
    overload_end_time: Duration,
}

impl Node {
    fn count_queued(&self) -> usize {
        self.retry_queue.len() + self.queue.len()
    }
}

struct Response {
    node_index: usize,
    request_time: Duration,
    /// Empty for a probe.
    attempts: Vec<Attempt>,
    result: Result<Vec<Option<RpcError>>, ClientError>,
}

pub struct Submitter {
    wallet: Arc<Wallet>,
    /// Whether a sender's new transactions are sent on time while it has refused ones.
    ignores_refusals: bool,
    nodes: Vec<Node>,
    /// How long after its scheduled time a transaction is given up.
    timeout: Duration,
    requests: JoinSet<Response>,
    retries: VecDeque<(Duration, Attempt)>,
    backoff: Backoff<Attempt>,
    probes: VecDeque<(Duration, usize)>,
    /// The nodes that may have something to send.
    ready_indexes: Vec<usize>,
    /// Attempts that are neither refused nor known to be relayed.
    open_count: usize,
    outcomes: Vec<Outcome>,
}

/// Signs and sends the transactions of `attempts`, and returns the error of each.
async fn send_attempts(
    client: &Client,
    wallet: &Wallet,
    attempts: &[Attempt],
) -> Result<Vec<Option<RpcError>>, ClientError> {
    let indexes = Vec::from_iter(attempts.iter().map(|attempt| attempt.index as usize));
    let transactions = wallet.create_transactions(&indexes);
    let outcomes = client.send_transactions(&transactions).await?;
    let mut hashes = transactions.iter().map(|transaction| transaction.get_hash());
    let check_outcome = |SendOutcome { transaction_hash, error }| {
        if hashes.next() == Some(transaction_hash) {
            return error;
        }
        let message = format!("the node answered with transaction_hash {transaction_hash}");
        Some(RpcError::new(ErrorCode::InvalidTransaction, message))
    };
    Ok(outcomes.into_iter().map(check_outcome).collect())
}

impl Submitter {
    pub fn new(
        wallet: Arc<Wallet>,
        urls: &[&str],
        timeout: Duration,
        ignores_refusals: bool,
    ) -> Result<Self> {
        let request_timeout =
            if ignores_refusals { FLOOD_REQUEST_TIMEOUT } else { REQUEST_TIMEOUT };
        ensure!(!urls.is_empty(), "there is no entry node");
        let create_node = |url: &&str| {
            Ok(Node {
                client: Client::with_timeout(url, request_timeout)?,
                queue: VecDeque::new(),
                retry_queue: VecDeque::new(),
                request_count: 0,
                failure: None,
                unrelayed: VecDeque::new(),
                has_probe_scheduled: false,
                overload_end_time: Duration::ZERO,
            })
        };
        Ok(Self {
            wallet,
            ignores_refusals,
            nodes: urls.iter().map(create_node).collect::<Result<_>>()?,
            timeout,
            requests: JoinSet::new(),
            retries: VecDeque::new(),
            backoff: Backoff::new(),
            probes: VecDeque::new(),
            ready_indexes: Vec::new(),
            open_count: 0,
            outcomes: Vec::new(),
        })
    }

    /// Submits the wallet's transactions at `indexes`, which are sorted by time, and reports one outcome for each.
    /// From the Unix time `end_time` on, it sends nothing, and reports only the answers to requests in flight.
    pub async fn submit_all(
        mut self,
        indexes: impl Iterator<Item = usize>,
        end_time: Option<Duration>,
        mut report_outcomes: impl FnMut(Vec<Outcome>) -> Result<()>,
    ) -> Result<()> {
        let wallet = self.wallet.clone();
        let mut submissions = indexes.map(|index| (index, wallet.get_submission(index))).peekable();
        loop {
            let now = get_unix_time();
            if end_time.is_some_and(|time| time <= now) {
                while let Some(response) = self.requests.join_next().await {
                    self.handle_response(response?);
                }
                return report_outcomes(self.outcomes);
            }
            let due = iter::from_fn(|| submissions.next_if(|(_, next)| next.unix_time <= now));
            for (index, submission) in due.take(MAX_STEP_SUBMISSIONS) {
                self.open_count += 1;
                let attempt = self.create_attempt(index, submission.entry_node_index);
                match self.ignores_refusals {
                    true => self.route_attempt(now, attempt),
                    false => self.backoff.add_item(submission.sender_id, attempt),
                }
            }
            self.start_requests(now);
            if !self.outcomes.is_empty() {
                report_outcomes(std::mem::take(&mut self.outcomes))?;
            }
            let next_time = submissions.peek().map(|(_, next)| next.unix_time);
            if next_time.is_none() && self.open_count == 0 {
                return Ok(());
            }
            let retry_time = self.retries.front().map(|(time, _)| *time);
            let probe_time = self.probes.front().map(|(time, _)| *time);
            let wake_time =
                [next_time, retry_time, probe_time, end_time, self.backoff.get_deadline()]
                    .into_iter()
                    .flatten()
                    .min();
            tokio::select! {
                Some(response) = self.requests.join_next() => self.handle_response(response?),
                () = sleep_until(wake_time.unwrap_or(now + RELAY_TIME)) => {}
            }
            // A submitter that is behind its schedule would otherwise never let its requests run.
            tokio::task::yield_now().await;
            while let Some(response) = self.requests.try_join_next() {
                self.handle_response(response?);
            }
        }
    }

    fn create_attempt(&self, index: usize, entry_node_index: usize) -> Attempt {
        Attempt {
            index: index.try_into().expect("a trace has fewer than 2^32 transfers"),
            node_index: (entry_node_index % self.nodes.len()) as u32,
            inapplicable_count: 0,
            overload_count: 0,
            was_accepted: false,
            was_sent: false,
        }
    }

    fn get_sender_id(&self, attempt: &Attempt) -> u64 {
        self.wallet.get_submission(attempt.index as usize).sender_id
    }

    /// Queues `attempt` at the first node, from its own, that is not down.
    fn route_attempt(&mut self, now: Duration, mut attempt: Attempt) {
        let node_count = self.nodes.len();
        let mut indexes =
            (0..node_count).map(|step| (attempt.node_index as usize + step) % node_count);
        match indexes.find(|&index| self.nodes[index].failure.is_none()) {
            Some(node_index) => {
                attempt.node_index = node_index as u32;
                let node = &mut self.nodes[node_index];
                let queue = if attempt.was_sent { &mut node.retry_queue } else { &mut node.queue };
                queue.push_back(attempt);
                self.ready_indexes.push(node_index);
            }
            None => {
                let error =
                    self.nodes[attempt.node_index as usize].failure.clone().unwrap_or_default();
                self.retry_attempt(now, attempt, error);
            }
        }
    }

    fn retry_attempt(&mut self, now: Duration, mut attempt: Attempt, error: String) {
        if self.is_expired(now, &attempt) {
            return self.refuse_attempt(attempt, error);
        }
        attempt.node_index = (attempt.node_index + 1) % self.nodes.len() as u32;
        self.retries.push_back((now + RETRY_INTERVAL, attempt));
    }

    fn refuse_attempt(&mut self, attempt: Attempt, error: String) {
        self.open_count -= 1;
        self.record_result(&attempt, Err(error));
    }

    fn record_result(&mut self, attempt: &Attempt, result: Result<usize, String>) {
        let Attempt { index, overload_count, was_accepted, .. } = *attempt;
        self.backoff.record_answer(self.get_sender_id(attempt));
        if !was_accepted {
            let index = index as usize;
            self.outcomes.push(Outcome { index, result, was_deferred: overload_count > 0 });
        }
    }

    fn is_expired(&self, now: Duration, attempt: &Attempt) -> bool {
        now.saturating_sub(self.wallet.get_submission(attempt.index as usize).unix_time)
            > self.timeout
    }

    fn start_requests(&mut self, now: Duration) {
        while let Some((_, attempt)) = self.retries.pop_front_if(|(time, _)| *time <= now) {
            self.route_attempt(now, attempt);
        }
        for attempt in self.backoff.take_released(now) {
            self.route_attempt(now, attempt);
        }
        while let Some(node_index) = self.ready_indexes.pop() {
            if self.nodes[node_index].count_queued() > 0 {
                self.send_request(now, node_index);
            }
        }
        while let Some((_, node_index)) = self.probes.pop_front_if(|(time, _)| *time <= now) {
            self.nodes[node_index].has_probe_scheduled = false;
            self.send_request(now, node_index);
        }
    }

    /// Sends the node's queue, or a probe if it is empty, unless too many requests are in flight.
    fn send_request(&mut self, request_time: Duration, node_index: usize) {
        let node = &mut self.nodes[node_index];
        let max_request_count = if self.ignores_refusals {
            MAX_CONCURRENT_FLOOD_REQUESTS
        } else {
            MAX_CONCURRENT_REQUESTS
        };
        let is_full = node.count_queued() >= MAX_SENT_TRANSACTIONS;
        if node.request_count >= if is_full { max_request_count } else { 1 } {
            return;
        }
        node.request_count += 1;
        let batch_size = node.count_queued().min(MAX_SENT_TRANSACTIONS);
        let retry_count = node.retry_queue.len().min(batch_size);
        let attempts = node
            .retry_queue
            .drain(..retry_count)
            .chain(node.queue.drain(..batch_size - retry_count));
        let attempts = Vec::from_iter(attempts.map(|it| Attempt { was_sent: true, ..it }));
        let (client, wallet) = (node.client.clone(), self.wallet.clone());
        self.requests.spawn(async move {
            let result = if attempts.is_empty() {
                client.get_status().await.map(|_| Vec::new())
            } else {
                send_attempts(&client, &wallet, &attempts).await
            };
            Response { node_index, request_time, attempts, result }
        });
        if node.count_queued() >= MAX_SENT_TRANSACTIONS {
            self.ready_indexes.push(node_index);
        }
    }

    fn handle_response(&mut self, response: Response) {
        let Response { node_index, request_time, attempts, result } = response;
        let now = get_unix_time();
        let node = &mut self.nodes[node_index];
        node.request_count -= 1;
        match result {
            Ok(errors) if errors.len() == attempts.len() => {
                node.failure = None;
                node.overload_end_time = Duration::ZERO;
                let is_relayed = |(time, _): &mut (Duration, _)| *time + RELAY_TIME <= request_time;
                while node.unrelayed.pop_front_if(is_relayed).is_some() {
                    self.open_count -= 1;
                }
                for (attempt, error) in attempts.into_iter().zip(errors) {
                    self.handle_answer(now, attempt, error);
                }
            }
            result => {
                let error =
                    result.map_or_else(|error| error.to_string(), |_| "wrong length".into());
                node.failure = Some(error.clone());
                let unrelayed = node.unrelayed.drain(..).map(|(_, attempt)| attempt);
                let attempts: Vec<_> = unrelayed
                    .chain(attempts)
                    .chain(node.retry_queue.drain(..))
                    .chain(node.queue.drain(..))
                    .collect();
                for attempt in attempts {
                    if self.is_expired(now, &attempt) {
                        self.refuse_attempt(attempt, error.clone());
                    } else {
                        self.route_attempt(now, attempt);
                    }
                }
            }
        }
        self.ready_indexes.push(node_index);
        let node = &mut self.nodes[node_index];
        let needs_probe = node.failure.is_some() || !node.unrelayed.is_empty();
        if needs_probe && !std::mem::replace(&mut node.has_probe_scheduled, true) {
            self.probes.push_back((now + RELAY_TIME, node_index));
        }
    }

    fn handle_answer(&mut self, now: Duration, mut attempt: Attempt, error: Option<RpcError>) {
        let Some(error) = error else {
            self.record_result(&attempt, Ok(attempt.node_index as usize));
            attempt.was_accepted = true;
            return self.nodes[attempt.node_index as usize].unrelayed.push_back((now, attempt));
        };
        if error.has_code(ErrorCode::MempoolFull) && !self.is_expired(now, &attempt) {
            attempt.overload_count = attempt.overload_count.saturating_add(1);
            let delay = error.get_retry_delay().unwrap_or(RETRY_INTERVAL).min(self.timeout);
            self.nodes[attempt.node_index as usize].overload_end_time = now + delay;
            let (first_index, node_count) = (attempt.node_index as usize, self.nodes.len());
            let mut indexes = (1..node_count).map(|step| (first_index + step) % node_count);
            let free_index = indexes.find(|&it| self.nodes[it].overload_end_time <= now);
            // A retry at the same node would make the sender's later nonces wait for the slowest node.
            attempt.node_index = free_index.unwrap_or((first_index + 1) % node_count) as u32;
            if free_index.is_some() && attempt.overload_count <= MAX_REDIRECT_COUNT {
                return self.route_attempt(now, attempt);
            }
            return self.backoff.defer_item(self.get_sender_id(&attempt), attempt, now + delay);
        }
        attempt.inapplicable_count += u8::from(
            error.has_code(ErrorCode::InapplicableTransaction)
                || error.has_code(ErrorCode::DeclinedTransaction),
        );
        if error.has_code(ErrorCode::InvalidTransaction)
            || attempt.inapplicable_count >= MAX_INAPPLICABLE_COUNT
        {
            self.refuse_attempt(attempt, error.to_string());
        } else {
            self.retry_attempt(now, attempt, error.to_string());
        }
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Hash;

    use super::*;
    use crate::trace::Transfer;

    const HINT: Duration = Duration::from_secs(3);

    /// Refuses a transaction of a new sender wherever it is queued, and returns those nodes' indexes.
    fn refuse_until_backoff(submitter: &mut Submitter, sender_index: usize) -> Vec<u32> {
        let now = Duration::ZERO;
        submitter.route_attempt(now, submitter.create_attempt(sender_index, 0));
        let mut node_indexes = Vec::new();
        while let Some(attempt) = submitter.nodes.iter_mut().find_map(|it| it.queue.pop_front()) {
            node_indexes.push(attempt.node_index);
            submitter.handle_answer(now, attempt, Some(RpcError::for_overload("busy", HINT)));
        }
        node_indexes
    }

    #[tokio::test]
    async fn refused_transaction_tries_two_nodes_without_a_hint_before_its_sender_backs_off() {
        // No request is sent.
        let create_transfer = |sender_index| Transfer { sender_index, ..Transfer::default() };
        let trace = Arc::new(Vec::from_iter((0..3).map(create_transfer)));
        let wallet = Arc::new(Wallet::new(Hash::ZERO, trace, Duration::ZERO));
        let mut submitter =
            Submitter::new(wallet, &["http://127.0.0.1:1"; 4], HINT, false).unwrap();
        assert_eq!(refuse_until_backoff(&mut submitter, 0), [0, 1, 2]);
        assert_eq!(refuse_until_backoff(&mut submitter, 1), [0, 3]);
        assert_eq!(refuse_until_backoff(&mut submitter, 2), [0]);
        assert_eq!(submitter.backoff.take_released(HINT / 2).len(), 0);
        assert_eq!(submitter.backoff.take_released(HINT).len(), 3);
    }
}
