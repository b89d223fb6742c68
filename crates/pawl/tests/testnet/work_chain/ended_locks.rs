//! The only large lock ends, and another owner's coins replace it for the same key. Rule C21.

use std::fs;

use pawl_api::{methods::GetStatus, work_chain::GetLockedStake};
use pawl_bitcoin_driver::identify_network;
use pawl_signer::SecretKey;
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{WorkNode, miner::run_miner},
};
use serde_json::json;
use tempfile::TempDir;

use super::{
    fixture::*,
    operator::{register_key, start_pawl},
};
use crate::support::*;

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn ended_lock_keeps_its_seats_until_a_pooled_lock_replaces_it() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(5).unwrap());
    let (directory, base_port) = (directory.path(), ports.base_port);
    let node = WorkNode::new("node".into(), "node".into(), base_port + 2, 1);
    let _process = start_work_node(&create_launcher(directory), &node, &[]);
    let network = RUNTIME.block_on(identify_network(&node.create_client())).unwrap();
    let run_as = |wallet: &str, arguments: &str| {
        let url = format!("{}/wallet/{wallet}", node.get_rpc_url());
        run_command(create_command(directory, arguments).env("PAWL_WORK_CHAIN_URL", url), 0)
    };
    let [address, _] = ["operator", "member"].map(|wallet| {
        call_node(&node, "createwallet", json!([wallet]));
        let address = call_node(&node, "getnewaddress", json!(["", "bech32"]));
        call_node(&node, "generatetoaddress", json!([110, address]));
        call_node(&node, "unloadwallet", json!([wallet]));
        address
    });
    for wallet in ["operator", "member"] {
        call_node(&node, "loadwallet", json!([wallet]));
    }
    fs::write(directory.join("password.txt"), "password").unwrap();
    let [operator, member] = ["operator", "member"].map(|wallet| run_as(wallet, "stake owner"));
    let [pool_key, small_key] = ["pool", "small"]
        .map(|name| register_key(directory, name, operator.trim()).get_public_key());
    for (name, amount, duration) in [("pool", 2_000_000_000, "20s"), ("small", 400_000_000, "1h")] {
        let files = format!("--registration-file {name}.json --output {name}-stake.json");
        let lock = format!("stake lock --before-genesis --amount {amount} --duration {duration}");
        run_as("operator", &format!("{lock} {files}"));
    }
    call_node(&node, "generatetoaddress", json!([2, address]));
    let height = call_node(&node, "getblockcount", json!([]));
    run_as(
        "operator",
        &format!(
            "genesis new --name test --stake-file pool-stake.json small-stake.json --confirmation-delay 500ms \
             --term-length 4 --set is_test_network=true --set block_interval=100ms --set stake.lock_time=1s \
             --anchor-height {height}"
        ),
    );
    let _pawl = start_pawl(directory, "pool", &node, base_port, None);
    let url = format!("http://127.0.0.1:{}", base_port + 1);
    wait_until("pawl has started", || call_pawl(&url, GetStatus {}).is_ok());
    let miner = RUNTIME.spawn(run_miner(node.create_client(), network, 10.0, |_| Ok(())));

    let show =
        || run_as("operator", &format!("stake show --rpc-url {url} --stake-file pool-stake.json"));
    wait_until("the lock has ended", || show().contains("until enough other stake is locked"));
    let get_term = || call_pawl(&url, GetStatus {}).unwrap().term;
    let end_term = get_term();
    wait_until("three terms have passed", || get_term() >= end_term + 3);
    let get_stake = |public_key| call_pawl(&url, GetLockedStake { public_key }).ok().flatten();
    wait_until("the ended lock has its seats", || {
        get_stake(pool_key).is_some_and(|it| it.seats >= 250)
    });
    assert!(get_stake(small_key).is_none_or(|it| it.seats <= 50));
    assert!(show().contains("2000000000 units, until enough other stake is locked"), "{}", show());

    let keystore = "--keystore-file pool/keystore.json --password-file password.txt";
    run_as(
        "operator",
        &format!("key register {keystore} --owner {} --output member.json", member.trim()),
    );
    let files = "--registration-file member.json --output member-stake.json";
    run_as(
        "member",
        &format!("stake lock --rpc-url {url} --amount 1900000000 --duration 1h {files}"),
    );
    wait_until("only the member's coins count", || {
        get_stake(pool_key).is_some_and(|it| it.amount.0 == 1_900_000_000 && it.outputs.len() == 2)
    });
    run_as("operator", &format!("stake withdraw --rpc-url {url} --stake-file pool-stake.json"));
    let end_term = get_term();
    wait_until("three more terms have passed", || get_term() >= end_term + 3);
    miner.abort();
}
