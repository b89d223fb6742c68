//! Rules V7 and V8.

use std::{fs, time::UNIX_EPOCH};

use pawl_api::{RecoveredEntry, RecoveryInfo, RecoveryLine};
use pawl_certificate::{Address, Hash, Receipt, RecoveredTree, RecoveryLink, RecoveryPoint};
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};
use pawl_deposits::{RecoveryConfig, RescanRequest, ServiceConfig};
use pawl_fixtures::*;
use tempfile::NamedTempFile;

use crate::{Setup, assert_error, run_with, sort_receipts};

const RECOVERY_HEIGHT: usize = 6;

test_on_each_database!(
    only_the_complete_history_of_the_pinned_chain_is_applied,
    a_cursor_above_the_recovery_point_needs_the_count_of_lost_credits,
    an_instance_on_the_previous_chain_stops_without_a_write,
    a_lost_internal_transfer_is_counted,
    a_start_height_skips_the_halted_chain,
    a_recovery_that_a_node_has_denied_is_credited_later,
    a_database_with_a_missing_row_does_not_move,
    rows_from_before_a_recovery_are_missing_until_the_history_restores_them,
    a_database_moves_across_two_recoveries,
    a_late_deposit_of_the_history_does_not_offset_a_missing_row,
    a_rescan_omits_the_history_that_the_database_has_skipped,
    a_recovery_keeps_the_delay_that_the_nodes_reported,
    an_added_address_gets_its_deposits_of_the_halted_chain,
    a_rescan_covers_the_history_before_the_first_credit,
    a_rescan_asks_for_an_unknown_start_of_the_history,
);

pub struct RecoverySetup {
    pub previous: Setup,
    pub next: Setup,
    lines: Vec<String>,
    file: NamedTempFile,
}

/// Appends the first `height` checkpoints of `halted` and their link to `lines`, and returns the
/// recovered chain. Without `has_tree`, the link is one of release 0.2.0.
pub fn recover_chain(
    halted: &TestChain,
    height: usize,
    has_tree: bool,
    lines: &mut Vec<RecoveryLine>,
) -> TestChain {
    lines.extend(halted.entries[..height].iter().cloned().map(|entry| {
        let (checkpoint, receipts) = (entry.certificate.checkpoint, entry.receipts);
        RecoveryLine::Entry(Box::new(RecoveredEntry {
            checkpoint,
            receipts,
            transaction_hashes: Vec::new(),
        }))
    }));
    let leaves = lines.iter().filter_map(|line| match line {
        RecoveryLine::Entry(entry) => Some(entry.compute_leaf()),
        RecoveryLine::Link(_) => None,
    });
    let certificate = halted.get_certificate(height as u64);
    let point = RecoveryPoint {
        chain_id: certificate.checkpoint.chain_id,
        checkpoint_height: certificate.checkpoint.height,
        checkpoint_hash: certificate.checkpoint_hash,
    };
    let tree = has_tree.then(|| RecoveredTree::new(leaves.collect()));
    let link = RecoveryLink { point, genesis_hash: Hash::ZERO, tree };
    lines.push(RecoveryLine::Link(link));
    TestChain::with_recovery(&link, SKEWED_STAKES, 3)
}

impl RecoverySetup {
    fn new() -> Self {
        Self::with_history(TestChain::create_sample(9), |previous, lines| {
            recover_chain(previous, RECOVERY_HEIGHT, true, lines)
        })
    }

    /// The history has a second halted chain, with receipts 400 to 402. Release 0.2.0 recovered the first.
    fn with_two_recoveries() -> Self {
        Self::with_history(TestChain::create_sample(9), |previous, lines| {
            let mut second = recover_chain(previous, RECOVERY_HEIGHT, false, lines);
            second.append_checkpoint(create_receipts(400..403));
            recover_chain(&second, 1, true, lines)
        })
    }

