//! A local network whose nodes a test starts, reconfigures and kills one by one.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use pawl_api::{Status, TransactionStatus};
use pawl_certificate::{Amount, CommitteeRecord, Hash};
use pawl_chain::{AccountKey, Action, Parameters};
use pawl_client::Client;
use pawl_node::NodeConfig;
use pawl_testnet::{
    hosts::Hosts,
    layout::{self, DEFAULT_STAKE, Layout, NodeLayout},
    manifest::Manifest,
    ports::{PortRange, reserve_ports},
    process::Process,
};
use serde::Serialize;
use tempfile::TempDir;

pub const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
pub const TERM_LENGTH: u64 = 4;
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
pub const PAWL: &str = env!("CARGO_BIN_EXE_pawl");

pub struct Network {
    pub clients: Vec<Client>,
    processes: Vec<Option<Process>>,
    pub manifest: Manifest,
    pub directory: TempDir,
    spare_port: u16,
    _ports: PortRange,
}

pub async fn wait_until(description: &str, mut is_met: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_met().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub fn create_transfer(recipient_index: u64, amount: u64) -> Action {
    let recipient = AccountKey::derive_test_key(recipient_index).get_address();
    Action::Transfer { recipient, amount: Amount(amount), memo: String::new() }
}

impl Network {
    pub fn create(node_count: usize, signer_count: usize) -> Self {
        Self::create_with(node_count, signer_count, |_| {})
    }

    pub fn create_with(
        node_count: usize,
        signer_count: usize,
        configure: impl FnOnce(&mut Parameters),
    ) -> Self {
        let mut parameters = Parameters {
            confirmation_delay_ms: CONFIRMATION_DELAY.as_millis() as u64,
            term_length: TERM_LENGTH,
            ..Parameters::default()
        };
        configure(&mut parameters);
        let create_node = |index| NodeLayout {
            stake: (index < signer_count).then_some(DEFAULT_STAKE),
            blocks_per_s: 4.0 / node_count as f64,
            ..NodeLayout::default()
        };
        let hosts = Hosts::load(None).unwrap();
        let port_count = hosts.count_ports(node_count);
        let ports = reserve_ports(port_count + 1).unwrap();
        let layout = Layout {
            seed: 1,
            unix_time: std::time::UNIX_EPOCH.elapsed().unwrap(),
            parameters,
            account_count: 3,
            extra_accounts: Vec::new(),
            nodes: (0..node_count).map(create_node).collect(),
            hosts,
            base_port: ports.base_port,
            work_chain: None,
            checkpoint_interval: None,
        };
        let directory = TempDir::new().unwrap();
        let network = layout::Network::derive(layout).unwrap();
        network.write_files(directory.path(), None).unwrap();
        let manifest = network.manifest;
        Self {
            clients: manifest
                .nodes
                .iter()
                .map(|node| Client::new(&node.rpc_url).unwrap())
                .collect(),
            processes: (0..node_count).map(|_| None).collect(),
            manifest,
            directory,
            spare_port: ports.base_port + port_count as u16,
            _ports: ports,
        }
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(&self.manifest.nodes[index].data_directory)
    }

    /// Changes a node's configuration file, and returns the previous configuration.
    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut NodeConfig)) -> NodeConfig {
        let path = self.directory.path().join(&self.manifest.nodes[index].config_path);
        let previous = NodeConfig::load(&path).unwrap();
        let mut config = previous.clone();
        edit(&mut config);
        fs::write(path, config.to_toml().unwrap()).unwrap();
        previous
    }

    /// Configures a node so that it dials nobody and nobody finds it.
    pub fn isolate_node(&self, index: usize) -> NodeConfig {
        self.edit_config(index, |config| {
            config.network.bootstrap_addresses.clear();
            config.network.listen_address = SocketAddr::from(([127, 0, 0, 1], self.spare_port));
            config.network.advertised_address = None;
        })
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            let (node, directory) = (&self.manifest.nodes[index], self.directory.path());
            let mut command = Command::new(PAWL);
            command.args(["node", "--config"]).arg(directory.join(&node.config_path));
            self.processes[index] =
                Some(Process::spawn(command, &directory.join(&node.log_path)).unwrap());
        }
        for index in indexes {
            wait_until("the node answers", async || self.clients[index].get_status().await.is_ok())
                .await;
        }
    }

    /// Sends SIGKILL.
    pub fn kill_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.processes[index] = None);
    }

    pub async fn get_status(&self, index: usize) -> Status {
        self.clients[index].get_status().await.unwrap()
    }

    /// Submits `action` from test account 0 to node `index`.
    pub async fn send_action(&self, index: usize, nonce: u64, action: Action) -> Hash {
        let transaction =
            AccountKey::derive_test_key(0).sign_transaction(&self.manifest.chain_id, nonce, action);
        self.clients[index].send_transaction(&transaction).await.unwrap()
    }

    pub async fn wait_for_transaction(
        &self,
        index: usize,
        hash: Hash,
        expected: TransactionStatus,
    ) {
        wait_until(&format!("transaction {hash} is {expected:?} on node {index}"), async || {
            self.clients[index]
                .get_transaction(hash)
                .await
                .is_ok_and(|info| info.status == expected)
        })
        .await;
    }

    pub async fn wait_for_height(&self, indexes: impl IntoIterator<Item = usize>, height: u64) {
        for index in indexes {
            wait_until(&format!("node {index} is at checkpoint {height}"), async || {
                self.get_status(index).await.checkpoint_height >= height
            })
            .await;
        }
    }

    /// Returns the exit code of `pawl verify`.
    pub fn verify_offline(
        &self,
        committee: &CommitteeRecord,
        subject: &impl Serialize,
    ) -> Option<i32> {
        let directory = self.directory.path();
        fs::write(directory.join("trusted.json"), serde_json::to_vec(committee).unwrap()).unwrap();
        fs::write(directory.join("subject.json"), serde_json::to_vec(subject).unwrap()).unwrap();
        let mut command = Command::new(PAWL);
        command.current_dir(directory).args([
            "verify",
            "--committee",
            "trusted.json",
            "subject.json",
        ]);
        command.output().unwrap().status.code()
    }
}
