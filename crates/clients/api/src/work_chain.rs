//! Blocks and stake of a Bitcoin-family chain, as the RPC returns them. A hash has the digits that
//! the chain's own node shows.

use pawl_certificate::{Address, Amount, BitcoinHeader, Hash, PublicKey, RawHeader, Seats};
use pawl_status::{BorderState, OutboxEntry, RefusedFork};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    BlockSelector,
    methods::{Method, define_methods},
};

define_methods! {
    /// Returns the work chain, the state of its nodes, and what new stake needs.
    "pawl_getWorkChain" GetWorkChain {} -> WorkChainInfo;

    /// Returns a block's header and whether it is final.
    "pawl_getBlock" GetLinearBlock {
        pub block: BlockSelector,
        /// Returns an unfinalized block by hash or height even if the node may be behind.
        pub allow_stale: Option<bool>,
    } -> LinearBlockInfo | NotFound;

    /// Returns the headers of consecutive final blocks, in ascending order.
    "pawl_getHeaders" GetLinearHeaders {
        /// The first height, above the anchor's.
        pub height: u64,
        pub limit: Option<usize>,
    } -> Vec<BitcoinHeader> | NotFinal;

    /// Returns the pivot blocks of consecutive heights, and the refused forks.
    "pawl_getDag" GetLinearChain {
        /// The first height. By default the range ends at the tip.
        pub height: Option<u64>,
        /// The number of heights; 100 by default.
        pub limit: Option<usize>,
        /// Returns the node's own view even if it may be behind.
        pub allow_stale: Option<bool>,
    } -> LinearChainView;

    /// Returns a transaction's outputs with their addresses, for display. It is no proof of finality.
    "pawl_getTransactionContent" GetLinearTransactionContent {
        pub transaction_hash: Hash,
    } -> LinearTransactionContent | NotFound | UnknownOutcome;

    /// Returns the final stake outputs of a signing key, or null.
    "pawl_getLockedStake" GetLockedStake { pub public_key: PublicKey } -> Option<LockedStake>;

    /// Stores a signed transaction, and submits it until it is final or has failed. Repeating the call is safe.
    "pawl_sendTransaction" SendRawTransaction {
        /// The chain's own serialization, in hexadecimal.
        pub transaction: String,
    } -> crate::SentTransaction | InapplicableTransaction | MempoolFull | DeclinedTransaction | UnknownOutcome;

    /// Returns the transactions that this node submits until they are final or have failed, by ascending hash.
    "pawl_getOutbox" GetOutbox {
        /// The last hash of the previous page.
        pub after: Option<Hash>,
        pub limit: Option<usize>,
    } -> Vec<OutboxEntry>;

    /// Removes a transaction and its descendants from the outbox. They can still be mined. Needs
    /// `work_chain.allow_forget_transaction`.
    "pawl_forgetTransaction" ForgetTransaction { pub transaction_hash: Hash } -> ();
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WorkChainInfo {
    /// Such as `litecoin` or `bitcoin-regtest`.
    pub network: String,
    /// Identifies the profile of a network that is not built in.
    #[serde(default)]
    pub profile_hash: Option<Hash>,
    /// The symbol of 10^8 of the smallest unit, such as `LTC`.
    #[serde(default)]
    pub unit: String,
    #[serde(default)]
    pub has_mweb: bool,
    pub anchor_hash: Hash,
    pub anchor_height: u64,
    /// The height of each node's tip. Null unless that node is configured and connected.
    pub enforcing_height: Option<u64>,
    pub border_height: Option<u64>,
    pub final_only_height: Option<u64>,
    /// Whether the final-only node is connected and its tip is final, so that one confirmation there means final.
    pub is_final_only_ready: bool,
    /// This and the next four fields are those of `work_chain` in `pawl_getStatus`.
    #[serde(default)]
    pub border_state: BorderState,
    pub fork_height: Option<u64>,
    pub certified_branch_work: Option<String>,
    pub border_branch_work: Option<String>,
    #[serde(default)]
    pub is_certified_block_rejected: bool,
    /// Whether the node has a certificate. Until then nothing is final, and it follows the heaviest chain.
    #[serde(default)]
    pub is_activated: bool,
    /// Until then, the share of the last 2,016 blocks that signal, rounded down.
    pub signal_percent: Option<u8>,
    /// The least amount of a stake output.
    pub minimum_stake: Amount,
    /// The least total with which a new key is drawn.
    pub minimum_first_stake: Amount,
    /// After large withdrawals, no new lock is drawn until this much more is locked, or up to
    /// `lock_margin_ms` have passed for each halving of the stake. Zero otherwise.
    #[serde(default)]
    pub stake_shortfall: Amount,
    /// An output counts as stake only while its lock lasts at least this much longer.
    pub lock_margin_ms: u64,
    /// A new lock that is shorter than this ends before a draw reads it.
    pub min_lock_duration_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LinearBlockInfo {
    pub hash: Hash,
    pub parent_hash: Hash,
    pub height: u64,
    /// Unix time as claimed by the miner.
    pub timestamp_ms: u64,
    pub raw_header: RawHeader,
    pub is_final: bool,
    pub is_pivot: bool,
    /// The checkpoint that made it final; 0 for the anchor and its ancestors.
    pub checkpoint_height: Option<u64>,
    /// Unless final: the newest checkpoint, as of which it is not.
    pub unfinalized_at_height: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LinearChainView {
    /// In ascending order, without the anchor's ancestors.
    pub blocks: Vec<LinearBlockInfo>,
    /// The most recently refused forks, oldest first.
    pub refused_forks: Vec<RefusedFork>,
    /// The newest checkpoint, for which this answer holds.
    pub checkpoint_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LinearTransactionContent {
    /// The first 1,000 of those that get a receipt.
    pub outputs: Vec<PaymentOutput>,
    pub is_coinbase: bool,
    /// Null while it is pending. It can be null for a final one without a receipt.
    pub block_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PaymentOutput {
    pub output_index: u32,
    /// As in its receipt: the SHA-256 hash of its script.
    pub recipient: Address,
    /// In Base58Check or Bech32. Null if the script has no such form.
    pub address: Option<String>,
    pub unconfirmed_amount: Amount,
    /// Whether its script is a stake lock. It gets a receipt all the same.
    #[serde(default)]
    pub is_stake: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LockedStake {
    pub public_key: PublicKey,
    /// The total that counts as stake.
    pub amount: Amount,
    /// Seats in the current committee.
    pub seats: Seats,
    pub is_suspended: bool,
    /// Whether the key has signed twice, and so is never drawn again.
    pub is_excluded: bool,
    /// What `amount` must reach before a draw reads it. Null once a stake table lists the key.
    pub minimum_first_amount: Option<Amount>,
    /// The unspent ones.
    pub outputs: Vec<LockedOutput>,
    /// The newest checkpoint, for which this answer holds.
    pub checkpoint_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LockedOutput {
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub amount: Amount,
    /// The part of `amount` that counts as stake. Zero once the lock ends too soon and enough else is locked.
    pub staked_amount: Amount,
    /// The compressed key that can spend it, in hexadecimal.
    pub owner_key: String,
    /// Unix time in seconds, after which the output can be spent.
    pub lock_time: u32,
}
