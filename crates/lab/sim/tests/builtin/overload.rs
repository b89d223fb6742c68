//! A burst beyond the CPU capacity does not outlast its backlog.

use std::time::Duration;

use pawl_sim::{Action, Config, Hardware, NodeConfig, Overload, Simulation};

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
