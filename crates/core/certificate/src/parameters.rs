//! The rules of a chain that are numbers.

use std::{
    io::{self, Read, Write},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, DefenseParameters, PROTOCOL_VERSION, Seats, version::is_default};

pub(crate) const DAY_MS: u64 = 24 * 3600 * 1000;
/// From this block interval on, a block that has waited for the delay often has no child yet.
const SLOW_BLOCK_INTERVAL_MS: u64 = 60_000;

/// Rules that all nodes of a network share.
///
/// A version 1 genesis ends at `minimum_stake`. Its chain has the defaults of the other fields, also
/// after its handoff to version 2, so those defaults are a part of the protocol.
///
/// The Borsh encoding is that of the newest version. [`Self::write_version`] writes the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Expected number of hashes per block.
    pub difficulty: u64,
    pub confirmation_delay_ms: u64,
    pub inclusion_grace_ms: u64,
    /// Upper bound on the blocks of one epoch, and of one checkpoint.
    pub max_epoch_blocks: u32,
    pub seat_count: Seats,
    /// Must divide `seat_count` before version 3, and has no effect from then on.
    pub cohort_count: u32,
    /// Checkpoint heights per term. At least 2.
    pub term_length: u64,
    /// Terms for which stake stays locked after its last seat.
    pub evidence_terms: u64,
    pub minimum_stake: Amount,
    /// The number of announcements that have taken effect.
    #[serde(default)]
    pub revision: u32,
    #[serde(default)]
    pub limits: SizeLimits,
    #[serde(default = "get_version_1_defense")]
    pub defense: DefenseParameters,
    #[serde(default)]
    pub stake: StakeParameters,
    /// The expected time between blocks. This field and those below are zero before version 3.
    #[serde(default, skip_serializing_if = "is_default")]
    pub block_interval_ms: u64,
    /// Certified time for which one piece of evidence of censorship starts defense.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defense_window_ms: u64,
    /// The greatest number of heights by which a block's dependencies may lie below it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reference_depth: u32,
    /// Waives the checks that protect funds, so that a test can use short locks and small limits.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_test_network: bool,
    /// Zero before version 5. Read it with [`Self::get_min_confirmation_count`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub min_confirmation_count: u16,
    /// With 1, work decides for the whole delay: one deep reorg wins, and only a second one is undone. That
    /// adds up to a delay to the deposits' wait (journal/first-reorg.md), so the default is 0. Set it if most
    /// hash power may be cut off from the committee for minutes. Zero before version 5. Read it with
    /// [`Self::is_first_reorg_tolerated`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub tolerated_reorg_count: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeLimits {
    /// Upper bound on the encoded size of a block's transactions.
    pub max_block_transaction_bytes: u32,
    /// Upper bound on the transactions that one epoch executes.
    pub max_epoch_transactions: u32,
    /// Upper bound on the transactions of a checkpoint that covers several epochs.
    pub max_checkpoint_transactions: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StakeParameters {
    /// Certified time for which stake stays locked after its last seat.
    pub lock_time_ms: u64,
    /// The age above which clients and nodes refuse to start from a record, cursor or history.
    pub trusting_period_ms: u64,
    /// Upper bound on the suspended share of the stake.
    pub max_suspended_percent: u32,
}

impl Default for SizeLimits {
    fn default() -> Self {
        Parameters::DEFAULT.limits
    }
}

impl Default for StakeParameters {
    fn default() -> Self {
        Parameters::DEFAULT.stake
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Parameters {
    pub const DEFAULT: Self = Self {
        difficulty: 1024,
        confirmation_delay_ms: 180_000,
        inclusion_grace_ms: 30_000,
        max_epoch_blocks: 2048,
        seat_count: 300,
        cohort_count: 6,
        term_length: 3600,
        evidence_terms: 336,
        minimum_stake: Amount(1_000_000),
        revision: 0,
        limits: SizeLimits {
            max_block_transaction_bytes: 2 << 20,
            max_epoch_transactions: 1 << 17,
            max_checkpoint_transactions: 1 << 16,
        },
        defense: DefenseParameters::DEFAULT,
        stake: StakeParameters {
            lock_time_ms: 14 * DAY_MS,
            trusting_period_ms: 7 * DAY_MS,
            max_suspended_percent: 10,
        },
        block_interval_ms: 500,
        defense_window_ms: DAY_MS,
        reference_depth: 4096,
        is_test_network: false,
        min_confirmation_count: 0,
        tolerated_reorg_count: 0,
    };

    /// The defaults of versions 1 and 2.
    pub const VERSION_1: Self = Self {
        defense: DefenseParameters::VERSION_1,
        block_interval_ms: 0,
        defense_window_ms: 0,
        reference_depth: 0,
        ..Self::DEFAULT
    };

    pub fn get_confirmation_delay(&self) -> Duration {
        Duration::from_millis(self.confirmation_delay_ms)
    }

    pub fn get_inclusion_grace(&self) -> Duration {
        Duration::from_millis(self.inclusion_grace_ms)
    }

    /// Returns the expected time between blocks, which before version 3 is the default.
    pub fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.to_version(3).block_interval_ms)
    }

