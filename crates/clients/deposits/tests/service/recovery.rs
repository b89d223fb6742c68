//! Rules V7 and V8.

use std::{fs, time::UNIX_EPOCH};
use std::{io::Write, os::fd::AsRawFd};

use pawl_api::{RecoveredEntry, RecoveryLine};
use pawl_certificate::{Address, Hash, Receipt, RecoveredTree, RecoveryLink, RecoveryPoint};
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};
use pawl_deposits::{RecoveryConfig, RescanRequest, ServiceConfig, export_history};
use pawl_fixtures::*;
use tempfile::NamedTempFile;

use crate::*;

const RECOVERY_HEIGHT: usize = 6;

test_on_each_database!(
    only_the_complete_history_of_the_pinned_chain_is_applied,
    a_cursor_above_the_recovery_point_needs_the_count_of_lost_credits,
    an_instance_on_the_previous_chain_stops_without_a_write,
    a_lost_internal_transfer_is_counted,
    a_start_height_skips_the_halted_chain,
    a_recovery_that_a_node_has_denied_is_credited_later,
    a_database_with_a_missing_row_says_that_its_list_of_lost_credits_is_incomplete,
    rows_from_before_a_recovery_are_missing_until_the_history_restores_them,
    a_database_moves_across_two_recoveries,
    a_rescan_omits_the_history_that_the_database_has_skipped,
    a_recovery_keeps_the_delay_that_the_nodes_reported,
    an_added_address_gets_its_deposits_of_the_halted_chain,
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
    pub fn new() -> Self {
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
        });
        ServiceConfig { recovery, ..self.next.create_config(database, 1) }
    }

    pub fn run_recovery(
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
    assert_eq!(database.read_transfers("pawl_held_transfers").len(), 1);
    setup.run_recovery(&database, Some(1)).unwrap();
    assert_eq!(database.read_transfers("pawl_held_transfers"), []);
    assert_eq!(read_state(&database)["held_count"], 0);
    let key = get_transfer_key(&create_receipt(70));
    assert_error(open_operator(&database).resolve_transfer(key, true), "a recovery has lost");
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}

