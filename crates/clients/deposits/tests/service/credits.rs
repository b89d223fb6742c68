//! Each deposit gets one row, despite restarts, failed writes, restores and other instances.

use std::{fs, time::UNIX_EPOCH};

use pawl_certificate::Receipt;
use pawl_deposits::{RescanRequest, ServiceConfig};
use pawl_fixtures::*;

use crate::*;

test_on_each_database!(
    credits_are_exact_and_resume_from_the_cursor,
    a_failed_write_leaves_neither_credit_nor_cursor,
    a_database_restored_while_running_gets_every_credit_again,
    concurrent_instances_report_each_credit_once,
    another_chain_or_fork_is_refused,
    a_proven_conflict_stops_every_instance_until_its_row_is_deleted,
    missing_rows_are_written_again,
    reader_of_ids_misses_no_row_after_a_restore_or_a_repair,
    each_output_of_a_transaction_is_credited_once,
    a_credit_has_its_certified_time,
    an_older_cursor_causes_no_second_row_without_indexes,
    instances_without_indexes_credit_once_and_a_later_start_builds_them,
    a_missing_row_of_a_large_database_is_found_beside_crediting,
);

fn credits_are_exact_and_resume_from_the_cursor(database: TestDatabase) {
    let mut chain = TestChain::create_sample(7);
    // These include amounts above 2^63, and memos with NUL, quotes and newlines.
    chain.append_checkpoint(create_receipts(100..130));
    let setup = Setup::new(chain);
    let reported = [2, 2, 5, 8].map(|height| {
        let credits = setup.run_until(&database, height).unwrap();
        assert_eq!(database.read_credits(), setup.list_receipts(height as usize));
        credits
    });
    assert_eq!(reported.concat(), setup.list_receipts(8));
}

/// Outputs 0 and 5 pay one customer, and output 1 pays another, whose address is added late.
fn each_output_of_a_transaction_is_credited_once(database: TestDatabase) {
    let transaction_hash = create_receipt(0).transaction_hash;
    let outputs = [(0, 1), (1, 2), (5, 5)].map(|(output_index, id)| Receipt {
        transaction_hash,
        output_index: Some(output_index),
        ..create_receipt(id)
    });
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(outputs.to_vec());
    let setup = Setup::new(chain);
    setup.watch_recipients(&[1]);
    assert_eq!(setup.run_until(&database, 1).unwrap(), [outputs[0].clone(), outputs[2].clone()]);
    setup.watch_recipients(&[1, 2]);
    assert_eq!(setup.run_rescan(&database, 1).unwrap(), [outputs[1].clone()]);
    let query =
        "SELECT CAST(output_index AS text), CAST(amount AS text) FROM pawl_credits ORDER BY id";
    assert_eq!(database.query_rows(query), [["0", "1001"], ["5", "1005"], ["1", "1002"]]);
}

fn a_credit_has_its_certified_time(database: TestDatabase) {
    let mut chain = TestChain::create_sample(1);
    let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    chain.enable_version_2(time_ms);
    chain.extend_sample(5);
    Setup::new(chain).run_until(&database, 5).unwrap();
    let seconds = if database.is_postgres() {
        "extract(epoch FROM certified_at)"
    } else {
        "unixepoch(certified_at, 'subsec')"
    };
    let query = format!(
        "SELECT CAST(checkpoint_height AS text), CAST(CAST(round(1000 * {seconds}) AS bigint) AS text)
         FROM pawl_credits WHERE certified_at IS NOT NULL"
    );
    assert_eq!(database.query_rows(&query), [["5".into(), time_ms.to_string()]]);
}

fn a_missing_row_of_a_large_database_is_found_beside_crediting(database: TestDatabase) {
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(create_receipts(0..10_001));
    let setup = Setup::new(chain);
    setup.run_until(&database, 1).unwrap();
    delete_credit(&database, 5000);
    assert_eq!(setup.run_until(&database, 1).unwrap(), [create_receipt(5000)]);
    // The service never reaches checkpoint 2, so that row comes from the background.
    delete_credit(&database, 6000);
    let result = pawl_deposits::run_service(setup.create_config(&database, 2), |credits| {
        anyhow::bail!("{:?}", credits[0].deposit.receipt)
    });
    assert_error(result, &format!("{:?}", create_receipt(6000)));
}

