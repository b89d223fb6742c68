//! Reads the transactions of the enforcing node's mempool that pawl has not seen (rule B20).
//!
//! The node announces none of those that it accepted before pawl became its peer, and an invalidation can evict them.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use pawl_bitcoin::{NodeRequest, NodeResponse, RawTransaction};
use pawl_certificate::Hash;

use crate::{CallError, NodeHash, RpcClient, requests::get_raw_items};

/// Beyond this many, all are forgotten, and read again when needed.
const MAX_KNOWN_HASHES: usize = 1 << 15;
const HASHES_PER_CALL: usize = 64;
/// These bound the delay of an invalidation, and of a session's first request.
const MAX_READ_BYTES: usize = 8 << 20;
pub(crate) const MAX_READ_COUNT: usize = 1 << 13;
const MAX_LISTED_COUNT: usize = 1 << 16;
/// A listing locks the mempool, and so delays blocks. Polls are this far apart per [`HASHES_PER_POLL`]
/// transactions in the mempool.
const POLL_INTERVAL: Duration = Duration::from_secs(8);
/// Bounds the backend's reads and relays for one poll, as while the node loads a saved mempool.
const HASHES_PER_POLL: usize = 1 << 14;
/// A mempool within [`MAX_READ_COUNT`] is listed again for the transactions that arrive during a read.
const MAX_LISTING_COUNT: usize = 3;

/// Returns the hashes of a node's mempool, parents before their children.
pub(crate) async fn list_mempool(client: &RpcClient) -> Result<Vec<Hash>, CallError> {
    let hashes: Vec<NodeHash> = client.call("getrawmempool", ()).await?;
    Ok(hashes.into_iter().map(|hash| hash.0).collect())
}

/// Returns the number of transactions in a node's mempool.
pub(crate) async fn count_transactions(client: &RpcClient) -> Result<usize, CallError> {
    #[derive(serde::Deserialize)]
    struct MempoolInfo {
        size: usize,
    }
    Ok(client.call::<MempoolInfo>("getmempoolinfo", ()).await?.size)
}

/// Returns the mempool's ancestors of the transaction `hash`, parents before their children.
/// The node refuses the call if its mempool lacks `hash`.
pub async fn read_ancestors(
    client: &RpcClient,
    hash: Hash,
) -> Result<Vec<RawTransaction>, CallError> {
    #[derive(serde::Deserialize)]
    struct MempoolEntry {
        ancestorcount: u64,
    }
    let entries: HashMap<NodeHash, MempoolEntry> =
        client.call("getmempoolancestors", (NodeHash(hash), true)).await?;
    let mut hashes = Vec::from_iter(entries.keys().map(|it| it.0));
    hashes.sort_by_key(|it| entries[&NodeHash(*it)].ancestorcount);
    let mut ancestors = Vec::new();
    for chunk in hashes.chunks(HASHES_PER_CALL) {
        let found =
            get_raw_items(client, "getrawtransaction", chunk.to_vec(), RawTransaction).await?;
        ancestors.extend(found.into_iter().flatten());
    }
    Ok(ancestors)
}

/// Clears each of `hashes` for which the node does not return the bytes in `transactions`.
/// `sendrawtransaction` succeeds for a hash in the mempool without a check of the witness or MWEB part.
pub(crate) async fn verify_submissions(
    client: &RpcClient,
    transactions: &[RawTransaction],
    hashes: &mut [Option<Hash>],
) -> Result<(), CallError> {
    let accepted = Vec::from_iter(BTreeSet::from_iter(hashes.iter().flatten().copied()));
    for chunk in accepted.chunks(HASHES_PER_CALL) {
        let copies =
            get_raw_items(client, "getrawtransaction", chunk.to_vec(), RawTransaction).await?;
        for (hash, transaction) in hashes.iter_mut().zip(transactions) {
            let is_different = |index: usize| copies[index].as_ref() != Some(transaction);
            hash.take_if(|hash| chunk.binary_search(hash).is_ok_and(is_different));
        }
    }
    Ok(())
}

/// Omits each of `hashes` whose entry in `found` is `None`. A reorg can return a mined one to the mempool.
fn iter_found_hashes(
    hashes: &[Hash],
    found: &[Option<RawTransaction>],
) -> impl Iterator<Item = Hash> {
    hashes.iter().zip(found).filter(|(_, it)| it.is_some()).map(|(hash, _)| *hash)
}

