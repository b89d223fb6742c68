//! The certified checkpoints, and how far this node has executed them.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{Certificate, Checkpoint, Committee, Hash, PROTOCOL_VERSION, PublicKey};
use pawl_finality::{certificate_chain::CertificateChain, election::Election};
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::{error, warn};

use crate::{
    ChainBackend, EngineError, GadgetConfig, GadgetGenesis,
    snapshot::Archive,
    state_root::{StateHasher, StateRootTracker, get_due_state_height},
};

/// How a valid certificate differs from what this node computes.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Divergence {
    #[error("names a block that does not extend the checkpoint before it")]
    Pivot,
    #[error("has receipts that this node's execution does not reproduce")]
    Receipts,
    #[error("names a next committee that this node's draw does not reproduce")]
    NextCommittee,
    #[error("lacks the state root that is due, or states one that is not")]
    StateRoot,
}

/// The Unix time, in milliseconds, at which this node last executed a checkpoint without a certified time.
const EXECUTION_TIME_KEY: &[u8] = b"engine/execution-time";

pub struct CheckpointChain {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) certificates: CertificateChain,
    pub(crate) election: Election,
    state_root: StateRootTracker,
    /// Set if the next certificate cannot be reproduced. The node then finalizes nothing more.
    divergence: Option<Divergence>,
    /// The row of `EXECUTION_TIME_KEY`.
    execution_time_ms: Option<u64>,
    /// The Unix time on the wall clock. Unlike the time of `certificates`, it follows each step.
    pub(crate) wall_time: Duration,
}

/// One executed checkpoint.
pub(crate) struct Finalization {
    pub certificate: Certificate,
    pub committee: Arc<Committee>,
    pub reorg_depth: u64,
}

impl CheckpointChain {
    pub(crate) fn open<B: ChainBackend>(
        genesis: &GadgetGenesis,
        config: &GadgetConfig,
        now: Duration,
    ) -> Result<Self, EngineError> {
        let (store, scheme) = (config.store.clone(), config.scheme.clone());
        let committee = Arc::new(genesis.create_committee());
        let mut certificates = CertificateChain::open(store.clone(), scheme, committee.clone())?;
        let election =
            Election::open(store.clone(), genesis.parameters, committee, &genesis.stake_table)?
                .with_anchor(genesis.anchor);
        certificates.add_committee(election.get_context().committee.clone())?;
        certificates.set_evidence_terms(election.get_context().parameters.evidence_terms);
        if let Some(checkpoint) = config.trusted_checkpoint {
            let first_retained_height = certificates.get_first_retained_height();
            if (1..first_retained_height).contains(&checkpoint.height)
                && certificates.get_certificate(checkpoint.height)?.is_none()
            {
                return Err(EngineError::PrunedTrustedCheckpoint {
                    trusted: checkpoint,
                    first_retained_height,
                });
            }
            certificates.set_trusted_checkpoint(checkpoint, config.trust_confirmed_at)?;
        }
        certificates.set_unix_time(config.unix_time_origin + now);
        let state_root =
            StateRootTracker::open::<B>(store.clone(), election.get_context().parent.height)?;
        let execution_time_ms = store.load(Table::Metadata, EXECUTION_TIME_KEY)?;
        let mut chain = Self {
            store,
            certificates,
            election,
            state_root,
            divergence: None,
            execution_time_ms,
            wall_time: config.unix_time_origin + now,
        };
        chain.update_expected_root();
        chain.check_trusted_history()?;
        chain.check_next_version()?;
        if let Some(expiry) = chain.certificates.get_expiry()
            && !(config.allows_expired_genesis && chain.get_certified_height() == 0)
        {
            return Err(EngineError::ExpiredHistory(expiry));
        }
        Ok(chain)
    }

    /// Fails once the stored history is shown not to lead to the trusted checkpoint (rule C13).
    pub(crate) fn check_trusted_history(&self) -> Result<(), EngineError> {
        let Some(history) = self.certificates.get_trusted_history() else { return Ok(()) };
        let Some(own) = history.get_foreign_checkpoint() else { return Ok(()) };
        let trusted = history.get_trusted_checkpoint();
        Err(match own.height {
            0 => EngineError::ForeignTrustedCheckpoint { trusted },
            _ => EngineError::UntrustedHistory { trusted, own },
        })
    }

