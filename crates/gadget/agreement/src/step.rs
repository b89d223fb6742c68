//! One call of the voter: its borrowed state, its main loop and its ways to send.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{Committee, MemberIndex, PublicKey, Seats, SignatureScheme};
use pawl_signer::Signer;
use pawl_store::StoreResult;

use super::{
    FutureMessages, Instance, LatencyEstimate, Peers, Startup, Term, VoterMessage, VoterOutput,
    VoterState,
};
use pawl_finality::{WorkChain, certificate_chain::CertificateChain, election::HeightContext};

/// The least distance of a deadline from the current time.
pub(super) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub(super) struct Step<'a> {
    pub now: Duration,
    pub chain: &'a mut dyn WorkChain,
    pub context: &'a HeightContext,
    pub committee: &'a Committee,
    pub certificates: &'a CertificateChain,
    pub signer: &'a mut Signer,
    pub scheme: &'a dyn SignatureScheme,
    pub startup: &'a mut Startup,
    pub peers: &'a mut Peers,
    pub future: &'a mut FutureMessages,
    pub latency: &'a mut LatencyEstimate,
    pub term: &'a mut Term,
    pub instance: &'a mut Instance,
    /// Messages to handle in this call, including those from the voter to itself.
    pub inbox: VecDeque<(PublicKey, VoterMessage)>,
    pub outputs: &'a mut VecDeque<VoterOutput>,
    pub deadline: Option<Duration>,
}

impl Step<'_> {
    /// Applies the rules until none has an effect, and returns the next deadline.
    pub fn run_to_completion(&mut self) -> StoreResult<Option<Duration>> {
        self.peers.expire_culprits(self.now);
        let new_links = self.peers.take_new_links();
        self.query_new_links(&new_links);
        self.resend_to_new_links(&new_links);
        loop {
            self.deadline = None;
            while let Some((sender, message)) = self.inbox.pop_front() {
                self.receive_message(sender, message)?;
            }
            self.run_startup()?;
            self.send_participation()?;
            let has_progressed = self.is_deciding()
                && (self.collect_quorums()
                    || self.cast_votes()?
                    || self.create_proposal()?
                    || self.run_pacemaker()?);
            if !has_progressed && self.inbox.is_empty() {
                return Ok(self.deadline);
            }
        }
    }

    /// Returns whether this voter is a member and knows no certificate for its height.
    pub fn is_deciding(&self) -> bool {
        self.term.own_index.is_some()
            && !self.instance.is_certified
            && self.certificates.get_newest().height < self.instance.height
            && self.certificates.get_conflict().is_none()
    }

    pub fn get_state(&self) -> VoterState {
        self.startup.get_state(self.signer, self.instance.height)
    }

    pub fn is_active(&self) -> bool {
        self.get_state() == VoterState::Active
    }

    pub fn may_sign(&self) -> bool {
        matches!(self.get_state(), VoterState::Active | VoterState::SignOnly)
    }

    pub fn schedule_wakeup(&mut self, time: Duration) {
        let time = time.max(self.now + TIMER_RESOLUTION);
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    pub fn get_key(&self, member: MemberIndex) -> PublicKey {
        self.committee.get_record().members[usize::from(member)].public_key
    }

    pub fn get_seats(&self, member: MemberIndex) -> Seats {
        self.committee.get_record().members[usize::from(member)].seats
    }

    /// Returns the proposer of `round` at the current height.
    pub fn get_proposer(&self, round: u32) -> MemberIndex {
        self.term.schedule.get_proposer(self.instance.height, round)
    }

    pub fn is_own(&self, member: MemberIndex) -> bool {
        self.term.own_index == Some(member)
    }

    pub fn is_reachable(&self, member: MemberIndex) -> bool {
        self.is_own(member) || self.peers.is_reachable(&self.get_key(member))
    }

    pub fn can_reach_quorum(&mut self) -> bool {
        let own_seats = self.term.own_index.map_or(0, |index| self.get_seats(index));
        own_seats + self.peers.count_reachable_seats(self.committee) >= self.committee.get_quorum()
    }

    pub fn list_members(&self) -> Vec<MemberIndex> {
        (0..self.committee.get_record().members.len() as MemberIndex).collect()
    }

    /// Sends `message` once to each of `members`, which may include this voter.
    pub fn send_message(&mut self, members: &[MemberIndex], message: VoterMessage) {
        if members.iter().any(|&member| self.is_own(member)) {
            self.inbox.push_back((self.signer.get_public_key(), message.clone()));
        }
        self.send_to_others(members, message);
    }

    pub fn send_to_others(&mut self, members: &[MemberIndex], message: VoterMessage) {
        let others = members.iter().filter(|&&member| !self.is_own(member));
        let mut recipients: Vec<_> = others.map(|&member| self.get_key(member)).collect();
        recipients.sort_unstable();
        recipients.dedup();
        if !recipients.is_empty() {
            self.outputs.push_back(VoterOutput::Send { recipients, message });
        }
    }

    /// Sends `message` to all other members.
    pub fn broadcast_message(&mut self, message: VoterMessage) {
        self.send_to_others(&self.list_members(), message);
    }

    /// Reports `member`, and ignores its votes and proposals until its exclusion ends. Rule A9.
    pub fn report_misbehavior(&mut self, member: MemberIndex, reason: String) {
        let key = self.get_key(member);
        if !self.is_own(member) && self.peers.add_culprit(key, self.now) {
            self.outputs.push_back(VoterOutput::Misbehavior { member: key, reason });
        }
    }
}
