//! Checks that a node is on the expected chain and has the settings that its role needs.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use pawl_bitcoin::{
    Network,
    NodeRole::{self, Border, Enforcing, FinalOnly},
};
use pawl_certificate::BlockId;
use serde::{Deserialize, de::IgnoredAny};
use tokio::time::sleep;

use crate::{
    CallError, NodeHash, RpcClient,
    profile_check::{check_chain_fields, identify_built_in_network},
    requests::{HexBytes, get_header},
    rpc_methods::list_forbidden_methods,
};

/// A node sends its `verack` just before it records the peer's user agent.
const PEER_LOOKUP_ATTEMPT_COUNT: u32 = 40;
const PEER_LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
/// Litecoin Core follows 0.21 with 24, which names a payment from MWEB coins by another hash than that of its first
/// kernel. No block has that hash, so a paid withdrawal would not be found.
const MIN_UNSUPPORTED_LITECOIN_VERSION: u32 = 220_000;

/// What a failed check prevents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Severity {
    /// Nothing. The node is reported as degraded.
    Advisory,
    /// The first session, so that pawl changes no node that has been named by mistake. Once it enforces the
    /// certificates on a node, it continues.
    FirstSession,
    /// Every session, whose calls would damage the node or the mirror.
    EverySession,
}

/// How often a check is made in one session.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Frequency {
    /// Only a restart of the node makes it fail.
    Once,
    Repeated,
}

/// A node, and what is expected of it.
pub(crate) struct CheckedNode<'a> {
    pub client: &'a RpcClient,
    pub role: NodeRole,
    pub network: Network,
    pub anchor: BlockId,
    /// Identifies this process among the node's peers.
    pub user_agent: &'a str,
}

/// Fails with [`CallError::Misconfigured`], which names the setting to change.
type Check = for<'a> fn(&'a CheckedNode<'a>) -> BoxFuture<'a, Result<(), CallError>>;

const ALL_ROLES: &[NodeRole] = &[Enforcing, Border, FinalOnly];
const ISOLATED_ROLES: &[NodeRole] = &[Enforcing, FinalOnly];

/// Every requirement that the RPC can show, in the order of the checks. Those of the peer port are checked by
/// connecting to it. `docs/bitcoin.md` lists both.
const REQUIREMENTS: [(&[NodeRole], Severity, Frequency, Check); 14] = {
    use Frequency::*;
    use Severity::*;
    [
        (ALL_ROLES, EverySession, Once, |it| check_network(it).boxed()),
        (&[Enforcing], FirstSession, Once, |it| check_methods(it).boxed()),
        (&[Border, FinalOnly], Advisory, Once, |it| check_methods(it).boxed()),
        (ISOLATED_ROLES, EverySession, Once, |it| check_version(it).boxed()),
        (ALL_ROLES, EverySession, Once, |it| check_import(it.client).boxed()),
        (ALL_ROLES, EverySession, Once, |it| check_tip_serialization(it.client).boxed()),
        (&[Enforcing], FirstSession, Once, |it| check_pruning(it.client).boxed()),
        (&[Enforcing], FirstSession, Repeated, |it| check_initial_download(it).boxed()),
        (&[Enforcing], FirstSession, Repeated, |it| check_relay(it.client).boxed()),
        (ISOLATED_ROLES, FirstSession, Repeated, |it| check_anchor(it).boxed()),
        (ISOLATED_ROLES, FirstSession, Repeated, |it| check_isolation(it).boxed()),
        (&[Border], Advisory, Repeated, |it| check_relay(it.client).boxed()),
        (&[Border], Advisory, Repeated, |it| check_initial_download(it).boxed()),
        (&[Border], Advisory, Repeated, |it| check_public_peers(it).boxed()),
    ]
};

/// The reason of each failed check, by its index in [`REQUIREMENTS`].
pub(crate) type SettingFaults = BTreeMap<usize, String>;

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
    pub permissions: Vec<String>,
    #[serde(default)]
    bytesrecv_per_msg: BTreeMap<String, u64>,
}

impl CheckedNode<'_> {
    /// Fails on a fault of at least `min_severity`, and returns the others. `previous_faults` is `None` before a
    /// session, and then the previous result.
    pub async fn check_requirements(
        &self,
        min_severity: Severity,
        previous_faults: Option<SettingFaults>,
    ) -> Result<SettingFaults, CallError> {
        let (is_repetition, mut faults) =
            (previous_faults.is_some(), previous_faults.unwrap_or_default());
        for (index, (roles, severity, frequency, check)) in REQUIREMENTS.into_iter().enumerate() {
            if roles.contains(&self.role) && (!is_repetition || frequency == Frequency::Repeated) {
                match check(self).await {
                    Ok(()) => faults.remove(&index),
                    Err(CallError::Misconfigured(reason)) if severity < min_severity => {
                        faults.insert(index, reason)
                    }
                    Err(error) => return Err(error),
                };
            }
        }
        Ok(faults)
    }
}

pub(crate) fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), CallError> {
    if condition { Ok(()) } else { Err(CallError::Misconfigured(describe())) }
}

