//! Derives a test network from a seed, and writes its genesis, keys, guards and configs.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Amount, Committee, Hash, hash_value};
use pawl_chain::{AccountKey, Genesis, GenesisAccount, GenesisStake, Parameters};
use pawl_dag_sync::create_gadget_genesis;
use pawl_gadget::GadgetGenesis;
use pawl_node::{
    NodeConfig,
    config::{HistoryConfig, MinerConfig, RpcConfig, SignerConfig},
    keystore::KdfCost,
    signer_files::{create_signer_files, write_private_file},
};
use pawl_signer::{BlsSecretKey, SecretKey, create_registration};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{
    files::{copy_directory, create_directory, write_bytes, write_json},
    hosts::{Hosts, get_listen_address},
    manifest::{MANIFEST_FILE, MANIFEST_VERSION, Manifest, ManifestNode},
    work_chain::{
        HISTORY_DIRECTORY, MINING_PASSWORD_FILE, WorkChainLayout, count_work_chain_ports,
    },
};

/// The genesis balance of each funded account.
pub const ACCOUNT_BALANCE: u64 = 1_000_000_000_000;
pub const DEFAULT_STAKE: u64 = 1_000_000_000;
pub const MAX_NODE_COUNT: usize = 100_000;
pub const MAX_ACCOUNT_COUNT: u64 = 10_000_000;
const DAY_SECONDS: u64 = 86_400;
const BOOTSTRAP_ADDRESS_COUNT: usize = 4;
pub const CONFIG_FILE: &str = "config.toml";
const GENESIS_FILE: &str = "genesis.json";
pub const COMMITTEE_FILE: &str = "committee.json";
const KEYSTORE_PASSWORD: &str = "test network";

#[derive(Clone, Debug, Default)]
pub struct NodeLayout {
    /// `None` for a node without a signing key; zero for a key that has no stake yet.
    pub stake: Option<u64>,
    pub blocks_per_s: f64,
    /// Nodes to dial in addition to the random ones.
    pub extra_bootstrap_indexes: Vec<usize>,
    pub outbound_peer_count: Option<usize>,
    pub retention: Option<Duration>,
}

/// Everything that determines a network. Equal values give equal networks on every machine.
#[derive(Clone, Debug)]
pub struct Layout {
    pub seed: u64,
    /// The genesis has the start of this time's day in UTC, so that a seed gives one network all day.
    pub unix_time: Duration,
    pub parameters: Parameters,
    pub account_count: u64,
    /// Accounts that are funded in addition to the test accounts.
    pub extra_accounts: Vec<GenesisAccount>,
    pub nodes: Vec<NodeLayout>,
    pub hosts: Hosts,
    pub base_port: u16,
    pub checkpoint_interval: Option<Duration>,
    /// `None` for the built-in chain.
    pub work_chain: Option<WorkChainLayout>,
}

/// A layout with its genesis.
pub struct Network {
    pub layout: Layout,
    /// The content of the genesis file.
    genesis_json: Vec<u8>,
    pub genesis: GadgetGenesis,
    /// The funded test accounts, by index.
    pub test_accounts: Arc<Vec<GenesisAccount>>,
    pub committee: Arc<Committee>,
    pub manifest: Manifest,
}

/// Returns a random seed that JSON carries exactly.
pub fn generate_seed() -> u64 {
    rand::rng().random_range(0..1 << 53)
}

pub fn derive_signing_key(seed: u64, node_index: usize) -> BlsSecretKey {
    BlsSecretKey::from_seed(&hash_value("pawl/test-signer", &(seed, node_index as u64)).0)
}

/// Returns the key of the funded account that owns a node's stake.
pub fn derive_owner_key(seed: u64, node_index: usize) -> AccountKey {
    AccountKey::from_seed(hash_value("pawl/test-owner", &(seed, node_index as u64)).0)
}

pub fn create_funded_account(key: &AccountKey) -> GenesisAccount {
    GenesisAccount { address: key.get_address(), balance: Amount(ACCOUNT_BALANCE) }
}

pub fn format_node_name(node_index: usize) -> String {
    format!("node-{node_index}")
}

/// Returns the directory of a node's files, relative to the network's.
pub fn get_node_directory(node_index: usize) -> PathBuf {
    Path::new("nodes").join(format_node_name(node_index))
}

/// Returns how many consecutive ports each host needs.
pub fn count_ports(hosts: &Hosts, node_count: usize, has_work_chain: bool) -> usize {
    let pawl_port_count = hosts.count_ports(node_count);
    pawl_port_count + if has_work_chain { count_work_chain_ports(pawl_port_count) } else { 0 }
}

