//! Different transactions can have one MWEB part. The oracle is the balance of its recipient.

use bitcoin::{Amount, Transaction};
use pawl_api::{ErrorCode, TransactionStatus, methods::GetDepositProof};
use pawl_bitcoin::{RawBlock, RawTransaction};
use pawl_bitcoin_driver::execute_request;
use pawl_bitcoin_model::{MwebPayments, check_mweb_contract, create_funding, create_open_script};
use pawl_testnet::{
    process::Process,
    work_chain::{WorkNode, ensure_wallet},
};
use serde_json::{Value, json};

use super::{cluster::*, enforcement::copy_blocks, fixture::*, retention::*};
use crate::support::*;

const FEE: Amount = Amount::from_sat(20_000);

/// Only the enforcing node has a connection to pawl. The others have one wallet each.
struct Network {
    _processes: Vec<Process>,
    cluster: Cluster,
    /// Mature coinbases that anyone can spend.
    coinbases: Vec<Transaction>,
}

fn decode_hex(digits: &Value) -> Vec<u8> {
    const_hex::decode(digits.as_str().unwrap()).unwrap()
}

fn decode_transaction(digits: &str) -> RawTransaction {
    RawTransaction(const_hex::decode(digits).unwrap().into())
}

fn get_balance(node: &WorkNode) -> f64 {
    call_node(node, "getbalance", json!([])).as_f64().unwrap()
}

/// Returns a payment of the wallet of `node` to an MWEB address of `recipient`.
fn create_mweb_payment(node: &WorkNode, recipient: &WorkNode, amount: f64) -> String {
    let address = create_address(recipient, "mweb");
    let hash = call_node(node, "sendtoaddress", json!([address, format!("{amount:.8}")]));
    call_node(node, "gettransaction", json!([hash]))["hex"].as_str().unwrap().into()
}

/// Returns a spend of `coinbase` with `fee`, and with the MWEB part of `payment` if there is one.
fn create_spend(coinbase: &Transaction, fee: Amount, payment: Option<&str>) -> String {
    const_hex::encode(create_funding(coinbase, fee, payment.map(decode_transaction).as_ref()).1.0)
}

