//! The time series of a run, for plots: `series.json`. Times are seconds from the run's start.

use pawl_history::Percentiles;
use rayon::prelude::*;
use serde::Serialize;

use super::{Analysis, REPORT_VERSION, interval::Resources, to_seconds};

/// The run is divided into at most this many intervals.
const MAX_POINT_COUNT: u64 = 600;

#[derive(Serialize)]
pub struct Series {
    version: u32,
    /// The start of the run. Violations give Unix times.
    start_unix_us: u64,
    confirmation_delay_s: f64,
    faults: Vec<FaultInterval>,
    /// The times at which a pool released a fork of more than one block.
    release_times_s: Vec<f64>,
    handoff_times_s: Vec<f64>,
    points: Vec<Point>,
}

#[derive(Serialize)]
struct FaultInterval {
    name: String,
    /// The `kind` of its action.
    kind: serde_json::Value,
    start_s: f64,
    end_s: f64,
}

/// One interval, which ends at `time_s`.
#[derive(Serialize)]
struct Point {
    time_s: f64,
    /// The deposits submitted in it.
    deposit_count: usize,
    excess_wait_s: Percentiles,
    checkpoint_height: u64,
    /// The pivot height of that checkpoint.
    finalized_height: u64,
    /// The greatest height of a public block.
    tip_height: u64,
    signers: Resources,
    non_signers: Resources,
}

impl Analysis<'_> {
    fn create_point(&self, start_us: u64, end_us: u64) -> Point {
        let observations = self.observations;
        let interval = self.measure_interval(start_us..end_us);
        let mut finality_times = observations.finality_times_us.iter();
        let checkpoint_height =
            finality_times.rfind(|(_, time_us)| **time_us < end_us).map_or(0, |it| *it.0);
        let pivot = observations.certificates.range(..=checkpoint_height).next_back();
        let pivot = pivot.and_then(|(_, (_, facts))| observations.blocks.get(&facts.pivot));
        let public_blocks = observations.blocks.iter().filter(|(id, block)| {
            block.mined_us < end_us && !observations.release_times_us.contains_key(id)
        });
        let live_releases = observations.releases.iter().filter(|it| it.0 < end_us && it.2.is_live);
        let heights = public_blocks.map(|(_, block)| block.height);
        Point {
            time_s: interval.end_s,
            deposit_count: interval.deposit_count,
            excess_wait_s: interval.excess_wait_s,
            checkpoint_height,
            finalized_height: pivot.map_or(0, |block| block.height),
            tip_height: heights.chain(live_releases.map(|it| it.2.tip.height)).max().unwrap_or(0),
            signers: interval.signers,
            non_signers: interval.non_signers,
        }
    }

    pub(super) fn create_series(&self) -> Series {
        let (start_us, end_us) = (self.start_us, self.observations.end_us);
        let sample_us = self.plan.get_scenario().sample_interval.as_micros() as u64;
        let step_us = sample_us
            * end_us.saturating_sub(start_us).div_ceil(sample_us * MAX_POINT_COUNT).max(1);
        let starts: Vec<_> = (start_us..end_us).step_by(step_us as usize).collect();
        let faults = self.plan.faults.iter().map(|fault| {
            let range = self.get_fault_range(fault);
            let [start_s, end_s] =
                [range.start, range.end].map(|it| self.to_run_seconds(it.min(end_us)));
            let kind = serde_json::json!(self.plan.get_action(fault))["kind"].take();
            FaultInterval { name: fault.name.clone(), kind, start_s, end_s }
        });
        let releases = self.observations.releases.iter().filter(|(.., it)| it.block_count > 1);
        Series {
            version: REPORT_VERSION,
            start_unix_us: start_us,
            confirmation_delay_s: to_seconds(self.get_delay_us()),
            faults: faults.collect(),
            release_times_s: releases.map(|(time_us, ..)| self.to_run_seconds(*time_us)).collect(),
            handoff_times_s: self.iter_handoff_times().map(|it| self.to_run_seconds(it)).collect(),
            points: starts.into_par_iter().map(|it| self.create_point(it, it + step_us)).collect(),
        }
    }
}
