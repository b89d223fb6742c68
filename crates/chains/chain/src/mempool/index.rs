//! Finds the transactions that a node holds, also while another thread owns the mempool.
//!
//! A result may be outdated when it is returned. That is harmless: a transaction that is found as verified has
//! been verified, and one that is not found is fetched or verified again.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex, MutexGuard},
};

use crate::{
    HashedShortId, Transaction, TransactionError,
    dag::Dag,
    ledger::Ledger,
    transaction::prefetch_transactions,
    transaction_map::{TransactionLookup, TransactionMap},
    verifier::UnverifiedBody,
};

/// The lookups under one lock. They end before a waiting thread stops spinning.
const CHUNK_LENGTH: usize = 64;

/// A set that the owner of the mempool changes, and that the engine's thread reads.
#[derive(Clone, Default)]
pub(super) struct SharedSet(Arc<Mutex<TransactionMap<()>>>);

impl SharedSet {
    /// No caller takes a further lock before it drops the result.
    pub fn lock(&self) -> MutexGuard<'_, TransactionMap<()>> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

/// The pending transactions, those being verified, and those of a DAG's recent blocks.
#[derive(Clone)]
pub struct TransactionIndex {
    pub(super) pending: SharedSet,
    pub(super) verifying: SharedSet,
}

/// The state of the lookups of some short ids.
struct Search {
    /// The ids that are not found so far, with their indexes.
    missing: Vec<(usize, HashedShortId)>,
    /// Empty if the caller needs no transaction.
    found: Vec<Option<Transaction>>,
}

impl Search {
    fn search_table(&mut self, table: &impl TransactionLookup) {
        self.missing.iter().for_each(|(_, short_id)| table.prefetch_short_id(*short_id));
        let mut matches = Vec::with_capacity(self.found.len());
        self.missing.retain(|&(index, short_id)| {
            let found = table.find_by_short_id(short_id);
            matches.extend(found.filter(|_| !self.found.is_empty()).map(|it| (index, it)));
            found.is_none()
        });
        prefetch_transactions(matches.iter().map(|it| it.1));
        matches.into_iter().for_each(|(index, it)| self.found[index] = Some(it.clone()));
    }
}

impl TransactionIndex {
    fn search_chunk(&self, dag: &Dag, short_ids: &[u64], needs_transactions: bool) -> Search {
        let mut search = Search {
            missing: short_ids.iter().copied().map(HashedShortId::from).enumerate().collect(),
            found: vec![None; if needs_transactions { short_ids.len() } else { 0 }],
        };
        search.search_table(&*self.pending.lock());
        search.search_table(dag.get_recent_transactions());
        // A transaction enters `pending` before it leaves `verifying`, so this order misses none that moves.
        for set in [&self.verifying, &self.pending] {
            if !search.missing.is_empty() {
                search.search_table(&*set.lock());
            }
        }
        search
    }

    /// Returns a transaction whose hash starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, dag: &Dag, short_id: u64) -> Option<Transaction> {
        self.search_chunk(dag, &[short_id], true).found.pop().flatten()
    }

    /// Yields the result of [`Self::find_by_short_id`] for each of `short_ids`.
    pub fn iter_by_short_ids<'a>(
        &'a self,
        dag: &'a Dag,
        short_ids: &'a [u64],
    ) -> impl Iterator<Item = Option<Transaction>> {
        short_ids.chunks(CHUNK_LENGTH).flat_map(|chunk| self.search_chunk(dag, chunk, true).found)
    }

    /// Yields those of `short_ids` for which [`Self::find_by_short_id`] fails, with their indexes.
    pub fn iter_missing_ids<'a>(
        &'a self,
        dag: &'a Dag,
        short_ids: &'a [u64],
    ) -> impl Iterator<Item = (usize, HashedShortId)> {
        short_ids.chunks(CHUNK_LENGTH).enumerate().flat_map(|(chunk_index, chunk)| {
            let missing = self.search_chunk(dag, chunk, false).missing.into_iter();
            missing.map(move |(index, short_id)| (chunk_index * CHUNK_LENGTH + index, short_id))
        })
    }

    /// Returns whether [`Self::find_by_short_id`] finds a transaction.
    pub fn has_short_id(&self, dag: &Dag, short_id: HashedShortId) -> bool {
        let mut short_ids = vec![short_id];
        self.retain_missing_ids(dag, &mut short_ids);
        short_ids.is_empty()
    }

    /// Removes those of up to a few hundred `short_ids` for which [`Self::has_short_id`] holds.
    pub fn retain_missing_ids(&self, dag: &Dag, short_ids: &mut Vec<HashedShortId>) {
        fn retain_absent(table: &impl TransactionLookup, short_ids: &mut Vec<HashedShortId>) {
            short_ids.iter().for_each(|short_id| table.prefetch_short_id(*short_id));
            short_ids.retain(|short_id| table.iter_matches(*short_id).next().is_none());
        }
        retain_absent(&*self.verifying.lock(), short_ids);
        retain_absent(&*self.pending.lock(), short_ids);
        retain_absent(dag.get_recent_transactions(), short_ids);
    }

    /// Checks the limits of a block's body (rule L5), and leaves for the verifier only the transactions that
    /// are not pending, in a recent block, or in effect in `ledger`.
    pub fn prepare_body(
        &self,
        dag: &Dag,
        ledger: Option<&Ledger>,
        transactions: Vec<Transaction>,
    ) -> Result<UnverifiedBody, TransactionError> {
        let mut unknown_hashes = HashSet::new();
        for chunk in transactions.chunks(CHUNK_LENGTH) {
            prefetch_transactions(chunk);
            let mut unknown = Vec::from_iter(chunk);
            self.pending.lock().retain_absent(&mut unknown);
            dag.get_recent_transactions().retain_absent(&mut unknown);
            // A failed read only costs a verification; the next write reports the failure.
            unknown.retain(|it| {
                !ledger.is_some_and(|ledger| ledger.is_effective(it).unwrap_or(false))
            });
            unknown_hashes.extend(unknown.iter().map(|it| it.get_hash()));
        }
        let max_bytes = dag.get_parameters().limits.max_block_transaction_bytes as usize;
        UnverifiedBody::new(transactions, max_bytes, |it| !unknown_hashes.contains(&it.get_hash()))
    }

    /// Regards the unverified transactions of `body` as being verified, and returns them for
    /// [`Self::untrack_verification`]. Meanwhile short ids find them, and peers' copies are ignored.
    pub fn track_verification(&self, body: &UnverifiedBody) -> Vec<Transaction> {
        body.unverified.iter().for_each(|it| self.verifying.lock().insert(it, ()));
        body.unverified.clone()
    }

    pub fn untrack_verification(&self, transactions: &[Transaction]) {
        transactions.iter().for_each(|it| self.verifying.lock().remove(it));
    }
}
