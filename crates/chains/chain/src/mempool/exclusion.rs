//! Finds the pending transactions that blocks have named and the pivot chain leaves out. Rule I1.
//!
//! It executes the block that this node would mine. A transaction that only seems to take effect would
//! be late forever, since no honest block could consume it.

use std::collections::HashMap;

use pawl_certificate::Address;
use pawl_finality::inclusion::{ExcludedResource, Exclusion, Resource};
use pawl_store::StoreResult;

use super::{
    Mempool,
    age_priority::AgePriority,
    selection::{MIN_TRANSACTION_BYTES, SenderState},
    sender_queue::Entry,
};
use crate::{
    Parameters,
    dag::Dag,
    ledger::{
        Ledger, PivotState,
        epoch_quota::load_quota,
        execution::{Changes, Executor},
        load_body, load_epoch,
    },
};

/// Upper bound on the transactions of half a body of the default size.
const MAX_COUNT: usize =
    Parameters::DEFAULT.limits.max_block_transaction_bytes as usize / 2 / MIN_TRANSACTION_BYTES;
/// A transaction in unreferenced branches is excluded while they have one in this many of the newest blocks.
/// A censor with 70% cannot dilute the honest ones that far, and a miner with 10% cannot sustain that share.
const NEW_BLOCK_SHARE_DIVISOR: u32 = 4;
/// The search in those blocks ends once an update has visited this many transactions.
const MAX_SEARCH_COST: usize = 1 << 19;

/// Returns whether, for some `n`, enough of the lowest `n` bits of `mask` are set.
fn has_sufficient_share(mut mask: u64) -> bool {
    (1..=mask.count_ones()).any(|count| {
        let later_count = mask.trailing_zeros();
        mask &= mask - 1;
        count * NEW_BLOCK_SHARE_DIVISOR > later_count
    })
}

/// Collects the `MAX_COUNT + 1` items with the least keys, in bounded memory.
struct LeastItems<K, T> {
    items: Vec<(K, T)>,
    /// That many items have a key up to this one.
    max_key: Option<K>,
}

impl<K: Ord + Copy, T> LeastItems<K, T> {
    fn new() -> Self {
        Self { items: Vec::new(), max_key: None }
    }

    fn insert_item(&mut self, key: K, item: T) {
        if self.max_key.is_none_or(|max_key| key < max_key) {
            self.items.push((key, item));
            if self.items.len() == 2 * MAX_COUNT {
                self.max_key =
                    Some(self.items.select_nth_unstable_by_key(MAX_COUNT, |it| it.0).1.0);
                self.items.truncate(MAX_COUNT + 1);
            }
        }
    }

    fn into_sorted(mut self) -> impl Iterator<Item = T> {
        self.items.sort_unstable_by_key(|(key, _)| *key);
        self.items.into_iter().take(MAX_COUNT + 1).map(|(_, item)| item)
    }
}

