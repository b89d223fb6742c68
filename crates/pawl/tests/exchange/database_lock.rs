//! `pawl deposits` while another connection locks its database.

use std::fs;

use pawl_fixtures::{MockNode, TestChain, TestDatabase, test_on_each_database};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::crediting::{spawn_pawl, wait_until};

test_on_each_database!(a_locked_database_is_reported_and_does_not_block_sigterm);

fn a_locked_database_is_reported_and_does_not_block_sigterm(database: TestDatabase) {
    let (chain, runtime) = (TestChain::create_sample(3), Runtime::new().unwrap());
    let (node, directory) =
        (runtime.block_on(MockNode::start_honest(&chain)), tempfile::tempdir().unwrap());
    let record = serde_json::to_string(chain.committees[0].get_record()).unwrap();
    fs::write(directory.path().join("committee.json"), record).unwrap();
    let arguments = format!(
        "deposits --committee committee.json --all-addresses --stall-timeout 1s --rpc-url {} --database {}",
        node.url, database.location
    );
    let wait_for_text = |log_name: &str, text: &str| {
        runtime.block_on(wait_until(text, async || {
            fs::read_to_string(directory.path().join(log_name))
                .unwrap()
                .contains(text)
                .then_some(())
        }))
    };
    node.set_final_height(1);
    let running = spawn_pawl(directory.path(), "running.log", &arguments);
    wait_for_text("running.log", "transaction_hash");
    let lock = database.lock_cursor();
    node.set_final_height(3);
    let starting = spawn_pawl(directory.path(), "starting.log", &arguments);
    for (mut service, log_name) in [(starting, "starting.log"), (running, "running.log")] {
        wait_for_text(log_name, "which is locked");
        service.send_signal(Signal::TERM).unwrap();
        let status =
            runtime.block_on(wait_until("an exit", async || service.get_exit_status().unwrap()));
        assert_eq!(status.code(), Some(0));
    }
    drop(lock);
    assert_eq!(database.read_credits(), chain.entries[0].receipts);
}
