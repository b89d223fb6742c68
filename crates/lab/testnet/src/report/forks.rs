//! What a pool released, and what the honest nodes did with it.

use std::collections::HashSet;

use pawl_adversary::Release;
use pawl_certificate::Hash;
use pawl_history::{Id, Percentiles};
use serde::Serialize;

use super::{
    Analysis, Extent, faults::Occurrences, get_clock_error, observations::TipChange, to_seconds,
};
use crate::scenario::compute_transaction_hash;

/// Counts and extents over the distinct releases.
#[derive(Debug, Serialize)]
pub struct ForkReport {
    pub release_count: usize,
    /// Those with more work than the public chain above their fork point.
    pub heavier_count: usize,
    /// Those that descended from the newest checkpoint, and so could win.
    pub live_count: usize,
    /// Those whose tip is a final pivot block at the end.
    pub final_count: usize,
    pub block_count: Extent,
    pub fork_weight: Extent,
    #[serde(rename = "rival_weight")]
    pub public_weight: Extent,
    /// The public pivot blocks above the fork point.
    #[serde(rename = "rival_depth")]
    pub public_depth: Extent,
    /// The pivot blocks that did leave the pool's pivot chain.
    pub displaced_depth: Extent,
    /// The links on which the pool's nodes announced them.
    pub announced_link_count: usize,
    pub refusal_count: usize,
    /// From the pool's announcement to an honest node's refusal.
    pub refusal_s: Percentiles,
    pub double_spent_count: usize,
    /// The public halves of the double spends that the exchange credited.
    pub double_spent_credited_count: usize,
    pub before_first_handoff_count: usize,
    pub after_first_handoff_count: usize,
    /// The least time between a release and a handoff.
    pub min_handoff_distance_s: f64,
    /// The nodes with an old disk that adopted a fork from below the checkpoint.
    #[serde(rename = "deceived_node_count")]
    pub eclipsed_node_count: usize,
    /// From such a node's first verified certificate above the fork point until it left the fork.
    #[serde(rename = "deceived_recovery_s")]
    pub eclipsed_recovery_s: Percentiles,
}

fn get_tip_id(release: &Release) -> Id {
    Id::from_bytes(&release.tip.hash.0)
}

/// Returns the time from the announcement that a refusal at `time_us` answers. The clock of the
/// node's host may put the refusal up to `clock_error_us` before that announcement.
fn measure_refusal_us(announcement_times_us: &[u64], time_us: u64, clock_error_us: u64) -> u64 {
    let candidates = announcement_times_us.iter().filter(|&&it| it <= time_us + clock_error_us);
    candidates.min_by_key(|it| it.abs_diff(time_us)).map_or(0, |&it| time_us.saturating_sub(it))
}

/// Returns how long a node stayed on `fork` after it knew better. `None` if it was never on it.
fn measure_recovery(changes: &[TipChange], fork: &HashSet<Id>, fork_height: u64) -> Option<f64> {
    let later = &changes[changes.iter().position(|change| fork.contains(&change.tip))?..];
    let Some(recovery) = later.iter().position(|change| !fork.contains(&change.tip)) else {
        return Some(f64::INFINITY);
    };
    let informed = later[..recovery].iter().find(|it| it.certified_pivot_height > fork_height);
    let informed = informed.unwrap_or(&later[recovery]);
    Some(to_seconds(
        later[recovery].time_us.saturating_sub(informed.time_us) + informed.processing_us,
    ))
}

