//! A public censor whose blocks hold a selection of the pending transactions.

use std::{collections::HashMap, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::Transaction;

use super::{Attack, MinerResult, context::Context};

/// Upper bound on the transactions that one poll reads, and on those of one body.
const MAX_TRANSACTIONS: usize = 4096;

/// The pending transfers that the miner has seen, each with the time at which it first did.
#[derive(Default)]
pub(super) struct PendingTransfers(HashMap<Hash, Duration>);

impl PendingTransfers {
    /// Returns the transfers that are pending now, oldest first, with their ages.
    pub fn poll_mempool(
        &mut self,
        context: &mut Context,
    ) -> MinerResult<Vec<(Duration, Transaction)>> {
        let now = context.now;
        context.engine.call_backend(now, |backend, context| backend.update_latest(context))?;
        let mempool = &mut context.engine.get_backend_mut().mirror.state.get_mut()?.mempool;
        let mut transactions = mempool.collect_pending_transactions(MAX_TRANSACTIONS);
        transactions.retain(|transaction| transaction.get_body().action.is_transfer());
        let max_age = 2 * (context.delay + context.parameters.get_inclusion_grace());
        self.0.retain(|_, first_seen| now < *first_seen + max_age);
        let add_age = |it: Transaction| (now - *self.0.entry(it.get_hash()).or_insert(now), it);
        let mut transfers = Vec::from_iter(transactions.into_iter().map(add_age));
        transfers.sort_by_key(|(age, _)| std::cmp::Reverse(*age));
        Ok(transfers)
    }
}

type Selector = fn(&Context, Vec<(Duration, Transaction)>) -> Vec<Transaction>;

/// Returns all but the lowest nonce of each sender.
pub(super) fn select_skipped(
    _: &Context,
    mut pending: Vec<(Duration, Transaction)>,
) -> Vec<Transaction> {
    pending.sort_by_key(|(_, it)| (it.get_body().sender, it.get_body().nonce));
    let by_sender =
        pending.chunk_by(|left, right| left.1.get_body().sender == right.1.get_body().sender);
    by_sender.flat_map(|queue| &queue[1..]).map(|(_, it)| it.clone()).collect()
}

/// Returns those that have waited for a quarter of the grace.
pub(super) fn select_throttled(
    context: &Context,
    pending: Vec<(Duration, Transaction)>,
) -> Vec<Transaction> {
    let min_age = context.parameters.get_inclusion_grace() / 4;
    let mut body = Vec::from_iter(pending.into_iter().filter(|it| it.0 >= min_age).map(|it| it.1));
    body.sort_by_key(|transaction| transaction.get_body().nonce);
    body
}

pub(super) struct SelectiveCensor {
    select_body: Selector,
    pending: PendingTransfers,
    tip: Option<BlockId>,
}

impl SelectiveCensor {
    pub fn new(select_body: Selector) -> Self {
        Self { select_body, pending: PendingTransfers::default(), tip: None }
    }
}

impl Attack for SelectiveCensor {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let parent = match self.tip {
            Some(tip) if context.is_viable(tip)? => tip,
            _ => context.get_forced_block()?,
        };
        let pending = self.pending.poll_mempool(context)?;
        let body = (self.select_body)(context, pending);
        self.tip = Some(context.publish_block(parent, Vec::new(), body)?);
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
