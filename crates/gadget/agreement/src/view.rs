//! What every component may read and none may change: time, height, committee and links.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{
    Certificate, Checkpoint, Committee, Hash, MemberIndex, PublicKey, Seats, SignatureScheme,
};
use pawl_finality::{
    certificate_chain::CertificateChain, election::HeightContext, signer_policy::SignerPolicy,
};
use pawl_store::StoreResult;

use crate::{
    Environment, ProposerSchedule, VoterState, latency::LatencyEstimate, members::MemberTable,
};

/// Consecutive proposers that are skipped without waiting.
pub(crate) const MAX_SKIPPED_ROUNDS: u32 = 8;
const BACKUP_COLLECTOR_COUNT: usize = 6;
/// On a slow network, every this many heights votes go to a few collectors and not to all members,
/// in case that traffic is itself what keeps overloaded machines slow.
const DRAIN_PERIOD: u64 = 16;
const DRAIN_COLLECTOR_COUNT: u32 = 16;

/// This voter's position in one committee.
pub(crate) struct Term {
    pub committee_hash: Hash,
    own_index: Option<MemberIndex>,
    schedule: ProposerSchedule,
}

impl Term {
    pub fn new(committee: &Committee, own_key: &PublicKey) -> Self {
        Self {
            committee_hash: committee.get_hash(),
            own_index: committee.find_member(own_key),
            schedule: ProposerSchedule::new(committee),
        }
    }
}

/// The part of a [`View`] that the voter keeps between calls.
pub(crate) struct ViewSource {
    pub scheme: Arc<dyn SignatureScheme>,
    /// `None` until the first call with an environment.
    pub term: Option<Term>,
    /// `None` at height 1.
    pub parent_certificate: Option<Arc<Certificate>>,
    pub members: MemberTable,
    pub latency: LatencyEstimate,
    pub policy: SignerPolicy,
}

impl ViewSource {
    pub fn new(scheme: Arc<dyn SignatureScheme>) -> Self {
        let (members, latency) = Default::default();
        Self {
            scheme,
            term: None,
            policy: SignerPolicy::default(),
            parent_certificate: None,
            members,
            latency,
        }
    }

    pub fn create_view<'a, 'b: 'a>(
        &'a self,
        environment: &Environment<'b>,
        state: VoterState,
    ) -> View<'a> {
        let term = self.term.as_ref().expect("the voter has entered a height");
        View {
            now: environment.now,
            height: environment.context.parent.height + 1,
            context: environment.context,
            committee: &environment.context.committee,
            certificates: environment.certificates,
            parent_certificate: self.parent_certificate.as_ref(),
            scheme: &*self.scheme,
            own_index: term.own_index,
            schedule: &term.schedule,
            members: &self.members,
            latency: &self.latency,
            policy: &self.policy,
            state,
        }
    }
}

pub(crate) struct View<'a> {
    pub now: Duration,
    pub height: u64,
    pub context: &'a HeightContext,
    pub committee: &'a Committee,
    pub certificates: &'a CertificateChain,
    pub parent_certificate: Option<&'a Arc<Certificate>>,
    /// Only for adding signatures. A pairing is a request.
    pub scheme: &'a dyn SignatureScheme,
    pub own_index: Option<MemberIndex>,
    pub schedule: &'a ProposerSchedule,
    pub members: &'a MemberTable,
    pub latency: &'a LatencyEstimate,
    pub policy: &'a SignerPolicy,
    state: VoterState,
}

