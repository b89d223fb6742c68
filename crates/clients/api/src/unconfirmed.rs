//! All transfers that are not final, for display. A client lists the blocks and the mempool's hashes, and
//! reads the transfers of only those that are new to it. No call names an address.

use pawl_certificate::{Address, Amount, Hash};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::methods::{Method, define_methods};

define_methods! {
    /// Returns the unfinalized pivot blocks in ascending order, and when each is expected to be final.
    "pawl_getUnfinalizedBlocks" GetUnfinalizedBlocks {
        /// The least pivot height.
        pub height: Option<u64>,
    } -> UnfinalizedBlockPage;

    /// Returns the transfers that an unfinalized pivot block adds. They must not be credited.
    "pawl_getMinedTransfers" GetMinedTransfers {
        pub block_hash: Hash,
        /// The `next_index` of the previous page.
        pub index: Option<u32>,
    } -> UnconfirmedTransferPage | NotFound;

    /// Returns the hashes of the mempool. A change between two pages can repeat or omit one.
    "pawl_getPendingHashes" GetPendingHashes {
        /// The `next_index` of the previous page.
        pub index: Option<u32>,
    } -> PendingHashPage;

    /// Returns the transfers of those transactions that the mempool has. They must not be credited.
    "pawl_getPendingTransfers" GetPendingTransfers {
        pub transaction_hashes: Vec<Hash>,
    } -> UnconfirmedTransferPage;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnfinalizedBlockPage {
    pub blocks: Vec<UnfinalizedBlock>,
    /// The `height` of the next page, or null.
    pub next_height: Option<u64>,
    /// The expected time until a transaction that is now pending is final. Null while finality is paused.
    pub pending_wait_ms: Option<u64>,
    /// The expected time from a block to the one in which its coinbase matures.
    pub coinbase_wait_ms: u64,
    /// The newest checkpoint, as of which the blocks are not final.
    pub unfinalized_at_height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnfinalizedBlock {
    pub hash: Hash,
    pub height: u64,
    /// The expected time until it is final. Null while finality is paused.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PendingHashPage {
    pub transaction_hashes: Vec<Hash>,
    /// Null on the last page.
    pub next_index: Option<u32>,
    /// The newest checkpoint, for which this answer holds.
    pub unfinalized_at_height: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnconfirmedTransferPage {
    pub transfers: Vec<UnconfirmedTransfer>,
    /// Null on the last page. For pending transfers, the number of leading hashes that the page covers.
    pub next_index: Option<u32>,
    /// The newest checkpoint, for which this answer holds.
    pub unfinalized_at_height: u64,
}

/// A transfer that must not be credited. Its fields differ from a deposit's on purpose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnconfirmedTransfer {
    pub transaction_hash: Hash,
    /// 0 on a chain whose transactions have one recipient.
    pub output_index: u32,
    pub unconfirmed_recipient: Address,
    pub unconfirmed_amount: Amount,
    /// The sender's, on the built-in chain.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub unconfirmed_memo: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_coinbase: bool,
}
