//! Checks the outputs of a run, and writes `report.json`, `series.json` and `report.html`.

mod expectations;
mod faults;
mod forks;
mod host_outputs;
mod html;
mod interval;
mod observations;
mod series;
mod summary;
mod transfers;
mod views;

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use itertools::Itertools;
use pawl_history::{Percentiles, RunHeader};
use serde::Serialize;

use self::{
    expectations::Expectation,
    faults::FaultReport,
    host_outputs::{HostOutputs, LostHost, read_settings},
    interval::IntervalReport,
    observations::Observations,
};
use crate::{
    files::{create_directory, write_bytes, write_json},
    layout::Network,
    scenario::{Action, HOST_CLOCK_ERROR, Plan, PlannedFault},
};

pub const REPORT_FILE: &str = "report.json";
const PAGE_FILE: &str = "report.html";
const SERIES_FILE: &str = "series.json";
const REPORT_VERSION: u32 = 1;
/// Upper bound on the difference between the clocks of two processes of one host.
const PROCESS_CLOCK_ERROR: Duration = Duration::from_millis(10);
/// At most this many failures of nodes, clients and injections are listed, and as many of their notes.
const MAX_LISTED_COUNT: usize = 20;

/// The content of `report.json`, in which an infinite or undefined number is `null`.
#[derive(Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub passed: bool,
    /// Broken promises, failed injections, unexpected exits and missed expectations.
    pub violations: Vec<String>,
    pub notes: Vec<String>,
    pub description: String,
    pub seed: u64,
    pub node_count: usize,
    pub host_count: usize,
    /// No figure and no verdict covers the nodes of these hosts.
    pub lost_host_count: usize,
    pub lost_hosts: Vec<LostHost>,
    /// How often a host repeated its command to resume its share.
    pub resume_count: usize,
    pub credited_count: u64,
    pub double_spent_count: u64,
    /// Deposits and background transfers that got an answer; those that were not final at the end;
    /// and those that an overloaded node refused at first.
    pub transfer_count: u64,
    pub unfinalized_transfer_count: u64,
    pub deferred_transfer_count: u64,
    /// With `--digest`, the excess waits of the background transfers, rounded up to 100 ms.
    pub background_wait_s: Percentiles,
    /// Unrecorded blocks and signatures: those of lost hosts, and at most one for each restart.
    pub unverified_count: usize,
    /// The changes of tip, in the logs of work-chain nodes, that were compared with the checkpoints.
    pub checked_tip_change_count: u64,
    /// The sampled proofs that verified, and the latency of the calls that returned them.
    pub proof_count: usize,
    pub proof_latency_ms: Percentiles,
    /// That of `pawl_getDeposits` from each of those deposits.
    pub page_latency_ms: Percentiles,
    #[serde(flatten)]
    pub run: IntervalReport,
    pub windows: BTreeMap<String, IntervalReport>,
    pub faults: BTreeMap<String, FaultReport>,
    pub expectations: Vec<Expectation>,
}

/// The least and the greatest of some values; infinite if there is none.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Extent {
    pub min: f64,
    pub max: f64,
}

struct Analysis<'a> {
    plan: &'a Plan,
    network: &'a Network,
    observations: &'a Observations,
    /// The Unix time of the run's start.
    start_us: u64,
    pivot_waits: Vec<(u64, f64)>,
}

fn to_seconds(duration_us: u64) -> f64 {
    duration_us as f64 / 1e6
}

fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

/// Replaces the entries beyond [`MAX_LISTED_COUNT`] by their count, as `noun`.
fn truncate_list(entries: &mut Vec<String>, noun: &str) {
    if let Some(unlisted_count @ 1..) = entries.len().checked_sub(MAX_LISTED_COUNT) {
        entries.truncate(MAX_LISTED_COUNT);
        entries.push(format!("{unlisted_count} more {noun}"));
    }
}

impl Extent {
    fn from_values(values: impl Iterator<Item = f64>) -> Self {
        let empty = Self { min: f64::INFINITY, max: f64::NEG_INFINITY };
        values.fold(empty, |Self { min, max }, value| Self {
            min: min.min(value),
            max: max.max(value),
        })
    }
}

