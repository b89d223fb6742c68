//! Export and import of a guard, for moving a signer to another machine or chain. Rules G9 and V5.

use pawl_certificate::{Bls, Hash, PublicKey, Signature, SignatureScheme, hash_value};
use pawl_store::StoreError;
use serde::{Deserialize, Serialize};

use crate::{GUARD_VERSION, GuardRecord, GuardStatus, GuardStore, SecretKey};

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
    #[error("the signature of the guard export is invalid: the file was changed after its export")]
    InvalidSignature,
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
    #[error("the export stands for a lost guard; start the signer with an empty guard_directory")]
    Lost,
    #[error(
        "the guard is exported, missing or stale, so another one may sign for its key; renew the guard that signs"
    )]
    NotUsable,
    #[error(
        "the guard records no vote on chain {0}; give that chain's genesis, if it has no recovery, as --previous-genesis"
    )]
    UnknownTime(Hash),
    #[error(
        "the genesis has time_ms {genesis_time_ms}, which is not after the guard's {guard_time_ms}, so the key may \
         have signed on that chain; build a genesis with a later --time"
    )]
    EarlierGenesis { genesis_time_ms: u64, guard_time_ms: u64 },
}

/// The `sign_only_height` of a record that stands for a lost guard: its key may have voted at any height.
const LOST_HEIGHT: u64 = u64::MAX;

/// What shows that a key has never signed on the chain of a genesis. Rule V5.
#[derive(Clone, Copy, Debug)]
pub enum RenewalProof<'a> {
    /// The `guard_hashes` of a recovery. A chain whose id depends on a record is newer than that record.
    ListedExports(&'a [Hash]),
    /// The time of a genesis without a recovery. No renewal leads to a genesis with an earlier time than
    /// its guard's, so the key has not signed on a later one.
    GenesisTime {
        time_ms: u64,
        /// The chain id and the time of the guard's own genesis, for a guard without a vote.
        previous_genesis: Option<(Hash, u64)>,
    },
}

/// A decoded export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuardExport {
    pub record: GuardRecord,
    /// The agreed time of the recovery for which the key has signed the record. Without a signature,
    /// anyone may have written it.
    pub recovery_time_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedExport {
    record: GuardRecord,
    recovery_time_ms: u64,
    signature: Signature,
}

fn compute_signing_hash(record: &GuardRecord, recovery_time_ms: u64) -> Hash {
    hash_value("pawl/signed-guard-export", &(record, recovery_time_ms))
}

/// Returns the guard as JSON, after marking the stored copy as exported so that it never signs
/// again. Repeating the call returns the same text. [`import_guard`] reverses it.
pub fn export_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
) -> Result<String, TransferError> {
    Ok(format_json(&mark_exported(store, public_key)?))
}

/// Like [`export_guard`], with a signature of `key`, so that the recovery with the agreed time
/// `recovery_time_ms` can rely on the record. No other can: the signer may resume if this one is cancelled.
pub fn export_signed_guard(
    store: &mut dyn GuardStore,
    key: &dyn SecretKey,
    recovery_time_ms: u64,
) -> Result<String, TransferError> {
    let record = mark_exported(store, &key.get_public_key())?;
    let signature = key.sign_message(&compute_signing_hash(&record, recovery_time_ms).0);
    Ok(format_json(&SignedExport { record, recovery_time_ms, signature }))
}

/// Makes a missing or stale guard exportable for a recovery, as a record that no import accepts. `nonce`
/// is random, so that no earlier genesis lists the record. Returns whether the guard is such a record.
pub fn mark_guard_lost(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
    nonce: u64,
) -> Result<bool, TransferError> {
    let record = match load_record(store, public_key)? {
        Some(record) if record.status != GuardStatus::Stale => {
            return Ok(record.sign_only_height == LOST_HEIGHT);
        }
        record => record.unwrap_or_else(|| GuardRecord::new(*public_key)),
    };
    let status = GuardStatus::Exported;
    let record = GuardRecord { status, sign_only_height: LOST_HEIGHT, height: nonce, ..record };
    store.save_record(&record.to_bytes())?;
    Ok(true)
}

fn format_json(export: &impl Serialize) -> String {
    serde_json::to_string_pretty(export).expect("a guard record has no map")
}

fn load_record(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
) -> Result<Option<GuardRecord>, TransferError> {
    Ok(store.load_record()?.map(|bytes| GuardRecord::from_bytes(&bytes, public_key)).transpose()?)
}

fn mark_exported(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
) -> Result<GuardRecord, TransferError> {
    let record = load_record(store, public_key)?.ok_or(TransferError::Missing)?;
    if record.status == GuardStatus::Stale {
        return Err(TransferError::Stale);
    }
    let exported = GuardRecord { status: GuardStatus::Exported, ..record };
    store.save_record(&exported.to_bytes())?;
    Ok(exported)
}

