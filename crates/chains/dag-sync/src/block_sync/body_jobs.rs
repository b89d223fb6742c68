//! The jobs that turn a response or a layout into a valid body, and their results.

use std::{sync::Arc, time::Duration};

use pawl_certificate::Hash;
use pawl_chain::{
    MAX_BLOCK_TRANSACTION_BYTES, Transaction, TransactionError,
    batch::{BodyLayout, EncodedTransactions},
    compute_transactions_root,
    verifier::{UnverifiedBody, check_body_limits},
};
use pawl_peers::{ConnectionId, Quota};

use super::{
    SyncContext, bodies::BodySync, missing_blocks::ReceivedBody, verifications::BodyVerdict,
};
use crate::{
    fetch::AnsweredRequest, jobs::LinkVerdict, message::TRANSACTION_COST, peer_error::PeerError,
};

/// The estimated time to look up one transaction of a layout, and of its node of the transactions root.
pub(crate) const REBUILD_COST: Duration = Duration::from_nanos(200);

pub(crate) struct DecodedBodies {
    source: ConnectionId,
    /// `None` for a body that does not match its header.
    bodies: Vec<(Hash, Option<Result<UnverifiedBody, TransactionError>>)>,
    /// Until the bodies are checked, other links wait for them as for the response.
    _request: AnsweredRequest,
}

pub(crate) struct RebuiltBody {
    source: ConnectionId,
    hash: Hash,
    layout: Arc<BodyLayout>,
    /// `None` if the layout does not give the header's body.
    result: Option<Result<Vec<Transaction>, TransactionError>>,
}

fn get_max_body_bytes(sync: &SyncContext) -> usize {
    sync.mirror.parameters.limits.max_block_transaction_bytes as usize
}

impl BodySync {
    /// Starts the job that decodes the `bodies` of a response, and compares them with their headers.
    pub fn start_decoding(
        &mut self,
        sync: &mut SyncContext,
        (source, request): (ConnectionId, AnsweredRequest),
        bodies: impl Iterator<Item = (Hash, EncodedTransactions)>,
    ) {
        let bodies = bodies
            .filter(|(hash, _)| self.lacks_body(hash) && self.blocks.is_held_by(hash, source));
        let add_root =
            |(hash, body)| Some((hash, self.blocks.get(&hash)?.header.transactions_root, body));
        let bodies: Vec<(_, _, EncodedTransactions)> = bodies.filter_map(add_root).collect();
        if bodies.is_empty() {
            return;
        }
        let cost = TRANSACTION_COST * bodies.iter().map(|it| it.2.get_length() as u32).sum::<u32>();
        let max_bytes = get_max_body_bytes(sync);
        let decode_bodies = move || {
            let decode_body = |(hash, root, body): (_, _, EncodedTransactions)| {
                let transactions =
                    body.decode().ok().filter(|it| compute_transactions_root(it) == root);
                (hash, transactions.map(|it| UnverifiedBody::new(it, max_bytes)))
            };
            let bodies = bodies.into_iter().map(decode_body).collect();
            LinkVerdict::Decoded(DecodedBodies { source, bodies, _request: request })
        };
        sync.jobs.start_job(sync.context, cost, decode_bodies);
    }

