//! A miner shows its tip's header in its `Hello`, so that a full node keeps its link (rule S12).

use std::time::Duration;

use pawl_certificate::{Header, encode};
use pawl_chain::dag::check_header;
use pawl_peers::UnknownBlock;
use pawl_store::StoreResult;

use crate::Mirror;

/// The proof is optional, so an error of the store is left to the next reader of the tip.
pub(crate) fn create_work_proof(mirror: &Mirror) -> Vec<u8> {
    let summary = mirror.dag.get_summary(&mirror.dag.get_tip().hash).ok().flatten();
    summary.map(|summary| encode(&summary.header)).unwrap_or_default()
}

pub(crate) fn verify_work_proof(
    mirror: &Mirror,
    proof: &[u8],
) -> StoreResult<Option<UnknownBlock>> {
    let Ok(header) = borsh::from_slice::<Header>(proof) else { return Ok(None) };
    let hash = header.compute_hash();
    let is_unknown = check_header(&header, &hash, mirror.parameters.difficulty).is_ok()
        && mirror.dag.get_status(&hash)?.is_none();
    let timestamp = Duration::from_millis(header.timestamp_ms);
    Ok(is_unknown.then_some(UnknownBlock { hash, timestamp }))
}
