//! An added address neither hides an earlier deposit nor turns a lost credit into an internal transfer.

use std::{
    sync::mpsc,
    time::{Duration, UNIX_EPOCH},
};

use pawl_certificate::{Address, Receipt};
use pawl_deposits::{RescanRequest, ServiceConfig, run_service};
use pawl_fixtures::*;

use crate::{Setup, assert_error, get_transfer_key, run_with, sort_receipts};

test_on_each_database!(
    an_instance_with_an_older_file_hides_no_deposit,
    an_automatic_rescan_survives_restarts_and_further_additions,
    an_automatic_rescan_omits_only_what_every_node_has_pruned,
    a_transfer_that_precedes_the_listing_of_its_sender_needs_a_decision,
    a_transfer_that_follows_the_listing_of_its_sender_is_internal,
);

fn an_instance_with_an_older_file_hides_no_deposit(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(9));
    for (recipients, height) in [(&[0][..], 2), (&[1, 2], 2), (&[0], 9), (&[3], 9)] {
        setup.watch_recipients(recipients);
        setup.run_until(&database, height).unwrap();
    }
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(9)));
}

fn an_automatic_rescan_survives_restarts_and_further_additions(database: TestDatabase) {
    let setup = Setup::new(TestChain::create_sample(12));
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 12).unwrap();
    for recipient in 0..4 {
        setup.watch_recipients(&[recipient]);
        let config = setup.create_config(&database, 12);
        assert_error(run_service(config, |_| anyhow::bail!("interrupted")), "interrupted");
    }
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 12).unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(12)));
}

fn an_automatic_rescan_omits_only_what_every_node_has_pruned(database: TestDatabase) {
    let [setup, archive] = [(); 2].map(|()| Setup::new(TestChain::create_sample(12)));
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 11).unwrap();
    setup.node.set_first_retained_height(4);
    setup.watch_recipients(&[0]);
    let mut config = setup.create_config(&database, 11);
    config.rpc_urls.push(archive.node.url.parse().unwrap());
    assert_eq!(run_with(config, |_| {}).unwrap(), [20, 32, 60, 72, 100, 112].map(create_receipt));
    // The node prunes again after the rescan has stored its start.
    setup.watch_recipients(&[2]);
    let prune = |_| setup.node.set_first_retained_height(7);
    assert_eq!(
        run_with(setup.create_config(&database, 11), prune).unwrap(),
        [70, 90, 110].map(create_receipt)
    );
    // No history proof covers a checkpoint of the cursor's own term.
    setup.node.set_first_retained_height(11);
    setup.watch_recipients(&[3]);
    assert_eq!(setup.run_until(&database, 11).unwrap(), [create_receipt(111)]);
}

/// Returns a database at checkpoint 1, as after a restore, and a file that newly lists the sender of
/// the transfers in checkpoints 2 and 3. Their certified time is `offset_ms` from now.
fn create_backdated_setup(database: &TestDatabase, offset_ms: i64) -> (Setup, [Receipt; 2]) {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_2((UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + offset_ms) as u64);
    chain.append_checkpoint(Vec::new());
    let receipts = [1, 2].map(|id| Receipt { sender: Address([9; 32]), ..create_receipt(id) });
    receipts.iter().for_each(|receipt| chain.append_checkpoint(vec![receipt.clone()]));
    let setup = Setup::new(chain);
    setup.run_until(database, 1).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3, 9]);
    (setup, receipts)
}

fn a_transfer_that_precedes_the_listing_of_its_sender_needs_a_decision(database: TestDatabase) {
    let (setup, [credit, internal]) = create_backdated_setup(&database, -3_600_000);
    for _ in 0..2 {
        assert_error(setup.run_until(&database, 3), &credit.transaction_hash.to_string());
    }
    setup.watch_recipients(&[0, 1, 2, 3]);
    setup.node.enable_status();
    let config =
        ServiceConfig { should_prune_addresses: true, ..setup.create_config(&database, 1) };
    run_with(config, |_| {}).unwrap();
    setup.run_until(&database, 2).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3, 9]);
    let accept_transfer = |receipt| {
        let accepted_internal_transfers = vec![get_transfer_key(receipt)];
        run_with(
            ServiceConfig { accepted_internal_transfers, ..setup.create_config(&database, 3) },
            |_| {},
        )
    };
    let expected = format!("--accept-internal-transfers {}:0", internal.transaction_hash);
    assert_error(accept_transfer(&credit), &expected);
    accept_transfer(&internal).unwrap();
    assert_eq!(database.read_credits(), [credit]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [internal]);
}

