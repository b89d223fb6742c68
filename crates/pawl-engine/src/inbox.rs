//! Peers' transactions that wait to be verified in one batch (rule S3).

use std::collections::HashSet;

use pawl_chain::Transaction;

use crate::ConnectionId;

/// Larger batches verify under 5% faster per signature.
const MAX_TRANSACTIONS: usize = 128;

#[derive(Default)]
pub(crate) struct Inbox {
    pub messages: Vec<(ConnectionId, Vec<Transaction>)>,
    transaction_count: usize,
}

impl Inbox {
    /// Returns whether `transactions` may join the batch. Pairings are limited per submission, so a
    /// transaction that needs one is submitted only with those of its own peer.
    pub fn can_accept(&self, transactions: &[Transaction]) -> bool {
        self.transaction_count + transactions.len().max(1) <= MAX_TRANSACTIONS
            && transactions.iter().all(|transaction| !transaction.get_body().action.needs_pairing())
    }

    pub fn push_message(&mut self, connection: ConnectionId, transactions: Vec<Transaction>) {
        self.transaction_count += transactions.len().max(1);
        self.messages.push((connection, transactions));
    }

    /// Returns each transaction once, in the order of arrival.
    pub fn list_transactions(&self) -> Vec<Transaction> {
        let mut hashes = HashSet::with_capacity(self.transaction_count);
        let transactions = self.messages.iter().flat_map(|(_, transactions)| transactions);
        transactions.filter(|transaction| hashes.insert(transaction.get_hash())).cloned().collect()
    }
}
