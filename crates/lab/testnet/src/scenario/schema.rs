//! The scenario file. `docs/testnet.md` is its reference. Times count from the start of the run.

use std::{collections::BTreeMap, num::NonZeroUsize, path::PathBuf, time::Duration};

use pawl_certificate::PROTOCOL_VERSION;
use pawl_chain::Parameters;
use serde::{Deserialize, Serialize};

use super::Fault;
use crate::{layout::DEFAULT_STAKE, work_chain::WorkChain};

pub const SCENARIO_VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub version: u32,
    pub description: String,
    /// A run on one machine ends earlier, once all faults are over and all deposits are credited.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// How often each node records its resource usage.
    #[serde(default = "get_default_sample_interval", with = "humantime_serde")]
    pub sample_interval: Duration,
    /// Confines all nodes of a host to this many cores. The traffic and the exchange are not confined.
    pub node_core_count: Option<NonZeroUsize>,
    #[serde(default)]
    pub chain: Chain,
    /// Runs the scenario beside unmodified nodes of this chain, and not on the built-in one.
    pub work_chain: Option<WorkChain>,
    #[serde(default)]
    pub sites: Sites,
    pub groups: BTreeMap<String, Group>,
    pub traffic: Traffic,
    pub consumer: Consumer,
    #[serde(default)]
    pub faults: BTreeMap<String, Fault>,
    #[serde(default)]
    pub windows: BTreeMap<String, Window>,
    /// Bounds on the report's numbers, by their dotted path.
    #[serde(default)]
    pub expectations: BTreeMap<String, Bounds>,
}

impl Scenario {
    pub(crate) fn create_parameters(&self) -> Parameters {
        let mut parameters = self.chain.to_parameters();
        // Only a test network allows a retention below one day.
        parameters.is_test_network |= self.groups.values().any(|group| group.retention.is_some());
        parameters
    }
}

