//! Compares a profile with a node of its chain. Each error names the field that differs.

use std::{collections::BTreeMap, net::SocketAddr};

use bitcoin::{PubkeyHash, ScriptBuf, ScriptHash, WPubkeyHash, hashes::Hash as _};
use pawl_bitcoin::{ExtendedKeyPrefix, Network, Profile, RawHeader};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};

use crate::{
    CallError, NodeHash, PeerConnection, RpcClient, get_template_rules, get_tip,
    node_check::require, requests::HexBytes,
};

/// `RPC_INVALID_PARAMETER`, with which `getblocktemplate` reports a missing rule.
const INVALID_PARAMETER_CODE: i32 = -8;
/// On regtest, a wrong hash function meets the target of every second header.
const WORK_CHECK_HEADER_COUNT: u64 = 32;
/// Differs from the user agent of `pawl node`, which an enforcing node's other peers must not have.
const USER_AGENT: &str = "/profile-check/";
/// The master key of BIP 32's first test vector.
const SAMPLE_XPUB: &str = "xpub661MyMwAqRbcFtXgS5sYJABqqG9YLmC4Q1Rdap9gSE8NqtwybGhePY2gZ29ESFjqJoCu1Rupje8YtGqsefD265TMg7usUDFdp6W1EGMcet8";
const SAMPLE_TPUB: &str = "tpubD6NzVbkrYhZ4XgiXtGrdW5XDAPFCL9h7we1vwNCpn8tGbBcgfVYjXyhWo4E1xkh56hjod1RhGjxbaTLV3X4FyWuejifB9jusQ46QzG87VKp";

/// Returns the network of `--profile` after [`check_profile`], or else the built-in one of the node.
pub async fn identify_network(client: &RpcClient) -> Result<Network, CallError> {
    match Network::get_selected() {
        Some(network) => check_profile(client, network).await.map(|()| network),
        None => identify_built_in_network(client).await,
    }
}

/// Returns the built-in network whose genesis block the node has.
pub(crate) async fn identify_built_in_network(client: &RpcClient) -> Result<Network, CallError> {
    let NodeHash(hash) = client.call("getblockhash", [0]).await?;
    Network::ALL.into_iter().find(|network| network.get_genesis_hash() == hash).ok_or_else(|| {
        CallError::Misconfigured(format!(
            "{client} is on a network that is not built in, whose block 0 is {hash}; describe it with --profile"
        ))
    })
}

/// Checks every field that the node's RPC shows without a peer.
pub async fn check_profile(client: &RpcClient, network: Network) -> Result<(), CallError> {
    check_chain_fields(client, network.get_profile()).await?;
    check_address_fields(client, network).await?;
    check_work_hash(client, network).await?;
    check_extended_key_prefix(client, network.get_profile()).await
}

/// Checks the fields that need no method beyond those of `pawl node`.
pub(crate) async fn check_chain_fields(
    client: &RpcClient,
    profile: &Profile,
) -> Result<(), CallError> {
    #[derive(Deserialize)]
    struct ChainInfo {
        chain: String,
        /// Nodes that are based on Bitcoin Core 24 or later have none, and no MWEB.
        #[serde(default)]
        softforks: BTreeMap<String, IgnoredAny>,
    }
    let Profile { name, genesis_hash, is_regtest, has_mweb, .. } = profile;
    let NodeHash(hash) = client.call("getblockhash", [0]).await?;
    require(hash == *genesis_hash, || {
        format!(
            "genesis_hash of the profile {name} is {genesis_hash}, but block 0 of {client} is {hash}"
        )
    })?;
    let ChainInfo { chain, softforks } = client.call("getblockchaininfo", ()).await?;
    require(*is_regtest == (chain == "regtest"), || {
        format!(
            "is_regtest of the profile {name} is {is_regtest}, but {client} is on the chain {chain:?}"
        )
    })?;
    require(*has_mweb || !softforks.contains_key("mweb"), || {
        format!("has_mweb of the profile {name} is false, but {client} has that deployment")
    })
}

/// The node must read a sample address of each prefix as the script that pawl reads.
async fn check_address_fields(client: &RpcClient, network: Network) -> Result<(), CallError> {
    let digest = [7; 20];
    let format = &network.get_profile().address;
    let encode_digest =
        |version| bitcoin::base58::encode_check(&[&[version], &digest[..]].concat());
    let witness_script = ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(digest));
    let witness_address = network.format_address(&witness_script).unwrap_or_default();
    let key_script = ScriptBuf::new_p2pkh(&PubkeyHash::from_byte_array(digest));
    let hash_script = ScriptBuf::new_p2sh(&ScriptHash::from_byte_array(digest));
    let mut samples = vec![
        ("bech32_prefix", witness_address, &witness_script),
        ("key_hash_version", encode_digest(format.key_hash_version), &key_script),
    ];
    for version in &format.script_hash_versions {
        samples.push(("script_hash_versions", encode_digest(*version), &hash_script));
    }
    for (field, address, script) in samples {
        let info: Value = client.call("validateaddress", [&address]).await?;
        require(info["scriptPubKey"] == script.to_hex_string(), || {
            format!(
                "address.{field} of the profile {network} is wrong: {client} does not read {address} as the script {script:x}"
            )
        })?;
    }
    Ok(())
}

