//! Seeded runs against an oracle in which every registration is complete as soon as it is accepted.
//!
//! Each seed of the first model adds too many addresses for one transaction, and may stop that registration at a random address.
//! Sweeps among those addresses and a listed one are in checkpoints on both sides of the cursor.
//!
//! The second pays a descriptor's addresses in any order, while the wildcard ends and roles change. Its oracle
//! knows all payments at once.
//!
//! `PAWL_SEED_COUNT` selects the number of seeds.

use std::collections::BTreeSet;

use pawl_certificate::hash_value;
use pawl_deposits::{WalletDescriptor, read_descriptors};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    descriptors::{CUSTOMER, create_config, create_deposits, create_setup, derive_address},
    wallet_exports::create_key,
    *,
};

test_on_each_database!(
    wildcard_credits_no_address_of_an_interrupted_own_or_foreign_list,
    service_completes_an_interrupted_list_and_deletes_stale_staged_rows,
    service_completes_an_interrupted_file_that_is_never_given_again,
);

/// A file with this many addresses is registered beside crediting.
const ADDRESS_COUNT: u32 = 17_000;
/// A deposit address that is registered before the bulk registration.
const LISTED_ADDRESS: Address = Address([0x77; 32]);
/// The same, but `--own-addresses` lists it if that is the source.
const HOT_WALLET: Address = Address([0xfe; 32]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    File(Role),
    ListCommand(Role),
    DescriptorOption(Role),
    DescriptorCommand(Role),
}

const SOURCES: [fn(Role) -> Source; 4] =
    [Source::File, Source::ListCommand, Source::DescriptorOption, Source::DescriptorCommand];

fn create_descriptors(role: Role) -> Vec<WalletDescriptor> {
    let mut descriptors = read_descriptors(&format!("wpkh({}/0/*)", create_key(1)), role).unwrap();
    descriptors[0].lookahead = ADDRESS_COUNT;
    descriptors
}

/// Returns 20 addresses of the registration of `source`, and all of its addresses if it is a list.
fn create_addresses(source: Source, random: &mut ChaCha8Rng) -> [Vec<Address>; 2] {
    let is_list = matches!(source, Source::File(_) | Source::ListCommand(_));
    let create_address = |index: u32| match is_list {
        true => Address(hash_value("test/address", &index).0),
        false => derive_address(0, index),
    };
    let sample = (0..20).map(|_| create_address(random.random_range(0..ADDRESS_COUNT))).collect();
    let hot_wallet = (source == Source::File(Role::Own)).then_some(HOT_WALLET);
    let list = (0..ADDRESS_COUNT).filter(|_| is_list).map(create_address).chain(hot_wallet);
    [sample, list.collect()]
}

/// Checkpoint 1 precedes the registration, so it pays only the new `addresses`.
fn create_checkpoints(addresses: &[Address], random: &mut ChaCha8Rng) -> Vec<Vec<Receipt>> {
    let create_receipts = |height: u64| {
        let create_transfer = |id| {
            let [payer, payee] = [(); 2].map(|()| *addresses.choose(random).unwrap());
            let recipients = [payee, LISTED_ADDRESS, HOT_WALLET];
            Receipt {
                sender: *[payer, payer, CUSTOMER].choose(random).unwrap(),
                recipient: *recipients[..if height == 1 { 1 } else { 3 }].choose(random).unwrap(),
                output_index: Some(0),
                ..create_receipt(id)
            }
        };
        Vec::from_iter((100 * height..100 * height + 40).map(create_transfer))
    };
    (1..=3).map(create_receipts).collect()
}

/// Makes the transaction that registers `address` fail. Returns the statement that ends this.
pub fn fail_at_address(database: &TestDatabase, address: Address) -> &'static str {
    let trigger = "CREATE TRIGGER fault BEFORE INSERT ON pawl_address_changes FOR EACH ROW";
    let trigger = format!("{trigger} WHEN (NEW.address = '{address}')");
    if !database.is_postgres() {
        database.execute_sql(&format!("{trigger} BEGIN SELECT RAISE(ABORT, 'crash'); END"));
        return "DROP TRIGGER fault";
    }
    database.execute_sql(&format!(
        "CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'crash'; END $$;
         {trigger} EXECUTE FUNCTION fail()"
    ));
    "DROP FUNCTION fail CASCADE"
}

