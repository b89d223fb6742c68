//! Executes certificates, makes the result durable, and only then reports it (rules R1 and R2).

use std::{sync::Arc, time::Duration};

use pawl_store::StoreResult;

use crate::{Event, peers::Peers, state::ChainState};

/// A node that is catching up returns to its host after this many checkpoints or blocks.
const MAX_CHECKPOINTS_PER_STEP: usize = 256;
const MAX_BLOCKS_PER_STEP: u32 = 512;

pub(crate) struct Finalizer {
    /// Whether a certificate may have become executable.
    pub is_due: bool,
    /// When this process last finalized a checkpoint.
    pub finalized_at: Option<Duration>,
    /// Since when there has been a certificate that is not executed.
    pub behind_since: Option<Duration>,
    has_reported_halt: bool,
}

impl Finalizer {
    pub fn new() -> Self {
        Self { is_due: true, finalized_at: None, behind_since: None, has_reported_halt: false }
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
        let (mut finalizations, mut block_count) = (Vec::new(), 0);
        while self.is_due
            && finalizations.len() < MAX_CHECKPOINTS_PER_STEP
            && block_count < MAX_BLOCKS_PER_STEP
        {
            match state.finalize_next()? {
                Some(finalization) => {
                    block_count += finalization.certificate.checkpoint.block_count;
                    finalizations.push(finalization);
                }
                None => self.is_due = false,
            }
        }
        if finalizations.is_empty() {
            return Ok(false);
        }
        state.store.sync()?;
        self.finalized_at = Some(now);
        for finalization in finalizations {
            if finalization.reorg_depth > 0 {
                peers.emit(Event::Reorg { depth: finalization.reorg_depth });
            }
            let certificate = Arc::new(finalization.certificate);
            peers.emit(Event::Finalized { certificate, committee: finalization.committee });
        }
        Ok(true)
    }
}
