//! No payment within the lookahead is missed, and no coin of the wallet's own is credited.

use std::{collections::BTreeSet, thread};

use pawl_bitcoin_types::map_script;
use pawl_certificate::{Amount, hash_value};
use pawl_deposits::{WalletDescriptor, read_descriptors};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    pending::wait_until,
    registration_model::fail_at_address,
    wallet_exports::{create_key, create_p2wpkh, derive_key},
    *,
};

test_on_each_database!(
    edge_of_the_lookahead_is_credited_and_a_larger_one_finds_what_was_beyond,
    payment_beyond_the_lookahead_needs_no_rescan_once_a_later_one_reaches_it,
    registered_or_listed_address_counts_as_used,
    late_payment_of_an_earlier_checkpoint_has_the_later_ones_scanned_again,
    credit_limit_counts_the_payments_beyond_the_first_lookahead,
    bulk_registration_resumes_in_other_instances,
    sweep_within_a_descriptor_is_held_also_during_its_registration,
    sweep_from_an_index_that_only_the_backfill_reaches_is_held,
    pruned_checkpoints_of_a_new_descriptor_delay_no_later_credit,
    only_set_role_changes_the_role_of_a_descriptor,
    listed_own_address_stays_so_when_its_descriptor_changes_its_role,
    lost_rows_of_derived_addresses_are_registered_again,
    unused_descriptor_needs_no_backfill,
    address_keeps_its_label_and_index_through_the_role_foreign,
);

pub const CUSTOMER: Address = Address([9; 32]);

pub fn derive_address(branch: u32, index: u32) -> Address {
    map_script(&create_p2wpkh(derive_key(create_key(1), branch, index)))
}

/// The amount is the recipient's index, and the memo distinguishes equal payments.
pub fn create_payment(sender: Address, branch: u32, index: u32, memo: impl ToString) -> Receipt {
    let (recipient, memo) = (derive_address(branch, index), memo.to_string());
    let transaction_hash = hash_value("test/payment", &(sender, recipient, &memo));
    Receipt {
        transaction_hash,
        sender,
        recipient,
        amount: Amount(index.into()),
        memo,
        output_index: Some(0),
        ..create_receipt(0)
    }
}

pub fn create_setup(checkpoints: impl IntoIterator<Item = Vec<Receipt>>) -> Setup {
    let mut chain = TestChain::new("descriptors", SKEWED_STAKES, 3);
    checkpoints.into_iter().for_each(|receipts| chain.append_checkpoint(receipts));
    let setup = Setup::new(chain);
    setup.node.set_network("litecoin-regtest");
    setup
}

/// Each checkpoint has a customer's payments to these indexes of the receiving path.
pub fn create_deposits(checkpoints: &[&[u32]]) -> Setup {
    let create_receipts = |(height, indexes): (u64, &&[u32])| {
        Vec::from_iter(indexes.iter().map(|index| create_payment(CUSTOMER, 0, *index, height)))
    };
    create_setup((1..).zip(checkpoints).map(create_receipts))
}

/// Returns the receiving and the change descriptor.
pub fn create_wallet(lookahead: u32) -> Vec<WalletDescriptor> {
    let mut wallet =
        read_descriptors(&format!("main=wpkh({}/<0;1>/*)", create_key(1)), Role::Deposit).unwrap();
    (wallet[0].lookahead, wallet[1].lookahead) = (lookahead, lookahead.min(3));
    wallet
}

pub fn create_config(
    setup: &Setup,
    database: &TestDatabase,
    height: u64,
    lookahead: u32,
) -> ServiceConfig {
    let descriptors = create_wallet(lookahead);
    ServiceConfig {
        address_file: None,
        own_address_file: None,
        descriptors,
        ..setup.create_config(database, height)
    }
}

fn run_config(config: ServiceConfig) -> Result<Vec<u64>> {
    let mut indexes = Vec::from_iter(run_with(config, |_| {})?.iter().map(|it| it.amount.0));
    indexes.sort_unstable();
    Ok(indexes)
}

