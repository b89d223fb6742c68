//! Merges the records of one host's processes into its output directory.

use std::io::Write;

use anyhow::{Context, Result};
use pawl_history::{Record, write_header, write_record};

use super::{RunOptions, Shared};
use crate::{
    digest::compact_records,
    files::{create_file, write_bytes, write_json_line},
    layout::get_node_directory,
    recorder::{HISTORY_FILE, MEASUREMENTS_FILE, read_complete_lines, read_records},
    report::create_run_header,
};

pub const RUN_FILE: &str = "run.json";
/// The proof of the first credited deposit.
pub const PROOF_FILE: &str = "proof.json";
/// The record of the committee that signed that proof.
pub const PROOF_COMMITTEE_FILE: &str = "committee.json";

pub(super) fn write_output(shared: &Shared, options: &RunOptions) -> Result<()> {
    let Shared { plan, network, output_directory, .. } = shared;
    write_bytes(&output_directory.join(RUN_FILE), serde_json::to_vec(&plan.settings)?)?;
    let mut history = create_file(&output_directory.join(HISTORY_FILE))?;
    let mut measurements = create_file(&output_directory.join(MEASUREMENTS_FILE))?;
    let header = create_run_header(plan, network);
    write_header(&mut history, &header)?;
    let nodes = (0..plan.nodes.len())
        .filter(|&it| plan.settings.hosts.get_host_index(it) == options.host_index);
    let node_directories =
        nodes.map(|index| options.network_directory.join(get_node_directory(index)));
    // A digest must not cover heights after the end, which the exchange may never have verified.
    let end_us = shared.journal.get_end_time_us().context("the run has not ended")?;
    for directory in [options.network_directory.clone()].into_iter().chain(node_directories) {
        measurements.write_all(&read_complete_lines(&directory.join(MEASUREMENTS_FILE))?)?;
        if options.writes_digests {
            let mut records: Vec<Record> = read_records(&directory.join(HISTORY_FILE))?;
            records.retain(|record| {
                record.time_us <= end_us || directory == options.network_directory
            });
            let (records, digests) = compact_records(records);
            records.iter().try_for_each(|record| write_record(&mut history, record))?;
            digests.iter().try_for_each(|digest| write_json_line(&mut measurements, digest))?;
        } else {
            history.write_all(&read_complete_lines(&directory.join(HISTORY_FILE))?)?;
        }
    }
    for file in [history, measurements] {
        let file = file.into_inner()?;
        if plan.is_distributed() {
            file.sync_all()?;
        }
    }
    Ok(())
}
