//! Executes a stored history again, so that no result depends on the stored state. Rule V1.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::RecoveredEntry;
use pawl_certificate::{Bls, Certificate, Checkpoint, Hash};
use pawl_chain::{Block, Genesis, compute_transactions_root, dag::Dag};
use pawl_dag_sync::{DagBackend, DagConfig, create_gadget_genesis};
use pawl_finality::{
    certificate_chain::load_conflict,
    election::HeightContext,
    retention::load_first_retained_height,
    trusted_history::{CheckpointId, load_search_progress},
};
use pawl_gadget::{ChainBackend, Replica};
use pawl_store::{Store, Table, decode_value};
use rand::SeedableRng;

pub struct Replay {
    source_store: Arc<dyn Store>,
    source_dag: Dag,
    replica: Replica<DagBackend>,
}

impl Replay {
    /// Reads a node's `source_store`, and writes the empty `target_store`.
    pub fn open(
        genesis: &Genesis,
        source_store: Arc<dyn Store>,
        target_store: Arc<dyn Store>,
    ) -> Result<Self> {
        let gadget_genesis = create_gadget_genesis(genesis);
        // A node writes the genesis stake table at its first start.
        ensure!(
            source_store.contains_prefix(Table::StakeTables, &[])?,
            "the chain store of the data directory is empty; use that of a node that has run this chain"
        );
        pawl_gadget::check_identity(
            &*source_store,
            gadget_genesis.chain_id,
            DagBackend::SCHEMA_VERSION,
        )?;
        let first_height = load_first_retained_height(&*source_store)?;
        ensure!(
            first_height == 0,
            "the data directory has no history before checkpoint {first_height}; use that of a node without history.retention"
        );
        let backend = DagBackend::open(
            &DagConfig::default(),
            (genesis, &gadget_genesis),
            target_store.clone(),
            Arc::new(Bls::default()),
            &mut SeedableRng::seed_from_u64(0),
            Duration::ZERO,
        )?;
        Ok(Self {
            source_dag: Dag::open(
                source_store.clone(),
                gadget_genesis.chain_id,
                &genesis.parameters,
                Duration::ZERO,
            )?,
            source_store,
            replica: Replica::open(&gadget_genesis, target_store, backend)?,
        })
    }

    pub fn get_context(&self) -> &HeightContext {
        self.replica.get_context()
    }

    /// The result is not verified.
    pub fn load_certificate(&self, height: u64) -> Result<Option<Certificate>> {
        Ok(self.source_store.load(Table::Certificates, &height.to_be_bytes())?)
    }

    /// Returns whether the source store holds two conflicting certificates.
    pub fn has_conflict(&self) -> Result<bool> {
        Ok(load_conflict(&*self.source_store)?.is_some())
    }

    /// Returns a checkpoint above `height` that the source store records as certified. It need not
    /// be the next: snapshot sync and the search from a trusted checkpoint store later ones.
    pub fn find_later_checkpoint(&self, height: u64) -> Result<Option<CheckpointId>> {
        let mut rows =
            self.source_store.scan(Table::Certificates, &(height + 1).to_be_bytes(), 1)?;
        if let Some((key, value)) = rows.pop() {
            let certificate: Certificate = decode_value(Table::Certificates, &key, &value)?;
            return Ok(Some(CheckpointId::from_checkpoint(&certificate.checkpoint)));
        }
        let progress = load_search_progress(&*self.source_store)?;
        Ok(progress.map(|(trusted, _)| trusted).filter(|trusted| trusted.height > height))
    }

    /// Executes the next checkpoint, and returns it with the transactions that took effect.
    pub fn execute_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<RecoveredEntry> {
        checkpoint.verify_parent(&self.get_context().parent)?;
        let candidates = self.copy_blocks(checkpoint.pivot_hash)?;
        self.replica
            .execute_checkpoint(&checkpoint)?
            .map_err(|divergence| anyhow!("it {divergence}"))?;
        let (reader, height) =
            (self.replica.backend.mirror.state.get().ledger.get_final_reader(), checkpoint.height);
        let mut transaction_hashes = Vec::new();
        for hash in candidates {
            let is_final =
                reader.get_position(&hash)?.is_some_and(|it| it.checkpoint_height == height);
            transaction_hashes.extend(is_final.then_some(hash));
        }
        Ok(RecoveredEntry {
            checkpoint,
            receipts: reader.get_receipts(height)?,
            transaction_hashes,
        })
    }

    /// Copies `pivot_hash` and the blocks in its past that the replica lacks. Returns the hashes of
    /// their transactions that are no transfers.
    fn copy_blocks(&mut self, pivot_hash: Hash) -> Result<BTreeSet<Hash>> {
        let mut transaction_hashes = BTreeSet::new();
        let dag = &mut self.replica.backend.mirror.dag;
        let mut stack = vec![(pivot_hash, false)];
        while let Some((hash, has_dependencies)) = stack.pop() {
            if dag.get_arrival_index(&hash)?.is_some() {
                continue;
            }
            let describe_absence = || {
                format!(
                    "the data directory lacks block {hash}; use that of a signer of this checkpoint"
                )
            };
            let header = self.source_dag.get_summary(&hash)?.with_context(describe_absence)?.header;
            ensure!(
                header.compute_hash() == hash,
                "the stored header of block {hash} has another hash"
            );
            if has_dependencies {
                let transactions =
                    self.source_dag.get_body(&hash)?.with_context(describe_absence)?.to_vec();
                ensure!(
                    compute_transactions_root(&transactions) == header.transactions_root,
                    "the stored body of block {hash} does not match its transactions_root"
                );
                let others = transactions.iter().filter(|it| !it.get_body().action.is_transfer());
                transaction_hashes.extend(others.map(|it| it.get_hash()));
                dag.insert_block(&Block { header, transactions })??;
            } else {
                stack.push((hash, true));
                stack.extend(header.iter_dependencies().map(|hash| (*hash, false)));
            }
        }
        Ok(transaction_hashes)
    }
}
