//! Incidents 6 and 7: on every path, 200 seats fail, 201 pass, and a member counts once.

use pawl_certificate::{Checkpoint, Signature};

use super::{
    fixtures::*,
    restart::{create_answer, create_recovering_node},
};
use crate::*;

const MEMBER_COUNT: usize = 300;

/// Runs `is_accepted` with the votes of 200 and of 201 other members, on a fresh voter that is no
/// proposer in rounds 0 to 2 and has no eligible block.
fn check_threshold(is_accepted: impl Fn(&Signers, &mut Node, &[usize], &Checkpoint) -> bool) {
    let signers = Signers::new(&[1; MEMBER_COUNT], 100);
    let index = signers.get_proposer(1, 3);
    let others: Vec<_> = (0..MEMBER_COUNT).filter(|&other| other != index).collect();
    for (count, expected) in [(200, false), (201, true)] {
        let mut node = Node::new_active(&signers, index, 0);
        let actual =
            is_accepted(&signers, &mut node, &others[..count], &signers.create_checkpoint(0, 1));
        assert_eq!(actual, expected, "{count} seats");
    }
}

/// Delivers each member's message twice.
fn deliver_twice(
    signers: &Signers,
    node: &mut Node,
    senders: &[usize],
    create_message: impl Fn(usize) -> VoterMessage,
) -> Vec<VoterOutput> {
    let senders = senders.iter().chain(senders);
    senders
        .flat_map(|&sender| node.deliver_message(signers.get_key(sender), create_message(sender)))
        .collect()
}

#[test]
fn aggregate_prepare_and_commit_quorums() {
    for (phase, kind) in [(Phase::Prepare, VoteKind::Commit), (Phase::Commit, VoteKind::Sign)] {
        check_threshold(|signers, node, senders, checkpoint| {
            let message =
                VoterMessage::Quorum(signers.create_evidence(senders, phase, 0, checkpoint));
            list_signed(&node.deliver_message(signers.get_key(senders[0]), message)) == [kind]
        });
    }
}

#[test]
fn quorums_that_votes_carry() {
    check_threshold(|signers, node, senders, checkpoint| {
        let vote = signers.create_vote(senders[0], Statement::for_timeout(1, 0));
        let prepared = Some(signers.create_evidence(senders, Phase::Prepare, 0, checkpoint));
        let outputs = node
            .deliver_message(signers.get_key(senders[0]), VoterMessage::Vote { vote, prepared });
        list_signed(&outputs) == [VoteKind::Commit]
    });
    check_threshold(|signers, node, senders, checkpoint| {
        let vote = Box::new(signers.create_sign_vote(senders[0], checkpoint));
        let commit_quorum =
            Some(Box::new(signers.create_evidence(senders, Phase::Commit, 0, checkpoint).quorum));
        let outputs = node.deliver_message(
            signers.get_key(senders[0]),
            VoterMessage::Sign { vote, commit_quorum },
        );
        list_signed(&outputs) == [VoteKind::Sign]
    });
}

#[test]
fn quorums_that_proposals_carry() {
    check_threshold(|signers, node, senders, _| {
        let message = signers.create_proposal(senders, 1, &signers.create_checkpoint(1, 1), None);
        node.deliver_message(signers.get_key(signers.get_proposer(1, 1)), message);
        node.voter.get_status().round == 1
    });
    check_threshold(|signers, node, senders, checkpoint| {
        let everyone = Vec::from_iter(0..MEMBER_COUNT);
        let timeouts = Box::new(signers.create_quorum(&everyone, Statement::for_timeout(1, 0)));
        node.deliver_message(signers.get_key(senders[0]), VoterMessage::TimeoutQuorum(timeouts));
        let message = signers.create_proposal(senders, 1, checkpoint, Some(0));
        list_signed(&node.deliver_message(signers.get_key(signers.get_proposer(1, 1)), message))
            == [VoteKind::Prepare]
    });
}

#[test]
fn single_prepare_and_commit_votes() {
    for (phase, kind) in [(Phase::Prepare, VoteKind::Commit), (Phase::Commit, VoteKind::Sign)] {
        check_threshold(|signers, node, senders, checkpoint| {
            // The voter lacks the block, so it adds no vote. The proposal is one Prepare vote.
            let proposer = signers.get_proposer(1, 0);
            node.deliver_message(
                signers.get_key(proposer),
                signers.create_proposal(&[], 0, checkpoint, None),
            );
            let mut senders = senders.to_vec();
            if !senders.contains(&proposer) {
                senders[0] = proposer;
            }
            let statement = Statement::for_checkpoint(phase, 0, checkpoint);
            let create_message = |sender| VoterMessage::Vote {
                vote: signers.create_vote(sender, statement),
                prepared: None,
            };
            list_signed(&deliver_twice(signers, node, &senders, create_message)) == [kind]
        });
    }
}

