//! Prints the age of leases and the cost of a node, with blocks and without.
//!
//! Usage: `lease_figures SIGNERS NODES`.

use std::time::Duration;

use pawl_sim::{Config, NodeConfig, Simulation};

/// One-way delays between four sites.
const SITE_DELAYS_MS: [[u64; 4]; 4] =
    [[2, 40, 75, 110], [40, 2, 110, 125], [75, 110, 2, 60], [110, 125, 60, 2]];
const WARMUP_DURATION: Duration = Duration::from_secs(40);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(700);
const SAMPLE_COUNT: u32 = 40;

fn main() {
    let counts = Vec::from_iter(std::env::args().skip(1).flat_map(|text| text.parse::<usize>()));
    let [signer_count, node_count] = counts[..] else { panic!("expected SIGNERS NODES") };
    for block_rate in [0.0, 2.0] {
        let mut config = Config::with_equal_signers(signer_count, Duration::from_secs(5));
        config.nodes.resize(node_count, NodeConfig::create_observer());
        for (index, node) in config.nodes.iter_mut().enumerate() {
            (node.site, node.block_rate) = (index % 4, block_rate / node_count as f64);
        }
        config.site_delays = SITE_DELAYS_MS.map(|row| row.map(Duration::from_millis).into()).into();
        config.traffic.deposits_per_second = 0.0;
        config.encodes_frames = true;
        let mut simulation = Simulation::new(config);
        simulation.run_for(WARMUP_DURATION);
        let first_counts = simulation.get_outcome().messages.clone();
        let first_cpu_times = Vec::from_iter((0..node_count).map(|it| simulation.get_cpu_time(it)));
        let (mut ages_ms, mut refusal_count) = (Vec::new(), 0);
        for _ in 0..SAMPLE_COUNT {
            simulation.run_for(SAMPLE_INTERVAL);
            for status in (0..node_count).filter_map(|node| simulation.query_status(node)) {
                ages_ms.push(status.staleness_ms.unwrap_or(u64::MAX));
                refusal_count += usize::from(!status.is_current());
            }
        }
        ages_ms.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|rank| ages_ms[(ages_ms.len() - 1) * rank / 100]);
        println!(
            "{block_rate} blocks/s: age p50 {p50} ms, p99 {p99} ms, max {max} ms; \
             {refusal_count} of {} samples not current",
            ages_ms.len()
        );
        for name in ["frames", "frame_bytes", "lease_proof", "heartbeat"] {
            let count =
                simulation.get_outcome().messages.get_count(name) - first_counts.get_count(name);
            let node_seconds = (SAMPLE_INTERVAL * SAMPLE_COUNT).as_secs_f64() * node_count as f64;
            println!("  {name}: {:.2} per node and second", count as f64 / node_seconds);
        }
        for (name, nodes) in [("signer", 0..signer_count), ("relay", signer_count..node_count)] {
            let loads = Vec::from_iter(nodes.map(|node| {
                let cpu_time = simulation.get_cpu_time(node) - first_cpu_times[node];
                1000.0 * cpu_time.div_duration_f64(SAMPLE_INTERVAL * SAMPLE_COUNT)
            }));
            let mean = loads.iter().sum::<f64>() / loads.len() as f64;
            let max = loads.into_iter().fold(0.0, f64::max);
            println!("  CPU time of a {name}: mean {mean:.2} ms/s, max {max:.2} ms/s");
        }
    }
}
