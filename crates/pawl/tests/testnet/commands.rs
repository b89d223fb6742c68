//! `init`, `up` and `load`.

use std::{fs, path::Path};

use pawl_testnet::{
    ports::{PortRange, reserve_ports},
    process::Process,
};
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

const NETWORK_SIZE: usize = 6;

/// Starts a network in `directory/network`, and returns its launcher and its nodes' process ids.
fn start_network(directory: &Path) -> (PortRange, Process, Vec<u32>) {
    let ports = reserve_ports(2 * NETWORK_SIZE).unwrap();
    let arguments = format!(
        "testnet init network --nodes {NETWORK_SIZE} --signers 4 --confirmation-delay 1s \
         --accounts 10 --base-port {}",
        ports.base_port
    );
    run_command(&mut create_command(directory, &arguments), 0);
    let log_path = directory.join("up.log");
    let launcher =
        Process::spawn(create_command(directory, "testnet up network"), &log_path).unwrap();
    wait_until("the network is ready", || {
        fs::read_to_string(&log_path).unwrap().contains("ready:")
    });
    let nodes = list_children(launcher.get_id());
    assert_eq!(nodes.len(), NETWORK_SIZE);
    (ports, launcher, nodes)
}

#[test]
fn up_leaves_no_process_when_it_is_interrupted_or_killed() {
    let _slot = acquire_network_slot();
    for signal in [Signal::INT, Signal::KILL] {
        let directory = TempDir::new().unwrap();
        let (_ports, mut launcher, nodes) = start_network(directory.path());
        send_signal(nodes[0], Signal::STOP);
        launcher.send_signal(signal).unwrap();
        wait_until("the nodes have ended", || !nodes.iter().any(|&node| is_running(node)));
    }
}

#[test]
fn up_refuses_a_network_that_already_runs() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let _network = start_network(directory.path());
    let log_path = directory.path().join("second.log");
    let command = create_command(directory.path(), "testnet up network");
    let mut second = Process::spawn(command, &log_path).unwrap();
    wait_until("the second launcher has ended", || second.get_exit_status().unwrap().is_some());
    assert!(fs::read_to_string(&log_path).unwrap().contains("is in use"));
}

#[test]
fn load_says_that_it_waits_for_a_stopped_network() {
    let (ports, directory) = (reserve_ports(2).unwrap(), TempDir::new().unwrap());
    let arguments = format!(
        "testnet init network --nodes 1 --signers 1 --accounts 10 --base-port {}",
        ports.base_port
    );
    run_command(&mut create_command(directory.path(), &arguments), 0);
    let log_path = directory.path().join("load.log");
    let command = create_command(directory.path(), "testnet load network");
    let mut load = Process::spawn(command, &log_path).unwrap();
    wait_until("the notice is printed", || {
        assert_eq!(load.get_exit_status().unwrap(), None);
        fs::read_to_string(&log_path).unwrap().contains("`pawl testnet up` starts")
    });
}

#[test]
fn load_fails_over_and_continues_from_current_nonces() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let directory = directory.path();
    let (_ports, mut launcher, nodes) = start_network(directory);
    send_signal(nodes[4], Signal::KILL);
    send_signal(nodes[5], Signal::STOP);
    let create_line = |index: usize| {
        let transfer = json!({
            "at_ms": 20 * index, "sender_index": 0, "recipient_index": 1, "amount": index + 1,
            "is_deposit": true, "entry_node_index": index,
        });
        format!("{transfer}\n")
    };
    fs::write(directory.join("trace.jsonl"), (0..30).map(create_line).collect::<String>()).unwrap();
    let mut last_hash = Value::Null;
    for _ in 0..2 {
        let arguments = "testnet load network --trace trace.jsonl --output load.jsonl";
        run_command(&mut create_command(directory, arguments), 0);
        let text = fs::read_to_string(directory.join("load.jsonl")).unwrap();
        let lines: Vec<Value> =
            text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(lines.len(), 30);
        for (line, amount) in lines.iter().zip(1..) {
            assert_eq!(
                (&line["accepted"], &line["amount"]),
                (&json!(true), &json!(amount.to_string()))
            );
        }
        assert_ne!(lines[29]["transaction_hash"], last_hash);
        last_hash = lines[29]["transaction_hash"].clone();
    }
    // The last nonce can be final only if all earlier ones are.
    let manifest = read_json(&directory.join("network/manifest.json"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client =
        pawl_client::Client::new(manifest["nodes"][0]["rpc_url"].as_str().unwrap()).unwrap();
    let hash = serde_json::from_value(last_hash).unwrap();
    wait_until("the last transfer is final", || {
        runtime.block_on(client.get_deposit_proof(hash)).is_ok()
    });
    assert_eq!(launcher.get_exit_status().unwrap(), None);
}

#[test]
fn init_does_not_overwrite_a_network() {
    let directory = TempDir::new().unwrap();
    let mut command = create_command(directory.path(), "testnet init network --accounts 2");
    run_command(&mut command, 0);
    assert!(run_command(&mut command, 1).contains("network is not empty"));
}