/// Returns the upper bound on the error of a difference between two records' times.
fn get_clock_error(plan: &Plan) -> Duration {
    if plan.is_distributed() { HOST_CLOCK_ERROR } else { PROCESS_CLOCK_ERROR }
}

/// Returns what the promise checkers are told about a run.
pub(crate) fn create_run_header(plan: &Plan, network: &Network) -> RunHeader {
    let malicious_nodes = (0..plan.nodes.len()).filter(|&index| plan.is_malicious(index));
    let malicious_nodes: Vec<_> =
        malicious_nodes.map(|index| (index, network.manifest.nodes[index].public_key)).collect();
    let clock_error_ms = get_clock_error(plan).as_millis() as u64;
    pawl_observer::describe_run(&network.genesis, &malicious_nodes, clock_error_ms)
}

impl Analysis<'_> {
    fn get_delay_us(&self) -> u64 {
        to_microseconds(self.plan.get_scenario().chain.confirmation_delay)
    }

    fn to_run_seconds(&self, unix_us: u64) -> f64 {
        to_seconds(unix_us.saturating_sub(self.start_us))
    }

    fn get_fault_range(&self, fault: &PlannedFault) -> Range<u64> {
        let interval = self.plan.get_interval(fault);
        to_microseconds(interval.start)..to_microseconds(interval.end)
    }

    fn is_lost(&self, node_index: usize) -> bool {
        let host_index = self.plan.settings.hosts.get_host_index(node_index);
        self.observations.lost_hosts.contains_key(&host_index)
    }

    /// Returns the missing observations without which the promises would hold vacuously.
    fn list_missing_observations(&self) -> Vec<String> {
        let (plan, observations) = (self.plan, self.observations);
        let unsampled_nodes = (0..plan.nodes.len()).filter(|&index| {
            !self.is_lost(index)
                && !plan.is_malicious(index)
                && !observations.samples.contains_key(&(index as u32))
        });
        let mut failures: Vec<_> =
            unsampled_nodes.map(|index| format!("node {index} recorded no sample")).collect();
        if observations.certificates.is_empty() {
            failures.push("the exchange verified no certificate".into());
        }
        if plan.get_scenario().consumer.samples_proofs && observations.proof_latencies_ms.is_empty()
        {
            failures.push("consumer.samples_proofs is true, and no proof was verified".into());
        }
        failures
    }

    fn list_violations(&self) -> Vec<String> {
        let (plan, observations) = (self.plan, self.observations);
        let mut failures = observations.failures.clone();
        let (lost_count, host_count) =
            (observations.lost_hosts.len(), plan.settings.hosts.get_count());
        if 2 * lost_count >= host_count {
            failures
                .insert(0, format!("{lost_count} of {host_count} hosts are lost, half or more"));
        }
        failures.extend(self.list_missing_observations());
        for (fault_index, PlannedFault { name, start, .. }) in plan.faults.iter().enumerate() {
            let reason = self.find_missing_evidence(fault_index);
            failures.extend(
                reason.map(|it| format!("fault {name} at {start:?} was not injected: {it}")),
            );
        }
        truncate_list(&mut failures, "failures");
        failures.extend(observations.promises.violations.iter().map(ToString::to_string));
        failures
    }

    fn create_report(&self) -> Result<Report> {
        let (plan, observations, scenario) =
            (self.plan, self.observations, self.plan.get_scenario());
        let mut notes = Vec::from_iter(observations.notes.iter().unique().cloned());
        truncate_list(&mut notes, "notes");
        let first_samples = observations.samples.values().filter_map(|samples| samples.first());
        if let Some(lateness_us @ 1..) =
            first_samples.map(|it| it.0.saturating_sub(self.start_us)).max()
        {
            notes.push(format!(
                "the last node started {:.1} s after the run",
                to_seconds(lateness_us)
            ));
        }
        let power_losses =
            scenario.faults.iter().filter(|(_, it)| matches!(it.action, Action::PowerLoss(_)));
        notes.extend(power_losses.map(|(name, _)| {
            format!(
                "the power loss {name} was run as a kill: this machine cannot drop unsynced writes"
            )
        }));
        let windows = scenario.windows.iter().map(|(name, window)| {
            let [start_us, end_us] =
                [window.start, window.end].map(|it| self.start_us + to_microseconds(it));
            let overload =
                window.capacity_per_s.map(|it| self.measure_overload(start_us..end_us, it));
            (name.clone(), IntervalReport { overload, ..self.measure_interval(start_us..end_us) })
        });
        let faults = scenario.faults.keys().map(|name| {
            let occurrences =
                plan.faults.iter().enumerate().filter(|(_, fault)| fault.name == *name);
            (name.clone(), self.measure_fault(&occurrences.collect::<Vec<_>>()))
        });
        let transfer_count = observations.submitted_transfers.count_events(0..u64::MAX);
        let final_count = observations.final_transfers.count_events(0..observations.end_us);
        let mut report = Report {
            version: REPORT_VERSION,
            passed: false,
            violations: self.list_violations(),
            notes,
            description: scenario.description.clone(),
            seed: plan.settings.seed,
            node_count: plan.nodes.len(),
            host_count: plan.settings.hosts.get_count(),
            lost_host_count: observations.lost_hosts.len(),
            lost_hosts: observations.lost_hosts.values().cloned().collect(),
            resume_count: observations.resume_count,
            credited_count: observations.promises.credited_count,
            double_spent_count: observations.promises.double_spent_count,
            transfer_count,
            unfinalized_transfer_count: transfer_count.saturating_sub(final_count),
            deferred_transfer_count: observations.deferred_transfer_count,
            background_wait_s: transfers::compute_background_waits(
                &observations.background_wait_counts,
                transfer_count.saturating_sub(final_count),
            ),
            unverified_count: observations.promises.omissions.len(),
            checked_tip_change_count: observations.checked_tip_change_count,
            proof_count: observations.proof_latencies_ms.len(),
            page_latency_ms: Percentiles::from_samples(
                observations.page_latencies_ms.iter().copied(),
            ),
            proof_latency_ms: Percentiles::from_samples(
                observations.proof_latencies_ms.iter().copied(),
            ),
            run: self.measure_interval(self.start_us..u64::MAX),
            windows: windows.collect(),
            faults: faults.collect(),
            expectations: Vec::new(),
        };
        let values = serde_json::to_value(&report)?;
        let expectations = scenario.expectations.iter();
        report.expectations =
            expectations.map(|(path, it)| Expectation::evaluate(&values, path, it)).collect();
        let missed = report.expectations.iter().filter(|expectation| !expectation.is_met);
        report.violations.extend(missed.map(|expectation| format!("expectation: {expectation}")));
        report.passed = report.violations.is_empty();
        Ok(report)
    }
}

