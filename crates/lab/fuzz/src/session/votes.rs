//! The members' checkpoints, votes, quorums and certificates.

use pawl_adversary::FakeScheme;
use pawl_agreement::{
    Answer, Evidence, Phase, Proposal, ProposerSchedule, Quorum, SignVote, Statement, Vote,
    VoterMessage,
};
use pawl_certificate::{
    Certificate, Checkpoint, Hash, Participation, Signature, SignatureScheme, SignerSet,
};
use pawl_finality::{BlockState, WorkChain};
use pawl_signer::SecretKey;

use super::{Choices, KEY_COUNT, Session, get_key, remember_value};

impl Session {
    pub(super) fn observe_voter_message(&mut self, message: &VoterMessage) {
        match message {
            VoterMessage::Proposal(proposal) => {
                self.round = proposal.round;
                remember_value(&mut self.recent_checkpoints, proposal.checkpoint.clone());
            }
            VoterMessage::Vote { vote, .. } => self.round = vote.statement.round,
            VoterMessage::Sign { vote, .. } => {
                self.signed_checkpoint = Some(vote.checkpoint.clone())
            }
            VoterMessage::Ping { sent_at_ns } => self.ping_time_ns = *sent_at_ns,
            VoterMessage::Query { nonce } => self.query_nonce = *nonce,
            _ => {}
        }
    }

    pub(super) fn sign_hash(
        &self,
        key_index: usize,
        hash: &Hash,
        choices: &mut Choices<'_>,
    ) -> Signature {
        let is_forged = choices.is_rare() && choices.is_likely();
        get_key(key_index + usize::from(is_forged)).sign_message(&hash.0)
    }

    /// Aggregates the peers' signatures, and if permitted the engine's, up to a quorum.
    fn sign_aggregate(&self, hash: &Hash, choices: &mut Choices<'_>) -> (SignerSet, Signature) {
        let committee = &self.engine.get_election().get_context().committee;
        let (mut signers, mut signatures) = (SignerSet::default(), Vec::new());
        for key in (usize::from(!self.may_forge)..=KEY_COUNT).rev().map(get_key) {
            if committee.count_seats(&signers).unwrap() < committee.get_quorum()
                && let Some(member) = committee.find_member(&key.get_public_key())
            {
                signers.insert(member);
                signatures.push(key.sign_message(&hash.0));
            }
        }
        if choices.is_rare() {
            signers.insert(choices.vary_u64(0) as u16 % 1024);
        }
        (signers, FakeScheme.aggregate_signatures(&signatures).unwrap_or(Signature::ZERO))
    }

    fn create_quorum(&self, statement: Statement, choices: &mut Choices<'_>) -> Quorum {
        let hash = statement.compute_signing_hash(&self.chain_id);
        let (signers, signature) = self.sign_aggregate(&hash, choices);
        Quorum { statement, signers, signature }
    }

    pub(super) fn certify_checkpoint(
        &self,
        checkpoint: Checkpoint,
        choices: &mut Choices<'_>,
    ) -> Certificate {
        let checkpoint_hash = checkpoint.compute_hash();
        let (signers, signature) = self.sign_aggregate(&checkpoint_hash, choices);
        Certificate { checkpoint, checkpoint_hash, signers, signature }
    }

    pub(super) fn create_certificate(&mut self, choices: &mut Choices<'_>) -> Certificate {
        let checkpoint = self.choose_certifiable_checkpoint(choices);
        self.certify_checkpoint(checkpoint, choices)
    }

    /// Returns a checkpoint whose certificate does not halt the engine, unless `may_forge` is set.
    pub(super) fn choose_certifiable_checkpoint(
        &mut self,
        choices: &mut Choices<'_>,
    ) -> Checkpoint {
        match self.may_forge && choices.is_rare() {
            true => self.choose_checkpoint(0, choices),
            false => self.create_valid_checkpoint(0, choices),
        }
    }

    /// Returns the index of the key that proposes in `round` of the engine's height.
    fn find_proposer(&self, round: u32) -> usize {
        let context = self.engine.get_election().get_context();
        let member = ProposerSchedule::new(&context.committee)
            .get_proposer(context.parent.height + 1, round);
        let public_key = context.committee.get_member(member).unwrap().public_key;
        (0..=KEY_COUNT).find(|index| get_key(*index).get_public_key() == public_key).unwrap()
    }

