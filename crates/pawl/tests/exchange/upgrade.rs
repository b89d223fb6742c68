//! A network under load moves to each later protocol version, and then changes its delay.
//!
//! `PAWL_OLD_BINARY` names a release that creates the network and runs it first. Without it, this
//! build does so from a version 1 genesis.

use std::{
    cell::Cell,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use pawl_api::{Status, methods::GetDepositProof};
use pawl_certificate::{Address, Amount, Hash, PROTOCOL_VERSION};
use pawl_chain::{AccountKey, Action, Genesis};
use pawl_client::Client;
use pawl_fixtures::TestDatabase;
use pawl_testnet::{manifest::Manifest, ports::reserve_ports, process::Process};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{PAWL, crediting::wait_until};

/// The node with this index is no signer, and starts last.
const SIGNER_COUNT: usize = 4;
const NEW_DELAY: Duration = Duration::from_secs(3);

struct Network {
    directory: PathBuf,
    manifest: Manifest,
    database: TestDatabase,
}

/// Runs `binary` to success, and returns its standard output.
fn run_command(binary: &str, directory: &Path, arguments: &str) -> String {
    let output =
        Command::new(binary).args(arguments.split(' ')).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn edit_file(path: &Path, edit: impl FnOnce(String) -> String) {
    fs::write(path, edit(fs::read_to_string(path).unwrap())).unwrap();
}

impl Network {
    fn create(binary: &str, parent_directory: &Path, base_port: u16) -> Self {
        let settings = "--nodes 5 --signers 4 --accounts 1 --confirmation-delay 500ms --term-length 4 --block-rate 8";
        run_command(
            binary,
            parent_directory,
            &format!("testnet init net {settings} --base-port {base_port}"),
        );
        let directory = parent_directory.join("net");
        let manifest = Manifest::load(&directory).unwrap();
        let mut network = Self { directory, manifest, database: TestDatabase::create_sqlite() };
        if binary == PAWL {
            let genesis = network.read_genesis();
            network.replace_genesis(Genesis {
                version: 1,
                time_ms: 0,
                parameters: genesis.parameters.to_version(1),
                ..genesis
            });
        }
        network
    }

    fn read_genesis(&self) -> Genesis {
        pawl_node::read_genesis_file(&self.directory.join("genesis.json")).unwrap()
    }

    fn replace_genesis(&mut self, genesis: Genesis) {
        let (old_id, chain_id) = (self.manifest.chain_id.to_string(), genesis.compute_chain_id());
        for node in &self.manifest.nodes {
            edit_file(&self.directory.join(&node.config_path), |text| {
                text.replace(&old_id, &chain_id.to_string())
            });
        }
        self.manifest.chain_id = chain_id;
        self.write_json("genesis.json", json!(genesis));
        self.write_json("committee.json", json!(genesis.create_committee(chain_id).get_record()));
    }

    fn write_json(&self, name: &str, value: Value) {
        fs::write(self.directory.join(name), value.to_string()).unwrap();
    }

    fn spawn_process(&self, binary: &str, arguments: &str) -> Process {
        let mut command = Command::new(binary);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        Process::spawn(command, &self.directory.join("processes.log")).unwrap()
    }

    fn start_node(&self, binary: &str, index: usize) -> Process {
        self.spawn_process(
            binary,
            &format!("node --config {}", self.manifest.nodes[index].config_path.display()),
        )
    }

    fn start_service(&self, binary: &str) -> Process {
        let (nodes, database) = (&self.manifest.nodes, &self.database.location);
        let urls = format!("{},{}", nodes[0].rpc_url, nodes[1].rpc_url);
        let arguments = format!(
            "deposits --committee committee.json --all-addresses --rpc-url {urls} --database {database}"
        );
        self.spawn_process(binary, &arguments)
    }

    /// Returns the signers, and then the crediting service.
    fn start_processes(&self, binary: &str) -> Vec<Process> {
        let signers = (0..SIGNER_COUNT).map(|index| self.start_node(binary, index));
        signers.chain([self.start_service(binary)]).collect()
    }

    fn get_client(&self, index: usize) -> Client {
        Client::new(&self.manifest.nodes[index].rpc_url).unwrap()
    }

    async fn wait_for_status(
        &self,
        index: usize,
        description: &str,
        is_expected: impl Fn(&Status) -> bool,
    ) -> Status {
        let client = self.get_client(index);
        wait_until(description, async || client.get_status().await.ok().filter(&is_expected)).await
    }

    /// Writes the record for `height` to `record.json`.
    async fn save_record(&self, height: u64) {
        let client = self.get_client(0);
        let record = wait_until("a record", async || client.get_committee(height).await.ok()).await;
        self.write_json("record.json", json!(record));
    }

    /// Restarts one signer at a time with its approval of a change from `record.json`.
    async fn approve_change(&self, processes: &mut Vec<Process>, file: &str, options: &str) {
        let hash = run_command(
            PAWL,
            &self.directory,
            &format!("change new {file} --committee record.json{options}"),
        );
        assert_eq!(
            run_command(
                PAWL,
                &self.directory,
                &format!("change check {file} --committee record.json")
            ),
            hash
        );
        let section = format!(
            "\n[[signer.approved_changes]]\nfile = '../../{file}'\nhash = '{}'\n",
            hash.trim()
        );
        for index in 0..SIGNER_COUNT {
            edit_file(&self.directory.join(&self.manifest.nodes[index].config_path), |text| {
                text + &section
            });
            drop(processes.remove(index));
            processes.insert(index, self.start_node(PAWL, index));
            self.wait_for_status(index, "a restarted signer", Status::is_current).await;
        }
    }

    async fn send_deposit(&self, nonce: u64) -> Hash {
        let action = Action::Transfer {
            recipient: Address([9; 32]),
            amount: Amount(nonce + 1),
            memo: String::new(),
        };
        let transaction =
            AccountKey::derive_test_key(0).sign_transaction(&self.manifest.chain_id, nonce, action);
        let client = self.get_client(0);
        wait_until("a send", async || client.send_transaction(&transaction).await.ok()).await
    }

    /// Writes the proof to `file`, and returns its checkpoint height.
    async fn save_proof(
        &self,
        index: usize,
        transaction_hash: Hash,
        trusted_term: Option<u64>,
        file: &str,
    ) -> u64 {
        let (client, request) = (
            self.get_client(index),
            GetDepositProof { transaction_hash, output_index: None, trusted_term },
        );
        let proof = wait_until("a proof", async || client.call(request.clone()).await.ok()).await;
        self.write_json(file, json!(proof));
        proof.certificate.checkpoint.height
    }

    async fn run_changes(&self, old_binary: &str, processes: &mut Vec<Process>, first_hash: Hash) {
        let height = self.save_proof(0, first_hash, None, "old-proof.json").await;
        self.save_record(height).await;
        fs::rename(self.directory.join("record.json"), self.directory.join("old-record.json"))
            .unwrap();
        run_command(
            old_binary,
            &self.directory,
            "verify --committee old-record.json old-proof.json",
        );
        self.save_record(height + 4).await;
        // Dropping a process kills it.
        processes.clear();
        *processes = self.start_processes(PAWL);
        let status = self
            .wait_for_status(0, "a new checkpoint", |it| it.checkpoint_height > height + 5)
            .await;
        assert_eq!(status.protocol_version, self.read_genesis().version);

        for version in status.protocol_version + 1..=PROTOCOL_VERSION {
            // The default is version 2 from version 1, and otherwise the newest.
            let options = match version {
                2 | PROTOCOL_VERSION => String::new(),
                _ => format!(" --protocol-version {version}"),
            };
            self.approve_change(processes, &format!("version-{version}.json"), &options).await;
            let status =
                self.wait_for_status(0, "a new version", |it| it.protocol_version == version).await;
            self.save_record(status.term * status.term_length + 1).await;
        }
        let delay_ms = NEW_DELAY.as_millis() as u64;
        self.approve_change(
            processes,
            "delay.json",
            &format!(" --set confirmation_delay_ms={delay_ms}"),
        )
        .await;
        self.wait_for_status(0, "the new delay", |it| it.confirmation_delay_ms == delay_ms).await;
    }
}

#[tokio::test]
async fn deposits_and_proofs_survive_an_upgrade_and_a_change_of_the_delay() {
    let old_binary = std::env::var("PAWL_OLD_BINARY").unwrap_or(PAWL.into());
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(10).unwrap());
    let network = Network::create(&old_binary, directory.path(), ports.base_port);
    let mut processes = network.start_processes(&old_binary);
    let (first_hash, is_changed) = (network.send_deposit(0).await, Cell::new(false));
    let mut hashes = vec![first_hash];
    let changes = async {
        network.run_changes(&old_binary, &mut processes, first_hash).await;
        is_changed.set(true);
    };
    let load = async {
        while !is_changed.get() {
            hashes.push(network.send_deposit(hashes.len() as u64).await);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(changes, load);

    let send_time = Instant::now();
    let last_hash = network.send_deposit(hashes.len() as u64).await;
    hashes.push(last_hash);
    let height = network.save_proof(0, last_hash, None, "proof.json").await;
    assert!(send_time.elapsed() >= NEW_DELAY);
    let credits = wait_until("the last credit", async || {
        assert_eq!(processes[SIGNER_COUNT].get_exit_status().unwrap(), None);
        Some(network.database.read_credits()).filter(|credits| credits.len() >= hashes.len())
    })
    .await;
    assert_eq!(Vec::from_iter(credits.iter().map(|credit| credit.transaction_hash)), hashes);

    let _empty_node = network.start_node(PAWL, SIGNER_COUNT);
    let status = network
        .wait_for_status(SIGNER_COUNT, "the sync", |it| it.checkpoint_height >= height)
        .await;
    network.save_record(status.term * status.term_length + 1).await;
    network.save_proof(SIGNER_COUNT, first_hash, Some(status.term), "first.json").await;
    network.save_proof(SIGNER_COUNT, last_hash, Some(0), "last.json").await;
    for files in
        ["old-record.json old-proof.json", "record.json first.json", "committee.json last.json"]
    {
        run_command(PAWL, &network.directory, &format!("verify --committee {files}"));
    }
    println!("{} deposits in {height} checkpoints", hashes.len());
}
