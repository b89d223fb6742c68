use bitcoin::{
    OutPoint, Transaction, TxIn, TxOut, Witness, absolute::LockTime, transaction::Version,
};
use pawl_store::{MemoryStore, StoreReader};

use super::{submission::*, *};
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
    let terms = if origin == Origin::Client { CLIENT_TERMS } else { (origin, EXPIRY_TIME_MS) };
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
    hashes.into_iter().for_each(|hash| _ = outbox.record_refusal(hash, None));
    transactions
}

#[test]
fn row_of_a_side_block_expires_unless_it_has_an_acknowledged_descendant() {
    let store = Arc::new(MemoryStore::default());
    let mut outbox = Outbox::open(store.clone(), true).unwrap();
    let (needed, unneeded) = (create_chain(0, 200), create_chain(1, 3));
    for transaction in needed.iter().chain(&unneeded) {
        add_row(&mut outbox, Origin::SideBlock, CopyKind::Unverified, transaction);
    }
    add_row(&mut outbox, Origin::Client, CopyKind::Verified, &needed[199]);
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
    add_row(&mut outbox, Origin::Client, CopyKind::Verified, payment);
    // A copy from a displaced block brings an expiry time.
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, payment);
    let mut outbox = Outbox::open(store, true).unwrap();
    outbox.record_listing(|_| false);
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
        outbox.record_listing(|_| false);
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
        add_row(&mut outbox, Origin::Client, CopyKind::Unverified, &copy);
        assert!(outbox.used_bytes[Origin::Client as usize] <= ROW_BYTES + (4 << 20));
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
    assert_eq!(count_attempts(Origin::Client), 4096 / MAX_ACKNOWLEDGED_INTERVAL_S);
    assert_eq!(count_attempts(Origin::Displaced), 4096 / MAX_INTERVAL_S);
}

#[test]
fn child_of_a_failed_transaction_fails_at_its_entry_with_its_descendants() {
    let mut outbox = Outbox::open(Arc::new(MemoryStore::default()), true).unwrap();
    let (chain, conflict) = (create_chain(0, 3), Hash([7; 32]));
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, &chain[0]);
    add_row(&mut outbox, Origin::Client, CopyKind::Verified, &chain[2]);
    outbox.record_final_spends(&[(list_input_ids(&chain[0])[0], conflict)]).unwrap();
    add_row(&mut outbox, Origin::Displaced, CopyKind::Unverified, &chain[1]);
    assert_eq!(outbox.count_rows(), 0);
    assert!(chain.iter().all(
        |it| find_state(&outbox, compute_hash(it)) == Some(TransactionState::Failed(conflict))
    ));
}

/// The child is the integration transaction of the peg-in's block, and the grandchild spends a peg-out.
#[test]
fn repeated_peg_in_fails_no_descendant() {
    let (kernel, first_integration) = (Hash([5; 32]), Hash([7; 32]));
    let mut chain = create_chain(0, 3);
    chain[0].output[0].script_pubkey = [&[0x59, 0x20], &kernel.0[..]].concat().into();
    for index in 1..3 {
        chain[index].input[0].previous_output.txid = chain[index - 1].compute_txid();
    }
    for order in [[0, 1, 2], [2, 1, 0]] {
        let mut outbox = open_outbox();
        outbox.record_final_spends(&[(kernel, first_integration)]).unwrap();
        for index in order {
            outbox.record_outcome(&RawTransaction::encode(&chain[index])).unwrap();
            add_row(&mut outbox, Origin::SideBlock, CopyKind::Unverified, &chain[index]);
        }
        assert!(!outbox.contains(&compute_hash(&chain[0])));
        for hash in chain[1..].iter().map(compute_hash) {
            let actual = (find_state(&outbox, hash), outbox.contains(&hash));
            assert_eq!(actual, (None, true), "order {order:?}");
        }
    }
}

fn open_outbox() -> Outbox {
    Outbox::open(Arc::new(MemoryStore::default()), true).unwrap()
}

/// Returns all that is submitted in the second `now_s`, which the node refuses.
fn refuse_all_rows(outbox: &mut Outbox, now_s: u64) -> Vec<RawTransaction> {
    let mut submitted = refuse_due_rows(outbox, now_s, 0);
    while outbox.has_due_rows() {
        submitted.extend(refuse_due_rows(outbox, now_s, 0));
    }
    submitted
}

