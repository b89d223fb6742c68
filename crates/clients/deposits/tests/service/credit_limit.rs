//! Credits exceed those of counting confirmations on a stock node by at most the limit.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::ensure;
use pawl_certificate::Hash;
use pawl_deposits::{StockNode, StockNodeCall};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::*;

test_on_each_database!(
    unconfirmed_credits_never_exceed_the_limit,
    late_registration_does_not_bypass_the_limit,
    new_database_on_a_public_network_must_choose,
    limit_stays_until_an_option_changes_it,
    transfer_is_resolved_only_after_its_confirmation,
    restore_does_not_weaken_the_limit_of_a_running_instance,
    backfill_of_confirmed_checkpoints_does_not_count_while_the_stock_node_is_down,
);

const MIN_CONFIRMATION_COUNT: u32 = 5;
/// Several polls of the service, for a test that expects no credit.
const QUIET_PERIOD: Duration = Duration::from_millis(1500);

/// A public chain that has the certified blocks up to `shared_height`.
#[derive(Debug, Default)]
struct PublicChain {
    shared_height: u64,
    tip_height: u64,
    is_down: bool,
}

#[derive(Debug)]
pub struct MockStockNode {
    heights: HashMap<Hash, u64>,
    chain: Mutex<PublicChain>,
}

impl MockStockNode {
    pub fn new(chain: &TestChain) -> Arc<Self> {
        let heights = chain.headers.iter().map(|it| (it.compute_hash(), it.height)).collect();
        Arc::new(Self { heights, chain: Mutex::default() })
    }

    fn confirm_all_blocks(&self) {
        *self.chain.lock().unwrap() =
            PublicChain { shared_height: 1000, tip_height: 1000, is_down: false };
    }
}

impl StockNode for MockStockNode {
    fn count_confirmations(&self, hash: Hash) -> StockNodeCall<'_, u32> {
        Box::pin(async move {
            let (height, chain) = (self.heights[&hash], self.chain.lock().unwrap());
            ensure!(!chain.is_down, "the node is down");
            Ok(if height <= chain.shared_height {
                (chain.tip_height + 1 - height) as u32
            } else {
                0
            })
        })
    }

    fn is_fed_by_pawl(&self) -> StockNodeCall<'_, bool> {
        Box::pin(async { Ok(false) })
    }
}

pub fn add_limit(config: ServiceConfig, node: &Arc<MockStockNode>, amount: u64) -> ServiceConfig {
    ServiceConfig {
        stock_node: Some(node.clone()),
        min_confirmation_count: Some(MIN_CONFIRMATION_COUNT),
        max_unconfirmed_amount: Some(MaxUnconfirmedAmount::Amount(amount)),
        ..config
    }
}

/// Returns the sum of the credits whose checkpoint has its pivot block above `height`.
fn sum_credits_above(setup: &Setup, database: &TestDatabase, height: u64) -> u64 {
    let credits = database.read_credits();
    let entries =
        setup.chain.entries.iter().filter(|it| it.certificate.checkpoint.pivot_height > height);
    entries
        .flat_map(|it| &it.receipts)
        .filter(|it| credits.contains(it))
        .map(|it| it.amount.0)
        .sum()
}

