//! The state of one term and of one height.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pawl_certificate::{
    BlockId, Certificate, Checkpoint, Committee, Hash, MemberIndex, PublicKey, Signature,
    SignatureScheme, SignerSet,
};
use pawl_signer::{Evidence, GuardRecord, Phase, Quorum, Statement, VerifiedQuorum, Vote};

use super::{ProposerSchedule, pacemaker::Pacemaker, shares::Shares};
use pawl_finality::election::HeightContext;

/// Votes are kept for this many rounds before the current one.
const MAX_ROUNDS_BEHIND: u32 = 4;
/// Votes are kept, and timeouts are sent, for this many rounds after the current one.
pub(super) const MAX_ROUNDS_AHEAD: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Term {
    pub committee_hash: Hash,
    pub own_index: Option<MemberIndex>,
    pub schedule: ProposerSchedule,
    /// This voter's signature on the first checkpoint of the term.
    pub own_participation: Option<Signature>,
    /// The same from other members, not yet verified.
    pub participation_shares: BTreeMap<MemberIndex, Signature>,
}

impl Term {
    pub fn new(committee: &Committee, own_key: &PublicKey) -> Self {
        Self {
            committee_hash: committee.get_hash(),
            own_index: committee.find_member(own_key),
            schedule: ProposerSchedule::new(committee),
            own_participation: None,
            participation_shares: BTreeMap::new(),
        }
    }
}

/// A checkpoint with a verified prepare or commit quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct VerifiedEvidence {
    pub checkpoint: Checkpoint,
    pub quorum: VerifiedQuorum,
}

impl VerifiedEvidence {
    pub fn get_round(&self) -> u32 {
        self.quorum.statement.round
    }

