//! The wallets of `pawl deposits`, over their nodes' RPC.

use std::{collections::HashSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use pawl_bitcoin_driver::{CallError, Credentials, NodeHash, RpcClient, identify_network};
use pawl_certificate::{Hash, Receipt};
use pawl_client::SecretUrl;
use pawl_deposits::{Wallet, WalletAnswers, WalletQuery};
use serde::{Deserialize, de::IgnoredAny};
use tokio::sync::Mutex;

use super::{
    stock_node::NOT_FOUND_CODE,
    wallet_history::{BATCH_CALL_COUNT, PegOut, find_block, read_peg_outs},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// For a query that starts further below the tip, the wallet's whole history is read once.
const MAX_LISTED_BLOCK_COUNT: u64 = 100;

#[derive(clap::Args)]
pub struct WalletOptions {
    /// The RPC URL of a wallet that spends your coins, on a node that follows the certified chain. Its
    /// payments to deposit addresses are held. Repeat it, or separate URLs with commas, for several
    #[arg(
        long = "wallet-url",
        value_name = "URL",
        env = "PAWL_WALLET_URL",
        hide_env_values = true
    )]
    #[arg(value_delimiter = ',', conflicts_with = "all_addresses")]
    wallet_urls: Vec<SecretUrl>,
    /// That node's cookie file, in place of a user name and password in the URL
    #[arg(long, value_name = "FILE", requires = "wallet_urls")]
    wallet_cookie_file: Option<PathBuf>,
}

impl WalletOptions {
    pub fn create_wallets(self) -> Result<Vec<Arc<dyn Wallet>>> {
        let create_wallet = |url: &SecretUrl| {
            let credentials = self.wallet_cookie_file.clone().map(Credentials::CookieFile);
            let client =
                RpcClient::new(url.expose_secret(), credentials).context("--wallet-url")?;
            let client = client.with_timeout(CALL_TIMEOUT);
            Ok(Arc::new(RpcWallet { client, old_peg_outs: Mutex::default() }) as Arc<dyn Wallet>)
        };
        self.wallet_urls.iter().map(create_wallet).collect()
    }
}

#[derive(Debug)]
struct RpcWallet {
    client: RpcClient,
    /// A block height, and all payments out of MWEB up to it.
    old_peg_outs: Mutex<(u64, Vec<PegOut>)>,
}

/// The result of `gettransaction`.
#[derive(Deserialize)]
struct Transaction {
    /// Present if it spends a coin of the wallet, in any input.
    fee: Option<IgnoredAny>,
}

impl RpcWallet {
    /// Returns the transactions of `receipts` that spend the wallet's coins. A listing omits those that pay only change.
    async fn find_funded_hashes(&self, receipts: &[Receipt]) -> Result<HashSet<Hash>> {
        let mut hashes = Vec::from_iter(receipts.iter().map(|it| it.transaction_hash));
        hashes.dedup();
        let mut funded_hashes = HashSet::new();
        for chunk in hashes.chunks(BATCH_CALL_COUNT) {
            let parameters = chunk.iter().map(|hash| (NodeHash(*hash), true));
            let results =
                self.client.call_batch::<Transaction>("gettransaction", parameters).await?;
            for (hash, result) in chunk.iter().zip(results) {
                match result {
                    Err(CallError::Refused { code: NOT_FOUND_CODE, .. }) => {}
                    result => funded_hashes.extend(result?.fee.map(|_| *hash)),
                }
            }
        }
        Ok(funded_hashes)
    }

    /// Returns at least the wallet's payments out of MWEB in the blocks of `query`.
    async fn list_peg_outs(&self, query: &WalletQuery) -> Result<Vec<PegOut>> {
        let network = identify_network(&self.client).await?;
        if !network.get_profile().has_mweb {
            return Ok(Vec::new());
        }
        let tip_height: u64 = self.client.call("getblockcount", ()).await?;
        let (mut old, mut base_height) =
            (self.old_peg_outs.lock().await, query.first_block_height.saturating_sub(1));
        if base_height.max(old.0) + MAX_LISTED_BLOCK_COUNT < tip_height {
            // The newest blocks may yet be replaced.
            let height = tip_height - MAX_LISTED_BLOCK_COUNT / 2;
            *old = (height, read_peg_outs(&self.client, network, None).await?);
        }
        base_height = base_height.max(old.0).min(tip_height);
        let mut peg_outs = read_peg_outs(&self.client, network, Some(base_height)).await?;
        peg_outs.extend(
            old.1.iter().filter(|it| (query.first_block_height..=old.0).contains(&it.block_height)),
        );
        Ok(peg_outs)
    }
}

impl Wallet for RpcWallet {
    fn find_payments<'a>(&'a self, query: &'a WalletQuery) -> WalletAnswers<'a> {
        Box::pin(async move {
            if let Some(block) = query.last_block {
                find_block(&self.client, block, block.height).await?;
            }
            let funded_hashes = self.find_funded_hashes(&query.receipts).await?;
            let peg_outs = self.list_peg_outs(query).await?;
            let last_height = query.last_block.map_or(u64::MAX, |it| it.height);
            // Only its block, recipient and amount link a payment out of MWEB to its output.
            let is_peg_out = |receipt: &Receipt| {
                let heights = (receipt.block.as_ref())
                    .map_or(query.first_block_height..=last_height, |it| it.height..=it.height);
                peg_outs.iter().any(|it| {
                    (it.recipient, it.amount) == (receipt.recipient, receipt.amount.0.into())
                        && heights.contains(&it.block_height)
                })
            };
            let is_paid = |it| is_peg_out(it) || funded_hashes.contains(&it.transaction_hash);
            Ok(query.receipts.iter().map(is_paid).collect())
        })
    }
}
