//! The calls that submit transactions to a node's mempool, and read back its copies.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pawl_bitcoin::{NodeResponse, RawTransaction, Refusal};
use pawl_certificate::Hash;
use serde::{Deserialize, de::IgnoredAny};

use crate::{
    CallError, NodeHash, RpcClient, get_tip, node_check::require, requests::get_raw_items,
    wallets::select_sent_payments,
};

/// The limit on a response holds this many of the largest standard transactions.
const HASHES_PER_CALL: usize = 64;
/// `RPC_VERIFY_ALREADY_IN_CHAIN`, for a mined transaction with an unspent output.
const ALREADY_MINED_CODE: i32 = -27;
const MISSING_INPUT_MESSAGE: &str = "bad-txns-inputs-missingorspent";

#[derive(Deserialize)]
struct MempoolEntry {
    ancestorcount: usize,
    wtxid: NodeHash,
    mweb: Option<IgnoredAny>,
    /// True from an RPC call that has submitted it until a peer requests it, which pawl never does.
    unbroadcast: Option<bool>,
}

pub(crate) fn classify_refusal(error: CallError) -> Refusal {
    match error {
        CallError::Refused { code, message, .. }
            if code == ALREADY_MINED_CODE || message.starts_with(MISSING_INPUT_MESSAGE) =>
        {
            Refusal::MissingInput
        }
        _ => Refusal::Other,
    }
}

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

/// Refuses each of `hashes` for which the node does not return the bytes in `transactions`.
/// `sendrawtransaction` succeeds for a hash in the mempool without a check of the witness or MWEB part.
pub(crate) async fn verify_submissions(
    client: &RpcClient,
    transactions: &[RawTransaction],
    hashes: &mut [Result<Hash, Refusal>],
) -> Result<(), CallError> {
    let accepted = Vec::from_iter(BTreeSet::from_iter(hashes.iter().flatten().copied()));
    let copies = BTreeMap::from_iter(accepted.iter().zip(read_copies(client, &accepted).await?));
    for (hash, transaction) in hashes.iter_mut().zip(transactions) {
        if hash.is_ok_and(|hash| copies[&hash].as_ref() != Some(transaction)) {
            *hash = Err(Refusal::Other);
        }
    }
    Ok(())
}

/// Returns the entries of those of `hashes` that the mempool has.
async fn read_entries(
    client: &RpcClient,
    hashes: Vec<Hash>,
) -> Result<Vec<(Hash, MempoolEntry)>, CallError> {
    let parameters = Vec::from_iter(hashes.iter().map(|hash| [NodeHash(*hash)]));
    let entries = client.call_batch::<MempoolEntry>("getmempoolentry", parameters).await?;
    Ok(hashes.into_iter().zip(entries).filter_map(|(hash, it)| Some((hash, it.ok()?))).collect())
}

/// Returns the copies of `entries` and of their ancestors, parents first. Fails if one is incomplete.
async fn read_packages(
    client: &RpcClient,
    mut entries: Vec<(Hash, MempoolEntry)>,
) -> Result<Vec<RawTransaction>, CallError> {
    let children = entries.iter().filter(|(_, entry)| entry.ancestorcount > 1);
    let parameters = Vec::from_iter(children.map(|(hash, _)| (NodeHash(*hash), true)));
    let ancestors: Vec<Result<HashMap<NodeHash, MempoolEntry>, _>> =
        client.call_batch("getmempoolancestors", parameters).await?;
    entries.extend(ancestors.into_iter().flatten().flatten().map(|(hash, it)| (hash.0, it)));
    // The eviction of an ancestor also evicts its descendants, so each copy is read after its ancestors'.
    let mut seen_hashes = BTreeSet::new();
    entries.sort_by_key(|(_, entry)| entry.ancestorcount);
    entries.retain(|(hash, _)| seen_hashes.insert(*hash));
    let (hashes, mut transactions) = (Vec::from_iter(entries.iter().map(|it| it.0)), Vec::new());
    for ((hash, entry), copy) in entries.iter().zip(read_copies(client, &hashes).await?) {
        let Some(copy) = copy else { continue };
        let is_stripped = !copy.has_mweb_part()
            && (entry.mweb.is_some() || entry.wtxid.0 != *hash && copy.compute_digest() == *hash);
        require(!is_stripped, || {
            format!("{client} returns incomplete transactions; remove -rpcserialversion")
        })?;
        transactions.push(copy);
    }
    Ok(transactions)
}

/// Executes [`pawl_bitcoin::NodeRequest::GetLocalTransactions`].
pub(crate) async fn read_local_transactions(
    client: &RpcClient,
    hashes: Vec<Hash>,
) -> Result<Vec<RawTransaction>, CallError> {
    let mut entries = read_entries(client, hashes).await?;
    // A wallet that restores its payments to the mempool does not mark them.
    let unmarked = entries.iter().filter(|(_, entry)| entry.unbroadcast == Some(false));
    let sent_hashes = select_sent_payments(client, unmarked.map(|it| it.0).collect()).await?;
    entries.retain(|(hash, it)| it.unbroadcast != Some(false) || sent_hashes.contains(hash));
    read_packages(client, entries).await
}

/// Executes [`pawl_bitcoin::NodeRequest::AdmitTransactions`].
pub(crate) async fn admit_transactions(
    client: &RpcClient,
    transactions: &[RawTransaction],
) -> Result<NodeResponse, CallError> {
    let parameters = Vec::from_iter(transactions.iter().map(|it| [const_hex::encode(&it.0)]));
    let results = client.call_batch::<NodeHash>("sendrawtransaction", parameters).await?;
    let accepted = results.iter().flatten().map(|hash| hash.0).collect();
    let transactions = read_packages(client, read_entries(client, accepted).await?).await?;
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
