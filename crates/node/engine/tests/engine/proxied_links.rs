//! A peer that forwards a dial to an honest node must not take over the link to that node (rule S1).
//!
//! The proxy only copies TLS bytes: it reads and alters no frame, and controls no direct link.

use std::{collections::BTreeMap, mem, net::SocketAddr, time::Duration};

use pawl_certificate::Amount;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const SIGNER_COUNT: usize = 3;
const STEP: Duration = Duration::from_millis(50);
/// A proxied connection delivers the frames of this time, which include both `Hello` messages.
const FORWARDING_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
enum Attacker {
    /// Two keys with one seat each, whose address records name the proxy.
    Members,
    /// Relay subscribers without stake, which advertise the proxy.
    Unstaked,
}

/// Listens on the addresses of [`get_proxy_address`].
#[derive(Default)]
struct Proxy {
    /// The other end of each connection, and when the connection opened.
    ends: BTreeMap<ConnectionId, (RawLink, Duration)>,
    /// The node to which each open connection from a dialer leads.
    routes: BTreeMap<ConnectionId, [usize; 2]>,
    dial_count: usize,
}

fn get_proxy_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], FIRST_SYBIL_PORT + index as u16))
}

impl Proxy {
    /// Forwards a dial of `address` to a signer to which `dialer` has no proxied connection.
    fn forward_dial(&mut self, network: &mut Network, dialer: usize, address: SocketAddr) {
        self.dial_count += 1;
        let mut signers = (0..SIGNER_COUNT).map(|it| (it + self.dial_count) % SIGNER_COUNT);
        let is_unused = |it: &usize| !self.routes.values().any(|route| *route == [dialer, *it]);
        let Some(acceptor) = signers.find(|it| *it != dialer && is_unused(it)) else {
            return network.queue_input(dialer, Input::DialFailed { address });
        };
        let first_id = 2 * (FIRST_SYBIL_CONNECTION + self.dial_count as u64);
        let links = [(dialer, first_id), (acceptor, first_id + 1)]
            .map(|(node_index, id)| RawLink { node_index, connection: ConnectionId(id) });
        self.routes.insert(links[0].connection, [dialer, acceptor]);
        for (link, other) in [(links[0], links[1]), (links[1], links[0])] {
            self.ends.insert(link.connection, (other, network.now));
            let (connection, node_id) = (link.connection, get_node_id(other.node_index));
            let is_outbound = link.node_index == dialer;
            let input = Input::Connected { connection, node_id, address, is_outbound };
            network.queue_input(link.node_index, input);
        }
    }

    fn handle_output(&mut self, network: &mut Network, node_index: usize, output: Output) {
        match output {
            Output::Dial { address } => self.forward_dial(network, node_index, address),
            Output::Send { connection, messages } => {
                if let Some((other, opened_at)) = self.ends.get(&connection)
                    && network.now < *opened_at + FORWARDING_TIME
                {
                    let input = Input::Received { connection: other.connection, messages };
                    network.queue_input(other.node_index, input);
                }
            }
            Output::Disconnect { connection, .. } => {
                if let Some((other, _)) = self.ends.remove(&connection) {
                    self.routes.retain(|id, _| ![connection, other.connection].contains(id));
                    other.close(network);
                }
            }
            _ => {}
        }
    }
}

/// Returns the number of checkpoints in 300 s, and the longest time without one. Three honest signers
/// hold equal seats. Unless `is_forwarding`, the proxy refuses every dial.
fn run_attack(attacker: Attacker, is_forwarding: bool) -> (u64, Duration) {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(match attacker {
        Attacker::Members => SIGNER_COUNT + 2,
        Attacker::Unstaked => SIGNER_COUNT,
    });
    for stake in &mut network.genesis.stakes[..SIGNER_COUNT] {
        stake.amount = Amount(99_000_000);
    }
    (network.signer_count, network.link_delay) = (SIGNER_COUNT, STEP);
    (0..SIGNER_COUNT).for_each(|_| network.add_node(|_| {}));
    network.run_for(10.0);
    let mut peers = RawPeers::new(&mut network);
    let mut links = Vec::new();
    for index in 0..SIGNER_COUNT * 8 {
        let (node_index, peer_index) = (index % SIGNER_COUNT, index / SIGNER_COUNT);
        peers.hello.advertised_address = get_proxy_address(peer_index);
        match attacker {
            Attacker::Members if peer_index < 2 => {
                let key_index = Some(SIGNER_COUNT + peer_index);
                let link = peers.open_link(&mut network, node_index, key_index);
                network.run_for(0.0);
                link.close(&mut network);
            }
            Attacker::Members => {}
            Attacker::Unstaked => {
                peers.hello.is_relay = true;
                links.push(peers.open_link(&mut network, node_index, None));
            }
        }
    }
    let (mut proxy, mut stall_timer) = (Proxy::default(), StallTimer::new(&network));
    let first_height = network.get_status(0).checkpoint_height;
    for step_index in 0..6000 {
        for link in links.iter().filter(|_| step_index % 40 == 0) {
            link.send_message(&mut network, LinkMessage::Ping);
        }
        network.run_for(STEP.as_secs_f64());
        for (node_index, output) in mem::take(network.sybil_outputs.as_mut().unwrap()) {
            match output {
                Output::Dial { address } if !is_forwarding => {
                    network.queue_input(node_index, Input::DialFailed { address });
                }
                output => proxy.handle_output(&mut network, node_index, output),
            }
        }
        stall_timer.sample_height(&network);
    }
    (network.get_status(0).checkpoint_height - first_height, stall_timer.longest_stall)
}

fn expect_finality_to_continue(attacker: Attacker, is_forwarding: bool) {
    let (checkpoint_count, stall) = run_attack(attacker, is_forwarding);
    assert!(
        checkpoint_count > 150 && stall < Duration::from_secs(15),
        "{checkpoint_count} checkpoints in 300 s, and none for {stall:?}"
    );
}

#[test]
fn finality_continues_beside_addresses_that_refuse_dials() {
    expect_finality_to_continue(Attacker::Members, false);
    expect_finality_to_continue(Attacker::Unstaked, false);
}

#[test]
fn finality_continues_while_two_members_forward_dials_to_honest_signers() {
    expect_finality_to_continue(Attacker::Members, true);
}

#[test]
fn finality_continues_while_unstaked_peers_forward_dials_to_honest_signers() {
    expect_finality_to_continue(Attacker::Unstaked, true);
}

#[test]
fn indirect_link_beyond_the_limit_of_a_key_is_closed() {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.add_node(|_| {});
    let mut peers = RawPeers::new(&mut network);
    let mut closed_links = Vec::new();
    for (index, dialed_address) in
        (0_u16..).zip([None, None, None, None, Some(get_proxy_address(0))])
    {
        (peers.hello.instance_id, peers.hello.dialed_address) = (index.into(), dialed_address);
        peers.hello.advertised_address.set_port(1 + index);
        let link = peers.open_link(&mut network, 0, Some(1));
        network.run_for(2.0);
        let outputs = mem::take(network.sybil_outputs.as_mut().unwrap());
        closed_links.extend(outputs.into_iter().filter_map(|(_, output)| match output {
            Output::Disconnect { connection, .. } => Some((index, connection == link.connection)),
            _ => None,
        }));
    }
    assert_eq!(closed_links, [(4, true)]);
}
