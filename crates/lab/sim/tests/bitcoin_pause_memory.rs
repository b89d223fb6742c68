//! Memory beside a Bitcoin-family node. A separate binary, since it replaces the global allocator.

use std::time::Duration;

use bitcoin::{Amount, TxOut};
use pawl_bitcoin::NodeRole;
use pawl_bitcoin_model::{create_open_script, create_payment};
use pawl_sim::{
    Config,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation},
};

const BLOCKS_PER_SECOND: u64 = 2;
const BLOCK_COUNT: u64 = 1000;
/// The size of a block header.
const MAX_BYTES_PER_BLOCK: i64 = 80;

/// Returns the heap bytes of the first of two signers after about `block_count` blocks.
/// With `is_paused`, the second signer is offline.
fn measure_heap_bytes(block_count: u64, is_paused: bool) -> i64 {
    let mut config = Config::with_equal_signers(2, Duration::from_secs(3));
    (config.nodes[0].block_rate, config.nodes[1].block_rate) = (BLOCKS_PER_SECOND as f64, 0.0);
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config.into());
    let create_kill = |machine| BitcoinAction::Kill { machine, is_power_loss: false };
    simulation.run_for(Duration::from_secs(10));
    if is_paused {
        simulation.apply_action(create_kill(1));
    }
    simulation.run_for(Duration::from_secs(block_count / BLOCKS_PER_SECOND));
    assert_eq!(simulation.get_outcome().list_failures(), Vec::<String>::new());
    -allocation_counter::measure(|| simulation.apply_action(create_kill(0))).bytes_current
}

fn expect_constant_memory(is_paused: bool) {
    let [early, late] = [BLOCK_COUNT, 2 * BLOCK_COUNT].map(|it| measure_heap_bytes(it, is_paused));
    let byte_count = (late - early) / BLOCK_COUNT as i64;
    assert!(byte_count < MAX_BYTES_PER_BLOCK, "the heap grew by {byte_count} bytes per block");
}

#[test]
fn memory_does_not_grow_with_finalized_blocks() {
    expect_constant_memory(false);
}

#[test]
#[ignore = "BlockTree keeps the record of every unfinalized block in memory"]
fn open_defect_memory_does_not_grow_in_a_finality_pause() {
    expect_constant_memory(true);
}

/// 30 days of Litecoin's blocks wait for the activation. Every 100th is full, 110 MB in all.
#[test]
fn memory_before_the_activation_does_not_depend_on_the_size_of_blocks() {
    const WAITING_BLOCK_COUNT: usize = 17_280;
    const MAX_HEAP_BYTES: i64 = 16 << 20;
    let mut config = BitcoinConfig::from(Config::with_equal_signers(1, Duration::from_secs(3)));
    (config.base.nodes[0].block_rate, config.base.traffic.deposits_per_second) = (0.0, 0.0);
    config.machines[0].is_activation_approved = Some(false);
    let mut simulation = BitcoinSimulation::new(config);
    let (mut tip, mut coin) = (simulation.get_node(0, NodeRole::Enforcing).get_tip(), None);
    for _ in 0..WAITING_BLOCK_COUNT.div_ceil(100) {
        let output = TxOut { value: Amount::ONE_SAT, script_pubkey: create_open_script() };
        let payment = coin.map(|coin| create_payment(coin, vec![output; 20_000]));
        tip = simulation.submit_block(0, tip, Vec::from_iter(payment));
        coin = Some((simulation.list_transactions(&tip.hash)[0].hash, 0));
        for _ in 1..100 {
            tip = simulation.submit_block(0, tip, Vec::new());
        }
        simulation.run_for(Duration::from_secs(1));
    }
    let get_status = |it: &BitcoinSimulation| it.get_gadget(0).unwrap().create_status().unwrap();
    let status = get_status(&simulation);
    assert_eq!((status.tip_hash, status.checkpoint_height), (tip.hash, 0));
    let kill = BitcoinAction::Kill { machine: 0, is_power_loss: false };
    let byte_count = -allocation_counter::measure(|| simulation.apply_action(kill)).bytes_current;
    assert!(byte_count < MAX_HEAP_BYTES, "the heap has {byte_count} bytes");
    println!("the heap has {byte_count} bytes");

    simulation.approve_activation(0);
    simulation.run_for(Duration::from_secs(120));
    assert_eq!(simulation.get_outcome().list_failures(), Vec::<String>::new());
    assert_eq!(get_status(&simulation).finalized_hash, tip.hash);
}
