//! What an adversary did.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use serde::{Deserialize, Serialize};

use crate::Behavior;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Relative to [`crate::Setup::origin`].
    #[serde(with = "humantime_serde")]
    pub time: Duration,
    pub activity: Activity,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// The wrapped engine emits no `BlockMined` event for this block.
    BlockMined {
        block: BlockId,
        parent_hash: Hash,
        references: Vec<Hash>,
    },
    /// A block that was just mined spends the nonce of a public transfer again.
    DoubleSpent(DoubleSpend),
    Released(Release),
    /// The tip of an earlier release was announced again.
    Replayed {
        tip: BlockId,
        peer_count: usize,
    },
    /// A peer fetched the bodies of blocks that fork below this node's checkpoint.
    DeadBodiesServed {
        block_count: usize,
    },
    /// A signer deviated from the protocol.
    Misbehaved {
        behavior: Behavior,
        height: u64,
        round: u32,
    },
    /// A Sign signature was made with the raw key, so the wrapped engine emits no event for it.
    CheckpointSigned {
        height: u64,
        checkpoint_hash: Hash,
    },
}

/// Two transactions with one sender and nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubleSpend {
    pub public_hash: Hash,
    /// The transfer to the sender itself, which exists only on the fork.
    pub private_hash: Hash,
}

/// One publication of blocks, as the adversary's own node saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The newest public pivot block that the released blocks descend from.
    pub fork_point: BlockId,
    /// The last released block.
    pub tip: BlockId,
    pub block_count: u64,
    /// Blocks in the adversary's subtree above `fork_point`, after the release.
    pub fork_weight: u64,
    /// Blocks in the public pivot's subtree above `fork_point`, before the release. If the fork is
    /// not live, all blocks in the pivot's epochs above `fork_point`.
    #[serde(rename = "rival_weight")]
    pub public_weight: u64,
    /// Public pivot blocks above `fork_point`, which fork choice by weight alone could displace.
    #[serde(rename = "rival_depth")]
    pub public_depth: u64,
    /// Blocks that did leave the pivot chain.
    pub displaced_depth: u64,
    /// Pivot height of the newest checkpoint.
    pub finalized_height: u64,
    /// Whether the fork descends from the newest checkpoint.
    pub is_live: bool,
    pub peer_count: usize,
}
