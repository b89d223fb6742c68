//! The measurements of one interval: the whole run, a window or a fault.

use std::ops::Range;

use pawl_history::Percentiles;
use serde::Serialize;

use super::{Analysis, to_seconds, transfers::OverloadReport};
use crate::{measurement::Sample, scenario::Role};

/// The runner measures the disks at the bounds of each window, and at most this much later.
const MAX_DISK_SAMPLE_DELAY_US: u64 = 2_000_000;

#[derive(Debug, Serialize)]
pub struct IntervalReport {
    pub start_s: f64,
    pub end_s: f64,
    /// The deposits submitted in the interval, without the double-spent ones.
    pub deposit_count: usize,
    /// For those deposits: submission to verified credit, minus the delay.
    pub excess_wait_s: Percentiles,
    /// For each pivot block published in the interval: that time plus the delay, to verified credit.
    pub pivot_wait_s: Percentiles,
    /// Deposits and background transfers, by the time of their submission and of their credit.
    pub submitted_transfers_per_s: f64,
    pub final_transfers_per_s: f64,
    pub block_count: usize,
    pub checkpoint_count: usize,
    pub handoff_count: usize,
    /// The longest time without a new checkpoint, from the first delay onward; NaN before it.
    pub max_checkpoint_gap_s: f64,
    /// The part of that which mining explains: the longest time in which no final pivot block came due.
    pub max_pivot_gap_s: f64,
    /// On honest nodes that are not restored from an old disk. `None` without a sample.
    pub max_reorg_depth: Option<u64>,
    pub node_cpu_ms_per_s: Percentiles,
    pub node_peak_rss_mib: Percentiles,
    pub node_memory_growth_mib: Percentiles,
    pub signers: Resources,
    pub non_signers: Resources,
    /// For a window with a `capacity_per_s`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overload: Option<OverloadReport>,
}

/// Percentiles over honest nodes.
#[derive(Debug, Serialize)]
pub struct Resources {
    pub node_count: usize,
    pub cpu_ms_per_s: Percentiles,
    pub peak_rss_mib: Percentiles,
    /// The peak in the interval, above the memory at its start.
    pub memory_growth_mib: Percentiles,
    pub sent_kib_per_s: Percentiles,
    pub received_kib_per_s: Percentiles,
    /// Over the transfers that became final in the interval.
    pub cpu_us_per_transfer: Percentiles,
    pub written_bytes_per_transfer: Percentiles,
    /// The data directory at the end of the run.
    pub disk_mib: Percentiles,
    /// In a window, its size at the end minus that at the start.
    pub disk_growth_mib: Percentiles,
}

/// One node's totals in an interval.
#[derive(Default)]
struct Usage {
    duration_s: f64,
    cpu_us: u64,
    sent_bytes: u64,
    received_bytes: u64,
    written_bytes: Option<u64>,
    first_rss_kib: Option<u64>,
    peak_rss_kib: u64,
    disk_bytes: Option<u64>,
    disk_growth_mib: Option<f64>,
    reorg_depth: u64,
}

/// Sums the differences between consecutive samples of one process whose midpoint is in `range`.
/// Memory is taken from every pair that overlaps it.
fn sum_usage(samples: &[(u64, Sample)], range: &Range<u64>) -> Usage {
    let mut usage = Usage::default();
    for &[(start_us, before), (end_us, after)] in samples.array_windows() {
        if after.is_first || end_us <= range.start || start_us >= range.end {
            continue;
        }
        usage.first_rss_kib.get_or_insert(before.rss_kib);
        // A new high-water mark was reached between the two samples.
        let has_new_peak = after.peak_rss_kib > before.peak_rss_kib;
        let peak_rss_kib = if has_new_peak { after.peak_rss_kib } else { after.rss_kib };
        usage.peak_rss_kib = usage.peak_rss_kib.max(peak_rss_kib).max(before.rss_kib);
        if range.contains(&start_us.midpoint(end_us)) {
            usage.duration_s += to_seconds(end_us.saturating_sub(start_us));
            usage.cpu_us += after.cpu_us.saturating_sub(before.cpu_us);
            usage.sent_bytes += after.sent_bytes.saturating_sub(before.sent_bytes);
            usage.received_bytes += after.received_bytes.saturating_sub(before.received_bytes);
            if let Some((after, before)) = after.written_bytes.zip(before.written_bytes) {
                *usage.written_bytes.get_or_insert(0) += after.saturating_sub(before);
            }
            usage.reorg_depth = usage.reorg_depth.max(after.reorg_depth);
        }
    }
    usage
}

