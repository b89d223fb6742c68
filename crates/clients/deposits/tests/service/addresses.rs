//! Changes to the watched addresses, rescans and internal transfers.

use pawl_certificate::{Address, Receipt};
use pawl_client::StreamCursor;
use pawl_deposits::{Credit, RescanRequest, ServiceConfig, run_service};
use pawl_fixtures::*;

use crate::{Setup, assert_error, get_transfer_key, run_with, sort_receipts};

test_on_each_database!(
    addresses_can_be_added_while_running_and_rescanned,
    an_address_stays_watched_until_it_is_pruned,
    instances_with_different_files_share_their_addresses,
    a_restore_while_running_loses_no_address_and_no_rescan,
    leaving_all_addresses_needs_pruning,
    a_repair_applies_the_list_that_preceded_all_addresses,
    a_rescan_forgets_no_address_whose_row_is_lost,
    a_credit_has_the_text_of_any_file_that_listed_its_address,
    an_interrupted_rescan_resumes,
    deposit_and_its_sweep_are_not_both_credited_if_the_address_is_listed_late,
    sweep_is_internal_although_its_address_is_pruned,
    a_later_record_skips_only_the_deposits_below_the_start_height,
    a_rescan_restores_the_rows_of_pruned_addresses,
    an_earlier_late_deposit_does_not_end_a_repair,
    a_missing_credit_returns_as_a_credit_after_its_sender_is_listed,
    a_transfer_between_watched_addresses_is_no_credit,
    an_address_of_the_nodes_network_is_stored_and_reported_as_it_is_listed,
);

fn addresses_can_be_added_while_running_and_rescanned(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    setup.watch_recipients(&[2]);
    // The first commit covers term 0. Recipient 2 stays watched although the new file lacks it.
    run_with(setup.create_config(&database, 7), |_| setup.watch_recipients(&[0, 1, 3])).unwrap();
    let early = setup.list_receipts(3);
    // The rescan runs beside the live stream, and each keeps the ledger's order.
    let split_by_stream = |receipts: Vec<Receipt>| -> (Vec<_>, Vec<_>) {
        receipts
            .into_iter()
            .partition(|receipt| early.contains(receipt) && receipt.recipient.0[0] != 2)
    };
    assert_eq!(split_by_stream(database.read_credits()), split_by_stream(setup.list_receipts(7)));
    assert_eq!(setup.run_rescan(&database, 7).unwrap(), []);
}

fn run_pruning(setup: &Setup, database: &TestDatabase, until_height: u64) {
    let config = setup.create_config(database, until_height);
    run_with(ServiceConfig { should_prune_addresses: true, ..config }, |_| {}).unwrap();
}

fn an_address_stays_watched_until_it_is_pruned(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[0, 1, 3]);
    setup.run_until(&database, 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
    run_pruning(&setup, &database, 6);
    let mut expected = setup.list_receipts(6);
    expected.retain(|receipt| *receipt != create_receipt(50));
    assert_eq!(database.read_credits(), expected);
    setup.watch_recipients(&[2]);
    setup.run_until(&database, 9).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(9)));
}

fn instances_with_different_files_share_their_addresses(database: TestDatabase) {
    let [first, second] = [(); 2].map(|()| Setup::new(TestChain::create_sample(9)));
    first.watch_recipients(&[2]);
    second.watch_recipients(&[0, 1, 3]);
    first.node.set_final_height(1);
    // The second instance also removes recipient 2, which the first one still lists.
    // Each removal causes an addition and a rescan, so it stops after a commit for each page.
    let run_second = |commit_count| {
        if commit_count <= 4 {
            run_pruning(&second, &database, 1);
        }
        first.node.set_final_height(9);
    };
    assert_eq!(
        run_with(first.create_config(&database, 9), run_second).unwrap(),
        first.list_receipts(9)
    );
}

fn a_restore_while_running_loses_no_address_and_no_rescan(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    setup.watch_recipients(&[2]);
    setup.run_until(&database, 1).unwrap();
    database.execute_sql("CREATE TABLE backup AS SELECT * FROM pawl_cursor");
    setup.watch_recipients(&[0, 1, 2, 3]);
    let restore_once = |commit_count| {
        if commit_count == 1 {
            setup.watch_recipients(&[2]);
            database.execute_sql(
                "DELETE FROM pawl_credits WHERE id > 1; DELETE FROM pawl_address_changes WHERE id > 1;
                 DELETE FROM pawl_cursor; INSERT INTO pawl_cursor SELECT * FROM backup",
            );
        }
    };
    let config = setup.create_config(&database, 9);
    run_with(config.clone(), restore_once).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
    let config = ServiceConfig { rescan: Some(RescanRequest::Complete), ..config };
    assert_error(run_with(config, restore_once), "--rescan again");
}

