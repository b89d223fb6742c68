//! The clients that send transactions.

use std::{
    collections::{BTreeMap, HashSet},
    mem,
    time::Duration,
};

use pawl_certificate::{Address, Amount, Hash, PublicKey, hash_value};
use pawl_chain::{
    AccountKey, Action, Transaction, TransactionError, ledger::StateView, mempool::TransactionState,
};
use pawl_engine::{Engine, Protocol, SubmissionId};
use pawl_history::{Event, Id, Submission};
use pawl_observer::describe_transfer;
use pawl_signer::create_registration;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{Simulation, Task, flood::FIRST_FLOOD_REQUEST, setup::get_stake_account};
use crate::{Role, Trigger, cost, input_queue::Turn};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The error holds the node's retry hint, if it gave one.
pub(super) type Answer = Result<(), Option<Duration>>;

pub(super) struct Request {
    pub transaction: Transaction,
    /// The time of the first attempt, from which its wait counts.
    created_at: Duration,
    /// The node that accepted it, and must not lose it while its disk is intact.
    accepting_node: Option<usize>,
    /// Whether another transaction with the same nonce exists.
    pub is_double_spent: bool,
    /// Whether it is the second of a double spend, which is sent only once.
    is_conflicting: bool,
}

pub(super) struct Clients {
    pub accounts: Vec<AccountKey>,
    nonces: Vec<u64>,
    pub requests: Vec<Request>,
    /// The `lock_stake` requests that are not final.
    pending_locks: Vec<(usize, PublicKey)>,
    generation: u32,
    /// All nodes if empty.
    entry_nodes: Vec<usize>,
    /// For each node, the requests that its engine has yet to answer.
    submissions: Vec<BTreeMap<SubmissionId, Vec<usize>>>,
    /// For each node, the transactions whose verification has been charged.
    charged_transactions: Vec<HashSet<Hash>>,
    pub rng: ChaCha8Rng,
}

impl Clients {
    pub fn new(accounts: Vec<AccountKey>, node_count: usize, rng: ChaCha8Rng) -> Self {
        let nonces = vec![0; accounts.len()];
        Self {
            accounts,
            nonces,
            requests: Vec::new(),
            pending_locks: Vec::new(),
            generation: 0,
            entry_nodes: Vec::new(),
            submissions: vec![BTreeMap::new(); node_count],
            charged_transactions: vec![HashSet::new(); node_count],
            rng,
        }
    }

    pub fn get_transaction(&self, request: usize) -> Transaction {
        self.requests[request].transaction.clone()
    }
}

impl Simulation {
    /// Makes clients send their transactions only to `nodes`.
    pub fn set_entry_nodes(&mut self, nodes: &[usize]) {
        self.chain.clients.entry_nodes = nodes.to_vec();
    }

    pub(super) fn set_deposit_rate(&mut self, deposits_per_second: f64) {
        self.config.traffic.deposits_per_second = deposits_per_second;
        self.chain.clients.generation += 1;
        self.schedule_deposit();
    }

    fn schedule_deposit(&mut self) {
        let sample = -(1.0 - self.chain.clients.rng.random::<f64>()).ln();
        if let Ok(gap) =
            Duration::try_from_secs_f64(sample / self.config.traffic.deposits_per_second)
        {
            self.schedule_task(
                self.now + gap,
                Task::CreateDeposit { generation: self.chain.clients.generation },
            );
        }
    }

    pub(super) fn continue_traffic(&mut self, generation: u32) {
        if generation == self.chain.clients.generation {
            // A log-uniform index approximates a Zipf distribution.
            let bound = (self.config.traffic.account_count + 1) as f64;
            let sender = bound.powf(self.chain.clients.rng.random()) as u64 - 1;
            let is_double_spent =
                self.chain.clients.rng.random_bool(self.config.traffic.double_spend_probability);
            self.send_deposit(sender, is_double_spent);
            self.schedule_deposit();
        }
    }

