//! Export and import of a guard, for moving a signer to another machine. Rule G9.

use pawl_certificate::{Hash, PublicKey};
use pawl_store::StoreError;
use serde::Deserialize;

use crate::{GUARD_VERSION, GuardRecord, GuardStatus, GuardStore};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("there is no guard to export")]
    Missing,
    #[error("the guard is stale: its key has made a signature that it does not record")]
    Stale,
    #[error("invalid guard export: {0}")]
    Malformed(String),
    #[error("the guard export has version {0}, but this release supports version {GUARD_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the guard export has public_key {actual}, expected {expected}")]
    WrongKey { actual: Box<PublicKey>, expected: Box<PublicKey> },
    #[error("the guard export has chain_id {actual}, but the existing guard has {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error(
        "the existing guard, at height {existing}, records a vote that the export, at height {imported}, lacks"
    )]
    Outdated { existing: u64, imported: u64 },
    #[error("the guard already belongs to chain {0}")]
    AlreadyRenewed(Hash),
    #[error(
        "recovery.guard_hashes lists no export of this guard; start the signer with a new, empty guard_directory instead"
    )]
    Unlisted,
}

/// Returns the guard as JSON, after marking the stored copy as exported so that it never signs
/// again. Repeating the call returns the same text. [`import_guard`] reverses it.
pub fn export_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
) -> Result<String, TransferError> {
    let bytes = store.load_record()?.ok_or(TransferError::Missing)?;
    let record = GuardRecord::from_bytes(&bytes, public_key)?;
    if record.status == GuardStatus::Stale {
        return Err(TransferError::Stale);
    }
    let exported = GuardRecord { status: GuardStatus::Exported, ..record };
    store.save_record(&exported.to_bytes())?;
    Ok(serde_json::to_string_pretty(&exported).expect("a guard record has no map"))
}

/// Decodes the output of [`export_guard`].
pub fn parse_export(json: &str) -> Result<GuardRecord, TransferError> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u16,
    }
    let json = json.trim_start_matches('\u{feff}');
    let describe = |error: serde_json::Error| TransferError::Malformed(error.to_string());
    let Versioned { version } = serde_json::from_str(json).map_err(describe)?;
    if version != GUARD_VERSION {
        return Err(TransferError::UnsupportedVersion(version));
    }
    serde_json::from_str(json).map_err(describe)
}

/// Replaces an exported guard by an empty one for the recovered chain `chain_id`, whose genesis lists
/// `guard_hashes`. No genesis lists the result, so the call succeeds once. Rule V5.
pub fn renew_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
    chain_id: Hash,
    guard_hashes: &[Hash],
) -> Result<(), TransferError> {
    let record = store
        .load_record()?
        .map(|bytes| GuardRecord::from_bytes(&bytes, public_key))
        .transpose()?;
    match record {
        Some(record) if record.chain_id == Some(chain_id) => {
            Err(TransferError::AlreadyRenewed(chain_id))
        }
        Some(record)
            if record.status == GuardStatus::Exported
                && guard_hashes.contains(&record.compute_hash()) =>
        {
            let record = GuardRecord { chain_id: Some(chain_id), ..GuardRecord::new(*public_key) };
            Ok(store.save_record(&record.to_bytes())?)
        }
        _ => Err(TransferError::Unlisted),
    }
}

/// Installs the output of [`export_guard`], unless `store` holds a guard that is further ahead.
pub fn import_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
    json: &str,
) -> Result<(), TransferError> {
    let imported = parse_export(json)?;
    if imported.public_key != *public_key {
        let (actual, expected) = (Box::new(imported.public_key), Box::new(*public_key));
        return Err(TransferError::WrongKey { actual, expected });
    }
    if imported.status == GuardStatus::Stale {
        return Err(TransferError::Stale);
    }
    if let Some(bytes) = store.load_record()? {
        require_successor(&GuardRecord::from_bytes(&bytes, public_key)?, &imported)?;
    }
    Ok(store.save_record(&GuardRecord { status: GuardStatus::Usable, ..imported }.to_bytes())?)
}

/// Checks that `imported` forbids all that `existing` forbids.
fn require_successor(existing: &GuardRecord, imported: &GuardRecord) -> Result<(), TransferError> {
    if let (Some(expected), Some(actual)) = (existing.chain_id, imported.chain_id)
        && expected != actual
    {
        return Err(TransferError::WrongChain { actual, expected });
    }
    let measure_progress = |record: &GuardRecord| {
        let term_height = record.term_signature.map(|signature| signature.height);
        let signed_height = record.signed.as_ref().map(|signed| signed.checkpoint.height);
        (record.height, record.get_position(), signed_height, term_height)
    };
    let is_identical = existing.status != GuardStatus::Stale
        && *existing == GuardRecord { status: existing.status, ..imported.clone() };
    let is_newer = measure_progress(imported) > measure_progress(existing)
        && imported.get_last_signed_height() >= existing.get_last_signed_height()
        // A recovered guard stands for unknown votes up to and including `sign_only_height`.
        && (imported.sign_only_height >= existing.sign_only_height
            || imported.height > existing.sign_only_height);
    if is_identical || is_newer {
        Ok(())
    } else {
        Err(TransferError::Outdated { existing: existing.height, imported: imported.height })
    }
}
