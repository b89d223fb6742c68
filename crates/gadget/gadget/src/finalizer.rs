//! Executes certificates, makes the result durable, and only then reports it (rules R1 and R2).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use pawl_certificate::{Checkpoint, Hash};
use pawl_store::StoreResult;

use crate::{
    ChainBackend, CheckpointChain, Context, Event, WritePosition, checkpoint_chain::Finalization,
    lag::LagMonitor,
};

/// A node that is catching up returns to its host after this many checkpoints, blocks or receipts.
const MAX_CHECKPOINTS_PER_STEP: usize = 256;
const MAX_BLOCKS_PER_STEP: u32 = 512;
const MAX_RECEIPTS_PER_STEP: u32 = 4096;
/// A node with no signing key and no client syncs and reports after this long or this many checkpoints.
const REPORT_INTERVAL: Duration = Duration::from_secs(6);
const MAX_UNREPORTED_CHECKPOINTS: usize = 16;

pub(crate) struct Finalizer {
    /// Whether a certificate may have become executable.
    pub is_due: bool,
    pub started_at: Duration,
    /// When this process last finalized a checkpoint.
    pub finalized_at: Option<Duration>,
    /// Whether it did so without a valid lease, so that the certificate may be much older.
    pub has_downloaded_checkpoint: bool,
    pub lag: LagMonitor,
    has_reported_halt: bool,
    /// Executed, and not yet durable.
    unreported: VecDeque<Finalization>,
    /// The newest durable checkpoint and its hash.
    reported: (Checkpoint, Hash),
    /// Whether a query waits for `unreported` to become empty. Execution then waits too.
    has_waiting_query: bool,
    /// The time from which the next checkpoint is reported at once.
    report_at: Duration,
    report_interval: Duration,
}

impl Finalizer {
    /// A signer syncs at once, since its next vote would otherwise wait for that.
    pub fn new(is_signer: bool, checkpoints: &CheckpointChain, started_at: Duration) -> Self {
        let context = checkpoints.election.get_context();
        Self {
            report_interval: if is_signer { Duration::ZERO } else { REPORT_INTERVAL },
            is_due: true,
            started_at,
            finalized_at: None,
            has_downloaded_checkpoint: false,
            lag: LagMonitor::default(),
            has_reported_halt: false,
            unreported: VecDeque::new(),
            reported: (context.parent.clone(), context.parent_hash),
            has_waiting_query: false,
            report_at: Duration::ZERO,
        }
    }

    /// Notes new certificates, and reports a halt once.
    pub fn observe_checkpoints<M: BorshSerialize + Clone>(&mut self, context: &mut Context<M>) {
        self.lag.observe_heights(context);
        if !self.has_reported_halt
            && let Some(reason) = context.checkpoints.get_halt_reason()
        {
            self.has_reported_halt = true;
            context.emit_event(Event::Conflict { reason });
        }
    }

    /// Executes the certificates whose blocks are present, and returns whether there were any.
    pub fn execute_certificates<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
    ) -> StoreResult<bool> {
        let (mut checkpoint_count, mut block_count, mut receipt_count) = (0, 0, 0);
        let has_lease = context.peers.get_leases().is_valid(context.lease_time);
        while self.can_execute()
            && block_count < MAX_BLOCKS_PER_STEP
            && receipt_count < MAX_RECEIPTS_PER_STEP
        {
            let Some(finalization) = context.checkpoints.execute_next(backend)? else {
                self.is_due = false;
                break;
            };
            let depth = finalization.reorg_depth;
            if depth > 0 {
                context.emit_event(Event::Reorg { depth });
            }
            checkpoint_count += 1;
            block_count += finalization.certificate.checkpoint.block_count;
            receipt_count += finalization.certificate.checkpoint.receipt_count;
            (self.finalized_at, self.has_downloaded_checkpoint) = (Some(context.now), !has_lease);
            self.unreported.push_back(finalization);
            if depth > u64::from(MAX_BLOCKS_PER_STEP) {
                break;
            }
        }
        if context.now >= self.report_at || self.unreported.len() >= MAX_UNREPORTED_CHECKPOINTS {
            self.request_report(context);
        }
        Ok(checkpoint_count > 0)
    }

    /// Returns whether [`Self::execute_certificates`] may execute a certificate.
    pub fn can_execute(&self) -> bool {
        self.is_due && !self.has_waiting_query && self.unreported.len() < MAX_CHECKPOINTS_PER_STEP
    }

    /// Returns the newest durable checkpoint and its hash.
    pub fn get_reported(&self) -> &(Checkpoint, Hash) {
        &self.reported
    }

    /// Returns whether an earlier process finalized the newest checkpoint. The genesis does not count, since
    /// the members' timers are then as new as this node's.
    pub fn is_restarted(&self) -> bool {
        self.finalized_at.is_none() && self.reported.0.height > 0
    }

    /// Returns whether every executed checkpoint is durable, and otherwise suspends execution until
    /// that holds. The next checkpoint is made durable without delay.
    pub fn prepare_query<M>(&mut self, context: &mut Context<M>) -> bool {
        self.request_report(context);
        (self.report_at, self.has_waiting_query) = (context.now, !self.unreported.is_empty());
        self.unreported.is_empty()
    }

    fn request_report<M>(&mut self, context: &mut Context<M>) {
        if !self.unreported.is_empty() {
            let checkpoint_height = context.checkpoints.get_executed().height;
            let position = WritePosition { checkpoint_height, arrival_index_end: 0 };
            context.persistence.request_position(position);
            self.report_at = context.now + self.report_interval;
        }
    }

    /// Reports the checkpoints that have become durable.
    pub fn report_checkpoints<M>(&mut self, context: &mut Context<M>) {
        let durable_height = context.persistence.get_durable_position().checkpoint_height;
        while let Some(Finalization { certificate, committee, .. }) =
            self.unreported.pop_front_if(|it| it.certificate.checkpoint.height <= durable_height)
        {
            self.reported = (certificate.checkpoint.clone(), certificate.checkpoint_hash);
            context.emit_event(Event::Finalized { certificate: Arc::new(certificate), committee });
        }
        self.has_waiting_query &= !self.unreported.is_empty();
    }
}
