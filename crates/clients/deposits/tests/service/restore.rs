//! Confirmed commands, and databases that go back in time.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use pawl_deposits::is_temporary_failure;

use crate::{
    descriptors::{CUSTOMER, create_config, create_deposits, create_payment, create_wallet},
    http_api::{Service, create_registration, select_address, send_text},
    pending::wait_until,
    roles::create_transfers,
    *,
};

test_on_each_database!(
    registrations_roles_labels_and_decisions_survive_a_restore,
    running_instance_serves_nothing_from_a_state_that_lacks_a_command,
    later_command_applies_after_the_replay_of_a_lost_one,
    no_report_is_made_from_a_state_that_lacks_a_command,
    commands_for_descriptors_survive_a_restore,
    end_of_all_addresses_survives_a_restore,
    command_on_another_host_is_confirmed_only_by_an_instance,
    rewritten_credit_gets_an_id_above_the_lost_ones_although_the_clock_is_behind,
    api_reader_gets_the_credits_of_an_address_that_regains_its_role,
    conflict_that_another_instance_has_stored_stops_every_delivery,
    new_database_after_a_conflict_gets_the_registry,
    commands_on_a_copy_never_reach_the_original,
    running_instance_of_a_copy_replays_nothing_after_a_restore_of_the_original,
    accepted_journal_reveals_the_later_ones_of_its_database,
    moved_database_replays_no_command_of_a_successor_at_its_former_location,
    new_database_at_the_location_of_a_copy_leaves_the_original_ready,
    restore_at_the_location_of_a_copy_replays_none_of_its_commands,
    backup_from_before_a_move_gets_the_commands_of_each_location,
    backup_from_before_the_upgrade_is_not_ready_at_another_location,
    credit_that_was_resolved_as_internal_stays_invalid_after_a_restore,
    roles_that_were_set_after_a_rollback_survive_the_second_upgrade,
    lost_credit_is_disputed_as_a_surviving_one_if_its_sender_was_registered,
);

fn read_roles(database: &TestDatabase) -> Vec<String> {
    let query =
        "SELECT substr(address, 3, 2) || ' ' || role FROM pawl_address_roles ORDER BY address";
    database.query_rows(query).concat()
}

fn register_label(database: &TestDatabase, byte: u8, label: &str) {
    let address = Address([byte; 32]);
    let (addresses, labels) = (vec![(address, None)], vec![(address, label.into())]);
    open_operator(database)
        .register_labeled_addresses(addresses, labels, Role::Deposit, RegistrationStart::Unused)
        .unwrap();
}

/// Makes the recorded paths of the journals those of another host.
fn hide_journals(database: &TestDatabase) {
    database.execute_sql(
        "UPDATE pawl_cursor SET cursor = replace(cursor, '\"path\":\"/', '\"path\":\"/absent/')",
    );
}

/// Replaces the file by a copy, as a restore does.
fn replace_file(source: impl AsRef<Path>, target: impl AsRef<Path>) {
    let temporary_path = target.as_ref().with_extension("copy");
    fs::copy(source, &temporary_path).unwrap();
    fs::rename(temporary_path, target).unwrap();
}

fn registrations_roles_labels_and_decisions_survive_a_restore(database: TestDatabase) {
    let (setup, [_, deposit, sweep, withdrawal, mistake]) =
        create_transfers([(9, 5), (9, 5), (9, 1), (2, 0), (2, 0)]);
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    register_label(&database, 5, "customer");
    set_role(&database, 1, Role::Own);
    setup.run_until(&database, 5).unwrap();
    for (receipt, should_credit) in [(&withdrawal, true), (&mistake, false)] {
        open_operator(&database)
            .resolve_transfer(get_transfer_key(receipt), should_credit)
            .unwrap();
    }
    let check_rows = || {
        setup.run_until(&database, 5).unwrap();
        assert_eq!(database.read_credits(), [deposit.clone(), withdrawal.clone()]);
        assert_eq!(
            database.read_transfers("pawl_internal_transfers"),
            [sweep.clone(), mistake.clone()]
        );
        assert_eq!(database.read_transfers("pawl_held_transfers"), []);
        assert_eq!(
            database.query_rows("SELECT coalesce(label, '') FROM pawl_credits ORDER BY id"),
            [["customer"], [""]]
        );
    };
    // A dump from before the log leaves that table as it is.
    database.execute_sql("CREATE TABLE newer_commands AS SELECT * FROM pawl_commands");
    restore_backup(&database, 0);
    database.execute_sql("INSERT INTO pawl_commands SELECT * FROM newer_commands");
    check_rows();
    restore_backup(&database, 0);
    check_rows();
    database.execute_sql("DELETE FROM pawl_credits; DELETE FROM pawl_internal_transfers");
    check_rows();
}

fn running_instance_serves_nothing_from_a_state_that_lacks_a_command(database: TestDatabase) {
    let (setup, _) = create_transfers([(9, 0), (9, 0)]);
    setup.node.set_final_height(1);
    let service = Service::start(setup.create_config(&database, 2));
    service.wait_for_credits(1);
    create_backup(&database, 0);
    set_role(&database, 0, Role::Own);
    assert_eq!(service.post_json("/v1/addresses", create_registration(5, "first")).0, 200);
    restore_backup(&database, 0);
    assert_eq!(service.get_json("/v1/credits")["credits"], serde_json::json!([]));
    restore_backup(&database, 0);
    assert_eq!(service.post_json("/v1/addresses", create_registration(5, "second")).0, 409);
    setup.node.set_final_height(2);
    assert_eq!(service.wait_for_exit().unwrap().len(), 1);
}

