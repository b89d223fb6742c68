//! Crashes, failing disks, and missing or stale guards.

use rand::RngExt;

use super::{fixtures::*, network::Network};
use crate::*;

/// Incidents 1 and 2. With a fourth member stopped, every vote is needed.
#[test]
fn failure_of_any_guard_write_releases_no_signature_and_survives_a_restart() {
    for write_index in 0..15 {
        for is_persisted in [false, true] {
            let mut network = Network::with_equal_seats(4, write_index as u64);
            network.stop_nodes([3]);
            network.nodes[0].guard.lock_disk().fault =
                Some(WriteFault { write_index, is_persisted });
            assert!(
                network.run_until(to_seconds(30), |network| network.get_state(0)
                    == VoterState::Failed)
            );
            network.run_for(to_seconds(10));
            let is_own_vote = |(index, kind, ..): &&(usize, VoteKind, u64, Option<u32>)| {
                *index == 0 && *kind != VoteKind::Propose
            };
            assert_eq!(network.signatures.keys().filter(is_own_vote).count(), write_index);
            assert!(network.nodes[0].voter.get_status().reason.unwrap().contains("no space left"));
            network.start_nodes([0]);
            network.expect_checkpoints(2, to_seconds(6));
        }
    }
}

/// Incidents 3 and 4: the restarts fall after every kind of message, timeouts included.
#[test]
fn all_signers_restart_at_any_time_and_resume_within_five_seconds() {
    for step in 0..100 {
        let mut network = Network::with_equal_seats(7, step % 5);
        network.jitter = to_millis(40);
        network.partitioned = [6].into();
        network.run_for(to_millis(2000 + 61 * step));
        network.stop_nodes(0..7);
        network.run_for(to_seconds(1));
        network.start_nodes(0..7);
        network.expect_checkpoints(2, to_seconds(5));
    }
}

#[test]
fn random_crashes_under_loss_never_break_safety() {
    for seed in 0..20 {
        let mut network = Network::new(Signers::new(&[60; 5], 6), seed);
        (network.loss_rate, network.jitter) = (0.15, to_millis(400));
        for _ in 0..200 {
            let (index, running_time) =
                (network.random.random_range(0..5), network.random.random_range(0..1500));
            network.run_for(to_millis(running_time));
            network.start_nodes([index]);
        }
        network.loss_rate = 0.0;
        network.expect_checkpoints(5, to_seconds(60));
    }
}

#[test]
fn signer_with_an_empty_data_directory_catches_up_and_votes() {
    let mut network = Network::new(Signers::new(&[75; 4], 5), 1);
    network.expect_checkpoints(17, to_seconds(30));
    network.nodes[1].erase_data(&network.signers);
    network.start_nodes([1]);
    network.stop_nodes([2]);
    network.expect_checkpoints(3, to_seconds(6));
}

fn list_heights(network: &Network, index: usize, kind: VoteKind) -> Vec<u64> {
    let keys = network.signatures.keys().filter(|key| (key.0, key.1) == (index, kind));
    keys.map(|key| key.2).collect()
}

/// Incident 5.
#[test]
fn missing_or_rolled_back_guard_casts_only_sign_for_two_heights() {
    for is_missing in [true, false] {
        let mut network = Network::with_equal_seats(4, 1);
        network.expect_checkpoints(2, to_seconds(10));
        let old_record = network.nodes[1].guard.lock_disk().record.clone();
        network.expect_checkpoints(6, to_seconds(10));
        network.nodes[1].guard.lock_disk().record = old_record.filter(|_| !is_missing);
        network.signatures.retain(|key, _| key.0 != 1 || key.1 == VoteKind::Sign);
        network.start_nodes([1]);
        assert!(
            network
                .run_until(to_seconds(5), |network| network.get_state(1) == VoterState::SignOnly)
        );
        let certified_height = network.nodes[1].get_height();
        network.expect_checkpoints(5, to_seconds(15));
        for kind in [VoteKind::Prepare, VoteKind::Commit] {
            assert_eq!(
                list_heights(&network, 1, kind).into_iter().min(),
                Some(certified_height + 3)
            );
        }
        assert!(list_heights(&network, 1, VoteKind::Sign).contains(&(certified_height + 2)));
    }
}

