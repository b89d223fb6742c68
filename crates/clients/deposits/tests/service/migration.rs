//! Databases that earlier releases wrote, from the first 5 checkpoints of the sample chain: version 1
//! by release 0.1.0, version 2 by release 0.2.0, version 3, without recipient 2, by release 0.3.0, and
//! version 4 by commit b94fd333, and version 5 by release 0.4.0.

use std::fs;

use pawl_certificate::Receipt;
use pawl_fixtures::*;

use crate::{
    recovery::{RecoverySetup, recover_chain},
    *,
};

test_on_each_database!(
    a_database_of_version_1_migrates,
    a_database_of_version_2_migrates_with_the_objects_of_its_operator,
    foreign_keys_survive_the_migration,
    a_database_of_version_3_gets_the_deposits_of_a_skipped_address,
    a_database_of_version_4_keeps_its_rows_and_its_pending_rescan,
    a_backup_of_version_5_migrates_and_gets_the_commands_since_the_upgrade,
    rows_that_were_lost_before_the_migration_are_written_again,
);

pub fn restore_fixture(database: &TestDatabase, version: &str) {
    let path = format!("{}/tests/service/fixtures/version-{version}", env!("CARGO_MANIFEST_DIR"));
    if database.is_postgres() {
        database.execute_sql(&fs::read_to_string(format!("{path}.sql")).unwrap());
    } else {
        fs::copy(format!("{path}.sqlite"), &database.location).unwrap();
    }
}

/// Returns the sample chain with an eighth checkpoint, whose one transaction has two outputs.
fn create_setup() -> Setup {
    let mut chain = TestChain::create_sample(7);
    let create_output = |index| Receipt { output_index: Some(index), ..create_receipt(80) };
    chain.append_checkpoint(vec![create_output(0), create_output(1)]);
    Setup::new(chain)
}

#[track_caller]
fn assert_migration(setup: &Setup, database: &TestDatabase) {
    let query = "SELECT CAST(id AS text), transaction_hash FROM pawl_credits WHERE checkpoint_height <= 5 ORDER BY 1";
    let expected_ids = database.query_rows(query);
    let credits = setup.run_until(database, 7).unwrap();
    assert_eq!([setup.list_receipts(5), credits].concat(), setup.list_receipts(7));
    assert_eq!(database.read_credits(), setup.list_receipts(7));
    assert_eq!(database.query_rows(query), expected_ids);
    assert_eq!(setup.run_rescan(database, 7).unwrap(), []);
}

fn a_database_of_version_1_migrates(database: TestDatabase) {
    restore_fixture(&database, "1");
    let setup = create_setup();
    assert_migration(&setup, &database);
    assert_eq!(setup.run_until(&database, 8).unwrap().len(), 2);
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 1");
    assert_eq!(setup.run_until(&database, 8).unwrap(), [create_receipt(10)]);
}

fn a_database_of_version_2_migrates_with_the_objects_of_its_operator(database: TestDatabase) {
    restore_fixture(&database, "2");
    database.execute_sql(
        "ALTER TABLE pawl_credits ADD COLUMN note text; UPDATE pawl_credits SET note = 'booked';
         CREATE INDEX by_sender ON pawl_credits (sender);
         CREATE VIEW booked AS SELECT note FROM pawl_credits WHERE note IS NOT NULL;
         CREATE TABLE bookings (credit_id bigint)",
    );
    database.execute_sql(if database.is_postgres() {
        "CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO bookings VALUES (NEW.id); RETURN NULL; END $$;
         CREATE TRIGGER book AFTER INSERT ON pawl_credits FOR EACH ROW EXECUTE FUNCTION book()"
    } else {
        "CREATE TRIGGER book AFTER INSERT ON pawl_credits BEGIN INSERT INTO bookings VALUES (NEW.id); END"
    });
    let setup = create_setup();
    assert_migration(&setup, &database);
    assert_eq!(setup.run_until(&database, 8).unwrap().len(), 2);
    assert_eq!(database.query_rows("SELECT note FROM booked"), [["booked"]; 7]);
    assert_eq!(database.query_rows("SELECT CAST(count(*) AS text) FROM bookings"), [["7"]]);
    database.execute_sql("DROP INDEX by_sender; DROP INDEX pawl_credits_recipient");
}

fn foreign_keys_survive_the_migration(database: TestDatabase) {
    restore_fixture(&database, "2");
    let insert_bookings = "INSERT INTO bookings SELECT transaction_hash FROM pawl_credits";
    database.execute_sql(&format!(
        "CREATE TABLE bookings (hash text REFERENCES pawl_credits (transaction_hash) ON DELETE CASCADE); {insert_bookings}"
    ));
    assert_migration(&create_setup(), &database);
    database.execute_sql(insert_bookings);
    assert_eq!(database.query_rows("SELECT CAST(count(*) AS text) FROM bookings"), [["19"]]);
}

