//! Checkpoints, certificates, committee records and deposit proofs, and their offline verification.
//!
//! An outsider needs this crate and one trusted [`CommitteeRecord`]; no node is involved.

mod announcement;
mod bls;
mod bytes;
mod certificate;
mod checkpoint;
mod committee;
mod defense;
mod error;
mod header;
mod history;
pub mod merkle;
mod parameter_check;
mod parameters;
mod protocol_version;
mod receipt;
mod recovery;
#[cfg(feature = "schema")]
mod schema;
mod signer_set;
mod stake;
mod version;

pub use announcement::Announcement;
pub use bls::{Bls, POSSESSION_CIPHERSUITE, SIGNATURE_CIPHERSUITE, SignatureScheme, SignedMessage};
pub use bytes::{Address, Amount, Hash, PublicKey, RawHeader, Signature, encode, hash_value};
pub use certificate::{Certificate, VerifiedCertificate};
pub use checkpoint::{Checkpoint, Participation, StateRoot};
pub use committee::{Committee, CommitteeRecord, MAX_SEATS, Member, Seats, compute_quorum};
pub use defense::{DefenseParameters, DefenseWindow};
pub use error::VerifyError;
pub use header::{BitcoinHeader, BlockId, Header, MAX_REFERENCES};
pub use history::{HandoffProof, HistoryProof, compute_accumulator_leaf};
pub use parameter_check::ParameterError;
pub use parameters::{Parameters, SizeLimits, StakeParameters};
pub use protocol_version::ProtocolVersion;
pub use receipt::{DepositProof, MAX_MEMO_BYTES, Receipt, compute_receipts_root};
pub use recovery::{RecoveredTree, RecoveryLink, RecoveryPoint, RecoveryProof};
pub use signer_set::{MemberIndex, SignerSet};
pub use stake::{
    DoubleSignEvidence, StakeEntry, StakeRegistration, StakeTable, StakeUpdate, StakeUpdateKind,
    compute_resume_hash,
};
pub use version::{FORMAT_VERSION, PROTOCOL_VERSION};