fn instances_without_indexes_credit_once_and_a_later_start_builds_them(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(30));
    setup.run_until(&database, 2).unwrap();
    let config = enable_wildcard(setup.create_config(&database, 30));
    let deferred = ServiceConfig { should_defer_indexes: true, ..config.clone() };
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(|| run_with(deferred.clone(), |_| {}).unwrap())))
    });
    assert_eq!(database.read_credits(), setup.list_receipts(30));
    // These statements fail if the index exists.
    database.execute_sql(
        "CREATE INDEX pawl_credits_output ON pawl_credits (id); DROP INDEX pawl_credits_output",
    );
    let rescan = Some(RescanRequest::Complete);
    assert_error(run_with(ServiceConfig { rescan, ..deferred }, |_| {}), "without --defer-indexes");
    assert_eq!(run_with(ServiceConfig { rescan, ..config }, |_| {}).unwrap(), []);
    assert_eq!(database.read_credits(), setup.list_receipts(30));
}

fn a_failed_write_leaves_neither_credit_nor_cursor(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(3));
    setup.run_until(&database, 1).unwrap();
    for table in ["pawl_cursor", "pawl_credits"] {
        let (add_failure, remove_failure) = if database.is_postgres() {
            (
                format!("ALTER TABLE {table} ADD CONSTRAINT failure CHECK (checkpoint_height < 3)"),
                format!("ALTER TABLE {table} DROP CONSTRAINT failure"),
            )
        } else {
            let action = "WHEN NEW.checkpoint_height = 3 BEGIN SELECT RAISE(FAIL, 'failure'); END";
            (
                format!("CREATE TRIGGER failure BEFORE INSERT ON {table} {action}"),
                "DROP TRIGGER failure".into(),
            )
        };
        database.execute_sql(&add_failure);
        let error = format!("{:#}", setup.run_until(&database, 3).unwrap_err());
        assert!(error.contains("failure"), "{error}");
        assert_eq!(database.read_credits(), setup.list_receipts(1));
        database.execute_sql(&remove_failure);
    }
    setup.run_until(&database, 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

fn a_database_restored_while_running_gets_every_credit_again(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    let restore_once = |commit_count| {
        if commit_count == 1 {
            restore_backup(&database, 0);
        }
    };
    run_with(setup.create_config(&database, 7), restore_once).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(7));
}

fn concurrent_instances_report_each_credit_once(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(30));
    let reported = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(|| setup.run_until(&database, 30).unwrap()))
            .map(|thread| thread.join().unwrap())
    });
    assert_eq!(database.read_credits(), setup.list_receipts(30));
    assert_eq!(reported.concat().len(), setup.list_receipts(30).len());
}

fn another_chain_or_fork_is_refused(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(2));
    setup.run_until(&database, 2).unwrap();
    let mut fork = TestChain::create_sample(1);
    (0..2).for_each(|index| fork.append_checkpoint(vec![create_receipt(900 + index)]));
    let (fork, other) = (Setup::new(fork), Setup::new(TestChain::new("other", SKEWED_STAKES, 3)));
    assert_error(other.run_until(&database, 3), "the database is for chain");
    assert_error(fork.run_until(&database, 3), "at height 3 contradicts");
    assert_error(setup.run_until(&database, 2), "at height 3 contradicts");
    database.execute_sql("DELETE FROM pawl_conflicts");
    assert_error(fork.run_rescan(&database, 2), "at height 2 contradicts");
    assert_eq!(database.read_credits(), setup.list_receipts(2));
}