    pub fn handle_decoded_bodies(&mut self, sync: &mut SyncContext, decoded: DecodedBodies) {
        let DecodedBodies { source, bodies, .. } = decoded;
        let lookahead_bytes =
            self.compute_lookahead(sync.context, sync.context.peers.is_trusted(source));
        for (hash, body) in bodies {
            let body = match body {
                None => {
                    sync.fetch_queue.wake_deferred_links();
                    return PeerError::BodyMismatch(hash).close_link(sync.context, source);
                }
                Some(Err(error)) => {
                    return self.refuse_block(sync.context, hash, PeerError::Body(error));
                }
                Some(Ok(_)) if !self.lacks_body(&hash) => continue,
                Some(Ok(body)) => body,
            };
            // False claims of the sizes must not defeat the lookahead.
            let scheduled_bytes =
                self.blocks.correct_size(source, &hash, body.count_transactions());
            if scheduled_bytes > 2 * (lookahead_bytes + MAX_BLOCK_TRANSACTION_BYTES)
                && self.blocks.has_missing_past(&hash)
            {
                return self.record_failure(sync, source);
            }
            self.postpone_holders(sync, (source, hash));
            // Rule S6.
            let is_certified = self.blocks.get(&hash).is_some_and(|block| block.is_certified);
            if is_certified || self.verifications.get_verdict(&hash) == Some(true) {
                self.blocks.set_body(
                    hash,
                    ReceivedBody { transactions: body.into_transactions(), source },
                );
            } else {
                self.verifications.start_verification(
                    sync.context,
                    sync.mirror,
                    (source, hash),
                    body,
                );
            }
        }
    }

    /// A valid block is stored also if its link has closed.
    pub fn handle_verdict(&mut self, sync: &mut SyncContext, verdict: BodyVerdict) {
        self.verifications.finish_verification(&verdict);
        let BodyVerdict { hash, source, result } = verdict;
        match result {
            Ok(body) => self
                .blocks
                .set_body(hash, ReceivedBody { transactions: body.into_transactions(), source }),
            Err(error) => self.refuse_block(sync.context, hash, PeerError::Body(error)),
        }
    }

    /// Starts the job that rebuilds the block `hash` from the batches of `layout`, unless one is doing that.
    pub(super) fn start_rebuild(
        &mut self,
        sync: &mut SyncContext,
        (source, hash): (ConnectionId, Hash),
        layout: Arc<BodyLayout>,
    ) {
        let Some(root) = self.blocks.get(&hash).map(|block| block.header.transactions_root) else {
            return;
        };
        if self.rebuilds.iter().any(|it| it.0 == hash && it.1 == layout) {
            return;
        }
        self.rebuilds.push((hash, layout.clone()));
        let batches =
            layout.batches.iter().map(|it| sync.gossip.batches.find_batch(it.id).cloned());
        let (batches, max_bytes) = (batches.collect::<Option<Vec<_>>>(), get_max_body_bytes(sync));
        let cost = REBUILD_COST * layout.transaction_count;
        let rebuild_body = move || {
            let transactions = batches.and_then(|batches| layout.rebuild_body(&batches));
            let transactions = transactions.filter(|it| compute_transactions_root(it) == root);
            let result = transactions.map(|it| check_body_limits(&it, max_bytes).map(|()| it));
            LinkVerdict::Rebuilt(RebuiltBody { source, hash, layout, result })
        };
        sync.jobs.start_job(sync.context, cost, rebuild_body);
    }

    pub fn handle_rebuilt_body(&mut self, sync: &mut SyncContext, rebuilt: RebuiltBody) {
        let RebuiltBody { source, hash, layout, result } = rebuilt;
        self.rebuilds.retain(|it| it.0 != hash || !Arc::ptr_eq(&it.1, &layout));
        match result {
            // Another link may have delivered the body meanwhile.
            Some(Ok(_)) if !self.lacks_body(&hash) => {}
            Some(Ok(transactions)) => {
                self.blocks.correct_size(source, &hash, transactions.len());
                self.postpone_holders(sync, (source, hash));
                self.blocks.get_mut(&hash).map(|block| block.layout.replace(layout));
                self.blocks.set_body(hash, ReceivedBody { transactions, source });
            }
            Some(Err(error)) => self.refuse_block(sync.context, hash, PeerError::Body(error)),
            None => {
                let (context, cost) = (&mut *sync.context, REBUILD_COST * layout.transaction_count);
                context.peers.charge_quota(context.now, source, Quota::Announcements, cost);
                self.abandon_layout(&hash, &layout);
            }
        }
    }
}