#[test]
fn sign_votes() {
    check_threshold(|signers, node, senders, checkpoint| {
        let outputs = deliver_twice(signers, node, senders, |sender| VoterMessage::Sign {
            vote: Box::new(signers.create_sign_vote(sender, checkpoint)),
            commit_quorum: None,
        });
        assert!(!outputs.iter().any(|output| matches!(output, VoterOutput::DoubleSigned(_))));
        outputs.iter().any(|output| matches!(output, VoterOutput::Certified(_)))
    });
}

#[test]
fn timeouts() {
    // For a later round, which the voter does not join.
    let statement = Statement::for_timeout(1, 1);
    check_threshold(|signers, node, senders, _| {
        deliver_twice(signers, node, senders, |sender| VoterMessage::Vote {
            vote: signers.create_vote(sender, statement),
            prepared: None,
        });
        node.voter.get_status().round == 2
    });
    check_threshold(|signers, node, senders, _| {
        let message =
            VoterMessage::TimeoutQuorum(Box::new(signers.create_quorum(senders, statement)));
        node.deliver_message(signers.get_key(senders[0]), message);
        node.voter.get_status().round == 2
    });
}

#[test]
fn reports() {
    check_threshold(|signers, node, senders, checkpoint| {
        let proposer = signers.get_proposer(1, 0);
        let senders: Vec<_> = senders
            .iter()
            .map(|&sender| if sender == proposer { node.index } else { sender })
            .collect();
        *node = Node::new_active(signers, proposer, 0);
        node.chain.eligible_times.push(to_seconds(100));
        let outputs = deliver_twice(signers, node, &senders, |_| VoterMessage::Report {
            height: 1,
            eligible: checkpoint.get_pivot(),
            is_skipped: false,
        });
        // Reports are forecasts, so the proposer's own vote waits for its own timer.
        assert_eq!(list_signed(&outputs), []);
        assert_eq!(list_signed(&node.advance_to(to_millis(99_999))), []);
        let is_proposal = |output: &_| {
            matches!(output, VoterOutput::Send { message: VoterMessage::Proposal(_), .. })
        };
        outputs.iter().any(is_proposal)
            && list_signed(&node.advance_to(to_seconds(100)))
                == [VoteKind::Propose, VoteKind::Prepare]
    });
}

#[test]
fn recovery_answers_exclude_the_signer_itself() {
    check_threshold(|signers, node, senders, _| {
        *node = create_recovering_node(signers, node.index);
        deliver_twice(signers, node, &[senders, &[node.index]].concat(), |_| create_answer(|_| ()));
        node.voter.get_status().state == VoterState::SignOnly
    });
}

#[test]
fn start_answers_include_the_signer_itself() {
    check_threshold(|signers, node, senders, _| {
        *node = Node::new(signers, node.index, create_eligible_chain(0));
        deliver_twice(signers, node, &senders[1..], |_| create_answer(|_| ()));
        node.voter.get_status().state == VoterState::Active
    });
}

#[test]
fn invalid_shares_are_isolated_and_carry_no_weight() {
    check_threshold(|signers, node, senders, checkpoint| {
        let is_faulty = |index: &usize| *index != node.index && !senders.contains(index);
        let faulty_members: Vec<_> = (0..MEMBER_COUNT).filter(is_faulty).collect();
        let outputs =
            deliver_twice(signers, node, &[&faulty_members, senders].concat(), |sender| {
                let mut vote = Box::new(signers.create_sign_vote(sender, checkpoint));
                if faulty_members.contains(&sender) {
                    vote.signature =
                        [Signature::ZERO, signers.keys[sender].sign_message(b"other")][sender % 2];
                }
                VoterMessage::Sign { vote, commit_quorum: None }
            });
        let accused = outputs.iter().filter_map(|output| match output {
            VoterOutput::Misbehavior { member, .. } => Some(*member),
            _ => None,
        });
        assert!(accused.eq(faulty_members.iter().map(|&index| signers.get_key(index))));
        outputs.iter().any(|output| matches!(output, VoterOutput::Certified(_)))
    });
}

#[test]
fn two_sign_votes_for_one_height_are_evidence() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    let mut deliver_sign = |pivot_height| {
        let vote =
            Box::new(signers.create_sign_vote(1, &signers.create_checkpoint(0, pivot_height)));
        node.deliver_message(signers.get_key(1), VoterMessage::Sign { vote, commit_quorum: None })
    };
    assert_eq!(deliver_sign(1), []);
    let outputs = deliver_sign(2);
    let VoterOutput::DoubleSigned(evidence) = &outputs[0] else { panic!("{outputs:?}") };
    assert_eq!(evidence.public_key, signers.get_key(1));
    assert_eq!(evidence.verify(&*signers.scheme, &CHAIN_ID), Ok(()));
}

