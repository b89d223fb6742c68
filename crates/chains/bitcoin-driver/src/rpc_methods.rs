//! The RPC methods that `pawl node` calls. `docs/bitcoin.md` lists them for `-rpcwhitelist`.

use pawl_bitcoin::NodeRole::{self, Border, Enforcing, FinalOnly};
use serde::de::IgnoredAny;
use serde_json::json;

use crate::{CallError, RpcClient};

/// Groups of methods, each with the roles of the nodes that must allow them.
pub const RPC_METHODS: [(&[NodeRole], &[&str]); 3] = [
    (
        &[Enforcing, Border, FinalOnly],
        &[
            "getbestblockhash",
            "getblock",
            "getblockchaininfo",
            "getblockcount",
            "getblockhash",
            "getblockheader",
            "getblocktemplate",
            "getchaintips",
            "getconnectioncount",
            "getmempoolancestors",
            "getmempoolentry",
            "getmempoolinfo",
            "getnetworkinfo",
            "getpeerinfo",
            "getrawmempool",
            "getrawtransaction",
            "getrpcinfo",
            "sendrawtransaction",
            "submitblock",
            "submitheader",
        ],
    ),
    (
        &[Enforcing, FinalOnly],
        &["disconnectnode", "getaddednodeinfo", "invalidateblock", "reconsiderblock"],
    ),
    (&[Enforcing], &["gettxoutsetinfo", "waitforblockheight"]),
];

/// The methods for the wallets of an enforcing or final-only node. A whitelist may omit them.
pub const WALLET_RPC_METHODS: &[&str] =
    &["gettransaction", "importmulti", "listsinceblock", "listwallets", "testmempoolaccept"];

/// What the mining gateway passes to the enforcing node. None changes the node or touches a wallet.
pub const GATEWAY_RPC_METHODS: &[&str] = &[
    "decoderawtransaction",
    "decodescript",
    "getbestblockhash",
    "getblock",
    "getblockchaininfo",
    "getblockcount",
    "getblockhash",
    "getblockheader",
    "getconnectioncount",
    "getdifficulty",
    "getmempoolinfo",
    "getmininginfo",
    "getnetworkhashps",
    "getnetworkinfo",
    "getpeerinfo",
    "getrawtransaction",
    "uptime",
    "validateaddress",
];

pub fn iter_rpc_methods(role: NodeRole) -> impl Iterator<Item = &'static str> {
    let groups = RPC_METHODS.into_iter().filter(move |(roles, _)| roles.contains(&role));
    groups.flat_map(|(_, methods)| methods.iter().copied())
}

/// Returns the methods of `role` that the node's `-rpcwhitelist` omits.
pub(crate) async fn list_forbidden_methods(
    client: &RpcClient,
    role: NodeRole,
) -> Result<Vec<&'static str>, CallError> {
    // A node rejects an unknown parameter before it executes the method.
    let is_forbidden =
        async |method| match client.call::<IgnoredAny>(method, json!({ "pawl_check": true })).await
        {
            Ok(_) | Err(CallError::Refused { .. }) => Ok(false),
            Err(CallError::Misconfigured(_)) => Ok(true),
            Err(error) => Err(error),
        };
    let mut methods = Vec::new();
    // Only a node with a whitelist forbids a method that does not exist.
    if is_forbidden("pawl_check").await? {
        for method in iter_rpc_methods(role) {
            methods.extend(is_forbidden(method).await?.then_some(method));
        }
    }
    Ok(methods)
}
