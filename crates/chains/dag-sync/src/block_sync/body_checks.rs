//! Checks the bodies that links deliver or that layouts give, and has their signatures verified.

use pawl_certificate::Hash;
use pawl_chain::{MAX_BLOCK_TRANSACTION_BYTES, Transaction, compute_transactions_root};
use pawl_peers::{ConnectionId, Quota};

use super::{
    SyncContext, bodies::BodySync, missing_blocks::ReceivedBody, verifications::BodyVerdict,
};
use crate::{BodyLayout, Mirror, message::SHORT_ID_COST, peer_error::PeerError};

impl BodySync {
    fn matches_header(&self, hash: &Hash, transactions: &[Transaction]) -> bool {
        self.blocks.get(hash).is_some_and(|it| {
            it.header.transactions_root == compute_transactions_root(transactions)
        })
    }

    /// Takes the whole body of the block `hash` from `source`.
    pub fn handle_body(
        &mut self,
        sync: &mut SyncContext,
        (source, hash): (ConnectionId, Hash),
        transactions: Vec<Transaction>,
    ) {
        if !self.lacks_body(&hash)
            || !self.blocks.is_held_by(&hash, source)
            || sync.context.peers.get(source).is_none()
        {
            return;
        } else if !self.matches_header(&hash, &transactions) {
            sync.fetch_queue.wake_deferred_links();
            return PeerError::BodyMismatch(hash).close_link(sync.context, source);
        }
        // False claims of the sizes must not defeat the lookahead.
        let lookahead_bytes =
            self.compute_lookahead(sync.context, sync.context.peers.is_trusted(source));
        let scheduled_bytes = self.blocks.correct_size(source, &hash, transactions.len());
        if scheduled_bytes > 2 * (lookahead_bytes + MAX_BLOCK_TRANSACTION_BYTES)
            && self.blocks.has_missing_past(&hash)
        {
            return self.record_failure(sync, source);
        }
        self.sample_whole_body(sync.mirror, &transactions);
        self.accept_body(sync, (source, hash), transactions);
    }

    /// Returns whether the transactions that this node holds for `layout` are the body of the block `hash`.
    pub(super) fn rebuild_body(
        &mut self,
        sync: &mut SyncContext,
        (source, hash): (ConnectionId, Hash),
        layout: &BodyLayout,
    ) -> bool {
        let Mirror { dag, index, received, .. } = &*sync.mirror;
        let found = index.iter_by_short_ids(dag, &layout.short_ids).zip(&layout.short_ids);
        let found = found.map(|(found, id)| {
            found.or_else(|| received.find_block_transaction((*id).into()).cloned())
        });
        let Some(transactions) =
            found.collect::<Option<Vec<_>>>().filter(|it| self.matches_header(&hash, it))
        else {
            let cost = SHORT_ID_COST * layout.transaction_count;
            sync.context.peers.charge_quota(sync.context.now, source, Quota::Announcements, cost);
            return false;
        };
        self.blocks.correct_size(source, &hash, transactions.len());
        self.accept_body(sync, (source, hash), transactions);
        true
    }

    /// Takes the `transactions` that match the header of the block `hash`.
    fn accept_body(
        &mut self,
        sync: &mut SyncContext,
        (source, hash): (ConnectionId, Hash),
        transactions: Vec<Transaction>,
    ) {
        let Some(block) = self.blocks.get(&hash) else { return };
        for connection in block.holders.iter().filter(|it| **it != source) {
            sync.fetch_queue.postpone_link(sync.context.now, *connection, block.estimate_bytes());
        }
        // Rule S6.
        if block.is_certified || self.verifications.get_verdict(&hash) == Some(true) {
            return self.blocks.set_body(hash, ReceivedBody { transactions, source });
        }
        let Mirror { dag, state, index, .. } = &*sync.mirror;
        match index.prepare_body(dag, state.get_local().map(|it| &it.ledger), transactions) {
            Ok(body) if body.estimate_cost().is_zero() => {
                let transactions = body.into_transactions();
                self.blocks.set_body(hash, ReceivedBody { transactions, source })
            }
            Ok(body) => {
                self.verifications.start_verification(
                    sync.context,
                    sync.mirror,
                    (source, hash),
                    body,
                );
                self.wake_open_plans();
            }
            Err(error) => self.refuse_block(sync.context, hash, PeerError::Body(error)),
        }
    }

    /// A valid block is stored also if its link has closed.
    pub(super) fn handle_verdict(&mut self, sync: &mut SyncContext, verdict: BodyVerdict) {
        let tracked = self.verifications.finish_verification(&verdict);
        let BodyVerdict { hash, source, result } = verdict;
        sync.mirror.index.untrack_verification(&tracked);
        match result {
            Ok(body) => self
                .blocks
                .set_body(hash, ReceivedBody { transactions: body.into_transactions(), source }),
            Err(error) => self.refuse_block(sync.context, hash, PeerError::Body(error)),
        }
    }
}
