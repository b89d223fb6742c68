//! A restore changes no transfer's outcome, and loses no registration, whatever its source.

use crate::{roles::create_transfers, *};

test_on_each_database!(
    addresses_of_an_earlier_file_survive_a_restore,
    held_transfer_stays_held_after_a_restore_although_a_later_role_would_credit_it,
);

/// Address 7 is own when it is paid, and so is 8 when it pays. The last two transfers follow the corrections.
fn held_transfer_stays_held_after_a_restore_although_a_later_role_would_credit_it(
    database: TestDatabase,
) {
    let (setup, [to_own, from_own, resolved, first, second]) =
        create_transfers([(9, 7), (8, 1), (8, 1), (9, 7), (8, 1)]);
    setup.list_own_addresses(&[7, 8]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    setup.run_until(&database, 3).unwrap();
    open_operator(&database).resolve_transfer(get_transfer_key(&resolved), false).unwrap();
    set_role(&database, 7, Role::Deposit);
    set_role(&database, 8, Role::Foreign);
    let check_rows = || {
        setup.run_until(&database, 5).unwrap();
        assert_eq!(database.read_credits(), [first.clone(), second.clone()]);
        assert_eq!(
            database.read_transfers("pawl_held_transfers"),
            [to_own.clone(), from_own.clone()]
        );
    };
    check_rows();
    database.execute_sql("DELETE FROM pawl_internal_transfers");
    check_rows();
    restore_backup(&database, 0);
    check_rows();
    open_operator(&database).resolve_transfer(get_transfer_key(&to_own), true).unwrap();
    restore_backup(&database, 0);
    setup.run_until(&database, 5).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(vec![to_own, first, second]));
    assert_eq!(database.read_transfers("pawl_invalid_credits"), []);
}

#[test]
fn transfer_to_a_descriptor_stays_held_after_a_restore_although_its_role_was_corrected() {
    let (setup, database) = (descriptors::create_deposits(&[&[0]]), TestDatabase::create_sqlite());
    let mut wallet = descriptors::create_wallet(5);
    let mut set_role = |role| {
        wallet[0].role = role;
        open_operator(&database).set_descriptor_roles(&wallet).unwrap();
    };
    run_with(descriptors::create_config(&setup, &database, 0, 5), |_| {}).unwrap();
    set_role(Role::Own);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    setup.run_until(&database, 1).unwrap();
    set_role(Role::Deposit);
    restore_backup(&database, 0);
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);
    assert_eq!(read_state(&database)["held_count"], 1);
}