fn no_report_is_made_from_a_state_that_lacks_a_command(database: TestDatabase) {
    let (setup, _) = create_transfers([(9, 0)]);
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    set_role(&database, 0, Role::Own);
    restore_backup(&database, 0);
    let compare = || open_operator(&database).compare_keys(&[], None);
    let (urls, committee) = ([SecretUrl::new(&setup.node.url)], &setup.chain.committees[0]);
    let export = open_operator(&database).export_bundle(&urls, committee, [None, None], Vec::new());
    for error in [compare().unwrap_err(), export.unwrap_err()] {
        assert!(
            is_temporary_failure(&error) && error.to_string().contains("may lack commands"),
            "{error}"
        );
    }
    setup.run_until(&database, 1).unwrap();
    assert_eq!(compare().unwrap(), []);

    // A journal on another host counts while the database is the one that it was compared with.
    hide_journals(&database);
    assert_eq!(compare().unwrap(), []);
    edit_state(&database, |state| {
        state["command_log"]["journals"][0]["incarnation"] = "other".into()
    });
    assert_error(compare(), "may lack commands");
}

fn later_command_applies_after_the_replay_of_a_lost_one(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(1));
    let run_instance = |name| {
        let journal_directory = Some(database.get_directory().join(name));
        run_with(ServiceConfig { journal_directory, ..setup.create_config(&database, 0) }, |_| {})
            .unwrap()
    };
    run_instance("second");
    create_backup(&database, 0);
    run_instance("first");
    set_role(&database, 0, Role::Foreign);
    set_role(&database, 1, Role::Foreign);
    register_label(&database, 5, "first");
    restore_backup(&database, 0);
    set_role(&database, 0, Role::Own);
    register_label(&database, 5, "second");
    run_instance("first");
    assert_eq!(read_roles(&database)[..2], ["00 own", "01 foreign"]);
    // Two customers have one address, which raises an alert.
    assert_eq!(read_state(&database)["missing_change_count"], 1);
}

fn commands_for_descriptors_survive_a_restore(database: TestDatabase) {
    let setup = create_deposits(&[&[], &[1]]);
    let run_until = |height| {
        let config = ServiceConfig {
            descriptors: Vec::new(),
            ..create_config(&setup, &database, height, 5)
        };
        run_with(
            ServiceConfig {
                own_address_file: Some(setup.own_address_file.path().into()),
                ..config
            },
            |_| {},
        )
        .unwrap();
        let descriptor = read_state(&database)["descriptors"][0].clone();
        (
            serde_json::json!([descriptor["role"], descriptor["lookahead"]]),
            database.read_credits().len(),
        )
    };
    run_until(1);
    create_backup(&database, 0);
    let mut wallet = create_wallet(5);
    open_operator(&database).register_descriptors(&wallet, RegistrationStart::Unused).unwrap();
    for role in [Role::Own, Role::Foreign, Role::Deposit] {
        run_until(1);
        wallet[0].role = role;
        open_operator(&database).set_descriptor_roles(&wallet).unwrap();
    }
    open_operator(&database).limit_lookaheads(&wallet, 4.try_into().unwrap()).unwrap();
    restore_backup(&database, 0);
    assert_eq!(run_until(2), (serde_json::json!(["deposit", 4]), 1));
}

fn end_of_all_addresses_survives_a_restore(database: TestDatabase) {
    let (setup, [first, second, _]) = create_transfers([(9, 5), (9, 5), (9, 5)]);
    let run_wildcard =
        |height| run_with(enable_wildcard(setup.create_config(&database, height)), |_| {}).unwrap();
    run_wildcard(1);
    create_backup(&database, 0);
    run_wildcard(2);
    open_operator(&database).end_wildcard().unwrap();
    restore_backup(&database, 0);
    setup.run_until(&database, 3).unwrap();
    assert_eq!(database.read_credits(), [first, second]);
}

fn command_on_another_host_is_confirmed_only_by_an_instance(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(9, 5)]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    hide_journals(&database);
    let error = register(&database, 6, Role::Deposit, RegistrationStart::Unused).unwrap_err();
    assert!(
        is_temporary_failure(&error) && error.to_string().contains("no instance has copied it"),
        "{error}"
    );
    thread::scope(|scope| {
        let command =
            scope.spawn(|| register(&database, 5, Role::Deposit, RegistrationStart::Unused));
        wait_until(|| read_roles(&database).contains(&"05 deposit".into()));
        setup.run_until(&database, 0).unwrap();
        command.join().unwrap().unwrap();
    });
    restore_backup(&database, 0);
    assert_eq!(setup.run_until(&database, 1).unwrap(), receipts);
}

fn rewritten_credit_gets_an_id_above_the_lost_ones_although_the_clock_is_behind(
    database: TestDatabase,
) {
    const FUTURE_ID: i64 = 1 << 52;
    let (setup, _) = create_transfers([(9, 0), (9, 0)]);
    let read_last_id = || read_state(&database)["credits"]["last_id"].as_i64().unwrap();
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    // The second credit follows this id, as if the clock were ahead.
    let statement = format!(
        "CREATE TABLE moved AS SELECT * FROM pawl_credits; UPDATE moved SET id = {FUTURE_ID}; DELETE FROM pawl_credits;
         INSERT INTO pawl_credits {} SELECT * FROM moved",
        if database.is_postgres() { "OVERRIDING SYSTEM VALUE" } else { "" }
    );
    database.execute_sql(&statement);
    setup.run_until(&database, 2).unwrap();
    let lost_id = read_last_id();
    restore_backup(&database, 0);
    setup.run_until(&database, 2).unwrap();
    assert!(FUTURE_ID < lost_id && lost_id < read_last_id());
}

