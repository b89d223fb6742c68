//! MWEB payments and blocks, which neither a template nor a block's hash fully covers.

use std::time::{Duration, UNIX_EPOCH};

use pawl_api::{TransactionStatus, work_chain::GetLinearTransactionContent};
use pawl_testnet::{
    process::stop_processes,
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::json;

use super::{cluster::*, enforcement::copy_blocks, fixture::*, retention::*};
use crate::support::*;

/// Gives `node` a wallet with one mined MWEB coin.
fn create_mweb_wallet(node: &WorkNode) {
    create_funded_wallet(node);
    send_balance(node, "mweb");
    mine_blocks(node, 1);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_whose_announcement_stays_queued_reaches_the_miner() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [_miner, payer_process] = nodes.map(|it| cluster.start_node(it));
    stop_processes(vec![payer_process]);
    let _payer = start_work_node(&cluster.launcher, payer, &["-nowhitelist"]);
    let _processes = [0, 1].map(|it| cluster.start_pawl(it));
    create_mweb_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    wait_until("the node gives a template", || cluster.get_template(payer).is_some());

    // Without `-whitelist`, the node sends its queue on a timer, which `setmocktime` stops.
    call_node(payer, "setmocktime", json!([UNIX_EPOCH.elapsed().unwrap().as_secs() - 60]));
    let hash = send_balance(payer, "mweb");
    wait_until("the payment is relayed", || is_in_mempool(miner, &hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn invalidated_fork_does_not_displace_an_acknowledged_peg_in() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let nodes @ [node, pool] = [cluster.get_enforcing_node(0), &cluster.work_chain.stock_pool_node];
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    copy_blocks(node, pool, cluster.work_chain.anchor_height + 1);
    let fork_height = call_node(node, "getblockcount", json!([])).as_u64().unwrap() + 2;
    // Its lock time keeps `conflict` out of the mempool when the fork is invalidated.
    let conflict = create_locked_payment(node, fork_height);
    let peg_in = call_node(node, "getrawtransaction", json!([send_balance(node, "mweb")]));
    let hash = send_through_pawl(&cluster, peg_in.as_str().unwrap());
    call_node(node, "unloadwallet", json!(["test"]));

    mine_blocks(pool, 2);
    copy_blocks(pool, node, fork_height - 1);
    cluster.wait_for_final_tip(0, node);
    call_node(pool, "invalidateblock", json!([get_tip_hash(pool)]));
    // The descriptor makes this block differ from the final one.
    call_node(pool, "generatetodescriptor", json!([1, "raw(51)"]));
    let conflict_hash = call_node(pool, "sendrawtransaction", json!([conflict]));
    let final_hash = get_tip_hash(node);
    mine_blocks(pool, 1);
    copy_blocks(pool, node, fork_height);
    wait_until("the fork is invalidated", || get_tip_hash(node) == final_hash);
    wait_until("a payment is restored", || {
        [&hash, &conflict_hash].iter().any(|it| is_in_mempool(node, it))
    });
    assert!(!is_in_mempool(node, &conflict_hash), "the fork's payment is in the mempool");
}

/// A block merges its MWEB transactions, so after a restart of the node only the wallet has a copy.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn displaced_mweb_payment_that_pawl_never_saw_unmined_is_resubmitted_by_its_wallet() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [_miner, payer_process] = nodes.map(|it| cluster.start_node(it));
    let (_signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    create_mweb_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    drop(follower);

    let hash = send_balance(payer, "mweb");
    mine_blocks(payer, 1);
    // The restart clears the cache.
    stop_processes(vec![payer_process]);
    let final_hash = mine_blocks(miner, 1);
    cluster.wait_for_final_tip(0, miner);
    let _payer = cluster.start_node(payer);
    RUNTIME.block_on(async { ensure_wallet(&payer.create_client(), None).await }).unwrap();
    assert_eq!(call_node(payer, "gettransaction", json!([hash]))["confirmations"], 1);
    let _follower = cluster.start_pawl(1);
    wait_until("the block is displaced", || get_tip_hash(payer) == final_hash);
    wait_until("the payment is relayed", || is_in_mempool(miner, &hash));
    mine_until_final(&cluster, &[hash]);
}

/// Litecoin Core 0.21.2, which pawl refuses on public networks, hangs on the copy. 0.21.5.6 discards it.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn copy_with_an_altered_mweb_input_is_replaced_or_its_node_is_reported_as_stalled() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let nodes @ [node, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let ([_node, border_process], signer) =
        (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_mweb_wallet(border);
    cluster.wait_for_final_tip(0, border);
    let final_hash = cluster.get_status(0).unwrap().finalized_hash;
    drop(signer);

    send_balance(border, "mweb");
    let hash = mine_blocks(border, 1);
    let [raw_block, block] = [0, 2].map(|it| call_node(border, "getblock", json!([hash, it])));
    // The first byte of a commitment is 8 or 9.
    let commitment = block["mweb"]["inputs"][0]["commit"].as_str().unwrap();
    let prefix = if commitment.starts_with("08") { "09" } else { "08" };
    let altered_block =
        raw_block.as_str().unwrap().replace(commitment, &[prefix, &commitment[2..]].concat());
    stop_processes(vec![border_process]);
    let _signer = cluster.start_pawl(0);
    wait_until("the node gives a template", || cluster.get_template(node).is_some());
    let result = RUNTIME.block_on(async {
        let client = node.create_client().with_timeout(Duration::from_secs(5));
        client.call::<String>("submitblock", [altered_block]).await
    });
    let _border = cluster.start_node(border);
    if result.is_ok() {
        return cluster.wait_for_final_tip(0, border);
    }
    wait_until("the node is reported as stalled", || {
        let status = cluster.get_status(0).unwrap();
        assert_eq!(status.finalized_hash, final_hash);
        let node = &status.work_chain.as_ref().unwrap().nodes[0];
        node.reason.as_ref().is_some_and(|it| it.contains("has not answered"))
            && !status.is_current()
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn peg_out_has_content_in_each_status() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    create_mweb_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let hash = send_balance(node, "bech32");
    let transaction_hash = hash.as_str().unwrap().parse().unwrap();
    let check_content = || {
        let request = GetLinearTransactionContent { transaction_hash };
        match call_pawl(cluster.get_rpc_url(0), request) {
            Ok(content) => assert_eq!(content.outputs, []),
            Err(error) => assert!(!error.has_code(pawl_api::ErrorCode::NotFound), "{error}"),
        }
    };
    assert_eq!(wait_for_info(&cluster, &hash).status, TransactionStatus::Pending);
    check_content();
    mine_blocks(node, 1);
    wait_until("the payment is mined", || {
        wait_for_info(&cluster, &hash).status != TransactionStatus::Pending
    });
    check_content();
    mine_until_final(&cluster, &[hash]);
    call_pawl(cluster.get_rpc_url(0), GetLinearTransactionContent { transaction_hash }).unwrap();
}
