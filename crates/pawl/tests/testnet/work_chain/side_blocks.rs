//! A payment that pawl may still submit gets no error 1004 while the enforcing node's active chain lacks it
//! or its parent.

use std::{
    fs,
    sync::{Arc, Mutex},
};

use pawl_api::{ErrorCode, TransactionStatus, methods::GetTransaction};
use pawl_client::ClientError;
use pawl_testnet::{
    files::copy_directory,
    process::{Process, stop_processes},
    work_chain::WorkNode,
};
use serde_json::{Value, json};

use super::{cluster::*, enforcement::copy_blocks, fixture::*, retention::*};
use crate::support::*;

fn get_status(cluster: &Cluster, hash: &Value) -> Result<TransactionStatus, ClientError> {
    let transaction_hash = hash.as_str().unwrap().parse().unwrap();
    call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash }).map(|it| it.status)
}

/// Returns the first answer that is a status, or `None` if error 1004 comes first.
#[track_caller]
fn wait_for_status(cluster: &Cluster, hash: &Value) -> Option<TransactionStatus> {
    let mut status = None;
    wait_until("pawl returns a status or error 1004", || match get_status(cluster, hash) {
        Ok(result) => status.replace(result).is_none(),
        Err(error) => error.has_code(ErrorCode::NotFound),
    });
    status
}

/// Runs `create_branches` on the enforcing node and a pool's node while pawl is down. After pawl has read
/// the first branch, the pool's replaces it. No block becomes final.
fn run_reorg<T>(
    address_type: &str,
    create_branches: impl FnOnce(&WorkNode, &WorkNode) -> T,
    check_before: impl FnOnce(&Cluster, &mut T),
    check_after: impl Fn(&Cluster, &T),
) {
    let cluster = Cluster::create_with_options("--confirmation-delay 1h");
    let nodes @ [node, pool] = [cluster.get_enforcing_node(0), &cluster.work_chain.stock_pool_node];
    let [process, _pool] = nodes.map(|it| cluster.start_node(it));
    create_funded_wallet(node);
    send_balance(node, address_type);
    mine_blocks(node, 1);
    let first_height = cluster.work_chain.anchor_height + 1;
    copy_blocks(node, pool, first_height);
    let mut result = create_branches(node, pool);
    call_node(node, "unloadwallet", json!(["test", false]));
    // The restart clears the cache from which the node restores MWEB transactions.
    stop_processes(vec![process]);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    cluster.wait_for_tip(0, node);
    check_before(&cluster, &mut result);

    mine_blocks(pool, 3);
    copy_blocks(pool, node, first_height);
    assert_eq!(get_tip_hash(node), get_tip_hash(pool));
    cluster.wait_for_tip(0, node);
    check_after(&cluster, &result);
    stop_processes(vec![signer]);
    let _signer = cluster.start_pawl(0);
    check_after(&cluster, &result);
}