    pub fn with_history(
        previous: TestChain,
        recover: impl FnOnce(&TestChain, &mut Vec<RecoveryLine>) -> TestChain,
    ) -> Self {
        let mut lines = Vec::new();
        let mut next = recover(&previous, &mut lines);
        next.append_checkpoint(create_receipts(500..504));
        let lines = Vec::from_iter(lines.iter().map(|line| serde_json::to_string(line).unwrap()));
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, lines.join("\n")).unwrap();
        Self { previous: Setup::new(previous), next: Setup::new(next), lines, file }
    }

    pub fn create_config(
        &self,
        database: &TestDatabase,
        accepted_lost_credit_count: Option<u64>,
    ) -> ServiceConfig {
        let recovery = Some(RecoveryConfig {
            history_file: self.file.path().into(),
            first_chain_id: Some(self.previous.create_config(database, 1).initial_cursor.chain_id),
            accepted_lost_credit_count,
            history_start: None,
        });
        ServiceConfig { recovery, ..self.next.create_config(database, 1) }
    }

    fn run_recovery(
        &self,
        database: &TestDatabase,
        accepted_lost_credit_count: Option<u64>,
    ) -> anyhow::Result<()> {
        run_with(self.create_config(database, accepted_lost_credit_count), |_| {}).map(drop)
    }

    #[track_caller]
    fn assert_credits(&self, database: &TestDatabase, previous_height: usize) {
        let expected = [self.previous.list_receipts(previous_height), self.next.list_receipts(1)];
        assert_eq!(database.read_credits(), expected.concat());
    }
}

fn only_the_complete_history_of_the_pinned_chain_is_applied(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 2).unwrap();
    let text = setup.lines.join("\n");
    let (receipt_hash, other_hash) =
        (create_receipt(60).transaction_hash.to_string(), Hash([7; 32]).to_string());
    let link = &setup.lines[RECOVERY_HEIGHT];
    for (changed_text, expected) in [
        (text.replace(&setup.lines[0], ""), "does not lead to the recovery point"),
        (text.replace(&setup.lines[2], ""), "height 3 is missing"),
        (text.replace(&setup.lines[5], ""), "height 6 is missing"),
        (text.replace(link, ""), "does not end with the link"),
        (
            text.replace(link, &link.replace(&Hash::ZERO.to_string(), &other_hash)),
            "does not end with the link",
        ),
        (text.replace(&receipt_hash, &other_hash), "root of the receipts"),
        (
            text.replacen("]}}", &format!("],\"transaction_hashes\":[\"{other_hash}\"]}}}}"), 1),
            "not those that the chain id commits to",
        ),
    ] {
        fs::write(&setup.file, changed_text).unwrap();
        assert_error(setup.run_recovery(&database, None), expected);
        assert_eq!(database.read_credits(), setup.previous.list_receipts(2));
    }
    fs::write(&setup.file, text).unwrap();
    setup.run_recovery(&database, None).unwrap();
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}

fn a_cursor_above_the_recovery_point_needs_the_count_of_lost_credits(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    for count in [None, Some(2), Some(4)] {
        assert_error(setup.run_recovery(&database, count), "--accept-lost-credits 3");
    }
    setup.run_recovery(&database, Some(3)).unwrap();
    setup.assert_credits(&database, 7);
}

fn an_instance_on_the_previous_chain_stops_without_a_write(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let result = run_with(setup.previous.create_config(&database, 9), |_| {
        setup.run_recovery(&database, None).unwrap()
    });
    assert_error(result, "the database has moved from chain");
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}

fn a_lost_internal_transfer_is_counted(database: TestDatabase) {
    let mut previous = TestChain::create_sample(RECOVERY_HEIGHT as u64);
    previous.append_checkpoint(vec![Receipt { sender: Address([1; 32]), ..create_receipt(70) }]);
    let setup = RecoverySetup::with_history(previous, |previous, lines| {
        recover_chain(previous, RECOVERY_HEIGHT, true, lines)
    });
    setup.previous.run_until(&database, 7).unwrap();
    assert_error(setup.run_recovery(&database, Some(0)), "--accept-lost-credits 1");
    setup.run_recovery(&database, Some(1)).unwrap();
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}

