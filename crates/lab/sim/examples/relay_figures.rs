//! Prints the deposits' wait and the frames per node for several relay settings.
//!
//! `cargo run --release -p pawl-sim --example relay_figures -- [NODES [DEPOSITS_PER_SECOND [SECONDS]]]`

use std::{env, error::Error, time::Duration};

use pawl_sim::{Config, NodeConfig, Simulation};
use rayon::prelude::*;

/// Outbound links, batch delay in milliseconds, and links that a batch is pushed to.
const SETTINGS: [(usize, u64, usize); 10] = [
    (4, 0, 64),
    (4, 100, 64),
    (4, 400, 64),
    (4, 100, 2),
    (4, 200, 2),
    (4, 200, 1),
    (4, 200, 0),
    (3, 100, 2),
    (3, 200, 2),
    (3, 400, 2),
];
const SITE_COUNT: usize = 4;

fn main() -> Result<(), Box<dyn Error>> {
    let node_count: usize = env::args().nth(1).map_or(Ok(500), |text| text.parse())?;
    let deposits_per_second = env::args().nth(2).map_or(Ok(11.1), |text| text.parse())?;
    let duration = Duration::from_secs(env::args().nth(3).map_or(Ok(300), |text| text.parse())?);
    let run_setting = |&(outbound_peer_count, delay_ms, push_count): &(usize, u64, usize)| {
        let mut config = Config::with_equal_signers(1, Duration::from_secs(5));
        let create_node = |index| NodeConfig {
            has_key: index % 33 == 1,
            stake: if index % 33 == 1 { 100 } else { 0 },
            block_rate: 2.0 / node_count as f64,
            site: index % SITE_COUNT,
            outbound_peer_count,
            ..NodeConfig::create_observer()
        };
        config.nodes = (0..node_count).map(create_node).collect();
        let get_delay = |from: usize, to| Duration::from_millis(1 + 33 * from.abs_diff(to) as u64);
        let create_row = |from| (0..SITE_COUNT).map(|to| get_delay(from, to)).collect();
        config.site_delays = (0..SITE_COUNT).map(create_row).collect();
        config.traffic.deposits_per_second = deposits_per_second;
        config.traffic.account_count = 2000;
        config.transaction_batching = Some((Duration::from_millis(delay_ms), push_count));
        let mut simulation = Simulation::new(config);
        simulation.run_for(duration);
        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        let wait = outcome.report.compute_excess_wait(10_000_000..duration.as_micros() as u64);
        let node_seconds = outcome.duration.as_secs_f64() * node_count as f64;
        let frame_rate = outcome.messages.get_count("frames") as f64 / node_seconds;
        let (p50, p99) = (wait.p50, wait.p99);
        format!(
            "| {outbound_peer_count} | {delay_ms} | {push_count} | {frame_rate:.1} | {p50:.2} | {p99:.2} |"
        )
    };
    println!(
        "| Outbound links | Batch delay (ms) | Pushed links | Frames per node and second | p50 (s) | p99 (s) |"
    );
    println!("|---|---|---|---|---|---|");
    SETTINGS
        .par_iter()
        .map(run_setting)
        .collect::<Vec<_>>()
        .iter()
        .for_each(|row| println!("{row}"));
    Ok(())
}
