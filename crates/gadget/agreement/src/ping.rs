//! Round trips to other members, which tell a silent proposer from a slow network. Rule A17.

use std::time::Duration;

use pawl_certificate::MemberIndex;

use super::{Step, VoterMessage};

/// With a third of the seats faulty, all recipients are faulty once in 6,561 times.
const PING_RECIPIENT_COUNT: usize = 8;
/// The least time before an unanswered ping is repeated.
const PING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pings {
    /// When the newest ping was sent.
    sent_at: Duration,
    /// When the newest ping that has been answered was sent.
    answered_sent_at: Duration,
}

impl Step<'_> {
    /// Takes the first answer to a ping that is newer than all answered ones.
    pub fn receive_pong(&mut self, sent_at_ns: u64) {
        let (sent_at, pings) = (Duration::from_nanos(sent_at_ns), &mut self.peers.pings);
        if pings.answered_sent_at < sent_at && sent_at <= pings.sent_at {
            pings.answered_sent_at = sent_at;
            self.latency.set_ping_time(self.now.saturating_sub(sent_at));
        }
    }

    /// Returns whether a ping that was sent after `time` has been answered, or none can be needed.
    pub fn is_network_responsive(&self, time: Duration) -> bool {
        self.peers.pings.answered_sent_at > time || self.list_ping_recipients().is_empty()
    }

    /// Pings once half of the round timeout has passed, and for as long as the answers are missing
    /// or much slower than votes. The latter corrects a round trip that includes a pause.
    /// While quorums are slow, pings once per latency to measure whether the links are.
    pub fn run_ping_timer(&mut self) {
        let Pings { sent_at, answered_sent_at } = self.peers.pings;
        let timer_start = self.instance.pacemaker.round_timer_started_at;
        let mut due_time = if self.latency.is_ping_time_suspect() {
            self.now
        } else if let Some(start) = timer_start.filter(|start| answered_sent_at <= *start) {
            start + self.get_timeout() / 2
        } else {
            Duration::MAX
        };
        let interval = PING_INTERVAL.max(self.latency.get_estimate());
        if self.latency.has_slow_quorums() {
            due_time = due_time.min(sent_at + interval);
        } else if due_time == Duration::MAX {
            return;
        }
        if answered_sent_at < sent_at {
            due_time = due_time.max(sent_at + interval);
        }
        if self.now >= due_time {
            self.peers.pings.sent_at = self.now;
            let message = VoterMessage::Ping { sent_at_ns: self.now.as_nanos() as u64 };
            self.send_to_others(&self.list_ping_recipients(), message);
            due_time = self.now + interval;
        }
        self.schedule_wakeup(due_time);
    }

    /// Returns reachable members, drawn by seats, or none if this voter is a quorum by itself.
    fn list_ping_recipients(&self) -> Vec<MemberIndex> {
        let mut recipients = Vec::new();
        let Some(own_index) = self.term.own_index else { return recipients };
        if self.get_seats(own_index) >= self.committee.get_quorum() {
            return recipients;
        }
        let first_round = self.instance.round.wrapping_add(own_index.into());
        for offset in 0..self.committee.get_total_seats() {
            let member = self.get_proposer(first_round.wrapping_add(offset));
            if member != own_index && self.is_reachable(member) && !recipients.contains(&member) {
                recipients.push(member);
            }
            if recipients.len() == PING_RECIPIENT_COUNT {
                break;
            }
        }
        recipients
    }
}