    /// Fails before a handoff to a protocol version that this release does not know (rule U5).
    pub(crate) fn check_next_version(&self) -> Result<(), EngineError> {
        let context = self.election.get_context();
        match context.get_due_announcement().map(|announcement| announcement.version) {
            Some(version) if version > PROTOCOL_VERSION => {
                Err(EngineError::UnknownVersion { version, height: context.parent.height + 1 })
            }
            _ => Ok(()),
        }
    }

    pub fn get_certificates(&self) -> &CertificateChain {
        &self.certificates
    }

    pub fn get_election(&self) -> &Election {
        &self.election
    }

    /// Returns a value that changes with each certificate, execution and state root, a halt and the trust.
    pub(crate) fn get_revision(&self) -> [u64; 3] {
        let flags = u64::from(self.is_waiting_for_state_root()) << 2
            | u64::from(self.is_halted()) << 1
            | u64::from(self.certificates.is_trusted());
        [self.get_certified_height(), self.get_executed().height, flags]
    }

    pub fn get_chain_id(&self) -> Hash {
        self.get_executed().chain_id
    }

    /// Returns the newest executed checkpoint.
    pub fn get_executed(&self) -> &Checkpoint {
        &self.election.get_context().parent
    }

    pub fn get_certified_height(&self) -> u64 {
        self.certificates.get_newest().height
    }

    /// Returns the number of verified certificates that have not been executed.
    pub fn count_unexecuted(&self) -> u64 {
        self.get_certified_height() - self.get_executed().height
    }

    pub fn is_behind(&self) -> bool {
        self.count_unexecuted() > 0
    }

    /// Returns whether nothing is executed after an installed snapshot, which a later checkpoint certified.
    pub fn is_at_snapshot(&self) -> bool {
        self.get_executed().height < self.certificates.get_first_retained_height()
    }

    /// Returns whether the certificates end below the trusted checkpoint.
    pub fn is_below_trusted_checkpoint(&self) -> bool {
        self.get_certified_height() < self.certificates.get_trusted_height()
    }

    /// Returns whether the newest committee may have retired (rules C13 and U6). Such a node does not vote.
    pub fn is_committee_untrusted(&self) -> bool {
        self.is_below_trusted_checkpoint() || self.certificates.get_expiry().is_some()
    }

