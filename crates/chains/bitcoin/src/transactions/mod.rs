//! Delivers transactions, by the rules of `docs/protocol/bitcoin-transactions.md`.
//!
//! Every acknowledged or displaced transaction is in the [`Outbox`] until it is final or has failed. All
//! others are a cache, which links and the border node repair.

mod branches;
mod clients;
mod decoded;
mod exchange;
mod final_scan;
mod mempool;
mod migration;
mod outbound;
mod outbox;
mod queue;
mod recent_set;
mod relay;
mod repair;
mod support;
mod template;

use std::{mem, time::Duration};

use branches::{BranchReader, DisplacedBlock};
pub use clients::SubmissionResult;
use clients::{Admission, Submissions};
use decoded::DecodedTransaction;
use exchange::{EnforcingExchange, OtherExchange};
use final_scan::FinalScan;
use mempool::MempoolCache;
use outbox::{CopyKind, EXPIRY_TIME, Origin, Outbox, compute_expiry_time_ms, is_mined};
use pawl_certificate::{BlockId, Hash};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;
use relay::TransactionRelay;
use repair::{LinkRepair, LinkRotation};
pub(crate) use template::{Displaced, TemplateTracker};

use crate::{
    Context, Lane, NodeRequest, NodeResponse, NodeRole, RawTransaction, Source,
    mirror::Mirror,
    nodes::{HistoryReader, Sessions},
};

/// What a node's own state says of a transaction that is not final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    /// In this pivot block. That is unfinalized, unless the transaction is an immature coinbase.
    Mined(Hash),
    /// The transaction with this hash is final, and conflicts with it or with an ancestor.
    Failed(Hash),
    /// In the outbox, or in a block that is about to enter it.
    Pending,
    /// The enforcing node may have it in a displaced block that has yet to be read.
    Undecided,
    /// At most the enforcing node's mempool has it.
    Absent,
}

/// What the other parts of the backend know of the nodes.
#[derive(Clone, Copy)]
pub(crate) struct NodeView {
    /// Whether the enforcing node's tip is that of the mirror.
    pub is_synchronized: bool,
    /// Whether no certificate is known to be missing or unexecuted.
    pub is_caught_up: bool,
    /// The border node's tip, if its active chain forks below the base.
    pub refused_tip: Option<BlockId>,
    pub final_only_tip: Option<BlockId>,
}

pub(crate) struct Transactions {
    pub outbox: Outbox,
    pub scan: FinalScan,
    pub submissions: Submissions,
    /// For the enforcing and the border node.
    branch_readers: [BranchReader; 2],
    /// The rows of the outstanding request on [`Lane::Outbox`].
    sent_hashes: Vec<Hash>,
    /// The finalized height before that request, and at the newest listing of the mempool.
    request_height: u64,
    listed_height: u64,
    /// Whether that lane's next request prefers the outbox's rows to the clients' transactions.
    is_row_next: bool,
    mempool: MempoolCache,
    pub relay: TransactionRelay,
    repair: LinkRepair,
    /// The members to ask for their templates.
    members: LinkRotation,
    pub template: TemplateTracker,
    enforcing: EnforcingExchange,
    border: OtherExchange,
    final_only: OtherExchange,
    last_step_at: Duration,
}

impl Transactions {
    pub fn open(mirror: &Mirror, batch_delay: Duration) -> StoreResult<Self> {
        let (mut outbox, mut scan) =
            (Outbox::open(mirror.store.clone())?, FinalScan::open(mirror)?);
        migration::migrate_retained_transactions(mirror, &mut outbox, &mut scan)?;
        let (mut relay, height) =
            (TransactionRelay::default(), mirror.tree.get_checkpoint().height);
        relay.batch_delay = batch_delay;
        Ok(Self {
            outbox,
            scan,
            submissions: Submissions::default(),
            branch_readers: [NodeRole::Enforcing, NodeRole::Border].map(BranchReader::new),
            sent_hashes: Vec::new(),
            request_height: height,
            listed_height: height,
            is_row_next: false,
            mempool: MempoolCache::default(),
            relay,
            repair: LinkRepair::default(),
            members: LinkRotation::default(),
            template: TemplateTracker::default(),
            enforcing: EnforcingExchange::default(),
            border: OtherExchange::default(),
            final_only: OtherExchange::default(),
            last_step_at: Duration::ZERO,
        })
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let retry_time = self.submissions.get_retry_time(self.last_step_at);
        self.relay.get_deadline().into_iter().chain(retry_time).min()
    }

