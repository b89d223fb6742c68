//! A censor that keeps all honest blocks above a block that no signer has connected (rule B15).

use std::time::Duration;

use pawl_bitcoin::{BitcoinMessage, NodeRole, RawTransaction, convert_hash};
use pawl_bitcoin_model::create_payment;
use pawl_sim::bitcoin::{BitcoinAction, BitcoinSimulation};

use crate::{create_config, get_status, seconds};

/// Machines 0 to 3 sign. This one is the only honest miner.
const MINER: usize = 4;

/// Returns the time in which a deposit becomes final, within 900 s, at the default delay of 180 s.
///
/// The honest miner finds a block every 1.6 s, and the censor gives the signers one of that height first.
/// Every 32 s the censor also gives the miner a block, which is empty if `is_root_empty`, and the signers a
/// sibling of it. That takes 52% of the hash power.
fn measure_deposit_wait(is_root_empty: bool) -> Option<Duration> {
    let mut config = create_config(seconds(180), 1);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    let node = simulation.get_node(0, NodeRole::Enforcing);
    let funding_hash = simulation.list_transactions(&node.get_active_hash(2).unwrap())[0].hash;
    let (deposit, mut parent) = (create_payment((funding_hash, 0), Vec::new()), node.get_tip());
    let (deposit_hash, start) = (convert_hash(deposit.compute_txid()), simulation.get_time());
    let is_deposit_final = |simulation: &BitcoinSimulation| {
        let last_height = get_status(simulation, 0).finalized_height;
        let node = simulation.get_node(0, NodeRole::Enforcing);
        let hashes = (1..=last_height).map(|height| node.get_active_hash(height).unwrap());
        hashes.flat_map(|it| simulation.list_transactions(&it)).any(|it| it.hash == deposit_hash)
    };
    let message = BitcoinMessage::Transactions(vec![RawTransaction::encode(&deposit)]);
    simulation.apply_action(BitcoinAction::SendMessage { machine: MINER, message });
    for block_index in 0..560 {
        let node = simulation.get_node(0, NodeRole::Enforcing);
        if !node.is_candidate(&parent.hash) {
            parent = node.get_tip();
        }
        if block_index % 20 == 0 {
            let payment = create_payment((funding_hash, 1 + block_index), Vec::new());
            simulation.submit_block(
                MINER,
                parent,
                Vec::from_iter((!is_root_empty).then_some(payment)),
            );
            parent = simulation.push_block(parent, true);
        }
        simulation.run_for(Duration::from_millis(1400));
        let node = simulation.get_node(MINER, NodeRole::Enforcing);
        let tip = node.get_tip();
        simulation.submit_block(MINER, tip, node.list_transactions(usize::MAX));
        if parent.height <= tip.height {
            parent = simulation.push_block(parent, true);
        }
        simulation.run_for(Duration::from_millis(200));
        if is_deposit_final(&simulation) {
            return Some(simulation.get_time() - start);
        }
    }
    assert!(get_status(&simulation, 0).is_defending, "the censor has started no defense");
    None
}

#[test]
fn honest_blocks_above_an_unconnected_block_are_probed() {
    assert!(measure_deposit_wait(false).is_some());
}

#[test]
#[ignore = "fails: an empty side block is not probed, and hides its descendants"]
fn open_defect_honest_blocks_above_an_unconnected_empty_block_are_probed() {
    assert!(measure_deposit_wait(true).is_some());
}
