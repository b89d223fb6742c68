//! Reads the payments that a node's wallets have made during an invalidation (rule B20).
//!
//! A wallet takes a payment's lock time from the tip. If the tip falls meanwhile, the mempool refuses the
//! payment as `non-final`. The wallet still returns its hash, and retries only after 12 to 36 hours.

use std::{collections::HashSet, time::Instant};

use pawl_bitcoin::RawTransaction;
use serde::Deserialize;

use crate::{CallError, NodeHash, RpcClient, requests::HexBytes};

/// For each wallet. A payment has one entry per recipient.
const MAX_ENTRY_COUNT: usize = 1000;

#[derive(Deserialize)]
struct NetworkTotals {
    timemillis: u64,
}

#[derive(Deserialize)]
struct WalletEntry {
    txid: NodeHash,
    confirmations: i64,
    timereceived: u64,
    /// Only the wallet's own payments have this field.
    abandoned: Option<bool>,
}

#[derive(Deserialize)]
struct WalletTransaction {
    hex: HexBytes,
}

/// Returns the unconfirmed payments that the loaded wallets have made since `start_time`, oldest first.
pub(crate) async fn read_recent_payments(
    client: &RpcClient,
    start_time: Instant,
) -> Result<Vec<RawTransaction>, CallError> {
    let mut transactions = Vec::new();
    for name in client.call::<Vec<String>>("listwallets", ()).await? {
        // A wallet can be unloaded after the listing.
        transactions.extend(
            read_wallet(&client.select_wallet(&name), start_time).await.into_iter().flatten(),
        );
    }
    Ok(transactions)
}

async fn read_wallet(
    wallet: &RpcClient,
    start_time: Instant,
) -> Result<Vec<RawTransaction>, CallError> {
    // The node's clock may differ from pawl's.
    let NetworkTotals { timemillis } = wallet.call("getnettotals", ()).await?;
    let start_time_s = timemillis.saturating_sub(start_time.elapsed().as_millis() as u64) / 1000;
    let entries: Vec<WalletEntry> = wallet.call("listtransactions", ("*", MAX_ENTRY_COUNT)).await?;
    let mut seen_hashes = HashSet::new();
    let payments = entries.iter().filter(|it| {
        (it.confirmations, it.abandoned) == (0, Some(false))
            && it.timereceived >= start_time_s
            && seen_hashes.insert(it.txid)
    });
    let parameters = Vec::from_iter(payments.map(|it| [it.txid]));
    let results = wallet.call_batch::<WalletTransaction>("gettransaction", parameters).await?;
    Ok(results.into_iter().flatten().map(|it| RawTransaction(it.hex.into())).collect())
}