fn summarize_usage<'a>(
    nodes: impl Iterator<Item = &'a Usage> + Clone,
    transfers_per_s: f64,
) -> Resources {
    let summarize_per_transfer = |get_total: fn(&Usage) -> Option<u64>| {
        let divide = |it: &Usage| Some(get_total(it)? as f64 / it.duration_s / transfers_per_s);
        Percentiles::from_samples(nodes.clone().filter_map(divide))
    };
    let summarize =
        |get_value: fn(&Usage) -> f64| Percentiles::from_samples(nodes.clone().map(get_value));
    let disk_mib = nodes.clone().filter_map(|it| Some(it.disk_bytes? as f64 / f64::from(1 << 20)));
    Resources {
        node_count: nodes.clone().count(),
        cpu_ms_per_s: summarize(|it| it.cpu_us as f64 / 1000.0 / it.duration_s),
        peak_rss_mib: summarize(|it| it.peak_rss_kib as f64 / 1024.0),
        memory_growth_mib: summarize(|it| {
            (it.peak_rss_kib - it.first_rss_kib.unwrap_or(0)) as f64 / 1024.0
        }),
        sent_kib_per_s: summarize(|it| it.sent_bytes as f64 / 1024.0 / it.duration_s),
        received_kib_per_s: summarize(|it| it.received_bytes as f64 / 1024.0 / it.duration_s),
        cpu_us_per_transfer: summarize_per_transfer(|it| Some(it.cpu_us)),
        written_bytes_per_transfer: summarize_per_transfer(|it| it.written_bytes),
        disk_mib: Percentiles::from_samples(disk_mib),
        disk_growth_mib: Percentiles::from_samples(
            nodes.clone().filter_map(|it| it.disk_growth_mib),
        ),
    }
}

