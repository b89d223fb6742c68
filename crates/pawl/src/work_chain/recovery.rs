//! The part of a genesis that continues a halted network beside the same chain. Rule B18.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, Transaction, TxOut, consensus::encode::deserialize_hex};
use pawl_bitcoin::{
    BitcoinGenesis, BitcoinRecovery, BlockTransaction, GenesisStake, RawBlock, convert_hash,
    create_receipts,
};
use pawl_bitcoin_driver::{NodeHash, RpcClient, get_tip, has_active_block};
use pawl_certificate::{
    Address, BlockId, Certificate, Hash, ProtocolVersion, PublicKey, Receipt, Seats,
};
use pawl_node::{STANDARD_ERROR, read_json_file, signer_files::read_guard_export};
use pawl_signer::{GuardExport, GuardRecord, GuardStatus};
use serde::de::IgnoredAny;

use super::StakeFile;

/// The options of `pawl genesis new` that continue a halted network.
#[derive(clap::Args)]
pub struct RecoveryOptions {
    /// With --anchor-height: the survivors' files from `pawl key export-guard`, to continue a halted
    /// network whose last certified block is the anchor
    #[arg(long = "guard", value_name = "FILE", num_args = 1.., requires_all = ["anchor_height", "last_certificate"])]
    guard_files: Vec<PathBuf>,
    /// With --guard: the newest certificate that a surviving node has, from `pawl_getCertificate`
    #[arg(long, value_name = "FILE", requires = "guard_files")]
    last_certificate: Option<PathBuf>,
    /// With --guard: blocks of a discarded history that an export records after --last-certificate
    #[arg(long = "abandon-block", value_name = "HASH", num_args = 1.., requires = "guard_files")]
    abandoned_blocks: Vec<Hash>,
    /// With --guard: the genesis files of earlier attempts at this recovery, which got no certificate
    #[arg(long = "replaces", value_name = "FILE", num_args = 1.., requires = "guard_files")]
    replaced_files: Vec<PathBuf>,
}

/// A block that an input file records for a checkpoint.
struct RecordedBlock<'a> {
    path: &'a Path,
    block: BlockId,
    /// Whether the checkpoint is higher than the last certificate of its chain.
    is_later: bool,
    is_certified: bool,
}

impl RecoveryOptions {
    /// Makes `genesis` continue the halted network, if the options name one. Checks that its anchor is the
    /// last certified block, as far as the certificate and the exports show. The guards alone do not, since a
    /// quorum may have gone on without the survivors.
    pub async fn add_recovery(
        &self,
        client: &RpcClient,
        genesis: &mut BitcoinGenesis,
    ) -> Result<()> {
        let Some(certificate_file) = &self.last_certificate else { return Ok(()) };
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
        // The height of the last certificate of each chain that an export may be for.
        let mut last_heights = BTreeMap::from([(chain_id, checkpoint.height)]);
        let (mut blocks, mut guard_hashes) = (Vec::new(), BTreeMap::new());
        for path in &self.replaced_files {
            let replaced: BitcoinGenesis = read_json_file(path).context("--replaces")?;
            ensure!(
                replaced.recovery.is_some() && replaced.anchor == genesis.anchor,
                "--replaces {} is not a recovery with the anchor {}",
                path.display(),
                genesis.anchor.hash
            );
            last_heights.entry(replaced.compute_chain_id()).or_insert(0);
            let create_entry =
                |block| RecordedBlock { path, block, is_later: true, is_certified: false };
            blocks.extend(replaced.get_signed_block().map(create_entry));
        }
        for path in &self.guard_files {
            let GuardExport { record, recovery_time_ms } =
                read_guard_export(path, genesis.time_ms)?;
            let name = path.display();
            if recovery_time_ms.is_none() {
                STANDARD_ERROR.write_line(format_args!(
                    "UNSIGNED: anyone may have removed a signed block from {name}. Ask its signer for an export \
                     with --recovery-time."
                ));
            }
            let GuardRecord { status, public_key, .. } = record;
            ensure!(
                status == GuardStatus::Exported,
                "{name} has the status {status:?}, expected Exported"
            );
            let actual = record.chain_id.unwrap_or(chain_id);
            let last_height = *last_heights.get(&actual).with_context(|| {
                format!(
                    "{name} is for chain {actual}, but --last-certificate is for {chain_id}; if that chain is \
                     a recovery that got no certificate, give its genesis as --replaces"
                )
            })?;
            // Each listed guard can be renewed, and two would sign independently.
            let hash = record.compute_hash();
            ensure!(
                *guard_hashes.entry(public_key).or_insert(hash) == hash,
                "two guard exports have public_key {public_key}"
            );
            let certified = record.parent_certificate.iter().map(|it| (&it.checkpoint, true));
            let checkpoints =
                certified.chain(record.signed.iter().map(|it| (&it.checkpoint, false)));
            blocks.extend(checkpoints.map(|(checkpoint, is_certified)| RecordedBlock {
                path,
                block: checkpoint.get_pivot(),
                is_later: checkpoint.height > last_height,
                is_certified,
            }));
        }
        // Rule V5 relies on times that never decrease from a chain to its successor.
        genesis.time_ms = genesis.time_ms.max(checkpoint.time_ms);
        genesis.recovery = Some(BitcoinRecovery {
            guard_hashes: Vec::from_iter(BTreeSet::from_iter(guard_hashes.values().copied())),
            immature_receipts: read_immature_receipts(client, genesis).await?,
            signed_block: self.find_signed_block(client, anchor_height, blocks).await?,
        });
        genesis.validate()?;
        check_exported_seats(genesis, |key| guard_hashes.contains_key(key))
    }

