//! No balance overflows on a chain whose supply exceeds 2^63.

use std::sync::Arc;

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Action, Block, ledger::StateView};
use pawl_engine::*;

use crate::network::*;

const SUPPLY: u64 = 10_000_000_000_000_000_000;

/// The node executes a checkpoint with a transfer that is still pending, and then stays behind.
#[test]
fn lagging_node_does_not_credit_a_final_transfer_twice() {
    let mut network = Network::new(0);
    network.genesis.accounts[0].balance = Amount(SUPPLY);
    network.genesis.parameters.term_length = 3600;
    (0..2).for_each(|_| network.add_node(|_| {}));
    network.run_for(6.0);
    let (chain_id, key) = (network.genesis.compute_chain_id(), AccountKey::derive_test_key(0));
    let recipient = AccountKey::derive_test_key(2).get_address();
    let action = Action::Transfer { recipient, amount: Amount(1), memo: String::new() };
    network.engines[0]
        .submit_transactions(network.now, &[key.sign_transaction(&chain_id, 0, action)])
        .unwrap();
    let get_account = |network: &Network, index, view| {
        let address = AccountKey::derive_test_key(index).get_address();
        network.engines[1].get_ledger().get_account(&address, view).unwrap()
    };
    while get_account(&network, 0, StateView::Latest).nonce == 0 {
        network.run_for(0.01);
    }
    network.partition_index = 1;
    let transfers = [network.create_transfer(1, SUPPLY - 1)];
    for engine in &mut network.engines {
        engine.submit_transactions(network.now, &transfers).unwrap();
    }
    network.run_for(12.0);

    // All certificates arrive, and the blocks of all but the last.
    network.attach_peer(1, network.create_hello());
    let own_height = network.engines[1].get_certificates().get_newest().height;
    let certificates =
        network.engines[0].get_certificates().scan_certificates(own_height + 1, 100).unwrap();
    let end_height = certificates[certificates.len() - 2].checkpoint.pivot_height;
    let dag = network.engines[0].get_dag();
    let announce = |height| {
        let hash = dag.get_pivot_hash(height).unwrap().unwrap();
        let header = dag.get_summary(&hash).unwrap().unwrap().header;
        let transactions = dag.get_transactions(&hash).unwrap().unwrap();
        create_announcement(&Block { header, transactions })
    };
    let heights = network.engines[1].get_dag().get_tip().height + 1..=end_height;
    let mut messages = Vec::from_iter(heights.map(announce));
    messages.extend(certificates.into_iter().map(Arc::new).map(Message::Certificate));
    messages.into_iter().for_each(|message| network.send_message(1, message));
    network.run_for(7.0);
    assert_eq!(get_account(&network, 1, StateView::Final).balance, Amount(SUPPLY - 1));
}
