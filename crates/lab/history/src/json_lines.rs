//! The history file: a versioned header line, then one record per line.

use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};

use crate::{Record, RunHeader};

/// Version of the history format.
pub const HISTORY_VERSION: u16 = 1;

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot read the history: {0}")]
    Io(#[from] io::Error),
    #[error("history line {line_number}: {source}")]
    Malformed { line_number: usize, source: serde_json::Error },
    #[error("the history has version {0}, and only version {HISTORY_VERSION} is supported")]
    UnsupportedVersion(u16),
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    history_version: u16,
    #[serde(flatten)]
    header: T,
}

pub fn write_header(writer: &mut impl Write, header: &RunHeader) -> io::Result<()> {
    write_line(writer, &Versioned { history_version: HISTORY_VERSION, header })
}

pub fn write_record(writer: &mut impl Write, record: &Record) -> io::Result<()> {
    write_line(writer, record)
}

fn write_line(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

/// Reads the header and returns an iterator over the records. A malformed last line without a
/// newline is a write that a crash tore, and is skipped.
pub fn read_history(
    mut reader: impl BufRead,
) -> Result<(RunHeader, impl Iterator<Item = Result<Record, HistoryError>>), HistoryError> {
    let mut line = Vec::new();
    reader.read_until(b'\n', &mut line)?;
    let wrap_error = |source| HistoryError::Malformed { line_number: 1, source };
    let versioned: Versioned<serde_json::Value> =
        serde_json::from_slice(&line).map_err(wrap_error)?;
    if versioned.history_version != HISTORY_VERSION {
        return Err(HistoryError::UnsupportedVersion(versioned.history_version));
    }
    let header = serde_json::from_value(versioned.header).map_err(wrap_error)?;
    let records = (2..).map_while(move |line_number| {
        line.clear();
        if let Err(error) = reader.read_until(b'\n', &mut line) {
            return Some(Err(error.into()));
        }
        match serde_json::from_slice(&line) {
            Ok(record) => Some(Ok(record)),
            Err(_) if !line.ends_with(b"\n") => None,
            Err(source) => Some(Err(HistoryError::Malformed { line_number, source })),
        }
    });
    Ok((header, records))
}
