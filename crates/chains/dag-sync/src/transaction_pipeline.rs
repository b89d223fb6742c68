//! The path of transactions from clients and peers into the mempool, and on to other peers.

use std::time::Duration;

use pawl_certificate::hash_value;
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_gadget::{MESSAGE_COST, StakeAction};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;
use rand_chacha::ChaCha8Rng;

use crate::{
    Context, DagConfig, Mirror, SubmissionId,
    admission::{AdmissionQueue, Source},
    message::TRANSACTION_COST,
    transaction_relay::TransactionRelay,
};

/// At a high rate, admission reads a latest state of up to this age, which skips most short reorgs.
const MAX_LATEST_STATE_AGE: Duration = Duration::from_millis(500);

pub(crate) struct TransactionPipeline {
    pub admission: AdmissionQueue,
    pub relay: TransactionRelay,
    latest_updated_at: Option<Duration>,
}

impl TransactionPipeline {
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            admission: AdmissionQueue::default(),
            relay: TransactionRelay::new(config, rng),
            latest_updated_at: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let batch_deadline = self.admission.has_verified_batch().then_some(Duration::ZERO);
        let deadlines = [batch_deadline, self.relay.get_deadline()];
        deadlines.into_iter().flatten().min()
    }

    /// Makes the next admission update the latest state.
    pub fn invalidate_latest(&mut self) {
        self.latest_updated_at = None;
    }

    /// Brings the latest state and the mempool to the pivot tip.
    pub fn update_latest(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<()> {
        mirror.mempool.update(&mirror.dag, &mut mirror.ledger)?;
        self.record_update(context, mirror);
        Ok(())
    }

    /// As [`Self::update_latest`], but leaves all but one slice of the mempool's recovery to timers.
    pub fn update_latest_slice(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        mirror.mempool.update_slice(&mirror.dag, &mut mirror.ledger)?;
        self.record_update(context, mirror);
        Ok(())
    }

    fn record_update(&mut self, context: &mut Context, mirror: &mut Mirror) {
        self.latest_updated_at = Some(context.now);
        let restored = mirror.mempool.take_restored_transactions();
        let short_ids = Vec::from_iter(restored.iter().map(Transaction::get_short_id));
        self.relay.queue_transactions(context, mirror, &short_ids, None);
    }

    /// As [`Self::update_latest`], but at a high rate only every `MAX_LATEST_STATE_AGE`, and with at
    /// most one slice of the mempool's recovery.
    pub fn update_latest_for_admission(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        let is_recent =
            self.latest_updated_at.is_some_and(|time| context.now < time + MAX_LATEST_STATE_AGE);
        if is_recent && (mirror.transaction_rate.is_high() || mirror.mempool.is_recovering()) {
            Ok(())
        } else {
            self.update_latest_slice(context, mirror)
        }
    }

    pub fn start_admission(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        source: Source,
        transactions: Vec<Transaction>,
    ) -> StoreResult<SubmissionId> {
        self.update_latest_for_admission(context, mirror)?;
        // Only a peer relays again a transaction that an incomplete mempool refuses.
        if mirror.mempool.is_recovering() && !matches!(source, Source::Peer(_)) {
            self.update_latest(context, mirror)?;
        }
        self.admission.start_batch(context, mirror, source, transactions)
    }

    /// Admits the oldest verified batch, unless the mempool is recovering. Returns the estimated cost.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<Duration> {
        self.update_latest_for_admission(context, mirror)?;
        if mirror.mempool.is_recovering() {
            return Ok(Duration::ZERO);
        }
        let transaction_count = self.admission.finish_batch(context, mirror, &mut self.relay)?;
        Ok(MESSAGE_COST + TRANSACTION_COST * transaction_count as u32)
    }

    /// Takes the `transactions` that `connection` has pushed, or delivered as gossip.
    pub fn handle_transactions(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        connection: ConnectionId,
        transactions: Vec<Transaction>,
    ) -> StoreResult<()> {
        self.relay
            .unqueue_transactions(connection, transactions.iter().map(Transaction::get_short_id));
        self.start_admission(context, mirror, Source::Peer(connection), transactions).map(drop)
    }

    pub fn handle_tick(&mut self, context: &mut Context, mirror: &mut Mirror) {
        mirror.transaction_rate.record_sample(context.now, mirror.mempool.count_insertions());
        self.relay.rebroadcast_stale(context, mirror);
    }

    /// The sender is derived from the action, so that repeating it yields the same transaction.
    pub fn submit_stake_action(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        action: StakeAction,
    ) -> StoreResult<()> {
        let action = match action {
            StakeAction::Resume { public_key, suspended_term, proof } => {
                Action::ResumeStake { public_key, suspended_term, proof }
            }
            StakeAction::SubmitEvidence(evidence) => Action::SubmitEvidence(evidence),
        };
        let sender = AccountKey::from_seed(hash_value("pawl/throwaway-account", &action).0);
        let transaction = sender.sign_transaction(&context.checkpoints.get_chain_id(), 0, action);
        self.start_admission(context, mirror, Source::Signer, vec![transaction]).map(drop)
    }
}
