//! Attacks on what rule B15 counts as excluded.

use std::time::Duration;

use bitcoin::{Amount, ScriptBuf, Transaction, TxOut};
use pawl_bitcoin::{BitcoinMessage, Network, NodeRole, RawTransaction, convert_hash};
use pawl_bitcoin_model::{create_open_script, create_payment};
use pawl_certificate::{BlockId, Hash};
use pawl_sim::bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation};

use crate::{create_config, get_status, seconds};

/// Machines 0 to 3 sign. This one is the only honest miner.
const MINER: usize = 4;
const ATTACKER: usize = 5;

/// Returns the configuration of 4 signers and 2 other machines, without miners and deposits.
fn create_idle_config(confirmation_delay: Duration) -> BitcoinConfig {
    let mut config = create_config(confirmation_delay, 2);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    config
}

fn get_tip(simulation: &BitcoinSimulation, machine: usize) -> BlockId {
    simulation.get_node(machine, NodeRole::Enforcing).get_tip()
}

fn get_active_block(simulation: &BitcoinSimulation, machine: usize, height: u64) -> BlockId {
    let node = simulation.get_node(machine, NodeRole::Enforcing);
    BlockId { height, hash: node.get_active_hash(height).unwrap() }
}

/// Returns a transaction that spends the outputs `indexes` of the coinbase transaction of block 2.
fn create_spend(simulation: &BitcoinSimulation, indexes: &[u32]) -> Transaction {
    let funding_hash =
        simulation.list_transactions(&get_active_block(simulation, 0, 2).hash)[0].hash;
    let output = vec![TxOut { value: Amount::ONE_SAT, script_pubkey: create_open_script() }];
    let input = indexes.iter().flat_map(|&it| create_payment((funding_hash, it), Vec::new()).input);
    Transaction { input: input.collect(), ..create_payment((Hash::ZERO, 0), output) }
}

fn send_transaction(simulation: &mut BitcoinSimulation, machine: usize, transaction: &Transaction) {
    let message = BitcoinMessage::Transactions(vec![RawTransaction::encode(transaction)]);
    simulation.apply_action(BitcoinAction::SendMessage { machine, message });
}

/// Returns whether defense starts within 12 blocks, which the honest miner finds every 140 s.
///
/// The attacker's only block is a stale and invalid one. It names 12 transactions that have the same first
/// input and different second ones. After each honest block the signers get the next of them. With
/// `has_conflicts`, the miner first gets a transaction that spends only the second input.
fn starts_defense(has_conflicts: bool) -> bool {
    let mut config = create_idle_config(seconds(600));
    config.base.parameters = Network::Litecoin.create_default_parameters();
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    let anchor = get_tip(&simulation, MINER);
    simulation.submit_block(MINER, anchor, Vec::new());
    simulation.run_for(seconds(1));
    let named = Vec::from_iter((1..=12).map(|index| create_spend(&simulation, &[0, index])));
    simulation.push_transactions(anchor, named.clone(), false);
    for (index, transaction) in (1..).zip(&named) {
        if has_conflicts {
            let conflict = create_spend(&simulation, &[index]);
            send_transaction(&mut simulation, MINER, &conflict);
        }
        (0..MINER).for_each(|machine| send_transaction(&mut simulation, machine, transaction));
        simulation.run_for(seconds(140));
        mine_honest_block(&mut simulation);
        simulation.run_for(Duration::from_millis(200));
    }
    get_status(&simulation, 0).is_defending
}

/// Mines the whole mempool of `MINER` on its tip.
fn mine_honest_block(simulation: &mut BitcoinSimulation) -> BlockId {
    let node = simulation.get_node(MINER, NodeRole::Enforcing);
    simulation.submit_block(MINER, node.get_tip(), node.list_transactions(usize::MAX))
}

#[test]
fn stale_block_whose_transactions_share_an_input_starts_no_defense() {
    assert!(!starts_defense(false));
}

#[test]
fn stale_block_and_conflicting_spends_start_no_defense() {
    assert!(!starts_defense(true));
}

/// Returns 5 transactions of `byte_count` each, which differ for each `batch_index`.
fn create_batch(
    simulation: &BitcoinSimulation,
    batch_index: u32,
    byte_count: usize,
) -> Vec<Transaction> {
    let create_transaction = |index| {
        let mut transaction = create_spend(simulation, &[1 + 5 * batch_index + index]);
        let mut script = vec![0; byte_count];
        script[0] = bitcoin::opcodes::all::OP_RETURN.to_u8();
        transaction.output[0].script_pubkey = ScriptBuf::from_bytes(script);
        transaction
    };
    (0..5).map(create_transaction).collect()
}

/// Returns the time in which a deposit becomes final, within 900 s, at the default delay of 180 s.
///
/// In each period of 5 s, the honest miner finds 3 blocks and the censor 7. The censor keeps 5 transactions
/// of `byte_count` ahead of the deposit in every mempool, and mines them in the next period. The model has
/// no fees, so it uses a reorg for that: returned transactions come first.
fn measure_deposit_wait(byte_count: usize) -> Option<Duration> {
    let mut simulation = BitcoinSimulation::new(create_idle_config(seconds(180)));
    simulation.run_for(seconds(10));
    let (deposit, start) = (create_spend(&simulation, &[0]), simulation.get_time());
    let deposit_hash = convert_hash(deposit.compute_txid());
    send_transaction(&mut simulation, MINER, &deposit);
    let (mut parent, mut pending) = (get_tip(&simulation, ATTACKER), Vec::new());
    let has_deposit = |simulation: &BitcoinSimulation, block: BlockId| {
        simulation.list_transactions(&block.hash).iter().any(|it| it.hash == deposit_hash)
    };
    let (mut final_height, mut inclusion_count) = (parent.height, 0);
    for batch_index in 0..180 {
        let node = simulation.get_node(ATTACKER, NodeRole::Enforcing);
        if !node.is_candidate(&parent.hash) {
            (parent, pending) = (node.get_tip(), Vec::new());
        }
        // These 4 blocks displace the 3 honest ones, and the next 3 displace the last of them.
        let batch = create_batch(&simulation, batch_index, byte_count);
        for transactions in [std::mem::replace(&mut pending, batch.clone()), vec![], vec![]] {
            parent = simulation.submit_block(ATTACKER, parent, transactions);
        }
        simulation.submit_block(ATTACKER, parent, batch);
        simulation.run_for(seconds(1));
        for _ in 0..3 {
            parent = simulation.submit_block(ATTACKER, parent, Vec::new());
        }
        simulation.run_for(seconds(1));
        for _ in 0..3 {
            let block = mine_honest_block(&mut simulation);
            inclusion_count += u32::from(has_deposit(&simulation, block));
            simulation.run_for(seconds(1));
        }
        let first_height = final_height + 1;
        final_height = get_status(&simulation, 0).finalized_height;
        let mut blocks =
            (first_height..=final_height).map(|it| get_active_block(&simulation, 0, it));
        if blocks.any(|block| has_deposit(&simulation, block)) {
            return Some(simulation.get_time() - start);
        }
    }
    assert!(inclusion_count > 150, "only {inclusion_count} honest blocks have the deposit");
    None
}

#[test]
fn deposit_behind_400_kilobytes_of_a_censor_becomes_final() {
    assert!(measure_deposit_wait(80_000).is_some());
}

#[test]
fn deposit_behind_460_kilobytes_of_a_censor_becomes_final() {
    assert!(measure_deposit_wait(92_000).is_some());
}