/// Two instances crash at random, while addresses are added and the stock node forks, stops and returns.
fn unconfirmed_credits_never_exceed_the_limit(database: TestDatabase) {
    const LAST_HEIGHT: u64 = 40;
    let (setup, mut rng) =
        (Setup::new(TestChain::create_sample(LAST_HEIGHT)), ChaCha8Rng::seed_from_u64(1));
    let limit =
        setup.list_receipts(LAST_HEIGHT as usize).iter().map(|it| it.amount.0).sum::<u64>() / 20;
    let node = MockStockNode::new(&setup.chain);
    setup.watch_recipients(&[0]);
    run_with(add_limit(setup.create_config(&database, 0), &node, limit), |_| {}).unwrap();
    setup.node.set_final_height(0);
    let instances = [1, 2].map(|seed| {
        let config = add_limit(setup.create_config(&database, LAST_HEIGHT), &node, limit);
        thread::spawn(move || {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            loop {
                let mut commits = 0..rng.random_range(0..6);
                let crash = move |_: &[_]| commits.next().map(drop).ok_or(anyhow::anyhow!("crash"));
                match run_service(config.clone(), crash) {
                    Err(error) => assert_eq!(error.to_string(), "crash"),
                    Ok(()) => break,
                }
            }
        })
    });
    // `confirmed_height` is what an exchange that counts confirmations has credited.
    let (mut final_height, mut confirmed_height, mut max_excess) = (0, 0, 0);
    for step in 0..80 {
        {
            let mut chain = node.chain.lock().unwrap();
            match rng.random_range(0..10) {
                0..4 => final_height = LAST_HEIGHT.min(final_height + rng.random_range(1..3)),
                4..6 => chain.tip_height += rng.random_range(1..6),
                6 => {
                    chain.shared_height = chain.shared_height.saturating_sub(rng.random_range(0..8))
                }
                7 => chain.is_down = !chain.is_down,
                _ => chain.shared_height = chain.tip_height,
            }
            let deep_height = (chain.tip_height + 1).saturating_sub(MIN_CONFIRMATION_COUNT.into());
            confirmed_height = confirmed_height.max(deep_height.min(chain.shared_height));
        }
        setup.node.set_final_height(final_height);
        if step % 20 == 19 && step < 60 {
            register(&database, 1 + step / 20, Role::Deposit, RegistrationStart::Earliest).unwrap();
        }
        thread::sleep(Duration::from_millis(100));
        let excess = sum_credits_above(&setup, &database, confirmed_height);
        assert!(excess <= limit, "step {step}: {excess} is unconfirmed, above {limit}");
        max_excess = excess.max(max_excess);
    }
    assert!(max_excess > 0, "nothing was credited ahead of the stock node");
    setup.node.set_final_height(LAST_HEIGHT);
    node.confirm_all_blocks();
    instances.into_iter().for_each(|instance| instance.join().unwrap());
    let expected = setup.list_receipts(LAST_HEIGHT as usize);
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

fn late_registration_does_not_bypass_the_limit(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    let node = MockStockNode::new(&setup.chain);
    // Checkpoint 4 has its pivot block at height 8.
    *node.chain.lock().unwrap() = PublicChain { shared_height: 9, tip_height: 100, is_down: false };
    setup.watch_recipients(&[9]);
    let config = add_limit(setup.create_config(&database, 9), &node, 0);
    assert_eq!(run_with(config.clone(), |_| {}).unwrap(), []);
    setup.watch_recipients(&[0, 1, 2, 3]);
    let service = thread::spawn(|| run_with(config, |_| {}));
    while database.read_credits().len() < setup.list_receipts(4).len() {
        assert!(!service.is_finished());
        thread::sleep(Duration::from_millis(20));
    }
    thread::sleep(QUIET_PERIOD);
    assert_eq!(sum_credits_above(&setup, &database, 8), 0);
    node.confirm_all_blocks();
    assert_eq!(
        sort_receipts(service.join().unwrap().unwrap()),
        sort_receipts(setup.list_receipts(9))
    );
}

fn new_database_on_a_public_network_must_choose(database: TestDatabase) {
    let setup = node_claims::create_network_setup(pawl_bitcoin_types::Network::Litecoin);
    let config =
        ServiceConfig { max_unconfirmed_amount: None, ..setup.create_config(&database, 1) };
    // At this start no node names its network.
    let rpc_urls = vec![SecretUrl::new("http://127.0.0.1:1")];
    run_with(ServiceConfig { rpc_urls, until_height: Some(0), ..config.clone() }, |_| {}).unwrap();
    setup.node.set_network("litecoin");
    assert_error(run_with(config.clone(), |_| {}), "on litecoin needs --max-unconfirmed-amount");
    assert_eq!(database.read_credits(), []);
    // Only the chain id, and no node's answer, shows a network to be regtest.
    setup.node.set_network("litecoin-regtest");
    assert_error(run_with(config, |_| {}), "on litecoin needs --max-unconfirmed-amount");
    assert_eq!(setup.run_until(&database, 1).unwrap().len(), 1);

    let setup = node_claims::create_network_setup(pawl_bitcoin_types::Network::LitecoinRegtest);
    restore::replace_database(&database, None);
    let config =
        ServiceConfig { max_unconfirmed_amount: None, ..setup.create_config(&database, 1) };
    setup.node.set_network("litecoin-regtest");
    assert_eq!(run_with(config, |_| {}).unwrap().len(), 1);
}

fn limit_stays_until_an_option_changes_it(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(3));
    let node = MockStockNode::new(&setup.chain);
    let plain = ServiceConfig { max_unconfirmed_amount: None, ..setup.create_config(&database, 3) };
    let limited = ServiceConfig { until_height: Some(0), ..add_limit(plain.clone(), &node, 0) };
    let without_count = ServiceConfig { min_confirmation_count: None, ..limited.clone() };
    assert_error(run_with(without_count, |_| {}), "needs a --min-confirmation-count");
    let without_amount = ServiceConfig { max_unconfirmed_amount: None, ..limited.clone() };
    assert_error(run_with(without_amount, |_| {}), "need --max-unconfirmed-amount");
    run_with(limited, |_| {}).unwrap();
    assert_error(run_with(plain.clone(), |_| {}), "a limit of 0 below 5 confirmations");
    let unlimited = Some(MaxUnconfirmedAmount::Unlimited);
    let config = ServiceConfig { max_unconfirmed_amount: unlimited, ..plain.clone() };
    assert_eq!(run_with(config, |_| {}).unwrap(), setup.list_receipts(3));
    run_with(plain, |_| {}).unwrap();
}

