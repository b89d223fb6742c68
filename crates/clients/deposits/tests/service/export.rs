//! Bundles from `export_bundle`, and what `verify_bundle` refuses.

use std::io::{BufReader, Read};

use pawl_audit::{BundleReport, Refusal, verify_bundle};
use pawl_bitcoin_types::{Network, parse_recipient};
use pawl_certificate::{Amount, BlockId, Committee, Hash};
use pawl_deposits::{PeriodBound, PeriodBound::*, is_temporary_failure};
use serde_json::{Value, json};

use crate::*;

test_on_each_database!(
    bundle_totals_the_valid_credits_of_its_period_for_any_trusted_term,
    export_refuses_an_incomplete_period_and_a_changed_row,
    rows_have_the_certified_block,
    credits_without_a_time_are_exported_beside_an_earlier_one_with_it,
    credits_of_both_histories_get_their_position_in_the_recovered_one,
);

const ADDRESSES: [&str; 2] =
    ["ltc1qw508d6qejxtdg4y5r3zarvary0c5xw7kgmn4n9", "LVuDpNCSSj6pQ7t9Pv6d6sUkLKoqDEVUnJ"];

fn get_start_ms() -> u64 {
    static START_MS: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 3_600_000
    });
    *START_MS
}

/// Checkpoint `h` is certified `h` seconds after the start, and has the receipts `create_receipts(h)`.
fn extend_chain(
    mut chain: TestChain,
    last_height: u64,
    create_receipts: impl Fn(u64) -> Vec<Receipt>,
) -> TestChain {
    chain.enable_version(5, get_start_ms());
    for height in 1..=last_height {
        chain.time_ms = get_start_ms() + 1000 * height;
        chain.append_checkpoint(create_receipts(height));
    }
    chain
}

/// Checkpoint 5 has more than one page of receipts.
fn create_setup() -> Setup {
    let create_checkpoint = |height| match height {
        5 => create_receipts(1000..6000),
        _ => create_receipts(10 * height..10 * height + height % 4),
    };
    Setup::new(extend_chain(TestChain::new("export", SKEWED_STAKES, 3), 11, create_checkpoint))
}

/// Each of 3 checkpoints pays 1.5 LTC and 1 unit to each of `ADDRESSES`, in its first block.
fn create_litecoin_setup() -> Setup {
    let chain = TestChain::with_origin(
        "pawl/bitcoin-genesis",
        &(5_u16, "example", Network::Litecoin),
        SKEWED_STAKES,
        3,
    );
    let create_outputs = |height| {
        let outputs = (0..).zip(ADDRESSES).map(|(index, text)| Receipt {
            recipient: parse_recipient(text).unwrap(),
            amount: Amount(150_000_001),
            output_index: Some(index),
            block: Some(BlockId { height: 2 * height - 1, hash: Hash([height as u8; 32]) }.into()),
            ..create_receipt(height)
        });
        outputs.collect()
    };
    let setup = Setup::new(extend_chain(chain, 3, create_outputs));
    setup.node.set_network("litecoin");
    fs::write(&setup.address_file, ADDRESSES.join("\n") + "\n").unwrap();
    setup
}

fn export(
    setup: &Setup,
    database: &TestDatabase,
    term: usize,
    bounds: [Option<PeriodBound>; 2],
) -> Result<String> {
    // The first node has no checkpoint.
    let empty_node = setup.runtime.block_on(MockNode::start_honest(&setup.chain));
    empty_node.set_final_height(0);
    let urls = [&empty_node.url, &setup.node.url].map(|url| SecretUrl::new(url));
    let mut bytes = Vec::new();
    let result = open_operator(database).export_bundle(
        &urls,
        &setup.chain.committees[term],
        bounds,
        &mut bytes,
    );
    let text = String::from_utf8(bytes)?;
    assert_eq!(text.contains("{\"end\":"), result.is_ok());
    result.map(|_| text)
}

fn verify(committee: &Committee, text: &str) -> Result<BundleReport, Refusal> {
    verify_bundle("bundle", committee, text.as_bytes())
}

