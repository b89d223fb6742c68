//! Progress and safety of several voters under network faults and malicious members.

use std::collections::BTreeSet;

use pawl_certificate::{Amount, Checkpoint, Hash, PublicKey, Signature, StakeEntry};
use rand::RngExt;

use super::{
    fixtures::*,
    network::Network,
    toy_chain::{UNKNOWN_BRANCH, create_block},
};
use crate::*;

/// Lets `rewrite` change all that the nodes in `malicious` send, given the sender and the recipient.
fn corrupt_nodes(
    network: &mut Network,
    malicious: impl IntoIterator<Item = usize>,
    rewrite: impl Fn(&Signers, usize, usize, VoterMessage) -> Option<VoterMessage> + 'static,
) {
    let malicious = BTreeSet::from_iter(malicious);
    network.malicious = malicious.clone();
    network.rewrite = Some(Box::new(move |signers, sender, recipient, message| {
        if malicious.contains(&sender) {
            rewrite(signers, sender, recipient, message)
        } else {
            Some(message)
        }
    }));
}

/// Changes the checkpoint of a proposal or Sign, and signs the result.
fn change_checkpoint(
    signers: &Signers,
    sender: usize,
    message: &mut VoterMessage,
    change: impl Fn(&mut Checkpoint),
) {
    match message {
        VoterMessage::Proposal(proposal) if proposal.prepare_quorum.is_none() => {
            change(&mut proposal.checkpoint);
            let statement =
                Statement::for_checkpoint(Phase::Prepare, proposal.round, &proposal.checkpoint);
            proposal.signature = Some(signers.create_vote(sender, statement).signature);
        }
        VoterMessage::Sign { vote, commit_quorum } => {
            change(&mut vote.checkpoint);
            (**vote, *commit_quorum) = (signers.create_sign_vote(sender, &vote.checkpoint), None);
        }
        _ => {}
    }
}

/// Makes the first third of the members after node 0 malicious: they are silent as proposers,
/// send invalid shares, or equivocate.
pub fn corrupt_third(network: &mut Network) {
    let count = (network.nodes.len() - 1) / 3;
    corrupt_nodes(network, 1..=count, |signers, sender, recipient, mut message| {
        match (sender % 3, &mut message) {
            (0 | 1, VoterMessage::Proposal(_) | VoterMessage::Quorum(_)) => return None,
            (1, VoterMessage::Vote { vote, .. }) => {
                vote.signature = signers.keys[sender].sign_message(b"other")
            }
            (2, _) if recipient % 2 == 0 => {
                change_checkpoint(signers, sender, &mut message, |checkpoint| {
                    checkpoint.receipt_count += 1;
                })
            }
            _ => {}
        }
        Some(message)
    });
}

/// Each of `malicious` either withholds its proposals or sends half of the members another one.
pub fn corrupt_proposers(network: &mut Network, malicious: impl IntoIterator<Item = usize>) {
    corrupt_nodes(network, malicious, |signers, sender, recipient, mut message| {
        match message {
            VoterMessage::Proposal(_) if sender % 2 == 0 => return None,
            VoterMessage::Proposal(_) if recipient % 2 == 0 => {
                change_checkpoint(signers, sender, &mut message, |it| it.time_ms += 1);
            }
            _ => {}
        }
        Some(message)
    });
}

#[test]
fn committees_of_any_shape_certify_with_three_guard_syncs_per_height() {
    for seats in [&[300][..], &[150, 150], &[1, 1, 1, 1], &[210, 60, 30], &[5; 30], &[1, 1, 1, 0]] {
        let mut network = Network::new(Signers::new(seats, 1000), 1);
        network.expect_checkpoints(40, to_seconds(45));
        assert!(network.certificates.iter().all(|certificate| certificate.checkpoint.round == 0));
        for node in &network.nodes {
            assert!(node.guard.lock_disk().write_count <= 3 * 41, "seats {seats:?}");
            assert_eq!(node.voter.get_status().state, VoterState::Active);
        }
    }
}

#[test]
fn real_signatures_certify_across_a_handoff_despite_a_malicious_member() {
    let mut network = Network::new(Signers::with_bls(&[60; 5], 4), 1);
    corrupt_third(&mut network);
    network.expect_checkpoints(6, to_seconds(20));
    assert_eq!(network.accused, [1].into());
}