/// Recipient 0 is an own address by mistake, so its transfer passes a limit of 0.
fn transfer_is_resolved_only_after_its_confirmation(database: TestDatabase) {
    let (setup, [transfer, _]) = roles::create_transfers([(9, 0), (9, 1)]);
    let node = MockStockNode::new(&setup.chain);
    let run_until =
        |height| run_with(add_limit(setup.create_config(&database, height), &node, 0), |_| {});
    setup.list_own_addresses(&[0]);
    run_until(1).unwrap();
    assert_eq!(set_role(&database, 0, Role::Deposit).len(), 1);
    let resolve = || open_operator(&database).resolve_transfer(get_transfer_key(&transfer), true);
    assert!(pawl_deposits::is_temporary_failure(&resolve().unwrap_err()));
    assert_eq!(database.read_credits(), []);
    assert_eq!(read_state(&database)["held_count"], 1);
    node.confirm_all_blocks();
    run_until(2).unwrap();
    resolve().unwrap();
    assert!(database.read_credits().contains(&transfer));
}

/// The backups have no limit, a greater amount, and a lower count.
fn restore_does_not_weaken_the_limit_of_a_running_instance(database: TestDatabase) {
    let (setup, _) = roles::create_transfers([(9, 9), (9, 1)]);
    let node = MockStockNode::new(&setup.chain);
    let unlimited = setup.create_config(&database, 0);
    let weaker_configs = [
        unlimited.clone(),
        add_limit(unlimited.clone(), &node, u64::MAX),
        ServiceConfig { min_confirmation_count: Some(1), ..add_limit(unlimited, &node, 0) },
    ];
    for (index, config) in (0..).zip(weaker_configs) {
        run_with(config, |_| {}).unwrap();
        create_backup(&database, index);
    }
    for index in 0..3 {
        setup.node.set_final_height(1);
        let result = run_with(add_limit(setup.create_config(&database, 2), &node, 0), |_| {
            restore_backup_without_journal(&database, index);
            setup.node.set_final_height(2);
        });
        assert_error(result, "a weaker credit limit");
        assert_eq!(database.read_credits(), []);
    }
}

