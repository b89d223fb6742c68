//! The failures of a store.

use std::{fmt::Display, io};

use crate::Table;

const RECOVERY_ADVICE: &str = "check the disk, keep guard_directory, and start with an empty \
    data_directory, so that the node fetches the chain from its peers";

/// A failed operation on a store. Fatal to the node.
///
/// A `subject` names what failed, such as `data_directory /var/lib/pawl` or `the block DAG`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The operating system reported an error. The stored data may be intact.
    #[error("{subject}: {message}")]
    Io { subject: String, message: String },
    #[error("{subject}: the disk is full")]
    DiskFull { subject: String },
    #[error("{subject}: locked by another process")]
    Locked { subject: String },
    /// One row is missing, does not decode, or contradicts other rows.
    #[error(
        "row 0x{} of table {table:?} is corrupt: {reason}; {RECOVERY_ADVICE}",
        const_hex::encode(key)
    )]
    CorruptRow { table: Table, key: Vec<u8>, reason: String },
    /// Chain data is damaged, and the damage cannot be attributed to one row.
    #[error("{subject} is corrupt: {reason}; {RECOVERY_ADVICE}")]
    Corrupt { subject: String, reason: String },
    /// Unlike chain data, a guard cannot be fetched again.
    #[error("{subject} is corrupt: {reason}")]
    CorruptGuard { subject: String, reason: String },
    /// The data is intact, but belongs to another format version, chain or key.
    #[error("{subject} is {actual}, expected {expected}")]
    Mismatch { subject: String, actual: String, expected: String },
}

pub type StoreResult<T> = Result<T, StoreError>;

impl StoreError {
    /// Classifies `error` by its kind.
    pub fn from_io(subject: impl Display, error: &io::Error) -> Self {
        let subject = subject.to_string();
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { subject },
            io::ErrorKind::WouldBlock => Self::Locked { subject },
            _ => Self::io(subject, error),
        }
    }

    pub fn io(subject: impl Display, message: impl Display) -> Self {
        Self::Io { subject: subject.to_string(), message: message.to_string() }
    }

    pub fn corrupt_row(table: Table, key: &[u8], reason: impl Display) -> Self {
        Self::CorruptRow { table, key: key.to_vec(), reason: reason.to_string() }
    }

    pub fn corrupt(subject: impl Display, reason: impl Display) -> Self {
        Self::Corrupt { subject: subject.to_string(), reason: reason.to_string() }
    }

    pub fn corrupt_guard(subject: impl Display, reason: impl Display) -> Self {
        Self::CorruptGuard { subject: subject.to_string(), reason: reason.to_string() }
    }

    pub fn mismatch(subject: impl Display, actual: impl Display, expected: impl Display) -> Self {
        let (actual, expected) = (actual.to_string(), expected.to_string());
        Self::Mismatch { subject: subject.to_string(), actual, expected }
    }

    /// Returns whether stored data is damaged, so that a restart does not help.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::CorruptRow { .. } | Self::Corrupt { .. } | Self::CorruptGuard { .. })
    }
}
