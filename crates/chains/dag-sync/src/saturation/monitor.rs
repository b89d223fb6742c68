//! Measures how long chain data waits: at this node, at its peers and at the committee.

use std::{collections::BTreeMap, mem, time::Duration};

use pawl_peers::{ConnectionId, Peer};

use super::{NORMAL_DELAY, TARGET_DELAY};
use crate::{Context, DagMessage};

/// The time constant of the moving average of the local delay.
const SMOOTHING_TIME: Duration = Duration::from_millis(500);
/// Bounds the effect of a pause of the process.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// Two ticks and a one-way delay.
const REPORT_RETENTION: Duration = Duration::from_millis(2500);
/// An unsaturated committee certifies a block within this long after the confirmation delay.
const NORMAL_FINALITY_LAG: Duration = Duration::from_secs(3);
/// About this many queues lie on the path of a checkpoint.
const FINALITY_LAG_DIVISOR: u32 = 10;
/// Without a newer checkpoint, finality is paused, which says nothing about load.
const FINALITY_LAG_RETENTION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DelayMonitor {
    sampled_at: Duration,
    local_delay: Duration,
    is_reporting: bool,
    /// Each peer's delay, and when it was received.
    reports: BTreeMap<ConnectionId, (Duration, Duration)>,
    /// Those of the last checkpoints. The least counts, so one slow proposer has no effect.
    finality_lags: [Duration; 3],
    finalized_at: Duration,
}

impl DelayMonitor {
    /// Records that the oldest queued work arrived at `queued_at`.
    pub fn record_sample(&mut self, now: Duration, queued_at: Option<Duration>) {
        let sample = queued_at.map_or(Duration::ZERO, |time| now - time).min(MAX_SAMPLE);
        let interval = now - mem::replace(&mut self.sampled_at, now);
        let weight = interval.div_duration_f64(interval + SMOOTHING_TIME);
        self.local_delay = self.local_delay.mul_f64(1.0 - weight) + sample.mul_f64(weight);
    }

    pub fn record_report(&mut self, now: Duration, connection: ConnectionId, delay_ms: u16) {
        self.reports.insert(connection, (Duration::from_millis(delay_ms.into()), now));
    }

    /// Records a checkpoint whose pivot block had `lag` more pivot time than the confirmation delay.
    pub fn record_checkpoint(&mut self, lag: Duration) {
        self.finality_lags.rotate_right(1);
        (self.finality_lags[0], self.finalized_at) = (lag, self.sampled_at);
    }

    /// Reports a significant local delay to the relay peers, and once more when it has ended.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.reports.retain(|_, (_, received_at)| context.now < *received_at + REPORT_RETENTION);
        let is_significant = self.local_delay >= NORMAL_DELAY;
        if mem::replace(&mut self.is_reporting, is_significant) || is_significant {
            let report = DagMessage::QueueDelay { delay_ms: self.local_delay.as_millis() as u16 };
            context.peers.relay(&report.into(), |_, _| true);
        }
    }

    pub fn is_saturated(&self) -> bool {
        self.local_delay > TARGET_DELAY
    }

    pub fn get_local_delay(&self) -> Duration {
        self.local_delay
    }

    /// Returns the greatest delay of others. Only peers that this node chose, or that have stake, count.
    pub fn compute_network_delay(&self, context: &Context) -> Duration {
        let compute_median = |is_counted: fn(&Peer) -> bool| {
            let peers = context.peers.iter_relay().filter(|(_, peer)| is_counted(peer));
            let get_delay = |(id, _)| self.reports.get(&id).map_or(Duration::ZERO, |it| it.0);
            find_majority_delay(peers.map(get_delay).collect())
        };
        self.compute_committee_delay(context.now)
            .max(compute_median(|peer| peer.is_outbound))
            .max(compute_median(|peer| peer.signer.is_some()))
    }

    fn compute_committee_delay(&self, now: Duration) -> Duration {
        let lag = self.finality_lags.into_iter().min();
        let lag = lag.filter(|_| now < self.finalized_at + FINALITY_LAG_RETENTION);
        lag.unwrap_or_default().saturating_sub(NORMAL_FINALITY_LAG) / FINALITY_LAG_DIVISOR
    }
}

/// Returns the greatest value that more than half of `delays`, and at least two, reach.
fn find_majority_delay(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable_by(|left, right| right.cmp(left));
    delays.get((delays.len() / 2).max(1)).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minority_of_peers_does_not_set_the_delay() {
        for (delays_s, expected_s) in [(&[9][..], 0), (&[9, 0, 9, 1], 1), (&[0, 9, 5], 5)] {
            let delays = delays_s.iter().copied().map(Duration::from_secs).collect();
            assert_eq!(find_majority_delay(delays).as_secs(), expected_s, "{delays_s:?}");
        }
    }

    #[test]
    fn only_consecutive_slow_checkpoints_count_and_a_pause_does_not() {
        let mut monitor = DelayMonitor::default();
        for expected_s in [0, 0, 1] {
            monitor.record_checkpoint(Duration::from_secs(13));
            assert_eq!(monitor.compute_committee_delay(Duration::ZERO).as_secs(), expected_s);
        }
        assert!(monitor.compute_committee_delay(FINALITY_LAG_RETENTION).is_zero());
    }
}