fn backfill_of_confirmed_checkpoints_does_not_count_while_the_stock_node_is_down(
    database: TestDatabase,
) {
    let (setup, receipts) = roles::create_transfers([(9, 1), (9, 2), (9, 1)]);
    let node = MockStockNode::new(&setup.chain);
    setup.watch_recipients(&[2]);
    node.confirm_all_blocks();
    run_with(add_limit(setup.create_config(&database, 2), &node, 0), |_| {}).unwrap();
    node.chain.lock().unwrap().is_down = true;
    setup.watch_recipients(&[1, 2]);
    let config = add_limit(setup.create_config(&database, 3), &node, receipts[2].amount.0);
    let (sender, result) = std::sync::mpsc::channel();
    thread::spawn(move || sender.send(run_with(config, |_| {})));
    result.recv_timeout(Duration::from_secs(60)).expect("the limit holds a checkpoint").unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(receipts.to_vec()));
}

/// The stock node has confirmed checkpoint 1 of the halted network, whose pivot block has height 2.
#[test]
fn late_registration_on_a_halted_network_does_not_bypass_the_limit() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&previous.chain);
    *node.chain.lock().unwrap() = PublicChain { shared_height: 2, tip_height: 100, is_down: false };
    previous.watch_recipients(&[9]);
    run_with(add_limit(previous.create_config(&database, 3), &node, 0), |_| {}).unwrap();
    let (file, committee) = (NamedTempFile::new().unwrap(), &previous.chain.committees[0]);
    pawl_deposits::export_history(&[SecretUrl::new(&previous.node.url)], committee, 3, &file)
        .unwrap();
    let next = Setup::new(TestChain::with_previous_network(&previous.chain, 3, SKEWED_STAKES, 3));
    next.node.set_network("litecoin");
    let config = ServiceConfig {
        previous_chain: Some((committee.get_record().chain_id, 3)),
        previous_history_files: vec![file.path().into()],
        ..add_limit(next.create_config(&database, 0), &node, 0)
    };
    let service = thread::spawn(|| run_with(config, |_| {}));
    pending::wait_until(|| !database.read_credits().is_empty());
    thread::sleep(QUIET_PERIOD);
    assert_eq!(database.read_credits(), previous.list_receipts(1));
    node.confirm_all_blocks();
    assert_eq!(service.join().unwrap().unwrap(), previous.list_receipts(3));
}

/// The first two deposits, in the blocks 2 and 4, have the old count of confirmations, but not the new one.
#[test]
fn raised_count_admits_no_credit_until_the_earlier_ones_have_it() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 1); 3]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let set_tip_height = |tip_height| {
        *node.chain.lock().unwrap() = PublicChain { shared_height: 4, tip_height, is_down: false }
    };
    set_tip_height(10);
    let create_config = |height| add_limit(setup.create_config(&database, height), &node, 1500);
    run_with(create_config(2), |_| {}).unwrap();
    let config = ServiceConfig { min_confirmation_count: Some(12), ..create_config(3) };
    let service = thread::spawn(|| run_with(config, |_| {}));
    thread::sleep(QUIET_PERIOD);
    assert_eq!(database.read_credits(), receipts[..2]);
    set_tip_height(15);
    assert_eq!(service.join().unwrap().unwrap(), receipts[2..]);
}

/// Starts the service, and returns once its `/ready` and `/metrics` have `expected`.
fn start_until_report(config: ServiceConfig, expected: [&str; 2]) -> http_api::Service {
    let address = http_api::select_address();
    let service = http_api::Service::start(ServiceConfig {
        metrics_address: Some(address.clone()),
        ..config
    });
    pending::wait_until(|| {
        let read_page =
            |path| http_api::send_text(&address, &format!("GET /{path} HTTP/1.0\r\n\r\n")).1;
        std::net::TcpStream::connect(&address).is_ok()
            && read_page("ready").contains(expected[0])
            && read_page("metrics").contains(expected[1])
    });
    service
}

