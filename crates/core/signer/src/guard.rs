//! The signing guard: check, record, sync, then sign.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Checkpoint, Committee, Hash, PublicKey, Signature, VerifiedCertificate,
    compute_resume_hash, hash_value,
};
use pawl_store::{StoreError, StoreResult};

use crate::{
    Evidence, GuardRecord, GuardStatus, Phase, PreparedValue, SecretKey, Statement, TermSignature,
    VerifiedQuorum, Vote,
};

/// Heights after the newest certificate at which a recovered signer casts only Sign. Rule G7.
const SIGN_ONLY_HEIGHT_COUNT: u64 = 2;

/// Returns the message that states: after it had learned `root`, the key had signed no checkpoint above
/// `height`. Rule R5.
pub fn compute_lease_hash(chain_id: &Hash, root: &Hash, height: u64) -> Hash {
    hash_value("pawl/lease", &(chain_id, root, height))
}

/// Holds one opaque, versioned record, exclusively for one process.
pub trait GuardStore: Send {
    /// Returns the newest saved record, or `None` if the guard is missing.
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>>;

    /// Replaces the record atomically, and returns only once it is durable. After an error the
    /// store holds either the old or the new record.
    fn save_record(&mut self, record: &[u8]) -> StoreResult<()>;

    /// Writes and syncs scratch data on the disk of the record, which it does not touch. A store in
    /// memory has no disk.
    fn probe_disk(&mut self) -> StoreResult<()> {
        Ok(())
    }
}

/// Why the guard released no signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum GuardError {
    /// Permanent for this process.
    #[error("{0}")]
    Failed(String),
    #[error("the guard is missing or stale")]
    NeedsRecovery,
    #[error("the guard is usable and must not be replaced")]
    AlreadyUsable,
    #[error("only Sign is allowed up to height {0}, after a recovery")]
    SignOnly(u64),
    #[error("the guard records a vote at a later height or round")]
    Outdated,
    #[error("the guard records a different checkpoint for this vote")]
    Conflicting,
    #[error("the guard is locked on a different checkpoint since round {0}")]
    Locked(u32),
    #[error("the quorum is not for this phase, checkpoint or committee")]
    WrongQuorum,
    #[error("the checkpoint is not a child of the given certificate on this chain")]
    WrongParent,
    #[error("this node does not have the lease of the remote guard")]
    Standby,
    /// The guard's record is unaffected.
    #[error("{0}")]
    ProbeFailed(String),
}

/// A secret key behind its guard.
///
/// A request that repeats a recorded vote returns the same signature. It writes nothing, except as the
/// first recorded vote of this process. The parameter `parent` is the certificate before the checkpoint, or `None` at height 1.
pub struct Signer {
    key: Arc<dyn SecretKey>,
    store: Box<dyn GuardStore>,
    chain_id: Hash,
    record: Option<GuardRecord>,
    /// Whether this process has saved `record`. A loaded one may stem from a save whose sync failed.
    is_record_durable: bool,
    failure: Option<String>,
}

impl Signer {
    /// Returns the guard record of a key that has never signed. It binds to a chain at first use.
    pub fn create_guard_record(public_key: &PublicKey) -> Vec<u8> {
        GuardRecord::new(*public_key).to_bytes()
    }

