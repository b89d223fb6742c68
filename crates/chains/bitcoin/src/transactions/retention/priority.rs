//! Selects the retained transactions that precede a submission in the same request (rule B20).

use std::collections::BTreeSet;

use indexmap::IndexSet;
use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Answer, MAX_CHECKED_TRANSACTIONS, Origin, Queued, RetainedTransactions};

/// Bounds the predecessors of one submission. The default `-limitancestorsize` allows 404 kB.
const MAX_PREDECESSOR_BYTES: usize = 1 << 20;

/// Why an entry is submitted with its ancestors.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trigger {
    /// A client's transaction is due.
    Retry,
    /// A conflicting transaction is about to be submitted.
    Conflict,
}

/// The state of the selection for one request.
pub(in crate::transactions) struct PredecessorSearch<'a> {
    is_pivot: &'a dyn Fn(BlockId) -> bool,
    /// The sequence numbers that the request already has after their ancestors.
    visited: BTreeSet<(Trigger, u64)>,
}

impl<'a> PredecessorSearch<'a> {
    pub fn new(is_pivot: &'a dyn Fn(BlockId) -> bool) -> Self {
        Self { is_pivot, visited: BTreeSet::new() }
    }
}

fn list_sequences(index: &BTreeSet<(Hash, u64)>, key: Hash) -> impl Iterator<Item = u64> {
    index.range((key, 0)..=(key, u64::MAX)).map(|(_, sequence)| *sequence)
}

/// Returns whether the replacement of a transaction of `origin` can be sent to another node only.
fn is_remote(origin: Origin) -> bool {
    matches!(origin, Origin::Peer | Origin::OtherNode)
}

impl RetainedTransactions {
    pub(super) fn list_parents(&self, sequence: u64) -> impl Iterator<Item = u64> {
        let entry = &self.entries[&sequence];
        (entry.parent_hashes.iter().flat_map(|it| list_sequences(&self.hashes, *it)))
            .chain(entry.spent_outputs.iter().flat_map(|it| list_sequences(&self.creators, *it)))
    }

    fn list_children(&self, sequence: u64) -> impl Iterator<Item = u64> {
        let entry = &self.entries[&sequence];
        (entry.hash.iter().flat_map(|it| list_sequences(&self.children, *it)))
            .chain(entry.mweb_outputs.iter().flat_map(|it| list_sequences(&self.spenders, *it)))
    }

    /// Returns the clients' entries among `sequence` and its nearest descendants, of which it checks
    /// [`MAX_CHECKED_TRANSACTIONS`].
    pub(super) fn list_client_descendants(&self, sequence: u64) -> Vec<u64> {
        let (mut sequences, mut index) = (IndexSet::<u64>::from([sequence]), 0);
        while let Some(&parent) = sequences.get_index(index) {
            for child in self.list_children(parent) {
                if sequences.len() >= MAX_CHECKED_TRANSACTIONS {
                    break;
                }
                sequences.insert(child);
            }
            index += 1;
        }
        sequences.into_iter().filter(|it| self.entries[it].origin == Origin::Client).collect()
    }

    /// Returns whether the entry `sequence` is a client's transaction or an ancestor of one.
    pub(super) fn is_required_by_client(&self, sequence: u64) -> bool {
        self.list_children(sequence).any(|it| self.entries[&it].charged_origin == Origin::Client)
            || !self.list_client_descendants(sequence).is_empty()
    }

    /// An acceptance removes all conflicts, so the node has never accepted the newer of two entries.
    fn has_older_conflict(&self, sequence: u64) -> bool {
        let entry = &self.entries[&sequence];
        let spenders = self.list_spenders(&entry.spent_outputs);
        spenders.range(..sequence).any(|it| self.entries[it].hash != entry.hash)
    }

    /// Returns whether the entry `sequence` precedes `conflict`.
    fn has_priority(&self, sequence: u64, conflict: &Queued, is_resubmission: bool) -> bool {
        let entry = &self.entries[&sequence];
        let may_be_newer = if is_remote(entry.origin) {
            let conflict_sequence = self.sequences.get(&conflict.digest);
            conflict_sequence.is_some_and(|it| self.entries[it].origin == Origin::DeadBlock)
        } else {
            // Otherwise only an eviction lets the node accept `conflict`, which is then the replacement.
            is_resubmission
                || entry.replacement_sequence.is_some()
                || entry.is_unrestored(self.state)
        };
        may_be_newer
            && !self.has_older_conflict(sequence)
            && !self.list_client_descendants(sequence).is_empty()
    }