    /// Returns the committee for the height after the newest executed checkpoint.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.election.get_context().committee
    }

    /// Yields the current committee and, once it is drawn, the next.
    pub fn iter_committees(&self) -> impl Iterator<Item = &Arc<Committee>> {
        std::iter::once(self.get_committee()).chain(self.election.get_upcoming_committee())
    }

    pub fn is_member(&self, key: &PublicKey) -> bool {
        self.iter_committees().any(|committee| committee.find_member(key).is_some())
    }

    pub fn is_halted(&self) -> bool {
        self.divergence.is_some() || self.certificates.get_conflict().is_some()
    }

    /// Returns why the node reports no new finality, if it has stopped (rule R3).
    pub fn get_halt_reason(&self) -> Option<String> {
        if let Some(conflict) = self.certificates.get_conflict() {
            return Some(format!(
                "valid certificate {} at height {} conflicts with this node's {}; export the \
                 evidence with pawl_getConflict",
                conflict.other.checkpoint_hash,
                conflict.other.checkpoint.height,
                conflict.own.checkpoint_hash,
            ));
        }
        let height = self.get_executed().height + 1;
        self.divergence.map(|divergence| format!("the certificate at height {height} {divergence}"))
    }

    /// Returns the computation to continue. Its result goes to [`Self::record_hash_progress`].
    pub(crate) fn take_state_hasher(&mut self) -> Option<StateHasher> {
        self.state_root.take_hasher()
    }

    pub(crate) fn record_hash_progress(&mut self, hasher: StateHasher) -> StoreResult<()> {
        self.state_root.record_progress(hasher)?;
        self.update_expected_root();
        Ok(())
    }

    pub(crate) fn is_computing_state_root(&self) -> bool {
        self.state_root.is_computing()
    }

    pub(crate) fn get_snapshot_archive(&self) -> &Archive {
        &self.state_root.archive
    }

    fn update_expected_root(&mut self) {
        self.election
            .set_state_root(self.state_root.get_expected_root(self.election.get_context()));
    }

    fn is_waiting_for_state_root(&self) -> bool {
        self.state_root.is_blocking_execution(self.election.get_context())
    }

    /// Returns the time since the certified time of `checkpoint`, or without one since the newest
    /// execution. Both survive a restart.
    pub(crate) fn compute_checkpoint_age(&self, checkpoint: &Checkpoint) -> Option<Duration> {
        let time_ms = match checkpoint.time_ms {
            0 => self.execution_time_ms?,
            time_ms => time_ms,
        };
        Some(self.wall_time.saturating_sub(Duration::from_millis(time_ms)))
    }

    /// Dates the executed checkpoint now, if it has no time. Writes without a sync.
    pub(crate) fn initialize_checkpoint_time(&mut self) -> StoreResult<()> {
        if self.compute_checkpoint_age(self.get_executed()).is_some() {
            return Ok(());
        }
        let mut batch = Batch::default();
        self.put_execution_time(&mut batch);
        self.store.write(batch)
    }

    fn put_execution_time(&mut self, batch: &mut Batch) {
        let time_ms = self.execution_time_ms.insert(self.wall_time.as_millis() as u64);
        batch.put(Table::Metadata, EXECUTION_TIME_KEY, time_ms);
    }

    /// Executes the next certificate if its blocks are present (rule R1). Writes without a sync.
    pub(crate) fn execute_next(
        &mut self,
        backend: &mut impl ChainBackend,
    ) -> StoreResult<Option<Finalization>> {
        if !self.is_behind()
            || self.is_halted()
            || !self.certificates.is_trusted()
            || self.is_waiting_for_state_root()
        {
            return Ok(None);
        }
        let height = self.get_executed().height + 1;
        let Some(certificate) = self.certificates.get_certificate(height)? else { return Ok(None) };
        let checkpoint = &certificate.checkpoint;
        if !backend.is_checkpoint_ready(checkpoint)? {
            return Ok(None);
        }
        if backend.limit_checkpoint(&checkpoint.pivot_hash)? == Some(checkpoint.get_pivot())
            && backend.poll_execution(&checkpoint.pivot_hash)?.is_pending()
        {
            return Ok(None);
        }
        self.divergence = find_divergence(&self.election, backend, checkpoint)?;
        if let Some(divergence) = self.divergence {
            error!(height, ?divergence, "a certificate cannot be reproduced");
            return Ok(None);
        }
        self.state_root.check_root(checkpoint)?;
        let (committee, handoff) =
            (self.get_committee().clone(), self.election.get_handoff(checkpoint));
        let (is_handoff, mut batch) = (handoff.is_some(), Batch::default());
        let effects = backend.finalize_checkpoint(checkpoint, handoff, &mut batch)?;
        self.election.apply_checkpoint(checkpoint, effects.stake_table, &mut batch)?;
        self.state_root.add_undo_rows(height, &mut batch)?;
        if let Some(change) = &checkpoint.announcement {
            warn!(height, ?change, "the committee has announced a change for the next term");
        }
        if is_handoff {
            self.state_root.freeze_state(&self.election, self.get_certified_height(), &mut batch);
        }
        if checkpoint.time_ms == 0 {
            self.put_execution_time(&mut batch);
        }
        self.store.write(batch)?;
        self.update_expected_root();
        if is_handoff {
            self.state_root.start_computation(height)?;
            self.certificates.add_committee(self.get_committee().clone())?;
            let context = self.election.get_context();
            self.certificates.set_evidence_terms(context.parameters.evidence_terms);
            backend.set_parameters(context.get_version(), &context.parameters)?;
        }
        Ok(Some(Finalization { certificate, committee, reorg_depth: effects.reorg_depth }))
    }
}

pub(crate) fn find_divergence(
    election: &Election,
    backend: &mut impl ChainBackend,
    checkpoint: &Checkpoint,
) -> StoreResult<Option<Divergence>> {
    if backend.limit_checkpoint(&checkpoint.pivot_hash)? != Some(checkpoint.get_pivot()) {
        return Ok(Some(Divergence::Pivot));
    }
    let summary = backend.execute(&checkpoint.pivot_hash)?;
    if (summary.block_count, summary.receipt_count, summary.receipts_root)
        != (checkpoint.block_count, checkpoint.receipt_count, checkpoint.receipts_root)
    {
        return Ok(Some(Divergence::Receipts));
    }
    if checkpoint.state_root.map(|it| it.height) != get_due_state_height(election.get_context()) {
        return Ok(Some(Divergence::StateRoot));
    }
    let next_committee = election.get_context().find_next_committee(checkpoint);
    Ok(next_committee.is_none().then_some(Divergence::NextCommittee))
}
