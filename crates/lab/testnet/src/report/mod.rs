//! Checks the outputs of a run, and writes `report.json`, `series.json` and `report.html`.

mod expectations;
mod faults;
mod forks;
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

use anyhow::{Context, Result, ensure};
use pawl_history::{Percentiles, RunHeader};
use serde::Serialize;

use self::{
    expectations::Expectation, faults::FaultReport, interval::IntervalReport,
    observations::Observations,
};
use crate::{
    files::{create_directory, read_json, write_bytes, write_json},
    layout::Network,
    runner::RUN_FILE,
    scenario::{Action, Plan, PlannedFault, RUN_VERSION, RunSettings},
};

pub const REPORT_FILE: &str = "report.json";
const PAGE_FILE: &str = "report.html";
const SERIES_FILE: &str = "series.json";
const REPORT_VERSION: u32 = 1;
/// Upper bounds on the difference between the clocks of two processes, and of two hosts.
const PROCESS_CLOCK_ERROR_MS: u64 = 10;
const HOST_CLOCK_ERROR_MS: u64 = 250;
/// At most this many failures of nodes, clients and injections are listed.
const MAX_LISTED_FAILURES: usize = 20;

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
    /// Unrecorded blocks and signatures, of which each restart explains at most one.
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

impl Extent {
    fn from_values(values: impl Iterator<Item = f64>) -> Self {
        let empty = Self { min: f64::INFINITY, max: f64::NEG_INFINITY };
        values.fold(empty, |Self { min, max }, value| Self {
            min: min.min(value),
            max: max.max(value),
        })
    }
}

/// Returns what the promise checkers are told about a run.
pub(crate) fn create_run_header(plan: &Plan, network: &Network) -> RunHeader {
    let malicious_nodes = (0..plan.nodes.len()).filter(|&index| plan.is_malicious(index));
    let malicious_nodes: Vec<_> =
        malicious_nodes.map(|index| (index, network.manifest.nodes[index].public_key)).collect();
    let clock_error_ms =
        if plan.is_distributed() { HOST_CLOCK_ERROR_MS } else { PROCESS_CLOCK_ERROR_MS };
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

    /// Returns the missing observations without which the promises would hold vacuously.
    fn list_missing_observations(&self) -> Vec<String> {
        let (plan, observations) = (self.plan, self.observations);
        let unsampled_nodes = (0..plan.nodes.len()).filter(|&index| {
            observations.ended_hosts.contains(&plan.settings.hosts.get_host_index(index))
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
        let hosts = 0..plan.settings.hosts.get_count();
        let missing_hosts = hosts.filter(|index| !observations.ended_hosts.contains(index));
        failures
            .extend(missing_hosts.map(|index| format!("the output of host {index} is missing")));
        failures.extend(self.list_missing_observations());
        for (fault_index, PlannedFault { name, start, .. }) in plan.faults.iter().enumerate() {
            let reason = self.find_missing_evidence(fault_index);
            failures.extend(
                reason.map(|it| format!("fault {name} at {start:?} was not injected: {it}")),
            );
        }
        if let Some(unlisted_count @ 1..) = failures.len().checked_sub(MAX_LISTED_FAILURES) {
            failures.truncate(MAX_LISTED_FAILURES);
            failures.push(format!("{unlisted_count} more failures"));
        }
        failures.extend(observations.promises.violations.iter().map(ToString::to_string));
        failures
    }

    fn create_report(&self) -> Result<Report> {
        let (plan, observations, scenario) =
            (self.plan, self.observations, self.plan.get_scenario());
        let mut notes = observations.notes.clone();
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

fn read_settings(directories: &[PathBuf]) -> Result<RunSettings> {
    let first_path = directories.first().context("expected at least one directory")?.join(RUN_FILE);
    let first: serde_json::Value = read_json(&first_path)?;
    for path in directories.iter().map(|directory| directory.join(RUN_FILE)) {
        let is_equal = read_json::<serde_json::Value>(&path)? == first;
        ensure!(
            is_equal,
            "{} and {} are from different runs",
            first_path.display(),
            path.display()
        );
    }
    ensure!(
        first["version"] == RUN_VERSION,
        "{}: version is not {RUN_VERSION}",
        first_path.display()
    );
    let settings: RunSettings = serde_json::from_value(first)?;
    settings.scenario.validate().with_context(|| format!("invalid {}", first_path.display()))?;
    Ok(settings)
}

/// Checks the output `directories` of all hosts of one run, and writes to `report_directory`.
pub fn check_run(directories: &[PathBuf], report_directory: &Path) -> Result<Report> {
    let (plan, network) = Plan::derive(read_settings(directories)?)?;
    let observations =
        Observations::read_directories(directories, create_run_header(&plan, &network))?;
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
