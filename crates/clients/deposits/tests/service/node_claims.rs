//! No credit, limit or hold rests on the unverified answer of one node.

use std::{
    io,
    net::TcpStream,
    time::{Duration, UNIX_EPOCH},
};

use pawl_bitcoin_types::Network;

use crate::{descriptors::create_used_wallet, pending::wait_until, *};

/// Several polls of the service, for a test that expects no credit.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

/// The chain id commits to `network`. Checkpoint 1 has a deposit.
pub fn create_network_setup(network: Network) -> Setup {
    let genesis = (5_u16, "example", network);
    let mut chain = TestChain::with_origin("pawl/bitcoin-genesis", &genesis, SKEWED_STAKES, 3);
    chain.append_checkpoint(vec![Receipt { output_index: Some(0), ..create_receipt(0) }]);
    Setup::new(chain)
}

fn create_config_without_limit(setup: &Setup, database: &TestDatabase) -> ServiceConfig {
    ServiceConfig { max_unconfirmed_amount: None, ..setup.create_config(database, 1) }
}

#[test]
fn public_network_needs_a_limit_whatever_its_node_reports() {
    let setup = create_network_setup(Network::Litecoin);
    // The first node lacks `pawl_getWorkChain`, as on the built-in chain.
    for reported_name in [None, Some("litecoin-regtest"), Some("litecoin")] {
        reported_name.inspect(|name| setup.node.set_network(name));
        let database = TestDatabase::create_sqlite();
        for _ in 0..2 {
            let result = run_with(create_config_without_limit(&setup, &database), |_| {});
            assert_error(result, "on litecoin needs --max-unconfirmed-amount");
        }
        assert_eq!(setup.run_until(&database, 1).unwrap().len(), 1);
        run_with(create_config_without_limit(&setup, &database), |_| {}).unwrap();
    }
}

#[test]
fn regtest_needs_no_limit_whatever_its_node_reports() {
    let (setup, database) =
        (create_network_setup(Network::LitecoinRegtest), TestDatabase::create_sqlite());
    setup.node.set_network("litecoin");
    let credits = run_with(create_config_without_limit(&setup, &database), |_| {}).unwrap();
    assert_eq!(credits.len(), 1);
    assert_eq!(read_state(&database)["network_name"], "litecoin-regtest");
}

/// Release 0.4.0 stored the same value for the option as for a node's answer.
#[test]
fn unlimited_database_of_an_earlier_release_must_choose_again() {
    let (setup, database) =
        (create_network_setup(Network::Litecoin), TestDatabase::create_sqlite());
    setup.run_until(&database, 0).unwrap();
    edit_state(&database, |state| state["credit_limit"] = "unlimited".into());
    let result = run_with(create_config_without_limit(&setup, &database), |_| {});
    assert_error(result, "on litecoin needs --max-unconfirmed-amount");
    assert_eq!(database.read_credits(), []);
}

#[test]
fn database_that_was_created_without_a_node_refuses_addresses_of_another_network() {
    let (setup, database) =
        (create_network_setup(Network::LitecoinRegtest), TestDatabase::create_sqlite());
    let register_address = || {
        let text = "ltc1qw508d6qejxtdg4y5r3zarvary0c5xw7kgmn4n9";
        let addresses = vec![pawl_deposits::parse_address(text).unwrap()];
        let start = RegistrationStart::Unused;
        open_operator(&database).register_addresses(addresses, Role::Deposit, start)
    };
    // The service knows no network of this name, so the node counts as silent.
    setup.node.set_network("unknown");
    setup.run_until(&database, 0).unwrap();
    edit_state(&database, |state| {
        (state["network_name"], state["is_network_proven"]) = (().into(), false.into());
        state["credit_limit"] = "undecided".into();
    });
    assert!(pawl_deposits::is_temporary_failure(&register_address().unwrap_err()));
    run_with(create_config_without_limit(&setup, &database), |_| {}).unwrap();
    assert_error(register_address(), "it is not an address of litecoin-regtest");
}

/// Checkpoint 13 has a payment from an index that only the checkpoints below 13 show to be used.
#[test]
fn claim_of_pruning_lifts_no_hold_while_another_node_is_silent() {
    let database = TestDatabase::create_sqlite();
    let setup = create_used_wallet(&database);
    setup.node.set_first_retained_height(10);
    let mut config = descriptors::create_config(&setup, &database, 13, 5);
    let honest_node = setup.runtime.block_on(MockNode::start_honest(&setup.chain));
    let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", silent_node.local_addr().unwrap());
    let (honest_address, (sender, receiver)) =
        (honest_node.url.replace("http://", ""), mpsc::channel());
    // It closes each connection until it is told to forward them to the honest node.
    thread::spawn(move || {
        for client in silent_node.incoming().flatten().skip_while(|_| receiver.try_recv().is_err())
        {
            let Ok(server) = TcpStream::connect(&honest_address) else { return };
            for pair in [[&client, &server], [&server, &client]] {
                let [mut source, mut target] = pair.map(|it| it.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut source, &mut target));
            }
        }
    });
    config.rpc_urls.push(SecretUrl::new(&silent_url));
    let service = thread::spawn(move || run_with(config, |_| {}));
    wait_until(|| read_state(&database)["descriptors"][0]["registered_count"].as_u64() > Some(0));
    thread::sleep(QUIET_PERIOD);
    assert_eq!(database.read_credits(), []);
    sender.send(()).unwrap();
    assert_eq!(service.join().unwrap().unwrap().len(), 13);
    assert_eq!(read_state(&database)["held_count"], 1);
}

#[test]
fn lagging_archive_does_not_block_the_backfill_from_a_pruning_node() {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_3(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    chain.extend_sample(12);
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.watch_recipients(&[9]);
    setup.run_until(&database, 11).unwrap();
    setup.watch_recipients(&[0, 1, 2, 3]);
    setup.node.set_first_retained_height(7);
    let archive = setup.runtime.block_on(MockNode::start_honest(&setup.chain));
    archive.set_final_height(2);
    let mut config = setup.create_config(&database, 11);
    config.rpc_urls.push(SecretUrl::new(&archive.url));
    let service = thread::spawn(move || run_with(config, |_| {}));
    let retained_count = setup.list_receipts(11).len() - setup.list_receipts(6).len();
    wait_until(|| database.read_credits().len() == retained_count);
    archive.set_final_height(12);
    service.join().unwrap().unwrap();
    assert_eq!(sort_receipts(database.read_credits()), sort_receipts(setup.list_receipts(11)));
}