/// Returns the indexes of the new credits.
fn run_wallet(setup: &Setup, database: &TestDatabase, height: u64, lookahead: u32) -> Vec<u64> {
    run_config(create_config(setup, database, height, lookahead)).unwrap()
}

fn edge_of_the_lookahead_is_credited_and_a_larger_one_finds_what_was_beyond(
    database: TestDatabase,
) {
    // Index 30 is the first beyond the lookahead and its reserve.
    let setup = create_deposits(&[&[14, 9, 4, 30], &[19], &[64], &[109]]);
    assert_eq!(run_wallet(&setup, &database, 1, 5), [4, 9, 14]);
    assert_eq!(run_wallet(&setup, &database, 4, 5), [19]);
    let rescan = Some(RescanRequest::Complete);
    assert_eq!(
        run_config(ServiceConfig { rescan, ..create_config(&setup, &database, 4, 5) }).unwrap(),
        [0; 0]
    );
    assert_eq!(run_wallet(&setup, &database, 4, 45), [30, 64, 109]);
    let query = "SELECT descriptor_label, CAST(count(*) AS text) FROM pawl_credits JOIN pawl_addresses USING (recipient)
        WHERE CAST(derivation_index AS text) = CAST(amount AS text) AND address LIKE 'rltc1q%' GROUP BY descriptor_label";
    assert_eq!(database.query_rows(query), [["main", "7"]]);
}

/// Index 20 is beyond the lookahead when its checkpoint is first read, and index 49 also beyond the reserve.
fn payment_beyond_the_lookahead_needs_no_rescan_once_a_later_one_reaches_it(
    database: TestDatabase,
) {
    let setup = create_deposits(&[&[14, 9, 4, 20, 49], &[19], &[27], &[40], &[45]]);
    let expected: [&[u64]; 5] = [&[4, 9, 14, 20], &[19], &[27], &[40], &[45, 49]];
    for (height, expected) in (1..).zip(expected) {
        assert_eq!(run_wallet(&setup, &database, height, 5), expected);
    }
    database.execute_sql("DELETE FROM pawl_credits WHERE derivation_index = 20");
    // The service finds no row missing, so only the rescan can write it.
    edit_state(&database, |state| state["credits"]["row_count"] = 8.into());
    assert_eq!(run_wallet(&setup, &database, 5, 5), [0; 0]);
    let (rescan, config) = (Some(RescanRequest::Complete), create_config(&setup, &database, 5, 5));
    assert_eq!(run_config(ServiceConfig { rescan, ..config }).unwrap(), [20]);
}

fn registered_or_listed_address_counts_as_used(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[4], &[14], &[34]]);
    assert_eq!(run_wallet(&setup, &database, 1, 5), [0; 0]);
    assert_eq!(run_wallet(&setup, &database, 2, 5), [4]);
    let (address, label) = (derive_address(0, 14), "a \\N 'customer' é");
    let register_label = |label: &str| {
        let labels = vec![(address, label.into())];
        open_operator(&database).register_labeled_addresses(
            vec![(address, None)],
            labels,
            Role::Deposit,
            RegistrationStart::Earliest,
        )
    };
    register_label(label).unwrap();
    assert_eq!(read_state(&database)["descriptors"][0]["used_count"], 15);
    assert_error(register_label("another customer"), "already has the label");
    write_addresses(&setup.address_file, [derive_address(0, 29)]);
    let address_file = Some(setup.address_file.path().into());
    assert_eq!(
        run_config(ServiceConfig { address_file, ..create_config(&setup, &database, 4, 5) })
            .unwrap(),
        [14, 34]
    );
    assert_eq!(
        database.query_rows("SELECT label FROM pawl_credits WHERE derivation_index = 14"),
        [[label]]
    );
}

/// Checkpoint 4 is scanned before checkpoint 3 shows that index 8 was within the lookahead.
fn late_payment_of_an_earlier_checkpoint_has_the_later_ones_scanned_again(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[], &[3], &[8], &[]]);
    let run_from = |start_height, height| {
        run_config(ServiceConfig {
            start_height: Some(start_height),
            ..create_config(&setup, &database, height, 5)
        })
        .unwrap()
    };
    assert_eq!([run_from(4, 4), run_from(4, 5), run_from(1, 5)], [vec![], vec![], vec![3, 8]]);
}

