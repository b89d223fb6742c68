//! Reads the block graph from the exchange's nodes, which has the blocks of miners whose host is lost.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use pawl_api::{limits::MAX_DAG_HEIGHTS, methods::GetDag};
use pawl_client::{Client, ClientError};
use pawl_history::Id;
use pawl_observer::to_id;

use super::{Shared, consumer::list_consumer_urls};
use crate::measurement::Measurement;

/// The nodes of other hosts stop soon after the end.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Appends each block that the node at `url` has ordered, with its parent and its height.
async fn read_blocks(url: &str, blocks: &mut Vec<(Id, Id, u64)>) -> Result<(), ClientError> {
    let client = Client::with_timeout(url, REQUEST_TIMEOUT)?;
    let mut height = 1;
    loop {
        let (limit, allow_stale) = (Some(MAX_DAG_HEIGHTS), Some(true));
        let page = client.call(GetDag { height: Some(height), limit, allow_stale }).await?.blocks;
        // An epoch ends with its pivot block.
        let Some(last_pivot) = page.last() else { return Ok(()) };
        height = height.max(last_pivot.header.height) + 1;
        let headers = page.iter().map(|block| &block.header);
        blocks.extend(
            headers.map(|it| (to_id(&it.compute_hash()), to_id(&it.parent_hash), it.height)),
        );
    }
}

/// Records the largest answer. Without one, a check that needs such a block counts as unverified.
pub(super) async fn record_known_blocks(shared: &Shared) -> Result<()> {
    let read_node = async |url: &str| {
        let mut blocks = Vec::new();
        drop(read_blocks(url, &mut blocks).await);
        blocks
    };
    let answers = join_all(list_consumer_urls(shared).into_iter().map(read_node)).await;
    let blocks = answers.into_iter().max_by_key(Vec::len).unwrap_or_default();
    shared.journal.record_measurement(Measurement::KnownBlocks { blocks })
}
