//! Prints the deposits' wait and the copies of each block and certificate per node, at 100 deposits a
//! second, without faults and while a third of the nodes are dead.
//!
//! Usage: `overlay_figures SIGNERS NODES SEEDS`.

use std::{cell::RefCell, rc::Rc, time::Duration};

use pawl_engine::{DagMessage, Message};
use pawl_sim::{Action, Config, NodeConfig, Simulation};
use rayon::prelude::*;

/// One-way delays between four sites.
const SITE_DELAYS_MS: [[u64; 4]; 4] =
    [[2, 40, 75, 110], [40, 2, 110, 125], [75, 110, 2, 60], [110, 125, 60, 2]];
const WARMUP_DURATION: Duration = Duration::from_secs(15);
const WINDOW_DURATION: Duration = Duration::from_secs(20);

/// A node that does not sign reports finality at once only while a client queries it (rule R2).
fn run_with_queries(simulation: &mut Simulation, node: usize, duration: Duration) {
    simulation.wait_until(duration, |simulation| simulation.query_status(node).is_none());
}

fn run_seed(signer_count: usize, node_count: usize, seed: u64) -> String {
    let mut config = Config { seed, ..Config::with_equal_signers(signer_count, Duration::from_secs(3)) };
    config.parameters.inclusion_grace_ms = 30_000;
    config.nodes.resize(node_count, NodeConfig::create_observer());
    for (index, node) in config.nodes.iter_mut().enumerate() {
        (node.site, node.block_rate) = (index % 4, 2.0 / node_count as f64);
    }
    config.site_delays = SITE_DELAYS_MS.map(|row| row.map(Duration::from_millis).into()).into();
    (config.traffic.account_count, config.traffic.consumer_nodes) = (2000, vec![node_count - 1]);
    let mut simulation = Simulation::new(config);
    simulation.run_for(WARMUP_DURATION);
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 11.0 });
    // By whether the receiver signs: blocks, certificates, and other messages.
    let counts = Rc::new(RefCell::new([[0_u64; 2]; 2]));
    let hashes = Rc::new(RefCell::new(std::collections::HashSet::new()));
    let (shared_counts, shared_hashes) = (counts.clone(), hashes.clone());
    simulation.set_frame_filter(Some(Box::new(move |_, _, receiver, message| {
        let counts = &mut shared_counts.borrow_mut()[usize::from(receiver < signer_count)];
        if let Message::Chain(DagMessage::Announce(announcement)) = message {
 shared_hashes.borrow_mut().insert(announcement.header.clone());
 counts[0] += 1;
 }
        counts[1] += u64::from(matches!(message, Message::Certificate(_)));
        Some(Duration::ZERO)
    })));
    let count_frames = |simulation: &Simulation| simulation.get_outcome().messages.get_count("frames");
    let (first_height, first_frame_count) = (simulation.get_final_height(), count_frames(&simulation));
    let first_times = Vec::from_iter((0..node_count).map(|node| simulation.get_cpu_time(node)));
    run_with_queries(&mut simulation, node_count - 1, WINDOW_DURATION);
    let seconds = WINDOW_DURATION.as_secs_f64();
    let frame_rate = (count_frames(&simulation) - first_frame_count) as f64 / seconds / node_count as f64;
    let height_count = (simulation.get_final_height() - first_height) as f64;
    let mut row = format!("{seed} {frame_rate:.1}");
    for (is_signer, nodes) in [(1, 0..signer_count), (0, signer_count..node_count)] {
        let ([block_count, certificate_count], count) = (counts.borrow()[is_signer], nodes.len() as f64);
        let cpu_time: Duration = nodes.map(|node| simulation.get_cpu_time(node) - first_times[node]).sum();
        row += &format!(" {:.1} {:.1} {:.2}", block_count as f64 / count / hashes.borrow().len() as f64, certificate_count as f64 / count / height_count, cpu_time.as_secs_f64() * 1e3 / count / seconds);
    }
    // One signer fewer than a third, so that a quorum remains.
    let victims = (0..node_count - 1).filter(|node| node % 3 == 1 && *node > 3);
    if std::env::var("W").is_ok() {
        simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
            let is_relayed = matches!(message, Message::Chain(DagMessage::Announce(_))) || (matches!(message, Message::Certificate(_)) && receiver >= signer_count);
            (!(is_relayed && sender % 3 == 1 && sender < signer_count)).then_some(Duration::ZERO)
        })));
    } else {
    victims.for_each(|node| simulation.apply_action(Action::Kill { node }));
    }
    run_with_queries(&mut simulation, node_count - 1, WINDOW_DURATION + Duration::from_secs(8));
    let report = simulation.finish().report;
    for start in [WARMUP_DURATION, WARMUP_DURATION + WINDOW_DURATION - Duration::from_secs(5)] {
        let duration = if start == WARMUP_DURATION { Duration::from_secs(12) } else { WINDOW_DURATION };
        let wait = report.compute_excess_wait(start.as_micros() as u64..(start + duration).as_micros() as u64);
        row += &format!(" {:.2} {:.2}", wait.p50, wait.p99);
    }
    row
}

fn main() {
    let counts = Vec::from_iter(std::env::args().skip(1).flat_map(|text| text.parse::<usize>()));
    let [signer_count, node_count, seed_count] = counts[..] else { panic!("expected SIGNERS NODES SEEDS") };
    let rows: Vec<_> = (0..seed_count as u64).into_par_iter().map(|seed| run_seed(signer_count, node_count, seed)).collect();
    rows.iter().for_each(|row| println!("{row}"));
}