impl Layout {
    fn validate(&self) -> Result<()> {
        let base_port = self.base_port;
        let port_count = count_ports(&self.hosts, self.nodes.len(), self.work_chain.is_some());
        ensure!(
            base_port > 0 && usize::from(base_port) + port_count <= 1 << 16,
            "base port {base_port} does not leave the {port_count} ports that each host needs"
        );
        ensure!(
            self.account_count <= MAX_ACCOUNT_COUNT,
            "the account count is {}, above {MAX_ACCOUNT_COUNT}",
            self.account_count
        );
        ensure!(self.nodes.iter().any(|node| node.stake > Some(0)), "no node has stake");
        Ok(())
    }

    fn create_genesis(&self) -> Genesis {
        let test_keys = (0..self.account_count).into_par_iter().map(AccountKey::derive_test_key);
        let mut accounts: Vec<_> = test_keys.map(|key| create_funded_account(&key)).collect();
        accounts.extend_from_slice(&self.extra_accounts);
        let signers = self.nodes.iter().enumerate();
        let signers: Vec<_> = signers.filter_map(|(i, node)| Some((i, node.stake?))).collect();
        let derive_owner = |node_index| derive_owner_key(self.seed, node_index);
        accounts
            .par_extend(signers.par_iter().map(|&(i, _)| create_funded_account(&derive_owner(i))));
        let create_stake = |&(node_index, amount): &(usize, u64)| {
            let owner = derive_owner(node_index).get_address();
            let registration =
                create_registration(&derive_signing_key(self.seed, node_index), &owner);
            GenesisStake { owner, amount: Amount(amount), registration }
        };
        Genesis {
            name: format!("testnet-{}", self.seed),
            parameters: self.parameters,
            time_ms: self.unix_time.as_secs() / DAY_SECONDS * DAY_SECONDS * 1000,
            accounts,
            stakes: signers.par_iter().filter(|(_, stake)| *stake > 0).map(create_stake).collect(),
            ..Genesis::default()
        }
    }

    fn describe_node(&self, node_index: usize) -> ManifestNode {
        let directory = get_node_directory(node_index);
        let [peer_address, rpc_address] = self.hosts.get_node_addresses(node_index, self.base_port);
        let stake = self.nodes[node_index].stake;
        ManifestNode {
            name: format_node_name(node_index),
            host_index: self.hosts.get_host_index(node_index),
            config_path: directory.join(CONFIG_FILE),
            data_directory: directory.join("data"),
            guard_directory: stake.map(|_| directory.join("guard")),
            public_key: stake.map(|_| derive_signing_key(self.seed, node_index).get_public_key()),
            log_path: directory.join("node.log"),
            peer_address,
            rpc_url: format!("http://{rpc_address}"),
            work_chain_rpc_url: (self.work_chain.as_ref())
                .map(|_| self.create_enforcing_node(node_index).get_rpc_url()),
            mining_rpc_url: (self.work_chain.as_ref())
                .map(|_| self.create_enforcing_node(node_index).get_gateway_url()),
        }
    }

    /// Returns the previous node, which makes the network connected, and a few random ones.
    fn select_bootstrap_indexes(&self, node_index: usize) -> Vec<usize> {
        let node_count = self.nodes.len();
        let seed = hash_value("pawl/test-bootstrap", &(self.seed, node_index as u64));
        let mut random = ChaCha8Rng::from_seed(seed.0);
        let mut indexes = self.nodes[node_index].extra_bootstrap_indexes.clone();
        indexes.push((node_index + node_count - 1) % node_count);
        indexes.extend((1..BOOTSTRAP_ADDRESS_COUNT).map(|_| random.random_range(0..node_count)));
        indexes.sort_unstable();
        indexes.dedup();
        indexes.retain(|&index| index != node_index);
        indexes
    }

    fn create_config(&self, node_index: usize) -> NodeConfig {
        let node = &self.nodes[node_index];
        let get_addresses = |index| self.hosts.get_node_addresses(index, self.base_port);
        let [peer_address, rpc_address] = get_addresses(node_index);
        let mut config = NodeConfig::new(Path::new("../..").join(GENESIS_FILE), "data");
        config.network.listen_address = get_listen_address(peer_address);
        config.network.advertised_address = Some(peer_address);
        let bootstrap_indexes = self.select_bootstrap_indexes(node_index).into_iter();
        config.network.bootstrap_addresses =
            bootstrap_indexes.map(|index| get_addresses(index)[0].into()).collect();
        if let Some(count) = node.outbound_peer_count {
            config.network.outbound_peer_count = count;
        }
        config.history =
            node.retention.map(|retention| HistoryConfig { retention, require_archive: false });
        let hash_rate = node.blocks_per_s * self.parameters.difficulty as f64;
        config.work_chain =
            self.work_chain.as_ref().map(|_| self.create_work_chain_config(node_index));
        config.mining = (self.work_chain.as_ref())
            .map(|_| self.create_enforcing_node(node_index).create_mining_config());
        config.miner =
            (hash_rate > 0.0 && self.work_chain.is_none()).then_some(MinerConfig { hash_rate });
        config.rpc = Some(RpcConfig {
            listen_address: get_listen_address(rpc_address),
            ..RpcConfig::default()
        });
        config.signer = node.stake.map(|_| SignerConfig {
            keystore_file: Some("keystore.json".into()),
            password_file: Some("password.txt".into()),
            guard_directory: Some("guard".into()),
            checkpoint_interval: self.checkpoint_interval,
            ..SignerConfig::default()
        });
        config
    }