/// Decodes the output of [`export_guard`] or [`export_signed_guard`], and verifies its signature.
pub fn parse_export(json: &str) -> Result<GuardExport, TransferError> {
    #[derive(Deserialize)]
    struct Header {
        version: Option<u16>,
        record: Option<Box<Header>>,
    }
    let json = json.trim_start_matches('\u{feff}');
    let describe = |error: serde_json::Error| TransferError::Malformed(error.to_string());
    let header: Header = serde_json::from_str(json).map_err(describe)?;
    let version = header.record.as_ref().map_or(header.version, |record| record.version);
    if let Some(version) = version.filter(|version| *version != GUARD_VERSION) {
        return Err(TransferError::UnsupportedVersion(version));
    }
    if header.record.is_none() {
        let record = serde_json::from_str(json).map_err(describe)?;
        return Ok(GuardExport { record, recovery_time_ms: None });
    }
    let SignedExport { record, recovery_time_ms, signature } =
        serde_json::from_str(json).map_err(describe)?;
    let message = compute_signing_hash(&record, recovery_time_ms);
    match Bls::default().verify_aggregate(&[&record.public_key], &message.0, &signature) {
        true => Ok(GuardExport { record, recovery_time_ms: Some(recovery_time_ms) }),
        false => Err(TransferError::InvalidSignature),
    }
}

/// Replaces a guard by an empty one for the chain `chain_id`, if `proof` shows that the key has
/// never signed there. That does not hold for any later state of the guard, so the call succeeds once. Rule V5.
pub fn renew_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
    chain_id: Hash,
    proof: RenewalProof,
) -> Result<(), TransferError> {
    let record = load_record(store, public_key)?;
    if record.as_ref().is_some_and(|record| record.chain_id == Some(chain_id)) {
        return Err(TransferError::AlreadyRenewed(chain_id));
    }
    match proof {
        RenewalProof::ListedExports(hashes) => {
            record
                .filter(|it| {
                    it.status == GuardStatus::Exported && hashes.contains(&it.compute_hash())
                })
                .ok_or(TransferError::Unlisted)?;
        }
        RenewalProof::GenesisTime { time_ms: genesis_time_ms, previous_genesis } => {
            // A key has one usable guard. An exported one may have been left behind by a move.
            let record = record.filter(|it| it.status == GuardStatus::Usable);
            let record = record.ok_or(TransferError::NotUsable)?;
            let guard_time_ms = find_guard_time_ms(&record, previous_genesis)?;
            if genesis_time_ms <= guard_time_ms {
                return Err(TransferError::EarlierGenesis { genesis_time_ms, guard_time_ms });
            }
        }
    }
    let record = GuardRecord { chain_id: Some(chain_id), ..GuardRecord::new(*public_key) };
    Ok(store.save_record(&record.to_bytes())?)
}

/// Returns a time that is at least that of every genesis on which the guard of `record` has signed.
fn find_guard_time_ms(
    record: &GuardRecord,
    previous_genesis: Option<(Hash, u64)>,
) -> Result<u64, TransferError> {
    let Some(chain_id) = record.chain_id else { return Ok(0) };
    let prepared = record.prepared.iter().map(|it| &it.checkpoint);
    let voted = prepared.chain(record.lock.iter().chain(&record.signed).map(|it| &it.checkpoint));
    // A guard that was rebuilt after a loss knows nothing of its key's other chains.
    let previous = previous_genesis.filter(|it| it.0 == chain_id && record.sign_only_height == 0);
    let times = voted.map(|checkpoint| checkpoint.time_ms).chain(previous.map(|it| it.1));
    times.max().filter(|time_ms| *time_ms > 0).ok_or(TransferError::UnknownTime(chain_id))
}

/// Installs the output of [`export_guard`], unless `store` holds a guard that is further ahead.
pub fn import_guard(
    store: &mut dyn GuardStore,
    public_key: &PublicKey,
    json: &str,
) -> Result<(), TransferError> {
    let imported = parse_export(json)?.record;
    if imported.public_key != *public_key {
        let (actual, expected) = (Box::new(imported.public_key), Box::new(*public_key));
        return Err(TransferError::WrongKey { actual, expected });
    }
    if imported.status == GuardStatus::Stale {
        return Err(TransferError::Stale);
    }
    if imported.sign_only_height == LOST_HEIGHT {
        return Err(TransferError::Lost);
    }
    if let Some(existing) = load_record(store, public_key)? {
        require_successor(&existing, &imported)?;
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
