//! What an engine tells its host for logs, metrics and subscriptions.

use std::sync::Arc;

use pawl_agreement::VoteKind;
use pawl_certificate::{Certificate, Committee, Hash, Header, PublicKey};
use pawl_status::RefusedFork;

#[derive(Clone, Debug)]
pub enum Event {
    BlockMined {
        hash: Hash,
        header: Header,
        transaction_count: usize,
    },
    /// A peer's block was stored.
    BlockReceived {
        hash: Hash,
        transaction_count: usize,
    },
    /// Bodies were requested from a peer.
    BodiesRequested {
        hashes: Vec<Hash>,
    },
    /// `depth` blocks left the pivot chain.
    Reorg {
        depth: u64,
    },
    ForkRefused(RefusedFork),
    /// The checkpoint is verified, reproduced and durable, and queries now report it final.
    /// Up to 4 s late on a node that has no signing key and that nobody queries.
    /// One event per height, in order; a crash can omit those of the last durable heights.
    Finalized {
        certificate: Arc<Certificate>,
        committee: Arc<Committee>,
    },
    /// The node continues from the durable state after this checkpoint, and reports no earlier one.
    SnapshotInstalled {
        height: u64,
    },
    /// A signature left the guard. `round` is `None` for Sign.
    Signed {
        kind: VoteKind,
        height: u64,
        round: Option<u32>,
        checkpoint_hash: Hash,
    },
    /// The voter ignores `member` (rule A9).
    MemberIgnored {
        member: PublicKey,
        reason: String,
    },
    /// A valid certificate contradicts this node's chain, but is too old to stop it (rule C11).
    ConflictIgnored {
        height: u64,
        checkpoint_hash: Hash,
    },
    /// The node has stopped reporting new finality.
    Conflict {
        reason: String,
    },
}
