//! What can happen to a simulated network. Nodes are indexes into `Config::nodes`.

use std::time::Duration;

use crate::{Conditions, Hardware, Partition};

/// An action that does not apply, such as killing a stopped node, has no effect and is not counted.
#[derive(Clone, Debug)]
pub enum Action {
    /// Ends the process and closes its connections. Unsynced writes survive.
    Kill {
        node: usize,
    },
    /// Ends the process silently, and loses a random suffix of the unsynced writes.
    CutPower {
        node: usize,
    },
    /// Starts a stopped node. If `max_faulty_seats` is set, a guard stays intact if its loss would
    /// exceed that bound, and a disk if it may hold the only copy of a block that was voted for.
    Start {
        node: usize,
        disk: Medium,
        guard: Medium,
    },
    /// Copies the node's disk and guard, for a later start from `Medium::Backup`.
    TakeBackup {
        node: usize,
    },
    /// Arms a fault that ends the process, which starts again after the fault's downtime.
    ArmDiskFault {
        node: usize,
        fault: DiskFault,
    },
    /// Freezes the process. Its inputs queue up and its clock runs on.
    Pause {
        node: usize,
        duration: Duration,
    },
    /// Freezes the remote guard of the node's key. Its calls queue up.
    PauseGuard {
        node: usize,
        duration: Duration,
    },
    /// Restarts the remote guard of the node's key. `max_faulty_seats` limits `guard` as in `Start`.
    RestartGuard {
        node: usize,
        guard: Medium,
    },
    /// Drops, or again delivers, all frames between the node and its remote guard.
    SetGuardLinkCut {
        node: usize,
        is_cut: bool,
    },
    /// Delays the replies of the remote guard to the node.
    SetGuardLinkLag {
        node: usize,
        lag: Duration,
    },
    /// Sets the speed of the node's CPU and disk.
    SetHardware {
        node: usize,
        hardware: Hardware,
    },
    /// Sets the wall clock, as the Unix time at monotonic time zero.
    SetWallClock {
        node: usize,
        origin: Duration,
    },
    /// Replaces the partition; `None` ends it.
    SetPartition(Option<Partition>),
    /// Replaces the conditions of all links.
    SetConditions(Conditions),
    /// Delays everything that the node sends or receives.
    SetNodeLag {
        node: usize,
        lag: Duration,
    },
    /// Closes each connection with this probability.
    ResetConnections {
        probability: f64,
    },
    /// Sets the blocks per second of a node that is not a malicious miner.
    SetBlockRate {
        node: usize,
        block_rate: f64,
    },
    SetDepositRate {
        deposits_per_second: f64,
    },
    /// Locks `stake` minimum stakes for the node's key. If `private_miner` names a malicious
    /// miner, the transaction goes only into that miner's fork.
    LockStake {
        node: usize,
        stake: u64,
        private_miner: Option<usize>,
    },
    UnlockStake {
        node: usize,
    },
    /// Ends all network, process and disk faults and starts every node. Adversaries continue.
    Heal,
}

/// The state of a disk or guard at a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Intact,
    /// As at the last `Action::TakeBackup`, or as at the start of the run.
    Backup,
    Empty,
}

#[derive(Clone, Copy, Debug)]
pub struct DiskFault {
    pub kind: DiskFaultKind,
    pub trigger: Trigger,
    /// How many occurrences of `trigger` pass before the one at which the fault triggers.
    pub skip_count: u32,
    pub downtime: Duration,
    /// Whether all nodes but the malicious miners lose power, and every unsynced write, at once.
    pub is_widespread: bool,
    /// The guard with which the node starts again.
    pub guard: Medium,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFaultKind {
    /// A power loss, before or after the operation takes effect.
    PowerLoss,
    /// This and all later operations of its kind return an error, as on a full or failing disk.
    Error,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    Read,
    Write,
    Sync,
    GuardSave,
    /// Just after a signature has left the node. Always a power loss.
    Signature,
    /// The same, for the signature of a proposal.
    Proposal,
    /// Just after the node has reported a checkpoint final. Always a power loss.
    FinalityReport,
    /// Just after the node has accepted a client's transaction. Always a power loss.
    Acceptance,
}

impl Action {
    /// Returns the action that starts `node` with its disk and guard intact.
    pub fn start_intact(node: usize) -> Self {
        Self::Start { node, disk: Medium::Intact, guard: Medium::Intact }
    }
}
