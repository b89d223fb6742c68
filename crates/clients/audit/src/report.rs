//! What an audit establishes, or why it refuses.

use std::fmt;

use pawl_certificate::{Hash, Receipt, Seats};

/// Why the input was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It is well-formed, and false or not proven.
    #[error("invalid: {0}")]
    Invalid(String),
    /// It cannot be read or has no known form.
    #[error("unreadable: {0}")]
    Unreadable(String),
}

impl Refusal {
    pub fn get_exit_code(&self) -> u8 {
        match self {
            Self::Invalid(_) => 1,
            Self::Unreadable(_) => 2,
        }
    }

    pub(crate) fn for_invalid(source: &str, reason: impl fmt::Display) -> Self {
        Self::Invalid(format!("{source}: {reason}"))
    }

    pub(crate) fn for_unreadable(source: &str, reason: impl fmt::Display) -> Self {
        Self::Unreadable(format!("{source}: {reason}"))
    }
}

/// A fact that follows from the trusted record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Certificates of one term, and the least weight among them.
    Certificates {
        term: u64,
        count: usize,
        heights: (u64, u64),
        seats: Seats,
        total_seats: Seats,
    },
    Handoff {
        term: u64,
        committee_hash: Hash,
    },
    ParentLinks {
        count: usize,
    },
    Ancestry {
        header_count: usize,
    },
    Draw {
        term: u64,
    },
    /// The record names a stake table without stake, so there is no draw to repeat.
    EmptyStakeTable {
        term: u64,
    },
    Receipts {
        height: u64,
        count: usize,
    },
    /// A checkpoint of the halted chain `chain_id`.
    Recovery {
        chain_id: Hash,
        height: u64,
    },
    Deposit {
        height: u64,
        receipt: Receipt,
    },
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Certificates { term, count: 1, heights, seats, total_seats } => write!(
                formatter,
                "checkpoint {} of term {term} is certified by {seats} of {total_seats} seats",
                heights.0
            ),
            Self::Certificates { term, count, heights: (first, last), seats, total_seats } => {
                write!(
                    formatter,
                    "{count} checkpoints of term {term}, from {first} to {last}, are each certified by \
                 at least {seats} of {total_seats} seats"
                )
            }
            Self::Handoff { term, committee_hash } => {
                write!(formatter, "the committee of term {term} is {committee_hash}")
            }
            Self::ParentLinks { count } => write!(formatter, "parent links that hold: {count}"),
            Self::Ancestry { header_count } => write!(
                formatter,
                "each pivot descends from the one before it; headers checked: {header_count}"
            ),
            Self::Draw { term } => {
                write!(formatter, "the draw for term {term} follows from its seed and stake table")
            }
            Self::EmptyStakeTable { term } => {
                write!(
                    formatter,
                    "the stake table of term {term} has no stake, so no seat was checked"
                )
            }
            Self::Receipts { height, count } => {
                write!(formatter, "the receipts of checkpoint {height} are complete: {count}")
            }
            Self::Recovery { chain_id, height } => {
                write!(
                    formatter,
                    "a recovery has kept checkpoint {height} of the halted chain {chain_id}"
                )
            }
            Self::Deposit { height, receipt } => {
                let Receipt { transaction_hash, sender, recipient, amount, memo, .. } = receipt;
                write!(
                    formatter,
                    "deposit {transaction_hash} is final at checkpoint {height}\n  amount    \
                     {amount}\n  recipient {recipient}\n  sender    {sender}\n  memo      {memo:?}"
                )
            }
        }
    }
}
