//! The path of transactions from clients and peers into the mempool, and on to other peers.

use std::{mem, time::Duration};

use pawl_certificate::hash_value;
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_gadget::StakeAction;
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;
use rand_chacha::ChaCha8Rng;

use crate::{
    ChainState, Context, DagConfig, Mirror,
    admission::{AdmissionQueue, Source, WorkLimits},
    miner::FoundBlock,
    state_work::{InlineBudget, StateWork},
    transaction_relay::TransactionRelay,
};

/// At a high rate, admission reads a latest state of up to this age, which skips most short reorgs.
const MAX_LATEST_STATE_AGE: Duration = Duration::from_millis(500);

/// The engine's thread checks up to this many transactions at once, about 6 ms.
const MAX_INLINE_CHECKED_TRANSACTIONS: usize = 4096;
/// Up to 70 ms. A shorter job ends while the engine's thread stores a block, and the next one waits for that.
const JOB_LIMITS: WorkLimits =
    WorkLimits { max_admitted_batches: 32, max_checked_transactions: 16_384 };

/// What a node that is not busy does besides checking new batches and observing new bodies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InlineStep {
    None,
    AdmitBatch,
    MineBlock,
}

pub(crate) struct TransactionPipeline {
    pub admission: AdmissionQueue,
    pub relay: TransactionRelay,
    pub budget: InlineBudget,
    latest_updated_at: Option<Duration>,
}

impl TransactionPipeline {
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            admission: AdmissionQueue::default(),
            relay: TransactionRelay::new(config, rng),
            budget: InlineBudget::new(config.always_uses_state_jobs),
            latest_updated_at: None,
        }
    }

    /// Makes the next admission update the latest state.
    pub fn invalidate_latest(&mut self) {
        self.latest_updated_at = None;
    }

    /// Brings the latest state and the mempool to the pivot tip.
    pub fn update_latest(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<()> {
        let (dag, ChainState { ledger, mempool, .. }) = mirror.borrow_state()?;
        mempool.update(dag, ledger)?;
        self.latest_updated_at = Some(context.now);
        self.relay_restored_transactions(context, mirror)
    }

    /// As [`Self::update_latest`], but leaves all but one slice of the mempool's recovery to timers.
    pub fn update_latest_slice(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        let (dag, ChainState { ledger, mempool, .. }) = mirror.borrow_state()?;
        mempool.update_slice(dag, ledger)?;
        self.latest_updated_at = Some(context.now);
        self.relay_restored_transactions(context, mirror)
    }

    pub fn relay_restored_transactions(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        let restored = mirror.state.get_mut()?.mempool.take_restored_transactions();
        let short_ids = Vec::from_iter(restored.iter().map(Transaction::get_short_id));
        self.relay.queue_transactions(context, mirror, &short_ids, None);
        Ok(())
    }

    /// Returns whether admission and the status may read the latest state without an update.
    pub fn is_latest_recent(&self, now: Duration, mirror: &Mirror) -> bool {
        self.latest_updated_at.is_some_and(|time| now < time + MAX_LATEST_STATE_AGE)
            && (mirror.transaction_rate.is_high() || mirror.state.is_recovering())
    }

    /// Returns whether the state is local, and something waits for [`Self::start_work`].
    pub fn has_work(&self, mirror: &Mirror) -> bool {
        mirror.state.get_local().is_some()
            && (self.admission.has_work(1) || !mirror.new_bodies.is_empty())
    }

    /// Runs the queued work and the selection for `found_block`, or lends the state to a job for them if this
    /// node is busy. The state is local, has no result, and is not recovering. Returns the estimated time
    /// that this thread has spent.
    pub fn start_work(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        found_block: Option<FoundBlock>,
        step: InlineStep,
    ) -> StoreResult<Duration> {
        let (now, ChainState { ledger, mempool, .. }) = (context.now, mirror.state.get());
        let limits = match self.budget.is_busy(now) {
            true => JOB_LIMITS,
            false => WorkLimits {
                max_admitted_batches: usize::from(step == InlineStep::AdmitBatch),
                max_checked_transactions: MAX_INLINE_CHECKED_TRANSACTIONS,
            },
        };
        let has_batches = self.admission.has_work(limits.max_admitted_batches);
        // A busy node follows every block, or else the engine's thread would do so for the next query.
        let follows_blocks = self.budget.is_busy(now) && !mirror.is_catching_up;
        let needs_update = found_block.is_some()
            || !ledger.is_current(mirror.dag.get_tip())
                && (follows_blocks || has_batches && !self.is_latest_recent(now, mirror));
        let mut work = StateWork { found_block, ..StateWork::default() };
        if needs_update {
            let plan = work.found_block.as_ref().map(|block| &block.plan);
            work.excerpt = mempool.create_excerpt(&mirror.dag, ledger, plan)?;
            self.latest_updated_at = Some(now);
        } else if !has_batches && mirror.new_bodies.is_empty() {
            return Ok(Duration::ZERO);
        }
        let needs_dag = needs_update && work.excerpt.is_none();
        if needs_dag && work.found_block.is_none() {
            self.update_latest_slice(context, mirror)?;
            if mirror.state.is_recovering() {
                return Ok(Duration::ZERO);
            }
        }
        work.new_bodies = mem::take(&mut mirror.new_bodies);
        // Other miners repeat a block's transactions until they have it, so it waits for no admission.
        if work.found_block.is_none() {
            work.admission = self.admission.take_work(now, mirror, limits);
        }
        let cost = work.estimate_cost();
        self.budget.add_cost(now, cost);
        // A snapshot replaces the tables, which no job may use meanwhile.
        if !self.budget.is_busy(now)
            || context.is_restoring
            || needs_dag && work.found_block.is_some()
        {
            mirror.state.run_work(work, &mirror.dag)?;
            return Ok(cost);
        }
        mirror.start_ledger_jobs(context)?;
        context.start_verification(mirror.state.create_job(work));
        Ok(Duration::ZERO)
    }

    /// Takes the `transactions` that `connection` has pushed, or delivered as gossip.
    pub fn handle_transactions(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        transactions: Vec<Transaction>,
    ) {
        self.relay
            .unqueue_transactions(connection, transactions.iter().map(Transaction::get_short_id));
        self.admission.push_batch(now, Source::Peer(connection), transactions);
    }

    pub fn handle_tick(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<()> {
        let insertion_count = mirror.state.get_counts().insertion_count;
        mirror.transaction_rate.record_sample(context.now, insertion_count);
        self.relay.rebroadcast_stale(context, mirror)
    }

    /// The sender is derived from the action, so that repeating it yields the same transaction.
    pub fn submit_stake_action(&mut self, context: &Context, action: StakeAction) {
        let action = match action {
            StakeAction::Resume { public_key, suspended_term, proof } => {
                Action::ResumeStake { public_key, suspended_term, proof }
            }
            StakeAction::SubmitEvidence(evidence) => Action::SubmitEvidence(evidence),
        };
        let sender = AccountKey::from_seed(hash_value("pawl/throwaway-account", &action).0);
        let transaction = sender.sign_transaction(&context.checkpoints.get_chain_id(), 0, action);
        self.admission.push_batch(context.now, Source::Signer, vec![transaction]);
    }
}
