//! A database covers each block once across a recovery beside a Bitcoin-family chain, and only one history.

use pawl_deposits::DifferenceKind;
use serde_json::json;

use crate::*;

/// Returns a network that starts after checkpoint `height` of `previous`, with one checkpoint per element of `ids`.
fn create_successor(previous: &Setup, height: u64, ids: &[&[u64]]) -> Setup {
    let mut chain = TestChain::with_previous_network(&previous.chain, height, SKEWED_STAKES, 3);
    for ids in ids {
        chain.append_checkpoint(ids.iter().copied().map(create_receipt).collect());
    }
    let setup = Setup::new(chain);
    setup.node.set_network("litecoin-regtest");
    setup
}

fn create_move_config(
    [previous, next]: [&Setup; 2],
    database: &TestDatabase,
    last_height: u64,
    until_height: u64,
) -> ServiceConfig {
    let chain_id = previous.chain.committees[0].get_record().chain_id;
    let config = next.create_config(database, until_height);
    ServiceConfig { previous_chain: Some((chain_id, last_height)), ..config }
}

#[test]
fn database_that_ends_below_the_anchor_moves_only_with_the_count_of_skipped_blocks() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(5)), TestDatabase::create_sqlite());
    previous.run_until(&database, 2).unwrap();
    let next = create_successor(&previous, 5, &[&[90]]);
    // The operator's height is that of the database.
    let config = create_move_config([&previous, &next], &database, 2, 1);
    for accepted_skipped_block_count in [None, Some(5)] {
        let result =
            run_with(ServiceConfig { accepted_skipped_block_count, ..config.clone() }, |_| {});
        assert_error(result, "--accept-skipped-blocks 6");
    }
    let config = ServiceConfig { accepted_skipped_block_count: Some(6), ..config };
    assert_eq!(run_with(config, |_| {}).unwrap(), [create_receipt(90)]);
}

#[test]
fn database_that_ends_at_another_block_than_the_anchor_does_not_move() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(2)), TestDatabase::create_sqlite());
    previous.run_until(&database, 2).unwrap();
    edit_state(&database, |state| {
        state["block_range"]["last_block"]["hash"] = pawl_certificate::Hash::ZERO.to_string().into()
    });
    let next = create_successor(&previous, 2, &[&[90]]);
    let result = run_with(create_move_config([&previous, &next], &database, 2, 1), |_| {});
    assert_error(result, "starts after another one");
}

#[test]
fn credit_above_the_anchor_is_invalid_while_the_new_network_has_replaced_it() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.run_until(&database, 3).unwrap();
    let keys = Vec::from_iter(previous.list_receipts(3).iter().map(|it| (it.transaction_hash, 0)));
    // Checkpoint 3 had the receipts 30 to 32, and the same block height as the third of this network.
    let next = create_successor(&previous, 2, &[&[30], &[], &[32], &[31]]);
    for (height, invalid_ids) in [(2, vec![]), (3, vec![31]), (4, vec![])] {
        let config = create_move_config([&previous, &next], &database, 2, height);
        assert_eq!(run_with(config, |_| {}).unwrap(), []);
        let differences = open_operator(&database).compare_keys(&keys, None).unwrap();
        let expected = invalid_ids
            .into_iter()
            .map(|id| (DifferenceKind::Invalid, create_receipt(id).transaction_hash));
        assert!(
            differences.iter().map(|it| (it.difference, it.transaction_hash)).eq(expected),
            "{differences:?}"
        );
        assert_eq!(read_state(&database)["missing_transfers"][0], u64::from(height >= 3));
    }
}

