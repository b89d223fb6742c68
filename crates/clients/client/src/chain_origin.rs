//! What a chain id commits to. A node proves it with the bytes that hash to that id. Rule V11.

use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use pawl_api::{PreimagePage, methods::GetChainIdPreimage};
use pawl_bitcoin_types::NetworkStart;
use pawl_certificate::{Hash, RecoveryPoint};
use sha2::{Digest, Sha256};

use crate::{Client, anchor::fetch_from_any_node};

/// The start of the preimage that is kept. It exceeds the fields that are read.
const PREFIX_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainOrigin {
    /// The end of the halted chain that this chain continues.
    pub recovery_point: Option<RecoveryPoint>,
    /// The confirmation delay of a genesis of protocol version 1, whose records have none.
    pub version_1_delay: Option<Duration>,
    /// Beside a Bitcoin-family chain.
    pub network_start: Option<NetworkStart>,
}

/// Returns the first [`PREFIX_BYTES`] of the preimage of `chain_id` and its length, once it has verified all of it.
async fn download_prefix(client: &Client, chain_id: Hash) -> Result<(Vec<u8>, u64)> {
    let (mut hasher, mut prefix, mut length) = (Sha256::new(), Vec::new(), 0);
    for page_index in 0..u32::MAX {
        let query = GetChainIdPreimage { page_index: Some(page_index) };
        let PreimagePage { data, page_count } = client.call(query).await?;
        let bytes = const_hex::decode(data)?;
        ensure!(!bytes.is_empty(), "page {page_index} of the chain id's preimage is empty");
        hasher.update(&bytes);
        length += bytes.len() as u64;
        prefix.extend(bytes.iter().take(PREFIX_BYTES - prefix.len()));
        if page_index + 1 >= page_count {
            break;
        }
    }
    let actual = Hash(hasher.finalize().into());
    ensure!(actual == chain_id, "its genesis hashes to chain {actual}, expected {chain_id}");
    Ok((prefix, length))
}

impl ChainOrigin {
    /// Downloads the preimage of the trusted `chain_id` from one node, in constant memory, and verifies it.
    pub async fn fetch(client: &Client, chain_id: Hash) -> Result<Self> {
        let (prefix, length) = download_prefix(client, chain_id).await?;
        let network_start = NetworkStart::from_chain_id_preimage(&prefix, length);
        Ok(Self { network_start, ..Self::parse_prefix(&mut &prefix[..])? })
    }

    fn parse_prefix(bytes: &mut &[u8]) -> std::io::Result<Self> {
        let mut origin = Self::default();
        match String::deserialize(bytes)?.as_str() {
            "pawl/recovery" => origin.recovery_point = Some(RecoveryPoint::deserialize(bytes)?),
            "pawl/genesis" => {
                let (version, _name, _difficulty, delay_ms) =
                    <(u16, String, u64, u64)>::deserialize(bytes)?;
                origin.version_1_delay = (version == 1).then(|| Duration::from_millis(delay_ms));
            }
            _ => {}
        }
        Ok(origin)
    }
}

/// As [`ChainOrigin::fetch`]. Waits, without a time limit, until one of `clients` proves the origin.
pub async fn fetch_chain_origin(clients: &[Client], chain_id: Hash) -> ChainOrigin {
    let fetch_origin = |client| ChainOrigin::fetch(client, chain_id);
    fetch_from_any_node(clients, "the origin of the chain", fetch_origin).await
}

/// Returns up to 1,024 bytes of the start of the verified preimage of `chain_id`, which name the kind of chain
/// and its network. Waits as [`fetch_chain_origin`] does.
pub async fn fetch_preimage_prefix(clients: &[Client], chain_id: Hash) -> Vec<u8> {
    let fetch_prefix = |client| download_prefix(client, chain_id);
    fetch_from_any_node(clients, "the network of the chain", fetch_prefix).await.0
}
