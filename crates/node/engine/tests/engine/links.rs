//! Discovery and repair of the overlay.

use pawl_chain::AccountKey;
use pawl_status::FinalityState;

use pawl_engine::{LinkMessage, Message};

use crate::network::*;

#[test]
fn nodes_find_each_other_through_one_full_bootstrap_node() {
    let mut network = Network::new(0);
    (0..30).for_each(|_| network.add_node(|config| config.max_inbound_peer_count = 8));
    network.run_for(10.0);
    let expected = network.get_status(0).checkpoint_hash;
    for index in 0..30 {
        let status = network.get_status(index);
        assert!(
            (2..=12).contains(&status.peer_count),
            "node {index} has {} peers",
            status.peer_count
        );
        assert_eq!((status.finality, status.checkpoint_hash), (FinalityState::Advancing, expected));
    }
}

#[test]
fn overlay_joins_again_after_a_partition_that_outlasts_the_link_timeout() {
    let mut network = Network::new(16);
    network.run_for(5.0);
    network.partition_index = 8;
    network.run_for(90.0);
    assert_eq!(network.get_status(15).finality, FinalityState::Paused);
    network.partition_index = 0;
    network.run_for(3.0);
    let expected = network.get_status(0).checkpoint_hash;
    for index in 0..16 {
        assert_eq!(network.get_status(index).checkpoint_hash, expected);
    }
}

#[test]
fn nonces_that_two_nodes_accepted_while_cut_off_are_mined_together() {
    // Before the links exist, and after they are up but drop every frame.
    for start_s in [0.0, 3.0] {
        let mut network = Network::new(3);
        network.drops_frames = start_s == 0.0;
        network.run_for(start_s);
        for nonce in 0..200 {
            let (now, transfer) = (network.now, network.create_transfer(nonce, 1));
            let engine = &mut network.engines[1 + nonce as usize % 2];
            assert_eq!(engine.submit_transactions(now, &[transfer]), Ok(vec![Ok(())]));
        }
        network.drops_frames = true;
        network.run_for(2.5);
        network.drops_frames = false;
        network.run_for(10.0);
        let sender = AccountKey::derive_test_key(0).get_address();
        assert_eq!(
            network.engines[0]
                .get_mempool()
                .get_next_nonce(network.engines[0].get_ledger(), &sender),
            Ok(200)
        );
    }
}

/// Beyond 2,048 records, nodes hold those of different non-members, and would never end their repair.
#[test]
fn address_digest_covers_only_the_records_of_members() {
    const KEY_COUNT: usize = 64;
    let mut network = Network::with_fake_signatures();
    network.stake_keys(KEY_COUNT);
    network.genesis.stakes[..2].iter_mut().for_each(|stake| stake.amount.0 *= 100_000);
    network.signer_count = 0;
    network.add_node(|_| {});
    network.attach_peer(0, network.create_hello());
    let mut digests = Vec::new();
    for key_index in [1, KEY_COUNT - 1, 0] {
        let record = network.create_address_record(key_index, get_node_id(100), get_address(100));
        network.send_message(0, LinkMessage::AddressRecords(vec![record]).into());
        network.run_for(1.0);
        network.send_message(0, LinkMessage::Ping.into());
        let messages = network.scripted_inbox.drain(..).rev();
        digests.extend(
            messages
                .filter_map(|message| match message {
                    Message::Link(LinkMessage::Status(status)) => Some(status.address_digest),
                    _ => None,
                })
                .take(1),
        );
    }
    assert!(digests[0] == digests[1] && digests[1] != digests[2], "{digests:?}");
}