#[test]
fn lost_credit_that_is_final_again_is_delivered_again() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.run_until(&database, 3).unwrap();
    let next = create_successor(&previous, 2, &[&[30], &[], &[32], &[31], &[]]);
    let create_config = |height| create_move_config([&previous, &next], &database, 2, height);
    run_with(create_config(3), |_| {}).unwrap();
    let last_id = read_state(&database)["credits"]["last_id"].as_i64().unwrap();
    open_operator(&database).replay_webhook(&SecretUrl::new("http://127.0.0.1/"), last_id).unwrap();
    run_with(create_config(4), |_| {}).unwrap();

    let expected = create_receipt(31).transaction_hash.to_string();
    let query = "SELECT transaction_hash FROM pawl_credits, pawl_webhooks
        WHERE pawl_credits.id > last_credit_id ORDER BY pawl_credits.id LIMIT 1";
    assert_eq!(database.query_rows(query), [[expected.clone()]]);
    next.node.set_final_height(4);
    let service = crate::http_api::Service::start(create_config(5));
    service.wait_for_credits(6);
    let page = service.get_json(&format!("/v1/credits?after_id={last_id}"));
    let hashes = page["credits"].as_array().unwrap().iter().map(|it| &it["transaction_hash"]);
    assert_eq!(Vec::from_iter(hashes), [&serde_json::json!(expected)]);
    next.node.set_final_height(5);
    service.wait_for_exit().unwrap();
}

/// The operator's height is that of the database, and its checkpoint is above the anchor.
#[test]
fn backfill_credits_nothing_from_above_the_anchor_of_a_halted_network() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(3)), TestDatabase::create_sqlite());
    previous.watch_recipients(&[3]);
    previous.run_until(&database, 3).unwrap();
    let history_file = NamedTempFile::new().unwrap();
    let (urls, committee) = ([SecretUrl::new(&previous.node.url)], &previous.chain.committees[0]);
    pawl_deposits::export_history(&urls, committee, 3, history_file.as_file()).unwrap();
    let next = create_successor(&previous, 2, &[&[], &[], &[]]);
    let config = ServiceConfig {
        previous_history_files: vec![history_file.path().into()],
        ..create_move_config([&previous, &next], &database, 3, 3)
    };
    for recipients in [&[3][..], &[0, 1, 2, 3]] {
        next.watch_recipients(recipients);
        run_with(config.clone(), |_| {}).unwrap();
        let keys = [get_transfer_key(&create_receipt(31))];
        let differences = open_operator(&database).compare_keys(&keys, Some(0)).unwrap();
        assert!(differences.iter().map(|it| it.difference).eq([DifferenceKind::Invalid]));
    }
    let expected = [previous.list_receipts(2), vec![create_receipt(31)]].concat();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}

#[test]
fn new_database_on_a_recovered_network_needs_a_start_height() {
    let next = create_successor(&Setup::new(TestChain::create_sample(2)), 2, &[&[90]]);
    let database = TestDatabase::create_sqlite();
    assert_error(next.run_until(&database, 1), "continues a halted one after block 4");
    let config = ServiceConfig { start_height: Some(1), ..next.create_config(&database, 1) };
    assert_eq!(run_with(config, |_| {}).unwrap(), [create_receipt(90)]);
}

#[test]
fn backfill_credits_nothing_of_another_history_in_the_term_of_the_cursor() {
    let create_history = |ids: &[u64]| {
        let mut chain = TestChain::new("conflict", SKEWED_STAKES, 100);
        ids.iter().for_each(|id| chain.append_checkpoint(vec![create_receipt(*id)]));
        Setup::new(chain)
    };
    let (kept, discarded) = (create_history(&[0, 4, 8, 12]), create_history(&[0, 400]));
    let database = TestDatabase::create_sqlite();
    kept.watch_recipients(&[9]);
    kept.run_until(&database, 4).unwrap();
    discarded.watch_recipients(&[0, 9]);
    // The node of the cursor's history returns only after the backfill has read the other one.
    kept.node.set_final_height(0);
    let mut config = discarded.create_config(&database, 4);
    config.rpc_urls.push(SecretUrl::new(&kept.node.url));
    std::thread::scope(|scope| {
        let service = scope.spawn(|| run_with(config, |_| {}));
        std::thread::sleep(std::time::Duration::from_secs(3));
        kept.node.set_final_height(4);
        drop(service.join().unwrap());
    });
    assert!(!database.read_credits().contains(&create_receipt(400)));
}