fn credit_limit_counts_the_payments_beyond_the_first_lookahead(database: TestDatabase) {
    let setup = create_deposits(&[&[9, 4]]);
    let config = ServiceConfig {
        max_unconfirmed_amount: Some(MaxUnconfirmedAmount::Amount(100)),
        min_confirmation_count: Some(6),
        stock_node: Some(crate::credit_limit::MockStockNode::new(&setup.chain)),
        ..create_config(&setup, &database, 1, 5)
    };
    assert_eq!(run_config(config).unwrap(), [4, 9]);
    assert_eq!(read_state(&database)["credit_limit"]["limited"]["entries"][0]["amount"], 13);
}

fn bulk_registration_resumes_in_other_instances(database: TestDatabase) {
    let setup = create_deposits(&[&[0], &[1, 20_001], &[]]);
    assert_eq!(run_wallet(&setup, &database, 1, 5), [0]);
    let count_registered = || read_state(&database)["descriptors"][0]["registered_count"].clone();
    let end_fault = fail_at_address(&database, derive_address(0, 10_000));
    assert_error(run_config(create_config(&setup, &database, 2, 20_000)), "crash");
    database.execute_sql(end_fault);
    assert_eq!((database.read_credits().len(), count_registered()), (1, 9.into()));
    assert!(read_state(&database)["descriptors"][0]["progress"][1].as_u64() > Some(0));
    // Neither instance has the descriptors in its options.
    let config =
        ServiceConfig { descriptors: Vec::new(), ..create_config(&setup, &database, 3, 1) };
    let instances =
        [config.clone(), config].map(|config| thread::spawn(|| run_config(config).unwrap()));
    assert_eq!(instances.map(|it| it.join().unwrap()).concat(), [1, 20_001]);
    assert_eq!(count_registered(), 60_003);
    assert_eq!(
        database.query_rows("SELECT CAST(count(*) AS text) FROM pawl_address_changes"),
        [["60006"]]
    );
}

fn sweep_within_a_descriptor_is_held_also_during_its_registration(database: TestDatabase) {
    let sweeps = (0..100).map(|index| create_payment(derive_address(0, index), 0, index + 100, 0));
    let deposit = create_payment(CUSTOMER, 0, 7, 0);
    let setup = create_setup([Vec::new(), sweeps.chain([deposit]).collect()]);
    setup.node.set_final_height(1);
    let mut config = create_config(&setup, &database, 1, 5);
    config.descriptors.remove(0);
    assert!(run_config(config).unwrap().is_empty());

    let config = create_config(&setup, &database, 2, 100_000);
    let service = thread::spawn(|| run_config(config).unwrap());
    wait_until(|| {
        let rows = database.query_rows("SELECT CAST(count(*) AS text) FROM pawl_address_changes");
        rows[0][0].parse::<u32>().unwrap() > 10_000
    });
    setup.node.set_final_height(2);
    assert_eq!(service.join().unwrap(), [7]);
    assert_eq!(read_state(&database)["held_count"], 100);
}

/// Checkpoints 1 to 12 use the indexes up to 48. The next one pays a listed address from that index and from a customer.
pub fn create_used_wallet(database: &TestDatabase) -> Setup {
    let history = (1..=12).map(|height| vec![create_payment(CUSTOMER, 0, 4 * height, "")]);
    let create_transfer = |(sender, amount)| Receipt {
        recipient: Address([1; 32]),
        ..create_payment(sender, 0, amount, "listed")
    };
    let transfers = [(derive_address(0, 48), 100), (CUSTOMER, 101)].map(create_transfer);
    let setup = create_setup(history.chain([transfers.into()]));
    setup.run_until(database, 12).unwrap();
    setup
}

fn sweep_from_an_index_that_only_the_backfill_reaches_is_held(database: TestDatabase) {
    let setup = create_used_wallet(&database);
    let expected = Vec::from_iter((4..=48).step_by(4).chain([101]));
    assert_eq!(run_wallet(&setup, &database, 13, 5), expected);
    assert_eq!(read_state(&database)["held_count"], 1);
}

