//! The salts of the transactions that this machine has signed, so that a retry with `--nonce`
//! reproduces the transaction of the first attempt. A lost log causes no second payment: without a
//! salt, the retry signs another transaction with that nonce, and at most one takes effect.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, BufRead, BufReader, Seek, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    str::FromStr,
};

use anyhow::{Context, Result};
use pawl_certificate::{Address, Hash, PublicKey};

use super::account_lock::AccountLock;

pub fn get_salt_directory() -> Result<PathBuf> {
    Ok(dirs::data_local_dir().context("the home directory is unknown")?.join("pawl/salts"))
}

/// One file per chain and account. Each line has a signing hash and a salt, or a nonce and a key.
pub struct SaltLog {
    file: File,
    path: PathBuf,
}

impl SaltLog {
    pub fn open(chain_id: &Hash, address: &Address) -> Result<Self> {
        let directory = get_salt_directory()?.join(chain_id.to_string());
        let path = directory.join(address.to_string());
        let file = fs::create_dir_all(&directory)
            .and_then(|()| {
                File::options().read(true).append(true).create(true).mode(0o600).open(&path)
            })
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, path })
    }

    /// Without the lock, concurrent commands can take one nonce, and all but one then fail.
    pub async fn lock_account(&self) -> Option<AccountLock> {
        AccountLock::acquire(&self.path).await.ok().flatten()
    }

    pub fn append_salt(&self, signing_hash: &Hash, salt: &Hash) -> io::Result<()> {
        self.append_value(signing_hash, salt)
    }

    /// Stores the key that an unlock with `nonce` names, because the account may not list it later.
    pub fn append_unlocked_key(&self, nonce: u64, public_key: &PublicKey) -> io::Result<()> {
        self.append_value(nonce, public_key)
    }

    pub fn list_unlocked_keys(&self, nonce: u64) -> io::Result<Vec<PublicKey>> {
        self.list_values(nonce)
    }

    fn append_value(&self, name: impl Display, value: impl Display) -> io::Result<()> {
        // The leading line feed ends a line that a crash has truncated.
        (&self.file).write_all(format!("\n{name} {value}").as_bytes())?;
        self.file.sync_data()
    }

    /// Returns one salt for each command that signed `signing_hash`.
    pub fn list_salts(&self, signing_hash: &Hash) -> io::Result<Vec<Hash>> {
        self.list_values(signing_hash)
    }

    fn list_values<T: FromStr>(&self, name: impl Display) -> io::Result<Vec<T>> {
        let (prefix, mut values) = (format!("{name} "), Vec::new());
        (&self.file).rewind()?;
        for line in BufReader::new(&self.file).split(b'\n') {
            if let Some(value) = line?.strip_prefix(prefix.as_bytes()) {
                values.extend(String::from_utf8_lossy(value).parse::<T>());
            }
        }
        Ok(values)
    }
}
