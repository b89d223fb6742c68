//! Round trips to other members, which tell a silent proposer from a slow network. Rule A17.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{MemberIndex, PublicKey};

use crate::{VoterMessage, outbox::Outbox, view::View};

/// With a third of the seats faulty, all recipients are faulty once in 6,561 times.
const PING_RECIPIENT_COUNT: usize = 8;
/// A first ping goes to the member that answered the last one, and to only this many others.
const FIRST_PING_RECIPIENT_COUNT: usize = 2;
/// The least time before an unanswered ping is repeated.
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// After this many pings, which take over a second, a voter that has heard no member is isolated.
const MAX_SILENT_COUNT: u32 = 3;
/// These span over four minutes, which exceeds every round trip that a link survives.
const MAX_UNANSWERED_TIMES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Pinger {
    /// When the newest ping was sent.
    sent_at: Duration,
    /// When the newest ping that has been answered was sent.
    answered_sent_at: Duration,
    /// The member that answered that ping first.
    responder: Option<PublicKey>,
    /// The pings since that answer.
    unanswered_count: u32,
    /// When the pings after the answered one were sent, oldest first.
    unanswered_times: VecDeque<Duration>,
    /// The pings since any message from another member.
    silent_count: u32,
}

impl Pinger {
    pub fn observe_member_message(&mut self) {
        self.silent_count = 0;
    }

    pub fn is_isolated(&self) -> bool {
        self.silent_count >= MAX_SILENT_COUNT
    }

    /// Returns the round trip, for the first answer to a ping that is newer than all answered ones.
    /// Any other `sent_at` would let a member choose the round trip.
    pub fn receive_pong(
        &mut self,
        now: Duration,
        sender: PublicKey,
        sent_at: Duration,
    ) -> Option<Duration> {
        let index = self.unanswered_times.binary_search(&sent_at).ok()?;
        self.unanswered_times.drain(..=index);
        (self.answered_sent_at, self.responder) = (sent_at, Some(sender));
        self.unanswered_count = 0;
        Some(now.saturating_sub(sent_at))
    }

    /// Returns whether a ping that was sent after `time` has been answered, or none can be needed.
    pub fn is_network_responsive(&self, view: &View, round: u32, time: Duration) -> bool {
        self.answered_sent_at > time || draw_recipients(view, round, 1).is_empty()
    }

    /// Pings shortly before `round_timer`, a start and a length, ends, and for as long as the
    /// answers are missing or much slower than votes. The latter corrects a round trip that includes
    /// a pause. While quorums are slow, pings once per latency to measure whether the links are.
    pub fn run_timer(
        &mut self,
        view: &View,
        round: u32,
        round_timer: Option<(Duration, Duration)>,
        outbox: &mut Outbox,
    ) {
        let mut due_time = match round_timer {
            _ if view.latency.is_ping_time_outlier() => view.now,
            Some((start, length)) if self.answered_sent_at <= start => {
                start + length - (2 * view.latency.get_round_trip()).min(length / 4)
            }
            _ => Duration::MAX,
        };
        let interval = PING_INTERVAL.max(view.latency.get_estimate());
        if view.latency.has_slow_quorums() {
            due_time = due_time.min(self.sent_at + interval);
        } else if due_time == Duration::MAX {
            return;
        }
        if self.unanswered_count > 0 {
            due_time = due_time.max(self.compute_repeat_time(view, interval));
        }
        if view.now >= due_time {
            self.sent_at = view.now;
            if self.unanswered_times.len() == MAX_UNANSWERED_TIMES {
                self.unanswered_times.pop_front();
            }
            if view.now > self.unanswered_times.back().copied().unwrap_or(self.answered_sent_at) {
                self.unanswered_times.push_back(view.now);
            }
            let message = VoterMessage::Ping { sent_at_ns: view.now.as_nanos() as u64 };
            outbox.send_to_others(view, &self.list_recipients(view, round), message);
            self.unanswered_count = self.unanswered_count.saturating_add(1);
            self.silent_count = self.silent_count.saturating_add(1);
            due_time = self.compute_repeat_time(view, interval);
        }
        outbox.schedule_wakeup(due_time);
    }

    /// The few recipients of a first ping may all be faulty, so it is repeated sooner.
    fn compute_repeat_time(&self, view: &View, interval: Duration) -> Duration {
        let first_interval = interval.min(view.latency.compute_timeout_limit() / 3);
        self.sent_at + if self.unanswered_count == 1 { first_interval } else { interval }
    }

    /// Each repetition goes to other members.
    fn list_recipients(&self, view: &View, round: u32) -> Vec<MemberIndex> {
        let responder = self.responder.filter(|_| self.unanswered_count == 0);
        let responder = responder.and_then(|key| view.committee.find_member(&key));
        let count = responder.map_or(PING_RECIPIENT_COUNT, |_| FIRST_PING_RECIPIENT_COUNT);
        let offset = self.unanswered_count.wrapping_mul(PING_RECIPIENT_COUNT as u32);
        let mut recipients = draw_recipients(view, round.wrapping_add(offset), count);
        recipients.extend(responder);
        recipients
    }
}

/// Returns reachable members, drawn by seats, or none if this voter is a quorum by itself.
fn draw_recipients(view: &View, round: u32, count: usize) -> Vec<MemberIndex> {
    let needs_others = |index: &MemberIndex| view.get_seats(*index) < view.committee.get_quorum();
    let Some(own_index) = view.own_index.filter(needs_others) else { return Vec::new() };
    let is_recipient = |member| member != own_index && view.is_reachable(member);
    view.select_proposers(round.wrapping_add(own_index.into()), count, is_recipient)
}
