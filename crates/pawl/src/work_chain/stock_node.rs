//! The stock node of `pawl deposits`, over its RPC.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use pawl_bitcoin_driver::{CallError, Credentials, NodeHash, RpcClient};
use pawl_certificate::Hash;
use pawl_client::SecretUrl;
use pawl_deposits::{StockNode, StockNodeCall};
use serde::Deserialize;

/// `RPC_INVALID_ADDRESS_OR_KEY`, with which a node reports an unknown block or transaction.
pub(super) const NOT_FOUND_CODE: i32 = -5;

#[derive(clap::Args)]
pub struct StockNodeOptions {
    /// The RPC URL of a node that follows the heaviest chain and has no pawl peer, with its user name and
    /// password unless --stock-node-cookie-file is given
    #[arg(long, value_name = "URL", env = "PAWL_STOCK_NODE_URL", hide_env_values = true)]
    stock_node_url: Option<SecretUrl>,
    /// That node's cookie file
    #[arg(long, value_name = "FILE", requires = "stock_node_url")]
    stock_node_cookie_file: Option<PathBuf>,
}

impl StockNodeOptions {
    pub fn create_node(self) -> Result<Option<Arc<dyn StockNode>>> {
        let Some(url) = self.stock_node_url else { return Ok(None) };
        let credentials = self.stock_node_cookie_file.map(Credentials::CookieFile);
        let client =
            RpcClient::new(url.expose_secret(), credentials).context("--stock-node-url")?;
        Ok(Some(Arc::new(RpcStockNode(client))))
    }
}

#[derive(Debug)]
struct RpcStockNode(RpcClient);

#[derive(Deserialize)]
struct Header {
    /// -1 off the active chain.
    confirmations: i64,
}

#[derive(Deserialize)]
struct Peer {
    subver: String,
    #[serde(default)]
    permissions: Vec<String>,
}

impl StockNode for RpcStockNode {
    fn count_confirmations(&self, hash: Hash) -> StockNodeCall<'_, u32> {
        Box::pin(async move {
            match self.0.call::<Header>("getblockheader", [NodeHash(hash)]).await {
                Err(CallError::Refused { code: NOT_FOUND_CODE, .. }) => Ok(0),
                header => Ok(header?.confirmations.try_into().unwrap_or(0)),
            }
        })
    }

    /// Any peer can claim pawl's name, so that counts only for a whitelisted peer, or if there is no other.
    fn is_fed_by_pawl(&self) -> StockNodeCall<'_, bool> {
        Box::pin(async {
            let peers: Vec<Peer> = self.0.call("getpeerinfo", ()).await?;
            let is_pawl = |peer: &&Peer| peer.subver.starts_with("/pawl:");
            let has_only_pawl = peers.iter().all(|peer| is_pawl(&peer));
            let is_whitelisted = |peer: &Peer| peer.permissions.iter().any(|it| it == "noban");
            Ok(peers.iter().filter(is_pawl).any(|peer| has_only_pawl || is_whitelisted(peer)))
        })
    }
}