fn pruned_checkpoints_of_a_new_descriptor_delay_no_later_credit(database: TestDatabase) {
    let setup = create_used_wallet(&database);
    setup.node.set_first_retained_height(10);
    assert_error(run_config(create_config(&setup, &database, 13, 50)), "are unscanned");
    let amounts = database.read_credits().into_iter().map(|it| it.amount.0);
    assert_eq!(Vec::from_iter(amounts), [40, 44, 48, 101]);
}

fn only_set_role_changes_the_role_of_a_descriptor(database: TestDatabase) {
    let setup = create_deposits(&[&[4, 9], &[14]]);
    let own_wallet =
        read_descriptors(&format!("wpkh([d34db33f/84h]{}/<0;1>/*)", create_key(1)), Role::Own)
            .unwrap();
    let own_config = |height| ServiceConfig {
        descriptors: own_wallet.clone(),
        ..create_config(&setup, &database, height, 5)
    };
    assert_eq!(run_wallet(&setup, &database, 1, 5), [4, 9]);
    assert_error(run_config(own_config(2)), "has the role deposit, expected own");
    open_operator(&database).set_descriptor_roles(&own_wallet).unwrap();
    assert_eq!(run_config(own_config(2)).unwrap(), [0; 0]);
    assert_eq!(database.read_transfers("pawl_invalid_credits").len(), 2);
    open_operator(&database).set_descriptor_roles(&create_wallet(5)).unwrap();
    assert_eq!(run_wallet(&setup, &database, 2, 5), [0; 0]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), []);
    assert_eq!(database.read_transfers("pawl_held_transfers").len(), 1);
}

/// Index 1 is listed before it is derived, 2 while its descriptor has the role `deposit`, and 3 while that is `own`.
fn listed_own_address_stays_so_when_its_descriptor_changes_its_role(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[0, 1, 2, 3]]);
    let run_with_list = |descriptors: &[WalletDescriptor], last_index, height| {
        write_addresses(&setup.own_address_file, (1..=last_index).map(|it| derive_address(0, it)));
        run_config(ServiceConfig {
            descriptors: descriptors.into(),
            ..setup.create_config(&database, height)
        })
        .unwrap()
    };
    let (wallet, mut own_wallet) = (create_wallet(5), create_wallet(5));
    own_wallet[0].role = Role::Own;
    run_with_list(&[], 1, 1);
    run_with_list(&wallet, 2, 1);
    open_operator(&database).set_descriptor_roles(&own_wallet).unwrap();
    run_with_list(&own_wallet, 3, 1);
    open_operator(&database).set_descriptor_roles(&wallet).unwrap();
    assert_eq!(run_with_list(&wallet, 3, 2), [0]);
}

fn lost_rows_of_derived_addresses_are_registered_again(database: TestDatabase) {
    let setup = create_deposits(&[&[4], &[2]]);
    run_wallet(&setup, &database, 1, 5);
    database.execute_sql("DELETE FROM pawl_address_changes WHERE derivation_index = 2");
    assert_eq!(run_wallet(&setup, &database, 2, 5), [2]);
}

fn unused_descriptor_needs_no_backfill(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[], &[], &[4, 9]]);
    setup.run_until(&database, 3).unwrap();
    setup.node.set_first_retained_height(3);
    let start =
        open_operator(&database).register_descriptors(&create_wallet(5), RegistrationStart::Unused);
    assert_eq!(start.unwrap().height, 4);
    assert_eq!(run_wallet(&setup, &database, 4, 5), [4, 9]);
}

