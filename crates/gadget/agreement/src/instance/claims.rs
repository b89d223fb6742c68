//! Quorums and proposals that await verification. Rule A5.
//!
//! One is verified at a time, the most advanced first. A valid quorum makes its copies from other
//! members unnecessary, and an invalid one excludes its sender, so no member can repeat a pairing.

use std::collections::BTreeMap;

use pawl_certificate::{Checkpoint, Hash, MemberIndex, Signature};
use pawl_signer::{Evidence, Phase, Quorum, Statement};
use pawl_store::StoreResult;

use super::{InstanceRequest, rounds::RoundState};
use crate::{
    Misbehavior, Proposal, VoterMessage, outbox::Outbox, participation, verification::Check,
    view::View,
};

/// At under 1 KiB per claim, 300 members can queue 2.4 MiB.
const MAX_CLAIMS_PER_MEMBER: usize = 8;
/// Decades of failed rounds. Keeps every round far below `u32::MAX`, which has no successor.
const MAX_QUORUM_ROUND: u32 = 1 << 31;

/// The part of a message whose signatures must be verified before it has any effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Claim {
    Evidence(Box<Evidence>),
    Timeouts(Box<Quorum>),
    Proposal { round: u32, checkpoint: Box<Checkpoint>, prepare_quorum: Option<Box<Quorum>> },
}

impl Claim {
    pub fn list_claims(message: &VoterMessage) -> Vec<Self> {
        match message {
            VoterMessage::Proposal(proposal) => {
                let Proposal { round, checkpoint, timeout_quorum, prepare_quorum, .. } =
                    (**proposal).clone();
                let (checkpoint, prepare_quorum) =
                    (Box::new(checkpoint), prepare_quorum.map(Box::new));
                let timeouts = timeout_quorum.map(|quorum| Self::Timeouts(Box::new(quorum)));
                timeouts
                    .into_iter()
                    .chain([Self::Proposal { round, checkpoint, prepare_quorum }])
                    .collect()
            }
            VoterMessage::Vote { prepared: Some(evidence), .. }
            | VoterMessage::Quorum(evidence) => {
                vec![Self::Evidence(evidence.clone())]
            }
            VoterMessage::TimeoutQuorum(quorum) => vec![Self::Timeouts(quorum.clone())],
            VoterMessage::Sign { vote, commit_quorum: Some(quorum) } => {
                let (checkpoint, quorum) = (vote.checkpoint.clone(), (**quorum).clone());
                vec![Self::Evidence(Box::new(Evidence { checkpoint, quorum }))]
            }
            _ => Vec::new(),
        }
    }

    /// Returns whether the claim, if valid, could change `rounds` now or after the other claims.
    fn is_relevant(&self, view: &View, rounds: &RoundState) -> bool {
        match self {
            Self::Evidence(evidence) => {
                let statement = &evidence.quorum.statement;
                statement.phase != Phase::Timeout
                    && rounds.needs_quorum(statement)
                    && view.is_child(&evidence.checkpoint)
            }
            Self::Timeouts(quorum) => {
                quorum.statement == Statement::for_timeout(view.height, quorum.statement.round)
                    && rounds.needs_quorum(&quorum.statement)
            }
            Self::Proposal { round, checkpoint, .. } => {
                checkpoint.parent_hash == view.context.parent_hash
                    && (*round > rounds.round
                        || *round == rounds.round && rounds.candidate.is_none())
            }
        }
    }

    /// Lower is earlier. A proposal is last, because it needs the quorum that starts its round.
    fn get_priority(&self) -> u8 {
        match self {
            Self::Evidence(evidence) => u8::from(evidence.quorum.statement.phase != Phase::Commit),
            Self::Timeouts(_) => 2,
            Self::Proposal { .. } => 3,
        }
    }

    /// Checks all that needs no pairing, and returns the rest.
    fn create_check(&self, view: &View) -> StoreResult<Result<Check, Misbehavior>> {
        Ok(match self {
            Self::Evidence(evidence) => check_support(
                evidence.quorum.statement.phase,
                &evidence.checkpoint,
                &evidence.quorum,
            ),
            Self::Timeouts(quorum) => check_round(quorum),
            Self::Proposal { round, checkpoint, prepare_quorum: Some(quorum) } => {
                let (round, quorum_round) = (*round, quorum.statement.round);
                if quorum_round < round && view.is_child(checkpoint) {
                    check_support(Phase::Prepare, checkpoint, quorum)
                } else {
                    Err(Misbehavior::InapplicableQuorum { round, quorum_round })
                }
            }
            Self::Proposal { round, checkpoint, prepare_quorum: None } => {
                check_new_checkpoint(view, *round, checkpoint)?
            }
        })
    }
}