/// Mines 30 chained payments in two blocks. After a reorg, the node restores only 25 to its mempool.
fn mine_chained_payments(node: &WorkNode) -> Vec<Value> {
    Vec::from_iter((0..2).flat_map(|_| {
        let hashes = Vec::from_iter((0..15).map(|_| send_balance(node, "bech32")));
        mine_blocks(node, 1);
        hashes
    }))
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_child_of_a_payment_in_a_side_block_is_pending() {
    run_reorg(
        "bech32",
        |node, _| mine_chained_payments(node),
        |cluster, hashes| {
            let node = cluster.get_enforcing_node(0);
            call_node(node, "loadwallet", json!(["test"]));
            let child = call_node(node, "getrawtransaction", json!([send_balance(node, "bech32")]));
            hashes.push(send_through_pawl(cluster, child.as_str().unwrap()));
        },
        |cluster, hashes| {
            assert!(!is_in_mempool(cluster.get_enforcing_node(0), &hashes[30]));
            assert_eq!(wait_for_status(cluster, &hashes[30]), Some(TransactionStatus::Pending));
        },
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn coinbase_and_double_spent_payments_of_a_side_block_are_pending() {
    run_reorg(
        "bech32",
        |node, pool| {
            call_node(pool, "sendrawtransaction", json!([create_payment(node)]));
            let mut hashes = mine_chained_payments(node);
            hashes.push(call_node(node, "getblock", json!([get_tip_hash(node)]))["tx"][0].take());
            hashes
        },
        |cluster, hashes| {
            assert_eq!(wait_for_status(cluster, &hashes[29]), Some(TransactionStatus::Mined));
        },
        |cluster, hashes| {
            hashes.iter().for_each(|it| {
                assert_eq!(wait_for_status(cluster, it), Some(TransactionStatus::Pending))
            })
        },
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn mweb_payment_of_a_side_block_is_pending() {
    if !is_litecoin() {
        return;
    }
    run_reorg(
        "mweb",
        |node, _| {
            let hash = send_balance(node, "mweb");
            mine_blocks(node, 1);
            hash
        },
        |cluster, hash| assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Mined)),
        |cluster, hash| {
            assert!(!is_in_mempool(cluster.get_enforcing_node(0), hash));
            assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Pending));
        },
    );
}

/// Routes the signer's calls to `node` through a proxy. A call that contains all of `patterns`
/// waits while the returned mutex is locked.
pub fn install_call_gate(
    cluster: &Cluster,
    node: &WorkNode,
    patterns: Vec<String>,
) -> Arc<Mutex<()>> {
    let gate = Arc::new(Mutex::new(()));
    let (node_address, proxy_gate) = (node.get_rpc_address().to_string(), gate.clone());
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if patterns.iter().all(|it| request.contains(it)) {
            drop(proxy_gate.lock());
        }
    });
    configure_proxy(cluster, &node_address, &proxy_address);
    gate
}

