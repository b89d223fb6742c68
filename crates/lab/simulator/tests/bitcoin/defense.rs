//! A 70% miner of empty blocks, at two block intervals.

use std::time::Duration;

use pawl_sim::{
    Outcome,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation, MachineKind},
};

use crate::{create_config, finish_run, seconds};

/// Gives machine 4 a share of `censor_share` of one block per `block_interval`, and the signers the rest.
fn set_miners(config: &mut BitcoinConfig, block_interval: Duration, censor_share: f64) {
    let rate = 1.0 / block_interval.as_secs_f64();
    config.base.parameters.block_interval_ms = block_interval.as_millis() as u64;
    config
        .base
        .nodes
        .iter_mut()
        .for_each(|node| node.block_rate = rate * (1.0 - censor_share) / 4.0);
    (config.base.nodes[4].block_rate, config.machines[4].kind) =
        (rate * censor_share, MachineKind::Censor);
}

/// Returns the p99 wait of the deposits between the start of defense and `end`.
fn compute_defended_wait(outcome: &Outcome, end: Duration) -> f64 {
    let start = outcome.defense_start.expect("defense has started");
    assert!(start < end / 2, "defense started at {start:?}");
    outcome.report.compute_excess_wait(start.as_micros() as u64..end.as_micros() as u64).p99
}

#[test]
fn censor_delays_no_deposit_by_20_seconds_and_no_invalid_block_is_required() {
    let mut config = create_config(seconds(18), 1);
    set_miners(&mut config, Duration::from_millis(500), 0.7);
    let mut simulation = BitcoinSimulation::new(config);
    for (second, machine) in
        (10..300).step_by(5).flat_map(|it| (0..4).map(move |machine| (it, machine)))
    {
        simulation.schedule_action(seconds(second), BitcoinAction::PushInvalidSibling { machine });
    }
    simulation.run_for(seconds(300));
    let outcome = finish_run(simulation);
    let wait = compute_defended_wait(&outcome, seconds(260));
    assert!(wait < 20.0, "the p99 wait is {wait} s");
    assert!(outcome.coverage.get_count("blocks_reconsidered") > 0, "no block was probed");
}

/// The parameters that `docs/protocol/bitcoin.md` gives for 150 s blocks.
fn create_slow_config(censor_share: f64) -> BitcoinConfig {
    let mut config = create_config(seconds(600), 1);
    set_miners(&mut config, seconds(150), censor_share);
    let parameters = &mut config.base.parameters;
    (parameters.inclusion_grace_ms, parameters.term_length) = (150_000, 48);
    (parameters.evidence_terms, parameters.is_test_network) = (168, false);
    (config.base.traffic.deposits_per_second, config.base.heal_timeout) = (0.02, seconds(4 * 3600));
    config
}

#[test]
fn chain_with_150_second_blocks_finalizes_each_block_at_the_delay() {
    let mut simulation = BitcoinSimulation::new(create_slow_config(0.0));
    simulation.run_for(seconds(3 * 3600));
    let age = simulation.get_max_final_age();
    assert!((seconds(600)..seconds(602)).contains(&age), "a block became final after {age:?}");
    let outcome = finish_run(simulation);
    assert_eq!(outcome.defense_start, None);
    assert!(outcome.report.handoff_count > 0);
}

#[test]
fn chain_with_150_second_blocks_defends_against_a_censor() {
    let mut simulation = BitcoinSimulation::new(create_slow_config(0.7));
    simulation.run_for(seconds(10 * 3600));
    let wait = compute_defended_wait(&finish_run(simulation), seconds(9 * 3600));
    // Honest miners find a block every 500 s, which gives a p99 of 2,300 s.
    assert!(wait < 3600.0, "the p99 wait is {wait} s");
}

/// A displaced transaction is briefly in neither the pivot chain nor the last template that was read.
#[test]
fn lateness_adds_up_over_reorgs_and_starts_defense_within_the_delay() {
    for seed in 0..3 {
        let mut config = create_config(seconds(180), 1);
        set_miners(&mut config, Duration::from_millis(500), 0.7);
        config.base.seed = seed;
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(120));
        assert!(crate::get_status(&simulation, 0).is_defending, "seed {seed}");
    }
}

#[test]
fn probes_defeat_a_censor_that_wins_every_race() {
    let run_censor = |serves_miners| {
        let mut config = create_config(seconds(18), 1);
        set_miners(&mut config, Duration::from_millis(500), 0.7);
        config.machines[4].kind = MachineKind::RacingCensor;
        config.machines.iter_mut().for_each(|machine| machine.serves_miners = serves_miners);
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(200));
        simulation
    };
    let wait = compute_defended_wait(&finish_run(run_censor(false)), seconds(160));
    assert!(wait < 20.0, "the p99 wait is {wait} s");
    let reconsidered_count =
        run_censor(true).get_outcome().coverage.get_count("blocks_reconsidered");
    assert_eq!(reconsidered_count, 0, "a node that serves miners was probed");
}