    /// Returns the state of a transaction that is neither final nor mined.
    pub fn find_state(&self, mirror: &Mirror, hash: &Hash) -> StoreResult<TransactionState> {
        Ok(if let Some(conflict) = self.outbox.load_conflict(hash)? {
            TransactionState::Failed(conflict)
        } else if self.outbox.contains(hash) || !mirror.load_containing_hashes(hash)?.is_empty() {
            TransactionState::Pending
        } else if self.branch_readers[0].is_reading() {
            TransactionState::Undecided
        } else {
            TransactionState::Absent
        })
    }

    pub fn submit_transaction(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        id: u64,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        let (outbox, mempool) = (&mut self.outbox, &self.mempool);
        let admission = &mut Admission { context, mirror, outbox, mempool };
        self.submissions.add_submission(admission, id, transaction)
    }

    /// The node may have restarted, and lost its mempool.
    pub fn reset_session(&mut self, role: NodeRole) {
        match role {
            NodeRole::Enforcing => {
                (self.enforcing, self.template) = Default::default();
                self.branch_readers[0] = BranchReader::new(role);
                self.submissions.reset_session();
                self.sent_hashes.drain(..).for_each(|hash| self.outbox.make_due(hash));
                self.relay.reset_session();
                self.mempool.reset_session();
                self.outbox.record_mempool_loss();
            }
            NodeRole::Border => {
                self.border = OtherExchange::default();
                self.branch_readers[1] = BranchReader::new(role);
            }
            NodeRole::FinalOnly => self.final_only = OtherExchange::default(),
        }
    }