#[test]
fn decision_covers_no_other_output_and_the_error_lists_each_undecided_one() {
    let receipts = [0, 1, 2].map(|index| Receipt {
        sender: Address([9; 32]),
        output_index: Some(index),
        ..create_receipt(1)
    });
    let mut chain = TestChain::create_sample(1);
    chain.append_checkpoint(receipts.to_vec());
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[9]);
    let (mut config, hash) = (setup.create_config(&database, 2), receipts[0].transaction_hash);
    config.accepted_internal_transfers = vec![(hash, 1)];
    let expected = format!("--accept-internal-transfers {hash}:0 {hash}:2");
    assert_error(run_with(config.clone(), |_| {}), &expected);
    config.accepted_internal_transfers.extend([(hash, 0), (hash, 2)]);
    run_with(config, |_| {}).unwrap();
    assert_eq!(database.read_transfers("pawl_internal_transfers").len(), 3);
}

fn a_transfer_that_follows_the_listing_of_its_sender_is_internal(database: TestDatabase) {
    let (setup, receipts) = create_backdated_setup(&database, 3_600_000);
    assert_eq!(setup.run_until(&database, 3).unwrap(), []);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), receipts);
}

#[test]
#[ignore = "a database whose service was down equals a restored one"]
fn open_defect_wallet_that_was_listed_during_downtime_needs_no_decision() {
    let database = TestDatabase::create_sqlite();
    let (setup, _) = create_backdated_setup(&database, -3_600_000);
    assert_eq!(setup.run_until(&database, 3).unwrap(), []);
}

#[test]
fn unreachable_node_delays_only_the_pruned_part_of_an_automatic_rescan() {
    let [setup, archive] = [(); 2].map(|()| Setup::new(TestChain::create_sample(12)));
    let database = TestDatabase::create_sqlite();
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 9).unwrap();
    setup.node.set_first_retained_height(4);
    setup.watch_recipients(&[0]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let failing_url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().for_each(drop));
    for (url, expected) in [(&failing_url, [60, 72]), (&archive.node.url, [20, 32])] {
        let mut config = setup.create_config(&database, 9);
        config.rpc_urls.push(url.parse().unwrap());
        assert_eq!(run_with(config, |_| {}).unwrap(), expected.map(create_receipt));
    }
}

#[test]
fn automatic_rescan_starts_after_a_gap() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(12)), TestDatabase::create_sqlite());
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 9).unwrap();
    setup.node.set_gap(4);
    setup.watch_recipients(&[0]);
    assert_eq!(setup.run_until(&database, 9).unwrap(), [60, 72].map(create_receipt));
}

#[test]
fn requested_rescan_that_waits_for_a_node_delays_no_automatic_rescan() {
    for should_restart in [false, true] {
        let (setup, database) =
            (Setup::new(TestChain::create_sample(12)), TestDatabase::create_sqlite());
        setup.watch_recipients(&[9]);
        setup.run_until(&database, 11).unwrap();
        // The requested rescan stores the first term, and the node then prunes the second.
        setup.watch_recipients(&[1, 2, 3]);
        let config = setup.create_config(&database, 11);
        let rescan_config =
            ServiceConfig { rescan: Some(RescanRequest::Complete), ..config.clone() };
        assert_error(
            run_service(rescan_config.clone(), |_| anyhow::bail!("interrupted")),
            "interrupted",
        );
        setup.node.set_first_retained_height(7);
        setup.watch_recipients(&[0]);
        let (height_sender, heights) = mpsc::channel();
        let service = std::thread::spawn(move || {
            run_service(config, move |credits| {
                let Some(credit) = credits.first() else { return Ok(()) };
                height_sender.send(credit.deposit.checkpoint_height)?;
                anyhow::ensure!(!should_restart, "interrupted");
                Ok(())
            })
        });
        assert_eq!(heights.recv_timeout(Duration::from_secs(50)), Ok(7));
        setup.node.set_first_retained_height(0);
        let result = service.join().unwrap();
        if should_restart {
            assert_error(result, "interrupted");
            // A new request keeps the range of the suspended one.
            let rescan = Some(RescanRequest::FromHeight(10));
            let initial_cursor =
                pawl_client::StreamCursor::from_committee(&setup.chain.committees[3]);
            run_with(ServiceConfig { rescan, initial_cursor, ..rescan_config }, |_| {}).unwrap();
        } else {
            result.unwrap();
        }
        // The automatic rescan omits the pruned first term, unless the new request has rescheduled it.
        let mut expected = setup.list_receipts(11);
        expected
            .retain(|receipt| should_restart || ![20, 32].map(create_receipt).contains(receipt));
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected));
    }
}

