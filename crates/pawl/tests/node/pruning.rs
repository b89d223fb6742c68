//! The answers of a node that has pruned its history.

use std::fs::File;

use pawl_certificate::{Amount, encode};
use pawl_chain::{AccountKey, Action};
use serde_json::{Value, json};

use crate::{
    fixture::{Fixture, Node, OWNER, wait_until},
    stored_data::extract_archive,
};

const PRUNED_CODE: i64 = 1007;

/// The node has no peer, and so deletes last copies.
fn set_retention(fixture: &Fixture, retention: &str) {
    fixture.edit_file(
        "node.toml",
        "log.format",
        &format!("history.retention = '{retention}'\nhistory.require_archive = false\nlog.format"),
    );
}

/// Returns a test network with terms of 4 checkpoints.
fn create_test_network() -> Fixture {
    let fixture = Fixture::new();
    let mut genesis: Value = serde_json::from_str(&fixture.read_file("genesis.json")).unwrap();
    genesis["parameters"]["term_length"] = 4.into();
    genesis["parameters"]["is_test_network"] = true.into();
    fixture.write_file("genesis.json", &genesis.to_string());
    fixture
}

#[test]
fn pruned_history_is_never_reported_as_absent() {
    let fixture = create_test_network();
    let node = fixture.start_node();
    let chain_id = node.wait_for_checkpoint(1).chain_id;
    let create_transfer = |amount| {
        let action = Action::Transfer {
            recipient: OWNER.parse().unwrap(),
            amount: Amount(amount),
            memo: String::new(),
        };
        let transaction = AccountKey::derive_test_key(0).sign_transaction(&chain_id, 0, action);
        json!({"transaction": const_hex::encode_prefixed(encode(&transaction))})
    };
    let transaction =
        node.call_method("pawl_sendTransaction", &create_transfer(1)).unwrap()["result"].take();
    let page = wait_until("the deposit", || {
        let page = node.call_method("pawl_getDeposits", &json!({"limit": 1}))?["result"].take();
        page["deposits"][0].is_object().then_some(page)
    });
    let deposit_height = page["deposits"][0]["checkpoint_height"].as_u64().unwrap();
    let block = node.call_method("pawl_getBlock", &json!({"block": 1})).unwrap()["result"].take();
    drop(node);

    set_retention(&fixture, "1ms");
    let node = fixture.start_node();
    wait_until("the pruning", || {
        (node.get_status().first_retained_height > deposit_height + 8).then_some(())
    });
    let requests = [
        ("pawl_getBlock", json!({"block": 1})),
        ("pawl_getBlock", json!({"block": block["hash"]})),
        ("pawl_getHeaders", json!({"height": 1})),
        ("pawl_getDag", json!({"height": 1})),
        ("pawl_getDeposits", json!({})),
        ("pawl_getDeposits", json!({"cursor": page["next_cursor"]})),
        ("pawl_getCheckpoints", json!({"height": 4, "wait_ms": 30_000})),
        ("pawl_getCertificate", json!({"height": 1})),
        ("pawl_getCertificates", json!({"height": 4})),
        ("pawl_getReceipts", json!({"height": 4})),
        ("pawl_getHistoryProof", json!({"height": 4, "trusted_term": 2})),
        ("pawl_getStakeTable", json!({"term": 0})),
        ("pawl_getTransaction", transaction.clone()),
        ("pawl_getDepositProof", transaction),
        ("pawl_sendTransaction", create_transfer(1)),
        ("pawl_sendTransaction", create_transfer(2)),
    ];
    // Blocks are deleted after their checkpoints.
    wait_until("a pruned block", || {
        node.call_method(requests[0].0, &requests[0].1)?.get("error").cloned()
    });
    for (method, parameters) in requests {
        let error = node.call_method(method, &parameters).unwrap()["error"].take();
        assert_eq!(error["code"], PRUNED_CODE, "{method} {parameters}: {error}");
        assert!(error["data"]["first_retained_height"].as_u64() > Some(deposit_height));
    }
    assert!(node.call_method("pawl_getDag", &json!({})).unwrap()["result"].is_object());

    // A proof verifies from the genesis record, through the retained handoffs.
    drop(node);
    fixture.edit_file("node.toml", "'1ms'", "'1h'");
    let node = fixture.start_node();
    let command =
        format!("wallet send --test-account 0 --to {OWNER} --amount 5 --rpc-url {}", node.rpc_url);
    let parameters =
        json!({"transaction_hash": fixture.run_pawl(&command).trim(), "trusted_term": 0});
    for (name, method, parameters) in [
        ("proof.json", "pawl_getDepositProof", parameters),
        ("record.json", "pawl_getCommittee", json!({"height": 1})),
    ] {
        fixture.write_file(name, &node.call_method(method, &parameters).unwrap().to_string());
    }
    fixture.run_pawl("verify --committee record.json proof.json");
}