fn rows_from_before_a_recovery_are_missing_until_the_history_restores_them(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    // The rescan then finds a late deposit to recipient 9, which must not count as a restored row.
    let mut next = setup.next.chain.clone();
    next.append_checkpoint(vec![Receipt { recipient: Address([9; 32]), ..create_receipt(600) }]);
    let setup = RecoverySetup { next: Setup::new(next), ..setup };
    setup.run_recovery(&database, Some(3)).unwrap();
    setup.next.run_until(&database, 2).unwrap();
    setup.next.watch_recipients(&[0, 1, 2, 3, 9]);
    // Row 10 is a lost credit, which no history has.
    database.execute_sql("DELETE FROM pawl_credits WHERE id IN (2, 10)");
    assert_error(setup.next.run_rescan(&database, 2), "add --recovery-history");
    assert_error(setup.next.run_until(&database, 2), "the database is inconsistent");
    let config = ServiceConfig {
        rescan: Some(RescanRequest::Complete),
        ..setup.create_config(&database, None)
    };
    assert_error(run_with(config, |_| {}), "--accept-missing-rows 1");
    assert_error(setup.next.run_until(&database, 2), "1 precede a recovery");
    let accept_rows = |count| {
        run_with(
            ServiceConfig {
                accepted_missing_row_count: Some(count),
                ..setup.next.create_config(&database, 2)
            },
            |_| {},
        )
    };
    assert_error(accept_rows(2), "--accept-missing-rows 1");
    accept_rows(1).unwrap();
    let mut expected = [setup.previous.list_receipts(7), setup.next.list_receipts(2)].concat();
    expected.remove(9);
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

fn a_database_moves_across_two_recoveries(database: TestDatabase) {
    let setup = RecoverySetup::with_two_recoveries();
    setup.previous.run_until(&database, 2).unwrap();
    let expected = [
        setup.previous.list_receipts(RECOVERY_HEIGHT),
        create_receipts(400..403),
        create_receipts(500..504),
    ];
    for database in [database, TestDatabase::create_sqlite()] {
        setup.run_recovery(&database, None).unwrap();
        assert_eq!(database.read_credits(), expected.concat());
    }
}

#[test]
fn history_yields_the_deposits_after_each_cursor_that_it_contains() {
    let setup = RecoverySetup::with_two_recoveries();
    let (previous, next) =
        (&setup.previous.chain, StreamCursor::from_committee(&setup.next.chain.committees[0]));
    let history = RecoveryHistory::open(setup.file.path(), next.chain_id).unwrap();
    let read_receipts = |cursor: StreamCursor| {
        let deposits = history.read_deposits_after(&cursor)?.flat_map(Result::unwrap);
        Ok::<_, RecoveryError>(Vec::from_iter(deposits.map(|deposit| deposit.receipt)))
    };
    let all = [setup.previous.list_receipts(RECOVERY_HEIGHT), create_receipts(400..403)].concat();
    let after_checkpoint =
        |height| StreamCursor::from_checkpoint(&previous.get_certificate(height).checkpoint);
    let cursors = (1..=RECOVERY_HEIGHT as u64).map(after_checkpoint);
    for cursor in cursors.chain(previous.committees[..3].iter().map(StreamCursor::from_committee)) {
        let skipped_count = setup.previous.list_receipts(cursor.checkpoint_height as usize).len();
        assert_eq!(read_receipts(cursor).unwrap(), all[skipped_count..], "{cursor:?}");
    }
    let fork = previous.certify_variant(3, |checkpoint| checkpoint.round += 1).checkpoint;
    for cursor in [after_checkpoint(7), StreamCursor::from_checkpoint(&fork)] {
        assert!(matches!(read_receipts(cursor), Err(RecoveryError::CursorNotOnHistory(_))));
    }
    assert!(matches!(read_receipts(next), Err(RecoveryError::WrongChain { .. })));
}

fn a_late_deposit_of_the_history_does_not_offset_a_missing_row(database: TestDatabase) {
    let setup = RecoverySetup::new();
    [&setup.previous, &setup.next].iter().for_each(|chain| chain.watch_recipients(&[0, 1, 3]));
    setup.previous.run_until(&database, 7).unwrap();
    setup.run_recovery(&database, Some(2)).unwrap();
    // Checkpoint 7 is lost, so no history has this row.
    let hash = create_receipt(71).transaction_hash;
    database.execute_sql(&format!("DELETE FROM pawl_credits WHERE transaction_hash = '{hash}'"));
    setup.next.watch_recipients(&[0, 1, 2, 3]);
    let rescan = Some(RescanRequest::Complete);
    let config = ServiceConfig { rescan, ..setup.create_config(&database, None) };
    assert_error(run_with(config, |_| {}), "--accept-missing-rows 1");
    assert!(database.read_credits().contains(&create_receipt(10)));
}

fn a_rescan_omits_the_history_that_the_database_has_skipped(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let config = ServiceConfig { start_height: Some(1), ..setup.next.create_config(&database, 1) };
    run_with(config, |_| {}).unwrap();
    for rescan in [RescanRequest::Complete, RescanRequest::FromHeight(1)].map(Some) {
        run_with(ServiceConfig { rescan, ..setup.create_config(&database, None) }, |_| {}).unwrap();
        setup.assert_credits(&database, 0);
    }
}

#[test]
fn a_new_database_waits_until_a_node_says_whether_the_chain_is_recovered() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    let RecoveryLine::Link(link) = serde_json::from_str(setup.lines.last().unwrap()).unwrap()
    else {
        panic!("a history ends with a link")
    };
    let info = RecoveryInfo { links: vec![link], has_history: true };
    setup.next.node.set_recovery_answers([None, Some(info)]);
    assert_error(setup.next.run_until(&database, 1), "continues the halted chain");
    assert_eq!(database.read_credits(), []);
}

