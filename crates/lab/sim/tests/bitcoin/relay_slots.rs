//! A miner that every member evicts from its relay slots (rule S12) must still get the deposits (rule B16).

use pawl_sim::{Config, NodeConfig, bitcoin::BitcoinSimulation};

use crate::{finish_run, seconds};

/// Three signers mine nothing, and an unstaked machine mines. Deposits enter at any machine for 60 s.
/// A `slot_count` of 0 evicts each subscription at once, as a flood of subscriptions nearly always does.
fn expect_all_deposits_to_become_final(slot_count: usize) {
    let mut config = Config::with_equal_signers(3, seconds(3));
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.nodes.push(NodeConfig { block_rate: 2.0, ..NodeConfig::create_observer() });
    config.max_inbound_peer_count = Some(slot_count);
    let mut simulation = BitcoinSimulation::new(config.into());
    simulation.run_for(seconds(60));
    finish_run(simulation);
}

#[test]
fn miner_with_a_relay_slot_gets_the_deposits() {
    expect_all_deposits_to_become_final(64);
}

#[test]
fn miner_without_a_relay_slot_gets_the_deposits() {
    expect_all_deposits_to_become_final(0);
}
