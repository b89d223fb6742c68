//! The two small files from which all other data is verified: the manifest and the sync marker.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{StoreError, StoreResult, Table};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    files::Directory,
    log::LogPosition,
    row::{KeyHasher, TableId, append_encoding},
    run::RunPointer,
};

/// Version 1 was a SQLite database.
pub(super) const FORMAT_VERSION: u32 = 2;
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

fn read_file<T: BorshDeserialize>(directory: &Directory, name: &str) -> StoreResult<T> {
    let bytes = directory.access_file(name, fs::read)?;
    let (mut content, _) = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content).to_le_bytes() == **checksum)
        .ok_or_else(|| directory.create_corruption_error(name, "it fails its checksum"))?;
    let convert_error = |error| directory.create_corruption_error(name, error);
    match u32::deserialize(&mut content).map_err(convert_error)? {
        FORMAT_VERSION => borsh::from_slice(content).map_err(convert_error),
        version => {
            let subject = format!("the format version of {}", directory.0.display());
            Err(StoreError::mismatch(subject, version, FORMAT_VERSION))
        }
    }
}

fn write_file(directory: &Directory, name: &str, value: &impl BorshSerialize) -> StoreResult<()> {
    directory.access_file(name, |path| {
        let mut file = File::create(path)?;
        file.write_all(&encode_file(value))?;
        file.sync_data()
    })
}

/// Lists the runs, and the position in the log from which batches are not in them.
#[derive(BorshSerialize, BorshDeserialize)]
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

    pub fn load(directory: &Directory) -> StoreResult<Self> {
        read_file(directory, MANIFEST_NAME)
    }

    /// Replaces the stored manifest atomically. The content of the files that it names is durable.
    pub fn save(&self, directory: &Directory) -> StoreResult<()> {
        write_file(directory, TEMPORARY_MANIFEST_NAME, self)?;
        directory.sync_entries()?;
        let temporary_path = directory.get_path(TEMPORARY_MANIFEST_NAME);
        directory.access_file(MANIFEST_NAME, |path| fs::rename(temporary_path, path))?;
        directory.sync_entries()
    }

    /// Returns the id of `table`, and appends its name if that is missing.
    pub fn register_table(&mut self, table: Table) -> TableId {
        let name = table.get_name();
        let index = self.table_names.iter().position(|other| *other == name).unwrap_or_else(|| {
            self.table_names.push(name.into());
            self.table_names.len() - 1
        });
        index.try_into().expect("there are at most 256 tables")
    }
}

/// Records how much of the log is durable, which tells damage from the torn end that a crash leaves.
///
/// It is overwritten within one sector after each sync, and is itself synced only when the store
/// closes. After a power loss it may therefore be too low, but never too high.
pub(super) struct SyncMarker {
    file: File,
    pub position: LogPosition,
}

impl SyncMarker {
    pub fn create_file(directory: &Directory, position: LogPosition) -> StoreResult<()> {
        write_file(directory, SYNC_MARKER_NAME, &position)
    }

    pub fn open(directory: &Directory) -> StoreResult<Self> {
        let position = read_file(directory, SYNC_MARKER_NAME)?;
        let file = directory
            .access_file(SYNC_MARKER_NAME, |path| File::options().write(true).open(path))?;
        Ok(Self { file, position })
    }

    pub fn set_position(
        &mut self,
        directory: &Directory,
        position: LogPosition,
    ) -> StoreResult<()> {
        self.position = position;
        directory
            .access_file(SYNC_MARKER_NAME, |_| self.file.write_all_at(&encode_file(&position), 0))
    }

    pub fn sync_file(&self, directory: &Directory) -> StoreResult<()> {
        directory.access_file(SYNC_MARKER_NAME, |_| self.file.sync_data())
    }
}
