//! Load and lag are no evidence of censorship, and the inclusion rules do not starve the voter (I1, I2).

use std::time::Duration;

use pawl_adversary::{MinerConfig, PrivateForkConfig, ReleaseTrigger, Strategy};
use pawl_engine::Message;
use pawl_sim::{Action, Config, Hardware, NodeConfig, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// Returns four signers, and a 75% miner that releases a private fork at second 28.
fn create_reorg_config(delay: Duration, deposits_per_second: f64) -> Config {
    let mut config = Config::with_equal_signers(4, delay);
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.25);
    let fork =
        PrivateForkConfig { release: ReleaseTrigger::After(27 * SECOND), ..Default::default() };
    let miner = MinerConfig { start: SECOND, ..MinerConfig::new(Strategy::PrivateFork(fork)) };
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 1.5));
    (config.traffic.account_count, config.traffic.deposits_per_second) =
        (1000, deposits_per_second);
    config
}

#[test]
fn waits_are_bounded_after_a_reorg_on_signers_that_are_slow_throughout() {
    let delay = 30 * SECOND;
    let hardware = Hardware { cpu_share: 0.02, ..Hardware::UNLIMITED };
    let mut simulation = Simulation::new(Config { hardware, ..create_reorg_config(delay, 150.0) });
    simulation.schedule_action(27 * SECOND, Action::SetDepositRate { deposits_per_second: 1.0 });
    simulation.run_for(4 * delay);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert!(outcome.iter_releases().any(|release| release.displaced_depth >= 8));
    let wait = outcome.report.compute_excess_wait(..).max;
    assert!(wait <= 45.0, "{wait} s");
}

/// One update of a signer's monitor takes longer than the interval between updates.
fn expect_checkpoint_on_slow_signers(tolerated_reorg_count: u16, timeout: Duration) {
    let mut config = create_reorg_config(30 * SECOND, 400.0);
    config.parameters.tolerated_reorg_count = tolerated_reorg_count;
    let mut simulation = Simulation::new(config);
    simulation.schedule_action(27 * SECOND, Action::SetDepositRate { deposits_per_second: 1.0 });
    let hardware = Hardware { cpu_share: 0.005, ..Hardware::UNLIMITED };
    for node in 0..4 {
        simulation.schedule_action(28 * SECOND, Action::SetHardware { node, hardware });
    }
    simulation.run_for(28 * SECOND);
    let has_checkpoint = |simulation: &mut Simulation| simulation.get_final_height() > 0;
    assert!(simulation.wait_until(timeout, has_checkpoint), "finality has stalled");
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert!(outcome.iter_releases().any(|release| release.displaced_depth >= 8));
}

/// The fork is eligible a delay after its release.
#[test]
fn finality_continues_after_a_reorg_that_displaces_many_transfers_on_slow_signers() {
    expect_checkpoint_on_slow_signers(1, 50 * SECOND);
}

/// Each signer executes the displaced chain again, before it votes to restore it.
#[test]
fn finality_continues_while_slow_signers_undo_a_reorg_of_many_transfers() {
    expect_checkpoint_on_slow_signers(0, 90 * SECOND);
}

#[test]
fn vote_lag_of_two_delays_starts_no_defense() {
    let delay = 10 * SECOND;
    let mut config = Config::with_equal_signers(4, delay);
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 5.0);
    let mut simulation = Simulation::new(config);
    simulation.run_for(2 * delay);
    simulation.set_frame_filter(Some(Box::new(move |_, _, _, message| {
        Some(delay / 2 * u32::from(matches!(message, Message::Voter(_))))
    })));
    simulation.run_for(10 * delay);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert!(outcome.report.compute_excess_wait(..).max > 2.0 * delay.as_secs_f64());
    assert_eq!(outcome.defense_start, None);
}
