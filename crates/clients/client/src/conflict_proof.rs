//! Rule F16: decides whether a node's evidence proves a conflict on the stream's own chain.

use std::collections::VecDeque;

use pawl_api::ConflictEvidence;
use pawl_certificate::{Bls, Certificate, Checkpoint, Committee, Hash, Parameters, VerifyError};

use crate::StreamCursor;

/// Bounds the retained terms at 4.3 MB, whatever `evidence_terms` is.
const MAX_EVIDENCE_TERMS: u64 = 1 << 16;

#[derive(Debug, thiserror::Error)]
pub(crate) enum EvidenceError {
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("the certificates of heights {0} and {1} do not conflict")]
    NoConflict(u64, u64),
}

/// Evidence that is valid under the record that it includes. Anyone can create such a record.
#[derive(Clone)]
pub(crate) struct ConflictClaim {
    pub certificate: Certificate,
    pub term: u64,
    /// Whether `certificate` is the first of its term, and disputes the checkpoint before it.
    disputes_handoff: bool,
}

impl ConflictClaim {
    pub fn new(scheme: &Bls, evidence: ConflictEvidence) -> Result<Self, EvidenceError> {
        let ConflictEvidence { own, other, committee } = evidence;
        let committee = Committee::new(committee)?;
        let certificate = other.verify(scheme, &committee)?.into_inner();
        let (own_height, height) = (own.checkpoint.height, certificate.checkpoint.height);
        let is_conflict = match height.checked_sub(own_height) {
            Some(0) => own.checkpoint_hash != certificate.checkpoint_hash,
            Some(1) => own.checkpoint_hash != certificate.checkpoint.parent_hash,
            _ => false,
        };
        if !is_conflict {
            return Err(EvidenceError::NoConflict(own_height, height));
        }
        let disputes_handoff = !committee.covers_height(own_height);
        if !disputes_handoff {
            own.verify(scheme, &committee)?;
        }
        Ok(Self { certificate, term: committee.get_record().term, disputes_handoff })
    }

    /// Returns the height of the checkpoint that names the committee of this claim.
    pub fn get_deciding_height(&self) -> u64 {
        self.certificate.checkpoint.height.saturating_sub(1).max(1)
    }

    /// Returns whether this claim holds on a chain that has `deciding` at the deciding height.
    pub fn holds_after(&self, deciding: &Checkpoint) -> bool {
        let Checkpoint { height, committee_hash, parent_hash, .. } = self.certificate.checkpoint;
        let expected =
            if height == 1 { deciding.committee_hash } else { deciding.next_committee_hash };
        committee_hash == expected
            && (!self.disputes_handoff || parent_hash != deciding.compute_hash())
    }
}

struct Term {
    committee_hash: Hash,
    /// The hash of the last checkpoint of the previous term, if it is known.
    handoff_hash: Option<Hash>,
}

/// The consecutive terms of the stream's chain that end with the term of its cursor.
pub(crate) struct TrustedTerms {
    terms: VecDeque<Term>,
    /// The current term and `evidence_terms` before it. The stake of an older committee may be
    /// released, so its keys must not be able to stop a stream.
    max_term_count: usize,
    /// The height and hash of the checkpoint that extends `terms` backwards.
    next_ancestor: Option<(u64, Hash)>,
}

fn count_trusted_terms(cursor: &StreamCursor) -> usize {
    let default = Parameters::DEFAULT.evidence_terms;
    cursor.trust.map_or(default, |trust| trust.evidence_terms).min(MAX_EVIDENCE_TERMS) as usize + 1
}

impl TrustedTerms {
    pub fn new(cursor: &StreamCursor) -> Self {
        Self {
            terms: [Term { committee_hash: cursor.committee_hash, handoff_hash: None }].into(),
            max_term_count: count_trusted_terms(cursor),
            next_ancestor: cursor.checkpoint_hash.map(|hash| (cursor.checkpoint_height, hash)),
        }
    }

    /// Takes the hash that a trusted record lacks from `first`, the stream's first checkpoint.
    pub fn initialize_ancestor(&mut self, first: &Checkpoint) {
        self.next_ancestor.get_or_insert((first.height - 1, first.parent_hash));
    }

    /// Adds the next verified checkpoint of the stream, which `cursor` follows.
    pub fn append_checkpoint(&mut self, checkpoint: &Checkpoint, cursor: &StreamCursor) {
        self.initialize_ancestor(checkpoint);
        if checkpoint.next_committee_hash != checkpoint.committee_hash {
            self.terms.push_back(Term {
                committee_hash: checkpoint.next_committee_hash,
                handoff_hash: Some(checkpoint.compute_hash()),
            });
        }
        self.max_term_count = count_trusted_terms(cursor);
        if self.terms.len() > self.max_term_count {
            self.terms.drain(..self.terms.len() - self.max_term_count);
            // No ancestor is adjacent to `terms` any more, even if `max_term_count` grows.
            self.next_ancestor = Some((0, Hash::ZERO));
        }
    }

    /// Returns the height that [`Self::prepend_checkpoint`] accepts, if any.
    pub fn get_ancestor_height(&self) -> Option<u64> {
        let (height, _) = self.next_ancestor?;
        (height > 0 && self.terms.len() < self.max_term_count).then_some(height)
    }

    /// Adds `checkpoint` if its hash is that of the next ancestor, and returns whether it is.
    pub fn prepend_checkpoint(&mut self, checkpoint: &Checkpoint) -> bool {
        let hash = checkpoint.compute_hash();
        if self.get_ancestor_height().is_none()
            || self.next_ancestor != Some((checkpoint.height, hash))
        {
            return false;
        }
        self.next_ancestor = Some((checkpoint.height - 1, checkpoint.parent_hash));
        if checkpoint.next_committee_hash != checkpoint.committee_hash {
            self.terms[0].handoff_hash = Some(hash);
            let committee_hash = checkpoint.committee_hash;
            self.terms.push_front(Term { committee_hash, handoff_hash: None });
        }
        true
    }

    pub fn is_proven(&self, claim: &ConflictClaim) -> bool {
        let Checkpoint { committee_hash, parent_hash, .. } = claim.certificate.checkpoint;
        self.terms.iter().filter(|term| term.committee_hash == committee_hash).any(|term| {
            !claim.disputes_handoff || term.handoff_hash.is_some_and(|hash| hash != parent_hash)
        })
    }
}
