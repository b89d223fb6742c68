//! What a node reports about the external nodes that validate its work chain.

use pawl_certificate::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct WorkChainStatus {
    /// One entry for each configured node.
    pub nodes: Vec<WorkNodeStatus>,
    pub border_state: BorderState,
    /// While `diverged`, the height of the newest block that both branches share.
    pub fork_height: Option<u64>,
    /// While `diverged`, each branch's expected number of hashes above `fork_height`, as a decimal string.
    /// Null until its node has reported it.
    pub certified_branch_work: Option<String>,
    pub border_branch_work: Option<String>,
    /// Whether the enforcing node has found a certified block invalid. It stays true, also after a restart,
    /// until that node has connected the block.
    pub is_certified_block_rejected: bool,
    pub rejected_block: Option<RejectedBlock>,
    /// Whether the node has a certificate. Until then nothing is final, and it follows the heaviest chain.
    pub is_activated: bool,
    /// Until then, the share of the last 2,016 blocks that signal, rounded down.
    pub signal_percent: Option<u8>,
    pub outbox_transaction_count: usize,
    /// The share of the capacity for acknowledged transactions that is used. From 100 on, new ones are refused.
    pub outbox_used_percent: u64,
}

/// A transaction that a node submits until it is final or has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OutboxEntry {
    pub transaction_hash: Hash,
    /// Whether it is from a client or the final-only node, or an ancestor of such a one. Any other expires.
    pub is_acknowledged: bool,
    /// Whether the enforcing node has refused its newest submission.
    pub is_refused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkNodeStatus {
    pub role: WorkNodeRole,
    pub state: WorkNodeState,
    /// Why the node is not healthy.
    pub reason: Option<String>,
    /// The height of its tip, while it is connected.
    pub height: Option<u64>,
    /// The time since the newest evidence of its state. Null if there is none since the start.
    pub evidence_age_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkNodeRole {
    Enforcing,
    Border,
    FinalOnly,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkNodeState {
    /// There is no evidence from the last 20 s.
    Unknown,
    /// It answers, and passes every check.
    Healthy,
    /// It is in use, but fails a check or refuses a block.
    Degraded,
    /// It does not answer, or has a setting that rules out its use.
    Disconnected,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum BorderState {
    /// There is no border node, or its chain has not been read in the last 20 s.
    #[default]
    Unknown,
    /// The border node's active chain does not conflict with the checkpoint.
    Agreed,
    /// It conflicted when it was last read, also if that was before a restart.
    Diverged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RejectedBlock {
    pub hash: Hash,
    pub height: u64,
    /// The node's result of `submitblock`.
    pub reason: String,
}
