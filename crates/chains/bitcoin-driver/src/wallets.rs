//! Makes a node's wallets resubmit the payments that its mempool lacks and would accept (rule O8).
//!
//! No call shows `-walletbroadcast=0`, so a lost payment looks like one that its owner withholds. Therefore only
//! the wallet submits, under its own lock and by its own rules. It does so after each successful import.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::{Duration, Instant},
};

use pawl_bitcoin::{ExtendedKeyPrefix, Network};
use pawl_certificate::Hash;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::{CallError, NodeHash, RpcClient};

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A check locks each wallet for a time proportional to its history. The next one waits this many times as long.
const PAUSE_FACTOR: u32 = 20;
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// The number of consecutive checks that find a payment lost before the first import. The outbox has priority
/// in that time. Further imports follow at powers of two, because a withheld payment stays lost.
const MIN_LOST_COUNT: u32 = 2;
/// A hardened child of a public key cannot be derived, so the import of these descriptors adds nothing.
const MAINNET_DESCRIPTOR: &str = "pkh(xpub661MyMwAqRbcEYS8w7XLSVeEsBXy79zSzH1J8vCdxAZningWLdN3zgtU6QzvJsNBNF5QPBBBg1yVF2LKrcfGdJq86PeLWDMUCYatZPzQu8R/0h)#frcuzafj";
const TESTNET_DESCRIPTOR: &str = "pkh(tpubD6NzVbkrYhZ4WLczPJWReQycCJdd6YVWXubbVUFnJ5KgU5MDQrD998ZJLT5hqNKRA9cJzkh4D7oXwCpwFUWWWkHR9zPeBk1hnWBJKNhyYsn/0h)#6l30zhtf";

#[derive(Default)]
struct WalletState {
    /// For each lost payment, the number of consecutive checks that have found it.
    lost_counts: BTreeMap<Hash, u32>,
    /// Whether the wallet has refused the last import, which each check then repeats.
    is_import_refused: bool,
}

/// Spaces the checks by the shorter of the last two, so that one stall of the node defers none.
#[derive(Default)]
struct CheckPacer {
    previous_duration: Duration,
}

impl CheckPacer {
    /// Returns the pause after a check that took `duration`.
    fn compute_interval(&mut self, duration: Duration) -> Duration {
        let duration = duration.min(std::mem::replace(&mut self.previous_duration, duration));
        (duration * PAUSE_FACTOR).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
    }
}

/// Never returns. No error of a wallet ends the session.
pub(crate) async fn resubmit_lost_payments(client: &RpcClient, network: Network) -> Infallible {
    let mut states = BTreeMap::<String, WalletState>::new();
    let (mut pacer, mut interval) = (CheckPacer::default(), MIN_CHECK_INTERVAL);
    loop {
        sleep(interval).await;
        let start_time = Instant::now();
        let names: Vec<String> = match client.call("listwallets", ()).await {
            Ok(names) => names,
            Err(CallError::Unavailable(_)) => continue,
            Err(error) => {
                info!(node = %client, error = error.to_string(), "the node's wallets are not checked for lost payments");
                return std::future::pending().await;
            }
        };
        states.retain(|name, _| names.contains(name));
        for name in names {
            let state = states.entry(name.clone()).or_default();
            match state.check_wallet(&client.select_wallet(&name), &name, network).await {
                Ok(()) => {}
                Err(CallError::Misconfigured(reason)) => {
                    warn!(reason, "the node's wallets are not checked for lost payments");
                    return std::future::pending().await;
                }
                Err(error) => {
                    debug!(wallet = name, error = error.to_string(), "a wallet check has failed")
                }
            }
        }
        interval = pacer.compute_interval(start_time.elapsed());
    }
}

impl WalletState {
    async fn check_wallet(
        &mut self,
        wallet: &RpcClient,
        name: &str,
        network: Network,
    ) -> Result<(), CallError> {
        let hashes = list_lost_payments(wallet).await?.into_iter();
        let counts = hashes.map(|it| (it, self.lost_counts.get(&it).map_or(1, |count| count + 1)));
        self.lost_counts = counts.collect();
        let was_refused = std::mem::take(&mut self.is_import_refused);
        let is_due =
            |count: u32| count >= MIN_LOST_COUNT && (was_refused || count.is_power_of_two());
        let Some((hash, _)) = self.lost_counts.iter().find(|(_, count)| is_due(**count)) else {
            return Ok(());
        };
        let descriptor = match network.get_profile().node.extended_key_prefix {
            ExtendedKeyPrefix::Xpub => MAINNET_DESCRIPTOR,
            ExtendedKeyPrefix::Tpub => TESTNET_DESCRIPTOR,
        };
        let requests = json!([{ "desc": descriptor, "timestamp": "now" }]);
        let refusal = match wallet.call::<Value>("importmulti", [requests]).await {
            Ok(results) => (results[0]["success"] != true).then(|| results[0]["error"].to_string()),
            Err(error @ CallError::Refused { .. }) => Some(error.to_string()),
            Err(error) => return Err(error),
        };
        self.is_import_refused = refusal.is_some();
        match refusal {
            None => {
                info!(wallet = name, %hash, "asked a wallet to resubmit a payment that its mempool lacks")
            }
            Some(_) if was_refused => {}
            Some(reason) => warn!(
                wallet = name,
                %hash,
                reason,
                "a wallet cannot resubmit a payment that its mempool lacks; unlock the wallet, or pass the payment to pawl_sendTransaction"
            ),
        }
        Ok(())
    }
}

