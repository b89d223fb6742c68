//! The two small files from which all other data is verified: the manifest and the sync marker.

use std::{
    fs::File,
    io::{Read, Write},
    os::unix::fs::FileExt,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{StoreError, StoreResult, Table};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    files::Directory,
    log::LogPosition,
    row::{KeyHasher, TableId, append_encoding},
    run::RunPointer,
};

/// Version 1 was a SQLite database. Version 2 differs only in having no sync records in the log.
/// Version 3 has the current encoding, but its release does not maintain the rows that were added since.
pub(crate) const FORMAT_VERSION: u32 = 4;
const MANIFEST_NAME: &str = "chain.manifest";
const TEMPORARY_MANIFEST_NAME: &str = "chain.manifest.tmp";
const SYNC_MARKER_NAME: &str = "chain.synced";
pub(super) const FILE_NAMES: [&str; 3] = [MANIFEST_NAME, TEMPORARY_MANIFEST_NAME, SYNC_MARKER_NAME];

/// Returns the format version, `value` and a checksum of both.
fn encode_file(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_encoding(&mut bytes, &(FORMAT_VERSION, value));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Returns the format version and the value.
fn read_file<T: BorshDeserialize>(directory: &Directory, name: &str) -> StoreResult<(u32, T)> {
    let (mut file, mut bytes) = (directory.open_file(name, OFlags::RDONLY)?, Vec::new());
    directory.access_file(name, |_| file.read_to_end(&mut bytes))?;
    let (mut content, _) = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content).to_le_bytes() == **checksum)
        .ok_or_else(|| directory.create_corruption_error(name, "it fails its checksum"))?;
    let convert_error = |error| directory.create_corruption_error(name, error);
    match u32::deserialize(&mut content).map_err(convert_error)? {
        version @ 2..=FORMAT_VERSION => {
            Ok((version, borsh::from_slice(content).map_err(convert_error)?))
        }
        version => {
            let subject = format!("the format version of {}", directory.path.display());
            Err(StoreError::mismatch(subject, version, FORMAT_VERSION))
        }
    }
}

fn write_file(directory: &Directory, name: &str, value: &impl BorshSerialize) -> StoreResult<()> {
    let mut file = directory.open_file(name, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
    directory.access_file(name, |_| {
        file.write_all(&encode_file(value))?;
        file.sync_data()
    })
}

/// Lists the runs, and the position in the log from which batches are not in them.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub hasher: KeyHasher,
    /// Indexed by `TableId`. Names are only appended.
    pub table_names: Vec<String>,
    /// Newest first.
    pub runs: Vec<RunPointer>,
    pub log_start: LogPosition,
}

impl Manifest {
    pub fn create_empty() -> Self {
        Self {
            hasher: KeyHasher(rand::random()),
            table_names: Table::ALL.iter().map(|table| table.get_name().into()).collect(),
            runs: Vec::new(),
            // Records of another store then fail their checksums.
            log_start: LogPosition { file_number: 0, offset: 0, checksum: rand::random() },
        }
    }

    /// Returns the stored format version and the manifest.
    pub fn load(directory: &Directory) -> StoreResult<(u32, Self)> {
        read_file(directory, MANIFEST_NAME)
    }

    /// Replaces the stored manifest atomically. The content of the files that it names is durable.
    pub fn save(&self, directory: &Directory) -> StoreResult<()> {
        write_file(directory, TEMPORARY_MANIFEST_NAME, self)?;
        directory.sync_entries()?;
        directory.rename_file(TEMPORARY_MANIFEST_NAME, MANIFEST_NAME)?;
        directory.sync_entries()
    }

    /// Returns the id of `table`, and appends its name if that is missing.
    pub fn register_table(&mut self, table: Table) -> TableId {
        let name = table.get_name();
        let index = self.table_names.iter().position(|other| *other == name).unwrap_or_else(|| {
            self.table_names.push(name.into());
            self.table_names.len() - 1
        });
        index.try_into().ok().filter(|id| *id < TableId::MAX).expect("there are at most 255 tables")
    }
}

/// Records how much of the log is durable, which tells a truncated, stale or missing log file from
/// the torn end that a crash leaves.
///
/// It is overwritten within one sector and synced after each sync of the log, before that is
/// acknowledged. So damage to an acknowledged batch never passes for a torn end.
pub(super) struct SyncMarker {
    file: File,
    pub position: LogPosition,
}

impl SyncMarker {
    pub fn create_file(directory: &Directory, position: LogPosition) -> StoreResult<()> {
        write_file(directory, SYNC_MARKER_NAME, &position)
    }

    pub fn read_position(directory: &Directory) -> StoreResult<LogPosition> {
        Ok(read_file(directory, SYNC_MARKER_NAME)?.1)
    }

    pub fn open(directory: &Directory) -> StoreResult<Self> {
        let position = Self::read_position(directory)?;
        Ok(Self { file: directory.open_file(SYNC_MARKER_NAME, OFlags::WRONLY)?, position })
    }

    pub fn set_position(
        &mut self,
        directory: &Directory,
        position: LogPosition,
    ) -> StoreResult<()> {
        self.position = position;
        directory.access_file(SYNC_MARKER_NAME, |_| {
            self.file.write_all_at(&encode_file(&position), 0)?;
            self.file.sync_data()
        })
    }
}
