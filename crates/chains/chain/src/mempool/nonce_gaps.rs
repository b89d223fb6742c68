//! Tells which transactions of a client's batch would wait behind a missing nonce. Rule S17.

use std::collections::BTreeMap;

use pawl_certificate::Address;

use super::pending_set::PendingSet;
use crate::TransactionBody;

#[derive(Default)]
pub(super) struct NonceGaps {
    /// The first missing nonce of each sender with blocked transactions, after the batch so far.
    missing_nonces: BTreeMap<Address, u64>,
}

impl NonceGaps {
    /// Takes the next transaction of the batch, and returns whether it follows a gap that already blocks
    /// others. A sender without one may have its earlier nonces in transit from another node.
    pub fn is_blocked(&mut self, pending: &PendingSet, body: &TransactionBody) -> bool {
        let queue = pending.get_queue(&body.sender.into());
        let Some(queue) = queue.filter(|it| it.count_blocked_entries() > 0) else { return false };
        let missing_nonce = self.missing_nonces.entry(body.sender).or_insert(queue.next_nonce);
        if body.nonce == *missing_nonce {
            *missing_nonce = queue.find_gap(body.nonce.saturating_add(1));
        }
        body.nonce > *missing_nonce
    }
}