/// Commit b94fd333 wrote the fixture. It credited recipient 0 up to checkpoint 5, and then moved to the successor.
#[test]
fn address_added_after_a_move_by_an_earlier_release_gets_its_deposits() {
    let previous = Setup::new(TestChain::create_sample(6));
    let (next, committee) = (create_successor(&previous, 5, &[&[]]), &previous.chain.committees[0]);
    let files = [4, 5, 6].map(|height| {
        let (file, urls) = (NamedTempFile::new().unwrap(), [SecretUrl::new(&previous.node.url)]);
        pawl_deposits::export_history(&urls, committee, height, &file).unwrap();
        file
    });
    for has_version_5 in [false, true] {
        let database = TestDatabase::create_sqlite();
        migration::restore_fixture(&database, "4-previous-network");
        let config = next.create_config(&database, 1);
        let check_report =
            || assert_error(run_with(config.clone(), |_| {}), "add --previous-history");
        next.watch_recipients(&[0, 1]);
        check_report();
        if has_version_5 {
            // Release 0.4.0 kept nothing of the halted network.
            edit_state(&database, |state| {
                (state["halted_chains"], state["unscanned"]) = (json!([]), json!([]));
                state["first_position"] = json!({"chain_index": 0, "height": 1});
            });
            database.execute_sql("UPDATE pawl_cursor SET version = 5");
            check_report();
        }
        let run_with_file = |height: u64, has_pin: bool, first_height: Option<u64>| {
            let chain_id = Some(committee.get_record().chain_id);
            let config = ServiceConfig {
                previous_history_files: vec![files[height as usize - 4].path().into()],
                pin_hash: has_pin.then(|| previous.chain.get_certificate(height).checkpoint_hash),
                rescan: first_height
                    .map(|height| RescanRequest::From(CheckpointName { chain_id, height })),
                ..config.clone()
            };
            run_with(config, |_| {})
        };
        assert_error(run_with_file(5, false, Some(1)), "--pin");
        assert_error(run_with_file(5, true, None), "--rescan-from");
        assert_error(run_with_file(4, true, Some(1)), "--accept-skipped-blocks 2");
        assert_error(run_with_file(6, true, Some(1)), "starts after block");
        assert_eq!(database.read_credits().len(), 2);
        run_with_file(5, true, Some(1)).unwrap();
        next.watch_recipients(&[0, 1, 2, 3]);
        run_with_file(5, false, None).unwrap();
        assert_eq!(
            sort_receipts(database.read_credits()),
            sort_receipts(previous.list_receipts(5))
        );
    }
}

#[test]
fn backup_from_before_the_halt_is_completed_from_a_pinned_history() {
    let (previous, database) =
        (Setup::new(TestChain::create_sample(5)), TestDatabase::create_sqlite());
    previous.run_until(&database, 2).unwrap();
    let (file, urls) = (NamedTempFile::new().unwrap(), [SecretUrl::new(&previous.node.url)]);
    pawl_deposits::export_history(&urls, &previous.chain.committees[0], 5, &file).unwrap();
    let next = create_successor(&previous, 5, &[&[90]]);
    let run_with_pin = |height: Option<u64>| {
        let config = ServiceConfig {
            previous_history_files: vec![file.path().into()],
            pin_hash: height.map(|it| previous.chain.get_certificate(it).checkpoint_hash),
            ..create_move_config([&previous, &next], &database, 5, 1)
        };
        run_with(config, |_| {})
    };
    [None, Some(4)]
        .into_iter()
        .for_each(|height| assert_error(run_with_pin(height), "start once with --pin"));
    run_with_pin(Some(5)).unwrap();
    assert_eq!(run_with_pin(None).unwrap(), []);
    let expected = [previous.list_receipts(5), vec![create_receipt(90)]].concat();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
}
