//! Transactions between nodes, in batches (rule S3). This thread does work per batch, and jobs per transaction.

mod inbound;
mod relay;
mod store;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use inbound::Group;
pub(crate) use inbound::VerifiedBatches;
use pawl_chain::{
    Transaction,
    batch::{BatchedBody, MAX_BATCH_LENGTH, TransactionBatch},
};
use pawl_peers::ConnectionId;
use rand_chacha::ChaCha8Rng;
use relay::BatchRelay;
pub(crate) use relay::MAX_PENDING_ANNOUNCEMENTS;
pub(crate) use store::BATCH_RETENTION;
use store::{BATCH_STORE_BYTES, BatchStore};

use crate::{
    Context, DagConfig, Mirror,
    jobs::{LinkJobs, LinkVerdict},
    message::TRANSACTION_COST,
};

/// At a high rate, this node's own transactions wait for this part of `transaction_batch_delay` to fill a batch.
const PACKING_DELAY_DIVISOR: u32 = 4;

#[derive(Clone, Copy)]
enum Recipients {
    /// The transactions are this node's own.
    FirstHop,
    RelayLinks {
        source: ConnectionId,
    },
    /// The transactions have stayed pending.
    OneLink {
        connection: ConnectionId,
        may_push: bool,
    },
}

pub(crate) struct PackedBatches {
    batches: Vec<Arc<TransactionBatch>>,
    recipients: Recipients,
}

pub(crate) struct Gossip {
    pub batches: BatchStore,
    pub relay: BatchRelay,
    /// In order of arrival.
    groups: VecDeque<Group>,
    group_count: u64,
    /// The transactions of `groups`.
    queued_count: usize,
    packing_delay: Duration,
    /// This node's own transactions that wait for a batch, and since when.
    unpacked: Vec<Transaction>,
    unpacked_since: Duration,
}

impl Gossip {
    pub fn new(config: &DagConfig, rng: ChaCha8Rng) -> Self {
        Self {
            batches: BatchStore::default(),
            relay: BatchRelay::new(config, rng),
            groups: VecDeque::new(),
            group_count: 0,
            queued_count: 0,
            packing_delay: config.transaction_batch_delay / PACKING_DELAY_DIVISOR,
            unpacked: Vec::new(),
            unpacked_since: Duration::ZERO,
        }
    }

    fn get_packing_deadline(&self) -> Option<Duration> {
        (!self.unpacked.is_empty()).then_some(self.unpacked_since + self.packing_delay)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let admission_deadline = self.peek_admission().map(|_| Duration::ZERO);
        [admission_deadline, self.get_packing_deadline(), self.relay.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn handle_timer(&mut self, context: &mut Context, mirror: &Mirror, jobs: &mut LinkJobs) {
        if self.get_packing_deadline().is_some_and(|deadline| deadline <= context.now) {
            Self::start_packing(context, jobs, mem::take(&mut self.unpacked), Recipients::FirstHop);
        }
        self.relay.handle_timer(context, (mirror, &self.batches));
        let evicted =
            self.batches.evict_batches(context.now, mirror.get_memory_factor() * BATCH_STORE_BYTES);
        let count: usize = evicted.iter().map(|batch| batch.get_transactions().len()).sum();
        if count > 0 {
            jobs.start_job(context, TRANSACTION_COST * count as u32, || {
                drop(evicted);
                LinkVerdict::Dropped
            });
        }
    }

    /// Relays `transactions` that the mempool has taken from clients, from this node's signer or from disk.
    pub fn relay_own(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        jobs: &mut LinkJobs,
        transactions: Vec<Transaction>,
    ) {
        if self.unpacked.is_empty() {
            self.unpacked_since = context.now;
        }
        self.unpacked.extend(transactions);
        let waiting_count = if mirror.transaction_rate.is_high() {
            self.unpacked.len() % MAX_BATCH_LENGTH
        } else {
            0
        };
        if waiting_count < self.unpacked.len() {
            let waiting = self.unpacked.split_off(self.unpacked.len() - waiting_count);
            Self::start_packing(
                context,
                jobs,
                mem::replace(&mut self.unpacked, waiting),
                Recipients::FirstHop,
            );
            self.unpacked_since = context.now;
        }
    }

    /// Offers `connection` the batches of `transactions`, which have stayed pending.
    pub fn send_pending(
        context: &mut Context,
        jobs: &mut LinkJobs,
        (connection, may_push): (ConnectionId, bool),
        transactions: Vec<Transaction>,
    ) {
        Self::start_packing(
            context,
            jobs,
            transactions,
            Recipients::OneLink { connection, may_push },
        );
    }

    fn start_packing(
        context: &mut Context,
        jobs: &mut LinkJobs,
        transactions: Vec<Transaction>,
        recipients: Recipients,
    ) {
        if transactions.is_empty() {
            return;
        }
        jobs.start_job(context, TRANSACTION_COST * transactions.len() as u32, move || {
            let batches = match recipients {
                Recipients::RelayLinks { .. } => TransactionBatch::pack_transactions(&transactions),
                // A peer that holds an existing batch need not verify it again.
                _ => transactions
                    .chunks(MAX_PENDING_ANNOUNCEMENTS)
                    .flat_map(|it| BatchedBody::new(it).batches)
                    .collect(),
            };
            LinkVerdict::Packed(PackedBatches { batches, recipients })
        });
    }

    pub fn handle_packed(
        &mut self,
        context: &mut Context,
        mirror: &Mirror,
        PackedBatches { batches, recipients }: PackedBatches,
    ) {
        batches.iter().for_each(|batch| self.batches.insert_batch(context.now, batch));
        let (references, view) =
            (Vec::from_iter(batches.iter().map(|it| it.get_reference())), (mirror, &self.batches));
        match recipients {
            Recipients::FirstHop => self.relay.queue_own_batches(context, view, &references),
            Recipients::RelayLinks { source } => {
                self.relay.queue_batches(context, view, &references, Some(source))
            }
            Recipients::OneLink { connection, may_push } => {
                relay::send_batches(context, view, (connection, may_push), &references)
            }
        }
    }
}