impl Network {
    fn new() -> Self {
        let cluster = Cluster::create_files();
        let mut network = Self { _processes: Vec::new(), cluster, coinbases: Vec::new() };
        let nodes @ [node, miner, wallets @ ..] = network.get_nodes();
        let mut processes = Vec::from(nodes.map(|it| network.cluster.start_node(it)));
        let descriptor = format!("raw({:x})", create_open_script());
        let hashes = call_node(miner, "generatetodescriptor", json!([2, descriptor]));
        let coinbases = Vec::from_iter(hashes.as_array().unwrap().iter().map(|hash| {
            let block =
                RawBlock(decode_hex(&call_node(miner, "getblock", json!([hash, 0]))).into());
            block.decode_transactions().unwrap().remove(0).body
        }));
        for wallet in wallets {
            RUNTIME.block_on(async { ensure_wallet(&wallet.create_client(), None).await }).unwrap();
        }
        // A peg-in takes a whole coin, so the payer's must be less than a coinbase.
        mine_blocks(miner, 150);
        call_node(miner, "generatetoaddress", json!([1, create_address(wallets[0], "bech32")]));
        mine_blocks(miner, 100);
        copy_blocks(miner, node, network.cluster.work_chain.anchor_height + 1);
        // No pawl node may connect to the wallets' nodes.
        let path = network.cluster.launcher.network_directory.join("nodes/node-0/config.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        let is_wallet =
            |it: &&str| it.contains(".border_node]") || it.contains(".final_only_node]");
        let sections = Vec::from_iter(config.split("\n\n").filter(|it| !is_wallet(it)));
        std::fs::write(path, sections.join("\n\n")).unwrap();
        processes.push(network.cluster.start_pawl(0));
        (network._processes, network.coinbases) = (processes, coinbases);
        network.finalize_transactions(&[]);
        network
    }

    /// Returns the enforcing node, the miner, the payer, whose wallet has one coin, and the recipient.
    fn get_nodes(&self) -> [&WorkNode; 4] {
        let chain = &self.cluster.work_chain;
        [
            self.cluster.get_enforcing_node(0),
            &chain.stock_pool_node,
            &chain.border_node,
            &chain.final_only_node,
        ]
    }

    /// Mines a block with only `transactions`, gives it to all nodes, and waits until pawl has scanned it.
    fn finalize_transactions(&self, transactions: &[&str]) {
        let [node, miner, wallets @ ..] = self.get_nodes();
        for transaction in transactions {
            call_node(miner, "sendrawtransaction", json!([transaction]));
        }
        for _ in 0..2 {
            mine_blocks(miner, 1);
            for target in wallets.into_iter().chain([node]) {
                let height = call_node(target, "getblockcount", json!([])).as_u64().unwrap();
                copy_blocks(miner, target, height + 1);
                call_node(target, "syncwithvalidationinterfacequeue", json!([]));
            }
            self.cluster.wait_for_final_tip(0, node);
        }
    }

    fn get_status(&self, hash: &Value) -> TransactionStatus {
        wait_for_info(&self.cluster, hash).status
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawal_from_a_deposit_with_a_raised_fee_is_paid_and_never_failed() {
    if !is_litecoin() {
        return;
    }
    let network = Network::new();
    let [.., customer, exchange] = network.get_nodes();
    let part = create_mweb_payment(customer, exchange, 0.005);
    let [deposit, replacement] =
        [FEE, FEE * 2].map(|it| create_spend(&network.coinbases[0], it, Some(&part)));
    let deposit_hash = send_through_pawl(&network.cluster, &deposit);
    network.finalize_transactions(&[&replacement]);
    assert_eq!(get_balance(exchange), 0.005);
    // Its output outside MWEB does not exist, so it is not final either.
    let info = wait_for_info(&network.cluster, &deposit_hash);
    assert!(
        info.status == TransactionStatus::Pending && info.conflicting_transaction_hash.is_some()
    );

    let hash = send_through_pawl(&network.cluster, &create_mweb_payment(exchange, customer, 0.001));
    assert_eq!(network.get_status(&hash), TransactionStatus::Pending);
    mine_until_final(&network.cluster, &[hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawal_whose_peg_in_another_party_funds_is_final() {
    if !is_litecoin() {
        return;
    }
    let network = Network::new();
    let [_, miner, exchange, customer] = network.get_nodes();
    network.finalize_transactions(&[&create_mweb_payment(exchange, exchange, 0.005)]);
    call_node(miner, "generatetoaddress", json!([1, create_address(exchange, "bech32")]));
    mine_blocks(miner, 100);
    network.finalize_transactions(&[]);
    let amount = get_balance(exchange) - 0.001;
    let withdrawal = create_mweb_payment(exchange, customer, amount);
    let hash = send_through_pawl(&network.cluster, &withdrawal);
    network.finalize_transactions(&[&create_spend(&network.coinbases[0], FEE, Some(&withdrawal))]);
    assert!((get_balance(customer) - amount).abs() < 1e-8);
    assert_eq!(network.get_status(&hash), TransactionStatus::Final);
    assert_eq!(send_through_pawl(&network.cluster, &withdrawal), hash);
    let transaction_hash = hash.as_str().unwrap().parse().unwrap();
    let request = GetDepositProof { transaction_hash, output_index: None, trusted_term: None };
    let error = call_pawl(network.cluster.get_rpc_url(0), request).unwrap_err();
    assert!(error.has_code(ErrorCode::NotFound), "{error}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawal_whose_parent_has_a_final_conflict_is_paid_once_that_parent_is_funded_again() {
    if !is_litecoin() {
        return;
    }
    let network = Network::new();
    let [_, _, payer, recipient] = network.get_nodes();
    let part = create_mweb_payment(payer, payer, 0.005);
    let [parent, second_parent] =
        [0, 1].map(|it| create_spend(&network.coinbases[it], FEE, Some(&part)));
    let withdrawal = create_mweb_payment(payer, recipient, 0.001);
    let hashes = [&parent, &withdrawal].map(|it| send_through_pawl(&network.cluster, it));
    network.finalize_transactions(&[&create_spend(&network.coinbases[0], FEE, None)]);
    assert_eq!(hashes.each_ref().map(|it| network.get_status(it)), [TransactionStatus::Pending; 2]);

    network.finalize_transactions(&[&second_parent]);
    mine_until_final(&network.cluster, &hashes[1..]);
    copy_blocks(network.get_nodes()[0], recipient, network.cluster.work_chain.anchor_height + 1);
    wait_until("the recipient is paid", || get_balance(recipient) == 0.001);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawal_whose_input_is_spent_is_paid_once_its_peg_in_is_repeated() {
    if !is_litecoin() {
        return;
    }
    let network = Network::new();
    let [_, miner, customer, exchange] = network.get_nodes();
    let deposit = create_mweb_payment(customer, exchange, 0.005);
    network.finalize_transactions(&[&deposit]);
    call_node(exchange, "setmocktime", json!([1]));
    let withdrawal = create_mweb_payment(exchange, customer, 0.001);
    call_node(exchange, "setmocktime", json!([0]));
    let hash = send_through_pawl(&network.cluster, &withdrawal);
    // A node accepts the deposit's part again once all its outputs are spent. The spend of its change also makes
    // the withdrawal expire from the exchange's mempool.
    let change_spend = create_mweb_payment(customer, customer, 0.001);
    call_node(exchange, "sendrawtransaction", json!([change_spend]));
    call_node(exchange, "syncwithvalidationinterfacequeue", json!([]));
    call_node(exchange, "abandontransaction", json!([hash]));
    let conflict = create_mweb_payment(exchange, exchange, 0.002);
    network.finalize_transactions(&[&change_spend, &conflict]);
    try_call_node(miner, "sendrawtransaction", json!([withdrawal])).unwrap_err();
    assert_eq!(network.get_status(&hash), TransactionStatus::Pending);

    network.finalize_transactions(&[&create_spend(&network.coinbases[0], FEE, Some(&deposit))]);
    assert_eq!(send_through_pawl(&network.cluster, &withdrawal), hash);
    mine_until_final(&network.cluster, &[hash]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_keeps_the_mweb_contract() {
    if !is_litecoin() {
        return;
    }
    let network = Network::new();
    // The recipient's own node is under test, so its balance follows each block.
    let [.., payer, node] = network.get_nodes();
    let payments = MwebPayments {
        coinbases: network.coinbases.clone().try_into().unwrap(),
        deposit: decode_transaction(&create_mweb_payment(payer, payer, 0.005)),
        withdrawal: decode_transaction(&create_mweb_payment(payer, node, 0.001)),
    };
    let chain = network.cluster.launcher.chain.get_network();
    check_mweb_contract(
        &payments,
        |it| {
            RUNTIME
                .block_on(async { execute_request(&node.create_client(), chain, it).await })
                .unwrap()
        },
        || {
            RawBlock(
                decode_hex(&call_node(node, "getblock", json!([mine_blocks(node, 1), 0]))).into(),
            )
        },
        || get_balance(node) == 0.001,
    );
}
