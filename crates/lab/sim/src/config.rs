//! The fixed properties of a simulated network.

use std::time::Duration;

use pawl_adversary::{MinerConfig, SignerConfig};
use pawl_agreement::VoterConfig;
use pawl_certificate::PROTOCOL_VERSION;
use pawl_chain::Parameters;

use crate::Conditions;

#[derive(Clone, Debug)]
pub struct Config {
    /// Seeds every random choice of the run.
    pub seed: u64,
    pub parameters: Parameters,
    pub genesis_version: u16,
    /// Changes of the version or the parameters, each with the nodes that approve it.
    pub changes: Vec<(pawl_certificate::Announcement, Vec<usize>)>,
    pub voter: VoterConfig,
    /// Replaces the engine's default `transaction_batch_delay` and `transaction_push_count`.
    pub transaction_batching: Option<(Duration, usize)>,
    /// Replaces the engine's default.
    pub max_transaction_push_rate: Option<usize>,
    /// As in the engine's configuration.
    pub always_uses_state_jobs: bool,
    /// Replaces the engine's default.
    pub max_inbound_peer_count: Option<usize>,
    /// Replaces the engine's default.
    pub max_link_count: Option<usize>,
    pub nodes: Vec<NodeConfig>,
    /// The links that unstaked peers keep to each honest node, also in the healed phase.
    pub sybil_link_count: usize,
    /// One-way delay by the sender's and the receiver's `site`.
    pub site_delays: Vec<Vec<Duration>>,
    /// The conditions at the start, which `Action::Heal` restores.
    pub conditions: Conditions,
    /// The hardware at the start, which `Action::Heal` restores. A malicious miner's is unlimited.
    pub hardware: Hardware,
    pub signatures: Signatures,
    /// Whether frames pass through the wire encoding, which also counts their bytes.
    pub encodes_frames: bool,
    pub traffic: Traffic,
    /// Upper bound, in every committee, on the seats that are malicious or have lost their guard.
    /// A malicious key that does not fit a term is honest in it. `None` sets no bound.
    pub max_faulty_seats: Option<u32>,
    /// How long the healed phase may take.
    pub heal_timeout: Duration,
}

/// The speed of one machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hardware {
    /// The share of one core that the node gets; above zero.
    pub cpu_share: f64,
    /// The duration of each sync of the store or the guard.
    pub sync_latency: Duration,
    /// Each job waits a random part of this for its thread, which reorders the completions.
    pub job_jitter: Duration,
}

impl Hardware {
    /// Computation and syncs take no time.
    pub const UNLIMITED: Self =
        Self { cpu_share: f64::INFINITY, sync_latency: Duration::ZERO, job_jitter: Duration::ZERO };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signatures {
    Fake,
    Bls,
}

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub role: Role,
    /// Whether the node holds a signing key. A twin holds that of its original.
    pub has_key: bool,
    /// Genesis stake, in multiples of the minimum stake.
    pub stake: u64,
    /// Blocks per second.
    pub block_rate: f64,
    pub site: usize,
    pub outbound_peer_count: usize,
    /// How much faster than simulated time the node's monotonic clock runs.
    pub clock_drift_ppm: i64,
    /// With it the node prunes, and starts from a snapshot if its disk is empty.
    pub retention: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    Honest,
    MaliciousMiner(MinerConfig),
    MaliciousSigner(SignerConfig),
    /// An unmodified node with the key of node `original`, and a guard of its own.
    Twin {
        original: usize,
    },
    /// An honest node that shares a remote guard with node `original`.
    Standby {
        original: usize,
    },
}

/// Open-loop deposits with Poisson arrivals, sent to random honest nodes and retried until accepted.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub deposits_per_second: f64,
    /// Senders are test accounts below this index; low indexes are much busier.
    pub account_count: u64,
    /// Probability that the sender also gives another node a second transfer with the same nonce.
    pub double_spend_probability: f64,
    /// The node from which each consumer starts to credit deposits. It fails over to others.
    pub consumer_nodes: Vec<usize>,
}

