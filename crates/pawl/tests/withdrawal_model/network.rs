//! A chain with real certificates and recoveries, behind nodes that lag, fail and lie.

use std::{cell::RefCell, time::Duration};

use pawl_api::{ErrorCode, ErrorData, RpcError, methods::*};
use pawl_certificate::{
    Committee, DepositProof, Hash, Receipt, RecoveredTree, RecoveryLink, RecoveryPoint,
    RecoveryProof, merkle,
};
use pawl_chain::{Action, Transaction};
use pawl_client::{ClientError, SecretUrl};
use pawl_fixtures::{TestChain, create_receipt, create_status};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::account::node_pool::Transport;

const TERM_LENGTH: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Healthy,
    /// A load balancer before nodes that are up to 3 s behind.
    Lagging,
    /// Performs half of the calls, and answers none.
    Unreachable,
    Hung,
    Syncing,
    Overloaded,
    /// Has no final transaction of any chain.
    Pruned,
    /// Has stored every transaction, whatever it says.
    Lying,
}

/// A transaction with the key of the withdrawal that first sent it.
#[derive(Clone)]
pub struct SentTransaction {
    pub transaction: Transaction,
    pub key: u64,
    chain_index: usize,
}

pub struct FinalTransaction {
    pub sent: SentTransaction,
    height: u64,
    time: Instant,
}

pub struct Network {
    pub rng: StdRng,
    pub conditions: [Condition; 3],
    /// By nonce.
    pub final_transactions: Vec<FinalTransaction>,
    sent_transactions: Vec<SentTransaction>,
    /// Oldest first. Each starts with an empty checkpoint.
    chains: Vec<TestChain>,
    links: Vec<RecoveryLink>,
}

fn create_chain(chain_id: Hash, stakes: &[u64], receipts: Vec<Receipt>) -> TestChain {
    let mut chain = TestChain::with_chain_id(chain_id, stakes, TERM_LENGTH);
    chain.append_checkpoint(receipts);
    chain
}

fn create_error(code: ErrorCode, height: u64) -> RpcError {
    let data = Some(ErrorData { checkpoint_height: Some(height), ..ErrorData::default() });
    RpcError { data, ..RpcError::new(code, "") }
}

impl Network {
    pub fn new(rng: StdRng) -> Self {
        Self {
            rng,
            conditions: [Condition::Healthy; 3],
            final_transactions: Vec::new(),
            sent_transactions: Vec::new(),
            chains: vec![create_chain(Hash::ZERO, &[1], Vec::new())],
            links: Vec::new(),
        }
    }

    fn get_chain(&self) -> &TestChain {
        &self.chains[self.links.len()]
    }

    pub fn get_chain_id(&self) -> Hash {
        self.get_chain().committees[0].get_record().chain_id
    }

    pub fn select_committee(&mut self) -> Committee {
        let last_height = self.get_chain().entries.len() as u64;
        let height = self.rng.random_range(1..=last_height);
        self.get_chain().get_committee(height).clone()
    }

    /// Finalizes any transaction with the next nonce that was ever sent for the present chain.
    pub fn finalize_transaction(&mut self) {
        let position = (self.links.len(), self.final_transactions.len() as u64);
        let mut candidates = self.sent_transactions.clone();
        candidates.retain(|it| (it.chain_index, it.transaction.get_body().nonce) == position);
        let Some(sent) = candidates.choose(&mut self.rng).cloned() else { return };
        let Action::Transfer { amount, .. } = sent.transaction.get_body().action else {
            unreachable!("the model sends only transfers")
        };
        let transaction_hash = sent.transaction.get_hash();
        let chain = &mut self.chains[sent.chain_index];
        chain.append_checkpoint(vec![Receipt { transaction_hash, amount, ..create_receipt(0) }]);
        let (height, time) = (chain.entries.len() as u64, Instant::now());
        self.final_transactions.push(FinalTransaction { sent, height, time });
    }

    fn list_recovered_leaves(&self, chain_count: usize) -> Vec<Hash> {
        let entries = self.chains[..chain_count].iter().flat_map(|chain| &chain.entries);
        let hashes = entries.map(|entry| entry.certificate.checkpoint_hash);
        hashes.map(|hash| RecoveredTree::compute_leaf(hash, Hash::ZERO)).collect()
    }

