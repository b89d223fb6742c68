//! The verified certificates from genesis, which can run ahead of execution.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Checkpoint, Committee, CommitteeRecord, Member, Seats, SignatureScheme,
    VerifiedCertificate, VerifyError,
};
use pawl_store::{Batch, Snapshot, Store, StoreError, StoreResult, Table};

use crate::{
    history_reader::HistoryReader,
    retention::load_first_retained_height,
    trusted_history::{CheckpointId, ExpiredHistory, TrustedHistory},
};

const NEWEST_HEIGHT_KEY: &[u8] = b"certificate_chain/v1/newest_height";
const CONFLICT_KEY: &[u8] = b"certificate_chain/v1/conflict";

/// Two valid certificates that cannot both be on one chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    /// This node's certificate: at the height of `other`, or at an earlier one at which the history of
    /// `other` has another checkpoint.
    pub own: Certificate,
    pub other: Certificate,
    /// The committee that signed `other`.
    pub committee: CommitteeRecord,
}

/// The members that signed two different checkpoints of one height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DoubleSigners {
    pub members: Vec<Member>,
    /// Their total weight: at least 102 of 300 seats.
    pub seats: Seats,
}

impl Conflict {
    /// Returns the members that signed both certificates.
    ///
    /// Empty if the heights differ, because an honest member may have signed `own` and then
    /// followed the other certificate of that height. The chain replaces such a conflict when it
    /// is offered that certificate.
    pub fn find_double_signers(&self) -> DoubleSigners {
        // Rule C12.
        if !self.has_equal_heights() {
            return DoubleSigners::default();
        }
        let members: Vec<Member> = (0..)
            .zip(&self.committee.members)
            .filter(|&(index, _)| self.own.signers.contains(index))
            .filter(|&(index, _)| self.other.signers.contains(index))
            .map(|(_, member)| member.clone())
            .collect();
        DoubleSigners { seats: members.iter().map(|member| member.seats).sum(), members }
    }

    /// Returns whether both certificates are for one height, and so prove double signing.
    pub fn has_equal_heights(&self) -> bool {
        self.own.checkpoint.height == self.other.checkpoint.height
    }
}

/// What became of an offered certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Appended,
    /// Its checkpoint is already certified. Costs no pairing.
    Known,
    /// Not appendable yet: earlier certificates, its committee record or the trusted history are missing,
    /// or the history has expired.
    Ahead,
    /// The sender is at fault.
    Invalid(VerifyError),
    /// Valid and contradicts this chain, but is too old to be a conflict. The sender is on another chain.
    Expired,
    /// Valid and contradicts this chain, which keeps its own and appends nothing more.
    Conflict,
}

/// Consecutive certificates of one term.
pub struct CertificateBatch {
    certificates: Vec<Certificate>,
    scheme: Arc<dyn SignatureScheme>,
    committee: Arc<Committee>,
}

/// A batch that has passed [`CertificateBatch::verify`].
pub struct VerifiedBatch(Vec<Certificate>);

impl CertificateBatch {
    pub fn get_certificates(&self) -> &[Certificate] {
        &self.certificates
    }

    /// Can run on any thread.
    pub fn verify(self) -> Result<VerifiedBatch, VerifyError> {
        Certificate::verify_batch(&self.certificates, &*self.scheme, &self.committee)?;
        Ok(VerifiedBatch(self.certificates))
    }
}

/// Returns the conflict that has halted the node of `store`, if any.
pub fn load_conflict(store: &dyn Store) -> StoreResult<Option<Conflict>> {
    store.load(Table::Metadata, CONFLICT_KEY)
}

/// Adds the rows with which a chain resumes from `handoff`, between the terms of `records`.
pub fn write_restored_chain(
    handoff: &Certificate,
    records: [&CommitteeRecord; 2],
    batch: &mut Batch,
) {
    batch.put(Table::Certificates, &handoff.checkpoint.height.to_be_bytes(), handoff);
    batch.put(Table::Metadata, NEWEST_HEIGHT_KEY, &handoff.checkpoint.height);
    for record in records {
        batch.put(Table::Committees, &record.term.to_be_bytes(), record);
    }
}

