//! A burst beyond the CPU capacity does not outlast its backlog, and a flood leaves the capacity usable.

use std::time::Duration;

use pawl_sim::{Action, Config, Hardware, NodeConfig, Overload, Simulation, SustainedFlood};

#[test]
fn finality_continues_through_a_burst_and_recovers_from_it() {
    let result = Overload::default().run();
    assert_eq!(result.outcome.list_failures(), Vec::<String>::new());
    let (waits_s, gap) = ([result.initial_wait_s, result.final_wait_s], result.max_checkpoint_gap);
    assert!(waits_s.iter().all(|&wait_s| wait_s <= 5.0), "p99 before and after: {waits_s:?}");
    assert!(gap <= Duration::from_secs(10), "no checkpoint for {gap:?}");
    assert_eq!(result.outcome.defense_start, None);
    assert!(result.copy_count <= 2.0, "{} blocks held each transfer", result.copy_count);
}

/// The node has too little CPU for the 1,000 transfers a second that other nodes admit.
#[test]
fn saturated_node_admits_its_only_client() {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(10));
    config.nodes.push(NodeConfig::create_observer());
    config.traffic.account_count = 2000;
    config.traffic.deposits_per_second = 1000.0;
    let mut simulation = Simulation::new(config);
    let hardware = Hardware { cpu_share: 0.03, ..Hardware::UNLIMITED };
    simulation.apply_action(Action::SetHardware { node: 4, hardware });
    let mut saturated_count = 0;
    for _ in 0..100 {
        simulation.set_entry_nodes(&[4]);
        simulation.send_deposit(1999, false);
        simulation.set_entry_nodes(&[0, 1, 2, 3]);
        simulation.run_for(Duration::from_millis(250));
        saturated_count +=
            u32::from(simulation.get_engine(4).unwrap().get_backend().is_saturated());
    }
    let refusal_count = simulation.get_outcome().coverage.get_count("overload_refusals");
    assert!(saturated_count > 50, "the node was saturated in {saturated_count} of 100 samples");
    assert_eq!(refusal_count, 0);
}

/// The rate that the network of [`SustainedFlood`] holds without a refusal.
const CAPACITY: f64 = 3500.0;

fn expect_progress(flood: SustainedFlood, min_share: f64) {
    let result = flood.run();
    assert_eq!(result.outcome.list_failures(), Vec::<String>::new());
    let (final_rate, accepted_rate) = (result.final_per_second, result.accepted_per_second);
    assert!(final_rate >= min_share * CAPACITY, "{final_rate} transfers a second are final");
    assert!(accepted_rate < 1.2 * CAPACITY, "{accepted_rate} transfers a second are accepted");
    assert!(result.light_wait_p99_s <= 10.0, "light senders wait {} s", result.light_wait_p99_s);
}

#[test]
fn flood_that_continues_after_refusals_leaves_the_capacity_usable_while_a_signer_is_killed() {
    let transfers_per_second = 3.0 * CAPACITY;
    expect_progress(
        SustainedFlood { transfers_per_second, has_outage: true, ..SustainedFlood::default() },
        0.9,
    );
}

#[test]
fn hot_sender_that_spreads_its_nonces_delays_no_other_sender() {
    let transfers_per_second = 3.0 * CAPACITY;
    expect_progress(
        SustainedFlood { transfers_per_second, sender_count: 1, ..SustainedFlood::default() },
        0.25,
    );
}

#[test]
#[ignore = "parsing the refused transfers takes a fifth of the CPU"]
#[should_panic(expected = "transfers a second are final")]
fn open_defect_flood_of_20_times_the_capacity_leaves_90_percent_of_it() {
    let transfers_per_second = 20.0 * CAPACITY;
    expect_progress(SustainedFlood { transfers_per_second, ..SustainedFlood::default() }, 0.9);
}
