//! Every method, as the type of its parameters. The server, the client and the OpenRPC document
//! all derive from these definitions.

use pawl_certificate::{
    Address, Certificate, CommitteeRecord, DepositProof, Hash, Header, HistoryProof, PublicKey,
    Receipt, StakeTable,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::*;

/// The parameters of one method.
pub trait Method: JsonSchema + Serialize + DeserializeOwned + Send + 'static {
    const NAME: &'static str;
    /// In the order of positional parameters, so a new one is appended. Required ones come first.
    const PARAMETER_NAMES: &'static [&'static str];
    /// The errors that it returns besides [`COMMON_ERRORS`].
    const ERRORS: &'static [ErrorCode];
    /// The result; for a subscription, the content of each notification.
    type Output: JsonSchema + Serialize + DeserializeOwned + Clone + Send + 'static;
}

/// A method that sends notifications over WebSocket.
pub trait Subscription: Method {
    const UNSUBSCRIBE_NAME: &'static str;
}

/// The errors that any method may return.
pub const COMMON_ERRORS: &[ErrorCode] =
    &[ErrorCode::InvalidParams, ErrorCode::Unavailable, ErrorCode::Syncing, ErrorCode::Conflict];

/// The `method` of every notification.
pub const NOTIFICATION_NAME: &str = "pawl_subscription";

