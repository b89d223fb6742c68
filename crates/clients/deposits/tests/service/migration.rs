//! Databases that earlier releases wrote, from the first 5 checkpoints of the sample chain: version 1
//! by release 0.1.0, version 2 by release 0.2.0, and version 3, without recipient 2, by release 0.3.0.

use std::fs;

use pawl_certificate::Receipt;
use pawl_fixtures::*;

use crate::{Setup, assert_error, sort_receipts};

test_on_each_database!(
    a_database_of_version_1_migrates,
    a_database_of_version_2_migrates_with_the_objects_of_its_operator,
    foreign_keys_survive_the_migration,
    a_database_of_version_3_gets_the_deposits_of_a_skipped_address,
);

fn restore_fixture(database: &TestDatabase, version: u32) {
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
    restore_fixture(&database, 1);
    let setup = create_setup();
    setup.watch_recipients(&[0, 1, 3]);
    assert_error(setup.run_until(&database, 7), "lacks 1 of the recipients");
    setup.watch_recipients(&[0, 1, 2, 3]);
    assert_migration(&setup, &database);
    assert_eq!(setup.run_until(&database, 8).unwrap().len(), 2);
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 1");
    assert_error(setup.run_until(&database, 8), "pawl_credits has 13 rows");
}

fn a_database_of_version_2_migrates_with_the_objects_of_its_operator(database: TestDatabase) {
    restore_fixture(&database, 2);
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
    restore_fixture(&database, 2);
    let insert_bookings = "INSERT INTO bookings SELECT transaction_hash FROM pawl_credits";
    database.execute_sql(&format!(
        "CREATE TABLE bookings (hash text REFERENCES pawl_credits (transaction_hash) ON DELETE CASCADE); {insert_bookings}"
    ));
    assert_migration(&create_setup(), &database);
    database.execute_sql(insert_bookings);
    assert_eq!(database.query_rows("SELECT CAST(count(*) AS text) FROM bookings"), [["19"]]);
}

fn a_database_of_version_3_gets_the_deposits_of_a_skipped_address(database: TestDatabase) {
    restore_fixture(&database, 3);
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
    restore_fixture(&database, 1);
    let recipient = pawl_certificate::Address([2; 32]);
    database.execute_sql(&format!("DELETE FROM pawl_credits WHERE recipient = '{recipient}'"));
    for recipients in [&[0, 1, 3][..], &[0, 1, 2, 3]] {
        setup.watch_recipients(recipients);
        assert_eq!(setup.run_until(&database, 5).unwrap(), []);
    }
    assert_ne!(setup.run_rescan(&database, 5).unwrap(), []);
}
