//! An exchange's existing wallet code sees only final deposits on the final-only node.

use std::process::Command;

use pawl_api::{
    BlockSelector, ErrorCode, TransactionStatus,
    methods::{GetDepositProof, GetStatus, GetTransaction},
    work_chain::{GetLinearBlock, GetLinearHeaders, SendRawTransaction},
};
use pawl_certificate::Hash;
use pawl_testnet::{manifest::Manifest, ports::reserve_ports};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::fixture::*;
use crate::support::*;

/// Polls as deposit code does, with Debian's `python3-bitcoinlib`.
const LIST_DEPOSITS: &str = "
import json, sys
from bitcoin.rpc import RawProxy
result = RawProxy(service_url=sys.argv[1]).listsinceblock(sys.argv[2])
print(json.dumps([result['lastblock'], [entry['txid'] for entry in result['transactions']]]))
";

/// Returns the next cursor, and the transaction of each deposit after `cursor`.
fn list_deposits(url: &str, cursor: &str) -> (String, Vec<Hash>) {
    let text =
        run_command(Command::new("/usr/bin/python3").args(["-c", LIST_DEPOSITS, url, cursor]), 0);
    let (cursor, hashes): (String, Vec<Value>) = serde_json::from_str(&text).unwrap();
    (cursor, hashes.iter().map(parse_hash).collect())
}

fn parse_hash(value: &Value) -> Hash {
    format!("0x{}", value.as_str().unwrap()).parse().unwrap()
}

#[test]
#[ignore = "needs the Debian packages litecoind and python3-bitcoinlib"]
fn public_client_lists_a_deposit_only_once_it_is_final() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(19).unwrap());
    let directory = directory.path();
    let arguments = format!(
        "testnet init network --nodes 2 --confirmation-delay 1s --block-rate 5 --base-port {}",
        ports.base_port
    );
    run_command(&mut create_work_chain_command(directory, &arguments), 0);
    let launcher = spawn_pawl(directory, "testnet up network", "up.log");
    wait_for_line(&directory.join("up.log"), "ready:");
    let manifest = Manifest::load(&directory.join("network")).unwrap();
    let (url, work_chain) = (&manifest.nodes[0].rpc_url, manifest.work_chain.as_ref().unwrap());
    let (customer, exchange_url) =
        (&work_chain.enforcing_nodes[0].0, &work_chain.final_only_rpc_url);
    let address = call_node(&work_chain.final_only_node, "getnewaddress", json!([]));
    let get_status = |transaction_hash| {
        call_pawl(url, GetTransaction { transaction_hash }).map(|it| it.status).ok()
    };

    let first_hash = parse_hash(&call_node(customer, "sendtoaddress", json!([address, 1])));
    wait_until("the exchange lists the deposit", || !list_deposits(exchange_url, "").1.is_empty());
    assert_eq!(get_status(first_hash), Some(TransactionStatus::Final));
    let (cursor, hashes) = list_deposits(exchange_url, "");
    assert_eq!(hashes, [first_hash]);

    // pawl shows the node's own digits.
    let payment = call_node(customer, "gettransaction", json!([first_hash.to_string()[2..]]));
    let block = BlockSelector::Hash(parse_hash(&payment["blockhash"]));
    let block = call_pawl(url, GetLinearBlock { block, allow_stale: None }).unwrap();
    assert!(block.is_final && block.height == payment["blockheight"]);
    let headers =
        call_pawl(url, GetLinearHeaders { height: block.height, limit: Some(1) }).unwrap();
    assert_eq!(headers[0].compute_hash(), block.hash);
    let transaction = payment["hex"].as_str().unwrap().into();
    assert_eq!(
        call_pawl(url, SendRawTransaction { transaction }).unwrap().transaction_hash,
        first_hash
    );
    let error = call_pawl(url, SendRawTransaction { transaction: "00".into() }).unwrap_err();
    assert!(error.has_code(ErrorCode::InvalidParams), "{error}");

    // Without one of the two signers, finality pauses while the first node's miner goes on.
    let signer_id = *list_children(launcher.get_id()).last().unwrap();
    send_signal(signer_id, rustix::process::Signal::STOP);
    let second_hash = parse_hash(&call_node(customer, "sendtoaddress", json!([address, 2])));
    wait_until("the deposit has 6 confirmations", || {
        call_node(customer, "gettransaction", json!([second_hash.to_string()[2..]]))["confirmations"].as_i64() >= Some(6)
    });
    let (cursor, hashes) = list_deposits(exchange_url, &cursor);
    assert_eq!(hashes, []);
    let request =
        GetDepositProof { transaction_hash: second_hash, output_index: None, trusted_term: None };
    call_pawl(url, request).unwrap_err();
    send_signal(signer_id, rustix::process::Signal::CONT);
    wait_until("the exchange lists the second deposit", || {
        list_deposits(exchange_url, &cursor).1 == [second_hash]
    });
    assert_eq!(get_status(second_hash), Some(TransactionStatus::Final));
    assert!(call_pawl(url, GetStatus {}).unwrap().finalized_height > block.height);
}
