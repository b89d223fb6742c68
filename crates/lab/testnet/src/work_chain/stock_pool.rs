//! A pool that runs an unmodified node without pawl, and can mine a fork in private.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::{Network, RawBlock};
use pawl_bitcoin_driver::{NodeHash, PeerConnection, RpcClient, get_tip, has_active_block};
use pawl_certificate::{BlockId, Hash};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;
use tokio::task::JoinSet;

use super::{
    WorkChainManifest,
    coins::create_miner_witness_script,
    miner::{BlockTemplate, MinedBlock},
};

const USER_AGENT: &str = "/pool/";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct StockPool {
    pub client: RpcClient,
    network: Network,
    border_address: SocketAddr,
    /// Holds the peer without which an isolated node gives no template.
    _tasks: JoinSet<()>,
}

#[derive(Deserialize)]
struct PeerInfo {
    id: u64,
    subver: String,
}

impl StockPool {
    /// Takes control of the running pool's node.
    pub async fn connect(work_chain: &WorkChainManifest) -> Result<Self> {
        let (node, network) = (&work_chain.stock_pool_node, work_chain.work_chain.get_network());
        let mut connection = PeerConnection::connect(node.get_peer_address(), network, USER_AGENT)
            .await
            .with_context(|| {
                format!("cannot connect to {} at {}", node.name, node.get_peer_address())
            })?;
        let mut tasks = JoinSet::new();
        tasks.spawn(async move { while connection.wait_for_announcement().await.is_ok() {} });
        let border_address = work_chain.border_peer_address;
        Ok(Self { client: node.create_client(), network, border_address, _tasks: tasks })
    }

    /// Gives the pool the active chain of `source`, and returns its tip. The border node cannot supply
    /// that chain once it is on an earlier fork.
    pub async fn copy_chain(&self, source: &RpcClient) -> Result<BlockId> {
        let tip = get_tip(source).await?;
        let (mut common, mut blocks) = (tip, Vec::new());
        while !has_active_block(&self.client, common).await? {
            let block: String = source.call("getblock", (NodeHash(common.hash), 0)).await?;
            let header = RawBlock(const_hex::decode(&block)?.into()).get_header();
            let hash = header.context("a block has a header")?.get_parent_hash();
            common = BlockId { height: common.height - 1, hash };
            blocks.push([block]);
        }
        if let Ok(hash) = self.client.call::<NodeHash>("getblockhash", [common.height + 1]).await {
            self.client.call::<IgnoredAny>("invalidateblock", [hash]).await?;
        }
        self.client.call_batch::<IgnoredAny>("submitblock", blocks.iter().rev()).await?;
        ensure!(get_tip(&self.client).await? == tip, "the pool's node refused the public chain");
        Ok(tip)
    }

    /// Dials the border node, which then learns of the pool's chain.
    pub async fn join_network(&self) -> Result<()> {
        self.client.call::<IgnoredAny>("addnode", (self.border_address, "onetry")).await?;
        Ok(())
    }

    /// Disconnects from the border node.
    pub async fn leave_network(&self) -> Result<()> {
        let disconnect = async {
            loop {
                let mut peers: Vec<PeerInfo> = self.client.call("getpeerinfo", ()).await?;
                peers.retain(|peer| peer.subver != USER_AGENT);
                if peers.is_empty() {
                    return Ok(());
                }
                let parameters = peers.iter().map(|peer| json!({ "nodeid": peer.id }));
                self.client.call_batch::<IgnoredAny>("disconnectnode", parameters).await?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(DISCONNECT_TIMEOUT, disconnect).await;
        result.context("the pool's node stays connected to the border node")?
    }

    /// Adds a transaction, in hexadecimal, to the pool's mempool.
    pub async fn add_transaction(&self, transaction: &str) -> Result<NodeHash> {
        Ok(self.client.call("sendrawtransaction", (transaction, 0)).await?)
    }

    /// Has the node mine `count` blocks by itself, which is faster than a template for each.
    pub async fn generate_blocks(&self, count: u64) -> Result<Vec<Hash>> {
        let address = self.network.format_address(&create_miner_witness_script().to_p2wsh());
        let hashes: Vec<NodeHash> = self.client.call("generatetoaddress", (count, address)).await?;
        Ok(hashes.into_iter().map(|hash| hash.0).collect())
    }

    pub async fn mine_block(&self) -> Result<MinedBlock> {
        let template = BlockTemplate::request(&self.client, self.network).await?;
        let block = template.solve_block(self.network)?;
        let reason = block.submit_to(&self.client).await?;
        ensure!(reason.is_none(), "the pool's node refused its block: {reason:?}");
        Ok(block)
    }
}