fn a_database_with_a_missing_row_does_not_move(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 10");
    assert_error(
        setup.run_recovery(&database, Some(2)),
        "may be credits that the recovery has lost",
    );
    setup.previous.run_rescan(&database, 7).unwrap();
    assert_error(setup.run_recovery(&database, Some(2)), "--accept-lost-credits 3");
}

pub fn edit_state(
    database: &TestDatabase,
    edit: impl FnOnce(&mut serde_json::Map<String, serde_json::Value>),
) {
    let mut state =
        serde_json::from_str(&database.query_rows("SELECT cursor FROM pawl_cursor")[0][0]).unwrap();
    edit(&mut state);
    database.execute_sql(&format!(
        "UPDATE pawl_cursor SET cursor = '{}'",
        serde_json::Value::from(state)
    ));
}

fn a_recovery_keeps_the_delay_that_the_nodes_reported(database: TestDatabase) {
    let setup = RecoverySetup::with_history(TestChain::create_sample(9), |previous, lines| {
        let mut next = recover_chain(previous, RECOVERY_HEIGHT, true, lines);
        next.enable_version_2(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        next
    });
    setup.previous.run_until(&database, 2).unwrap();
    let delay_ms = 2 * setup.next.chain.parameters.unwrap().confirmation_delay_ms;
    edit_state(&database, |state| state["reported_confirmation_delay_ms"] = delay_ms.into());
    assert_error(setup.run_recovery(&database, None), "the confirmation delay of term 0");
    assert_eq!(database.read_credits(), setup.previous.list_receipts(RECOVERY_HEIGHT));
}

fn an_added_address_gets_its_deposits_of_the_halted_chain(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.watch_recipients(&[0]);
    setup.previous.run_until(&database, 5).unwrap();
    // The first addition accompanies the move, and the second follows it.
    for recipients in [&[0, 1][..], &[0, 1, 2]] {
        setup.next.watch_recipients(recipients);
        let (config, rescan) =
            (setup.create_config(&database, None), Some(RescanRequest::Complete));
        run_with(ServiceConfig { rescan, ..config }, |_| {}).unwrap();
        let mut expected =
            [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)].concat();
        expected.retain(|receipt| recipients.contains(&receipt.recipient.0[0]));
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
    }
}

/// Moves a database that started at `term` and watches only recipient 0, and removes
/// what release 0.2.0 did not store. Returns the configuration of a rescan for all recipients.
fn move_without_history_start(
    setup: &RecoverySetup,
    database: &TestDatabase,
    term: usize,
) -> ServiceConfig {
    [&setup.previous, &setup.next].iter().for_each(|chain| chain.watch_recipients(&[0]));
    let config = setup.previous.create_config(database, 5);
    let initial_cursor = StreamCursor::from_committee(&setup.previous.chain.committees[term]);
    let start_height = Some(initial_cursor.checkpoint_height + 1);
    run_with(ServiceConfig { initial_cursor, start_height, ..config }, |_| {}).unwrap();
    setup.run_recovery(database, None).unwrap();
    edit_state(database, |state| {
        state.retain(|name, _| !name.contains("history") && name != "previous_chain_last_change_id")
    });
    setup.next.watch_recipients(&[0, 1, 2, 3]);
    ServiceConfig { rescan: Some(RescanRequest::Complete), ..setup.create_config(database, None) }
}

fn a_rescan_covers_the_history_before_the_first_credit(database: TestDatabase) {
    let setup = RecoverySetup::new();
    run_with(move_without_history_start(&setup, &database, 0), |_| {}).unwrap();
    let expected =
        [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)].concat();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

