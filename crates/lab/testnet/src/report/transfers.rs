//! The rates of all transfers, and how the network bore an overload.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;

use super::{Analysis, Percentiles, to_seconds};
use crate::background::COUNT_INTERVAL_US;

/// An excess wait above this is not normal.
const NORMAL_WAIT_S: f64 = 5.0;
const RESOLUTION_US: u64 = 1000;

/// Numbers of events by Unix time.
#[derive(Default)]
pub struct EventCounts(BTreeMap<u64, u64>);

impl EventCounts {
    pub fn add_events(&mut self, time_us: u64, count: u32) {
        if count > 0 {
            *self.0.entry(time_us / RESOLUTION_US * RESOLUTION_US).or_default() += u64::from(count);
        }
    }

    pub fn count_events(&self, range_us: Range<u64>) -> u64 {
        self.0.range(range_us).map(|(_, count)| count).sum()
    }

    /// Returns the events per second; NaN if `range_us` is empty.
    pub fn compute_rate(&self, range_us: Range<u64>) -> f64 {
        let range_us = range_us.start..range_us.end.max(range_us.start);
        self.count_events(range_us.clone()) as f64 / to_seconds(range_us.end - range_us.start)
    }
}

#[derive(Debug, Serialize)]
pub struct OverloadReport {
    /// The generated rate over the capacity, whether or not nodes accepted it.
    pub offered_load_factor: f64,
    /// The submitted rate over the capacity.
    pub load_factor: f64,
    /// The rate that became final one delay after the window, over the capacity.
    pub final_share_of_capacity: f64,
    /// The transfers submitted until the window's end, less those that were final one delay later.
    pub backlog_count: u64,
    /// The backlog over the capacity that the later traffic leaves.
    pub ideal_recovery_s: f64,
    /// From the window's end to the submission of the last deposit whose wait was not normal.
    /// Infinite if no deposit follows that one.
    pub recovery_s: f64,
    /// `recovery_s` minus `ideal_recovery_s`.
    pub excess_recovery_s: f64,
}

/// `waits` has the submission time and the excess wait of each deposit, sorted by time.
fn measure_recovery(waits: &[(u64, f64)], end_us: u64) -> f64 {
    let normal_count =
        waits.iter().rev().take_while(|(_, wait_s)| *wait_s <= NORMAL_WAIT_S).count();
    let (earlier, normal) = waits.split_at(waits.len() - normal_count);
    if normal.last().is_none_or(|&(time_us, _)| time_us < end_us) {
        return f64::INFINITY;
    }
    earlier.last().map_or(0.0, |(time_us, _)| to_seconds(time_us.saturating_sub(end_us)))
}

/// `wait_counts` is sorted. A further `uncredited_count` transfers have an infinite wait.
pub(super) fn compute_background_waits(
    wait_counts: &[(u64, u32)],
    uncredited_count: u64,
) -> Percentiles {
    let credited_count: u64 = wait_counts.iter().map(|(_, count)| u64::from(*count)).sum();
    let find_wait = |share: f64| {
        let mut rank = (share * (credited_count + uncredited_count) as f64).ceil();
        let interval = wait_counts.iter().find(|(_, count)| {
            rank -= f64::from(*count);
            rank <= 0.0
        });
        interval.map_or(f64::INFINITY, |(wait_us, _)| to_seconds(wait_us + COUNT_INTERVAL_US))
    };
    Percentiles { p50: find_wait(0.5), p99: find_wait(0.99), max: find_wait(1.0) }
}

impl Analysis<'_> {
    pub(super) fn measure_overload(
        &self,
        range: Range<u64>,
        capacity_per_s: f64,
    ) -> OverloadReport {
        let observations = self.observations;
        let (submitted, finalized) =
            (&observations.submitted_transfers, &observations.final_transfers);
        let final_range = range.start + self.get_delay_us()..range.end + self.get_delay_us();
        let backlog_count = (submitted.count_events(0..range.end))
            .saturating_sub(finalized.count_events(0..final_range.end));
        let traffic_end_us = submitted.0.last_key_value().map_or(0, |(time_us, _)| time_us + 1);
        let spare_capacity = capacity_per_s - submitted.compute_rate(range.end..traffic_end_us);
        let ideal_recovery_s =
            if spare_capacity > 0.0 { backlog_count as f64 / spare_capacity } else { f64::NAN };
        let recovery_s = measure_recovery(&observations.promises.excess_waits, range.end);
        let [start, end] =
            [range.start, range.end].map(|it| Duration::from_micros(it - self.start_us));
        let offered_count = self.plan.get_scenario().estimate_transfer_count(start..end);
        OverloadReport {
            offered_load_factor: offered_count / (end - start).as_secs_f64() / capacity_per_s,
            load_factor: submitted.compute_rate(range) / capacity_per_s,
            final_share_of_capacity: finalized.compute_rate(final_range) / capacity_per_s,
            backlog_count,
            ideal_recovery_s,
            recovery_s,
            excess_recovery_s: recovery_s - ideal_recovery_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uncredited_background_transfer_has_an_infinite_wait() {
        let waits = compute_background_waits(&[(0, 50), (1_900_000, 49)], 1);
        assert_eq!([waits.p50, waits.p99, waits.max], [0.1, 2.0, f64::INFINITY]);
    }

    #[test]
    fn recovery_needs_a_normal_wait_after_the_window() {
        let measure = |waits_s: &[f64]| {
            let times_us = (0..).step_by(1_000_000);
            measure_recovery(&Vec::from_iter(times_us.zip(waits_s.iter().copied())), 1_000_000)
        };
        assert_eq!(measure(&[9.0, 1.0]), 0.0);
        assert_eq!(measure(&[1.0, 9.0, 1.0, f64::INFINITY, 1.0]), 2.0);
        for waits_s in [&[][..], &[1.0], &[1.0, 1.0, 9.0]] {
            assert_eq!(measure(waits_s), f64::INFINITY, "{waits_s:?}");
        }
    }
}
