//! An exchange's existing wallet code sees only final deposits on the final-only node.

use std::{fs, path::Path, process::Command};

use pawl_api::{
    AddressText, BlockSelector, ErrorCode, TransactionStatus,
    methods::{GetDepositProof, GetDeposits, GetStatus, GetTransaction},
    work_chain::{GetLinearBlock, GetLinearHeaders, GetWorkChain, SendRawTransaction},
};
use pawl_certificate::Hash;
use pawl_testnet::{
    manifest::Manifest,
    ports::{PortRange, reserve_ports},
    process::Process,
};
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

/// Starts two signers, whose miners find `block_rate` blocks a second.
fn start_network(directory: &Path, block_rate: u32) -> (PortRange, Process, Manifest) {
    let ports = reserve_ports(19).unwrap();
    let arguments = format!(
        "testnet init network --nodes 2 --confirmation-delay 1s --block-rate {block_rate} --base-port {}",
        ports.base_port
    );
    run_command(&mut create_work_chain_command(directory, &arguments), 0);
    let launcher = spawn_pawl(directory, "testnet up network", "up.log");
    wait_for_line(&directory.join("up.log"), "ready:");
    (ports, launcher, Manifest::load(&directory.join("network")).unwrap())
}

/// Commit b94fd333 wrote such a manifest, and such a configuration.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn network_without_gateways_mines_at_its_nodes() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(19).unwrap());
    let arguments =
        format!("testnet init . --nodes 1 --confirmation-delay 1s --base-port {}", ports.base_port);
    let network_directory = directory.path().join("network");
    fs::create_dir(&network_directory).unwrap();
    run_command(&mut create_work_chain_command(&network_directory, &arguments), 0);
    let mut manifest = Manifest::load(&network_directory).unwrap();
    manifest.nodes[0].mining_rpc_url = None;
    fs::write(network_directory.join("manifest.json"), json!(manifest).to_string()).unwrap();
    let config_path = network_directory.join(&manifest.nodes[0].config_path);
    let mut config = fs::read_to_string(&config_path).unwrap();
    config.replace_range(config.find("[mining]").unwrap()..config.find("[signer]").unwrap(), "");
    fs::write(config_path, config).unwrap();

    let _launcher = spawn_pawl(directory.path(), "testnet up network", "up.log");
    wait_until("a mined block is final", || {
        call_pawl(&manifest.nodes[0].rpc_url, GetStatus {})
            .is_ok_and(|status| status.checkpoint_height >= 2)
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn mweb_transactions_are_relayed_and_only_a_peg_out_is_a_deposit() {
    if !is_litecoin() {
        return;
    }
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, _launcher, manifest) = start_network(directory.path(), 0);
    let work_chain = manifest.work_chain.as_ref().unwrap();
    let [first, second] = [0, 1].map(|index| &work_chain.enforcing_nodes[index].0);
    call_node(second, "createwallet", json!(["second"]));
    let create_address = |node, kind| call_node(node, "getnewaddress", json!(["", kind]));
    let deposit_address = create_address(&work_chain.final_only_node, "bech32");
    for (sender, miner, address, amount) in [
        (first, second, create_address(second, "mweb"), 5),
        (second, first, create_address(first, "mweb"), 1),
        (second, first, deposit_address.clone(), 2),
    ] {
        wait_until("the sender has coins", || {
            call_node(sender, "getbalance", json!([])).as_f64() > Some(3.0)
        });
        let hash = call_node(sender, "sendtoaddress", json!([address, amount]));
        for node in [miner, &work_chain.border_node] {
            wait_until("the transaction is relayed", || {
                call_node(node, "getrawmempool", json!([])) == json!([hash])
            });
        }
        call_node(miner, "generatetoaddress", json!([1, create_address(miner, "bech32")]));
        wait_until("the block is relayed", || {
            call_node(sender, "getrawmempool", json!([])) == json!([])
        });
    }
    let recipient = pawl_bitcoin_types::parse_recipient(deposit_address.as_str().unwrap()).unwrap();
    let mut deposits = Vec::new();
    wait_until("the peg-out is final", || {
        let page = call_pawl(
            &manifest.nodes[0].rpc_url,
            GetDeposits { cursor: None, addresses: None, limit: None, wait_ms: None },
        );
        deposits = page.map(|page| page.deposits).unwrap_or_default();
        deposits.iter().any(|deposit| deposit.receipt.recipient == recipient)
    });
    assert_eq!(
        Vec::from_iter(deposits.iter().map(|deposit| deposit.receipt.amount.0)),
        [200_000_000]
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_from_mweb_coins_becomes_final_and_is_never_unknown() {
    if !is_litecoin() {
        return;
    }
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, _launcher, manifest) = start_network(directory.path(), 0);
    let work_chain = manifest.work_chain.as_ref().unwrap();
    let [first, second] = [0, 1].map(|index| &work_chain.enforcing_nodes[index].0);
    call_node(second, "createwallet", json!(["second"]));
    let create_address = |node, kind| call_node(node, "getnewaddress", json!(["", kind]));
    // A peg-in, a payment inside MWEB, and a peg-out.
    for (node_index, address, amount) in [
        (0, create_address(second, "mweb"), 5),
        (1, create_address(first, "mweb"), 1),
        (1, create_address(first, "bech32"), 2),
    ] {
        let (sender, url) = ([first, second][node_index], &manifest.nodes[node_index].rpc_url);
        wait_until("the sender has coins", || {
            call_node(sender, "getbalance", json!([])).as_f64() > Some(3.0)
        });
        let transaction_hash =
            parse_hash(&call_node(sender, "sendtoaddress", json!([address, amount])));
        let has_status = |expected| {
            let result = call_pawl(url, GetTransaction { transaction_hash });
            assert!(
                !result.as_ref().is_err_and(|it| it.has_code(ErrorCode::NotFound)),
                "{result:?}"
            );
            result.is_ok_and(|info| info.status == expected)
        };
        wait_until("the payment is pending", || has_status(TransactionStatus::Pending));
        call_node(sender, "generatetoaddress", json!([1, create_address(first, "bech32")]));
        wait_until("the payment is final", || has_status(TransactionStatus::Final));
    }
}

#[test]
#[ignore = "needs the Debian packages litecoind and python3-bitcoinlib"]
fn public_client_lists_a_deposit_only_once_it_is_final() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, launcher, manifest) = start_network(directory.path(), 5);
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

    // Uncertified blocks from another source are hidden, and return once all of them are final.
    let (final_only, log_path) =
        (&work_chain.final_only_node, directory.path().join("network/nodes/node-0/node.log"));
    let get_height = |node| call_node(node, "getblockcount", json!([])).as_u64().unwrap();
    let is_ready = || call_pawl(url, GetWorkChain {}).unwrap().is_final_only_ready;
    wait_until("the final-only node has hidden a block", || {
        let blocks = (get_height(final_only) + 1..=get_height(customer)).map(|height| {
            let hash = call_node(customer, "getblockhash", json!([height]));
            call_node(customer, "getblock", json!([hash, 0]))
        });
        blocks
            .map(|it| call_node(final_only, "submitblock", json!([it])))
            .any(|it| it == "duplicate-invalid")
    });
    let height = get_height(customer);
    wait_until("the hidden blocks return", || get_height(final_only) > height && is_ready());

    // Without one of the two signers, finality pauses while the first node's miner goes on.
    let signer_id = *list_children(launcher.get_id()).last().unwrap();
    send_signal(signer_id, rustix::process::Signal::STOP);
    let second_hash = parse_hash(&call_node(customer, "sendtoaddress", json!([address, 2])));
    wait_until("the deposit has 6 confirmations", || {
        call_node(customer, "gettransaction", json!([second_hash.to_string()[2..]]))["confirmations"].as_i64() >= Some(6)
    });
    let (cursor, hashes) = list_deposits(exchange_url, &cursor);
    assert_eq!(hashes, []);
    let text = AddressText(address.as_str().unwrap().into());
    let request =
        GetDeposits { cursor: None, addresses: Some(vec![text]), limit: None, wait_ms: None };
    let deposits = call_pawl(url, request).unwrap().deposits;
    assert_eq!(Vec::from_iter(deposits.iter().map(|it| it.receipt.transaction_hash)), [first_hash]);
    let request =
        GetDepositProof { transaction_hash: second_hash, output_index: None, trusted_term: None };
    call_pawl(url, request).unwrap_err();

    // A block from another source is reported, and invalidated once it conflicts with a certificate.
    assert!(is_ready());
    let count_reports =
        || fs::read_to_string(&log_path).unwrap().matches("blocks that are not final").count();
    let report_count = count_reports();
    let miner_address = call_node(customer, "getnewaddress", json!([]));
    call_node(&work_chain.final_only_node, "generatetoaddress", json!([1, miner_address]));
    wait_until("the block is reported", || count_reports() > report_count);
    assert!(!is_ready());
    send_signal(signer_id, rustix::process::Signal::CONT);
    wait_until("the final-only node is ready", is_ready);
    wait_until("the exchange lists the second deposit", || {
        list_deposits(exchange_url, &cursor).1 == [second_hash]
    });
    assert_eq!(get_status(second_hash), Some(TransactionStatus::Final));
    assert!(call_pawl(url, GetStatus {}).unwrap().finalized_height > block.height);
}

