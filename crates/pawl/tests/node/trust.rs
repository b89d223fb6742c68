//! What a node takes on trust: its genesis and the trusted checkpoint.

use std::time::SystemTime;

use pawl_api::{BlockSelector, ErrorCode, FinalityState, methods::GetBlock};
use pawl_certificate::{Address, Hash};
use pawl_client::{Client, StreamCursor};

use crate::fixture::{Fixture, OWNER};

const START_NODE: &str = "node --config node.toml";

#[test]
fn genesis_with_an_invalid_registration_is_refused_with_or_without_a_chain_id() {
    let fixture = Fixture::new();
    let (chain_id, genesis) =
        (fixture.run_pawl("genesis check"), fixture.read_file("genesis.json"));
    fixture.edit_file("genesis.json", OWNER, &Address([9; 32]).to_string());
    fixture.expect_failure(START_NODE, "stakes[0].registration");
    fixture.edit_file(
        "node.toml",
        "data_directory",
        &format!("chain_id = '{}'\ndata_directory", chain_id.trim()),
    );
    fixture.expect_failure(START_NODE, "genesis_file does not have the chain_id");
    fixture.write_file("genesis.json", &genesis);
    fixture.start_node().wait_for_checkpoint(1);
}

#[test]
fn node_serves_only_history_that_leads_to_its_trusted_checkpoint() {
    let fixture = Fixture::new();
    let status = fixture.start_node().wait_for_checkpoint(2);
    let (config, height) = (fixture.read_file("node.toml"), status.checkpoint_height);
    let trust_checkpoint = |height: u64, hash: Hash| {
        let section = format!("[trusted_checkpoint]\nheight = {height}\nhash = '{hash}'");
        fixture.write_file("node.toml", &format!("{config}{section}"));
    };
    trust_checkpoint(0, Hash::ZERO);
    fixture.expect_failure(START_NODE, "trusted_checkpoint.height");
    trust_checkpoint(height, Hash::ZERO);
    fixture.expect_failure(START_NODE, "is not on the history in data_directory");

    trust_checkpoint(height + 1_000_000, Hash::ZERO);
    let node = fixture.start_node();
    let hidden = node.get_status();
    assert_eq!((hidden.finality, hidden.checkpoint_height), (FinalityState::Syncing, 0));
    assert!(hidden.reason.contains("trusted_checkpoint"), "{}", hidden.reason);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let request =
            GetBlock { block: BlockSelector::Hash(status.finalized_hash), allow_stale: None };
        let result = Client::new(&node.rpc_url).unwrap().call(request).await;
        assert!(result.unwrap_err().has_code(ErrorCode::Syncing));
    });
    drop(node);

    trust_checkpoint(height, status.checkpoint_hash);
    fixture.start_node().wait_for_checkpoint(height + 3);
}

#[test]
fn node_refuses_an_expired_genesis_until_its_checkpoint_is_confirmed() {
    let fixture = Fixture::new();
    let mut genesis: serde_json::Value = fixture.read_file("genesis.json").parse().unwrap();
    genesis["time_ms"] =
        (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 8 * 86_400_000).into();
    fixture.write_file("genesis.json", &genesis.to_string());
    let genesis: pawl_chain::Genesis = serde_json::from_value(genesis).unwrap();
    let committee = pawl_finality::election::create_genesis_committee(
        genesis.compute_chain_id(),
        genesis.version,
        genesis.time_ms,
        &genesis.parameters,
        &genesis.get_stake_table(),
    );
    let hash = StreamCursor::from_committee(&committee).get_pin_hash();
    let message = format!("{hash} at height 0, is older than the trusting period");
    fixture.expect_failure(START_NODE, &message);

    let config = fixture.read_file("node.toml");
    let confirm_genesis = |time: &str| {
        let section =
            format!("[trusted_checkpoint]\nheight = 0\nhash = '{hash}'\nconfirmed_at = '{time}'");
        fixture.write_file("node.toml", &format!("{config}{section}"));
    };
    confirm_genesis("2020-01-01T00:00:00Z");
    fixture.expect_failure(START_NODE, &message);
    confirm_genesis("2999-01-01T00:00:00Z");
    fixture.expect_failure(START_NODE, "confirmed_at is in the future");
    confirm_genesis(&humantime::format_rfc3339(SystemTime::now()).to_string());
    fixture.start_node().wait_for_checkpoint(2);
}

#[test]
fn genesis_without_a_time_or_from_the_future_is_refused() {
    let fixture = Fixture::new();
    let mut genesis: serde_json::Value =
        serde_json::from_str(&fixture.read_file("genesis.json")).unwrap();
    genesis["time_ms"] = (genesis["time_ms"].as_u64().unwrap() + 3_600_000).into();
    fixture.write_file("genesis.json", &genesis.to_string());
    for command in ["genesis check", START_NODE] {
        fixture.expect_failure(command, "in the future");
    }
    genesis["time_ms"] = 0.into();
    fixture.write_file("genesis.json", &genesis.to_string());
    fixture.expect_failure("genesis check", "time_ms is missing");
    fixture.run_pawl(&format!("key register --owner {OWNER} --password-file password.txt"));
    fixture.write_file("balances.csv", &format!("address,balance\n{OWNER},1\n"));
    let command =
        "genesis new --name a --balances-file balances.csv --stake registration.json=1000000";
    fixture.expect_failure(&format!("{command} --time 1970-01-01T00:00:00Z"), "never expire");
}