/// Returns whether the rows equal the oracle's.
fn run_seed(seed: u64, database: TestDatabase) -> bool {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let role = [Role::Deposit, Role::Own][seed as usize / 4 % 2];
    let (source, has_fault) = (SOURCES[seed as usize % 4](role), (seed / 8).is_multiple_of(2));
    let [addresses, list] = create_addresses(source, &mut random);
    let setup = create_setup(create_checkpoints(&addresses, &mut random));
    write_addresses(&setup.address_file, [LISTED_ADDRESS, HOT_WALLET]);
    setup.run_until(&database, 1).unwrap();

    let file = NamedTempFile::new().unwrap();
    write_addresses(&file, list.iter().copied());
    let register_and_scan = |height| {
        let (mut config, start) =
            (setup.create_config(&database, height), RegistrationStart::Earliest);
        match source {
            Source::File(Role::Own) => config.own_address_file = Some(file.path().into()),
            Source::File(_) => config.address_file = Some(file.path().into()),
            Source::ListCommand(role) => {
                let list = list.iter().map(|address| (*address, None)).collect();
                open_operator(&database).register_addresses(list, role, start)?;
            }
            Source::DescriptorOption(role) => config.descriptors = create_descriptors(role),
            Source::DescriptorCommand(role) => {
                open_operator(&database).register_descriptors(&create_descriptors(role), start)?;
            }
        }
        run_with(config, |_| {})
    };
    if has_fault {
        let end_fault = fail_at_address(&database, *addresses.choose(&mut random).unwrap());
        assert_error(register_and_scan(random.random_range(1..=2)), "crash");
        database.execute_sql(end_fault);
        // This instance has neither the file nor the descriptor in its options.
        setup.run_until(&database, 2).unwrap();
    }
    register_and_scan(3).unwrap();

    let is_credit = |it: &Receipt| {
        it.sender == CUSTOMER
            && match it.recipient {
                LISTED_ADDRESS => true,
                HOT_WALLET => source != Source::File(Role::Own),
                _ => role == Role::Deposit,
            }
    };
    let (credits, internal_transfers) = setup.list_receipts(3).into_iter().partition(is_credit);
    let list_keys = |receipts: Vec<_>| BTreeSet::from_iter(receipts.iter().map(get_transfer_key));
    let expected = [credits, internal_transfers].map(list_keys);
    let actual = ["pawl_credits", "pawl_internal_transfers"]
        .map(|table| list_keys(database.read_transfers(table)));
    let false_credit_count = (&actual[0] - &expected[0]).len();
    println!("seed {seed}, {source:?}, has_fault {has_fault}: {false_credit_count} false credits");
    let held_count = database.read_transfers("pawl_held_transfers").len();
    assert_eq!(read_state(&database)["held_count"], held_count, "seed {seed}");
    assert!(
        database.query_rows("SELECT bucket FROM pawl_staged_addresses").is_empty(),
        "seed {seed}"
    );
    actual == expected
}

fn run_seeds(first_seed: u64, create_database: fn() -> TestDatabase) {
    let seed_count = std::env::var("PAWL_SEED_COUNT").map_or(16, |it| it.parse().unwrap());
    let seeds = first_seed..first_seed + seed_count;
    assert_eq!(Vec::from_iter(seeds.filter(|seed| !run_seed(*seed, create_database()))), [0; 0]);
}