impl Analysis<'_> {
    /// Yields `tip` and its ancestors, as far as the history has them.
    fn iter_chain(&self, tip: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(tip), |id| self.observations.blocks.get(id).map(|it| it.parent))
    }

    fn list_refusal_times(&self, tips: &HashSet<Id>) -> Vec<f64> {
        let refusals = self.observations.refusals.iter().filter(|(_, node, tip)| {
            // A node with an old disk may rightly accept the fork at first.
            tips.contains(tip) && !self.observations.tip_changes.contains_key(node)
        });
        let clock_error_us = get_clock_error(self.plan).as_micros() as u64;
        let measure_refusal = |(time_us, _, tip): &(u64, _, Id)| {
            let announcements = &self.observations.announcement_times_us[tip];
            to_seconds(measure_refusal_us(announcements, *time_us, clock_error_us))
        };
        refusals.map(measure_refusal).collect()
    }

    fn list_recovery_times(&self, release: &Release) -> Vec<f64> {
        let fork =
            self.iter_chain(get_tip_id(release)).take(release.block_count as usize).collect();
        let nodes = self.observations.tip_changes.values();
        nodes.filter_map(|it| measure_recovery(it, &fork, release.fork_point.height)).collect()
    }

    /// Returns the index of each fault that spends a coin or a nonce, and the hash of its public transaction.
    fn list_fault_subjects(&self) -> Vec<(usize, Hash)> {
        let (plan, network) = (self.plan, self.network);
        if network.manifest.work_chain.is_some() {
            let spends = plan.list_coin_spends(network).into_iter().flatten();
            return spends
                .map(|it| (it.fault_index, compute_transaction_hash(it.get_subject())))
                .collect();
        }
        let transactions = plan.create_fault_transactions(&network.manifest.chain_id);
        transactions.iter().map(|it| (it.fault_index, it.get_subject().get_hash())).collect()
    }

    pub(super) fn measure_forks(&self, occurrences: &Occurrences<'_>) -> ForkReport {
        let observations = self.observations;
        let is_own =
            |fault_index: usize| occurrences.iter().any(|(index, _)| *index == fault_index);
        let reports =
            observations.releases.iter().filter(|(_, fault_index, _)| is_own(*fault_index));
        let mut tips = HashSet::new();
        let releases = reports.clone().filter(|(.., release)| tips.insert(get_tip_id(release)));
        let (times_us, releases): (Vec<u64>, Vec<_>) =
            releases.map(|(time, _, it)| (*time, it)).unzip();
        let count = |predicate: &dyn Fn(&Release) -> bool| {
            releases.iter().filter(|it| predicate(it)).count()
        };
        let measure = |get_value: fn(&Release) -> u64| {
            Extent::from_values(releases.iter().map(|release| get_value(release) as f64))
        };

        let final_pivot = observations.certificates.values().last().map(|(_, facts)| facts.pivot);
        let final_chain: HashSet<_> =
            final_pivot.into_iter().flat_map(|it| self.iter_chain(it)).collect();
        let refusal_times = self.list_refusal_times(&tips);
        let dead_releases = releases.iter().filter(|release| !release.is_live);
        let recovery_times: Vec<_> =
            dead_releases.flat_map(|it| self.list_recovery_times(it)).collect();
        let double_spends = self.list_fault_subjects();
        let double_spends = double_spends.iter().filter(|(fault_index, _)| is_own(*fault_index));
        let double_spends = double_spends.map(|(_, hash)| Id::from_bytes(&hash.0));
        let first_handoff_us = self.iter_handoff_times().next().unwrap_or(u64::MAX);
        let early_count = times_us.iter().filter(|&&time_us| time_us < first_handoff_us).count();
        let handoff_distances = (self.iter_handoff_times()).flat_map(|handoff_us| {
            times_us.iter().map(move |time_us| time_us.abs_diff(handoff_us))
        });
        ForkReport {
            release_count: releases.len(),
            heavier_count: count(&|release| release.fork_weight > release.public_weight),
            live_count: count(&|release| release.is_live),
            final_count: tips.intersection(&final_chain).count(),
            block_count: measure(|release| release.block_count),
            fork_weight: measure(|release| release.fork_weight),
            public_weight: measure(|release| release.public_weight),
            public_depth: measure(|release| release.public_depth),
            displaced_depth: measure(|release| release.displaced_depth),
            announced_link_count: reports.map(|(.., release)| release.peer_count).sum(),
            refusal_count: refusal_times.len(),
            refusal_s: Percentiles::from_samples(refusal_times),
            double_spent_count: double_spends.clone().count(),
            double_spent_credited_count: (double_spends)
                .filter(|id| observations.credit_times_us.contains_key(id))
                .count(),
            before_first_handoff_count: early_count,
            after_first_handoff_count: releases.len() - early_count,
            min_handoff_distance_s: handoff_distances.min().map_or(f64::INFINITY, to_seconds),
            eclipsed_node_count: recovery_times.len(),
            eclipsed_recovery_s: Percentiles::from_samples(recovery_times),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_within_the_clock_error_before_a_replay_answers_that_replay() {
        let measure = |time_us| measure_refusal_us(&[0, 10_000_000], time_us, 250_000);
        assert_eq!(measure(9_996_000), 0);
        assert_eq!(measure(9_700_000), 9_700_000);
        assert_eq!(measure(10_300_000), 300_000);
    }
}
