//! Senders that keep sending new nonces after a refusal, and repeat the refused ones in order.
//!
//! They send far more than any node accepts, so a transfer exists only while a node has to answer it.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::Range,
    time::Duration,
};

use pawl_certificate::{Address, Amount, hash_value};
use pawl_chain::{Action, Transaction, TransactionError, mempool::RefusalCache};
use pawl_history::Event;
use pawl_observer::describe_transfer;
use rand::seq::IndexedRandom;

use super::{Simulation, Task, clients::Answer};
use crate::{cost, input_queue::Turn};

/// The requests of a flood have the indexes from this on.
pub(super) const FIRST_FLOOD_REQUEST: usize = 1 << 48;
const TICK: Duration = Duration::from_millis(20);
/// The delay of a retry without a hint.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A sender repeats what a node has accepted this long before it stopped.
const RELAY_TIME: Duration = Duration::from_secs(2);
/// A sender repeats twice as many transfers as its previous retry got accepted, within these bounds.
const RETRY_LENGTHS: (usize, usize) = (2, 1024);

#[derive(Clone, Debug)]
pub struct Flood {
    /// Test accounts, which take turns.
    pub senders: Range<u64>,
    pub transfers_per_second: f64,
    pub entry_nodes: Vec<usize>,
    /// Whether a sender stays at one node. Otherwise each new transfer goes to a random one.
    pub has_fixed_entry_nodes: bool,
    /// Whether senders repeat refused transfers. Otherwise nothing after a refusal can become final.
    pub has_retries: bool,
    pub end: Duration,
}

#[derive(Default)]
struct Sender {
    next_nonce: u64,
    /// In ascending order.
    refused_nonces: VecDeque<u64>,
    /// When the hint for the first of `refused_nonces` ends.
    retry_at: Duration,
    /// The transfers of the last retry that are unanswered, and that were accepted.
    unanswered_count: usize,
    accepted_count: usize,
}

struct Attempt {
    sender: u64,
    is_retry: bool,
    transaction: Transaction,
}

#[derive(Default)]
pub(super) struct FloodState {
    flood: Option<Flood>,
    senders: BTreeMap<u64, Sender>,
    created_count: u64,
    due_count: f64,
    attempts: HashMap<usize, Attempt>,
    attempt_count: usize,
    /// Those of the nodes' RPC servers.
    refusal_caches: BTreeMap<usize, RefusalCache>,
    /// The time, node, sender and nonce of the acceptances within [`RELAY_TIME`].
    unrelayed: VecDeque<(Duration, usize, u64, u64)>,
}

impl Sender {
    fn hold_nonce(&mut self, nonce: u64, retry_at: Duration) {
        let index = self.refused_nonces.partition_point(|it| *it < nonce);
        self.refused_nonces.insert(index, nonce);
        if index == 0 {
            self.retry_at = retry_at;
        }
    }
}

impl FloodState {
    pub fn get_transaction(&self, request: usize) -> Transaction {
        self.attempts[&request].transaction.clone()
    }

    /// Takes the `error` of the engine of `node` for any client's `request`.
    pub fn record_error(
        &mut self,
        now: Duration,
        node: usize,
        request: usize,
        error: &TransactionError,
    ) {
        if let Some(attempt) = self.attempts.get(&request) {
            self.refusal_caches.entry(node).or_default().record_error(
                now,
                &attempt.transaction,
                error,
            );
        }
    }

    /// Makes the senders repeat what `node`, which has stopped, may not have relayed.
    pub fn handle_stop(&mut self, node: usize) {
        for &(time, _, sender, nonce) in self.unrelayed.iter().filter(|it| it.1 == node) {
            self.senders.entry(sender).or_default().hold_nonce(nonce, time);
        }
        self.unrelayed.retain(|it| it.1 != node);
    }
}

impl Simulation {
    /// Starts `flood`, whose senders must send nothing else. A simulation has at most one.
    pub fn start_flood(&mut self, flood: Flood) {
        self.chain.flood.flood = Some(flood);
        self.continue_flood();
    }