#[test]
fn rows_do_not_depend_on_the_progress_of_a_registration_on_sqlite() {
    run_seeds(0, TestDatabase::create_sqlite);
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn rows_do_not_depend_on_the_progress_of_a_registration_on_postgres() {
    run_seeds(1600, TestDatabase::create_postgres);
}

const LOOKAHEAD: u32 = 5;
const LAST_HEIGHT: u64 = 12;

/// Returns the payments that lack their credit or its label. Each is a recipient's index.
fn run_descriptor_seed(seed: u64, database: TestDatabase) -> Vec<u32> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (has_wildcard, has_role_changes) = (seed % 2 == 1, seed / 2 % 2 == 1);
    let mut create_indexes = |height: u64| {
        let indexes = 3 * height as u32..3 * height as u32 + if seed % 8 < 4 { 2 } else { 25 };
        Vec::from_iter(
            (0..3).map(|_| random.random_range(indexes.clone())).collect::<BTreeSet<_>>(),
        )
    };
    let mut checkpoints = Vec::from_iter((0..LAST_HEIGHT).map(&mut create_indexes));
    checkpoints.push((0..15).step_by(3).collect());
    let setup = create_deposits(&Vec::from_iter(checkpoints.iter().map(Vec::as_slice)));
    let mut height = 0;
    if has_wildcard {
        height = random.random_range(3..LAST_HEIGHT - 2);
        run_with(enable_wildcard(setup.create_config(&database, height)), |_| {}).unwrap();
        open_operator(&database).end_wildcard().unwrap();
    }
    let set_role = |index, role| {
        open_operator(&database).set_role((derive_address(0, index), None), role).unwrap();
    };
    let (mut foreign_indexes, mut labeled_indexes) = (Vec::new(), BTreeSet::new());
    let count_registered =
        || read_state(&database)["descriptors"][0]["registered_count"].as_u64().unwrap() as u32;
    while height <= LAST_HEIGHT {
        height = (height + random.random_range(1..4)).min(LAST_HEIGHT + 1);
        run_with(create_config(&setup, &database, height, LOOKAHEAD), |_| {}).unwrap();
        foreign_indexes.drain(..).for_each(|index| set_role(index, Role::Deposit));
        let later_indexes = checkpoints[height as usize..].iter().flatten().copied();
        let registered_count = count_registered();
        for index in later_indexes.filter(|it| has_role_changes && *it < registered_count) {
            let address = derive_address(0, index);
            if random.random_bool(0.3) && labeled_indexes.iter().all(|(it, _)| *it != index) {
                let (list, labels) = (vec![(address, None)], vec![(address, index.to_string())]);
                let start = RegistrationStart::Unused;
                (open_operator(&database))
                    .register_labeled_addresses(list, labels, Role::Deposit, start)
                    .unwrap();
                set_role(index, Role::Foreign);
                foreign_indexes.push(index);
                labeled_indexes.insert((index, height));
            }
        }
    }
    run_with(create_config(&setup, &database, height, LOOKAHEAD), |_| {}).unwrap();

    let paid_indexes = BTreeSet::from_iter(checkpoints.iter().flatten().copied());
    let extend = |end: u32, index| if index < end { end.max(index + 1 + LOOKAHEAD) } else { end };
    let watched_count = paid_indexes.into_iter().fold(LOOKAHEAD, extend).max(count_registered());
    let rows = database.query_rows(
        "SELECT CAST(checkpoint_height AS text), CAST(amount AS text), coalesce(label, '') FROM pawl_credits",
    );
    let has_credit = |&(height, index): &(u64, u32)| {
        let is_labeled = labeled_indexes.iter().any(|it| it.0 == index && it.1 < height);
        rows.iter().any(|row| {
            row[..2] == [height.to_string(), index.to_string()] && (!is_labeled || row[2] == row[1])
        })
    };
    let payments = (1..).zip(&checkpoints);
    let payments = payments.flat_map(|(height, it)| it.iter().map(move |index| (height, *index)));
    payments.filter(|it| it.1 < watched_count && !has_credit(it)).map(|(_, index)| index).collect()
}