    pub fn recover_chain(&mut self) {
        let checkpoint_height = self.get_chain().entries.len() as u64;
        let checkpoint_hash = self.get_chain().get_certificate(checkpoint_height).checkpoint_hash;
        let point =
            RecoveryPoint { chain_id: self.get_chain_id(), checkpoint_height, checkpoint_hash };
        let tree = Some(RecoveredTree::new(self.list_recovered_leaves(self.chains.len())));
        let link = RecoveryLink { point, genesis_hash: Hash::ZERO, tree };
        self.links.push(link);
        self.chains.push(create_chain(link.compute_chain_id(), &[1], Vec::new()));
    }

    fn create_proof(&self, entry: &FinalTransaction, trusted_term: u64) -> DepositProof {
        let (chain_index, height) = (entry.sent.chain_index, entry.height);
        let chain = &self.chains[chain_index];
        if chain_index == self.links.len() {
            // The command may have the record of a halted chain.
            let last_term = (chain.entries.len() as u64 - 1) / TERM_LENGTH;
            return chain.create_linked_proof(height, 0, trusted_term.min(last_term));
        }
        let entry_index = self.list_recovered_leaves(chain_index).len() + height as usize - 1;
        let recovery = RecoveryProof {
            link: self.links[self.links.len() - 1],
            entry_index: entry_index as u64,
            transactions_hash: Hash::ZERO,
            path: merkle::compute_path(self.list_recovered_leaves(self.links.len()), entry_index),
        };
        let proof = chain.create_proof(height, 0);
        let certificate = RecoveryProof::wrap_checkpoint(proof.certificate.checkpoint.clone());
        DepositProof { certificate, recovery: Some(recovery.into()), ..proof }
    }

    /// Returns the answer of an honest node, which has not seen the last `lag` of the present chain.
    fn answer_call(
        &self,
        method: &str,
        parameters: &Value,
        hash: Hash,
        lag: Duration,
        is_pruned: bool,
    ) -> Result<Value, RpcError> {
        let is_halted = |it: &FinalTransaction| it.sent.chain_index < self.links.len();
        let count =
            self.final_transactions.partition_point(|it| is_halted(it) || it.time.elapsed() >= lag);
        let finalized = &self.final_transactions[..count];
        let height = finalized.last().filter(|it| !is_halted(it)).map_or(1, |it| it.height);
        let entry = finalized
            .iter()
            .find(|it| it.sent.transaction.get_hash() == hash)
            .filter(|_| !is_pruned);
        let sent = self.sent_transactions.iter().find(|it| it.transaction.get_hash() == hash);
        let sent = sent.filter(|it| it.chain_index == self.links.len());
        let is_nonce_used = sent.is_some_and(|it| it.transaction.get_body().nonce < count as u64);
        let describe_status = |status: &str| json!({ "transaction_hash": hash, "status": status });
        let code = match (method, entry) {
            (GetStatus::NAME, _) => return Ok(create_status(self.get_chain(), height)),
            (GetRecovery::NAME, _) => {
                return Ok(json!({ "links": self.links, "has_history": true }));
            }
            (GetAccount::NAME, _) => {
                return Ok(json!({
                    "balance": "0", "nonce": count, "next_nonce": count, "stake": "0", "stakes": [],
                    "checkpoint_height": height,
                }));
            }
            (GetDepositProof::NAME, Some(entry)) => {
                return Ok(json!(
                    self.create_proof(entry, parameters["trusted_term"].as_u64().unwrap())
                ));
            }
            (_, Some(_)) => return Ok(describe_status("final")),
            // A node that is behind can also lack a relayed transaction.
            (GetTransaction::NAME, _) if lag > Duration::from_secs(1) => ErrorCode::NotFound,
            (SendTransaction::NAME | GetTransaction::NAME, _)
                if sent.is_some() && !is_nonce_used =>
            {
                return Ok(describe_status("pending"));
            }
            (SendTransaction::NAME, _) if sent.is_none() => ErrorCode::InvalidTransaction,
            _ if is_pruned => ErrorCode::Pruned,
            (SendTransaction::NAME, _) => ErrorCode::InapplicableTransaction,
            // A node may never have stored a failed transaction.
            (GetTransaction::NAME, _) if is_nonce_used && hash.0[0] < 128 => {
                return Ok(describe_status("failed"));
            }
            _ => ErrorCode::NotFound,
        };
        Err(create_error(code, height))
    }

