//! A typed client for a node's JSON-RPC, and a deposit stream that trusts no node.

mod anchor;
mod chain_origin;
mod client;
mod conflict_monitor;
mod conflict_proof;
mod cursor;
mod id_check;
mod recovery;
mod secret_url;
mod stream;

pub use anchor::{fetch_earlier_cursor, fetch_nearer_cursor, fetch_successor_cursor};
pub use chain_origin::{ChainOrigin, fetch_chain_origin, fetch_preimage_prefix};
pub use client::{Client, ClientError, Notifications};
pub use cursor::{CursorTrust, StreamCursor};
pub use recovery::{RecoveryError, RecoveryHistory};
pub use secret_url::SecretUrl;
pub use stream::{
    DepositStream, NodeReport, StreamError, StreamHealth, TrustPolicy, VerifiedCheckpoint,
};

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/exchange.md")]
struct ExchangeGuide;

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/recovery.md")]
struct RecoveryGuide;
