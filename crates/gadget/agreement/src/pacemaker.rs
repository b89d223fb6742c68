//! Reports, timeouts, round changes and retransmission. Rules A10, A11 and A13.
//!
//! A timeout binds its sender to nothing: it votes in its round until it sees a quorum of timeouts.
//! It can therefore time out several rounds ahead, or before a round starts, with one message each.

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::{BlockId, MemberIndex, PublicKey};
use pawl_signer::{Statement, VerifiedQuorum, Vote};
use pawl_store::StoreResult;

use super::{
    Step, VoterMessage,
    instance::{MAX_ROUNDS_AHEAD, Verdict, VerifiedEvidence},
};

/// Consecutive proposers that are skipped without waiting.
const MAX_SKIPPED_ROUNDS: u32 = 8;
/// Expirations without a round change after which the timeout goes to the backup collectors.
const MAX_EXPIRATIONS: usize = 8;
/// Timeouts of one round that count as failed time. A longer round includes a pause. Rule I8.
const MAX_COUNTED_TIMEOUTS: u32 = 2;
/// Time without progress after which votes are retransmitted.
const FIRST_RETRANSMIT_DELAY: Duration = Duration::from_millis(1500);
const RETRANSMIT_INTERVAL: Duration = Duration::from_secs(2);
/// A retransmission goes to this many collectors and this many other members. Sent to all members,
/// its quadratic cost would prolong any overload that causes it.
const BACKUP_COLLECTOR_COUNT: usize = 6;
const ROTATING_RECIPIENT_COUNT: usize = 6;
/// How long an expired round timer waits for the answer to a ping.
const MAX_PING_WAIT: Duration = Duration::from_secs(6);
const MAX_LEAD_TIME: Duration = Duration::from_secs(8);

/// What the proposers of one height have been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Outreach {
    /// The first round that this voter has not timed out.
    pub awaited_round: u32,
    pub reported_block: Option<BlockId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pacemaker {
    pub outreach: Outreach,
    pub next_outreach: Outreach,
    pub round_started_at: Duration,
    pub round_change_count: u32,
    /// The rounds, from the current one on, for which the timer has expired.
    pub expired_rounds: Vec<u32>,
    /// The timeout of the current round, once it is retransmitted. The round timer is then off.
    pub stall_vote: Option<Vote>,
    pub round_timer_started_at: Option<Duration>,
    pub retransmit_timer_started_at: Option<Duration>,
    /// Whether the retransmit timer has expired since the last progress.
    pub has_retransmitted: bool,
}

impl Pacemaker {
    pub fn new(now: Duration) -> Self {
        Self { round_started_at: now, ..Self::default() }
    }

    pub fn start_round(&mut self, round: u32, now: Duration) {
        *self = Self {
            outreach: Outreach { awaited_round: round, reported_block: None },
            next_outreach: self.next_outreach,
            round_change_count: self.round_change_count.saturating_add(1),
            ..Self::new(now)
        };
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_vote.is_some()
    }

    /// Both timers start again at the end of this step.
    pub fn restart_timers(&mut self) {
        self.round_timer_started_at = None;
        self.restart_retransmit_timer();
    }

    pub fn restart_retransmit_timer(&mut self) {
        self.retransmit_timer_started_at = None;
        self.has_retransmitted = false;
    }
}

