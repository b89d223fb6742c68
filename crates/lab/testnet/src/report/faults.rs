//! The evidence that each fault happened, and how the network recovered from it.

use std::collections::{BTreeMap, BTreeSet};

use pawl_api::TransactionStatus;
use pawl_history::{CommitteeFacts, Id};
use serde::Serialize;

use super::{
    Analysis, Extent,
    forks::ForkReport,
    interval::{IntervalReport, Resources},
    to_seconds,
    views::ViewReport,
};
use crate::{
    measurement::counter,
    scenario::{Action, Branch, PlannedFault},
};

/// The bound on the staleness of a current node.
const MAX_CURRENT_LAG_US: u64 = 5_000_000;

/// The occurrences of one fault, with their indexes in the plan. Never empty.
pub(super) type Occurrences<'a> = [(usize, &'a PlannedFault)];

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub occurrence_count: usize,
    pub node_count: usize,
    /// The target's seats in the committees from the first start to the last end.
    pub seats: Extent,
    /// What the fault did, summed over nodes and occurrences.
    pub counts: BTreeMap<String, u64>,
    /// From the first start to the last end.
    pub during: IntervalReport,
    /// The target's own resources in that time.
    pub target: Resources,
    /// From an occurrence's end to the next checkpoint; the worst one.
    pub first_certificate_after_s: f64,
    /// From an occurrence's end until all earlier deposits are credited; the worst one.
    pub backlog_credited_after_s: f64,
    /// From an occurrence's end until a node of the target is current; the worst one.
    pub current_after_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forks: Option<ForkReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stake: Option<StakeReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub views: Option<ViewReport>,
}

/// Counts of the target's keys.
#[derive(Debug, Serialize)]
pub struct StakeReport {
    /// Their transaction was seen to take effect in the latest state.
    pub mined_count: usize,
    pub final_count: usize,
    /// A final transaction used the same nonce.
    pub failed_count: usize,
    /// They have a seat in some committee.
    pub seated_count: usize,
}

/// Returns the counters of an action. Those marked `true` prove that it was injected.
fn list_counters(action: &Action, has_end: bool) -> Vec<(String, bool)> {
    let counters: &[(&str, bool)] = match action {
        Action::Kill(_) | Action::PowerLoss(_) => {
            &[(counter::KILLED_NODES, true), (counter::RESTARTED_NODES, has_end)]
        }
        Action::Pause {} => &[(counter::PAUSED_NODES, true)],
        Action::Partition { .. } => &[(counter::DROPPED_FRAMES, true)],
        Action::Lag(_) => &[(counter::DELAYED_MESSAGES, true)],
        Action::ClockSkew { .. } => {
            &[(counter::ADJUSTED_NODES, true), (counter::SKEWED_BLOCKS, false)]
        }
        Action::ScaleHashRate { .. } => &[(counter::ADJUSTED_NODES, true)],
        Action::Mine { .. } => &[(counter::SERVED_BODIES, false), (counter::REPLAYS, false)],
        Action::StockFork(_) => &[
            (counter::BORDER_ADOPTIONS, true),
            (counter::TEMPLATE_CHECKS, false),
            (counter::WALLET_CHECKS, false),
        ],
        Action::EmptyBlocks { .. } => &[
            (counter::EMPTY_BLOCKS, true),
            (counter::INVALID_BLOCKS, false),
            (counter::PROBED_INVALID_BLOCKS, false),
        ],
        Action::PauseConsumer {} => &[(counter::CONSUMER_STOPS, true)],
        Action::RestartConsumer { .. } => {
            &[(counter::CONSUMER_STOPS, true), (counter::REPLAYED_CHECKPOINTS, false)]
        }
        Action::Misbehave { behaviors, .. } => {
            return behaviors.iter().map(|&it| (counter::format_behavior(it), false)).collect();
        }
        Action::LockStake(_) | Action::UnlockStake(_) => &[],
    };
    counters.iter().map(|&(name, is_proof)| (name.into(), is_proof)).collect()
}