#[test]
fn members_without_a_guard_do_not_count_for_each_other() {
    let mut network = Network::with_equal_seats(4, 1);
    network.expect_checkpoints(3, to_seconds(10));
    let record = network.nodes[1].guard.lock_disk().record.take();
    network.nodes[2].guard.lock_disk().record = None;
    network.start_nodes([1, 2]);
    network.run_for(to_seconds(60));
    let status = network.nodes[2].voter.get_status();
    assert_eq!(status.state, VoterState::Recovering);
    assert!(status.reason.unwrap().contains("answers from 2 of the 3 seats"));
    network.nodes[1].guard.lock_disk().record = record;
    network.start_nodes([1]);
    network.expect_checkpoints(5, to_seconds(15));
    assert_eq!(network.get_state(2), VoterState::Active);
}

#[test]
fn second_lost_guard_is_not_recovered_from_a_member_that_casts_only_sign() {
    let signers = Signers::new(&[1; 4], 100);
    let mut nodes = [0, 1].map(|index| create_recovering_node(&signers, index));
    for (index, sender) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3)] {
        nodes[index].deliver_message(signers.get_key(sender), create_answer(|_| {}));
    }
    assert_eq!(nodes[0].voter.get_status().state, VoterState::SignOnly);
    for output in nodes[0].deliver_message(signers.get_key(1), VoterMessage::Query { nonce: 0 }) {
        if let VoterOutput::Send { message: message @ VoterMessage::Answer(_), .. } = output {
            nodes[1].deliver_message(signers.get_key(0), message);
        }
    }
    let status = nodes[1].voter.get_status();
    assert_eq!(status.state, VoterState::Recovering);
    assert!(status.reason.unwrap().contains("members with 1 seats do not count"));
}

#[test]
fn sole_quorum_start_timeout_excludes_the_time_before_the_first_run() {
    let mut node = Node::new(&Signers::new(&[9, 1], 100), 0, create_eligible_chain(0));
    for (now_s, expected) in
        [(60, VoterState::Starting), (64, VoterState::Starting), (65, VoterState::Active)]
    {
        node.advance_to(to_seconds(now_s));
        assert_eq!(node.voter.get_status().state, expected, "now_s {now_s}");
    }
}

/// Incident 5: a standby with a copy of the guard.
#[test]
fn signer_that_sees_its_own_unrecorded_vote_stops_even_after_a_restart() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 2);
    let evidence =
        signers.create_evidence(&[0, 1, 2], Phase::Prepare, 0, &signers.create_checkpoint(0, 1));
    assert_eq!(
        list_signed(&node.deliver_message(signers.get_key(1), VoterMessage::Quorum(evidence))),
        []
    );
    node.restart_voter(&signers);
    node.advance_to(to_seconds(10));
    assert_eq!(node.voter.get_status().state, VoterState::Recovering);
}

pub fn create_answer(change: impl FnOnce(&mut Answer)) -> VoterMessage {
    let mut answer = Answer {
        nonce: 0,
        has_guard: true,
        last_signed_height: 0,
        certificate: None,
        vote: None,
        sign_vote: None,
        other_process_idle_ms: None,
    };
    change(&mut answer);
    VoterMessage::Answer(Box::new(answer))
}

#[test]
fn only_a_genuine_signature_in_an_answer_makes_a_guard_stale() {
    let signers = Signers::new(&[1; 4], 100);
    let checkpoint = signers.create_checkpoint(0, 1);
    let statement = Statement::for_checkpoint(Phase::Commit, 0, &checkpoint);
    for (author, expected) in [(0, VoterState::Recovering), (1, VoterState::Active)] {
        for answer in [
            create_answer(|answer| answer.vote = Some(signers.create_vote(author, statement))),
            create_answer(|answer| {
                answer.sign_vote = Some(signers.create_sign_vote(author, &checkpoint))
            }),
        ] {
            let mut node = Node::new_active(&signers, 0, 0);
            node.deliver_message(signers.get_key(1), answer);
            assert_eq!(node.voter.get_status().state, expected);
        }
    }
}

