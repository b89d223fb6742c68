//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use pawl_audit::verify_bundle;
use serde_json::Value;

use crate::{
    descriptors::{CUSTOMER, create_payment},
    *,
};

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a bundle without one of its deposits verifies")]
fn open_defect_bundle_with_a_missing_line_and_a_lowered_count_is_refused() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    setup.run_until(&database, 3).unwrap();
    let (urls, committee, mut bytes) =
        ([SecretUrl::new(&setup.node.url)], &setup.chain.committees[0], Vec::new());
    open_operator(&database).export_bundle(&urls, committee, [None, None], &mut bytes).unwrap();
    verify_bundle("bundle", committee, &bytes[..]).unwrap();
    let text = String::from_utf8(bytes).unwrap();
    let mut lines: Vec<Value> = text.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    assert!(lines.remove(2)["deposit"].is_object());
    let count = &mut lines.last_mut().unwrap()["end"]["deposit_count"];
    *count = (count.as_u64().unwrap() - 1).into();
    let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
    let result = verify_bundle("bundle", committee, text.as_bytes());
    assert!(result.is_err(), "a bundle without one of its deposits verifies");
}

/// The scan for the descriptor takes one commit for each of 30 terms.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a new deposit waits for the whole scan")]
fn open_defect_crediting_continues_while_a_descriptor_is_added() {
    const SCANNED_HEIGHT: u64 = 90;
    let create_deposit = |height| create_payment(CUSTOMER, 0, 0, height);
    let new_deposit = Receipt { recipient: Address([0; 32]), ..create_deposit(0) };
    let deposits = (1..=SCANNED_HEIGHT).map(create_deposit).chain([new_deposit.clone()]);
    let (setup, database) =
        (descriptors::create_setup(deposits.map(|it| vec![it])), TestDatabase::create_sqlite());
    setup.run_until(&database, SCANNED_HEIGHT).unwrap();
    let descriptors = descriptors::create_wallet(5);
    let config =
        ServiceConfig { descriptors, ..setup.create_config(&database, SCANNED_HEIGHT + 1) };
    let credits = run_with(config, |_| {}).unwrap();
    assert_eq!(credits.len() as u64, SCANNED_HEIGHT + 1);
    assert!(credits.last() != Some(&new_deposit), "a new deposit waits for the whole scan");
}

/// The first commit of the second start shows whether the new file was staged before it.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a deposit waits for the whole file")]
fn open_defect_crediting_continues_while_a_changed_file_is_read() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(2)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    let create_address =
        |index: u32| Address(pawl_certificate::hash_value("test/address", &index).0);
    write_addresses(&setup.address_file, (0..100_000).map(create_address));
    _ = run_service(setup.create_config(&database, 2), |_| anyhow::bail!("stop"));
    let record = &read_state(&database)["file_records"][2];
    assert!(record["staged_count"] != 100_000, "a deposit waits for the whole file");
}
