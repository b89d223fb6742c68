//! Measures memory, the cost per block and the catch-up of a long finality pause.
//!
//! `cargo run --release -p pawl-sim --example long_pause -- 3days`

use std::{
    process::ExitCode,
    time::{Duration, Instant},
};

use pawl_sim::{Action, Config, Outcome, Simulation};

/// Holds 40% of the seats, and is stopped during the pause.
const ABSENT_NODE: usize = 4;
const QUARTER_COUNT: usize = 4;
/// Linear growth would double a figure from the first half of the pause to the second.
const MAX_GROWTH: f64 = 1.5;

struct Quarter {
    /// The heap of a signer that has run without a restart until the end of this quarter.
    heap_bytes: usize,
    operations_per_block: f64,
}

/// Returns the heap that the node's engine frees when it is killed, and starts it again.
fn measure_heap(simulation: &mut Simulation, node: usize) -> usize {
    let change = allocation_counter::measure(|| simulation.apply_action(Action::Kill { node }));
    simulation.apply_action(Action::start_intact(node));
    (-change.bytes_current).max(0) as usize
}

fn run_pause(pause: Duration, confirmation_delay: Duration) -> (Vec<Quarter>, Outcome) {
    let mut config = Config::with_equal_signers(QUARTER_COUNT + 1, confirmation_delay);
    config.nodes[ABSENT_NODE].stake = 267;
    config.nodes[ABSENT_NODE].block_rate = 0.0;
    config.nodes[..ABSENT_NODE].iter_mut().for_each(|node| node.block_rate = 0.5);
    let mut simulation = Simulation::new(config);
    simulation.run_for(2 * confirmation_delay);
    simulation.apply_action(Action::Kill { node: ABSENT_NODE });
    simulation.run_for(Duration::from_secs(1));
    let paused_height = simulation.get_final_height();

    // Node 0 is the last to be restarted.
    let read_counts = |simulation: &mut Simulation| {
        let block_count = simulation.query_status(0).expect("node 0 runs").unfinalized_block_count;
        (block_count, simulation.count_disk_operations(0))
    };
    println!(
        "quarter  unfinalized blocks  heap MiB  disk MiB  store operations/block  real µs/block"
    );
    let mut quarters = Vec::new();
    for index in 1..=QUARTER_COUNT {
        let ((old_blocks, old_operations), started_at) =
            (read_counts(&mut simulation), Instant::now());
        simulation.run_for(pause / QUARTER_COUNT as u32);
        let (blocks, operations) = read_counts(&mut simulation);
        let new_blocks = (blocks - old_blocks) as f64;
        let microseconds = started_at.elapsed().as_secs_f64() * 1e6 / new_blocks;
        let quarter = Quarter {
            heap_bytes: measure_heap(&mut simulation, QUARTER_COUNT - index),
            operations_per_block: (operations - old_operations) as f64 / new_blocks,
        };
        println!(
            "{index:>7}  {blocks:>18}  {:>8.1}  {:>8}  {:>22.1}  {microseconds:>13.0}",
            quarter.heap_bytes as f64 / f64::from(1 << 20),
            simulation.count_disk_bytes(0) >> 20,
            quarter.operations_per_block,
        );
        quarters.push(quarter);
    }
    assert_eq!(simulation.get_final_height(), paused_height, "finality advanced without a quorum");
    let started_at = Instant::now();
    simulation.set_heal_timeout(pause / 10 + 2 * confirmation_delay);
    let outcome = simulation.finish();
    println!(
        "caught up in {:.0?} simulated, {:.0?} real: {} of {} deposits credited, {} checkpoints",
        outcome.heal_duration,
        started_at.elapsed(),
        outcome.report.credited_count,
        outcome.report.deposit_count,
        outcome.report.checkpoint_height - paused_height,
    );
    (quarters, outcome)
}

/// Compares the halves of the pause. The heap of one quarter depends on when buffers were flushed.
fn list_failures(quarters: &[Quarter], outcome: &Outcome) -> Vec<String> {
    let (early, late) = quarters.split_at(QUARTER_COUNT / 2);
    let find_peak =
        |half: &[Quarter], read: fn(&Quarter) -> f64| half.iter().map(read).fold(0.0, f64::max);
    let has_grown = |read| find_peak(late, read) > MAX_GROWTH * find_peak(early, read);
    let mut failures = outcome.list_failures();
    if has_grown(|quarter| quarter.heap_bytes as f64) {
        failures.push("the heap grew with the pause".into());
    }
    if has_grown(|quarter| quarter.operations_per_block) {
        failures.push("the cost per block grew with the pause".into());
    }
    failures
}

fn main() -> ExitCode {
    let argument = std::env::args().nth(1).unwrap_or("3days".into());
    let Ok(pause) = humantime::parse_duration(&argument) else {
        eprintln!("error: expected the length of the pause, such as 3days, not {argument:?}");
        return ExitCode::FAILURE;
    };
    let (quarters, outcome) = run_pause(pause, Duration::from_secs(180));
    let failures = list_failures(&quarters, &outcome);
    failures.iter().for_each(|failure| eprintln!("{failure}"));
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[test]
fn a_pause_of_two_hours_has_a_flat_cost_per_block_and_catches_up() {
    let (quarters, outcome) = run_pause(Duration::from_hours(2), Duration::from_secs(10));
    assert_eq!(list_failures(&quarters, &outcome), Vec::<String>::new());
}
