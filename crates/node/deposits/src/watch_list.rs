//! The file of deposit addresses, which may grow while the service runs.

use std::{
    collections::HashSet,
    fs,
    io::BufRead,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_certificate::Address;

/// Every address that the file has held since the service started. A file that is being rewritten
/// therefore cannot hide a deposit.
pub struct WatchList {
    path: PathBuf,
    /// The modification time and length of the file when it was last read.
    file_version: Option<(SystemTime, u64)>,
    /// The complete lines of that version, so that an append costs a comparison and not a parse.
    parsed_bytes: Vec<u8>,
    parsed_line_count: usize,
    addresses: HashSet<Address>,
}

impl WatchList {
    /// Reads one address per line. Empty lines, `#` comments and a header `address` are skipped.
    pub fn open(path: &Path) -> Result<Self> {
        let mut list = Self {
            path: path.into(),
            file_version: None,
            parsed_bytes: Vec::new(),
            parsed_line_count: 0,
            addresses: HashSet::new(),
        };
        list.reload_addresses()?;
        ensure!(!list.addresses.is_empty(), "{} holds no address", path.display());
        Ok(list)
    }

    /// Adds the file's addresses if it has changed.
    pub fn reload_addresses(&mut self) -> Result<()> {
        self.read_file()
            .with_context(|| format!("cannot read addresses from {}", self.path.display()))
    }

    fn read_file(&mut self) -> Result<()> {
        let metadata = fs::metadata(&self.path)?;
        let file_version = Some((metadata.modified()?, metadata.len()));
        if file_version == self.file_version {
            return Ok(());
        }
        let mut bytes = fs::read(&self.path)?;
        let (new_bytes, mut line_number) = match bytes.strip_prefix(self.parsed_bytes.as_slice()) {
            Some(appended_bytes) => (appended_bytes, self.parsed_line_count),
            None => (bytes.as_slice(), 0),
        };
        for line in new_bytes.lines() {
            line_number += 1;
            let line = line.with_context(|| format!("line {line_number}"))?;
            // Otherwise a comment could hide the addresses after it.
            ensure!(
                !line.trim_end().contains('\r'),
                "line {line_number}: a carriage return is not followed by a line feed"
            );
            let text = line.split_once('#').map_or(&*line, |(text, _comment)| text);
            let text = text.trim_matches(|c: char| c.is_whitespace() || "\"\u{feff}".contains(c));
            if !text.is_empty() && !text.eq_ignore_ascii_case("address") {
                let address = text.to_ascii_lowercase().parse().map_err(|reason| {
                    anyhow!(
                        "line {line_number}: {:?} is not one address: {reason}",
                        format!("{text:.80}")
                    )
                })?;
                self.addresses.insert(address);
            }
        }
        // An unterminated line may still grow.
        let complete_length =
            bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        self.parsed_line_count = line_number - usize::from(complete_length < bytes.len());
        bytes.truncate(complete_length);
        self.parsed_bytes = bytes;
        self.file_version = file_version;
        Ok(())
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains(address)
    }

    pub fn count_addresses(&self) -> usize {
        self.addresses.len()
    }
}