fn check_round(quorum: &Quorum) -> Result<Check, Misbehavior> {
    match quorum.statement.round {
        ..=MAX_QUORUM_ROUND => Ok(Check::Quorum(quorum.clone())),
        round => Err(Misbehavior::RoundOutOfRange { round }),
    }
}

fn check_support(
    phase: Phase,
    checkpoint: &Checkpoint,
    quorum: &Quorum,
) -> Result<Check, Misbehavior> {
    let actual = quorum.statement;
    if actual != Statement::for_checkpoint(phase, actual.round, checkpoint) {
        return Err(Misbehavior::MismatchedQuorum { statement: actual });
    }
    check_round(quorum)
}

/// Checks the fields that do not depend on the work chain, for a checkpoint created in `round`.
fn check_new_checkpoint(
    view: &View,
    round: u32,
    checkpoint: &Checkpoint,
) -> StoreResult<Result<Check, Misbehavior>> {
    let mut first_checkpoint_hash = Hash::ZERO;
    let mut is_participation_valid =
        participation::is_acceptable(view, round, checkpoint.participation.as_ref());
    if let Some(participation) = &checkpoint.participation {
        let first = view.get_first_certificate()?;
        let first = first.filter(|first| first.checkpoint.height == participation.height);
        is_participation_valid &= first.is_some();
        first_checkpoint_hash = first.map_or(Hash::ZERO, |first| first.checkpoint_hash);
    }
    let needs_vrf_proof = view.context.needs_vrf_proof();
    let fields = [
        ("version, chain_id or committee_hash", view.is_child(checkpoint)),
        ("next_committee_hash", view.context.find_next_committee(checkpoint).is_some()),
        ("round", checkpoint.round == round),
        ("vrf_proof", needs_vrf_proof || checkpoint.vrf_proof == Signature::ZERO),
        ("seed", checkpoint.seed == view.context.parent.compute_child_seed(&checkpoint.vrf_proof)),
        ("participation", is_participation_valid),
    ];
    if let Some((field, _)) = fields.into_iter().find(|(_, is_valid)| !is_valid) {
        return Ok(Err(Misbehavior::InvalidProposalField { round, field }));
    }
    let vrf_key = needs_vrf_proof.then(|| view.get_key(view.get_proposer(round)));
    Ok(Ok(Check::Proposal { vrf_key, checkpoint: checkpoint.clone(), first_checkpoint_hash }))
}

#[derive(Debug, Default)]
pub(super) struct ClaimQueue {
    /// Each member's claims, oldest first.
    claims: BTreeMap<MemberIndex, Vec<Claim>>,
}

impl ClaimQueue {
    pub fn add_claim(
        &mut self,
        view: &View,
        rounds: &RoundState,
        member: MemberIndex,
        claim: Claim,
    ) {
        if claim.is_relevant(view, rounds) {
            let claims = self.claims.entry(member).or_default();
            if claims.len() < MAX_CLAIMS_PER_MEMBER && !claims.contains(&claim) {
                claims.push(claim);
            }
        }
    }

    /// Requests the verification of the next claim, unless one is in progress.
    pub fn verify_next_claim(
        &mut self,
        view: &View,
        rounds: &RoundState,
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        let is_claim = |request: &_| matches!(request, InstanceRequest::Claim { .. });
        if self.claims.is_empty() || InstanceRequest::is_pending(view, outbox, is_claim) {
            return Ok(());
        }
        self.claims.retain(|&member, claims| {
            claims.retain(|claim| claim.is_relevant(view, rounds));
            !claims.is_empty() && !view.is_excluded(member)
        });
        while let Some((member, claim)) = self.take_first_claim() {
            // No quorum is left that could start the round of this proposal.
            if matches!(claim, Claim::Proposal { round, .. } if round != rounds.round) {
                continue;
            }
            match claim.create_check(view)? {
                Ok(check) => {
                    let purpose = InstanceRequest::Claim { member, claim }.at_height(view.height);
                    outbox.request_verification(view, purpose, || check);
                }
                Err(reason) => outbox.report_misbehavior(member, reason),
            }
            break;
        }
        Ok(())
    }

    fn take_first_claim(&mut self) -> Option<(MemberIndex, Claim)> {
        let entries = self.claims.iter().flat_map(|(&member, claims)| {
            claims
                .iter()
                .enumerate()
                .map(move |(index, claim)| (claim.get_priority(), index, member))
        });
        let (_, index, member) = entries.min()?;
        Some((member, self.claims.get_mut(&member)?.remove(index)))
    }
}