async fn check_network(
    &CheckedNode { client, network, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    if matches!(network, Network::Custom(_)) {
        return check_chain_fields(client, network.get_profile()).await;
    }
    let actual = identify_built_in_network(client).await?;
    require(actual == network, || {
        format!("{client} is on the network {actual}, but genesis_file is for {network}")
    })
}

async fn check_methods(
    &CheckedNode { client, role, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    let methods = list_forbidden_methods(client, role).await?;
    require(methods.is_empty(), || {
        format!(
            "{client} forbids methods that pawl calls; add {} to its -rpcwhitelist",
            methods.join(",")
        )
    })
}

async fn check_version(
    &CheckedNode { client, network, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    let NetworkInfo { version, .. } = client.call("getnetworkinfo", ()).await?;
    let min_version = network.get_profile().node.min_version;
    require(version >= min_version, || match network {
        Network::Custom(_) => format!(
            "{client} has version {version}, but node.min_version of the profile {network} is {min_version}"
        ),
        _ => format!(
            "{client} has version {version}, which an altered MWEB block or an invalidation can stall; on \
             {network}, upgrade it to Litecoin Core 0.21.5.6 ({min_version}) or later"
        ),
    })?;
    let is_litecoin = !matches!(network, Network::Custom(_)) && network.get_profile().has_mweb;
    require(!is_litecoin || version < MIN_UNSUPPORTED_LITECOIN_VERSION, || {
        format!(
            "{client} is Litecoin Core {}, whose hashes of MWEB payments pawl cannot follow; use the series \
             0.21, from 0.21.5.6 on",
            version / 10_000
        )
    })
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

async fn check_pruning(client: &RpcClient) -> Result<(), CallError> {
    let info: ChainInfo = client.call("getblockchaininfo", ()).await?;
    require(!info.pruned, || {
        format!(
            "{client} is pruned, so it cannot serve old blocks; restart it with -prune=0 -reindex"
        )
    })
}

async fn check_initial_download(
    &CheckedNode { client, role, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    let info: ChainInfo = client.call("getblockchaininfo", ()).await?;
    require(!info.initialblockdownload, || match role {
        Enforcing => format!(
            "{client} stays in initial block download, in which it serves no miner; restart it with \
             -maxtipage=1000000000 -minimumchainwork=0"
        ),
        _ => format!("{client} is in initial block download, in which it relays no transactions"),
    })
}

async fn check_relay(client: &RpcClient) -> Result<(), CallError> {
    let info: NetworkInfo = client.call("getnetworkinfo", ()).await?;
    require(info.localrelay, || format!("{client} relays no transactions; remove -blocksonly"))?;
    require(info.networkactive, || format!("{client} accepts no peer; remove -networkactive=0"))
}

async fn check_anchor(
    &CheckedNode { client, anchor, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    let BlockId { height, hash: expected } = anchor;
    if client.call::<ChainInfo>("getblockchaininfo", ()).await?.blocks < height {
        return Ok(());
    }
    let NodeHash(hash) = client.call("getblockhash", [height]).await?;
    require(hash == expected, || {
        format!(
            "{client} is on another chain than genesis_file: its block {height} is {hash}, but the \
             anchor is {expected}; call invalidateblock on the first block that differs, or start the \
             node with an empty -datadir"
        )
    })
}

async fn check_isolation(
    &CheckedNode { client, user_agent, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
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

/// A regtest chain has no public network.
async fn check_public_peers(
    &CheckedNode { client, network, user_agent, .. }: &CheckedNode<'_>,
) -> Result<(), CallError> {
    require(network.is_regtest() || !list_other_peers(client, user_agent).await?.is_empty(), || {
        format!(
            "{client} has no peer but pawl, so it does not follow the public network; remove -connect=0"
        )
    })
}

pub(crate) async fn check_tip_serialization(client: &RpcClient) -> Result<(), CallError> {
    let tip: NodeHash = client.call("getbestblockhash", ()).await?;
    get_header(client, tip).await?;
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

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use pawl_certificate::Hash;

    use super::*;

    /// Returns a client of a server that answers every call as `getnetworkinfo` of a node with `version`.
    fn start_mock(version: u32) -> RpcClient {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://user:password@{}", listener.local_addr().unwrap());
        let info = format!(r#"{{"version":{version},"localrelay":true,"networkactive":true}}"#);
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).skip_until(b'}').unwrap();
                let head = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
                _ = write!(stream, "{head}{{\"result\":{info}}}");
            }
        });
        RpcClient::new(&url, None).unwrap()
    }

    #[tokio::test]
    async fn enforcing_and_final_only_nodes_need_a_supported_version() {
        for (role, version, expected) in [
            (Enforcing, 210_505, true),
            (FinalOnly, 210_505, true),
            (FinalOnly, 210_506, false),
            (Border, 210_505, false),
            (Enforcing, 240_001, true),
            (FinalOnly, 240_001, true),
            (Border, 240_001, false),
        ] {
            let (client, anchor) = (&start_mock(version), BlockId { height: 0, hash: Hash::ZERO });
            let node =
                CheckedNode { client, role, network: Network::Litecoin, anchor, user_agent: "" };
            let mut is_refused = false;
            for (roles, severity, _, check) in REQUIREMENTS {
                if roles.contains(&role) && severity == Severity::EverySession {
                    let result = check(&node).await;
                    is_refused |= result.is_err_and(|it| it.to_string().contains("0.21.5.6"));
                }
            }
            assert_eq!(is_refused, expected, "role {role:?}, version {version}");
        }
    }
}