    /// Returns what the proposer of `round` may propose, if the engine has a live block.
    fn create_valid_checkpoint(&mut self, round: u32, choices: &mut Choices<'_>) -> Checkpoint {
        let context = self.engine.get_election().get_context().clone();
        let (parent, height) = (&context.parent, context.parent.height + 1);
        let vrf_input = Checkpoint::compute_vrf_input(&self.chain_id, height);
        let vrf_proof = get_key(self.find_proposer(round)).sign_message(&vrf_input.0);
        let other_block = self.choose_block(choices);
        let chain = self.engine.get_backend_mut();
        let eligible = chain.get_newest_eligible().unwrap().filter(|_| !choices.is_rare());
        let block = eligible.unwrap_or(other_block).hash;
        let is_live = matches!(chain.get_block_state(&block).unwrap(), BlockState::Live { .. });
        let pivot = is_live.then(|| chain.limit_checkpoint(&block).unwrap()).flatten();
        let pivot = pivot.unwrap_or(parent.get_pivot());
        let execution = chain.execute(&pivot.hash).unwrap();
        let is_open = |hash: &Hash| {
            chain.get_block_state(hash).unwrap() == BlockState::Missing
                || !chain.is_covered_by(hash, &pivot.hash).unwrap()
        };
        let required_block = parent.required_block.filter(is_open);
        Checkpoint {
            required_block,
            ..context.create_checkpoint(pivot, execution, round, vrf_proof)
        }
    }

    /// Returns an earlier checkpoint, or a new one with at most one field changed.
    pub(super) fn choose_checkpoint(
        &mut self,
        round: u32,
        choices: &mut Choices<'_>,
    ) -> Checkpoint {
        let height = self.engine.get_election().get_context().parent.height + 1;
        let recent = choices.choose_recent(&self.recent_checkpoints);
        if let Some(recent) = recent.filter(|recent| recent.height == height || choices.is_rare())
            && choices.is_likely()
        {
            return recent;
        }
        let mut checkpoint = self.create_valid_checkpoint(round, choices);
        match choices.choose_index(24) {
            14 => checkpoint.height = choices.vary_u64(height + 1),
            15 => checkpoint.pivot_height = choices.vary_u64(u64::MAX),
            16 => checkpoint.block_count = choices.vary_u32(u32::MAX),
            17 => checkpoint.parent_hash = Hash::ZERO,
            18 => checkpoint.committee_hash = Hash::ZERO,
            19 => checkpoint.next_committee_hash = Hash::ZERO,
            20 | 21 => checkpoint.required_block = Some(self.choose_block(choices).hash),
            22 => {
                let pivot = self.vary_block(choices);
                (checkpoint.pivot_hash, checkpoint.pivot_height) = (pivot.hash, pivot.height);
            }
            23 => {
                let (height, hash) = self.get_first_checkpoint();
                let (signers, signature) = self.sign_aggregate(&hash, choices);
                let height = choices.vary_u64(height);
                checkpoint.participation = Some(Participation { height, signers, signature });
            }
            _ => {}
        }
        remember_value(&mut self.recent_checkpoints, checkpoint.clone());
        checkpoint
    }

    /// Returns the height and hash of the checkpoint that participation signatures cover.
    fn get_first_checkpoint(&self) -> (u64, Hash) {
        let height = self.engine.get_election().get_context().committee.get_record().first_height;
        let certificate = self.engine.get_certificates().get_certificate(height).unwrap();
        (height, certificate.map_or(Hash::ZERO, |certificate| certificate.checkpoint_hash))
    }

    /// Makes the same choices for each member, so that their votes can form a quorum.
    pub(super) fn send_from_all_members(&mut self, choices: &mut Choices<'_>) {
        let (first_choices, checkpoints) = (choices.clone(), self.recent_checkpoints.clone());
        let messages = Vec::from_iter((1..KEY_COUNT).map(|peer| {
            (*choices, self.recent_checkpoints) = (first_choices.clone(), checkpoints.clone());
            (peer, self.create_voter_message(peer, choices))
        }));
        messages.into_iter().for_each(|(peer, message)| self.send_voter_message(peer, message));
    }

