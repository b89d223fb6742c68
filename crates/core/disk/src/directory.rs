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

/// An exclusively locked file.
pub(crate) struct DirectoryLock(pub File);

impl Drop for DirectoryLock {
    /// Closing alone keeps the lock for as long as a child that is being spawned shares the descriptor.
    fn drop(&mut self) {
        // If this fails, closing the file releases the lock.
        let _ = self.0.unlock();
    }
}

/// Creates `directory` if it is missing, and locks the file `lock_name` in it.
pub(crate) fn lock_directory(directory: &Path, lock_name: &str) -> io::Result<DirectoryLock> {
    create_private_directory(directory)?;
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    let file = options.open(directory.join(lock_name))?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::WouldBlock, "locked by another process"))
        }
        Err(TryLockError::Error(error)) => Err(error),
    }
}
