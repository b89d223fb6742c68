//! Merges the records of one host's processes into its output directory.

mod thinning;

#[cfg(test)]
mod tests;

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use pawl_history::{Record, RunHeader, write_header, write_record};

use self::thinning::thin_measurements;
use crate::{
    digest::compact_records,
    files::write_json_line,
    layout::get_node_directory,
    measurement::{HostLoss, Measurement, MeasurementRecord},
    output_file::{OutputFile, remove_output_file},
    recorder::{HISTORY_FILE, MEASUREMENTS_FILE, read_complete_lines, read_records},
    scenario::Plan,
};

/// It is written last, so the output is complete if it exists.
pub const RUN_FILE: &str = "run.json";
/// The proof of the first credited deposit.
pub const PROOF_FILE: &str = "proof.json";
/// The record of the committee that signed that proof.
pub const PROOF_COMMITTEE_FILE: &str = "committee.json";
/// Bounds the compressed `run.json` beside the other files: its hosts, and the rest.
const RUN_FILE_BYTES_PER_HOST: u64 = 4;
const RUN_FILE_BYTES: u64 = 2048;
/// Thinning keeps at least one of this many samples.
const MAX_SAMPLE_STRIDE: usize = 1024;

pub(super) struct OutputWriter<'a> {
    pub plan: &'a Plan,
    pub header: &'a RunHeader,
    pub host_index: usize,
    pub network_directory: &'a Path,
    pub output_directory: &'a Path,
    pub writes_digests: bool,
    /// If present, the files are compressed, and samples are dropped until they fit.
    pub max_bytes: Option<u64>,
    /// A digest must not cover heights after this Unix time, which the exchange may never have verified.
    pub end_us: u64,
}

impl OutputWriter<'_> {
    /// Returns the directories of the runner's records and of each of its nodes'.
    fn list_record_directories(&self) -> Vec<PathBuf> {
        let hosts = &self.plan.settings.hosts;
        let nodes =
            (0..self.plan.nodes.len()).filter(|&it| hosts.get_host_index(it) == self.host_index);
        let directories = nodes.map(|it| self.network_directory.join(get_node_directory(it)));
        [self.network_directory.to_owned()].into_iter().chain(directories).collect()
    }

    fn create_file(&self, name: &str) -> Result<OutputFile> {
        OutputFile::create(self.output_directory, name, self.max_bytes.is_some())
    }

    /// Returns the file's size and the digests of the records that it omits.
    fn write_history(&self, directories: &[PathBuf]) -> Result<(u64, Vec<MeasurementRecord>)> {
        let (mut file, mut all_digests) = (self.create_file(HISTORY_FILE)?, Vec::new());
        write_header(&mut file, self.header)?;
        for directory in directories {
            let path = directory.join(HISTORY_FILE);
            if self.writes_digests {
                let mut records: Vec<Record> = read_records(&path)?;
                records
                    .retain(|it| it.time_us <= self.end_us || directory == self.network_directory);
                let (records, digests) = compact_records(records);
                records.iter().try_for_each(|record| write_record(&mut file, record))?;
                all_digests.extend(digests);
            } else {
                file.write_all(&read_complete_lines(&path)?)?;
            }
        }
        Ok((file.finish(self.plan.is_distributed())?, all_digests))
    }

    /// Writes `extra_records` and those in `directories`, with one of `stride` samples. Returns the size.
    fn write_measurements(
        &self,
        directories: &[PathBuf],
        extra_records: &[MeasurementRecord],
        stride: usize,
    ) -> Result<u64> {
        let mut file = self.create_file(MEASUREMENTS_FILE)?;
        for path in directories.iter().map(|it| it.join(MEASUREMENTS_FILE)) {
            if stride == 1 {
                file.write_all(&read_complete_lines(&path)?)?;
            } else {
                let records = thin_measurements(read_records(&path)?, stride);
                records.iter().try_for_each(|record| write_json_line(&mut file, record))?;
            }
        }
        let note = (stride > 1).then(|| {
            let message = format!("to fit --max-output-bytes, a host kept one of {stride} samples");
            self.create_record(Measurement::Note { message })
        });
        extra_records.iter().chain(&note).try_for_each(|it| write_json_line(&mut file, it))?;
        file.finish(self.plan.is_distributed())
    }

    fn create_record(&self, measurement: Measurement) -> MeasurementRecord {
        MeasurementRecord { time_us: self.end_us, measurement }
    }

    /// Returns the total size.
    fn write_files(&self, directories: &[PathBuf], loss: Option<&HostLoss>) -> Result<u64> {
        remove_output_file(self.output_directory, RUN_FILE)?;
        let (history_bytes, mut records) = self.write_history(directories)?;
        if let Some(loss) = loss {
            let host_index = self.host_index;
            let measurements =
                [Measurement::HostLost(loss.clone()), Measurement::HostEnded { host_index }];
            records.extend(measurements.map(|it| self.create_record(it)));
        }
        let host_count = self.plan.settings.hosts.get_count() as u64;
        let other_bytes = history_bytes + RUN_FILE_BYTES + RUN_FILE_BYTES_PER_HOST * host_count;
        let available_bytes = self.max_bytes.unwrap_or(u64::MAX).checked_sub(other_bytes);
        let (mut stride, mut byte_count) = (1, self.write_measurements(directories, &records, 1)?);
        // Samples are not dropped in vain if the history alone is too large.
        while available_bytes.is_some_and(|it| byte_count > it) && stride < MAX_SAMPLE_STRIDE {
            stride *= 2;
            byte_count = self.write_measurements(directories, &records, stride)?;
        }
        let mut file = self.create_file(RUN_FILE)?;
        serde_json::to_writer(&mut file, &self.plan.settings)?;
        Ok(history_bytes + byte_count + file.finish(self.plan.is_distributed())?)
    }

    fn require_record_files(&self, directories: &[PathBuf]) -> Result<()> {
        let paths = directories
            .iter()
            .flat_map(|it| [HISTORY_FILE, MEASUREMENTS_FILE].map(|name| it.join(name)));
        paths.filter(|_| self.plan.is_distributed()).try_for_each(|path| {
            fs::metadata(&path).map(drop).with_context(|| format!("cannot read {}", path.display()))
        })
    }

    /// Writes the output of a host that has ended, or has stopped for the reason in `loss`. If its
    /// records are unusable, the output has only the reason.
    pub fn write_output(&self, loss: Option<HostLoss>) -> Result<()> {
        let directories = self.list_record_directories();
        let result = self.require_record_files(&directories);
        match result.and_then(|()| self.write_files(&directories, loss.as_ref())) {
            Ok(byte_count) => {
                let max_bytes = self.max_bytes.unwrap_or(u64::MAX);
                ensure!(
                    byte_count <= max_bytes,
                    "the output is complete, but the records that the check needs have \
                     {byte_count} bytes, above --max-output-bytes {max_bytes}"
                );
                Ok(())
            }
            Err(error) if self.plan.is_distributed() => {
                let reason = loss.map_or_else(|| format!("{error:#}"), |it| it.reason);
                self.write_files(&[], Some(&HostLoss { reason, has_valid_records: false }))?;
                Err(error)
            }
            Err(error) => Err(error),
        }
    }
}