impl View<'_> {
    pub fn is_active(&self) -> bool {
        self.state == VoterState::Active
    }

    pub fn is_standby(&self) -> bool {
        self.state == VoterState::Standby
    }

    pub fn may_sign(&self) -> bool {
        matches!(self.state, VoterState::Active | VoterState::SignOnly)
    }

    /// Returns whether `checkpoint` extends the newest checkpoint, under the current committee.
    pub fn is_child(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.version == self.context.get_version()
            && checkpoint.chain_id == self.context.parent.chain_id
            && checkpoint.height == self.height
            && checkpoint.parent_hash == self.context.parent_hash
            && checkpoint.committee_hash == self.committee.get_hash()
    }

    /// Returns the certificate of the term's first height, or `None` at that height.
    pub fn get_first_certificate(&self) -> StoreResult<Option<Certificate>> {
        let first_height = self.committee.get_record().first_height;
        if self.height > first_height {
            self.certificates.get_certificate(first_height)
        } else {
            Ok(None)
        }
    }

    pub fn get_key(&self, member: MemberIndex) -> PublicKey {
        self.committee.get_record().members[usize::from(member)].public_key
    }

    pub fn get_seats(&self, member: MemberIndex) -> Seats {
        self.committee.get_record().members[usize::from(member)].seats
    }

    /// Any more seats than these include an honest one.
    pub fn get_max_faulty_seats(&self) -> Seats {
        self.committee.get_total_seats() - self.committee.get_quorum()
    }

    pub fn list_members(&self) -> Vec<MemberIndex> {
        (0..self.committee.get_record().members.len() as MemberIndex).collect()
    }

    pub fn is_own(&self, member: MemberIndex) -> bool {
        self.own_index == Some(member)
    }

    pub fn is_reachable(&self, member: MemberIndex) -> bool {
        self.is_own(member) || self.members.is_reachable(&self.get_key(member))
    }

    pub fn is_excluded(&self, member: MemberIndex) -> bool {
        self.members.is_excluded(&self.get_key(member))
    }

    pub fn can_reach_quorum(&self) -> bool {
        let own_seats = self.own_index.map_or(0, |index| self.get_seats(index));
        own_seats + self.members.get_reachable_seats() >= self.committee.get_quorum()
    }

    /// Returns the proposer of `round` at the current height.
    pub fn get_proposer(&self, round: u32) -> MemberIndex {
        self.schedule.get_proposer(self.height, round)
    }

    pub fn list_proposers(
        &self,
        height: u64,
        first_round: u32,
        last_round: u32,
    ) -> Vec<MemberIndex> {
        (first_round..=last_round).map(|round| self.schedule.get_proposer(height, round)).collect()
    }

    /// Returns the first `count` different proposers from `round` on that satisfy `is_match`.
    pub fn select_proposers(
        &self,
        round: u32,
        count: usize,
        is_match: impl Fn(MemberIndex) -> bool,
    ) -> Vec<MemberIndex> {
        let mut proposers = Vec::new();
        for offset in 0..self.committee.get_total_seats() {
            let member = self.get_proposer(round.wrapping_add(offset));
            if !proposers.contains(&member) && is_match(member) {
                proposers.push(member);
            }
            if proposers.len() == count {
                break;
            }
        }
        proposers
    }

    fn is_expected_to_fail(&self, member: MemberIndex, height: u64) -> bool {
        !self.is_reachable(member)
            || self.is_excluded(member)
            || self.members.is_starting(&self.get_key(member), self.now)
            || self.members.is_failed_proposer(&self.get_key(member), height)
    }

    /// Returns whether `round` of `height` is timed out without waiting. Rule A10.
    pub fn should_skip_round(&self, height: u64, round: u32) -> bool {
        self.is_expected_to_fail(self.schedule.get_proposer(height, round), height)
            && self.can_reach_quorum()
    }

    /// Returns the first proposer of the next height that is not skipped, unless the term ends.
    pub fn get_next_proposer(&self) -> Option<MemberIndex> {
        let height =
            Some(self.height + 1).filter(|height| self.committee.covers_height(*height))?;
        let round =
            (0..MAX_SKIPPED_ROUNDS).find(|&round| !self.should_skip_round(height, round))?;
        Some(self.schedule.get_proposer(height, round))
    }

    pub fn is_drain_height(&self) -> bool {
        self.height.is_multiple_of(DRAIN_PERIOD)
    }

    /// Returns the members that send the quorums of `round` to all. Rule A13.
    pub fn list_round_collectors(&self, round: u32, is_slow: bool) -> Vec<MemberIndex> {
        let count = if is_slow && self.is_drain_height() { DRAIN_COLLECTOR_COUNT } else { 1 };
        (0..count).map(|offset| self.get_proposer(round.wrapping_add(offset))).collect()
    }

    /// Returns the first proposers from `round` on that are expected to work. Rule A13.
    pub fn list_backup_collectors(&self, round: u32) -> Vec<MemberIndex> {
        let is_working = |member| !self.is_expected_to_fail(member, self.height);
        self.select_proposers(round, BACKUP_COLLECTOR_COUNT, is_working)
    }
}