/// The state of one session.
#[derive(Default)]
pub struct MempoolReader {
    hashes: Mutex<MempoolHashes>,
}

#[derive(Default)]
struct MempoolHashes {
    /// The transactions that the backend has read from the node, or that the node has accepted from it.
    known: HashSet<Hash>,
    /// Those of the newest listing that have exceeded [`MAX_READ_COUNT`]. Later reads skip them, so that
    /// they reach the recent transactions, whose lock times a lower tip can violate.
    skipped: HashSet<Hash>,
    /// Those of the previous poll, except the ones that it has left for the next.
    polled: Option<HashSet<Hash>>,
}

impl MempoolHashes {
    /// Keeps the first `max_count` of `hashes` that are neither known nor skipped, and skips the others.
    fn select_unread(&mut self, hashes: &mut Vec<Hash>, max_count: usize) {
        hashes.retain(|hash| !self.known.contains(hash));
        self.skipped = hashes.extract_if(.., |hash| self.skipped.contains(hash)).collect();
        self.skipped.extend(hashes.drain(hashes.len().min(max_count)..));
    }
}

impl MempoolReader {
    fn lock_hashes(&self) -> MutexGuard<'_, MempoolHashes> {
        self.hashes.lock().expect("no holder panics")
    }

    pub fn record_response(&self, request: &NodeRequest, response: &NodeResponse) {
        let known_hashes = &mut self.lock_hashes().known;
        if known_hashes.len() > MAX_KNOWN_HASHES {
            known_hashes.clear();
        }
        match (request, response) {
            (_, NodeResponse::Sent(hashes)) => known_hashes.extend(hashes.iter().flatten()),
            (NodeRequest::GetTransactions(hashes), NodeResponse::Transactions(found)) => {
                known_hashes.extend(iter_found_hashes(hashes, found));
            }
            _ => {}
        }
    }

    /// Returns up to `HASHES_PER_POLL` hashes that the previous poll did not list and the backend has not
    /// read, and the delay of the next poll. That poll returns the remaining ones.
    pub async fn poll_hashes(&self, client: &RpcClient) -> (Vec<Hash>, Duration) {
        // A failure to list the mempool must not end the session.
        let Ok(mut hashes) = list_mempool(client).await else { return (Vec::new(), POLL_INTERVAL) };
        let delay = POLL_INTERVAL * hashes.len().div_ceil(HASHES_PER_POLL).max(1) as u32;
        let mut listed_hashes = HashSet::from_iter(hashes.iter().copied());
        let mut sets = self.lock_hashes();
        hashes.retain(|hash| {
            sets.polled.as_ref().is_some_and(|it| !it.contains(hash)) && !sets.known.contains(hash)
        });
        for hash in hashes.drain(hashes.len().min(HASHES_PER_POLL)..) {
            listed_hashes.remove(&hash);
        }
        sets.polled = Some(listed_hashes);
        (hashes, delay)
    }

    /// Returns up to `MAX_READ_COUNT` transactions, parents before their children. Returns none from a
    /// mempool above `MAX_LISTED_COUNT`.
    pub async fn read_unknown(&self, client: &RpcClient) -> Result<Vec<RawTransaction>, CallError> {
        let (mut transactions, mut byte_count) = (Vec::new(), 0);
        if count_transactions(client).await? > MAX_LISTED_COUNT {
            return Ok(transactions);
        }
        for _ in 0..MAX_LISTING_COUNT {
            let mut hashes = list_mempool(client).await?;
            let is_large = hashes.len() > MAX_READ_COUNT;
            self.lock_hashes().select_unread(&mut hashes, MAX_READ_COUNT - transactions.len());
            for chunk in hashes.chunks(HASHES_PER_CALL) {
                let found =
                    get_raw_items(client, "getrawtransaction", chunk.to_vec(), RawTransaction)
                        .await?;
                self.lock_hashes().known.extend(iter_found_hashes(chunk, &found));
                transactions
                    .extend(found.into_iter().flatten().inspect(|it| byte_count += it.0.len()));
                if byte_count >= MAX_READ_BYTES {
                    return Ok(transactions);
                }
            }
            if hashes.is_empty() || is_large {
                break;
            }
        }
        Ok(transactions)
    }
}
