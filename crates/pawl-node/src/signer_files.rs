//! A signer's files: keystore, password and guard.

use std::{
    io::Write,
    path::{self, Path},
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Hash, PublicKey, hash_value};
use pawl_signer::{BlsSecretKey, GuardStore, SecretKey, Signer};
use pawl_storage::{SqliteGuardStore, create_private_directory, sync_directory};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    json_file::read_text_file,
    keystore::{KdfCost, Keystore, normalize_password},
    read_json_file,
};

const GUARD_EXPORT_VERSION: u32 = 1;

/// A guard in transit between two directories, stored as JSON.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GuardExport {
    version: u32,
    public_key: PublicKey,
    #[serde(with = "const_hex")]
    record: Vec<u8>,
    checksum: Hash,
}

fn compute_export_checksum(public_key: &PublicKey, record: &[u8]) -> Hash {
    hash_value("pawl/guard-export", &(public_key, record))
}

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

/// Saves `record` as the first of `guard_directory`. Fails if that holds a guard.
fn create_guard(guard_directory: &Path, record: &[u8]) -> Result<()> {
    let mut store = SqliteGuardStore::open(guard_directory)?;
    ensure!(store.load_record()?.is_none(), "{} already holds a guard", guard_directory.display());
    Ok(store.save_record(record)?)
}

fn check_absent(path: &Path) -> Result<()> {
    ensure!(!path.try_exists()?, "{} already exists", path.display());
    Ok(())
}

/// Creates the guard and the keystore of `key`, which must never have signed. Never overwrites.
pub fn create_signer_files(
    key: &BlsSecretKey,
    password: &str,
    cost: KdfCost,
    keystore_file: &Path,
    guard_directory: &Path,
) -> Result<()> {
    check_absent(keystore_file)?;
    let keystore = Keystore::encrypt_key(key, password, cost);
    create_guard(guard_directory, &Signer::create_guard_record(&key.get_public_key()))?;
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

/// Like [`read_password`], but a prompt asks twice and the password must not be empty.
pub fn read_new_password(password_file: Option<&Path>) -> Result<Zeroizing<String>> {
    let password = read_password(password_file)?;
    ensure!(!normalize_password(&password).is_empty(), "the password is empty");
    if password_file.is_none() {
        let repetition = Zeroizing::new(rpassword::prompt_password("Repeat the password: ")?);
        ensure!(repetition == password, "the passwords differ");
    }
    Ok(password)
}

/// Bars `guard_directory` from signing, and only then writes its guard to `output_file`.
pub fn export_guard(
    public_key: PublicKey,
    guard_directory: &Path,
    output_file: &Path,
) -> Result<()> {
    check_absent(output_file)?;
    ensure!(guard_directory.is_dir(), "{} is not a directory", guard_directory.display());
    let record = SqliteGuardStore::open(guard_directory)?.export_record()?;
    let checksum = compute_export_checksum(&public_key, &record);
    let export = GuardExport { version: GUARD_EXPORT_VERSION, public_key, record, checksum };
    write_private_file(output_file, &serde_json::to_vec_pretty(&export)?)
        .context("the guard no longer signs here; repeat the export with another output file")
}

/// Installs the guard of `public_key` from a file of [`export_guard`]. Never overwrites a guard.
pub fn import_guard(
    public_key: PublicKey,
    input_file: &Path,
    guard_directory: &Path,
) -> Result<()> {
    let export: GuardExport = read_json_file(input_file)?;
    let GuardExport { version, public_key: exported_key, record, checksum } = export;
    ensure!(
        version == GUARD_EXPORT_VERSION,
        "version is {version}, expected {GUARD_EXPORT_VERSION}"
    );
    ensure!(
        checksum == compute_export_checksum(&exported_key, &record),
        "{} does not match its checksum",
        input_file.display()
    );
    ensure!(
        exported_key == public_key,
        "the guard is of key {exported_key}, expected {public_key}"
    );
    create_guard(guard_directory, &record)
}
