//! Acknowledged payments that spend an unmined transaction from a peer.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use pawl_api::{ErrorCode, methods::GetTransaction};
use pawl_testnet::process::stop_processes;
use serde_json::{Value, json};

use super::{cluster::*, fixture::*, retention::*};
use crate::support::*;

const DAY_S: u64 = 24 * 3600;

/// Signed transactions in hexadecimal. `original` and `replacement` spend the same output.
struct Payments {
    original: String,
    replacement: String,
    unrelated: Value,
}

/// Relays a parent from the follower to the signer's node, whose mock time is then `mock_time_s`.
/// Returns the parent's hash and unsent payments of its output.
fn relay_parent(cluster: &Cluster, mock_time_s: u64) -> (Value, Payments) {
    let [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    create_funded_wallet(payer);
    cluster.wait_for_final_tip(0, payer);
    create_funded_wallet(miner);
    cluster.wait_for_final_tip(1, miner);
    let unrelated = create_payment(miner);
    call_node(miner, "setmocktime", json!([mock_time_s]));
    let parent_hash = send_balance(payer, "bech32");
    wait_until("the parent is relayed", || is_in_mempool(miner, &parent_hash));
    let [original, replacement] = [(); 2].map(|()| create_payment(payer).as_str().unwrap().into());
    (parent_hash, Payments { original, replacement, unrelated })
}

/// The signer acknowledges `payments.original`, which expires from its node after `on_relay` has run.
/// Its node gets `payments.replacement` before the signer acknowledges that. Returns both hashes.
fn replace_payment(cluster: &Cluster, payments: &Payments, on_relay: impl FnOnce()) -> [Value; 2] {
    let [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    // The entry is 13 days old, so a restarted node loads it. `-mempoolexpiry` is 14 days.
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    call_node(miner, "setmocktime", json!([now_s - 13 * DAY_S]));
    let original_hash = send_through_pawl(cluster, &payments.original);
    call_node(miner, "setmocktime", json!([0]));
    wait_until("the original is relayed", || is_in_mempool(payer, &original_hash));
    on_relay();
    call_node(miner, "prioritisetransaction", json!([original_hash, 0, -FEE_PENALTY]));
    call_node(miner, "setmocktime", json!([now_s + 2 * DAY_S]));
    call_node(miner, "sendrawtransaction", json!([payments.unrelated]));
    call_node(miner, "setmocktime", json!([0]));
    call_node(miner, "sendrawtransaction", json!([payments.replacement]));
    let transaction_hash = original_hash.as_str().unwrap().parse().unwrap();
    wait_until("the signer has removed the original", || {
        call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash })
            .is_err_and(|it| it.has_code(ErrorCode::NotFound))
    });
    let replacement_hash = send_through_pawl(cluster, &payments.replacement);
    // Flushes the node's blocks, but not its mempool.
    call_node(miner, "gettxoutsetinfo", json!([]));
    [original_hash, replacement_hash]
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn replacement_with_a_relayed_parent_survives_a_kill_of_both_processes() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let (node_address, (sender, receiver)) = (miner.get_rpc_address().to_string(), mpsc::channel());
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        _ = sender.send(request.to_owned());
    });
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let (parent_hash, payments) = relay_parent(&cluster, 0);
    let parent = call_node(miner, "getrawtransaction", json!([parent_hash]));
    let hashes @ [original_hash, _] = &replace_payment(&cluster, &payments, || {});
    drop((follower, signer, miner_process));

    configure_proxy(&cluster, &node_address, &proxy_address);
    let _processes = (cluster.start_node(miner), cluster.start_pawl(0));
    wait_until("the replacement is submitted without its parent", || {
        receiver.try_iter().any(|it| it.contains(&payments.replacement))
    });
    // The signer processes the refusal. Then the border node supplies the parent and the original.
    thread::sleep(Duration::from_secs(3));
    let border = &cluster.work_chain.border_node;
    let _border = cluster.start_node(border);
    wait_until("the border node has the tip", || get_tip_hash(border) == get_tip_hash(miner));
    call_node(border, "sendrawtransaction", json!([parent]));
    call_node(border, "sendrawtransaction", json!([payments.original]));
    wait_until("a payment is restored", || hashes.iter().any(|it| is_in_mempool(miner, it)));
    assert!(!is_in_mempool(miner, original_hash), "the cancelled payment is in the mempool");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_replacement_from_the_nodes_wallet_survives_a_saved_mempool() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let (_, payments) = relay_parent(&cluster, 0);
    let hashes @ [original_hash, _] = &replace_payment(&cluster, &payments, || {
        call_node(miner, "savemempool", json!([]));
    });
    drop((follower, signer, miner_process));

    let _processes = (cluster.start_node(miner), cluster.start_pawl(0));
    wait_until("a payment is restored", || hashes.iter().any(|it| is_in_mempool(miner, it)));
    assert!(!is_in_mempool(miner, original_hash), "the cancelled payment is in the mempool");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_payment_survives_an_eviction_of_its_relayed_parent() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    let (_signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let (parent_hash, payments) = relay_parent(&cluster, 1);
    let hash = send_through_pawl(&cluster, &payments.original);
    stop_processes(vec![follower]);
    call_node(miner, "setmocktime", json!([0]));
    call_node(miner, "sendrawtransaction", json!([payments.unrelated]));
    assert!(!is_in_mempool(miner, &parent_hash), "the parent has not expired");

    assert_within_timeout("the payment is restored", || {
        mine_blocks(miner, 1);
        cluster.wait_for_final_tip(0, miner);
        !call_node(miner, "gettxout", json!([hash, 0])).is_null()
    });
}
