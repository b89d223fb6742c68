//! Chooses the pending transactions for a new block. Rule L16.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, HashMap, binary_heap::PeekMut},
    ops::Range,
};

use pawl_certificate::{Address, Hash, PublicKey};
use pawl_store::StoreResult;

use super::{
    age_priority::AgePriority,
    pending_set::PendingSet,
    sender_queue::{Entry, SenderQueue},
    sharding::{MinerIdentity, ShardClass, ShardFilter},
};
use crate::{
    Parameters, Transaction,
    dag::{BlockRates, BlockReader, BlockTemplate, Dag},
    has_small_order,
    key_hash::HashedAddress,
    ledger::{
        Account, Ledger, Stake,
        epoch_quota::load_quota,
        execution::{Changes, Executor, State},
        iter_prefetched, load_body,
    },
    verifier::MAX_BLOCK_PAIRING_TRANSACTIONS,
};

/// The size of a transfer without a memo. No transaction is shorter.
pub(super) const MIN_TRANSACTION_BYTES: usize = 151;

/// A limited block is this many times as likely to take a sender without a backlog. Rule S11.
const NEW_QUEUE_WEIGHT: u64 = 256;

/// What a selection knows of its block.
pub struct BlockPlan {
    /// The blocks that precede it in its epoch.
    pub(super) merged_blocks: Vec<Hash>,
    pub(super) rates: BlockRates,
    /// The miner's part of 0 to 1.
    pub(super) miner_share: Range<f64>,
    pub(super) seed: u64,
    pub(super) max_count: usize,
}

impl BlockPlan {
    /// Plans a block on `template` with up to `max_count` transactions.
    pub fn new(
        dag: &Dag,
        template: &BlockTemplate,
        MinerIdentity { miner_tag, seed }: MinerIdentity,
        max_count: usize,
    ) -> StoreResult<Self> {
        Ok(Self {
            merged_blocks: dag.list_merged_blocks(template)?,
            rates: dag.estimate_block_rates(),
            miner_share: dag.compute_miner_share(miner_tag),
            seed,
            max_count,
        })
    }
}

/// The state on which a new body executes. An account without pending transactions reads as empty,
/// which changes the outcome of no pending transaction and spares a read for each recipient.
pub(super) struct SenderState<'a> {
    pub ledger: &'a Ledger,
    pub pending: &'a PendingSet,
    /// What the referenced blocks do.
    pub merged: Changes,
}

impl State for SenderState<'_> {
    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account> {
        let queued = || self.pending.get_queue(address).map(|queue| queue.account);
        Ok(self.merged.accounts.get(address).copied().or_else(queued).unwrap_or_default())
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.merged.stakes.get(key).or_else(|| State::get_stake(self.ledger, key))
    }

    fn get_version(&self) -> u16 {
        self.ledger.get_version()
    }

    fn get_term(&self) -> u64 {
        self.ledger.get_term()
    }

    fn get_parameters(&self) -> &Parameters {
        self.ledger.get_parameters()
    }
}

/// The next transaction of one sender. The greatest head has the least `order`.
struct Head<'a> {
    /// Ends with the sequence number, so the order of the hash table decides nothing.
    order: (ShardClass, u128, u64, u64),
    sender: &'a HashedAddress,
    queue: &'a SenderQueue,
    entry: &'a Entry,
}

impl Ord for Head<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl PartialOrd for Head<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl Eq for Head<'_> {}

/// Transactions that take effect one after the other, within the limits of a body.
struct BodyBuilder<'a> {
    executor: Executor<'a>,
    transactions: Vec<Transaction>,
    /// `executor` has applied this many of them.
    applied_count: usize,
    quota: usize,
    free_bytes: usize,
    pairing_count: usize,
}

impl BodyBuilder<'_> {
    fn is_full(&self) -> bool {
        self.transactions.len() >= self.quota || self.free_bytes < MIN_TRANSACTION_BYTES
    }

    /// Returns whether `transaction` takes effect after the selected transactions, and applies it if so.
    fn apply_transaction(&mut self, transaction: &Transaction) -> StoreResult<bool> {
        for earlier in &self.transactions[self.applied_count..] {
            let is_applied = self.executor.apply(earlier)?;
            debug_assert!(is_applied, "a certain transfer takes effect");
        }
        let is_applied = self.executor.apply(transaction)?;
        self.applied_count = self.transactions.len() + usize::from(is_applied);
        Ok(is_applied)
    }

    /// Returns whether `transaction` fits and takes effect. One that `is_certain` to do so is executed
    /// only if a later one is not.
    fn add_transaction(
        &mut self,
        transaction: &Transaction,
        is_certain: bool,
    ) -> StoreResult<bool> {
        let body = transaction.get_body();
        let pairing_count = self.pairing_count + usize::from(body.action.needs_pairing());
        let is_added = !self.is_full()
            && transaction.get_byte_count() <= self.free_bytes
            && pairing_count <= MAX_BLOCK_PAIRING_TRANSACTIONS
            && (is_certain || self.apply_transaction(transaction)?);
        if is_added {
            self.free_bytes -= transaction.get_byte_count();
            self.pairing_count = pairing_count;
            self.transactions.push(transaction.clone());
        }
        Ok(is_added)
    }
}

