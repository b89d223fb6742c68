//! A registration only adds, and the backfill credits the earlier deposits of its addresses.

use std::fs;

use pawl_certificate::{Address, hash_value};
use pawl_client::StreamCursor;
use pawl_deposits::{RegistrationStart, RescanRequest, Role, ServiceConfig, run_service};
use pawl_fixtures::*;

use crate::*;

test_on_each_database!(
    addresses_can_be_added_while_running,
    outdated_file_hides_no_deposit,
    large_checkpoint_with_some_existing_rows_gives_each_one_row,
    restore_and_as_many_other_registrations_leave_no_stale_filter,
    registry_of_several_pages_hides_no_address_while_the_filter_loads,
    restore_while_running_loses_no_listed_address,
    lost_rows_of_the_registry_are_reported_and_registered_again,
    backfill_survives_restarts_and_further_additions,
    unused_address_needs_no_backfill_and_a_start_bounds_one,
    pruned_checkpoints_stay_unscanned_until_a_node_has_them_or_they_are_skipped,
    invalid_file_stops_no_crediting,
    large_file_is_registered_in_steps_between_which_another_instance_credits,
    later_record_skips_only_the_deposits_below_the_start_height,
);

fn create_setup(height: u64, recipients: &[u8]) -> Setup {
    let setup = Setup::new(TestChain::create_sample(height));
    setup.watch_recipients(recipients);
    setup
}

#[track_caller]
fn assert_all_credited(setup: &Setup, database: &TestDatabase, height: usize) {
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(height)));
}

fn addresses_can_be_added_while_running(database: TestDatabase) {
    let setup = create_setup(7, &[2]);
    // Recipient 2 stays registered although the new file lacks it.
    run_with(setup.create_config(&database, 7), |_| setup.watch_recipients(&[0, 1, 3])).unwrap();
    assert_all_credited(&setup, &database, 7);
    assert_eq!(setup.run_rescan(&database, 7).unwrap(), []);
}

fn outdated_file_hides_no_deposit(database: TestDatabase) {
    let setup = create_setup(9, &[0]);
    for (recipients, height) in [(&[0][..], 2), (&[1, 2], 2), (&[0], 9), (&[3], 9)] {
        setup.watch_recipients(recipients);
        setup.run_until(&database, height).unwrap();
    }
    assert_all_credited(&setup, &database, 9);
}

