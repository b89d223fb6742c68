//! Checks that a node is on the expected chain and has the settings that its role needs.

use std::{collections::BTreeMap, time::Duration};

use pawl_bitcoin::{Network, NodeRole};
use pawl_certificate::BlockId;
use serde::{Deserialize, de::IgnoredAny};
use tokio::time::sleep;
use tracing::warn;

use crate::{CallError, NodeHash, RpcClient, requests::HexBytes};

/// 0.21.5.6. The block hash does not cover all of an MWEB input, and 0.21.2 hangs for good on a copy of a block
/// in which one is altered. Only the node has the state that tells such a copy from the original.
const MIN_LITECOIN_VERSION: u32 = 210_506;
/// A node sends its `verack` just before it records the peer's user agent.
const PEER_LOOKUP_ATTEMPT_COUNT: u32 = 40;
const PEER_LOOKUP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
struct ChainInfo {
    blocks: u64,
    initialblockdownload: bool,
    pruned: bool,
}

#[derive(Deserialize)]
struct NetworkInfo {
    version: u32,
    localrelay: bool,
    networkactive: bool,
}

#[derive(Deserialize)]
pub(crate) struct PeerInfo {
    pub id: u64,
    pub addr: String,
    subver: String,
    version: u32,
    #[serde(default)]
    permissions: Vec<String>,
    #[serde(default)]
    bytesrecv_per_msg: BTreeMap<String, u64>,
}

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), CallError> {
    if condition { Ok(()) } else { Err(CallError::Misconfigured(describe())) }
}

/// Returns the network whose genesis block the node has.
pub async fn identify_network(client: &RpcClient) -> Result<Network, CallError> {
    let NodeHash(hash) = client.call("getblockhash", [0]).await?;
    Network::ALL.into_iter().find(|network| network.get_genesis_hash() == hash).ok_or_else(|| {
        CallError::Misconfigured(format!(
            "{client} is on an unsupported network, whose block 0 is {hash}"
        ))
    })
}

/// Checks what a session needs: with any of these faults, its calls would damage the node or the mirror.
pub(crate) async fn check_chain(
    client: &RpcClient,
    role: NodeRole,
    network: Network,
) -> Result<(), CallError> {
    let actual = identify_network(client).await?;
    require(actual == network, || {
        format!("{client} is on the network {actual}, but genesis_file is for {network}")
    })?;
    let network_info: NetworkInfo = client.call("getnetworkinfo", ()).await?;
    require(is_version_supported(role, network, network_info.version), || {
        let version = network_info.version;
        format!(
            "{client} has version {version}, which an altered MWEB block or an invalidation can stall; on \
             {network}, upgrade it to Litecoin Core 0.21.5.6 ({MIN_LITECOIN_VERSION}) or later"
        )
    })?;
    check_import(client).await?;
    check_tip_serialization(client, role).await
}

/// Checks the other requirements of `role`. A session can enforce the certificates without them.
pub(crate) async fn check_settings(
    client: &RpcClient,
    role: NodeRole,
    anchor: BlockId,
    user_agent: &str,
) -> Result<(), CallError> {
    let info: ChainInfo = client.call("getblockchaininfo", ()).await?;
    if role == NodeRole::Enforcing {
        require(!info.pruned, || {
            format!(
                "{client} is pruned, so it cannot serve old blocks; restart it with -prune=0 -reindex"
            )
        })?;
        require(!info.initialblockdownload, || {
            format!(
                "{client} stays in initial block download, in which it serves no miner; restart it \
                 with -maxtipage=1000000000 -minimumchainwork=0"
            )
        })?;
    }
    if role != NodeRole::FinalOnly {
        check_relay_settings(client).await?;
    }
    if role != NodeRole::Border && info.blocks >= anchor.height {
        let NodeHash(hash) = client.call("getblockhash", [anchor.height]).await?;
        require(hash == anchor.hash, || {
            let BlockId { height, hash: expected } = anchor;
            format!(
                "{client} is on another chain than genesis_file: its block {height} is {hash}, but \
                 the anchor is {expected}; call invalidateblock on the first block that differs, or \
                 start the node with an empty -datadir"
            )
        })?;
    }
    if role != NodeRole::Border {
        check_isolation(client, user_agent).await?;
    }
    Ok(())
}

/// A regtest chain accepts any version, such as Debian's. pawl does not depend on a border node.
fn is_version_supported(role: NodeRole, network: Network, version: u32) -> bool {
    role == NodeRole::Border
        || !matches!(network, Network::Litecoin | Network::LitecoinTestnet)
        || version >= MIN_LITECOIN_VERSION
}