#[test]
fn all_addresses_starts_at_its_original_checkpoint_after_a_restore() {
    let ((setup, [held, _, deposit]), database) =
        (create_transfers([(0, 1), (9, 5), (9, 5)]), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    setup.run_until(&database, 2).unwrap();
    for _ in 0..2 {
        let credits = run_with(enable_wildcard(setup.create_config(&database, 3)), |_| {}).unwrap();
        assert_eq!(credits, std::slice::from_ref(&deposit));
        assert_eq!(database.read_transfers("pawl_held_transfers"), std::slice::from_ref(&held));
        restore_backup(&database, 0);
    }
}

fn addresses_of_an_earlier_file_survive_a_restore(database: TestDatabase) {
    let (setup, [deposit, held]) = create_transfers([(9, 5), (8, 1)]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    setup.watch_recipients(&[5]);
    setup.list_own_addresses(&[8]);
    setup.run_until(&database, 0).unwrap();
    setup.watch_recipients(&[0]);
    setup.list_own_addresses(&[]);
    restore_backup(&database, 0);
    assert_eq!(setup.run_until(&database, 2).unwrap(), [deposit]);
    assert_eq!(database.read_transfers("pawl_held_transfers"), [held]);
    assert_eq!(database.query_rows("SELECT CAST(count(*) AS text) FROM pawl_commands"), [["2"]]);
}

#[test]
fn descriptor_of_earlier_options_survives_a_restore() {
    let (setup, database) =
        (descriptors::create_deposits(&[&[], &[1]]), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    run_with(descriptors::create_config(&setup, &database, 1, 5), |_| {}).unwrap();
    restore_backup(&database, 0);
    assert_eq!(setup.run_until(&database, 2).unwrap(), setup.list_receipts(2));
}

#[test]
fn service_starts_after_a_restore_that_replays_several_roles_of_a_descriptor() {
    let (setup, database) =
        (descriptors::create_deposits(&[&[], &[1]]), TestDatabase::create_sqlite());
    let mut wallet = descriptors::create_wallet(5);
    let mut set_role = |role| {
        wallet[0].role = role;
        open_operator(&database).set_descriptor_roles(&wallet).unwrap();
        setup.run_until(&database, 1).unwrap();
    };
    run_with(descriptors::create_config(&setup, &database, 1, 5), |_| {}).unwrap();
    set_role(Role::Foreign);
    create_backup(&database, 0);
    set_role(Role::Own);
    set_role(Role::Deposit);
    restore_backup(&database, 0);
    let credits = run_with(descriptors::create_config(&setup, &database, 2, 5), |_| {});
    assert_eq!(credits.unwrap(), setup.list_receipts(2));
}

/// The recorded start time of the server stands for an earlier run, and the path for another host.
#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn restart_of_the_server_fails_readiness_until_each_journal_is_compared() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_postgres());
    let journal_directory = Some(database.get_directory().join("other-host"));
    run_with(ServiceConfig { journal_directory, ..setup.create_config(&database, 0) }, |_| {})
        .unwrap();
    edit_state(&database, |state| state["command_log"]["journals"][0]["path"] = "/absent".into());
    setup.run_until(&database, 0).unwrap();
    let start_time =
        &database.query_rows("SELECT extract(epoch FROM pg_postmaster_start_time())::text")[0][0];
    database.execute_sql(&format!(
        "UPDATE pawl_cursor SET cursor = replace(cursor, '{start_time}', '1')"
    ));
    assert_error(setup.run_until(&database, 0), "may lack commands of the journal /absent");
}

/// Two databases share a journal directory, and each has one address of its own.
#[test]
fn successor_of_a_conflict_takes_no_registry_by_a_guess_and_misses_none() {
    let (setup, directory) =
        (descriptors::create_deposits(&[&[], &[], &[]]), tempfile::tempdir().unwrap());
    let share_directory =
        |config| ServiceConfig { journal_directory: Some(directory.path().into()), ..config };
    let databases = [5, 6].map(|byte| {
        let database = TestDatabase::create_sqlite();
        run_with(share_directory(setup.create_config(&database, 3)), |_| {}).unwrap();
        register(&database, byte, Role::Deposit, RegistrationStart::Unused).unwrap();
        database
    });
    setup.node.set_conflict(Some(setup.chain.create_conflict(2)));
    for database in &databases {
        assert_error(
            run_with(share_directory(setup.create_config(database, 9)), |_| {}),
            "conflict",
        );
    }
    let deposits = [5, 6]
        .map(|byte| Receipt { recipient: Address([byte; 32]), ..create_receipt(byte.into()) });
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    chain.append_checkpoint(deposits.to_vec());
    let next = Setup::new(chain);
    next.node.set_network("litecoin-regtest");
    // An instance with another directory is the first to start on the second successor.
    for (index, database) in databases.iter().enumerate() {
        let successor = TestDatabase::create_sqlite();
        if index == 1 {
            next.run_until(&successor, 0).unwrap();
        }
        let run_service = || run_with(share_directory(next.create_config(&successor, 1)), |_| {});
        assert_error(run_service(), "crediting waits");
        let path = read_state(database)["command_log"]["journals"][0]["path"].take();
        open_operator(&successor).accept_journal(path.as_str().unwrap().as_ref()).unwrap();
        assert_eq!(open_operator(&successor).forget_journals().unwrap().len(), 1);
        assert_eq!(run_service().unwrap(), deposits[index..=index]);
    }
}

#[test]
fn credit_of_a_lookahead_that_was_limited_later_survives_a_restore() {
    let (setup, database) =
        (descriptors::create_deposits(&[&[], &[15]]), TestDatabase::create_sqlite());
    let run_until = |height, lookahead| {
        run_with(descriptors::create_config(&setup, &database, height, lookahead), |_| {}).unwrap()
    };
    run_until(1, 5);
    create_backup(&database, 0);
    assert_eq!(run_until(2, 20), setup.list_receipts(2));
    open_operator(&database)
        .limit_lookaheads(&descriptors::create_wallet(5), 5.try_into().unwrap())
        .unwrap();
    restore_backup(&database, 0);
    assert_eq!(run_until(2, 5), setup.list_receipts(2));
}

/// The first backup precedes the credit, and the second its dispute.
#[test]
fn disputed_credit_stays_so_after_a_restore_although_its_sender_became_foreign() {
    let ((setup, sweeps), database) = (create_transfers([(8, 1)]), TestDatabase::create_sqlite());
    for height in 0..2 {
        setup.run_until(&database, height).unwrap();
        create_backup(&database, height);
    }
    register(&database, 8, Role::Own, RegistrationStart::Earliest).unwrap();
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 8, Role::Foreign);
    for index in [1, 0] {
        restore_backup(&database, index);
        assert_eq!(setup.run_until(&database, 1).unwrap(), []);
        assert_eq!(database.read_transfers("pawl_invalid_credits"), sweeps);
        assert_eq!(read_state(&database)["credit_reviews"]["pending_count"], 1);
    }
}

/// Index 8 is within the lookahead only once the file has listed index 4.
#[test]
fn index_that_an_earlier_file_has_used_survives_a_restore() {
    let (setup, database) =
        (descriptors::create_deposits(&[&[], &[8]]), TestDatabase::create_sqlite());
    let run_until = |height| {
        let address_file = Some(setup.address_file.path().into());
        run_with(
            ServiceConfig {
                address_file,
                ..descriptors::create_config(&setup, &database, height, 5)
            },
            |_| {},
        )
        .unwrap()
    };
    run_until(1);
    create_backup(&database, 0);
    write_addresses(
        &setup.address_file,
        [descriptors::create_payment(descriptors::CUSTOMER, 0, 4, "").recipient],
    );
    assert_eq!(run_until(2), setup.list_receipts(2));
    setup.watch_recipients(&[0]);
    restore_backup(&database, 0);
    assert_eq!(run_until(2), setup.list_receipts(2));
}