    /// Loads the guard. A missing guard is not an error: the signer then needs recovery.
    /// Fails for a corrupt record, or one of another key or chain.
    pub fn open(
        key: Arc<dyn SecretKey>,
        mut store: Box<dyn GuardStore>,
        chain_id: Hash,
    ) -> StoreResult<Self> {
        let decode = |bytes: Vec<u8>| GuardRecord::from_bytes(&bytes, &key.get_public_key());
        let record = store.load_record()?.map(decode).transpose()?;
        if let Some(actual) = record.as_ref().and_then(|record| record.chain_id)
            && actual != chain_id
        {
            return Err(StoreError::mismatch(
                "the guard record",
                format!("for chain {actual}"),
                chain_id,
            ));
        }
        let is_exported = |record: &&GuardRecord| record.status == GuardStatus::Exported;
        let failure = record.as_ref().filter(is_exported).map(|_| {
            "the guard was exported; run the signer where it was imported, or import it here".into()
        });
        Ok(Self { key, store, chain_id, record, is_record_durable: false, failure })
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    pub fn get_chain_id(&self) -> Hash {
        self.chain_id
    }

    /// Returns the record, unless it is missing, stale or exported.
    pub fn get_record(&self) -> Option<&GuardRecord> {
        self.record.as_ref().filter(|record| record.status == GuardStatus::Usable)
    }

    /// Returns why this process signs no more votes, and what the operator can do.
    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    /// Signs `hash_value("pawl/address-record", &(chain_id, record_bytes))`.
    pub fn sign_address_record(&self, record_bytes: &[u8]) -> Signature {
        self.key.sign_message(&hash_value("pawl/address-record", &(self.chain_id, record_bytes)).0)
    }

    /// Signs `compute_resume_hash(chain_id, suspended_term)`.
    pub fn sign_resume(&self, suspended_term: u64) -> Signature {
        self.key.sign_message(&compute_resume_hash(&self.chain_id, suspended_term).0)
    }

    /// Signs [`compute_lease_hash`]. The node vouches for `height`, as in its unsigned attestations.
    pub fn sign_lease(&self, root: &Hash, height: u64) -> Signature {
        self.key.sign_message(&compute_lease_hash(&self.chain_id, root, height).0)
    }

    /// Returns the VRF proof for `height`. It has one possible value, so nothing is recorded.
    pub fn prove_vrf(&self, height: u64) -> Result<Signature, GuardError> {
        self.require_round_votes(height)?;
        Ok(self.key.sign_message(&Checkpoint::compute_vrf_input(&self.chain_id, height).0))
    }

    /// Signs a timeout. It promises nothing and has one possible value, so nothing is recorded.
    pub fn sign_timeout(&self, height: u64, round: u32) -> Result<Vote, GuardError> {
        self.require_round_votes(height)?;
        Ok(self.sign_statement(Statement::for_timeout(height, round)))
    }

    /// Signs a Prepare vote, which from the round's proposer is also its proposal. Rule G3.
    ///
    /// `prepare_quorum` releases an older lock. `timeout_quorum` is only stored, so that a restarted
    /// signer can prove its round.
    pub fn sign_prepare(
        &mut self,
        parent: Option<&Certificate>,
        checkpoint: &Checkpoint,
        round: u32,
        prepare_quorum: Option<&VerifiedQuorum>,
        timeout_quorum: Option<&VerifiedQuorum>,
    ) -> Result<Vote, GuardError> {
        self.require_round_votes(checkpoint.height)?;
        let mut record = self.advance_record(parent, checkpoint)?;
        if prepare_quorum.is_some_and(|quorum| {
            !quorum.supports_checkpoint(Phase::Prepare, checkpoint)
                || quorum.statement.round > round
        }) {
            return Err(GuardError::WrongQuorum);
        }
        if let Some(prepared) = record.prepared.as_ref().filter(|value| value.round == round) {
            if prepared.checkpoint != *checkpoint {
                return Err(GuardError::Conflicting);
            }
        } else {
            if record.get_position() > Some((checkpoint.height, round, Phase::Prepare)) {
                return Err(GuardError::Outdated);
            }
            if let Some(lock) = record.lock.as_ref().filter(|lock| lock.checkpoint != *checkpoint) {
                let lock_round = lock.quorum.statement.round;
                if prepare_quorum.is_none_or(|quorum| quorum.statement.round <= lock_round) {
                    return Err(GuardError::Locked(lock_round));
                }
            }
            record.prepared = Some(PreparedValue {
                round,
                checkpoint: checkpoint.clone(),
                timeout_quorum: timeout_quorum.map(VerifiedQuorum::to_quorum),
                prepare_quorum: prepare_quorum.map(VerifiedQuorum::to_quorum),
            });
        }
        self.save_record(record)?;
        Ok(self.sign_statement(Statement::for_checkpoint(Phase::Prepare, round, checkpoint)))
    }

    /// Signs a Commit vote in the round of `prepare_quorum`, and locks the checkpoint. Rule G4.
    pub fn sign_commit(
        &mut self,
        parent: Option<&Certificate>,
        checkpoint: &Checkpoint,
        prepare_quorum: &VerifiedQuorum,
    ) -> Result<Vote, GuardError> {
        self.require_round_votes(checkpoint.height)?;
        let mut record = self.advance_record(parent, checkpoint)?;
        if !prepare_quorum.supports_checkpoint(Phase::Prepare, checkpoint) {
            return Err(GuardError::WrongQuorum);
        }
        let round = prepare_quorum.statement.round;
        let is_same_round = |lock: &&Evidence| lock.quorum.statement.round == round;
        if let Some(lock) = record.lock.as_ref().filter(is_same_round) {
            if lock.checkpoint != *checkpoint {
                return Err(GuardError::Conflicting);
            }
        } else {
            if record.get_position() > Some((checkpoint.height, round, Phase::Commit)) {
                return Err(GuardError::Outdated);
            }
            let quorum = prepare_quorum.to_quorum();
            record.lock = Some(Evidence { checkpoint: checkpoint.clone(), quorum });
        }
        self.save_record(record)?;
        Ok(self.sign_statement(Statement::for_checkpoint(Phase::Commit, round, checkpoint)))
    }

    /// Makes the one Sign signature of this height. Rule G5.
    pub fn sign_checkpoint(
        &mut self,
        parent: Option<&Certificate>,
        checkpoint: &Checkpoint,
        commit_quorum: &VerifiedQuorum,
    ) -> Result<Signature, GuardError> {
        let mut record = self.advance_record(parent, checkpoint)?;
        if !commit_quorum.supports_checkpoint(Phase::Commit, checkpoint) {
            return Err(GuardError::WrongQuorum);
        }
        let checkpoint_hash = commit_quorum.statement.checkpoint_hash;
        let signature = TermSignature { height: checkpoint.height, checkpoint_hash };
        require_no_conflict(&record, signature)?;
        if record.signed.as_ref().is_none_or(|signed| signed.checkpoint != *checkpoint) {
            let quorum = commit_quorum.to_quorum();
            record.signed = Some(Evidence { checkpoint: checkpoint.clone(), quorum });
            if commit_quorum.is_first_of_term() {
                record.term_signature = Some(signature);
            }
        }
        self.save_record(record)?;
        Ok(self.key.sign_message(&checkpoint_hash.0))
    }

    /// Signs the certified first checkpoint of the term of `committee`, at any later time in that
    /// term, as evidence of participation. Rule G5.
    pub fn sign_participation(
        &mut self,
        certificate: &VerifiedCertificate,
        committee: &Committee,
    ) -> Result<Signature, GuardError> {
        let mut record = self.require_record()?.clone();
        let checkpoint = &certificate.checkpoint;
        if checkpoint.chain_id != self.chain_id
            || checkpoint.committee_hash != committee.get_hash()
            || checkpoint.height != committee.get_record().first_height
        {
            return Err(GuardError::WrongQuorum);
        }
        let checkpoint_hash = certificate.checkpoint_hash;
        let signature = TermSignature { height: checkpoint.height, checkpoint_hash };
        require_no_conflict(&record, signature)?;
        record.term_signature = Some(signature);
        self.save_record(record)?;
        Ok(self.key.sign_message(&checkpoint_hash.0))
    }

    /// Checks that the guard's disk completes a sync. Rule A20.
    pub fn probe_disk(&mut self) -> Result<(), GuardError> {
        self.store.probe_disk().map_err(|error| GuardError::ProbeFailed(error.to_string()))
    }

    /// Records that the key has made a signature that the guard lacks. Rule G8.
    pub fn mark_stale(&mut self) -> Result<(), GuardError> {
        let record = self.require_record()?.clone();
        self.save_record(GuardRecord { status: GuardStatus::Stale, ..record })
    }

    /// Replaces a missing or stale guard. `newest` is the highest certificate that a quorum of
    /// members knows, or `None` at genesis. Rule G7.
    pub fn recover_guard(&mut self, newest: Option<&Certificate>) -> Result<(), GuardError> {
        match self.require_record() {
            Err(GuardError::NeedsRecovery) => {}
            result => return Err(result.err().unwrap_or(GuardError::AlreadyUsable)),
        }
        // A stale record is incomplete, not wrong: all that it forbids stays forbidden.
        let mut record =
            self.record.clone().unwrap_or_else(|| GuardRecord::new(self.get_public_key()));
        let certified_height = newest.map_or(0, |certificate| certificate.checkpoint.height);
        raise_height(&mut record, certified_height.saturating_add(1), newest);
        let sign_only_height = certified_height.saturating_add(SIGN_ONLY_HEIGHT_COUNT);
        record.sign_only_height = record.sign_only_height.max(sign_only_height);
        self.save_record(GuardRecord { status: GuardStatus::Usable, ..record })
    }

    fn sign_statement(&self, statement: Statement) -> Vote {
        let signature = self.key.sign_message(&statement.compute_signing_hash(&self.chain_id).0);
        Vote { statement, signature }
    }

    fn require_record(&self) -> Result<&GuardRecord, GuardError> {
        match &self.failure {
            Some(reason) => Err(GuardError::Failed(reason.clone())),
            None => self.get_record().ok_or(GuardError::NeedsRecovery),
        }
    }

    fn require_round_votes(&self, height: u64) -> Result<(), GuardError> {
        let record = self.require_record()?;
        if height <= record.sign_only_height {
            Err(GuardError::SignOnly(record.sign_only_height))
        } else if height < record.height {
            Err(GuardError::Outdated)
        } else {
            Ok(())
        }
    }

    /// Returns an unsaved copy of the record at the height of `checkpoint`. Rule G2.
    fn advance_record(
        &self,
        parent: Option<&Certificate>,
        checkpoint: &Checkpoint,
    ) -> Result<GuardRecord, GuardError> {
        let mut record = self.require_record()?.clone();
        let is_child = parent.map_or(checkpoint.height == 1, |parent| {
            parent.checkpoint.height.checked_add(1) == Some(checkpoint.height)
                && parent.checkpoint.compute_hash() == checkpoint.parent_hash
                && parent.checkpoint.next_committee_hash == checkpoint.committee_hash
        });
        if checkpoint.chain_id != self.chain_id || !is_child {
            return Err(GuardError::WrongParent);
        }
        if checkpoint.height < record.height {
            return Err(GuardError::Outdated);
        }
        raise_height(&mut record, checkpoint.height, parent);
        Ok(record)
    }

    /// Makes `record` durable, unless it already is.
    fn save_record(&mut self, record: GuardRecord) -> Result<(), GuardError> {
        let record = GuardRecord { chain_id: Some(self.chain_id), ..record };
        if self.is_record_durable && self.record.as_ref() == Some(&record) {
            return Ok(());
        }
        if let Err(error) = self.store.save_record(&record.to_bytes()) {
            // The store now holds either record, so only a reload can tell what is allowed.
            let reason = format!("cannot write the guard ({error}); repair its disk and restart");
            self.failure = Some(reason.clone());
            return Err(GuardError::Failed(reason));
        }
        (self.record, self.is_record_durable) = (Some(record), true);
        Ok(())
    }
}

fn raise_height(record: &mut GuardRecord, height: u64, parent: Option<&Certificate>) {
    if height > record.height {
        record.height = height;
        record.parent_certificate = parent.cloned();
        record.prepared = None;
        record.lock = None;
    }
}

/// Promise P4: checks `requested` against both recorded Sign signatures.
fn require_no_conflict(record: &GuardRecord, requested: TermSignature) -> Result<(), GuardError> {
    let signed = record.signed.as_ref().map(|signed| TermSignature {
        height: signed.checkpoint.height,
        checkpoint_hash: signed.checkpoint.compute_hash(),
    });
    let mut recorded = signed.into_iter().chain(record.term_signature);
    if recorded.any(|earlier| earlier.height == requested.height && earlier != requested) {
        return Err(GuardError::Conflicting);
    }
    if record.term_signature.is_some_and(|earlier| earlier.height > requested.height) {
        return Err(GuardError::Outdated);
    }
    Ok(())
}
