//! The format of a bundle: the proofs of a period's credits, as one JSON object per line (rule F23).

use std::{
    fmt,
    time::{Duration, UNIX_EPOCH},
};

use pawl_certificate::{
    Certificate, Checkpoint, CommitteeRecord, HandoffProof, Hash, Receipt, RecoveryProof,
};
use serde::{Deserialize, Serialize};

pub const BUNDLE_VERSION: u32 = 1;

/// A line has exactly one of these fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BundleLine {
    /// The first line.
    Bundle(BundleHeader),
    /// Moves the trust to the next term.
    Handoff(Box<HandoffProof>),
    /// The record of the following checkpoints that have a `history`.
    EarlierCommittee(Box<CommitteeRecord>),
    /// The checkpoint of the following deposits.
    Checkpoint(Box<BundleCheckpoint>),
    Deposit(BundleDeposit),
    /// The last line.
    End(BundleEnd),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleHeader {
    pub version: u32,
    pub chain_id: Hash,
    pub period: Period,
    /// Beside a Bitcoin-family chain, the preimage of `chain_id` in hexadecimal parts. It names the network.
    pub genesis: Vec<String>,
}

/// Inclusive bounds on checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    /// With it, the period has no checkpoint of a halted chain.
    pub first_height: Option<u64>,
    pub last_height: u64,
    pub first_time_ms: Option<u64>,
    pub last_time_ms: Option<u64>,
}

impl Period {
    /// The heights refer to the chain `chain_id`, which every other chain precedes.
    pub fn contains(&self, chain_id: Hash, checkpoint: &Checkpoint) -> bool {
        let times = self.first_time_ms.unwrap_or(0)..=self.last_time_ms.unwrap_or(u64::MAX);
        times.contains(&checkpoint.time_ms)
            && match checkpoint.chain_id == chain_id {
                true => {
                    (self.first_height.unwrap_or(0)..=self.last_height).contains(&checkpoint.height)
                }
                false => self.first_height.is_none(),
            }
    }
}

/// Returns the Unix time `time_ms` in RFC 3339.
pub fn format_time(time_ms: u64) -> String {
    /// The end of the year 9999, above which formatting panics.
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    let time = UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first_height {
            Some(height) => write!(formatter, "checkpoints {height} to {}", self.last_height)?,
            None => write!(formatter, "checkpoints up to {}", self.last_height)?,
        }
        let bounds = [("from", self.first_time_ms), ("until", self.last_time_ms)];
        bounds.into_iter().try_for_each(|(word, time_ms)| {
            time_ms.map_or(Ok(()), |it| write!(formatter, ", certified {word} {}", format_time(it)))
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleCheckpoint {
    pub certificate: Certificate,
    /// For a checkpoint before the trusted term.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<HistoryLinks>,
    /// For a checkpoint of a halted chain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery: Option<Box<RecoveryProof>>,
}

/// A history proof without its record, which is larger than the rest, and the same throughout a term.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryLinks {
    pub accumulator_path: Vec<Hash>,
    pub descendants: Vec<Checkpoint>,
    pub certificate: Option<Certificate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleDeposit {
    /// The recipient in Base58Check or Bech32.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    pub receipt: Receipt,
    pub index: u32,
    pub path: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BundleEnd {
    pub deposit_count: u64,
}