#[test]
fn loss_duplication_and_reordering_only_cost_time() {
    for seed in 0..20 {
        let mut network = Network::new(Signers::new(&[50, 40, 30, 60, 20, 70, 30], 7), seed);
        (network.loss_rate, network.duplication_rate, network.jitter) = (0.25, 0.2, to_millis(300));
        network.expect_checkpoints(20, to_seconds(300));
    }
}

#[test]
fn unreachable_proposers_cost_no_timeout() {
    let mut network = Network::with_equal_seats(30, 1);
    network.stop_nodes(1..=9);
    network.run_for(to_seconds(60));
    assert!(network.certificates.iter().any(|certificate| certificate.checkpoint.round > 0));
    assert!(network.get_wait(100) < to_millis(1400), "{:?}", network.get_wait(100));
}

#[test]
fn malicious_third_neither_stops_finality_nor_gets_an_honest_member_accused() {
    for seed in 0..3 {
        let mut network = Network::with_equal_seats(30, seed);
        network.jitter = to_millis(20);
        corrupt_third(&mut network);
        network.run_for(to_seconds(120));
        assert!(network.get_wait(99) < to_seconds(5), "{:?}", network.get_wait(99));
        assert!(network.accused.is_superset(&[1, 4, 7].into()));
    }
}

#[test]
fn collector_that_shows_each_quorum_to_one_member_strands_nobody() {
    for seed in 0..10 {
        let mut network = Network::with_equal_seats(4, seed);
        network.jitter = to_millis(50);
        corrupt_nodes(&mut network, [1], move |_, _, recipient, message| match &message {
            VoterMessage::Quorum(evidence) => {
                let is_shown_to_all =
                    evidence.quorum.statement.phase == Phase::Prepare && seed % 2 == 0;
                (is_shown_to_all || recipient == 2).then_some(message)
            }
            VoterMessage::Proposal(_) => Some(message),
            _ => None,
        });
        network.expect_checkpoints(40, to_seconds(60));
    }
}

#[test]
fn members_aggregate_for_themselves_if_no_collector_answers() {
    let mut network = Network::with_equal_seats(7, 1);
    network.rewrite = Some(Box::new(|_, _, _, message| {
        (!matches!(message, VoterMessage::Quorum(_))).then_some(message)
    }));
    network.expect_checkpoints(10, to_seconds(120));
}

/// Incident 17.
#[test]
fn unknown_invalid_or_early_proposal_is_never_prepared() {
    let changes: [fn(&mut Checkpoint); 10] = [
        |checkpoint| {
            checkpoint.pivot_hash = create_block(UNKNOWN_BRANCH, checkpoint.pivot_height).hash
        },
        |checkpoint| checkpoint.pivot_height += 1,
        |checkpoint| checkpoint.receipts_root = Hash::ZERO,
        |checkpoint| checkpoint.block_count += 1,
        |checkpoint| checkpoint.next_committee_hash = Hash::ZERO,
        |checkpoint| checkpoint.seed = checkpoint.parent_hash,
        |checkpoint| checkpoint.round += 1,
        |checkpoint| checkpoint.required_block = Some(create_block(0, 3999).hash),
        |checkpoint| checkpoint.required_block = Some(create_block(UNKNOWN_BRANCH, 1).hash),
        |checkpoint| {
            let genesis = Checkpoint::create_genesis(CHAIN_ID, checkpoint.committee_hash);
            checkpoint.vrf_proof = Signature([1; 96]);
            checkpoint.seed = genesis.compute_child_seed(&checkpoint.vrf_proof);
        },
    ];
    let signers = Signers::new(&[1; 4], 100);
    let proposer = signers.get_proposer(1, 0);
    let propose_checkpoint = |checkpoint: &Checkpoint| {
        let mut node = Node::new_active(&signers, (proposer + 1) % 4, 2);
        node.chain.eligible_times.resize(4000, to_seconds(100));
        let outputs = node.deliver_message(
            signers.get_key(proposer),
            signers.create_proposal(&[], 0, checkpoint, None),
        );
        (list_signed(&outputs), node)
    };
    let (kinds, node) = propose_checkpoint(&signers.create_checkpoint(0, 2));
    assert_eq!((kinds, node.chain.durable_count), (vec![VoteKind::Prepare], 1));
    for (index, change) in changes.into_iter().enumerate() {
        let mut checkpoint = signers.create_checkpoint(0, 2);
        change(&mut checkpoint);
        assert_eq!(propose_checkpoint(&checkpoint).0, [], "change {index}");

        let mut network = Network::with_equal_seats(4, 1);
        corrupt_nodes(&mut network, [1], move |signers, sender, _, mut message| {
            change_checkpoint(signers, sender, &mut message, change);
            Some(message)
        });
        network.expect_checkpoints(12, to_seconds(20));
    }
    let (kinds, mut node) = propose_checkpoint(&signers.create_checkpoint(0, 3));
    assert_eq!(kinds, []);
    assert_eq!(list_signed(&node.advance_to(to_millis(99_999))), []);
    assert_eq!(list_signed(&node.advance_to(to_seconds(100))), [VoteKind::Prepare]);
}

