//! What an observer of a run records.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// The first 8 bytes of a hash, key or address. In JSON, 16 hexadecimal digits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

impl Id {
    /// # Panics
    /// If `bytes` has fewer than 8 bytes.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(u64::from_be_bytes(*bytes.first_chunk().expect("an id needs at least 8 bytes")))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        u64::from_str_radix(&text, 16).map(Self).map_err(de::Error::custom)
    }
}

/// A node's index in its run.
pub type NodeIndex = u32;

/// What the checkers are told about a run. The first line of a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHeader {
    pub genesis_block: Id,
    pub confirmation_delay_ms: u64,
    pub seat_count: u32,
    pub term_length: u64,
    /// The keys that have stake in genesis.
    pub genesis_keys: Vec<Id>,
    /// Nodes whose reports bind no promise. Their blocks and signatures are still recorded.
    pub malicious_nodes: Vec<NodeIndex>,
    pub malicious_keys: Vec<Id>,
    /// Upper bound on the error of a difference between two timestamps.
    pub clock_error_ms: u64,
}

/// One line of a history. Each node's and each consumer's records are in order; records of
/// different sources may be interleaved in any way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds since an origin that the whole run shares.
    pub time_us: u64,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A client sent a transfer. The time is that of the attempt; a retry is another event.
    Submitted(Submission),
    /// An exchange credited a deposit. Every consumer must credit each valid deposit exactly once.
    Credited {
        consumer: u32,
        transaction: Id,
        recipient: Id,
        amount: u64,
        checkpoint_height: u64,
    },
    /// Recorded for malicious miners too.
    BlockMined {
        node: NodeIndex,
        block: Id,
        parent: Id,
        height: u64,
    },
    /// No honest node held this withheld block before now, so its confirmation delay starts here.
    BlockReleased {
        block: Id,
    },
    /// A node reports this checkpoint final. Heights may be skipped, but never repeated.
    Finalized {
        node: NodeIndex,
        height: u64,
        checkpoint: Id,
    },
    /// A node's answer to a status query, with its pivot tip. It must be in order with the node's
    /// `Finalized` events, and is the only proof that a restarted node kept its finality.
    Status {
        node: NodeIndex,
        checkpoint_height: u64,
        checkpoint: Id,
        tip: Id,
    },
    /// The content of a certificate that an honest node accepted or that an outsider verified.
    /// At least one per checkpoint; repeats are harmless.
    Certificate(CertificateFacts),
    /// The content of a committee record. At least one per committee; repeats are harmless.
    Committee(CommitteeFacts),
    /// A node uses `committee` for `term`.
    CommitteeAdopted {
        node: NodeIndex,
        term: u64,
        committee: Id,
    },
    /// The `lock_stake` transaction of `key` became final in this checkpoint.
    StakeLocked {
        key: Id,
        checkpoint_height: u64,
    },
    /// A signature was released. `round` is `None` for Sign.
    Signed {
        key: Id,
        kind: VoteKind,
        height: u64,
        round: Option<u32>,
        checkpoint: Id,
    },
    /// A node entered the `conflict` state.
    Conflict {
        node: NodeIndex,
    },
    /// A process started that records its events after it has stored their effects. So each start
    /// after a node's first may explain one unrecorded block, and one unrecorded Sign of `key`.
    ProcessStarted {
        node: NodeIndex,
        key: Option<Id>,
    },
    /// A node's data directory was replaced by an old or empty one, so its finality may regress.
    DiskReplaced {
        node: NodeIndex,
    },
    /// A guard was replaced by an older copy. From now on `key` counts as malicious.
    GuardRolledBack {
        key: Id,
    },
    /// From now on no quorum can communicate, and blocks must be at most `max_block_gap_ms` apart.
    QuorumLost {
        max_block_gap_ms: u64,
    },
    QuorumRestored,
    /// Any injected fault, for the reader. No checker uses it.
    Fault {
        description: String,
        nodes: Vec<NodeIndex>,
    },
    /// The run ended. Each of `live_nodes` that is honest must have finalized every valid deposit,
    /// and each consumer in `0..consumer_count` must have credited it.
    Ended {
        live_nodes: Vec<NodeIndex>,
        consumer_count: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub node: NodeIndex,
    pub transaction: Id,
    pub sender: Id,
    pub nonce: u64,
    pub recipient: Id,
    pub amount: u64,
    /// Whether the consumers watch `recipient`.
    pub is_deposit: bool,
    pub is_accepted: bool,
    /// Whether the sender also signs another transaction with this nonce, so that this one need
    /// not become final.
    pub is_double_spent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateFacts {
    pub height: u64,
    pub checkpoint: Id,
    pub parent: Id,
    pub pivot: Id,
    pub committee: Id,
    pub next_committee: Id,
    pub required_block: Option<Id>,
    /// Indexes into the committee's `members`.
    pub signers: Vec<u16>,
    /// Whether the observer, holding only the committee record, verified the aggregate signature.
    pub is_signature_valid: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeFacts {
    pub committee: Id,
    pub term: u64,
    /// Each member's key and seats.
    pub members: Vec<(Id, u32)>,
    /// The delay that the record states. `None` in protocol version 1, which has that of the header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmation_delay_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteKind {
    Propose,
    Prepare,
    Commit,
    Sign,
}