fn leaving_all_addresses_needs_pruning(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    setup.watch_recipients(&[2]);
    setup.run_until(&database, 1).unwrap();
    let config = ServiceConfig { address_file: None, ..setup.create_config(&database, 9) };
    let result = run_with(config, |_| {
        assert_error(setup.run_until(&database, 9), "--prune-addresses");
        run_pruning(&setup, &database, 6);
    });
    assert_error(result, "changed from --all-addresses");
    assert_eq!(database.read_credits(), setup.list_receipts(5));
}

fn an_interrupted_rescan_resumes(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(12));
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 12).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    // The later request must not shorten the pending one.
    for (term, request) in [(0, RescanRequest::Complete), (3, RescanRequest::FromHeight(10))] {
        let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[term]);
        let config = setup.create_config(&database, 12);
        let config = ServiceConfig { initial_cursor, rescan: Some(request), ..config };
        assert_error(run_service(config, |_| anyhow::bail!("interrupted")), "interrupted");
    }
    assert_eq!(database.read_credits(), setup.list_receipts(6));
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 1).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(12));
}

fn a_later_record_skips_only_the_deposits_below_the_start_height(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[2]);
    let run_service = |database: &TestDatabase, start_height, rescan| {
        let config = setup.create_config(database, 7);
        run_with(ServiceConfig { initial_cursor, start_height, rescan, ..config }, |_| {}).unwrap()
    };
    assert_eq!(run_service(&TestDatabase::create_sqlite(), None, None), setup.list_receipts(7));
    assert_eq!(run_service(&TestDatabase::create_sqlite(), Some(8), None), []);
    setup.watch_recipients(&[9]);
    run_service(&database, Some(5), None);
    setup.watch_recipients(&[0, 1, 2, 3]);
    // The requested rescan precedes the automatic one.
    assert_eq!(
        run_service(&database, None, Some(RescanRequest::FromHeight(7))),
        [70, 71, 72, 50, 60, 61].map(create_receipt)
    );
    assert_eq!(run_service(&database, None, Some(RescanRequest::Complete)), []);
    assert_eq!(
        run_service(&database, None, Some(RescanRequest::FromHeight(1))),
        setup.list_receipts(3)
    );
}