fn run_descriptor_seeds(first_seed: u64, create_database: fn() -> TestDatabase) {
    let seed_count = std::env::var("PAWL_SEED_COUNT").map_or(8, |it| it.parse().unwrap());
    let seeds = first_seed..first_seed + seed_count;
    let results = seeds.map(|seed| (seed, run_descriptor_seed(seed, create_database())));
    assert_eq!(Vec::from_iter(results.filter(|(_, indexes)| !indexes.is_empty())), []);
}

#[test]
fn each_payment_to_a_watched_index_has_its_credit_on_sqlite() {
    run_descriptor_seeds(0, TestDatabase::create_sqlite);
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn each_payment_to_a_watched_index_has_its_credit_on_postgres() {
    run_descriptor_seeds(1600, TestDatabase::create_postgres);
}

/// Each list stops at its greatest address, which checkpoint 2 pays.
fn wildcard_credits_no_address_of_an_interrupted_own_or_foreign_list(database: TestDatabase) {
    let lists = [Role::Own, Role::Foreign].map(|role| {
        let create_address =
            |index: u32| Address(hash_value("test/address", &(role.to_string(), index)).0);
        (role, BTreeSet::from_iter((0..5000).map(create_address)))
    });
    let recipients = lists.iter().map(|(_, list)| *list.last().unwrap()).chain([LISTED_ADDRESS]);
    let receipts =
        (0..).zip(recipients).map(|(id, recipient)| Receipt { recipient, ..create_receipt(id) });
    let [own, foreign, deposit] = Vec::from_iter(receipts).try_into().unwrap();
    let setup = create_setup([Vec::new(), vec![own.clone(), foreign.clone(), deposit.clone()]]);
    let run_until =
        |height| run_with(enable_wildcard(setup.create_config(&database, height)), |_| {});
    run_until(1).unwrap();
    for (role, list) in lists {
        let end_fault = fail_at_address(&database, *list.last().unwrap());
        let list = list.into_iter().map(|address| (address, None)).collect();
        let start = RegistrationStart::Earliest;
        assert_error(open_operator(&database).register_addresses(list, role, start), "crash");
        database.execute_sql(end_fault);
    }
    assert_eq!(run_until(2).unwrap(), [deposit]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), std::slice::from_ref(&own));

    // A correction has the same effect as after a complete registration.
    for receipt in [&own, &foreign] {
        open_operator(&database).set_role((receipt.recipient, None), Role::Deposit).unwrap();
    }
    assert_eq!(run_until(2).unwrap(), [foreign]);
    assert_eq!(database.read_transfers("pawl_held_transfers"), [own]);
    assert_eq!(read_state(&database)["held_count"], 1);
}

#[test]
fn long_deposit_list_recovers_the_transfers_that_an_interrupted_foreign_list_has_hidden() {
    let database = TestDatabase::create_sqlite();
    let create_address = |index: u32| Address(hash_value("test/address", &index).0);
    let addresses = BTreeSet::from_iter((0..5000).map(create_address));
    let deposit = Receipt { recipient: *addresses.last().unwrap(), ..create_receipt(0) };
    let setup = create_setup([Vec::new(), vec![deposit.clone()]]);
    let run_until =
        |height| run_with(enable_wildcard(setup.create_config(&database, height)), |_| {});
    let register = |role| {
        let list = addresses.iter().map(|address| (*address, None)).collect();
        open_operator(&database).register_addresses(list, role, RegistrationStart::Earliest)
    };
    run_until(1).unwrap();
    let end_fault = fail_at_address(&database, *addresses.first().unwrap());
    assert_error(register(Role::Foreign), "crash");
    database.execute_sql(end_fault);
    assert_eq!(run_until(2).unwrap(), []);
    register(Role::Deposit).unwrap();
    assert_eq!(run_until(2).unwrap(), [deposit]);
}

