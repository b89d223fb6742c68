//! What a run records beyond the promise checkers' events: `measurements.jsonl`.

use pawl_adversary::Release;
use pawl_api::TransactionStatus;
use pawl_certificate::BlockId;
use pawl_history::{Id, NodeIndex};
use serde::{Deserialize, Serialize};

/// One line of `measurements.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasurementRecord {
    /// Unix time.
    pub time_us: u64,
    #[serde(flatten)]
    pub measurement: Measurement,
}

/// `fault` is always an index into `Plan::faults`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Measurement {
    Sample(Sample),
    View(View),
    /// Evidence of a fault, which the report sums by `counter`.
    Effect {
        fault: usize,
        counter: String,
        count: u64,
    },
    Released {
        fault: usize,
        node: NodeIndex,
        release: Release,
    },
    /// A pool announced a released fork again.
    Replayed {
        tip: Id,
    },
    /// A node's first refusal of this announced tip.
    ForkRefused {
        node: NodeIndex,
        tip: Id,
    },
    /// The tip or the newest verified certificate of a node with an old disk has changed.
    TipChanged {
        node: NodeIndex,
        tip: Id,
        certified_pivot_height: u64,
        /// How long the node took for the input that caused it.
        processing_us: u64,
    },
    /// A node beside a work chain has reported a checkpoint with this pivot block.
    PivotFinalized {
        node: NodeIndex,
        pivot: BlockId,
    },
    /// This many changes of the tip in one work-chain node's log were compared with those reports.
    TipsChecked {
        change_count: u64,
    },
    /// A new status of the stake transaction of `node`, as the exchange's node reports it.
    StakeStatus {
        fault: usize,
        node: NodeIndex,
        status: TransactionStatus,
    },
    /// A node of the exchange has served a valid deposit proof, and the page that starts at it.
    ProofVerified {
        latency_us: u64,
        page_latency_us: u64,
    },
    /// The size of a node's data directory at the end.
    DiskUsage {
        node: NodeIndex,
        byte_count: u64,
    },
    /// A host has carried out this step, so that it does not repeat it when it resumes.
    StepDone {
        step_index: usize,
    },
    HostStarted {
        host_index: usize,
        is_resumed: bool,
    },
    HostEnded {
        host_index: usize,
    },
    HostLost(HostLoss),
    /// Each block that a node of the exchange had ordered at the end, with its parent and its height.
    KnownBlocks {
        blocks: Vec<(Id, Id, u64)>,
    },
    Digest(Digest),
    /// Stands for the events of background transfers in one short interval from this time.
    BackgroundTransfers {
        submitted_count: u32,
        final_count: u32,
    },
    /// The numbers of background transfers whose excess waits, in µs, were in each short interval.
    BackgroundWaits {
        counts: Vec<(u64, u32)>,
    },
    /// An overloaded node refused this many transfers before one accepted them.
    TransfersDeferred {
        deferred_count: u64,
    },
    /// Fails the run.
    Failure {
        message: String,
    },
    /// Is copied to the report.
    Note {
        message: String,
    },
}

/// Why nothing is required of a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostLoss {
    pub reason: String,
    /// Whether its records are true as far as they go. A wrong clock invalidates them.
    pub has_valid_records: bool,
}

/// A node's resource usage. Counters are totals since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub node: NodeIndex,
    /// Whether this is the first sample of a process.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_first: bool,
    pub cpu_us: u64,
    pub rss_kib: u64,
    pub peak_rss_kib: u64,
    /// Bytes of peer frames, without TLS and TCP overhead.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Bytes that the process has caused to be written to storage devices.
    pub written_bytes: Option<u64>,
    /// The deepest reorg since the previous sample.
    pub reorg_depth: u64,
    /// The newest checkpoint that the node reports final.
    #[serde(default)]
    pub checkpoint_height: u64,
}

/// What a signer sees at a time that all signers share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub node: NodeIndex,
    /// The scheduled time, from the start of the run.
    pub tick_ms: u64,
    pub tip: Id,
    pub tip_height: u64,
    /// Its newest eligible pivot block, or else its checkpoint's.
    pub eligible: Id,
    pub eligible_height: u64,
}

/// Stands for one event per height, from `first_height` to `last_height`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub source: DigestSource,
    pub first_height: u64,
    pub last_height: u64,
    /// The events' checkpoints, folded with `digest::extend_digest`.
    pub digest: Id,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DigestSource {
    /// `finalized` events of this node.
    Node(NodeIndex),
    /// Sign signatures of this key.
    Key(Id),
}

/// The names of [`Measurement::Effect`] counters.
pub mod counter {
    pub const KILLED_NODES: &str = "killed_nodes";
    pub const RESTARTED_NODES: &str = "restarted_nodes";
    pub const PAUSED_NODES: &str = "paused_nodes";
    pub const DROPPED_FRAMES: &str = "dropped_frames";
    pub const DELAYED_MESSAGES: &str = "delayed_messages";
    pub const ADJUSTED_NODES: &str = "adjusted_nodes";
    pub const SKEWED_BLOCKS: &str = "skewed_blocks";
    pub const SERVED_BODIES: &str = "served_bodies";
    pub const REPLAYS: &str = "replays";
    pub const BORDER_ADOPTIONS: &str = "border_adoptions";
    pub const TEMPLATE_CHECKS: &str = "template_checks";
    pub const WALLET_CHECKS: &str = "wallet_checks";
    pub const EMPTY_BLOCKS: &str = "empty_blocks";
    pub const INVALID_BLOCKS: &str = "invalid_blocks";
    pub const PROBED_INVALID_BLOCKS: &str = "probed_invalid_blocks";
    pub const CONSUMER_STOPS: &str = "consumer_stops";
    pub const REPLAYED_CHECKPOINTS: &str = "replayed_checkpoints";

    /// Returns the counter of a signer's behavior, which is its name in a scenario.
    pub fn format_behavior(behavior: pawl_adversary::Behavior) -> String {
        let name = serde_json::to_value(behavior).expect("a behavior is plain data");
        name.as_str().expect("a behavior serializes as its name").into()
    }
}
