//! A change of the protocol version or of the parameters.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, ParameterError, Parameters, ProtocolVersion, hash_value};

/// The version and the parameters that govern from a later term.
///
/// `parameters` has only the fields of the version that announces it, so that a verifier of that version
/// can read it. The fields that a new version adds start at their defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    pub version: u16,
    pub parameters: Parameters,
}

impl BorshSerialize for Announcement {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &self.version)?;
        self.parameters.write_version(self.version.max(2), writer)
    }
}

impl BorshDeserialize for Announcement {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let version = u16::deserialize_reader(reader)?;
        Ok(Self { version, parameters: Parameters::read_version(version.max(2), reader)? })
    }
}

impl Announcement {
    /// Returns the value by which an operator approves this change.
    pub fn compute_hash(&self, chain_id: &Hash) -> Hash {
        hash_value("pawl/announcement", &(chain_id, self))
    }

    /// Returns the parameters of the first term that this change governs.
    pub fn get_effective_parameters(&self) -> Parameters {
        self.parameters.to_version(self.version)
    }

    /// Checks that this change may follow `version` and `current`.
    pub fn check_succession(
        &self,
        version: u16,
        current: &Parameters,
    ) -> Result<(), ParameterError> {
        let (next, refuse) =
            (&self.parameters, |field, reason| Err(ParameterError { field, reason }));
        if !ProtocolVersion(version).has_announcements() {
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
                // A snapshot holds only the blocks within this depth.
                ("reference_depth", it.reference_depth.into()),
                ("is_test_network", it.is_test_network.into()),
            ]
        };
        next.validate_ranges(version)?;
        for ((field, actual), (_, expected)) in
            list_constants(next).into_iter().zip(list_constants(current))
        {
            if actual != expected {
                return refuse(field, format!("it cannot change from {expected} to {actual}"));
            }
        }
        next.check_relations(Some(current))?;
        next.check_stake_periods(current)
    }
}