fn api_reader_gets_the_credits_of_an_address_that_regains_its_role(database: TestDatabase) {
    let (setup, _) = create_transfers([(9, 0), (9, 0), (9, 1), (9, 2), (9, 3), (9, 3)]);
    setup.run_until(&database, 3).unwrap();
    set_role(&database, 0, Role::Own);
    setup.node.set_final_height(3);
    let (service, mut last_id) = (Service::start(setup.create_config(&database, 6)), 0);
    service.wait_for_credits(1);
    let mut read_recipients = || {
        let mut recipients = String::new();
        loop {
            let page = service.get_json(&format!("/v1/credits?limit=1&after_id={last_id}"));
            last_id = page["last_id"].as_i64().unwrap();
            for credit in page["credits"].as_array().unwrap() {
                assert_eq!(credit["id"], last_id);
                recipients += &credit["recipient"].as_str().unwrap()[3..4];
            }
            if page["has_more"] == false {
                return recipients;
            }
        }
    };
    assert_eq!(read_recipients(), "1");
    setup.node.set_final_height(4);
    service.wait_for_credits(2);
    set_role(&database, 0, Role::Deposit);
    setup.node.set_final_height(5);
    service.wait_for_credits(5);
    assert_eq!([read_recipients(), read_recipients()], ["2003", ""]);
    setup.node.set_final_height(6);
    service.wait_for_exit().unwrap();
}

fn conflict_that_another_instance_has_stored_stops_every_delivery(database: TestDatabase) {
    let (setup, receiver) = (create_deposits(&[&[0], &[]]), crate::push::Receiver::start());
    setup.node.set_final_height(1);
    let config = receiver.create_config(&setup, &database, 2, 600);
    // The worker waits here, so that only the webhook can notice the conflict.
    let result = run_with(config, |_| {
        let delivery = receiver.receive_delivery();
        database.execute_sql("INSERT INTO pawl_conflicts VALUES ('test', '', CURRENT_TIMESTAMP)");
        drop(delivery);
        assert!(receiver.deliveries.recv_timeout(Duration::from_secs(3)).is_err());
    });
    assert_error(result, "a conflict has stopped crediting");
    assert_error(
        open_operator(&database).compare_keys(&[], None),
        "a conflict has stopped crediting",
    );
    assert_eq!(open_operator(&database).compare_keys(&[], Some(0)).unwrap(), []);
}

/// No command has registered address 0, or has used the indexes of the descriptor.
fn new_database_after_a_conflict_gets_the_registry(database: TestDatabase) {
    let setup = create_deposits(&[&[4], &[8], &[12], &[]]);
    let address_file = Some(setup.address_file.path().into());
    let config = |height| ServiceConfig {
        address_file: address_file.clone(),
        ..create_config(&setup, &database, height, 5)
    };
    run_with(config(3), |_| {}).unwrap();
    register_label(&database, 5, "customer");
    set_role(&database, 1, Role::Own);
    setup.node.set_conflict(Some(setup.chain.create_conflict(2)));
    assert_error(run_with(config(9), |_| {}), "conflict");

    let pay_address =
        |byte| Receipt { recipient: Address([byte; 32]), ..create_payment(CUSTOMER, 0, 0, byte) };
    let deposits = [create_payment(CUSTOMER, 0, 16, ""), pay_address(0), pay_address(5)];
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    chain.append_checkpoint([&deposits[..], &[pay_address(1)]].concat());
    let next = Setup::new(chain);
    let run_new_database = |network_name| {
        let new_database = TestDatabase::create_sqlite();
        next.node.set_network(network_name);
        let journal_directory = config(0).journal_directory;
        let credits = run_with(
            ServiceConfig {
                journal_directory,
                address_file: None,
                ..next.create_config(&new_database, 1)
            },
            |_| {},
        )
        .unwrap();
        (
            credits,
            new_database
                .query_rows("SELECT label FROM pawl_credits WHERE label IS NOT NULL")
                .concat(),
        )
    };
    let expected = (Vec::from(deposits), vec!["customer".to_owned()]);
    assert_eq!(run_new_database("litecoin"), (vec![], vec![]));
    assert_eq!(run_new_database("litecoin-regtest"), expected);

    // An earlier release has recorded the conflict, so only a refused start can leave the registry.
    fs::remove_dir_all(config(0).journal_directory.unwrap()).unwrap();
    database.execute_sql("DROP TABLE pawl_commands; UPDATE pawl_cursor SET version = 5");
    edit_state(&database, |state| drop(state.as_object_mut().unwrap().remove("command_log")));
    assert_error(run_with(config(9), |_| {}), "conflict");
    assert_eq!(run_new_database("litecoin-regtest"), expected);
}

#[test]
fn new_database_credits_nothing_until_the_journal_of_its_predecessor_is_assigned() {
    let ((setup, receipts), database) = (create_transfers([(9, 5)]), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    register_label(&database, 5, "customer");
    let mut neighbor = setup.create_config(&database, 1);
    neighbor.database.location = SecretUrl::new(&format!("{}.new", database.location));
    assert_eq!(run_with(neighbor, |_| {}).unwrap(), []);
    fs::remove_file(&database.location).unwrap();
    let path = get_unassigned_path(setup.run_until(&database, 1));
    assert_eq!(read_state(&database)["checkpoint_height"], 0);
    open_operator(&database).accept_journal(&path).unwrap();
    assert_eq!(setup.run_until(&database, 1).unwrap(), receipts);

    fs::remove_file(&database.location).unwrap();
    assert_error(setup.run_until(&database, 1), "crediting waits");
    assert_eq!(open_operator(&database).forget_journals().unwrap().len(), 2);
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);

    fs::remove_file(&database.location).unwrap();
    // The other chain may continue the first.
    let other = Setup::new(TestChain::new("other", SKEWED_STAKES, 3));
    assert_error(other.run_until(&database, 0), "crediting waits");
    assert_eq!(read_roles(&database).len(), 4);
    open_operator(&database).accept_journal(&path).unwrap();
    open_operator(&database).forget_journals().unwrap();
    other.run_until(&database, 0).unwrap();
    assert_eq!(read_roles(&database)[4..], ["05 deposit"]);
}