    pub fn to_evidence(&self) -> Box<Evidence> {
        Box::new(Evidence { checkpoint: self.checkpoint.clone(), quorum: self.quorum.to_quorum() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Verdict {
    /// Its blocks are missing or not yet eligible.
    Pending,
    Accepted,
    Rejected,
}

/// The proposal of the current round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Candidate {
    pub checkpoint: Checkpoint,
    pub checkpoint_hash: Hash,
    pub prepare_quorum: Option<VerifiedQuorum>,
    pub verdict: Verdict,
    /// Whether this voter has sent it to the members ahead of its own Prepare.
    pub is_announced: bool,
}

impl Candidate {
    pub fn new(
        checkpoint: Checkpoint,
        prepare_quorum: Option<VerifiedQuorum>,
        verdict: Verdict,
    ) -> Self {
        let checkpoint_hash = checkpoint.compute_hash();
        Self { checkpoint, checkpoint_hash, prepare_quorum, verdict, is_announced: false }
    }
}

/// Agreement on one height.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Instance {
    pub height: u64,
    pub parent_certificate: Option<Certificate>,
    pub started_at: Duration,
    /// Before this time only a backlog is proposed.
    pub earliest_proposal_time: Duration,
    /// When the first proposal of this height was sent, by this voter's estimate.
    pub proposed_at: Option<Duration>,
    pub round: u32,
    /// The quorum for `round - 1`. Absent in round 0, and if `prepared` is from `round`.
    pub timeout_quorum: Option<VerifiedQuorum>,
    pub candidate: Option<Candidate>,
    /// The prepare quorum of the highest round.
    pub prepared: Option<VerifiedEvidence>,
    /// A commit quorum of any round.
    pub decided: Option<VerifiedEvidence>,
    pub is_certified: bool,
    /// This voter's newest Prepare or Commit vote in `round`.
    pub own_vote: Option<Vote>,
    pub own_sign: Option<Signature>,
    /// When the vote that awaits its quorum was first sent.
    pub vote_sent_at: Option<Duration>,
    /// Members that have asked for this voter's Sign signature and have not been sent it.
    pub sign_requests: BTreeSet<MemberIndex>,
    pub sign_recipients: SignerSet,
    pub reports: BTreeMap<MemberIndex, BlockId>,
    pub votes: BTreeMap<Statement, Shares>,
    /// The members with an entry in `votes`, by round and phase: one vote counts for each.
    pub voters: BTreeMap<(u32, Phase), SignerSet>,
    pub signs: BTreeMap<Hash, (Checkpoint, Shares)>,
    pub pacemaker: Pacemaker,
    /// The total duration of the rounds that have ended, without pauses, plus what is carried over
    /// from the previous height. Rule I8.
    pub failed_round_time: Duration,
    /// Whether `parent_certificate` is durable.
    pub is_parent_durable: bool,
    pub has_sent_participation: bool,
    /// The block that was requested last, and when.
    pub last_fetch: Option<(Hash, Duration)>,
}

impl Instance {
    pub fn new(height: u64, parent_certificate: Option<Certificate>, now: Duration) -> Self {
        Self {
            height,
            parent_certificate,
            started_at: now,
            earliest_proposal_time: Duration::ZERO,
            proposed_at: None,
            round: 0,
            timeout_quorum: None,
            candidate: None,
            prepared: None,
            decided: None,
            is_certified: false,
            own_vote: None,
            own_sign: None,
            vote_sent_at: None,
            sign_requests: BTreeSet::new(),
            sign_recipients: SignerSet::default(),
            reports: BTreeMap::new(),
            votes: BTreeMap::new(),
            voters: BTreeMap::new(),
            signs: BTreeMap::new(),
            pacemaker: Pacemaker::new(now),
            failed_round_time: Duration::ZERO,
            is_parent_durable: false,
            has_sent_participation: false,
            last_fetch: None,
        }
    }

    /// Takes over from the preceding height its proposal time and what it has sent in advance.
    pub fn inherit_timing(&mut self, previous: Self, checkpoint_interval: Duration) {
        self.earliest_proposal_time =
            previous.proposed_at.map_or(Duration::ZERO, |time| time + checkpoint_interval);
        self.pacemaker.outreach = previous.pacemaker.next_outreach;
    }

    /// Resumes the round, proposal, lock and decision that the guard records for this height.
    pub fn restore_votes(
        &mut self,
        record: &GuardRecord,
        scheme: &dyn SignatureScheme,
        context: &HeightContext,
    ) {
        let verify_quorum =
            |quorum: &Quorum| quorum.clone().verify(scheme, &context.committee).ok();
        let is_child = |checkpoint: &Checkpoint| checkpoint.parent_hash == context.parent_hash;
        let verify_evidence = |evidence: &Evidence| {
            let checkpoint = Some(&evidence.checkpoint).filter(|value| is_child(value))?.clone();
            Some(VerifiedEvidence { checkpoint, quorum: verify_quorum(&evidence.quorum)? })
        };
        self.prepared = record.lock.as_ref().and_then(verify_evidence);
        self.decided = record.signed.as_ref().and_then(verify_evidence);
        self.round = record.get_position().map_or(0, |(_, round, _)| round);
        if let Some(value) = &record.prepared
            && value.round == self.round
            && is_child(&value.checkpoint)
        {
            let prepare_quorum = value.prepare_quorum.as_ref().and_then(verify_quorum);
            self.timeout_quorum = value.timeout_quorum.as_ref().and_then(verify_quorum);
            self.candidate =
                Some(Candidate::new(value.checkpoint.clone(), prepare_quorum, Verdict::Accepted));
        }
        if self.round > 0 {
            self.pacemaker.start_round(self.round, self.started_at);
        }
    }

    pub fn start_round(
        &mut self,
        round: u32,
        timeout_quorum: Option<VerifiedQuorum>,
        now: Duration,
    ) {
        self.round = round;
        self.timeout_quorum = timeout_quorum;
        self.candidate = None;
        self.own_vote = None;
        self.vote_sent_at = None;
        let oldest_round = round.saturating_sub(MAX_ROUNDS_BEHIND);
        self.votes.retain(|statement, _| statement.round >= oldest_round);
        self.voters.retain(|(round, _), _| *round >= oldest_round);
        self.pacemaker.start_round(round, now);
    }

    /// Returns whether `statement` could still contribute to a quorum that this voter lacks.
    pub fn needs_votes(&self, statement: &Statement) -> bool {
        let is_current = statement.round >= self.round;
        statement.round <= self.round.saturating_add(MAX_ROUNDS_AHEAD)
            && match statement.phase {
                Phase::Timeout => is_current && statement.checkpoint_hash == Hash::ZERO,
                Phase::Prepare => is_current && self.get_prepared_round() < Some(statement.round),
                Phase::Commit => {
                    self.decided.is_none()
                        && statement.round >= self.round.saturating_sub(MAX_ROUNDS_BEHIND)
                }
            }
    }

    pub fn get_prepared_round(&self) -> Option<u32> {
        self.prepared.as_ref().map(VerifiedEvidence::get_round)
    }
}
