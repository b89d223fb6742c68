//! The constants that tell the chains of the family apart.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, Parameters};
use serde::{Deserialize, Serialize};

const TERM_DURATION_MS: u64 = 2 * 3600 * 1000;
/// Ordinary reorgs end within this many blocks.
const CONFIRMATION_BLOCK_COUNT: u64 = 4;

/// The order of the variants is a part of the chain id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Network {
    Litecoin,
    LitecoinTestnet,
    LitecoinRegtest,
    Bitcoin,
    BitcoinTestnet4,
    BitcoinRegtest,
}

impl Network {
    pub const ALL: [Self; 6] = [
        Self::Litecoin,
        Self::LitecoinTestnet,
        Self::LitecoinRegtest,
        Self::Bitcoin,
        Self::BitcoinTestnet4,
        Self::BitcoinRegtest,
    ];

    pub fn is_litecoin(self) -> bool {
        matches!(self, Self::Litecoin | Self::LitecoinTestnet | Self::LitecoinRegtest)
    }

    pub fn is_regtest(self) -> bool {
        matches!(self, Self::LitecoinRegtest | Self::BitcoinRegtest)
    }

    /// A regtest chain has no target interval, and gets the defaults of the built-in chain.
    pub fn create_default_parameters(self) -> Parameters {
        let defaults = Parameters::default();
        let block_interval_ms = match self {
            Self::Litecoin | Self::LitecoinTestnet => 150_000,
            Self::Bitcoin | Self::BitcoinTestnet4 => 600_000,
            Self::LitecoinRegtest | Self::BitcoinRegtest => return defaults,
        };
        Parameters {
            block_interval_ms,
            confirmation_delay_ms: CONFIRMATION_BLOCK_COUNT * block_interval_ms,
            inclusion_grace_ms: block_interval_ms,
            term_length: TERM_DURATION_MS / block_interval_ms,
            evidence_terms: defaults.stake.lock_time_ms / TERM_DURATION_MS,
            ..defaults
        }
    }

    /// Returns the hash of the block at height 0.
    pub fn get_genesis_hash(self) -> Hash {
        let digits = match self {
            Self::Litecoin => "12a765e31ffd4059bada1e25190f6e98c99d9714d334efa41a195a7e7e04bfe2",
            Self::LitecoinTestnet => {
                "4966625a4b2851d9fdee139e56211a0d88575f59ed816ff5e6a63deb4e3e29a0"
            }
            Self::LitecoinRegtest => {
                "530827f38f93b43ed12af0b3ad25a288dc02ed74d6d7857862df51fc56c416f9"
            }
            Self::Bitcoin => "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f",
            Self::BitcoinTestnet4 => {
                "00000000da84f2bafbbc53dee25a72ae507ff4914b867c565be350b0da8bf043"
            }
            Self::BitcoinRegtest => {
                "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206"
            }
        };
        digits.parse().expect("each constant has 64 hexadecimal digits")
    }
}

/// The name in JSON.
impl fmt::Display for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::PROTOCOL_VERSION;

    use super::*;

    #[test]
    fn default_parameters_of_every_network_are_valid() {
        for network in Network::ALL {
            network.create_default_parameters().validate(PROTOCOL_VERSION).unwrap();
        }
    }
}
