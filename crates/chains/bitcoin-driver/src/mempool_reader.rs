//! Reads the transactions of the enforcing node's mempool that pawl has not seen (rule B20).
//!
//! The node announces none of those that it accepted before pawl became its peer, and an invalidation can evict them.

use std::{
    collections::{BTreeSet, HashSet},
    sync::{Mutex, MutexGuard},
};

use pawl_bitcoin::{NodeRequest, NodeResponse, RawTransaction};
use pawl_certificate::Hash;

use crate::{CallError, NodeHash, RpcClient, requests::get_raw_items};

/// Beyond this many, all are forgotten, and read again when needed.
const MAX_KNOWN_HASHES: usize = 1 << 15;
const HASHES_PER_CALL: usize = 64;
/// Bounds the delay of an invalidation.
const MAX_READ_BYTES: usize = 8 << 20;
/// The mempool is listed again for the transactions that arrive during a read.
const MAX_LISTING_COUNT: usize = 3;

/// Returns the hashes of a node's mempool, parents before their children.
pub(crate) async fn list_mempool(client: &RpcClient) -> Result<Vec<Hash>, CallError> {
    let hashes: Vec<NodeHash> = client.call("getrawmempool", ()).await?;
    Ok(hashes.into_iter().map(|hash| hash.0).collect())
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

/// The state of one session.
#[derive(Default)]
pub(crate) struct MempoolReader {
    /// The transactions that the backend has read from the node, or that the node has accepted from it.
    known_hashes: Mutex<HashSet<Hash>>,
}

impl MempoolReader {
    fn lock_hashes(&self) -> MutexGuard<'_, HashSet<Hash>> {
        self.known_hashes.lock().expect("no holder panics")
    }

    pub fn record_response(&self, request: &NodeRequest, response: &NodeResponse) {
        let mut known_hashes = self.lock_hashes();
        if known_hashes.len() > MAX_KNOWN_HASHES {
            known_hashes.clear();
        }
        match (request, response) {
            (_, NodeResponse::Sent(hashes)) => known_hashes.extend(hashes.iter().flatten()),
            (NodeRequest::GetTransactions(hashes), NodeResponse::Transactions(found)) => {
                known_hashes
                    .extend(hashes.iter().zip(found).filter(|it| it.1.is_some()).map(|it| it.0));
            }
            _ => {}
        }
    }

    /// Returns parents before their children.
    pub async fn read_unknown(&self, client: &RpcClient) -> Result<Vec<RawTransaction>, CallError> {
        let (mut transactions, mut byte_count) = (Vec::new(), 0);
        for _ in 0..MAX_LISTING_COUNT {
            let mut hashes = list_mempool(client).await?;
            hashes.retain(|hash| !self.lock_hashes().contains(hash));
            if hashes.is_empty() {
                break;
            }
            for chunk in hashes.chunks(HASHES_PER_CALL) {
                let chunk = chunk.to_vec();
                self.lock_hashes().extend(&chunk);
                let found =
                    get_raw_items(client, "getrawtransaction", chunk, RawTransaction).await?;
                transactions
                    .extend(found.into_iter().flatten().inspect(|it| byte_count += it.0.len()));
                if byte_count >= MAX_READ_BYTES {
                    return Ok(transactions);
                }
            }
        }
        Ok(transactions)
    }
}
