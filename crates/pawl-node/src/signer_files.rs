//! A signer's files: keystore, password and guard.

use std::{
    io::Write,
    path::{self, Path},
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::PublicKey;
use pawl_signer::{BlsSecretKey, GuardStore, SecretKey, Signer};
use pawl_storage::{SqliteGuardStore, create_private_directory, sync_directory};
use zeroize::Zeroizing;

use crate::{
    json_file::read_text_file,
    keystore::{KdfCost, Keystore},
    read_json_file,
};

/// Durably and atomically creates a file that only its owner can access. Never overwrites.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    let write = || {
        let path = path::absolute(path)?;
        let directory = path.parent().context("the path has no parent directory")?;
        create_private_directory(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path).map_err(|error| error.error)?;
        anyhow::Ok(sync_directory(directory)?)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

pub fn write_keystore(path: &Path, keystore: &Keystore) -> Result<()> {
    write_private_file(path, &serde_json::to_vec_pretty(keystore)?)
}

/// Creates the guard of a key that has never signed. Fails if `guard_directory` holds a guard.
pub fn create_guard(guard_directory: &Path, public_key: &PublicKey) -> Result<()> {
    let mut store = SqliteGuardStore::open(guard_directory)?;
    ensure!(store.load_record()?.is_none(), "{} already holds a guard", guard_directory.display());
    Ok(store.save_record(&Signer::create_guard_record(public_key))?)
}

/// Creates the guard and the keystore of `key`, which must never have signed. Never overwrites.
pub fn create_signer_files(
    key: &BlsSecretKey,
    password: &str,
    cost: KdfCost,
    keystore_file: &Path,
    guard_directory: &Path,
) -> Result<()> {
    ensure!(!keystore_file.try_exists()?, "{} already exists", keystore_file.display());
    let keystore = Keystore::encrypt_key(key, password, cost);
    create_guard(guard_directory, &key.get_public_key())?;
    write_keystore(keystore_file, &keystore)
}

/// Reads `password_file`, or prompts on the terminal without one.
pub fn read_password(password_file: Option<&Path>) -> Result<Zeroizing<String>> {
    let password = match password_file {
        Some(path) => read_text_file(path)
            .with_context(|| format!("cannot read password_file {}", path.display())),
        None => rpassword::prompt_password("Keystore password: ")
            .context("no password_file is given, and the terminal cannot prompt for a password"),
    };
    password.map(Zeroizing::new)
}

/// Reads `keystore_file` and decrypts it with the password of [`read_password`].
pub fn unlock_keystore(
    keystore_file: &Path,
    password_file: Option<&Path>,
) -> Result<(Keystore, BlsSecretKey)> {
    let keystore: Keystore = read_json_file(keystore_file)?;
    let key = keystore.decrypt_key(&read_password(password_file)?);
    Ok((keystore, key.with_context(|| format!("cannot decrypt {}", keystore_file.display()))?))
}