    fn write_node(
        &self,
        network_directory: &Path,
        node_index: usize,
        chain_id: Hash,
    ) -> Result<()> {
        let directory = network_directory.join(get_node_directory(node_index));
        create_directory(&directory.join("data"))?;
        // The genesis is derived here, so no node needs to verify its registrations.
        let config = NodeConfig { chain_id: Some(chain_id), ..self.create_config(node_index) };
        write_bytes(&directory.join(CONFIG_FILE), config.to_toml()?)?;
        if self.work_chain.is_some() {
            let password = self.create_enforcing_node(node_index).rpc_password;
            write_private_file(&directory.join(MINING_PASSWORD_FILE), password.as_bytes())?;
        }
        if self.nodes[node_index].stake.is_some() {
            write_private_file(&directory.join("password.txt"), KEYSTORE_PASSWORD.as_bytes())?;
            let key = derive_signing_key(self.seed, node_index);
            let [keystore, guard] = ["keystore.json", "guard"].map(|name| directory.join(name));
            create_signer_files(&key, KEYSTORE_PASSWORD, KdfCost::Trivial, &keystore, &guard)?;
        }
        Ok(())
    }
}

impl Network {
    pub fn derive(layout: Layout) -> Result<Self> {
        layout.validate()?;
        let mut test_accounts = Vec::new();
        let (genesis_json, genesis) = match &layout.work_chain {
            None => {
                let genesis = layout.create_genesis();
                genesis.validate()?;
                test_accounts = genesis.accounts[..layout.account_count as usize].to_vec();
                (serde_json::to_vec(&genesis)?, create_gadget_genesis(&genesis))
            }
            Some(work_chain) => {
                let genesis = layout.create_bitcoin_genesis(&work_chain.history);
                genesis.validate()?;
                (serde_json::to_vec(&genesis)?, genesis.create_gadget_genesis())
            }
        };
        let (chain_id, committee) = (genesis.chain_id, genesis.create_committee());
        let node_indexes = (0..layout.nodes.len()).into_par_iter();
        let manifest = Manifest {
            version: MANIFEST_VERSION,
            chain_id,
            genesis_path: GENESIS_FILE.into(),
            committee_path: COMMITTEE_FILE.into(),
            account_count: if layout.work_chain.is_some() { 0 } else { layout.account_count },
            work_chain: layout.work_chain.as_ref().map(|it| layout.describe_work_chain(it)),
            nodes: node_indexes.map(|index| layout.describe_node(index)).collect(),
        };
        Ok(Self {
            layout,
            genesis_json,
            genesis,
            test_accounts: Arc::new(test_accounts),
            committee: Arc::new(committee),
            manifest,
        })
    }

    /// Writes the files of one host's nodes, or of all. `directory` must be empty or missing.
    pub fn write_files(&self, directory: &Path, host_index: Option<usize>) -> Result<()> {
        create_directory(directory)?;
        let mut entries = directory.read_dir().context("cannot list the network's directory")?;
        ensure!(entries.next().is_none(), "{} is not empty", directory.display());
        write_bytes(&directory.join(GENESIS_FILE), &self.genesis_json)?;
        if let Some(blocks) = self.layout.work_chain.as_ref().and_then(|it| it.blocks.as_ref()) {
            copy_directory(
                &blocks.path().join(HISTORY_DIRECTORY),
                &directory.join(HISTORY_DIRECTORY),
            )?;
        }
        write_json(&directory.join(COMMITTEE_FILE), self.committee.get_record())?;
        let nodes = self.manifest.nodes.par_iter().enumerate();
        nodes
            .filter(|(_, node)| host_index.is_none_or(|index| index == node.host_index))
            .try_for_each(|(node_index, _)| {
                self.layout.write_node(directory, node_index, self.manifest.chain_id)
            })?;
        write_json(&directory.join(MANIFEST_FILE), &self.manifest)
    }
}
