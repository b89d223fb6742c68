//! Chooses pending transactions for a new block and for repeated relay. Rule L16.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    Ledger, MAX_BLOCK_PAIRING_TRANSACTIONS,
    epoch_quota::load_quota,
    execution::Executor,
    require_stored,
    sender_queue::{Entry, SenderQueue, compute_rank},
    stored_body::stream_body,
};
use crate::{
    MAX_BLOCK_TRANSACTION_BYTES, Transaction,
    dag::{BlockStatus, BlockTemplate, Dag},
};

impl Ledger {
    /// Returns the transactions for a block on `template`, within the limits of a body.
    pub fn select_transactions(
        &mut self,
        dag: &Dag,
        template: &BlockTemplate,
    ) -> StoreResult<Vec<Transaction>> {
        self.update_latest(dag)?;
        if self.mempool.count_transactions() == 0 {
            return Ok(Vec::new());
        }
        let view = self.get_latest_view();
        let mut executor = Executor::new(&view);
        // What the referenced blocks do is not repeated. Under a censoring miner they are many.
        let merged_blocks = self.list_merged_blocks(dag, template)?;
        // The new body's length is not known yet. This bound can only repeat more transactions.
        let quota = load_quota(dag, &merged_blocks, self.mempool.count_transactions())?;
        for block_hash in &merged_blocks {
            for transaction in stream_body(dag, block_hash)?.take(quota) {
                executor.apply(transaction?.get_body())?;
            }
        }
        let (mut transaction_count, mut byte_count, mut pairing_count) = (0, 0, 0);
        self.collect_applicable(executor, u64::MAX, |entry| {
            let transaction = &entry.transaction;
            let new_byte_count = byte_count + transaction.get_byte_count();
            let needs_pairing = transaction.get_body().action.needs_pairing();
            let new_pairing_count = pairing_count + usize::from(needs_pairing);
            let fits = transaction_count < quota
                && new_byte_count <= MAX_BLOCK_TRANSACTION_BYTES
                && new_pairing_count <= MAX_BLOCK_PAIRING_TRANSACTIONS;
            if fits {
                transaction_count += 1;
                (byte_count, pairing_count) = (new_byte_count, new_pairing_count);
            }
            fits
        })
    }

    /// Returns up to `limit` transactions that were also pending at the previous call: those that can
    /// take effect, by rank, then the others in rotation. The
    /// caller relays them again every few seconds.
    pub fn collect_stale_transactions(&mut self, limit: usize) -> Vec<Transaction> {
        let next_sequence = self.mempool.get_next_sequence();
        let stale_sequence = std::mem::replace(&mut self.stale_sequence, next_sequence);
        self.collect_for_relay(stale_sequence, limit)
    }

    /// As [`Self::collect_stale_transactions`], of any age. The caller sends them on a new link.
    pub fn collect_pending_transactions(&mut self, limit: usize) -> Vec<Transaction> {
        self.collect_for_relay(u64::MAX, limit)
    }

    fn collect_for_relay(&mut self, end_sequence: u64, limit: usize) -> Vec<Transaction> {
        // Nothing is executed here: a node that is behind has no current latest state.
        let nonceless = self.mempool.iter_nonceless().map(|entry| (0, entry));
        let ready = self.mempool.iter_queues().flat_map(|(_, queue)| {
            queue
                .iter_ready_entries()
                .map(|entry| (compute_rank(queue.account, entry.nonce), entry))
        });
        let mut ranked =
            Vec::from_iter(nonceless.chain(ready).filter(|(_, it)| it.sequence < end_sequence));
        ranked.sort_unstable_by_key(|(rank, entry)| (*rank, entry.sequence));
        let mut selected =
            Vec::from_iter(ranked.iter().take(limit).map(|(_, entry)| entry.transaction.clone()));
        // A transaction after a nonce gap is relayed too. If one sender's nonces are spread over
        // several nodes, each would otherwise move only after its predecessor has been mined.
        let hashes = HashSet::<Hash>::from_iter(selected.iter().map(Transaction::get_hash));
        let entries = self.mempool.iter_queues().flat_map(|(_, queue)| queue.iter_entries());
        let mut others = Vec::from_iter(entries.filter(|entry| {
            entry.sequence < end_sequence && !hashes.contains(&entry.transaction.get_hash())
        }));
        others.sort_unstable_by_key(|entry| entry.sequence.wrapping_sub(self.relay_sequence));
        for entry in others.into_iter().take(limit - selected.len()) {
            self.relay_sequence = entry.sequence + 1;
            selected.push(entry.transaction.clone());
        }
        selected
    }

    /// Returns pending transactions below `end_sequence` that take effect one after the other and
    /// that `is_accepted` accepts: first those without a nonce, then by rank and age.
    fn collect_applicable(
        &self,
        mut executor: Executor<'_>,
        end_sequence: u64,
        mut is_accepted: impl FnMut(&Entry) -> bool,
    ) -> StoreResult<Vec<Transaction>> {
        let mut selected = Vec::new();
        let create_head = |sender, queue: &SenderQueue, nonce| {
            let entry = queue.get_entry(nonce).filter(|entry| entry.sequence < end_sequence)?;
            Some(Reverse((compute_rank(queue.account, nonce), entry.sequence, sender, nonce)))
        };
        let mut heads = BinaryHeap::new();
        for (sender, queue) in self.mempool.iter_queues() {
            let nonce = executor.get_changed_account(sender).unwrap_or(queue.account).nonce;
            heads.extend(create_head(sender, queue, nonce));
        }
        let mut select = |entry: &Entry| -> StoreResult<bool> {
            let transaction = &entry.transaction;
            let is_selected = executor.check(transaction.get_body())?.is_ok() && is_accepted(entry);
            if is_selected {
                executor.apply(transaction.get_body())?;
                selected.push(transaction.clone());
            }
            Ok(is_selected)
        };
        for entry in self.mempool.iter_nonceless().filter(|entry| entry.sequence < end_sequence) {
            select(entry)?;
        }
        while let Some(Reverse((_, _, sender, nonce))) = heads.pop() {
            let queue = self.mempool.get_queue(sender).expect("heads come from queues");
            if select(queue.get_entry(nonce).expect("heads come from entries"))? {
                heads.extend(create_head(sender, queue, nonce + 1));
            }
        }
        Ok(selected)
    }

    /// Returns, in a topological order, the blocks that a block on `template` adds to the ledger order.
    pub(super) fn list_merged_blocks(
        &self,
        dag: &Dag,
        template: &BlockTemplate,
    ) -> StoreResult<Vec<Hash>> {
        let (mut blocks, mut visited) = (Vec::new(), HashSet::new());
        let mut stack: Vec<_> = template.references.iter().map(|hash| (*hash, false)).collect();
        while let Some((hash, is_expanded)) = stack.pop() {
            if is_expanded {
                blocks.push(hash);
            } else if visited.insert(hash) && !self.latest_state.contains_block(&hash)? {
                let summary = require_stored(dag.get_summary(&hash)?, "block", hash)?;
                if summary.status != BlockStatus::Final {
                    stack.push((hash, true));
                    stack.extend(summary.header.iter_dependencies().map(|hash| (*hash, false)));
                }
            }
        }
        Ok(blocks)
    }
}