/// The backup also lacks the role of the hot wallet 3, which the first file has listed. The restore leaves
/// the cursor as it is, and the next checkpoint pays that wallet.
fn restore_while_running_loses_no_listed_address(database: TestDatabase) {
    let setup = create_setup(9, &[2, 3]);
    setup.node.set_final_height(6);
    setup.run_until(&database, 6).unwrap();
    create_backup(&database, 0);
    setup.watch_recipients(&[0, 1]);
    setup.list_own_addresses(&[3]);
    // The backfill takes two commits.
    let restore_once = |commit_count| {
        if commit_count == 2 {
            restore_backup(&database, 0);
            setup.node.set_final_height(9);
        }
    };
    run_with(setup.create_config(&database, 9), restore_once).unwrap();
    let mut expected = setup.list_receipts(9);
    expected.retain(|receipt| *receipt != create_receipt(71));
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

/// The two histories have the same number of rows and the same last one, and on SQLite the same ids.
fn restore_and_as_many_other_registrations_leave_no_stale_filter(database: TestDatabase) {
    let setup = create_setup(9, &[1, 2]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    let register_all = |bytes: [u8; 2]| {
        for byte in bytes {
            register(&database, byte, Role::Deposit, RegistrationStart::Earliest).unwrap();
        }
    };
    register_all([9, 3]);
    let replace_history = |commit_count| {
        if commit_count == 1 {
            restore_backup_without_journal(&database, 0);
            register_all([0, 3]);
        }
    };
    run_with(setup.create_config(&database, 9), replace_history).unwrap();
    assert_all_credited(&setup, &database, 9);
}

/// The recipients are in the oldest page, on both sides of the boundary, and in the newest page.
fn registry_of_several_pages_hides_no_address_while_the_filter_loads(database: TestDatabase) {
    let setup = create_setup(18, &[0]);
    setup.run_until(&database, 0).unwrap();
    for byte in [1, 2] {
        register(&database, byte, Role::Deposit, RegistrationStart::Earliest).unwrap();
    }
    let addresses = (0..99_998u64).map(|index| (Address(hash_value("test", &index).0), None));
    open_operator(&database)
        .register_addresses(addresses.collect(), Role::Deposit, RegistrationStart::Unused)
        .unwrap();
    register(&database, 3, Role::Deposit, RegistrationStart::Earliest).unwrap();
    setup.run_until(&database, 18).unwrap();
    assert_all_credited(&setup, &database, 18);
}

fn lost_rows_of_the_registry_are_reported_and_registered_again(database: TestDatabase) {
    let setup = create_setup(7, &[0, 1, 2]);
    setup.run_until(&database, 0).unwrap();
    register(&database, 3, Role::Deposit, RegistrationStart::Unused).unwrap();
    database.execute_sql("DELETE FROM pawl_address_changes WHERE id IN (2, 4)");
    setup.run_until(&database, 7).unwrap();
    assert_eq!(read_state(&database)["missing_change_count"], 2);
    register(&database, 3, Role::Deposit, RegistrationStart::Earliest).unwrap();
    setup.run_rescan(&database, 7).unwrap();
    assert_all_credited(&setup, &database, 7);
    assert_eq!(read_state(&database)["missing_change_count"], 0);
}

fn backfill_survives_restarts_and_further_additions(database: TestDatabase) {
    let setup = create_setup(12, &[9]);
    setup.run_until(&database, 12).unwrap();
    for recipient in 0..4 {
        setup.watch_recipients(&[recipient]);
        let config = setup.create_config(&database, 12);
        assert_error(run_service(config, |_| anyhow::bail!("interrupted")), "interrupted");
    }
    // Neither a file without the addresses nor a later rescan shortens the backfill.
    setup.watch_recipients(&[9]);
    let rescan = Some(RescanRequest::From(10.into()));
    run_with(ServiceConfig { rescan, ..setup.create_config(&database, 1) }, |_| {}).unwrap();
    assert_all_credited(&setup, &database, 12);
}

/// The unique index refuses a row in the middle of the second chunk, and the rows before it stay.
fn large_checkpoint_with_some_existing_rows_gives_each_one_row(database: TestDatabase) {
    let mut chain = TestChain::new("large", SKEWED_STAKES, 3);
    chain.append_checkpoint(create_receipts(0..25_000));
    let setup = Setup::new(chain);
    setup.watch_recipients(&[0, 1, 2, 3]);
    setup.run_until(&database, 1).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE receipt_index NOT IN (10100, 24000)");
    assert_eq!(setup.run_until(&database, 1).unwrap().len(), 24_998);
    assert_all_credited(&setup, &database, 1);
    assert_eq!(read_state(&database)["credits"]["row_count"], 25_000);
    assert_eq!(read_state(&database)["correction_count"], 1);
}

#[test]
fn continual_additions_do_not_starve_the_backfill() {
    let (setup, database) = (create_setup(12, &[9]), TestDatabase::create_sqlite());
    setup.run_until(&database, 12).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    // Each commit covers one of the four terms.
    let add_address = |commit_count| {
        if commit_count < 4 {
            register(
                &database,
                100 + commit_count as u8,
                Role::Deposit,
                RegistrationStart::Earliest,
            )
            .unwrap();
        } else {
            assert_all_credited(&setup, &database, 12);
        }
    };
    run_with(setup.create_config(&database, 12), add_address).unwrap();
}

fn unused_address_needs_no_backfill_and_a_start_bounds_one(database: TestDatabase) {
    let setup = create_setup(9, &[9]);
    setup.run_until(&database, 6).unwrap();
    setup.node.set_first_retained_height(7);
    assert_eq!(register(&database, 2, Role::Deposit, RegistrationStart::Unused).unwrap().height, 7);
    assert_eq!(setup.run_until(&database, 9).unwrap(), [70, 90].map(create_receipt));
    setup.node.set_first_retained_height(0);
    assert_eq!(setup.run_rescan(&database, 9).unwrap(), []);
    for (start, height, ids) in [
        (RegistrationStart::From(4.into()), 4, &[50][..]),
        (RegistrationStart::Unused, 4, &[]),
        (RegistrationStart::Earliest, 1, &[10, 30]),
    ] {
        assert_eq!(register(&database, 2, Role::Deposit, start).unwrap().height, height);
        assert_eq!(
            setup.run_until(&database, 9).unwrap(),
            Vec::from_iter(ids.iter().map(|id| create_receipt(*id)))
        );
    }
}

#[test]
fn file_and_set_role_cover_the_deposits_before_a_registration_as_unused() {
    let (setup, database) = (create_setup(6, &[0, 1]), TestDatabase::create_sqlite());
    setup.run_until(&database, 6).unwrap();
    register(&database, 2, Role::Deposit, RegistrationStart::Unused).unwrap();
    register(&database, 3, Role::Foreign, RegistrationStart::Unused).unwrap();
    setup.watch_recipients(&[2]);
    set_role(&database, 3, Role::Deposit);
    setup.run_until(&database, 6).unwrap();
    assert_all_credited(&setup, &database, 6);
}

fn pruned_checkpoints_stay_unscanned_until_a_node_has_them_or_they_are_skipped(
    database: TestDatabase,
) {
    let [setup, archive] = [(); 2].map(|()| create_setup(12, &[9]));
    setup.run_until(&database, 11).unwrap();
    setup.node.set_first_retained_height(4);
    setup.watch_recipients(&[0]);
    // The node prunes again during the backfill.
    let mut config = setup.create_config(&database, 11);
    let result = run_with(config.clone(), |_| setup.node.set_first_retained_height(10));
    assert_error(result, "are unscanned");
    assert!([60, 100, 112].iter().all(|id| database.read_credits().contains(&create_receipt(*id))));
    config.rpc_urls.push(archive.node.url.parse().unwrap());
    run_with(config, |_| {}).unwrap();
    let expected = [20, 32, 60, 72, 100, 112].map(create_receipt).into();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));

    setup.watch_recipients(&[2]);
    assert_error(setup.run_until(&database, 11), ":10`");
    assert_error(open_operator(&database).skip_checkpoints(13.into()), "expected at most");
    assert_eq!(open_operator(&database).skip_checkpoints(10.into()).unwrap(), 9);
    setup.watch_recipients(&[3]);
    assert_eq!(setup.run_until(&database, 11).unwrap(), [create_receipt(111)]);
}

