//! An unmodified node of the Bitcoin Core family as a backend of the gadget. The rules are in
//! `docs/protocol/bitcoin.md`. This crate has no sockets, disk or clock: a driver executes its
//! [`NodeCommand`]s and reports [`NodeEvent`]s.

mod activation;
mod backend;
mod block;
mod candidates;
mod certified;
mod certified_bodies;
mod driver_interface;
mod genesis;
mod inclusion;
mod ledger;
mod links;
mod mirror;
mod mweb;
mod nodes;
mod stake_proofs;
mod stake_script;
mod transactions;
mod work_chain;

pub use activation::{ActivationSignal, SIGNAL_WINDOW};
pub use backend::{BitcoinBackend, BitcoinConfig};
pub use block::{BlockTransaction, RawBlock, RawHeader, RawTransaction};
pub use driver_interface::{
    Branch, Lane, NodeCommand, NodeEvent, NodeReport, NodeRequest, NodeResponse, NodeRole, Refusal,
    SubmitResult, Template,
};
pub use genesis::{BitcoinGenesis, BitcoinRecovery, GenesisStake};
pub use ledger::{StakeOutput, create_receipts};
pub use links::{BitcoinMessage, CompactBlock, Request, Response};
pub use mirror::{BlockInfo, FinalBlockReader, read_body};
pub use nodes::{ISOLATION_DELAY, MinedBlockResult, SubmissionId, TemplateGrant, TemplateRefusal};
pub use pawl_bitcoin_types::{
    AddressError, COINBASE_MATURITY, ExtendedKeyPrefix, Network, Profile, WorkHash, convert_hash,
    map_script, to_node_hash,
};
pub use stake_proofs::StakeProof;
pub use stake_script::{
    ANY_OWNER, OwnerKey, StakeLock, StakeOwner, StakeTransactionError, compute_fee,
    find_created_lock, parse_lock,
};
pub use transactions::{MempoolView, SubmissionResult, TransactionState};

type Context = pawl_gadget::Context<BitcoinMessage>;

/// Where a block or a transaction came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Node(NodeRole),
    Peer(pawl_peers::ConnectionId),
    /// A peer's compact block. The peer may not have validated it, so a rejection is not held against it.
    CompactBlock(pawl_peers::ConnectionId),
}

impl Source {
    /// Counts `cost` against a peer's share of this node's time (rule S9).
    fn charge_quota(
        self,
        context: &mut Context,
        quota: pawl_peers::Quota,
        cost: std::time::Duration,
    ) {
        if let Self::Peer(connection) = self {
            context.peers.charge_quota(context.now, connection, quota, cost);
        }
    }
}
