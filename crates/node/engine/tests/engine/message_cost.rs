//! Every message is charged to its sender in time (rule S9).

use pawl_chain::AccountKey;
use pawl_engine::*;

use crate::network::*;

/// Returns a network whose only node does not mine, with the scripted peer attached.
fn create_network() -> Network {
    let mut network = Network::new(0);
    network.add_node(|config| config.hash_rate = 0.0);
    network.attach_peer(0, network.create_hello());
    network
}

/// Sends the transfer with `nonce`, and returns whether the node admits it.
fn is_admitted(network: &mut Network, nonce: u64) -> bool {
    network.send_message(
        0,
        Message::Chain(DagMessage::push_transactions(&[network.create_transfer(nonce, 1)])),
    );
    let sender = AccountKey::derive_test_key(0).get_address();
    network.engines[0].get_mempool().get_next_nonce(network.engines[0].get_ledger(), &sender)
        == Ok(nonce + 1)
}

#[test]
fn oversized_transaction_message_closes_the_link() {
    let mut network = create_network();
    network.send_message(
        0,
        Message::Chain(DagMessage::push_transactions(&vec![network.create_transfer(0, 1); 1025])),
    );
    assert!(network.disconnect_reason.unwrap().contains("1025 transactions"));
}

#[test]
fn repeated_transactions_exhaust_only_the_transaction_quota() {
    let mut network = create_network();
    assert!(is_admitted(&mut network, 0));
    let message =
        Message::Chain(DagMessage::push_transactions(&vec![network.create_transfer(0, 1); 1024]));
    (0..1000).for_each(|_| network.send_message(0, message.clone()));
    assert!(!is_admitted(&mut network, 1));

    network.send_message(0, Message::GetCertificates { id: 7, height: 1 });
    assert!(
        network.scripted_inbox.iter().any(|it| matches!(it, Message::Certificates { id: 7, .. }))
    );
    network.run_for(0.5);
    assert!(is_admitted(&mut network, 1));
}

#[test]
fn repeated_hello_is_answered_within_the_quota() {
    let mut network = create_network();
    let hello = Message::Link(LinkMessage::Hello(Box::new(network.create_hello())));
    (0..6000).for_each(|_| network.send_message(0, hello.clone()));
    let answers = network
        .scripted_inbox
        .iter()
        .filter(|it| matches!(it, Message::Link(LinkMessage::Hello(_))));
    assert!((1..=4000).contains(&answers.count()));
}

#[test]
fn backlog_is_announced_whole_on_an_inbound_link() {
    let mut network = Network::new(0);
    network.add_node(|config| config.hash_rate = 0.0);
    let transfers = Vec::from_iter((0..3000).map(|nonce| network.create_transfer(nonce, 1)));
    network.engines[0].submit_transactions(network.now, &transfers).unwrap();
    network.run_for(4.0);
    network.attach_peer(0, network.create_hello());
    network.run_for(3.5);
    let count_ids = |message: &Message| match message {
        Message::Chain(DagMessage::BatchReferences(references)) => {
            references.iter().map(|it| usize::from(it.length)).sum()
        }
        _ => 0,
    };
    assert_eq!(network.scripted_inbox.iter().map(count_ids).sum::<usize>(), transfers.len());
}
