//! Finds the pending transactions that blocks have named and the pivot chain leaves out. Rule I1.

use pawl_finality::inclusion::Resource;
use pawl_store::StoreResult;

use super::{Mempool, selection::MIN_TRANSACTION_BYTES, sender_queue::compute_rank};
use crate::{
    MAX_BLOCK_TRANSACTION_BYTES, ledger::Ledger, verifier::MAX_BLOCK_PAIRING_TRANSACTIONS,
};

const MAX_BYTES: usize = MAX_BLOCK_TRANSACTION_BYTES / 2;
const MAX_COUNT: usize = MAX_BYTES / MIN_TRANSACTION_BYTES;

impl Mempool {
    /// Returns the resources of the mined transactions among those that fill half a body in the order
    /// of rule L16. It takes constant time if no pending transaction is mined.
    pub(crate) fn list_excluded_resources(&self, ledger: &Ledger) -> StoreResult<Vec<Resource>> {
        let pending = self.pool.get_pending();
        if !pending.has_mined_entries() {
            return Ok(Vec::new());
        }
        // The position in a template, the transaction, and whether blocks have named all that it needs.
        let mut entries = Vec::from_iter(
            pending
                .iter_nonceless()
                .zip(0..)
                .map(|(entry, index)| ((0, index), &entry.transaction, entry.is_mined)),
        );
        for (_, queue) in pending.iter_queues() {
            let (mut balance, mut is_mined) = (queue.account.balance.0, true);
            let consecutive = queue.iter_entries().take_while(|it| it.nonce < queue.next_nonce);
            let ready_count = if queue.stake_count == 0 { queue.count_ready_entries() } else { 0 };
            for (index, entry) in consecutive.take(MAX_COUNT).enumerate() {
                if index >= ready_count {
                    let action = &entry.transaction.get_body().action;
                    let Some(rest) = balance.checked_sub(action.get_debit().0) else { break };
                    balance = rest;
                    if !action.is_transfer() && !ledger.can_take_effect(&entry.transaction)? {
                        break;
                    }
                }
                is_mined &= entry.is_mined;
                let key = (compute_rank(queue.account, entry.nonce), entry.sequence);
                entries.push((key, &entry.transaction, is_mined));
            }
        }
        if entries.len() > MAX_COUNT {
            entries.select_nth_unstable_by_key(MAX_COUNT, |(key, ..)| *key);
            entries.truncate(MAX_COUNT);
        }
        entries.sort_unstable_by_key(|(key, ..)| *key);
        let (mut resources, mut byte_count, mut pairing_count) = (Vec::new(), 0, 0);
        for (_, transaction, is_mined) in entries {
            byte_count += transaction.get_byte_count();
            if byte_count > MAX_BYTES {
                break;
            }
            let needs_pairing = transaction.get_body().action.needs_pairing();
            pairing_count += usize::from(needs_pairing);
            if is_mined && (!needs_pairing || pairing_count <= MAX_BLOCK_PAIRING_TRANSACTIONS / 2) {
                resources.push(transaction.get_body().get_resource());
            }
        }
        Ok(resources)
    }
}