#[test]
fn feed_continues_after_a_gap_that_the_operator_skips() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    // The claim exceeds the chain, and the record proves only the checkpoints below 4.
    setup.node.set_gap(1_000_000);
    let skip_checkpoints = |end: u64| open_operator(&database).skip_checkpoints(end.into());
    assert_error(skip_checkpoints(4), "expected at most");
    let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[1]);
    let config = ServiceConfig { initial_cursor, ..setup.create_config(&database, 9) };
    let stalled_service = thread::spawn(|| run_with(config, |_| {}));
    pending::wait_until(|| !read_state(&database)["gap"].is_null());
    assert_error(skip_checkpoints(5), "expected at most");
    assert_eq!([4, 4].map(|end| skip_checkpoints(end).unwrap()), [2, 0]);
    setup.node.set_gap(4);
    setup.run_until(&database, 9).unwrap();
    stalled_service.join().unwrap().unwrap();
    let mut expected = setup.list_receipts(9);
    expected.drain(setup.list_receipts(1).len()..setup.list_receipts(3).len());
    assert_eq!(database.read_credits(), expected);
}

#[test]
fn feed_continues_although_the_node_prunes_more_after_the_skip() {
    check_pruning_after_skip(None);
}

#[test]
fn feed_with_a_start_height_continues_after_a_skipped_gap_and_further_pruning() {
    check_pruning_after_skip(Some(1));
}