/// Returns the first time from `start_us` at which a node has every checkpoint that has been final for
/// [`MAX_CURRENT_LAG_US`]. `heights` has its height by time, and `finality_times_us` a time by height.
fn find_current_time(
    mut heights: impl Iterator<Item = (u64, u64)>,
    finality_times_us: &BTreeMap<u64, u64>,
    start_us: u64,
) -> Option<u64> {
    let is_current = |&(time_us, height): &(u64, u64)| {
        let successor = finality_times_us.range(height + 1..).next();
        time_us >= start_us && successor.is_none_or(|(_, it)| it + MAX_CURRENT_LAG_US >= time_us)
    };
    heights.find(is_current).map(|(time_us, _)| time_us)
}

impl Analysis<'_> {
    /// Returns why the history does not show that an occurrence was injected.
    pub(super) fn find_missing_evidence(&self, fault_index: usize) -> Option<String> {
        let (observations, fault) = (self.observations, &self.plan.faults[fault_index]);
        let action = self.plan.get_action(fault);
        let counters = list_counters(action, fault.end.is_some());
        let get_count =
            |name: &String| *observations.effects.get(&(fault_index, name.clone())).unwrap_or(&0);
        let node_count = fault.nodes.iter().filter(|&&index| !self.is_lost(index)).count() as u64;
        if node_count == 0 && !fault.nodes.is_empty() {
            return Some("all nodes of its target are on lost hosts".into());
        }
        for (name, _) in counters.iter().filter(|(_, is_proof)| *is_proof) {
            let expected = if name.ends_with("_nodes") { node_count } else { 1 };
            if get_count(name) < expected {
                return Some(format!("{name} is {}, below {expected}", get_count(name)));
            }
        }
        let is_known = |node: &usize| {
            observations
                .stake_statuses
                .iter()
                .any(|it| (it.0, it.1 as usize) == (fault_index, *node))
        };
        let reason = match action {
            Action::Mine { .. } if observations.releases.iter().all(|it| it.1 != fault_index) => {
                "the pool released no block"
            }
            Action::Misbehave { .. } if counters.iter().all(|(name, _)| get_count(name) == 0) => {
                "no signer had an occasion to misbehave"
            }
            Action::LockStake(change) | Action::UnlockStake(change)
                if !matches!(change.branch, Branch::Fork(_))
                    && !fault.nodes.iter().all(is_known) =>
            {
                "the exchange's nodes never saw a stake transaction"
            }
            _ => return None,
        };
        Some(reason.into())
    }

    pub(super) fn measure_fault(&self, occurrences: &Occurrences<'_>) -> FaultReport {
        let (first, action) = (occurrences[0].1, self.plan.get_action(occurrences[0].1));
        let span = self.get_fault_range(first).start
            ..self.get_fault_range(occurrences[occurrences.len() - 1].1).end;
        let mut counts: BTreeMap<_, _> =
            list_counters(action, true).into_iter().map(|(name, _)| (name, 0)).collect();
        for ((fault_index, name), count) in &self.observations.effects {
            if occurrences.iter().any(|(index, _)| index == fault_index) {
                *counts.entry(name.clone()).or_default() += count;
            }
        }
        let find_worst = |measure: fn(&Self, u64) -> f64| {
            let ends = occurrences.iter().map(|(_, fault)| self.get_fault_range(fault).end);
            ends.map(|end_us| measure(self, end_us)).fold(f64::NAN, f64::max)
        };
        let nodes = first.nodes.iter().map(|&index| &self.network.manifest.nodes[index]);
        let keys: BTreeSet<_> =
            nodes.filter_map(|node| Some(Id::from_bytes(&node.public_key?.0))).collect();
        let count_seats = |committee: &CommitteeFacts| {
            committee
                .members
                .iter()
                .filter(|it| keys.contains(&it.0))
                .map(|it| f64::from(it.1))
                .sum()
        };
        let terms = self.find_term_at(span.start)..=self.find_term_at(span.end);
        let committees =
            self.observations.committees.iter().filter(|(term, _)| terms.contains(term));
        FaultReport {
            occurrence_count: occurrences.len(),
            node_count: first.nodes.len(),
            seats: Extent::from_values(committees.map(|(_, committee)| count_seats(committee))),
            counts,
            target: self.measure_nodes(&first.nodes, &span),
            during: self.measure_interval(span),
            first_certificate_after_s: find_worst(Self::measure_first_certificate),
            backlog_credited_after_s: find_worst(Self::measure_backlog),
            current_after_s: (occurrences.iter())
                .flat_map(|(_, fault)| {
                    fault.nodes.iter().map(|&node| self.measure_catch_up(fault, node))
                })
                .fold(f64::NAN, f64::max),
            forks: matches!(action, Action::Mine { .. } | Action::StockFork(_))
                .then(|| self.measure_forks(occurrences)),
            stake: action.get_stake_change().map(|_| self.measure_stake(occurrences, &keys)),
            views: matches!(action, Action::Lag(_)).then(|| self.measure_views(occurrences)),
        }
    }

    fn find_term_at(&self, time_us: u64) -> u64 {
        self.iter_handoff_times().filter(|&handoff_us| handoff_us <= time_us).count() as u64
    }

    fn measure_first_certificate(&self, end_us: u64) -> f64 {
        let times = self.observations.finality_times_us.values();
        times
            .filter_map(|time_us| time_us.checked_sub(end_us))
            .min()
            .map_or(f64::INFINITY, to_seconds)
    }

    fn measure_catch_up(&self, fault: &PlannedFault, node: usize) -> f64 {
        let Some(samples) = self.observations.samples.get(&(node as u32)) else { return f64::NAN };
        let heights = samples.iter().map(|(time_us, sample)| (*time_us, sample.checkpoint_height));
        let end_us = self.get_fault_range(fault).end;
        find_current_time(heights, &self.observations.finality_times_us, end_us)
            .map_or(f64::INFINITY, |time_us| to_seconds(time_us - end_us))
    }

    fn measure_backlog(&self, end_us: u64) -> f64 {
        let backlog = self.observations.promises.excess_waits.iter().filter(|it| it.0 < end_us);
        let delay_s = to_seconds(self.get_delay_us());
        backlog
            .map(|&(time_us, wait_s)| (delay_s + wait_s - to_seconds(end_us - time_us)).max(0.0))
            .fold(f64::NAN, f64::max)
    }

    fn measure_stake(&self, occurrences: &Occurrences<'_>, keys: &BTreeSet<Id>) -> StakeReport {
        let count_status = |expected| {
            let statuses =
                self.observations.stake_statuses.iter().filter(|(fault_index, _, status)| {
                    *status == expected && occurrences.iter().any(|(index, _)| index == fault_index)
                });
            statuses.map(|(_, node, _)| node).collect::<BTreeSet<_>>().len()
        };
        let is_seated = |key: &&Id| {
            let mut members = self.observations.committees.values().flat_map(|it| &it.members);
            members.any(|(member, _)| member == *key)
        };
        StakeReport {
            mined_count: count_status(TransactionStatus::Mined),
            final_count: count_status(TransactionStatus::Final),
            failed_count: count_status(TransactionStatus::Failed),
            seated_count: keys.iter().filter(is_seated).count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_that_only_keeps_its_distance_is_never_current() {
        const SECOND: u64 = 1_000_000;
        let finality_times_us = (1..=100).map(|height| (height, height * SECOND)).collect();
        let find_time = |get_height: fn(u64) -> u64| {
            let heights = (0..100).map(|time_s| (time_s * SECOND, get_height(time_s)));
            find_current_time(heights, &finality_times_us, 40 * SECOND)
        };
        assert_eq!(find_time(|time_s| time_s.saturating_sub(20)), None);
        assert_eq!(
            find_time(|time_s| (2 * time_s).saturating_sub(60).min(time_s)),
            Some(54 * SECOND)
        );
        assert_eq!(find_time(|time_s| time_s), Some(40 * SECOND));
    }
}
