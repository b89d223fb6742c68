//! The two append-only files in which one process records its events and measurements.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use pawl_history::{Event, Record};
use serde::{Serialize, de::DeserializeOwned};

use crate::measurement::{Measurement, MeasurementRecord};

pub const HISTORY_FILE: &str = "history.jsonl";
pub const MEASUREMENTS_FILE: &str = "measurements.jsonl";

struct AppendFile {
    file: File,
    buffer: Vec<u8>,
    /// Whether `buffer` has a record that must survive a power loss.
    needs_sync: bool,
}

/// Buffers records until [`Recorder::flush`].
pub struct Recorder {
    history: AppendFile,
    measurements: AppendFile,
    /// Whether a flush also syncs, so that the records survive a power loss.
    is_durable: bool,
}

/// Returns the complete lines of a file that a crash may have torn. A missing file has none.
pub fn read_complete_lines(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    // After a power loss, unsynced blocks can read as zeros.
    bytes.truncate(bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len()));
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1));
    Ok(bytes)
}

/// Reads the complete lines of a recorder's file.
pub fn read_records<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = read_complete_lines(path)?;
    let records: Result<_, _> = serde_json::Deserializer::from_slice(&bytes).into_iter().collect();
    records.with_context(|| format!("invalid {}", path.display()))
}

impl AppendFile {
    fn open(path: &Path) -> Result<Self> {
        let length = read_complete_lines(path)?.len() as u64;
        let file = File::options().create(true).append(true).open(path);
        let file = file.and_then(|file| file.set_len(length).map(|()| file));
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, buffer: Vec::new(), needs_sync: false })
    }

    fn append_record(&mut self, record: &impl Serialize) {
        crate::files::write_json_line(&mut self.buffer, record).expect("records are plain data");
    }

    fn flush(&mut self, is_durable: bool) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        self.file.write_all(&std::mem::take(&mut self.buffer))?;
        let needs_sync = std::mem::take(&mut self.needs_sync);
        if is_durable && needs_sync { self.file.sync_data() } else { Ok(()) }
    }
}

impl Recorder {
    /// Opens the files in `directory`, after their last complete line.
    pub fn open(directory: &Path, is_durable: bool) -> Result<Self> {
        let history = AppendFile::open(&directory.join(HISTORY_FILE))?;
        let measurements = AppendFile::open(&directory.join(MEASUREMENTS_FILE))?;
        if is_durable {
            File::open(directory)?.sync_all()?;
        }
        Ok(Self { history, measurements, is_durable })
    }

    pub fn record_event(&mut self, unix_time: Duration, event: Event) {
        self.history.needs_sync |= !matches!(event, Event::Status { .. });
        self.history.append_record(&Record { time_us: unix_time.as_micros() as u64, event });
    }

    pub fn record_measurement(&mut self, unix_time: Duration, measurement: Measurement) {
        let time_us = unix_time.as_micros() as u64;
        // A sync of these would delay the node that they measure.
        self.measurements.needs_sync |= !matches!(
            measurement,
            Measurement::Sample(_)
                | Measurement::View(_)
                | Measurement::TipChanged { .. }
                | Measurement::PivotFinalized { .. }
        );
        self.measurements.append_record(&MeasurementRecord { time_us, measurement });
    }

    pub fn record_effect(&mut self, unix_time: Duration, fault: usize, counter: &str, count: u64) {
        let counter = counter.into();
        self.record_measurement(unix_time, Measurement::Effect { fault, counter, count });
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.history.flush(self.is_durable)?;
        self.measurements.flush(self.is_durable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopening_removes_a_torn_tail() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(HISTORY_FILE);
        for (node, tail) in [(0, &b"{\"time_us\":1,\"ev"[..]), (1, b"\0\0\0\0ict\"}\n"), (2, b"")] {
            let mut recorder = Recorder::open(directory.path(), true).unwrap();
            recorder.record_event(Duration::ZERO, Event::Conflict { node });
            recorder.flush().unwrap();
            File::options().append(true).open(&path).unwrap().write_all(tail).unwrap();
        }
        let events = read_records::<Record>(&path).unwrap().into_iter().map(|record| record.event);
        assert!(events.eq((0..3).map(|node| Event::Conflict { node })));
    }
}
