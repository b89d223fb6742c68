//! Decides when a node with a retention may replace its history by a snapshot. Rule N3.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_certificate::{Certificate, Checkpoint};
use pawl_finality::retention::{MIN_RETAINED_TERMS, load_archived_heights};
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::warn;

use super::{DownloadStage, GapAcceptance, SnapshotSync, Stall, install::install_snapshot};
use crate::{
    ChainBackend, CheckpointChain, Context, EngineError, Event, GadgetConfig, GadgetGenesis,
    RequestId, history::Archives, lag::TOLERATED_LAG_HEIGHTS,
};

/// The row `v1` is ignored, because release 0.3.0 left it set on nodes that had caught up.
const INITIAL_SYNC_KEY: &[u8] = b"snapshot/v2/is_initial_sync";
/// Ends the initial sync if the wall clock is ahead, or finality has paused.
const MIN_CURRENT_DURATION: Duration = Duration::from_secs(5);

/// For a node without a [`Restorer`], which does not record when it has caught up.
pub(crate) fn end_initial_sync(store: &dyn Store) -> StoreResult<()> {
    if store.load(Table::Metadata, INITIAL_SYNC_KEY)? != Some(true) {
        return Ok(());
    }
    save_initial_sync(store, false)
}

fn save_initial_sync(store: &dyn Store, is_initial_sync: bool) -> StoreResult<()> {
    let mut batch = Batch::default();
    batch.put(Table::Metadata, INITIAL_SYNC_KEY, &is_initial_sync);
    store.write(batch)
}

/// What an installation does with the stored history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Installation {
    Replacement,
    /// It stays, because the operator has accepted a gap (rule N9).
    AcceptedGap,
    /// It stays, because no archive has confirmed a copy (rule N10).
    LastCopy,
}

pub(crate) struct Restorer<M> {
    config: GadgetConfig,
    genesis: GadgetGenesis,
    retention: Duration,
    /// Whether the node started empty and has never caught up. Any peer can make such a node execute
    /// a genuine prefix of the history, whose continuation the other peers have pruned.
    is_initial_sync: bool,
    /// During the initial sync, since when the node has had a lease and no proven lag.
    current_since: Option<Duration>,
    gap_acceptance: Option<GapAcceptance>,
    pub sync: Option<SnapshotSync<M>>,
    /// Follows the ids of earlier syncs, whose responses may still arrive.
    next_request_id: RequestId,
}

impl<M: BorshSerialize + Clone> Restorer<M> {
    pub fn open(
        config: &GadgetConfig,
        genesis: &GadgetGenesis,
        retention: Duration,
        checkpoints: &CheckpointChain,
    ) -> StoreResult<Self> {
        let is_initial_sync =
            config.store.load(Table::Metadata, INITIAL_SYNC_KEY)?.unwrap_or(false);
        let (config, genesis) = (config.clone(), genesis.clone());
        let mut restorer = Self {
            gap_acceptance: GapAcceptance::load(&config)?,
            config,
            genesis,
            retention,
            is_initial_sync,
            current_since: None,
            sync: None,
            next_request_id: 0,
        };
        if checkpoints.get_executed().height == 0 {
            restorer.set_initial_sync(true)?;
        }
        Ok(restorer)
    }

    fn set_initial_sync(&mut self, is_initial_sync: bool) -> StoreResult<()> {
        self.is_initial_sync = is_initial_sync;
        save_initial_sync(&*self.config.store, is_initial_sync)
    }

    /// One member can give a false lease. So the certified time must also be as recent as the history
    /// that every peer retains, or no peer may have proven a lag for [`MIN_CURRENT_DURATION`].
    fn has_caught_up(&mut self, context: &Context<M>) -> bool {
        let Context { now, checkpoints, peers, lease_time, .. } = context;
        let (executed, parameters) =
            (checkpoints.get_executed(), &checkpoints.election.get_context().parameters);
        let lag_heights = checkpoints.certificates.get_proven_height() - executed.height;
        if executed.height == 0
            || lag_heights > TOLERATED_LAG_HEIGHTS
            || checkpoints.is_at_snapshot()
            || !peers.get_leases().is_valid(*lease_time)
        {
            self.current_since = None;
            return false;
        }
        let current_duration = *now - *self.current_since.get_or_insert(*now);
        let height_count = parameters.term_length.saturating_mul(MIN_RETAINED_TERMS);
        let max_age = parameters
            .get_block_interval()
            .saturating_mul(height_count.try_into().unwrap_or(u32::MAX));
        let age = context.get_unix_time().saturating_sub(Duration::from_millis(executed.time_ms));
        lag_heights == 0 && (age <= max_age || current_duration >= MIN_CURRENT_DURATION)
    }

    pub fn is_gap_accepted(&self, checkpoints: &CheckpointChain) -> bool {
        self.gap_acceptance.as_ref().is_some_and(|it| it.is_applicable(checkpoints))
    }

    fn is_gap_due(&self, context: &Context<M>, stall: Option<Stall>) -> bool {
        self.is_gap_accepted(&context.checkpoints)
            && stall.is_some_and(|it| it.has_timed_out(context.now, &context.checkpoints))
    }