/// Checks that the node displays the first of `script_hash_versions`. That order is a part of the chain id, and affects
/// only how addresses are shown, so it must not stop the commands of a running network.
pub async fn check_displayed_version(
    client: &RpcClient,
    network: Network,
) -> Result<(), CallError> {
    let script = ScriptBuf::new_p2sh(&ScriptHash::all_zeros());
    let expected = network.format_address(&script).unwrap_or_default();
    let info: Value = client.call("validateaddress", [&expected]).await?;
    require(info["address"] == expected, || {
        format!(
            "address.script_hash_versions of the profile {network} must start with the version that {client} \
             displays: it shows {expected} as {}",
            info["address"]
        )
    })
}

async fn check_work_hash(client: &RpcClient, network: Network) -> Result<(), CallError> {
    let mut hash = get_tip(client).await?.hash;
    for _ in 0..WORK_CHECK_HEADER_COUNT {
        if hash == network.get_genesis_hash() {
            break;
        }
        let HexBytes(bytes): HexBytes =
            client.call("getblockheader", (NodeHash(hash), false)).await?;
        let header =
            bytes[..].try_into().ok().map(RawHeader).filter(|it| it.compute_hash() == hash);
        let header = header.ok_or_else(|| {
            CallError::Misconfigured(format!(
                "no profile can describe the chain of {client}: block {hash} does not have an 80-byte header \
                 with that double SHA-256"
            ))
        })?;
        let work_hash = header.compute_work_hash(network);
        require(work_hash.is_none_or(|it| header.decode().target().is_met_by(it)), || {
            format!(
                "work_hash of the profile {network} does not meet the target of block {hash} of {client}; \
                 use \"other\" for a function that pawl lacks"
            )
        })?;
        hash = header.get_parent_hash();
    }
    Ok(())
}

async fn check_extended_key_prefix(client: &RpcClient, profile: &Profile) -> Result<(), CallError> {
    // A chain may have a prefix of its own, so only a node that accepts the other one shows an error.
    let key = match profile.node.extended_key_prefix {
        ExtendedKeyPrefix::Xpub => SAMPLE_TPUB,
        ExtendedKeyPrefix::Tpub => SAMPLE_XPUB,
    };
    match client.call::<IgnoredAny>("getdescriptorinfo", [format!("pkh({key})")]).await {
        Err(CallError::Refused { .. }) => Ok(()),
        Err(error) => Err(error),
        Ok(_) => Err(CallError::Misconfigured(format!(
            "node.extended_key_prefix of the profile {} is wrong: {client} reads keys that start with {}",
            profile.name,
            &key[..4]
        ))),
    }
}

/// Connects to the node's peer port, and so checks the fields of `node` that need a peer.
pub async fn check_peer_fields(
    client: &RpcClient,
    network: Network,
    peer_address: SocketAddr,
) -> Result<(), CallError> {
    #[derive(Deserialize)]
    struct NetworkInfo {
        version: u32,
        protocolversion: u32,
    }
    let NetworkInfo { version, protocolversion } = client.call("getnetworkinfo", ()).await?;
    let mut profile = network.get_profile().clone();
    let min_version = profile.node.min_version;
    require(version >= min_version, || {
        format!(
            "node.min_version of the profile {network} is {min_version}, but {client} has version {version}"
        )
    })?;
    let _connection = match PeerConnection::connect(peer_address, network, USER_AGENT).await {
        Ok(connection) => connection,
        Err(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
            return Err(CallError::Misconfigured(format!(
                "--peer-address {peer_address}: {error}"
            )));
        }
        Err(error) => {
            profile.node.peer_protocol_version = protocolversion;
            let current = Network::Custom(Box::leak(Box::new(profile)));
            let reason = match PeerConnection::connect(peer_address, current, USER_AGENT).await {
                Ok(_) => format!(
                    "node.peer_protocol_version of the profile {network} is too old: {client} accepts {protocolversion}"
                ),
                Err(_) => format!(
                    "node.magic of the profile {network} is wrong, or {peer_address} is not a peer port of \
                     {client} with a free slot: {error}"
                ),
            };
            return Err(CallError::Misconfigured(reason));
        }
    };
    let request = json!({ "rules": get_template_rules(network) });
    let result = client.call::<IgnoredAny>("getblocktemplate", [request]).await;
    result.map(drop).map_err(|error| find_template_rules_error(client, &error).unwrap_or(error))
}

/// Returns the error for the profile if `error` of `getblocktemplate` reports a missing rule.
pub(crate) fn find_template_rules_error(
    client: &RpcClient,
    error: &CallError,
) -> Option<CallError> {
    let CallError::Refused { code: INVALID_PARAMETER_CODE, message, .. } = error else {
        return None;
    };
    let reason = format!("node.template_rules of the profile is refused by {client}: {message}");
    Some(CallError::Misconfigured(reason))
}
