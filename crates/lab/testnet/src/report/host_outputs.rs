//! Assigns the output directories to the hosts of a run, and decides which hosts are lost.
//!
//! A lost host is one whose output is missing or damaged, or says that it stopped, stalled or had a
//! wrong clock. Its valid records can still show a violation, but nothing is required of it.

use std::{
    collections::BTreeMap,
    io::BufRead,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_history::{RunHeader, read_history};
use rayon::prelude::*;
use serde::Serialize;

use crate::{
    measurement::{HostLoss, Measurement, MeasurementRecord},
    output_file::open_output_file,
    recorder::{HISTORY_FILE, MEASUREMENTS_FILE},
    runner::{ClientRoles, RUN_FILE},
    scenario::{Plan, RUN_VERSION, RunSettings},
};

#[derive(Clone, Debug, Serialize)]
pub struct LostHost {
    pub host_index: usize,
    pub reason: String,
    pub node_count: usize,
    /// In the genesis committee.
    pub seats: u32,
}

/// The outputs that the checkers read.
#[derive(Default)]
pub struct HostOutputs {
    pub complete_directories: Vec<PathBuf>,
    /// Those of lost hosts whose records are valid as far as they go.
    pub partial_directories: Vec<PathBuf>,
    pub lost_hosts: BTreeMap<usize, LostHost>,
    pub notes: Vec<String>,
}

/// What one readable output says about its host.
struct HostSummary {
    host_index: usize,
    /// Whether the runner reached the end of the run.
    has_ended: bool,
    loss: Option<HostLoss>,
    first_failure: Option<String>,
}

fn read_run_file(directory: &Path) -> Result<serde_json::Value> {
    let describe = || format!("invalid {}", directory.join(RUN_FILE).display());
    serde_json::from_reader(open_output_file(directory, RUN_FILE)?).with_context(describe)
}

/// Returns the settings that all readable outputs have.
pub fn read_settings(directories: &[PathBuf]) -> Result<RunSettings> {
    let (mut first, mut first_error) = (None, None);
    for directory in directories {
        ensure!(directory.is_dir(), "{} is not a directory", directory.display());
        match read_run_file(directory) {
            Ok(value) => {
                let (first_directory, expected) = first.get_or_insert((directory, value.clone()));
                ensure!(
                    value == *expected,
                    "{} and {} are from different runs",
                    first_directory.display(),
                    directory.display()
                );
            }
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    let Some((directory, value)) = first else {
        return Err(first_error.context("expected at least one directory")?);
    };
    let path = directory.join(RUN_FILE);
    ensure!(value["version"] == RUN_VERSION, "{}: version is not {RUN_VERSION}", path.display());
    let settings: RunSettings = serde_json::from_value(value)?;
    settings.scenario.validate().with_context(|| format!("invalid {}", path.display()))?;
    Ok(settings)
}

/// Passes each measurement in `directory` to `visit`.
pub fn read_measurements(directory: &Path, mut visit: impl FnMut(MeasurementRecord)) -> Result<()> {
    let path = directory.join(MEASUREMENTS_FILE);
    for (line, number) in open_output_file(directory, MEASUREMENTS_FILE)?.lines().zip(1..) {
        let record = line.and_then(|line| Ok(serde_json::from_str(&line)?));
        visit(record.with_context(|| format!("{}: line {number}", path.display()))?);
    }
    Ok(())
}

/// Passes each record of the history in `directory`, which must have `header`, to `visit`.
pub fn read_history_records(
    directory: &Path,
    header: &RunHeader,
    mut visit: impl FnMut(pawl_history::Record),
) -> Result<()> {
    let mut read_file = || {
        let (actual_header, mut records) =
            read_history(open_output_file(directory, HISTORY_FILE)?)?;
        ensure!(actual_header == *header, "its header does not match run.json");
        Ok(records.try_for_each(|record| record.map(&mut visit))?)
    };
    read_file().with_context(|| directory.join(HISTORY_FILE).display().to_string())
}

fn summarize_output(directory: &Path, header: &RunHeader) -> Result<HostSummary> {
    read_run_file(directory)?;
    let mut has_ended = false;
    read_history_records(directory, header, |record| {
        has_ended |= matches!(record.event, pawl_history::Event::Ended { .. });
    })?;
    let (mut host_index, mut losses, mut first_failure) = (None, Vec::new(), None);
    read_measurements(directory, |record| match record.measurement {
        Measurement::HostEnded { host_index: index } => host_index = Some(index),
        Measurement::HostLost(loss) => losses.push(loss),
        Measurement::Failure { message } => _ = first_failure.get_or_insert(message),
        _ => {}
    })?;
    let host_index =
        host_index.with_context(|| format!("{} is incomplete", directory.display()))?;
    let loss = losses.into_iter().min_by_key(|loss| loss.has_valid_records);
    ensure!(has_ended || loss.is_some(), "{} has no `ended` event", directory.display());
    Ok(HostSummary { host_index, has_ended, loss, first_failure })
}

impl HostOutputs {
    /// Fails if a host of the clients is lost, since every promise is checked against their records.
    pub fn classify(directories: &[PathBuf], plan: &Plan, header: &RunHeader) -> Result<Self> {
        if let [directory] = directories
            && !plan.is_distributed()
        {
            return Ok(Self { complete_directories: vec![directory.clone()], ..Self::default() });
        }
        let (host_count, mut outputs) = (plan.settings.hosts.get_count(), Self::default());
        let is_client = |index| ClientRoles::new(&plan.settings, index).is_client();
        let mut reasons =
            BTreeMap::from_iter((0..host_count).map(|it| (it, "it left no usable output".into())));
        let summaries: Vec<_> =
            directories.par_iter().map(|it| summarize_output(it, header)).collect();
        let mut host_directories = BTreeMap::new();
        for (directory, summary) in directories.iter().zip(summaries) {
            let HostSummary { host_index, has_ended, loss, first_failure } = match summary {
                Ok(summary) => summary,
                Err(error) => {
                    outputs.notes.push(format!("an output is ignored: {error:#}"));
                    continue;
                }
            };
            let name = directory.display();
            ensure!(host_index < host_count, "{name} is from host {host_index} of {host_count}");
            if let Some(other) = host_directories.insert(host_index, directory) {
                bail!("{name} repeats the output of another host, {}", other.display());
            }
            reasons.remove(&host_index);
            match loss {
                None => outputs.complete_directories.push(directory.clone()),
                // The clients record their own stall as a wait, and nothing replaces their records.
                Some(HostLoss { reason, .. }) if has_ended && is_client(host_index) => {
                    outputs.notes.push(format!("host {host_index} runs clients, and {reason}"));
                    outputs.complete_directories.push(directory.clone());
                }
                Some(HostLoss { reason, has_valid_records }) => {
                    let failure = first_failure.map(|it| format!("; its first failure: {it}"));
                    reasons.insert(host_index, reason + &failure.unwrap_or_default());
                    outputs
                        .partial_directories
                        .extend(has_valid_records.then(|| directory.clone()));
                }
            }
        }
        for (host_index, reason) in reasons {
            ensure!(
                !is_client(host_index),
                "no promise can be checked, because host {host_index} ran clients and is lost: {reason}{}",
                outputs.notes.first().map(|it| format!("; {it}")).unwrap_or_default()
            );
            let nodes = plan.nodes.iter().enumerate();
            let nodes =
                nodes.filter(|(it, _)| plan.settings.hosts.get_host_index(*it) == host_index);
            let (node_count, seats) = (nodes.clone().count(), nodes.map(|(_, it)| it.seats).sum());
            outputs
                .lost_hosts
                .insert(host_index, LostHost { host_index, reason, node_count, seats });
        }
        Ok(outputs)
    }
}