/// The stock node confirms nothing, and the exchange's books keep the credit that the restore loses.
#[test]
fn limit_counts_credits_that_a_restore_has_lost() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 2), (9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let create_config = |height| add_limit(setup.create_config(&database, height), &node, 1500);
    setup.watch_recipients(&[1]);
    run_with(create_config(0), |_| {}).unwrap();
    create_backup(&database, 0);
    // A credit that is written again counts once.
    for _ in 0..2 {
        assert_eq!(run_with(create_config(2), |_| {}).unwrap(), receipts[1..]);
        restore_backup(&database, 0);
    }
    setup.watch_recipients(&[1, 2]);
    let service = start_until_report(
        create_config(2),
        ["crediting has reached a limit", "limit_reached 1.0"],
    );
    assert_eq!(database.read_credits(), []);
    node.confirm_all_blocks();
    assert_eq!(service.wait_for_exit().unwrap(), receipts);
}

/// The journal of the second location has no command, so nothing imports it.
#[test]
fn limit_counts_the_lost_credits_of_another_location() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 2), (9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let create_config = |height| add_limit(setup.create_config(&database, height), &node, 1500);
    setup.watch_recipients(&[1]);
    run_with(create_config(0), |_| {}).unwrap();
    let moved = restore::copy_database(&database);
    let config = ServiceConfig { database: create_database_config(&moved), ..create_config(2) };
    assert_eq!(run_with(config, |_| {}).unwrap(), receipts[1..]);
    setup.watch_recipients(&[1, 2]);
    let service = start_until_report(
        create_config(2),
        ["crediting has reached a limit", "limit_reached 1.0"],
    );
    assert_eq!(database.read_credits(), []);
    node.confirm_all_blocks();
    assert_eq!(service.wait_for_exit().unwrap(), receipts);
}

/// The node has the deposit's block, with too few confirmations.
#[test]
fn stock_node_that_gets_no_more_blocks_is_reported() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    *node.chain.lock().unwrap() = PublicChain { shared_height: 2, tip_height: 3, is_down: false };
    let config = add_limit(setup.create_config(&database, 1), &node, 0);
    let config = ServiceConfig { stall_timeout: Duration::from_secs(1), ..config };
    let service = start_until_report(
        config,
        ["the stock node has stayed at height 3", "stock_node_problem 1.0"],
    );
    node.confirm_all_blocks();
    assert_eq!(service.wait_for_exit().unwrap(), receipts);
}

