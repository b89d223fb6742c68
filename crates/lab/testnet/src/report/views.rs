//! How far the signers' views differed under a lag, and what a naive voting rule would have done.

use std::{collections::HashMap, time::Duration};

use pawl_certificate::compute_quorum;
use pawl_history::{Id, Percentiles};
use serde::Serialize;

use super::{Analysis, Extent, faults::Occurrences};
use crate::measurement::View;

/// Percentiles over the ticks at which all signers recorded their views.
#[derive(Debug, Serialize)]
pub struct ViewReport {
    /// During the lag: the number of different pivot tips.
    pub distinct_tip_count: Percentiles,
    /// During the lag: the highest tip's height minus the lowest's.
    pub tip_height_spread: Percentiles,
    /// One delay later: the number of different newest eligible blocks.
    pub distinct_eligible_count: Percentiles,
    pub own_block: OwnBlockReport,
}

/// The rule "each signs its own newest eligible block", applied at each tick one delay after the
/// lag, with the seats of the genesis committee and no time for messages.
#[derive(Debug, Serialize)]
pub struct OwnBlockReport {
    pub tick_count: usize,
    /// The seats of the block with the most votes.
    pub largest_vote_seats: Percentiles,
    /// The share of the ticks at which that was a quorum.
    pub quorum_share: f64,
    /// The different blocks that it would have certified.
    pub certified_count: usize,
    /// The checkpoints that the real rule certified in the same ticks.
    pub actual_checkpoint_count: usize,
    /// The longest time in which it would have certified nothing new.
    pub max_gap_s: f64,
}

fn count_distinct(views: &[View], get_id: fn(&View) -> Id) -> f64 {
    views.iter().map(get_id).collect::<std::collections::HashSet<_>>().len() as f64
}

impl Analysis<'_> {
    /// Returns, per occurrence, the ticks of its interval shifted by `offset`.
    fn select_ticks(
        &self,
        occurrences: &Occurrences<'_>,
        offset: Duration,
    ) -> Vec<Vec<(u64, &[View])>> {
        let to_tick =
            |time: Duration| u64::try_from((time + offset).as_millis()).unwrap_or(u64::MAX);
        let select = |(_, fault): &(_, &crate::scenario::PlannedFault)| {
            let ticks = to_tick(fault.start)..fault.end.map_or(u64::MAX, to_tick);
            self.observations.views.range(ticks).map(|(&tick, views)| (tick, &views[..])).collect()
        };
        occurrences.iter().map(select).collect()
    }

    /// Returns the newest eligible block with the most seats, and those seats.
    fn find_largest_vote(&self, views: &[View]) -> (u32, Id) {
        let mut votes = HashMap::<_, u32>::new();
        for view in views {
            *votes.entry(view.eligible).or_default() += self.plan.nodes[view.node as usize].seats;
        }
        votes.into_iter().map(|(block, seats)| (seats, block)).max().unwrap_or_default()
    }

    fn simulate_own_block_rule(&self, intervals: &[Vec<(u64, &[View])>]) -> OwnBlockReport {
        let quorum = compute_quorum(self.plan.get_scenario().chain.seat_count);
        let (mut seats, mut certified_count, mut actual_checkpoint_count, mut max_gap_ms) =
            (vec![], 0, 0, 0);
        for ticks in intervals.iter().filter(|ticks| !ticks.is_empty()) {
            let (mut certified_ms, mut certified_block) = (ticks[0].0, None);
            for &(tick_ms, views) in ticks {
                let (largest_seats, block) = self.find_largest_vote(views);
                seats.push(largest_seats);
                max_gap_ms = max_gap_ms.max(tick_ms - certified_ms);
                if largest_seats >= quorum && certified_block.replace(block) != Some(block) {
                    (certified_ms, certified_count) = (tick_ms, certified_count + 1);
                }
            }
            let [first_us, last_us] =
                [0, ticks.len() - 1].map(|it| self.start_us + ticks[it].0 * 1000);
            let times = self.observations.finality_times_us.values();
            actual_checkpoint_count += times.filter(|it| (first_us..=last_us).contains(it)).count();
        }
        OwnBlockReport {
            tick_count: seats.len(),
            quorum_share: seats.iter().filter(|&&it| it >= quorum).count() as f64
                / seats.len() as f64,
            largest_vote_seats: Percentiles::from_samples(seats.into_iter().map(f64::from)),
            certified_count,
            actual_checkpoint_count,
            max_gap_s: max_gap_ms as f64 / 1000.0,
        }
    }

    pub(super) fn measure_views(&self, occurrences: &Occurrences<'_>) -> ViewReport {
        let during = self.select_ticks(occurrences, Duration::ZERO);
        let later =
            self.select_ticks(occurrences, self.plan.get_scenario().chain.confirmation_delay);
        let summarize = |intervals: &[Vec<(u64, &[View])>], measure: fn(&[View]) -> f64| {
            Percentiles::from_samples(intervals.iter().flatten().map(|(_, views)| measure(views)))
        };
        ViewReport {
            distinct_tip_count: summarize(&during, |views| count_distinct(views, |view| view.tip)),
            tip_height_spread: summarize(&during, |views| {
                let heights = Extent::from_values(views.iter().map(|view| view.tip_height as f64));
                heights.max - heights.min
            }),
            distinct_eligible_count: summarize(&later, |views| {
                count_distinct(views, |it| it.eligible)
            }),
            own_block: self.simulate_own_block_rule(&later),
        }
    }
}