#[test]
fn restore_of_the_journal_too_fails_readiness_until_the_operator_gives_it_up() {
    let ((setup, _), database) =
        (create_transfers([(9, 0), (9, 0)]), TestDatabase::create_sqlite());
    setup.node.set_final_height(1);
    setup.run_until(&database, 0).unwrap();
    let journal_path = fs::read_dir(database.get_directory().join("pawl-journals"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path()
        .with_extension("commands");
    [Path::new(&database.location), &journal_path].into_iter().for_each(|it| replace_file(it, it));
    assert_error(setup.run_until(&database, 0), "may lack commands of the journal");
    assert_error(open_operator(&database).accept_journal(&journal_path), "only its instance");

    let address = select_address();
    let service = Service::start(ServiceConfig {
        metrics_address: Some(address.clone()),
        stall_timeout: Duration::from_secs(600),
        ..setup.create_config(&database, 2)
    });
    service.wait_for_credits(1);
    let get_readiness = || send_text(&address, "GET /ready HTTP/1.0\r\n\r\n");
    assert!(get_readiness().1.contains("forget-journals"));
    assert_eq!(open_operator(&database).forget_journals().unwrap(), [journal_path]);
    wait_until(|| get_readiness().0 == 200);
    setup.node.set_final_height(2);
    service.wait_for_exit().unwrap();
}

/// A file that a command of root created would be read-only for the service.
#[test]
fn command_creates_no_file_in_the_directory_of_the_journals() {
    let ((setup, [held]), database) = (create_transfers([(1, 0)]), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let list_files = || {
        let entries = fs::read_dir(database.get_directory().join("pawl-journals")).unwrap();
        let names = entries.map(|it| it.unwrap().file_name().into_string().unwrap());
        // SQLite gives these the owner of their database.
        BTreeSet::from_iter(names.filter(|it| !it.ends_with("-wal") && !it.ends_with("-shm")))
    };
    let expected = list_files();
    open_operator(&database).resolve_transfer(get_transfer_key(&held), true).unwrap();
    assert_eq!(list_files(), expected);
}

#[test]
#[ignore = "nothing records which rows an abandoned history lacked"]
#[should_panic(expected = "the reader has missed a credit")]
fn open_defect_reader_of_ids_gets_a_row_that_a_backup_brings_back() {
    let ((setup, _), database) =
        (create_transfers([(9, 0), (9, 0)]), TestDatabase::create_sqlite());
    let read_ids = |last_id: &str| {
        database
            .query_rows(&format!("SELECT CAST(id AS text) FROM pawl_credits WHERE id > {last_id}"))
            .concat()
    };
    setup.run_until(&database, 2).unwrap();
    create_backup(&database, 0);
    delete_credit(&database, 0);
    let first_ids = read_ids("0");
    restore_backup(&database, 0);
    setup.run_until(&database, 2).unwrap();
    assert_eq!(
        first_ids.len() + read_ids(&first_ids[0]).len(),
        2,
        "the reader has missed a credit"
    );
}

/// A file that cannot be opened stands for a process without free descriptors.
#[test]
fn running_instance_does_not_open_the_file_of_its_greatest_id_again() {
    let ((setup, receipts), database) =
        (create_transfers([(9, 0); 7]), TestDatabase::create_sqlite());
    setup.node.set_final_height(1);
    let credits = run_with(setup.create_config(&database, 7), |_| {
        let entries = fs::read_dir(database.get_directory().join("pawl-journals")).unwrap();
        let paths = entries.map(|it| it.unwrap().path());
        paths
            .filter(|it| it.extension().unwrap() == "last-id")
            .for_each(|it| fs::remove_file(it).unwrap());
        setup.node.set_final_height(7);
    });
    assert_eq!(credits.unwrap(), receipts);
}

/// Returns a database at another location with the tables of `database`.
pub(crate) fn copy_database(database: &TestDatabase) -> TestDatabase {
    if !database.is_postgres() {
        let copy = TestDatabase::create_sqlite();
        database.execute_sql(&format!("VACUUM INTO '{}'", copy.location));
        return copy;
    }
    let copy = TestDatabase::create_postgres();
    replace_database(&copy, Some(database));
    copy
}

/// Runs the service on `copy` with the journal directory of `database`.
fn run_copy(setup: &Setup, database: &TestDatabase, copy: &TestDatabase) -> Result<()> {
    let config = setup.create_config(database, 1);
    run_with(ServiceConfig { database: create_database_config(copy), ..config }, |_| {}).map(drop)
}

/// Returns the path of the journal for which the failed run with `result` requests a decision.
pub(crate) fn get_unassigned_path<T: Debug>(result: Result<T>) -> PathBuf {
    let message = format!("{:#}", result.unwrap_err());
    let (_, suffix) = message.split_once("accept-journal ").expect(&message);
    suffix.split('`').next().unwrap().into()
}

/// Converts `database` to the schema of release 0.4.0.
fn remove_log(database: &TestDatabase) {
    database.execute_sql("DROP TABLE pawl_commands; UPDATE pawl_cursor SET version = 5");
    edit_state(database, |state| drop(state.as_object_mut().unwrap().remove("command_log")));
}

fn commands_on_a_copy_never_reach_the_original(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(9, 0), (9, 1)]);
    setup.run_until(&database, 0).unwrap();
    let (copy, backup) = (copy_database(&database), copy_database(&database));
    if !database.is_postgres() {
        let [source, target] =
            [&database, &copy].map(|it| it.get_directory().join("pawl-journals"));
        std::os::unix::fs::symlink(source, target).unwrap();
    }
    thread::scope(|scope| {
        let command = scope.spawn(|| set_role(&copy, 0, Role::Foreign));
        wait_until(|| read_roles(&copy)[0] == "00 foreign");
        run_copy(&setup, &database, &copy).unwrap();
        command.join().unwrap();
    });
    set_role(&copy, 1, Role::Foreign);
    let path = get_unassigned_path(setup.run_until(&database, 2));
    assert_eq!(database.read_credits(), receipts);
    assert_eq!(open_operator(&database).forget_journals().unwrap(), [path.as_path()]);
    setup.run_until(&database, 2).unwrap();
    assert_error(open_operator(&database).accept_journal(&path), "awaits no decision");

    // A backup at a third location lists only the journal of the original.
    set_role(&database, 2, Role::Own);
    assert_eq!(get_unassigned_path(run_copy(&setup, &database, &backup)), path);
    assert_eq!(read_roles(&backup)[..3], ["00 deposit", "01 deposit", "02 own"]);
}

fn backup_from_before_a_move_gets_the_commands_of_each_location(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(1));
    setup.run_until(&database, 0).unwrap();
    let [first, second] = [(); 2].map(|()| copy_database(&database));
    run_copy(&setup, &database, &first).unwrap();
    // The first location is still in use, as during a rolling change of the URL.
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 0, Role::Own);
    set_role(&first, 1, Role::Own);
    let path = get_unassigned_path(run_copy(&setup, &database, &second));
    assert_eq!(get_unassigned_path(run_copy(&setup, &database, &second)), path);
    assert_eq!(read_roles(&second)[..2], ["00 own", "01 deposit"]);
    for _ in 0..2 {
        open_operator(&second).accept_journal(&path).unwrap();
        run_copy(&setup, &database, &second).unwrap();
        assert_eq!(read_roles(&second)[..2], ["00 own", "01 own"]);
    }
}

