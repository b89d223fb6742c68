//! Prints the links, traffic and CPU time per node of a network whose nodes all start at once, from
//! the same three bootstrap nodes. Compare the figures for different numbers of nodes.
//!
//! Usage: `scale_figures SIGNERS NODES STAKE_SKEW [relays]`. With `relays`, the bootstrap nodes do
//! not sign; otherwise they are the signers with the least stake.

use std::{cell::RefCell, ops::Range, rc::Rc, time::Duration};

use pawl_history::Percentiles;
use pawl_sim::{Config, NodeConfig, Simulation};

/// One-way delays between four sites.
const SITE_DELAYS_MS: [[u64; 4]; 4] =
    [[2, 40, 75, 110], [40, 2, 110, 125], [75, 110, 2, 60], [110, 125, 60, 2]];
const BOOTSTRAP_COUNT: usize = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The name and the number of samples of each interval.
const INTERVALS: [(&str, u32); 3] = [("start", 20), ("next", 40), ("steady", 30)];

/// Returns the config, and the indexes of the signers.
fn create_config(arguments: &[String]) -> Option<(Config, Range<usize>)> {
    let [signer_count, node_count, skew, rest @ ..] = arguments else { return None };
    let (signer_count, node_count): (usize, usize) =
        (signer_count.parse().ok()?, node_count.parse().ok()?);
    let (skew, first_signer) =
        (skew.parse().ok()?, if rest.is_empty() { 0 } else { BOOTSTRAP_COUNT });
    let mut config = Config::with_equal_signers(signer_count, Duration::from_secs(5));
    config.nodes = vec![NodeConfig::create_observer(); node_count];
    for index in 0..signer_count {
        let stake = 100.0 * (signer_count as f64 / (signer_count - index) as f64).powf(skew);
        config.nodes[first_signer + index] = NodeConfig::create_signer(stake as u64, 0.0);
    }
    for (index, node) in config.nodes.iter_mut().enumerate() {
        (node.site, node.block_rate) = (index % 4, 2.0 / node_count as f64);
    }
    config.site_delays = SITE_DELAYS_MS.map(|row| row.map(Duration::from_millis).into()).into();
    config.traffic.deposits_per_second = 11.0;
    config.traffic.consumer_nodes = vec![node_count - 1];
    Some((config, first_signer..first_signer + signer_count))
}

fn read_resident_kib() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split("VmRSS:").nth(1)?.split_whitespace().next()?.parse().ok()
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (config, signers) = create_config(&arguments).expect("expected SIGNERS NODES STAKE_SKEW");
    let node_count = config.nodes.len();
    let mut simulation = Simulation::new(config);
    let sent_bytes = Rc::new(RefCell::new(vec![0; node_count]));
    let counts = sent_bytes.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
        counts.borrow_mut()[sender] += borsh::object_length(message).unwrap_or(0);
        Some(Duration::ZERO)
    })));
    for (name, sample_count) in INTERVALS {
        let cpu_times = Vec::from_iter((0..node_count).map(|it| simulation.get_cpu_time(it)));
        let (first_messages, start_time) =
            (simulation.get_outcome().messages.clone(), simulation.get_time());
        sent_bytes.borrow_mut().fill(0);
        let (mut peer_counts, mut stale_counts) = (vec![0; node_count], Vec::new());
        for _ in 0..sample_count {
            simulation.run_for(SAMPLE_INTERVAL);
            let statuses =
                (0..node_count).filter_map(|it| Some((it, simulation.query_status(it)?)));
            let current = statuses.filter(|(node, status)| {
                peer_counts[*node] = status.peer_count.max(peer_counts[*node]);
                status.is_current()
            });
            stale_counts.push(node_count - current.count());
        }
        let seconds = (simulation.get_time() - start_time).as_secs_f64();
        let messages = &simulation.get_outcome().messages;
        let link_messages =
            messages.get_count("link_management") - first_messages.get_count("link_management");
        println!(
            "{name}: height {}, {:.0} KiB and {:.2} link messages/s per node; not current: {stale_counts:?}",
            simulation.get_final_height(),
            read_resident_kib().unwrap_or(f64::NAN) / node_count as f64,
            link_messages as f64 / seconds / node_count as f64
        );
        let others = signers.start.max(BOOTSTRAP_COUNT)..signers.end;
        for (role, nodes) in [
            ("bootstrap", 0..BOOTSTRAP_COUNT),
            ("signer", others),
            ("relay", signers.end..node_count),
        ] {
            let format_values = |get_value: &dyn Fn(usize) -> f64| {
                let Percentiles { p50, max, .. } =
                    Percentiles::from_samples(nodes.clone().map(get_value));
                format!("{p50:.1}; {max:.1}")
            };
            println!(
                "  {role}, median; max: links {}, relay peers {}, sent KiB/s {}, CPU ms/s {}",
                format_values(&|it| simulation.list_connections(it).len() as f64),
                format_values(&|it| peer_counts[it] as f64),
                format_values(&|it| sent_bytes.borrow()[it] as f64 / 1024.0 / seconds),
                format_values(&|it| (simulation.get_cpu_time(it) - cpu_times[it]).as_secs_f64()
                    * 1000.0
                    / seconds)
            );
        }
    }
}
