//! The rule that a transaction spends known and unspent outputs, for a chain and for a mempool.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Transaction};
use pawl_bitcoin::{RawTransaction, convert_hash};
use pawl_certificate::Hash;

/// A transaction of which the model checks no script, amount, output index or lock time.
#[derive(Clone)]
pub(crate) struct ModelTransaction {
    pub hash: Hash,
    pub outpoints: Vec<OutPoint>,
    pub raw: RawTransaction,
}

impl From<&Transaction> for ModelTransaction {
    fn from(transaction: &Transaction) -> Self {
        let outpoints = transaction.input.iter().map(|input| input.previous_output);
        Self {
            hash: convert_hash(transaction.compute_txid()),
            outpoints: outpoints.filter(|outpoint| !outpoint.is_null()).collect(),
            raw: RawTransaction::encode(transaction),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct SpendSet {
    hashes: HashSet<Hash>,
    spent: HashSet<OutPoint>,
}

impl SpendSet {
    /// Adds `transaction` if it is valid after `earlier` and this set. Returns whether it is.
    pub fn add_transaction(&mut self, earlier: &Self, transaction: &ModelTransaction) -> bool {
        let is_valid = transaction.outpoints.iter().all(|outpoint| {
            let sets = [earlier, &*self];
            sets.iter().any(|set| set.hashes.contains(&convert_hash(outpoint.txid)))
                && !sets.iter().any(|set| set.spent.contains(outpoint))
        });
        if is_valid {
            self.hashes.insert(transaction.hash);
            self.spent.extend(&transaction.outpoints);
        }
        is_valid
    }

    pub fn remove_transaction(&mut self, transaction: &ModelTransaction) {
        self.hashes.remove(&transaction.hash);
        transaction.outpoints.iter().for_each(|outpoint| _ = self.spent.remove(outpoint));
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    /// In order of arrival.
    pub transactions: Vec<ModelTransaction>,
    indexes: HashMap<Hash, usize>,
    spends: SpendSet,
}

impl Mempool {
    pub fn get_transaction(&self, hash: &Hash) -> Option<&ModelTransaction> {
        self.indexes.get(hash).map(|index| &self.transactions[*index])
    }

    /// Returns whether `transaction` is new and valid after `chain`.
    pub fn add_transaction(&mut self, chain: &SpendSet, transaction: ModelTransaction) -> bool {
        let is_added =
            !transaction.outpoints.is_empty() && self.spends.add_transaction(chain, &transaction);
        if is_added {
            self.indexes.insert(transaction.hash, self.transactions.len());
            self.transactions.push(transaction);
        }
        is_added
    }

    /// Keeps those of `returned` and of the present transactions that are valid after `chain`.
    pub fn rebuild(&mut self, chain: &SpendSet, returned: impl Iterator<Item = ModelTransaction>) {
        for transaction in returned.chain(std::mem::take(self).transactions) {
            self.add_transaction(chain, transaction);
        }
    }
}