fn backup_from_before_the_upgrade_is_not_ready_at_another_location(database: TestDatabase) {
    let (setup, [first, _]) = create_transfers([(9, 0), (9, 0)]);
    setup.run_until(&database, 1).unwrap();
    let backup = copy_database(&database);
    remove_log(&backup);
    set_role(&database, 0, Role::Own);
    let config = ServiceConfig {
        database: create_database_config(&backup),
        ..setup.create_config(&database, 2)
    };
    let path = get_unassigned_path(run_with(config.clone(), |_| {}));
    assert_eq!(backup.read_credits(), [first]);
    assert_error(open_operator(&backup).compare_keys(&[], None), "accept-journal");
    let service = Service::start(ServiceConfig { until_height: None, ..config.clone() });
    wait_until(|| {
        let (status, page) = service.send_request("GET", "/v1/credits", "");
        assert_eq!(status, 503, "{page}");
        page.to_string().contains("accept-journal")
    });
    open_operator(&backup).accept_journal(&path).unwrap();
    service.wait_for_credits(0);
    // Nothing else ends a service without a last height.
    backup.execute_sql("INSERT INTO pawl_conflicts VALUES ('test', '', CURRENT_TIMESTAMP)");
    assert_error(service.wait_for_exit(), "conflict");
    backup.execute_sql("DELETE FROM pawl_conflicts");
    run_with(config, |_| {}).unwrap();
    assert_eq!(read_roles(&backup)[0], "00 own");
}

#[test]
fn every_unassigned_journal_is_reported_before_any_is_given_up() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let [first, second, backup] = [(); 3].map(|()| copy_database(&database));
    for (byte, copy) in [(0, &first), (1, &second)] {
        _ = run_copy(&setup, &database, copy);
        set_role(copy, byte, Role::Own);
    }
    let message = format!("{:#}", run_copy(&setup, &database, &backup).unwrap_err());
    assert_eq!(message.matches("accept-journal").count(), 2, "{message}");
}

#[test]
fn start_on_an_empty_database_hides_no_journal_from_a_restore() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let [moved, backup] = [(); 2].map(|()| copy_database(&database));
    run_copy(&setup, &database, &moved).unwrap();
    set_role(&moved, 0, Role::Own);
    fs::remove_file(&moved.location).unwrap();
    let path = get_unassigned_path(run_copy(&setup, &database, &moved));
    assert_eq!(get_unassigned_path(run_copy(&setup, &database, &backup)), path);
    open_operator(&backup).accept_journal(&path).unwrap();
    run_copy(&setup, &database, &backup).unwrap();
    assert_eq!(read_roles(&backup)[0], "00 own");
}

