//! Requests for final blocks, by which a node checks that an archive has them. Rule N10.

use std::ops::RangeInclusive;

use pawl_certificate::BlockId;
use pawl_chain::dag::{DagReader, StoredBlock};
use pawl_gadget::RequestId;
use pawl_store::{StoreReader, StoreResult};

use crate::{BlockOutline, DagMessage, Request, Response};

/// An empty body proves nothing, so up to this many epochs are searched for another.
const MAX_SEARCHED_EPOCHS: usize = 64;

/// Returns requests for the first epoch of `pivot_heights` and for the first body with transactions,
/// each with its only valid response. `pivot_heights` starts above the genesis.
pub(crate) fn create_history_challenges(
    store: &dyn StoreReader,
    pivot_heights: RangeInclusive<u64>,
    id: RequestId,
) -> StoreResult<Vec<[DagMessage; 2]>> {
    if pivot_heights.is_empty() {
        return Ok(Vec::new());
    }
    let (reader, height) = (DagReader(store), *pivot_heights.start());
    let pivot = reader.get_pivot_block(height)?;
    let locator = vec![BlockId { height: height - 1, hash: pivot.header.parent_hash }];
    let create_outline =
        |StoredBlock { header, transaction_count, .. }| BlockOutline { header, transaction_count };
    let outlines = reader.get_epoch(height)?.into_iter().map(create_outline).collect();
    let mut challenges =
        vec![(Request::Epochs { target: pivot.hash, locator }, Response::Headers(outlines))];
    for height in pivot_heights.take(MAX_SEARCHED_EPOCHS) {
        let block = reader.get_epoch(height)?.into_iter().find(|it| it.transaction_count > 0);
        if let Some(StoredBlock { hash, .. }) = block
            && let Some(body) = reader.find_body(&hash)?
        {
            let request = Request::Bodies { hashes: vec![hash] };
            challenges.push((request, Response::Bodies(vec![body.to_vec()])));
            break;
        }
    }
    let create_messages = |(request, response)| {
        [DagMessage::Request { id, request }, DagMessage::Response { id, response }]
    };
    Ok(challenges.into_iter().map(create_messages).collect())
}
