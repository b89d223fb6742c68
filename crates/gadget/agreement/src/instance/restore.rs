//! Resumes the round, proposal, lock and decision that the guard records for a height.

use pawl_signer::{Evidence, GuardRecord, Quorum, VerifiedQuorum};

use super::{
    InstanceRequest,
    rounds::{Candidate, RoundState, Verdict, VerifiedEvidence},
};
use crate::{outbox::Outbox, verification::Check, view::View};

/// A guard record whose quorums are being verified. An imported record can hold invalid ones.
#[derive(Debug)]
pub(super) struct Restoration {
    record: GuardRecord,
    /// At most four.
    unverified: Vec<Quorum>,
    verified: Vec<VerifiedQuorum>,
}

impl Restoration {
    pub fn new(record: &GuardRecord) -> Self {
        let evidence = record.lock.iter().chain(&record.signed).map(|value| &value.quorum);
        let prepared = record.prepared.iter();
        let proposal =
            prepared.flat_map(|value| value.prepare_quorum.iter().chain(&value.timeout_quorum));
        let quorums =
            evidence.chain(proposal).filter(|quorum| quorum.statement.height == record.height);
        Self {
            unverified: quorums.cloned().collect(),
            verified: Vec::new(),
            record: record.clone(),
        }
    }

    /// Takes the result for `quorum`.
    pub fn complete_quorum(&mut self, quorum: &Quorum, verified: Option<VerifiedQuorum>) {
        self.unverified.retain(|other| other != quorum);
        self.verified.extend(verified);
    }

    /// Returns the recorded state, once all of its quorums have a result.
    pub fn poll_state(&self, view: &View, outbox: &mut Outbox) -> Option<RoundState> {
        for quorum in &self.unverified {
            let purpose =
                InstanceRequest::RecordedQuorum(Box::new(quorum.clone())).at_height(view.height);
            outbox.request_verification(view, purpose, || Check::Quorum(quorum.clone()));
        }
        self.unverified.is_empty().then(|| self.create_state(view))
    }

    fn create_state(&self, view: &View) -> RoundState {
        let find_quorum =
            |quorum: &Quorum| self.verified.iter().find(|verified| ***verified == *quorum).cloned();
        let find_evidence = |Evidence { checkpoint, quorum }: &Evidence| {
            let quorum = find_quorum(quorum).filter(|_| view.is_child(checkpoint))?;
            let is_match = quorum.supports_checkpoint(quorum.statement.phase, checkpoint);
            is_match.then(|| VerifiedEvidence::new(checkpoint.clone(), quorum))
        };
        let mut state = RoundState {
            round: self.record.get_position().map_or(0, |(_, round, _)| round),
            prepared: self.record.lock.as_ref().and_then(find_evidence),
            decided: self.record.signed.as_ref().and_then(find_evidence),
            ..RoundState::default()
        };
        if let Some(value) = &self.record.prepared
            && value.round == state.round
            && view.is_child(&value.checkpoint)
        {
            let prepare_quorum = value.prepare_quorum.as_ref().and_then(find_quorum);
            let candidate = Candidate::new(value.checkpoint.clone(), prepare_quorum);
            state.timeout_quorum = value.timeout_quorum.as_ref().and_then(find_quorum);
            state.candidate = Some(Candidate { verdict: Verdict::Accepted, ..candidate });
        }
        state
    }
}
