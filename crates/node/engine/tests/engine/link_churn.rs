//! Eviction (rule S12) must not end a miner's link each time before it is overdue (rule S7).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{BlockId, Hash, encode};
use pawl_chain::has_valid_work;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const STEP_SECONDS: f64 = 0.02;
const OLD_LINK_COUNT: usize = 300;
/// The first checkpoint takes the miner's start at 3 s, and the delay of 10 s.
const MAX_STALL: Duration = Duration::from_secs(30);

/// Returns the longest time without a checkpoint in `seconds`. Node 0 signs. Node 1 mines, has no stake,
/// accepts no connection, and starts while unstaked peers open `dial_rate` links a second to node 0,
/// from `source_count` IP addresses.
///
/// With `has_competitors`, older links also take turns to claim a tip near the miner's, and never
/// serve it. The attacker mines nothing.
fn measure_stall(
    dial_rate: usize,
    has_competitors: bool,
    source_count: usize,
    seconds: usize,
    seed: u8,
) -> Duration {
    measure_stall_with_dial_rates(|_| dial_rate, has_competitors, source_count, seconds, seed)
}

/// As [`measure_stall`], with the rate that `get_dial_rate` returns for each second.
fn measure_stall_with_dial_rates(
    get_dial_rate: impl Fn(usize) -> usize,
    has_competitors: bool,
    source_count: usize,
    seconds: usize,
    seed: u8,
) -> Duration {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 10_000);
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| (config.hash_rate, config.random_seed) = (0.0, [seed; 32]));
    network.run_for(1.0);
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..OLD_LINK_COUNT).map(|_| peers.open_link(&mut network, 0, None)));
    let (mut stall_timer, mut refusals) = (StallTimer::new(&network), VecDeque::new());
    for step_index in 0..50 * seconds {
        if step_index == 150 {
            network.add_node(|config| {
                config.hash_rate = 2.0 * DIFFICULTY as f64;
                config.advertised_address = get_address(199);
            });
        }
        let dial_rate = get_dial_rate(step_index / 50);
        for index in 0..dial_rate / 50 {
            let source_index = (step_index * dial_rate / 50 + index) % source_count;
            peers.hello.advertised_address.set_ip((source_index as u32).to_be_bytes().into());
            peers.open_link(&mut network, 0, None);
        }
        let link = links[step_index % 250];
        let message = match network.engines.get(1).filter(|_| has_competitors) {
            Some(miner) => {
                let height = miner.get_dag().get_tip().height + 1;
                let tip = BlockId { height, hash: Hash([1; 32]) };
                LinkMessage::Status(PeerStatus { tip, ..peers.hello.status })
            }
            None => LinkMessage::Ping,
        };
        link.send_message(&mut network, message);
        for (link, message) in collect_messages(&mut network, STEP_SECONDS) {
            if let Message::Chain(DagMessage::Request { id, .. }) = message {
                refusals.push_back((step_index + 25, link, id));
            }
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            link.send_message(
                &mut network,
                DagMessage::Response { id, response: Response::Unavailable },
            );
        }
        stall_timer.sample_height(&network);
    }
    stall_timer.longest_stall
}

#[test]
fn miner_is_fetched_under_dials_or_competing_claims_alone() {
    for (dial_rate, has_competitors) in [(1000, false), (0, true)] {
        let stall = measure_stall(dial_rate, has_competitors, 250, 60, 0);
        assert!(stall < MAX_STALL, "no checkpoint for {stall:?} at {dial_rate} dials a second");
    }
}

#[test]
fn miner_is_fetched_under_1000_dials_a_second_beside_competing_claims() {
    let stall = measure_stall(1000, true, 250, 60, 0);
    assert!(stall < MAX_STALL, "no checkpoint for {stall:?}");
}

/// The miner's link is not among the oldest, and delivers its first blocks before the flood starts.
#[test]
fn link_that_delivers_blocks_outlasts_1000_dials_a_second_from_distinct_sources() {
    let get_dial_rate = |second| if second < 8 { 0 } else { 1000 };
    let stall = measure_stall_with_dial_rates(get_dial_rate, true, 65_536, 70, 2);
    assert!(stall < Duration::from_secs(20), "no checkpoint for {stall:?}");
}

#[test]
#[ignore = "a campaign: simulates 25 minutes with 1,000 dials a second"]
fn run_campaign_of_dials_from_distinct_sources() {
    // Seed 1 is the miner's, and would give the signer its instance id.
    let mut stalls = [2, 3, 4, 5, 6].map(|seed| measure_stall(1000, true, 65_536, 300, seed));
    stalls.sort();
    assert!(stalls[2] < Duration::from_secs(240), "no checkpoint for {stalls:.1?}");
}

