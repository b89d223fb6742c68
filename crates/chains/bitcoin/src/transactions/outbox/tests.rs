use bitcoin::{
    OutPoint, Transaction, TxIn, TxOut, Witness, absolute::LockTime, transaction::Version,
};
use pawl_store::{MemoryStore, StoreReader};

use super::*;
use crate::{TransactionState, convert_hash, transactions::decoded::list_input_ids};

const EXPIRY_TIME_MS: u64 = 1000;

/// Returns `count` transactions, each a child of the previous one. `index` selects the first input.
fn create_chain(index: u32, count: usize) -> Vec<Transaction> {
    let create_transaction = |previous_output| Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: vec![TxOut::NULL],
    };
    let first = create_transaction(OutPoint { vout: index, ..OutPoint::null() });
    let create_child =
        |it: &Transaction| Some(create_transaction(OutPoint::new(it.compute_txid(), 0)));
    std::iter::successors(Some(first), create_child).take(count).collect()
}

/// All results have one hash.
fn create_copy(witness_item: &[u8]) -> Transaction {
    let mut copy = create_chain(0, 1).remove(0);
    copy.input[0].witness = Witness::from_slice(&[witness_item]);
    copy
}

fn compute_hash(transaction: &Transaction) -> Hash {
    convert_hash(transaction.compute_txid())
}

fn add_row(outbox: &mut Outbox, origin: Origin, kind: CopyKind, transaction: &Transaction) {
    let terms =
        if origin == Origin::Acknowledged { ACKNOWLEDGED } else { (origin, EXPIRY_TIME_MS) };
    outbox.add_transaction(terms, kind, RawTransaction::encode(transaction)).unwrap();
}

fn find_state(outbox: &Outbox, hash: Hash) -> Option<TransactionState> {
    let record = outbox.conflicts.load_record(&hash).unwrap();
    record.map(|it| outbox.conflicts.decide_state(&it).unwrap())
}

/// Returns what is submitted at `now_s`, which the node refuses.
fn refuse_due_rows(outbox: &mut Outbox, now_s: u64, time_ms: u64) -> Vec<RawTransaction> {
    let now = Duration::from_secs(now_s);
    let (hashes, transactions) = outbox.take_due_rows((now, time_ms), 0, |_| Ok(false)).unwrap();
    hashes.into_iter().for_each(|hash| outbox.record_refusal(now, hash));
    transactions
}

#[test]
fn displaced_row_expires_unless_it_has_an_acknowledged_descendant() {
    let store = Arc::new(MemoryStore::default());
    let mut outbox = Outbox::open(store.clone(), true).unwrap();
    let (needed, unneeded) = (create_chain(0, 200), create_chain(1, 3));
    for transaction in needed.iter().chain(&unneeded) {
        add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, transaction);
    }
    add_row(&mut outbox, Origin::Acknowledged, CopyKind::Verified, &needed[199]);
    refuse_due_rows(&mut outbox, 0, EXPIRY_TIME_MS - 1);
    assert_eq!(outbox.count_rows(), 203);
    (1..10).for_each(|now_s| _ = refuse_due_rows(&mut outbox, now_s, EXPIRY_TIME_MS));
    let outbox = Outbox::open(store.clone(), true).unwrap();
    assert!(needed.iter().all(|it| outbox.contains(&compute_hash(it))));
    assert_eq!(outbox.count_rows(), 200);
    assert_eq!(store.scan(Table::OutboxSpenders, &[], 1000).unwrap().len(), 200);
    assert_eq!(find_state(&outbox, compute_hash(&unneeded[0])), None);
}

#[test]
fn acknowledged_row_is_submitted_after_any_downtime() {
    let (store, payment) = (Arc::new(MemoryStore::default()), &create_chain(0, 1)[0]);
    let mut outbox = Outbox::open(store.clone(), true).unwrap();
    add_row(&mut outbox, Origin::Acknowledged, CopyKind::Verified, payment);
    // A copy from a displaced block brings an expiry time.
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, payment);
    let mut outbox = Outbox::open(store, true).unwrap();
    outbox.record_listing(Duration::ZERO, |_| false);
    for now_s in [0, 15 * 24 * 3600] {
        let submitted = refuse_due_rows(&mut outbox, now_s, u64::MAX - 1);
        assert_eq!(submitted, [RawTransaction::encode(payment)], "now_s {now_s}");
    }
}

