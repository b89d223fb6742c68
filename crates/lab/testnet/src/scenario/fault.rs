//! The faults and attacks of a scenario.

use std::time::Duration;

use pawl_adversary::{Behavior, Strategy};
use serde::{Deserialize, Serialize};

use super::{NodeDisk, ProcessSelection, StockFork};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    #[serde(with = "humantime_serde")]
    pub start: Duration,
    /// Without it, the fault lasts to the end of the run.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    pub repeat: Option<Repeat>,
    #[serde(default)]
    pub target: Target,
    pub action: Action,
    /// Declares that no quorum can communicate meanwhile, so that any new finality is a violation.
    #[serde(default)]
    pub breaks_quorum: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Repeat {
    /// The number of occurrences, the first included.
    pub count: u32,
    /// From one start to the next.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
}

/// A set of nodes. An empty list does not restrict it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Target {
    pub groups: Vec<String>,
    pub sites: Vec<String>,
    /// Selects, at random, nodes that hold exactly this many seats of the genesis committee.
    pub seats: Option<u32>,
    /// Selects this many nodes at random.
    pub node_count: Option<usize>,
    pub process: ProcessSelection,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// SIGKILL, and a restart at the end.
    Kill(Restart),
    /// Runs as `Kill`: a process cannot make the machine drop unsynced writes.
    PowerLoss(Restart),
    /// SIGSTOP, and SIGCONT at the end.
    Pause {},
    /// Drops all frames between the target and `from`, by default all other nodes.
    Partition {
        #[serde(default)]
        from: Target,
        /// Drops only what the target sends.
        #[serde(default)]
        one_way: bool,
    },
    Lag(Lag),
    /// Shifts the target's wall clock.
    ClockSkew {
        offset_ms: i64,
    },
    /// Multiplies the target's hash rate.
    ScaleHashRate {
        factor: f64,
    },
    LockStake(StakeChange),
    UnlockStake(StakeChange),
    /// The target is one pool, whose whole hash rate follows `strategy`.
    Mine {
        strategy: Strategy,
        /// Deposits that the pool sends in public and spends again in its private fork.
        #[serde(default)]
        double_spend_count: u32,
        /// A further share of `chain.blocks_per_s`, which exists only during this attack.
        #[serde(default)]
        rented_hash_share: f64,
    },
    StockFork(StockFork),
    /// The target's miners extend only their own blocks, which are empty, as far as certificates allow.
    EmptyBlocks {
        /// How often its pawl nodes also relay an invalid block on a lighter branch.
        #[serde(default, with = "humantime_serde")]
        invalid_block_interval: Option<Duration>,
    },
    /// The target's signers deviate from the protocol.
    Misbehave {
        behaviors: Vec<Behavior>,
        /// These signers get the forged side of each equivocation, and the others the original.
        #[serde(default)]
        toward: Option<Target>,
    },
    /// The exchange stops reading.
    PauseConsumer {},
    /// The exchange restarts from the cursor that it had `rewind` ago.
    RestartConsumer {
        #[serde(with = "humantime_serde")]
        rewind: Duration,
    },
}

/// What a killed node restarts from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Restart {
    pub disk: DirectoryState,
    pub guard: DirectoryState,
    pub node_disk: NodeDisk,
    /// When the copy for `DirectoryState::Old` is taken.
    #[serde(with = "humantime_serde")]
    pub snapshot_at: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryState {
    #[default]
    Same,
    Old,
    Empty,
}

/// Delays what the target receives by `delay`, a part of `spread` that is drawn once per node, and
/// a part of `jitter` that is drawn per message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Lag {
    /// Delays only what these nodes outside the target send.
    pub from: Option<Target>,
    pub traffic: TrafficClass,
    /// Spares the announcements of the blocks that a balancing miner has mined for this group, 0 or 1.
    pub favored_group: Option<usize>,
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
    #[serde(with = "humantime_serde")]
    pub spread: Duration,
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrafficClass {
    #[default]
    All,
    /// Announcements, status messages, headers and bodies.
    Blocks,
    /// Announcements and status messages, so that a block whose hash is known can still be fetched.
    Announcements,
    /// Messages between signers, and certificates.
    Votes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StakeChange {
    /// The amount to lock; by default that of a genesis signer.
    pub amount: Option<u64>,
    pub branch: Branch,
}

/// Where a stake transaction exists. A string is the name of a `Mine` fault.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Branch {
    /// It is sent to the network.
    #[default]
    Public,
    /// It is sent to the network, and that pool's private fork spends its nonce on something else.
    #[serde(rename = "rival_of")]
    ConflictingWith(String),
    /// It exists only in that pool's private fork.
    Fork(String),
}

impl Branch {
    pub fn get_fork_name(&self) -> Option<&str> {
        match self {
            Self::Public => None,
            Self::ConflictingWith(name) | Self::Fork(name) => Some(name),
        }
    }
}

impl Restart {
    pub fn needs_snapshot(&self) -> bool {
        [self.disk, self.guard].contains(&DirectoryState::Old) || self.node_disk == NodeDisk::Old
    }
}

impl Action {
    pub fn get_restart(&self) -> Option<Restart> {
        match self {
            Self::Kill(restart) | Self::PowerLoss(restart) => Some(*restart),
            _ => None,
        }
    }

    pub fn get_stake_change(&self) -> Option<&StakeChange> {
        match self {
            Self::LockStake(change) | Self::UnlockStake(change) => Some(change),
            _ => None,
        }
    }

    /// Returns the name and the value of the field that selects further nodes, outside the target.
    pub fn get_other_side(&self) -> Option<(&'static str, &Target)> {
        match self {
            Self::Partition { from, .. } | Self::Lag(Lag { from: Some(from), .. }) => {
                Some(("from", from))
            }
            Self::Misbehave { toward: Some(toward), .. } => Some(("toward", toward)),
            _ => None,
        }
    }

    pub fn stops_processes(&self) -> bool {
        matches!(self, Self::Kill(_) | Self::PowerLoss(_) | Self::Pause {})
    }

    pub fn is_adversary(&self) -> bool {
        matches!(self, Self::Mine { .. } | Self::Misbehave { .. } | Self::EmptyBlocks { .. })
    }

    pub fn is_on_consumer(&self) -> bool {
        matches!(self, Self::PauseConsumer {} | Self::RestartConsumer { .. })
    }

    pub fn has_target(&self) -> bool {
        !self.is_on_consumer() && !matches!(self, Self::StockFork(_))
    }

    /// Returns whether it happens at one time, and so has no duration.
    pub fn is_instantaneous(&self) -> bool {
        self.get_stake_change().is_some() || matches!(self, Self::RestartConsumer { .. })
    }
}