    /// Appends the unmined ancestors of `sequence` to `package`, parents first, and then `sequence`.
    /// Omits those that `search` has visited, and those beyond `max_depth` generations.
    fn collect_package(
        &self,
        search: &mut PredecessorSearch,
        (trigger, sequence): (Trigger, u64),
        max_depth: usize,
        package: &mut Vec<u64>,
    ) {
        if max_depth == 0 || !search.visited.insert((trigger, sequence)) {
            return;
        }
        for parent in self.list_parents(sequence) {
            let entry = &self.entries[&parent];
            // It may have been replaced while pawl was down.
            let is_unverified = is_remote(entry.origin) && entry.answer == Answer::Unknown;
            let is_omitted = (is_unverified && trigger == Trigger::Retry)
                || entry.mining_block.is_some_and(search.is_pivot)
                || self.has_older_conflict(parent);
            if !is_omitted {
                self.collect_package(search, (trigger, parent), max_depth - 1, package);
            }
        }
        package.push(sequence);
    }

    /// Returns what the node must get before `queued`: each conflict that a client's transaction needs,
    /// with its ancestors, and the ancestors of a client's `queued` that the mempool may lack.
    /// `is_resubmission` is false if a peer or another node has just offered `queued`.
    /// Returns `None` above [`MAX_PREDECESSOR_BYTES`]. `queued` must then not be submitted.
    pub(in crate::transactions) fn load_predecessors(
        &mut self,
        search: &mut PredecessorSearch,
        queued: &Queued,
        is_resubmission: bool,
    ) -> StoreResult<Option<Vec<Queued>>> {
        let (mut package, max_depth) = (Vec::new(), MAX_CHECKED_TRANSACTIONS);
        let (preceding, replaced): (Vec<u64>, Vec<u64>) =
            (self.list_conflicts(&queued.transaction).into_iter())
                .partition(|it| self.has_priority(*it, queued, is_resubmission));
        // A conflict without priority must not precede `queued` as the ancestor of another conflict.
        search.visited.extend(replaced.iter().map(|it| (Trigger::Conflict, *it)));
        for conflict in preceding {
            self.collect_package(search, (Trigger::Conflict, conflict), max_depth, &mut package);
        }
        if !replaced.is_empty() {
            search.visited.clear();
        }
        if let Some(&sequence) = self.sequences.get(&queued.digest)
            && self.entries[&sequence].origin == Origin::Client
            && self.entries[&sequence].is_unrestored(self.state)
        {
            self.collect_package(search, (Trigger::Retry, sequence), max_depth, &mut package);
            package.pop_if(|it| *it == sequence);
        }
        let byte_count: usize = package.iter().map(|it| self.entries[it].byte_count).sum();
        if byte_count > MAX_PREDECESSOR_BYTES {
            search.visited.clear();
            return Ok(None);
        }
        let transactions = package.into_iter().map(|it| self.load_transaction(it).map(Queued::new));
        transactions.collect::<StoreResult<_>>().map(Some)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use bitcoin::{
        Amount, OutPoint, Transaction, TxIn, TxOut, absolute::LockTime, consensus::serialize,
        transaction::Version,
    };
    use pawl_store::MemoryStore;

    use super::{
        super::{CAPACITY_BYTES, Row, TABLE, list_parent_hashes},
        *,
    };
    use crate::RawTransaction;

    const ORIGINS: [Origin; 5] =
        [Origin::Peer, Origin::Mempool, Origin::OtherNode, Origin::DeadBlock, Origin::Client];

    /// Spends the only output of `parent`, or else a fixed mined output.
    fn create_payment(parent: Option<&Queued>, amount: u64) -> Queued {
        let txid = parent.map(|it| it.transaction.decode_parts().unwrap().0.compute_txid());
        let previous_output = OutPoint::new(txid.unwrap_or(OutPoint::null().txid), 0);
        let body = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output, ..TxIn::default() }],
            output: vec![TxOut { value: Amount::from_sat(amount), ..TxOut::NULL }],
        };
        Queued::new(RawTransaction(serialize(&body).into()))
    }

    /// The retained transactions beside a node without replace-by-fee.
    struct Model {
        retained: RetainedTransactions,
        mempool: Vec<Queued>,
        /// The transaction whose lock time the node's tip has not reached.
        non_final_digest: Option<Hash>,
    }

    impl Model {
        fn new() -> Self {
            let store = Arc::new(MemoryStore::default());
            let retained = RetainedTransactions::open(store, Duration::ZERO).unwrap();
            Self { retained, mempool: Vec::new(), non_final_digest: None }
        }

        /// An entry's `expiry_time_s` is its sequence number.
        fn store_transaction(&mut self, origin: Origin, queued: &Queued) {
            if !self.retained.contains_digest(&queued.digest) {
                let (sequence, transaction) =
                    (self.retained.next_sequence, queued.transaction.clone());
                let row = Row { origin, expiry_time_s: sequence, transaction };
                self.retained.unwritten_changes.put(TABLE, &sequence.to_be_bytes(), &row);
                self.retained.insert_entry(Duration::ZERO, sequence, queued.digest, &row);
            }
        }

        fn is_in_mempool(&self, digest: Hash) -> bool {
            self.mempool.iter().any(|it| it.digest == digest)
        }

        fn accepts_transaction(&self, queued: &Queued) -> bool {
            let parents = list_parent_hashes(&queued.transaction);
            let mut spent = self.mempool.iter().flat_map(|it| it.transaction.list_spent_outputs());
            parents.iter().all(|it| *it == Hash::default() || self.is_in_mempool(*it))
                && self.non_final_digest != Some(queued.digest)
                && !spent.any(|it| queued.transaction.list_spent_outputs().contains(&it))
        }

        /// Submits `queued` after its predecessors.
        fn submit_transaction(&mut self, origin: Origin, queued: &Queued) {
            if matches!(origin, Origin::OtherNode | Origin::DeadBlock) {
                self.store_transaction(origin, queued);
            }
            self.retained.record_request();
            let search = &mut PredecessorSearch::new(&|_| false);
            let predecessors = self.retained.load_predecessors(search, queued, !is_remote(origin));
            for sent in predecessors.unwrap().unwrap().iter().chain([queued]) {
                if self.accepts_transaction(sent) {
                    self.mempool.push(sent.clone());
                }
                if self.is_in_mempool(sent.digest) {
                    let count =
                        self.retained.remove_conflicts(&sent.transaction, u64::MAX).unwrap();
                    self.store_transaction(origin, sent);
                    self.retained.mark_accepted(&sent.digest, count);
                } else {
                    self.retained.record_refusal(Duration::ZERO, &sent.digest);
                }
            }
        }

        fn lose_mempool(&mut self) {
            self.mempool.clear();
            self.retained.record_mempool_loss();
        }

        fn restart_processes(&mut self) {
            self.retained.write_changes().unwrap();
            self.retained =
                RetainedTransactions::open(self.retained.store.clone(), Duration::ZERO).unwrap();
            self.lose_mempool();
        }
    }

    /// Returns a model with an accepted parent of `origin` and its acknowledged child, and both of those.
    fn create_acknowledged_child(origin: Origin) -> (Model, Queued, Queued) {
        let (mut model, parent) = (Model::new(), create_payment(None, 1));
        let child = create_payment(Some(&parent), 1);
        model.submit_transaction(origin, &parent);
        model.submit_transaction(Origin::Client, &child);
        (model, parent, child)
    }

    #[test]
    fn no_sequence_of_four_events_restores_a_cancelled_payment() {
        const EVENT_COUNT: u32 = 9;
        let parent = create_payment(None, 1);
        let [original, replacement] = [1, 2].map(|it| create_payment(Some(&parent), it));
        for origin in ORIGINS {
            for case_index in 0..EVENT_COUNT.pow(4) {
                let mut model = create_acknowledged_child(origin).0;
                model.mempool.pop();
                // A client's call reaches the node directly.
                model.mempool.push(replacement.clone());
                model.submit_transaction(Origin::Client, &replacement);
                let events = [0, 1, 2, 3].map(|it| case_index / EVENT_COUNT.pow(it) % EVENT_COUNT);
                for event in events {
                    match event {
                        0 => model.mempool.clear(),
                        1 => model.mempool.truncate(1),
                        2 => model.lose_mempool(),
                        3 => model.restart_processes(),
                        4 => model.submit_transaction(Origin::Client, &replacement),
                        5 => model.submit_transaction(Origin::Peer, &parent),
                        6 => model.submit_transaction(Origin::Peer, &original),
                        7 => model.submit_transaction(Origin::OtherNode, &original),
                        _ => model.submit_transaction(Origin::DeadBlock, &original),
                    }
                    assert!(!model.is_in_mempool(original.digest), "{origin:?}, {events:?}");
                }
            }
        }
    }

    #[test]
    fn parent_precedes_its_conflict_unless_both_are_relayed() {
        for parent_origin in ORIGINS {
            for conflict_origin in [Origin::Peer, Origin::OtherNode, Origin::DeadBlock] {
                for inject_fault in [Model::lose_mempool, Model::restart_processes] {
                    let (mut model, parent, _) = create_acknowledged_child(parent_origin);
                    inject_fault(&mut model);
                    model.submit_transaction(conflict_origin, &create_payment(None, 2));
                    assert_eq!(
                        model.is_in_mempool(parent.digest),
                        !(is_remote(parent_origin) && is_remote(conflict_origin)),
                        "{parent_origin:?}, {conflict_origin:?}"
                    );
                }
            }
        }
    }

    #[test]
    #[ignore = "a conflict is submitted although the node refuses its predecessor"]
    fn open_defect_cancelled_payment_is_not_restored_while_its_replacement_is_non_final() {
        let (mut model, [original, replacement]) =
            (Model::new(), [1, 2].map(|it| create_payment(None, it)));
        model.submit_transaction(Origin::Client, &original);
        model.mempool = vec![replacement.clone()];
        model.submit_transaction(Origin::Client, &replacement);
        model.lose_mempool();
        model.non_final_digest = Some(replacement.digest);
        model.submit_transaction(Origin::Peer, &original);
        assert!(!model.is_in_mempool(original.digest));
    }

    #[test]
    fn relayed_replacement_of_an_evicted_payment_is_accepted() {
        let (mut model, ..) = create_acknowledged_child(Origin::Client);
        let replacement = create_payment(None, 2);
        model.mempool.clear();
        model.submit_transaction(Origin::Peer, &replacement);
        assert!(model.is_in_mempool(replacement.digest));
    }

    #[test]
    fn refused_child_restores_its_parent_unless_a_restart_may_hide_a_replacement() {
        for origin in ORIGINS {
            let (mut model, parent, child) = create_acknowledged_child(origin);
            model.mempool.clear();
            (0..2).for_each(|_| model.submit_transaction(Origin::Client, &child));
            assert!(model.is_in_mempool(child.digest), "{origin:?}");
            model.restart_processes();
            model.submit_transaction(Origin::Client, &child);
            assert_eq!(model.is_in_mempool(parent.digest), !is_remote(origin), "{origin:?}");
        }
    }

    #[test]
    fn child_does_not_restore_a_replaced_parent_that_is_retained_again() {
        let (mut model, parent, child) = create_acknowledged_child(Origin::Peer);
        model.mempool.clear();
        model.submit_transaction(Origin::Peer, &create_payment(None, 2));
        model.submit_transaction(Origin::DeadBlock, &parent);
        model.lose_mempool();
        model.submit_transaction(Origin::Client, &child);
        assert!(!model.is_in_mempool(parent.digest));
    }

    #[test]
    fn relayed_replacement_of_a_parent_is_accepted_although_it_conflicts_with_the_child_too() {
        let (mut model, parent, coin) = create_acknowledged_child(Origin::Client);
        let add_input = |queued: Queued| {
            let (mut body, _) = queued.transaction.decode_parts().unwrap();
            let previous_output = OutPoint { vout: 1, ..OutPoint::null() };
            body.input.push(TxIn { previous_output, ..TxIn::default() });
            Queued::new(RawTransaction(serialize(&body).into()))
        };
        let original = create_payment(Some(&coin), 1);
        let replacement = add_input(create_payment(Some(&coin), 2));
        model.submit_transaction(Origin::Peer, &original);
        model.submit_transaction(Origin::Client, &add_input(create_payment(Some(&original), 1)));
        assert_eq!(model.mempool.len(), 4);
        model.restart_processes();
        model.mempool = vec![parent, coin];
        model.submit_transaction(Origin::Peer, &replacement);
        assert!(model.is_in_mempool(replacement.digest));
    }

    #[test]
    fn refused_child_is_due_once_its_parent_is_accepted() {
        let (mut model, parent, child) = create_acknowledged_child(Origin::Peer);
        model.restart_processes();
        let state = model.retained.state;
        model.retained.find_entry(&child.digest).unwrap().record_attempt(Duration::ZERO, state);
        model.submit_transaction(Origin::Client, &child);
        model.submit_transaction(Origin::Peer, &parent);
        assert!(model.retained.find_entry(&child.digest).unwrap().is_due(Duration::ZERO, state));
    }

    #[test]
    fn parent_expires_only_without_an_acknowledged_child() {
        for origin in ORIGINS {
            let (Model { mut retained, .. }, _, child) = create_acknowledged_child(origin);
            let child_sequence = retained.sequences[&child.digest];
            assert!(!retained.is_expired(child_sequence, Duration::MAX));
            assert!(!retained.is_expired(0, Duration::MAX));
            retained.remove_entry(child_sequence);
            assert_eq!(retained.is_expired(0, Duration::ZERO), origin != Origin::Client);
            retained.entries.get_mut(&0).unwrap().expiry_time_s = 1;
            assert!(!retained.is_expired(0, Duration::ZERO));
        }
    }

    /// Returns a model with a chain of `ancestor_count` transactions and an acknowledged descendant.
    fn create_acknowledged_chain(ancestor_count: usize) -> (Model, Queued) {
        let (mut model, mut payment) = (Model::new(), create_payment(None, 1));
        for _ in 0..ancestor_count {
            model.store_transaction(Origin::DeadBlock, &payment);
            payment = create_payment(Some(&payment), 1);
        }
        model.store_transaction(Origin::Client, &payment);
        (model, payment)
    }

    #[test]
    fn ancestors_use_the_client_capacity_only_while_their_descendant_is_retained() {
        let (Model { mut retained, .. }, payment) = create_acknowledged_chain(200);
        retained.charge_stored_ancestors();
        retained.release_former_ancestors();
        assert_eq!(retained.usage[&Origin::Client].sequences.len(), 201);
        retained.remove_entry(retained.sequences[&payment.digest]);
        retained.release_former_ancestors();
        assert_eq!(retained.usage[&Origin::Client].byte_count, 0);
        assert_eq!(retained.usage[&Origin::DeadBlock].sequences.len(), 200);
    }

    #[test]
    fn distant_ancestor_in_the_client_capacity_does_not_expire() {
        let (mut model, _) = create_acknowledged_chain(MAX_CHECKED_TRANSACTIONS);
        model.restart_processes();
        assert!(!model.retained.is_expired(0, Duration::MAX));
    }

    #[test]
    #[ignore = "only a start charges the clients for an ancestor that was not in the mempool"]
    fn open_defect_distant_ancestor_from_a_displaced_block_does_not_expire() {
        let (model, _) = create_acknowledged_chain(MAX_CHECKED_TRANSACTIONS);
        assert!(!model.retained.is_expired(0, Duration::MAX));
    }

    /// Returns whether the acknowledgement of `payment` calls `savemempool`.
    fn requires_mempool_save(model: &mut Model, payment: &Queued) -> bool {
        model.submit_transaction(Origin::Client, payment);
        let retained = &model.retained;
        let sequence = retained.sequences[&payment.digest];
        (retained.list_parents(sequence).chain([sequence]))
            .any(|it| retained.entries[&it].replacement_sequence.is_some())
    }

    /// Returns a model that has evicted a payment, and the replacement of that payment.
    fn create_evicted_original() -> (Model, Queued) {
        let mut model = Model::new();
        model.store_transaction(Origin::Mempool, &create_payment(None, 1));
        assert!(model.retained.reserve_capacity(Origin::Mempool, CAPACITY_BYTES));
        (model, create_payment(None, 2))
    }

    #[test]
    fn replacement_of_an_evicted_entry_requires_a_mempool_save() {
        let (mut model, replacement) = create_evicted_original();
        assert!(requires_mempool_save(&mut model, &replacement));
        assert!(!requires_mempool_save(&mut Model::new(), &replacement));
    }

    #[test]
    fn replacement_requires_a_mempool_save_if_an_earlier_call_removed_its_conflict() {
        let (mut model, replacement) = (Model::new(), create_payment(None, 2));
        model.store_transaction(Origin::Client, &create_payment(None, 1));
        model.retained.remove_conflicts(&replacement.transaction, u64::MAX);
        assert!(requires_mempool_save(&mut model, &replacement));
    }

    #[test]
    #[ignore = "discarded_spends is only in memory"]
    fn open_defect_replacement_of_an_entry_evicted_before_a_restart_requires_a_mempool_save() {
        let (mut model, replacement) = create_evicted_original();
        model.restart_processes();
        assert!(requires_mempool_save(&mut model, &replacement));
    }

    #[test]
    #[ignore = "a row does not record whether its transaction is a replacement"]
    fn open_defect_child_of_a_payment_stored_before_a_restart_requires_no_mempool_save() {
        let (mut model, _, parent) = create_acknowledged_child(Origin::Client);
        model.restart_processes();
        assert!(!requires_mempool_save(&mut model, &create_payment(Some(&parent), 1)));
    }

    #[test]
    fn mined_copy_is_not_retained_if_it_is_a_coinbase_or_a_replaced_payment() {
        let mut model = Model::new();
        let [original, replacement, newest] = [1, 2, 3].map(|it| create_payment(None, it));
        model.store_transaction(Origin::Client, &original);
        model.mempool.push(replacement.clone());
        model.submit_transaction(Origin::Client, &replacement);
        assert!(!model.retained.may_retain_mined_copy(&original.transaction));
        assert!(model.retained.may_retain_mined_copy(&replacement.transaction));
        assert!(model.retained.may_retain_mined_copy(&newest.transaction));
        let (mut coinbase, _) = newest.transaction.decode_parts().unwrap();
        coinbase.input[0].previous_output = OutPoint::null();
        assert!(
            !model.retained.may_retain_mined_copy(&RawTransaction(serialize(&coinbase).into()))
        );
    }

    #[test]
    fn mined_copy_does_not_remove_a_replacement_with_an_acknowledged_child() {
        let (mut model, [original, replacement]) =
            (Model::new(), [1, 2].map(|it| create_payment(None, it)));
        model.store_transaction(Origin::Client, &original);
        model.mempool.push(replacement.clone());
        model.submit_transaction(Origin::OtherNode, &replacement);
        model.submit_transaction(Origin::Client, &create_payment(Some(&replacement), 1));
        assert!(!model.retained.may_retain_mined_copy(&original.transaction));
    }

    #[test]
    #[ignore = "a mined transaction is retained without its mined ancestors"]
    fn open_defect_child_acknowledged_in_a_block_survives_the_conflict_of_its_parent() {
        let (mut model, [original, parent]) =
            (Model::new(), [1, 2].map(|it| create_payment(None, it)));
        let child = create_payment(Some(&parent), 1);
        model.submit_transaction(Origin::Client, &original);
        // The node has mined `parent`, which pawl has not retained.
        model.mempool = vec![parent.clone()];
        model.submit_transaction(Origin::Client, &child);
        model.lose_mempool();
        model.submit_transaction(Origin::DeadBlock, &parent);
        model.submit_transaction(Origin::Client, &child);
        assert!(model.is_in_mempool(child.digest));
    }

    #[test]
    fn parent_moves_to_the_client_capacity_and_keeps_its_origin() {
        for origin in ORIGINS.into_iter().filter(|it| *it != Origin::Client) {
            let (mut model, ..) = create_acknowledged_child(origin);
            let assert_usage = |retained: &RetainedTransactions| {
                let byte_count: usize = retained.entries.values().map(|it| it.byte_count).sum();
                assert_eq!(retained.entries[&0].origin, origin);
                assert_eq!(retained.usage[&origin].byte_count, 0);
                assert_eq!(retained.usage[&Origin::Client].byte_count, byte_count);
            };
            assert!(model.retained.reserve_capacity(origin, CAPACITY_BYTES));
            assert_usage(&model.retained);
            model.restart_processes();
            assert_usage(&model.retained);
            assert!(!model.retained.reserve_capacity(Origin::Client, CAPACITY_BYTES));
            assert_eq!(model.retained.entries.contains_key(&0), origin != Origin::Peer);
        }
    }
}
