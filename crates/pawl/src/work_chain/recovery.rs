//! The part of a genesis that continues a halted network beside the same chain. Rule B18.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::{BitcoinGenesis, BitcoinRecovery, RawBlock, create_receipts};
use pawl_bitcoin_driver::{NodeHash, RpcClient, has_active_block};
use pawl_certificate::{Address, Certificate, Hash, Receipt};
use pawl_node::{STANDARD_ERROR, read_json_file, signer_files::read_guard_export};
use pawl_signer::GuardStatus;

/// Checks that the anchor of `genesis` is the last certified block, as far as `certificate_file` and `guard_files`
/// show. The guards alone do not, since a quorum may have gone on without the survivors.
/// An export's later checkpoint is ignored only if `abandoned_blocks` has its pivot block.
pub async fn build_recovery(
    client: &RpcClient,
    genesis: &BitcoinGenesis,
    certificate_file: &Path,
    guard_files: &[PathBuf],
    abandoned_blocks: &[Hash],
) -> Result<BitcoinRecovery> {
    let Certificate { checkpoint, .. } =
        read_json_file(certificate_file).context("--last-certificate")?;
    let (chain_id, pivot) = (checkpoint.chain_id, checkpoint.get_pivot());
    ensure!(
        has_active_block(client, pivot).await?,
        "--last-certificate certifies block {}, which is not on the chain of {client}",
        pivot.hash
    );
    let anchor_height = genesis.anchor.height;
    ensure!(
        anchor_height == pivot.height,
        "--anchor-height is {anchor_height}, but --last-certificate certifies block {}; another anchor would \
         repeat or skip deposits",
        pivot.height
    );
    let (mut guard_hashes, mut signed_height) = (BTreeSet::new(), pivot.height);
    let (last_height, last_pivot_height) = (checkpoint.height, pivot.height);
    for path in guard_files {
        let (record, name) = (read_guard_export(path)?.record, path.display());
        ensure!(
            record.status == GuardStatus::Exported,
            "{name} has the status {:?}, expected Exported",
            record.status
        );
        if let Some(actual) = record.chain_id {
            ensure!(
                actual == chain_id,
                "{name} is for chain {actual}, but --last-certificate is for {chain_id}"
            );
        }
        guard_hashes.insert(record.compute_hash());
        let certified = record.parent_certificate.iter().map(|it| (&it.checkpoint, true));
        for (checkpoint, is_certified) in
            certified.chain(record.signed.iter().map(|it| (&it.checkpoint, false)))
        {
            let (height, pivot) = (checkpoint.height, checkpoint.get_pivot());
            let may_extend_history = height > last_height
                && pivot.height > last_pivot_height
                && !abandoned_blocks.contains(&pivot.hash);
            if !has_active_block(client, pivot).await? {
                ensure!(
                    !may_extend_history,
                    "{name} records checkpoint {height}, which is later than --last-certificate. Its block at \
                     height {} is not on the chain of {client}, which may be behind. Use a node that has caught \
                     up, or, if the block is on a history that the survivors discard, add --abandon-block {}",
                    pivot.height,
                    pivot.hash
                );
                STANDARD_ERROR.write_line(format_args!(
                    "ABANDONED: {name} records checkpoint {height}, whose block {} is not on the chain of {client}.",
                    pivot.hash
                ));
                continue;
            }
            signed_height = signed_height.max(pivot.height);
            ensure!(
                !(is_certified && may_extend_history),
                "{name} has the certificate of checkpoint {height}, which is later than --last-certificate, so this \
                 anchor would repeat or skip deposits. Use the newest certificate, or, if that checkpoint is on a \
                 history that the survivors discard, add --abandon-block {}",
                pivot.hash
            );
        }
    }
    if signed_height > anchor_height {
        STANDARD_ERROR.write_line(format_args!(
            "A lost signer may have certified block {signed_height}. Configure no border node until the new network has finalized it."
        ));
    }
    let immature_receipts = read_immature_receipts(client, genesis).await?;
    Ok(BitcoinRecovery { guard_hashes: guard_hashes.into_iter().collect(), immature_receipts })
}

pub async fn read_immature_receipts(
    client: &RpcClient,
    genesis: &BitcoinGenesis,
) -> Result<BTreeMap<u64, Vec<Receipt>>> {
    let mut receipts = BTreeMap::new();
    for height in genesis.get_immature_heights() {
        let hash: NodeHash = client.call("getblockhash", [height]).await?;
        let digits: String = client.call("getblock", (hash, 0)).await?;
        let transactions = RawBlock(const_hex::decode(digits)?.into()).decode_transactions();
        let transactions = transactions.with_context(|| format!("cannot decode block {height}"))?;
        let rewards = transactions.iter().take(1).flat_map(|it| create_receipts(it, Address::ZERO));
        receipts.insert(height, rewards.collect());
    }
    Ok(receipts)
}