/// Asserts that the signer, which is current, answers error 1015 for `hash`.
#[track_caller]
fn assert_undecided(cluster: &Cluster, hash: &Value) {
    wait_until("pawl reports that the payment may be pending", || {
        let error = get_status(cluster, hash).unwrap_err();
        assert!(!error.has_code(ErrorCode::NotFound), "{error}");
        error.has_code(ErrorCode::UnknownOutcome)
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_payment_is_not_unknown_while_the_node_lacks_its_parent_block() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let gate = install_call_gate(&cluster, node, vec!["\"submitblock\"".into()]);
    let (process, _signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let hash = send_through_pawl(&cluster, create_payment(node).as_str().unwrap());

    let guard = gate.lock();
    drop(process);
    std::fs::remove_dir_all(cluster.launcher.network_directory.join(&node.directory)).unwrap();
    let _process = cluster.start_node(node);
    assert_eq!(wait_for_status(&cluster, &hash), Some(TransactionStatus::Pending));
    drop(guard);
    wait_until("the payment is restored", || is_in_mempool(node, &hash));
}

/// Stops `signer`, and gives its node a heavier fork. Returns the hashes of the final tip and of the
/// fork's payments.
fn mine_fork_with_payments(cluster: &Cluster, signer: Process) -> (Value, Vec<Value>) {
    let node = cluster.get_enforcing_node(0);
    create_funded_wallet(node);
    let final_hash = mine_blocks(node, 1);
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    call_node(node, "invalidateblock", json!([final_hash]));
    let hashes = mine_chained_payments(node);
    call_node(node, "reconsiderblock", json!([final_hash]));
    (final_hash, hashes)
}

/// Blocks pawl's read of an invalidated branch, and passes the node's and the signer's process to
/// `interrupt_read`. Then asserts that the branch's last payment is pending.
fn run_blocked_branch_read(
    interrupt_read: impl FnOnce(&Cluster, Process, Process) -> [Process; 2],
) {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    let (final_hash, hashes) = mine_fork_with_payments(&cluster, signer);

    let tip_header = call_node(node, "getblockheader", json!([get_tip_hash(node)]));
    let patterns = vec!["\"getblock\"".into(), tip_header["previousblockhash"].to_string()];
    let gate = install_call_gate(&cluster, node, patterns);
    let (guard, signer) = (gate.lock(), cluster.start_pawl(0));
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    assert_undecided(&cluster, &hashes[29]);
    let _processes = interrupt_read(&cluster, process, signer);
    drop(guard);
    assert_eq!(wait_for_status(&cluster, &hashes[29]), Some(TransactionStatus::Pending));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_of_an_invalidated_branch_is_not_unknown_before_its_block_is_read() {
    run_blocked_branch_read(|_, process, signer| [process, signer]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn read_of_an_invalidated_branch_resumes_after_a_restart_of_pawl() {
    run_blocked_branch_read(|cluster, process, signer| {
        stop_processes(vec![signer]);
        [process, cluster.start_pawl(0)]
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn read_of_an_invalidated_branch_resumes_after_a_restart_of_the_node() {
    run_blocked_branch_read(|cluster, process, signer| {
        stop_processes(vec![process]);
        wait_for_line(&cluster.get_log_path(0), "work-chain node disconnected");
        [cluster.start_node(cluster.get_enforcing_node(0)), signer]
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_payment_with_unannounced_ancestors_survives_a_crash_of_the_node() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let process = cluster.start_node(node);
    create_funded_wallet(node);
    let inputs = call_node(node, "listunspent", json!([]));
    let unsigned =
        call_node(node, "createrawtransaction", json!([inputs, { "data": "00".repeat(32) }]));
    let unrelated =
        call_node(node, "signrawtransactionwithwallet", json!([unsigned]))["hex"].take();
    let unrelated_hash = call_node(node, "decoderawtransaction", json!([unrelated]))["txid"].take();
    // While its read of `unrelated` waits, pawl reads no other announced transaction.
    let gate = install_call_gate(&cluster, node, vec![unrelated_hash.to_string()]);
    let _signer = cluster.start_pawl(0);
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let guard = gate.lock();
    call_node(node, "sendrawtransaction", json!([unrelated, 0]));
    let hashes = [(); 3].map(|()| send_balance(node, "bech32"));
    call_node(node, "unloadwallet", json!(["test", false]));
    let child = call_node(node, "getrawtransaction", json!([hashes[2]]));
    send_through_pawl(&cluster, child.as_str().unwrap());

    drop((process, guard));
    let _process = cluster.start_node(node);
    assert_eq!(wait_for_status(&cluster, &hashes[2]), Some(TransactionStatus::Pending));
    mine_until_final(&cluster, &hashes);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_with_139_unmined_ancestors_and_no_conflict_is_pending() {
    run_reorg(
        "bech32",
        mine_distant_payment,
        |cluster, hash| assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Mined)),
        |cluster, hash| {
            assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Pending))
        },
    );
}

/// Returns the hash of the 140th of chained payments that `node` mines in 10 blocks. `pool` mines 8 blocks.
fn mine_distant_payment(node: &WorkNode, pool: &WorkNode) -> Value {
    mine_blocks(pool, 8);
    Vec::from_iter((0..5).flat_map(|_| mine_chained_payments(node))).swap_remove(139)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_whose_139th_ancestor_has_an_unfinalized_conflict_is_pending() {
    run_reorg(
        "bech32",
        |node, pool| {
            call_node(pool, "sendrawtransaction", json!([create_payment(node)]));
            mine_distant_payment(node, pool)
        },
        |cluster, hash| assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Mined)),
        |cluster, hash| {
            assert_eq!(wait_for_status(cluster, hash), Some(TransactionStatus::Pending))
        },
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn resumed_read_of_an_invalidated_branch_does_not_displace_an_acknowledged_replacement() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    // The coinbase address makes this block differ from the fork's first one.
    let final_hash =
        call_node(node, "generatetoaddress", json!([1, create_address(node, "bech32")]))[0].take();
    let [payment, replacement] = [(); 2].map(|()| create_payment(node));
    call_node(node, "unloadwallet", json!(["test", false]));
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    call_node(node, "invalidateblock", json!([final_hash]));
    let patterns = vec!["\"getblock\"".into(), mine_blocks(node, 1).to_string()];
    // Its lock time keeps `payment` out of the mempool when this branch is invalidated.
    let payment_hash = call_node(node, "sendrawtransaction", json!([payment]));
    mine_blocks(node, 1);
    call_node(node, "reconsiderblock", json!([final_hash]));

    let gate = install_call_gate(&cluster, node, patterns);
    let (guard, signer) = (gate.lock(), cluster.start_pawl(0));
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    assert_undecided(&cluster, &payment_hash);
    let hash = send_through_pawl(&cluster, replacement.as_str().unwrap());
    // Flushes the node's blocks, but not its mempool.
    call_node(node, "gettxoutsetinfo", json!([]));
    drop((signer, process, guard));
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    let get_mempool = || call_node(node, "getrawmempool", json!([]));
    wait_until("a payment is submitted", || get_mempool() != json!([]));
    assert_eq!(get_mempool(), json!([hash]));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledgement_of_a_mined_replacement_withholds_the_original() {
    let cluster = Cluster::create_with_options("--confirmation-delay 1h");
    let nodes @ [node, pool] = [cluster.get_enforcing_node(0), &cluster.work_chain.stock_pool_node];
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(node);
    send_balance(node, "bech32");
    mine_blocks(node, 1);
    let payment = create_payment(node);
    let block_hashes = [(); 3].map(|()| mine_blocks(node, 1));
    // Its lock time keeps it out of the mempool once `block_hashes` are disconnected.
    let replacement = create_payment(node);
    call_node(node, "unloadwallet", json!(["test", false]));
    let first_height = cluster.work_chain.anchor_height + 1;
    copy_blocks(node, pool, first_height);
    cluster.wait_for_tip(0, node);
    let payment_hash = send_through_pawl(&cluster, payment.as_str().unwrap());
    call_node(pool, "sendrawtransaction", json!([replacement]));
    mine_blocks(pool, 1);
    copy_blocks(pool, node, first_height);
    cluster.wait_for_tip(0, node);
    let hash = send_through_pawl(&cluster, replacement.as_str().unwrap());

    call_node(node, "invalidateblock", json!([block_hashes[0]]));
    call_node(node, "generatetodescriptor", json!([1, "raw(51)"]));
    cluster.wait_for_tip(0, node);
    for hash in [&payment_hash, &hash] {
        assert_eq!(wait_for_status(&cluster, hash), Some(TransactionStatus::Pending));
    }
    // The original is valid at once, and would enter the mempool ahead of the replacement.
    for _ in 0..2 {
        call_node(node, "generatetodescriptor", json!([1, "raw(51)"]));
        cluster.wait_for_tip(0, node);
    }
    wait_until("the replacement is restored", || is_in_mempool(node, &hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn retained_branch_is_not_read_again_after_a_restart() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    let (final_hash, _) = mine_fork_with_payments(&cluster, signer);
    let patterns = vec!["\"getblock\"".into(), get_tip_hash(node).to_string()];
    let gate = install_call_gate(&cluster, node, patterns);
    let (signer, unknown_hash) = (cluster.start_pawl(0), json!("11".repeat(32)));
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    assert_eq!(wait_for_status(&cluster, &unknown_hash), None);
    stop_processes(vec![signer]);

    // During a blocked read, an unknown hash would get error 1015.
    let (_guard, _signer) = (gate.lock(), cluster.start_pawl(0));
    assert_eq!(wait_for_status(&cluster, &unknown_hash), None);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn invalidated_branch_is_read_after_a_crash_before_its_sync() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    let (final_hash, hashes) = mine_fork_with_payments(&cluster, signer);
    let [data_directory, backup_directory] = ["data", "backup"]
        .map(|name| cluster.launcher.network_directory.join("nodes/node-0").join(name));
    copy_directory(&data_directory, &backup_directory).unwrap();
    let signer = cluster.start_pawl(0);
    wait_until("the branch is displaced", || get_tip_hash(node) == final_hash);
    drop(signer);

    // Discards the writes of that process, as a power loss before their sync does.
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    let _signer = cluster.start_pawl(0);
    assert_eq!(wait_for_status(&cluster, &hashes[29]), Some(TransactionStatus::Pending));
}
