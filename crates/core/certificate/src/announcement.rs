//! A change of the protocol version or of the parameters.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, ParameterError, Parameters, hash_value};

/// The version and the parameters that govern from a later term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    pub version: u16,
    pub parameters: Parameters,
}

impl Announcement {
    /// Returns the value by which an operator approves this change.
    pub fn compute_hash(&self, chain_id: &Hash) -> Hash {
        hash_value("pawl/announcement", &(chain_id, self))
    }

    /// Checks that this change may follow `version` and `current`.
    pub fn check_succession(
        &self,
        version: u16,
        current: &Parameters,
    ) -> Result<(), ParameterError> {
        let (next, refuse) =
            (&self.parameters, |field, reason| Err(ParameterError { field, reason }));
        if version == 1 {
            return match self.version == 2 && next == current {
                true => Ok(()),
                false => refuse(
                    "version",
                    "a chain at version 1 must first change to version 2, with the same parameters"
                        .into(),
                ),
            };
        }
        if self.version < version {
            return refuse("version", format!("{} is below the current {version}", self.version));
        }
        if next.revision.checked_sub(1) != Some(current.revision) {
            return refuse(
                "revision",
                format!("{} does not follow {}", next.revision, current.revision),
            );
        }
        let list_constants = |it: &Parameters| -> [(_, u64); _] {
            [
                // A block is validated before any term covers it.
                ("difficulty", it.difficulty),
                ("max_epoch_blocks", it.max_epoch_blocks.into()),
                (
                    "limits.max_block_transaction_bytes",
                    it.limits.max_block_transaction_bytes.into(),
                ),
                // The term of a height must be known without a record.
                ("term_length", it.term_length),
                ("seat_count", it.seat_count.into()),
                ("cohort_count", it.cohort_count.into()),
            ]
        };
        for ((field, actual), (_, expected)) in
            list_constants(next).into_iter().zip(list_constants(current))
        {
            if actual != expected {
                return refuse(field, format!("it cannot change from {expected} to {actual}"));
            }
        }
        next.validate()
    }
}
