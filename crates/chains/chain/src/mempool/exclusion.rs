//! Finds the pending transactions that blocks have named and the pivot chain leaves out. Rule I1.

use std::collections::{HashMap, HashSet};

use pawl_certificate::PublicKey;
use pawl_finality::inclusion::Resource;
use pawl_store::StoreResult;

use super::{
    Mempool,
    selection::{MIN_TRANSACTION_BYTES, list_merged_blocks},
    sender_queue::{Entry, compute_rank},
};
use crate::{
    Action, MAX_BLOCK_TRANSACTION_BYTES,
    dag::Dag,
    ledger::{Ledger, epoch_quota::load_quota, load_body},
    verifier::MAX_BLOCK_PAIRING_TRANSACTIONS,
};

/// Upper bound on the transactions of half a body.
const MAX_COUNT: usize = MAX_BLOCK_TRANSACTION_BYTES / 2 / MIN_TRANSACTION_BYTES;

/// A transaction that takes effect after its sender's earlier pending ones.
struct ReadyEntry<'a> {
    entry: &'a Entry,
    /// Its order in a template.
    position: (u64, u64),
    /// Whether the predicate holds for it and for those earlier ones.
    is_match: bool,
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

fn get_stake_key(entry: &Entry) -> Option<&PublicKey> {
    match &entry.transaction.get_body().action {
        Action::Transfer { .. } => None,
        Action::LockStake { registration, .. } => Some(&registration.public_key),
        Action::UnlockStake { public_key } | Action::ResumeStake { public_key, .. } => {
            Some(public_key)
        }
        Action::SubmitEvidence(evidence) => Some(&evidence.public_key),
    }
}

impl Mempool {
    /// Returns the resources of the mined transactions among those that fill half a body in the order
    /// of rule L16, and of the oldest in the blocks that a template references. A resource may occur
    /// twice. It takes constant time if no pending transaction is mined.
    pub(crate) fn list_excluded_resources(
        &self,
        dag: &Dag,
        ledger: &Ledger,
    ) -> StoreResult<Vec<Resource>> {
        if !self.pool.get_pending().has_mined_entries() {
            return Ok(Vec::new());
        }
        let max_bytes = dag.get_parameters().limits.max_block_transaction_bytes as usize / 2;
        let mut best = LeastItems::new();
        self.visit_ready_entries(ledger, |it| it.is_mined, |it| best.insert_item(it.position, it))?;
        let entries = Vec::from_iter(best.into_sorted());
        let total_bytes: usize =
            entries.iter().map(|it| it.entry.transaction.get_byte_count()).sum();
        let mut resources = if total_bytes > max_bytes {
            self.list_referenced_resources(dag, ledger)?
        } else {
            Vec::new()
        };
        let (mut byte_count, mut pairing_count) = (0, 0);
        for ReadyEntry { entry: Entry { transaction, .. }, is_match, .. } in entries {
            byte_count += transaction.get_byte_count();
            if byte_count > max_bytes {
                break;
            }
            let needs_pairing = transaction.get_body().action.needs_pairing();
            pairing_count += usize::from(needs_pairing);
            if is_match && (!needs_pairing || pairing_count <= MAX_BLOCK_PAIRING_TRANSACTIONS / 2) {
                resources.push(transaction.get_body().get_resource());
            }
        }
        Ok(resources)
    }

    /// An honest block executes these whatever their rank, so no flood of a better rank hides them.
    fn list_referenced_resources(&self, dag: &Dag, ledger: &Ledger) -> StoreResult<Vec<Resource>> {
        let blocks = list_merged_blocks(dag, ledger, &dag.create_template()?)?;
        let (quota, mut hashes) = (load_quota(dag, &blocks, 2 * MAX_COUNT)?, HashSet::new());
        for block in &blocks {
            hashes.extend(load_body(dag, block)?.iter().take(quota).map(|it| it.get_hash()));
        }
        let is_referenced =
            |entry: &Entry| entry.is_mined && hashes.contains(&entry.transaction.get_hash());
        let mut oldest = LeastItems::new();
        self.visit_ready_entries(
            ledger,
            is_referenced,
            |ReadyEntry { entry, is_match, .. }| {
                if is_match {
                    oldest.insert_item(entry.sequence, entry);
                }
            },
        )?;
        let entries = oldest.into_sorted().take(MAX_COUNT);
        Ok(entries.map(|entry| entry.transaction.get_body().get_resource()).collect())
    }

    /// Returns the stake keys on which the pending transactions of several senders act. An honest block
    /// skips some of those, and only the key's holder can cause that.
    fn list_conflicting_keys(&self) -> HashSet<&PublicKey> {
        let pending = self.pool.get_pending();
        let queues = pending.has_stake_entries().then(|| pending.iter_queues()).into_iter();
        let queues = queues.flatten().filter(|(_, queue)| queue.stake_count > 0);
        let entries = queues.flat_map(|(_, queue)| queue.iter_entries());
        let (mut senders, mut keys) = (HashMap::new(), HashSet::new());
        for entry in entries.chain(pending.iter_nonceless()) {
            let sender = entry.transaction.get_body().sender;
            let is_conflicting = |key: &_| *senders.entry(*key).or_insert(sender) != sender;
            keys.extend(get_stake_key(entry).filter(is_conflicting));
        }
        keys
    }

    fn visit_ready_entries<'a>(
        &'a self,
        ledger: &Ledger,
        predicate: impl Fn(&Entry) -> bool,
        mut visit_entry: impl FnMut(ReadyEntry<'a>),
    ) -> StoreResult<()> {
        let pending = self.pool.get_pending();
        let conflicting_keys = self.list_conflicting_keys();
        let is_conflicting =
            |entry| get_stake_key(entry).is_some_and(|it| conflicting_keys.contains(it));
        // Evidence comes first in a template, so it takes effect whatever else acts on its key.
        let is_evidence = |entry: &Entry| {
            matches!(entry.transaction.get_body().action, Action::SubmitEvidence(_))
        };
        let nonceless =
            pending.iter_nonceless().filter(|it| is_evidence(it) || !is_conflicting(it)).zip(0..);
        for (entry, index) in nonceless {
            visit_entry(ReadyEntry { entry, position: (0, index), is_match: predicate(entry) });
        }
        for (_, queue) in pending.iter_queues() {
            let (mut balance, mut is_match) = (queue.account.balance.0, true);
            let consecutive = queue.iter_entries().take_while(|it| it.nonce < queue.next_nonce);
            let ready_count = if queue.stake_count == 0 { queue.count_ready_entries() } else { 0 };
            for (index, entry) in consecutive.take(MAX_COUNT + 1).enumerate() {
                if index >= ready_count {
                    let action = &entry.transaction.get_body().action;
                    let Some(rest) = balance.checked_sub(action.get_debit().0) else { break };
                    balance = rest;
                    if is_conflicting(entry)
                        || !action.is_transfer() && !ledger.can_take_effect(&entry.transaction)?
                    {
                        break;
                    }
                }
                is_match = is_match && predicate(entry);
                let position = (compute_rank(queue.account, entry.nonce), entry.sequence);
                visit_entry(ReadyEntry { entry, position, is_match });
            }
        }
        Ok(())
    }
}
