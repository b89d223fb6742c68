//! A stock wallet's fee bump adds change that the exchange has not listed.

use std::fs;

use pawl_api::methods::GetCommittee;
use pawl_testnet::{process::stop_processes, work_chain::ensure_wallet};
use serde_json::json;
use tempfile::TempDir;

use super::{cluster::*, fixture::*, retention::*};
use crate::support::*;

/// The hot address is in both files, and is the `change_address` of the withdrawal.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn sweep_after_a_fee_bump_is_no_credit() {
    let (cluster, directory) = (Cluster::create_files(), TempDir::new().unwrap());
    let (node, url) = (cluster.get_enforcing_node(0), cluster.get_rpc_url(0));
    stop_processes(vec![cluster.start_node(node)]);
    let _processes = (
        start_work_node(&cluster.launcher, node, &["-mempoolreplacement=1"]),
        cluster.start_pawl(0),
    );
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await }).unwrap();
    let [hot_address, first_address, second_address] =
        [(); 3].map(|()| create_address(node, "bech32").as_str().unwrap().to_owned());
    // The deposits are two block rewards, which are all of the wallet's coins.
    for address in [&first_address, &second_address] {
        call_node(node, "generatetoaddress", json!([1, address]));
    }
    mine_blocks(node, 101);
    cluster.wait_for_final_tip(0, node);
    let deposited_coins = call_node(node, "getbalance", json!([])).as_f64().unwrap();

    let options = json!({ "change_address": hot_address, "replaceable": true });
    let customer_address = call_node(node, "decodescript", json!(["51"]))["p2sh"].take();
    let outputs = json!({ customer_address.as_str().unwrap(): 0.0001 });
    let withdrawal = call_node(node, "send", json!([outputs, null, "unset", 20, options]));
    call_node(node, "bumpfee", json!([withdrawal["txid"]]));
    mine_blocks(node, 1);
    let outputs = call_node(node, "listunspent", json!([]));
    let change =
        outputs.as_array().unwrap().iter().find(|it| it["address"] != hot_address).unwrap();
    assert!(change["address"] != first_address && change["address"] != second_address);
    let inputs = json!([{ "txid": change["txid"], "vout": change["vout"] }]);
    let outputs =
        json!({ &hot_address: format!("{:.8}", change["amount"].as_f64().unwrap() - 0.0001) });
    let unsigned = call_node(node, "createrawtransaction", json!([inputs, outputs]));
    let signed = call_node(node, "signrawtransactionwithwallet", json!([unsigned]));
    call_node(node, "sendrawtransaction", json!([signed["hex"]]));
    mine_blocks(node, 1);
    cluster.wait_for_final_tip(0, node);

    let record = call_pawl(url, GetCommittee { height: Some(1) }).unwrap();
    for (name, text) in [
        ("committee.json", json!(record).to_string()),
        ("addresses.txt", format!("{first_address}\n{second_address}\n{hot_address}\n")),
        ("own.txt", hot_address),
    ] {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let arguments = format!(
        "deposits --committee committee.json --addresses addresses.txt --own-addresses own.txt --rpc-url {url} --until-height {}",
        cluster.get_status(0).unwrap().checkpoint_height
    );
    run_command(&mut create_command(directory.path(), &arguments), 0);
    let database = rusqlite::Connection::open(directory.path().join("deposits.sqlite")).unwrap();
    let query = "SELECT (SELECT sum(amount) FROM pawl_credits), (SELECT count(*) FROM pawl_internal_transfers)";
    let row = database.query_row(query, [], |row| <(i64, i64)>::try_from(row));
    assert_eq!(row.unwrap(), ((deposited_coins * 1e8).round() as i64, 2));
}