#[test]
fn certificate_of_a_pruned_trusted_checkpoint_is_served() {
    let fixture = create_test_network();
    let (node, parameters) = (fixture.start_node(), json!({"height": 1}));
    node.wait_for_checkpoint(1);
    let expected = node.call_method("pawl_getCertificate", &parameters).unwrap();
    drop(node);
    let hash = &expected["result"]["checkpoint_hash"];
    let setting = format!("trusted_checkpoint = {{ height = 1, hash = {hash} }}\nlog.format");
    fixture.edit_file("node.toml", "log.format", &setting);
    set_retention(&fixture, "1ms");
    let node = fixture.start_node();
    wait_until("the pruning", || (node.get_status().first_retained_height > 1).then_some(()));
    assert_eq!(node.call_method("pawl_getCertificate", &parameters), Some(expected));
}

#[test]
fn retention_below_a_day_is_refused() {
    let fixture = Fixture::new();
    set_retention(&fixture, "6m");
    fixture.expect_failure("node --config node.toml", "history.retention is 360s, below one day");
}

/// Runs `pawl deposits` on a new database for one retained checkpoint. The committee record is that of
/// the pruned term 0 if `is_record_pruned`, and otherwise that of the checkpoint.
fn scan_retained_checkpoint(is_record_pruned: bool) {
    let fixture = create_test_network();
    set_retention(&fixture, "1ms");
    let node = fixture.start_node();
    wait_until("the pruning", || (node.get_status().first_retained_height > 4).then_some(()));
    drop(node);
    fixture.edit_file("node.toml", "'1ms'", "'1h'");
    let node = fixture.start_node();
    let height =
        node.wait_for_checkpoint(node.get_status().checkpoint_height + 8).checkpoint_height;
    let parameters = json!({"height": if is_record_pruned { 1 } else { height }});
    let record = node.call_method("pawl_getCommittee", &parameters).unwrap()["result"].take();
    fixture.write_file("record.json", &record.to_string());
    let mut command = fixture.create_command(&format!(
        "deposits --all-addresses --database credits.sqlite --committee record.json --rpc-url {} \
         --start-height {height} --until-height {height} --stall-timeout 2s",
        node.rpc_url
    ));
    let log_file = File::create(fixture.get_path("deposits.log")).unwrap();
    let mut service = command.stderr(log_file).spawn().unwrap();
    let status = wait_until("the service to exit", || {
        if fixture.read_file("deposits.log").contains("is pruned") {
            service.kill().unwrap();
        }
        service.try_wait().unwrap()
    });
    assert!(status.success(), "{}", fixture.read_file("deposits.log"));
}

#[test]
fn deposit_service_starts_at_a_retained_height_with_the_record_of_its_term() {
    scan_retained_checkpoint(false);
}

#[test]
fn deposit_service_starts_at_a_retained_height_with_the_record_of_a_pruned_term() {
    scan_retained_checkpoint(true);
}

#[test]
fn node_without_an_archive_deletes_nothing_and_says_so() {
    let fixture = create_test_network();
    fixture.edit_file("node.toml", "log.format", "history.retention = '1ms'\nlog.format");
    let node = fixture.start_node();
    wait_until("the report", || node.get_status().pruning_blocked_reason);
    assert_eq!(node.get_status().first_retained_height, 0);
    let output = fixture.run_pawl(&format!("status --rpc-url {}", node.rpc_url));
    assert!(output.contains("Pruning      no archive has confirmed checkpoint 1,"), "{output}");
    assert!(node.get_metrics().lines().any(|line| line.starts_with("pawl_pruning_blocked 1")));
}

/// Three data directories of one chain, which commit b94fd333 wrote: `archive` has about 70 checkpoints,
/// `pruned` has deleted over 40 of them with their leaves, and `returning` stopped at about 10.
const PRUNED_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/pruned-b94fd333.tar.gz");

fn start_relay<'a>(fixture: &'a Fixture, directory: &str, peer: Option<&Node>) -> Node<'a> {
    let mut config = format!(
        "version = 1\ngenesis_file = 'genesis.json'\ndata_directory = '{directory}'\nlog.format = 'json'\n\
         network.listen_address = '127.0.0.1:0'\nrpc.listen_address = '127.0.0.1:0'\n"
    );
    if let Some(Node { peer_address, .. }) = peer {
        config += &format!(
            "network.bootstrap_addresses = ['{peer_address}']\n\
             history = {{ retention = '1ms', require_archive = false }}\n"
        );
    }
    fixture.write_file("node.toml", &config);
    fixture.start_node()
}

#[test]
fn node_that_commit_b94fd333_pruned_fetches_its_leaves_and_proves_a_snapshot() {
    let fixture = extract_archive(PRUNED_ARCHIVE_PATH);
    let archive = start_relay(&fixture, "archive", None);
    let mut pruned = start_relay(&fixture, "pruned", Some(&archive));
    pruned.process.wait_for_log("fetched the checkpoint hashes of the evidence period");
    drop(archive);
    let expected = pruned.get_status();
    assert!(expected.first_retained_height > 40, "{expected:?}");
    let returning = start_relay(&fixture, "returning", Some(&pruned));
    let status = returning.wait_for_checkpoint(expected.checkpoint_height);
    assert_eq!(status.checkpoint_hash, expected.checkpoint_hash);
}
