//! Prints the age of leases and the cost of a node, without faults and with them.
//!
//! Usage: `lease_figures SIGNERS NODES [CPU_PERMILLE]`. The last is a signer's share of a core.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use pawl_engine::{LeaseProofMessage, Message};
use pawl_sim::{Action, Config, Hardware, NodeConfig, Simulation};

/// One-way delays between four sites.
const SITE_DELAYS_MS: [[u64; 4]; 4] =
    [[2, 40, 75, 110], [40, 2, 110, 125], [75, 110, 2, 60], [110, 125, 60, 2]];
const WARMUP_DURATION: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(700);
const SAMPLE_COUNT: u32 = 60;

/// It starts with the samples, and affects the last signers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// Under a third of the signers are killed.
    Killed,
    /// They keep their links, and send nothing.
    Hung,
    /// They vote, and send no message for lease proofs.
    Withholding,
    /// Half of the signers are killed.
    Pause,
}

fn main() {
    let counts = Vec::from_iter(std::env::args().skip(1).flat_map(|text| text.parse::<usize>()));
    let [signer_count, node_count, ..] = counts[..] else { panic!("expected SIGNERS NODES") };
    let faults = [Fault::None, Fault::Killed, Fault::Hung, Fault::Withholding, Fault::Pause];
    for (block_rate, fault) in [(0.0, Fault::None)].into_iter().chain(faults.map(|it| (2.0, it))) {
        let mut config = Config::with_equal_signers(signer_count, Duration::from_secs(5));
        config.nodes.resize(node_count, NodeConfig::create_observer());
        for (index, node) in config.nodes.iter_mut().enumerate() {
            (node.site, node.block_rate) = (index % 4, block_rate / node_count as f64);
        }
        config.site_delays = SITE_DELAYS_MS.map(|row| row.map(Duration::from_millis).into()).into();
        (config.traffic.deposits_per_second, config.parameters.term_length) = (0.0, 3600);
        let mut hardware = config.hardware;
        let mut simulation = Simulation::new(config);
        simulation.run_for(WARMUP_DURATION);
        if let Some(permille) = counts.get(2) {
            hardware = Hardware { cpu_share: *permille as f64 / 1000.0, ..hardware };
            (0..signer_count)
                .for_each(|node| simulation.apply_action(Action::SetHardware { node, hardware }));
        }
        print!("{block_rate} blocks/s, {fault:?}: ");
        print_figures(simulation, fault, signer_count, node_count);
    }
}

fn print_figures(mut simulation: Simulation, fault: Fault, signer_count: usize, node_count: usize) {
    let sound_count = match fault {
        Fault::None => signer_count,
        Fault::Pause => signer_count / 2,
        _ => signer_count - (signer_count - 1) / 3,
    };
    let faulty_nodes = sound_count..signer_count;
    for node in faulty_nodes.clone() {
        match fault {
            Fault::Killed | Fault::Pause => simulation.apply_action(Action::Kill { node }),
            Fault::Hung => {
                simulation.apply_action(Action::Pause { node, duration: Duration::from_secs(600) })
            }
            Fault::None | Fault::Withholding => {}
        }
    }
    let lease_counts = Arc::new(Mutex::new(BTreeMap::new()));
    let sent_counts = lease_counts.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
        let Message::LeaseProof(message) = message else { return Some(Duration::ZERO) };
        let name = match message {
            _ if faulty_nodes.contains(&sender) => return None,
            LeaseProofMessage::Share { .. } => "shares",
            _ => "other messages for proofs",
        };
        *sent_counts.lock().unwrap().entry(name).or_insert(0_u32) += 1;
        Some(Duration::ZERO)
    })));
    let groups = [("signer", 0..sound_count), ("relay", signer_count..node_count)];
    let nodes = Vec::from_iter(groups.iter().flat_map(|(_, nodes)| nodes.clone()));
    let first_frame_count = simulation.get_outcome().messages.get_count("frames");
    let first_height = simulation.get_final_height();
    let first_cpu_times = Vec::from_iter((0..node_count).map(|it| simulation.get_cpu_time(it)));
    let (mut ages_ms, mut refusal_count) = (Vec::new(), 0);
    for _ in 0..SAMPLE_COUNT {
        simulation.run_for(SAMPLE_INTERVAL);
        for status in nodes.iter().filter_map(|node| simulation.query_status(*node)) {
            ages_ms.push(status.staleness_ms.unwrap_or(u64::MAX));
            refusal_count += usize::from(!status.is_current());
        }
    }
    ages_ms.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|rank| ages_ms[(ages_ms.len() - 1) * rank / 100]);
    println!(
        "age p50 {p50} ms, p99 {p99} ms, max {max} ms; {refusal_count} of {} samples not current; \
         {} checkpoints",
        ages_ms.len(),
        simulation.get_final_height() - first_height
    );
    let duration_s = (SAMPLE_INTERVAL * SAMPLE_COUNT).as_secs_f64();
    let frame_count = simulation.get_outcome().messages.get_count("frames") - first_frame_count;
    print!(
        "  per node and second: {:.2} frames",
        frame_count as f64 / duration_s / nodes.len() as f64
    );
    for (name, count) in lease_counts.lock().unwrap().iter() {
        print!(", {:.2} {name}", f64::from(*count) / duration_s / nodes.len() as f64);
    }
    for (name, nodes) in groups {
        let loads = Vec::from_iter(nodes.map(|node| {
            1000.0 * (simulation.get_cpu_time(node) - first_cpu_times[node]).as_secs_f64()
                / duration_s
        }));
        let mean = loads.iter().sum::<f64>() / loads.len() as f64;
        let max = loads.into_iter().fold(0.0, f64::max);
        print!("; {name}: mean {mean:.2} ms, max {max:.2} ms");
    }
    println!();
}
