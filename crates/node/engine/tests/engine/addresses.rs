//! What a peer can achieve by naming an address that is not its own (rules S2 and S8).

use std::net::SocketAddr;

use pawl_engine::*;

use crate::network::*;

/// Returns a network without nodes, whose committee has the keys 0 to 2.
fn create_committee() -> Network {
    let mut network = Network::new(0);
    network.stake_keys(3);
    network
}

/// Tells node 0 that key 2 listens on `address`.
fn send_address_record(network: &mut Network, address: SocketAddr) {
    let signed = network.create_address_record(2, get_node_id(2), address);
    network.attach_peer(0, network.create_hello());
    network.send_message(0, Message::Link(LinkMessage::AddressRecords(vec![signed])));
    assert_eq!(network.disconnect_reason, None);
}

#[test]
fn inbound_peer_that_advertises_a_persistent_peer_does_not_replace_it() {
    let mut network = Network::new(1);
    network.add_node(|config| config.bootstrap_addresses = vec![get_address(2)]);
    network.scripted_address = SocketAddr::from(([127, 0, 0, 2], 1));
    network.attach_peer(1, Hello { advertised_address: get_address(2), ..network.create_hello() });
    network.run_for(1.0);
    network.add_node(|config| config.bootstrap_addresses.clear());
    network.run_for(5.0);
    assert_eq!(network.get_status(2).peer_count, 1);
}

#[test]
fn record_with_the_address_of_another_member_causes_one_dial() {
    let mut network = create_committee();
    network.signer_count = 2;
    (0..2).for_each(|_| network.add_node(|config| config.outbound_peer_count = 0));
    send_address_record(&mut network, get_address(1));
    network.run_for(10.0);
    assert_eq!(network.dialed_addresses, [get_address(1)]);
}

#[test]
fn node_with_a_public_address_dials_no_loopback_address_from_a_peer() {
    for (address, is_dialed) in [
        ("192.0.2.2:99", true),
        ("127.0.0.1:99", false),
        ("0.0.0.0:99", false),
        ("[::ffff:127.0.0.1]:99", false),
    ] {
        let (mut network, address) = (create_committee(), address.parse().unwrap());
        network.add_node(|config| config.advertised_address = "192.0.2.1:1".parse().unwrap());
        send_address_record(&mut network, address);
        network.send_message(0, Message::Link(LinkMessage::Addresses(vec![address])));
        network.run_for(5.0);
        assert_eq!(network.dialed_addresses.contains(&address), is_dialed, "{address}");
    }
}

/// The dials are outputs of the engine, which the in-memory network only records.
#[test]
fn peer_cannot_direct_a_dial_to_a_kind_of_network_that_the_configuration_does_not_name() {
    let (public, private, loopback) = ("192.0.2.1:1", "10.0.0.1:1", "127.0.0.1:1");
    for (own_address, bootstrap_address, address, is_dialed) in [
        (public, None, "10.1.2.3:99", false),
        (public, None, "100.64.0.1:99", false),
        (public, None, "[fd00::1]:99", false),
        (public, None, "[::ffff:192.168.0.1]:99", false),
        (public, None, "224.0.0.1:99", false),
        (public, Some("10.0.0.2:98"), "10.1.2.3:99", true),
        (private, None, "172.16.0.1:99", true),
        (private, None, "192.0.2.2:99", true),
        (private, None, "169.254.1.1:99", false),
        (private, None, "[fe80::1]:99", false),
        ("169.254.1.2:1", None, "169.254.1.1:99", true),
        (loopback, None, "127.0.0.1:99", true),
        (loopback, None, "10.1.2.3:99", true),
        (loopback, Some("192.0.2.2:98"), "192.0.2.3:99", true),
        (loopback, Some("192.0.2.2:98"), "10.1.2.3:99", false),
    ] {
        let (mut network, address) = (create_committee(), address.parse().unwrap());
        network.add_node(|config| {
            config.advertised_address = own_address.parse().unwrap();
            config.bootstrap_addresses =
                Vec::from_iter(bootstrap_address.map(|address| address.parse().unwrap()));
        });
        send_address_record(&mut network, address);
        network.send_message(0, Message::Link(LinkMessage::Addresses(vec![address])));
        network.run_for(5.0);
        let actual = network.dialed_addresses.contains(&address);
        assert_eq!(actual, is_dialed, "{address} from {own_address}");
    }
}

#[test]
fn node_whose_bootstrap_address_has_moved_joins_through_an_added_one() {
    let mut network = Network::new(1);
    network.add_node(|config| config.bootstrap_addresses = vec![get_address(50)]);
    network.run_for(10.0);
    assert_eq!(network.get_status(1).peer_count, 0);
    network.engines[1].set_bootstrap_addresses(&[get_address(0)]);
    network.run_for(5.0);
    assert_eq!(network.get_status(1).peer_count, 1);
}

/// A signer that starts with an empty store signs sequence 0 again. Either record may have the
/// higher version, depending on the port of the earlier one.
#[test]
fn signer_supersedes_an_earlier_record_with_the_same_sequence() {
    for port in 90..96 {
        let mut network = create_committee();
        network.signer_count = 2;
        network.add_node(|_| {});
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        let signed = network.create_address_record(1, get_node_id(100), address);
        network.attach_peer(0, network.create_hello());
        network.send_message(0, Message::Link(LinkMessage::AddressRecords(vec![signed])));
        network.detach_peer(0);
        network.run_for(1.0);
        network.add_node(|_| {});
        network.run_for(15.0);
        assert_eq!(network.get_status(0).signer.unwrap().reachable_seats, 200, "port {port}");
    }
}
