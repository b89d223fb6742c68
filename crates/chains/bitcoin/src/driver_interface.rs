//! The contract between the backend and the driver that reaches the nodes.
//!
//! A [`Hash`] has the byte order in which a node displays it.

use std::ops::Range;

use pawl_certificate::{BlockId, Hash};

use crate::{RawBlock, RawHeader, RawTransaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeRole {
    /// Validates blocks and serves miners. Its only peer is the driver.
    Enforcing,
    /// Optional and untrusted. It has peers on the public network.
    Border,
    /// Optional. It receives only final blocks, and has no other peer.
    FinalOnly,
}

/// Each node has at most one outstanding request per lane. No lane may wait for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Reads and changes the node's chain.
    Chain,
    /// Reads final blocks and headers for peers and for the other nodes.
    History,
    /// Reads the mempool, and relays transactions.
    Transactions,
    /// Submits the transactions of clients and of the outbox.
    Outbox,
    /// Reads the blocks off the pivot chain.
    Branches,
    Flush,
    /// Takes the blocks of the gateway's miners to the border node.
    MinedBlocks,
    /// Reads what only the status shows.
    Status,
}

/// The driver answers with one [`NodeReport::Response`], or ends the session. It discards a command
/// whose `session` is not the current one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeCommand {
    pub role: NodeRole,
    pub session: u64,
    pub lane: Lane,
    pub request: NodeRequest,
}

/// A list is processed in order, and may be one JSON-RPC batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeRequest {
    /// `getbestblockhash` and that block's height. Answered by [`NodeResponse::Tip`].
    GetTip,
    /// `getblockhash` and `getblockheader` for each height. Answered by [`NodeResponse::Headers`].
    GetHeaders(Vec<u64>),
    /// `getblock` with verbosity 0. Answered by [`NodeResponse::Blocks`].
    GetBlocks(Vec<Hash>),
    /// `submitblock` for each, then the tip. Answered by [`NodeResponse::Submitted`].
    SubmitBlocks(Vec<RawBlock>),
    /// `submitblock`, the tip and `getblock` in one request. Answered by [`NodeResponse::Imported`].
    ImportBlock(RawBlock),
    /// `invalidateblock`, then the tip. An unknown block is no error. Answered by [`NodeResponse::Tip`].
    InvalidateBlock(Hash),
    /// `reconsiderblock`, then the tip. An unknown block is no error. Answered by [`NodeResponse::Tip`].
    ReconsiderBlock(Hash),
    /// The inactive entries of `getchaintips` within these bounds, also invalid ones. Finding a root takes
    /// one call per block. Answered by [`NodeResponse::Branches`].
    ListBranches { min_tip_height: u64, root_heights: Range<u64> },
    /// The `chainwork` of `getblockheader` for each. Answered by [`NodeResponse::ChainWork`].
    GetChainWork(Vec<Hash>),
    /// The inactive entries of `getchaintips` from `min_height` on that have a body. Answered by
    /// [`NodeResponse::Tips`].
    ListTips { min_height: u64 },
    /// `getblockheader`, for up to `count` ancestors of the block `hash`, its parent first. Answered by
    /// [`NodeResponse::Hashes`].
    GetAncestors { hash: Hash, count: usize },
    /// `getrawmempool`, which lists parents first. Answered by [`NodeResponse::Hashes`].
    ListMempool,
    /// `sendrawtransaction` for each, with the node's default fee limit, and then a read of the accepted
    /// ones with their ancestors. Answered by [`NodeResponse::Admitted`].
    AdmitTransactions(Vec<RawTransaction>),
    /// `getrawtransaction` for each. Answered by [`NodeResponse::Transactions`].
    GetTransactions(Vec<Hash>),
    /// Reads from the mempool those that were submitted on this node, or that one of its wallets has sent, with
    /// their ancestors. So it omits what has returned from disconnected blocks. Answered by
    /// [`NodeResponse::LocalTransactions`].
    GetLocalTransactions(Vec<Hash>),
    /// `sendrawtransaction` for each, without a fee limit. Answered by [`NodeResponse::Sent`].
    SendTransactions(Vec<RawTransaction>),
    /// `getblocktemplate`. Answered by [`NodeResponse::Template`].
    GetTemplate,
    /// Makes the node write its blocks and its index to disk, as `gettxoutsetinfo` does. It may take
    /// minutes. Answered by [`NodeResponse::Flushed`].
    Flush,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeResponse {
    Tip(BlockId),
    /// One entry per height: the header on the active chain, or `None` above the tip.
    Headers(Vec<Option<RawHeader>>),
    /// One entry per hash, or per hash of a prefix if all do not fit one response: `None` if the node lacks the
    /// block's data.
    Blocks(Vec<Option<RawBlock>>),
    Submitted {
        results: Vec<SubmitResult>,
        tip: BlockId,
    },
    Imported {
        result: SubmitResult,
        tip: BlockId,
        /// The node's copy, as in [`Self::Blocks`].
        block: Option<RawBlock>,
    },
    Branches(Vec<Branch>),
    /// One entry per hash: the work of that block and its ancestors, or `None` if the block is unknown.
    ChainWork(Vec<Option<u128>>),
    Tips(Vec<BlockId>),
    Hashes(Vec<Hash>),
    Admitted {
        /// One entry per transaction: the node's reason, if it has refused it.
        refusals: Vec<Option<String>>,
        /// The mempool's copies of the others and of their ancestors, parents first. One that has left the
        /// mempool meanwhile is omitted.
        transactions: Vec<RawTransaction>,
        /// Not older than the refusals.
        tip: BlockId,
    },
    /// One entry per hash: `None` if the transaction is not in the mempool.
    Transactions(Vec<Option<RawTransaction>>),
    /// Complete copies, parents first.
    LocalTransactions(Vec<RawTransaction>),
    /// One entry per transaction: its hash if it is now in the mempool. The node must also have returned the
    /// same bytes for that hash.
    Sent(Vec<Result<Hash, Refusal>>),
    /// `None` if the node gives no template at present.
    Template(Option<Template>),
    Flushed,
}