    /// Returns the first checkpoint that a snapshot would delete although no archive has confirmed it.
    /// During the initial sync the node holds only what it has just copied from a peer.
    pub fn find_unconfirmed_height(
        &self,
        context: &Context<M>,
        archives: &Archives<M>,
    ) -> StoreResult<Option<u64>> {
        let checkpoints = &context.checkpoints;
        if self.sync.is_none() || self.is_initial_sync || !self.config.requires_archive {
            return Ok(None);
        }
        let mut ranges = load_archived_heights(&*self.config.store)?;
        let first_retained_height = checkpoints.certificates.get_first_retained_height();
        ranges.push(first_retained_height.max(1)..checkpoints.get_executed().height + 1);
        Ok(ranges.into_iter().find_map(|heights| {
            Some(archives.find_confirmed_end(context.lease_time, heights.start))
                .filter(|end| *end < heights.end)
        }))
    }

    /// Returns how the complete snapshot of `sync` may be installed now.
    fn select_installation(
        &self,
        context: &Context<M>,
        sync: &SnapshotSync<M>,
        archives: &Archives<M>,
        stall: Option<Stall>,
    ) -> StoreResult<Option<Installation>> {
        let Context { now, checkpoints, .. } = context;
        let Some(DownloadStage::Complete { can_keep_history }) = sync.get_stage(checkpoints) else {
            return Ok(None);
        };
        // The wall clock only starts the search. Certified time decides what is deleted.
        if !self.is_replaceable(context, sync.get_certified_time(), stall) {
            return Ok(None);
        }
        Ok(if self.is_gap_due(context, stall) {
            Some(Installation::AcceptedGap)
        } else if self.find_unconfirmed_height(context, archives)?.is_none() {
            Some(Installation::Replacement)
        } else {
            // While a peer serves the next checkpoint, the node executes it, and can serve its own.
            let is_stalled = stall.is_some_and(|it| it.has_timed_out(*now, checkpoints));
            (is_stalled && can_keep_history).then_some(Installation::LastCopy)
        })
    }

    /// Returns whether a snapshot may be installed at the Unix time `time`.
    fn is_replaceable(&self, context: &Context<M>, time: Duration, stall: Option<Stall>) -> bool {
        let checkpoints = &context.checkpoints;
        let &Checkpoint { time_ms, .. } = checkpoints.get_executed();
        let age = time.saturating_sub(Duration::from_millis(time_ms));
        (self.is_initial_sync
            || time_ms > 0 && age > self.retention
            || self.is_gap_due(context, stall))
            && !checkpoints.is_halted()
            && checkpoints.certificates.get_expiry().is_none()
    }

    fn take_sync(&mut self) -> Option<SnapshotSync<M>> {
        self.sync.take().inspect(|sync| self.next_request_id = sync.get_next_id())
    }

    /// Starts or ends the search for a snapshot.
    pub fn update_sync(&mut self, context: &Context<M>, stall: Option<Stall>) -> StoreResult<()> {
        let checkpoints = &context.checkpoints;
        if self.is_initial_sync && self.has_caught_up(context) {
            self.set_initial_sync(false)?;
        }
        // No checkpoint can confirm a step of the wall clock while the peers have pruned the next one.
        let is_stalled = stall.is_some_and(|it| it.is_current(checkpoints));
        let time = context.get_unix_time();
        let time = if is_stalled { time.max(checkpoints.wall_time) } else { time };
        if self.is_replaceable(context, time, stall) {
            if self.sync.is_none() {
                self.sync =
                    Some(SnapshotSync::new(&self.config, checkpoints, self.next_request_id)?);
            }
            let is_gap_due = self.is_gap_due(context, stall);
            if let Some(sync) = &mut self.sync {
                sync.requires_matching_source = is_gap_due;
            }
        } else if !checkpoints.is_computing_state_root()
            && let Some(sync) = self.take_sync()
        {
            sync.abandon_download(checkpoints)?;
        }
        Ok(())
    }

    /// Installs a complete snapshot durably. Returns the checkpoints that continue from it, and the
    /// certificate of its root.
    pub fn install_snapshot<B: ChainBackend>(
        &mut self,
        context: &mut Context<M>,
        archives: &Archives<M>,
        stall: Option<Stall>,
    ) -> Result<Option<(CheckpointChain, Certificate)>, EngineError> {
        let Some(sync) = &mut self.sync else { return Ok(None) };
        sync.drop_outdated_download(&context.checkpoints);
        // The result of a running job belongs to the state that an installation replaces.
        let sync = self.sync.as_ref().filter(|_| !context.checkpoints.is_computing_state_root());
        let installation = sync.map(|it| self.select_installation(context, it, archives, stall));
        let Some((installation, sync)) =
            installation.transpose()?.flatten().zip(self.sync.as_mut())
        else {
            return Ok(None);
        };
        let Some(manifest) = sync.take_snapshot()? else { return Ok(None) };
        let (height, keeps_history) =
            (manifest.get_height(), installation != Installation::Replacement);
        if !install_snapshot::<B>(&self.config, &context.checkpoints, &manifest, keeps_history)? {
            warn!(height, "the snapshot is too close to the start of protocol version 3");
            return Ok(None);
        }
        // The node catches up from this snapshot as it would from an empty store, unless a further
        // installation would delete the history that this one has kept.
        self.set_initial_sync(!keeps_history)?;
        self.config.store.sync()?;
        let checkpoints = CheckpointChain::open::<B>(&self.genesis, &self.config, context.now)?;
        self.take_sync();
        context.emit_event(Event::SnapshotInstalled { height });
        Ok(Some((checkpoints, manifest.root_certificate)))
    }
}
