//! Answers a peer's requests about the stored history.

use pawl_certificate::Checkpoint;
use pawl_finality::leaves::{LeafPage, LeafProof};
use pawl_store::StoreResult;

use super::{Ancestor, ArchivedRange, HistoryRequest, HistoryResponse};
use crate::CheckpointChain;

/// `archived` is the newest durable checkpoint, if this node has no retention.
pub(super) fn answer_request(
    checkpoints: &CheckpointChain,
    archived: Option<&Checkpoint>,
    request: HistoryRequest,
) -> StoreResult<Option<HistoryResponse>> {
    Ok(match request {
        HistoryRequest::ArchivedRange { height } => {
            let last_height = archived.map_or(0, |it| it.height.min(height));
            Some(HistoryResponse::ArchivedRange(load_archived_range(checkpoints, last_height)?))
        }
        HistoryRequest::Ancestor { height } => {
            let ancestor = load_ancestor(checkpoints, height)?;
            Some(HistoryResponse::Ancestor { height, ancestor })
        }
        HistoryRequest::Leaves { heights } if heights.end <= checkpoints.get_executed().height => {
            LeafPage::load(&*checkpoints.store, heights)?.map(HistoryResponse::Leaves)
        }
        HistoryRequest::Leaves { .. } => None,
    })
}

fn load_archived_range(
    checkpoints: &CheckpointChain,
    last_height: u64,
) -> StoreResult<Option<ArchivedRange>> {
    let chain = &checkpoints.certificates;
    let first_height = chain.get_first_retained_height().max(1);
    let last = chain.get_certificate(last_height)?.filter(|_| first_height <= last_height);
    Ok(last.map(|it| ArchivedRange { first_height, last_height, last_hash: it.checkpoint_hash }))
}

fn load_ancestor(checkpoints: &CheckpointChain, height: u64) -> StoreResult<Ancestor> {
    let chain = &checkpoints.certificates;
    if height > chain.get_newest().height {
        return Ok(Ancestor::Unavailable);
    }
    if let Some(certificate) = chain.get_certificate(height)? {
        return Ok(Ancestor::Certificate(Box::new(certificate)));
    }
    let handoff_height = chain.find_term_end(height + 1);
    if handoff_height <= checkpoints.get_executed().height
        && let Some(handoff) = chain.get_certificate(handoff_height)?
        && let Some(next) = chain.get_committee(handoff_height + 1)?
        && let Some(proof) = LeafProof::load(&*checkpoints.store, height, handoff_height)?
    {
        return Ok(Ancestor::Leaf(Box::new((handoff, next.get_record().clone(), proof))));
    }
    Ok(Ancestor::Unavailable)
}
