//! Measures the time from the restart of half of the signers to the next checkpoint.
//!
//! `cargo run --release -p pawl-sim --example resume_figures -- SIGNER_COUNT SEED_COUNT PAUSE_SECONDS`

use std::time::Duration;

use pawl_sim::{Action, Config, Simulation};
use rayon::prelude::*;

const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[2, 80, 200, 150], [80, 2, 120, 200], [200, 120, 2, 110], [150, 200, 110, 2]];

fn measure_resumption(signer_count: usize, seed: u64, pause: Duration) -> Duration {
    let mut config = Config::with_equal_signers(signer_count, Duration::from_secs(10));
    config.seed = seed;
    let convert_row = |row: [u64; 4]| row.map(|ms| Duration::from_millis(ms / 2)).to_vec();
    config.site_delays = ROUND_TRIPS_MS.map(convert_row).to_vec();
    config.nodes.iter_mut().enumerate().for_each(|(index, node)| node.site = index % 4);
    let absent_nodes = signer_count / 2..signer_count;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_millis(20_000 + 137 * seed));
    absent_nodes.clone().for_each(|node| simulation.apply_action(Action::Kill { node }));
    simulation.run_for(pause + Duration::from_millis(311 * seed));
    let (height, restarted_at) = (simulation.get_final_height(), simulation.get_time());
    absent_nodes.for_each(|node| simulation.apply_action(Action::start_intact(node)));
    let has_resumed = |simulation: &mut Simulation| simulation.get_final_height() > height;
    assert!(simulation.wait_until(Duration::from_secs(60), has_resumed), "seed {seed}");
    simulation.get_time() - restarted_at
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).flat_map(|text| text.parse::<u64>()));
    let [signer_count, seed_count, pause_seconds] = arguments[..] else {
        panic!("expected three integers: SIGNER_COUNT SEED_COUNT PAUSE_SECONDS");
    };
    let pause = Duration::from_secs(pause_seconds);
    let measure_seed = |seed| measure_resumption(signer_count as usize, seed, pause);
    let times: Vec<_> = (0..seed_count).into_par_iter().map(measure_seed).collect();
    let mean = times.iter().sum::<Duration>() / seed_count as u32;
    println!("mean {mean:.2?}, by seed {times:.2?}");
}