    /// Sends a deposit from test account `sender`, and a second one with its nonce if `is_double_spent`.
    pub fn send_deposit(&mut self, sender: u64, is_double_spent: bool) {
        let is_attacked = self.config.nodes.iter().any(|node| {
            matches!(&node.role, Role::MaliciousMiner(miner) if matches!(&miner.strategy,
                pawl_adversary::Strategy::PrivateFork(fork) if fork.double_spend_accounts.contains(&sender)))
        });
        for is_conflicting in [false, true].into_iter().take(1 + usize::from(is_double_spent)) {
            let index = self.chain.clients.requests.len() as u64;
            let recipient = Address(hash_value("pawl/simulated-recipient", &(index % 16)).0);
            let amount = Amount(self.chain.clients.rng.random_range(1..1_000_000));
            let action = Action::Transfer { recipient, amount, memo: index.to_string() };
            self.chain.clients.nonces[sender as usize] -= u64::from(is_conflicting);
            let index = self.create_request(sender, action);
            let request = &mut self.chain.clients.requests[index];
            (request.is_double_spent, request.is_conflicting) =
                (is_double_spent || is_attacked, is_conflicting);
            self.submit_request(index);
        }
    }

    fn create_request(&mut self, sender: u64, action: Action) -> usize {
        let Clients { accounts, nonces, requests, .. } = &mut self.chain.clients;
        let nonce = &mut nonces[sender as usize];
        let transaction =
            accounts[sender as usize].sign_transaction(&self.chain_id, *nonce, action);
        *nonce += 1;
        requests.push(Request {
            transaction,
            created_at: self.now,
            accepting_node: None,
            is_double_spent: false,
            is_conflicting: false,
        });
        requests.len() - 1
    }

    pub(super) fn create_lock_request(&mut self, node: usize, stake: u64) -> usize {
        let account = get_stake_account(&self.config, node);
        let key = self.nodes[node].key.clone().expect("a node that locks stake needs has_key");
        let owner = self.chain.clients.accounts[account as usize].get_address();
        let registration = Box::new(create_registration(&*key, &owner));
        let amount = Amount(stake * self.config.parameters.minimum_stake.0);
        let request = self.create_request(account, Action::LockStake { amount, registration });
        self.chain.clients.pending_locks.push((request, key.get_public_key()));
        request
    }

    pub(super) fn create_unlock_request(&mut self, node: usize) -> usize {
        let public_key =
            self.get_public_key(node).expect("a node that unlocks stake needs has_key");
        self.create_request(
            get_stake_account(&self.config, node),
            Action::UnlockStake { public_key },
        )
    }

    /// Returns a random honest node that answers clients.
    pub(super) fn draw_responsive_node(&mut self) -> Option<usize> {
        let candidates = self.nodes.iter().enumerate();
        let candidates = candidates.filter(|(_, node)| node.is_honest && node.is_responsive());
        candidates.map(|(index, _)| index).choose(&mut self.chain.clients.rng)
    }

    /// Sends the request to a random node, and retries until one accepts it or its nonce is final.
    pub(super) fn submit_request(&mut self, index: usize) {
        let node = if self.chain.clients.entry_nodes.is_empty() {
            self.draw_responsive_node()
        } else {
            let nodes = self.chain.clients.entry_nodes.iter().copied();
            nodes
                .filter(|node| self.nodes[*node].is_responsive())
                .choose(&mut self.chain.clients.rng)
        };
        match node {
            Some(node) => self.request_turn(node, Turn::Submissions(vec![index])),
            None => self.finish_request(index, 0, Err(None)),
        }
    }

    pub(super) fn charge_transactions(&mut self, node: usize, transactions: &[Transaction]) {
        let charged = &mut self.chain.clients.charged_transactions[node];
        let new_count = transactions.iter().filter(|it| charged.insert(it.get_hash())).count();
        self.nodes[node].meter.add_cost(cost::TRANSACTION, new_count);
    }

    /// Fails the unanswered requests of a process that has ended.
    pub(super) fn fail_requests(&mut self, node: usize, queued_requests: Vec<usize>) {
        self.chain.flood.handle_stop(node);
        let submitted =
            mem::take(&mut self.chain.clients.submissions[node]).into_values().flatten();
        for request in submitted.chain(queued_requests) {
            self.finish_request(request, node, Err(None));
        }
    }