#[test]
fn refused_backlog_has_a_constant_retry_rate_and_delays_no_new_row() {
    let (mut outbox, row_count) = (open_outbox(), 20 * RETRIES_PER_SECOND as u32);
    for index in 0..row_count {
        add_row(&mut outbox, Origin::Client, CopyKind::Verified, &create_chain(index, 1)[0]);
    }
    assert_eq!(refuse_all_rows(&mut outbox, 0).len(), row_count as usize);
    let mut retried = std::collections::HashSet::new();
    for now_s in 1..=64 {
        let submitted = refuse_all_rows(&mut outbox, now_s);
        assert_eq!(submitted.len(), RETRIES_PER_SECOND, "at {now_s} s");
        retried.extend(submitted);
    }
    assert_eq!(retried.len(), row_count as usize);

    // A reorg does not make the backlog new, and a first refusal does not put a row behind it.
    outbox.record_mempool_loss();
    outbox.record_listing(|_| false);
    let payment = &create_chain(row_count, 1)[0];
    add_row(&mut outbox, Origin::Displaced, CopyKind::Verified, payment);
    let submitted = refuse_all_rows(&mut outbox, 65);
    assert_eq!(
        (&submitted[0], submitted.len()),
        (&RawTransaction::encode(payment), 1 + RETRIES_PER_SECOND)
    );
    assert!(refuse_all_rows(&mut outbox, 66).contains(&submitted[0]));
}

#[test]
fn each_origin_has_its_own_capacity_which_no_caller_can_exceed() {
    use Origin::*;
    let mut outbox = open_outbox();
    for (index, origin) in (0..).zip([SideBlock, Client, Displaced, Wallet, BorderFork, Evicted]) {
        let terms = (origin, EXPIRY_TIME_MS);
        let [first, second] =
            [0, 1].map(|it| RawTransaction::encode(&create_chain(2 * index + it, 1)[0]));
        outbox.used_bytes[origin as usize] = CAPACITY_BYTES - 1;
        assert!(outbox.add_transaction(terms, CopyKind::Unverified, first).unwrap(), "{origin:?}");
        assert!(!outbox.add_transaction(terms, CopyKind::Verified, second).unwrap(), "{origin:?}");
        assert_eq!(outbox.count_rows(), index as usize + 1);
    }
}

#[test]
fn displaced_row_expires_only_if_its_origin_is_half_full() {
    let mut outbox = open_outbox();
    add_row(&mut outbox, Origin::Displaced, CopyKind::Connected, &create_copy(&[0]));
    assert_eq!(refuse_due_rows(&mut outbox, 0, 2 * EXPIRY_TIME_MS).len(), 1);
    outbox.used_bytes[Origin::Displaced as usize] += CAPACITY_BYTES / 2;
    refuse_due_rows(&mut outbox, 1, 2 * EXPIRY_TIME_MS);
    assert_eq!(outbox.count_rows(), 0);
}

#[test]
fn altered_copies_do_not_displace_that_of_a_connected_block() {
    let (mut outbox, valid_copy) = (open_outbox(), create_copy(&vec![0; 400_000]));
    for byte in 1..=24 {
        if byte == 12 {
            add_row(&mut outbox, Origin::Displaced, CopyKind::Connected, &valid_copy);
        }
        add_row(
            &mut outbox,
            Origin::SideBlock,
            CopyKind::Unverified,
            &create_copy(&vec![byte; 399_000]),
        );
    }
    assert!(refuse_due_rows(&mut outbox, 0, 0) == [RawTransaction::encode(&valid_copy)]);
}

/// Release 0.4.0 has stored the stripped copies of a final-only node as verified.
#[test]
fn verified_copy_joins_an_earlier_one() {
    let (mut outbox, copies) = (open_outbox(), [create_chain(0, 1).remove(0), create_copy(&[0])]);
    copies.iter().for_each(|it| add_row(&mut outbox, Origin::Client, CopyKind::Verified, it));
    assert_eq!(refuse_due_rows(&mut outbox, 0, 0), copies.each_ref().map(RawTransaction::encode));
}

#[test]
#[ignore = "only the node can tell which unchecked copy is valid, and a row has a size limit"]
#[should_panic(expected = "the valid copy is discarded")]
fn open_defect_altered_copies_do_not_displace_that_of_a_side_block() {
    let (mut outbox, valid_copy) = (open_outbox(), create_copy(&vec![0; 400_000]));
    for copy in
        [valid_copy.clone()].into_iter().chain((1..=12).map(|it| create_copy(&vec![it; 399_000])))
    {
        add_row(&mut outbox, Origin::SideBlock, CopyKind::Unverified, &copy);
    }
    let (copies, _) = outbox.load_row(&compute_hash(&valid_copy)).unwrap();
    assert!(copies.contains(&RawTransaction::encode(&valid_copy)), "the valid copy is discarded");
}
