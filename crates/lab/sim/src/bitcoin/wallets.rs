//! Deposits, double spends and stake transactions.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::{
    FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, WPubkeyHash, hashes::Hash as _,
    secp256k1::SecretKey,
};
use pawl_bitcoin::{NodeRole, RawBlock, RawTransaction, StakeOwner, convert_hash, to_node_hash};
use pawl_bitcoin_model::create_payment;
use pawl_certificate::{Amount, BlockId, Checkpoint, DoubleSignEvidence, Hash, hash_value};
use pawl_gadget::{ChainInput, StakeAction};
use pawl_signer::create_registration;
use rand::RngExt;

use super::{BitcoinSimulation, MachineKind, Task, setup::compute_lock_time};

const MAX_DEPOSIT_OUTPUTS: u64 = 3;
const MAX_DOUBLE_SPENDS: usize = 4;

pub(super) struct Deposit {
    pub sent_at: Duration,
    pub final_at: Option<Duration>,
    pub is_double_spent: bool,
    transaction: Transaction,
    /// The machine whose node has accepted it, and the number of that node's starts.
    entry: Option<(usize, u32)>,
}

pub(super) struct Wallets {
    /// In the model, a coinbase has an output for every index.
    faucet_hash: Hash,
    spent_count: u32,
    pub deposits: BTreeMap<Hash, Deposit>,
    /// The deposits that are not final, oldest first.
    pending_hashes: Vec<Hash>,
    pub is_stopped: bool,
}

pub(super) fn create_owner(machine: usize) -> StakeOwner {
    let seed = hash_value("pawl/simulated-owner", &(machine as u64));
    StakeOwner::new(SecretKey::from_slice(&seed.0).expect("nearly every hash is a key"))
}

fn create_output(recipient: u64, amount: u64) -> TxOut {
    let script_pubkey = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&recipient.to_le_bytes()));
    TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey }
}

impl Wallets {
    pub fn new(first_block: &RawBlock) -> Self {
        let faucet_hash = first_block.decode_transactions().expect("it was built here")[0].hash;
        Self {
            faucet_hash,
            spent_count: 0,
            deposits: BTreeMap::new(),
            pending_hashes: Vec::new(),
            is_stopped: false,
        }
    }

    pub fn has_faucet_input(&self, transaction: &Transaction) -> bool {
        convert_hash(transaction.input[0].previous_output.txid) == self.faucet_hash
    }

    pub fn take_outpoint(&mut self) -> (Hash, u32) {
        self.spent_count += 1;
        (self.faucet_hash, self.spent_count)
    }

    fn add_deposit(&mut self, sent_at: Duration, transaction: Transaction) {
        let hash = convert_hash(transaction.compute_txid());
        self.deposits.insert(
            hash,
            Deposit { sent_at, final_at: None, is_double_spent: false, transaction, entry: None },
        );
        self.pending_hashes.push(hash);
    }
}

impl BitcoinSimulation {
    pub(super) fn send_deposit(&mut self) {
        let traffic = &self.config.traffic;
        let (rate, account_count) = (traffic.deposits_per_second, traffic.account_count);
        if rate > 0.0 && !self.chain.wallets.is_stopped {
            let outputs = (0..self.rng.random_range(1..=MAX_DEPOSIT_OUTPUTS)).map(|_| {
                create_output(
                    self.rng.random_range(0..account_count),
                    self.rng.random_range(1..1_000_000),
                )
            });
            let transaction = create_payment(self.chain.wallets.take_outpoint(), outputs.collect());
            self.chain.wallets.add_deposit(self.now, transaction);
        }
        self.broadcast_deposits();
        let time = self.now + self.draw_interval(if rate > 0.0 { rate } else { 1.0 });
        self.schedule_task(time, Task::SendDeposit);
    }

