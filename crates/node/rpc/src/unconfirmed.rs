//! What the methods of `pawl_api::unconfirmed` share between the chains. The event loop copies at most one
//! page for a call, and a worker reads the bodies.

use std::time::Duration;

use pawl_api::{limits::*, unconfirmed::*, *};
use pawl_certificate::Hash;
use pawl_finality::election::Election;

use crate::{
    engine_handle::{QueryError, QueryResult},
    freshness::require_current,
    history::report_absence,
};

/// `find_block` returns the hash and the pivot time of the pivot block at a height.
pub(crate) fn list_blocks(
    status: &Status,
    election: &Election,
    GetUnfinalizedBlocks { height }: GetUnfinalizedBlocks,
    coinbase_maturity: u64,
    find_block: impl Fn(u64) -> QueryResult<Option<(Hash, Duration)>>,
) -> QueryResult<UnfinalizedBlockPage> {
    let (unfinalized_at_height, context) = (require_current(status)?, election.get_context());
    let interval_ms = context.parameters.get_block_interval().as_millis() as u64;
    let confirmation_count =
        u64::from(context.parameters.get_min_confirmation_count(context.get_version()));
    let is_advancing = status.finality != FinalityState::Paused
        && status.work_chain.as_ref().is_none_or(|nodes| nodes.is_activated);
    // Rule T2. A block needs both its pivot time and its confirmations.
    let estimate_wait = |height: u64, delay_ms: u64| {
        let missing_count = (height + confirmation_count).saturating_sub(status.tip_height + 1);
        is_advancing.then(|| delay_ms.max(missing_count * interval_ms))
    };
    let mut heights = height.unwrap_or(0).max(status.finalized_height + 1)..=status.tip_height;
    let mut blocks = Vec::new();
    for height in heights.by_ref().take(MAX_PAGE_SIZE) {
        blocks.extend(find_block(height)?.map(|(hash, pivot_time)| {
            let delay_ms =
                status.confirmation_delay_ms.saturating_sub(pivot_time.as_millis() as u64);
            UnfinalizedBlock { hash, height, wait_ms: estimate_wait(height, delay_ms) }
        }));
    }
    Ok(UnfinalizedBlockPage {
        blocks,
        next_height: heights.next(),
        pending_wait_ms: estimate_wait(
            status.tip_height + 1,
            interval_ms + status.confirmation_delay_ms,
        ),
        coinbase_wait_ms: coinbase_maturity * interval_ms,
        unfinalized_at_height,
    })
}

/// `iter_hashes` yields the mempool's hashes from an index on.
pub(crate) fn list_hashes<I: Iterator<Item = Hash>>(
    status: &Status,
    GetPendingHashes { index }: GetPendingHashes,
    iter_hashes: impl FnOnce(usize) -> I,
) -> QueryResult<PendingHashPage> {
    let (unfinalized_at_height, index) = (require_current(status)?, index.unwrap_or(0));
    let mut hashes = iter_hashes(index as usize);
    let transaction_hashes = Vec::from_iter(hashes.by_ref().take(MAX_PAGE_RECEIPTS));
    let next_index = hashes.next().map(|_| index + MAX_PAGE_RECEIPTS as u32);
    Ok(PendingHashPage { transaction_hashes, next_index, unfinalized_at_height })
}

pub(crate) fn check_hash_count(hashes: &[Hash]) -> Result<(), RpcError> {
    let reason = format!("{} entries exceed the limit of {MAX_PAGE_SIZE}", hashes.len());
    (hashes.len() <= MAX_PAGE_SIZE)
        .then_some(())
        .ok_or(RpcError::for_parameter("transaction_hashes", reason))
}

pub(crate) fn report_other_block(status: &Status, hash: Hash) -> QueryError {
    report_absence(
        status,
        ErrorCode::NotFound,
        format!("block {hash} is no unfinalized pivot block"),
    )
}