/// Fails while the node reindexes. It would write a submitted block over those that it has yet to read.
/// A node is in initial block download throughout an import, and loads its mempool afterwards.
async fn check_import(client: &RpcClient) -> Result<(), CallError> {
    #[derive(Deserialize)]
    struct MempoolInfo {
        loaded: bool,
    }
    let MempoolInfo { loaded } = client.call("getmempoolinfo", ()).await?;
    if !loaded && client.call::<ChainInfo>("getblockchaininfo", ()).await?.initialblockdownload {
        return Err(CallError::Unavailable(format!("{client} is reindexing or importing blocks")));
    }
    Ok(())
}

async fn check_relay_settings(client: &RpcClient) -> Result<(), CallError> {
    let info: NetworkInfo = client.call("getnetworkinfo", ()).await?;
    require(info.localrelay, || format!("{client} relays no transactions; remove -blocksonly"))?;
    require(info.networkactive, || format!("{client} accepts no peer; remove -networkactive=0"))
}

/// pawl reads no block from a final-only node.
pub(crate) async fn check_tip_serialization(
    client: &RpcClient,
    role: NodeRole,
) -> Result<(), CallError> {
    if role == NodeRole::FinalOnly {
        return Ok(());
    }
    let tip: NodeHash = client.call("getbestblockhash", ()).await?;
    let bytes: HexBytes = client.call("getblock", (tip, 0)).await?;
    check_block_size(client, tip, bytes.0.len()).await
}

/// Checks that `byte_count`, the size in which the node has returned the block `hash`, is its full size.
pub(crate) async fn check_block_size(
    client: &RpcClient,
    hash: NodeHash,
    byte_count: usize,
) -> Result<(), CallError> {
    #[derive(Deserialize)]
    struct BlockInfo {
        size: usize,
    }
    let BlockInfo { size } = client.call("getblock", (hash, 1)).await?;
    require(byte_count == size, || {
        format!("{client} returns incomplete blocks; remove -rpcserialversion")
    })
}

/// Returns the node's peers, except those with `user_agent`.
pub(crate) async fn list_other_peers(
    client: &RpcClient,
    user_agent: &str,
) -> Result<Vec<PeerInfo>, CallError> {
    let mut peers: Vec<PeerInfo> = client.call("getpeerinfo", ()).await?;
    // A peer names itself only in its first message.
    peers.retain(|peer| peer.subver != user_agent && peer.version != 0);
    Ok(peers)
}

/// Checks that the connection with `user_agent` has reached this node, and returns its id.
pub(crate) async fn check_own_peer(
    client: &RpcClient,
    role: NodeRole,
    user_agent: &str,
) -> Result<u64, CallError> {
    let peer = find_own_peer(client, user_agent).await?;
    if role != NodeRole::FinalOnly && !peer.permissions.iter().any(|name| name == "noban") {
        warn!(node = %client, "the node delays transactions by seconds; restart it with -whitelist=noban@ and pawl's IP address");
    }
    Ok(peer.id)
}

/// Returns the node's newest connection with `user_agent` that has sent no `verack`.
pub(crate) async fn find_own_peer(
    client: &RpcClient,
    user_agent: &str,
) -> Result<PeerInfo, CallError> {
    for _ in 0..PEER_LOOKUP_ATTEMPT_COUNT {
        let mut peers: Vec<PeerInfo> = client.call("getpeerinfo", ()).await?;
        peers.retain(|it| it.subver == user_agent && !it.bytesrecv_per_msg.contains_key("verack"));
        if let Some(peer) = peers.pop() {
            return Ok(peer);
        }
        sleep(PEER_LOOKUP_INTERVAL).await;
    }
    Err(CallError::Misconfigured(format!("peer_address belongs to another node than {client}")))
}

async fn check_isolation(client: &RpcClient, user_agent: &str) -> Result<(), CallError> {
    let other_peers = list_other_peers(client, user_agent).await?;
    let advice = "pawl must be its only peer; restart it with -connect=0 and without -addnode, and \
                  let only pawl reach its peer port";
    require(other_peers.is_empty(), || {
        let (count, address) = (other_peers.len(), &other_peers[0].addr);
        format!(
            "{client} has {count} other peers, such as {address:?}, which can feed it any fork. {advice}"
        )
    })?;
    let added_nodes: Vec<IgnoredAny> = client.call("getaddednodeinfo", ()).await?;
    require(added_nodes.is_empty(), || format!("{client} is set to dial other peers. {advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_only_node_needs_the_minimum_version() {
        for (version, expected) in [(MIN_LITECOIN_VERSION - 1, false), (MIN_LITECOIN_VERSION, true)]
        {
            assert_eq!(
                is_version_supported(NodeRole::FinalOnly, Network::Litecoin, version),
                expected
            );
        }
    }
}
