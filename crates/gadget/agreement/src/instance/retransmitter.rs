//! When and to whom a voter repeats its messages. Rule A13.

use std::time::Duration;

use pawl_certificate::MemberIndex;

use super::{caster::VoteCaster, pacemaker::Pacemaker, rounds::RoundState};
use crate::{VoterMessage, outbox::Outbox, view::View};

/// Time without progress after which votes are retransmitted.
const FIRST_RETRANSMIT_DELAY: Duration = Duration::from_millis(1500);
const RETRANSMIT_INTERVAL: Duration = Duration::from_secs(2);
/// A retransmission goes to the backup collectors and this many other members. Sent to all members,
/// its quadratic cost would prolong any overload that causes it.
const ROTATING_RECIPIENT_COUNT: usize = 6;

#[derive(Debug, Default)]
pub(super) struct Retransmitter {
    timer_started_at: Option<Duration>,
    /// Whether the timer has expired since the last progress.
    has_expired: bool,
    /// How far the recipients have rotated through the members.
    rotation_offset: usize,
}

impl Retransmitter {
    /// The timer starts again at the next [`Self::run_timer`].
    pub fn reset_timer(&mut self) {
        (self.timer_started_at, self.has_expired) = (None, false);
    }

    /// Returns the recipients of a retransmission, if one is due. The timer starts no sooner than
    /// `earliest_start`.
    pub fn run_timer(
        &mut self,
        view: &View,
        round: u32,
        earliest_start: Duration,
        outbox: &mut Outbox,
    ) -> Option<Vec<MemberIndex>> {
        let start = *self.timer_started_at.get_or_insert(view.now.max(earliest_start));
        let deadline = start + self.compute_delay(view);
        if view.now < deadline {
            outbox.schedule_wakeup(deadline);
            return None;
        }
        (self.timer_started_at, self.has_expired) = (Some(view.now), true);
        outbox.schedule_wakeup(view.now + self.compute_delay(view));
        // Without links to a quorum, only a better connected proposer can make progress.
        Some(if view.can_reach_quorum() {
            self.select_recipients(view, round)
        } else {
            view.list_proposers(view.height, round, round.saturating_add(1))
        })
    }

    /// Returns all members to the round's proposer. Any other voter gets the proposer, the backup
    /// collectors and the next few of the other members, which in time covers them all.
    pub fn select_recipients(&mut self, view: &View, round: u32) -> Vec<MemberIndex> {
        let (mut members, proposer) = (view.list_members(), view.get_proposer(round));
        if view.is_own(proposer) {
            return members;
        }
        let mut recipients = view.list_backup_collectors(round);
        recipients.push(proposer);
        members.retain(|member| !recipients.contains(member));
        let start_index = usize::from(view.own_index.unwrap_or(0)) + self.rotation_offset;
        let count = ROTATING_RECIPIENT_COUNT.min(members.len());
        recipients.extend((0..count).map(|index| members[(start_index + index) % members.len()]));
        self.rotation_offset = (self.rotation_offset + count) % members.len().max(1);
        recipients
    }

    /// The delay grows with the latency, so that retransmissions cannot outpace a congested network.
    fn compute_delay(&self, view: &View) -> Duration {
        let delay = if self.has_expired { RETRANSMIT_INTERVAL } else { FIRST_RETRANSMIT_DELAY };
        delay.max(2 * view.latency.get_estimate())
    }
}

/// Sends `members` all that they need from this voter to reach its round and make a quorum.
pub(super) fn retransmit_state(
    view: &View,
    rounds: &RoundState,
    caster: &VoteCaster,
    pacemaker: &Pacemaker,
    members: &[MemberIndex],
    outbox: &mut Outbox,
) {
    let create_vote =
        |vote| VoterMessage::Vote { vote, prepared: rounds.create_prepare_evidence() };
    let own_vote = caster.get_own_vote();
    let newest_vote =
        caster.create_sign_message(rounds, true).or_else(|| own_vote.map(create_vote));
    let messages = [
        rounds.create_round_proof().filter(|_| rounds.round > 0 && own_vote.is_none()),
        caster.create_proposal_message(rounds),
        newest_vote.or_else(|| rounds.create_prepare_evidence().map(VoterMessage::Quorum)),
        pacemaker.get_stall_vote().filter(|_| view.is_active()).map(create_vote),
    ];
    for message in messages.into_iter().flatten() {
        outbox.send_to_others(view, members, message);
    }
    let first_round = rounds.get_first_open_round();
    for (proposer, report) in pacemaker.get_cursor().list_reports(view, view.height, first_round) {
        if members.contains(&proposer) {
            outbox.send_to_others(view, &[proposer], report);
        }
    }
}
