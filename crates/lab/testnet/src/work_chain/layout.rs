//! What a test network has in addition if it runs beside Bitcoin-family nodes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use bitcoin::TxOut;
use pawl_bitcoin::{BitcoinGenesis, GenesisStake, StakeLock, convert_hash};
use pawl_certificate::{Amount, PROTOCOL_VERSION, StakeRegistration};
use pawl_node::config::WorkChainConfig;
use pawl_signer::create_registration;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::{
    ChainHistory, NodeLauncher, PORTS_PER_WORK_NODE, WorkChain, WorkNode,
    coins::{
        COIN_VALUE, Coin, compute_owner_key, create_key_script, derive_payer_key,
        derive_stake_owner_key,
    },
};
use crate::layout::{Layout, derive_signing_key, format_node_name, get_node_directory};

/// The pawl node beside which the border node and the final-only node run, and the wallet.
pub const BORDER_OWNER_INDEX: usize = 0;
/// The scenario of several hosts may start later than they create its genesis.
const GENESIS_AGE: Duration = Duration::from_secs(3600);
/// How long stake is locked beyond the least time that makes it eligible.
const STAKE_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
/// What a signer without genesis stake can lock later.
const STAKING_COIN_VALUE: bitcoin::Amount = bitcoin::Amount::from_int_btc(100);
const EXTRA_NODE_NAMES: [&str; 3] = ["border", "final-only", "stock-pool"];

#[derive(Clone, Debug)]
pub struct WorkChainLayout {
    pub history: ChainHistory,
    pub binary: PathBuf,
    /// Holds the [`super::HISTORY_DIRECTORY`]. Needed only to write the network's files.
    pub blocks: Option<Arc<TempDir>>,
}

/// The work chain's part of `manifest.json`. Each URL includes its credentials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkChainManifest {
    pub work_chain: WorkChain,
    pub node_binary: PathBuf,
    pub node_arguments: Vec<String>,
    pub border_rpc_url: String,
    pub border_peer_address: std::net::SocketAddr,
    pub final_only_rpc_url: String,
    pub anchor_height: u64,
    /// Determines the key of the funded wallet.
    pub seed: u64,
    /// One for each pawl node, with the blocks per second of its miner.
    pub enforcing_nodes: Vec<(WorkNode, f64)>,
    pub border_node: WorkNode,
    pub final_only_node: WorkNode,
    /// Runs only in the demo and in scenarios.
    pub stock_pool_node: WorkNode,
}

/// For a network that is only analyzed, or whose files exist.
impl From<ChainHistory> for WorkChainLayout {
    fn from(history: ChainHistory) -> Self {
        Self { history, binary: PathBuf::new(), blocks: None }
    }
}

impl WorkChainManifest {
    pub fn create_launcher(&self, network_directory: &Path) -> Result<NodeLauncher> {
        Ok(NodeLauncher {
            chain: self.work_chain,
            binary: self.node_binary.clone(),
            network_directory: std::path::absolute(network_directory)?,
        })
    }
}

/// Returns how many ports a host needs beyond the `pawl_port_count` of its pawl nodes.
pub fn count_work_chain_ports(pawl_port_count: usize) -> usize {
    PORTS_PER_WORK_NODE * (pawl_port_count / 2 + EXTRA_NODE_NAMES.len())
}

impl Layout {
    /// Mines a history that has the stakes, and `coin_count` coins for payments, and adopts it.
    pub fn add_work_chain(
        &mut self,
        chain: WorkChain,
        binary: PathBuf,
        coin_count: usize,
    ) -> Result<()> {
        let time = self.unix_time - GENESIS_AGE;
        let payer_script = create_key_script(&derive_payer_key(self.seed));
        let create_coin = |value| TxOut { value, script_pubkey: payer_script.clone() };
        let create_stake = |(node_index, amount)| match amount {
            0 => create_coin(STAKING_COIN_VALUE),
            _ => TxOut {
                value: bitcoin::Amount::from_sat(amount),
                script_pubkey: self.create_stake_lock(node_index, time).create_output_script(),
            },
        };
        let coins = std::iter::repeat_n(create_coin(COIN_VALUE), coin_count);
        let outputs = Vec::from_iter(self.iter_signers().map(create_stake).chain(coins));
        let (history, blocks) =
            ChainHistory::mine_blocks(chain, &binary, self.seed, time, &outputs)?;
        self.work_chain = Some(WorkChainLayout { history, binary, blocks: Some(blocks.into()) });
        Ok(())
    }