macro_rules! define_methods {
    ($(
        $(#[$documentation:meta])*
        $name:literal $type:ident {
            $($(#[$attribute:meta])* pub $field:ident: $field_type:ty),* $(,)?
        } -> $output:ty $(| $error:ident)*;
    )*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $type {
            $($(#[$attribute])* pub $field: $field_type,)*
        }

        impl Method for $type {
            const NAME: &'static str = $name;
            const PARAMETER_NAMES: &'static [&'static str] = &[$(stringify!($field)),*];
            const ERRORS: &'static [crate::ErrorCode] = &[$(crate::ErrorCode::$error),*];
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
    } -> BlockInfo | NotFound | Pruned;

    /// Returns the headers of consecutive final pivot blocks, in ascending order.
    "pawl_getHeaders" GetHeaders {
        /// The first pivot height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
    } -> Vec<Header> | NotFinal | Pruned;

    /// Returns the epochs of consecutive pivot heights, and the refused forks.
    "pawl_getDag" GetDag {
        /// The first pivot height. By default the range ends at the tip.
        pub height: Option<u64>,
        /// The number of pivot heights; 100 by default.
        pub limit: Option<usize>,
        /// Returns the node's own view even if it may be behind.
        pub allow_stale: Option<bool>,
    } -> DagView | Pruned;

    /// Returns the certificate of a final checkpoint.
    "pawl_getCertificate" GetCertificate {
        /// A checkpoint height, at least 1. The newest by default.
        pub height: Option<u64>,
    } -> Certificate | NotFinal | Pruned;

    /// Returns the certificates of consecutive final checkpoints.
    "pawl_getCertificates" GetCertificates {
        /// The first checkpoint height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
    } -> Vec<Certificate> | NotFinal | Pruned;

    /// Returns consecutive certificates of one term with their receipts.
    "pawl_getCheckpoints" GetCheckpoints {
        /// The first checkpoint height, at least 1.
        pub height: u64,
        pub limit: Option<usize>,
        pub include_committee: Option<bool>,
        /// How long to wait for `height` to become final; 0 by default.
        pub wait_ms: Option<u64>,
    } -> CheckpointPage | BehindCursor | Pruned | MempoolFull;

    /// Returns one page of a final checkpoint's receipts.
    "pawl_getReceipts" GetReceipts {
        pub height: u64,
        /// The index of the first receipt; 0 by default.
        pub index: Option<u32>,
    } -> Vec<Receipt> | NotFinal | Pruned;

    /// Returns the committee record that certifies a checkpoint.
    "pawl_getCommittee" GetCommittee {
        /// A checkpoint height. The next one by default.
        pub height: Option<u64>,
    } -> CommitteeRecord | NotFinal | Pruned;

    /// Returns the stake table that the draw for a term reads.
    "pawl_getStakeTable" GetStakeTable { pub term: u64 } -> StakeTable | NotFinal | Pruned;

    /// Returns the conflicting certificates that the node has seen, or null.
    "pawl_getConflict" GetConflict {} -> Option<ConflictEvidence>;

    /// Returns the halted chains that this chain continues.
    "pawl_getRecovery" GetRecovery {} -> RecoveryInfo;

    /// Returns one page of the bytes whose SHA-256 hash is the chain id.
    "pawl_getChainIdPreimage" GetChainIdPreimage {
        /// 0 by default.
        pub page_index: Option<u32>,
    } -> PreimagePage;

    /// Returns the final transfers after a cursor, in ledger order.
    "pawl_getDeposits" GetDeposits {
        /// Null starts at the first deposit, also of a halted chain.
        pub cursor: Option<Cursor>,
        /// The recipients to return. All by default.
        pub addresses: Option<Vec<AddressText>>,
        pub limit: Option<usize>,
        /// How long to wait for a deposit before an empty page is returned; 0 by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub wait_ms: Option<u64>,
    } -> DepositPage | BehindCursor | ScanIncomplete | Pruned | MissingRecoveryHistory | MempoolFull;

    /// Returns the newest final transfers to an address, for display. Credit from `pawl_getDeposits`.
    "pawl_findDeposits" FindDeposits {
        pub address: AddressText,
        /// The checkpoint at which the search starts. The newest by default.
        pub height: Option<u64>,
        /// The checkpoint at which it ends at the latest; 1 by default.
        pub min_height: Option<u64>,
        /// Omits the receipts of checkpoint `height` from this index on.
        pub end_index: Option<u32>,
    } -> DepositSearch | BehindCursor | Pruned;

    /// Returns a proof, which `pawl verify` checks offline, that a transfer is final.
    "pawl_getDepositProof" GetDepositProof {
        pub transaction_hash: Hash,
        /// The output to prove, if the transaction has several. Its first deposit by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub output_index: Option<u32>,
        /// The term of the committee record that the verifier has. The deposit's own by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub trusted_term: Option<u64>,
    } -> DepositProof | NotFinal | NotFound | Pruned | MissingRecoveryHistory | UnknownOutcome;

    /// Returns a proof that a checkpoint precedes the committee record of a later term.
    "pawl_getHistoryProof" GetHistoryProof {
        /// A checkpoint height, at least 1.
        pub height: u64,
        pub trusted_term: u64,
    } -> HistoryProof | NotFinal | Pruned;

    /// Returns pending and mined transfers to an address. They must not be credited.
    "pawl_getUnfinalizedTransfers" GetUnfinalizedTransfers {
        pub address: AddressText,
        pub limit: Option<usize>,
    } -> Vec<UnfinalizedTransfer>;

    /// Returns whether a transaction is pending, mined, final or failed.
    "pawl_getTransaction" GetTransaction { pub transaction_hash: Hash } -> TransactionInfo | NotFound | Pruned | MissingRecoveryHistory | UnknownOutcome;

    /// Returns a transaction's content and a block that has it, for display. It is no proof of finality.
    "pawl_getTransactionContent" GetTransactionContent {
        pub transaction_hash: Hash,
    } -> TransactionContent | NotFound | Pruned | MissingRecoveryHistory;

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
    } -> BalancePage | MempoolFull;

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
    } -> SentTransaction | Pruned | InvalidTransaction | InapplicableTransaction | MempoolFull
        | DeclinedTransaction | MissingRecoveryHistory;

    /// Sends several transactions, in order, and returns one outcome for each.
    "pawl_sendTransactions" SendTransactions {
        /// Borsh encodings, in hexadecimal.
        pub transactions: Vec<String>,
    } -> Vec<SendOutcome> | MempoolFull;

    /// Sends every final transfer after a cursor, in pages that are never empty.
    "pawl_subscribeDeposits" SubscribeDeposits {
        /// Null starts at the first deposit, also of a halted chain.
        pub cursor: Option<Cursor>,
        /// The recipients to return. All by default.
        pub addresses: Option<Vec<AddressText>>,
        /// After this long without a deposit, an empty page advances the cursor. Never by default.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub wait_ms: Option<u64>,
    } -> DepositPage | BehindCursor | Pruned | MissingRecoveryHistory | MempoolFull;

    /// Sends every certificate from a height, one per notification.
    "pawl_subscribeCertificates" SubscribeCertificates {
        /// The first checkpoint height to send. The next one by default.
        pub height: Option<u64>,
    } -> Certificate | Pruned | MempoolFull;
}

impl Subscription for SubscribeDeposits {
    const UNSUBSCRIBE_NAME: &'static str = "pawl_unsubscribeDeposits";
}

impl Subscription for SubscribeCertificates {
    const UNSUBSCRIBE_NAME: &'static str = "pawl_unsubscribeCertificates";
}
