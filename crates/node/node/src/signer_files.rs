//! A signer's files: keystore, password and guard.

use std::{
    io::Write,
    path::{self, Path},
    sync::Arc,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::{Hash, PublicKey};
use pawl_disk::{SqliteGuardStore, create_private_directory, sync_directory};
use pawl_finality::signer_policy::format_time;
use pawl_signer::{
    BlsSecretKey, GuardExport, GuardRecord, GuardStore, RenewalProof, SecretKey, Signer,
};
use zeroize::Zeroizing;

use crate::{
    AnyGenesis,
    json_file::read_text_file,
    keystore::{KdfCost, Keystore, normalize_password},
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
    let mut store = SqliteGuardStore::open(guard_directory)?;
    ensure!(store.load_record()?.is_none(), "{} already holds a guard", guard_directory.display());
    store.save_record(&Signer::create_guard_record(&key.get_public_key()))?;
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

/// Opens a key behind its guard, and disables core dumps. An error names the setting, after `section`.
pub(crate) fn open_signer(
    section: &str,
    keystore_file: &Path,
    password_file: Option<&Path>,
    guard_directory: &Path,
    chain_id: Hash,
) -> Result<(Arc<dyn SecretKey>, Signer)> {
    rlimit::Resource::CORE.set(0, 0).context("cannot disable core dumps")?;
    let guard = SqliteGuardStore::open(guard_directory)?;
    let (_, key) =
        unlock_keystore(keystore_file, password_file).context(format!("{section}keystore_file"))?;
    let key = Arc::new(key);
    let signer = Signer::open(key.clone(), Box::new(guard), chain_id)
        .context(format!("{section}guard_directory"))?;
    // A node with an exported guard would still announce its address, and draw votes to itself.
    if let Some(failure) = signer.get_failure() {
        bail!("{section}guard_directory: {failure}");
    }
    Ok((key, signer))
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

/// Returns the guard of a signer that is not running, or `None` if it is missing.
pub fn read_guard(public_key: &PublicKey, guard_directory: &Path) -> Result<Option<GuardRecord>> {
    if !guard_directory.try_exists()? {
        return Ok(None);
    }
    let bytes = SqliteGuardStore::open(guard_directory)?.load_record()?;
    Ok(bytes.map(|bytes| GuardRecord::from_bytes(&bytes, public_key)).transpose()?)
}

/// Bars `guard_directory` from signing, and only then writes its guard to `output_file`.
/// `signing` has the secret key of `public_key` and the agreed time of a recovery. Returns whether the guard
/// is lost, in which case the export serves only a recovery.
pub fn export_guard(
    public_key: &PublicKey,
    signing: Option<&(BlsSecretKey, u64)>,
    guard_directory: &Path,
    output_file: &Path,
) -> Result<bool> {
    check_absent(output_file)?;
    let metadata = guard_directory.metadata();
    metadata.with_context(|| format!("guard_directory {}", guard_directory.display()))?;
    let store = &mut SqliteGuardStore::open(guard_directory)?;
    let is_lost = pawl_signer::mark_guard_lost(store, public_key, rand::random())?;
    let json = match signing {
        Some((key, time_ms)) => pawl_signer::export_signed_guard(store, key, *time_ms)?,
        None => pawl_signer::export_guard(store, public_key)?,
    };
    write_private_file(output_file, json.as_bytes())
        .context("the guard no longer signs here; repeat the export with another output file")?;
    Ok(is_lost)
}

/// Installs a file of [`export_guard`], unless `guard_directory` holds a newer guard.
pub fn import_guard(
    public_key: &PublicKey,
    input_file: &Path,
    guard_directory: &Path,
) -> Result<()> {
    let json = read_text_file(input_file)
        .with_context(|| format!("cannot read {}", input_file.display()))?;
    Ok(pawl_signer::import_guard(&mut SqliteGuardStore::open(guard_directory)?, public_key, &json)?)
}

/// Reads a file of [`export_guard`] for the recovery with the agreed time `time_ms`. Rule V6.
pub fn read_guard_export(path: &Path, time_ms: u64) -> Result<GuardExport> {
    let read_record = || anyhow::Ok(pawl_signer::parse_export(&read_text_file(path)?)?);
    let export = read_record().with_context(|| format!("cannot read {}", path.display()))?;
    let signed_time_ms = export.recovery_time_ms.unwrap_or(time_ms);
    ensure!(
        signed_time_ms == time_ms,
        "{} is signed for the recovery at {}, but --time is {}. Its signer may have resumed since, so ask \
         for a new export with this --recovery-time",
        path.display(),
        format_time(signed_time_ms),
        format_time(time_ms)
    );
    Ok(export)
}

/// Returns what shows that a guard has never signed on the chain of `genesis`.
fn select_renewal_proof<'a>(
    genesis: &'a AnyGenesis,
    previous_genesis: Option<&AnyGenesis>,
) -> Result<RenewalProof<'a>> {
    let genesis = match genesis {
        AnyGenesis::Builtin(genesis) => {
            let recovery = genesis.recovery.as_ref();
            let recovery =
                recovery.context("the genesis file is not from `pawl genesis recover`")?;
            return Ok(RenewalProof::ListedExports(&recovery.guard_hashes));
        }
        AnyGenesis::Bitcoin(genesis) => genesis,
    };
    if let Some(recovery) = &genesis.recovery {
        return Ok(RenewalProof::ListedExports(&recovery.guard_hashes));
    }
    let expiry_ms = genesis.time_ms.saturating_add(genesis.parameters.stake.trusting_period_ms);
    ensure!(
        UNIX_EPOCH.elapsed()?.as_millis() < expiry_ms.into(),
        "the genesis has expired; to join its running network, start the signer with a new, empty guard_directory"
    );
    let previous_genesis = match previous_genesis {
        Some(AnyGenesis::Bitcoin(it)) if it.recovery.is_none() => {
            Some((it.compute_chain_id(), it.time_ms))
        }
        _ => None,
    };
    Ok(RenewalProof::GenesisTime { time_ms: genesis.time_ms, previous_genesis })
}

/// Lets `guard_directory` sign on the chain of `genesis`, which continues or replaces its own
/// chain, that of `previous_genesis`. Returns the new chain id.
pub fn renew_guard(
    public_key: &PublicKey,
    genesis: &AnyGenesis,
    previous_genesis: Option<&AnyGenesis>,
    guard_directory: &Path,
) -> Result<Hash> {
    let chain_id = match genesis {
        AnyGenesis::Builtin(genesis) => genesis.compute_chain_id(),
        AnyGenesis::Bitcoin(genesis) => genesis.compute_chain_id(),
    };
    let proof = select_renewal_proof(genesis, previous_genesis)?;
    guard_directory
        .metadata()
        .with_context(|| format!("guard_directory {}", guard_directory.display()))?;
    let store = &mut SqliteGuardStore::open(guard_directory)?;
    pawl_signer::renew_guard(store, public_key, chain_id, proof)?;
    Ok(chain_id)
}