#[test]
fn vrf_proofs_start_300_heights_before_the_seed_height_and_end_with_the_score() {
    let mut network = Network::new(Signers::new(&[1; 4], 616), 1);
    network.expect_checkpoints(626, to_seconds(1400));
    let checkpoints = network.certificates.iter().map(|it| &it.checkpoint);
    let heights = checkpoints.filter(|it| it.vrf_proof != Signature::ZERO).map(|it| it.height);
    assert_eq!(Vec::from_iter(heights), Vec::from_iter((9..=40).chain(625..=626)));
}

#[test]
fn proposer_cannot_choose_the_vrf_proof() {
    // Height 1 needs a proof only in the shorter term.
    for term_length in [600, 602] {
        let signers = Signers::new(&[1; 4], term_length);
        let (proposer, valid) = (signers.get_proposer(1, 0), signers.create_checkpoint(0, 1));
        let genesis = Checkpoint::create_genesis(CHAIN_ID, valid.committee_hash);
        let input = Checkpoint::compute_vrf_input(&CHAIN_ID, 1);
        let proofs = signers.keys.iter().map(|key| key.sign_message(&input.0));
        let is_prepared = |&vrf_proof: &Signature| {
            let seed = genesis.compute_child_seed(&vrf_proof);
            let checkpoint = Checkpoint { vrf_proof, seed, ..valid.clone() };
            let proposal = signers.create_proposal(&[], 0, &checkpoint, None);
            let mut node = Node::new_active(&signers, (proposer + 1) % 4, 1);
            !list_signed(&node.deliver_message(signers.get_key(proposer), proposal)).is_empty()
        };
        let prepared_proofs = Vec::from_iter(proofs.chain([Signature::ZERO]).filter(is_prepared));
        assert_eq!(prepared_proofs, [valid.vrf_proof]);
    }
}

#[test]
fn reports_on_different_forks_certify_the_common_ancestor() {
    let mut network = Network::with_equal_seats(7, 1);
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.chain.eligible_times[..40].fill(to_seconds(1));
        (node.chain.fork_height, node.chain.branch) = (13, index as u8 % 2);
    }
    network.eligible_times[..40].fill(to_seconds(1));
    network.run_for(to_seconds(30));
    let pivots: Vec<_> =
        network.certificates.iter().map(|value| value.checkpoint.get_pivot()).collect();
    assert_eq!(pivots, [create_block(0, 13)]);
    network.nodes.iter_mut().for_each(|node| node.chain.branch = 1);
    network.expect_checkpoints(3, to_seconds(60));
}

#[test]
fn lagging_gossip_and_votes_cause_no_stall() {
    for (jitter, max_wait) in [(0, 8), (5, 30)] {
        let mut network = Network::with_equal_seats(30, 1);
        network.add_gossip_lag(to_seconds(5));
        network.jitter = to_seconds(jitter);
        network.run_for(to_seconds(600));
        assert!(network.get_wait(95) < to_seconds(max_wait), "{:?}", network.get_wait(95));
    }
}