    /// Yields the index and the genesis stake of each signer, in the order of the funding outputs.
    fn iter_signers(&self) -> impl Iterator<Item = (usize, u64)> {
        self.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.stake?)))
    }

    pub fn get_payment_coin(&self, history: &ChainHistory, index: usize) -> Coin {
        Coin {
            outpoint: history.get_outpoint(self.iter_signers().count() + index),
            value: COIN_VALUE,
        }
    }

    /// Returns the coin of a signer that has no genesis stake.
    pub fn get_staking_coin(&self, history: &ChainHistory, node_index: usize) -> Coin {
        let index = self.iter_signers().take_while(|(index, _)| *index < node_index).count();
        Coin { outpoint: history.get_outpoint(index), value: STAKING_COIN_VALUE }
    }

    pub fn create_stake_lock(&self, node_index: usize, genesis_time: Duration) -> StakeLock {
        let lock_time = genesis_time
            + Duration::from_millis(self.parameters.stake.lock_time_ms)
            + STAKE_LIFETIME;
        StakeLock {
            owner_key: compute_owner_key(&derive_stake_owner_key(self.seed, node_index)),
            lock_time: lock_time.as_secs().try_into().unwrap_or(u32::MAX),
        }
    }

    pub fn register_signer(&self, node_index: usize, lock: &StakeLock) -> StakeRegistration {
        let key = derive_signing_key(self.seed, node_index);
        create_registration(&key, &lock.owner_key.compute_address())
    }

    pub(crate) fn create_bitcoin_genesis(&self, history: &ChainHistory) -> BitcoinGenesis {
        let signers = Vec::from_iter(self.iter_signers().enumerate());
        let create_stake = |&(position, (node_index, amount))| {
            let outpoint = history.get_outpoint(position);
            let lock = self.create_stake_lock(node_index, Duration::from_millis(history.time_ms));
            GenesisStake {
                transaction_hash: convert_hash(outpoint.txid),
                output_index: outpoint.vout,
                amount: Amount(amount),
                registration: self.register_signer(node_index, &lock),
                lock,
            }
        };
        let stakers = signers.par_iter().filter(|(_, (_, amount))| *amount > 0);
        BitcoinGenesis {
            version: PROTOCOL_VERSION,
            name: format!("testnet-{}", self.seed),
            work_chain: history.chain.get_network(),
            anchor: history.anchor,
            time_ms: history.time_ms,
            parameters: self.parameters,
            stakes: stakers.map(create_stake).collect(),
            recovery: None,
        }
    }

    /// `position` counts the work-chain nodes of the host of the pawl node `node_index`.
    fn create_work_node(
        &self,
        name: String,
        directory: PathBuf,
        node_index: usize,
        position: usize,
    ) -> WorkNode {
        let offset = self.hosts.count_ports(self.nodes.len()) + PORTS_PER_WORK_NODE * position;
        let node = WorkNode::new(name, directory, self.base_port + offset as u16, self.seed);
        // Several hosts can share a machine, each on a loopback address of its own.
        match self.hosts.get_node_addresses(node_index, self.base_port)[0].ip() {
            ip_address if ip_address.is_loopback() && ip_address.is_ipv4() => {
                WorkNode { ip_address, ..node }
            }
            _ => node,
        }
    }

    pub(crate) fn create_enforcing_node(&self, node_index: usize) -> WorkNode {
        self.create_work_node(
            format!("the enforcing node of {}", format_node_name(node_index)),
            get_node_directory(node_index).join("work-chain"),
            node_index,
            EXTRA_NODE_NAMES.len() + node_index / self.hosts.get_count(),
        )
    }

    fn create_extra_nodes(&self) -> [WorkNode; 3] {
        std::array::from_fn(|index| {
            let name = EXTRA_NODE_NAMES[index];
            self.create_work_node(
                format!("the {name} node"),
                name.into(),
                BORDER_OWNER_INDEX,
                index,
            )
        })
    }

    pub(crate) fn describe_work_chain(&self, layout: &WorkChainLayout) -> WorkChainManifest {
        let [border_node, final_only_node, stock_pool_node] = self.create_extra_nodes();
        let nodes = self.nodes.iter().enumerate();
        WorkChainManifest {
            work_chain: layout.history.chain,
            node_binary: layout.binary.clone(),
            node_arguments: layout.history.chain.list_consensus_arguments(),
            border_rpc_url: border_node.get_rpc_url(),
            border_peer_address: border_node.get_peer_address(),
            final_only_rpc_url: final_only_node.get_rpc_url(),
            anchor_height: layout.history.anchor.height,
            seed: self.seed,
            enforcing_nodes: nodes
                .map(|(index, node)| (self.create_enforcing_node(index), node.blocks_per_s))
                .collect(),
            border_node,
            final_only_node,
            stock_pool_node,
        }
    }

    pub(crate) fn create_work_chain_config(&self, node_index: usize) -> WorkChainConfig {
        let network_directory = Path::new("../..");
        let [border_node, final_only_node, _] = self.create_extra_nodes().map(|node| {
            (node_index == BORDER_OWNER_INDEX).then(|| node.create_config(network_directory))
        });
        WorkChainConfig {
            // Its miner uses the gateway.
            serves_miners: false,
            allow_forget_transaction: false,
            enforcing_node: self.create_enforcing_node(node_index).create_config(network_directory),
            border_node,
            final_only_node,
        }
    }
}
