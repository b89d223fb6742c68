//! The file of deposit addresses, which may change while the service runs.

use std::{
    collections::{HashMap, HashSet},
    fs,
    hash::{BuildHasher, RandomState},
    mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::Address;
use pawl_text_file::{expand_path, is_pipe};

use crate::spreadsheet::{Layout, read_file};

/// Two writes within this time may leave a file with the same timestamps.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

/// Includes the status change time, which a copy cannot preserve as it can the modification time.
#[derive(Default, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

/// Checks the addresses that are not in hexadecimal, before any of them is watched.
type TextCheck = Box<dyn FnMut(&[&str]) -> Result<()>>;

pub(crate) struct AddressFile {
    path: PathBuf,
    check_texts: TextCheck,
    version: FileVersion,
    /// When `version` was first observed.
    version_time: Instant,
    /// Whether the file was read so long after `version_time` that any later write changes `version`.
    is_version_read: bool,
    /// The last row that was read, with the length and hash of the file, so that an append costs no
    /// parse of the earlier rows.
    last_read: Option<(Layout, usize, u64)>,
    hasher: RandomState,
    addresses: HashSet<Address>,
    /// The addresses that a file has listed in the format of a Bitcoin-family chain.
    texts: HashMap<Address, Box<str>>,
    /// The addresses that have entered the file, or gained a text, since the last [`Self::take_new_addresses`].
    new_addresses: Vec<Address>,
}

impl AddressFile {
    pub fn open(path: &Path, check_texts: TextCheck) -> Result<Self> {
        let mut file = Self {
            path: expand_path(path),
            check_texts,
            version: FileVersion::default(),
            version_time: Instant::now(),
            is_version_read: false,
            last_read: None,
            hasher: RandomState::new(),
            texts: HashMap::new(),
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
        if !self.addresses.is_empty() && is_pipe(&self.path) {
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
            self.parse_contents(&read_file(&self.path)?)?;
            self.is_version_read = is_stable;
        }
        Ok(())
    }

    fn parse_contents(&mut self, bytes: &[u8]) -> Result<()> {
        let hash_prefix = |length| bytes.get(..length).map(|it| self.hasher.hash_one(it));
        // The first row decides the layout, and may have been incomplete.
        let unchanged = self.last_read.filter(|(_, length, hash)| {
            self.addresses.len() > 1 && hash_prefix(*length) == Some(*hash)
        });
        let mut layout = match unchanged {
            Some((layout, ..)) => Some(layout),
            None => Layout::detect(bytes)?,
        };
        let listed = layout
            .as_mut()
            .map(|layout| layout.read_addresses(bytes))
            .transpose()?
            .unwrap_or_default();
        (self.check_texts)(&Vec::from_iter(listed.iter().filter_map(|(_, text)| text.as_deref())))?;
        self.last_read = layout.map(|layout| (layout, bytes.len(), self.hasher.hash_one(bytes)));
        let addresses = listed.iter().map(|(address, _)| address);
        for (address, text) in &listed {
            if !self.addresses.contains(address)
                || (text.is_some() && !self.texts.contains_key(address))
            {
                self.new_addresses.push(*address);
            }
        }
        if unchanged.is_none() {
            self.addresses.clear();
        }
        self.addresses.extend(addresses);
        self.texts.extend(listed.into_iter().filter_map(|(address, text)| Some((address, text?))));
        Ok(())
    }

    /// Returns a Unix time since which the file has listed its addresses.
    pub fn get_change_time_ms(&self) -> u64 {
        let (seconds, nanoseconds) = self.version.change_time;
        (seconds * 1000 + nanoseconds / 1_000_000) as u64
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

    /// Returns `address` as the file has it, unless that is in hexadecimal.
    pub fn get_text(&self, address: &Address) -> Option<&str> {
        self.texts.get(address).map(AsRef::as_ref)
    }

    pub fn iter_addresses(&self) -> impl Iterator<Item = &Address> {
        self.addresses.iter()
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
        let mut list = AddressFile::open(file.path(), Box::new(|_| Ok(()))).unwrap();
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
        assert_eq!(reload_list(format!("{d}\n{b}\n{a}\n")), Ok(vec![a]));
        assert_eq!(reload_list(format!("{d}\n{b}\n")), Ok(vec![]));
        assert!(!list.contains(&c) && !list.contains(&a) && list.count_addresses() == 2);
    }

    #[test]
    fn a_rewrite_that_preserves_length_and_modification_time_is_read() {
        let (file, [first, second]) =
            (NamedTempFile::new().unwrap(), [1, 2].map(|byte| Address([byte; 32])));
        fs::write(&file, format!("{first}\n")).unwrap();
        let modification_time = fs::metadata(&file).unwrap().modified().unwrap();
        let mut list = AddressFile::open(file.path(), Box::new(|_| Ok(()))).unwrap();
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
