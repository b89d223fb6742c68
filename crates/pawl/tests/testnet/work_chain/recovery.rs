//! The steps of `docs/recovery.md` after the loss of a quorum.

use std::{collections::BTreeSet, fs, path::Path};

use pawl_api::methods::{GetCertificate, GetCommittee, GetStatus};
use pawl_testnet::{
    ports::reserve_ports,
    process::Process,
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{
    fixture::*,
    operator::{assert_refused, register_key, run_with_wallet, start_pawl},
};
use crate::support::*;

/// Waits until the tip of `node` is final at `url`.
pub fn wait_for_finality(node: &WorkNode, url: &str) {
    let height = call_node(node, "getblockcount", json!([])).as_u64().unwrap();
    wait_until("the tip is final", || {
        call_pawl(url, GetStatus {}).is_ok_and(|it| it.finalized_height >= height)
    });
}

/// Credits all checkpoints at `url` with the further `options`, and returns the transactions without `0x`.
fn credit_deposits(directory: &Path, url: &str, options: &str) -> BTreeSet<String> {
    let record = call_pawl(url, GetCommittee { height: Some(1) }).unwrap();
    fs::write(directory.join("record.json"), json!(record).to_string()).unwrap();
    let height = call_pawl(url, GetStatus {}).unwrap().checkpoint_height;
    fs::write(directory.join("own.txt"), "").unwrap();
    let arguments = format!(
        "deposits --committee record.json --rpc-url {url} --addresses addresses.txt {options} \
         --own-addresses own.txt --min-confirmation-delay 200ms --until-height {height}"
    );
    let text = run_command(&mut create_command(directory, &arguments), 0);
    let credits = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    credits.map(|credit| credit["transaction_hash"].as_str().unwrap()[2..].to_owned()).collect()
}

/// The first signer, whose node has the wallet and the miner, is lost. The second has the stake of
/// `long.json`, and serves `url`.
pub fn recover_network(directory: &Path, signers: [(&WorkNode, Process); 2], url: &str) {
    let [(wallet, lost_signer), (node, survivor)] = signers;
    let [address, miner_address] = [(); 2].map(|()| call_node(wallet, "getnewaddress", json!([])));
    fs::write(directory.join("addresses.txt"), address.as_str().unwrap()).unwrap();
    let pay_deposit = || call_node(wallet, "sendtoaddress", json!([address, 1]));
    let to_set = |hashes: &[&Value]| {
        BTreeSet::from_iter(hashes.iter().map(|it| it.as_str().unwrap().to_owned()))
    };
    wait_for_finality(wallet, url);
    let height = Some(call_pawl(url, GetStatus {}).unwrap().checkpoint_height);
    let early_certificate = call_pawl(url, GetCertificate { height }).unwrap();
    fs::write(directory.join("early.json"), json!(early_certificate).to_string()).unwrap();
    let early_anchor_height = early_certificate.checkpoint.pivot_height;
    let early_hash = pay_deposit();
    // The miner's block of the same height may win.
    let mut block = Value::Null;
    wait_until("a reward to the address is final", || {
        let block_hash = call_node(wallet, "generatetoaddress", json!([1, address]))[0].take();
        wait_for_finality(wallet, url);
        block = call_node(wallet, "getblock", json!([block_hash]));
        block["confirmations"].as_i64() > Some(0)
    });
    drop(lost_signer);
    let late_hash = pay_deposit();
    let payment = call_node(wallet, "gettransaction", json!([late_hash]));
    // The payment's lock time is the height of the wallet's node, which may be ahead.
    call_node(node, "generatetoaddress", json!([100, miner_address]));
    call_node(node, "sendrawtransaction", json!([payment["hex"]]));
    call_node(node, "generatetoaddress", json!([1, miner_address]));
    wait_until("the survivor has no peer", || {
        call_pawl(url, GetStatus {})
            .is_ok_and(|it| it.peer_count == 0 && it.certified_height == it.checkpoint_height)
    });
    let status = call_pawl(url, GetStatus {}).unwrap();
    let (anchor_height, height) = (status.finalized_height, Some(status.checkpoint_height));
    let certificate = call_pawl(url, GetCertificate { height }).unwrap();
    fs::write(directory.join("last.json"), json!(certificate).to_string()).unwrap();
    assert_eq!(credit_deposits(directory, url, "--database old.sqlite"), to_set(&[&early_hash]));

    drop(survivor);
    let key = "--keystore-file second/keystore.json --guard-directory second/guard";
    run_with_wallet(directory, node, &format!("key export-guard export.json {key}"), 0);
    fs::rename(directory.join("genesis.json"), directory.join("halted.json")).unwrap();
    fs::remove_dir_all(directory.join("second/data")).unwrap();
    let new = "genesis new --name test --stake-file long.json --confirmation-delay 500ms --guard export.json \
               --last-certificate last.json \
               --set is_test_network=true --set block_interval=100ms --set stake.lock_time=1s --anchor-height";
    for height in [111, anchor_height - 1, anchor_height + 50] {
        assert_refused(
            directory,
            node,
            &format!("{new} {height}"),
            "would repeat or skip deposits",
        );
    }
    // A node that is behind, with the certificate that it knows, cannot tell that the export's block conflicts.
    let first_missing = json!([call_node(node, "getblockhash", json!([early_anchor_height + 1]))]);
    call_node(node, "invalidateblock", first_missing.clone());
    let early = format!(
        "{} {early_anchor_height} --output early-genesis.json",
        new.replace("last.json", "early.json")
    );
    assert_refused(directory, node, &early, "may be behind");
    let export: pawl_signer::GuardRecord =
        pawl_node::read_json_file(&directory.join("export.json")).unwrap();
    let [certified, signed] =
        [export.parent_certificate.unwrap().checkpoint, export.signed.unwrap().checkpoint]
            .map(|it| it.pivot_hash);
    run_with_wallet(directory, node, &format!("{early} --abandon-block {certified} {signed}"), 0);
    call_node(node, "reconsiderblock", first_missing);
    run_with_wallet(directory, node, &format!("{new} {anchor_height}"), 0);
    run_with_wallet(directory, node, "genesis check", 0);
    check_receipts_without_blocks(directory, node);
    assert_refused(
        directory,
        node,
        &format!("key renew-guard halted.json {key}"),
        "already belongs",
    );
    run_with_wallet(directory, node, &format!("key renew-guard genesis.json {key}"), 0);
    let _survivor = spawn_pawl(directory, "node --config second.toml", "second.log");
    wait_for_finality(node, url);
    assert_eq!(
        credit_deposits(directory, url, "--database new.sqlite --start-height 1"),
        to_set(&[&late_hash, &block["tx"][0]])
    );
    let query = "SELECT block_height FROM pawl_credits ORDER BY block_height LIMIT 1";
    let database = rusqlite::Connection::open(directory.join("new.sqlite")).unwrap();
    let block_height = database.query_row(query, [], |row| row.get::<_, Option<i64>>(0)).unwrap();
    assert_eq!(block_height, block["height"].as_i64(), "the block of the coinbase credit");
}

/// Checks that `genesis check` accepts `genesis.json` as earlier releases built it.
fn check_receipts_without_blocks(directory: &Path, node: &WorkNode) {
    let mut genesis: pawl_bitcoin::BitcoinGenesis =
        pawl_node::read_json_file(&directory.join("genesis.json")).unwrap();
    let receipts = genesis.recovery.as_mut().unwrap().immature_receipts.values_mut().flatten();
    receipts.for_each(|receipt| receipt.block = None);
    let legacy_directory = directory.join("legacy");
    fs::create_dir(&legacy_directory).unwrap();
    fs::write(legacy_directory.join("genesis.json"), json!(genesis).to_string()).unwrap();
    run_with_wallet(&legacy_directory, node, "genesis check", 0);
}

/// The lost signer has a quorum, and certifies a deposit in a checkpoint that only the exchange receives.
#[test]
#[ignore = "needs litecoind"]
fn recovery_repeats_no_credit_of_a_checkpoint_that_the_survivors_lack() {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_ports(5).unwrap());
    let (directory, port) = (directory.path(), ports.base_port);
    let node = &WorkNode::new("node".into(), "node".into(), port + 2, 1);
    let _process = start_work_node(&create_launcher(directory), node, &[]);
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await.unwrap() });
    let [address, miner_address] = [(); 2].map(|()| call_node(node, "getnewaddress", json!([])));
    let mine_blocks = |count| call_node(node, "generatetoaddress", json!([count, miner_address]));
    let run_pawl = |arguments: &str| run_with_wallet(directory, node, arguments, 0);
    fs::write(directory.join("addresses.txt"), address.as_str().unwrap()).unwrap();
    fs::write(directory.join("password.txt"), "password").unwrap();
    mine_blocks(110);
    let owner = run_pawl("stake owner");
    for (name, amount) in [("lost", 2_000_000_000), ("survivor", 100_000_000)] {
        register_key(directory, name, owner.trim());
        run_pawl(&format!(
            "stake lock --before-genesis --registration-file {name}.json --amount {amount} \
             --duration 60days --output {name}-stake.json"
        ));
        mine_blocks(1);
    }
    let genesis_command = "genesis new --name test --confirmation-delay 500ms --set is_test_network=true \
                           --set block_interval=100ms --set stake.lock_time=1s --stake-file survivor-stake.json";
    run_pawl(&format!("{genesis_command} lost-stake.json --anchor-height 112"));

    let url = &format!("http://127.0.0.1:{}", port + 1);
    let lost_signer = start_pawl(directory, "lost", node, port, None);
    mine_blocks(1);
    wait_for_finality(node, url);
    let certificate = call_pawl(url, GetCertificate { height: Some(1) }).unwrap();
    fs::write(directory.join("last.json"), json!(certificate).to_string()).unwrap();
    call_node(node, "sendtoaddress", json!([address, 1]));
    mine_blocks(1);
    wait_for_finality(node, url);
    let old_credits = credit_deposits(directory, url, "--database old.sqlite");
    assert_eq!(old_credits.len(), 1);
    // The lost signer's guard then has the certificate of checkpoint 2.
    mine_blocks(1);
    wait_for_finality(node, url);
    drop(lost_signer);
    // A payment from the deposit's output would be held.
    let output = &call_node(node, "listunspent", json!([0, 9999, [address]]))[0];
    call_node(
        node,
        "lockunspent",
        json!([false, [{"txid": output["txid"], "vout": output["vout"]}]]),
    );

    let key_options = "--keystore-file survivor/keystore.json --guard-directory survivor/guard";
    run_pawl(&format!("key export-guard export.json {key_options}"));
    fs::remove_file(directory.join("genesis.json")).unwrap();
    // An export of a discarded history can certify later blocks of the same chain.
    run_pawl(
        "key export-guard discarded.json --keystore-file lost/keystore.json --guard-directory lost/guard",
    );
    let command = format!(
        "{genesis_command} --guard export.json discarded.json --last-certificate last.json --output other.json --anchor-height"
    );
    let block_hash = call_node(node, "getblockhash", json!([114]));
    let option = format!("--abandon-block 0x{}", block_hash.as_str().unwrap());
    assert_refused(directory, node, &format!("{command} 114"), "certifies block 113");
    assert_refused(directory, node, &format!("{command} 113"), &option);
    run_pawl(&format!("{command} 113 {option}"));
    run_pawl(&format!(
        "{genesis_command} --guard export.json --last-certificate last.json --anchor-height {}",
        certificate.checkpoint.pivot_height
    ));
    run_pawl(&format!("key renew-guard genesis.json {key_options}"));
    let _survivor = start_pawl(directory, "survivor", node, port, None);
    let late_hash = call_node(node, "sendtoaddress", json!([address, 1]));
    mine_blocks(1);
    wait_for_finality(node, url);
    let options =
        format!("--database old.sqlite --previous-chain {}:1", certificate.checkpoint.chain_id);
    assert_eq!(
        credit_deposits(directory, url, &options),
        [late_hash.as_str().unwrap().into()].into()
    );
}