fn a_rescan_asks_for_an_unknown_start_of_the_history(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let mut config = move_without_history_start(&setup, &database, 1);
    assert_error(run_with(config.clone(), |_| {}), "add --history-start");
    let chain_id = setup.previous.chain.committees[0].get_record().chain_id;
    config.recovery.as_mut().unwrap().history_start = Some((chain_id, 4));
    run_with(config, |_| {}).unwrap();
    let expected =
        [&setup.previous.list_receipts(RECOVERY_HEIGHT)[6..], &setup.next.list_receipts(1)]
            .concat();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

fn a_start_height_skips_the_halted_chain(database: TestDatabase) {
    let setup = RecoverySetup::new();
    run_with(
        ServiceConfig { start_height: Some(2), ..setup.create_config(&database, None) },
        |_| {},
    )
    .unwrap();
    assert_eq!(database.read_credits(), []);
}

fn a_recovery_that_a_node_has_denied_is_credited_later(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.next.run_until(&database, 1).unwrap();
    let chain_id = setup.next.chain.committees[0].get_record().chain_id;
    let links = RecoveryHistory::open(setup.file.path(), chain_id).unwrap().list_links();
    let mut chain = setup.next.chain.clone();
    chain.append_checkpoint(Vec::new());
    let honest = Setup::new(chain);
    honest
        .node
        .set_recovery_answers([None, Some(RecoveryInfo { links, ..RecoveryInfo::default() })]);
    // The service never reaches checkpoint 3, so that error comes from the background.
    assert_error(honest.run_until(&database, 3), "continues the halted chain");
    setup.run_recovery(&database, None).unwrap();
    let expected = [setup.next.list_receipts(1), setup.previous.list_receipts(RECOVERY_HEIGHT)];
    assert_eq!(database.read_credits(), expected.concat());
}

#[test]
fn history_with_an_unknown_start_is_rescanned_only_on_request_and_if_complete() {
    let setup = RecoverySetup::with_history(TestChain::create_sample(9), |previous, lines| {
        recover_chain(previous, RECOVERY_HEIGHT, false, lines)
    });
    let database = TestDatabase::create_sqlite();
    let mut config = move_without_history_start(&setup, &database, 1);
    run_with(ServiceConfig { rescan: None, ..config.clone() }, |_| {}).unwrap();
    config.recovery.as_mut().unwrap().first_chain_id = None;
    assert_error(run_with(config, |_| {}), "omitted any chain before");
}

#[test]
fn listing_a_wallet_credits_no_sweep_of_the_halted_chain() {
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(vec![pawl_certificate::Receipt {
        sender: pawl_certificate::Address([8; 32]),
        recipient: pawl_certificate::Address([7; 32]),
        ..create_receipt(0)
    }]);
    let setup = RecoverySetup::with_history(chain, |it, lines| recover_chain(it, 1, true, lines));
    let database = TestDatabase::create_sqlite();
    for recipients in [&[6, 8][..], &[6]] {
        setup.previous.watch_recipients(recipients);
        let config = setup.previous.create_config(&database, 1);
        run_with(ServiceConfig { should_prune_addresses: true, ..config }, |_| {}).unwrap();
    }
    for recipients in [&[6, 7][..], &[5, 6, 7]] {
        setup.next.watch_recipients(recipients);
        setup.run_recovery(&database, None).unwrap();
        assert_eq!(database.read_credits(), []);
    }
}

#[test]
fn recovered_network_repeats_no_credit_and_needs_a_complete_database() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    chain.append_checkpoint(create_receipts(30..34));
    let next = Setup::new(chain);
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 2));
    let config = ServiceConfig { previous_chain, ..next.create_config(&database, 1) };
    previous.run_until(&database, 1).unwrap();
    assert_error(run_with(config.clone(), |_| {}), "the nodes run the built-in chain");
    next.node.set_network("litecoin");
    assert_error(run_with(config.clone(), |_| {}), "the database ends at checkpoint 1");
    previous.run_until(&database, 3).unwrap();
    let deferred =
        ServiceConfig { address_file: None, should_defer_indexes: true, ..config.clone() };
    assert_error(run_with(deferred, |_| {}), "without --defer-indexes");
    assert_eq!(run_with(config.clone(), |_| {}).unwrap(), [create_receipt(33)]);
    let rescan = Some(RescanRequest::Complete);
    assert_eq!(run_with(ServiceConfig { rescan, ..config }, |_| {}).unwrap(), []);
}