fn check_pruning_after_skip(start_height: Option<u64>) {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(14)), TestDatabase::create_sqlite());
    let create_config =
        |height| ServiceConfig { start_height, ..setup.create_config(&database, height) };
    run_with(create_config(1), |_| {}).unwrap();
    setup.node.set_first_retained_height(4);
    let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[3]);
    let config = ServiceConfig { initial_cursor, ..create_config(14) };
    let stalled_config = config.clone();
    let stalled_service = thread::spawn(|| run_with(stalled_config, |_| {}));
    pending::wait_until(|| !read_state(&database)["gap"].is_null());
    open_operator(&database).skip_checkpoints(4.into()).unwrap();
    setup.node.set_first_retained_height(6);
    // The operator has not given up checkpoints 4 and 5.
    assert_error(run_with(config, |_| {}), ":4 are unscanned");
    assert_error(stalled_service.join().unwrap(), ":4 are unscanned");
    let mut expected = setup.list_receipts(14);
    expected.drain(setup.list_receipts(1).len()..setup.list_receipts(5).len());
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

#[test]
fn unreachable_node_and_a_gap_delay_only_the_checkpoints_that_they_hide() {
    let (setup, database) = (create_setup(12, &[9]), TestDatabase::create_sqlite());
    setup.run_until(&database, 9).unwrap();
    setup.node.set_gap(4);
    setup.watch_recipients(&[0]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = setup.create_config(&database, 9);
    config.rpc_urls.push(format!("http://{}", listener.local_addr().unwrap()).parse().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    assert_error(run_with(config, |_| {}), "are unscanned");
    assert_eq!(database.read_credits(), [60, 72].map(create_receipt));
}

fn invalid_file_stops_no_crediting(database: TestDatabase) {
    let setup = create_setup(9, &[0, 1, 2]);
    let [first, second] = [0, 3].map(|byte| Address([byte; 32]));
    let invalid_text = format!("name,address\nAlice,{first}\n#tag,{second}\n");
    let write_text = |text: &str| fs::write(&setup.address_file, text).unwrap();
    // The file becomes invalid while the service runs, and is still invalid at the next start.
    assert_error(
        run_with(setup.create_config(&database, 6), |_| write_text(&invalid_text)),
        "line 3",
    );
    assert_error(setup.run_until(&database, 9), "line 3");
    let mut expected = setup.list_receipts(9);
    expected.retain(|receipt| receipt.recipient != second);
    assert_eq!(database.read_credits(), expected);
    // A first file that cannot be read at all is a wrong setting.
    write_text(&format!("name,address\nAlice,{first}\nBert,0x0303\n"));
    assert_error(setup.run_until(&TestDatabase::create_sqlite(), 99), "line 3");
    write_text(&invalid_text.replace("#tag", "\"#tag\""));
    setup.run_until(&database, 9).unwrap();
    assert_all_credited(&setup, &database, 9);
}

/// Returns the text of `template` with the addresses 0 and 2 for `$A` and `$B`.
fn format_addresses(template: &str) -> String {
    let [first, second] = [0, 2].map(|byte| Address([byte; 32]).to_string());
    template.replace("$A", &first).replace("$B", &second)
}

#[test]
fn row_that_is_appended_without_a_line_break_is_not_skipped() {
    let setup = create_setup(6, &[]);
    for (previous, row) in [
        ("id,address,name\n1,$A,Alice", "2,$B,Bert\n"),
        ("id,address,name\n1,$A,Alice", "2,$B\n"),
        ("id,address,name\n1,$A,Crypto, Ltd", "2,$B,Bert\n"),
        ("id,address,name\n0,$A,a\n1,$A,\"two\nlines\"", "2,$B,Bert\n"),
        ("address,name\n$A,Alice", "$B\n"),
        ("address,name\n$A,", "$B\n"),
        ("address,name\n$A,Alice\n# note", "$B,Bert\n"),
        ("address\n$A # Alice", "$B # Bert\n"),
        ("$A\n# batch 2", "$B\n"),
        ("$A # Crypto Ltd.", "$B\n"),
    ] {
        let database = TestDatabase::create_sqlite();
        let run_with_text = |template: &str| {
            fs::write(&setup.address_file, format_addresses(template)).unwrap();
            setup.run_until(&database, 6)
        };
        run_with_text(previous).unwrap();
        // A row with a quoted line break has the number of its first line.
        let line_number = previous.replace("two\nlines", "").lines().count();
        let expected = format!("line {line_number}: an address");
        assert_error(run_with_text(&format!("{previous}{row}")), &expected);
        assert_error(run_with_text(&format!("{previous}{row}\n")), &expected);
        // Only this one equals a list without an ambiguity, which a new version of the file may have.
        let result = run_with_text(&format!("\n{previous}{row}"));
        assert_eq!(result.ok(), previous.ends_with(',').then(Vec::new), "{previous}");
        let credits = run_with_text(&format!("{previous}\n{row}")).unwrap();
        assert_eq!(credits, [10, 30, 50].map(create_receipt), "{previous}");
    }
}

#[test]
fn own_address_that_is_appended_to_the_only_comment_is_not_skipped() {
    let (setup, database) = (create_setup(1, &[0]), TestDatabase::create_sqlite());
    fs::write(&setup.own_address_file, "# hot wallets").unwrap();
    setup.run_until(&database, 1).unwrap();
    fs::write(&setup.own_address_file, format_addresses("# hot wallets$B\n")).unwrap();
    assert_error(setup.run_until(&database, 1), "line 1: an address was appended");
}

#[test]
fn line_that_a_writer_completes_may_have_an_address_in_a_comment_or_another_column() {
    let setup = create_setup(6, &[]);
    for (previous, rest) in [
        ("$A", " # replaces $B\n"),
        ("$A # repl", "aces $B\n"),
        ("address,refund\n$A", ",$B\n"),
        ("id,address,name,refund\n1,$A,Al", "ice,$B\n"),
        ("address,refund,name\n$A,", "$B,Alice\n"),
        ("id,name,address\n1,Alice,$A\n2,Bert,", "$A\n"),
    ] {
        let database = TestDatabase::create_sqlite();
        for template in [previous.into(), format!("{previous}{rest}")] {
            fs::write(&setup.address_file, format_addresses(&template)).unwrap();
            setup.run_until(&database, 6).expect(&template);
        }
        assert_eq!(database.read_credits(), [20, 32, 60].map(create_receipt), "{previous}");
    }
}

#[test]
fn invalid_own_file_delays_new_deposit_addresses_and_no_crediting_even_after_a_restore() {
    let (setup, database) = (create_setup(9, &[0]), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    setup.watch_recipients(&[1]);
    let break_file = |commit_count| {
        if commit_count == 1 {
            fs::write(&setup.own_address_file, format!("{}\n0x12\n", Address([2; 32]))).unwrap();
            setup.watch_recipients(&[1, 2]);
            restore_backup(&database, 0);
        }
    };
    assert_error(run_with(setup.create_config(&database, 9), break_file), "line 2");
    // The journal has address 1, which was registered before the own file became invalid.
    let mut expected = setup.list_receipts(9);
    expected.retain(|it| it.recipient.0[0] < 2);
    assert_eq!(database.read_credits(), expected);
}

/// The second instance's start and registration must not hold the lock for a time that grows with the file.
fn large_file_is_registered_in_steps_between_which_another_instance_credits(
    database: TestDatabase,
) {
    const ADDRESS_COUNT: u64 = 20_000;
    let (first, second) = (create_setup(9, &[0, 1, 2]), create_setup(9, &[9]));
    first.run_until(&database, 1).unwrap();
    let addresses = (0..ADDRESS_COUNT).map(|index| Address(hash_value("test/address", &index).0));
    write_addresses(&second.address_file, addresses.chain([Address([3; 32])]));
    // Each transaction that changes the state records how many addresses it has added.
    let action = "INSERT INTO steps SELECT count(*) FROM pawl_address_changes;";
    database.execute_sql("CREATE TABLE steps (row_count bigint)");
    database.execute_sql(&match database.is_postgres() {
        true => format!(
            "CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {action} RETURN NULL; END $$;
             CREATE TRIGGER record AFTER UPDATE ON pawl_cursor FOR EACH ROW EXECUTE FUNCTION record()"
        ),
        false => format!("CREATE TRIGGER record AFTER UPDATE ON pawl_cursor BEGIN {action} END"),
    });
    std::thread::scope(|scope| {
        for setup in [&first, &second] {
            scope.spawn(|| setup.run_until(&database, 9).unwrap());
        }
    });
    assert_all_credited(&first, &database, 9);
    let rows = database.query_rows(
        "SELECT CAST(row_count AS text) FROM steps GROUP BY row_count ORDER BY steps.row_count",
    );
    let counts = Vec::from_iter(rows.concat().iter().map(|text| text.parse::<u64>().unwrap()));
    assert!(counts.len() > 5 && counts.windows(2).all(|it| it[1] - it[0] <= 4000), "{counts:?}");

    // A start with the same file writes the state once.
    database.execute_sql("DELETE FROM steps");
    second.run_until(&database, 9).unwrap();
    assert_eq!(database.query_rows("SELECT CAST(count(*) AS text) FROM steps"), [["1"]]);
}

#[test]
fn restore_during_the_registration_of_a_large_file_loses_no_address() {
    let (setup, database) = (create_setup(1, &[9]), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    write_addresses(
        &setup.address_file,
        (0..20_000u64).map(|index| Address(hash_value("test/address", &index).0)),
    );
    // The first commit is the backfill for the first addresses.
    let mut has_restored = false;
    run_with(setup.create_config(&database, 1), |commit_count| {
        if commit_count == 1 {
            restore_backup(&database, 0);
            has_restored = true;
        }
    })
    .unwrap();
    assert!(has_restored);
    assert_eq!(
        database.query_rows("SELECT CAST(count(*) AS text) FROM pawl_address_roles"),
        [["20001"]]
    );
}

/// The first commit is the backfill, between two transactions of the registration. The next checkpoint
/// has a transfer from the address that is appended then.
#[test]
fn row_that_is_appended_during_the_registration_of_a_large_file_counts_as_a_sender() {
    let (sender, recipient) = (Address([8; 32]), Address([9; 32]));
    let mut chain = TestChain::new("appended", SKEWED_STAKES, 3);
    chain.append_checkpoint(Vec::new());
    chain.append_checkpoint(vec![Receipt { sender, recipient, ..create_receipt(1) }]);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.node.set_final_height(1);
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 1).unwrap();
    let addresses = (0..200_000u64).map(|index| Address(hash_value("test/address", &index).0));
    write_addresses(&setup.address_file, addresses.clone());
    let mut address_count = None;
    let append_sender = |commit_count| {
        let state = read_state(&database);
        if state["checkpoint_height"] == 2 {
            address_count = address_count.or(state["address_count"].as_u64());
        } else if commit_count == 1 {
            write_addresses(&setup.address_file, addresses.clone().chain([sender]));
            setup.node.set_final_height(2);
        }
    };
    assert_eq!(run_with(setup.create_config(&database, 2), append_sender).unwrap(), []);
    assert_eq!(read_state(&database)["held_count"], 1);
    assert!(address_count.unwrap() < 200_000, "checkpoint 2 has waited for the registration");
    assert!(database.query_rows("SELECT bucket FROM pawl_staged_addresses").is_empty());
}

#[test]
fn refused_long_list_changes_nothing() {
    let (setup, database) = (create_setup(1, &[0xff]), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let addresses = (0..9000u64).map(|index| Address(hash_value("test/address", &index).0));
    let addresses = addresses.chain([Address([0xff; 32])]).map(|it| (it, None)).collect();
    let start = RegistrationStart::Earliest;
    let result = open_operator(&database).register_addresses(addresses, Role::Own, start);
    assert_error(result, "has the role deposit, expected own");
    assert_eq!(read_state(&database)["address_count"], 1);
    assert!(database.query_rows("SELECT bucket FROM pawl_staged_addresses").is_empty());
}

#[test]
fn rewrite_that_preserves_length_and_modification_time_is_read() {
    let (setup, database) = (create_setup(9, &[0]), TestDatabase::create_sqlite());
    let modification_time = fs::metadata(&setup.address_file).unwrap().modified().unwrap();
    let rewrite_file = |commit_count: usize| {
        setup.watch_recipients(&[commit_count.min(3) as u8]);
        setup.address_file.as_file().set_modified(modification_time).unwrap();
    };
    run_with(setup.create_config(&database, 9), rewrite_file).unwrap();
    assert_all_credited(&setup, &database, 9);
}

fn later_record_skips_only_the_deposits_below_the_start_height(database: TestDatabase) {
    let setup = create_setup(7, &[0, 1, 2, 3]);
    let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[2]);
    let run_service = |database: &TestDatabase, start_height, rescan| {
        let config = setup.create_config(database, 7);
        run_with(ServiceConfig { initial_cursor, start_height, rescan, ..config }, |_| {}).unwrap()
    };
    assert_eq!(run_service(&TestDatabase::create_sqlite(), None, None), setup.list_receipts(7));
    assert_eq!(run_service(&TestDatabase::create_sqlite(), Some(8), None), []);
    setup.watch_recipients(&[9]);
    run_service(&database, Some(6), None);
    setup.watch_recipients(&[0, 1, 2]);
    assert_eq!(run_service(&database, None, None), [60, 61, 70, 72].map(create_receipt));
    assert_eq!(run_service(&database, None, Some(RescanRequest::Complete)), []);
    let rescan = Some(RescanRequest::From(3.into()));
    assert_eq!(run_service(&database, None, rescan), [30, 32, 50].map(create_receipt));
    // A later addition covers what the rescan has added to the range.
    setup.watch_recipients(&[3]);
    assert_eq!(run_service(&database, Some(6), None), [31, 71].map(create_receipt));
}

#[test]
fn corrected_start_height_applies_unless_it_would_skip_a_deposit_of_a_used_database() {
    let (setup, database) = (create_setup(9, &[0, 1, 2, 3]), TestDatabase::create_sqlite());
    let run_from = |start_height, until_height| {
        let config = setup.create_config(&database, until_height);
        run_with(ServiceConfig { start_height: Some(start_height), ..config }, |_| {}).unwrap()
    };
    assert_eq!([run_from(2, 0), run_from(1_000_000, 9)], [[], []]);
    assert_eq!(run_from(7, 9), [70, 71, 72, 90].map(create_receipt));
    assert_eq!(run_from(5, 9), [50, 60, 61].map(create_receipt));

    let database = TestDatabase::create_sqlite();
    setup.run_until(&database, 1).unwrap();
    run_with(ServiceConfig { start_height: Some(7), ..setup.create_config(&database, 9) }, |_| {})
        .unwrap();
    assert_all_credited(&setup, &database, 9);
}

#[test]
fn start_height_and_its_rescan_need_no_checkpoint_of_an_earlier_term() {
    let (setup, database) = (create_setup(9, &[0, 1, 2, 3]), TestDatabase::create_sqlite());
    setup.node.set_first_retained_height(7);
    let config = ServiceConfig { start_height: Some(8), ..setup.create_config(&database, 9) };
    assert_eq!(run_with(config, |_| {}).unwrap(), [create_receipt(90)]);
    assert_eq!(setup.run_rescan(&database, 9).unwrap(), []);
}

#[test]
fn ambiguous_row_blocks_no_other_address_and_is_reported_until_it_is_corrected() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 6), (9, 5), (9, 7)]), TestDatabase::create_sqlite());
    let [marked, first, appended] = [5, 6, 7].map(|byte| Address([byte; 32]));
    let mut text = format!("name,address\nAlice,{first}\n#tag,{marked}\n");
    for (row, expected) in [
        (String::new(), vec![0]),
        (String::new(), vec![0]),
        (format!("Bert,{appended}\n"), vec![0, 2]),
    ] {
        text += &row;
        fs::write(&setup.address_file, &text).unwrap();
        assert_error(setup.run_until(&database, 3), "line 3: a leading `#`");
        assert_eq!(
            database.read_credits(),
            Vec::from_iter(expected.into_iter().map(|it: usize| receipts[it].clone()))
        );
    }
    fs::write(&setup.address_file, text.replace("#tag", "\"#tag\"")).unwrap();
    assert_eq!(setup.run_until(&database, 3).unwrap(), receipts[1..2]);
}

#[test]
fn plain_row_is_registered_although_it_puts_the_earlier_rows_in_doubt() {
    let ((setup, receipts), database) =
        (roles::create_transfers([(9, 7)]), TestDatabase::create_sqlite());
    let [first, second, appended] = [5, 6, 7].map(|byte| Address([byte; 32]));
    let text = format!("id,address\n#1,{first}\n#2,{second}\n");
    fs::write(&setup.address_file, &text).unwrap();
    setup.run_until(&database, 0).unwrap();
    fs::write(&setup.address_file, format!("{text}3,{appended}\n")).unwrap();
    assert_error(setup.run_until(&database, 1), "line 2: a leading `#`");
    assert_eq!(database.read_credits(), receipts);
}
