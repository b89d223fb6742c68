//! The file of deposit addresses, which may grow while the service runs.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{BufRead, BufReader},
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
    addresses: HashSet<Address>,
}

impl WatchList {
    /// Reads one address per line. Empty lines, `#` comments and a header `address` are skipped.
    pub fn open(path: &Path) -> Result<Self> {
        let mut list = Self { path: path.into(), file_version: None, addresses: HashSet::new() };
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
        for (line_number, line) in (1..).zip(BufReader::new(File::open(&self.path)?).lines()) {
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