    /// Like a wallet, sends a deposit again only after the node that accepted it has lost its mempool.
    fn broadcast_deposits(&mut self) {
        let mut hashes = std::mem::take(&mut self.chain.wallets.pending_hashes);
        hashes.retain(|hash| {
            self.chain.wallets.deposits[hash].final_at.is_none()
                && !self.chain.wallets.deposits[hash].is_double_spent
        });
        for hash in &hashes {
            let get_node =
                |machine: usize| &self.chain.machines[machine].nodes[&NodeRole::Enforcing];
            let deposit = &self.chain.wallets.deposits[hash];
            if deposit.entry.is_some_and(|(machine, count)| get_node(machine).start_count == count)
            {
                continue;
            }
            let machine = self.rng.random_range(0..self.chain.machines.len());
            let (node, raw) = (get_node(machine), RawTransaction::encode(&deposit.transaction));
            let is_stake_lock = deposit.transaction.output[0].script_pubkey.is_p2wsh();
            if node.is_responsive(self.now)
                && self.chain.machines[machine].config.kind == MachineKind::Honest
                // `pawl stake lock` first asks the pawl node.
                && (!is_stake_lock || self.nodes[machine].process.is_some())
            {
                let entry = (machine, node.start_count);
                let result = self
                    .call_node(machine, NodeRole::Enforcing, |node| node.send_transaction(&raw));
                self.chain
                    .wallets
                    .deposits
                    .entry(*hash)
                    .and_modify(|it| it.entry = result.map(|_| entry));
            }
        }
        self.chain.wallets.pending_hashes = hashes;
    }

    /// Returns transactions that conflict with the first deposits in `blocks`, which are newest first.
    pub(super) fn create_double_spends(&mut self, blocks: &[BlockId]) -> Vec<Transaction> {
        let hashes = blocks
            .iter()
            .rev()
            .flat_map(|block| self.chain.checker.list_transactions(&block.hash))
            .map(|it| it.hash);
        let hashes = Vec::from_iter(
            hashes
                .filter(|hash| self.chain.wallets.deposits.contains_key(hash))
                .take(MAX_DOUBLE_SPENDS),
        );
        let create_conflict = |hash| {
            let deposit = self.chain.wallets.deposits.get_mut(hash).expect("it was just found");
            deposit.is_double_spent |= deposit.final_at.is_none();
            Transaction { output: vec![create_output(u64::MAX, 1)], ..deposit.transaction.clone() }
        };
        hashes.iter().map(create_conflict).collect()
    }

    pub(super) fn lock_stake(&mut self, machine: usize, amount: u64, end: Duration) {
        let (owner, (hash, index)) = (create_owner(machine), self.chain.wallets.take_outpoint());
        let key = self.nodes[machine].key.as_deref().expect("a staker needs has_key");
        let registration = create_registration(key, &owner.get_owner_key().compute_address());
        let funding = (OutPoint::new(to_node_hash(hash), index), Amount(amount));
        let transaction =
            owner.create_lock(funding, &registration, compute_lock_time(Some(end)), FeeRate::ZERO);
        self.chain
            .wallets
            .add_deposit(self.now, transaction.expect("amount must be above the dust limit"));
    }

    pub(super) fn report_double_signer(&mut self, machine: usize, offender: usize) {
        let key = self.nodes[offender].key.as_deref().expect("an offender needs has_key");
        let first = Checkpoint {
            height: 1,
            ..Checkpoint::create_genesis(self.chain.genesis.compute_chain_id(), Hash::ZERO)
        };
        let second = Checkpoint { round: 1, ..first.clone() };
        let [first_signature, second_signature] =
            [&first, &second].map(|it| key.sign_message(&it.compute_hash().0));
        let evidence = DoubleSignEvidence {
            public_key: key.get_public_key(),
            first,
            first_signature,
            second,
            second_signature,
        };
        let action = StakeAction::SubmitEvidence(evidence.into());
        self.call_backend(machine, ChainInput::SubmitStakeAction(action));
    }
}