#[test]
fn displaced_deposit_that_is_mined_after_a_new_credit_gets_no_second_row() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.run_until(&database, 3).unwrap();
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    [33, 30].into_iter().for_each(|id| chain.append_checkpoint(vec![create_receipt(id)]));
    let next = Setup::new(chain);
    next.node.set_network("litecoin");
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 2));
    let run_until = |height, should_defer_indexes| {
        let config = next.create_config(&database, height);
        run_with(
            ServiceConfig { address_file: None, previous_chain, should_defer_indexes, ..config },
            |_| {},
        )
    };
    assert_eq!(run_until(1, false).unwrap(), [create_receipt(33)]);
    let expected = database.read_credits();
    assert_error(run_until(2, true), "after --previous-chain, only the unique index");
    assert_eq!(run_until(2, false).unwrap(), []);
    assert_eq!(database.read_credits(), expected);
}

#[test]
#[ignore = "a node can deny a recovery without proof"]
fn open_defect_new_database_detects_a_recovery_that_every_node_denies() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    assert_error(setup.next.run_until(&database, 1), "continues the halted chain");
}

/// Returns a database at the recovery point whose automatic rescan of the recipients 0 to 3 is pending.
fn create_pending_rescan() -> (RecoverySetup, TestDatabase) {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    setup.previous.watch_recipients(&[9]);
    let config = setup.previous.create_config(&database, RECOVERY_HEIGHT as u64);
    run_with(config.clone(), |_| {}).unwrap();
    setup.previous.watch_recipients(&[0, 1, 2, 3]);
    assert_error(
        pawl_deposits::run_service(config, |_| anyhow::bail!("interrupted")),
        "interrupted",
    );
    (setup, database)
}

#[test]
fn recovery_completes_a_pending_automatic_rescan() {
    let (setup, database) = create_pending_rescan();
    setup.run_recovery(&database, None).unwrap();
    let expected = [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)];
    assert_eq!(database.read_credits(), expected.concat());
}

#[test]
#[ignore = "the recovered network proves no receipt before its anchor"]
fn open_defect_added_address_gets_its_deposits_of_the_previous_network() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.watch_recipients(&[9]);
    previous.run_until(&database, 3).unwrap();
    let mut chain = TestChain::new("recovered", SKEWED_STAKES, 3);
    chain.append_checkpoint(Vec::new());
    let next = Setup::new(chain);
    next.node.set_network("litecoin");
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 3));
    run_with(ServiceConfig { previous_chain, ..next.create_config(&database, 1) }, |_| {}).unwrap();
    assert_eq!(database.read_credits(), previous.list_receipts(3));
}

#[test]
fn repair_at_a_recovery_counts_its_rows_although_an_address_is_added() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    setup.previous.run_until(&database, RECOVERY_HEIGHT as u64).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 2");
    setup.next.watch_recipients(&[0, 1, 2, 3, 9]);
    let rescan = Some(RescanRequest::Complete);
    run_with(ServiceConfig { rescan, ..setup.create_config(&database, None) }, |_| {}).unwrap();
    let expected = [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)];
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected.concat()));
}

#[test]
fn automatic_rescan_at_a_recovery_covers_only_the_added_addresses() {
    let (setup, database) = create_pending_rescan();
    // Release 0.3.0 added addresses without a rescan.
    edit_state(&database, |state| {
        state["rescan"] = serde_json::Value::Null;
        state["first_unscanned_change_id"] = serde_json::Value::Null;
    });
    let expected = [database.read_credits(), setup.next.list_receipts(1)];
    setup.next.watch_recipients(&[8]);
    setup.run_recovery(&database, None).unwrap();
    assert_eq!(database.read_credits(), expected.concat());
}

#[test]
#[ignore = "the database cannot distinguish a retired address from one that was listed by mistake"]
fn open_defect_automatic_rescan_at_a_recovery_covers_a_pruned_address() {
    for rescan in [None, Some(RescanRequest::Complete)] {
        let (setup, database) = create_pending_rescan();
        setup.next.node.enable_status();
        setup.next.watch_recipients(&[9]);
        let config = setup.create_config(&database, None);
        run_with(ServiceConfig { should_prune_addresses: true, rescan, ..config }, |_| {}).unwrap();
        setup.assert_credits(&database, RECOVERY_HEIGHT);
    }
}