/// The log of index 3 is as release 0.4.0 left it after the same commands.
fn address_keeps_its_label_and_index_through_the_role_foreign(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[3, 4]]);
    run_wallet(&setup, &database, 1, 5);
    let register_label = |index, label: &str| {
        let address = derive_address(0, index);
        let (addresses, labels) = (vec![(address, None)], vec![(address, label.into())]);
        let start = RegistrationStart::Unused;
        open_operator(&database).register_labeled_addresses(addresses, labels, Role::Deposit, start)
    };
    for index in [3, 4] {
        register_label(index, "customer 1").unwrap();
        for role in [Role::Foreign, Role::Deposit] {
            open_operator(&database).set_role((derive_address(0, index), None), role).unwrap();
        }
    }
    database.execute_sql(
        "UPDATE pawl_address_changes SET label = NULL, descriptor_id = NULL, derivation_index = NULL
         WHERE action = 'set-role' AND role = 'deposit' AND derivation_index = 3",
    );
    assert_eq!(run_wallet(&setup, &database, 2, 5), [3, 4]);
    let query = "SELECT coalesce(label, ''), coalesce(descriptor_label, ''), coalesce(CAST(derivation_index AS text), '')
        FROM pawl_credits ORDER BY id";
    assert_eq!(database.query_rows(query), ["3", "4"].map(|it| ["customer 1", "main", it]));
    for index in [3, 4] {
        assert_error(register_label(index, "customer 2"), "already has the label");
    }
}

#[test]
fn limited_lookahead_ends_the_wait_and_a_role_still_reaches_every_entry() {
    let (setup, database) =
        (create_deposits(&[&[0], &[1, 40], &[45]]), TestDatabase::create_sqlite());
    assert_eq!(run_wallet(&setup, &database, 1, 50), [0]);
    let mut operator = open_operator(&database);
    operator.register_descriptors(&create_wallet(1 << 30), RegistrationStart::Earliest).unwrap();
    operator.limit_lookaheads(&create_wallet(1), 3.try_into().unwrap()).unwrap();
    assert_eq!(run_wallet(&setup, &database, 2, 3), [1, 40]);
    let mut descriptors = create_wallet(3);
    descriptors[0].role = Role::Own;
    operator.set_descriptor_roles(&descriptors).unwrap();
    let config = ServiceConfig { descriptors, ..create_config(&setup, &database, 3, 3) };
    assert_eq!(run_config(config).unwrap(), [0; 0]);
    assert_eq!(database.read_transfers("pawl_internal_transfers").len(), 1);
}

#[test]
fn descriptor_of_another_network_or_without_change_is_refused() {
    let setup = create_deposits(&[&[0]]);
    let run_on_new_database = |descriptor_count| {
        let database = TestDatabase::create_sqlite();
        let mut config = create_config(&setup, &database, 1, 5);
        config.descriptors.truncate(descriptor_count);
        run_config(config)
    };
    assert_error(run_on_new_database(1), "--own-descriptor");
    setup.node.set_network("litecoin");
    assert_error(run_on_new_database(2), "litecoin expects an xpub");
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    assert_error(run_config(create_config(&setup, &database, 1, 5)), "the built-in chain");
}

#[test]
fn export_with_a_next_index_covers_the_issued_addresses() {
    let (setup, database) = (create_deposits(&[&[704]]), TestDatabase::create_sqlite());
    assert_eq!(run_wallet(&setup, &database, 1, 5), [0; 0]);
    let mut descriptors = read_export(&setup, "next_index", 700.into());
    descriptors[0].lookahead = 5;
    assert_eq!(
        run_config(ServiceConfig { descriptors, ..create_config(&setup, &database, 1, 5) })
            .unwrap(),
        [704]
    );
}

fn read_export(setup: &Setup, member: &str, value: serde_json::Value) -> Vec<WalletDescriptor> {
    let export = serde_json::json!({"desc": format!("wpkh({}/0/*)", create_key(1)), member: value});
    fs::write(&setup.address_file, export.to_string()).unwrap();
    read_descriptors(setup.address_file.path().to_str().unwrap(), Role::Deposit).unwrap()
}