impl Step<'_> {
    /// Returns whether `round` was later than the current round, which it then is.
    pub fn enter_round(&mut self, round: u32, timeout_quorum: Option<VerifiedQuorum>) -> bool {
        if round <= self.instance.round {
            return false;
        }
        for failed_round in std::mem::take(&mut self.instance.pacemaker.expired_rounds) {
            let proposer = self.get_proposer(failed_round);
            if failed_round < round && !self.is_own(proposer) && self.is_reachable(proposer) {
                self.peers.add_suspect(
                    self.get_key(proposer),
                    self.instance.height,
                    self.committee,
                );
            }
        }
        let duration = self.now.saturating_sub(self.instance.pacemaker.round_started_at);
        self.instance.failed_round_time += duration.min(MAX_COUNTED_TIMEOUTS * self.get_timeout());
        self.instance.start_round(round, timeout_quorum, self.now);
        true
    }

    pub fn get_timeout(&self) -> Duration {
        self.latency.compute_timeout(self.instance.pacemaker.round_change_count)
    }

    /// Returns how long before it is eligible a block is reported: the time that the report and the
    /// proposal take. On a slow network a vote takes one network delay, and otherwise two. Rule A4.
    fn get_lead_time(&self) -> Duration {
        if !self.is_optimistic() {
            return Duration::ZERO;
        }
        let factor = if self.latency.is_slow() { 2 } else { 1 };
        (self.latency.get_estimate() * factor).min(MAX_LEAD_TIME)
    }

    /// Sends what is due and starts the timers. Returns whether it changed what is due.
    pub fn run_pacemaker(&mut self) -> StoreResult<bool> {
        let mut eligible = None;
        if self.is_active() {
            let forecast_delay;
            (eligible, forecast_delay) = self.chain.forecast_eligible(self.get_lead_time())?;
            for delay in forecast_delay.into_iter().chain(self.chain.get_time_to_next_eligible()?) {
                self.schedule_wakeup(self.now + delay);
            }
            self.join_timeouts();
        }
        let instance = &*self.instance;
        let has_work = eligible.is_some()
            || instance.own_vote.is_some()
            || instance.own_sign.is_some()
            || instance.pacemaker.is_stalled()
            || self.is_active() && (instance.prepared.is_some() || self.is_requirement_due()?);
        if !has_work || !self.may_sign() {
            self.instance.pacemaker.restart_timers();
            return Ok(false);
        }
        if self.is_active() {
            self.contact_proposers(eligible);
            if self.run_round_timer() {
                return Ok(true);
            }
        }
        self.run_ping_timer();
        self.run_retransmit_timer();
        Ok(false)
    }

    /// Times out the current round once more seats have than can be malicious.
    fn join_timeouts(&mut self) {
        let (height, round) = (self.instance.height, self.instance.round);
        let shares = self.instance.votes.get(&Statement::for_timeout(height, round));
        let max_malicious_seats = self.committee.get_total_seats() - self.committee.get_quorum();
        if shares.is_none_or(|shares| shares.get_seats() <= max_malicious_seats) {
            return;
        }
        if !self.is_own(self.get_proposer(round.saturating_add(1))) {
            self.stall_round();
        } else if self.instance.pacemaker.outreach.awaited_round == round {
            // The timeouts were addressed to this voter, so their senders need no reply.
            self.time_out_round(height, round);
            self.instance.pacemaker.outreach.awaited_round = round.saturating_add(1);
        }
    }

    fn stall_round(&mut self) {
        if !self.instance.pacemaker.is_stalled()
            && let Ok(vote) = self.signer.sign_timeout(self.instance.height, self.instance.round)
        {
            self.instance.pacemaker.stall_vote = Some(vote);
            let mut recipients = self.select_retransmit_recipients();
            recipients.extend(self.term.own_index);
            self.send_message(&recipients, self.create_timeout_message(vote));
        }
    }

    /// Returns whether the timer has expired.
    fn run_round_timer(&mut self) -> bool {
        if self.instance.pacemaker.is_stalled() {
            return false;
        }
        let (height, round) = (self.instance.height, self.instance.round);
        let start = self.now.max(self.instance.earliest_proposal_time);
        let start = *self.instance.pacemaker.round_timer_started_at.get_or_insert(start);
        let deadline = start + self.get_timeout();
        let awaited_round = self.instance.pacemaker.outreach.awaited_round;
        let mut is_disconnected = false;
        if !(awaited_round == round && self.has_round_failed()) {
            is_disconnected = self.now >= deadline && !self.is_network_responsive(start);
            let deadline = deadline + MAX_PING_WAIT * u32::from(is_disconnected);
            if self.now < deadline {
                self.schedule_wakeup(deadline);
                return false;
            }
        }
        let pacemaker = &mut self.instance.pacemaker;
        pacemaker.round_timer_started_at = None;
        if is_disconnected
            || pacemaker.expired_rounds.len() == MAX_EXPIRATIONS
            || awaited_round - round >= MAX_ROUNDS_AHEAD
        {
            self.stall_round();
            return self.instance.pacemaker.is_stalled();
        }
        pacemaker.expired_rounds.push(awaited_round);
        pacemaker.outreach =
            Outreach { awaited_round: awaited_round.saturating_add(1), reported_block: None };
        self.time_out_round(height, awaited_round);
        true
    }

    /// Returns whether another member has proposed what this voter will never prepare.
    fn has_round_failed(&self) -> bool {
        let instance = &*self.instance;
        instance.candidate.as_ref().is_some_and(|candidate| candidate.verdict == Verdict::Rejected)
            && instance.decided.is_none()
            && instance.get_prepared_round() != Some(instance.round)
    }

    /// Sends the timeout of `round` to the proposer of the round after it.
    fn time_out_round(&mut self, height: u64, round: u32) {
        let proposer = self.term.schedule.get_proposer(height, round.saturating_add(1));
        if height == self.instance.height
            && let Some(message) = self.create_sign_message(true)
        {
            self.send_to_others(&[proposer], message);
        }
        if let Ok(vote) = self.signer.sign_timeout(height, round) {
            self.send_message(&[proposer], self.create_timeout_message(vote));
        }
    }

    fn create_timeout_message(&self, vote: Vote) -> VoterMessage {
        let is_current = vote.statement.height == self.instance.height;
        let prepared = self.instance.prepared.as_ref().filter(|_| is_current);
        VoterMessage::Vote { vote, prepared: prepared.map(VerifiedEvidence::to_evidence) }
    }

    /// Reports to the proposers of this height and, once this height has a value, of the next.
    fn contact_proposers(&mut self, eligible: Option<BlockId>) {
        let (height, outreach) = (self.instance.height, self.instance.pacemaker.outreach);
        self.instance.pacemaker.outreach =
            self.update_outreach(height, self.get_first_open_round(), outreach, eligible);
        let candidate = self.instance.candidate.as_ref();
        let proposed_height = candidate.map(|candidate| candidate.checkpoint.pivot_height);
        if self.committee.covers_height(height + 1)
            && eligible.zip(proposed_height).is_some_and(|(block, height)| block.height > height)
        {
            let outreach = self.instance.pacemaker.next_outreach;
            self.instance.pacemaker.next_outreach =
                self.update_outreach(height + 1, 0, outreach, eligible);
        }
    }

    /// Returns the first round of this height that may still get a proposal.
    fn get_first_open_round(&self) -> u32 {
        let instance = &*self.instance;
        let has_value =
            instance.candidate.is_some() || instance.get_prepared_round() == Some(instance.round);
        instance.round.saturating_add(u32::from(has_value))
    }

    /// Skips proposers that are expected to fail, and reports `eligible` if it is new.
    fn update_outreach(
        &mut self,
        height: u64,
        first_open_round: u32,
        mut outreach: Outreach,
        eligible: Option<BlockId>,
    ) -> Outreach {
        if outreach.awaited_round < first_open_round {
            return outreach;
        }
        let expiration_count = self.instance.pacemaker.expired_rounds.len() as u32;
        let round_limit =
            first_open_round.saturating_add(MAX_SKIPPED_ROUNDS + 2 * expiration_count);
        while outreach.awaited_round < round_limit
            && self.should_skip(height, outreach.awaited_round)
        {
            let round = outreach.awaited_round;
            if self.is_reachable(self.term.schedule.get_proposer(height, round + 1)) {
                self.time_out_round(height, round);
            }
            outreach = Outreach { awaited_round: round + 1, reported_block: None };
        }
        if let Some(eligible) = eligible.filter(|block| outreach.reported_block != Some(*block)) {
            let proposers = self.list_proposers(height, first_open_round, outreach.awaited_round);
            self.send_message(&proposers, VoterMessage::Report { height, eligible });
            outreach.reported_block = Some(eligible);
        }
        outreach
    }

    fn list_proposers(&self, height: u64, first_round: u32, last_round: u32) -> Vec<MemberIndex> {
        let rounds = first_round..=last_round;
        rounds.map(|round| self.term.schedule.get_proposer(height, round)).collect()
    }

    fn should_skip(&mut self, height: u64, round: u32) -> bool {
        let proposer = self.term.schedule.get_proposer(height, round);
        let is_expected_to_fail =
            !self.is_reachable(proposer) || self.peers.is_suspect(&self.get_key(proposer), height);
        is_expected_to_fail && self.can_reach_quorum()
    }

    /// Returns the first proposer of the next height that is not skipped, unless the term ends.
    pub fn get_next_proposer(&mut self) -> Option<MemberIndex> {
        let height = self.instance.height + 1;
        if !self.committee.covers_height(height) {
            return None;
        }
        let round = (0..MAX_SKIPPED_ROUNDS).find(|&round| !self.should_skip(height, round))?;
        Some(self.term.schedule.get_proposer(height, round))
    }

    fn run_retransmit_timer(&mut self) {
        let start = self.now.max(self.instance.earliest_proposal_time);
        let start = *self.instance.pacemaker.retransmit_timer_started_at.get_or_insert(start);
        let mut deadline = start + self.get_retransmit_delay();
        if self.now >= deadline {
            // Without links to a quorum, only a better connected proposer can make progress.
            let recipients = if self.can_reach_quorum() {
                self.select_retransmit_recipients()
            } else {
                self.list_proposers(
                    self.instance.height,
                    self.instance.round,
                    self.instance.round.saturating_add(1),
                )
            };
            self.retransmit_state(&recipients);
            self.instance.pacemaker.retransmit_timer_started_at = Some(self.now);
            self.instance.pacemaker.has_retransmitted = true;
            deadline = self.now + self.get_retransmit_delay();
        }
        self.schedule_wakeup(deadline);
    }

    /// Returns the first proposers from `round` on that are expected to work. Rule A13.
    pub fn list_backup_collectors(&self, round: u32) -> Vec<MemberIndex> {
        let mut collectors = Vec::new();
        for offset in 0..self.committee.get_total_seats() {
            let member = self.get_proposer(round.wrapping_add(offset));
            if !collectors.contains(&member)
                && self.is_reachable(member)
                && !self.peers.is_suspect(&self.get_key(member), self.instance.height)
            {
                collectors.push(member);
            }
            if collectors.len() == BACKUP_COLLECTOR_COUNT {
                break;
            }
        }
        collectors
    }

    /// Returns all members to the round's proposer. Any other voter gets the proposer, the backup
    /// collectors and the next few of the other members, which in time covers them all.
    fn select_retransmit_recipients(&mut self) -> Vec<MemberIndex> {
        let (mut members, proposer) = (self.list_members(), self.get_proposer(self.instance.round));
        if self.is_own(proposer) {
            return members;
        }
        let mut recipients = self.list_backup_collectors(self.instance.round);
        recipients.push(proposer);
        members.retain(|member| !recipients.contains(member));
        let start_index =
            usize::from(self.term.own_index.unwrap_or(0)) + self.peers.rotation_offset;
        let count = ROTATING_RECIPIENT_COUNT.min(members.len());
        recipients.extend((0..count).map(|index| members[(start_index + index) % members.len()]));
        self.peers.rotation_offset = (self.peers.rotation_offset + count) % members.len().max(1);
        recipients
    }

    /// The delay grows with the latency, so that retransmissions cannot outpace a congested network.
    fn get_retransmit_delay(&self) -> Duration {
        let pacemaker = &self.instance.pacemaker;
        if pacemaker.has_retransmitted {
            RETRANSMIT_INTERVAL.max(2 * self.latency.get_estimate())
        } else {
            FIRST_RETRANSMIT_DELAY.max(2 * self.latency.get_estimate())
        }
    }

    pub fn resend_to_new_links(&mut self, keys: &BTreeSet<PublicKey>) {
        let members: Vec<_> =
            keys.iter().filter_map(|key| self.committee.find_member(key)).collect();
        if !members.is_empty() && self.is_deciding() && self.may_sign() {
            self.retransmit_state(&members);
        }
    }

    /// Sends `members` all that they need from this voter to reach its round and make a quorum.
    fn retransmit_state(&mut self, members: &[MemberIndex]) {
        let instance = &*self.instance;
        let (height, round, outreach) =
            (instance.height, instance.round, instance.pacemaker.outreach);
        let prepared = instance.prepared.as_ref().map(VerifiedEvidence::to_evidence);
        let stall_vote = instance.pacemaker.stall_vote.filter(|_| self.is_active());
        let messages = [
            self.create_round_proof().filter(|_| round > 0 && instance.own_vote.is_none()),
            self.create_proposal_message(),
            match instance.own_vote.filter(|_| instance.own_sign.is_none()) {
                Some(vote) => Some(VoterMessage::Vote { vote, prepared }),
                None => self.create_sign_message(true).or(prepared.map(VoterMessage::Quorum)),
            },
            stall_vote.map(|vote| self.create_timeout_message(vote)),
        ];
        for message in messages.into_iter().flatten() {
            self.send_to_others(members, message);
        }
        if let Some(eligible) = outreach.reported_block {
            let mut proposers =
                self.list_proposers(height, self.get_first_open_round(), outreach.awaited_round);
            proposers.retain(|proposer| members.contains(proposer));
            self.send_to_others(&proposers, VoterMessage::Report { height, eligible });
        }
    }
}
