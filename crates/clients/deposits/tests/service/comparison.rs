//! The comparison of the accounting's keys with the tables.

use std::fs;

use pawl_deposits::{DifferenceKind::*, read_transfer_keys};
use pawl_fixtures::*;
use tempfile::NamedTempFile;

use crate::{roles::create_transfers, *};

test_on_each_database!(each_kind_of_difference_is_reported);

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
    ] {
        assert_eq!(read_text(template).unwrap(), [(hash, 1)], "{template}");
    }
    for template in ["$:1\n$\n", "$:1\n$:1:2\n", "$:1\n0x12:1\n", "$:1\n$:-1\n"] {
        assert_error(read_text(template), "line 2: expected HASH:INDEX");
    }
}
