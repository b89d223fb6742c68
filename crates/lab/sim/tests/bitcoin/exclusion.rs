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

fn has_transaction(simulation: &BitcoinSimulation, block: BlockId, hash: Hash) -> bool {
    simulation.list_transactions(&block.hash).iter().any(|it| it.hash == hash)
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
            inclusion_count += u32::from(has_transaction(&simulation, block, deposit_hash));
            simulation.run_for(seconds(1));
        }
        let first_height = final_height + 1;
        final_height = get_status(&simulation, 0).finalized_height;
        let mut blocks =
            (first_height..=final_height).map(|it| get_active_block(&simulation, 0, it));
        if blocks.any(|block| has_transaction(&simulation, block, deposit_hash)) {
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

/// Adds `transactions` to every mempool at once.
fn fill_mempools(simulation: &mut BitcoinSimulation, transactions: &[Transaction]) {
    for raw in transactions.iter().map(RawTransaction::encode) {
        for machine in 0..=ATTACKER {
            simulation.call_node(machine, NodeRole::Enforcing, |node| node.send_transaction(&raw));
        }
    }
}

fn deprioritize_transactions(simulation: &mut BitcoinSimulation, transactions: &[Transaction]) {
    for hash in transactions.iter().map(|it| convert_hash(it.compute_txid())) {
        for machine in 0..=ATTACKER {
            let role = NodeRole::Enforcing;
            simulation.call_node(machine, role, |node| node.deprioritize_transaction(hash));
        }
    }
}

/// Returns whether a deposit becomes final within 40 honest blocks, at Litecoin's parameters.
///
/// The honest miner finds a block every 280 s, and the censor gives the signers one of that height first. So
/// the deposit is in one live block. 460 kB of the censor precede it in each template, and for 30 s of each
/// period another `flood_bytes`.
fn finalizes_tied_deposit(flood_bytes: usize) -> bool {
    let mut config = create_idle_config(seconds(600));
    config.base.parameters = Network::Litecoin.create_default_parameters();
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    let deposit = vec![create_spend(&simulation, &[0])];
    let deposit_hash = convert_hash(deposit[0].compute_txid());
    let flood = create_batch(&simulation, 0, flood_bytes / 5);
    fill_mempools(&mut simulation, &[deposit.clone(), flood.clone()].concat());
    for batch_index in 1..=40 {
        let batch = create_batch(&simulation, batch_index, 92_000);
        fill_mempools(&mut simulation, &batch);
        for (last, duration) in [(&deposit, 0), (&flood, 100), (&deposit, 30), (&flood, 150)] {
            deprioritize_transactions(&mut simulation, last);
            simulation.run_for(seconds(duration));
        }
        let (_, block) = simulation.create_block(get_tip(&simulation, 0), batch);
        for machine in 0..MINER {
            simulation.call_node(machine, NodeRole::Enforcing, |node| node.submit_block(&block));
        }
        let node = simulation.get_node(MINER, NodeRole::Enforcing);
        let (tip, mut transactions) = (node.get_tip(), node.list_transactions(usize::MAX));
        transactions.retain(|it| !flood.contains(it));
        simulation.submit_block(MINER, tip, transactions);
        let mut blocks = (1..=get_status(&simulation, 0).finalized_height)
            .map(|height| get_active_block(&simulation, 0, height));
        if blocks.any(|block| has_transaction(&simulation, block, deposit_hash)) {
            return true;
        }
    }
    false
}

#[test]
fn tied_deposit_in_the_worse_half_of_the_template_becomes_final() {
    assert!(finalizes_tied_deposit(500));
}

#[test]
fn tied_deposit_that_floods_push_out_of_the_template_becomes_final() {
    assert!(finalizes_tied_deposit(600_000));
}

/// Returns whether defense starts within 12 honest blocks, at Litecoin's parameters.
///
/// A conflict with a low fee keeps a transaction of the signers' mempools out of the miner's. The attacker's
/// `stale_block_count` blocks name that transaction.
fn starts_defense_by_pinning(stale_block_count: usize) -> bool {
    let mut config = create_idle_config(seconds(600));
    config.base.parameters = Network::Litecoin.create_default_parameters();
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    let (anchor, pinned) = (get_tip(&simulation, MINER), create_spend(&simulation, &[0]));
    let conflict = create_spend(&simulation, &[0, 1]);
    send_transaction(&mut simulation, MINER, &conflict);
    (0..MINER).for_each(|machine| send_transaction(&mut simulation, machine, &pinned));
    for index in 0..12 {
        simulation.submit_block(MINER, get_tip(&simulation, MINER), Vec::new());
        simulation.run_for(seconds(1));
        for _ in (0..stale_block_count).filter(|_| index == 0) {
            simulation.push_transactions(anchor, vec![pinned.clone()], true);
            simulation.run_for(seconds(1));
        }
        simulation.run_for(seconds(140));
    }
    get_status(&simulation, 0).is_defending
}

#[test]
fn two_stale_blocks_with_a_pinned_transaction_start_no_defense() {
    assert!(!starts_defense_by_pinning(1));
    assert!(!starts_defense_by_pinning(2));
}

/// The control: signers cannot tell this from honest miners that a censor displaces.
#[test]
fn four_stale_blocks_with_a_pinned_transaction_start_defense() {
    assert!(starts_defense_by_pinning(4));
}

#[test]
#[ignore = "to a signer, these blocks equal those of a censored miner (rule B15)"]
#[should_panic(expected = "stale blocks started defense without a censor")]
fn open_defect_four_stale_blocks_with_a_pinned_transaction_start_no_defense() {
    assert!(!starts_defense_by_pinning(4), "4 stale blocks started defense without a censor");
}
