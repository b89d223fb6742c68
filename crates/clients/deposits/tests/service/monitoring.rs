//! What `/metrics` and `/ready` show.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant, UNIX_EPOCH},
};

use pawl_api::FinalityState;
use pawl_certificate::Receipt;
use pawl_deposits::ServiceConfig;
use pawl_fixtures::*;

use crate::{Setup, delete_credit, edit_state, roles::create_transfers, run_with};

/// Returns the metrics address. No other test uses the loopback `host`, so the port stays free.
fn start_service(
    config: ServiceConfig,
    host: &str,
) -> (String, JoinHandle<anyhow::Result<Vec<Receipt>>>) {
    let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let config = ServiceConfig { metrics_address: Some(address.clone()), ..config };
    (address, thread::spawn(|| run_with(config, |_| {})))
}

fn wait_for_metrics(address: &str, is_expected: impl Fn(&str) -> bool) {
    let fetch_text = || {
        let (mut socket, mut text) = (TcpStream::connect(address)?, String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        socket.read_to_string(&mut text)?;
        io::Result::Ok(text)
    };
    let deadline = Instant::now() + Duration::from_secs(60);
    while let result = fetch_text()
        && !result.as_ref().is_ok_and(|text| is_expected(text))
    {
        assert!(Instant::now() < deadline, "{result:?}");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn metrics_show_missing_rows_held_transfers_pruned_checkpoints_and_an_invalid_file() {
    let ((setup, _), database) =
        (create_transfers([(9, 0), (0, 1), (9, 0), (9, 0), (9, 0)]), TestDatabase::create_sqlite());
    setup.run_until(&database, 3).unwrap();
    delete_credit(&database, 0);
    setup.node.set_final_height(3);
    setup.node.set_first_retained_height(3);
    std::fs::write(&setup.address_file, "0x12").unwrap();
    let (address, service) = start_service(setup.create_config(&database, 5), "127.0.26.1");
    let wait_for_values = |values: [u64; 5]| {
        let names = [
            "missing_rows",
            "held_transfers",
            "unavailable_checkpoints",
            "invalid_address_files",
            "credits",
        ];
        let lines = Vec::from_iter(
            names.iter().zip(values).map(|(name, it)| format!("\npawl_deposits_{name} {it}.0")),
        );
        wait_for_metrics(&address, |text| lines.iter().all(|line| text.contains(line)));
    };
    wait_for_values([1, 1, 2, 1, 1]);
    setup.node.set_first_retained_height(0);
    setup.watch_recipients(&[0]);
    let key = crate::get_transfer_key(&create_receipt(1));
    crate::open_operator(&database).resolve_transfer(key, true).unwrap();
    wait_for_values([1, 0, 0, 0, 3]);
    setup.node.set_final_height(5);
    service.join().unwrap().unwrap();
}

#[test]
fn service_is_ready_between_slow_blocks_until_finality_pauses() {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_3(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    chain.parameters.as_mut().unwrap().block_interval_ms = 150_000;
    chain.extend_sample(5);
    let (mut setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    let finality = Arc::new(Mutex::new(FinalityState::Waiting));
    let shared = finality.clone();
    let start = MockNode::start(&setup.chain, move |page| page.finality = *shared.lock().unwrap());
    setup.node = setup.runtime.block_on(start);
    setup.node.set_final_height(4);
    setup.node.set_network("litecoin");
    let config = ServiceConfig {
        stall_timeout: Duration::from_secs(2),
        ..setup.create_config(&database, 5)
    };
    let (address, service) = start_service(config, "127.0.26.2");
    wait_for_metrics(&address, |text| {
        let has_age =
            |age| text.contains(&format!("\npawl_deposits_checkpoint_age_seconds {age}.0"));
        text.contains("\npawl_deposits_ready 1") && !(0..3).any(has_age)
    });
    for (enforcing_height, expected) in [(None, 0), (Some(1), 1)] {
        setup.node.set_enforcing_height(enforcing_height);
        wait_for_metrics(&address, |text| {
            text.contains(&format!("\npawl_deposits_ready {expected}"))
        });
    }
    *finality.lock().unwrap() = FinalityState::Paused;
    wait_for_metrics(&address, |text| text.contains("\npawl_deposits_ready 0"));
    setup.node.set_final_height(5);
    service.join().unwrap().unwrap();
}

#[test]
fn upgraded_database_awaits_a_block_before_its_first_checkpoint() {
    let (mut setup, database) =
        (Setup::new(TestChain::create_sample(5)), TestDatabase::create_sqlite());
    let start = MockNode::start(&setup.chain, |page| page.finality = FinalityState::Waiting);
    setup.node = setup.runtime.block_on(start);
    setup.node.set_final_height(4);
    setup.run_until(&database, 4).unwrap();
    edit_state(&database, |state| state["block_interval_ms"] = 0.into());
    let config =
        ServiceConfig { initial_block_interval_ms: 150_000, ..setup.create_config(&database, 5) };
    let (address, service) = start_service(config, "127.0.26.3");
    wait_for_metrics(&address, |text| text.contains("\npawl_deposits_awaiting_block 1"));
    setup.node.set_final_height(5);
    service.join().unwrap().unwrap();
}

#[test]
fn instance_whose_nodes_have_pruned_its_position_continues_at_the_stored_cursor() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(9)), TestDatabase::create_sqlite());
    let other_setup = Setup::new(TestChain::create_sample(9));
    setup.node.set_final_height(1);
    let (address, service) = start_service(setup.create_config(&database, 9), "127.0.26.4");
    wait_for_metrics(&address, |text| text.contains("\npawl_deposits_checkpoint_height 1"));
    other_setup.run_until(&database, 7).unwrap();
    setup.node.set_first_retained_height(7);
    setup.node.set_final_height(9);
    crate::pending::wait_until(|| service.is_finished());
    service.join().unwrap().unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(9));
}

#[test]
fn service_is_not_stalled_before_the_activation() {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(1)), TestDatabase::create_sqlite());
    setup.node.set_final_height(0);
    setup.node.set_network("litecoin");
    let (address, service) = start_service(setup.create_config(&database, 1), "127.0.26.5");
    let wait_for_value = |value| {
        let line = format!("\npawl_deposits_awaiting_activation {value}");
        wait_for_metrics(&address, |text| text.contains(&line));
    };
    wait_for_value(1);
    setup.node.set_enforcing_height(None);
    wait_for_value(0);
    setup.node.set_final_height(1);
    service.join().unwrap().unwrap();
}