    /// The enforcing node has disconnected blocks: in a reorg, or with `has_changed_mark` at pawl's request.
    pub fn record_disconnection(&mut self, has_changed_mark: bool) {
        self.mempool.record_possible_loss();
        self.outbox.record_mempool_loss();
        if has_changed_mark {
            self.branch_readers[0].request_listing();
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.relay.remove_source(Source::Peer(connection));
        self.repair.remove_peer(connection);
    }

    /// Returns whether another step can follow without a response.
    pub fn run_step(
        &mut self,
        context: &mut Context,
        (sessions, history): (&mut Sessions, &mut HistoryReader),
        mirror: &mut Mirror,
        nodes: NodeView,
    ) -> StoreResult<bool> {
        self.last_step_at = context.now;
        let has_read = self.read_mirror_block(context, mirror, nodes.is_synchronized)?;
        self.read_branches(context, sessions, mirror, nodes)?;
        let has_scanned = self.scan.run_step(context.now, mirror, &mut self.outbox, history)?;
        let can_exchange = self.run_exchanges(context, sessions, mirror, nodes)?;
        let can_deliver = self.deliver_rows(context, sessions, mirror, nodes.is_synchronized)?;
        Ok(has_read || has_scanned || can_exchange || can_deliver)
    }

    /// Rule O2. Adds the transactions of `block` that the pivot chain lacks to the outbox.
    fn add_displaced_block(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        origin: Origin,
        block: &DisplacedBlock,
    ) -> StoreResult<()> {
        let terms = (origin, compute_expiry_time_ms(context));
        let transactions = block.body.decode_transactions().unwrap_or_default();
        // The row of a coinbase only fails its descendants, and none is acknowledged on the border's fork.
        if origin == Origin::BorderFork && transactions.iter().skip(1).all(|it| it.is_integration) {
            return Ok(());
        }
        let copies = transactions.iter().map(|it| {
            let kind = if it.is_integration { CopyKind::Integration } else { CopyKind::Unverified };
            (it.hash, Some((kind, RawTransaction::encode(&it.body))))
        });
        let kernels = block.body.list_kernel_hashes().into_iter().map(|hash| (hash, None));
        for (hash, copy) in copies.chain(kernels) {
            let cached = self.mempool.get_copy(&hash).map(|it| (CopyKind::Verified, it.clone()));
            match cached.or(copy) {
                _ if is_mined(mirror, &hash)? => {}
                Some((kind, copy)) => self.outbox.add_transaction(terms, kind, copy)?,
                None => self.outbox.make_due(hash),
            }
        }
        self.outbox.request_selection();
        Ok(())
    }

    /// Reads the oldest dead block of the mirror and deletes it, or reads a new side block. Returns
    /// whether there was one.
    fn read_mirror_block(
        &mut self,
        context: &Context,
        mirror: &mut Mirror,
        is_synchronized: bool,
    ) -> StoreResult<bool> {
        let dead_block = mirror.tree.get_oldest_dead_block();
        // Before the node's tip is known, a new pivot block looks like a side block.
        let take_side_block = || is_synchronized.then(|| mirror.tree.take_side_block())?;
        let Some(id) = dead_block.or_else(take_side_block) else { return Ok(false) };
        // The scan waits for the dead blocks, so it has not passed the height of their fork.
        let fork_height = self.scan.get_scanned_height();
        let block = DisplacedBlock { id, fork_height, body: mirror.load_body(&id.hash)? };
        self.add_displaced_block(context, mirror, Origin::Displaced, &block)?;
        if dead_block.is_some() {
            block.mark_read(mirror)?;
            mirror.delete_dead_block()?;
        }
        Ok(true)
    }

    /// Reads the nodes' own branches. While an origin is full, its blocks wait in the node.
    fn read_branches(
        &mut self,
        context: &Context,
        sessions: &mut Sessions,
        mirror: &Mirror,
        nodes: NodeView,
    ) -> StoreResult<()> {
        let parameters = &context.checkpoints.get_election().get_context().parameters;
        let max_depth = EXPIRY_TIME.div_duration_f64(parameters.get_block_interval()) as u64;
        self.branch_readers[1].set_refused_tip(nodes.refused_tip);
        for (index, origin) in [Origin::Displaced, Origin::BorderFork].into_iter().enumerate() {
            for block in self.branch_readers[index].take_blocks(sessions, mirror)? {
                self.scan.queue_rescan(mirror, block.fork_height)?;
                self.add_displaced_block(context, mirror, origin, &block)?;
                block.mark_read(mirror)?;
            }
            if nodes.is_synchronized && nodes.is_caught_up && self.outbox.has_capacity(origin) {
                self.branch_readers[index].send_request(sessions, mirror, max_depth)?;
            }
        }
        Ok(())
    }

    /// Rules O1 and O4. The clients' transactions and the due rows take turns on [`Lane::Outbox`]. Returns
    /// whether more rows can be checked without a response.
    fn deliver_rows(
        &mut self,
        context: &mut Context,
        sessions: &mut Sessions,
        mirror: &Mirror,
        is_synchronized: bool,
    ) -> StoreResult<bool> {
        const ROLE: NodeRole = NodeRole::Enforcing;
        if let Some((request, response)) = sessions.take_response(ROLE, Lane::Outbox) {
            self.handle_delivery(context, mirror, request, response)?;
        }
        self.submissions.remove_expired(context, sessions.is_connected(ROLE));
        if !is_synchronized || !sessions.is_idle(ROLE, Lane::Outbox) {
            return Ok(false);
        }
        self.request_height = mirror.tree.get_checkpoint().height;
        self.is_row_next = !self.is_row_next;
        for is_row in [self.is_row_next, !self.is_row_next] {
            let (batch, create_request): (_, fn(_) -> _) = if is_row {
                let times = (context.now, context.checkpoints.get_executed().time_ms);
                let batch;
                (self.sent_hashes, batch) =
                    self.outbox.take_due_rows(times, mirror.tree.get_tip().height, |it| {
                        is_mined(mirror, it)
                    })?;
                (batch, NodeRequest::SendTransactions)
            } else {
                (self.submissions.take_batch(context.now), NodeRequest::AdmitTransactions)
            };
            if !batch.is_empty() {
                sessions.send_request(ROLE, Lane::Outbox, create_request(batch));
                return Ok(false);
            }
        }
        Ok(self.outbox.has_due_rows())
    }

    fn handle_delivery(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        request: NodeRequest,
        response: NodeResponse,
    ) -> StoreResult<()> {
        match (request, response) {
            (NodeRequest::SendTransactions(sent), NodeResponse::Sent(results)) => {
                for (hash, result) in mem::take(&mut self.sent_hashes).into_iter().zip(&results) {
                    if result.is_none() {
                        self.outbox.record_refusal(context.now, hash);
                    }
                }
                self.accept_transactions(
                    context,
                    results.into_iter().zip(sent.into_iter().map(Some)),
                    true,
                )
            }
            (_, NodeResponse::Admitted { refusals, transactions, tip }) => {
                self.scan.queue_rescan(mirror, tip.height.min(self.request_height))?;
                let mut accepted = Vec::new();
                for transaction in transactions {
                    let terms = (Origin::Acknowledged, u64::MAX);
                    self.outbox.add_transaction(terms, CopyKind::Verified, transaction.clone())?;
                    let hash = DecodedTransaction::decode(&transaction).map(|it| it.hash);
                    accepted.push((hash, Some(transaction)));
                }
                self.accept_transactions(context, accepted, true)?;
                let (outbox, mempool) = (&mut self.outbox, &self.mempool);
                let admission = &mut Admission { context, mirror, outbox, mempool };
                self.submissions.handle_refusals(admission, refusals, tip == mirror.tree.get_tip())
            }
            _ => Ok(()),
        }
    }
}