fn bundle_totals_the_valid_credits_of_its_period_for_any_trusted_term(database: TestDatabase) {
    let setup = create_setup();
    setup.watch_recipients(&[0, 1]);
    setup.run_until(&database, 10).unwrap();
    // The ids of recipient 2 follow those of later checkpoints, and the credits of recipient 0 are invalid.
    setup.watch_recipients(&[2]);
    setup.run_until(&database, 10).unwrap();
    set_role(&database, 0, Role::Own);
    for (term, bounds, heights) in [
        (0, [None, None], 1..=10),
        (1, [None, None], 1..=10),
        (3, [None, Some(Height(7))], 1..=7),
        (0, [Some(Height(7)), Some(Height(9))], 7..=9),
        (2, [create_time_bound(3), create_time_bound(6)], 3..=6),
        (0, [Some(Height(4)), Some(Height(4))], 4..=4),
    ] {
        let text = export(&setup, &database, term, bounds).unwrap();
        let report = verify(&setup.chain.committees[term], &text).unwrap();
        let receipts =
            Vec::from_iter(heights.flat_map(|it| setup.chain.entries[it - 1].receipts.clone()));
        for byte in 0..4 {
            let recipient = Address([byte; 32]);
            let amounts =
                receipts.iter().filter(|it| it.recipient == recipient && [1, 2].contains(&byte));
            let expected =
                amounts.fold((0, 0), |(count, sum), it| (count + 1, sum + u128::from(it.amount.0)));
            let total = report.totals.get(&recipient).cloned().unwrap_or_default();
            assert_eq!((total.deposit_count, total.amount), expected, "{}", report.period);
        }
        assert_eq!(report.has_used_keys, term != 3 && !receipts.is_empty());
        assert_eq!(
            verify(&setup.chain.committees[(term + 1) % 4], &text).is_ok(),
            receipts.is_empty()
        );
    }
}

fn export_refuses_an_incomplete_period_and_a_changed_row(database: TestDatabase) {
    let setup = create_setup();
    setup.run_until(&database, 7).unwrap();
    let export_period = |from, to| export(&setup, &database, 0, [from, to]);
    assert_error(export_period(None, Some(Height(8))), "only reached checkpoint 7");
    assert_error(
        export_period(None, Some(Time(0..=get_start_ms() + 7000))),
        "the service has only reached",
    );
    assert_error(export_period(Some(Height(3)), Some(Height(2))), "--from is after");
    for id in [20, 21, 1003] {
        let condition = format!("transaction_hash = '{}'", create_receipt(id).transaction_hash);
        database.execute_sql(&format!("UPDATE pawl_credits SET amount = '7' WHERE {condition}"));
        assert_error(export_period(None, None), "is 7 to");
        database.execute_sql(&format!(
            "UPDATE pawl_credits SET amount = '{}' WHERE {condition}",
            1000 + id
        ));
    }
    register(&database, 9, Role::Deposit, RegistrationStart::Earliest).unwrap();
    assert!(is_temporary_failure(&export_period(None, None).unwrap_err()));
}

#[test]
fn period_starts_with_the_database_and_needs_only_its_own_checkpoints() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    run_with(ServiceConfig { start_height: Some(6), ..setup.create_config(&database, 10) }, |_| {})
        .unwrap();
    let export_period = |from, to| export(&setup, &database, 0, [from, to]);
    let report = verify(&setup.chain.committees[0], &export_period(None, None).unwrap()).unwrap();
    assert_eq!(report.period.to_string(), "checkpoints 6 to 10");
    assert_error(export_period(Some(Height(5)), None), "starts at checkpoint 6");
    register(&database, 9, Role::Deposit, RegistrationStart::From(9.into())).unwrap();
    export_period(None, Some(Height(8))).unwrap();
    assert_error(export_period(None, Some(Height(9))), "1 checkpoints are unscanned");
}

fn rows_have_the_certified_block(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(2));
    setup.watch_recipients(&[0, 2]);
    setup.list_own_addresses(&[1]);
    setup.run_until(&database, 2).unwrap();
    let list_blocks = |database: &TestDatabase, table| {
        database
            .query_rows(&format!(
                "SELECT CAST(block_height AS text), block_hash FROM {table} ORDER BY id"
            ))
            .concat()
    };
    let pivots = [1, 2].map(|height| setup.chain.get_certificate(height).checkpoint.get_pivot());
    let [first, second] = pivots.map(|it| [it.height.to_string(), it.hash.to_string()]);
    assert_eq!(list_blocks(&database, "pawl_credits"), [first, second.clone()].concat());
    assert_eq!(list_blocks(&database, "pawl_internal_transfers"), second);

    let database = TestDatabase::create_sqlite();
    create_litecoin_setup().run_until(&database, 2).unwrap();
    let expected = [(1, 1), (1, 1), (3, 2), (3, 2)]
        .map(|(height, byte)| [height.to_string(), Hash([byte; 32]).to_string()]);
    assert_eq!(list_blocks(&database, "pawl_credits"), expected.concat());
}

