//! Tests of known issues. Each asserts the promised behavior, and is expected to fail. They need litecoind.

use std::{fs, thread, time::Duration};

use pawl_api::{
    ErrorCode, FinalityState, WorkNodeRole, WorkNodeState,
    methods::{GetCertificate, GetStatus, GetTransaction},
};
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::json;
use tempfile::TempDir;

use super::{
    cluster::*,
    enforcement::copy_blocks,
    fixture::*,
    node_faults::{start_with_arguments, wait_for_state},
    operator::{register_key, run_with_wallet, start_pawl},
    recovery::wait_for_finality,
};
use crate::support::*;

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a final payment gets error 1004 after the recovery")]
fn open_defect_payment_from_before_the_anchor_of_a_recovery_is_found() {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_ports(5).unwrap());
    let (directory, port) = (directory.path(), ports.base_port);
    let node = &WorkNode::new("node".into(), "node".into(), port + 2, 1);
    let _process = start_work_node(&create_launcher(directory), node, &[]);
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await.unwrap() });
    let address = call_node(node, "getnewaddress", json!([]));
    let mine_blocks = |count| call_node(node, "generatetoaddress", json!([count, address]));
    let run_pawl = |arguments: &str| run_with_wallet(directory, node, arguments, 0);
    fs::write(directory.join("password.txt"), "password").unwrap();
    mine_blocks(110);
    register_key(directory, "signer", run_pawl("stake owner").trim());
    run_pawl(
        "stake lock --before-genesis --registration-file signer.json --amount 100000000 \
         --duration 60days --output stake.json",
    );
    mine_blocks(1);
    let genesis_command = "genesis new --name test --confirmation-delay 500ms --set is_test_network=true \
                           --set block_interval=100ms --set stake.lock_time=1s --stake-file stake.json";
    run_pawl(&format!("{genesis_command} --anchor-height 111"));

    let url = &format!("http://127.0.0.1:{}", port + 1);
    let signer = start_pawl(directory, "signer", node, port, None);
    let hash = call_node(node, "sendtoaddress", json!([address, 1]));
    let request = || GetTransaction { transaction_hash: hash.as_str().unwrap().parse().unwrap() };
    mine_blocks(1);
    wait_for_finality(node, url);
    wait_until("the payment is final", || {
        call_pawl(url, request()).is_ok_and(|it| it.checkpoint_height.is_some())
    });
    let height = Some(call_pawl(url, GetStatus {}).unwrap().checkpoint_height);
    let certificate = call_pawl(url, GetCertificate { height }).unwrap();
    fs::write(directory.join("last.json"), json!(certificate).to_string()).unwrap();
    drop(signer);

    let key_options = "--keystore-file signer/keystore.json --guard-directory signer/guard";
    run_pawl(&format!("key export-guard export.json {key_options}"));
    fs::remove_file(directory.join("genesis.json")).unwrap();
    fs::remove_dir_all(directory.join("signer/data")).unwrap();
    run_pawl(&format!(
        "{genesis_command} --guard export.json --last-certificate last.json --anchor-height 112"
    ));
    run_pawl(&format!("key renew-guard genesis.json {key_options}"));
    let _signer = start_pawl(directory, "signer", node, port, None);
    mine_blocks(1);
    wait_for_finality(node, url);
    let mut is_not_found = false;
    wait_until("a current node answers", || {
        let error = call_pawl(url, request()).err();
        is_not_found = error.as_ref().is_some_and(|it| it.has_code(ErrorCode::NotFound));
        !error.is_some_and(|it| it.has_code(ErrorCode::Syncing))
    });
    assert!(!is_not_found, "a final payment gets error 1004 after the recovery");
}