/// Returns a database with a limit of 1,500, whose copy in the same journal directory has credited 2,001 under a
/// greater one. The stock node confirms nothing.
fn create_original(
    pairs: [(u8, u8); 3],
) -> (Setup, [Receipt; 3], TestDatabase, Arc<MockStockNode>) {
    let ((setup, receipts), database) =
        (roles::create_transfers(pairs), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    setup.watch_recipients(&[1]);
    run_with(add_limit(setup.create_config(&database, 0), &node, 1500), |_| {}).unwrap();
    let copy = restore::copy_database(&database);
    setup.watch_recipients(&[1, 2]);
    let config = ServiceConfig {
        database: create_database_config(&copy),
        ..setup.create_config(&database, 2)
    };
    assert_eq!(run_with(add_limit(config, &node, 10_000), |_| {}).unwrap(), receipts[..2]);
    setup.watch_recipients(&[1]);
    // Otherwise the original would also ask about the copy's address.
    delete_journal_commands(&database);
    (setup, receipts, database, node)
}

#[test]
fn copy_with_a_greater_limit_does_not_raise_that_of_the_original() {
    let (setup, receipts, database, node) = create_original([(9, 1), (9, 1), (9, 9)]);
    let config = add_limit(setup.create_config(&database, 3), &node, 1500);
    let service =
        start_until_report(config, ["crediting has reached a limit", "limit_reached 1.0"]);
    assert!(sum_credits_above(&setup, &database, 0) <= 1500);
    node.confirm_all_blocks();
    assert_eq!(service.wait_for_exit().unwrap(), receipts[..2]);
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the credits of a copy hold a deposit")]
fn open_defect_copy_does_not_use_the_limit_of_the_original() {
    let (setup, _, database, node) = create_original([(9, 2), (9, 2), (9, 1)]);
    let (config, (sender, result)) =
        (add_limit(setup.create_config(&database, 3), &node, 1500), mpsc::channel());
    thread::spawn(move || sender.send(run_with(config, |_| {})));
    assert!(
        result.recv_timeout(Duration::from_secs(20)).is_ok(),
        "the credits of a copy hold a deposit"
    );
}

#[test]
fn transfer_is_resolved_after_its_confirmation_although_finality_pauses() {
    let ((setup, [transfer, _]), database) =
        (roles::create_transfers([(0, 1), (9, 9)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let create_config = |height| add_limit(setup.create_config(&database, height), &node, 1500);
    run_with(create_config(1), |_| {}).unwrap();
    setup.node.set_final_height(1);
    let service = http_api::Service::start(create_config(2));
    let resolve = || open_operator(&database).resolve_transfer(get_transfer_key(&transfer), true);
    assert_error(resolve(), "has yet to confirm");
    node.confirm_all_blocks();
    pending::wait_until(|| resolve().is_ok());
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
}

#[test]
fn limit_that_one_start_has_lowered_survives_a_restore() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    run_with(add_limit(setup.create_config(&database, 0), &node, 1500), |_| {}).unwrap();
    create_backup(&database, 0);
    run_with(add_limit(setup.create_config(&database, 0), &node, 0), |_| {}).unwrap();
    restore_backup(&database, 0);
    let config = ServiceConfig {
        max_unconfirmed_amount: None,
        ..add_limit(setup.create_config(&database, 1), &node, 0)
    };
    run_with(ServiceConfig { until_height: Some(0), ..config.clone() }, |_| {}).unwrap();
    assert_eq!(read_state(&database)["credit_limit"]["limited"]["max_amount"], 0);
    node.confirm_all_blocks();
    assert_eq!(run_with(config, |_| {}).unwrap(), receipts);
}

#[test]
fn start_with_only_the_count_keeps_the_lower_amount_of_an_accepted_journal() {
    let ((setup, _), database) = (roles::create_transfers([(9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let create_config = |target: &TestDatabase, amount| ServiceConfig {
        database: create_database_config(target),
        ..add_limit(setup.create_config(&database, 0), &node, amount)
    };
    run_with(create_config(&database, 1500), |_| {}).unwrap();
    let [moved, backup] = [(); 2].map(|()| restore::copy_database(&database));
    run_with(create_config(&moved, 0), |_| {}).unwrap();
    let config = ServiceConfig { max_unconfirmed_amount: None, ..create_config(&backup, 0) };
    let path = restore::get_unassigned_path(run_with(config.clone(), |_| {}));
    open_operator(&backup).accept_journal(&path).unwrap();
    run_with(config, |_| {}).unwrap();
    assert_eq!(read_state(&backup)["credit_limit"]["limited"]["max_amount"], 0);
}

#[test]
fn accepted_journal_does_not_replace_the_credit_limit_of_a_new_database() {
    let ((setup, _), database) = (roles::create_transfers([(9, 1)]), TestDatabase::create_sqlite());
    let node = MockStockNode::new(&setup.chain);
    let create_config = |amount| add_limit(setup.create_config(&database, 0), &node, amount);
    for amount in [100, 1500] {
        run_with(create_config(amount), |_| {}).unwrap();
    }
    restore::replace_database(&database, None);
    let path = restore::get_unassigned_path(run_with(create_config(0), |_| {}));
    open_operator(&database).accept_journal(&path).unwrap();
    run_with(ServiceConfig { max_unconfirmed_amount: None, ..create_config(0) }, |_| {}).unwrap();
    assert_eq!(read_state(&database)["credit_limit"]["limited"]["max_amount"], 0);
}
