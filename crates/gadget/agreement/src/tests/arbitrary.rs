//! Incident 13: well-formed but arbitrary messages from a valid member.

use pawl_certificate::{Certificate, Checkpoint, Hash, Participation, Signature};
use proptest::prelude::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    fixtures::*,
    network::Network,
    toy_chain::{UNKNOWN_BRANCH, create_block},
};
use crate::*;

const MALICIOUS_INDEX: usize = 1;

/// Draws values near the network's current ones, and extremes. Most signatures are valid.
struct Generator<'a> {
    network: &'a Network,
    random: &'a mut ChaCha8Rng,
}

impl Generator<'_> {
    fn draw_near(&mut self, value: u64) -> u64 {
        *[value, value, value, value, value + 1, value.saturating_sub(1), value + 40, 0, u64::MAX]
            .choose(self.random)
            .unwrap()
    }

    fn draw_height(&mut self) -> u64 {
        self.draw_near(self.network.get_height() + 1)
    }

    fn draw_round(&mut self) -> u32 {
        self.draw_near(self.network.nodes[0].voter.get_status().round.into()) as u32
    }

    fn draw_option<T>(&mut self, probability: f64, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.random.random_bool(probability).then(|| draw(self))
    }

    fn draw_signature(&mut self, message: &Hash) -> Signature {
        let signature = self.network.signers.keys[MALICIOUS_INDEX].sign_message(&message.0);
        if self.random.random_bool(0.95) { signature } else { Signature::ZERO }
    }

    fn draw_block_hash(&mut self) -> Hash {
        let height = self.draw_near(self.network.nodes[0].chain.final_height + 1);
        create_block(*[0, 0, 0, 1, UNKNOWN_BRANCH].choose(self.random).unwrap(), height).hash
    }

    fn draw_checkpoint(&mut self) -> Checkpoint {
        let context = self.network.nodes[0].election.get_context();
        let vrf_proof = self
            .draw_signature(&Checkpoint::compute_vrf_input(&CHAIN_ID, context.parent.height + 1));
        let is_zero = !context.needs_vrf_proof() && self.random.random_bool(0.9);
        let vrf_proof = if is_zero { Signature::ZERO } else { vrf_proof };
        let pivot_hash = self.draw_block_hash();
        Checkpoint {
            height: self.draw_height(),
            parent_hash: context.parent_hash,
            pivot_hash,
            pivot_height: self.draw_near(context.parent.pivot_height + 1),
            block_count: 1,
            receipt_count: 1,
            receipts_root: pawl_certificate::hash_value("toy", &pivot_hash),
            committee_hash: context.committee.get_hash(),
            next_committee_hash: context.create_next_committee(context.get_version(), 0).get_hash(),
            version: context.get_version(),
            round: self.draw_round(),
            vrf_proof,
            seed: context.parent.compute_child_seed(&vrf_proof),
            participation: self.draw_option(0.2, |generator| {
                let Quorum { signers, signature, .. } = generator.draw_quorum(Hash::ZERO);
                Participation { height: generator.draw_near(1), signers, signature }
            }),
            required_block: self.draw_option(0.3, Self::draw_block_hash),
            ..context.parent.clone()
        }
    }

    fn draw_vote(&mut self, checkpoint_hash: Hash) -> Vote {
        let phase = *[Phase::Prepare, Phase::Commit, Phase::Timeout].choose(self.random).unwrap();
        let checkpoint_hash = if phase == Phase::Timeout { Hash::ZERO } else { checkpoint_hash };
        let statement = Statement {
            phase,
            height: self.draw_height(),
            round: self.draw_round(),
            checkpoint_hash,
        };
        Vote {
            statement,
            signature: self.draw_signature(&statement.compute_signing_hash(&CHAIN_ID)),
        }
    }

    fn draw_quorum(&mut self, checkpoint_hash: Hash) -> Quorum {
        let Vote { statement, signature } = self.draw_vote(checkpoint_hash);
        let signer_count = *[0, 2, 4, 1024].choose(self.random).unwrap();
        Quorum { statement, signers: (0..signer_count).collect(), signature }
    }

    fn draw_message(&mut self) -> VoterMessage {
        let checkpoint = self.draw_checkpoint();
        let hash = checkpoint.compute_hash();
        let (vote, quorum) = (self.draw_vote(hash), self.draw_quorum(hash));
        let evidence =
            Box::new(Evidence { checkpoint: checkpoint.clone(), quorum: quorum.clone() });
        let sign_vote =
            SignVote { checkpoint: checkpoint.clone(), signature: self.draw_signature(&hash) };
        match self.random.random_range(0..13) {
            0 => VoterMessage::Report {
                is_skipped: self.random.random_bool(0.2),
                height: self.draw_height(),
                eligible: checkpoint.get_pivot(),
            },
            1 | 2 => VoterMessage::Vote { vote, prepared: self.draw_option(0.2, |_| evidence) },
            3 => VoterMessage::Quorum(evidence),
            4 => VoterMessage::TimeoutQuorum(Box::new(quorum)),
            5 => VoterMessage::Sign {
                vote: Box::new(sign_vote),
                commit_quorum: self.draw_option(0.2, |_| Box::new(quorum)),
            },
            6 => {
                VoterMessage::Participation { height: self.draw_near(1), signature: vote.signature }
            }
            7 => VoterMessage::Query { nonce: self.draw_near(0) },
            8 => VoterMessage::Answer(Box::new(Answer {
                nonce: 0,
                has_guard: self.random.random(),
                last_signed_height: self.draw_height(),
                certificate: Some(Certificate {
                    checkpoint,
                    checkpoint_hash: hash,
                    signers: quorum.signers,
                    signature: quorum.signature,
                }),
                vote: self.draw_option(0.5, |_| vote),
                sign_vote: self.draw_option(0.5, |_| sign_vote),
                other_process_idle_ms: self.draw_option(0.5, |source| source.draw_near(0)),
            })),
            9 => VoterMessage::Selection {
                height: self.draw_height(),
                block_hash: checkpoint.pivot_hash,
            },
            _ => {
                let statement =
                    Statement::for_checkpoint(Phase::Prepare, checkpoint.round, &checkpoint);
                VoterMessage::Proposal(Box::new(Proposal {
                    round: checkpoint.round,
                    checkpoint,
                    signature: Some(
                        self.draw_signature(&statement.compute_signing_hash(&CHAIN_ID)),
                    ),
                    timeout_quorum: self.draw_option(0.1, |_| quorum.clone()),
                    prepare_quorum: self.draw_option(0.1, |_| quorum),
                }))
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128,
        failure_persistence: None,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    /// The network checks safety, and that no honest member is accused.
    #[test]
    fn arbitrary_messages_cause_no_panic_and_no_stall(seed: u64) {
        let mut network = Network::new(Signers::new(&[1; 4], 100), seed);
        network.malicious = [MALICIOUS_INDEX].into();
        network.rewrite = Some(Box::new(|_, sender, _, message| (sender != MALICIOUS_INDEX).then_some(message)));
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        while network.now < to_seconds(8) {
            let message = Generator { network: &network, random: &mut random }.draw_message();
            let recipient = *[0, 2, 3].choose(&mut random).unwrap();
            // An excluded member is ignored, which would hide most handlers from the later messages.
            let voter = &mut network.nodes[recipient].voter;
            voter.source.members.expire_exclusions(std::time::Duration::MAX);
            voter.vote_log = Default::default();
            network.inject_message(MALICIOUS_INDEX, recipient, message);
            network.run_for(to_millis(10));
        }
        network.expect_checkpoints(3, to_seconds(20));
        for index in [0, 2, 3] {
            prop_assert_eq!(network.get_state(index), VoterState::Active);
        }
    }
}

/// Round `u32::MAX` has no successor, so its proposer sent its timeout to itself forever.
#[test]
fn quorum_of_timeouts_cannot_start_the_last_round() {
    let signers = Signers::new(&[1; 4], 100);
    let index = signers.get_proposer(1, u32::MAX);
    let others = Vec::from_iter((0..4).filter(|&other| other != index));
    let mut node = Node::new_active(&signers, index, 0);
    let quorum = signers.create_quorum(&others, Statement::for_timeout(1, u32::MAX - 1));
    let message = VoterMessage::TimeoutQuorum(Box::new(quorum));
    let outputs = node.deliver_message(signers.get_key(others[0]), message);
    assert!(outputs.iter().any(|output| matches!(output, VoterOutput::Misbehavior { .. })));
    assert_eq!(node.voter.get_status().round, 0);
}

#[test]
fn proposal_that_finalizes_nothing_and_opens_no_requirement_is_never_prepared() {
    let signers = Signers::new(&[1; 4], 100);
    let proposer = signers.get_proposer(1, 0);
    for (pivot_height, expected) in [(0, &[][..]), (1, &[VoteKind::Prepare])] {
        let mut node = Node::new_active(&signers, (proposer + 1) % 4, 2);
        let proposal =
            signers.create_proposal(&[], 0, &signers.create_checkpoint(0, pivot_height), None);
        assert_eq!(
            list_signed(&node.deliver_message(signers.get_key(proposer), proposal)),
            expected
        );
    }
}
