//! The calls that submit transactions to a node's mempool, and read back its copies.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pawl_bitcoin::{NodeResponse, RawTransaction};
use pawl_certificate::Hash;

use crate::{CallError, NodeHash, RpcClient, get_tip, requests::get_raw_items};

/// The limit on a response holds this many of the largest standard transactions.
const HASHES_PER_CALL: usize = 64;

/// Returns the hashes of a node's mempool, parents before their children.
pub(crate) async fn list_mempool(client: &RpcClient) -> Result<Vec<Hash>, CallError> {
    let hashes: Vec<NodeHash> = client.call("getrawmempool", ()).await?;
    Ok(hashes.into_iter().map(|hash| hash.0).collect())
}

async fn read_copies(
    client: &RpcClient,
    hashes: &[Hash],
) -> Result<Vec<Option<RawTransaction>>, CallError> {
    let mut copies = Vec::new();
    for chunk in hashes.chunks(HASHES_PER_CALL) {
        copies.extend(
            get_raw_items(client, "getrawtransaction", chunk.to_vec(), RawTransaction).await?,
        );
    }
    Ok(copies)
}

/// Clears each of `hashes` for which the node does not return the bytes in `transactions`.
/// `sendrawtransaction` succeeds for a hash in the mempool without a check of the witness or MWEB part.
pub(crate) async fn verify_submissions(
    client: &RpcClient,
    transactions: &[RawTransaction],
    hashes: &mut [Option<Hash>],
) -> Result<(), CallError> {
    let accepted = Vec::from_iter(BTreeSet::from_iter(hashes.iter().flatten().copied()));
    let copies = BTreeMap::from_iter(accepted.iter().zip(read_copies(client, &accepted).await?));
    for (hash, transaction) in hashes.iter_mut().zip(transactions) {
        hash.take_if(|hash| copies[hash].as_ref() != Some(transaction));
    }
    Ok(())
}

/// Executes [`pawl_bitcoin::NodeRequest::AdmitTransactions`].
pub(crate) async fn admit_transactions(
    client: &RpcClient,
    transactions: &[RawTransaction],
) -> Result<NodeResponse, CallError> {
    #[derive(serde::Deserialize)]
    struct MempoolEntry {
        ancestorcount: usize,
    }
    let parameters = Vec::from_iter(transactions.iter().map(|it| [const_hex::encode(&it.0)]));
    let results = client.call_batch::<NodeHash>("sendrawtransaction", parameters).await?;
    let accepted = Vec::from_iter(results.iter().flatten().map(|hash| (*hash, true)));
    let ancestors: Vec<Result<HashMap<NodeHash, MempoolEntry>, _>> =
        client.call_batch("getmempoolancestors", &accepted).await?;
    // The eviction of an ancestor also evicts its descendants, so each copy is read after its ancestors'.
    let (mut hashes, mut seen_hashes) = (Vec::new(), BTreeSet::new());
    for ((hash, _), entries) in accepted.iter().zip(ancestors) {
        let Ok(entries) = entries else { continue };
        let ancestors =
            BTreeSet::from_iter(entries.iter().map(|(hash, it)| (it.ancestorcount, hash.0)));
        let package = ancestors.into_iter().map(|(_, hash)| hash).chain([hash.0]);
        hashes.extend(package.filter(|hash| seen_hashes.insert(*hash)));
    }
    let transactions = read_copies(client, &hashes).await?.into_iter().flatten().collect();
    let refusals = results.into_iter().map(|result| match result.err()? {
        CallError::Refused { message, .. } => Some(message),
        error => Some(error.to_string()),
    });
    Ok(NodeResponse::Admitted {
        refusals: refusals.collect(),
        transactions,
        tip: get_tip(client).await?,
    })
}
