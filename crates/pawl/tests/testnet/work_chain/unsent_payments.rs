//! pawl causes no submission of a payment that a node's wallet withholds or has abandoned.

use std::sync::{Arc, Mutex};

use pawl_api::{ErrorCode, methods::GetTransaction};
use pawl_testnet::process::stop_processes;
use serde_json::{Value, json};

use super::{cluster::*, fixture::*, retention::*, wallet_payments::send_wallet_payment};
use crate::support::*;

/// Asserts that the signer has no record of `hashes` after three more checkpoints.
#[track_caller]
fn assert_unknown_after_checkpoints(cluster: &Cluster, hashes: &[Value]) {
    let node = cluster.get_enforcing_node(0);
    for _ in 0..3 {
        mine_blocks(node, 1);
        cluster.wait_for_final_tip(0, node);
    }
    for hash in hashes {
        let transaction_hash = hash.as_str().unwrap().parse().unwrap();
        wait_until("the payment is not found", || {
            call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash })
                .expect_err("pawl has read the payment")
                .has_code(ErrorCode::NotFound)
        });
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withheld_and_abandoned_wallet_payments_are_not_sent_after_an_invalidation() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    stop_processes(vec![cluster.start_node(node)]);
    let _process = start_work_node(&cluster.launcher, node, &["-walletbroadcast=0"]);
    let signer = cluster.start_pawl(0);
    (0..2).for_each(|_| create_funded_wallet(node));
    let final_hash =
        call_node(node, "generatetoaddress", json!([1, create_address(node, "bech32")]))[0].take();
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    call_node(node, "invalidateblock", json!([final_hash]));
    mine_blocks(node, 2);
    call_node(node, "reconsiderblock", json!([final_hash]));

    let (hashes, node_address) =
        (Arc::new(Mutex::new(Vec::new())), node.get_rpc_address().to_string());
    let (proxy_hashes, payer) = (hashes.clone(), node.clone());
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains("\"invalidateblock\"") {
            proxy_hashes.lock().unwrap().extend([(); 2].map(|()| send_wallet_payment(&payer)));
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let _signer = cluster.start_pawl(0);
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    let hashes = hashes.lock().unwrap().clone();
    call_node(node, "abandontransaction", json!([hashes[1]]));
    // The payments' lock times pass.
    mine_blocks(node, 2);
    wait_for_resubmission(&cluster);
    assert_unknown_after_checkpoints(&cluster, &hashes);
}

fn wait_for_resubmission(cluster: &Cluster) {
    wait_for_line(&cluster.get_log_path(0), "asked a wallet to resubmit");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn resubmission_of_a_lost_payment_omits_an_abandoned_one() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _process = cluster.start_node(node);
    (0..2).for_each(|_| create_funded_wallet(node));
    // A payment with a lock time above the tip stays in the wallet, and outside the mempool.
    let lock_time = call_node(node, "getblockcount", json!([])).as_u64().unwrap() + 1;
    let [lost_hash, abandoned_hash] = [(); 2].map(|()| {
        let options = json!({ "locktime": lock_time });
        let outputs = json!({ create_address(node, "bech32").as_str().unwrap(): 0.0001 });
        let hash =
            call_node(node, "send", json!({ "outputs": outputs, "options": options }))["txid"]
                .take();
        assert!(!is_in_mempool(node, &hash));
        hash
    });
    call_node(node, "abandontransaction", json!([abandoned_hash]));
    mine_blocks(node, 2);

    let _signer = cluster.start_pawl(0);
    wait_for_resubmission(&cluster);
    mine_until_final(&cluster, &[lost_hash]);
    assert_unknown_after_checkpoints(&cluster, &[abandoned_hash]);
}
