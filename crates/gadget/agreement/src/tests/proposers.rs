//! Which proposers are skipped, and what a proposer without reports proposes. Rules A4 and A10.

use super::{fixtures::*, network::Network};
use crate::*;

fn add_evidence(network: &mut Network, members: impl IntoIterator<Item = usize>) {
    let keys = Vec::from_iter(members.into_iter().map(|index| network.signers.get_key(index)));
    network.nodes.iter_mut().for_each(|node| node.chain.double_signers = keys.clone());
}

#[test]
fn proposer_without_reports_covers_the_eligible_blocks() {
    let mut network = Network::with_equal_seats(10, 1);
    network.rewrite = Some(Box::new(|_, _, _, message| {
        (!matches!(message, VoterMessage::Report { .. })).then_some(message)
    }));
    network.run_for(to_seconds(60));
    let wait = network.get_wait(100);
    assert!(wait < to_seconds(6), "a block waited {wait:?}");
}

#[test]
fn double_signer_proposes_no_checkpoint() {
    let mut network = Network::with_equal_seats(10, 1);
    add_evidence(&mut network, 1..4);
    network.expect_checkpoints(30, to_seconds(40));
    for certificate in &network.certificates {
        let (height, round) = (certificate.checkpoint.height, certificate.checkpoint.round);
        let proposer = network.signers.get_proposer(height, round);
        assert!(!(1..4).contains(&proposer), "member {proposer} proposed height {height}");
    }
}

#[test]
fn evidence_against_all_members_leaves_proposers() {
    let mut network = Network::with_equal_seats(10, 1);
    add_evidence(&mut network, 0..10);
    network.expect_checkpoints(30, to_seconds(40));
}

#[test]
fn proposer_that_less_than_a_quorum_skips_costs_no_timeout_on_slow_links() {
    let mut network = Network::with_equal_seats(10, 1);
    network.delay = to_seconds(2);
    network.expect_checkpoints(5, to_seconds(80));
    let height = network.get_height() + 4;
    let proposer = network.signers.get_proposer(height, 0);
    let key = network.signers.get_key(proposer);
    // The three that do not skip it are no more than the faulty seats.
    for index in (0..10).filter(|&index| index != proposer).take(7) {
        let members = &mut network.nodes[index].voter.source.members;
        members.add_failed_proposer(key, height, &network.signers.committee);
    }
    // The proposer of round 1 then lacks a quorum of timeouts.
    let silent_member = (0..10).find(|&index| index != proposer).unwrap();
    network.rewrite = Some(Box::new(move |_, sender, _, message| {
        let is_timeout = message.get_vote().is_some_and(|it| it.statement.phase == Phase::Timeout);
        (sender != silent_member || !is_timeout).then_some(message)
    }));
    network.expect_checkpoints(4, to_seconds(80));
    assert_eq!(network.certificates[height as usize - 1].checkpoint.round, 0);
}

/// The links become fast between two heights, and the next proposal is lost.
#[test]
fn round_timer_shortens_once_the_links_are_fast() {
    let mut network = Network::with_equal_seats(10, 1);
    network.delay = to_seconds(4);
    network.expect_checkpoints(5, to_seconds(200));
    let height = network.get_height() + 1;
    network.delay = to_millis(20);
    network.rewrite = Some(Box::new(move |_, _, _, message| {
        let is_lost = matches!(
            &message,
            VoterMessage::Proposal(it) if (it.checkpoint.height, it.round) == (height, 0)
        );
        (!is_lost).then_some(message)
    }));
    let is_certified = |network: &Network| network.get_height() >= height;
    let is_fast = network.run_until(to_seconds(10), is_certified);
    assert!(network.run_until(to_seconds(60), is_certified));
    assert!(is_fast, "a failed round still takes over 10 s");
}
