//! Executes certificates, makes the result durable, and only then reports it (rules R1 and R2).

use std::{sync::Arc, time::Duration};

use pawl_store::StoreResult;

use crate::{
    Event,
    peers::Peers,
    state::{ChainState, Finalization},
};

/// A node that is catching up returns to its host after this many checkpoints or blocks.
const MAX_CHECKPOINTS_PER_STEP: usize = 256;
const MAX_BLOCKS_PER_STEP: u32 = 512;
/// A node with no signing key and no client syncs and reports after this long or this many checkpoints.
const REPORT_INTERVAL: Duration = Duration::from_secs(6);
const MAX_UNREPORTED_CHECKPOINTS: usize = 16;

pub(crate) struct Finalizer {
    /// Whether a certificate may have become executable.
    pub is_due: bool,
    /// When this process last finalized a checkpoint.
    pub finalized_at: Option<Duration>,
    /// Since when there has been a certificate that is not executed.
    pub behind_since: Option<Duration>,
    has_reported_halt: bool,
    /// Executed, and not yet durable.
    unreported: Vec<Finalization>,
    /// The time from which the next checkpoint is reported at once.
    report_at: Duration,
    report_interval: Duration,
}

impl Finalizer {
    /// A signer syncs at once, since its next vote would otherwise wait for that.
    pub fn new(is_signer: bool) -> Self {
        Self {
            report_interval: if is_signer { Duration::ZERO } else { REPORT_INTERVAL },
            is_due: true,
            finalized_at: None,
            behind_since: None,
            has_reported_halt: false,
            unreported: Vec::new(),
            report_at: Duration::ZERO,
        }
    }

    /// Notes new blocks and certificates, and reports a halt once.
    pub fn observe_state(&mut self, now: Duration, state: &ChainState, peers: &mut Peers) {
        self.behind_since = state.is_behind().then(|| self.behind_since.unwrap_or(now));
        if !self.has_reported_halt
            && let Some(reason) = state.get_halt_reason()
        {
            self.has_reported_halt = true;
            peers.emit(Event::Conflict { reason });
        }
    }

    /// Executes the certificates whose blocks are present, and returns whether there were any.
    pub fn finalize(
        &mut self,
        now: Duration,
        state: &mut ChainState,
        peers: &mut Peers,
    ) -> StoreResult<bool> {
        let (mut checkpoint_count, mut block_count) = (0, 0);
        while self.is_due
            && checkpoint_count < MAX_CHECKPOINTS_PER_STEP
            && block_count < MAX_BLOCKS_PER_STEP
        {
            let Some(finalization) = state.finalize_next()? else {
                self.is_due = false;
                break;
            };
            let depth = finalization.reorg_depth;
            if depth > 0 {
                peers.emit(Event::Reorg { depth });
            }
            checkpoint_count += 1;
            block_count += finalization.certificate.checkpoint.block_count;
            self.finalized_at = Some(now);
            self.unreported.push(finalization);
            if depth > u64::from(MAX_BLOCKS_PER_STEP) {
                // The host serves its links before the next step syncs what the reorg wrote.
                return Ok(true);
            }
        }
        if now >= self.report_at || self.unreported.len() >= MAX_UNREPORTED_CHECKPOINTS {
            self.report_checkpoints(now, state, peers)?;
        }
        Ok(checkpoint_count > 0)
    }

    pub fn has_unreported_checkpoints(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// Makes the next checkpoint durable without delay, for a client that may be waiting for it.
    pub fn expedite_report(&mut self, now: Duration) {
        self.report_at = now;
    }

    pub fn report_checkpoints(
        &mut self,
        now: Duration,
        state: &mut ChainState,
        peers: &mut Peers,
    ) -> StoreResult<()> {
        if !self.unreported.is_empty() {
            state.sync_store()?;
            self.report_at = now + self.report_interval;
        }
        for Finalization { certificate, committee, .. } in self.unreported.drain(..) {
            peers.emit(Event::Finalized { certificate: Arc::new(certificate), committee });
        }
        Ok(())
    }
}
