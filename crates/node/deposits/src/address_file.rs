//! The file of deposit addresses, which may change while the service runs.

use std::{
    collections::HashSet,
    fs,
    io::BufRead,
    mem,
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_certificate::Address;

/// Two writes within this time may leave a file with the same timestamps.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

/// Includes the status change time, which a copy cannot preserve as it can the modification time.
#[derive(Default, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

pub(crate) struct AddressFile {
    path: PathBuf,
    version: FileVersion,
    /// When `version` was first observed.
    version_time: Instant,
    /// Whether the file was read so long after `version_time` that any later write changes `version`.
    is_version_read: bool,
    /// The complete lines of the last read, so that an append costs a comparison and not a parse.
    parsed_bytes: Vec<u8>,
    parsed_line_count: usize,
    addresses: HashSet<Address>,
    /// The addresses that have entered the file since the last [`Self::take_new_addresses`].
    new_addresses: Vec<Address>,
}

impl AddressFile {
    /// Reads one address per line. Empty lines, `#` comments and a header `address` are skipped.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = Self {
            path: path.into(),
            version: FileVersion::default(),
            version_time: Instant::now(),
            is_version_read: false,
            parsed_bytes: Vec::new(),
            parsed_line_count: 0,
            addresses: HashSet::new(),
            new_addresses: Vec::new(),
        };
        file.reload_addresses()?;
        ensure!(!file.addresses.is_empty(), "{} holds no address", path.display());
        Ok(file)
    }

    /// Reads the file if it may have changed. After an error the addresses are as before.
    pub fn reload_addresses(&mut self) -> Result<()> {
        self.read_file()
            .with_context(|| format!("cannot read addresses from {}", self.path.display()))
    }

    fn read_file(&mut self) -> Result<()> {
        let metadata = fs::metadata(&self.path)?;
        // A pipe can be read only once.
        if metadata.file_type().is_fifo() && !self.addresses.is_empty() {
            return Ok(());
        }
        let change_time = (metadata.ctime(), metadata.ctime_nsec());
        let version = FileVersion { inode: metadata.ino(), length: metadata.len(), change_time };
        if version != self.version {
            (self.version, self.version_time, self.is_version_read) =
                (version, Instant::now(), false);
        }
        if !self.is_version_read {
            let is_stable = self.version_time.elapsed() > TIMESTAMP_RESOLUTION;
            self.parse_contents(fs::read(&self.path)?)?;
            self.is_version_read = is_stable;
        }
        Ok(())
    }

    fn parse_contents(&mut self, mut bytes: Vec<u8>) -> Result<()> {
        let (new_bytes, mut line_number) = match bytes.strip_prefix(self.parsed_bytes.as_slice()) {
            Some(appended_bytes) => (appended_bytes, self.parsed_line_count),
            None => (bytes.as_slice(), 0),
        };
        let (is_append, mut addresses) = (line_number > 0, Vec::<Address>::new());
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
                addresses.push(address);
            }
        }
        self.new_addresses
            .extend(addresses.iter().filter(|&address| !self.addresses.contains(address)));
        if !is_append {
            self.addresses.clear();
        }
        self.addresses.extend(addresses);
        // An unterminated line may still grow.
        let complete_length =
            bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        self.parsed_line_count = line_number - usize::from(complete_length < bytes.len());
        bytes.truncate(complete_length);
        self.parsed_bytes = bytes;
        Ok(())
    }

    pub fn has_new_addresses(&self) -> bool {
        !self.new_addresses.is_empty()
    }

    pub fn take_new_addresses(&mut self) -> Vec<Address> {
        mem::take(&mut self.new_addresses)
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains(address)
    }

    pub fn count_addresses(&self) -> usize {
        self.addresses.len()
    }
}

#[cfg(test)]
mod tests {
    use tempfile::NamedTempFile;

    use super::*;

    #[test]
    fn a_reload_reads_appended_extended_and_rewritten_lines() {
        let (file, [a, b, c, d]) =
            (NamedTempFile::new().unwrap(), [1, 2, 3, 4].map(|byte| Address([byte; 32])));
        fs::write(&file, format!("{a}\n{b}")).unwrap();
        let mut list = AddressFile::open(file.path()).unwrap();
        let mut reload_list = |text: String| {
            fs::write(&file, text).unwrap();
            list.reload_addresses()
                .map(|()| list.take_new_addresses())
                .map_err(|error| format!("{error:#}"))
        };
        assert!(reload_list(format!("{a}\n{b}{c}\n")).unwrap_err().contains("line 2"));
        assert_eq!(reload_list(format!("{a}\n{b}\n{c}\n")), Ok(vec![a, b, c]));
        assert!(reload_list(format!("{a}\n{b}\n{c}\nx\n")).unwrap_err().contains("line 4"));
        assert_eq!(reload_list(format!("{d}\n{b}\n{c}\n\n")), Ok(vec![d]));
    }

    #[test]
    fn an_address_list_is_read_as_editors_save_it() {
        let (file, [first, second]) =
            (NamedTempFile::new().unwrap(), [0xab, 2].map(|byte| Address([byte; 32])));
        let read_list = |text: String| {
            fs::write(&file, text).unwrap();
            AddressFile::open(file.path()).map_err(|error| format!("{error:#}"))
        };
        let upper_case = first.to_string().to_uppercase();
        let list = read_list(format!(
            "\u{feff}Address\r\n# note\r\n\r\n {upper_case}\t# a\r\n\"{second}\"\r\n{second}"
        ))
        .unwrap();
        assert!(list.count_addresses() == 2 && list.contains(&first) && list.contains(&second));
        for (text, expected) in [
            (format!("{first}\n{second:.60}\n"), "line 2"),
            (format!("{first},memo\n"), "line 1"),
            (format!("# note\r{first}\r{second}\n{second}\n"), "carriage return"),
            ("# note\n".into(), "no address"),
        ] {
            assert!(read_list(text).is_err_and(|error| error.contains(expected)), "{expected}");
        }
    }

    #[test]
    fn a_rewrite_that_preserves_length_and_modification_time_is_read() {
        let (file, [first, second]) =
            (NamedTempFile::new().unwrap(), [1, 2].map(|byte| Address([byte; 32])));
        fs::write(&file, format!("{first}\n")).unwrap();
        let modification_time = fs::metadata(&file).unwrap().modified().unwrap();
        let mut list = AddressFile::open(file.path()).unwrap();
        while !list.is_version_read {
            std::thread::sleep(TIMESTAMP_RESOLUTION);
            list.reload_addresses().unwrap();
        }
        for (added, removed) in [(second, first), (first, second)] {
            fs::write(&file, format!("{added}\n")).unwrap();
            file.as_file().set_modified(modification_time).unwrap();
            list.reload_addresses().unwrap();
            assert!(list.contains(&added) && !list.contains(&removed));
        }
    }
}
