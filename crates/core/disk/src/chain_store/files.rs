//! The files of a store, and checksummed references into them.

use std::{
    fmt::{self, Display},
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{StoreError, StoreResult};
use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, renameat, statat, unlinkat};
use xxhash_rust::xxh3::xxh3_64;

use crate::data_directory::DataDirectory;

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
///
/// Files are accessed through its descriptor. If the directory is moved or deleted, another process
/// may lock a new one at `path`.
pub(super) struct Directory {
    pub path: PathBuf,
    descriptor: File,
}

impl Directory {
    pub fn new(data_directory: &DataDirectory) -> StoreResult<Self> {
        Ok(Self {
            path: data_directory.path.clone(),
            descriptor: data_directory.open_descriptor()?,
        })
    }

    /// For reading beside the process that has the lock.
    pub fn open_unlocked(path: &Path) -> StoreResult<Self> {
        let convert_error =
            |error| StoreError::from_io(format_args!("data_directory {}", path.display()), &error);
        Ok(Self { path: path.to_owned(), descriptor: File::open(path).map_err(convert_error)? })
    }

    fn describe_file(&self, name: impl Display) -> String {
        format!("data_directory file {}", self.path.join(name.to_string()).display())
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

    /// Runs `operation` on the name of a file, and converts its error.
    pub fn access_file<T, E: Into<io::Error>>(
        &self,
        name: impl Display,
        operation: impl FnOnce(&str) -> Result<T, E>,
    ) -> StoreResult<T> {
        operation(&name.to_string()).map_err(|error| self.convert_error(name, error.into()))
    }

    pub fn open_file(&self, name: impl Display, flags: OFlags) -> StoreResult<File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from(0o666));
        self.access_file(name, |name| openat(&self.descriptor, name, flags, mode).map(File::from))
    }

    /// Fails if the file exists.
    pub fn create_file(&self, id: FileId) -> StoreResult<File> {
        self.open_file(id, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)
    }

    pub fn remove_file(&self, id: FileId) -> StoreResult<()> {
        self.access_file(id, |name| unlinkat(&self.descriptor, name, AtFlags::empty()))
    }

    pub fn rename_file(&self, source: &str, target: &str) -> StoreResult<()> {
        self.access_file(target, |_| renameat(&self.descriptor, source, &self.descriptor, target))
    }

    pub fn read_file_size(&self, id: FileId) -> StoreResult<u64> {
        let status =
            self.access_file(id, |name| statat(&self.descriptor, name, AtFlags::empty()))?;
        Ok(status.st_size as u64)
    }

    /// Returns the log, run and value files that exist.
    pub fn list_files(&self) -> StoreResult<Vec<FileId>> {
        self.access_file("", |_| {
            let entries = Dir::read_from(&self.descriptor)?;
            let ids =
                entries.map(|entry| Ok(FileId::parse_name(&entry?.file_name().to_string_lossy())));
            ids.filter_map(io::Result::transpose).collect::<io::Result<_>>()
        })
    }

    pub fn sync_entries(&self) -> StoreResult<()> {
        self.access_file("", |_| self.descriptor.sync_all())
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
        let file = directory.create_file(id)?;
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