fn a_database_of_version_3_gets_the_deposits_of_a_skipped_address(database: TestDatabase) {
    restore_fixture(&database, "3");
    let (setup, original) = (create_setup(), database.read_credits());
    let skipped = [10, 30, 50].map(create_receipt);
    assert_eq!(setup.run_until(&database, 5).unwrap(), skipped);
    let later = setup.run_until(&database, 7).unwrap();
    assert_eq!(database.read_credits(), [original, skipped.into(), later].concat());
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(7)));
}

#[test]
fn added_address_gets_no_deposit_from_before_the_unknown_start_of_version_1() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    restore_fixture(&database, "1");
    let recipient = pawl_certificate::Address([2; 32]);
    database.execute_sql(&format!("DELETE FROM pawl_credits WHERE recipient = '{recipient}'"));
    // Its first credit is then in checkpoint 2.
    for (recipients, ids) in [(&[0, 1, 3][..], &[][..]), (&[0, 1, 2, 3], &[30, 50])] {
        setup.watch_recipients(recipients);
        assert_eq!(
            setup.run_until(&database, 5).unwrap(),
            Vec::from_iter(ids.iter().map(|id| create_receipt(*id)))
        );
    }
    assert_eq!(setup.run_rescan(&database, 5).unwrap(), [create_receipt(10)]);
}

/// The release listed recipients 0, 1 and 3 and a hot wallet, which paid receipt 20. It pruned recipient 3
/// after checkpoint 3, and stopped with the automatic rescan for recipient 2 pending.
fn a_database_of_version_4_keeps_its_rows_and_its_pending_rescan(database: TestDatabase) {
    restore_fixture(&database, "4");
    let (setup, hot_address) = (create_setup(), create_receipt(20).sender);
    let read_ids = || {
        ["pawl_credits", "pawl_internal_transfers"].map(|table| {
            database.query_rows(&format!(
                "SELECT CAST(id AS text), transaction_hash FROM {table} WHERE id < 99 ORDER BY 1"
            ))
        })
    };
    let (expected_ids, original) = (read_ids(), database.read_credits());
    write_addresses(&setup.address_file, [hot_address]);
    let config = ServiceConfig { own_address_file: None, ..setup.create_config(&database, 7) };
    assert_error(run_with(config.clone(), |_| {}), "add --own-addresses");
    // The earlier release can still open it.
    assert_eq!(database.query_rows("SELECT CAST(version AS text) FROM pawl_cursor"), [["4"]]);
    write_addresses(&setup.own_address_file, [hot_address]);
    assert_eq!(setup.run_until(&database, 5).unwrap(), [10, 30, 50].map(create_receipt));
    assert_eq!(run_with(config, |_| {}).unwrap(), [60, 61, 70, 72].map(create_receipt));
    assert_eq!(setup.run_rescan(&database, 7).unwrap(), []);
    assert_eq!((read_ids(), &database.read_credits()[..3]), (expected_ids, &original[..]));
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [create_receipt(20)]);
    for view in ["pawl_held_transfers", "pawl_invalid_credits"] {
        assert_eq!(database.read_transfers(view), []);
    }
    let roles = database.query_rows("SELECT role FROM pawl_address_roles ORDER BY role");
    assert_eq!(roles.concat(), ["deposit", "deposit", "deposit", "own"]);
    assert_eq!(read_state(&database)["address_count"], 4);
}

fn rows_that_were_lost_before_the_migration_are_written_again(database: TestDatabase) {
    restore_fixture(&database, "3");
    delete_credit(&database, 21);
    database.execute_sql("DELETE FROM pawl_address_changes WHERE id = 1");
    let setup = create_setup();
    setup.watch_recipients(&[1, 3]);
    assert_eq!(setup.run_until(&database, 5).unwrap(), [create_receipt(21)]);
    let state = read_state(&database);
    assert_eq!([&state["missing_transfers"][0], &state["missing_change_count"]], [1, 1]);
}

