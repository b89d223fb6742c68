//! Accounts, stake and transactions as the RPC returns them.

use pawl_certificate::{Address, Amount, Hash, PublicKey, Seats};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, Copy)]
#[serde(rename_all = "snake_case")]
pub enum StateSelector {
    Latest,
    Finalized,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccountInfo {
    pub balance: Amount,
    pub nonce: u64,
    /// The nonce for a new transaction, counting this node's pending ones.
    pub next_nonce: u64,
    /// The total of `stakes`, without forfeited ones.
    pub stake: Amount,
    pub stakes: Vec<StakeInfo>,
    /// The newest checkpoint, for which this answer holds.
    #[serde(default)]
    pub checkpoint_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BalancePage {
    /// In the order of `addresses`.
    pub balances: Vec<Amount>,
    /// The checkpoint after which the accounts had these balances.
    pub checkpoint_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StakeInfo {
    pub public_key: PublicKey,
    pub owner: Address,
    pub amount: Amount,
    /// Seats in the current committee.
    pub seats: Seats,
    pub is_suspended: bool,
    pub is_forfeited: bool,
    /// After `unlock_stake`: the first term at whose start it can be free, if it wins no further seat.
    pub release_term: Option<u64>,
    /// In version 2, the certified Unix time that the releasing handoff must also have reached.
    #[serde(default)]
    pub release_time_ms: Option<u64>,
    /// Present if the key is not yet in the draws: the `amount` that it needs to enter them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minimum_first_amount: Option<Amount>,
    /// The newest checkpoint, for which this answer holds. Absent within an account, which names it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_height: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, Copy)]
#[serde(rename_all = "snake_case")]
pub enum TransactionStatus {
    Pending,
    Mined,
    Final,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TransactionInfo {
    pub transaction_hash: Hash,
    pub status: TransactionStatus,
    /// While `mined`.
    pub block_hash: Option<Hash>,
    /// Once `final`.
    pub checkpoint_height: Option<u64>,
    /// While `pending` or `mined`: the newest checkpoint, as of which it is not final.
    pub unfinalized_at_height: Option<u64>,
    /// If it was final before a recovery: the halted chain, to which `checkpoint_height` refers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halted_chain_id: Option<Hash>,
    /// Once `failed` beside a Bitcoin-family chain: the final transaction that conflicts with it or with
    /// an ancestor. That one may have made the same payment. A `pending` transaction has it while
    /// another one can still have its MWEB part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conflicting_transaction_hash: Option<Hash>,
}

/// What a transaction says, whether or not it takes effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TransactionContent {
    pub sender: Address,
    pub nonce: u64,
    /// Null unless it is a transfer, as are `unconfirmed_amount` and `memo`.
    pub recipient: Option<Address>,
    pub unconfirmed_amount: Option<Amount>,
    pub memo: Option<String>,
    /// Null while it is pending. If several final blocks have it, the first.
    pub block_hash: Option<Hash>,
}

/// A transfer that is not final and must not be credited. Its fields differ from a deposit's on purpose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnfinalizedTransfer {
    pub transaction_hash: Hash,
    pub status: TransactionStatus,
    pub recipient: Address,
    pub unconfirmed_amount: Amount,
    pub memo: String,
    /// The newest checkpoint, as of which it is not final.
    #[serde(default)]
    pub unfinalized_at_height: u64,
}

/// A transaction that the node has stored durably and will relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SentTransaction {
    pub transaction_hash: Hash,
}

/// The outcome of one entry of `pawl_sendTransactions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SendOutcome {
    pub transaction_hash: Hash,
    /// Null if the transaction was accepted.
    pub error: Option<crate::RpcError>,
}