impl Mempool {
    /// Returns the resources of the oldest transactions that take effect in the blocks that a template
    /// references or directly after them in a new side block, and of the mined ones in the first half of its
    /// body that could each come first. It takes constant time if no pending transaction is mined.
    pub(crate) fn find_exclusion(
        &self,
        dag: &Dag,
        ledger: &Ledger,
        base_height: u64,
    ) -> StoreResult<Exclusion> {
        let (pending, mut exclusion) = (self.pool.get_pending(), Exclusion::default());
        if !pending.has_mined_entries() {
            return Ok(exclusion);
        }
        let blocks = dag.list_merged_blocks(&dag.create_template()?)?;
        let quota = load_quota(dag, &blocks, 2 * MAX_COUNT)?;
        // Only pending senders are executed, so no account is read from the store.
        let state = SenderState { ledger, pending, merged: Changes::default() };
        let (mut executor, mut oldest) = (Executor::new(&state), LeastItems::new());
        for block in &blocks {
            for transaction in load_body(dag, block)?.iter().take(quota) {
                exclusion.cost += 1;
                if let Some(entry) = pending.get_conflicting_entry(transaction)
                    && executor.apply(transaction)?
                {
                    oldest.insert_item(entry.sequence, (transaction.clone(), false));
                }
            }
        }
        // A censor can use up the limits on references (rule W11), but honest blocks keep coming.
        // For each pending transaction, the new blocks whose branch holds it.
        let mut masks = HashMap::<u64, u64>::new();
        for (block, block_mask) in dag.list_new_side_blocks(base_height)? {
            if blocks.contains(&block) || exclusion.cost >= MAX_SEARCH_COST {
                continue;
            }
            let quota = load_quota(dag, &load_epoch(dag, &block)?, 0)?;
            for transaction in load_body(dag, &block)?.iter().take(quota) {
                exclusion.cost += 1;
                if let Some(entry) = pending.get_conflicting_entry(transaction)
                    && let mask = masks.entry(entry.sequence).or_default()
                    && !has_sufficient_share(*mask)
                    && executor.check(transaction)?.is_ok()
                {
                    *mask |= block_mask;
                    if has_sufficient_share(*mask) {
                        oldest.insert_item(entry.sequence, (transaction.clone(), true));
                    }
                }
            }
        }
        let base_state = PivotState::open(dag, ledger, base_height);
        for (transaction, is_transient) in oldest.into_sorted().take(MAX_COUNT) {
            let body = transaction.get_body();
            // Only its own nonce can take the funds of such a transfer, so no block makes it fail.
            let is_certain = match base_state.as_ref().filter(|_| body.action.is_transfer()) {
                Some(state) => Executor::new(state).check(&transaction)?.is_ok(),
                None => false,
            };
            let resource = body.get_resource();
            let is_referenced = !is_transient;
            exclusion.resources.push(ExcludedResource {
                resource,
                is_certain,
                is_transient,
                is_referenced,
            });
        }

        let merged = executor.into_changes();
        let max_bytes = dag.get_parameters().limits.max_block_transaction_bytes as usize / 2;
        let capacity = quota.min(2 * max_bytes / MIN_TRANSACTION_BYTES);
        let overdue_sequence = self.sharding.find_overdue_sequence(dag.get_time());
        let priority = AgePriority::new(pending, capacity, overdue_sequence);
        let entries = self.list_first_entries(&merged, priority).take(quota / 2);
        let executor = Executor::with_changes(&state, merged);
        let mut byte_count = 0;
        // Other miners may lack a transaction that is not mined, may have no pairing left for one that
        // needs it, and may hold a conflicting one in place of any on which it depends.
        for Entry { transaction, is_mined, .. } in entries {
            let body = transaction.get_body();
            exclusion.cost += 1;
            byte_count += transaction.get_byte_count();
            if byte_count > max_bytes {
                break;
            }
            if *is_mined && !body.action.needs_pairing() && executor.check(transaction)?.is_ok() {
                let resource = body.get_resource();
                exclusion.resources.push(ExcludedResource {
                    resource,
                    is_certain: false,
                    is_transient: false,
                    is_referenced: false,
                });
            }
        }
        Ok(exclusion)
    }

    /// Returns whether the pending transaction for `resource` has its sender's next nonce and the funds.
    pub(crate) fn is_executable(&self, resource: &Resource) -> bool {
        let queue = self.pool.get_pending().get_queue(&Address(resource.owner).into());
        queue.filter(|it| it.account.nonce == resource.index).is_some_and(|queue| {
            let is_funded =
                |it: &Entry| it.transaction.get_body().action.get_debit() <= queue.account.balance;
            queue.get_entry(resource.index).is_some_and(is_funded)
        })
    }

    /// Yields, in the order of rule L16, the first transactions that could follow `merged` in a body.
    fn list_first_entries(
        &self,
        merged: &Changes,
        priority: AgePriority,
    ) -> impl Iterator<Item = &Entry> + use<'_> {
        let (pending, mut first) = (self.pool.get_pending(), LeastItems::new());
        for entry in pending.iter_nonceless() {
            first.insert_item((0, entry.sequence, 0), entry);
        }
        for (sender, queue) in pending.iter_queues() {
            let first_nonce = merged.accounts.get(sender).unwrap_or(&queue.account).nonce;
            let entries = (first_nonce..=u64::MAX).map_while(|nonce| queue.get_entry(nonce));
            let mut sequence = 0;
            for entry in entries.take(MAX_COUNT + 1) {
                // A sender's transactions stay in the order of their nonces.
                sequence = entry.sequence.max(sequence);
                let rank = priority.compute_rank(queue, entry);
                first.insert_item((rank, sequence, entry.nonce), entry);
            }
        }
        first.into_sorted()
    }
}
