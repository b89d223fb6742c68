//! Acknowledged payments that spend an unmined transaction from a peer.

use std::time::UNIX_EPOCH;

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
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let (_, payments) = relay_parent(&cluster, 0);
    let hashes @ [original_hash, _] = &replace_payment(&cluster, &payments, || {});
    drop((follower, signer, miner_process));

    let _processes = (cluster.start_node(miner), cluster.start_pawl(0));
    wait_until("a payment is restored", || hashes.iter().any(|it| is_in_mempool(miner, it)));
    assert!(!is_in_mempool(miner, original_hash), "the older payment is in the mempool");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn one_payment_is_paid_if_a_saved_mempool_restores_the_original_of_a_wallets_replacement() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let (_, payments) = relay_parent(&cluster, 0);
    let hashes = replace_payment(&cluster, &payments, || {
        call_node(miner, "savemempool", json!([]));
    });
    drop((follower, signer, miner_process));

    let _processes = (cluster.start_node(miner), cluster.start_pawl(0));
    wait_until("a payment is restored", || hashes.iter().any(|it| is_in_mempool(miner, it)));
    mine_until_one_is_paid(&cluster, 0, hashes);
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