#[test]
fn export_that_would_stop_crediting_is_refused_and_a_stored_one_is_corrected() {
    for member in ["range", "next_index"] {
        let (setup, database) = (create_deposits(&[&[], &[90]]), TestDatabase::create_sqlite());
        run_wallet(&setup, &database, 1, 5);
        let (mut operator, start) = (open_operator(&database), RegistrationStart::Earliest);
        let read_export = |index: u32| read_export(&setup, member, index.into());
        let result = operator.register_descriptors(&read_export(1_000_000_099), start);
        assert_error(result, "expected at most");
        operator.register_descriptors(&read_export(9_000_000), start).unwrap();
        let lookahead = 5.try_into().unwrap();
        let read_greatest_count = || {
            let record = &read_state(&database)["descriptors"][0];
            record["used_count"].as_u64().max(record["min_count"].as_u64()).unwrap()
        };
        // A descriptor without the member says nothing about it.
        operator.limit_lookaheads(&create_wallet(5), lookahead).unwrap();
        assert!(read_greatest_count() >= 9_000_000);
        operator.limit_lookaheads(&read_export(99), lookahead).unwrap();
        assert!(read_greatest_count() <= 100);
        assert_eq!(run_wallet(&setup, &database, 2, 5), [90]);
    }
}

/// Each of the 24 checkpoints pays a new index, and so extends the lookahead.
#[test]
fn most_deposits_cause_no_backfill_and_none_precedes_an_unused_descriptor() {
    let indexes = Vec::from_iter((0..24).map(|index| [4 * index]));
    let checkpoints = [&[][..]].into_iter().chain(indexes.iter().map(|it| &it[..]));
    let (mut setup, database) =
        (create_deposits(&Vec::from_iter(checkpoints)), TestDatabase::create_sqlite());
    let (sender, first_heights) = std::sync::mpsc::channel();
    setup.node = setup.runtime.block_on(MockNode::start(&setup.chain, move |page| {
        page.checkpoints.first().map(|it| sender.send(it.certificate.checkpoint.height));
    }));
    setup.node.set_network("litecoin-regtest");
    setup.run_until(&database, 1).unwrap();
    let start = RegistrationStart::Unused;
    open_operator(&database).register_descriptors(&create_wallet(5), start).unwrap();
    setup.node.set_first_retained_height(2);
    let has_backfill = |height: &u64| {
        assert_eq!(run_wallet(&setup, &database, *height, 5), [4 * (height - 2)]);
        first_heights.try_iter().filter(|it| *it == 2).count() > 0
    };
    let heights = Vec::from_iter((2..=25).filter(has_backfill));
    assert!((2..=8).contains(&heights.len()), "{heights:?}");
}

#[test]
fn address_types_of_one_key_share_their_used_indexes() {
    let key = derive_key(create_key(1), 0, 41);
    let script = bitcoin::ScriptBuf::new_p2pkh(&key.to_pub().pubkey_hash());
    let legacy = Receipt { recipient: map_script(&script), ..create_payment(CUSTOMER, 0, 41, "") };
    let payments = (1..=10).map(|number| create_payment(CUSTOMER, 0, 4 * number, ""));
    let (setup, database) =
        (create_setup([payments.collect(), vec![legacy]]), TestDatabase::create_sqlite());
    let mut descriptors =
        read_descriptors(&format!("combo({}/0/*)", create_key(1)), Role::Deposit).unwrap();
    descriptors.iter_mut().for_each(|it| it.lookahead = 5);
    let config = ServiceConfig { descriptors, ..setup.create_config(&database, 2) };
    assert_eq!(run_config(config).unwrap().last(), Some(&41));
}

/// Release 0.4.0 has registered index 7 after checkpoint 1, and has not looked for it there.
#[test]
fn upgrade_looks_for_the_registered_addresses_in_every_checkpoint() {
    let (setup, database) = (create_deposits(&[&[7], &[4]]), TestDatabase::create_sqlite());
    run_wallet(&setup, &database, 2, 5);
    database.execute_sql("DELETE FROM pawl_credits WHERE derivation_index = 7");
    edit_state(&database, |state| {
        let id = database.query_rows("SELECT CAST(id AS text) FROM pawl_credits")[0][0].clone();
        state["credits"] =
            serde_json::json!({"row_count": 1, "last_id": id.parse::<i64>().unwrap()});
        for name in ["first_position", "searched_count", "reserve_count"] {
            state["descriptors"][0].as_object_mut().unwrap().remove(name);
        }
    });
    assert_eq!(run_wallet(&setup, &database, 2, 5), [7]);
}

