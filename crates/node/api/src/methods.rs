//! Every method, as the type of its parameters. The server, the client and the OpenRPC document
//! all derive from these definitions.

use pawl_certificate::{
    Address, Certificate, CommitteeRecord, DepositProof, Hash, Header, HistoryProof, PublicKey,
    Receipt, StakeTable,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::*;

/// The named parameters of one method.
pub trait Method: JsonSchema + Serialize + DeserializeOwned + Send + 'static {
    const NAME: &'static str;
    /// The result; for a subscription, the content of each notification.
    type Output: JsonSchema + Serialize + DeserializeOwned + Clone + Send + 'static;
}

/// A method that sends notifications over WebSocket.
pub trait Subscription: Method {
    const UNSUBSCRIBE_NAME: &'static str;
}

/// The `method` of every notification.
pub const NOTIFICATION_NAME: &str = "pawl_subscription";

macro_rules! define_methods {
    ($($(#[$documentation:meta])* $name:literal $type:ident $fields:tt -> $output:ty;)*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $type $fields

        impl Method for $type {
            const NAME: &'static str = $name;
            type Output = $output;
        }
    )*};
}
pub(crate) use define_methods;

define_methods! {
    /// Returns the node's finality, chain and signer state.
    "pawl_getStatus" GetStatus {} -> Status;

    /// Returns a block's header and whether it is final.
    "pawl_getBlock" GetBlock {
        pub block: BlockSelector,
        /// Returns an unfinalized block by hash or height even if the node may be behind.
        pub allow_stale: Option<bool>,
    } -> BlockInfo;

    /// Returns the headers of consecutive final pivot blocks, in ascending order.
    "pawl_getHeaders" GetHeaders {
        /// The first pivot height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
    } -> Vec<Header>;

    /// Returns the epochs of consecutive pivot heights, and the refused forks.
    "pawl_getDag" GetDag {
        /// The first pivot height. By default the range ends at the tip.
        pub height: Option<u64>,
        /// The number of pivot heights; 100 by default.
        pub limit: Option<usize>,
        /// Returns the node's own view even if it may be behind.
        pub allow_stale: Option<bool>,
    } -> DagView;

    /// Returns the certificate of a final checkpoint.
    "pawl_getCertificate" GetCertificate {
        /// A checkpoint height, at least 1. The newest by default.
        pub height: Option<u64>,
    } -> Certificate;

    /// Returns the certificates of consecutive final checkpoints.
    "pawl_getCertificates" GetCertificates {
        /// The first checkpoint height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
    } -> Vec<Certificate>;

    /// Returns consecutive certificates of one term with their receipts.
    "pawl_getCheckpoints" GetCheckpoints {
        /// The first checkpoint height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
        pub include_committee: Option<bool>,
        /// How long to wait for `height` to become final; 0 by default.
        pub wait_ms: Option<u64>,
    } -> CheckpointPage;

    /// Returns one page of a final checkpoint's receipts.
    "pawl_getReceipts" GetReceipts {
        pub height: u64,
        /// The index of the first receipt; 0 by default.
        pub index: Option<u32>,
    } -> Vec<Receipt>;

    /// Returns the committee record that certifies a checkpoint.
    "pawl_getCommittee" GetCommittee {
        /// A checkpoint height. The next one by default.
        pub height: Option<u64>,
    } -> CommitteeRecord;

    /// Returns the stake table that the draw for a term reads.
    "pawl_getStakeTable" GetStakeTable { pub term: u64 } -> StakeTable;

    /// Returns the conflicting certificates that the node has seen, or null.
    "pawl_getConflict" GetConflict {} -> Option<ConflictEvidence>;

    /// Returns the halted chains that this chain continues.
    "pawl_getRecovery" GetRecovery {} -> RecoveryInfo;

    /// Returns the final transfers after a cursor, in ledger order.
    "pawl_getDeposits" GetDeposits {
        /// Null starts at genesis.
        pub cursor: Option<Cursor>,
        /// The recipients to return. All by default.
        pub addresses: Option<Vec<Address>>,
        pub limit: Option<usize>,
    } -> DepositPage;

    /// Returns a proof, which `pawl verify` checks offline, that a transfer is final.
    "pawl_getDepositProof" GetDepositProof {
        pub transaction_hash: Hash,
        /// The output to prove, if the transaction has several. Its first deposit by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub output_index: Option<u32>,
        /// The term of the committee record that the verifier has. The deposit's own by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub trusted_term: Option<u64>,
    } -> DepositProof;

    /// Returns a proof that a checkpoint precedes the committee record of a later term.
    "pawl_getHistoryProof" GetHistoryProof {
        /// A checkpoint height, at least 1.
        pub height: u64,
        pub trusted_term: u64,
    } -> HistoryProof;

    /// Returns pending and mined transfers to an address. They must not be credited.
    "pawl_getUnfinalizedTransfers" GetUnfinalizedTransfers {
        pub address: Address,
        pub limit: Option<usize>,
    } -> Vec<UnfinalizedTransfer>;

    /// Returns whether a transaction is pending, mined, final or failed.
    "pawl_getTransaction" GetTransaction { pub transaction_hash: Hash } -> TransactionInfo;

    /// Returns an account's balance, nonce and stake.
    "pawl_getAccount" GetAccount {
        pub address: Address,
        /// `finalized` by default.
        pub block: Option<StateSelector>,
    } -> AccountInfo;

    /// Returns the final balances of many accounts as of one checkpoint.
    "pawl_getBalances" GetBalances {
        pub addresses: Vec<Address>,
        /// A checkpoint that this node holds. The newest by default.
        pub checkpoint_height: Option<u64>,
        /// Holds the checkpoint's state for further calls, until none has come for 30 s.
        pub hold: Option<bool>,
    } -> BalancePage;

    /// Returns the stake of a signing key, or null.
    "pawl_getStake" GetStake {
        pub public_key: PublicKey,
        /// `finalized` by default.
        pub block: Option<StateSelector>,
    } -> Option<StakeInfo>;

    /// Stores a signed transaction durably and relays it. Repeating the call is safe.
    "pawl_sendTransaction" SendTransaction {
        /// The Borsh encoding, in hexadecimal.
        pub transaction: String,
    } -> SentTransaction;

    /// Sends several transactions, in order, and returns one outcome for each.
    "pawl_sendTransactions" SendTransactions {
        /// Borsh encodings, in hexadecimal.
        pub transactions: Vec<String>,
    } -> Vec<SendOutcome>;

    /// Sends every final transfer after a cursor, in pages that are never empty.
    "pawl_subscribeDeposits" SubscribeDeposits {
        /// Null starts at genesis.
        pub cursor: Option<Cursor>,
        /// The recipients to return. All by default.
        pub addresses: Option<Vec<Address>>,
    } -> DepositPage;

    /// Sends every certificate from a height, one per notification.
    "pawl_subscribeCertificates" SubscribeCertificates {
        /// The first checkpoint height to send. The next one by default.
        pub height: Option<u64>,
    } -> Certificate;
}

impl Subscription for SubscribeDeposits {
    const UNSUBSCRIBE_NAME: &'static str = "pawl_unsubscribeDeposits";
}

impl Subscription for SubscribeCertificates {
    const UNSUBSCRIBE_NAME: &'static str = "pawl_unsubscribeCertificates";
}
