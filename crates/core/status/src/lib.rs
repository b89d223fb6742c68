//! What a node reports about its finality. [`Status`] is the result of `pawl_getStatus`.

mod work_chain;

use std::net::SocketAddr;

use pawl_certificate::{Hash, PublicKey, Seats};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use work_chain::*;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, Copy)]
#[serde(rename_all = "snake_case")]
pub enum FinalityState {
    /// The node may be behind the network.
    Syncing,
    /// No block is old enough to be certified.
    Waiting,
    Advancing,
    /// Blocks are old enough, but no certificate arrives.
    Paused,
    /// The node has seen conflicting certificates and reports no new finality.
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub finality: FinalityState,
    pub reason: String,
    /// The Unix time on the node's clock. Zero if the node is of a release that does not report it.
    #[serde(default)]
    pub time_ms: u64,
    /// Whether the node has no evidence either that it is current or that it is behind.
    #[serde(default)]
    pub is_partitioned: bool,
    /// The node has every checkpoint that was final anywhere this long ago. Null if it cannot tell.
    pub staleness_ms: Option<u64>,
    /// By how much the oldest unfinalized pivot block has exceeded the confirmation delay.
    #[serde(default)]
    pub finality_lag_ms: u64,
    pub chain_id: Hash,
    /// The newest checkpoint that the node reports final; 0 is genesis.
    pub checkpoint_height: u64,
    pub checkpoint_hash: Hash,
    pub finalized_hash: Hash,
    pub finalized_height: u64,
    /// The newest verified certificate, whose blocks may not have arrived yet.
    pub certified_height: u64,
    /// The oldest checkpoint whose receipts the node holds, or 0 if it has pruned none.
    #[serde(default)]
    pub first_retained_height: u64,
    /// Why the node keeps checkpoints beyond its retention: it may hold their last copy.
    #[serde(default)]
    pub pruning_blocked_reason: Option<String>,
    /// Time since the certified time of `checkpoint_height`, and at least since this process finalized it or started.
    pub checkpoint_age_ms: u64,
    pub tip_hash: Hash,
    pub tip_height: u64,
    /// The term of the next checkpoint.
    pub term: u64,
    /// The protocol version of that term. Zero if the node is of a release that does not report it.
    #[serde(default)]
    pub protocol_version: u16,
    pub term_length: u64,
    pub confirmation_delay_ms: u64,
    /// Whether the committee defends against a censoring miner, and so selects among forks.
    #[serde(default)]
    pub is_defending: bool,
    pub required_block: Option<Hash>,
    pub peer_count: usize,
    /// Up to 8 peers that the node has refused in the last minute, newest first.
    #[serde(default)]
    pub refused_peers: Vec<RefusedPeer>,
    pub unfinalized_block_count: u64,
    pub pending_transaction_count: usize,
    /// The pending change of the version or the parameters, and those that this signer approves.
    #[serde(default)]
    pub changes: Vec<ChangeStatus>,
    pub signer: Option<SignerStatus>,
    /// Null on the built-in chain.
    pub work_chain: Option<WorkChainStatus>,
}

impl Status {
    /// Returns whether the node may give answers that a newer checkpoint would change (rule R5).
    pub fn is_current(&self) -> bool {
        !self.is_partitioned
            && !matches!(self.finality, FinalityState::Syncing | FinalityState::Conflict)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, Copy)]
#[serde(rename_all = "snake_case")]
pub enum SignerState {
    Starting,
    Recovering,
    SignOnly,
    Active,
    Failed,
    Standby,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StopSafety {
    /// Finality continues without this signer.
    Safe,
    /// Finality is paused, or the members that can vote are no quorum without this signer.
    Unsafe,
    /// The node is not current, or the answer depends on members without a recent heartbeat.
    #[default]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SignerStatus {
    pub public_key: PublicKey,
    pub state: SignerState,
    /// Why the signer is not active, is not ready, or has rejected a proposal.
    pub reason: Option<String>,
    /// Whether recent evidence shows that this node can vote now. Its heartbeats say the same.
    #[serde(default)]
    pub is_ready: bool,
    pub seats: Seats,
    /// The seats of this signer and of the members that it has a link to.
    pub reachable_seats: Seats,
    /// Whether the members that can vote now are a quorum without it, in this term and the next if it has seats there.
    #[serde(default)]
    pub can_stop: bool,
    /// `safe` if `can_stop` is true. Otherwise, whether that is known or evidence is missing.
    #[serde(default)]
    pub stop_safety: StopSafety,
    /// How many of the members that can vote now can fail, largest first, before the rest are no quorum.
    /// Null if they are none now, if finality is neither advancing nor waiting, or if this signer has no seat and so no links to them.
    pub tolerated_failure_count: Option<usize>,
    pub round: u32,
    pub last_signed_height: u64,
    /// The Unix time at which most of this key's stake stops counting, because its locks end.
    /// Null on the built-in chain, and for a key without an unspent stake output.
    pub stake_end_time_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RefusedPeer {
    /// The port is 0 if the peer dialed this node and its handshake failed.
    pub address: SocketAddr,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    /// This signer approves it, and no checkpoint has announced it.
    Approved,
    /// A checkpoint has announced it, and it applies from the next term.
    Certified,
    InForce,
    /// It cannot follow the current version and parameters, as after another change of its revision.
    Inapplicable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangeStatus {
    /// As `pawl change` prints it.
    pub hash: Hash,
    pub version: u16,
    pub revision: u32,
    pub state: ChangeState,
    pub reason: String,
    /// In the state `approved`, the seats of the keys whose active node is known to approve it.
    pub approving_seats: Option<Seats>,
}

/// An announced chain that does not pass through the checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RefusedFork {
    pub tip_hash: Hash,
    pub tip_height: u64,
    /// This node's pivot height and finalized height at the time.
    pub own_tip_height: u64,
    pub finalized_height: u64,
    /// That time, in Unix milliseconds.
    #[serde(default)]
    pub refused_at_ms: u64,
}