fn get_default_sample_interval() -> Duration {
    Duration::from_secs(5)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chain {
    #[serde(with = "humantime_serde")]
    pub confirmation_delay: Duration,
    #[serde(with = "humantime_serde")]
    pub inclusion_grace: Duration,
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Option<Duration>,
    /// The rate of all miners together.
    pub blocks_per_s: f64,
    pub difficulty: u64,
    pub max_epoch_blocks: u32,
    /// By default that of a new chain, or the greatest if `max_checkpoint_transactions` is above its default.
    pub max_block_transaction_bytes: Option<u32>,
    pub max_checkpoint_transactions: u32,
    pub seat_count: u32,
    pub cohort_count: u32,
    pub term_length: u64,
    pub evidence_terms: u64,
    #[serde(with = "humantime_serde")]
    pub lock_time: Duration,
    /// As in `DefenseParameters`.
    pub lateness_block_count: u32,
    pub tolerated_reorg_count: u16,
    pub account_count: u64,
}

impl Default for Chain {
    fn default() -> Self {
        let defaults = Parameters::default();
        Self {
            confirmation_delay: defaults.get_confirmation_delay(),
            inclusion_grace: defaults.get_inclusion_grace(),
            checkpoint_interval: None,
            blocks_per_s: 2.0,
            difficulty: defaults.difficulty,
            max_epoch_blocks: defaults.max_epoch_blocks,
            max_block_transaction_bytes: None,
            max_checkpoint_transactions: defaults.limits.max_checkpoint_transactions,
            seat_count: defaults.seat_count,
            cohort_count: defaults.cohort_count,
            term_length: defaults.term_length,
            evidence_terms: defaults.evidence_terms,
            lock_time: Duration::from_millis(defaults.stake.lock_time_ms),
            lateness_block_count: defaults.defense.lateness_block_count,
            tolerated_reorg_count: defaults.tolerated_reorg_count,
            account_count: 10_000,
        }
    }
}

impl Chain {
    /// Ten blocks of the default size a second fill only checkpoints of about the default size.
    fn get_max_block_bytes(&self) -> u32 {
        let defaults = Parameters::DEFAULT.limits;
        let is_large = self.max_checkpoint_transactions > defaults.max_checkpoint_transactions;
        self.max_block_transaction_bytes.unwrap_or(match is_large {
            true => pawl_chain::MAX_BLOCK_TRANSACTION_BYTES as u32,
            false => defaults.max_block_transaction_bytes,
        })
    }

    pub fn to_parameters(&self) -> Parameters {
        let to_ms = |duration: Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        let parameters = Parameters {
            block_interval_ms: ((1000.0 / self.blocks_per_s) as u64).clamp(1, 3_600_000),
            difficulty: self.difficulty,
            confirmation_delay_ms: to_ms(self.confirmation_delay),
            inclusion_grace_ms: to_ms(self.inclusion_grace),
            max_epoch_blocks: self.max_epoch_blocks,
            seat_count: self.seat_count,
            cohort_count: self.cohort_count,
            term_length: self.term_length,
            evidence_terms: self.evidence_terms,
            limits: pawl_certificate::SizeLimits {
                max_block_transaction_bytes: self.get_max_block_bytes(),
                max_checkpoint_transactions: self.max_checkpoint_transactions,
                ..Parameters::DEFAULT.limits
            },
            stake: pawl_certificate::StakeParameters {
                lock_time_ms: to_ms(self.lock_time),
                ..Default::default()
            },
            defense: pawl_certificate::DefenseParameters {
                lateness_block_count: self.lateness_block_count,
                ..Parameters::DEFAULT.defense
            },
            tolerated_reorg_count: self.tolerated_reorg_count,
            ..Parameters::default()
        };
        Parameters { is_test_network: parameters.validate(PROTOCOL_VERSION).is_err(), ..parameters }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sites {
    pub names: Vec<String>,
    /// A symmetric matrix in the order of `names`. Empty adds no latency.
    pub round_trips_ms: Vec<Vec<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Has a signing key.
    Signer,
    Relay,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub role: Role,
    pub count: usize,
    /// The nodes alternate between these sites; by default between all.
    #[serde(default)]
    pub sites: Vec<String>,
    /// A signer's mean genesis stake. Zero gives a key that a `lock_stake` fault can register.
    #[serde(default = "get_default_stake")]
    pub stake: u64,
    /// The Zipf exponent of the stake within the group. Zero is equal stake.
    #[serde(default)]
    pub stake_skew: f64,
    /// The group's share of `chain.blocks_per_s`, split equally.
    #[serde(default)]
    pub hash_share: f64,
    /// The nodes also bootstrap from this group.
    pub bootstrap_group: Option<String>,
    /// Relay links that each node dials; by default as many as `pawl node` does.
    pub outbound_peer_count: Option<usize>,
    /// The nodes delete older history, without waiting for an archive.
    #[serde(default, with = "humantime_serde")]
    pub retention: Option<Duration>,
}

fn get_default_stake() -> u64 {
    DEFAULT_STAKE
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// The groups whose nodes receive the transfers.
    pub entry_groups: Vec<String>,
    /// Replaces generated traffic. Relative to the scenario file.
    pub trace: Option<PathBuf>,
    #[serde(default, with = "humantime_serde")]
    pub duration: Duration,
    #[serde(default)]
    pub deposits_per_hour: f64,
    pub peak: Option<Peak>,
    pub background: Option<Background>,
}

/// Transfers that are no deposits, between the same accounts and for the same duration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Background {
    pub transfers_per_s: f64,
    pub peak: Option<Peak>,
    /// The Zipf exponent of senders and recipients; by default that of deposits. Zero is uniform.
    pub skew: Option<f64>,
    /// Only the first this many accounts send; by default all.
    pub sender_count: Option<u64>,
    /// Whether those are the last accounts instead, which then send no deposit.
    #[serde(default)]
    pub has_own_senders: bool,
    /// Whether its own senders send each new transfer on time, also after a refusal.
    #[serde(default)]
    pub ignores_refusals: bool,
    /// When its own senders give up. What no node has accepted by then is no failure of the run.
    #[serde(default, with = "humantime_serde")]
    pub retry_until: Option<Duration>,
    /// Whether each sender has one entry node. By default each transfer has a random one.
    #[serde(default)]
    pub has_fixed_entry_nodes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peak {
    #[serde(with = "humantime_serde")]
    pub start: Duration,
    #[serde(with = "humantime_serde")]
    pub end: Duration,
    pub factor: f64,
    /// The peak repeats at this interval, until the traffic ends.
    #[serde(default, with = "humantime_serde")]
    pub period: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consumer {
    /// The exchange reads from the first node of this group, and fails over to the next ones.
    pub group: String,
    /// Whether it also requests and verifies the proof of one deposit of each checkpoint.
    #[serde(default)]
    pub samples_proofs: bool,
}

/// An interval for which the report repeats its measurements.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    #[serde(with = "humantime_serde")]
    pub start: Duration,
    #[serde(with = "humantime_serde")]
    pub end: Duration,
    /// Marks an overload of a network that sustains this many transfers a second.
    pub capacity_per_s: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    pub min: Option<f64>,
    pub max: Option<f64>,
}