fn a_rescan_restores_the_rows_of_pruned_addresses(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    run_with(ServiceConfig { address_file: None, ..setup.create_config(&database, 2) }, |_| {})
        .unwrap();
    setup.watch_recipients(&[1, 2, 3]);
    run_pruning(&setup, &database, 5);
    setup.watch_recipients(&[1, 3]);
    run_pruning(&setup, &database, 9);
    let expected = database.read_credits();
    database.execute_sql("DELETE FROM pawl_credits WHERE checkpoint_height IN (2, 5)");
    assert_eq!(setup.run_rescan(&database, 9).unwrap(), [20, 21, 50].map(create_receipt));
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

fn a_transfer_between_watched_addresses_is_no_credit(database: TestDatabase) {
    // The recipients are 0, 1, 2, 3 and 0, so the second transfer is to its own sender.
    let receipts = [(0, 9), (1, 1), (2, 1), (3, 1), (4, 9)]
        .map(|(id, sender)| Receipt { sender: Address([sender; 32]), ..create_receipt(id) });
    let mut chain = TestChain::create_sample(0);
    receipts.chunks(4).for_each(|chunk| chain.append_checkpoint(chunk.to_vec()));
    let setup = Setup::new(chain);
    setup.watch_recipients(&[0, 1, 2]);
    assert_eq!(setup.run_until(&database, 1).unwrap(), receipts[..1]);
    // The credit from a sender that is added later keeps its one row.
    setup.watch_recipients(&[0, 1, 2, 9]);
    let expected = format!("--accept-internal-transfers {}:0", receipts[4].transaction_hash);
    assert_error(setup.run_rescan(&database, 2), &expected);
    let config = ServiceConfig {
        accepted_internal_transfers: vec![get_transfer_key(&receipts[4])],
        ..setup.create_config(&database, 2)
    };
    assert_eq!(run_with(config, |_| {}).unwrap(), []);
    assert_eq!(database.read_credits(), receipts[..1]);
    let expected = [1, 2, 4].map(|index| receipts[index].clone());
    assert_eq!(database.read_transfers("pawl_internal_transfers"), expected);

    let other_database = TestDatabase::create_sqlite();
    let config = ServiceConfig { address_file: None, ..setup.create_config(&other_database, 2) };
    assert_eq!(run_with(config, |_| {}).unwrap(), receipts);
}

fn an_address_of_the_nodes_network_is_stored_and_reported_as_it_is_listed(database: TestDatabase) {
    let texts =
        ["1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"];
    let create_output = |(id, text)| Receipt {
        recipient: pawl_bitcoin_types::parse_recipient(text).unwrap(),
        ..create_receipt(id)
    };
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint((0..).zip(texts).map(create_output).collect());
    let setup = Setup::new(chain);
    std::fs::write(&setup.address_file, format!("name,address\na,{}\nb,{}\n", texts[0], texts[1]))
        .unwrap();
    assert_error(setup.run_until(&database, 1), "the nodes run the built-in chain");
    setup.node.set_network("litecoin");
    assert_error(setup.run_until(&database, 1), "it is not an address of litecoin");
    // One node that reports the network suffices, also if it is slow.
    let honest_node = setup._runtime.block_on(pawl_fixtures::MockNode::start_honest(&setup.chain));
    honest_node.set_network("bitcoin");
    honest_node.set_network_delay(std::time::Duration::from_secs(1));
    let mut config = setup.create_config(&database, 1);
    config.rpc_urls.push(pawl_client::SecretUrl::new(&honest_node.url));
    let check_credits = move |credits: &[Credit]| {
        assert_eq!(
            Vec::from_iter(credits.iter().flat_map(|credit| credit.address.as_deref())),
            texts
        );
        Ok(())
    };
    run_service(config, check_credits).unwrap();
    let query =
        "SELECT address FROM pawl_credits JOIN pawl_addresses USING (recipient) ORDER BY id";
    assert_eq!(database.query_rows(query).concat(), texts);
}

fn an_earlier_late_deposit_does_not_end_a_repair(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    setup.watch_recipients(&[0, 1, 3]);
    setup.run_until(&database, 9).unwrap();
    setup.watch_recipients(&[0, 1]);
    let config = setup.create_config(&database, 9);
    run_with(ServiceConfig { should_prune_addresses: true, ..config }, |_| {}).unwrap();
    // Receipt 71 is in the third term and to the pruned address. Receipt 10, to address 2, is in the first.
    let hash = create_receipt(71).transaction_hash;
    database.execute_sql(&format!("DELETE FROM pawl_credits WHERE transaction_hash = '{hash}'"));
    setup.watch_recipients(&[0, 1, 2]);
    setup.run_rescan(&database, 9).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(9)));
}

fn a_missing_credit_returns_as_a_credit_after_its_sender_is_listed(database: TestDatabase) {
    let mut chain = TestChain::create_sample(2);
    chain.append_checkpoint(vec![Receipt { sender: Address([9; 32]), ..create_receipt(30) }]);
    let setup = Setup::new(chain);
    setup.run_until(&database, 3).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE checkpoint_height = 3");
    setup.watch_recipients(&[0, 1, 2, 3, 9]);
    setup.run_rescan(&database, 3).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

#[test]
fn pruning_skips_no_deposit_that_is_already_final() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.node.enable_status();
    setup.node.set_final_height(6);
    setup.watch_recipients(&[2]);
    let config =
        ServiceConfig { should_prune_addresses: true, ..setup.create_config(&database, 9) };
    run_with(config, |_| setup.node.set_final_height(9)).unwrap();
    let expected = [setup.list_receipts(6), [70, 90].map(create_receipt).into()];
    assert_eq!(database.read_credits(), expected.concat());
}

#[test]
fn pruning_does_not_wait_for_a_reported_height_beyond_its_own_time() {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_2(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 3_600_000);
    chain.extend_sample(9);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.node.enable_status();
    setup.watch_recipients(&[9]);
    run_pruning(&setup, &database, 9);
    assert_eq!(database.read_credits(), setup.list_receipts(3));
}

