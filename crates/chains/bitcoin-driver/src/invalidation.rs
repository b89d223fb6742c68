//! Keeps the MWEB transactions of a branch that is invalidated.
//!
//! A block merges those transactions, so only the node's cache can restore them. `invalidateblock`
//! does that for the first 10 blocks that it disconnects.

use pawl_certificate::Hash;
use serde::{Deserialize, de::IgnoredAny};

use crate::{CallError, NodeHash, RpcClient, requests::get_parent_hash};

const RESTORED_BLOCK_COUNT: i64 = 10;
/// Each step repeats the node's fork choice, so the blocks above this many steps are disconnected at once.
const MAX_STEP_COUNT: i64 = 50;

#[derive(Deserialize)]
struct HeaderInfo {
    height: i64,
    /// Negative for a block that is not on the active chain.
    confirmations: i64,
    mweb_header: Option<IgnoredAny>,
}

/// Invalidates active descendants of the block `hash` from the tip down, until at most 10 blocks
/// remain to be disconnected. `reconsiderblock` of `hash` removes these marks too.
pub(crate) async fn invalidate_descendants(
    client: &RpcClient,
    hash: Hash,
) -> Result<(), CallError> {
    let info: HeaderInfo = client.call("getblockheader", [NodeHash(hash)]).await?;
    let step_count = ((info.confirmations - 1) / RESTORED_BLOCK_COUNT).min(MAX_STEP_COUNT);
    if info.mweb_header.is_none() || step_count <= 0 {
        return Ok(());
    }
    let depth = step_count * RESTORED_BLOCK_COUNT;
    let mut block_hash = client.call("getblockhash", [info.height + depth]).await?;
    // The active chain may change between calls, so only parent hashes identify descendants.
    let mut step_hashes = Vec::new();
    for index in 0..depth {
        step_hashes.extend((index % RESTORED_BLOCK_COUNT == 0).then_some([block_hash]));
        block_hash = get_parent_hash(client, block_hash).await?;
    }
    if block_hash == NodeHash(hash) {
        client.call_batch::<IgnoredAny>("invalidateblock", step_hashes).await?;
    }
    Ok(())
}