#[test]
fn bundle_has_real_addresses_and_units_and_refuses_each_alteration() {
    let (setup, database) = (create_litecoin_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 3).unwrap();
    let (text, committee) =
        (export(&setup, &database, 0, [None, None]).unwrap(), &setup.chain.committees[0]);
    let report = verify(committee, &text).unwrap().to_string();
    let rows = Vec::from_iter(
        report.lines().skip(2).map(|it| Vec::from_iter(it.split_whitespace()).join(" ")),
    );
    let [first, second] = ADDRESSES.map(|it| format!("{it} 3 4.50000003 LTC"));
    assert_eq!(rows, [second, first, "total 6 9.00000006 LTC".into()]);

    // The header, a checkpoint and two deposits for each height, and the end.
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let verify_edit = |edit: &dyn Fn(&mut Vec<Value>)| {
        let mut lines = lines.clone();
        edit(&mut lines);
        verify(committee, &String::from_iter(lines.iter().map(|line| format!("{line}\r\n"))))
    };
    verify_edit(&|_| {}).unwrap();
    let assert_refusal = |edit: &dyn Fn(&mut Vec<Value>), expected: &str| {
        let refusal = verify_edit(edit).map(drop).unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    };
    let bitcoin_genesis = const_hex::encode(pawl_certificate::encode(&(
        "pawl/bitcoin-genesis",
        5_u16,
        "example",
        Network::Bitcoin,
    )));
    for (index, pointer, value, expected) in [
        (2, "/deposit/receipt/amount", json!("150000002"), "line 3: deposit"),
        (2, "/deposit/receipt/output_index", json!(5), "receipts_root"),
        (2, "/deposit/receipt/block/height", json!(2), "receipts_root"),
        (2, "/deposit/address", json!(ADDRESSES[1]), "is not its recipient"),
        (
            5,
            "/deposit/address",
            json!("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"),
            "not an address of litecoin",
        ),
        (7, "/checkpoint/certificate/checkpoint/time_ms", json!(1), "line 8: checkpoint 3"),
        (
            7,
            "/checkpoint/certificate/signature",
            lines[1]["checkpoint"]["certificate"]["signature"].clone(),
            "line 8: checkpoint 3",
        ),
        (0, "/bundle/genesis", json!([bitcoin_genesis]), "does not hash to the chain id"),
        (0, "/bundle/genesis", json!([]), "lacks the genesis"),
        (0, "/bundle/period/last_height", json!(2), "outside the period"),
        (0, "/bundle/period/first_time_ms", json!(get_start_ms() + 1001), "outside the period"),
        (0, "/bundle/chain_id", json!(Hash::ZERO), "the bundle is of chain"),
        (0, "/bundle/version", json!(2), "expected 1"),
    ] {
        assert_refusal(
            &|lines| *lines[index].pointer_mut(pointer).unwrap() = value.clone(),
            expected,
        );
    }
    assert_refusal(&|lines| lines[2]["deposit"]["receipt"]["Amount"] = json!("9"), "unreadable");
    assert_refusal(
        &|lines| lines[1]["checkpoint"]["certificate"]["amount"] = json!("9"),
        "no proof covers",
    );
    assert_refusal(&|lines| lines[3] = lines[2].clone(), "repeated");
    assert_refusal(&|lines| drop(lines.splice(4..7, lines[1..4].to_vec())), "repeated");
    assert_refusal(&|lines| lines[5] = lines[2].clone(), "receipts_root");
    assert_refusal(&|lines| lines.extend(lines.clone()), "follows the end");
    for index in 0..lines.len() {
        assert_refusal(&|lines| drop(lines.remove(index)), "bundle: ");
    }
    for length in (0..text.len() - 1).step_by(37) {
        let refusal = verify(committee, &text[..length]).unwrap_err();
        assert!(
            matches!(&refusal, Refusal::Invalid(reason) if reason.contains("truncated")),
            "{length}: {refusal}"
        );
    }
}

#[test]
fn bundle_is_verified_while_it_is_read() {
    let (setup, database) = (create_litecoin_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 3).unwrap();
    let text = export(&setup, &database, 0, [None, None]).unwrap().replace("150000001", "9");
    let reader = BufReader::new(text.as_bytes().chain(std::io::repeat(b'\n')));
    assert!(matches!(
        verify_bundle("bundle", &setup.chain.committees[0], reader),
        Err(Refusal::Invalid(_))
    ));
    let refusal =
        verify_bundle("bundle", &setup.chain.committees[0], BufReader::new(std::io::repeat(b' ')));
    assert!(refusal.unwrap_err().to_string().contains("a line exceeds"));
}

fn create_time_bound(height: u64) -> Option<PeriodBound> {
    let time_ms = get_start_ms() + 1000 * height;
    Some(Time(time_ms..=time_ms))
}