    pub(super) fn continue_flood(&mut self) {
        let (now, state) = (self.now, &mut self.chain.flood);
        let Some(flood) = state.flood.clone().filter(|flood| now < flood.end) else { return };
        let mut transfers = Vec::new();
        for (index, sender) in state.senders.iter_mut().filter(|_| flood.has_retries) {
            if sender.unanswered_count == 0 && sender.retry_at <= now {
                let (min_length, max_length) = RETRY_LENGTHS;
                let length = (2 * sender.accepted_count).clamp(min_length, max_length);
                let length = length.min(sender.refused_nonces.len());
                (sender.unanswered_count, sender.accepted_count) = (length, 0);
                transfers.push((
                    *index,
                    Vec::from_iter(sender.refused_nonces.drain(..length)),
                    true,
                ));
            }
        }
        state.due_count += flood.transfers_per_second * TICK.as_secs_f64();
        while (state.created_count as f64) < state.due_count {
            let offset = state.created_count % (flood.senders.end - flood.senders.start);
            let index = flood.senders.start + offset;
            let sender = state.senders.entry(index).or_default();
            transfers.push((index, vec![sender.next_nonce], false));
            sender.next_nonce += 1;
            state.created_count += 1;
        }
        let mut nodes = flood.entry_nodes.clone();
        nodes.retain(|node| self.nodes[*node].is_responsive());
        let mut calls = BTreeMap::<usize, Vec<usize>>::new();
        for (sender, nonces, is_retry) in transfers.into_iter().filter(|it| !it.1.is_empty()) {
            let node = match flood.has_fixed_entry_nodes {
                true => nodes.get(sender as usize % nodes.len().max(1)),
                false => nodes.choose(&mut self.chain.clients.rng),
            };
            let call = calls.entry(*node.expect("an entry node of the flood runs")).or_default();
            call.extend(nonces.into_iter().map(|it| self.create_attempt(sender, it, is_retry)));
        }
        for (node, mut requests) in calls {
            self.nodes[node].meter.add_cost(cost::BATCHED_SUBMISSION, requests.len());
            requests.retain(|request| {
                let FloodState { attempts, refusal_caches, .. } = &mut self.chain.flood;
                let cache = refusal_caches.entry(node).or_default();
                let result = cache.check_transaction(now, &attempts[request].transaction);
                let refuse = |error: TransactionError| {
                    self.finish_flood_request(*request, node, Err(error.get_retry_after()))
                };
                result.map_err(refuse).is_ok()
            });
            self.request_turn(node, Turn::Submissions(requests));
        }
        self.schedule_task(now + TICK, Task::ContinueFlood);
    }

    fn create_attempt(&mut self, sender: u64, nonce: u64, is_retry: bool) -> usize {
        let recipient = Address(hash_value("pawl/flood-recipient", &sender).0);
        let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
        let key = &self.chain.clients.accounts[sender as usize];
        let transaction = key.sign_transaction(&self.chain_id, nonce, action);
        let state = &mut self.chain.flood;
        let request = FIRST_FLOOD_REQUEST + state.attempt_count;
        state.attempt_count += 1;
        state.attempts.insert(request, Attempt { sender, is_retry, transaction });
        request
    }

    pub(super) fn finish_flood_request(&mut self, request: usize, node: usize, answer: Answer) {
        let (now, state) = (self.now, &mut self.chain.flood);
        let Attempt { sender: index, is_retry, transaction } =
            state.attempts.remove(&request).expect("each request has one answer");
        let (sender, nonce) =
            (state.senders.entry(index).or_default(), transaction.get_body().nonce);
        sender.unanswered_count -= usize::from(is_retry);
        match answer {
            Ok(()) => {
                sender.accepted_count += usize::from(is_retry);
                while state.unrelayed.pop_front_if(|it| it.0 + RELAY_TIME < now).is_some() {}
                state.unrelayed.push_back((now, node, index, nonce));
                self.outcome.coverage.increment("flood_acceptances");
                self.charge_transactions(node, std::slice::from_ref(&transaction));
            }
            Err(hint) => sender.hold_nonce(nonce, now + hint.unwrap_or(RETRY_INTERVAL)),
        }
        // A node that gives no hint may have stopped after it took the transfer.
        if !matches!(answer, Err(Some(_)))
            && let Some(transfer) = describe_transfer(node, &transaction)
        {
            let submission = pawl_history::Submission { is_accepted: answer.is_ok(), ..transfer };
            self.chain.recorder.record_event(now, Event::Submitted(submission));
        }
    }
}
