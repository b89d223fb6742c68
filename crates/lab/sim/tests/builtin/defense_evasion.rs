//! Miners that target the rules of defense themselves. `journal/inclusion-review.md` has their history.

use std::time::Duration;

use pawl_adversary::{MinerConfig, Strategy};
use pawl_chain::{AccountKey, ledger::StateView};
use pawl_engine::{DagMessage, Message};
use pawl_history::Percentiles;
use pawl_sim::{Attack, Config, NodeConfig, Outcome, Simulation};
use rayon::prelude::*;

const ACCOUNT: u64 = Attack::MINER_ACCOUNT;
const DELAY: Duration = Duration::from_secs(180);

/// Returns one signer, and a malicious miner with `hash_share` as node 1.
fn create_config(strategy: Strategy, hash_share: f64) -> Config {
    let mut config = Config::with_equal_signers(1, DELAY);
    let miner = MinerConfig { start: Duration::from_secs(5), ..MinerConfig::new(strategy) };
    config.nodes[0].block_rate *= 1.0 - hash_share;
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 2.0 * hash_share));
    config.traffic.deposits_per_second = 0.5;
    config
}

fn run_majority_miner(strategy: Strategy) -> Outcome {
    let mut simulation = Simulation::new(create_config(strategy, 0.7));
    simulation.run_for(2 * DELAY);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert!(outcome.iter_defended_waits().count() >= 30);
    outcome
}

fn get_latest_nonce(simulation: &mut Simulation, account: u64) -> u64 {
    let address = AccountKey::derive_test_key(account).get_address();
    let ledger = simulation.get_engine(0).unwrap().get_ledger();
    ledger.get_account(&address, StateView::Latest).unwrap().nonce
}

#[test]
fn late_transfers_of_the_miner_do_not_outweigh_deposits() {
    let strategies =
        [Strategy::AgedSpends { account: ACCOUNT }, Strategy::Dilute { account: ACCOUNT }];
    strategies.into_par_iter().for_each(|strategy| {
        let outcome = run_majority_miner(strategy.clone());
        let wait = Percentiles::from_samples(outcome.iter_defended_waits()).p99;
        assert!(wait <= 15.0, "{strategy:?}: {wait} s");
    });
}

#[test]
fn waits_of_two_reorgs_do_not_add_up() {
    [Strategy::StagedReorg, Strategy::StagedDecoy].into_par_iter().for_each(|strategy| {
        let outcome = run_majority_miner(strategy.clone());
        assert_eq!(outcome.iter_releases().filter(|it| it.displaced_depth >= 25).count(), 2);
        let wait = outcome.report.compute_excess_wait(..).max;
        assert!(wait <= 92.0, "{strategy:?}: {wait} s");
    });
}

#[test]
fn overdraft_with_the_nonce_of_a_transfer_that_honest_miners_lack_starts_no_defense() {
    let mut config = create_config(Strategy::Overdraft { account: ACCOUNT }, 0.1);
    let block_rate = std::mem::take(&mut config.nodes[0].block_rate);
    config.nodes.push(NodeConfig { block_rate, ..NodeConfig::create_observer() });
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.set_frame_filter(Some(Box::new(|_, _, receiver, message| match message {
        Message::Chain(DagMessage::Batches(_)) if receiver == 2 => None,
        _ => Some(Duration::ZERO),
    })));
    simulation.run_for(5 * DELAY);
    assert!(simulation.get_outcome().iter_releases().count() > 100);
    assert_eq!(get_latest_nonce(&mut simulation, ACCOUNT), 0);
    assert_eq!(simulation.get_outcome().defense_start, None);
}

#[test]
fn deposit_outside_the_best_half_of_the_template_starts_defense() {
    // More than half of a body, and less than a whole one.
    let sender_count = 7500;
    let mut config = create_config(Strategy::CrowdOut { first_account: 1, sender_count }, 0.7);
    (config.traffic.account_count, config.traffic.deposits_per_second) =
        (1 + 2 * sender_count, 0.0);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(30));
    simulation.send_deposit(0, false);
    let is_included = |simulation: &mut Simulation| {
        simulation.get_outcome().defense_start.is_some() && get_latest_nonce(simulation, 0) == 1
    };
    assert!(simulation.wait_until(Duration::from_secs(125), is_included));
    assert!(get_latest_nonce(&mut simulation, 1) >= 3);
}
