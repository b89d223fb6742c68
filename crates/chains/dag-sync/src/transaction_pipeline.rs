//! The path of transactions from clients and peers into the mempool.

use std::time::Duration;

use pawl_certificate::hash_value;
use pawl_chain::{AccountKey, Action, Transaction};
use pawl_gadget::{MESSAGE_COST, StakeAction};
use pawl_store::StoreResult;

use crate::{
    Context, Mirror, SubmissionId,
    admission::{AdmissionQueue, Source},
    links::Links,
    message::TRANSACTION_COST,
};

/// At a high rate, admission reads a latest state of up to this age, which skips most short reorgs.
const MAX_LATEST_STATE_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct TransactionPipeline {
    pub admission: AdmissionQueue,
    latest_updated_at: Option<Duration>,
}

impl TransactionPipeline {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.admission.has_verified_batch().then_some(Duration::ZERO)
    }

    /// Makes the next admission update the latest state.
    pub fn invalidate_latest(&mut self) {
        self.latest_updated_at = None;
    }

    /// Brings the latest state and the mempool to the pivot tip.
    pub fn update_latest(&mut self, context: &mut Context, mirror: &mut Mirror) -> StoreResult<()> {
        mirror.mempool.update(&mirror.dag, &mut mirror.ledger)?;
        self.latest_updated_at = Some(context.now);
        Ok(())
    }

    /// As [`Self::update_latest`], but leaves all but one slice of the mempool's recovery to timers.
    pub fn update_latest_slice(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
    ) -> StoreResult<()> {
        mirror.mempool.update_slice(&mirror.dag, &mut mirror.ledger)?;
        self.latest_updated_at = Some(context.now);
        Ok(())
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
        links: &Links,
    ) -> StoreResult<SubmissionId> {
        self.update_latest_for_admission(context, mirror)?;
        // An incomplete mempool would refuse transactions.
        if mirror.mempool.is_recovering() {
            self.update_latest(context, mirror)?;
        }
        self.admission.start_batch(
            context,
            mirror,
            source,
            transactions,
            links.gossip.count_queued_transactions(),
        )
    }

    /// Admits the oldest verified batch, unless the mempool is recovering. Returns the estimated cost.
    pub fn finish_batch(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        links: &mut Links,
    ) -> StoreResult<Duration> {
        self.update_latest_for_admission(context, mirror)?;
        if mirror.mempool.is_recovering() {
            return Ok(Duration::ZERO);
        }
        let transaction_count = self.admission.finish_batch(context, mirror, links)?;
        Ok(MESSAGE_COST + TRANSACTION_COST * transaction_count as u32)
    }

    /// Admits the oldest verified batches of peers, unless the mempool is recovering. Returns the estimated cost.
    pub fn admit_gossip(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        links: &mut Links,
    ) -> StoreResult<Duration> {
        self.update_latest_for_admission(context, mirror)?;
        let Some(transactions) =
            links.gossip.peek_admission().filter(|_| !mirror.mempool.is_recovering())
        else {
            return Ok(Duration::ZERO);
        };
        let transactions = Vec::from_iter(transactions.cloned());
        let added_flags = mirror.mempool.admit_verified(&mirror.ledger, &transactions)?;
        links.finish_admission(context, mirror, &added_flags);
        Ok(MESSAGE_COST + TRANSACTION_COST * transactions.len() as u32)
    }

    /// The sender is derived from the action, so that repeating it yields the same transaction.
    pub fn submit_stake_action(
        &mut self,
        context: &mut Context,
        mirror: &mut Mirror,
        action: StakeAction,
        links: &Links,
    ) -> StoreResult<()> {
        let action = match action {
            StakeAction::Resume { public_key, suspended_term, proof } => {
                Action::ResumeStake { public_key, suspended_term, proof }
            }
            StakeAction::SubmitEvidence(evidence) => Action::SubmitEvidence(evidence),
        };
        let sender = AccountKey::from_seed(hash_value("pawl/throwaway-account", &action).0);
        let transaction = sender.sign_transaction(&context.checkpoints.get_chain_id(), 0, action);
        self.start_admission(context, mirror, Source::Signer, vec![transaction], links).map(drop)
    }
}