/// An append-only chain of certificates, with the committee record of each term.
pub struct CertificateChain {
    store: Arc<dyn Store>,
    scheme: Arc<dyn SignatureScheme>,
    genesis_checkpoint: Checkpoint,
    genesis_committee: Arc<Committee>,
    newest_certificate: Option<Certificate>,
    /// The record of the newest term that is held.
    newest_committee: Arc<Committee>,
    /// The greatest height of a verified certificate that could not be appended yet.
    proven_height: u64,
    first_retained_height: u64,
    conflict: Option<Conflict>,
    evidence_terms: u64,
    trusted_history: Option<TrustedHistory>,
    /// The Unix time at which the operator knew that the trusted checkpoint's committee held its seats.
    confirmed_at: Duration,
    unix_time: Duration,
}

impl CertificateChain {
    /// Resumes from `store`, or starts at checkpoint 0.
    pub fn open(
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        genesis_committee: Arc<Committee>,
    ) -> StoreResult<Self> {
        let chain_id = genesis_committee.get_record().chain_id;
        let height: u64 = store.load(Table::Metadata, NEWEST_HEIGHT_KEY)?.unwrap_or(0);
        let mut chain = Self {
            genesis_checkpoint: Checkpoint::create_genesis(chain_id, genesis_committee.get_hash()),
            newest_certificate: store.load(Table::Certificates, &height.to_be_bytes())?,
            newest_committee: genesis_committee.clone(),
            conflict: load_conflict(&*store)?,
            proven_height: 0,
            first_retained_height: load_first_retained_height(&*store)?,
            evidence_terms: u64::MAX,
            trusted_history: None,
            confirmed_at: Duration::ZERO,
            unix_time: Duration::ZERO,
            store,
            scheme,
            genesis_committee,
        };
        if chain.get_newest().height != height {
            return Err(StoreError::corrupt_row(
                Table::Certificates,
                &height.to_be_bytes(),
                "it is missing",
            ));
        }
        for height in [height, height + 1] {
            if let Some(committee) = chain.load_committee(chain.compute_term(height))? {
                chain.newest_committee = committee;
            }
        }
        Ok(chain)
    }

    /// Limits the age of a conflict, which is otherwise unlimited. Rule C11.
    pub fn set_evidence_terms(&mut self, evidence_terms: u64) {
        self.evidence_terms = evidence_terms;
    }

    /// From now on appends only the history that contains `trusted`. Rule C13.
    pub fn set_trusted_checkpoint(
        &mut self,
        trusted: CheckpointId,
        confirmed_at: Duration,
    ) -> StoreResult<()> {
        self.confirmed_at = confirmed_at;
        let own = self.get_certificate(trusted.height.min(self.get_newest().height))?;
        let own = own.as_ref().map_or(&self.genesis_checkpoint, |own| &own.checkpoint);
        let own = CheckpointId::from_checkpoint(own);
        self.trusted_history = Some(TrustedHistory::open(self.store.clone(), trusted, own)?);
        Ok(())
    }

