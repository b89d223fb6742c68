//! Reasons for refusing a certificate, committee record or proof.

use crate::{Hash, Seats};

/// Why verification failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("format version is {0}, but this release supports versions 1 to {v}", v = crate::PROTOCOL_VERSION)]
    UnsupportedVersion(u16),
    #[error("{field} has a value that version {version} does not encode")]
    FieldOutsideVersion { field: &'static str, version: u16 },
    #[error("the checkpoint has version {actual}, but its committee record has version {expected}")]
    WrongVersion { actual: u16, expected: u16 },
    #[error("time_ms is {actual}, which is before the parent's {parent}")]
    DecreasingTime { actual: u64, parent: u64 },
    #[error("{field} is {actual}, expected {expected}")]
    HashMismatch { field: &'static str, actual: Hash, expected: Hash },
    #[error("checkpoint height {height} is outside the committee's heights {first} to {last}")]
    WrongTerm { height: u64, first: u64, last: u64 },
    #[error("checkpoint height is {actual}, expected {expected}")]
    WrongHeight { actual: u64, expected: u64 },
    #[error("signer index {index} is outside the {member_count} members")]
    UnknownSigner { index: u64, member_count: usize },
    #[error("signer index {0} is outside every committee: none has more than {max} members", max = crate::MAX_SEATS)]
    OversizedSigner(u64),
    #[error("signer index {0} is repeated")]
    RepeatedSigner(u64),
    #[error("the signers hold {actual} seats, but the quorum is {quorum}")]
    BelowQuorum { actual: Seats, quorum: Seats },
    #[error("{0} does not verify")]
    InvalidSignature(&'static str),
    #[error("invalid committee record: {0}")]
    InvalidCommittee(String),
    #[error("the receipt, its index and its path do not lead to the checkpoint's receipts_root")]
    InvalidPath,
    #[error(
        "the history proof of checkpoint {height} does not lead to the trusted record; it must be \
         requested with trusted_term {term}"
    )]
    NotInHistory { height: u64, term: u64 },
    #[error("the recovery proof does not show that the trusted chain has kept the checkpoint")]
    NotRecovered,
    #[error("there are {actual} receipts, but receipt_count is {expected}")]
    WrongReceiptCount { actual: usize, expected: u32 },
    #[error("the checkpoints must differ and have the same chain_id and height")]
    NoConflict,
}

pub(crate) fn require_hash(
    field: &'static str,
    actual: Hash,
    expected: Hash,
) -> Result<(), VerifyError> {
    if actual == expected {
        Ok(())
    } else {
        Err(VerifyError::HashMismatch { field, actual, expected })
    }
}