#[test]
fn only_a_verified_copy_replaces_another_and_is_never_replaced() {
    use CopyKind::*;
    let store = Arc::new(MemoryStore::default());
    let mut outbox = Outbox::open(store.clone(), true).unwrap();
    let copies = [0, 1, 2, 3].map(|byte| create_copy(&[byte]));
    // Each step adds the copy at an index, and lists the indexes of those that are then submitted.
    let steps: [(_, _, &[usize]); 8] = [
        (Integration, 0, &[]),
        (Unverified, 0, &[0]),
        (Unverified, 1, &[0, 1]),
        (Unverified, 0, &[0, 1]),
        (Integration, 1, &[0, 1]),
        (Verified, 2, &[2]),
        (Unverified, 3, &[2]),
        (Integration, 3, &[2]),
    ];
    for (now_s, (kind, index, expected_indexes)) in (0..).zip(steps) {
        add_row(&mut outbox, Origin::Displaced, kind, &copies[index]);
        outbox = Outbox::open(store.clone(), true).unwrap();
        outbox.record_listing(Duration::from_secs(now_s), |_| false);
        let expected = expected_indexes.iter().map(|it| RawTransaction::encode(&copies[*it]));
        assert_eq!(refuse_due_rows(&mut outbox, now_s, 0), Vec::from_iter(expected), "{now_s}");
    }
}

#[test]
fn row_at_its_size_limit_discards_its_largest_copies() {
    let mut outbox = Outbox::open(Arc::new(MemoryStore::default()), true).unwrap();
    let (small_copy, large_copies) =
        (create_copy(&[0]), (0..8).map(|it| create_copy(&vec![it; 1 << 20])));
    for copy in large_copies.clone().take(4).chain([small_copy.clone()]).chain(large_copies) {
        add_row(&mut outbox, Origin::Acknowledged, CopyKind::Unverified, &copy);
        assert!(outbox.used_bytes[Origin::Acknowledged as usize] <= ROW_BYTES + (4 << 20));
    }
    let submitted = Vec::from_iter((0..4).flat_map(|now_s| refuse_due_rows(&mut outbox, now_s, 0)));
    assert!(submitted.contains(&RawTransaction::encode(&small_copy)));
}

#[test]
fn copies_that_exceed_a_batch_take_turns_and_count_against_the_capacity() {
    let mut outbox = Outbox::open(Arc::new(MemoryStore::default()), true).unwrap();
    let copies = [0, 1, 2].map(|byte| create_copy(&vec![byte; 1 << 20]));
    copies.iter().for_each(|it| add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, it));
    assert!(outbox.used_bytes[Origin::Displaced as usize] > 3 << 20);
    for now_s in 0..6 {
        let expected = RawTransaction::encode(&copies[now_s as usize % 3]);
        assert!(refuse_due_rows(&mut outbox, now_s, 0) == [expected], "at {now_s} s");
    }
}

#[test]
fn refused_displaced_row_backs_off_further_than_an_acknowledged_one() {
    let count_attempts = |origin| {
        let mut outbox = Outbox::open(Arc::new(MemoryStore::default()), true).unwrap();
        add_row(&mut outbox, origin, CopyKind::Verified, &create_chain(0, 1)[0]);
        let attempts =
            (0..8192).filter(|now_s| !refuse_due_rows(&mut outbox, *now_s, 0).is_empty());
        attempts.filter(|now_s| *now_s >= 4096).count() as u64
    };
    assert_eq!(count_attempts(Origin::Acknowledged), 4096 / MAX_ACKNOWLEDGED_INTERVAL_S);
    assert_eq!(count_attempts(Origin::Displaced), 4096 / MAX_INTERVAL_S);
}

#[test]
fn child_of_a_failed_transaction_fails_at_its_entry_with_its_descendants() {
    let mut outbox = Outbox::open(Arc::new(MemoryStore::default()), true).unwrap();
    let (chain, conflict) = (create_chain(0, 3), Hash([7; 32]));
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, &chain[0]);
    add_row(&mut outbox, Origin::Acknowledged, CopyKind::Verified, &chain[2]);
    outbox.record_final_spends(&[(list_input_ids(&chain[0])[0], conflict)]).unwrap();
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, &chain[1]);
    assert_eq!(outbox.count_rows(), 0);
    assert!(chain.iter().all(
        |it| find_state(&outbox, compute_hash(it)) == Some(TransactionState::Failed(conflict))
    ));
}
