//! A new node must join beside floods of links and beside silent members (rules S7, S9 and S12).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::Amount;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// Node 0 holds the quorum, and each of `small_key_count` keys one seat. The round trip is 100 ms.
fn create_network(small_key_count: usize, term_length: u64, seconds: f64) -> Network {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = term_length;
    network.stake_keys(1 + small_key_count);
    network.genesis.stakes[0].amount = Amount(1_000_000 * (300 - small_key_count as u64));
    network.link_delay = Duration::from_millis(50);
    network.add_node(|_| {});
    network.run_for(seconds);
    network
}

fn is_synced(network: &mut Network, index: usize) -> bool {
    let status = network.get_status(index);
    status.is_current() && status.checkpoint_height + 2 >= network.get_status(0).checkpoint_height
}

/// Returns the time in which a new node syncs from node 0, within `timeout`. Unstaked peers open
/// `dial_rate` links a second to node 0, and the 250 oldest request certificates every 500 ms.
fn measure_sync_under_dials(dial_rate: usize, timeout: Duration) -> Option<Duration> {
    let mut network = create_network(0, 3600, 600.0);
    let mut peers = RawPeers::new(&mut network);
    let old_links = Vec::from_iter((0..250).map(|_| peers.open_link(&mut network, 0, None)));
    let start = network.now + Duration::from_secs(10);
    for step_index in 0.. {
        for _ in 0..dial_rate / 10 {
            peers.open_link(&mut network, 0, None);
        }
        for link in old_links.iter().filter(|_| step_index % 5 == 0) {
            for id in 0..4 {
                link.send_message(&mut network, Message::GetCertificates { id, height: 1 });
            }
        }
        for link in &old_links {
            (0..4)
                .for_each(|_| link.send_message(&mut network, LinkMessage::Addresses(Vec::new())));
        }
        collect_messages(&mut network, 0.1);
        if network.engines.len() == 1 && network.now >= start {
            network.add_node(|_| {});
        } else if network.engines.len() == 2 && is_synced(&mut network, 1) {
            break;
        } else if network.now > start + timeout {
            return None;
        }
    }
    Some(network.now - start)
}

#[test]
fn new_node_syncs_from_a_signer_under_1000_dials_a_second() {
    assert!(measure_sync_under_dials(1000, Duration::from_secs(120)).is_some());
}

/// Returns the time in which a new node syncs 900 s of history. `silent_count` unstaked peers connect
/// before its bootstrap peer answers, claim the greatest height, and reconnect four times a second.
fn measure_sync_beside_silent_peers(silent_count: usize) -> Duration {
    let mut network = create_network(0, 3600, 900.0);
    network.add_node(|_| {});
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = u64::MAX;
    let (start, mut links) = (network.now, Vec::<RawLink>::new());
    for step_index in 0..6000 {
        if step_index % 25 == 0 {
            links.drain(..).for_each(|link| link.close(&mut network));
            links.extend((0..silent_count).map(|_| peers.open_link(&mut network, 1, None)));
        }
        collect_messages(&mut network, 0.01);
        if is_synced(&mut network, 1) {
            break;
        }
    }
    network.now - start
}

#[test]
fn reconnecting_silent_peers_at_most_double_the_sync_time() {
    let [usual_time, times @ ..] = [0, 1, 20].map(measure_sync_beside_silent_peers);
    assert!(usual_time < Duration::from_secs(5), "the usual time is {usual_time:?}");
    assert!(times.iter().all(|time| *time <= 2 * usual_time), "{times:?} against {usual_time:?}");
}

/// Returns the time in which a new node syncs 2,400 s of history, within 1,200 s, and for how long it is
/// current meanwhile. `member_count` members claim the greatest height, answer no request, and
/// reconnect 1 s after each. Node 0 sends false leases.
fn measure_sync_beside_members(
    member_count: usize,
    term_length: u64,
) -> (Option<Duration>, Duration) {
    let mut network = create_network(99, term_length, 2400.0);
    network.add_node(|_| {});
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = u64::MAX;
    let mut links =
        Vec::from_iter((1..=member_count).map(|it| peers.open_link(&mut network, 1, Some(it))));
    let (start, mut asked, mut stale_time) = (network.now, VecDeque::new(), Duration::ZERO);
    while network.now < start + Duration::from_secs(1200) {
        for (link, message) in collect_messages(&mut network, 0.1) {
            match message {
                Message::GetCertificates { .. } | Message::Chain(DagMessage::Request { .. }) => {
                    asked.push_back((network.now + Duration::from_secs(1), link));
                }
                Message::Link(LinkMessage::Ping) => {
                    link.send_message(&mut network, LinkMessage::Status(peers.hello.status))
                }
                _ => {}
            }
        }
        while let Some((_, link)) = asked.pop_front_if(|it| it.0 <= network.now) {
            if let Some(index) = links.iter().position(|other| *other == link) {
                link.close(&mut network);
                links[index] = peers.open_link(&mut network, 1, Some(1 + index));
            }
        }
        if is_synced(&mut network, 1) {
            return (Some(network.now - start), stale_time);
        }
        let (status, final_height) =
            (network.get_status(1), network.get_status(0).checkpoint_height);
        if status.is_current()
            && status.checkpoint_height + 20 < final_height
            && network.now > start + Duration::from_secs(1)
        {
            stale_time += Duration::from_millis(100);
        }
        network.send_false_lease(1);
    }
    (None, stale_time)
}

#[test]
fn new_node_syncs_beside_99_silent_members() {
    let (sync_time, stale_time) = measure_sync_beside_members(99, 3600);
    assert!(
        sync_time.is_some_and(|it| it < Duration::from_secs(15)) && stale_time.is_zero(),
        "{sync_time:?}, current for {stale_time:?}"
    );
}

/// Each response ends with a term, as does the certificate that proves the lag (rule S6).
#[test]
fn node_at_the_end_of_an_old_term_is_not_current_by_a_false_lease() {
    let (sync_time, stale_time) = measure_sync_beside_members(10, 256);
    assert!(stale_time.is_zero(), "current for {stale_time:?} of {sync_time:?}");
}
