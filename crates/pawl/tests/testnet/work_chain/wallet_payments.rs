//! `sendtoaddress` payments become final under a deep fork, a censor, an invalidation and a crash.

use std::{thread, time::Duration};

use pawl_api::{TransactionStatus, methods::GetTransaction};
use pawl_certificate::Hash;
use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, StoreReader, Table};
use pawl_testnet::{
    process::stop_processes,
    work_chain::{WorkNode, ensure_wallet},
};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{cluster::*, fixture::*, retention::*};
use crate::support::*;

/// Gives `node` a wallet with 100 mined coins, so that few of its payments depend on each other.
fn create_split_wallet(node: &WorkNode) {
    create_funded_wallet(node);
    send_split_payment(node, node);
}

/// Mines a payment of 100 coins from the wallet of `payer` to that of `recipient`.
fn send_split_payment(payer: &WorkNode, recipient: &WorkNode) {
    let create_output =
        |_| (create_address(recipient, "bech32").as_str().unwrap().to_owned(), "0.0003");
    call_node(payer, "sendmany", json!(["", Value::from_iter((0..100).map(create_output))]));
    mine_blocks(payer, 1);
}

pub fn send_wallet_payment(node: &WorkNode) -> Value {
    call_node(node, "sendtoaddress", json!([create_address(node, "bech32"), 0.0001]))
}

fn has_status(cluster: &Cluster, hash: &Value, expected: TransactionStatus) -> bool {
    let transaction_hash = hash.as_str().unwrap().parse().unwrap();
    call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash })
        .is_ok_and(|it| it.status == expected)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payments_that_a_wallet_makes_during_an_invalidation_become_final() {
    // A single invalidation can end without a concurrent payment.
    (0..8).for_each(|_| finalize_payments_during_invalidation());
}