/// Returns a node at height 1 that has no guard.
pub fn create_recovering_node(signers: &Signers, index: usize) -> Node {
    let mut node = Node::new(signers, index, create_eligible_chain(0));
    node.guard.lock_disk().record = None;
    node.restart_voter(signers);
    node
}

#[test]
fn recovery_ignores_old_answers_and_waits_for_a_possible_handoff() {
    let mut network = Network::new(Signers::new(&[1; 4], 2), 1);
    network.expect_checkpoints(1, to_seconds(10));
    let (signers, certificate) = (&network.signers, &network.certificates[0]);
    let deliver_answers = |node: &mut Node, nonce, last_signed_height| {
        for sender in 1..4 {
            node.deliver_message(
                signers.get_key(sender),
                create_answer(|answer| {
                    *answer = Answer {
                        nonce,
                        last_signed_height,
                        certificate: Some(certificate.clone()),
                        ..answer.clone()
                    };
                }),
            );
        }
        node.voter.get_status().state
    };
    let mut node = create_recovering_node(signers, 0);
    assert_eq!(
        deliver_answers(&mut node, 0, 2),
        VoterState::Recovering,
        "certificate 1 is not verified"
    );
    node.add_certificate(signers, certificate);
    assert_eq!(deliver_answers(&mut node, 0, 2), VoterState::Recovering, "term 1 may have started");
    assert_eq!(deliver_answers(&mut node, 1, 1), VoterState::Recovering, "the nonce is wrong");
    assert_eq!(deliver_answers(&mut node, 0, 1), VoterState::SignOnly);
}

/// Makes the members below `sender_end` tell node 0 that another process with its key is running.
fn report_other_process(network: &mut Network, sender_end: usize) {
    network.rewrite = Some(Box::new(move |_, sender, recipient, mut message| {
        if let VoterMessage::Answer(answer) = &mut message {
            answer.other_process_idle_ms = (recipient == 0 && sender < sender_end).then_some(0);
        }
        Some(message)
    }));
}

/// Returns a network of four in which node 0 has just started without a guard.
fn create_network_with_missing_guard() -> Network {
    let mut network = Network::with_equal_seats(4, 1);
    network.expect_checkpoints(2, to_seconds(10));
    network.nodes[0].guard.lock_disk().record = None;
    network.start_nodes([0]);
    network
}

fn wait_for_state(network: &mut Network, timeout_s: u64, expected: VoterState) -> bool {
    network.run_until(to_seconds(timeout_s), |network| network.get_state(0) == expected)
}

#[test]
fn recovery_waits_while_another_process_runs_or_restarts() {
    let mut network = create_network_with_missing_guard();
    report_other_process(&mut network, 4);
    assert!(!wait_for_state(&mut network, 100, VoterState::SignOnly));
    let reason = network.nodes[0].voter.get_status().reason.unwrap();
    assert!(reason.contains("3 seats have heard another process"), "{reason}");
    network.rewrite = None;
    assert!(!wait_for_state(&mut network, 25, VoterState::SignOnly));
    assert!(wait_for_state(&mut network, 15, VoterState::Active));
}

#[test]
fn recovered_signer_stops_if_more_than_a_third_report_another_process_before_its_first_vote() {
    for (sender_end, expected) in [(2, VoterState::SignOnly), (3, VoterState::Recovering)] {
        let mut network = create_network_with_missing_guard();
        assert!(wait_for_state(&mut network, 5, VoterState::SignOnly));
        network.stop_nodes([3]);
        report_other_process(&mut network, sender_end);
        network.run_for(to_seconds(5));
        assert_eq!(network.get_state(0), expected);
    }
}