/// Why a mempool lacks a submitted transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Neither the mempool nor the active chain has one of its inputs, or that chain has spent it.
    MissingInput,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitResult {
    /// `submitblock` returned null, `duplicate` or `inconclusive`. The block may not be validated.
    Stored,
    /// Any other result, or the message of an RPC error.
    Rejected(String),
}

/// Blocks that the node holds off its active chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Branch {
    /// The ancestor of `tip`, or `tip` itself, whose parent is on the active chain.
    pub root: BlockId,
    pub tip: BlockId,
    /// The hashes of all its blocks, from `tip` down to `root`.
    pub hashes: Vec<Hash>,
}

impl Branch {
    /// Returns `None` if `height` is below `root` or above `tip`.
    pub fn get_hash(&self, height: u64) -> Option<Hash> {
        self.hashes.get(self.tip.height.checked_sub(height)? as usize).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Template {
    pub parent_hash: Hash,
    /// In the template's order, without a coinbase transaction.
    pub transactions: Vec<RawTransaction>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeEvent {
    pub role: NodeRole,
    pub report: NodeReport,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeReport {
    /// The node has passed the driver's checks, and its announcements are being received. `session`
    /// differs from all earlier ones of this role.
    Connected {
        session: u64,
    },
    /// A request failed or timed out, or the node closed the connection. No further report of the
    /// session follows. The node may have restarted, and lost blocks.
    Disconnected,
    /// The result of a health check, or of a failed session or attempt to start one. `fault` names what is wrong.
    Checked {
        fault: Option<String>,
    },
    /// `is_isolated` is false from when an enforcing or final-only node has another peer, until that
    /// peer is no longer expected to dial again. The first value follows the start of a session.
    IsolationChanged {
        is_isolated: bool,
    },
    /// The node's tip may have changed. The hash is that of the new tip, if the node has announced one.
    BlockAnnounced(Option<Hash>),
    /// The node announced these transactions, by their hashes without witnesses.
    TransactionsAnnounced(Vec<Hash>),
    Response {
        lane: Lane,
        response: NodeResponse,
    },
}