    /// Sets the time by which trust expires (rule U6).
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.unix_time = unix_time;
    }

    /// Rule U6. Below the trusted checkpoint the chain relies on no signature, and version 1 has no time.
    pub fn get_expiry(&self) -> Option<ExpiredHistory> {
        self.find_expiry(self.get_newest(), self.newest_committee.get_record())
    }

    fn find_expiry(&self, newest: &Checkpoint, record: &CommitteeRecord) -> Option<ExpiredHistory> {
        let trusting_period = Duration::from_millis(record.parameters?.stake.trusting_period_ms);
        let time = Duration::from_millis(newest.time_ms.max(record.time_ms));
        let age = self.unix_time.saturating_sub(time.max(self.confirmed_at));
        (!time.is_zero() && age > trusting_period && newest.height >= self.get_trusted_height())
            .then(|| ExpiredHistory {
                newest: CheckpointId::from_checkpoint(newest),
                trusting_period,
            })
    }

    /// Returns whether `checkpoint`, which `record` signed, is older than the trusting period.
    pub fn is_expired(&self, checkpoint: &Checkpoint, record: &CommitteeRecord) -> bool {
        self.find_expiry(checkpoint, record).is_some()
    }

    /// Returns the oldest checkpoint of the consecutive ones that are stored, or 0 if none is pruned.
    pub fn get_first_retained_height(&self) -> u64 {
        self.first_retained_height
    }

    pub fn set_first_retained_height(&mut self, height: u64) {
        self.first_retained_height = height;
    }

    pub fn get_trusted_history(&self) -> Option<&TrustedHistory> {
        self.trusted_history.as_ref()
    }

    pub fn get_trusted_history_mut(&mut self) -> Option<&mut TrustedHistory> {
        self.trusted_history.as_mut()
    }

    /// Returns whether there is no trusted checkpoint, or this chain is shown to be on its history.
    pub fn is_trusted(&self) -> bool {
        self.trusted_history.as_ref().is_none_or(TrustedHistory::is_linked)
    }

    /// Returns 0 if there is no trusted checkpoint.
    pub fn get_trusted_height(&self) -> u64 {
        self.trusted_history.as_ref().map_or(0, |history| history.get_trusted_checkpoint().height)
    }

    fn check_trust(&self, checkpoint: &Checkpoint) -> StoreResult<Result<(), VerifyError>> {
        let history = self.trusted_history.as_ref();
        history.map_or(Ok(Ok(())), |history| history.check_checkpoint(checkpoint))
    }

    /// Verifies and, if it is the next, stores `certificate` without a sync. A conflict is made durable.
    pub fn add_certificate(&mut self, certificate: Certificate) -> StoreResult<Outcome> {
        let committee = match self.select_committee(&certificate.checkpoint)? {
            Ok(committee) => committee,
            Err(outcome) => return Ok(outcome),
        };
        match certificate.verify(&*self.scheme, &committee) {
            Ok(certificate) => self.insert_certificate(certificate, &committee),
            Err(error) => Ok(Outcome::Invalid(error)),
        }
    }

    /// Returns the verification that [`Self::add_verified`] needs, which can run on any thread, or the
    /// outcome if no signature can change it.
    pub fn prepare_certificate(
        &self,
        certificate: Certificate,
    ) -> StoreResult<
        Result<impl FnOnce() -> Result<VerifiedCertificate, VerifyError> + use<>, Outcome>,
    > {
        let (committee, scheme) =
            (self.select_committee(&certificate.checkpoint)?, self.scheme.clone());
        Ok(committee.map(|committee| move || certificate.verify(&*scheme, &committee)))
    }

    /// As [`Self::add_certificate`], without repeating the pairing.
    pub fn add_verified(&mut self, certificate: VerifiedCertificate) -> StoreResult<Outcome> {
        let committee = match self.select_committee(&certificate.checkpoint)? {
            Ok(committee) => committee,
            Err(outcome) => return Ok(outcome),
        };
        let (actual, expected) = (certificate.checkpoint.committee_hash, committee.get_hash());
        if actual != expected {
            let error = VerifyError::HashMismatch { field: "committee_hash", actual, expected };
            return Ok(Outcome::Invalid(error));
        }
        self.insert_certificate(certificate, &committee)
    }

    /// Returns the leading `certificates` that extend the chain within the newest committee's term.
    pub fn create_batch(&self, certificates: &[Certificate]) -> CertificateBatch {
        let (scheme, committee) = (self.scheme.clone(), self.newest_committee.clone());
        let checkpoints = certificates.iter().map(|certificate| &certificate.checkpoint);
        let parents = std::iter::once(self.get_newest()).chain(checkpoints.clone());
        // Rule U6 decides on the trusted checkpoint's child once that checkpoint is the newest.
        let trusted_height = self.get_trusted_height();
        let max_height =
            if self.get_newest().height < trusted_height { trusted_height } else { u64::MAX };
        let is_next = |(checkpoint, parent): &(&Checkpoint, &Checkpoint)| {
            checkpoint.height <= max_height
                && committee.covers_height(checkpoint.height)
                && checkpoint.verify_parent(parent).is_ok()
        };
        let certificate_count = checkpoints.zip(parents).take_while(is_next).count();
        CertificateBatch {
            certificates: certificates[..certificate_count].to_vec(),
            scheme,
            committee,
        }
    }

    /// Stores all of the batch without a sync. Stores none of it, with the outcome `Ahead`, if the
    /// chain has changed since [`Self::create_batch`].
    pub fn append_batch(
        &mut self,
        VerifiedBatch(certificates): VerifiedBatch,
    ) -> StoreResult<Outcome> {
        let is_next =
            |first: &Certificate| first.checkpoint.verify_parent(self.get_newest()).is_ok();
        if self.conflict.is_some()
            || !self.is_trusted()
            || self.get_expiry().is_some()
            || !certificates.first().is_some_and(is_next)
        {
            return Ok(Outcome::Ahead);
        }
        // A checkpoint's hash covers all earlier ones.
        let trusted_height = self.get_trusted_height();
        if let Some(last) = certificates.iter().rfind(|it| it.checkpoint.height <= trusted_height)
            && let Err(error) = self.check_trust(&last.checkpoint)?
        {
            return Ok(Outcome::Invalid(error));
        }
        self.store_certificates(&certificates)?;
        Ok(Outcome::Appended)
    }

    /// Appends `certificates`, which are verified and extend the chain.
    fn store_certificates(&mut self, certificates: &[Certificate]) -> StoreResult<()> {
        let Some(newest) = certificates.last() else { return Ok(()) };
        let mut batch = Batch::default();
        for certificate in certificates {
            batch.put(
                Table::Certificates,
                &certificate.checkpoint.height.to_be_bytes(),
                certificate,
            );
            if let Some(history) = &self.trusted_history {
                history.delete_parent_hash(certificate.checkpoint.height, &mut batch);
            }
        }
        batch.put(Table::Metadata, NEWEST_HEIGHT_KEY, &newest.checkpoint.height);
        self.store.write(batch)?;
        self.newest_certificate = Some(newest.clone());
        Ok(())
    }

    /// Stores `committee` if it is the missing one that the newest checkpoint names as next.
    pub fn add_committee(&mut self, committee: Arc<Committee>) -> StoreResult<bool> {
        // Rule C7.
        let term = committee.get_record().term;
        let is_expected = self.is_committee_missing()
            && committee.get_hash() == self.get_newest().next_committee_hash
            && term == self.compute_term(self.get_newest().height + 1);
        if is_expected {
            let mut batch = Batch::default();
            batch.put(Table::Committees, &term.to_be_bytes(), committee.get_record());
            self.store.write(batch)?;
            self.newest_committee = committee;
        }
        Ok(is_expected)
    }

    /// Returns whether the next certificate cannot be checked before [`Self::add_committee`].
    pub fn is_committee_missing(&self) -> bool {
        self.newest_committee.get_record().term < self.compute_term(self.get_newest().height + 1)
    }

    pub fn get_genesis_checkpoint(&self) -> &Checkpoint {
        &self.genesis_checkpoint
    }

    pub fn get_newest(&self) -> &Checkpoint {
        let newest = self.newest_certificate.as_ref();
        newest.map_or(&self.genesis_checkpoint, |certificate| &certificate.checkpoint)
    }

    pub fn get_newest_certificate(&self) -> Option<&Certificate> {
        self.newest_certificate.as_ref()
    }

    /// Returns the greatest height that is known to be certified. It can exceed that of [`Self::get_newest`].
    pub fn get_proven_height(&self) -> u64 {
        self.proven_height.max(self.get_newest().height)
    }

    /// `None` at height 0 and above the newest.
    pub fn get_certificate(&self, height: u64) -> StoreResult<Option<Certificate>> {
        if height == self.get_newest().height {
            return Ok(self.newest_certificate.clone());
        }
        self.create_reader(self.store.clone()).get_certificate(height)
    }

    /// `snapshot` must be of this chain's store.
    pub fn create_reader(&self, snapshot: Snapshot) -> HistoryReader {
        HistoryReader { snapshot, genesis_committee: self.genesis_committee.clone() }
    }

    /// Returns up to `limit` consecutive certificates from `height`, which is at least 1.
    pub fn scan_certificates(&self, height: u64, limit: usize) -> StoreResult<Vec<Certificate>> {
        self.create_reader(self.store.clone()).scan_certificates(height, limit)
    }

    /// Returns the committee for any checkpoint height in a term whose record is held. Height 0 is in term 0.
    pub fn get_committee(&self, height: u64) -> StoreResult<Option<Arc<Committee>>> {
        let term = self.compute_term(height);
        if term == self.newest_committee.get_record().term {
            return Ok(Some(self.newest_committee.clone()));
        }
        self.load_committee(term)
    }

    pub fn get_conflict(&self) -> Option<&Conflict> {
        self.conflict.as_ref()
    }

    pub fn is_first_of_term(&self, height: u64) -> bool {
        height == 1 || self.compute_term(height) > self.compute_term(height.saturating_sub(1))
    }

    /// Returns the last height of the term of `height`.
    pub fn find_term_end(&self, height: u64) -> u64 {
        (self.compute_term(height) + 1) * self.genesis_committee.get_record().last_height
    }

    fn compute_term(&self, height: u64) -> u64 {
        // Rule C1. The last height of term 0 equals `term_length`.
        height.saturating_sub(1) / self.genesis_committee.get_record().last_height
    }

    fn load_committee(&self, term: u64) -> StoreResult<Option<Arc<Committee>>> {
        self.create_reader(self.store.clone()).get_committee(term)
    }

    /// Returns the committee that must have signed `checkpoint`, or the outcome if no signature
    /// can change it.
    fn select_committee(
        &self,
        checkpoint: &Checkpoint,
    ) -> StoreResult<Result<Arc<Committee>, Outcome>> {
        // Rule C10.
        let (height, next_height) = (checkpoint.height, self.get_newest().height + 1);
        if height == 0 {
            let error = VerifyError::WrongHeight { actual: height, expected: next_height };
            return Ok(Err(Outcome::Invalid(error)));
        }
        let is_provable = height > self.proven_height
            && self.newest_committee.covers_height(height)
            && self.conflict.is_none();
        if height > next_height && !is_provable {
            return Ok(Err(Outcome::Ahead));
        }
        // A chain that differs at a pruned height also differs at the retained ones.
        if height < self.first_retained_height
            || height < next_height
                && self.get_certificate(height)?.is_some_and(|own| own.checkpoint == *checkpoint)
        {
            return Ok(Err(Outcome::Known));
        }
        if !self.is_trusted() || self.get_expiry().is_some() {
            return Ok(Err(Outcome::Ahead));
        }
        if height == next_height
            && let Err(error) = self.check_trust(checkpoint)?
        {
            return Ok(Err(Outcome::Invalid(error)));
        }
        if let Some(conflict) = &self.conflict
            && (conflict.has_equal_heights() || height == next_height)
        {
            return Ok(Err(Outcome::Conflict));
        }
        Ok(self.get_committee(height)?.ok_or(Outcome::Ahead))
    }

    /// Takes a certificate by `committee` for an unknown checkpoint.
    fn insert_certificate(
        &mut self,
        certificate: VerifiedCertificate,
        committee: &Committee,
    ) -> StoreResult<Outcome> {
        let height = certificate.checkpoint.height;
        if height > self.get_newest().height + 1 {
            self.proven_height = height;
            return Ok(Outcome::Ahead);
        }
        let Err(error) = certificate.verify_parent(self.get_newest()) else {
            self.store_certificates(&[certificate.into_inner()])?;
            return Ok(Outcome::Appended);
        };
        // Rule C11. Checkpoint 0 has no certificate, so nothing conflicts with it.
        let Some(own) = self.get_certificate(height.min(self.get_newest().height))? else {
            return Ok(Outcome::Invalid(error));
        };
        if self.is_conflict_expired(height) {
            return Ok(Outcome::Expired);
        }
        let committee = committee.get_record().clone();
        self.save_conflict(Conflict { own, other: certificate.into_inner(), committee })?;
        Ok(Outcome::Conflict)
    }

    /// Makes a conflict durable that a comparison of histories has proven, unless rule C11 or U6 ignores it.
    /// `committee` has signed `other`, whose history has another checkpoint at the height of `own`. Rule N8.
    pub fn add_conflict(
        &mut self,
        own: Certificate,
        other: Certificate,
        committee: &CommitteeRecord,
    ) -> StoreResult<()> {
        let is_ignored =
            self.get_expiry().is_some() || self.is_conflict_expired(own.checkpoint.height);
        let conflict = Conflict { own, other, committee: committee.clone() };
        let is_better =
            |stored: &Conflict| conflict.has_equal_heights() && !stored.has_equal_heights();
        if is_ignored || !self.conflict.as_ref().is_none_or(is_better) {
            return Ok(());
        }
        self.save_conflict(conflict)
    }

    /// Returns whether the signers' stake may be released (rule L12), or the operator has chosen this chain.
    fn is_conflict_expired(&self, height: u64) -> bool {
        let age = self.compute_term(self.get_newest().height + 1) - self.compute_term(height);
        age > self.evidence_terms || height <= self.get_trusted_height()
    }

    fn save_conflict(&mut self, conflict: Conflict) -> StoreResult<()> {
        let mut batch = Batch::default();
        batch.put(Table::Metadata, CONFLICT_KEY, &conflict);
        self.store.write(batch)?;
        self.store.sync()?;
        self.conflict = Some(conflict);
        Ok(())
    }
}