/// Each release started at checkpoint 4 with recipient 0, and then moved to the recovered chain.
#[test]
fn moved_database_covers_the_halted_chain_from_its_start() {
    for version in [2, 3, 4] {
        let setup = RecoverySetup::with_history(TestChain::create_sample(9), |previous, lines| {
            recover_chain(previous, 6, version > 2, lines)
        });
        let database = TestDatabase::create_sqlite();
        restore_fixture(&database, &format!("{version}-moved"));
        let mut config = setup.create_config(&database, None);
        if version == 2 {
            // It did not store its start, and an earlier one would credit deposits that the operator skipped.
            assert_eq!(run_with(config.clone(), |_| {}).unwrap(), create_receipts(501..504));
            let rescan = Some(RescanRequest::Complete);
            assert_error(
                run_with(ServiceConfig { rescan, ..config.clone() }, |_| {}),
                "did not store where",
            );
            let chain_id = Some(setup.previous.chain.committees[0].get_record().chain_id);
            config.rescan = Some(RescanRequest::From(CheckpointName { chain_id, height: 4 }));
        } else {
            assert_error(setup.next.run_until(&database, 1), "add --recovery-history");
        }
        run_with(config.clone(), |_| {}).unwrap();
        run_with(ServiceConfig { rescan: Some(RescanRequest::Complete), ..config }, |_| {})
            .unwrap();
        let expected =
            [&setup.previous.list_receipts(6)[6..], &setup.next.list_receipts(1)].concat();
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected), "{version}");
    }
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn dump_from_before_the_migration_can_replace_the_tables() {
    let (setup, database) = (create_setup(), TestDatabase::create_postgres());
    let dump = NamedTempFile::new().unwrap();
    let run_tool = |name: &str, options: &[&str]| {
        let program = format!("{}/{name}", std::env::var("PAWL_TEST_POSTGRES_BIN").unwrap());
        let mut command = std::process::Command::new(program);
        let output = command
            .args(["-d", &database.location])
            .args(options)
            .arg(dump.path())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    restore_fixture(&database, "2");
    run_tool("pg_dump", &["--format=custom", "--file"]);
    setup.run_until(&database, 7).unwrap();
    run_tool("pg_restore", &["--clean", "--if-exists"]);
    setup.run_until(&database, 7).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(7));

    // A lookup in a view uses the index, also after the schema is renamed.
    database.execute_sql("ALTER SCHEMA public RENAME TO \"New's\"");
    let mut config = setup.create_config(&database, 7);
    config.database.schema = Some("New's".into());
    run_with(config, |_| {}).unwrap();
    let query = format!(
        "SELECT role FROM \"New's\".pawl_address_roles WHERE address = '{}'",
        Address([1; 32])
    );
    assert_eq!(database.query_rows(&query), [["deposit"]]);
    assert!(
        !database
            .query_rows(&format!("EXPLAIN {query}"))
            .concat()
            .concat()
            .contains("Function Scan")
    );
}

fn a_backup_of_version_5_migrates_and_gets_the_commands_since_the_upgrade(database: TestDatabase) {
    let setup = create_setup();
    restore_fixture(&database, "5");
    setup.watch_recipients(&[0, 1, 3]);
    assert_migration(&setup, &database);
    set_role(&database, 2, Role::Own);
    match database.is_postgres() {
        true => database.execute_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public"),
        false => fs::remove_file(&database.location).unwrap(),
    }
    restore_fixture(&database, "5");
    let path = restore::get_unassigned_path(setup.run_until(&database, 5));
    open_operator(&database).accept_journal(&path).unwrap();
    setup.run_until(&database, 5).unwrap();
    assert_eq!(database.query_rows("SELECT label FROM pawl_invalid_credits"), [["customer"]; 3]);
}

/// The state is that of an earlier release which has accepted the losses, after its migration by release 0.4.0.
#[test]
fn credits_that_an_earlier_release_has_accepted_as_lost_are_invalid() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    setup.previous.run_until(&database, 7).unwrap();
    setup.run_recovery(&database, Some(3)).unwrap();
    edit_state(&database, |state| {
        state["lost_credit_ids"] = serde_json::json!([]);
        state.as_object_mut().unwrap().remove("are_lost_rows_marked");
    });
    assert_error(open_operator(&database).compare_keys(&[], None), "--recovery-history");
    setup.run_recovery(&database, None).unwrap();
    let receipts = [setup.previous.list_receipts(6), setup.next.list_receipts(1)].concat();
    let keys = Vec::from_iter(receipts.iter().map(get_transfer_key));
    assert_eq!(open_operator(&database).compare_keys(&keys, None).unwrap(), []);
}

/// A proof from a record of version 1 has every checkpoint in between, and a node sends about 14,000 at most.
/// The mock's limit is scaled to this chain. The control has the record of term 0, which needs no proof.
#[test]
fn rescan_starts_on_a_long_chain_of_version_1() {
    for trusted_term in [0, 1, 9] {
        let (setup, database) =
            (Setup::new(TestChain::create_sample(30)), TestDatabase::create_sqlite());
        setup.run_until(&database, 30).unwrap();
        delete_credit(&database, 10);
        setup.node.set_max_proof_length(14);
        let config = ServiceConfig {
            initial_cursor: pawl_client::StreamCursor::from_committee(
                &setup.chain.committees[trusted_term],
            ),
            rescan: Some(RescanRequest::Complete),
            ..setup.create_config(&database, 30)
        };
        let (sender, result) = mpsc::channel();
        thread::spawn(move || sender.send(run_with(config, |_| {})));
        let Ok(result) = result.recv_timeout(std::time::Duration::from_secs(120)) else {
            panic!("the rescan has not started; trusted_term is {trusted_term}");
        };
        assert_eq!(result.unwrap(), [create_receipt(10)]);
    }
}
