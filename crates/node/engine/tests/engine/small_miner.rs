//! A miner with at most 10% must not start defense, whatever its blocks name (rules I1 to I3).

use pawl_chain::{AccountKey, Parameters, Transaction, ledger::StateView};
use pawl_engine::*;

use crate::{funded_flood::create_transfer, network::*, raw_peers::*};

const MINER: usize = 1;
/// The balance of account 0.
const BALANCE: u64 = 1_000_000;

/// Node 0 signs, and node 1 mines 2 blocks a second. Returns the attacker's link to the signer too.
fn create_network() -> (Network, RawLink) {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters = Parameters { difficulty: DIFFICULTY, ..Parameters::default() };
    for hash_rate in [0.0, 2.0 * DIFFICULTY as f64] {
        network.add_node(|config| config.hash_rate = hash_rate);
    }
    network.run_for(200.0);
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, None);
    (network, link)
}

fn submit_transactions(network: &mut Network, node_index: usize, transactions: &[Transaction]) {
    let results =
        network.engines[node_index].submit_transactions(network.now, transactions).unwrap();
    assert!(results.iter().all(Result::is_ok), "node {node_index}: {results:?}");
}

fn publish_on_tip(network: &mut Network, link: RawLink, transactions: Vec<Transaction>) {
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], transactions);
    publish_epoch(network, link, &[block]);
}

fn expect_no_defense(network: &mut Network, link: RawLink, seconds: u64) {
    for second in 0..seconds {
        link.send_message(network, LinkMessage::Ping);
        collect_messages(network, 1.0);
        assert!(!network.get_status(0).is_defending, "defense started after {second} s");
    }
}

fn get_final_nonce(network: &Network, account: u64) -> u64 {
    let address = AccountKey::derive_test_key(account).get_address();
    network.engines[0].get_ledger().get_account(&address, StateView::Final).unwrap().nonce
}

/// Behind a gap, the miner holds a transfer of the whole balance, and the signer a small one.
#[test]
fn transfer_whose_nonce_the_miner_holds_for_an_overdraft_starts_no_defense() {
    let (mut network, link) = create_network();
    let [first, small, large] = [(0, 1), (1, 1), (1, BALANCE)]
        .map(|(nonce, amount)| network.create_transfer(nonce, amount));
    submit_transactions(&mut network, MINER, &[large]);
    submit_transactions(&mut network, 0, std::slice::from_ref(&small));
    publish_on_tip(&mut network, link, vec![small, first]);
    expect_no_defense(&mut network, link, 240);
    assert_eq!(get_final_nonce(&network, 0), 2);
}

/// Each of 300 transfers funds the next, and the block has them in reverse order.
#[test]
fn reversed_chain_of_funded_transfers_starts_no_defense() {
    let (mut network, link) = create_network();
    let transfers =
        Vec::from_iter((0..300).map(|it| create_transfer(&network, [it, it + 1], 0, 1000)));
    publish_on_tip(&mut network, link, transfers.iter().rev().cloned().collect());
    for transfer in transfers {
        link.send_message(&mut network, DagMessage::push_transactions(&[transfer]));
    }
    expect_no_defense(&mut network, link, 400);
    assert_eq!(get_final_nonce(&network, 299), 1);
}

/// Every 170 s, the miner publishes its 34 blocks as leaves of the block at which it began. They exceed
/// the references of one block, and each has one transfer, in the reverse order of their nonces.
#[test]
fn withheld_leaves_start_no_defense() {
    let (mut network, link) = create_network();
    for first_nonce in (0..5).map(|index| 34 * index) {
        let parent = network.engines[0].get_dag().get_tip();
        expect_no_defense(&mut network, link, 170);
        for nonce in (first_nonce..first_nonce + 34).rev() {
            let block = create_block(parent, &[], vec![network.create_transfer(nonce, 1)]);
            publish_epoch(&mut network, link, &[block]);
        }
    }
    expect_no_defense(&mut network, link, 240);
    assert_eq!(get_final_nonce(&network, 0), 170);
}
