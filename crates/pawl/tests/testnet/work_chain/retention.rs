//! Payments of a node's own wallet become final although the enforcing node refuses or loses them at first.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use pawl_api::{
    ErrorCode, TransactionInfo, TransactionStatus, methods::GetTransaction,
    work_chain::SendRawTransaction,
};
use pawl_bitcoin_driver::NodeHash;
use pawl_client::ClientError;
use pawl_testnet::{
    process::{Process, stop_processes},
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::{Value, json};

use super::{cluster::*, enforcement::copy_blocks, fixture::*};
use crate::support::*;

/// Exceeds a payment's fee, so the node refuses one from whose fee it subtracts this.
pub const FEE_PENALTY: i64 = 100_000_000;

/// Gives `node` a wallet with one mature coin.
pub fn create_funded_wallet(node: &WorkNode) {
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await }).unwrap();
    call_node(node, "generatetoaddress", json!([1, create_address(node, "bech32")]));
    mine_blocks(node, 100);
}

pub fn create_address(node: &WorkNode, address_type: &str) -> Value {
    call_node(node, "getnewaddress", json!(["", address_type]))
}

/// Returns a signed payment whose lock time is the tip's height. `sendtoaddress` sets that in nine of ten.
pub fn create_payment(node: &WorkNode) -> Value {
    create_locked_payment(node, call_node(node, "getblockcount", json!([])).as_u64().unwrap())
}

pub fn create_locked_payment(node: &WorkNode, lock_time: u64) -> Value {
    let outputs = json!({ create_address(node, "bech32").as_str().unwrap(): 0.0001 });
    let unfunded = call_node(node, "createrawtransaction", json!([[], outputs, lock_time]));
    let funded = call_node(node, "fundrawtransaction", json!([unfunded]));
    call_node(node, "signrawtransactionwithwallet", json!([funded["hex"]]))["hex"].take()
}

fn send_payment(node: &WorkNode) -> Value {
    call_node(node, "sendrawtransaction", json!([create_payment(node)]))
}

/// Pays the wallet's whole balance, so that each payment is a child of the previous one.
pub fn send_balance(node: &WorkNode, address_type: &str) -> Value {
    let balance = call_node(node, "getbalance", json!([]));
    call_node(
        node,
        "sendtoaddress",
        json!([create_address(node, address_type), balance, "", "", true]),
    )
}

/// Mines on the signer's node until it reports each of `hashes` as final.
#[track_caller]
pub fn mine_until_final(cluster: &Cluster, hashes: &[Value]) {
    let is_final = |hash: &Value| {
        let transaction_hash = hash.as_str().unwrap().parse().unwrap();
        call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash })
            .is_ok_and(|it| it.status == TransactionStatus::Final)
    };
    wait_until("each payment is final", || {
        mine_blocks(cluster.get_enforcing_node(0), 1);
        hashes.iter().all(is_final)
    });
}

pub fn get_transaction(
    cluster: &Cluster,
    index: usize,
    hash: &Value,
) -> Result<TransactionInfo, ClientError> {
    let transaction_hash = hash.as_str().unwrap().parse().unwrap();
    call_pawl(cluster.get_rpc_url(index), GetTransaction { transaction_hash })
}

/// Returns the signer's first answer for the payment `hash` that is no error.
#[track_caller]
pub fn wait_for_info(cluster: &Cluster, hash: &Value) -> TransactionInfo {
    let mut info = None;
    wait_until("the payment has a status", || {
        info = get_transaction(cluster, 0, hash).ok();
        info.is_some()
    });
    info.unwrap()
}

/// Waits until the pawl node `index` reports that the payment `hash` has failed, and returns its conflict.
#[track_caller]
pub fn wait_for_failure(cluster: &Cluster, index: usize, hash: &Value) -> Value {
    let mut conflict = None;
    wait_until("the payment has failed", || match get_transaction(cluster, index, hash) {
        Ok(info) if info.status == TransactionStatus::Failed => {
            conflict = info.conflicting_transaction_hash;
            true
        }
        Ok(info) => {
            assert_eq!(info.status, TransactionStatus::Pending);
            false
        }
        Err(error) => {
            assert!(!error.has_code(ErrorCode::NotFound), "{error}");
            false
        }
    });
    json!(NodeHash(conflict.unwrap()))
}

