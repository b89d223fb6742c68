//! The faults and transactions of a scenario that runs beside Bitcoin-family nodes.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{FeeRate, OutPoint, Transaction, TxOut};
use pawl_bitcoin::{StakeOwner, convert_hash};
use pawl_certificate::{Amount, Hash};
use serde::{Deserialize, Serialize};

use super::{Action, Branch, DirectoryState, Fault, Plan, Scenario};
use crate::{
    layout::{DEFAULT_STAKE, Network},
    trace::Transfer,
    work_chain::{
        ChainHistory,
        coins::{
            COIN_VALUE, Coin, create_account_script, create_key_script, derive_payer_key,
            derive_stake_owner_key, derive_wallet_key,
        },
    },
};

/// Above the limit below which nodes relay no output.
const MIN_PAYMENT: u64 = 10_000;
const FEE_RATE: FeeRate = FeeRate::from_sat_per_kwu(2500);
const MAX_PREMINED_BLOCK_COUNT: u64 = 40_000;
const MAX_STAKE_AMOUNT: u64 = 9_000_000_000;

/// A pool with an unmodified node mines in private, and then connects to the border node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StockFork {
    /// Its share of the hash rate, of which `chain.blocks_per_s` is the rest.
    pub hash_share: f64,
    /// Blocks that it mines at once, in addition.
    #[serde(default)]
    pub premined_block_count: u64,
    /// Releases the fork early, once it outweighs this many public blocks.
    pub release_depth: Option<u64>,
    /// Deposits to the first node's wallet that the fork spends again.
    #[serde(default)]
    pub double_spend_count: u32,
}

/// Which of a node's two processes a kill or a pause acts on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessSelection {
    #[default]
    Pawl,
    /// The enforcing node.
    Node,
    Both,
}

/// What a killed enforcing node restarts from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeDisk {
    #[default]
    Same,
    Old,
    /// Without even the blocks up to the anchor.
    Empty,
    /// The same directory, with `-reindex`.
    Reindex,
}

/// The transactions with which a fault spends one coin, on one branch or on both.
pub struct CoinSpend {
    pub fault_index: usize,
    /// The node whose stake it locks; `None` for a double spend.
    pub node_index: Option<usize>,
    /// The occurrence of the [`StockFork`] whose pool sends both lists when it starts.
    pub fork_index: Option<usize>,
    pub public: Vec<Transaction>,
    pub private: Vec<Transaction>,
}

pub fn compute_transaction_hash(transaction: &Transaction) -> Hash {
    convert_hash(transaction.compute_txid())
}

impl CoinSpend {
    /// Returns the transaction that locks the stake, or the public deposit.
    pub fn get_subject(&self) -> &Transaction {
        self.public.last().or(self.private.last()).expect("it exists on at least one branch")
    }
}

impl Scenario {
    /// Refuses what only the other kind of chain has.
    pub(super) fn validate_work_chain_fault(&self, fault: &Fault) -> Result<()> {
        let (process, restart) =
            (fault.target.process, fault.action.get_restart().unwrap_or_default());
        let Some(work_chain) = self.work_chain else {
            let needs_work_chain =
                matches!(fault.action, Action::StockFork(_) | Action::EmptyBlocks { .. });
            ensure!(
                !needs_work_chain
                    && process == ProcessSelection::Pawl
                    && restart.node_disk == NodeDisk::Same,
                "this action, target.process and node_disk need a work_chain"
            );
            return Ok(());
        };
        ensure!(
            process == ProcessSelection::Pawl || fault.action.stops_processes(),
            "target.process needs a kill or a pause"
        );
        ensure!(
            process != ProcessSelection::Pawl || restart.node_disk == NodeDisk::Same,
            "node_disk needs the target.process node or both"
        );
        ensure!(
            process != ProcessSelection::Node
                || [restart.disk, restart.guard] == [DirectoryState::Same; 2],
            "disk and guard need the target.process pawl or both"
        );
        match &fault.action {
            Action::StockFork(fork) => {
                let StockFork { hash_share, premined_block_count: count, .. } = *fork;
                ensure!(
                    (0.0..1.0).contains(&hash_share),
                    "hash_share is {hash_share}, not 0 to below 1"
                );
                ensure!(
                    count <= MAX_PREMINED_BLOCK_COUNT,
                    "premined_block_count is {count}, above {MAX_PREMINED_BLOCK_COUNT}"
                );
                ensure!(fault.duration.is_some(), "this action needs a duration");
            }
            Action::EmptyBlocks { .. } => ensure!(
                !work_chain.has_mweb(),
                "this action needs work_chain.mweb = false, because only a node builds an extension block"
            ),
            Action::LockStake(change) => {
                let amount = change.amount.unwrap_or(DEFAULT_STAKE);
                ensure!(
                    (MIN_PAYMENT..=MAX_STAKE_AMOUNT).contains(&amount),
                    "amount is {amount}, not {MIN_PAYMENT} to {MAX_STAKE_AMOUNT}"
                );
                ensure!(
                    fault.repeat.is_none()
                        && !fault.target.groups.is_empty()
                        && fault.target.groups.iter().all(|name| self.groups[name].stake == 0),
                    "beside a work_chain, only groups with stake = 0 can lock stake, and only once"
                );
            }
            action if action.stops_processes() || action.is_on_consumer() => {}
            _ => bail!("this action exists only on the built-in chain"),
        }
        Ok(())
    }