#[test]
fn miner_is_fetched_under_1000_dials_a_second_from_distinct_sources() {
    for seed in 2..10 {
        let stall = measure_stall(1000, true, 65_536, 40, seed);
        assert!(stall < MAX_STALL, "seed {seed}: no checkpoint for {stall:?}");
    }
}

/// Opens one link from each of `source_count` addresses, and returns the links that node 0 has closed.
fn dial_from_sources(
    network: &mut Network,
    peers: &mut RawPeers,
    source_count: u32,
) -> Vec<ConnectionId> {
    for index in 0..source_count {
        peers.hello.advertised_address.set_ip((1 << 24 | index).to_be_bytes().into());
        peers.open_link(network, 0, None);
    }
    let messages = collect_messages(network, 0.1).into_iter();
    let evictions = messages.filter(|it| matches!(it.1, Message::Link(LinkMessage::Evicted(_))));
    evictions.map(|(link, _)| link.connection).collect()
}

/// Returns a signer with 63 slots for untrusted links, all of them taken.
fn create_full_signer() -> (Network, RawPeers) {
    let mut network = Network::with_fake_signatures();
    network.add_node(|config| {
        (config.hash_rate, config.max_link_count) = (0.0, 64);
        config.reserved_addresses = vec![[192, 0, 2, 1].into()];
    });
    network.run_for(1.0);
    let mut peers = RawPeers::new(&mut network);
    dial_from_sources(&mut network, &mut peers, 64);
    (network, peers)
}

#[test]
fn four_links_of_a_reserved_address_outlast_any_dials() {
    let (mut network, mut peers) = create_full_signer();
    peers.hello.advertised_address.set_ip([192, 0, 2, 1].into());
    let links = [(); 5].map(|()| peers.open_link(&mut network, 0, None).connection);
    let evicted = dial_from_sources(&mut network, &mut peers, 20_000);
    assert_eq!(links.map(|link| evicted.contains(&link)), [true, false, false, false, false]);
}

#[test]
fn header_in_a_hello_exempts_one_link_and_only_with_valid_work() {
    let (mut network, mut peers) = create_full_signer();
    let header = create_block(peers.hello.status.tip, &[], Vec::new()).header;
    let mut invalid_header = header.clone();
    while has_valid_work(&invalid_header.compute_hash(), DIFFICULTY) {
        invalid_header.nonce += 1;
    }
    let links = [&header, &header, &invalid_header].map(|header| {
        peers.hello.work_proof = encode(header);
        peers.open_link(&mut network, 0, None).connection
    });
    let evicted = dial_from_sources(&mut network, &mut peers, 20_000);
    assert_eq!(links.map(|link| evicted.contains(&link)), [false, true, true]);
}

/// Returns the dials of node 0 in the last 100 s of 200, and the nodes with a lease at their end. Node 0
/// has 9 slots, and each of the `signer_count` has the same stake.
fn measure_overflow(signer_count: usize) -> (usize, usize) {
    const FOLLOWER_COUNT: usize = 20;
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(signer_count);
    network.signer_count = signer_count;
    network.add_node(|config| config.max_link_count = 9 + signer_count);
    for _ in 1..signer_count + FOLLOWER_COUNT {
        network
            .add_node(|config| config.bootstrap_addresses = vec![get_address(0), get_address(1)]);
    }
    network.run_for(100.0);
    network.dialed_addresses.clear();
    network.run_for(100.0);
    let dial_count = network.dialed_addresses.iter().filter(|it| **it == get_address(0)).count();
    let statuses = (0..network.engines.len()).map(|index| network.get_status(index));
    (dial_count, statuses.filter(|status| status.staleness_ms.is_some()).count())
}

/// Each of the 10 members has 11 slots for 90 nodes, each of which dials two members.
#[test]
fn nodes_with_a_link_to_one_member_seldom_dial_the_full_ones() {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(10);
    (network.signer_count, network.genesis.parameters.term_length) = (10, 3600);
    (0..10).for_each(|_| network.add_node(|it| (it.max_link_count, it.hash_rate) = (20, 0.0)));
    (0..90).for_each(|_| network.add_node(|_| {}));
    network.run_for(200.0);
    network.dialed_addresses.clear();
    network.run_for(50.0);
    let members = Vec::from_iter((0..10).map(get_address));
    let dial_count = network.dialed_addresses.iter().filter(|it| members.contains(it)).count();
    assert!(dial_count <= 500, "{dial_count} dials of members in 50 s");
}

#[test]
fn evicted_nodes_back_off_and_move_to_other_members() {
    // 11 nodes lack a slot, and each may dial once in 32 s.
    let (dial_count, _) = measure_overflow(1);
    assert!(dial_count <= 50, "{dial_count} dials of the only member");
    let (dial_count, lease_count) = measure_overflow(3);
    assert!(dial_count <= 20, "{dial_count} dials of the full member");
    assert_eq!(lease_count, 23);
}