    /// Returns the confirmations that a block needs to be certified in a term of `version`, its own
    /// included. A `min_confirmation_count` of zero means 2 if blocks are slow, and otherwise 1.
    pub fn get_min_confirmation_count(&self, version: u16) -> u32 {
        match (version, self.min_confirmation_count) {
            (..=4, _) => 1,
            (_, 0) if self.block_interval_ms >= SLOW_BLOCK_INTERVAL_MS => 2,
            (_, count) => count.max(1).into(),
        }
    }

    /// Returns whether one deep reorg wins in a term of `version`. Rules I2, I3 and I6.
    pub fn is_first_reorg_tolerated(&self, version: u16) -> bool {
        !crate::ProtocolVersion(version).has_first_reorg_defense() || self.tolerated_reorg_count > 0
    }

    /// Returns these parameters as a chain of `version` has them: without the fields that it lacks,
    /// and with the default of those that it adds.
    pub fn to_version(mut self, version: u16) -> Self {
        if version < 5 {
            (self.min_confirmation_count, self.tolerated_reorg_count) = (0, 0);
        }
        let Self { revision, limits, stake, .. } = Self::DEFAULT;
        let with_fields_of = |source: Self| Self {
            defense: source.defense,
            block_interval_ms: source.block_interval_ms,
            defense_window_ms: source.defense_window_ms,
            reference_depth: source.reference_depth,
            is_test_network: source.is_test_network,
            ..self
        };
        let version_4 = Self { min_confirmation_count: 0, tolerated_reorg_count: 0, ..self };
        match (version, version_4.is_within_version(2)) {
            (..=1, _) => Self { revision, limits, stake, ..with_fields_of(Self::VERSION_1) },
            (2, false) => with_fields_of(Self::VERSION_1),
            (3.., true) => Self {
                defense: DefenseParameters {
                    initial_window_heights: 0,
                    max_window_heights: 0,
                    ..self.defense
                },
                ..with_fields_of(Self::DEFAULT)
            },
            _ => self,
        }
    }

    /// Returns whether every field that is added after `version` 2 or later is zero.
    pub(crate) fn is_within_version(&self, version: u16) -> bool {
        let bytes = borsh::to_vec(self).expect("writing to a vector cannot fail");
        bytes[get_encoded_length(version.max(2))..].iter().all(|byte| *byte == 0)
    }

    /// Writes the encoding of `version`, which is a prefix of the newest one.
    pub fn write_version(&self, version: u16, writer: &mut impl Write) -> io::Result<()> {
        let bytes = borsh::to_vec(self)?;
        writer.write_all(&bytes[..get_encoded_length(version)])
    }

    pub fn read_version(version: u16, reader: &mut impl Read) -> io::Result<Self> {
        let mut bytes = [0; get_encoded_length(PROTOCOL_VERSION)];
        reader.read_exact(&mut bytes[..get_encoded_length(version)])?;
        borsh::from_slice(&bytes)
    }
}

const fn get_encoded_length(version: u16) -> usize {
    match version {
        ..=1 => 60,
        2 => 120,
        3 | 4 => 141,
        5.. => 145,
    }
}

fn get_version_1_defense() -> DefenseParameters {
    DefenseParameters::VERSION_1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_version_reads_what_it_writes() {
        let parameters = Parameters {
            is_test_network: true,
            min_confirmation_count: 3,
            tolerated_reorg_count: 1,
            ..Parameters::DEFAULT
        };
        assert_eq!(
            borsh::object_length(&parameters).unwrap(),
            get_encoded_length(PROTOCOL_VERSION)
        );
        for version in 2..=PROTOCOL_VERSION {
            assert_eq!(parameters.is_within_version(version), version >= 5);
            let (expected, mut bytes) = (parameters.to_version(version), Vec::new());
            expected.write_version(version, &mut bytes).unwrap();
            assert_eq!(Parameters::read_version(version, &mut &bytes[..]).unwrap(), expected);
        }
    }

    #[test]
    fn slow_blocks_need_two_confirmations_by_default_from_version_5() {
        let slow = Parameters { block_interval_ms: 60_000, ..Parameters::DEFAULT };
        assert_eq!([4, 5].map(|version| slow.get_min_confirmation_count(version)), [1, 2]);
        assert_eq!(Parameters::DEFAULT.get_min_confirmation_count(5), 1);
        let explicit = Parameters { min_confirmation_count: 1, ..slow };
        assert_eq!(explicit.get_min_confirmation_count(5), 1);
    }

    #[test]
    fn only_versions_with_cohorts_restrict_the_seat_count() {
        for seat_count in [4, 100] {
            let parameters = Parameters { seat_count, ..Parameters::DEFAULT };
            assert_eq!(parameters.validate(PROTOCOL_VERSION), Ok(()));
            assert_eq!(parameters.to_version(2).validate(2).unwrap_err().field, "cohort_count");
        }
    }

    #[test]
    fn conversion_fills_in_defaults() {
        assert_eq!(Parameters::DEFAULT.to_version(1), Parameters::VERSION_1);
        assert_eq!(Parameters::DEFAULT.to_version(2), Parameters::VERSION_1);
        let upgraded = Parameters::VERSION_1.to_version(3);
        assert_eq!(upgraded, Parameters { defense: upgraded.defense, ..Parameters::DEFAULT });
        assert_eq!(
            (upgraded.defense.lateness_percent, upgraded.defense.max_window_heights),
            (50, 0)
        );
    }
}
