//! The genesis of a network that joins a chain which already has a history.

use std::{path::PathBuf, time::UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::{BitcoinGenesis, GenesisStake, Network};
use pawl_bitcoin_driver::{
    NodeHash, RpcClient, check_profile, get_tip, has_active_block, identify_network,
};
use pawl_certificate::{BlockId, PROTOCOL_VERSION, Parameters};
use pawl_finality::signer_policy::check_genesis_time;
use serde::Deserialize;

use super::{
    StakeFile, find_output,
    recovery::{read_immature_receipts, was_unspent_at_anchor},
};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// Returns the genesis at the node's block `anchor_height`. `create_parameters` receives its
/// network's defaults.
pub async fn build_genesis(
    client: &RpcClient,
    (name, time_ms): (String, u64),
    anchor_height: u64,
    stake_files: &[PathBuf],
    create_parameters: impl FnOnce(Parameters) -> Result<Parameters>,
) -> Result<BitcoinGenesis> {
    let work_chain = identify_network(client).await?;
    let NodeHash(hash) =
        client.call("getblockhash", [anchor_height]).await.context("--anchor-height")?;
    let stakes = stake_files.iter().map(|path| Ok(StakeFile::load(path)?.stake));
    let mut stakes = stakes.collect::<Result<Vec<_>>>()?;
    // Everyone who has the same inputs derives the same chain id.
    stakes.sort_by_key(|stake| (stake.transaction_hash, stake.output_index));
    Ok(BitcoinGenesis {
        version: PROTOCOL_VERSION,
        name,
        work_chain,
        anchor: BlockId { height: anchor_height, hash },
        time_ms,
        parameters: create_parameters(work_chain.create_default_parameters())?,
        stakes,
        recovery: None,
    })
}

/// Refuses a genesis time with which no node would start, or that never expires. Rule U1.
pub fn check_schedule(genesis: &BitcoinGenesis) -> Result<()> {
    ensure!(genesis.time_ms > 0, "time_ms is 0, so trust would never expire");
    Ok(check_genesis_time(genesis.time_ms, true, UNIX_EPOCH.elapsed()?.as_millis() as u64)?)
}

/// An enforcing node refuses a fork from below the anchor, also before the activation. So on a public
/// network, an anchor that no certificate covers needs a day of blocks after it. Rule B27.
fn check_anchor_depth(network: Network, anchor_height: u64, tip_height: u64) -> Result<()> {
    let min_depth = DAY_MS / network.create_default_parameters().block_interval_ms;
    let depth = tip_height.saturating_sub(anchor_height);
    ensure!(
        network.is_regtest() || depth >= min_depth,
        "the anchor at height {anchor_height} has {depth} blocks after it, and needs {min_depth} on \
         {network}; a reorg past it would leave all pools on a minority chain"
    );
    Ok(())
}

/// Checks that the node's chain has the anchor, and every stake unspent in the anchor or before it.
/// A stake of a recovery may be spent after the anchor, if one of `stake_files` has its transaction.
pub async fn check_against_chain(
    client: &RpcClient,
    genesis: &BitcoinGenesis,
    stake_files: &[PathBuf],
) -> Result<()> {
    #[derive(Deserialize)]
    struct Header {
        height: u64,
    }
    let expected = genesis.work_chain;
    if !matches!(expected, Network::Custom(_)) {
        let actual = identify_network(client).await?;
        ensure!(
            actual == expected,
            "{client} is on the network {actual}, but the genesis is for {expected}"
        );
    }
    // A fork can share block 0 with a built-in network.
    check_profile(client, expected).await?;
    let BlockId { height: anchor_height, hash: expected } = genesis.anchor;
    let NodeHash(actual) = client.call("getblockhash", [anchor_height]).await.context("anchor")?;
    ensure!(
        actual == expected,
        "block {anchor_height} of {client} is {actual}, but the anchor is {expected}"
    );
    if let Some(recovery) = &genesis.recovery {
        let mut expected = read_immature_receipts(client, genesis).await?;
        // A genesis that an earlier release built names no block.
        if recovery.immature_receipts.values().flatten().all(|it| it.block.is_none()) {
            expected.values_mut().flatten().for_each(|it| it.block = None);
        }
        ensure!(
            recovery.immature_receipts == expected,
            "recovery.immature_receipts differs from the coinbase transactions of {client}"
        );
        if let Some(block) = recovery.signed_block {
            ensure!(
                has_active_block(client, block).await?,
                "recovery.signed_block {} is not on the chain of {client}",
                block.hash
            );
        }
    } else {
        check_anchor_depth(genesis.work_chain, anchor_height, get_tip(client).await?.height)?;
    }
    for stake @ GenesisStake { transaction_hash, output_index, .. } in &genesis.stakes {
        let name = format!("stake output {transaction_hash}:{output_index}");
        let output = find_output(client, stake).await?;
        if output.is_none()
            && genesis.recovery.is_some()
            && was_unspent_at_anchor(client, anchor_height, stake, stake_files).await?
        {
            continue;
        }
        let output = output.with_context(|| format!("{name} is spent, or unknown to {client}"))?;
        ensure!(output.confirmations > 0, "{name} is not mined yet");
        let tip: Header = client.call("getblockheader", [output.bestblock]).await?;
        let height = tip.height + 1 - output.confirmations;
        ensure!(
            height <= anchor_height,
            "{name} is in block {height}, after the anchor at {anchor_height}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anchor_on_a_public_network_needs_a_day_of_blocks() {
        for (network, min_depth) in [(Network::Litecoin, 576), (Network::BitcoinTestnet4, 144)] {
            assert!(check_anchor_depth(network, 1000, 1000 + min_depth).is_ok());
            assert!(check_anchor_depth(network, 1000, 999 + min_depth).is_err());
        }
        assert!(check_anchor_depth(Network::LitecoinRegtest, 1000, 1000).is_ok());
    }
}
