//! `pawl signer` with two nodes. Its key holds every seat, so each checkpoint proves a vote.

use std::fs;

use pawl_api::SignerState;
use pawl_certificate::Hash;
use pawl_node::read_genesis_file;

use crate::fixture::{Fixture, Node, Process, wait_until};

fn start_signer(fixture: &Fixture, address: &str) -> (Process, String) {
    let chain_id = read_genesis_file(&fixture.get_path("genesis.json")).unwrap().compute_chain_id();
    start_signer_on_chain(fixture, address, chain_id)
}

/// Returns the process and its address.
fn start_signer_on_chain(fixture: &Fixture, address: &str, chain_id: Hash) -> (Process, String) {
    let config = format!(
        "version = 1\nchain_id = '{chain_id}'\nlisten_address = '{address}'\n\
         secret_file = 'secret.txt'\nkeystore_file = 'keystore.json'\n\
         password_file = 'password.txt'\nguard_directory = 'guard'\nlog.format = 'json'"
    );
    fixture.write_file("signer.toml", &config);
    let mut process = fixture.spawn_pawl("signer --config signer.toml");
    let line = process.wait_for_log("signer started");
    (process, line["listen_address"].as_str().unwrap().to_owned())
}

fn write_node_config(fixture: &Fixture, name: &str, signer_address: &str, peers: &[&Node]) {
    let peers = Vec::from_iter(peers.iter().map(|peer| peer.peer_address.to_string()));
    let config = format!(
        "version = 1\ngenesis_file = 'genesis.json'\ndata_directory = '{name}'\n\
         network = {{ listen_address = '127.0.0.1:0', bootstrap_addresses = {peers:?} }}\n\
         rpc.listen_address = '127.0.0.1:0'\nlog.format = 'json'\nminer.hash_rate = 10000\n\
         signer = {{ address = '{signer_address}', secret_file = 'secret.txt', checkpoint_interval = '100ms' }}"
    );
    fixture.write_file("node.toml", &config);
}

fn wait_for_state(node: &Node, state: SignerState) {
    let has_state = || (node.get_status().signer.unwrap().state == state).then_some(());
    wait_until(&format!("the signer state {state:?}"), has_state);
}

/// Returns the height after five more checkpoints.
fn wait_for_votes(node: &Node) -> u64 {
    wait_for_state(node, SignerState::Active);
    node.wait_for_checkpoint(node.get_status().checkpoint_height + 5).checkpoint_height
}

#[test]
fn standby_votes_after_a_pause_or_kill_of_the_other_node_and_a_restart_of_the_signer() {
    let fixture = Fixture::new();
    let (signer, address) = start_signer(&fixture, "127.0.0.1:0");
    write_node_config(&fixture, "first", &address, &[]);
    let first = fixture.start_node();
    let height = wait_for_votes(&first);
    write_node_config(&fixture, "second", &address, &[&first]);
    let second = fixture.start_node();
    second.wait_for_checkpoint(height + 5);
    assert_eq!(second.get_status().signer.unwrap().state, SignerState::Standby);

    first.process.send_signal("STOP");
    let height = wait_for_votes(&second);
    first.process.send_signal("CONT");
    first.wait_for_checkpoint(height + 5);
    wait_for_state(&first, SignerState::Standby);
    let second_log = second.process.read_log();
    drop(second);
    wait_for_votes(&first);

    drop(signer);
    wait_for_state(&first, SignerState::Standby);
    let _signer = start_signer(&fixture, &address);
    wait_for_votes(&first);
    // Neither node takes the other's signatures for those of a second guard.
    assert!(!(second_log + &first.process.read_log()).contains("the guard is stale"));
}

#[test]
fn node_that_waits_for_its_signer_exits_with_status_0_on_sigterm() {
    let fixture = Fixture::new();
    let (signer, address) = start_signer(&fixture, "127.0.0.1:0");
    signer.send_signal("STOP");
    write_node_config(&fixture, "data", &address, &[]);
    let mut process = fixture.spawn_pawl("node --config node.toml");
    process.wait_for_log("waiting for the signer");
    process.send_signal("TERM");
    assert_eq!(process.wait_for_exit().code(), Some(0));
}

#[test]
fn node_with_another_secret_or_chain_or_with_two_key_sources_is_refused() {
    let fixture = Fixture::new();
    let (_signer, address) = start_signer_on_chain(&fixture, "127.0.0.1:0", Hash([1; 32]));
    write_node_config(&fixture, "data", &address, &[]);
    let expect_failure = |error| fixture.expect_failure("node --config node.toml", error);
    expect_failure("refuses this node: it has chain_id 0x0101");
    fixture.write_file("secret.txt", &"x".repeat(32));
    expect_failure("signer.secret_file differs");
    fixture.write_file("secret.txt", "short\n");
    expect_failure("has 5 characters, expected at least 32");
    fixture.edit_file("node.toml", "signer = {", "signer = { keystore_file = 'keystore.json',");
    expect_failure("signer needs either keystore_file");
}

#[test]
#[cfg(target_os = "linux")]
fn process_with_the_key_dumps_no_core() {
    let fixture = Fixture::new();
    let mut node = fixture.start_wrapped_node("ulimit -S -c \"$(ulimit -H -c)\"; exec");
    let limits = fs::read_to_string(format!("/proc/{}/limits", node.process.get_id())).unwrap();
    let line = limits.lines().find(|line| line.starts_with("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(line.split_whitespace().skip(4)), ["0", "0", "bytes"]);
    node.process.send_signal("TERM");
    node.process.wait_for_exit();

    let (mut signer, _) = start_signer(&fixture, "127.0.0.1:0");
    signer.send_signal("ABRT");
    assert!(!std::os::unix::process::ExitStatusExt::core_dumped(&signer.wait_for_exit()));
}