fn count_deposits(bundle: Result<String>) -> usize {
    bundle.unwrap().matches("{\"deposit\":").count()
}

#[test]
fn false_checkpoint_outside_the_period_removes_no_credit() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 7).unwrap();
    let mut chain = setup.chain.clone();
    chain.entries[0].certificate.checkpoint.height = 8;
    assert_error(export(&Setup::new(chain), &database, 0, [None, None]), "false proof");
}

#[test]
fn period_with_skipped_checkpoints_is_refused_although_they_have_credits() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 7).unwrap();
    register(&database, 9, Role::Deposit, RegistrationStart::Earliest).unwrap();
    open_operator(&database).skip_checkpoints(6.into()).unwrap();
    setup.run_until(&database, 7).unwrap();
    for from in [Some(Height(1)), create_time_bound(3), None] {
        assert_error(export(&setup, &database, 0, [from, None]), "starts at checkpoint 6");
    }
    assert_eq!(count_deposits(export(&setup, &database, 0, [Some(Height(6)), None])), 5);
    assert_eq!(count_deposits(export(&setup, &database, 0, [create_time_bound(7), None])), 3);
}

/// Checkpoint 4 has no credit, so only its certificate shows where the database starts.
#[test]
fn times_before_the_start_of_the_database_are_refused() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    run_with(ServiceConfig { start_height: Some(4), ..setup.create_config(&database, 7) }, |_| {})
        .unwrap();
    for term in [0, 3] {
        let export_times = |heights: [Option<u64>; 2]| {
            export(&setup, &database, term, heights.map(|it| it.and_then(create_time_bound)))
        };
        for heights in [[Some(1), Some(3)], [Some(3), None], [None, Some(3)]] {
            assert_error(export_times(heights), "starts at checkpoint 4");
        }
        assert_eq!(count_deposits(export_times([Some(5), Some(6)])), 5002);
    }
}

fn credits_without_a_time_are_exported_beside_an_earlier_one_with_it(database: TestDatabase) {
    let setup = create_setup();
    setup.run_until(&database, 3).unwrap();
    // Release 0.2.0 stored no time, and a later backfill has written the credit of checkpoint 1.
    database.execute_sql("UPDATE pawl_credits SET certified_at = NULL WHERE checkpoint_height > 1");
    assert_eq!(count_deposits(export(&setup, &database, 0, [create_time_bound(3), None])), 3);
}

fn credits_of_both_histories_get_their_position_in_the_recovered_one(database: TestDatabase) {
    let create_history = |ids: [Option<u64>; 3]| {
        let create_checkpoint =
            |height| Vec::from_iter(ids[height as usize - 1].map(create_receipt));
        extend_chain(TestChain::new("export", SKEWED_STAKES, 3), 3, create_checkpoint)
    };
    let setup = crate::recovery::RecoverySetup::with_history(
        create_history([Some(0), Some(1), None]),
        |_, lines| {
            crate::recovery::recover_chain(
                &create_history([Some(1), None, Some(0)]),
                3,
                true,
                lines,
            )
        },
    );
    let read_positions = |database: &TestDatabase| {
        database.query_rows(
            "SELECT CAST(checkpoint_height AS text), CAST(certified_at AS text), coalesce(block_hash, '')
             FROM pawl_credits WHERE certified_at IS NOT NULL ORDER BY transaction_hash",
        )
    };
    setup.previous.run_until(&database, 3).unwrap();
    setup.run_recovery(&database, Some(0)).unwrap();
    let actual = read_positions(&database);
    database.execute_sql("DELETE FROM pawl_credits");
    setup.run_recovery(&database, None).unwrap();
    assert_eq!(actual, read_positions(&database));
    assert!(actual.len() >= 2);
}

#[test]
fn export_waits_for_the_backfill() {
    let (setup, database) = (create_setup(), TestDatabase::create_sqlite());
    setup.watch_recipients(&[0]);
    setup.run_until(&database, 3).unwrap();
    register(&database, 2, Role::Deposit, RegistrationStart::Earliest).unwrap();
    let mut is_first_attempt = true;
    let bundle = open_operator(&database).wait_for_backfill(|_| {
        let result = export(&setup, &database, 0, [None, None]);
        if std::mem::take(&mut is_first_attempt) {
            assert!(result.as_ref().is_err_and(is_temporary_failure));
            setup.run_until(&database, 3).unwrap();
        }
        result
    });
    let expected = setup.list_receipts(3).into_iter().filter(|it| it.recipient.0[0] % 2 == 0);
    assert_eq!(count_deposits(bundle), expected.count());
}