fn a_proven_conflict_stops_every_instance_until_its_row_is_deleted(database: TestDatabase) {
    let [setup, observer] = [(); 2].map(|()| Setup::new(TestChain::create_sample(9)));
    observer.node.set_final_height(2);
    observer.node.set_conflict(Some(setup.chain.create_conflict(2)));
    let result = run_with(setup.create_config(&database, 9), |commit_count| {
        if commit_count == 2 {
            let mut config = setup.create_config(&database, 9);
            config.rpc_urls.push(observer.node.url.parse().unwrap());
            assert_error(run_with(config, |_| {}), "at height 2 contradicts");
        }
    });
    assert_error(result, "pawl_conflicts");
    assert_error(setup.run_until(&database, 9), "pawl_conflicts");
    assert_error(setup.run_rescan(&database, 9), "pawl_conflicts");
    assert_eq!(database.read_credits(), setup.list_receipts(6));
    database.execute_sql("DELETE FROM pawl_conflicts");
    setup.run_until(&database, 9).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}

fn missing_rows_are_written_again(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    let delete_last = "DELETE FROM pawl_credits WHERE id = (SELECT max(id) FROM pawl_credits)";
    let delete_once = |commit_count| {
        if commit_count == 1 {
            database.execute_sql(delete_last);
        }
    };
    run_with(setup.create_config(&database, 7), delete_once).unwrap();
    let assert_credits = || {
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(7)))
    };
    assert_credits();
    for statement in [delete_last, "DELETE FROM pawl_credits WHERE checkpoint_height = 2"] {
        database.execute_sql(statement);
        setup.run_until(&database, 7).unwrap();
        assert_credits();
    }
    assert_eq!(read_state(&database)["missing_transfers"][0], 4);
    // A new cursor does not know the original start.
    database.execute_sql(&format!("DELETE FROM pawl_cursor; {delete_last}"));
    assert_error(setup.run_until(&database, 7), "pawl_cursor has lost its row");
    assert_eq!(setup.run_rescan(&database, 7).unwrap().len(), 1);
    assert_credits();
}

/// A late address changes which deposit follows the backup. The last case loses the whole database.
fn reader_of_ids_misses_no_row_after_a_restore_or_a_repair(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    let drop_tables =
        "DROP VIEW pawl_held_transfers; DROP VIEW pawl_invalid_credits; DROP TABLE pawl_credits;
                       DROP TABLE pawl_cursor; DELETE FROM pawl_address_changes";
    for statement in ["", "DELETE FROM pawl_credits", drop_tables] {
        restore_backup(&database, 0);
        setup.watch_recipients(&[0, 1, 3]);
        setup.run_until(&database, 6).unwrap();
        let last_id = &database.query_rows("SELECT CAST(max(id) AS text) FROM pawl_credits")[0][0];
        match statement {
            "" => restore_backup(&database, 0),
            statement => database.execute_sql(statement),
        }
        setup.watch_recipients(&[0, 1, 2, 3]);
        setup.run_until(&database, 9).unwrap();
        let rows = database.read_transfers(&format!("pawl_credits WHERE id > {last_id}"));
        assert_eq!(sort_receipts(rows), sort_receipts(setup.list_receipts(9)));
    }
}

#[test]
fn a_sqlite_backup_that_is_copied_beside_a_newer_log_gets_every_credit_again() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(5)), TestDatabase::create_sqlite());
    let (log_path, mut log) = (format!("{}-wal", database.location), Vec::new());
    setup.run_until(&database, 1).unwrap();
    let backup = fs::read(&database.location).unwrap();
    setup.run_until(&database, 3).unwrap();
    // Checkpoint 4 is empty, so the log holds the cursor and no credit.
    run_with(setup.create_config(&database, 4), |_| log = fs::read(&log_path).unwrap()).unwrap();
    fs::write(&database.location, &backup).unwrap();
    fs::write(&log_path, log).unwrap();
    setup.run_until(&database, 5).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(5)));
}

#[test]
fn a_sqlite_file_that_is_overwritten_while_running_is_repaired_and_a_deleted_one_is_refused() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let backup = fs::read(&database.location).unwrap();
    setup.run_until(&database, 3).unwrap();
    setup.node.set_final_height(4);
    let overwrite_once = |commit_count| {
        if commit_count == 1 {
            fs::write(&database.location, &backup).unwrap();
            setup.node.set_final_height(9);
        }
    };
    run_with(setup.create_config(&database, 9), overwrite_once).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(9)));
    fs::write(&database.location, backup).unwrap();
    let delete_file = |_| fs::remove_file(&database.location).unwrap();
    assert_error(run_with(setup.create_config(&database, 9), delete_file), "deleted or replaced");
}

