//! Forecasts, slow networks and overload.

use std::time::Duration;

use super::{agreement::corrupt_proposers, fixtures::*, network::Network};
use crate::*;

#[test]
fn isolated_block_is_final_six_network_delays_after_it_is_eligible() {
    let mut network = Network::with_equal_seats(7, 1);
    network.eligible_times = (1..=20).map(|index| to_seconds(3 * index)).collect();
    for node in &mut network.nodes {
        node.chain.eligible_times = network.eligible_times.clone();
    }
    network.run_for(to_seconds(70));
    let waits = &network.statistics.waits;
    assert_eq!(waits.len(), 20);
    assert!(waits[5..].iter().all(|wait| *wait <= 6 * network.delay), "{waits:?}");
}

#[test]
fn forecast_block_that_leaves_the_pivot_chain_is_never_prepared() {
    let mut network = Network::with_equal_seats(4, 1);
    let eligible_time = to_seconds(5);
    for node in &mut network.nodes {
        node.chain.eligible_times = vec![eligible_time];
    }
    network.run_for(eligible_time - to_millis(1));
    assert!(network.nodes.iter().any(|node| { node.voter.instance.rounds.candidate.is_some() }));
    for node in &mut network.nodes {
        (node.chain.branch, node.chain.eligible_times) = (1, vec![to_seconds(20)]);
    }
    network.run_for(to_seconds(14));
    assert!(network.signatures.is_empty());
    network.expect_checkpoints(1, to_seconds(5));
    assert_eq!(
        network.certificates[0].checkpoint.pivot_hash,
        super::toy_chain::create_block(1, 1).hash
    );
}

#[test]
fn onset_of_vote_lag_causes_no_round_change() {
    for seed in 0..5 {
        let mut network = Network::with_equal_seats(30, seed);
        network.run_for(to_seconds(10));
        network.add_vote_lag(to_seconds(5));
        let height = network.get_height();
        network.expect_checkpoints(3, to_seconds(50));
        let mut rounds = network.signatures.keys().filter(|key| key.2 > height).map(|key| key.3);
        assert!(rounds.all(|round| round <= Some(0)), "seed {seed}");
    }
}

#[test]
fn unsolicited_pong_changes_no_timeout() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    node.advance_to(to_seconds(20));
    for sent_at_ns in [0, 1, u64::MAX] {
        node.deliver_message(signers.get_key(1), VoterMessage::Pong { sent_at_ns });
        assert!(!node.voter.source.latency.is_slow());
    }
}

/// Makes votes to all members take `phase_time`, and starts them with a minute of lag. Returns the
/// heights and the time after that minute until the members use one collector again.
pub fn measure_overload(member_count: usize, phase_time: Duration) -> (u64, Duration) {
    let mut network = Network::with_equal_seats(member_count, 1);
    network.message_cost = phase_time / member_count.pow(2) as u32;
    network.jitter = to_seconds(5);
    network.run_for(to_seconds(60));
    let is_slow = |node: &Node| node.voter.source.latency.is_slow();
    assert!(network.nodes.iter().filter(|node| is_slow(node)).count() > member_count / 2);
    network.jitter = Duration::ZERO;
    assert!(network.run_until(to_seconds(1000), |network| !network.nodes.iter().any(is_slow)));
    let result = (network.get_height(), network.now - to_seconds(60));
    network.statistics.message_count = 0;
    network.expect_checkpoints(10, to_seconds(30));
    assert!(network.statistics.message_count < 10 * member_count * 20);
    result
}

#[test]
fn network_that_its_own_votes_overload_returns_to_one_collector() {
    let (height, _) = measure_overload(100, to_millis(1500));
    assert!(height <= 34, "{height}");
}

/// Returns the longest wait of a block at a height whose first `faulty_count` proposers get `fault`.
fn measure_faulty_run(faulty_count: u32, fault: fn(&mut Network, Vec<usize>)) -> Duration {
    let mut network = Network::with_equal_seats(30, 1);
    network.expect_checkpoints(15, to_seconds(30));
    let get_proposer = |round| network.signers.get_proposer(17, round);
    let proposers = Vec::from_iter((0..faulty_count).map(get_proposer));
    network.expect_checkpoints(1, to_seconds(5));
    fault(&mut network, proposers);
    network.expect_checkpoints(2, to_seconds(30));
    assert_eq!(network.certificates[16].checkpoint.round, faulty_count);
    network.get_wait(100)
}

#[test]
fn each_faulty_proposer_of_a_run_costs_the_same_few_round_trips() {
    let silence = |network: &mut Network, proposers| network.partitioned.extend(proposers);
    for fault in [silence, corrupt_proposers] {
        let wait = measure_faulty_run(6, fault);
        assert!(wait < to_millis(1000 + 6 * 600), "{wait:?}");
    }
}

#[test]
fn restarted_proposers_that_are_catching_up_cost_no_timeout() {
    let wait = measure_faulty_run(4, |network, proposers| {
        for &index in &proposers {
            network.nodes[index].chain.eligible_times.clear();
        }
        network.start_nodes(proposers);
    });
    assert!(wait < to_millis(1400), "{wait:?}");
}

#[test]
fn timer_adapts_to_proposers_that_are_all_slower_than_the_links() {
    let mut network = Network::with_equal_seats(30, 1);
    network.expect_checkpoints(15, to_seconds(30));
    // Only a proposer requests the sum of the shares.
    let is_aggregation = |output: &VoterOutput| matches!(output, VoterOutput::Verify { request, .. } if request.count_pairings() > 1);
    network.delay_requests(to_millis(450), is_aggregation);
    network.expect_checkpoints(20, to_seconds(45));
    let rounds = Vec::from_iter(network.signatures.keys().filter(|it| it.2 > 18).map(|it| it.3));
    assert!(rounds.iter().all(|round| *round <= Some(0)));
}

#[test]
fn proposer_that_a_quorum_skips_does_not_race_its_successor() {
    let mut network = Network::with_equal_seats(30, 1);
    network.jitter = to_millis(40);
    network.expect_checkpoints(15, to_seconds(30));
    network.start_nodes(1..=9);
    network.run_for(to_seconds(1));
    let heights = network.get_height() + 2..network.get_height() + 10;
    network.expect_checkpoints(10, to_seconds(9));
    let get_round = |height: u64| network.certificates[height as usize - 1].checkpoint.round;
    assert!(heights.clone().any(|height| get_round(height) > 0));
    for &(_, _, height, round) in network.signatures.keys().filter(|it| heights.contains(&it.2)) {
        assert!(round.is_none_or(|round| round == get_round(height)), "height {height}");
    }
}