/// Returns the transactions for a block after `merged_blocks`: first those without a nonce, then those that
/// `filter` accepts, the oldest and then by rank. `pending` is in line with the latest state.
pub(super) fn select_transactions<'a>(
    pending: &'a PendingSet,
    dag: &dyn BlockReader,
    ledger: &Ledger,
    merged_blocks: &[Hash],
    filter: &ShardFilter,
) -> StoreResult<Vec<Transaction>> {
    if pending.count_transactions() == 0 {
        return Ok(Vec::new());
    }
    // The new body's length is not known yet. This bound can only repeat more transactions.
    let quota = load_quota(dag, merged_blocks, pending.count_transactions())?;
    let mut executor = Executor::new(ledger);
    // What the referenced blocks do is not repeated. Under a censoring miner they are many.
    for block_hash in merged_blocks {
        for transaction in iter_prefetched(ledger, &load_body(dag, block_hash)?).take(quota) {
            executor.apply(transaction)?;
        }
    }
    let state = SenderState { ledger, pending, merged: executor.into_changes() };
    let mut body = BodyBuilder {
        executor: Executor::new(&state),
        transactions: Vec::new(),
        applied_count: 0,
        quota: quota.min(filter.max_count),
        free_bytes: ledger.get_parameters().limits.max_block_transaction_bytes as usize,
        pairing_count: 0,
    };
    for entry in pending.iter_nonceless() {
        body.add_transaction(&entry.transaction, false)?;
    }

    let body_capacity = body.free_bytes / MIN_TRANSACTION_BYTES;
    let is_limited = filter.max_count < pending.count_ready_transactions().min(body_capacity);
    let is_random = is_limited || filter.is_sharded();
    let priority =
        AgePriority::new(pending, body.quota.min(body_capacity), filter.overdue_sequence);
    let get_merged_nonce =
        |sender: &HashedAddress| state.merged.accounts.get(sender).map(|it| it.nonce);
    let create_head = |sender: &'a HashedAddress, queue: &'a SenderQueue, nonce| {
        let entry = queue.get_entry(nonce)?;
        let class = filter.classify_transaction(sender, entry.sequence)?;
        // Concurrent blocks would otherwise fill up with the same nonces of the busiest senders.
        let is_next = nonce == queue.account.nonce || Some(nonce) == get_merged_nonce(sender);
        let factor = if is_next { 1 } else { filter.get_rank_factor(sender, entry.sequence) };
        let rank = u128::from(priority.compute_rank(queue, entry)) * u128::from(factor);
        let position = if is_random { filter.draw_order(sender) } else { 0 };
        let order = if is_limited {
            // A lottery, since a few senders of a better rank could fill every limited block.
            let weight = if nonce == queue.first_nonce { NEW_QUEUE_WEIGHT } else { 1 };
            (class, rank.saturating_mul(u128::from(position / weight)), 0, entry.sequence)
        } else {
            (class, rank, position, entry.sequence)
        };
        Some(Head { order, sender, queue, entry })
    };
    // Most heads are never taken, so the referenced blocks are consulted only for those that are.
    let create_first_head = |(sender, queue): (&'a HashedAddress, &'a SenderQueue)| {
        let is_next = queue.next_nonce > queue.account.nonce;
        let nonce = if is_next { queue.account.nonce } else { get_merged_nonce(sender)? };
        create_head(sender, queue, nonce)
    };
    let mut heads = BinaryHeap::from_iter(pending.iter_queues().filter_map(create_first_head));
    // The senders whose next transaction was left out. A transfer to one of them may fund it.
    let mut waiting_heads = HashMap::<Address, Head>::new();
    while !body.is_full() {
        let Some(mut head) = heads.peek_mut() else { break };
        let Head { sender, queue, entry, .. } = *head;
        let account = state.merged.accounts.get(sender).unwrap_or(&queue.account);
        let is_certain = queue.stake_count == 0
            && queue.total_debit <= account.balance.0.into()
            && !has_small_order(sender);
        let (next_nonce, recipient) = if account.nonce > entry.nonce {
            (account.nonce, None)
        } else if body.add_transaction(&entry.transaction, is_certain)? {
            let recipient = (!waiting_heads.is_empty()).then(|| entry.transaction.get_recipient());
            (entry.nonce + 1, recipient.flatten())
        } else {
            waiting_heads.insert(sender.address, PeekMut::pop(head));
            continue;
        };
        match create_head(sender, queue, next_nonce) {
            Some(next_head) => {
                *head = next_head;
                drop(head);
            }
            None => drop(PeekMut::pop(head)),
        }
        heads.extend(recipient.and_then(|recipient| waiting_heads.remove(&recipient.address)));
    }
    Ok(body.transactions)
}
