//! The comparison of the accounting's keys with the tables.

use std::fs;

use pawl_deposits::{DifferenceKind::*, read_transfer_keys};
use pawl_fixtures::*;
use tempfile::NamedTempFile;

use crate::{roles::create_transfers, *};

test_on_each_database!(
    each_kind_of_difference_is_reported,
    credit_that_a_restored_role_has_caused_is_invalid_until_it_is_reversed
);

fn each_kind_of_difference_is_reported(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(9, 0), (9, 0), (0, 1), (9, 0), (9, 0), (9, 9)]);
    setup.run_until(&database, 6).unwrap();
    let [unbooked, repeated, held, booked, recent, foreign] =
        receipts.each_ref().map(get_transfer_key);
    let mut operator = open_operator(&database);
    assert_eq!(operator.compare_keys(&[unbooked, repeated, booked, recent], None).unwrap(), []);
    let last_id = operator.resolve_transfer(booked, true).unwrap().id;
    let differences =
        operator.compare_keys(&[repeated, held, booked, foreign, repeated], Some(last_id));
    assert_eq!(
        Vec::from_iter(
            differences
                .unwrap()
                .iter()
                .map(|it| (it.difference, (it.transaction_hash, it.output_index)))
        ),
        [(Unbooked, unbooked), (Repeated, repeated), (Internal, held), (Absent, foreign)]
    );
}

/// The backup precedes the correction of the cold wallet's role.
fn credit_that_a_restored_role_has_caused_is_invalid_until_it_is_reversed(database: TestDatabase) {
    let (setup, [sweep]) = create_transfers([(9, 0)]);
    setup.run_until(&database, 0).unwrap();
    create_backup(&database, 0);
    set_role(&database, 0, Role::Own);
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);
    restore_backup_without_journal(&database, 0);
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 0, Role::Own);
    let differences =
        open_operator(&database).compare_keys(&[get_transfer_key(&sweep)], None).unwrap();
    assert_eq!(Vec::from_iter(differences.iter().map(|it| it.difference)), [Invalid]);
    assert_eq!(open_operator(&database).compare_keys(&[], None).unwrap(), []);

    // With the wallet in the file of own addresses, the restore causes no credit.
    restore_backup_without_journal(&database, 0);
    setup.list_own_addresses(&[0]);
    assert_eq!(setup.run_until(&database, 1).unwrap(), []);
}

#[test]
fn keys_are_read_as_database_clients_print_them() {
    let (file, hash) = (NamedTempFile::new().unwrap(), create_receipt(0).transaction_hash);
    let read_text = |template: &str| {
        fs::write(&file, template.replace('$', &hash.to_string())).unwrap();
        read_transfer_keys(file.path())
    };
    for template in [
        "$:1",
        "$|1\n\n",
        "\u{feff}transaction_hash,output_index\r\n\"$\",\"1\"\r\n",
        " $ |   1\n",
        "$\t1\n",
        "transaction_hash,output_index\r$,1\r",
    ] {
        assert_eq!(read_text(template).unwrap(), [(hash, 1)], "{template}");
    }
    assert_error(read_text(r#"[{"transaction_hash":"$","output_index":1}]"#), "line 1: expected");
    for template in ["$:1\n$\n", "$:1\n$:1:2\n", "$:1\n0x12:1\n", "$:1\n$:-1\n"] {
        assert_error(read_text(template), "line 2: expected HASH:INDEX");
    }
}
