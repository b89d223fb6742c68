//! The statuses of a halted network's payments after a recovery.

use std::fs;

use pawl_api::{
    ErrorCode, TransactionStatus,
    methods::{GetCertificate, GetStatus, GetTransaction},
    work_chain::GetLinearTransactionContent,
};
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::json;
use tempfile::TempDir;

use super::{
    fixture::*,
    operator::{register_key, run_with_wallet, start_pawl},
    recovery::wait_for_finality,
};
use crate::support::*;

/// Finalizes a payment and `later_block_count` further blocks, and then recovers the network with `block_interval`.
fn check_recovered_payment(later_block_count: u64, block_interval: &str) {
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
                           --set stake.lock_time=1s --stake-file stake.json";
    run_pawl(&format!("{genesis_command} --set block_interval=100ms --anchor-height 111"));

    let url = &format!("http://127.0.0.1:{}", port + 1);
    let signer = start_pawl(directory, "signer", node, port, None);
    let hash = call_node(node, "sendtoaddress", json!([address, 1]));
    let request = || GetTransaction { transaction_hash: hash.as_str().unwrap().parse().unwrap() };
    mine_blocks(1 + later_block_count);
    wait_for_finality(node, url);
    wait_until("the payment is final", || {
        call_pawl(url, request()).is_ok_and(|it| it.checkpoint_height.is_some())
    });
    let transaction_hash = request().transaction_hash;
    let content = call_pawl(url, GetLinearTransactionContent { transaction_hash }).unwrap();
    assert_eq!(content.outputs.len(), 2);
    let height = Some(call_pawl(url, GetStatus {}).unwrap().checkpoint_height);
    let certificate = call_pawl(url, GetCertificate { height }).unwrap();
    fs::write(directory.join("last.json"), json!(certificate).to_string()).unwrap();
    drop(signer);

    let key_options = "--keystore-file signer/keystore.json --guard-directory signer/guard";
    run_pawl(&format!("key export-guard export.json {key_options}"));
    fs::remove_file(directory.join("genesis.json")).unwrap();
    fs::remove_dir_all(directory.join("signer/data")).unwrap();
    run_pawl(&format!(
        "{genesis_command} --set block_interval={block_interval} --guard export.json \
         --last-certificate last.json --anchor-height {}",
        112 + later_block_count
    ));
    run_pawl(&format!("key renew-guard genesis.json {key_options}"));
    let _signer = start_pawl(directory, "signer", node, port, None);
    wait_until("the payment has a status", || match call_pawl(url, request()) {
        Ok(info) => {
            assert_eq!((info.status, info.checkpoint_height), (TransactionStatus::Final, Some(0)));
            true
        }
        Err(error) => {
            assert!(!error.has_code(ErrorCode::NotFound), "a final payment gets error 1004");
            false
        }
    });
    let error = call_pawl(url, GetLinearTransactionContent { transaction_hash }).unwrap_err();
    assert!(error.to_string().contains("precedes the anchor"), "{error}");
    mine_blocks(1);
    wait_for_finality(node, url);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_from_before_the_anchor_of_a_recovery_is_found() {
    check_recovered_payment(70, "100ms");
}

#[test]
#[ignore = "the genesis of a recovery does not name the anchor of the halted network"]
#[should_panic(expected = "a final payment gets error 1004")]
fn open_defect_payment_from_15_days_before_a_recovery_is_found() {
    check_recovered_payment(15 * 24, "1h");
}
