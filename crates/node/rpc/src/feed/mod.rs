//! The feeds of deposits, checkpoints and certificates.
//!
//! Every reader has its own position and reads at its own pace, so it has no gap and no queue. Near
//! the newest checkpoint it reads from a cache, in which each item is loaded and encoded once, and
//! otherwise from the store. A reader of deposits that has caught up sleeps until one of its addresses is paid.

mod cache;
mod certificates;
mod checkpoints;
mod deposit_index;
mod deposit_scan;
mod deposits;
mod watchers;

use std::sync::Arc;

use pawl_api::{ErrorCode, RpcError};

use self::{
    cache::Cache, certificates::EncodedCertificate, checkpoints::EncodedEntry,
    deposit_index::DepositIndex, watchers::Watchers,
};
pub(crate) use self::{
    certificates::open_certificate_feed,
    checkpoints::get_checkpoints,
    deposits::{get_deposits, open_deposit_feed},
};

/// What all readers share. Without readers it has no task and no data.
#[derive(Default)]
pub(crate) struct SharedFeeds {
    certificates: Arc<Cache<EncodedCertificate>>,
    entries: Arc<Cache<EncodedEntry>>,
    deposits: Arc<Cache<DepositIndex>>,
    watchers: Watchers,
}

/// Returns whether `error` ends once the node has finalized more.
fn is_temporary(error: &RpcError) -> bool {
    let codes = [ErrorCode::Syncing, ErrorCode::BehindCursor, ErrorCode::NotFinal];
    codes.into_iter().any(|code| error.has_code(code))
}
