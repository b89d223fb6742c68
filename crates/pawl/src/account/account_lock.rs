//! Makes the concurrent commands of one account read their nonces one after another.
//!
//! The lock is the file with the highest of consecutive generation numbers. If its holder stalls, the
//! waiting commands create the next one, and so still exclude each other. Generation 0 is the salt log,
//! which is also the lock of release 0.3.0.

use std::{
    fs::{File, TryLockError},
    io,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, sleep};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A holder that records no progress for this long is suspended, or its node hangs.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many stalled holders, a command continues without the lock. Otherwise a node that answers
/// no send would delay it by [`LOCK_TIMEOUT`] for each command before it.
const MAX_STALL_COUNT: usize = 2;

pub struct AccountLock(File);

impl AccountLock {
    /// The lock files are named after `log_path`. Returns `None` after [`MAX_STALL_COUNT`] stalls.
    pub async fn acquire(log_path: &Path) -> io::Result<Option<Self>> {
        let get_path = |generation: u64| match generation {
            0 => log_path.to_owned(),
            _ => log_path.with_extension(format!("lock-{generation}")),
        };
        let mut generation = 0;
        for _ in 0..MAX_STALL_COUNT {
            while get_path(generation + 1).exists() {
                generation += 1;
            }
            let file =
                File::options().append(true).create(true).mode(0o600).open(get_path(generation))?;
            generation += 1;
            if wait_for_lock(&file, &get_path(generation)).await? {
                let lock = Self(file);
                lock.record_progress();
                return Ok(Some(lock));
            }
        }
        Ok(None)
    }

    /// Restarts the timeout of the commands that wait for the lock. After a failure they only wait less.
    pub fn record_progress(&self) {
        drop(self.0.set_modified(SystemTime::now()));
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