fn a_repair_applies_the_list_that_preceded_all_addresses(database: TestDatabase) {
    let [internal, withdrawal] =
        [2, 3].map(|id| Receipt { sender: Address([1; 32]), ..create_receipt(id) });
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(vec![internal.clone(), withdrawal]);
    chain.extend_sample(2);
    let setup = Setup::new(chain);
    setup.watch_recipients(&[1, 2]);
    setup.run_until(&database, 1).unwrap();
    let config = ServiceConfig { address_file: None, ..setup.create_config(&database, 2) };
    let credits = run_with(config.clone(), |_| {}).unwrap();
    run_pruning(&setup, &database, 2);
    database.execute_sql("DELETE FROM pawl_internal_transfers");
    let config = ServiceConfig { rescan: Some(RescanRequest::Complete), ..config };
    assert_error(run_with(config, |_| {}), "--all-addresses would write them as credits");
    setup.run_rescan(&database, 2).unwrap();
    assert_eq!(database.read_credits(), credits);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [internal]);
}

fn a_rescan_forgets_no_address_whose_row_is_lost(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(7));
    setup.run_until(&database, 2).unwrap();
    database.execute_sql("DELETE FROM pawl_address_changes WHERE id = 4");
    // A new address does not replace the lost one.
    setup.watch_recipients(&[0, 9]);
    assert_error(setup.run_rescan(&database, 7), "--accept-missing-rows 1");
    assert_error(setup.run_until(&database, 7), "pawl_address_changes does not match");
    setup.watch_recipients(&[3, 9]);
    let (rescan, accepted_missing_row_count) = (Some(RescanRequest::Complete), Some(1));
    run_with(
        ServiceConfig { rescan, accepted_missing_row_count, ..setup.create_config(&database, 7) },
        |_| {},
    )
    .unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(7));
}

fn a_credit_has_the_text_of_any_file_that_listed_its_address(database: TestDatabase) {
    let text = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4";
    let recipient = pawl_bitcoin_types::parse_recipient(text).unwrap();
    let mut chain = TestChain::create_sample(2);
    chain.append_checkpoint(vec![Receipt {
        recipient,
        output_index: Some(0),
        ..create_receipt(30)
    }]);
    let setup = Setup::new(chain);
    setup.node.set_network("bitcoin");
    for (height, line) in [(1, recipient.to_string()), (2, text.into())] {
        std::fs::write(&setup.address_file, line).unwrap();
        setup.run_until(&database, height).unwrap();
    }
    setup.watch_recipients(&[9]);
    let (sender, credits) = std::sync::mpsc::channel();
    run_service(setup.create_config(&database, 3), move |credits| {
        Ok(sender.send(credits.to_vec())?)
    })
    .unwrap();
    assert_eq!(
        Vec::from_iter(credits.iter().flatten().map(|credit| credit.address)),
        [Some(text.into())]
    );
}

#[test]
fn payment_from_a_listed_output_or_key_is_internal() {
    let (hash, key_hash) = ("07".repeat(32), "751e76e8199196d454941c45d1b3a323f1433bd6");
    let memos = [
        format!("{hash}:1"),
        format!("{hash}:2 {key_hash}"),
        format!("{hash}:3 {}", "08".repeat(20)),
    ];
    let receipts = Vec::from_iter((0..).zip(memos).map(|(id, memo)| Receipt {
        sender: Address([9; 32]),
        recipient: Address([1; 32]),
        memo,
        output_index: Some(0),
        ..create_receipt(id)
    }));
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(receipts.clone());
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.node.set_network("bitcoin");
    let key_address =
        pawl_bitcoin_types::parse_recipient("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4");
    let lines = format!("{}\n{hash}:1\n{}\n", Address([1; 32]), key_address.unwrap());
    std::fs::write(&setup.address_file, lines).unwrap();
    assert_eq!(setup.run_until(&database, 1).unwrap(), receipts[2..]);
    let list_memos = |rows: &[Receipt]| Vec::from_iter(rows.iter().map(|it| it.memo.clone()));
    assert_eq!(
        list_memos(&database.read_transfers("pawl_internal_transfers")),
        list_memos(&receipts[..2])
    );
}

#[test]
fn listing_a_wallet_credits_no_sweep_from_a_pruned_address() {
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(vec![Receipt { sender: Address([0; 32]), ..create_receipt(1) }]);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    for recipients in [&[0, 2][..], &[2], &[1, 2]] {
        setup.watch_recipients(recipients);
        run_pruning(&setup, &database, 1);
    }
    assert_eq!(database.read_credits(), []);
    assert_eq!(database.read_transfers("pawl_internal_transfers").len(), 1);
}

