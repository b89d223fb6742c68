//! What members sign within a round, and aggregates of those signatures.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Checkpoint, Committee, Hash, Signature, SignatureScheme, SignerSet, VerifyError, hash_value,
};
use serde::{Deserialize, Serialize};

/// The votes that name a round. Sign names none: it covers [`Checkpoint::compute_hash`] itself.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Prepare,
    Commit,
    Timeout,
}

/// The content of a vote.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Statement {
    pub phase: Phase,
    pub height: u64,
    pub round: u32,
    /// Zero in a timeout.
    pub checkpoint_hash: Hash,
}

impl Statement {
    pub fn for_checkpoint(phase: Phase, round: u32, checkpoint: &Checkpoint) -> Self {
        Self { phase, height: checkpoint.height, round, checkpoint_hash: checkpoint.compute_hash() }
    }

    /// Returns the request to end `round` and start `round + 1`.
    pub fn for_timeout(height: u64, round: u32) -> Self {
        Self { phase: Phase::Timeout, height, round, checkpoint_hash: Hash::ZERO }
    }

    /// Returns the 32 bytes that a vote's signature covers.
    pub fn compute_signing_hash(&self, chain_id: &Hash) -> Hash {
        let domain = match self.phase {
            Phase::Prepare => "pawl/prepare",
            Phase::Commit => "pawl/commit",
            Phase::Timeout => "pawl/timeout",
        };
        hash_value(domain, &(chain_id, self.height, self.round, self.checkpoint_hash))
    }
}

/// One member's signature on a statement. The link identifies the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: Statement,
    pub signature: Signature,
}

/// An aggregate of votes, not yet verified.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Quorum {
    pub statement: Statement,
    pub signers: SignerSet,
    pub signature: Signature,
}

/// A prepare or commit quorum with the checkpoint that it names.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Evidence {
    pub checkpoint: Checkpoint,
    pub quorum: Quorum,
}

/// A quorum that has passed [`Quorum::verify`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VerifiedQuorum {
    quorum: Quorum,
    committee_hash: Hash,
    is_first_of_term: bool,
}

impl Quorum {
    /// Checks term, weight and signature against `committee`.
    pub fn verify(
        self,
        scheme: &dyn SignatureScheme,
        committee: &Committee,
    ) -> Result<VerifiedQuorum, VerifyError> {
        let (height, record) = (self.statement.height, committee.get_record());
        if !committee.covers_height(height) {
            let (first, last) = (record.first_height, record.last_height);
            return Err(VerifyError::WrongTerm { height, first, last });
        }
        let message = self.statement.compute_signing_hash(&record.chain_id);
        committee.verify_quorum(scheme, &self.signers, &message, &self.signature)?;
        Ok(VerifiedQuorum {
            quorum: self,
            committee_hash: committee.get_hash(),
            is_first_of_term: height == record.first_height,
        })
    }
}

impl VerifiedQuorum {
    /// Returns whether this is a quorum of `phase` for `checkpoint`, by the committee that it names.
    pub fn supports_checkpoint(&self, phase: Phase, checkpoint: &Checkpoint) -> bool {
        self.statement == Statement::for_checkpoint(phase, self.statement.round, checkpoint)
            && self.committee_hash == checkpoint.committee_hash
    }

    pub fn to_quorum(&self) -> Quorum {
        self.quorum.clone()
    }

    pub(crate) fn is_first_of_term(&self) -> bool {
        self.is_first_of_term
    }
}

impl Deref for VerifiedQuorum {
    type Target = Quorum;

    fn deref(&self) -> &Quorum {
        &self.quorum
    }
}
