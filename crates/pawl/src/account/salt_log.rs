//! The salts of the transactions that this machine has signed, so that a retry with `--nonce`
//! reproduces the transaction of the first attempt. Safety does not depend on the log: without a
//! salt, the retry signs another transaction with that nonce, and at most one takes effect.

use std::{
    fs::{self, File, TryLockError},
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result};
use pawl_certificate::{Address, Hash};
use tokio::time::{Instant, sleep};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A command that is suspended, or whose node hangs, delays the others by at most this long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

pub fn get_salt_directory() -> Result<PathBuf> {
    Ok(dirs::data_local_dir().context("the home directory is unknown")?.join("pawl/salts"))
}

/// One file per chain and account. Each line has a signing hash and a salt.
pub struct SaltLog(File);

impl SaltLog {
    /// Also locks the file, so that concurrent commands read their nonces one after another.
    pub async fn open(chain_id: &Hash, address: &Address) -> Result<Self> {
        let directory = get_salt_directory()?.join(chain_id.to_string());
        let path = directory.join(address.to_string());
        let file = fs::create_dir_all(&directory)
            .and_then(|()| {
                File::options().read(true).append(true).create(true).mode(0o600).open(&path)
            })
            .with_context(|| format!("cannot open {}", path.display()))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && Instant::now() < deadline
        {
            sleep(LOCK_POLL_INTERVAL).await;
        }
        Ok(Self(file))
    }

    pub fn append_salt(&self, signing_hash: &Hash, salt: &Hash) -> io::Result<()> {
        // The leading line feed ends a line that a crash has truncated.
        (&self.0).write_all(format!("\n{signing_hash} {salt}").as_bytes())?;
        self.0.sync_data()
    }

    /// Returns one salt for each command that signed `signing_hash`.
    pub fn list_salts(&self, signing_hash: &Hash) -> io::Result<Vec<Hash>> {
        let (prefix, mut salts) = (format!("{signing_hash} "), Vec::new());
        for line in BufReader::new(&self.0).split(b'\n') {
            if let Some(salt) = line?.strip_prefix(prefix.as_bytes()) {
                salts.extend(String::from_utf8_lossy(salt).parse::<Hash>());
            }
        }
        Ok(salts)
    }
}