const MODEL_HEIGHT: u64 = 18;
const MAX_LOOKAHEAD: u32 = 5;

/// Customers pay near, at and beyond the edge. The wallet spends each new change output at once, to a deposit address.
fn create_random_checkpoints(random: &mut ChaCha8Rng) -> Vec<Vec<Receipt>> {
    let (mut used_count, mut change_count) = (0, 0);
    let create_receipts = |height| {
        let mut receipts = Vec::new();
        for number in 0..random.random_range(0..5) {
            let (memo, offset) =
                (format!("{height}-{number}"), random.random_range(0..MAX_LOOKAHEAD + 3));
            receipts.push(create_payment(CUSTOMER, 0, used_count + offset, &memo));
            used_count += if offset < MAX_LOOKAHEAD { offset + 1 } else { 0 };
            if random.random_bool(0.5) {
                change_count += random.random_range(1..=3);
                receipts.push(create_payment(CUSTOMER, 1, change_count - 1, &memo));
                receipts.push(create_payment(derive_address(1, change_count - 1), 0, 0, &memo));
            }
        }
        receipts.shuffle(random);
        receipts
    };
    Vec::from_iter((1..=MODEL_HEIGHT).map(create_receipts))
}

/// Returns the customers' deposits, and those of them that are within the lookahead at their checkpoint.
fn list_deposits(checkpoints: &[Vec<Receipt>]) -> [BTreeSet<TransferKey>; 2] {
    let (mut all, mut required, mut used_count) = (BTreeSet::new(), BTreeSet::new(), 0);
    for receipts in checkpoints {
        let is_deposit = |it: &&Receipt| it.recipient == derive_address(0, it.amount.0 as u32);
        let mut receipts = Vec::from_iter(receipts.iter().filter(is_deposit));
        receipts.sort_by_key(|it| it.amount);
        for receipt in receipts {
            let key = Some(get_transfer_key(receipt)).filter(|_| receipt.sender == CUSTOMER);
            all.extend(key);
            if receipt.amount.0 < used_count + u64::from(MAX_LOOKAHEAD) {
                required.extend(key);
                used_count = used_count.max(receipt.amount.0 + 1);
            }
        }
    }
    [all, required]
}

/// Two instances run with random lookaheads, with and without the receiving descriptor, and through restores.
fn run_model(seed: u64, database: TestDatabase) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let checkpoints = create_random_checkpoints(&mut random);
    let (setup, mut height, mut backup_count) = (create_setup(checkpoints.clone()), 0, 0);
    while height < MODEL_HEIGHT {
        height = MODEL_HEIGHT.min(height + random.random_range(1..6));
        let instances = [(); 2].map(|()| {
            let lookahead = if height == MODEL_HEIGHT {
                MAX_LOOKAHEAD
            } else {
                random.random_range(3..=MAX_LOOKAHEAD)
            };
            let mut config = create_config(&setup, &database, height, lookahead);
            config
                .descriptors
                .drain(..usize::from(height < MODEL_HEIGHT && random.random_bool(0.5)));
            thread::spawn(|| run_config(config).unwrap())
        });
        instances.into_iter().for_each(|it| drop(it.join().unwrap()));
        if backup_count > 0 && height < MODEL_HEIGHT && random.random_bool(0.3) {
            restore_backup(&database, random.random_range(0..backup_count));
        }
        create_backup(&database, backup_count);
        backup_count += 1;
    }
    let credited = BTreeSet::from_iter(database.read_credits().iter().map(get_transfer_key));
    let [all, required] = list_deposits(&checkpoints);
    assert!(credited.is_subset(&all), "seed {seed} has credited an own coin");
    assert!(required.is_subset(&credited), "seed {seed} has missed a deposit");
}

#[test]
fn model_on_sqlite() {
    let seed_count = std::env::var("PAWL_SEED_COUNT").map_or(12, |it| it.parse().unwrap());
    (0..seed_count).for_each(|seed| run_model(seed, TestDatabase::create_sqlite()));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn model_on_postgres() {
    (100..104).for_each(|seed| run_model(seed, TestDatabase::create_postgres()));
}