fn rows_from_before_a_recovery_are_missing_until_the_history_restores_them(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    setup.run_recovery(&database, Some(3)).unwrap();
    // Receipt 70 is a lost credit, which no history has.
    [20, 70].into_iter().for_each(|id| delete_credit(&database, id));
    assert_error(setup.next.run_until(&database, 1), "add --recovery-history");
    let key = get_transfer_key(&create_receipt(20));
    assert_error(open_operator(&database).compare_keys(&[key], Some(0)), "after the backfill");
    setup.run_recovery(&database, None).unwrap();
    let mut expected = [setup.previous.list_receipts(7), setup.next.list_receipts(1)].concat();
    let booked_keys = Vec::from_iter(expected.iter().map(get_transfer_key));
    expected.remove(9);
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
    let differences = open_operator(&database).compare_keys(&booked_keys, None).unwrap();
    let find_difference = |id| {
        let hash = create_receipt(id).transaction_hash;
        differences.iter().find(|it| it.transaction_hash == hash).map(|it| it.difference)
    };
    use pawl_deposits::DifferenceKind::{Absent, Invalid};
    assert_eq!(
        ([70, 71, 72].map(find_difference), differences.len()),
        ([Absent, Invalid, Invalid].map(Some), 3)
    );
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

fn a_rescan_omits_the_history_that_the_database_has_skipped(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let config = ServiceConfig { start_height: Some(1), ..setup.next.create_config(&database, 1) };
    run_with(config, |_| {}).unwrap();
    for rescan in [RescanRequest::Complete, RescanRequest::From(1.into())].map(Some) {
        run_with(ServiceConfig { rescan, ..setup.create_config(&database, None) }, |_| {}).unwrap();
        setup.assert_credits(&database, 0);
    }
}

fn a_database_with_a_missing_row_says_that_its_list_of_lost_credits_is_incomplete(
    database: TestDatabase,
) {
    let setup = RecoverySetup::new();
    setup.previous.run_until(&database, 7).unwrap();
    delete_credit(&database, 70);
    assert_error(setup.run_recovery(&database, None), "since the tables have lost rows");
    setup.previous.run_rescan(&database, 7).unwrap();
    assert_error(setup.run_recovery(&database, Some(2)), "--accept-lost-credits 3");
}

fn a_recovery_keeps_the_delay_that_the_nodes_reported(database: TestDatabase) {
    let setup = RecoverySetup::with_history(TestChain::create_sample(9), |previous, lines| {
        let mut next = recover_chain(previous, RECOVERY_HEIGHT, true, lines);
        next.enable_version_2(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        next
    });
    migration::restore_fixture(&database, "3");
    let delay_ms = 2 * setup.next.chain.parameters.unwrap().confirmation_delay_ms;
    edit_state(&database, |state| state["reported_confirmation_delay_ms"] = delay_ms.into());
    assert_error(setup.run_recovery(&database, None), "the confirmation delay of term 0");
    assert!(!database.read_credits().contains(&create_receipt(500)));
}

fn an_added_address_gets_its_deposits_of_the_halted_chain(database: TestDatabase) {
    let setup = RecoverySetup::new();
    setup.previous.watch_recipients(&[0]);
    setup.previous.run_until(&database, 5).unwrap();
    // The first addition accompanies the move, and the second follows it.
    for recipients in [&[0, 1][..], &[0, 1, 2]] {
        setup.next.watch_recipients(recipients);
        setup.run_recovery(&database, None).unwrap();
        let mut expected =
            [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)].concat();
        expected.retain(|receipt| recipients.contains(&receipt.recipient.0[0]));
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
    }
}

fn a_start_height_skips_the_halted_chain(database: TestDatabase) {
    let setup = RecoverySetup::new();
    let config = ServiceConfig { start_height: Some(2), ..setup.create_config(&database, None) };
    assert_error(run_with(config.clone(), |_| {}), "may refer to either chain");
    run_with(ServiceConfig { recovery: None, ..config }, |_| {}).unwrap();
    assert_eq!(database.read_credits(), []);
}

/// The nodes could hide a recovery from an earlier release.
fn a_recovery_that_a_node_has_denied_is_credited_later(database: TestDatabase) {
    let setup = RecoverySetup::new();
    run_with(
        ServiceConfig { start_height: Some(1), ..setup.next.create_config(&database, 1) },
        |_| {},
    )
    .unwrap();
    edit_state(&database, |state| state["first_position"]["chain_index"] = i64::MIN.into());
    edit_state(&database, |state| state["first_position"]["height"] = 0.into());
    edit_state(&database, |state| state["min_confirmation_delay_ms"] = 0.into());
    let mut chain = setup.next.chain.clone();
    chain.append_checkpoint(Vec::new());
    // A node that cannot prove the origin, as one of an earlier release, does not stop a used database.
    let chain_id_preimage = std::mem::take(&mut chain.chain_id_preimage);
    Setup::new(chain.clone()).run_until(&database, 2).unwrap();
    chain.chain_id_preimage = chain_id_preimage;
    chain.append_checkpoint(Vec::new());
    assert_error(Setup::new(chain).run_until(&database, 4), "continues the halted chain");
    setup.run_recovery(&database, None).unwrap();
    let expected = [setup.next.list_receipts(1), setup.previous.list_receipts(RECOVERY_HEIGHT)];
    assert_eq!(database.read_credits(), expected.concat());
}

#[test]
fn recovered_network_repeats_no_credit_and_needs_a_complete_database() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    let mut chain = TestChain::with_previous_network(&previous.chain, 2, SKEWED_STAKES, 3);
    chain.append_checkpoint(create_receipts(30..34));
    let next = Setup::new(chain);
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 2));
    let config = ServiceConfig { previous_chain, ..next.create_config(&database, 1) };
    previous.run_until(&database, 1).unwrap();
    assert_error(run_with(config.clone(), |_| {}), "the nodes run the built-in chain");
    next.node.set_network("litecoin");
    assert_error(run_with(config.clone(), |_| {}), "the database ends at checkpoint 1");
    previous.run_until(&database, 3).unwrap();
    let deferred = ServiceConfig { should_defer_indexes: true, ..enable_wildcard(config.clone()) };
    assert_error(run_with(deferred, |_| {}), "without --defer-indexes");
    assert_eq!(run_with(config.clone(), |_| {}).unwrap(), [create_receipt(33)]);
    let rescan = Some(RescanRequest::From(1.into()));
    assert_eq!(run_with(ServiceConfig { rescan, ..config }, |_| {}).unwrap(), []);
}

#[test]
fn displaced_deposit_that_is_mined_after_a_new_credit_gets_no_second_row() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.run_until(&database, 3).unwrap();
    let mut chain = TestChain::with_previous_network(&previous.chain, 2, SKEWED_STAKES, 3);
    [33, 30].into_iter().for_each(|id| chain.append_checkpoint(vec![create_receipt(id)]));
    let next = Setup::new(chain);
    next.node.set_network("litecoin");
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 2));
    let run_until = |height, should_defer_indexes| {
        let config = next.create_config(&database, height);
        run_with(
            ServiceConfig { previous_chain, should_defer_indexes, ..enable_wildcard(config) },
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
fn new_database_detects_a_recovery_that_every_node_denies() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    // The mock answers `pawl_getRecovery` with no link. The liar also serves another chain's genesis.
    let mut chain = setup.next.chain.clone();
    chain.chain_id_preimage = setup.previous.chain.chain_id_preimage.clone();
    let liar = Setup::new(chain);
    let mut config = liar.create_config(&database, 1);
    config.rpc_urls.push(setup.next.node.url.parse().unwrap());
    assert_error(run_with(config, |_| {}), "continues the halted chain");
    assert_eq!(database.read_credits(), []);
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
    // The new file lacks the addresses.
    setup.next.watch_recipients(&[9]);
    setup.run_recovery(&database, None).unwrap();
    let expected = [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)];
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected.concat()));
}