#[test]
fn postgres_settings_do_not_name_a_sqlite_file() {
    let setup = Setup::new(TestChain::create_sample(0));
    for location in [
        "host=/absent dbname=exchange",
        "postgres:/absent/exchange",
        "user:password@absent/exchange",
        "${DATABASE_URL}",
        "$DATABASE_URL",
        "{{database_url}}",
    ] {
        assert_error(
            setup.run_until(&TestDatabase::open_postgres(location.into()), 0),
            "postgres://",
        );
    }
}

fn an_older_cursor_causes_no_second_row_without_indexes(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    let run_until = |height, should_defer_indexes| {
        let config = enable_wildcard(setup.create_config(&database, height));
        run_with(ServiceConfig { should_defer_indexes, ..config }, |_| {})
    };
    run_until(1, true).unwrap();
    database.execute_sql("CREATE TABLE backup AS SELECT * FROM pawl_cursor");
    run_until(7, true).unwrap();
    database.execute_sql("DELETE FROM pawl_cursor; INSERT INTO pawl_cursor SELECT * FROM backup");
    for height in [3, 7] {
        assert_error(run_until(9, true), "would be written twice");
        assert_eq!(run_until(height, false).unwrap(), []);
    }
    run_until(9, true).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn a_conflict_is_stored_although_the_connection_was_closed() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_postgres());
    let result = run_with(setup.create_config(&database, 9), |_| {
        database.execute_sql(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
             WHERE datname = current_database() AND pid <> pg_backend_pid()",
        );
        setup.node.set_conflict(Some(setup.chain.create_conflict(2)));
    });
    assert!(!pawl_deposits::is_temporary_failure(&result.unwrap_err()));
    setup.node.set_conflict(None);
    assert_error(setup.run_until(&database, 3), "pawl_conflicts");
}

#[test]
#[ignore = "needs PAWL_TEST_PGBOUNCER_URL"]
fn an_unknown_database_behind_pgbouncer_is_no_temporary_failure() {
    let url = std::env::var("PAWL_TEST_PGBOUNCER_URL").unwrap() + "&dbname=absent";
    let error = Setup::new(TestChain::create_sample(1))
        .run_until(&TestDatabase::open_postgres(url), 1)
        .unwrap_err();
    assert!(
        format!("{error:#}").contains("absent") && !pawl_deposits::is_temporary_failure(&error),
        "{error:#}"
    );
}

#[test]
fn a_read_only_sqlite_file_is_a_temporary_failure() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(2)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    // Root ignores file modes. SQLite only reads a file whose write version, in byte 18, is above 2.
    let mut bytes = fs::read(&database.location).unwrap();
    bytes[18] = 3;
    fs::write(&database.location, bytes).unwrap();
    let error = setup.run_until(&database, 2).unwrap_err();
    assert!(pawl_deposits::is_temporary_failure(&error), "{error:#}");
}

#[test]
fn sqlite_file_that_cannot_be_created_is_a_temporary_failure_unless_its_directory_is_missing() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    // Root ignores file modes, so a dangling link stands for a full or read-only volume.
    std::os::unix::fs::symlink(format!("{}.absent/file", database.location), &database.location)
        .unwrap();
    assert!(pawl_deposits::is_temporary_failure(&setup.run_until(&database, 1).unwrap_err()));
    let absent = TestDatabase::open_postgres(format!("{}.absent/file", database.location));
    assert!(!pawl_deposits::is_temporary_failure(&setup.run_until(&absent, 1).unwrap_err()));
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn database_that_accepts_no_connections_is_a_temporary_failure() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_postgres());
    let (_, name) = database.location.rsplit_once("dbname=").unwrap();
    TestDatabase::open_postgres(std::env::var("PAWL_TEST_POSTGRES_URL").unwrap())
        .execute_sql(&format!("ALTER DATABASE \"{name}\" ALLOW_CONNECTIONS false"));
    assert!(pawl_deposits::is_temporary_failure(&setup.run_until(&database, 1).unwrap_err()));
}
