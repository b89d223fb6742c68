//! Keys that have the minimum stake and no seat must not displace a member's address record (rule S8).

use pawl_adversary::FakeSecretKey;
use pawl_certificate::Amount;
use pawl_chain::GenesisStake;
use pawl_engine::*;
use pawl_signer::create_registration;

use crate::{network::*, raw_peers::*};

/// Two members hold all seats. Before the second starts, the first gets the records of `key_count`
/// keys, which together have less than a millionth of the stake.
fn expect_finality_beside_records(key_count: usize) {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.genesis.stakes[0].amount = Amount(1 << 56);
    network.stake_keys(2);
    network.signer_count = 2;
    let (owner, amount) =
        (network.genesis.stakes[0].owner, network.genesis.parameters.minimum_stake);
    let key_indexes = 2..2 + key_count;
    network.genesis.stakes.extend(key_indexes.clone().map(|index| {
        let registration = create_registration(&FakeSecretKey::from_index(index as u64), &owner);
        GenesisStake { owner, amount, registration }
    }));
    network.add_node(|_| {});
    let mut peers = RawPeers::new(&mut network);
    let link = peers.open_link(&mut network, 0, None);
    // `create_address_record` hashes the genesis.
    let chain_id = peers.hello.chain_id;
    let create_record = |network: &Network, index| {
        let key = network.derive_key(index);
        let (node_id, address) = (get_node_id(200), peers.hello.advertised_address);
        let record =
            AddressRecord { public_key: key.get_public_key(), node_id, address, sequence: 0 };
        let bytes = pawl_certificate::encode(&record);
        let message = pawl_certificate::hash_value("pawl/address-record", &(chain_id, bytes));
        SignedAddressRecord { record, signature: key.sign_message(&message.0) }
    };
    for indexes in Vec::from_iter(key_indexes).chunks(64) {
        let records = indexes.iter().map(|index| create_record(&network, *index)).collect();
        link.send_message(&mut network, LinkMessage::AddressRecords(records));
        collect_messages(&mut network, 0.35);
    }
    link.close(&mut network);
    network.add_node(|_| {});
    collect_messages(&mut network, 120.0);
    let status = network.get_status(0);
    assert!(status.checkpoint_height > 0, "no checkpoint in 120 s: {}", status.reason);
}

#[test]
fn members_link_beside_the_records_of_16_000_small_keys() {
    expect_finality_beside_records(16_000);
}

#[test]
fn members_link_beside_the_records_of_16_384_small_keys() {
    expect_finality_beside_records(16_384);
}
