//! pawl beside model nodes of the Bitcoin family. Every run also checks P1, P3, P5 and the receipts.

mod activation;
mod altered_copies;
mod certified_bodies;
mod chain;
mod compact_blocks;
mod defense;
mod exclusion;
mod faults;
mod gateway;
mod node_status;
mod open_defects;
mod outbox;
mod peers;
mod relay_slots;
mod side_branches;
mod stake;

use std::time::Duration;

use pawl_api::Status;
use pawl_sim::{
    Config, NodeConfig, Outcome,
    bitcoin::{BitcoinConfig, BitcoinScenario, BitcoinSimulation, run_bitcoin_campaign},
};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Returns 4 signers that mine 2 blocks per second, followed by `observer_count` other machines.
fn create_config(confirmation_delay: Duration, observer_count: usize) -> BitcoinConfig {
    let mut config = Config::with_equal_signers(4, confirmation_delay);
    config.nodes.extend(vec![NodeConfig::create_observer(); observer_count]);
    config.into()
}

fn get_status(simulation: &BitcoinSimulation, machine: usize) -> Status {
    assert_eq!(simulation.get_outcome().list_failures(), Vec::<String>::new());
    simulation.get_gadget(machine).unwrap().create_status().unwrap()
}

fn finish_run(simulation: BitcoinSimulation) -> Outcome {
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert_eq!(outcome.report.credited_count, outcome.report.deposit_count);
    outcome
}

#[test]
fn random_faults_break_no_promise() {
    let campaign = run_bitcoin_campaign(0..12, |_, _| true);
    assert!(campaign.failed_seeds.is_empty(), "{:#?}", campaign.failed_seeds);
    for name in [
        "forks_refused",
        "blocks_invalidated",
        "handoffs",
        "unsynced_batches_lost",
        "payments_acknowledged",
        "transactions_displaced",
        "transactions_failed",
        "mweb_payments_final",
        "mweb_payments_final_by_kernels",
        "mweb_payments_conflicted",
    ] {
        assert!(campaign.coverage.get_count(name) > 0, "no seed reached {name}");
    }
    for name in [
        "connection_resets",
        "crash_at_write",
        "disk_error",
        "slow_disk",
        "sybil_link",
        "vote_loss",
    ] {
        assert!(campaign.faults.get_count(name) > 0, "no seed injected {name}");
    }
}

#[test]
fn random_faults_break_no_promise_with_150_second_blocks() {
    let scenario = BitcoinScenario::from_seed(15);
    assert_eq!(scenario.config.base.parameters.block_interval_ms, 150_000);
    assert_eq!(scenario.run().list_failures(), Vec::<String>::new());
}

#[test]
fn node_that_defers_its_syncs_reports_every_outcome() {
    assert_eq!(BitcoinScenario::from_seed(55100350).run().list_failures(), Vec::<String>::new());
}

#[test]
fn displaced_payment_fails_by_a_conflict_that_a_reorg_has_moved() {
    assert_eq!(BitcoinScenario::from_seed(52000017).run().list_failures(), Vec::<String>::new());
}

#[test]
fn mweb_payment_whose_spent_input_is_created_again_is_never_failed() {
    assert_eq!(BitcoinScenario::from_seed(53000071).run().list_failures(), Vec::<String>::new());
}

#[test]
fn seed_determines_the_run() {
    let scenario = BitcoinScenario { duration: seconds(20), ..BitcoinScenario::from_seed(1) };
    let (first, second) = (scenario.run(), scenario.run());
    assert_eq!(
        (first.messages, first.report.excess_waits),
        (second.messages, second.report.excess_waits)
    );
}