/// The exchange lists its hot address in both files, and its wallet chooses every change address.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn sweep_of_unlisted_change_is_no_credit() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, _launcher, manifest) = start_network(directory.path(), 5);
    let (url, work_chain) = (&manifest.nodes[1].rpc_url, manifest.work_chain.as_ref().unwrap());
    let [customer, exchange] = [0, 1].map(|index| &work_chain.enforcing_nodes[index].0);
    call_node(exchange, "createwallet", json!(["exchange"]));
    let create_address = |node, kind| call_node(node, "getnewaddress", json!(["", kind]));
    let [deposit_address, hot_address] =
        [(); 2].map(|()| create_address(exchange, "bech32").as_str().unwrap().to_owned());
    fs::write(
        directory.path().join("addresses.txt"),
        format!("{deposit_address}\n{hot_address}\n"),
    )
    .unwrap();
    fs::write(directory.path().join("own.txt"), &hot_address).unwrap();
    let get_balance = || call_node(exchange, "getbalance", json!([]));
    call_node(customer, "sendtoaddress", json!([deposit_address, 5]));
    wait_until("the exchange has coins", || get_balance() == 5.0);
    call_node(exchange, "sendtoaddress", json!([create_address(customer, "bech32"), 1]));
    call_node(exchange, "sendtoaddress", json!([hot_address, get_balance(), "", "", true]));
    let (recipient, mut sweep) = (pawl_bitcoin_types::parse_recipient(&hot_address).unwrap(), None);
    wait_until("the sweep is final", || {
        let page = call_pawl(
            url,
            GetDeposits { cursor: None, addresses: None, limit: None, wait_ms: None },
        );
        let mut deposits = page.into_iter().flat_map(|page| page.deposits);
        sweep = deposits.find(|deposit| deposit.receipt.recipient == recipient);
        sweep.is_some()
    });
    let arguments = format!(
        "deposits --committee network/committee.json --rpc-url {url} --addresses addresses.txt --until-height {}",
        sweep.unwrap().checkpoint_height
    );
    let text = run_command(&mut create_command(directory.path(), &arguments), 1);
    assert!(text.contains("add --own-addresses"), "{text}");
    run_command(
        &mut create_command(directory.path(), &format!("{arguments} --own-addresses own.txt")),
        0,
    );
    let database = rusqlite::Connection::open(directory.path().join("deposits.sqlite")).unwrap();
    let query = "SELECT (SELECT group_concat(amount) FROM pawl_credits), (SELECT count(*) FROM pawl_internal_transfers)";
    let row = database.query_row(query, [], |row| <(String, i64)>::try_from(row));
    assert_eq!(row.unwrap(), ("500000000".into(), 1));
}