    /// Returns the coins that the double spends of all occurrences take. They precede the traffic's.
    pub fn count_double_spends(&self) -> usize {
        let count_spends = |fault: &Fault| match fault.action {
            Action::StockFork(fork) => {
                fork.double_spend_count as usize
                    * fault.repeat.as_ref().map_or(1, |it| it.count as usize)
            }
            _ => 0,
        };
        self.faults.values().map(count_spends).sum()
    }
}

impl Network {
    /// # Panics
    /// On the built-in chain.
    pub fn get_history(&self) -> &ChainHistory {
        &self.layout.work_chain.as_ref().expect("the network has a work chain").history
    }
}

impl Plan {
    /// Returns the payment for `transfer`, which is at `index` of the trace. It spends a coin of its own.
    pub fn sign_payment(
        &self,
        network: &Network,
        index: usize,
        transfer: &Transfer,
    ) -> Transaction {
        let scenario = self.get_scenario();
        let coin = network
            .layout
            .get_payment_coin(network.get_history(), scenario.count_double_spends() + index);
        let payment = TxOut {
            value: bitcoin::Amount::from_sat(
                MIN_PAYMENT + transfer.amount % (COIN_VALUE.to_sat() / 2),
            ),
            script_pubkey: create_account_script(
                transfer.recipient_index % scenario.chain.account_count.max(1),
            ),
        };
        coin.sign_payment(self.settings.seed, payment)
    }

    /// Returns the double spends and stake locks of all faults.
    pub fn list_coin_spends(&self, network: &Network) -> Result<Vec<CoinSpend>> {
        let (seed, layout, history) = (self.settings.seed, &network.layout, network.get_history());
        let pay_key = |coin: Coin, key| {
            vec![coin.sign_payment(
                seed,
                TxOut { value: COIN_VALUE / 2, script_pubkey: create_key_script(&key) },
            )]
        };
        let (mut spends, mut coin_indexes) = (Vec::new(), 0..);
        for (fault_index, fault) in self.faults.iter().enumerate() {
            match self.get_action(fault) {
                Action::StockFork(fork) => {
                    for index in coin_indexes.by_ref().take(fork.double_spend_count as usize) {
                        let coin = layout.get_payment_coin(history, index);
                        spends.push(CoinSpend {
                            fault_index,
                            node_index: None,
                            fork_index: Some(fault_index),
                            public: pay_key(coin, derive_wallet_key(seed)),
                            private: pay_key(coin, derive_payer_key(seed)),
                        });
                    }
                }
                Action::LockStake(change) => {
                    let find_fork = |name| {
                        let index = self
                            .faults
                            .iter()
                            .position(|it| it.name == name && it.start == fault.start);
                        index.with_context(|| {
                            format!("{} does not start with an occurrence of {name}", fault.name)
                        })
                    };
                    let fork_index = change.branch.get_fork_name().map(find_fork).transpose()?;
                    for &node_index in &fault.nodes {
                        let coin = layout.get_staking_coin(history, node_index);
                        let lock = self.sign_lock(
                            network,
                            node_index,
                            coin,
                            change.amount.unwrap_or(DEFAULT_STAKE),
                        )?;
                        let (public, private) = match change.branch {
                            Branch::Public => (lock, Vec::new()),
                            Branch::Fork(_) => (Vec::new(), lock),
                            Branch::ConflictingWith(_) => {
                                (lock, pay_key(coin, derive_payer_key(seed)))
                            }
                        };
                        spends.push(CoinSpend {
                            fault_index,
                            node_index: Some(node_index),
                            fork_index,
                            public,
                            private,
                        });
                    }
                }
                _ => {}
            }
        }
        Ok(spends)
    }

    /// Returns the transaction that funds a node's registration, and the one that locks its stake.
    fn sign_lock(
        &self,
        network: &Network,
        node_index: usize,
        coin: Coin,
        amount: u64,
    ) -> Result<Vec<Transaction>> {
        let (seed, genesis_time) =
            (self.settings.seed, Duration::from_millis(network.get_history().time_ms));
        let owner = StakeOwner::new(derive_stake_owner_key(seed, node_index));
        let lock = network.layout.create_stake_lock(node_index, genesis_time);
        let registration = network.layout.register_signer(node_index, &lock);
        let amount = amount + owner.compute_lock_fee(&registration, lock.lock_time, FEE_RATE).0;
        let script_pubkey = owner.create_funding_script(&registration);
        let funding = coin
            .sign_payment(seed, TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey });
        let input = (OutPoint::new(funding.compute_txid(), 0), Amount(amount));
        Ok(vec![funding, owner.create_lock(input, &registration, lock.lock_time, FEE_RATE)?])
    }
}