/// Checkpoint 1 pays address 0, and checkpoint 2 sweeps it to address 1.
fn create_sweep_setup() -> Setup {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_2(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 60_000);
    chain.append_checkpoint(vec![create_receipt(0)]);
    chain.time_ms += 1;
    chain.append_checkpoint(vec![Receipt { sender: Address([0; 32]), ..create_receipt(1) }]);
    Setup::new(chain)
}

fn deposit_and_its_sweep_are_not_both_credited_if_the_address_is_listed_late(
    database: TestDatabase,
) {
    let setup = create_sweep_setup();
    setup.watch_recipients(&[1]);
    let sweeps = setup.run_until(&database, 2).unwrap();
    setup.watch_recipients(&[0, 1]);
    assert_error(setup.run_until(&database, 2), &sweeps[0].transaction_hash.to_string());
    assert_error(setup.run_rescan(&database, 2), "--reversed-senders");
    assert_eq!(database.read_credits(), sweeps);
    let config = ServiceConfig {
        reversed_senders: vec![Address([0; 32])],
        ..setup.create_config(&database, 2)
    };
    assert_eq!(run_with(config, |_| {}).unwrap(), [create_receipt(0)]);
}

fn sweep_is_internal_although_its_address_is_pruned(database: TestDatabase) {
    let setup = create_sweep_setup();
    for (height, recipients) in [(0, &[1][..]), (1, &[0, 1]), (1, &[1])] {
        setup.watch_recipients(recipients);
        run_pruning(&setup, &database, height);
    }
    let sweep = setup.list_receipts(2).pop().unwrap();
    assert_error(setup.run_until(&database, 2), &format_pruned_sender_error(&sweep, 2));
    assert_eq!(database.read_credits(), [create_receipt(0)]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), []);
    setup.watch_recipients(&[0, 1]);
    setup.run_until(&database, 2).unwrap();
    assert_eq!(database.read_credits(), [create_receipt(0)]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [sweep]);
}

fn format_pruned_sender_error(
    Receipt { transaction_hash, sender, .. }: &Receipt,
    height: u64,
) -> String {
    format!(
        "transaction {transaction_hash} in checkpoint {height} is from the pruned address {sender},"
    )
}

#[test]
fn rescan_from_a_height_credits_nothing_below_it() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_sqlite());
    let config = ServiceConfig { start_height: Some(7), ..setup.create_config(&database, 7) };
    run_with(config.clone(), |_| {}).unwrap();
    let config = ServiceConfig { rescan: Some(RescanRequest::FromHeight(6)), ..config };
    assert_eq!(run_with(config, |_| {}).unwrap(), create_receipts(60..62));
}

#[test]
fn sender_that_was_listed_only_after_a_deposit_and_is_pruned_does_not_hide_it() {
    let mut chain = TestChain::create_sample(0);
    let deposit = Receipt { sender: Address([0; 32]), ..create_receipt(1) };
    chain.append_checkpoint(vec![deposit.clone()]);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    for recipients in [&[2][..], &[0, 2], &[2]] {
        setup.watch_recipients(recipients);
        run_pruning(&setup, &database, 1);
    }
    setup.watch_recipients(&[1, 2]);
    assert_error(setup.run_until(&database, 1), &format_pruned_sender_error(&deposit, 1));
    assert_eq!(database.read_credits(), []);
    let external_senders = vec![deposit.sender];
    run_with(ServiceConfig { external_senders, ..setup.create_config(&database, 1) }, |_| {})
        .unwrap();
    assert_eq!(database.read_credits(), [deposit]);
    assert_eq!(setup.run_rescan(&database, 1).unwrap(), []);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), []);
}

#[test]
fn automatic_rescan_covers_what_a_requested_one_has_added_to_the_range() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_sqlite());
    let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[2]);
    let config = ServiceConfig { initial_cursor, ..setup.create_config(&database, 7) };
    setup.watch_recipients(&[9]);
    run_with(ServiceConfig { start_height: Some(7), ..config.clone() }, |_| {}).unwrap();
    let rescan = Some(RescanRequest::FromHeight(1));
    run_with(ServiceConfig { rescan, ..config.clone() }, |_| {}).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    assert_eq!(run_with(config, |_| {}).unwrap(), setup.list_receipts(7));
}

#[test]
#[ignore = "the deposit equals the sweep of a pruned address"]
fn open_defect_deposit_from_an_address_that_was_listed_by_mistake_is_credited() {
    let (setup, database) = (create_sweep_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[1]);
    run_pruning(&setup, &database, 1);
    assert_eq!(setup.run_until(&database, 2).unwrap().len(), 1);
}

