//! Builds locators and checks the headers that answer them, before any body is requested (rule S5).

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::dag::{Dag, check_header};
use pawl_store::StoreResult;

use super::shared_table::SharedTable;
use crate::{Mirror, peer_error::PeerError};

/// Returns `hint`, then pivot blocks at doubling distances from the tip, then the checkpoint.
pub(super) fn create_locator(dag: &Dag, hint: Option<BlockId>) -> StoreResult<Vec<BlockId>> {
    let (tip, checkpoint) = (dag.get_tip(), dag.get_checkpoint());
    let mut locator = Vec::from_iter(hint.filter(|hint| hint.height > checkpoint.height));
    let mut distance = 0;
    while distance < tip.height - checkpoint.height {
        let height = tip.height - distance;
        locator.extend(dag.get_pivot_hash(height)?.map(|hash| BlockId { height, hash }));
        distance = (2 * distance).max(1);
    }
    locator.push(checkpoint);
    Ok(locator)
}

/// Headers that have valid work and, together with the stored blocks, form the whole past of the last.
pub(super) struct CheckedHeaders {
    pub last: BlockId,
    /// Whether the parent chain of `last` passes through the checkpoint.
    pub is_live: bool,
    /// The blocks that are not stored, in topological order.
    pub missing: VecDeque<(Hash, Arc<Header>)>,
    /// The stored blocks that `missing` depends on.
    pub dependencies: Vec<Hash>,
    /// Whether short ids have resolved to another body than the header's.
    pub has_wrong_short_ids: bool,
    /// When the headers arrived, plus the time for which this node was verifying the next missing body.
    pub waiting_since: Duration,
    /// Since when it is verifying that body.
    pub verifying_since: Option<Duration>,
    /// How many full responses the blocks would fill that other links have stored meanwhile, and that
    /// have not postponed this one yet (rule S7).
    pub skipped_response_count: f64,
}

/// A full response has about this many transactions, or this many small blocks.
const RESPONSE_TRANSACTION_COUNT: f64 = 4096.0;
const RESPONSE_BLOCK_COUNT: f64 = 512.0;
/// The size of a transfer with a short memo.
const TRANSFER_BYTES: usize = 160;
/// The size of a download's bodies is estimated from its last this many `dependencies`.
const SAMPLE_BLOCK_COUNT: usize = 16;

/// Returns the part of a full response that a block with `transaction_count` transactions fills.
pub(super) fn compute_response_share(transaction_count: usize) -> f64 {
    1.0 / RESPONSE_BLOCK_COUNT + transaction_count as f64 / RESPONSE_TRANSACTION_COUNT
}

impl CheckedHeaders {
    /// Returns the estimated mean size of the stored nonempty bodies that precede `missing`, or zero.
    pub fn estimate_body_bytes(&self, mirror: &Mirror) -> StoreResult<usize> {
        let (mut transaction_count, mut body_count) = (0, 0);
        for hash in self.dependencies.iter().rev().take(SAMPLE_BLOCK_COUNT) {
            let length =
                mirror.dag.get_summary(hash)?.map_or(0, |it| it.transaction_count as usize);
            transaction_count += length;
            body_count += usize::from(length > 0);
        }
        Ok(TRANSFER_BYTES * transaction_count / body_count.max(1))
    }

    /// Returns whether the block `hash`, which was missing, is stored now. If so, counts it as skipped.
    pub fn skip_stored_block(&mut self, mirror: &Mirror, hash: &Hash) -> StoreResult<bool> {
        let Some(summary) = mirror.dag.get_summary(hash)? else { return Ok(false) };
        self.skipped_response_count += compute_response_share(summary.transaction_count as usize);
        Ok(true)
    }
}

pub(super) enum HeadersError {
    Invalid(PeerError),
    /// A dependency is not stored, for example because a checkpoint has discarded it since the request.
    Incomplete,
}

pub(super) fn check_headers(
    now: Duration,
    headers: Vec<Header>,
    mirror: &mut Mirror,
    shared_headers: &mut SharedTable<Header>,
) -> StoreResult<Result<CheckedHeaders, HeadersError>> {
    let refuse = |error| Ok(Err(HeadersError::Invalid(error)));
    if !(1..=mirror.get_max_header_count()).contains(&headers.len()) {
        return refuse(PeerError::HeaderCount(headers.len()));
    }
    let blocks = Vec::from_iter(headers.into_iter().map(|header| (header.compute_hash(), header)));
    let (last_hash, last_header) = blocks.last().expect("the length was checked");
    let last = BlockId { height: last_header.height, hash: *last_hash };
    let mut past = HashSet::from([last.hash]);
    for (hash, header) in blocks.iter().rev() {
        if let Err(error) = check_header(header, hash, mirror.parameters.difficulty) {
            return refuse(error.into());
        }
        if !past.remove(hash) {
            return refuse(PeerError::UnrelatedHeader(*hash));
        }
        past.extend(header.iter_dependencies());
    }

    let (mut missing, mut dependencies) = (VecDeque::new(), Vec::new());
    let mut liveness: HashMap<Hash, bool> = HashMap::new();
    for (hash, header) in blocks {
        if mirror.has_block(&hash)? {
            continue;
        }
        for dependency in header.iter_dependencies().filter(|hash| !liveness.contains_key(hash)) {
            if !mirror.has_block(dependency)? {
                return Ok(Err(HeadersError::Incomplete));
            }
            dependencies.push(*dependency);
        }
        let is_live = match liveness.get(&header.parent_hash) {
            Some(is_live) => *is_live,
            None => mirror.is_extendable(&header.parent_hash)? == Some(true),
        };
        liveness.insert(hash, is_live);
        mirror.record_header(now, hash, &header);
        missing.push_back((hash, shared_headers.share_value(hash, header)));
    }
    dependencies.sort();
    dependencies.dedup();
    dependencies.shrink_to_fit();
    let is_live = match liveness.get(&last.hash) {
        Some(is_live) => *is_live,
        None => mirror.is_extendable(&last.hash)? == Some(true),
    };
    Ok(Ok(CheckedHeaders {
        last,
        is_live,
        missing,
        dependencies,
        has_wrong_short_ids: false,
        waiting_since: now,
        verifying_since: None,
        skipped_response_count: 0.0,
    }))
}