#[test]
fn invalid_sign_votes_hide_no_evidence_and_cause_a_bounded_amount() {
    let signers = Signers::new(&[1; 4], 100);
    let create_vote = |pivot| signers.create_sign_vote(1, &signers.create_checkpoint(0, pivot));
    let create_invalid = |pivot| SignVote { signature: Signature::ZERO, ..create_vote(pivot) };
    for first_votes in [
        vec![create_invalid(1), create_vote(1)],
        vec![create_invalid(3), create_vote(1)],
        vec![create_invalid(3), create_vote(1), create_invalid(4)],
    ] {
        let mut node = Node::new_active(&signers, 0, 0);
        let votes = first_votes.into_iter().chain([create_vote(2)]);
        let outputs = votes.chain((5..50).map(create_invalid)).flat_map(|vote| {
            let message = VoterMessage::Sign { vote: Box::new(vote), commit_quorum: None };
            node.deliver_message(signers.get_key(1), message)
        });
        let results = Vec::from_iter(outputs.filter_map(|output| match output {
            VoterOutput::DoubleSigned(evidence) => {
                Some(evidence.verify(&*signers.scheme, &CHAIN_ID).is_ok())
            }
            _ => None,
        }));
        assert!(results.contains(&true) && results.len() <= 6, "{results:?}");
    }
}

#[test]
fn second_checkpoint_excludes_a_member_whose_sign_votes_are_at_the_limit() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    let mut is_excluded_by = |pivot, signature_byte| {
        let checkpoint = signers.create_checkpoint(0, pivot);
        let vote = Box::new(SignVote { checkpoint, signature: Signature([signature_byte; 96]) });
        let message = VoterMessage::Sign { vote, commit_quorum: None };
        let outputs = node.deliver_message(signers.get_key(1), message);
        outputs.iter().any(|output| matches!(output, VoterOutput::Misbehavior { .. }))
    };
    assert!(!(0..10).any(|signature_byte| is_excluded_by(1, signature_byte)));
    // Otherwise each further checkpoint would take an entry in `VoteCollector::signs`.
    assert!(is_excluded_by(2, 0));
}

#[test]
fn false_hints_of_a_third_suppress_no_hint_of_another_member() {
    let signers = Signers::new(&[1; 30], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    let eligible = signers.create_checkpoint(0, 1).get_pivot();
    let mut count_hints = |sender, height| {
        let message = VoterMessage::Report { height, eligible, is_skipped: false };
        let outputs = node.deliver_message(signers.get_key(sender), message);
        outputs.iter().filter(|output| matches!(output, VoterOutput::MemberAhead { .. })).count()
    };
    for sender in 1..10 {
        count_hints(sender, [0, u64::MAX][sender % 2]);
    }
    assert_eq!([count_hints(10, 5), count_hints(10, 6)], [1, 0]);
}

#[test]
fn exclusion_expires_within_one_height() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    let create_timeouts = |members: &[usize]| {
        let quorum = signers.create_quorum(members, Statement::for_timeout(1, 0));
        VoterMessage::TimeoutQuorum(Box::new(quorum))
    };
    node.advance_to(to_seconds(10));
    let outputs = node.deliver_message(signers.get_key(1), create_timeouts(&[1]));
    assert!(matches!(outputs[..], [VoterOutput::Misbehavior { .. }]), "{outputs:?}");
    for (seconds, expected_round) in [(9, 0), (10, 1)] {
        node.advance_to(members::EXCLUSION_DURATION + to_seconds(seconds));
        node.deliver_message(signers.get_key(1), create_timeouts(&[1, 2, 3]));
        assert_eq!(node.voter.get_status().round, expected_round);
    }
}

#[test]
fn oversized_sign_votes_do_not_displace_evidence() {
    let signers = Signers::new(&[1; 4], 100);
    let mut node = Node::new_active(&signers, 0, 0);
    let (public_key, mut evidence_heights) = (signers.get_key(1), Vec::new());
    for (pivot_height, update_count) in (1..).zip([50, 50, 50, 50, 16, 16]) {
        let kind = pawl_certificate::StakeUpdateKind::Resume;
        let mut checkpoint = signers.create_checkpoint(0, pivot_height);
        checkpoint.version = 3;
        checkpoint.stake_updates =
            vec![pawl_certificate::StakeUpdate { public_key, kind }; update_count];
        let vote = Box::new(signers.create_sign_vote(1, &checkpoint));
        for output in
            node.deliver_message(public_key, VoterMessage::Sign { vote, commit_quorum: None })
        {
            if let VoterOutput::DoubleSigned(evidence) = output {
                evidence_heights.push((evidence.first.pivot_height, evidence.second.pivot_height));
            }
        }
    }
    assert_eq!(evidence_heights, [(5, 6)]);
}

#[test]
fn oversized_vote_for_a_later_height_is_not_kept() {
    let signers = Signers::new(&[1; 4], 100);
    let (mut node, public_key) = (Node::new_active(&signers, 0, 0), signers.get_key(1));
    for (update_count, is_kept) in [(1000, false), (16, true)] {
        let kind = pawl_certificate::StakeUpdateKind::Resume;
        let mut checkpoint = signers.create_checkpoint(0, 1);
        (checkpoint.version, checkpoint.height) = (3, 5);
        checkpoint.stake_updates =
            vec![pawl_certificate::StakeUpdate { public_key, kind }; update_count];
        let vote = Box::new(signers.create_sign_vote(1, &checkpoint));
        node.deliver_message(public_key, VoterMessage::Sign { vote, commit_quorum: None });
        assert_eq!(node.voter.future != Default::default(), is_kept);
    }
}