    /// Returns the highest of `blocks` that may be certified after the anchor, and is not abandoned.
    /// All of those must be on the node's chain, so they are its ancestors.
    async fn find_signed_block(
        &self,
        client: &RpcClient,
        anchor_height: u64,
        blocks: Vec<RecordedBlock<'_>>,
    ) -> Result<Option<BlockId>> {
        let mut signed_block = None;
        for RecordedBlock { path, block, is_later, is_certified } in blocks {
            let (name, BlockId { height, hash }) = (path.display(), block);
            let is_active = has_active_block(client, block).await?;
            if !is_later || height <= anchor_height || self.abandoned_blocks.contains(&hash) {
                if !is_active || height > anchor_height {
                    STANDARD_ERROR.write_line(format_args!(
                        "ABANDONED: {name} records block {hash} at height {height}, which the new network need not keep."
                    ));
                }
                continue;
            }
            ensure!(
                is_active,
                "{name} records a checkpoint that is later than --last-certificate. Its block at height \
                 {height} is not on the chain of {client}, which may be behind. Use a node that has caught up, \
                 or, if the block is on a history that the survivors discard, add --abandon-block {hash}"
            );
            ensure!(
                !is_certified,
                "{name} has a certificate that is later than --last-certificate, so this anchor would repeat or \
                 skip deposits. Use the newest certificate, or, if that checkpoint is on a history that the \
                 survivors discard, add --abandon-block {hash}"
            );
            signed_block = signed_block.max(Some(block));
        }
        if let Some(BlockId { height, hash }) = signed_block {
            STANDARD_ERROR.write_line(format_args!(
                "A lost signer may have certified block {hash} at height {height}, so the new network keeps it."
            ));
        }
        Ok(signed_block)
    }
}

/// A key without an export gets a guard only from a quorum of the others. Rule G7.
fn check_exported_seats(
    genesis: &BitcoinGenesis,
    has_export: impl Fn(&PublicKey) -> bool,
) -> Result<()> {
    let committee = genesis.create_gadget_genesis().create_committee();
    let (exported, others): (Vec<_>, Vec<_>) =
        committee.get_record().members.iter().partition(|it| has_export(&it.public_key));
    let (seat_count, quorum) =
        (exported.iter().map(|it| it.seats).sum::<Seats>(), committee.get_quorum());
    ensure!(
        seat_count >= quorum,
        "the keys with a guard export have {seat_count} seats, and the network needs {quorum} to start. Add the \
         export, which a lost guard has too, or leave out the stake of: {}",
        Vec::from_iter(others.iter().map(|it| it.public_key.to_string())).join(", ")
    );
    Ok(())
}

async fn read_block(client: &RpcClient, height: u64) -> Result<(BlockId, Vec<BlockTransaction>)> {
    let hash: NodeHash = client.call("getblockhash", [height]).await?;
    let digits: String = client.call("getblock", (hash, 0)).await?;
    let transactions = RawBlock(const_hex::decode(digits)?.into()).decode_transactions();
    let transactions = transactions.with_context(|| format!("cannot decode block {height}"))?;
    Ok((BlockId { height, hash: hash.0 }, transactions))
}

pub async fn read_immature_receipts(
    client: &RpcClient,
    genesis: &BitcoinGenesis,
) -> Result<BTreeMap<u64, Vec<Receipt>>> {
    let mut receipts = BTreeMap::new();
    for height in genesis.get_immature_heights() {
        let (block, transactions) = read_block(client, height).await?;
        let block = ProtocolVersion(genesis.version).has_receipt_blocks().then(|| Box::new(block));
        let rewards = transactions.iter().take(1).flat_map(|it| create_receipts(it, Address::ZERO));
        receipts.insert(height, rewards.map(|it| Receipt { block: block.clone(), ..it }).collect());
    }
    Ok(receipts)
}

/// Returns whether the output of `stake`, which the node reports as spent, was created up to `anchor_height`
/// and spent after it, as by a renewal during the halt. One of `stake_files` must prove its amount and script.
pub async fn was_unspent_at_anchor(
    client: &RpcClient,
    anchor_height: u64,
    stake: &GenesisStake,
    stake_files: &[PathBuf],
) -> Result<bool> {
    let files = stake_files.iter().map(|path| StakeFile::load(path)).collect::<Result<Vec<_>>>()?;
    let expected = TxOut {
        value: bitcoin::Amount::from_sat(stake.amount.0),
        script_pubkey: stake.lock.create_output_script(),
    };
    let lock = (files.iter().flat_map(|file| file.transactions.iter().chain(&file.unsigned_lock)))
        .filter_map(|digits| deserialize_hex::<Transaction>(digits).ok())
        .find(|it| convert_hash(it.compute_txid()) == stake.transaction_hash)
        .filter(|it| it.output.get(stake.output_index as usize) == Some(&expected));
    let Some(lock) = lock else { return Ok(false) };
    let outpoint = OutPoint::new(lock.compute_txid(), stake.output_index);
    // This excludes the mempool, and precedes the search so that no block is missed.
    let parameters = (NodeHash(stake.transaction_hash), stake.output_index, false);
    let is_unspent = client.call::<Option<IgnoredAny>>("gettxout", parameters).await?.is_some();
    for height in anchor_height + 1..=get_tip(client).await?.height {
        for transaction in read_block(client, height).await?.1 {
            if transaction.hash == stake.transaction_hash {
                return Ok(false);
            }
            if transaction.body.input.iter().any(|input| input.previous_output == outpoint) {
                return Ok(true);
            }
        }
    }
    Ok(is_unspent)
}