#[test]
fn repair_credits_no_withdrawal_if_the_end_of_the_list_was_not_stored() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(7)), TestDatabase::create_sqlite());
    setup.watch_recipients(&[2]);
    setup.run_until(&database, 3).unwrap();
    run_with(ServiceConfig { address_file: None, ..setup.create_config(&database, 7) }, |_| {})
        .unwrap();
    run_pruning(&setup, &database, 7);
    crate::recovery::edit_state(&database, |state| drop(state.remove("address_list_ranges")));
    database.execute_sql("DELETE FROM pawl_credits WHERE checkpoint_height IN (3, 7)");
    assert_eq!(setup.run_rescan(&database, 7).unwrap(), [30, 70, 71, 72].map(create_receipt));
}

#[test]
fn start_height_and_its_rescan_need_no_checkpoint_of_an_earlier_term() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.node.set_first_retained_height(7);
    let config = ServiceConfig { start_height: Some(8), ..setup.create_config(&database, 9) };
    assert_eq!(run_with(config, |_| {}).unwrap(), [create_receipt(90)]);
    assert_eq!(setup.run_rescan(&database, 9).unwrap(), []);
}

#[test]
fn missing_credit_from_a_pruned_sender_does_not_return_as_internal() {
    let (setup, database) = (create_sweep_setup(), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[1]);
    run_pruning(&setup, &database, 1);
    let config = ServiceConfig {
        external_senders: vec![Address([0; 32])],
        rescan: Some(RescanRequest::Complete),
        ..setup.create_config(&database, 2)
    };
    run_with(config.clone(), |_| {}).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 2");
    let expected = format_pruned_sender_error(&setup.list_receipts(2)[1], 2);
    assert_error(setup.run_rescan(&database, 2), &expected);
    run_with(config, |_| {}).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(2));
}

#[test]
fn each_sender_of_a_credited_sweep_needs_its_own_confirmation() {
    let mut chain = TestChain::create_sample(0);
    // The sweep of address 2 is between an internal transfer to it and a deposit.
    let receipts =
        (0..).zip([(9, 0), (1, 2), (0, 1), (2, 1), (9, 2)]).map(|(id, (sender, recipient))| {
            Receipt {
                sender: Address([sender; 32]),
                recipient: Address([recipient; 32]),
                ..create_receipt(id)
            }
        });
    chain.append_checkpoint(receipts.collect());
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.watch_recipients(&[1]);
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[0, 1, 2]);
    let mut config = setup.create_config(&database, 1);
    config.accepted_internal_transfers = vec![get_transfer_key(&create_receipt(1))];
    let [first, second] = [0, 2].map(|byte| Address([byte; 32]));
    for (sender, expected) in [(first, format!("{first} {second}")), (second, second.to_string())] {
        assert_error(run_with(config.clone(), |_| {}), &format!("--reversed-senders {expected}"));
        config.reversed_senders.push(sender);
    }
    assert_eq!(run_with(config, |_| {}).unwrap().len(), 2);
}

#[test]
fn sweep_of_an_output_of_the_previous_network_is_internal() {
    let deposit = Receipt { output_index: Some(1), ..create_receipt(0) };
    let memo = format!("{}:1", deposit.transaction_hash.to_string().trim_start_matches("0x"));
    let mut halted = TestChain::create_sample(0);
    halted.append_checkpoint(vec![deposit]);
    let mut chain = crate::recovery::recover_chain(&halted, 1, true, &mut Vec::new());
    chain.append_checkpoint(vec![Receipt { memo, output_index: Some(0), ..create_receipt(1) }]);
    let previous_chain = Some((halted.committees[0].get_record().chain_id, 1));
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    Setup::new(halted).run_until(&database, 1).unwrap();
    setup.node.set_network("bitcoin");
    let config = ServiceConfig { previous_chain, ..setup.create_config(&database, 1) };
    assert_eq!(run_with(config, |_| {}).unwrap(), []);
    assert_eq!(database.read_transfers("pawl_internal_transfers").len(), 1);
}

#[test]
#[ignore = "the sweep equals a deposit from a customer's own address"]
fn open_defect_sweep_from_an_address_that_the_file_lacks_is_no_credit() {
    let (setup, database) = (create_sweep_setup(), TestDatabase::create_sqlite());
    setup.watch_recipients(&[1]);
    assert_eq!(setup.run_until(&database, 2).unwrap(), []);
}