fn finalize_payments_during_invalidation() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, payer] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    let (_signer, follower) = (cluster.start_pawl(0), cluster.start_pawl(1));
    create_split_wallet(payer);
    cluster.wait_for_final_tip(1, payer);
    drop(follower);

    let displaced_hash = mine_blocks(payer, 200);
    let final_hash = mine_blocks(miner, 1);
    cluster.wait_for_final_tip(0, miner);
    let (_follower, mut hashes) = (cluster.start_pawl(1), Vec::new());
    // The invalidation can end within one polling interval of `wait_until`.
    wait_until("the branch is displaced", || {
        (0..10_000).any(|_| {
            let tip_hash = get_tip_hash(payer);
            if tip_hash != displaced_hash && hashes.len() < 80 {
                hashes.push(send_wallet_payment(payer));
            }
            tip_hash == final_hash
        })
    });
    mine_blocks(miner, 200);
    wait_until("the signer knows each payment", || {
        hashes.iter().all(|hash| {
            let transaction_hash = hash.as_str().unwrap().parse().unwrap();
            call_pawl(cluster.get_rpc_url(0), GetTransaction { transaction_hash }).is_ok()
        })
    });
    mine_until_final(&cluster, &hashes);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_of_a_final_only_wallet_becomes_final_after_a_crash_of_its_node() {
    finalize_payment_after_crash(|payer| vec![send_wallet_payment(payer)], |_, _| {});
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn chain_of_mweb_payments_becomes_final_after_a_crash_of_the_final_only_node() {
    if is_litecoin() {
        let send_payments =
            |payer: &_| vec![send_balance(payer, "mweb"), send_wallet_payment(payer)];
        finalize_payment_after_crash(send_payments, |_, _| {});
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn locked_wallet_is_reported_and_resubmits_its_payment_once_it_is_unlocked() {
    finalize_payment_of_locked_wallet(|_| {});
}

#[test]
#[ignore = "no call makes a locked wallet resubmit, or shows that it withholds its payments"]
#[should_panic(expected = "the payment of a locked wallet is not submitted")]
fn open_defect_payment_of_a_locked_wallet_is_submitted_after_a_crash() {
    finalize_payment_of_locked_wallet(|payer| {
        assert_ne!(
            call_node(payer, "getrawmempool", json!([])),
            json!([]),
            "the payment of a locked wallet is not submitted"
        );
    });
}

/// `check_node` runs once pawl has found the payment lost, before the wallet is unlocked.
fn finalize_payment_of_locked_wallet(check_node: impl Fn(&WorkNode)) {
    let unlock_wallet = |payer: &_| call_node(payer, "walletpassphrase", json!(["secret", 600]));
    let send_payments = |payer: &_| {
        call_node(payer, "encryptwallet", json!(["secret"]));
        unlock_wallet(payer);
        vec![send_wallet_payment(payer)]
    };
    finalize_payment_after_crash(send_payments, |cluster, payer| {
        wait_for_line(&cluster.get_log_path(0), "unlock the wallet");
        check_node(payer);
        unlock_wallet(payer);
    });
}

/// `send_payments` precedes the crash, and `prepare_wallet` follows the restoration of the node's blocks.
fn finalize_payment_after_crash(
    send_payments: impl Fn(&WorkNode) -> Vec<Value>,
    prepare_wallet: impl Fn(&Cluster, &WorkNode),
) {
    let cluster = Cluster::create_files();
    let (miner, payer) = (cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node);
    let (_miner_process, payer_process) = (cluster.start_node(miner), cluster.start_node(payer));
    let mut signer = cluster.start_pawl(0);
    let load_wallet =
        || RUNTIME.block_on(async { ensure_wallet(&payer.create_client(), None).await }).unwrap();
    load_wallet();
    call_node(miner, "generatetoaddress", json!([2, create_address(payer, "bech32")]));
    let final_hash = mine_blocks(miner, 100);
    wait_until("the payer has the coins", || get_tip_hash(payer) == final_hash);

    // SIGSTOP puts the payment, the SIGKILL and the restart between two of pawl's mempool reads.
    signer.pause().unwrap();
    let hashes = send_payments(payer);
    assert!(hashes.iter().all(|hash| is_in_mempool(payer, hash)));
    drop(payer_process);
    let _payer_process = cluster.start_node(payer);
    load_wallet();
    assert_ne!(get_tip_hash(payer), final_hash, "the node flushed its blocks before SIGKILL");
    signer.send_signal(Signal::CONT).unwrap();
    wait_until("the payer has its blocks again", || get_tip_hash(payer) == final_hash);

    let count_addresses = || {
        call_node(payer, "listreceivedbyaddress", json!([0, true, true])).as_array().unwrap().len()
    };
    let address_count = count_addresses();
    prepare_wallet(&cluster, payer);
    wait_until("the signer knows the payments from before the crash", || {
        hashes.iter().all(|hash| get_transaction(&cluster, 0, hash).is_ok())
    });
    mine_until_final(&cluster, &hashes);
    assert_eq!(count_addresses(), address_count);
    assert_eq!(call_node(payer, "getbalances", json!([]))["watchonly"], Value::Null);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn wallet_payments_in_a_deep_fork_become_final() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, _signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    create_split_wallet(border);
    cluster.wait_for_final_tip(0, border);
    let (root_hash, final_hash) = (mine_blocks(miner, 1), mine_blocks(miner, 20));
    cluster.wait_for_final_tip(0, miner);
    wait_until("the border node has the blocks", || get_tip_hash(border) == final_hash);

    call_node(border, "invalidateblock", json!([root_hash]));
    mine_blocks(border, 200);
    call_node(border, "reconsiderblock", json!([root_hash]));
    // The fork mines each payment, whose lock time is far above the certified chain.
    let hashes = Vec::from_iter((0..10).map(|_| {
        let hash = send_wallet_payment(border);
        mine_blocks(border, 7);
        wait_until("pawl has the payment", || {
            has_status(&cluster, &hash, TransactionStatus::Pending)
        });
        mine_blocks(miner, 3);
        hash
    }));
    mine_blocks(border, 300);
    mine_blocks(miner, 220);
    mine_until_final(&cluster, &hashes);
    assert_ne!(get_tip_hash(border), get_tip_hash(miner));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn wallet_payments_under_a_censor_become_final() {
    finalize_payments_under_censor(true);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payments_of_an_enforcing_wallet_under_a_censor_become_final() {
    finalize_payments_under_censor(false);
}

/// The wallet is that of the final-only node, or else that of the miner's enforcing node.
fn finalize_payments_under_censor(is_final_only: bool) {
    let cluster = Cluster::create_with_options("--confirmation-delay 4s --inclusion-grace 1s");
    let nodes @ [_, miner, censor] = [
        cluster.get_enforcing_node(0),
        cluster.get_enforcing_node(1),
        &cluster.work_chain.border_node,
    ];
    let _processes =
        (nodes.map(|it| cluster.start_node(it)), [0, 1].map(|it| cluster.start_pawl(it)));
    let payer = if is_final_only { &cluster.work_chain.final_only_node } else { miner };
    let _payer = is_final_only.then(|| cluster.start_node(payer));
    create_funded_wallet(miner);
    RUNTIME.block_on(async { ensure_wallet(&payer.create_client(), None).await }).unwrap();
    send_split_payment(miner, payer);
    cluster.wait_for_final_tip(1, miner);
    wait_until("the payer has the coins", || get_tip_hash(payer) == get_tip_hash(miner));

    // The censor replaces each honest block with two blocks that lack the payments.
    let mine_round = || {
        let hash = mine_blocks(miner, 1);
        let parent_hash =
            call_node(miner, "getblockheader", json!([hash]))["previousblockhash"].take();
        thread::sleep(Duration::from_millis(150));
        if get_tip_hash(censor) != parent_hash
            && try_call_node(censor, "getblock", json!([hash])).is_err()
        {
            return;
        }
        let mut invalidated_hashes = Vec::new();
        while get_tip_hash(censor) != parent_hash && invalidated_hashes.len() < 20 {
            invalidated_hashes.push(get_tip_hash(censor));
            call_node(censor, "invalidateblock", json!([invalidated_hashes.last()]));
        }
        for hash in call_node(censor, "getrawmempool", json!([])).as_array().unwrap() {
            call_node(censor, "prioritisetransaction", json!([hash, 0, -FEE_PENALTY]));
        }
        mine_blocks(censor, 2);
        for hash in invalidated_hashes {
            call_node(censor, "reconsiderblock", json!([hash]));
        }
        thread::sleep(Duration::from_millis(150));
    };
    let (mut hashes, mut defended_count) = (Vec::new(), 0);
    wait_until("the wallet has made 10 payments during defense", || {
        let is_defending = cluster.get_status(0).is_some_and(|it| it.is_defending);
        if is_defending || hashes.len() < 10 {
            hashes.push(send_wallet_payment(payer));
        }
        mine_round();
        defended_count += usize::from(is_defending);
        defended_count >= 10
    });
    wait_until("each payment is final", || {
        mine_round();
        hashes.iter().all(|hash| has_status(&cluster, hash, TransactionStatus::Final))
    });
}

/// The store lacks the rows that release 0.3.0 does not write.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_payment_from_mweb_is_indexed_after_an_upgrade() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    create_funded_wallet(node);
    send_balance(node, "mweb");
    mine_blocks(node, 1);
    let hash = send_wallet_payment(node);
    let transaction_hash: Hash = hash.as_str().unwrap().parse().unwrap();
    mine_blocks(node, 20);
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);

    let store =
        DiskStore::open(&cluster.launcher.network_directory.join("nodes/node-0/data")).unwrap();
    let mut batch = Batch::default();
    assert!(store.get(Table::TransactionIndex, &transaction_hash.0).unwrap().is_some());
    batch.delete(Table::TransactionIndex, &transaction_hash.0);
    batch.delete(Table::Metadata, b"bitcoin/has-kernel-index");
    batch.delete(Table::Metadata, b"bitcoin/unindexed-kernel-height");
    store.write(batch).and_then(|()| store.sync()).unwrap();
    drop(store);
    let _signer = cluster.start_pawl(0);
    wait_until("the payment is final", || has_status(&cluster, &hash, TransactionStatus::Final));
}