/// Mines until one of two acknowledged conflicts is final on the pawl node `index`, and the other has failed.
#[track_caller]
pub fn mine_until_one_is_paid(cluster: &Cluster, index: usize, mut hashes: [Value; 2]) {
    wait_until("one payment is final", || {
        mine_blocks(cluster.get_enforcing_node(0), 1);
        hashes.reverse();
        get_transaction(cluster, index, &hashes[0])
            .is_ok_and(|it| it.status == TransactionStatus::Final)
    });
    assert_eq!(wait_for_failure(cluster, index, &hashes[1]), hashes[0]);
}

/// Starts the signer and its node, whose tip was `tip_hash`, and mines until the payment `hash` is final.
#[track_caller]
fn finalize_payment_after_restart(cluster: &Cluster, tip_hash: Value, hash: Value) {
    let node = cluster.get_enforcing_node(0);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    wait_until("the node has its blocks again", || get_tip_hash(node) == tip_hash);
    mine_until_final(cluster, &[hash]);
}

/// Runs `create_branch` on the follower's node while its pawl is down, and displaces that branch with one
/// certified block. Then runs `check_result`.
fn displace_branch<T>(
    fund_wallet: impl FnOnce(&WorkNode),
    create_branch: impl FnOnce(&WorkNode) -> T,
    check_result: impl FnOnce(&Cluster, T),
) {
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    let (_signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    fund_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    drop(follower);

    let result = create_branch(payer);
    call_node(payer, "unloadwallet", json!(["test"]));
    let final_hash = mine_blocks(miner, 1);
    cluster.wait_for_final_tip(0, miner);
    let _follower = cluster.start_pawl(1);
    wait_until("the branch is displaced", || get_tip_hash(payer) == final_hash);
    // The first payment is valid at once, so its arrival shows that the branch has been submitted.
    wait_until("a payment is relayed", || {
        call_node(miner, "getrawmempool", json!([])) != json!([])
    });
    check_result(&cluster, result);
}

/// The node refuses these as `non-final`, for missing inputs, and for a chain of more than 25.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payments_of_a_displaced_branch_become_final() {
    let create_branch = |payer: &WorkNode| {
        Vec::from_iter((0..30).map(|_| {
            let hash = send_balance(payer, "bech32");
            mine_blocks(payer, 1);
            hash
        }))
    };
    displace_branch(create_funded_wallet, create_branch, |cluster, hashes| {
        mine_until_final(cluster, &hashes)
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn unannounced_payment_above_a_displaced_branch_becomes_final() {
    let create_branch = |payer: &WorkNode| {
        let mined_hash = send_payment(payer);
        mine_blocks(payer, 3);
        [mined_hash, send_payment(payer)]
    };
    displace_branch(create_funded_wallet, create_branch, |cluster, hashes| {
        mine_until_final(cluster, &hashes)
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn peg_out_of_a_displaced_branch_is_mined_again() {
    if !is_litecoin() {
        return;
    }
    let fund_wallet = |payer: &WorkNode| {
        create_funded_wallet(payer);
        send_balance(payer, "mweb");
        mine_blocks(payer, 1);
    };
    let create_branch = |payer: &WorkNode| {
        call_node(payer, "sendtoaddress", json!([create_address(payer, "bech32"), 0.01]));
        mine_blocks(payer, 25);
    };
    displace_branch(fund_wallet, create_branch, |cluster, ()| {
        let miner = cluster.get_enforcing_node(0);
        let block = call_node(miner, "getblock", json!([mine_blocks(miner, 1), 2]));
        assert_eq!(block["tx"][1]["vout"][1]["value"], 0.01);
    });
}

/// Defense against a censor displaces blocks in the same way.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn unmined_payment_that_an_invalidation_evicts_becomes_final() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    create_funded_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    wait_until("pawl is the node's peer", || {
        call_node(payer, "getconnectioncount", json!([])) == 1
    });
    drop(signer);

    mine_blocks(payer, 3);
    let hash = send_payment(payer);
    wait_until("the follower has the payment", || {
        cluster.get_status(1).is_some_and(|it| it.pending_transaction_count == 1)
    });
    stop_processes(vec![follower]);
    let _signer = cluster.start_pawl(0);
    mine_blocks(miner, 1);
    cluster.wait_for_final_tip(0, miner);
    let _follower = cluster.start_pawl(1);
    cluster.wait_for_final_tip(1, miner);
    assert_eq!(call_node(payer, "getrawmempool", json!([])), json!([]));
    mine_until_final(&cluster, &[hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn border_payment_during_a_heavier_fork_becomes_final() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, _signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(border);
    cluster.wait_for_final_tip(0, border);
    let final_hash = mine_blocks(miner, 1);
    cluster.wait_for_final_tip(0, miner);
    wait_until("the border node has the block", || get_tip_hash(border) == final_hash);

    call_node(border, "invalidateblock", json!([final_hash]));
    mine_blocks(border, 50);
    call_node(border, "reconsiderblock", json!([final_hash]));
    mine_until_final(&cluster, &[send_payment(border)]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn border_payment_during_a_restart_of_the_enforcing_node_becomes_final() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let ([miner_process, _border], _signer) =
        (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(border);
    cluster.wait_for_final_tip(0, border);
    stop_processes(vec![miner_process]);

    mine_blocks(border, 50);
    let hash = send_payment(border);
    let _miner = cluster.start_node(miner);
    cluster.wait_for_final_tip(0, border);
    mine_until_final(&cluster, &[hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn acknowledged_transaction_survives_a_kill_of_both_processes() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let (transaction, tip_hash) =
        (create_payment(node).as_str().unwrap().into(), get_tip_hash(node));
    call_node(node, "unloadwallet", json!(["test"]));
    let sent = call_pawl(cluster.get_rpc_url(0), SendRawTransaction { transaction }).unwrap();
    drop((signer, process));
    finalize_payment_after_restart(&cluster, tip_hash, json!(sent.transaction_hash));
}

/// Sends the request once, after pawl has connected to its enforcing node. Any error fails the test.
pub fn send_through_pawl(cluster: &Cluster, transaction: &str) -> Value {
    wait_until("pawl has connected to its enforcing node", || {
        let work_chain = cluster.get_status(0).and_then(|status| status.work_chain);
        work_chain.is_some_and(|it| it.nodes[0].height.is_some())
    });
    let request = SendRawTransaction { transaction: transaction.into() };
    let hash = call_pawl(cluster.get_rpc_url(0), request).unwrap().transaction_hash;
    json!(NodeHash(hash))
}

pub fn is_in_mempool(node: &WorkNode, hash: &Value) -> bool {
    call_node(node, "getrawmempool", json!([])).as_array().unwrap().contains(hash)
}

/// Has pawl acknowledge a payment, which then expires from the enforcing node's mempool but stays in
/// the border node's. It has [`FEE_PENALTY`].
/// Returns its hash, and an unsent payment that spends the same coin.
pub fn create_evicted_payment(cluster: &Cluster) -> (Value, Value) {
    let node = cluster.get_enforcing_node(0);
    create_funded_wallet(node);
    let [payment, replacement] = [(); 2].map(|()| create_payment(node));
    (evict_payment(cluster, &payment), replacement)
}

/// Returns an unsent payment of a new, final coin on the signer's node, and unloads the wallet.
fn create_unrelated_payment(cluster: &Cluster) -> Value {
    let node = cluster.get_enforcing_node(0);
    call_node(node, "lockunspent", json!([false, call_node(node, "listunspent", json!([]))]));
    create_funded_wallet(node);
    let payment = create_payment(node);
    call_node(node, "unloadwallet", json!(["test"]));
    cluster.wait_for_final_tip(0, node);
    payment
}

/// Sends and evicts `payment` as [`create_evicted_payment`] describes, and returns its hash.
fn evict_payment(cluster: &Cluster, payment: &Value) -> Value {
    let (node, border) = (cluster.get_enforcing_node(0), &cluster.work_chain.border_node);
    let unrelated_payment = create_unrelated_payment(cluster);
    wait_until("the border node has the tip", || get_tip_hash(border) == get_tip_hash(node));

    // The entry's time is in 1970, so `-mempoolexpiry` removes it at the next acceptance.
    call_node(node, "setmocktime", json!([1]));
    let hash = send_through_pawl(cluster, payment.as_str().unwrap());
    call_node(node, "setmocktime", json!([0]));
    wait_until("the payment is relayed", || is_in_mempool(border, &hash));
    call_node(node, "prioritisetransaction", json!([hash, 0, -FEE_PENALTY]));
    call_node(node, "sendrawtransaction", json!([unrelated_payment]));
    hash
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn evicted_payment_is_submitted_again() {
    let cluster = Cluster::create_files();
    let nodes = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (hash, _) = create_evicted_payment(&cluster);
    call_node(nodes[0], "prioritisetransaction", json!([hash, 0, FEE_PENALTY]));
    mine_until_final(&cluster, &[hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn replacement_of_an_evicted_payment_survives_a_kill_of_both_processes() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let ([process, _border], signer) =
        (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (_, replacement) = create_evicted_payment(&cluster);
    let (hash, tip_hash) =
        (send_through_pawl(&cluster, replacement.as_str().unwrap()), get_tip_hash(node));
    drop((signer, process));
    finalize_payment_after_restart(&cluster, tip_hash, hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn one_payment_is_paid_if_a_saved_mempool_restores_a_replaced_one() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    let [payment, replacement] = [(); 2].map(|()| create_payment(node));
    let unrelated_payment = create_unrelated_payment(&cluster);
    send_through_pawl(&cluster, payment.as_str().unwrap());
    stop_processes(vec![signer]);
    // A clean restart of the node also writes its chain and its mempool.
    call_node(node, "gettxoutsetinfo", json!([]));
    call_node(node, "savemempool", json!([]));

    let expiry_time_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 15 * 24 * 3600;
    let old_hash = call_node(node, "getrawmempool", json!([]))[0].take();
    call_node(node, "setmocktime", json!([expiry_time_s]));
    call_node(node, "sendrawtransaction", json!([unrelated_payment]));
    call_node(node, "setmocktime", json!([0]));
    call_node(node, "prioritisetransaction", json!([old_hash, 0, -FEE_PENALTY]));
    let signer = cluster.start_pawl(0);
    cluster.wait_for_final_tip(0, node);
    let hash = send_through_pawl(&cluster, replacement.as_str().unwrap());
    drop((signer, process));
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    wait_until("the node gives a template", || cluster.get_template(node).is_some());
    mine_until_one_is_paid(&cluster, 0, [old_hash, hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn replacement_is_acknowledged_while_savemempool_fails() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (original_hash, replacement) = create_evicted_payment(&cluster);
    // The node cannot open a directory as its temporary file.
    let temporary_path =
        cluster.launcher.network_directory.join(&node.directory).join("regtest/mempool.dat.new");
    fs::create_dir(&temporary_path).unwrap();
    let hash = send_through_pawl(&cluster, replacement.as_str().unwrap());
    mine_until_one_is_paid(&cluster, 0, [original_hash, hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn copies_with_invalid_witnesses_do_not_replace_a_payment() {
    const WITNESS_ITEM_BYTES: u32 = 256 << 10;
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let (payment, tip_hash) = (create_payment(node), get_tip_hash(node));
    call_node(node, "unloadwallet", json!(["test"]));
    let digits = payment.as_str().unwrap();
    let hash = send_through_pawl(&cluster, digits);
    // The last witness item has a length byte and a public key of 33 bytes. The lock time follows.
    let (prefix, lock_time) = (&digits[..digits.len() - 2 * (34 + 4)], &digits[digits.len() - 8..]);
    for index in 0..130 {
        let item = format!("{index:02x}").repeat(WITNESS_ITEM_BYTES as usize);
        let copy = format!("{prefix}fe{:08x}{item}{lock_time}", WITNESS_ITEM_BYTES.swap_bytes());
        assert_eq!(send_through_pawl(&cluster, &copy), hash);
    }
    drop((signer, process));
    finalize_payment_after_restart(&cluster, tip_hash, hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn border_peg_out_during_a_restart_of_pawl_reaches_the_enforcing_node() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let nodes @ [miner, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(border);
    send_balance(border, "mweb");
    mine_blocks(border, 1);
    cluster.wait_for_final_tip(0, border);
    drop(signer);

    let hash = call_node(border, "sendtoaddress", json!([create_address(border, "bech32"), 0.01]));
    let _signer = cluster.start_pawl(0);
    wait_until("the enforcing node has the peg-out", || is_in_mempool(miner, &hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn evicted_payment_is_pending_until_a_conflict_is_final() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (hash, replacement) = create_evicted_payment(&cluster);
    assert!(!is_in_mempool(node, &hash));
    wait_until("the payment is pending", || {
        get_transaction(&cluster, 0, &hash).is_ok_and(|it| it.status == TransactionStatus::Pending)
    });

    let payment = call_node(nodes[1], "getrawtransaction", json!([hash]));
    let conflict_hash = call_node(node, "sendrawtransaction", json!([replacement]));
    mine_blocks(node, 1);
    assert_eq!(wait_for_failure(&cluster, 0, &hash), conflict_hash);
    assert_eq!(
        get_transaction(&cluster, 0, &conflict_hash).unwrap().status,
        TransactionStatus::Final
    );
    let request = SendRawTransaction { transaction: payment.as_str().unwrap().into() };
    let error = call_pawl(cluster.get_rpc_url(0), request).unwrap_err();
    assert!(error.has_code(ErrorCode::InapplicableTransaction), "{error}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_whose_input_is_spent_while_pawl_is_down_fails() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (hash, replacement) = create_evicted_payment(&cluster);
    drop(signer);

    let conflict_hash = call_node(node, "sendrawtransaction", json!([replacement]));
    mine_blocks(node, 1);
    let _signer = cluster.start_pawl(0);
    assert_eq!(wait_for_failure(&cluster, 0, &hash), conflict_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn sweep_whose_last_input_is_spent_fails() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_funded_wallet(node);
    let create_output = |amount: f64| {
        (create_address(node, "bech32").as_str().unwrap().to_owned(), format!("{amount:.8}"))
    };
    call_node(
        node,
        "sendmany",
        json!(["", Value::from_iter((0..150).map(|_| create_output(0.0002)))]),
    );
    mine_blocks(node, 1);
    let create_sweep = |coins: &[Value]| {
        let amount: f64 = coins.iter().map(|it| it["amount"].as_f64().unwrap() - 0.00001).sum();
        let outputs = Value::from_iter([create_output(amount)]);
        let unsigned = call_node(node, "createrawtransaction", json!([coins, outputs]));
        call_node(node, "signrawtransactionwithwallet", json!([unsigned]))["hex"].take()
    };
    let coins = call_node(node, "listunspent", json!([]));
    let coins = coins.as_array().unwrap();
    let conflict = create_sweep(&coins[coins.len() - 1..]);
    let hash = evict_payment(&cluster, &create_sweep(coins));
    wait_until("the sweep is pending", || {
        get_transaction(&cluster, 0, &hash).is_ok_and(|it| it.status == TransactionStatus::Pending)
    });
    drop(signer);

    let conflict_hash = call_node(node, "sendrawtransaction", json!([conflict]));
    mine_blocks(node, 1);
    let _signer = cluster.start_pawl(0);
    assert_eq!(wait_for_failure(&cluster, 0, &hash), conflict_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn evicted_payment_from_mweb_is_pending_also_after_its_input_is_spent() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    send_balance(node, "mweb");
    create_funded_wallet(node);
    let coins = call_node(node, "listunspent", json!([]));
    let coin = coins.as_array().unwrap().iter().find(|it| it["vout"].is_u64()).unwrap();
    let amount = format!("{:.8}", coin["amount"].as_f64().unwrap() - 0.0001);
    let outputs = json!({ create_address(node, "bech32").as_str().unwrap(): amount });
    let unsigned = call_node(node, "createrawtransaction", json!([[coin], outputs]));
    let unrelated_payment = call_node(node, "signrawtransactionwithwallet", json!([unsigned]));
    call_node(node, "lockunspent", json!([false, [coin]]));
    cluster.wait_for_final_tip(0, node);

    // The second payment spends the change of the first.
    call_node(node, "setmocktime", json!([1]));
    let send_peg_out =
        || call_node(node, "sendtoaddress", json!([create_address(node, "bech32"), 0.001]));
    let hashes = [(); 2].map(|()| {
        let transaction = call_node(node, "getrawtransaction", json!([send_peg_out()]));
        send_through_pawl(&cluster, transaction.as_str().unwrap())
    });
    call_node(node, "setmocktime", json!([0]));
    call_node(node, "prioritisetransaction", json!([hashes[0], 0, -FEE_PENALTY]));
    call_node(node, "sendrawtransaction", json!([unrelated_payment["hex"]]));
    for hash in &hashes {
        assert!(!is_in_mempool(node, hash));
        assert_within_timeout("the payment is pending", || {
            get_transaction(&cluster, 0, hash)
                .is_ok_and(|it| it.status == TransactionStatus::Pending)
        });
    }
    drop(signer);

    call_node(node, "abandontransaction", json!([hashes[0]]));
    send_balance(node, "mweb");
    mine_blocks(node, 1);
    let _signer = cluster.start_pawl(0);
    // The second block becomes final after the first is scanned.
    for _ in 0..2 {
        cluster.wait_for_final_tip(0, node);
        mine_blocks(node, 1);
    }
    // The input of each can be created again.
    for hash in &hashes {
        assert_eq!(wait_for_info(&cluster, hash).status, TransactionStatus::Pending);
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn chained_payments_stay_pending_after_a_reorg() {
    assert_pending_after_reorg(true);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payments_that_pawl_never_saw_unmined_are_pending_after_a_reorg() {
    assert_pending_after_reorg(false);
}

/// The node restores only 25 transactions of a chain to its mempool. Unless `is_sent_through_pawl`,
/// pawl is down until the payments are mined.
fn assert_pending_after_reorg(is_sent_through_pawl: bool) {
    let cluster = Cluster::create_with_options("--confirmation-delay 1h");
    let nodes @ [node, pool] = [cluster.get_enforcing_node(0), &cluster.work_chain.stock_pool_node];
    let (_processes, signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let wait_for_tip = || cluster.wait_for_tip(0, node);
    create_funded_wallet(node);
    let first_height = cluster.work_chain.anchor_height + 1;
    copy_blocks(node, pool, first_height);
    wait_for_tip();
    let signer = is_sent_through_pawl.then_some(signer);
    let hashes = Vec::from_iter((1..=30).map(|count| {
        let hash = send_balance(node, "bech32");
        if is_sent_through_pawl {
            let transaction = call_node(node, "getrawtransaction", json!([hash]));
            assert_eq!(send_through_pawl(&cluster, transaction.as_str().unwrap()), hash);
        }
        if count % 15 == 0 {
            mine_blocks(node, 1);
        }
        hash
    }));
    let _signer = signer.unwrap_or_else(|| cluster.start_pawl(0));
    wait_for_tip();

    mine_blocks(pool, 3);
    copy_blocks(pool, node, first_height);
    wait_for_tip();
    assert!(!is_in_mempool(node, &hashes[29]));
    let transaction_hash = hashes[29].as_str().unwrap().parse().unwrap();
    assert_within_timeout("the last payment is pending", || {
        call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash })
            .is_ok_and(|it| it.status == TransactionStatus::Pending)
    });
}

/// Like [`send_balance`] on the follower's node, whose pawl then acknowledges the payment.
fn send_follower_balance(cluster: &Cluster, address_type: &str) -> Value {
    let payer = cluster.get_enforcing_node(1);
    let hash = send_balance(payer, address_type);
    let transaction = call_node(payer, "getrawtransaction", json!([hash])).as_str().unwrap().into();
    call_pawl(cluster.get_rpc_url(1), SendRawTransaction { transaction }).unwrap();
    hash
}

/// The follower's wallet pays its only coin, of `address_type`. The payment expires from the mempools
/// of both enforcing nodes, and the wallet abandons it. `on_relay` runs while both mempools have it.
/// Returns its hash.
fn abandon_relayed_payment(cluster: &Cluster, address_type: &str, on_relay: fn(&Cluster)) -> Value {
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    create_funded_wallet(payer);
    send_balance(payer, address_type);
    mine_blocks(payer, 1);
    cluster.wait_for_final_tip(0, payer);
    create_funded_wallet(miner);
    cluster.wait_for_final_tip(1, miner);
    let unrelated_payment = create_payment(miner);

    let set_time = |time: u64| nodes.map(|it| call_node(it, "setmocktime", json!([time])));
    set_time(1);
    let hash = send_follower_balance(cluster, address_type);
    wait_until("the payment is relayed", || is_in_mempool(miner, &hash));
    on_relay(cluster);
    set_time(0);
    // The follower's outbox would otherwise restore it at once.
    call_node(payer, "prioritisetransaction", json!([hash, 0, -FEE_PENALTY]));
    for node in nodes {
        call_node(node, "sendrawtransaction", json!([unrelated_payment]));
        assert!(!is_in_mempool(node, &hash));
    }
    call_node(payer, "abandontransaction", json!([hash]));
    hash
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn replacement_during_a_restart_of_the_miners_pawl_is_mined() {
    let (cluster, _processes, [original_hash, hash]) = replace_payment_during_restart(|_| {});
    mine_until_final(&cluster, std::slice::from_ref(&hash));
    assert_eq!(wait_for_failure(&cluster, 1, &original_hash), hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn either_the_parent_of_an_acknowledged_child_or_its_replacement_is_paid() {
    let (cluster, _processes, hashes) = replace_payment_during_restart(|cluster| {
        let payer = cluster.get_enforcing_node(1);
        let child = call_node(payer, "getrawtransaction", json!([send_balance(payer, "bech32")]));
        send_through_pawl(cluster, child.as_str().unwrap());
    });
    mine_until_one_is_paid(&cluster, 1, hashes);
}

/// The follower acknowledges a payment, and while the signer is down its replacement. Returns both hashes.
fn replace_payment_during_restart(on_relay: fn(&Cluster)) -> (Cluster, [Process; 4], [Value; 2]) {
    let cluster = Cluster::create_files();
    let [miner, payer] = [0, 1].map(|it| cluster.start_node(cluster.get_enforcing_node(it)));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    let original_hash = abandon_relayed_payment(&cluster, "bech32", on_relay);
    stop_processes(vec![signer]);

    let hash = send_follower_balance(&cluster, "bech32");
    let processes = [miner, payer, cluster.start_pawl(0), follower];
    (cluster, processes, [original_hash, hash])
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn relayed_replacement_of_a_payment_from_mweb_survives_a_kill_of_the_node() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (_signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    abandon_relayed_payment(&cluster, "mweb", |_| {});
    let hash = send_follower_balance(&cluster, "mweb");
    assert_within_timeout("the replacement is relayed", || is_in_mempool(miner, &hash));
    // The signer caches a batch after its node has accepted it, and only then sends the next.
    let transaction = create_payment(miner).as_str().unwrap().into();
    let sent = call_pawl(cluster.get_rpc_url(1), SendRawTransaction { transaction }).unwrap();
    let later_hash = json!(NodeHash(sent.transaction_hash));
    wait_until("a later payment is relayed", || is_in_mempool(miner, &later_hash));
    stop_processes(vec![follower]);
    drop(miner_process);

    let _miner = cluster.start_node(miner);
    assert_within_timeout("the replacement is restored", || is_in_mempool(miner, &hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn relayed_payment_returns_from_its_first_node_after_a_kill_of_both_processes() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let [miner_process, _payer] = nodes.map(|it| cluster.start_node(it));
    let (signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    create_funded_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    let hash = send_follower_balance(&cluster, "bech32");
    wait_until("the payment is relayed", || is_in_mempool(miner, &hash));
    drop((follower, signer, miner_process));

    let _processes = (cluster.start_node(miner), cluster.start_pawl(0), cluster.start_pawl(1));
    assert_within_timeout("the payment is restored", || is_in_mempool(miner, &hash));
}

pub fn configure_proxy(cluster: &Cluster, node_address: &str, proxy_address: &str) {
    let path = cluster.launcher.network_directory.join("nodes/node-0/config.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(node_address, proxy_address))
        .unwrap();
}

/// Forwards connections to `node_address`, and returns its own address. Passes each part of a request to
/// `callback` first.
pub fn start_observing_proxy(
    node_address: String,
    callback: impl Fn(&str) + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, callback) = (listener.local_addr().unwrap(), Arc::new(callback));
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut node) = TcpStream::connect(&node_address) else { continue };
            let (mut source, mut sink) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || {
                io::copy(&mut source, &mut sink).and(sink.shutdown(Shutdown::Both))
            });
            let (callback, mut buffer) = (callback.clone(), vec![0; 1 << 16]);
            thread::spawn(move || {
                while let Ok(length @ 1..) = client.read(&mut buffer) {
                    callback(&String::from_utf8_lossy(&buffer[..length]));
                    node.write_all(&buffer[..length])?;
                }
                node.shutdown(Shutdown::Both)
            });
        }
    });
    address.to_string()
}

/// Runs the signer, and stops it. Then the border node mines 50 blocks from below the checkpoint, with a
/// payment whose hash is returned.
fn mine_payment_in_border_fork(cluster: &Cluster) -> Value {
    let (miner, border) = (cluster.get_enforcing_node(0), &cluster.work_chain.border_node);
    let signer = cluster.start_pawl(0);
    create_funded_wallet(border);
    cluster.wait_for_final_tip(0, border);
    let (payment, final_hash) = (create_payment(border), mine_blocks(miner, 1));
    call_node(border, "unloadwallet", json!(["test"]));
    cluster.wait_for_final_tip(0, miner);
    wait_until("the border node has the block", || get_tip_hash(border) == final_hash);
    stop_processes(vec![signer]);

    call_node(border, "invalidateblock", json!([final_hash]));
    let hash = call_node(border, "sendrawtransaction", json!([payment]));
    mine_blocks(border, 50);
    call_node(border, "reconsiderblock", json!([final_hash]));
    hash
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_that_a_border_fork_mines_during_a_restart_reaches_the_miners() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let _processes = nodes.map(|it| cluster.start_node(it));
    let hash = mine_payment_in_border_fork(&cluster);
    let _signer = cluster.start_pawl(0);
    assert_within_timeout("the enforcing node has the payment", || is_in_mempool(miner, &hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn slow_status_queries_do_not_delay_a_payment() {
    let cluster = Cluster::create_files();
    let nodes @ [node, _] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (gate, (query_sender, query_receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
    let (node_address, proxy_gate) = (node.get_rpc_address().to_string(), gate.clone());
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains(&"11".repeat(32)) {
            _ = query_sender.send(());
            drop(proxy_gate.lock());
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (_, replacement) = create_evicted_payment(&cluster);
    let unknown_hash = json!("11".repeat(32));
    thread::scope(|scope| {
        let _guard = gate.lock();
        let queries = [(); 4].map(|()| scope.spawn(|| get_transaction(&cluster, 0, &unknown_hash)));
        // These occupy both calls that may wait for the node.
        (0..2).for_each(|_| query_receiver.recv_timeout(Duration::from_secs(20)).unwrap());
        send_through_pawl(&cluster, replacement.as_str().unwrap());
        assert!(queries.iter().any(|it| !it.is_finished()));
    });
}

/// Like [`wait_until`], with a timeout of 20 s.
#[track_caller]
pub fn assert_within_timeout(description: &str, mut is_true: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    wait_until(description, || is_true() || Instant::now() >= deadline);
    assert!(is_true(), "timeout while waiting until {description}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_payment_is_acknowledged_while_the_nodes_tip_is_unread() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (node_address, read_lock) = (node.get_rpc_address().to_string(), Arc::new(Mutex::new(())));
    let proxy_lock = read_lock.clone();
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains("\"getblock\"") {
            drop(proxy_lock.lock());
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let payment = create_payment(node);
    let hashes = [send_through_pawl(&cluster, payment.as_str().unwrap())];
    mine_until_final(&cluster, &hashes);
    let _guard = read_lock.lock().unwrap();
    mine_blocks(node, 1);
    assert_eq!(send_through_pawl(&cluster, payment.as_str().unwrap()), hashes[0]);
}
