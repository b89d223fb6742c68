//! The chain, the ledger and the certificates, and the one step that makes blocks final.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{Certificate, Checkpoint, Committee, Hash, PublicKey, SignatureScheme};
use pawl_chain::{
    Genesis, Parameters,
    dag::{BlockStatus, Dag},
    ledger::{LATEST_STATE_BYTES, Ledger, StateView, TermChange},
    mempool::{MEMPOOL_BYTES, Mempool},
    verifier::Verifier,
};
use pawl_finality::{
    certificate_chain::CertificateChain,
    election::{Election, ElectionParameters, HeightContext, create_genesis_committee},
};
use pawl_gadget::{Persistence, WritePosition};
use pawl_store::{Batch, Store, StoreResult, Table};

use crate::{CheckpointId, EngineError, work_chain::ChainAdapter};

/// Version of the keys and values of all tables.
const SCHEMA_VERSION: u16 = 1;
const IDENTITY_KEY: &[u8] = b"engine/identity";

pub(crate) struct ChainState {
    pub store: Arc<dyn Store>,
    pub scheme: Arc<dyn SignatureScheme>,
    pub chain_id: Hash,
    pub parameters: Parameters,
    pub dag: Dag,
    pub ledger: Ledger,
    pub mempool: Mempool,
    pub verifier: Verifier,
    pub certificates: CertificateChain,
    pub election: Election,
    pub persistence: Persistence,
    /// Why a valid certificate could not be reproduced. The node then finalizes nothing more.
    divergence: Option<String>,
}

/// One executed checkpoint.
pub(crate) struct Finalization {
    pub certificate: Certificate,
    pub committee: Arc<Committee>,
    pub reorg_depth: u64,
}

impl ChainState {
    pub fn open(
        genesis: &Genesis,
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        trusted_checkpoint: Option<CheckpointId>,
        now: Duration,
    ) -> Result<Self, EngineError> {
        genesis.validate()?;
        let (chain_id, parameters) = (genesis.compute_chain_id(), genesis.parameters.clone());
        check_identity(&*store, chain_id)?;
        let Parameters { seat_count, cohort_count, term_length, .. } = parameters;
        let election_parameters = ElectionParameters { seat_count, cohort_count, term_length };
        let stake = genesis.get_stake_table();
        let committee = Arc::new(create_genesis_committee(chain_id, &election_parameters, &stake));
        let seated = Vec::from_iter(committee.get_record().members.iter().map(|m| m.public_key));
        let mut state = Self {
            dag: Dag::open(store.clone(), chain_id, &parameters, now)?,
            ledger: Ledger::open(store.clone(), genesis, &seated, LATEST_STATE_BYTES)?,
            mempool: Mempool::open(store.clone(), MEMPOOL_BYTES)?,
            verifier: Verifier::new(scheme.clone(), chain_id),
            certificates: CertificateChain::open(store.clone(), scheme.clone(), committee.clone())?,
            election: Election::open(store.clone(), election_parameters, committee, &stake)?,
            persistence: Persistence::new(WritePosition::default()),
            divergence: None,
            store,
            scheme,
            chain_id,
            parameters,
        };
        state.certificates.add_committee(state.election.get_context().committee.clone())?;
        state.certificates.set_evidence_terms(state.parameters.evidence_terms);
        if let Some(checkpoint) = trusted_checkpoint {
            state.certificates.set_trusted_checkpoint(checkpoint)?;
        }
        state.check_trusted_history()?;
        // A killed process can leave writes that are readable and not yet durable.
        state.store.sync()?;
        state.persistence = Persistence::new(state.get_write_position());
        Ok(state)
    }

    /// Fails once the stored history is shown not to lead to the trusted checkpoint (rule C13).
    pub fn check_trusted_history(&self) -> Result<(), EngineError> {
        let Some(history) = self.certificates.get_trusted_history() else { return Ok(()) };
        let Some(own) = history.get_foreign_checkpoint() else { return Ok(()) };
        let trusted = history.get_trusted_checkpoint();
        Err(EngineError::Untrusted(match own.height {
            0 => format!("{trusted} belongs to another chain than genesis_file"),
            _ => format!(
                "{trusted} is not on the history in data_directory, which has {own}; correct the \
                 setting, or start with an empty data_directory"
            ),
        }))
    }

    /// Returns whether the certificates end below the trusted checkpoint. Such a node does not vote.
    pub fn is_below_trusted_checkpoint(&self) -> bool {
        self.get_certified_height() < self.certificates.get_trusted_height()
    }

    /// Borrows the parts that a voter reads.
    pub fn split_for_voter(&mut self) -> (ChainAdapter<'_>, &HeightContext, &CertificateChain) {
        let durable_position = self.persistence.get_durable_position();
        let Self { dag, ledger, store, parameters, election, certificates, .. } = self;
        let confirmation_delay = parameters.get_confirmation_delay();
        let chain =
            ChainAdapter { dag, ledger, store: &**store, durable_position, confirmation_delay };
        (chain, election.get_context(), certificates)
    }

    pub fn get_write_position(&self) -> WritePosition {
        WritePosition {
            checkpoint_height: self.get_checkpoint().height,
            arrival_index_end: self.dag.get_next_arrival_index(),
        }
    }