    pub(super) fn create_voter_message(
        &mut self,
        peer: usize,
        choices: &mut Choices<'_>,
    ) -> VoterMessage {
        let round = choices.vary_u32(self.round);
        let kind = choices.choose_index(16);
        // A second Sign in one height excludes its sender, and one by each member is a certificate.
        let checkpoint = match kind {
            11 | 12 | 15 if !choices.is_rare() => match self.signed_checkpoint.clone() {
                Some(checkpoint) => checkpoint,
                None => self.choose_certifiable_checkpoint(choices),
            },
            _ => self.choose_checkpoint(round, choices),
        };
        let height = choices.vary_u64(checkpoint.height);
        let create_statement = |phase, round| match phase {
            Phase::Timeout => Statement::for_timeout(height, round),
            _ => Statement { height, ..Statement::for_checkpoint(phase, round, &checkpoint) },
        };
        let create_evidence = |phase, choices: &mut Choices<'_>| {
            let quorum =
                self.create_quorum(create_statement(phase, choices.vary_u32(round)), choices);
            Box::new(Evidence { checkpoint: checkpoint.clone(), quorum })
        };
        let create_vote = |key_index, phase, choices: &mut Choices<'_>| {
            let statement = create_statement(phase, round);
            let hash = statement.compute_signing_hash(&self.chain_id);
            Vote { statement, signature: self.sign_hash(key_index, &hash, choices) }
        };
        let create_sign_vote = |key_index, choices: &mut Choices<'_>| SignVote {
            signature: self.sign_hash(key_index, &checkpoint.compute_hash(), choices),
            checkpoint: checkpoint.clone(),
        };
        let answered_key = usize::from(!self.may_forge);
        let phase = choices.choose_item(&[Phase::Prepare, Phase::Commit, Phase::Timeout]);
        match kind {
            kind @ 0..2 => VoterMessage::Report {
                height,
                eligible: self.vary_block(choices),
                is_skipped: kind == 1,
            },
            2..5 => {
                let create_previous_quorum = |phase, choices: &mut Choices<'_>| {
                    let round = choices.vary_u32(round.wrapping_sub(1));
                    self.create_quorum(create_statement(phase, round), choices)
                };
                VoterMessage::Proposal(Box::new(Proposal {
                    round,
                    signature: (!choices.is_rare())
                        .then(|| create_vote(peer, Phase::Prepare, choices).signature),
                    timeout_quorum: (round > 0)
                        .then(|| create_previous_quorum(Phase::Timeout, choices)),
                    prepare_quorum: choices
                        .is_rare()
                        .then(|| create_previous_quorum(phase, choices)),
                    checkpoint: checkpoint.clone(),
                }))
            }
            5..9 => VoterMessage::Vote {
                vote: create_vote(peer, phase, choices),
                prepared: choices.is_rare().then(|| create_evidence(Phase::Prepare, choices)),
            },
            9 => VoterMessage::Quorum(create_evidence(phase, choices)),
            10 => VoterMessage::TimeoutQuorum(Box::new(
                create_evidence(Phase::Timeout, choices).quorum,
            )),
            11 | 12 if !self.is_chain_frozen => VoterMessage::Sign {
                vote: Box::new(create_sign_vote(peer, choices)),
                commit_quorum: choices
                    .is_rare()
                    .then(|| Box::new(create_evidence(phase, choices).quorum)),
            },
            13 => {
                let (height, hash) = self.get_first_checkpoint();
                let signature = self.sign_hash(peer, &hash, choices);
                VoterMessage::Participation { height: choices.vary_u64(height), signature }
            }
            14 => {
                let sent_at_ns = choices.vary_u64(self.ping_time_ns);
                match choices.choose_index(6) {
                    0 => VoterMessage::Pong { sent_at_ns },
                    1 => VoterMessage::Ping { sent_at_ns },
                    2 => VoterMessage::PivotTimeQuery(pawl_agreement::PivotTimeQuery {
                        tip: self.vary_block(choices),
                        base_height: choices.vary_u64(0),
                    }),
                    3 => VoterMessage::Query { nonce: choices.vary_u64(0) },
                    5 => VoterMessage::ForkReport {
                        block_hashes: vec![self.vary_block(choices).hash],
                    },
                    _ => VoterMessage::Selection {
                        height,
                        block_hash: self.vary_block(choices).hash,
                    },
                }
            }
            _ => VoterMessage::Answer(Box::new(Answer {
                nonce: choices.vary_u64(self.query_nonce),
                has_guard: !choices.is_rare(),
                last_signed_height: choices.vary_u64(0),
                certificate: (choices.is_rare() && !self.is_chain_frozen)
                    .then(|| self.certify_checkpoint(checkpoint.clone(), choices)),
                vote: choices.is_rare().then(|| create_vote(answered_key, phase, choices)),
                sign_vote: choices.is_rare().then(|| create_sign_vote(answered_key, choices)),
                other_process_idle_ms: choices.is_rare().then(|| choices.vary_u64(0)),
            })),
        }
    }
}