/// The list stops at its first chunk. The operator then gives its second greatest address another role.
fn service_completes_an_interrupted_list_and_deletes_stale_staged_rows(database: TestDatabase) {
    let create_address = |index: u32| Address(hash_value("test/address", &index).0);
    let addresses = Vec::from_iter(BTreeSet::from_iter((0..5000).map(create_address)));
    let deposit = Receipt { recipient: addresses[4999], ..create_receipt(0) };
    let setup = create_setup([vec![deposit.clone()], Vec::new()]);
    setup.node.set_final_height(1);
    setup.run_until(&database, 1).unwrap();
    let end_fault = fail_at_address(&database, addresses[0]);
    let (list, labels) = addresses.iter().map(|it| ((*it, None), (*it, "customer".into()))).unzip();
    let (mut operator, start) = (open_operator(&database), RegistrationStart::Earliest);
    assert_error(operator.register_labeled_addresses(list, labels, Role::Deposit, start), "crash");
    database.execute_sql(end_fault);
    operator.set_role((addresses[4998], None), Role::Own).unwrap();
    // Another instance has registered the first address, and nobody the second.
    database.execute_sql(
        "INSERT INTO pawl_staged_addresses (bucket, is_own_file, prefixes)
         VALUES ('0101', 0, '0101010101010101'), ('0707', 0, '0707070707070707')",
    );

    let stall_timeout = std::time::Duration::from_secs(1);
    let config = ServiceConfig { stall_timeout, ..setup.create_config(&database, 2) };
    let service = thread::spawn(|| run_with(config, |_| {}));
    pending::wait_until(|| {
        database.query_rows("SELECT bucket FROM pawl_staged_addresses") == [["0707"]]
    });
    setup.node.set_final_height(2);
    assert_eq!(service.join().unwrap().unwrap(), [deposit]);
    assert_eq!(database.query_rows("SELECT label FROM pawl_credits"), [["customer"]]);
    let query = "SELECT address FROM pawl_address_roles WHERE role = 'own'";
    assert_eq!(database.query_rows(query), [[addresses[4998].to_string()]]);
    assert_eq!(read_state(&database)["address_count"], 5004);
}

/// A pass takes four commits. Each start follows a registration, and ends after one commit.
#[test]
fn restarts_and_additions_do_not_starve_the_backfill() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(11)), TestDatabase::create_sqlite());
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 11).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    for byte in 10..14 {
        register(&database, byte, Role::Deposit, RegistrationStart::Earliest).unwrap();
        let result = run_service(setup.create_config(&database, 11), |_| anyhow::bail!("crash"));
        assert_error(result, "crash");
    }
    assert_eq!(database.read_credits(), setup.list_receipts(11));
}

fn service_completes_an_interrupted_file_that_is_never_given_again(database: TestDatabase) {
    let create_address = |index: u32| Address(hash_value("test/address", &index).0);
    let addresses = Vec::from_iter(BTreeSet::from_iter((0..5000).map(create_address)));
    let deposit = Receipt { recipient: addresses[4999], ..create_receipt(0) };
    let setup = create_setup([vec![deposit.clone()]]);
    setup.run_until(&database, 0).unwrap();
    let end_fault = fail_at_address(&database, addresses[0]);
    write_addresses(&setup.address_file, addresses);
    // The own file also changes the role of the deposit address 1.
    let own_addresses = (5000..10_000).map(create_address).chain([Address([1; 32])]);
    assert_error(setup.run_until(&database, 0), "crash");
    database.execute_sql(end_fault);
    let end_fault = fail_at_address(&database, Address([1; 32]));
    write_addresses(&setup.own_address_file, own_addresses);
    assert_error(setup.run_until(&database, 0), "crash");
    database.execute_sql(end_fault);

    setup.watch_recipients(&[0]);
    setup.list_own_addresses(&[]);
    assert_eq!(setup.run_until(&database, 1).unwrap(), [deposit]);
    let query =
        "SELECT role, CAST(count(*) AS text) FROM pawl_address_roles GROUP BY role ORDER BY role";
    assert_eq!(database.query_rows(query), [["deposit", "5003"], ["own", "5001"]]);
    let query = "SELECT bucket FROM pawl_staged_addresses UNION SELECT command FROM pawl_queued_registrations";
    assert!(database.query_rows(query).is_empty());
}