/// Incidents 14 and 16.
#[test]
fn finality_resumes_within_five_seconds_of_any_pause() {
    for seed in 0..30 {
        let mut network = Network::with_equal_seats(10, seed);
        network.jitter = to_millis(30);
        let running_time = to_millis(network.random.random_range(3000..6000));
        network.run_for(running_time);
        match seed % 3 {
            0 => network.stop_nodes(6..10),
            1 => network.partitioned = (0..5).collect(),
            _ => network.loss_rate = 1.0,
        }
        network.run_for(to_seconds(1));
        let height = network.get_height();
        network.run_for(to_seconds([2, 7, 60, 900][seed as usize % 4]));
        assert_eq!(network.get_height(), height);
        (network.partitioned, network.loss_rate) = (BTreeSet::new(), 0.0);
        network.start_nodes(network.stopped.clone());
        network.expect_checkpoints(2, to_seconds(5));
    }
}

#[test]
fn backlog_is_certified_without_the_checkpoint_interval() {
    let mut network = Network::with_equal_seats(4, 1);
    network.delay = to_millis(1);
    network.nodes.iter_mut().for_each(|node| node.chain.max_block_count = Some(10));
    network.stop_nodes(0..2);
    network.run_for(to_seconds(300));
    network.start_nodes(0..2);
    network.expect_checkpoints(50, to_seconds(2));
}

#[test]
fn idle_voter_sets_no_timer_and_sends_nothing() {
    let mut network = Network::with_equal_seats(4, 1);
    network.nodes.iter_mut().for_each(|node| node.chain.eligible_times.truncate(5));
    network.run_for(to_seconds(20));
    assert_eq!(network.nodes[0].chain.final_height, 5);
    network.statistics = Default::default();
    network.run_for(to_seconds(600));
    assert_eq!((network.statistics.message_count, network.statistics.timer_count), (0, 0));
}

#[test]
fn requirement_opens_repeats_and_closes() {
    let mut network = Network::with_equal_seats(4, 1);
    network.nodes.iter_mut().for_each(|node| node.chain.censored_tip_height = Some(120));
    network.run_for(to_seconds(17));
    let last_calm_height = network.get_height();
    network.run_for(to_seconds(6));
    let defended_height = network.get_height();
    network.run_for(to_seconds(132));
    for certificate in &network.certificates {
        let checkpoint = &certificate.checkpoint;
        if !(last_calm_height + 1..defended_height).contains(&checkpoint.height) {
            let is_open = checkpoint.height >= defended_height && checkpoint.pivot_height < 120;
            assert_eq!(checkpoint.required_block, is_open.then(|| create_block(0, 120).hash));
        }
    }
    assert!(network.certificates.last().unwrap().checkpoint.pivot_height > 120);
}

#[test]
fn requirement_opens_on_a_repeated_pivot_if_no_block_becomes_eligible() {
    let mut network = Network::with_equal_seats(4, 1);
    network.nodes.iter_mut().for_each(|node| node.chain.eligible_times[5..].fill(to_seconds(1000)));
    network.nodes.iter_mut().for_each(|node| node.chain.censored_tip_height = Some(20));
    network.run_for(to_seconds(12));
    let height = network.get_height();
    network.stop_nodes([network.signers.get_proposer(height + 1, 0)]);
    network.run_for(to_seconds(60));
    assert_eq!(network.get_height(), height + 1);
    let checkpoint = &network.certificates[height as usize].checkpoint;
    assert_eq!((checkpoint.pivot_height, checkpoint.block_count), (5, 0));
    assert_eq!(checkpoint.required_block, Some(create_block(0, 20).hash));
}

#[test]
fn disagreement_on_the_requirement_costs_only_rounds() {
    let mut network = Network::with_equal_seats(4, 1);
    network.nodes[..2].iter_mut().for_each(|node| node.chain.censored_tip_height = Some(3000));
    network.run_for(to_seconds(40));
    network.expect_checkpoints(5, to_seconds(60));
    assert!(network.certificates.iter().all(|value| value.checkpoint.required_block.is_none()));
    assert!(network.certificates.iter().any(|value| value.checkpoint.round > 0));
}