    fn forge_answer(
        &mut self,
        method: &str,
        hash: Hash,
        truth: Result<Value, RpcError>,
    ) -> Result<Value, RpcError> {
        use ErrorCode::*;
        let mut value = truth.clone().unwrap_or_default();
        match (method, self.rng.random_range(0..4)) {
            (GetAccount::NAME, _) => {
                (value["nonce"], value["checkpoint_height"]) = (json!(u64::MAX), json!(0))
            }
            (GetRecovery::NAME, _) => value["links"] = json!([]),
            (GetTransaction::NAME, 0 | 1) => {
                let status = ["final", "failed"].choose(&mut self.rng);
                value = json!({ "transaction_hash": hash, "status": status });
            }
            (GetDepositProof::NAME, 0) => {
                let receipt = Receipt { transaction_hash: hash, ..create_receipt(0) };
                value = json!(
                    create_chain(self.get_chain_id(), &[1, 1], vec![receipt]).create_proof(1, 0)
                );
            }
            (GetDepositProof::NAME, variant) => {
                let Some(entry) = self.final_transactions.last() else { return truth };
                value = json!(self.create_proof(entry, 0));
                if variant == 1 {
                    value["receipt"]["transaction_hash"] = json!(hash);
                }
            }
            (GetTransaction::NAME, _) => return Err(create_error(NotFound, u64::MAX)),
            (SendTransaction::NAME, 0..3) => {
                let codes = [InvalidTransaction, InapplicableTransaction, DeclinedTransaction];
                return Err(create_error(*codes.choose(&mut self.rng).unwrap(), u64::MAX));
            }
            _ => return truth,
        }
        Ok(value)
    }
}

/// The connection of one command to one node.
pub struct ModelTransport<'a> {
    pub network: &'a RefCell<Network>,
    pub node_index: usize,
    /// The command's withdrawal, and the chain for which it signs.
    pub key: u64,
    pub chain_index: usize,
}

impl ModelTransport<'_> {
    pub fn new(network: &RefCell<Network>, node_index: usize, key: u64) -> ModelTransport<'_> {
        ModelTransport { network, node_index, key, chain_index: network.borrow().links.len() }
    }

    /// Returns `None` if the node does not answer.
    fn perform_call(&self, method: &str, parameters: &Value) -> Option<Result<Value, RpcError>> {
        let network = &mut *self.network.borrow_mut();
        let condition = network.conditions[self.node_index];
        let mut hash =
            serde_json::from_value(parameters["transaction_hash"].clone()).unwrap_or(Hash::ZERO);
        if let Some(text) = parameters["transaction"].as_str() {
            let transaction: Transaction =
                borsh::from_slice(&const_hex::decode(text).unwrap()).unwrap();
            hash = transaction.get_hash();
            if condition == Condition::Overloaded {
                return Some(Err(RpcError::for_overload("", Duration::from_secs(1))));
            }
            let is_new = network.sent_transactions.iter().all(|it| it.transaction != transaction);
            if is_new && (condition != Condition::Unreachable || network.rng.random()) {
                let Self { key, chain_index, .. } = *self;
                network.sent_transactions.push(SentTransaction { transaction, key, chain_index });
            }
        }
        let max_lag_ms = if condition == Condition::Lagging { 3000 } else { 0 };
        let lag = Duration::from_millis(network.rng.random_range(0..=max_lag_ms));
        let truth =
            network.answer_call(method, parameters, hash, lag, condition == Condition::Pruned);
        match (condition, method) {
            (Condition::Unreachable | Condition::Hung, _) => None,
            (Condition::Syncing, GetTransaction::NAME | GetAccount::NAME) => {
                Some(Err(create_error(ErrorCode::Syncing, 0)))
            }
            (Condition::Lying, _) => Some(network.forge_answer(method, hash, truth)),
            _ => Some(truth),
        }
    }
}

impl Transport for ModelTransport<'_> {
    fn get_url(&self) -> SecretUrl {
        SecretUrl::new(&format!("http://node-{}", self.node_index))
    }

    async fn call<M: Method>(&self, parameters: M) -> Result<M::Output, ClientError> {
        let draw_latency =
            || Duration::from_millis(self.network.borrow_mut().rng.random_range(1..300));
        sleep(draw_latency()).await;
        let answer = self.perform_call(M::NAME, &json!(parameters));
        let is_hung = self.network.borrow().conditions[self.node_index] == Condition::Hung;
        sleep(if is_hung { Duration::from_secs(20) } else { draw_latency() }).await;
        let answer =
            answer.ok_or(ClientError::Transport { url: self.get_url(), reason: String::new() })?;
        Ok(serde_json::from_value(answer?).unwrap())
    }
}
