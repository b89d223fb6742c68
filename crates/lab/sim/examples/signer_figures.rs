//! Measures the wait beyond a delay of 180 s while signers restart, lag or propose slowly.
//!
//! `cargo run --release -p pawl-sim --example signer_figures -- SEED_COUNT CASE...`

use std::{ops::Range, time::Duration};

use pawl_adversary::{Behavior, SignerConfig};
use pawl_sim::{Medium, Outage, SignerFaults};
use rayon::prelude::*;

/// Earlier deposits also wait for the network to form.
const STARTUP_US: u64 = 30_000_000;
const DELAY: Duration = Duration::from_secs(180);

fn create_outage(nodes: Range<usize>, start_s: u64, duration_s: u64, disk: Medium) -> Outage {
    let period = Duration::from_secs(start_s)..Duration::from_secs(start_s + duration_s);
    Outage { nodes, period, disk }
}

fn create_case(name: &str) -> SignerFaults {
    let create_faults = |signer_count, duration_s, outages| SignerFaults {
        signer_count,
        outages,
        delay: DELAY,
        duration: Duration::from_secs(duration_s),
        ..SignerFaults::default()
    };
    let add_malice = |faults: SignerFaults, start_s, behavior| SignerFaults {
        malicious_count: (faults.signer_count - 1) / 3,
        malicious_config: SignerConfig {
            start: Duration::from_secs(start_s),
            end: None,
            behaviors: vec![behavior],
        },
        ..faults
    };
    let calm = create_faults(25, 900, Vec::new());
    let restart = create_faults(25, 400, vec![create_outage(0..8, 200, 55, Medium::Intact)]);
    let restart_in_turn = |node_count, disk| {
        let create_turn = |node| create_outage(node..node + 1, 200 + 55 * node as u64, 45, disk);
        create_faults(5, 600, (0..node_count).map(create_turn).collect())
    };
    match name {
        "calm" => calm,
        "lag" => SignerFaults { max_lag: Duration::from_millis(2500), ..calm },
        "silent" => add_malice(calm, 0, Behavior::Silent),
        "slow" => add_malice(calm, 210, Behavior::SlowProposer),
        "slow-100" => add_malice(create_faults(100, 330, Vec::new()), 210, Behavior::SlowProposer),
        "threshold" => add_malice(calm, 210, Behavior::ThresholdProposer),
        "restart-then-silence" => add_malice(restart, 270, Behavior::Silent),
        "false-times" => add_malice(restart, 0, Behavior::FalsePivotTimes),
        "rolling-restart" => restart_in_turn(5, Medium::Intact),
        "move" => restart_in_turn(2, Medium::Empty),
        "backlog" => create_faults(25, 900, vec![create_outage(0..13, 200, 600, Medium::Intact)]),
        "backlog-slow-cpu" => SignerFaults { cpu_share: Some(0.02), ..create_case("backlog") },
        _ => panic!("unknown CASE {name}"),
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let seed_count: u64 = arguments.next().and_then(|it| it.parse().ok()).expect("SEED_COUNT");
    let cases = arguments.flat_map(|name| (0..seed_count).map(move |seed| (name.clone(), seed)));
    Vec::from_iter(cases).into_par_iter().for_each(|(name, seed)| {
        let faults = SignerFaults { seed, ..create_case(&name) };
        let outcome = faults.run_simulation();
        let wait = outcome.report.compute_excess_wait(STARTUP_US..);
        // The part of each wait that follows the end of the last outage.
        let end_time = faults.outages.last().map_or(DELAY, |outage| outage.period.end);
        let remaining_waits = outcome.report.excess_waits.iter().map(|&(time_us, wait_s)| {
            wait_s - ((end_time - DELAY).as_secs_f64() - time_us as f64 / 1e6).max(0.0)
        });
        println!(
            "{name}, seed {seed}: p50 {:.1} s, p99 {:.1} s, max {:.1} s, max after the outages {:.1} s, \
             {} of {} heights with a round change, failures {:?}",
            wait.p50,
            wait.p99,
            wait.max,
            remaining_waits.fold(0.0, f64::max),
            outcome.coverage.get_count("checkpoints_after_round_change"),
            outcome.report.checkpoint_height,
            outcome.list_failures(),
        );
    });
}