impl Analysis<'_> {
    /// Returns the time of each handoff: the first report of the last checkpoint of a term.
    pub(super) fn iter_handoff_times(&self) -> impl Iterator<Item = u64> {
        let term_length = self.plan.get_scenario().chain.term_length;
        let times = self.observations.finality_times_us.iter();
        times.filter(move |(height, _)| *height % term_length == 0).map(|(_, &time_us)| time_us)
    }

    /// Returns, for each final pivot block, when it became public and its wait in seconds.
    pub(super) fn list_pivot_waits(&self) -> Vec<(u64, f64)> {
        let observations = self.observations;
        let (mut waits, mut previous_pivot) = (Vec::new(), None);
        for (verified_us, certificate) in observations.certificates.values() {
            let mut id = certificate.pivot;
            while let Some(block) =
                observations.blocks.get(&id).filter(|_| Some(id) != previous_pivot)
            {
                let public_us = *observations.release_times_us.get(&id).unwrap_or(&block.mined_us);
                let wait_us = verified_us.saturating_sub(public_us + self.get_delay_us());
                waits.push((public_us, to_seconds(wait_us)));
                id = block.parent;
            }
            previous_pivot = Some(certificate.pivot);
        }
        waits
    }

    fn measure_gap(&self, times: impl Iterator<Item = u64>, range: &Range<u64>) -> f64 {
        let start_us = range.start.max(self.start_us + self.get_delay_us());
        if start_us >= range.end {
            return f64::NAN;
        }
        let mut times: Vec<_> = times.filter(|it| (start_us..range.end).contains(it)).collect();
        times.extend([start_us, range.end]);
        times.sort_unstable();
        to_seconds(times.array_windows().map(|[left, right]| right - left).max().unwrap_or(0))
    }

    /// Measures the resources of the honest ones of `nodes`.
    pub(super) fn measure_nodes(&self, nodes: &[usize], range: &Range<u64>) -> Resources {
        let usages: Vec<_> =
            nodes.iter().filter_map(|&index| self.measure_node(index as u32, range)).collect();
        let final_range = range.start..range.end.min(self.observations.end_us);
        summarize_usage(usages.iter(), self.observations.final_transfers.compute_rate(final_range))
    }

    fn measure_node(&self, node: u32, range: &Range<u64>) -> Option<Usage> {
        let usage = sum_usage(self.observations.samples.get(&node)?, range);
        let sizes = self.observations.disk_bytes.get(&node);
        let disk_bytes = sizes.and_then(|sizes| sizes.values().last().copied());
        let find_size_mib = |time_us: u64| {
            let (_, size) =
                sizes?.range(time_us..time_us.saturating_add(MAX_DISK_SAMPLE_DELAY_US)).next()?;
            Some(*size as f64 / f64::from(1 << 20))
        };
        let disk_growth_mib = find_size_mib(range.end)
            .zip(find_size_mib(range.start))
            .map(|(end, start)| end - start);
        // A node with an old disk rightly follows and drops forks that the others refuse.
        let has_old_disk = self.observations.tip_changes.contains_key(&node);
        let reorg_depth = if has_old_disk { 0 } else { usage.reorg_depth };
        (usage.duration_s > 0.0).then_some(Usage {
            disk_bytes,
            disk_growth_mib,
            reorg_depth,
            ..usage
        })
    }

    /// Measures the part of `range` that is before the end of the run.
    pub(super) fn measure_interval(&self, range: Range<u64>) -> IntervalReport {
        let observations = self.observations;
        let range = range.start..range.end.min(observations.end_us).max(range.start);
        let measure_node = |&node: &u32| {
            let is_signer = self.plan.get_group(node as usize).role == Role::Signer;
            Some((is_signer, self.measure_node(node, &range)?))
        };
        let usages: Vec<_> = observations.samples.keys().filter_map(measure_node).collect();
        let final_transfers_per_s = observations.final_transfers.compute_rate(range.clone());
        let summarize = |role: Option<bool>| {
            summarize_usage(
                usages.iter().filter(|it| role.is_none_or(|role| role == it.0)).map(|it| &it.1),
                final_transfers_per_s,
            )
        };
        let select_waits = |waits: &[(u64, f64)]| -> Vec<f64> {
            waits
                .iter()
                .filter(|(time_us, _)| range.contains(time_us))
                .map(|(_, wait)| *wait)
                .collect()
        };
        let (waits, all_nodes) =
            (select_waits(&observations.promises.excess_waits), summarize(None));
        let due_times = self.pivot_waits.iter().map(|(time_us, _)| time_us + self.get_delay_us());
        // Later pivot blocks are not known to be final.
        let due_range = range.start..due_times.clone().max().unwrap_or(0).min(range.end);
        IntervalReport {
            start_s: self.to_run_seconds(range.start),
            end_s: self.to_run_seconds(range.end),
            deposit_count: waits.len(),
            excess_wait_s: Percentiles::from_samples(waits),
            pivot_wait_s: Percentiles::from_samples(select_waits(&self.pivot_waits)),
            submitted_transfers_per_s: observations.submitted_transfers.compute_rate(range.clone()),
            final_transfers_per_s,
            block_count: observations
                .blocks
                .values()
                .filter(|it| range.contains(&it.mined_us))
                .count(),
            checkpoint_count: observations
                .finality_times_us
                .values()
                .filter(|it| range.contains(it))
                .count(),
            handoff_count: self.iter_handoff_times().filter(|it| range.contains(it)).count(),
            max_checkpoint_gap_s: self
                .measure_gap(observations.finality_times_us.values().copied(), &range),
            max_pivot_gap_s: self.measure_gap(due_times, &due_range),
            max_reorg_depth: usages.iter().map(|(_, usage)| usage.reorg_depth).max(),
            node_cpu_ms_per_s: all_nodes.cpu_ms_per_s,
            node_peak_rss_mib: all_nodes.peak_rss_mib,
            node_memory_growth_mib: all_nodes.memory_growth_mib,
            signers: summarize(Some(true)),
            non_signers: summarize(Some(false)),
            overload: None,
        }
    }
}
