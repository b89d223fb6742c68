//! Durable creation and exclusive locking of directories.

use std::{
    fs::{DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{self, Path},
};

/// Makes the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Durably creates `directory` and its missing ancestors, accessible to their owner only.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    let directory = path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// An exclusively locked directory.
pub(crate) struct DirectoryLock {
    /// Its lock holds even if `file` is deleted.
    pub directory: File,
    /// Earlier releases lock only this, and so does NFS across hosts.
    pub file: File,
}

impl Drop for DirectoryLock {
    /// Closing alone keeps a lock for as long as a child that is being spawned shares the descriptor.
    fn drop(&mut self) {
        // If this fails, closing the files releases the locks.
        let _ = (self.file.unlock(), self.directory.unlock());
    }
}

fn lock_file(file: File) -> io::Result<File> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::WouldBlock, "locked by another process"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Creates the directory at `path` if it is missing, and locks it and its file `lock_name`.
pub(crate) fn lock_directory(path: &Path, lock_name: &str) -> io::Result<DirectoryLock> {
    create_private_directory(path)?;
    let directory = lock_file(File::open(path)?)?;
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    Ok(DirectoryLock { directory, file: lock_file(options.open(path.join(lock_name))?)? })
}
