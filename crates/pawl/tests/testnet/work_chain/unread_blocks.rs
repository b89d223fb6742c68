//! A block that the enforcing node mines after pawl has read its tip, and before an invalidation.

use std::sync::{Mutex, mpsc};

use pawl_testnet::process::stop_processes;
use serde_json::json;

use super::{cluster::*, fixture::*, retention::*};
use crate::support::*;

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_that_is_mined_just_before_an_invalidation_becomes_final() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    let final_hash =
        call_node(node, "generatetoaddress", json!([1, create_address(node, "bech32")]))[0].take();
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    call_node(node, "invalidateblock", json!([final_hash]));
    mine_blocks(node, 2);
    call_node(node, "reconsiderblock", json!([final_hash]));

    // Its lock time is above the fork, so `invalidateblock` does not return it to the mempool.
    let payment = Mutex::new(Some(create_payment(node)));
    call_node(node, "unloadwallet", json!(["test"]));
    let (node_address, miner) = (node.get_rpc_address().to_string(), node.clone());
    let (hash_sender, hash_receiver) = mpsc::channel();
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains("\"invalidateblock\"")
            && let Some(payment) = payment.lock().unwrap().take()
        {
            hash_sender.send(call_node(&miner, "sendrawtransaction", json!([payment]))).unwrap();
            mine_blocks(&miner, 1);
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let _signer = cluster.start_pawl(0);
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    let hash = hash_receiver.try_recv().unwrap();
    mine_blocks(node, 1);
    assert_within_timeout("the payment is restored", || is_in_mempool(node, &hash));
    mine_until_final(&cluster, &[hash]);
}