/// Replaces `target` by a copy of `source` or, without one, by an empty database.
pub(crate) fn replace_database(target: &TestDatabase, source: Option<&TestDatabase>) {
    if !target.is_postgres() {
        _ = fs::remove_file(&target.location);
        source.inspect(|it| it.execute_sql(&format!("VACUUM INTO '{}'", target.location)));
        return;
    }
    let get_name = |it: &TestDatabase| it.location.rsplit_once("dbname=").unwrap().1.to_owned();
    let (name, template) = (get_name(target), source.map_or("template1".into(), get_name));
    let server = TestDatabase::open_postgres(std::env::var("PAWL_TEST_POSTGRES_URL").unwrap());
    server.execute_sql(&format!("DROP DATABASE \"{name}\" WITH (FORCE)"));
    server.execute_sql(&format!("CREATE DATABASE \"{name}\" TEMPLATE \"{template}\""));
}

/// The successor is a new database, and then a backup from before the move.
fn moved_database_replays_no_command_of_a_successor_at_its_former_location(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(9, 0); 4]);
    setup.run_until(&database, 0).unwrap();
    let [moved, backup] = [(); 2].map(|()| copy_database(&database));
    run_copy(&setup, &database, &moved).unwrap();
    for (height, source) in [(2, None), (3, Some(&backup))] {
        replace_database(&database, source);
        _ = setup.run_until(&database, 0);
        set_role(&database, 0, Role::Own);
        // Only a backup may be an earlier state of the moved database.
        let config = ServiceConfig {
            database: create_database_config(&moved),
            ..setup.create_config(&database, height)
        };
        assert_eq!(run_with(config, |_| {}).is_ok(), source.is_none());
        assert_eq!(moved.read_credits(), receipts[..height as usize]);
        assert_eq!(read_roles(&moved)[0], "00 deposit");
    }
    replace_database(&database, Some(&moved));
    assert_error(setup.run_until(&database, 4), "crediting waits");
    open_operator(&database).forget_journals().unwrap();
    setup.run_until(&database, 4).unwrap();
    assert_eq!(
        (&read_roles(&database)[0][..], database.read_credits()),
        ("00 deposit", receipts.into())
    );
}

fn new_database_at_the_location_of_a_copy_leaves_the_original_ready(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(1));
    setup.run_until(&database, 0).unwrap();
    register_label(&database, 5, "original");
    let copy = copy_database(&database);
    run_copy(&setup, &database, &copy).unwrap();
    replace_database(&copy, None);
    _ = run_copy(&setup, &database, &copy);
    register_label(&copy, 6, "new");
    setup.run_until(&database, 1).unwrap();
    assert_eq!(read_roles(&database)[4..], ["05 deposit"]);
}

fn restore_at_the_location_of_a_copy_replays_none_of_its_commands(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(9, 0)]);
    setup.run_until(&database, 0).unwrap();
    let copy = copy_database(&database);
    run_copy(&setup, &database, &copy).unwrap();
    set_role(&copy, 0, Role::Foreign);
    replace_database(&copy, Some(&database));
    let path = get_unassigned_path(run_copy(&setup, &database, &copy));
    assert_eq!(read_roles(&copy)[0], "00 deposit", "a command of the copy was replayed");
    assert_eq!(open_operator(&copy).forget_journals().unwrap(), [path]);
    run_copy(&setup, &database, &copy).unwrap();
    assert_eq!(copy.read_credits(), receipts);
}

fn running_instance_of_a_copy_replays_nothing_after_a_restore_of_the_original(
    database: TestDatabase,
) {
    let (setup, _) = create_transfers([(9, 1), (9, 0)]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    let copy = copy_database(&database);
    setup.node.set_final_height(1);
    let result = run_with(setup.create_config(&copy, 2), |commit_count| {
        if commit_count == 1 {
            set_role(&copy, 0, Role::Foreign);
            restore_backup(&copy, 0);
            setup.node.set_final_height(2);
        }
    });
    assert_eq!(read_roles(&copy)[0], "00 deposit");
    assert!(is_temporary_failure(&result.unwrap_err()));
    get_unassigned_path(setup.run_until(&copy, 2));
}

fn accepted_journal_reveals_the_later_ones_of_its_database(database: TestDatabase) {
    let (setup, _) = create_transfers([(9, 1)]);
    setup.run_until(&database, 0).unwrap();
    set_role(&database, 0, Role::Own);
    let first_path = read_state(&database)["command_log"]["journals"][0]["path"].take();
    let moved = copy_database(&database);
    run_copy(&setup, &database, &moved).unwrap();
    set_role(&moved, 1, Role::Own);
    replace_database(&database, None);
    assert_error(setup.run_until(&database, 1), "crediting waits");
    open_operator(&database).accept_journal(Path::new(first_path.as_str().unwrap())).unwrap();
    let path = get_unassigned_path(setup.run_until(&database, 1));
    open_operator(&database).accept_journal(&path).unwrap();
    // No instance has run since the acceptance.
    assert_eq!(open_operator(&database).forget_journals().unwrap(), [""; 0].map(PathBuf::from));
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);
    assert_eq!(read_roles(&database)[..2], ["00 own", "01 own"]);
}

#[test]
fn forgotten_journal_stays_so_after_a_move_of_the_directory() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    let copy = copy_database(&database);
    run_copy(&setup, &database, &copy).unwrap();
    set_role(&copy, 0, Role::Own);
    let path = get_unassigned_path(setup.run_until(&database, 0));
    let moved = move_with_journals(database);
    assert_eq!(get_unassigned_path(setup.run_until(&moved, 0)).file_name(), path.file_name());
    assert_eq!(open_operator(&moved).forget_journals().unwrap().len(), 1);
    setup.run_until(&move_with_journals(moved), 1).unwrap();
}

