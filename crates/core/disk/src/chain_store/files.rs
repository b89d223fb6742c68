//! The files of a store, and checksummed references into them.

use std::{
    fmt::{self, Display},
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{StoreError, StoreResult};
use xxhash_rust::xxh3::xxh3_64;

use crate::sync_directory;

const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// A large file is synced in parts, so that a sync of the log or the guard waits for one at most.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;

/// Names a file by its kind and number. Displays as the file name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum FileId {
    Log(u64),
    Run(u64),
    Values(u64),
}

impl FileId {
    pub fn parse_name(name: &str) -> Option<Self> {
        let number = name.strip_prefix("chain-")?.split_once('.')?.0.parse().ok()?;
        [Self::Log(number), Self::Run(number), Self::Values(number)]
            .into_iter()
            .find(|id| id.to_string() == name)
    }
}

impl Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Log(number) => write!(formatter, "chain-{number:08}.segment"),
            Self::Run(number) => write!(formatter, "chain-{number:08}.run"),
            Self::Values(number) => write!(formatter, "chain-{number:08}.values"),
        }
    }
}

/// An obsolete file is deleted once no reader holds a clone of this.
pub(super) type FileReference = Arc<FileId>;

/// A range of a file. The checksum is in the reference and not beside the bytes, so that stale and
/// misplaced bytes fail it too.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub offset: u64,
    pub length: u32,
    checksum: u64,
}

impl Extent {
    pub const ENCODED_BYTES: usize = 20;

    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        let length = bytes.len().try_into().expect("a value or block is shorter than 4 GiB");
        Self { offset, length, checksum: xxh3_64(bytes) }
    }
}

/// The directory that holds the files. Its errors name the file.
#[derive(Clone)]
pub(super) struct Directory(pub PathBuf);

impl Directory {
    pub fn get_path(&self, name: impl Display) -> PathBuf {
        self.0.join(name.to_string())
    }

    fn describe_file(&self, name: impl Display) -> String {
        format!("data_directory file {}", self.get_path(name).display())
    }

    pub fn create_corruption_error(&self, name: impl Display, reason: impl Display) -> StoreError {
        StoreError::corrupt(self.describe_file(name), reason)
    }

    /// Converts an `error` from the file `name`, which must exist and be complete.
    pub fn convert_error(&self, name: impl Display, error: io::Error) -> StoreError {
        match error.kind() {
            io::ErrorKind::NotFound => self.create_corruption_error(name, "it is missing"),
            io::ErrorKind::UnexpectedEof => self.create_corruption_error(name, "it is truncated"),
            _ => StoreError::from_io(self.describe_file(name), &error),
        }
    }

    /// Runs `operation` on the path of the file `name`.
    pub fn access_file<T>(
        &self,
        name: impl Display,
        operation: impl FnOnce(PathBuf) -> io::Result<T>,
    ) -> StoreResult<T> {
        operation(self.get_path(&name)).map_err(|error| self.convert_error(name, error))
    }

    pub fn sync_entries(&self) -> StoreResult<()> {
        self.access_file("", |path| sync_directory(&path))
    }

    /// Reads `extent` from `file`, which is the open file `id`, and verifies its checksum.
    pub fn read_extent(&self, id: FileId, file: &File, extent: Extent) -> StoreResult<Vec<u8>> {
        let Extent { offset, length, checksum } = extent;
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset).map_err(|error| self.convert_error(id, error))?;
        if xxh3_64(&bytes) != checksum {
            let reason = format!("the {length} bytes at offset {offset} fail their checksum");
            return Err(self.create_corruption_error(id, reason));
        }
        Ok(bytes)
    }
}

/// Writes a new file sequentially.
pub(super) struct FileWriter<'a> {
    directory: &'a Directory,
    id: FileId,
    file: BufWriter<File>,
    byte_count: u64,
    synced_byte_count: u64,
}

impl<'a> FileWriter<'a> {
    pub fn create(directory: &'a Directory, id: FileId) -> StoreResult<Self> {
        let file = directory.access_file(id, File::create_new)?;
        let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        Ok(Self { directory, id, file, byte_count: 0, synced_byte_count: 0 })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> StoreResult<Extent> {
        let extent = Extent::new(self.byte_count, bytes);
        self.file.write_all(bytes).map_err(|error| self.directory.convert_error(self.id, error))?;
        self.byte_count += bytes.len() as u64;
        if self.byte_count - self.synced_byte_count >= SYNC_INTERVAL_BYTES {
            self.sync_file()?;
        }
        Ok(extent)
    }

    /// Makes the content durable, and returns its length.
    pub fn sync_file(&mut self) -> StoreResult<u64> {
        let result = self.file.flush().and_then(|()| self.file.get_ref().sync_data());
        result.map_err(|error| self.directory.convert_error(self.id, error))?;
        self.synced_byte_count = self.byte_count;
        Ok(self.byte_count)
    }
}
