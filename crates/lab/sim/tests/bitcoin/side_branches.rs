//! A censor that keeps all honest blocks above a block that no signer has connected (rule B15).

use std::time::Duration;

use bitcoin::Transaction;
use pawl_bitcoin::{BitcoinMessage, NodeRole, RawTransaction, convert_hash};
use pawl_bitcoin_model::create_payment;
use pawl_certificate::Hash;
use pawl_sim::bitcoin::{BitcoinAction, BitcoinSimulation};

use crate::{create_config, get_status, seconds};

/// Machines 0 to 3 sign. This one is the only honest miner.
const MINER: usize = 4;

/// What the censor puts below the honest blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Root {
    WithTransaction,
    Empty,
    /// An empty one. One height lower, a side block with a transaction follows this many empty side blocks.
    AboveDecoy {
        sibling_count: usize,
    },
    /// An empty one. One height lower, four invalid side blocks with a transaction follow each honest block.
    /// That is more than the signers can probe, and than a censor of 70% can mine.
    AmongInvalidDecoys,
}

/// Returns the time in which a deposit becomes final, within 900 s, at the default delay of 180 s.
///
/// The honest miner finds a block every 1.6 s, and the censor gives the signers one of that height first.
/// Every 96 s the censor also moves the miner to a new side branch, which starts with `root`. That takes at
/// most 54% of the hash power, apart from invalid decoys.
fn measure_deposit_wait(root: Root) -> Option<Duration> {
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
    let send_transaction = |simulation: &mut BitcoinSimulation, transaction: &Transaction| {
        let message = BitcoinMessage::Transactions(vec![RawTransaction::encode(transaction)]);
        simulation.apply_action(BitcoinAction::SendMessage { machine: MINER, message });
    };
    send_transaction(&mut simulation, &deposit);
    let mut decoy_parent = parent;
    for block_index in 0..560 {
        let node = simulation.get_node(MINER, NodeRole::Enforcing);
        if !node.is_candidate(&parent.hash) {
            parent = node.get_tip();
        }
        let payment = create_payment((funding_hash, 1 + block_index), Vec::new());
        // The first requirement kills the first branch, which forks before the deposit is late.
        if block_index == 0 || block_index % 60 == 4 {
            // These two become eligible together, so the decoy is live for as long as the honest branch.
            decoy_parent = parent;
            let fork = simulation.push_block(parent, true);
            let tip = simulation.push_block(fork, true);
            simulation.run_for(Duration::from_millis(200));
            if let Root::AboveDecoy { sibling_count } = root {
                (0..sibling_count).for_each(|_| _ = simulation.push_block(parent, true));
                simulation.run_for(Duration::from_millis(200));
                simulation.push_transactions(parent, vec![payment.clone()], true);
                simulation.run_for(Duration::from_millis(200));
            }
            let transactions = Vec::from_iter((root == Root::WithTransaction).then_some(payment));
            let first = simulation.submit_block(MINER, fork, transactions);
            simulation.submit_block(MINER, first, Vec::new());
            parent = simulation.push_block(tip, true);
        } else if let Root::AboveDecoy { .. } = root {
            send_transaction(&mut simulation, &payment);
        }
        simulation.run_for(Duration::from_millis(1400));
        let node = simulation.get_node(MINER, NodeRole::Enforcing);
        let tip = node.get_tip();
        simulation.submit_block(MINER, tip, node.list_transactions(usize::MAX));
        if parent.height <= tip.height {
            parent = simulation.push_block(parent, true);
        }
        simulation.run_for(Duration::from_millis(200));
        if root == Root::AmongInvalidDecoys {
            let invalid = create_payment((Hash::ZERO, 1), Vec::new());
            (0..4).for_each(|_| {
                _ = simulation.push_transactions(decoy_parent, vec![invalid.clone()], false)
            });
        }
        if is_deposit_final(&simulation) {
            return Some(simulation.get_time() - start);
        }
    }
    assert!(get_status(&simulation, 0).is_defending, "the censor has started no defense");
    None
}

#[test]
fn honest_blocks_above_an_unconnected_block_are_probed() {
    assert!(measure_deposit_wait(Root::WithTransaction).is_some());
}

#[test]
fn honest_blocks_above_an_unconnected_empty_block_are_probed() {
    assert!(measure_deposit_wait(Root::Empty).is_some());
}

#[test]
fn honest_blocks_above_a_decoy_are_probed() {
    assert!(measure_deposit_wait(Root::AboveDecoy { sibling_count: 3 }).is_some());
}

#[test]
fn honest_blocks_above_a_decoy_with_five_competitors_are_probed() {
    assert!(measure_deposit_wait(Root::AboveDecoy { sibling_count: 4 }).is_some());
}

#[test]
fn honest_blocks_are_probed_among_more_invalid_decoys_than_probes() {
    assert!(measure_deposit_wait(Root::AmongInvalidDecoys).is_some());
}