/// Returns those of `hashes` that a loaded wallet has sent, or all if `-rpcwhitelist` hides the wallets.
pub(crate) async fn select_sent_payments(
    client: &RpcClient,
    hashes: Vec<Hash>,
) -> Result<BTreeSet<Hash>, CallError> {
    #[derive(Deserialize)]
    struct WalletTransaction {
        txid: NodeHash,
        /// Present only for a payment from the wallet.
        fee: Option<IgnoredAny>,
    }
    let (parameters, mut sent_hashes) =
        (Vec::from_iter(hashes.iter().map(|hash| (NodeHash(*hash), true))), BTreeSet::new());
    let search_wallets = async {
        let names: Vec<String> =
            if hashes.is_empty() { Vec::new() } else { client.call("listwallets", ()).await? };
        for name in names {
            let wallet = client.select_wallet(&name);
            let found =
                wallet.call_batch::<WalletTransaction>("gettransaction", &parameters).await?;
            sent_hashes
                .extend(found.into_iter().flatten().filter_map(|it| it.fee.map(|_| it.txid.0)));
        }
        Ok(())
    };
    match search_wallets.await {
        Ok(()) | Err(CallError::Refused { .. }) => Ok(sent_hashes),
        Err(CallError::Misconfigured(_)) => Ok(hashes.into_iter().collect()),
        Err(error) => Err(error),
    }
}

/// Returns the unconfirmed, unabandoned payments of `wallet` that the mempool lacks and would accept.
async fn list_lost_payments(wallet: &RpcClient) -> Result<Vec<Hash>, CallError> {
    #[derive(Deserialize)]
    struct Entry {
        txid: NodeHash,
        confirmations: i64,
        /// Present only for a payment from the wallet.
        abandoned: Option<bool>,
        /// For such a payment, true implies that the mempool has it.
        trusted: Option<bool>,
    }
    #[derive(Deserialize)]
    struct Listing {
        transactions: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct WalletTransaction {
        hex: String,
    }
    #[derive(Deserialize)]
    struct Verdict {
        txid: NodeHash,
        allowed: bool,
        #[serde(rename = "reject-reason")]
        reject_reason: Option<String>,
    }
    let tip_hash: NodeHash = wallet.call("getbestblockhash", ()).await?;
    let parameters = json!({ "blockhash": tip_hash, "include_removed": false });
    let listing: Listing = wallet.call("listsinceblock", parameters).await?;
    let entries = listing.transactions.into_iter().filter(|entry| {
        entry.confirmations == 0 && entry.abandoned == Some(false) && entry.trusted != Some(true)
    });
    let parameters =
        BTreeSet::from_iter(entries.map(|it| it.txid.0)).into_iter().map(|it| [NodeHash(it)]);
    let payments = wallet.call_batch::<WalletTransaction>("gettransaction", parameters).await?;
    let parameters = Vec::from_iter(payments.into_iter().flatten().map(|it| [[it.hex]]));
    let verdicts = wallet.call_batch::<[Verdict; 1]>("testmempoolaccept", parameters).await?;
    // The fee limit is checked last, and the wallet has its own.
    let accepted = verdicts.into_iter().flatten().flatten().filter(|verdict| {
        verdict.allowed || verdict.reject_reason.as_deref() == Some("max-fee-exceeded")
    });
    Ok(accepted.map(|verdict| verdict.txid.0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_check_defers_no_other_and_repeated_ones_do() {
        let mut pacer = CheckPacer::default();
        let intervals = [10, 4000, 10, 4000, 5000, 60_000, 60_000].map(|duration_ms| {
            pacer.compute_interval(Duration::from_millis(duration_ms)).as_secs()
        });
        assert_eq!(intervals, [1, 1, 1, 1, 80, 100, 600]);
    }
}
