//! `pawl_pending_deposits`, against a mock node's mempool and blocks.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant, UNIX_EPOCH},
};

use pawl_api::{TransactionStatus, unconfirmed::UnfinalizedBlock};
use pawl_certificate::{Hash, hash_value};
use pawl_deposits::{PendingDeposit, PendingState, PendingState::*};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::*;

test_on_each_database!(
    pending_deposits_follow_random_events_and_are_never_also_credited,
    only_a_denial_by_every_node_drops_a_deposit,
    failing_cache_delays_no_credit,
    registration_after_a_restore_gets_its_pending_deposit,
);

const WAIT_MS: u64 = 600_000;

#[track_caller]
pub fn wait_until(mut is_true: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_true() {
        assert!(Instant::now() < deadline, "timeout");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns once the service has listed the node, and so has created its tables.
fn start_service(setup: &Setup, config: ServiceConfig) -> thread::JoinHandle<Result<Vec<Receipt>>> {
    let listing_count = setup.node.lock_pool().listing_count;
    let config = ServiceConfig { should_track_pending: true, ..config };
    let service = thread::spawn(|| run_with(config, |_| {}));
    wait_until(|| setup.node.lock_pool().listing_count > listing_count);
    service
}

fn wait_for_rounds(setup: &Setup, round_count: usize) {
    let listing_count = setup.node.lock_pool().listing_count;
    wait_until(|| setup.node.lock_pool().listing_count > listing_count + round_count);
}

/// Reads pages of two.
fn list_pending(database: &TestDatabase, recipient: Option<Address>) -> Vec<PendingDeposit> {
    let (mut operator, mut deposits) = (open_operator(database), Vec::<PendingDeposit>::new());
    while let page @ [_, ..] = &operator
        .list_pending_deposits(recipient, deposits.last().map(|it| it.get_key()), 2)
        .unwrap()[..]
    {
        deposits.extend_from_slice(page);
    }
    deposits
}

fn list_states(database: &TestDatabase) -> BTreeMap<Hash, PendingState> {
    list_pending(database, None).iter().map(|it| (it.transaction_hash, it.state)).collect()
}

fn create_block(height: u64, number: u64) -> UnfinalizedBlock {
    UnfinalizedBlock { hash: hash_value("block", &number), height, wait_ms: Some(WAIT_MS / 2) }
}

/// Checkpoint `h` has the receipts `10 h` to `10 h + 5`, and the four after them never become final. Recipient 2
/// is registered late, and 3 is an own address. Two instances run.
fn pending_deposits_follow_random_events_and_are_never_also_credited(database: TestDatabase) {
    const LAST_HEIGHT: u64 = 6;
    let seed =
        std::env::var("PAWL_SEED").map_or(database.is_postgres().into(), |it| it.parse().unwrap());
    let (mut chain, mut generator) =
        (TestChain::new("pending", SKEWED_STAKES, 3), ChaCha8Rng::seed_from_u64(seed));
    (1..=LAST_HEIGHT)
        .for_each(|height| chain.append_checkpoint(create_receipts(10 * height..10 * height + 6)));
    let setup = Setup::new(chain);
    setup.watch_recipients(&[0, 1]);
    setup.list_own_addresses(&[3]);
    setup.node.set_final_height(0);
    setup.node.lock_pool().pending_wait_ms = Some(WAIT_MS);
    let services =
        [(); 2].map(|()| start_service(&setup, setup.create_config(&database, LAST_HEIGHT)));
    let (mut states, mut recipient_count, has_ended) = (BTreeMap::new(), 2, AtomicBool::new(false));
    let get_hash = |id| create_receipt(id).transaction_hash;
    let query = "SELECT transaction_hash FROM pawl_pending_deposits JOIN pawl_credits USING (transaction_hash)";
    thread::scope(|scope| {
        let (start_time, database, has_ended) = (Instant::now(), &database, &has_ended);
        scope.spawn(move || {
            while !has_ended.load(Relaxed) && start_time.elapsed() < Duration::from_secs(120) {
                assert_eq!(database.query_rows(query), Vec::<Vec<String>>::new());
                thread::sleep(Duration::from_millis(5));
            }
        });
        for height in 1..LAST_HEIGHT {
            for step in 0..3 {
                for id in (10 * height..10 * LAST_HEIGHT + 10).sample(&mut generator, 8) {
                    let state = [Seen, Mined, Dropped][generator.random_range(0..3)];
                    // Only a deposit that has been shown can be dropped.
                    if state != Dropped || (states.contains_key(&id) && id % 4 < recipient_count) {
                        states.insert(id, state);
                    }
                }
                let list_receipts = |state| {
                    states.iter().filter(move |it| *it.1 == state).map(|it| create_receipt(*it.0))
                };
                let mut pool = setup.node.lock_pool();
                pool.mempool = list_receipts(Seen).map(|it| (it.transaction_hash, it)).collect();
                let mined = Vec::from_iter(list_receipts(Mined));
                let blocks = (height..).zip(mined.chunks(4));
                pool.blocks = blocks
                    .map(|(it, receipts)| (create_block(it, generator.random()), receipts.into()))
                    .collect();
                drop(pool);
                if (height, step) == (3, 1) {
                    wait_for_rounds(&setup, 4);
                    register(database, 2, Role::Deposit, RegistrationStart::Earliest).unwrap();
                    recipient_count = 3;
                }
                let expected = states.iter().filter(|(id, _)| *id % 4 < recipient_count);
                let expected =
                    BTreeMap::from_iter(expected.map(|(id, state)| (get_hash(*id), *state)));
                wait_until(|| list_states(database) == expected);
            }
            // The node goes on listing the checkpoint's transactions until the next step.
            setup.node.set_final_height(height);
            states.retain(|id, _| !(10 * height..10 * height + 6).contains(id));
        }
        has_ended.store(true, Relaxed);
    });

    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let deposits = list_pending(&database, Some(Address([1; 32])));
    assert!(!deposits.is_empty());
    for deposit in deposits {
        let receipt = (0..100)
            .map(create_receipt)
            .find(|it| it.transaction_hash == deposit.transaction_hash)
            .unwrap();
        let actual =
            (deposit.unconfirmed_recipient, deposit.unconfirmed_amount, &deposit.unconfirmed_memo);
        assert_eq!(actual, (Address([1; 32]), receipt.amount, &receipt.memo));
        let wait_count =
            deposit.expected_final_ms.map(|it| (it + WAIT_MS / 4 - now_ms) / (WAIT_MS / 2));
        let expected = [(Seen, Some(2)), (Mined, Some(1)), (Dropped, None)];
        assert!(expected.contains(&(deposit.state, wait_count)), "{deposit:?}");
        assert_eq!(deposit.dropped_ms.is_some(), deposit.state == Dropped);
    }
    wait_for_rounds(&setup, 4);
    let served_count = setup.node.lock_pool().served_count;
    wait_for_rounds(&setup, 4);
    assert_eq!(
        setup.node.lock_pool().served_count,
        served_count,
        "an unchanged node is read again"
    );
    setup.node.set_final_height(LAST_HEIGHT);
    let credits = services.map(|service| service.join().unwrap().unwrap()).concat();
    let expected =
        setup.list_receipts(LAST_HEIGHT as usize).into_iter().filter(|it| it.recipient.0[0] < 3);
    assert_eq!(sort_receipts(credits), sort_receipts(expected.collect()));
}

fn only_a_denial_by_every_node_drops_a_deposit(database: TestDatabase) {
    let (setup, receipts) = (Setup::new(TestChain::create_sample(1)), create_receipts(100..104));
    let backup = setup.runtime.block_on(MockNode::start_honest(&setup.chain));
    setup.node.set_final_height(0);
    backup.set_final_height(0);
    let hashes = Vec::from_iter(receipts.iter().map(|it| it.transaction_hash));
    setup.node.lock_pool().mempool = hashes.iter().copied().zip(receipts).collect();
    let mut config = setup.create_config(&database, 1);
    config.rpc_urls.push(SecretUrl::new(&backup.url));
    let service = start_service(&setup, config);
    wait_until(|| list_states(&database).len() == 4);
    let first_times =
        Vec::from_iter(list_pending(&database, None).iter().map(|it| it.first_seen_ms));

    backup.lock_pool().unlisted.insert(hashes[1], TransactionStatus::Pending);
    let mut pool = setup.node.lock_pool();
    pool.unlisted
        .extend([(hashes[2], TransactionStatus::Mined), (hashes[3], TransactionStatus::Failed)]);
    pool.mempool.clear();
    drop(pool);
    let expected = hashes.iter().copied().zip([Dropped, Seen, Mined, Dropped]).collect();
    wait_until(|| list_states(&database) == expected);
    wait_for_rounds(&setup, 2);
    assert_eq!(list_states(&database), expected);
    assert!(list_pending(&database, None).iter().map(|it| it.first_seen_ms).eq(first_times));

    set_role(&database, 1, Role::Own);
    assert!(!list_states(&database).contains_key(&hashes[1]));
    database.execute_sql("UPDATE pawl_unfinalized_cache SET dropped_at = '2020-01-01T00:00:00.000Z' WHERE state = 'dropped'");
    wait_until(|| list_states(&database) == [(hashes[2], Mined)].into());
    setup.node.set_final_height(1);
    service.join().unwrap().unwrap();
}

fn failing_cache_delays_no_credit(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(3));
    setup.node.set_final_height(0);
    setup.node.lock_pool().mempool =
        setup.list_receipts(3).into_iter().map(|it| (it.transaction_hash, it)).collect();
    let service = start_service(&setup, setup.create_config(&database, 3));
    wait_until(|| list_states(&database).len() == 6);
    database.execute_sql("ALTER TABLE pawl_unfinalized_cache RENAME COLUMN dropped_at TO other");
    setup.node.set_final_height(3);
    assert_eq!(service.join().unwrap().unwrap(), setup.list_receipts(3));
    // No round has deleted the rows.
    assert_eq!(database.query_rows("SELECT state FROM pawl_unfinalized_cache").len(), 6);
    database.execute_sql("ALTER TABLE pawl_unfinalized_cache RENAME COLUMN other TO dropped_at");
    assert_eq!(database.query_rows("SELECT state FROM pawl_pending_deposits").len(), 0);
}

/// The restored log has as many rows as before, and on SQLite the same ids.
fn registration_after_a_restore_gets_its_pending_deposit(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(1));
    setup.watch_recipients(&[0]);
    setup.node.set_final_height(0);
    setup.node.lock_pool().mempool =
        create_receipts(101..103).into_iter().map(|it| (it.transaction_hash, it)).collect();
    let service = start_service(&setup, setup.create_config(&database, 1));
    create_backup(&database, 0);
    register(&database, 1, Role::Deposit, RegistrationStart::Unused).unwrap();
    create_backup(&database, 1);
    restore_backup(&database, 0);
    register(&database, 2, Role::Deposit, RegistrationStart::Unused).unwrap();
    wait_until(|| list_states(&database).contains_key(&create_receipt(102).transaction_hash));
    database.execute_sql("DELETE FROM pawl_unfinalized_cache");
    restore_backup(&database, 1);
    wait_until(|| list_states(&database).contains_key(&create_receipt(101).transaction_hash));
    setup.node.set_final_height(1);
    service.join().unwrap().unwrap();
}