/// Checks the output `directories` of the hosts of one run, and writes to `report_directory`.
pub fn check_run(directories: &[PathBuf], report_directory: &Path) -> Result<Report> {
    let (plan, network) = Plan::derive(read_settings(directories)?)?;
    let header = create_run_header(&plan, &network);
    let outputs = HostOutputs::classify(directories, &plan, &header)?;
    let observations = Observations::read_outputs(outputs, &plan, &network, header)?;
    observations.validate_node_indexes(plan.nodes.len())?;
    let start_us = to_microseconds(plan.to_unix_time(Duration::ZERO));
    let mut analysis = Analysis {
        plan: &plan,
        network: &network,
        observations: &observations,
        start_us,
        pivot_waits: vec![],
    };
    analysis.pivot_waits = analysis.list_pivot_waits();
    let report = analysis.create_report()?;
    create_directory(report_directory)?;
    write_json(&report_directory.join(REPORT_FILE), &report)?;
    let series = analysis.create_series();
    write_bytes(&report_directory.join(SERIES_FILE), serde_json::to_vec(&series)?)?;
    // JavaScript would round a seed above 2^53.
    let data =
        serde_json::json!({"report": report, "series": series, "seed": report.seed.to_string()});
    let page = html::render_page(&data);
    write_bytes(&report_directory.join(PAGE_FILE), page)?;
    Ok(report)
}
