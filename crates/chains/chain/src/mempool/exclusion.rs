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

/// Keeps the `MAX_COUNT` entries with the least keys, in order.
fn keep_least<K: Ord>(entries: &mut Vec<ReadyEntry>, get_key: fn(&ReadyEntry) -> K) {
    if entries.len() > MAX_COUNT {
        entries.select_nth_unstable_by_key(MAX_COUNT, get_key);
        entries.truncate(MAX_COUNT);
    }
    entries.sort_unstable_by_key(get_key);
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
        let mut entries = self.list_ready_entries(ledger, |entry| entry.is_mined)?;
        let total_bytes: usize = entries
            .iter()
            .take(MAX_COUNT + 1)
            .map(|it| it.entry.transaction.get_byte_count())
            .sum();
        let mut resources = if total_bytes > max_bytes {
            self.list_referenced_resources(dag, ledger)?
        } else {
            Vec::new()
        };
        keep_least(&mut entries, |it| it.position);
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
        let mut entries = self.list_ready_entries(ledger, is_referenced)?;
        entries.retain(|it| it.is_match);
        keep_least(&mut entries, |it| it.entry.sequence);
        Ok(entries.iter().map(|it| it.entry.transaction.get_body().get_resource()).collect())
    }

    /// Returns the stake keys on which the pending transactions of several senders act. An honest block
    /// skips some of those, and only the key's holder can cause that.
    fn list_conflicting_keys(&self) -> HashSet<&PublicKey> {
        let pending = self.pool.get_pending();
        let queues = pending.iter_queues().filter(|(_, queue)| queue.stake_count > 0);
        let entries = queues.flat_map(|(_, queue)| queue.iter_entries());
        let (mut senders, mut keys) = (HashMap::new(), HashSet::new());
        for entry in entries.chain(pending.iter_nonceless()) {
            let sender = entry.transaction.get_body().sender;
            let is_conflicting = |key: &_| *senders.entry(*key).or_insert(sender) != sender;
            keys.extend(get_stake_key(entry).filter(is_conflicting));
        }
        keys
    }

    fn list_ready_entries(
        &self,
        ledger: &Ledger,
        predicate: impl Fn(&Entry) -> bool,
    ) -> StoreResult<Vec<ReadyEntry<'_>>> {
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
        let mut entries = Vec::from_iter(nonceless.map(|(entry, index)| ReadyEntry {
            entry,
            position: (0, index),
            is_match: predicate(entry),
        }));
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
                entries.push(ReadyEntry { entry, position, is_match });
            }
        }
        Ok(entries)
    }
}
