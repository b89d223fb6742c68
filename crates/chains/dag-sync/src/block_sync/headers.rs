//! Builds locators and checks the headers that answer them, before any body is requested (rule S5).

use std::collections::{HashMap, HashSet};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::dag::{Dag, check_header};
use pawl_store::StoreResult;

use super::missing_blocks::MissingBlocks;
use crate::{BlockOutline, Mirror, peer_error::PeerError};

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

/// Headers that have valid work and, together with the known blocks, form the whole past of the last.
pub(super) struct CheckedHeaders {
    pub last: BlockId,
    /// Whether the parent chain of `last` passes through the checkpoint.
    pub is_live: bool,
    /// The blocks that are not stored, in topological order, and whether each is live.
    pub missing: Vec<(Hash, BlockOutline, bool)>,
}

pub(super) enum HeadersError {
    Invalid(PeerError),
    /// A dependency is unknown, for example because a checkpoint has discarded it since the request.
    Incomplete,
}

/// Returns whether a child of `parent` is live, or `None` if `parent` is neither stored nor in `blocks`.
pub(super) fn find_liveness(
    mirror: &Mirror,
    blocks: &MissingBlocks,
    parent: &Hash,
) -> StoreResult<Option<bool>> {
    blocks.get(parent).map_or_else(|| mirror.is_extendable(parent), |block| Ok(Some(block.is_live)))
}

pub(super) fn check_headers(
    outlines: Vec<BlockOutline>,
    mirror: &Mirror,
    blocks: &MissingBlocks,
) -> StoreResult<Result<CheckedHeaders, HeadersError>> {
    let refuse = |error| Ok(Err(HeadersError::Invalid(error)));
    if !(1..=mirror.get_max_header_count()).contains(&outlines.len()) {
        return refuse(PeerError::HeaderCount(outlines.len()));
    }
    let outlines = Vec::from_iter(outlines.into_iter().map(|it| (it.header.compute_hash(), it)));
    let (last_hash, last_outline) = outlines.last().expect("the length was checked");
    let last = BlockId { height: last_outline.header.height, hash: *last_hash };
    let mut past = HashSet::from([last.hash]);
    for (hash, BlockOutline { header, transaction_count }) in outlines.iter().rev() {
        if let Err(error) = check_header(header, hash, mirror.parameters.difficulty) {
            return refuse(error.into());
        }
        if let Err(error) = PeerError::check_body_length(*transaction_count) {
            return refuse(error);
        }
        if !past.remove(hash) {
            return refuse(PeerError::UnrelatedHeader(*hash));
        }
        past.extend(header.iter_dependencies());
    }

    let (mut missing, mut liveness) = (Vec::new(), HashMap::<Hash, bool>::new());
    let is_extendable = |liveness: &HashMap<_, bool>, hash: &Hash| match liveness.get(hash) {
        Some(is_live) => Ok(*is_live),
        None => find_liveness(mirror, blocks, hash).map(|it| it == Some(true)),
    };
    for (hash, outline) in outlines {
        if mirror.has_block(&hash)? {
            continue;
        }
        for dependency in outline.header.iter_dependencies() {
            if !liveness.contains_key(dependency)
                && !blocks.contains(dependency)
                && !mirror.has_block(dependency)?
            {
                return Ok(Err(HeadersError::Incomplete));
            }
        }
        let is_live = is_extendable(&liveness, &outline.header.parent_hash)?;
        liveness.insert(hash, is_live);
        missing.push((hash, outline, is_live));
    }
    Ok(Ok(CheckedHeaders { last, is_live: is_extendable(&liveness, &last.hash)?, missing }))
}
