//! A download of old certificates is no evidence of progress (rule R4).

use std::time::Duration;

use pawl_api::FinalityState::{self, Advancing, Paused, Syncing, Waiting};
use pawl_sim::{Action, Config, Medium, NodeConfig, Simulation};

const DELAY: Duration = Duration::from_secs(20);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a network that has certified checkpoints without node 0.
fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(Config::with_equal_signers(7, DELAY));
    simulation.run_for(Duration::from_secs(1));
    simulation.apply_action(Action::Kill { node: 0 });
    simulation.run_for(2 * DELAY);
    simulation
}

/// Starts node 0, and returns its successive states during twice the delay.
fn record_states(simulation: &mut Simulation, disk: Medium) -> Vec<FinalityState> {
    simulation.apply_action(Action::Start { node: 0, disk, guard: Medium::Intact });
    let mut states = Vec::new();
    for _ in 0..(2 * DELAY).div_duration_f64(SAMPLE_INTERVAL) as u32 {
        let status = simulation.get_engine(0).unwrap().create_status().unwrap();
        // The unfinalized blocks arrive one round trip after the certified ones.
        let lacks_blocks = status.finality == Waiting && status.unfinalized_block_count == 0;
        states.push(if lacks_blocks { Syncing } else { status.finality });
        simulation.run_for(SAMPLE_INTERVAL);
    }
    states.dedup();
    states
}

#[test]
fn node_that_starts_during_a_pause_reports_syncing_and_then_paused() {
    for disk in [Medium::Intact, Medium::Empty] {
        let mut simulation = start_simulation();
        (4..7).for_each(|node| simulation.apply_action(Action::Kill { node }));
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(record_states(&mut simulation, disk), [Syncing, Paused], "{disk:?}");
    }
}

#[test]
fn node_that_starts_without_a_pause_never_reports_one() {
    for disk in [Medium::Intact, Medium::Empty] {
        let states = record_states(&mut start_simulation(), disk);
        assert!(states.contains(&Advancing) && !states.contains(&Paused), "{disk:?}: {states:?}");
    }
}

#[test]
fn node_that_restarts_during_a_pause_reports_it_and_its_lag() {
    for disk in [Medium::Intact, Medium::Empty] {
        let mut simulation = start_simulation();
        // The other three members are no quorum with node 0.
        (4..7).for_each(|node| simulation.apply_action(Action::Kill { node }));
        simulation.run_for(Duration::from_secs(10));
        simulation.apply_action(Action::Start { node: 0, disk, guard: Medium::Intact });
        simulation.run_for(Duration::from_secs(5));
        simulation.apply_action(Action::Kill { node: 0 });
        assert_eq!(record_states(&mut simulation, Medium::Intact), [Syncing, Paused], "{disk:?}");
        let [lag_ms, expected_ms] =
            [0, 1].map(|node| simulation.query_status(node).unwrap().finality_lag_ms);
        assert!(lag_ms.abs_diff(expected_ms) < 2000, "{disk:?}: {lag_ms} for {expected_ms}");
    }
}

#[test]
fn node_that_was_down_when_the_pause_began_reports_it_and_its_lag() {
    let mut config = Config::with_equal_signers(4, DELAY);
    config.nodes.push(NodeConfig::create_observer());
    let mut simulation = Simulation::new(config);
    simulation.run_for(DELAY / 2);
    (0..4).for_each(|node| simulation.apply_action(Action::SetBlockRate { node, block_rate: 0.0 }));
    simulation.run_for(2 * DELAY);
    (2..5).for_each(|node| simulation.apply_action(Action::Kill { node }));
    simulation.apply_action(Action::SetBlockRate { node: 0, block_rate: 2.0 });
    simulation.run_for(3 * DELAY);
    simulation.apply_action(Action::start_intact(4));
    simulation.run_for(Duration::from_secs(3));
    let [status, expected] = [4, 1].map(|node| simulation.query_status(node).unwrap());
    assert_eq!(status.finality, Paused);
    assert!(status.finality_lag_ms.abs_diff(expected.finality_lag_ms) < 2000, "{status:?}");
}
