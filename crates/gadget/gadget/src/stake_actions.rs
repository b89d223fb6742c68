//! Decides when a signer reports a double signer and when it ends its own suspension.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use pawl_agreement::{Voter, VoterState};
use pawl_certificate::{DoubleSignEvidence, PublicKey, SignatureScheme};
use pawl_signer::SignRequest;
use pawl_store::StoreResult;
use tracing::info;

use crate::{
    ChainBackend, ChainInput, Context, PAIRING_COST, Priority, StakeAction, StakeStatus,
    Verification,
    gadget_verdict::GadgetVerdict,
    guard_queue::{GuardQueue, SignPurpose},
};

/// Time between the submissions of an action, until the final state shows its effect.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Evidence is submitted after this long times the index of the member that it names. It costs every
/// node two pairings, which would otherwise come in one burst during the attack. Rule A15.
const EVIDENCE_DELAY_PER_INDEX: Duration = Duration::from_secs(1);
/// Per member: all pairs of the Sign votes that the voter keeps.
const MAX_PENDING_EVIDENCE: usize = 6;

pub(crate) struct StakeActions {
    scheme: Arc<dyn SignatureScheme>,
    repeat_at: Duration,
    /// Unverified evidence per member, with the time at which it is verified and submitted.
    pending_evidence: BTreeMap<PublicKey, (Duration, Vec<DoubleSignEvidence>)>,
    /// Valid evidence per member whose final stake is neither forfeited nor released.
    submitted_evidence: BTreeMap<PublicKey, Box<DoubleSignEvidence>>,
}

impl StakeActions {
    pub fn new(scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            scheme,
            repeat_at: Duration::ZERO,
            pending_evidence: BTreeMap::new(),
            submitted_evidence: BTreeMap::new(),
        }
    }

    pub fn add_evidence<M>(&mut self, context: &Context<M>, evidence: DoubleSignEvidence) {
        let (key, mut committees) = (evidence.public_key, context.checkpoints.iter_committees());
        let index = committees.find_map(|committee| committee.find_member(&key));
        let due_at = context.now + EVIDENCE_DELAY_PER_INDEX * index.map_or(0, u32::from);
        let (_, pending) = self.pending_evidence.entry(key).or_insert((due_at, Vec::new()));
        pending.extend((pending.len() < MAX_PENDING_EVIDENCE).then_some(evidence));
    }

    /// Submits valid `evidence`, and keeps it, since the chain may refuse or lose it.
    pub fn submit_evidence<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
        evidence: Box<DoubleSignEvidence>,
    ) -> StoreResult<()> {
        self.submitted_evidence.insert(evidence.public_key, evidence.clone());
        let action = StakeAction::SubmitEvidence(evidence);
        backend.handle_input(context, ChainInput::SubmitStakeAction(action))
    }

    /// Verifies the evidence that is due, repeats that which has no final effect, and asks the guard for the
    /// proof of `StakeAction::Resume` if `voter` is suspended and able to sign again.
    pub fn handle_tick<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
        voter: &Voter,
        guard_queue: &mut GuardQueue,
    ) -> StoreResult<()> {
        let (now, chain_id) = (context.now, context.checkpoints.get_chain_id());
        for (_, (_, pending)) in
            self.pending_evidence.extract_if(.., |_, (due_at, _)| *due_at <= now)
        {
            let (cost, scheme) = (2 * PAIRING_COST * pending.len() as u32, self.scheme.clone());
            context.start_verification(Verification::for_gadget(
                Priority::Chain,
                cost,
                move || {
                    GadgetVerdict::Evidence(
                        pending
                            .into_iter()
                            .find(|it| it.verify(&*scheme, &chain_id).is_ok())
                            .map(Box::new),
                    )
                },
            ));
        }
        if now < self.repeat_at || context.checkpoints.is_behind() || guard_queue.has_resume() {
            return Ok(());
        }
        self.repeat_at = now + REPEAT_INTERVAL;
        for (key, evidence) in mem::take(&mut self.submitted_evidence) {
            if !matches!(
                backend.get_stake_status(&key)?,
                StakeStatus::Unstaked | StakeStatus::Forfeited
            ) {
                self.submit_evidence(context, backend, evidence)?;
            }
        }
        if let StakeStatus::Suspended { term: suspended_term } =
            backend.get_stake_status(&voter.get_public_key())?
            && matches!(voter.get_status().state, VoterState::Active | VoterState::SignOnly)
        {
            info!(suspended_term, "resuming the suspended stake");
            let purpose = SignPurpose::Resume { suspended_term };
            guard_queue.send_request(context, purpose, SignRequest::Resume { suspended_term });
        }
        Ok(())
    }
}
