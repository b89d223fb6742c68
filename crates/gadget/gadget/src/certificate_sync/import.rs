//! Verifies and stores certificates in order of arrival, with one verification outstanding.
//!
//! Copies of a certificate that wait behind its verification are then known, and cost no pairing.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use pawl_certificate::{
    Certificate, Committee, CommitteeRecord, Hash, VerifiedCertificate, VerifyError,
};
use pawl_finality::certificate_chain::{Outcome, VerifiedBatch};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::dispute::SearchRange;
use crate::{Context, PAIRING_COST, Priority, Verification, gadget_verdict::GadgetVerdict};

/// Per connection. An announced certificate takes under 1 KiB, and a response at most one frame.
const MAX_ANNOUNCED_IMPORTS: usize = 4;
const BATCHED_CERTIFICATE_COST: Duration = Duration::from_micros(600);

/// Why this node has the certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ImportKind {
    Announced,
    Fetched,
    Probe(SearchRange),
}

/// The certificates of one message.
pub(super) struct Import {
    /// `None` for a certificate from the guard.
    pub connection: Option<ConnectionId>,
    pub kind: ImportKind,
    certificates: VecDeque<Certificate>,
    committees: VecDeque<CommitteeRecord>,
    /// The height and hash of the last certificate that was taken from `certificates`.
    pub last_checkpoint: (u64, Hash),
    /// Its outcome. Only `Appended` and `Known` continue the import.
    pub outcome: Outcome,
    /// By how many heights it has extended the chain.
    pub appended_count: u64,
    /// The height of the last certificate that was appended or known.
    pub accepted_height: Option<u64>,
}

impl Import {
    pub fn new(
        connection: Option<ConnectionId>,
        kind: ImportKind,
        certificates: Vec<Certificate>,
        committees: Vec<CommitteeRecord>,
    ) -> Self {
        Self {
            connection,
            kind,
            certificates: certificates.into(),
            committees: committees.into(),
            last_checkpoint: (0, Hash::ZERO),
            outcome: Outcome::Known,
            appended_count: 0,
            accepted_height: None,
        }
    }

    fn record_outcome(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Appended | Outcome::Known => {
                self.accepted_height = Some(self.last_checkpoint.0);
            }
            _ => self.certificates.clear(),
        }
        self.outcome = outcome;
    }

    /// Handles certificates until one needs a verification, which it returns.
    fn advance<M>(&mut self, context: &mut Context<M>) -> StoreResult<Option<Verification>> {
        let chain = &mut context.checkpoints.certificates;
        // Rule S6. Only a peer that has delivered a new certificate can cause the work of a batch.
        if self.outcome == Outcome::Appended {
            let batch = chain.create_batch(self.certificates.make_contiguous());
            if let Some(last) = batch.get_certificates().last() {
                let certificate_count = batch.get_certificates().len();
                self.last_checkpoint = (last.checkpoint.height, last.checkpoint_hash);
                self.certificates.drain(..certificate_count);
                let cost = BATCHED_CERTIFICATE_COST * (certificate_count as u32 + 1);
                let verify_batch =
                    move || GadgetVerdict::Certificates(CertificateVerdict::Batch(batch.verify()));
                return Ok(Some(Verification::for_gadget(Priority::Vote, cost, verify_batch)));
            }
        }
        while let Some(certificate) = self.certificates.pop_front() {
            let height = certificate.checkpoint.height;
            self.last_checkpoint = (height, certificate.checkpoint_hash);
            if let Some(record) = self.committees.pop_front_if(|it| it.first_height == height) {
                match Committee::new(record) {
                    Ok(committee) => drop(chain.add_committee(Arc::new(committee))?),
                    Err(error) => {
                        self.record_outcome(Outcome::Invalid(error));
                        break;
                    }
                }
            }
            match chain.prepare_certificate(certificate)? {
                Ok(verify_certificate) => {
                    let verify = move || {
                        GadgetVerdict::Certificates(CertificateVerdict::Single(
                            verify_certificate().map(Box::new),
                        ))
                    };
                    return Ok(Some(Verification::for_gadget(
                        Priority::Vote,
                        PAIRING_COST,
                        verify,
                    )));
                }
                Err(outcome) => self.record_outcome(outcome),
            }
        }
        Ok(None)
    }
}

pub(crate) enum CertificateVerdict {
    Single(Result<Box<VerifiedCertificate>, VerifyError>),
    Batch(Result<VerifiedBatch, VerifyError>),
}

#[derive(Default)]
pub(super) struct ImportQueue {
    /// The import whose verification is outstanding.
    verifying: Option<Import>,
    waiting: VecDeque<Import>,
}

impl ImportQueue {
    pub fn iter(&self) -> impl Iterator<Item = &Import> {
        self.verifying.iter().chain(&self.waiting)
    }

    /// Returns whether `connection` may queue one more announced certificate.
    pub fn has_capacity(&self, connection: Option<ConnectionId>) -> bool {
        self.iter().filter(|import| import.connection == connection).count() < MAX_ANNOUNCED_IMPORTS
    }

    /// Returns whether [`Self::poll_finished`] has work.
    pub fn is_ready(&self) -> bool {
        self.verifying.is_none() && !self.waiting.is_empty()
    }

    /// Queues `import`, ahead of those of untrusted links if its own is trusted.
    pub fn push_import<M: BorshSerialize + Clone>(&mut self, context: &Context<M>, import: Import) {
        let is_trusted = |it: &Import| it.connection.is_none_or(|id| context.peers.is_trusted(id));
        let index = self.waiting.iter().position(|it| !is_trusted(it) && is_trusted(&import));
        self.waiting.insert(index.unwrap_or(self.waiting.len()), import);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.waiting.retain(|import| import.connection != Some(connection));
    }

    pub fn handle_verdict<M>(
        &mut self,
        context: &mut Context<M>,
        verdict: CertificateVerdict,
    ) -> StoreResult<()> {
        let mut import = self.verifying.take().expect("a verdict answers the outstanding job");
        let chain = &mut context.checkpoints.certificates;
        let previous_height = chain.get_newest().height;
        import.record_outcome(match verdict {
            CertificateVerdict::Single(Ok(certificate)) => chain.add_verified(*certificate)?,
            CertificateVerdict::Batch(Ok(batch)) => chain.append_batch(batch)?,
            CertificateVerdict::Single(Err(error)) | CertificateVerdict::Batch(Err(error)) => {
                Outcome::Invalid(error)
            }
        });
        import.appended_count += chain.get_newest().height - previous_height;
        self.waiting.push_front(import);
        Ok(())
    }

    /// Returns the next finished import. `None` if there is none, or a verification is outstanding.
    pub fn poll_finished<M>(&mut self, context: &mut Context<M>) -> StoreResult<Option<Import>> {
        let Some(mut import) = self.waiting.pop_front_if(|_| self.verifying.is_none()) else {
            return Ok(None);
        };
        let Some(verification) = import.advance(context)? else { return Ok(Some(import)) };
        context.start_verification(verification);
        self.verifying = Some(import);
        Ok(None)
    }
}