#[test]
fn slow_member_is_credited_in_every_short_term_and_a_dead_one_is_not() {
    let mut network = Network::new(Signers::new(&[30; 10], 20), 1);
    network.delay = to_millis(5);
    network.node_delays[3] = to_seconds(3);
    network.node_delays[4] = to_millis(300);
    network.stop_nodes([5]);
    network.expect_checkpoints(200, to_seconds(400));
    assert_eq!(network.suspended, [network.signers.get_key(5)].into());
    let has_participation =
        |value: &&pawl_certificate::Certificate| value.checkpoint.participation.is_some();
    assert!(network.certificates.iter().filter(has_participation).count() <= 50);
}

#[test]
fn next_height_messages_are_kept_until_their_certificate_arrives() {
    let mut network = Network::with_equal_seats(4, 1);
    network.expect_checkpoints(2, to_seconds(10));
    let (signers, second) = (&network.signers, &network.certificates[1].checkpoint);
    let mut node = Node::new_active(signers, 0, 100);
    node.guard.lock_disk().write_count = 0;
    let message =
        VoterMessage::Quorum(signers.create_evidence(&[1, 2, 3], Phase::Prepare, 0, second));
    let outputs = node.deliver_message(signers.get_key(1), message);
    assert_eq!(outputs, [VoterOutput::MemberAhead { member: signers.get_key(1), height: 1 }]);
    let mut first = network.certificates[0].clone();
    let signatures =
        [1, 2, 3].map(|index| signers.create_sign_vote(index, &first.checkpoint).signature);
    (first.signers, first.signature) =
        ((1..4).collect(), signers.scheme.aggregate_signatures(&signatures).unwrap());
    node.add_certificate(signers, &first);
    assert!(list_signed(&node.advance_to(to_seconds(1))).contains(&VoteKind::Commit));
    assert_eq!(node.chain.durable_count, 1);
}

#[test]
fn keys_without_a_seat_do_not_displace_the_messages_of_an_incoming_member() {
    let mut signers = Signers::new(&[10, 10, 10, 10, 0], 4);
    let incoming_key = signers.get_key(4);
    signers.stake_table.entries.push(StakeEntry { public_key: incoming_key, amount: Amount(10) });
    let mut network = Network::new(signers, 1);
    network.stop_nodes([0]);
    network.expect_checkpoints(5, to_seconds(30));
    let (signers, certificates) = (&network.signers, &network.certificates);
    let mut node = Node::new_active(signers, 0, 100);
    for certificate in &certificates[..3] {
        node.add_certificate(signers, certificate);
    }
    let checkpoint = &certificates[4].checkpoint;
    let evidence = signers.create_evidence(&[1, 2, 3, 4], Phase::Prepare, 0, checkpoint);
    let message = VoterMessage::Quorum(evidence);
    for index in 0..5000_u32 {
        let mut key = PublicKey([0; 48]);
        key.0[..4].copy_from_slice(&index.to_be_bytes());
        node.deliver_message(key, message.clone());
    }

    let outputs = node.deliver_message(incoming_key, message);
    node.add_certificate(signers, &certificates[3]);
    assert!(list_signed(&node.advance_to(to_seconds(1))).contains(&VoteKind::Commit));
    assert_eq!(outputs, [VoterOutput::MemberAhead { member: incoming_key, height: 4 }]);
}

/// A requirement that only some members accept makes rounds fail until a block is eligible.
#[test]
fn rounds_that_fail_before_the_first_eligible_block_do_not_lengthen_the_timer() {
    let signers = Signers::new(&[1; 4], 1000);
    let index = (signers.get_proposer(1, 20) + 1) % 4;
    let others = Vec::from_iter((0..4).filter(|other| *other != index));
    let mut node = Node::new_active(&signers, index, 0);
    node.chain.eligible_times = vec![to_seconds(100)];
    others.iter().for_each(|&other| node.voter.set_reachable(signers.get_key(other), true));
    for round in 0..20 {
        let quorum = signers.create_quorum(&others, Statement::for_timeout(1, round));
        node.deliver_message(
            signers.get_key(others[0]),
            VoterMessage::TimeoutQuorum(quorum.into()),
        );
    }
    assert_eq!(node.voter.get_status().round, 20);
    let is_timeout = |output: &VoterOutput| {
        matches!(output, VoterOutput::Send { message: VoterMessage::Vote { vote, .. }, .. }
            if vote.statement.phase == Phase::Timeout)
    };
    assert!((100..110).any(|second| node.advance_to(to_seconds(second)).iter().any(is_timeout)));
}