    pub(super) fn deliver_requests(&mut self, node: usize, requests: &[usize]) {
        let mut transactions = Vec::with_capacity(requests.len());
        for &index in requests {
            if index >= FIRST_FLOOD_REQUEST {
                transactions.push(self.chain.flood.get_transaction(index));
                self.nodes[node].meter.add_cost(cost::LOAD_CHECK, 1);
            } else {
                transactions.push(self.chain.clients.get_transaction(index));
                self.nodes[node].meter.add_cost(cost::SUBMISSION, 1);
                self.charge_transactions(node, &transactions[transactions.len() - 1..]);
            }
        }
        let reading = self.nodes[node].read_clock(self.now);
        let engine = self.nodes[node].get_engine().expect("only a running process has turns");
        let result = engine.submit_transactions(reading, &transactions);
        match result {
            Ok(id) => drop(self.chain.clients.submissions[node].insert(id, requests.to_vec())),
            Err(_) => {
                requests.iter().for_each(|&index| self.finish_request(index, node, Err(None)))
            }
        }
        self.call_process(node, |_, _| result);
    }

    pub(super) fn collect_submission_results(&mut self, node: usize) {
        while let Some((id, results)) =
            self.nodes[node].get_engine().and_then(Engine::poll_submission)
        {
            let requests =
                self.chain.clients.submissions[node].remove(&id).expect("each id has one result");
            assert_eq!(requests.len(), results.len(), "submission {id} of node {node}");
            for (index, result) in requests.into_iter().zip(results) {
                if matches!(result, Err(TransactionError::Overloaded { .. })) {
                    let is_idle = self.nodes[node].hardware.cpu_share.is_infinite();
                    self.outcome.coverage.increment("overload_refusals");
                    self.outcome
                        .coverage
                        .add_count("overload_refusals_by_idle_nodes", is_idle.into());
                }
                if let Err(error) = &result {
                    self.chain.flood.record_error(self.now, node, index, error);
                }
                self.finish_request(index, node, result.map_err(|error| error.get_retry_after()));
            }
        }
    }

    /// Records the answer of `node`, or its failure to answer, and schedules the retry.
    pub(super) fn finish_request(&mut self, index: usize, node: usize, answer: Answer) {
        if index >= FIRST_FLOOD_REQUEST {
            return self.finish_flood_request(index, node, answer);
        }
        let is_accepted = answer.is_ok();
        if is_accepted {
            self.nodes[node].disk.lock_state().count_trigger(Trigger::Acceptance);
        }
        let request = &mut self.chain.clients.requests[index];
        request.accepting_node = is_accepted.then_some(node);
        let body = request.transaction.get_body();
        let is_nonce_final = |engine: &mut Engine| {
            let account = engine.get_ledger().get_account(&body.sender, StateView::Final);
            account.is_ok_and(|account| account.nonce > body.nonce)
        };
        if let Err(retry_delay) = answer
            && !request.is_conflicting
            && !self.nodes[node].get_engine().is_some_and(is_nonce_final)
        {
            self.schedule_task(
                self.now + retry_delay.unwrap_or(RETRY_INTERVAL),
                Task::Submit { request: index },
            );
        }
        let request = &self.chain.clients.requests[index];
        if let Some(transfer) = describe_transfer(node, &request.transaction) {
            let is_double_spent = request.is_double_spent;
            let submission =
                Submission { is_deposit: true, is_accepted, is_double_spent, ..transfer };
            self.chain.recorder.record_event(request.created_at, Event::Submitted(submission));
        }
    }

    /// Sends again what only the replaced disk of `node` may have held. No other fault makes a
    /// client repeat an accepted transaction.
    pub(super) fn resubmit_requests_of(&mut self, node: usize) {
        for index in 0..self.chain.clients.requests.len() {
            let request = &mut self.chain.clients.requests[index];
            if request.accepting_node.take_if(|accepting_node| *accepting_node == node).is_some() {
                self.schedule_task(self.now + RETRY_INTERVAL, Task::Submit { request: index });
            }
        }
    }

    /// Records the `lock_stake` transactions that are final on `node`.
    pub(super) fn record_final_locks(&mut self, node: usize) {
        for (request, key) in self.chain.clients.pending_locks.clone() {
            let hash = self.chain.clients.requests[request].transaction.get_hash();
            let state = self.call_process(node, |process, _| {
                let engine = process.get_engine();
                Ok(engine.get_mempool().get_transaction_state(engine.get_ledger(), &hash)?)
            });
            if let Some(TransactionState::Final { checkpoint_height, .. }) = state.flatten() {
                self.chain.clients.pending_locks.retain(|&(other, _)| other != request);
                self.outcome.coverage.increment("stake_locks_final");
                let key = Id::from_bytes(&key.0);
                self.chain
                    .recorder
                    .record_event(self.now, Event::StakeLocked { key, checkpoint_height });
            }
        }
    }
}