/// The exchange pays a deposit address 2 coins from unlisted change, and 1 coin out of MWEB.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn own_payment_from_unlisted_change_or_mweb_is_held_or_disputed_with_the_wallet() {
    if !is_litecoin() {
        return;
    }
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, _launcher, manifest) = start_network(directory.path(), 0);
    let (url, work_chain) = (&manifest.nodes[1].rpc_url, manifest.work_chain.as_ref().unwrap());
    let [customer, exchange] = [0, 1].map(|index| &work_chain.enforcing_nodes[index].0);
    call_node(exchange, "createwallet", json!(["exchange"]));
    let create_address = |node, kind| call_node(node, "getnewaddress", json!(["", kind]));
    let mine_blocks = |count: u32| {
        call_node(
            customer,
            "generatetoaddress",
            json!([count, create_address(customer, "bech32")]),
        );
        let height = call_node(customer, "getblockcount", json!([])).as_u64().unwrap();
        let mut checkpoint_height = 0;
        wait_until("the blocks are final", || {
            let status = call_pawl(url, GetStatus {}).ok();
            checkpoint_height = status.as_ref().map_or(0, |it| it.checkpoint_height);
            status.is_some_and(|it| it.finalized_height == height)
        });
        checkpoint_height
    };
    let pay_address = |node, address: &Value, amount: Value| {
        let hash = call_node(node, "sendtoaddress", json!([address, amount, "", "", true]));
        wait_until("the transaction is relayed", || {
            call_node(customer, "getrawmempool", json!([])) == json!([hash])
        });
        mine_blocks(1)
    };
    // The exchange's wallet does not have the second address.
    let addresses = [exchange, &work_chain.final_only_node].map(|it| create_address(it, "bech32"));
    let lines = addresses.each_ref().map(|it| it.as_str().unwrap()).join("\n");
    fs::write(directory.path().join("addresses.txt"), lines + "\n").unwrap();
    fs::write(directory.path().join("own.txt"), "").unwrap();
    pay_address(customer, &addresses[0], json!(10));
    pay_address(exchange, &create_address(customer, "bech32"), json!(1));
    pay_address(exchange, &addresses[1], json!(2));
    let balance = call_node(exchange, "getbalance", json!([]));
    pay_address(exchange, &create_address(exchange, "mweb"), balance);
    let height = pay_address(exchange, &addresses[1], json!(1));

    let count_rows = |name: &str, height: u64, options: &str| {
        let arguments = format!(
            "deposits --committee network/committee.json --rpc-url {url} --addresses addresses.txt \
             --own-addresses own.txt --database {name} --until-height {height} {options}"
        );
        run_command(&mut create_command(directory.path(), arguments.trim_end()), 0);
        let database = rusqlite::Connection::open(directory.path().join(name)).unwrap();
        ["pawl_credits", "pawl_held_transfers", "pawl_invalid_credits"].map(|table| {
            let query = format!("SELECT count(*) FROM {table}");
            database.query_row(&query, [], |row| row.get::<_, u32>(0)).unwrap()
        })
    };
    let option = format!("--wallet-url {}", exchange.get_rpc_url());
    assert_eq!(count_rows("first.sqlite", height, &option), [1, 2, 0]);
    assert_eq!(count_rows("second.sqlite", height, ""), [3, 0, 0]);
    // The service reads the wallet's whole history for blocks of this age.
    let height = mine_blocks(110);
    assert_eq!(count_rows("second.sqlite", height, &format!("--rescan {option}")), [3, 0, 2]);
}