impl NodeConfig {
    /// Returns an honest node without a key that does not mine.
    pub fn create_observer() -> Self {
        Self {
            role: Role::Honest,
            has_key: false,
            stake: 0,
            block_rate: 0.0,
            site: 0,
            outbound_peer_count: 4,
            clock_drift_ppm: 0,
            retention: None,
        }
    }

    pub fn create_signer(stake: u64, block_rate: f64) -> Self {
        Self { has_key: true, stake, block_rate, ..Self::create_observer() }
    }

    /// Returns a miner that links to up to 32 nodes.
    pub fn create_malicious_miner(config: MinerConfig, block_rate: f64) -> Self {
        let role = Role::MaliciousMiner(config);
        Self { role, block_rate, outbound_peer_count: 32, ..Self::create_observer() }
    }

    pub fn create_twin(original: usize) -> Self {
        Self { role: Role::Twin { original }, has_key: true, ..Self::create_observer() }
    }
}

impl Config {
    /// Returns a calm network with 300 seats, 2 blocks and 1 deposit per second, and 40 ms links.
    pub fn with_equal_signers(signer_count: usize, confirmation_delay: Duration) -> Self {
        let confirmation_delay_ms = confirmation_delay.as_millis() as u64;
        Self {
            seed: 0,
            parameters: Parameters {
                difficulty: 2,
                confirmation_delay_ms,
                inclusion_grace_ms: (confirmation_delay_ms / 6).max(1000),
                is_test_network: true,
                ..Parameters::default()
            },
            genesis_version: PROTOCOL_VERSION,
            changes: Vec::new(),
            voter: VoterConfig::default(),
            transaction_batching: None,
            max_transaction_push_rate: None,
            always_uses_state_jobs: false,
            max_inbound_peer_count: None,
            max_link_count: None,
            sybil_link_count: 0,
            nodes: vec![NodeConfig::create_signer(100, 2.0 / signer_count as f64); signer_count],
            site_delays: vec![vec![Duration::from_millis(40)]],
            conditions: Conditions::default(),
            hardware: Hardware::UNLIMITED,
            signatures: Signatures::Fake,
            encodes_frames: false,
            traffic: Traffic {
                deposits_per_second: 1.0,
                account_count: 64,
                double_spend_probability: 0.0,
                consumer_nodes: vec![0],
            },
            max_faulty_seats: None,
            heal_timeout: Duration::from_secs(120) + 10 * confirmation_delay,
        }
    }

    pub(crate) fn is_malicious_miner(&self, node: usize) -> bool {
        matches!(self.nodes[node].role, Role::MaliciousMiner(_))
    }

    pub(crate) fn list_approved_changes(&self, node: usize) -> Vec<pawl_certificate::Announcement> {
        let changes = self.changes.iter().filter(|(_, nodes)| nodes.contains(&node));
        changes.map(|(change, _)| *change).collect()
    }

    pub(crate) fn get_hardware(&self, node: usize) -> Hardware {
        match self.nodes[node].role {
            Role::MaliciousMiner(_) => Hardware::UNLIMITED,
            _ => self.hardware,
        }
    }

    /// Returns the node whose index names the key of `node`.
    pub(crate) fn get_key_owner(&self, node: usize) -> usize {
        match self.nodes[node].role {
            Role::Twin { original } | Role::Standby { original } => original,
            _ => node,
        }
    }

    /// Returns whether the promises bind `node`: it is honest and has no twin.
    pub fn is_honest(&self, node: usize) -> bool {
        let twin = Role::Twin { original: node };
        matches!(self.nodes[node].role, Role::Honest | Role::Standby { .. })
            && self.nodes.iter().all(|other| other.role != twin)
    }

    pub(crate) fn has_remote_guard(&self, node: usize) -> bool {
        let standby = Role::Standby { original: self.get_key_owner(node) };
        self.nodes.iter().any(|other| other.role == standby)
    }
}