#[test]
fn added_address_gets_its_deposits_of_the_previous_network() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_sqlite());
    previous.watch_recipients(&[9]);
    previous.run_until(&database, 6).unwrap();
    let mut chain = TestChain::with_previous_network(&previous.chain, 6, SKEWED_STAKES, 3);
    chain.append_checkpoint(Vec::new());
    let next = Setup::new(chain);
    next.node.set_network("litecoin");
    let previous_chain = Some((previous.chain.committees[0].get_record().chain_id, 6));
    let config = ServiceConfig { previous_chain, ..next.create_config(&database, 1) };
    assert_error(run_with(config.clone(), |_| {}), "add --previous-history");

    let export_text = |setup: &Setup, term: usize, height| {
        let (urls, mut bytes) = ([setup.node.url.parse().unwrap()], Vec::new());
        export_history(&urls, &setup.chain.committees[term], height, &mut bytes).unwrap();
        String::from_utf8(bytes).unwrap()
    };
    let mut fork = TestChain::create_sample(5);
    fork.append_checkpoint(create_receipts(900..904));
    let (text, file) = (export_text(&previous, 2, 7), NamedTempFile::new().unwrap());
    let config = ServiceConfig { previous_history_files: vec![file.path().into()], ..config };
    for (changed_text, expected) in [
        (export_text(&Setup::new(fork), 0, 6), "is not on the recovered history"),
        (export_text(&previous, 0, 5), "is not on the recovered history"),
        (export_text(&next, 0, 1), "has no last checkpoint"),
        (text.replace("\"1010\"", "\"9999\""), "root of the receipts"),
        (text.lines().take(3).collect::<Vec<_>>().join("\n"), "expected the complete output"),
    ] {
        fs::write(&file, changed_text).unwrap();
        assert_error(run_with(config.clone(), |_| {}), expected);
    }
    // A pipe can be read only once.
    let (reader, mut writer) = std::io::pipe().unwrap();
    thread::spawn(move || writer.write_all(text.as_bytes()));
    let previous_history_files = vec![format!("/dev/fd/{}", reader.as_raw_fd()).into()];
    let config = ServiceConfig { previous_history_files, ..config };
    assert_eq!(run_with(config, |_| {}).unwrap(), previous.list_receipts(6));
}

#[test]
fn missing_row_is_written_again_at_a_recovery() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    setup.previous.run_until(&database, RECOVERY_HEIGHT as u64).unwrap();
    delete_credit(&database, 20);
    setup.run_recovery(&database, None).unwrap();
    let expected = [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)];
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected.concat()));
}

#[test]
fn missing_row_is_counted_at_a_recovery_although_an_address_is_added() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    setup.previous.watch_recipients(&[0, 1, 2]);
    setup.previous.run_until(&database, RECOVERY_HEIGHT as u64).unwrap();
    delete_credit(&database, 20);
    setup.run_recovery(&database, None).unwrap();
    let expected =
        [setup.previous.list_receipts(RECOVERY_HEIGHT), setup.next.list_receipts(1)].concat();
    assert_eq!(read_state(&database)["credits"]["row_count"], expected.len());
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

#[test]
fn registration_on_a_lost_branch_hides_no_deposit_of_the_recovered_history() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_sqlite());
    let mut fork = TestChain::create_sample(2);
    (0..4).for_each(|_| fork.append_checkpoint(Vec::new()));
    let fork = Setup::new(fork);
    [&fork, &setup.next].iter().for_each(|chain| chain.watch_recipients(&[9]));
    fork.run_until(&database, 6).unwrap();
    register(&database, 3, Role::Deposit, RegistrationStart::Unused).unwrap();
    setup.run_recovery(&database, Some(0)).unwrap();
    assert_eq!(database.read_credits(), [31, 503].map(create_receipt));
}

#[test]
fn foreign_address_that_is_listed_at_the_move_has_invalid_credits_and_a_held_deposit() {
    let (previous, [income, deposit]) = roles::create_transfers([(8, 9), (9, 1)]);
    let setup =
        RecoverySetup::with_history(previous.chain, |it, lines| recover_chain(it, 2, true, lines));
    let database = TestDatabase::create_sqlite();
    setup.previous.run_until(&database, 1).unwrap();
    setup.next.watch_recipients(&[9]);
    setup.run_recovery(&database, None).unwrap();
    set_role(&database, 9, Role::Foreign);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [income]);
    assert_eq!(database.read_transfers("pawl_held_transfers"), [deposit]);
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn database_with_a_publication_moves() {
    let (setup, database) = (RecoverySetup::new(), TestDatabase::create_postgres());
    database.execute_sql("CREATE PUBLICATION changes FOR ALL TABLES");
    setup.previous.run_until(&database, 2).unwrap();
    setup.run_recovery(&database, None).unwrap();
    setup.assert_credits(&database, RECOVERY_HEIGHT);
}
