//! Makes an account's concurrent commands without `--nonce` read their nonces one after another.
//!
//! The lock is the file with the highest of consecutive generation numbers. If its holder stalls, the
//! waiting commands create the next one, and so still exclude each other. The file has the holder's signed
//! transaction, which they send for it, so that its nonce is neither taken again nor left unused.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use pawl_certificate::{Address, Hash, encode};
use pawl_chain::Transaction;
use tokio::time::{Instant, sleep};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A holder that records no progress for this long is suspended, or its node hangs.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many stalled holders, a command continues without the lock. Otherwise a node that answers
/// no send would delay it by [`LOCK_TIMEOUT`] for each command before it.
const MAX_STALL_COUNT: usize = 2;

pub struct AccountLock {
    file: File,
    directory: PathBuf,
    generation: u64,
}

fn get_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(generation.to_string())
}

impl AccountLock {
    /// Returns `None` after [`MAX_STALL_COUNT`] stalls, or without a writable home directory.
    /// Concurrent commands can then take one nonce, and all but one fail.
    pub async fn acquire(chain_id: Hash, address: Address) -> Option<Self> {
        let directory = dirs::data_local_dir()?.join(format!("pawl/locks/{chain_id}/{address}"));
        Self::acquire_in_directory(&directory).await.ok()?
    }

    async fn acquire_in_directory(directory: &Path) -> io::Result<Option<Self>> {
        fs::create_dir_all(directory)?;
        let get_path = |generation| get_path(directory, generation);
        let mut generation = 0;
        for _ in 0..MAX_STALL_COUNT {
            while get_path(generation + 1).exists() {
                generation += 1;
            }
            let file =
                File::options().append(true).create(true).mode(0o600).open(get_path(generation))?;
            if wait_for_lock(&file, &get_path(generation + 1)).await? {
                // A killed holder leaves its transaction.
                file.set_len(0)?;
                let lock = Self { file, directory: directory.into(), generation };
                lock.record_progress();
                return Ok(Some(lock));
            }
            generation += 1;
        }
        Ok(None)
    }

    /// Restarts the timeout of the commands that wait for the lock. After a failure they only wait less.
    pub fn record_progress(&self) {
        drop(self.file.set_modified(SystemTime::now()));
    }

    /// Returns whether another command has taken the lock, because this one stalled.
    pub fn is_superseded(&self) -> bool {
        get_path(&self.directory, self.generation + 1).exists()
    }

    /// Lets other commands send `transaction` if this one stalls. Its nonce must have been printed.
    pub fn publish_transaction(&self, transaction: &Transaction) {
        drop((&self.file).write_all(&encode(transaction)));
    }

    /// Returns the transactions of the earlier holders that are still running, oldest first.
    pub fn list_stalled_transactions(&self) -> Vec<Transaction> {
        let read_transaction = |generation| {
            let mut file = File::open(get_path(&self.directory, generation)).ok()?;
            let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
            is_held.then(|| borsh::from_reader(&mut file).ok())?
        };
        (0..self.generation).filter_map(read_transaction).collect()
    }

    /// Returns whether another command may have sent the published transaction.
    pub fn release(self) -> bool {
        drop(self.file.set_len(0));
        self.is_superseded()
    }
}

/// Returns false if the holder of `file` has stalled, or `next_path` has replaced it.
async fn wait_for_lock(file: &File, next_path: &Path) -> io::Result<bool> {
    let (mut last_progress, mut deadline) = (None, Instant::now() + LOCK_TIMEOUT);
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && !next_path.exists() {
        let progress = file.metadata()?.modified().ok();
        if progress != last_progress {
            (last_progress, deadline) = (progress, Instant::now() + LOCK_TIMEOUT);
        } else if Instant::now() >= deadline {
            return Ok(false);
        }
        sleep(LOCK_POLL_INTERVAL).await;
    }
    Ok(!next_path.exists())
}