    /// Returns the newest executed checkpoint.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.election.get_context().parent
    }

    pub fn get_certified_height(&self) -> u64 {
        self.certificates.get_newest().height
    }

    /// Returns whether there is a verified certificate that has not been executed.
    pub fn is_behind(&self) -> bool {
        self.get_checkpoint().height < self.get_certified_height()
    }

    pub fn get_term(&self) -> u64 {
        self.election.get_context().committee.get_record().term
    }

    /// Yields the current committee and, once it is drawn, the next.
    pub fn iter_committees(&self) -> impl Iterator<Item = &Arc<Committee>> {
        let current = &self.election.get_context().committee;
        std::iter::once(current).chain(self.election.get_upcoming_committee())
    }

    pub fn is_member(&self, key: &PublicKey) -> bool {
        self.iter_committees().any(|committee| committee.find_member(key).is_some())
    }

    pub fn is_staked(&self, key: &PublicKey) -> StoreResult<bool> {
        Ok(self.is_member(key) || self.ledger.get_stake(key, StateView::Final)?.is_some())
    }

    pub fn has_block(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.dag.get_status(hash)?.is_some())
    }

    /// Returns whether a child of `parent` is live, or `None` if `parent` is not held.
    pub fn is_extendable(&self, parent: &Hash) -> StoreResult<Option<bool>> {
        if *parent == self.dag.get_checkpoint().hash {
            return Ok(Some(true));
        }
        Ok(self.dag.get_status(parent)?.map(|status| status == BlockStatus::Live))
    }

    pub fn is_halted(&self) -> bool {
        self.divergence.is_some() || self.certificates.get_conflict().is_some()
    }

    /// Returns why the node reports no new finality, if it has stopped (rule R3).
    pub fn get_halt_reason(&self) -> Option<String> {
        let conflict = self.certificates.get_conflict().map(|conflict| {
            format!(
                "valid certificate {} at height {} conflicts with this node's {}; export the \
                 evidence with pawl_getConflict",
                conflict.other.checkpoint_hash,
                conflict.other.checkpoint.height,
                conflict.own.checkpoint_hash,
            )
        });
        conflict.or_else(|| self.divergence.clone())
    }

    /// Executes the next certificate if its blocks are present (rule R1). Writes without a sync.
    pub fn finalize_next(&mut self) -> StoreResult<Option<Finalization>> {
        if !self.is_behind() || self.is_halted() || !self.certificates.is_trusted() {
            return Ok(None);
        }
        let height = self.get_checkpoint().height + 1;
        let Some(certificate) = self.certificates.get_certificate(height)? else { return Ok(None) };
        let checkpoint = &certificate.checkpoint;
        let pivot = &checkpoint.pivot_hash;
        if !self.has_block(pivot)? {
            return Ok(None);
        }
        if let Some(difference) = self.find_difference(checkpoint)? {
            self.divergence = Some(format!("the certificate at height {height} {difference}"));
            return Ok(None);
        }
        let committee = self.election.get_context().committee.clone();
        let term_change = self.election.get_handoff(checkpoint).map(|handoff| TermChange {
            seated_keys: handoff.seated_keys,
            absent_keys: handoff.absent_keys,
        });
        let mut batch = Batch::default();
        let stake =
            self.ledger.finalize(&self.dag, height, pivot, term_change.as_ref(), &mut batch)?;
        let reorg_depth =
            self.dag.finalize(height, pivot, checkpoint.required_block, &mut batch)?;
        self.election.apply_checkpoint(checkpoint, stake, &mut batch)?;

        self.store.write(batch)?;
        if term_change.is_some() {
            self.certificates.add_committee(self.election.get_context().committee.clone())?;
        }
        Ok(Some(Finalization { certificate, committee, reorg_depth }))
    }

    /// Explains how `checkpoint` differs from what this node computes for its pivot block.
    fn find_difference(&mut self, checkpoint: &Checkpoint) -> StoreResult<Option<&'static str>> {
        if self.dag.limit_checkpoint(&checkpoint.pivot_hash)? != Some(checkpoint.get_pivot()) {
            return Ok(Some("names a block that does not extend the checkpoint before it"));
        }
        let execution = self.ledger.execute(&self.dag, &checkpoint.pivot_hash)?;
        if (execution.block_count, execution.receipt_count, execution.receipts_root)
            != (checkpoint.block_count, checkpoint.receipt_count, checkpoint.receipts_root)
        {
            return Ok(Some("has receipts that this node's execution does not reproduce"));
        }
        if checkpoint.next_committee_hash != self.election.get_context().next_committee_hash {
            return Ok(Some("names a next committee that this node's draw does not reproduce"));
        }
        Ok(None)
    }
}

/// Binds a new store to the schema version and the chain, and refuses a store of any other.
fn check_identity(store: &dyn Store, chain_id: Hash) -> Result<(), EngineError> {
    let reason = match store.load::<(u16, Hash)>(Table::Metadata, IDENTITY_KEY)? {
        None => {
            let mut batch = Batch::default();
            batch.put(Table::Metadata, IDENTITY_KEY, &(SCHEMA_VERSION, chain_id));
            return Ok(store.write(batch)?);
        }
        Some((SCHEMA_VERSION, stored_id)) if stored_id == chain_id => return Ok(()),
        Some((SCHEMA_VERSION, stored_id)) => {
            format!("it holds chain {stored_id}, but the genesis file describes chain {chain_id}")
        }
        Some((version, _)) => format!("its schema version is {version}, expected {SCHEMA_VERSION}"),
    };
    Err(EngineError::Incompatible(reason))
}
