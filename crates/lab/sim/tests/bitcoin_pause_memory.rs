//! Memory beside a Bitcoin-family node. A separate binary, since it replaces the global allocator.

use std::time::Duration;

use pawl_sim::{
    Config,
    bitcoin::{BitcoinAction, BitcoinSimulation},
};

const BLOCKS_PER_SECOND: u64 = 2;
const BLOCK_COUNT: u64 = 1000;
/// The size of a block header.
const MAX_BYTES_PER_BLOCK: i64 = 80;
/// The limit of `docs/security.md`.
const MAX_BYTES_PER_UNFINALIZED_BLOCK: i64 = 400;

/// Returns the heap bytes of the first of two signers after about `block_count` blocks.
/// With `is_paused`, the second signer is offline.
fn measure_heap_bytes(block_count: u64, is_paused: bool, deposits_per_second: f64) -> i64 {
    let mut config = Config::with_equal_signers(2, Duration::from_secs(3));
    (config.nodes[0].block_rate, config.nodes[1].block_rate) = (BLOCKS_PER_SECOND as f64, 0.0);
    config.traffic.deposits_per_second = deposits_per_second;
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

/// Returns the growth of the heap per block.
fn measure_growth(is_paused: bool, deposits_per_second: f64) -> i64 {
    let [early, late] = [BLOCK_COUNT, 2 * BLOCK_COUNT]
        .map(|it| measure_heap_bytes(it, is_paused, deposits_per_second));
    (late - early) / BLOCK_COUNT as i64
}

#[test]
fn memory_does_not_grow_with_finalized_blocks() {
    let byte_count = measure_growth(false, 0.0);
    assert!(byte_count < MAX_BYTES_PER_BLOCK, "the heap grew by {byte_count} bytes per block");
}

#[test]
fn memory_grows_by_one_record_per_block_in_a_finality_pause() {
    let byte_count = measure_growth(true, 2.0);
    assert!(
        byte_count < MAX_BYTES_PER_UNFINALIZED_BLOCK,
        "the heap grew by {byte_count} bytes per block"
    );
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the heap grows in a pause")]
fn open_defect_memory_does_not_grow_in_a_finality_pause() {
    let byte_count = measure_growth(true, 0.0);
    assert!(
        byte_count < MAX_BYTES_PER_BLOCK,
        "the heap grows in a pause by {byte_count} bytes per block"
    );
}
