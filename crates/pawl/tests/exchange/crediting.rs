//! `pawl deposits` on a network of real processes, run twice and killed again and again.

use std::{
    collections::HashSet,
    fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use pawl_certificate::{Address, Amount, Receipt};
use pawl_chain::{AccountKey, Action};
use pawl_client::Client;
use pawl_fixtures::{TestDatabase, test_on_each_database};
use pawl_testnet::{manifest::Manifest, ports::reserve_ports, process::Process};
use tokio::{runtime::Runtime, time::sleep};

use crate::PAWL;

const ROUND_COUNT: u64 = 60;

test_on_each_database!(each_deposit_is_credited_once_despite_kills);

pub fn spawn_pawl(directory: &Path, log_name: &str, arguments: &str) -> Process {
    let mut command = Command::new(PAWL);
    command.args(arguments.split(' ')).current_dir(directory);
    Process::spawn(command, &directory.join(log_name)).unwrap()
}

/// Returns the first value that `poll` yields.
pub async fn wait_until<T>(description: &str, mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {description}");
        sleep(Duration::from_millis(20)).await;
    }
}

async fn wait_for_success(mut process: Process) {
    assert!(wait_until("an exit", async || process.get_exit_status().unwrap()).await.success());
}

/// Returns the receipts that must be credited.
async fn run_network(directory: &Path, database_location: &str) -> Vec<Receipt> {
    let ports = reserve_ports(6).unwrap();
    let settings = "--nodes 3 --signers 1 --accounts 1 --confirmation-delay 500ms --term-length 4 --block-rate 8";
    let arguments = format!("testnet init net {settings} --base-port {}", ports.base_port);
    wait_for_success(spawn_pawl(directory, "init.log", &arguments)).await;
    let manifest = Manifest::load(&directory.join("net")).unwrap();
    let mut nodes: Vec<_> = (manifest.nodes.iter())
        .map(|node| {
            spawn_pawl(
                directory,
                "nodes.log",
                &format!("node --config net/{}", node.config_path.display()),
            )
        })
        .collect();
    let client = Client::new(&manifest.nodes[0].rpc_url).unwrap();
    let watched = [1, 2].map(|byte| Address([byte; 32]));
    fs::write(directory.join("addresses.txt"), format!("{}\n{}\n", watched[0], watched[1]))
        .unwrap();
    // The service does not use node 0, and loses node 2 halfway.
    let arguments = format!(
        "deposits --committee net/committee.json --addresses addresses.txt --rpc-url {},{} --database {database_location}",
        manifest.nodes[2].rpc_url, manifest.nodes[1].rpc_url
    );
    let start_service = || spawn_pawl(directory, "deposits.log", &arguments);

    let (key, mut receipts) = (AccountKey::derive_test_key(0), Vec::new());
    let mut services = [start_service(), start_service()];
    for round in 0..ROUND_COUNT {
        for nonce in 3 * round..3 * round + 3 {
            let (recipient, amount, memo) =
                (Address([(nonce % 3) as u8; 32]), Amount(nonce + 1), format!("é\0{nonce}"));
            let action = Action::Transfer { recipient, amount, memo: memo.clone() };
            let transaction = key.sign_transaction(&manifest.chain_id, nonce, action);
            let transaction_hash =
                wait_until("a send", async || client.send_transaction(&transaction).await.ok())
                    .await;
            receipts.push(Receipt {
                transaction_hash,
                sender: key.get_address(),
                recipient,
                amount,
                memo,
                output_index: None,
                block: None,
            });
        }
        sleep(Duration::from_millis(round * round * 37 % 300)).await;
        let service = &mut services[round as usize % 2];
        assert_eq!(
            service.get_exit_status().unwrap(),
            None,
            "{:?}",
            fs::read_to_string(directory.join("deposits.log"))
        );
        // Dropping a process kills it.
        *service = start_service();
        if round == ROUND_COUNT / 2 {
            nodes.pop();
        }
    }
    let last_hash = receipts.last().unwrap().transaction_hash;
    let height = wait_until("finality", async || {
        client.get_transaction(last_hash).await.ok()?.checkpoint_height
    })
    .await;
    wait_for_success(spawn_pawl(
        directory,
        "deposits.log",
        &format!("{arguments} --until-height {height}"),
    ))
    .await;
    receipts.retain(|receipt| watched.contains(&receipt.recipient));
    receipts
}

fn each_deposit_is_credited_once_despite_kills(database: TestDatabase) {
    let directory = tempfile::tempdir().unwrap();
    let expected =
        Runtime::new().unwrap().block_on(run_network(directory.path(), &database.location));
    assert_eq!(database.read_credits(), expected);

    let log = fs::read_to_string(directory.path().join("deposits.log")).unwrap();
    let reported: Vec<_> =
        log.lines().filter(|line| line.starts_with('{') && line.ends_with('}')).collect();
    assert_eq!(reported.iter().collect::<HashSet<_>>().len(), reported.len());
    let start_heights: HashSet<_> =
        log.split("after_checkpoint=").skip(1).map(|text| text.split(' ').next()).collect();
    assert!(start_heights.len() > 2, "the kills did not overlap with crediting: {log}");
}
