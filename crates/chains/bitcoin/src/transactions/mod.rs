//! Delivers transactions, by the rules of `docs/protocol/bitcoin-transactions.md`.
//!
//! Every acknowledged or displaced transaction is in the [`Outbox`] until it is final or has failed. All
//! others are a cache, which links and the border node repair.

mod branches;
mod clients;
mod conflicts;
mod copies;
mod decoded;
mod exchange;
mod final_scan;
mod listing;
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

use std::time::Duration;

use branches::BranchReader;
pub use clients::SubmissionResult;
use clients::Submissions;
use exchange::Exchanges;
use final_scan::FinalScan;
pub use listing::MempoolView;
use mempool::MempoolCache;
use outbox::Outbox;
use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;
use relay::TransactionRelay;
pub(crate) use template::{Displaced, TemplateTracker};

use crate::{
    BitcoinGenesis, Context, NodeRole, RawTransaction,
    mirror::Mirror,
    nodes::{HistoryReader, Sessions},
};

/// What a node's own state says of a transaction that is not final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    /// In this pivot block. That is unfinalized, unless the transaction is an immature coinbase.
    Mined(Hash),
    /// Other transactions have made its whole payment, which consists of MWEB kernels.
    FinalByKernels { checkpoint_height: u64 },
    /// The transaction with this hash is final, and conflicts with it or with an ancestor. No transaction can
    /// make its payment any more.
    Failed(Hash),
    /// As [`Self::Failed`], but the border node's chain may lack that conflict, and so make the payment.
    Disputed(Hash),
    /// As [`Self::Failed`], but another transaction can have, or has had, its MWEB part.
    Conflicted(Hash),
    /// In the outbox, in a block that is about to enter it, or with a conflict that proves nothing.
    Pending,
    /// A block that has yet to be read may have it: a displaced one of the enforcing node, or one up to
    /// the anchor. Or the mempool may have lost it, and it has yet to enter the outbox.
    Undecided,
    /// At most the enforcing node's mempool has it.
    Absent,
}

/// What one step reads and changes, and what the other parts of the backend know of the nodes.
pub(crate) struct TransactionStep<'a> {
    pub context: &'a mut Context,
    pub mirror: &'a mut Mirror,
    pub sessions: &'a mut Sessions,
    pub history: &'a mut HistoryReader,
    /// Whether the enforcing node's tip is that of the mirror.
    pub is_synchronized: bool,
    /// Whether no certificate is known to be missing or unexecuted.
    pub is_caught_up: bool,
    /// The border node's tip, if its active chain forks below the base.
    pub refused_tip: Option<BlockId>,
    /// For these two nodes, the height of the newest block that the active chain shares with the mirror.
    /// `None` until that is located.
    pub enforcing_common_height: Option<u64>,
    pub final_only_common_height: Option<u64>,
}

pub(crate) struct Transactions {
    pub outbox: Outbox,
    pub scan: FinalScan,
    pub submissions: Submissions,
    /// For the enforcing and the border node.
    branch_readers: [BranchReader; 2],
    mempool: MempoolCache,
    pub relay: TransactionRelay,
    exchanges: Exchanges,
    pub template: TemplateTracker,
    is_regtest: bool,
}

impl Transactions {
    pub fn open(
        mirror: &mut Mirror,
        genesis: &BitcoinGenesis,
        batch_delay: Duration,
    ) -> StoreResult<Self> {
        let has_mweb = genesis.work_chain.get_profile().has_mweb;
        let mut transactions = Self {
            outbox: Outbox::open(mirror.store.clone(), has_mweb)?,
            scan: FinalScan::open(mirror, genesis)?,
            submissions: Submissions::default(),
            branch_readers: Default::default(),
            mempool: MempoolCache::open(mirror.store.clone())?,
            relay: TransactionRelay::default(),
            exchanges: Exchanges::default(),
            template: TemplateTracker::default(),
            is_regtest: genesis.work_chain.is_regtest(),
        };
        transactions.relay.batch_delay = batch_delay;
        transactions.exchanges.cache_checked_height = mirror.tree.get_checkpoint().height;
        transactions.migrate_retained_transactions(mirror).map(|()| transactions)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.relay.get_deadline().into_iter().chain(self.submissions.retry_at).min()
    }

    /// Yields the transactions that a new block may have, the most likely first. Some come twice.
    pub fn iter_known_transactions(&self) -> impl Iterator<Item = &RawTransaction> {
        self.template.get_transactions().iter().chain(self.mempool.iter_recent_copies().rev())
    }

    /// Returns the state of a transaction that is neither final nor mined.
    pub fn find_state(&self, mirror: &Mirror, hash: &Hash) -> StoreResult<TransactionState> {
        Ok(if let Some(record) = self.outbox.conflicts.load_record(hash)? {
            self.outbox.conflicts.decide_state(&record)?
        } else if self.outbox.contains(hash) {
            // No index has the transactions up to the anchor, so only the scan shows that one is final.
            let may_be_final = !self.outbox.is_acknowledged(hash)
                && self.scan.has_unscanned_block(mirror.final_chain.anchor.height);
            if may_be_final { TransactionState::Undecided } else { TransactionState::Pending }
        } else if !mirror.load_containing_hashes(hash)?.is_empty()
            || self.outbox.conflicts.load_unproven_conflict(hash)?.is_some()
        {
            TransactionState::Pending
        } else if self.branch_readers[0].is_reading()
            || self.mempool.may_be_lost(hash)
            || self.scan.has_unscanned_history(mirror)
        {
            TransactionState::Undecided
        } else {
            TransactionState::Absent
        })
    }

    /// The node may have restarted, and lost its mempool.
    pub fn reset_session(&mut self, role: NodeRole) {
        self.exchanges.reset_session(role);
        match role {
            NodeRole::Enforcing => {
                (self.branch_readers[0], self.template) = Default::default();
                self.submissions.reset_session(&mut self.outbox);
                self.relay.reset_session();
                self.mempool.reset_session();
                self.outbox.record_mempool_loss();
            }
            NodeRole::Border => self.branch_readers[1] = BranchReader::default(),
            NodeRole::FinalOnly => {}
        }
    }

    /// The enforcing node has disconnected blocks: in a reorg, or with `has_changed_mark` at pawl's request.
    pub fn record_disconnection(&mut self, has_changed_mark: bool) {
        self.mempool.record_possible_loss();
        self.outbox.record_mempool_loss();
        if has_changed_mark {
            // The node can have mined on a branch just before its invalidation.
            self.branch_readers[0].listed_height = None;
        }
    }

    /// Returns whether another step can follow without a response.
    pub fn run_step(&mut self, step: &mut TransactionStep) -> StoreResult<bool> {
        let has_read = self.read_displaced_blocks(step)?;
        let has_scanned = self.scan.run_step(step, &mut self.outbox)?;
        let can_exchange = self.run_exchanges(step)?;
        Ok(self.deliver_transactions(step)? || has_read || has_scanned || can_exchange)
    }
}