#[test]
fn one_start_at_another_location_makes_no_later_restore_wait() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    let (backup, moved) = (copy_database(&database), TestDatabase::create_sqlite());
    // As with another URL, the database stays the same.
    fs::rename(&database.location, &moved.location).unwrap();
    run_copy(&setup, &database, &moved).unwrap();
    set_role(&moved, 0, Role::Own);
    fs::rename(&moved.location, &database.location).unwrap();
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 1, Role::Own);
    replace_database(&database, Some(&backup));
    setup.run_until(&database, 1).unwrap();
    assert_eq!(read_roles(&database)[..2], ["00 own", "01 own"]);
}

#[test]
fn copy_at_the_former_location_changes_no_backup_from_that_time() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    let [backup, moved] = [(); 2].map(|()| copy_database(&database));
    run_copy(&setup, &database, &moved).unwrap();
    replace_database(&database, Some(&moved));
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 0, Role::Foreign);
    let result = run_copy(&setup, &database, &backup);
    assert_eq!(read_roles(&backup)[0], "00 deposit");
    get_unassigned_path(result);
}

#[test]
fn new_database_asks_about_the_later_journal_of_a_predecessor_and_then_waits_for_no_copy() {
    let ((setup, receipts), database) =
        (create_transfers([(9, 1), (9, 0)]), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    let moved = copy_database(&database);
    run_copy(&setup, &database, &moved).unwrap();
    set_role(&moved, 1, Role::Own);
    replace_database(&database, None);
    let path = get_unassigned_path(setup.run_until(&database, 1));
    open_operator(&database).accept_journal(&path).unwrap();
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);

    let copy = copy_database(&database);
    run_copy(&setup, &database, &copy).unwrap();
    set_role(&copy, 0, Role::Foreign);
    get_unassigned_path(setup.run_until(&database, 2));
    assert_eq!(database.read_credits(), receipts[1..]);
}

#[test]
fn refused_first_start_leaves_no_journal() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    let name = CheckpointName { chain_id: Some(pawl_certificate::Hash([1; 32])), height: 1 };
    let config = ServiceConfig {
        rescan: Some(RescanRequest::From(name)),
        ..setup.create_config(&database, 1)
    };
    run_with(config, |_| {}).unwrap_err();
    assert_eq!(fs::read_dir(database.get_directory().join("pawl-journals")).unwrap().count(), 0);
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a confirmed command is lost silently")]
fn open_defect_restore_reports_the_journal_of_a_later_instance() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    let journal_directory = Some(database.get_directory().join("other-host"));
    run_with(ServiceConfig { journal_directory, ..setup.create_config(&database, 0) }, |_| {})
        .unwrap();
    set_role(&database, 0, Role::Own);
    restore_backup(&database, 0);
    let is_reported = setup.run_until(&database, 0).is_err();
    assert!(
        is_reported || read_roles(&database)[0] == "00 own",
        "a confirmed command is lost silently"
    );
}

/// The identifier that the state records stands for another server behind the same URL.
#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn command_on_another_server_at_the_same_location_writes_no_journal() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_postgres());
    setup.run_until(&database, 0).unwrap();
    edit_state(&database, |state| {
        state["command_log"]["journals"][0]["incarnation"] = "1/1/1".into()
    });
    let result = open_operator(&database).set_role((Address([0; 32]), None), Role::Own);
    assert_error(result, "no instance has copied it");
}

fn credit_that_was_resolved_as_internal_stays_invalid_after_a_restore(database: TestDatabase) {
    let (setup, [sweep]) = create_transfers([(5, 1)]);
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    setup.list_own_addresses(&[5]);
    setup.run_until(&database, 1).unwrap();
    open_operator(&database).resolve_transfer(get_transfer_key(&sweep), false).unwrap();
    restore_backup(&database, 0);
    setup.list_own_addresses(&[]);
    setup.run_until(&database, 1).unwrap();
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [sweep]);
    assert_eq!(read_state(&database)["credit_reviews"]["pending_count"], 0);
}

fn roles_that_were_set_after_a_rollback_survive_the_second_upgrade(database: TestDatabase) {
    let (setup, mut wallet) = (create_deposits(&[&[]]), create_wallet(5));
    let run_service = || {
        let address_file = Some(setup.address_file.path().into());
        let config = create_config(&setup, &database, 1, 5);
        run_with(ServiceConfig { address_file, descriptors: Vec::new(), ..config }, |_| {})
            .unwrap();
    };
    run_with(create_config(&setup, &database, 1, 5), |_| {}).unwrap();
    let mut set_roles = |role| {
        run_service();
        set_role(&database, 0, role);
        wallet[0].role = role;
        open_operator(&database).set_descriptor_roles(&wallet).unwrap();
        run_service();
    };
    set_roles(Role::Own);
    create_backup(&database, 0);
    set_role(&database, 1, Role::Own);

    // The journal gets none of the commands of the earlier release.
    let directory = database.get_directory().join("pawl-journals");
    let saved_directory = directory.with_extension("saved");
    fs::rename(&directory, &saved_directory).unwrap();
    restore_backup(&database, 0);
    remove_log(&database);
    set_roles(Role::Deposit);
    // The cursor advances.
    let later_time =
        pawl_audit::format_time(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    database.execute_sql(&format!("UPDATE pawl_cursor SET updated_at = '{later_time}'"));
    remove_log(&database);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(saved_directory, directory).unwrap();

    let config =
        ServiceConfig { descriptors: Vec::new(), ..create_config(&setup, &database, 1, 5) };
    let path = get_unassigned_path(run_with(config, |_| {}));
    open_operator(&database).accept_journal(&path).unwrap();
    run_service();
    let roles = read_roles(&database);
    assert!(["00 deposit", "01 own"].iter().all(|it| roles.contains(&it.to_string())), "{roles:?}");
    assert_eq!(read_state(&database)["descriptors"][0]["role"], "deposit");
}

#[test]
fn database_that_is_moved_with_its_journal_awaits_no_other() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    set_role(&database, 0, Role::Own);
    let moved = move_with_journals(database);
    setup.run_until(&moved, 1).unwrap();
    assert_eq!(read_roles(&moved)[0], "00 own");
}

