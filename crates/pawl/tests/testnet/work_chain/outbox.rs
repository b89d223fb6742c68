//! The procedures of `docs/bitcoin-payments.md`.

use std::{fs, sync::mpsc, thread};

use pawl_api::{
    ErrorCode, TransactionStatus,
    work_chain::{ForgetTransaction, GetOutbox, SendRawTransaction},
};
use pawl_bitcoin::NodeRequest;
use pawl_bitcoin_driver::execute_request;
use pawl_testnet::{process::stop_processes, work_chain::ensure_wallet};
use serde_json::{Value, json};

use super::{cluster::*, enforcement::copy_blocks, fixture::*, retention::*};
use crate::support::*;

/// Acknowledges a replaceable payment on a node with `arguments`. Returns its hash, and the answer to a
/// conflict with 20 times its fee.
fn attempt_replacement(
    arguments: &[&str],
    check: impl FnOnce(&Cluster, Value, Result<Value, String>),
) {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    stop_processes(vec![cluster.start_node(node)]);
    let _processes = (start_work_node(&cluster.launcher, node, arguments), cluster.start_pawl(0));
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let [payment, conflict] = [2, 40].map(|fee_rate| {
        let outputs = json!({ create_address(node, "bech32").as_str().unwrap(): 0.0001 });
        let unfunded = call_node(node, "createrawtransaction", json!([[], outputs]));
        let options = json!({ "fee_rate": fee_rate, "replaceable": true });
        let funded = call_node(node, "fundrawtransaction", json!([unfunded, options]));
        let signed = call_node(node, "signrawtransactionwithwallet", json!([funded["hex"]]));
        signed["hex"].as_str().unwrap().to_owned()
    });
    let hash = send_through_pawl(&cluster, &payment);
    let result = call_pawl(cluster.get_rpc_url(0), SendRawTransaction { transaction: conflict });
    let convert_hash =
        |it: pawl_api::SentTransaction| json!(pawl_bitcoin_driver::NodeHash(it.transaction_hash));
    check(&cluster, hash, result.map(convert_hash).map_err(|error| error.to_string()));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn conflict_is_refused_by_default_and_the_payment_is_paid() {
    if !is_litecoin() {
        return;
    }
    attempt_replacement(&[], |cluster, hash, result| {
        let error = result.unwrap_err();
        assert!(error.contains("txn-mempool-conflict (code 1013)"), "{error}");
        mine_until_final(cluster, &[hash]);
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn replaced_payment_is_pending_until_its_replacement_is_final() {
    attempt_replacement(&["-mempoolreplacement=1"], |cluster, hash, result| {
        let conflict_hash = result.unwrap();
        assert_eq!(get_transaction(cluster, 0, &hash).unwrap().status, TransactionStatus::Pending);
        mine_blocks(cluster.get_enforcing_node(0), 1);
        assert_eq!(wait_for_failure(cluster, 0, &hash), conflict_hash);
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawals_of_a_final_only_wallet_survive_an_invalidation_and_a_kill_of_its_node() {
    let cluster = Cluster::create_files();
    let nodes @ [node, payer] =
        [cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node];
    let ([_process, payer_process], signer) =
        (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    RUNTIME.block_on(async { ensure_wallet(&payer.create_client(), None).await }).unwrap();
    call_node(node, "generatetoaddress", json!([1, create_address(payer, "bech32")]));
    let final_hash = mine_blocks(node, 100);
    wait_until("the payer has the coin", || get_tip_hash(payer) == final_hash);
    stop_processes(vec![signer]);
    call_node(node, "invalidateblock", json!([final_hash]));
    call_node(node, "generatetodescriptor", json!([200, "raw(51)"]));
    call_node(node, "reconsiderblock", json!([final_hash]));

    let _signer = cluster.start_pawl(0);
    let hashes = Vec::from_iter((0..20).map(|index| {
        let address = create_address(payer, "bech32");
        let parameters = json!({ "address": address, "amount": 0.0001, "fee_rate": 10, "comment": index.to_string() });
        call_node(payer, "sendtoaddress", parameters)
    }));
    wait_until("the outbox has each payment", || {
        let entries = call_pawl(cluster.get_rpc_url(0), GetOutbox { after: None, limit: None });
        entries
            .is_ok_and(|it| it.iter().filter(|entry| entry.is_acknowledged).count() == hashes.len())
    });
    drop(payer_process);
    wait_until("the fork is displaced", || get_tip_hash(node) == final_hash);
    mine_until_final(&cluster, &hashes);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn operator_can_forget_a_refused_payment_only_if_that_is_allowed() {
    let cluster = Cluster::create_files();
    let nodes = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (_processes, signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let (hash, _) = create_evicted_payment(&cluster);
    let (url, transaction_hash) = (cluster.get_rpc_url(0), hash.as_str().unwrap().parse().unwrap());
    let list_outbox = |after| call_pawl(url, GetOutbox { after, limit: None }).ok();
    let wait_for_refusal = || {
        wait_until("the outbox has the refused payment", || {
            list_outbox(None)
                .iter()
                .flatten()
                .any(|it| it.transaction_hash == transaction_hash && it.is_refused)
        })
    };
    wait_for_refusal();
    assert!(
        list_outbox(Some(transaction_hash))
            .unwrap()
            .iter()
            .all(|it| it.transaction_hash > transaction_hash)
    );
    let error = call_pawl(url, ForgetTransaction { transaction_hash }).unwrap_err();
    assert!(error.to_string().contains("work_chain.allow_forget_transaction"), "{error}");
    drop(signer);

    let path = cluster.launcher.network_directory.join("nodes/node-0/config.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        config.replace("allow_forget_transaction = false", "allow_forget_transaction = true"),
    )
    .unwrap();
    let signer = cluster.start_pawl(0);
    wait_for_refusal();
    call_pawl(url, ForgetTransaction { transaction_hash }).unwrap();
    drop(signer);
    let _signer = cluster.start_pawl(0);
    wait_until("pawl has no record of the payment", || {
        get_transaction(&cluster, 0, &hash).is_err_and(|it| it.has_code(ErrorCode::NotFound))
    });
}

/// A stopping node may close the connection before it answers. That decides nothing either, and has no code to check.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn submission_that_a_shutdown_interrupts_has_an_unknown_outcome() {
    let mut errors = (0..12).map(|_| interrupt_submission());
    let error = errors.find(|it| !it.to_string().contains("connection closed"));
    let error = error.expect("none of 12 interrupted submissions got an answer");
    assert!(error.has_code(ErrorCode::UnknownOutcome), "{error}");
}

/// Stops a node that has passed a client's payment to its enforcing node, and returns the client's error.
fn interrupt_submission() -> pawl_client::ClientError {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, node_address) = (cluster.start_node(node), node.get_rpc_address().to_string());
    let (sender, receiver) = mpsc::channel();
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains("\"sendrawtransaction\"") {
            sender.send(()).unwrap();
            thread::park();
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let signer = cluster.start_pawl(0);
    create_funded_wallet(node);
    cluster.wait_for_final_tip(0, node);
    let transaction = create_payment(node).as_str().unwrap().into();
    let url = cluster.get_rpc_url(0).to_owned();
    let call = thread::spawn(move || call_pawl(&url, SendRawTransaction { transaction }));
    receiver.recv().unwrap();
    stop_processes(vec![signer]);
    call.join().unwrap().unwrap_err()
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn node_that_strips_a_payment_supplies_no_copy_and_gets_no_final_block() {
    let settings = [("-rpcserialversion=0", "bech32"), ("-rpcserialversion=1", "mweb")];
    for (setting, address_type) in settings.into_iter().take(1 + usize::from(is_litecoin())) {
        let cluster = Cluster::create_files();
        let nodes @ [_, payer] =
            [cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node];
        let [_process, payer_process] = nodes.map(|it| cluster.start_node(it));
        stop_processes(vec![payer_process]);
        let _payer = start_work_node(&cluster.launcher, payer, &[setting]);
        create_funded_wallet(payer);
        let hash = send_balance(payer, address_type).as_str().unwrap().parse().unwrap();
        let request = NodeRequest::GetLocalTransactions(vec![hash]);
        let network = cluster.launcher.chain.get_network();
        let result = RUNTIME
            .block_on(async { execute_request(&payer.create_client(), network, request).await });
        assert!(result.unwrap_err().to_string().contains("-rpcserialversion"), "{setting}");
        let _signer = cluster.start_pawl(0);
        wait_for_line(&cluster.get_log_path(0), "incomplete blocks; remove -rpcserialversion");
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn block_that_leaves_the_final_only_node_adds_nothing_to_the_outbox() {
    let cluster = Cluster::create_files();
    let nodes @ [node, payer] =
        [cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node];
    let _processes = nodes.map(|it| cluster.start_node(it));
    RUNTIME.block_on(async { ensure_wallet(&payer.create_client(), None).await }).unwrap();
    call_node(node, "generatetoaddress", json!([1, create_address(payer, "bech32")]));
    create_funded_wallet(node);
    let signer = cluster.start_pawl(0);
    wait_until("the payer has the coin", || get_tip_hash(payer) == get_tip_hash(node));
    stop_processes(vec![signer]);
    let foreign_hash = send_balance(node, "bech32");
    let block_hash = mine_blocks(node, 1);
    copy_blocks(node, payer, call_node(node, "getblockcount", json!([])).as_u64().unwrap());
    call_node(payer, "invalidateblock", json!([block_hash]));
    call_node(node, "invalidateblock", json!([block_hash]));
    assert!(is_in_mempool(payer, &foreign_hash));

    // One listing has both payments.
    let hash = send_balance(payer, "bech32");
    let _signer = cluster.start_pawl(0);
    let mut hashes = Vec::new();
    wait_until("the outbox has the wallet's payment", || {
        let entries = call_pawl(cluster.get_rpc_url(0), GetOutbox { after: None, limit: None });
        let entries = entries.into_iter().flatten().filter(|it| it.is_acknowledged);
        hashes =
            entries.map(|it| json!(pawl_bitcoin_driver::NodeHash(it.transaction_hash))).collect();
        hashes.contains(&hash)
    });
    assert_eq!(hashes, [hash]);
}