#[test]
fn suspension_of_a_requested_rescan_needs_no_decision() {
    let mut chain = TestChain::create_sample(3);
    let transfer =
        Receipt { sender: Address([201; 32]), recipient: Address([202; 32]), ..create_receipt(1) };
    chain.append_checkpoint(vec![transfer.clone()]);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.run_until(&database, 4).unwrap();
    setup.watch_recipients(&[201, 202]);
    // The first term is unavailable until the automatic rescan has written its row.
    setup.node.set_first_retained_height(4);
    let rescan = Some(RescanRequest::Complete);
    run_with(ServiceConfig { rescan, ..setup.create_config(&database, 4) }, |_| {
        if !database.read_transfers("pawl_internal_transfers").is_empty() {
            setup.node.set_first_retained_height(0);
        }
    })
    .unwrap();
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [transfer]);
}

#[test]
#[ignore = "the database cannot distinguish a retired address from one that was listed by mistake"]
fn open_defect_pruning_does_not_cancel_the_automatic_rescan_of_an_address() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 9).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    let config = setup.create_config(&database, 9);
    assert_error(run_service(config.clone(), |_| anyhow::bail!("interrupted")), "interrupted");
    setup.watch_recipients(&[9]);
    run_with(ServiceConfig { should_prune_addresses: true, ..config }, |_| {}).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}

#[test]
fn pruning_ignores_the_height_of_a_partitioned_node() {
    assert_complete_credits_after_pruning(MockNode::report_partition);
}

#[test]
#[ignore = "a node that has not detected its lag equals a current one"]
fn open_defect_pruning_skips_no_deposit_if_every_node_lags_unknowingly() {
    assert_complete_credits_after_pruning(MockNode::enable_status);
}

/// Prunes while the node has 3 of the 9 final checkpoints.
fn assert_complete_credits_after_pruning(configure_node: fn(&MockNode)) {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    configure_node(&setup.node);
    setup.node.set_final_height(3);
    setup.watch_recipients(&[9]);
    let config =
        ServiceConfig { should_prune_addresses: true, ..setup.create_config(&database, 9) };
    run_with(config, |_| setup.node.set_final_height(9)).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}

/// Lists a foreign sender that has earlier income, and prunes it as the error advises. Returns its deposit.
fn prune_foreign_sender() -> (Setup, TestDatabase, Receipt) {
    let sender = Address([9; 32]);
    let deposit = Receipt { sender, ..create_receipt(2) };
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(vec![Receipt { recipient: sender, ..create_receipt(1) }]);
    chain.append_checkpoint(vec![deposit.clone()]);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3, 9]);
    assert_error(setup.run_until(&database, 2), "--prune-addresses --until-height 1,");
    setup.watch_recipients(&[0, 1, 2, 3]);
    for (should_prune_addresses, height) in [(true, 1), (false, 2)] {
        let config = setup.create_config(&database, height);
        run_with(ServiceConfig { should_prune_addresses, ..config }, |_| {}).unwrap();
    }
    (setup, database, deposit)
}

#[test]
#[ignore = "the address log does not record that a pruning has cancelled a rescan"]
fn open_defect_repair_does_not_credit_the_earlier_income_of_a_pruned_address() {
    let (setup, database, deposit) = prune_foreign_sender();
    database.execute_sql("DELETE FROM pawl_credits");
    let config = ServiceConfig {
        rescan: Some(RescanRequest::Complete),
        external_senders: vec![deposit.sender],
        ..setup.create_config(&database, 2)
    };
    run_with(config, |_| {}).unwrap();
    assert_eq!(database.read_credits(), [deposit]);
}

#[test]
fn remedy_for_a_listed_foreign_sender_does_not_credit_its_earlier_income() {
    let (_setup, database, deposit) = prune_foreign_sender();
    assert_eq!(database.read_credits(), [deposit]);
}