/// Copies and deletes the files, as a move to another file system does.
fn move_with_journals(database: TestDatabase) -> TestDatabase {
    let moved = copy_database(&database);
    let [source, target] = [&database, &moved].map(|it| it.get_directory().join("pawl-journals"));
    fs::create_dir(&target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
    moved
}

/// Only the first transfer from address 5 has had a credit.
fn lost_credit_is_disputed_as_a_surviving_one_if_its_sender_was_registered(database: TestDatabase) {
    let (setup, [credited, held]) = create_transfers([(5, 1), (5, 1)]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    let moved = copy_database(&database);
    assert_eq!(setup.run_until(&database, 1).unwrap(), std::slice::from_ref(&credited));
    setup.watch_recipients(&[5]);
    let check_rows = |target: &TestDatabase| {
        let config = ServiceConfig {
            database: create_database_config(target),
            ..setup.create_config(&database, 2)
        };
        assert_eq!(run_with(config, |_| {}).unwrap(), []);
        assert_eq!(target.read_transfers("pawl_invalid_credits"), std::slice::from_ref(&credited));
        assert_eq!(target.read_transfers("pawl_held_transfers"), std::slice::from_ref(&held));
        assert_eq!(read_state(target)["credit_reviews"]["pending_count"], 1);
    };
    check_rows(&database);
    delete_credit(&database, 0);
    check_rows(&database);
    restore_backup(&database, 0);
    check_rows(&database);
    check_rows(&moved);
}

#[test]
fn role_from_before_the_first_upgrade_replaces_no_later_one() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 0, Role::Deposit);
    remove_log(&database);
    fs::remove_dir_all(database.get_directory().join("pawl-journals")).unwrap();
    let backup = copy_database(&database);
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 0, Role::Own);
    replace_database(&database, Some(&backup));
    // The cursor advances under the earlier release.
    let later_time =
        pawl_audit::format_time(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1000);
    database.execute_sql(&format!("UPDATE pawl_cursor SET updated_at = '{later_time}'"));
    let path = get_unassigned_path(setup.run_until(&database, 1));
    open_operator(&database).accept_journal(&path).unwrap();
    setup.run_until(&database, 1).unwrap();
    assert_eq!(read_roles(&database)[0], "00 own");
}

/// The revision of a journal counts its synced writes.
#[test]
fn import_of_a_journal_takes_no_more_writes_for_many_small_commands() {
    let [few, many] = [1, 70].map(|command_count| {
        let (setup, database) =
            (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
        setup.run_until(&database, 0).unwrap();
        (0..command_count).for_each(|index| register_label(&database, 10 + index, "customer"));
        let moved = copy_database(&database);
        setup.run_until(&moved, 0).unwrap();
        let records = read_state(&moved)["command_log"]["journals"].take();
        let path = records.as_array().unwrap().last().unwrap()["path"].as_str().unwrap();
        let query = "SELECT json_extract(value, '$.revision') FROM header";
        rusqlite::Connection::open(path)
            .unwrap()
            .query_row(query, [], |row| row.get::<_, i64>(0))
            .unwrap()
    });
    assert_eq!(few, many);
}

/// Both have credited the same deposit, but only the backup has the row of the upgraded database.
#[test]
fn addresses_of_a_file_stop_the_upgrade_of_a_backup_and_not_of_a_neighbor() {
    let (setup, _) = create_transfers([(9, 0)]);
    let [database, neighbor] = [(); 2].map(|()| TestDatabase::create_sqlite());
    [&database, &neighbor].into_iter().for_each(|it| drop(setup.run_until(it, 1).unwrap()));
    let backup = copy_database(&database);
    [&backup, &neighbor].into_iter().for_each(remove_log);
    setup.watch_recipients(&[5]);
    setup.run_until(&database, 1).unwrap();
    run_copy(&setup, &database, &neighbor).unwrap();
    assert_error(run_copy(&setup, &database, &backup), "crediting waits");
}

#[test]
fn changed_options_of_a_neighbor_do_not_stop_an_upgrade() {
    let setup = create_deposits(&[&[], &[1]]);
    let [database, first, second] = [(); 3].map(|()| TestDatabase::create_sqlite());
    let node = credit_limit::MockStockNode::new(&setup.chain);
    for neighbor in [&first, &second] {
        setup.run_until(neighbor, 1).unwrap();
        remove_log(neighbor);
    }
    setup.run_until(&database, 1).unwrap();
    for amount in [1500, 0] {
        let config = credit_limit::add_limit(create_config(&setup, &database, 1, 5), &node, amount);
        run_with(ServiceConfig { has_wildcard: amount == 0, ..config }, |_| {}).unwrap();
    }
    let commands = database.query_rows("SELECT command FROM pawl_commands").concat().concat();
    for name in ["register_descriptor", "set_credit_limit", "start_wildcard"] {
        assert!(commands.contains(name), "{commands} lacks {name}");
    }
    run_copy(&setup, &database, &first).unwrap();

    // The same descriptor counts if the operator has registered it.
    open_operator(&database)
        .register_descriptors(&create_wallet(5), RegistrationStart::Earliest)
        .unwrap();
    assert_error(run_copy(&setup, &database, &second), "crediting waits");
}
