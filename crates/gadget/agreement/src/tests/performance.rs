//! Measurements with 300 voters, in simulated time:
//! `cargo test --release -p pawl-agreement --lib measure_ -- --ignored --nocapture`.

use std::time::Duration;

use rayon::prelude::*;

use super::{
    agreement::{corrupt_proposers, corrupt_third},
    fixtures::*,
    network::Network,
};
use crate::shares::{Shares, Verifier};

/// Returns this thread's CPU time, on Linux. It includes the simulated network and certificate checks.
fn read_cpu_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

/// Runs for `duration` after start-up, prints one row, and returns the mean wait.
fn print_measurement(name: &str, mut network: Network, duration: Duration) -> Duration {
    network.run_for(to_millis(999));
    network.statistics = Default::default();
    let start = read_cpu_time();
    network.run_for(duration);
    let cpu_time = read_cpu_time() - start;
    let (statistics, height) = (&network.statistics, network.get_height() as usize);
    let mean_wait = statistics.waits.iter().sum::<Duration>() / statistics.waits.len() as u32;
    let signer_heights = height * (network.nodes.len() - network.stopped.len());
    let write_count: usize =
        network.nodes.iter().map(|node| node.guard.lock_disk().write_count).sum();
    println!(
        "{name}: {height} checkpoints; wait mean {mean_wait:.2?}, p99 {:.2?}, max {:.2?}; per signer \
         and checkpoint {:.1} messages, {:.2} guard syncs, {:.1} timers, {:.2?} CPU",
        network.get_wait(99),
        network.get_wait(100),
        statistics.message_count as f64 / signer_heights as f64,
        write_count as f64 / signer_heights as f64,
        statistics.timer_count as f64 / signer_heights as f64,
        cpu_time / signer_heights as u32,
    );
    mean_wait
}

#[test]
#[ignore = "benchmark"]
fn measure_calm() {
    for seed in 1..=3 {
        let mean_wait =
            print_measurement("calm", Network::with_equal_seats(300, seed), to_seconds(600));
        assert!(mean_wait <= to_millis(900));
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_real_signatures() {
    let network = Network::new(Signers::with_bls(&[1; 300], 3600), 1);
    print_measurement("calm, BLS", network, to_seconds(15));
}

#[test]
#[ignore = "benchmark"]
fn measure_dead_third() {
    let mut network = Network::with_equal_seats(300, 1);
    network.stop_nodes(1..100);
    print_measurement("99 seats dead", network, to_seconds(600));
    let mut network = Network::with_equal_seats(300, 1);
    network.partitioned = (1..100).collect();
    print_measurement("99 seats silent, links up", network, to_seconds(300));
}

#[test]
#[ignore = "benchmark"]
fn measure_malicious_third() {
    let mut network = Network::with_equal_seats(300, 1);
    corrupt_third(&mut network);
    print_measurement("99 seats malicious", network, to_seconds(600));
}

#[test]
#[ignore = "benchmark"]
fn measure_lag() {
    for (name, jitter) in [("gossip lag", 0), ("gossip and vote lag", 5)] {
        let mut network = Network::with_equal_seats(300, 1);
        network.add_gossip_lag(to_seconds(5));
        network.jitter = to_seconds(jitter);
        print_measurement(name, network, to_seconds(300));
    }
}

/// As `scenarios/split-votes.toml`: gossip lags throughout, and votes begin to lag at 30 s.
#[test]
#[ignore = "benchmark"]
fn measure_lag_onset() {
    let member_count = std::env::var("MEMBER_COUNT").map_or(300, |text| text.parse().unwrap());
    for seed in 1..=(1200 / member_count as u64) {
        let mut network = Network::with_equal_seats(member_count, seed);
        network.add_gossip_lag(to_seconds(5));
        network.run_for(to_seconds(30));
        network.add_vote_lag(to_seconds(5));
        let (height, block_count) = (network.get_height(), network.statistics.waits.len());
        network.statistics.message_count = 0;
        network.run_for(to_seconds(160));
        let waits = &network.statistics.waits[block_count..];
        let (onset_waits, later_waits) = waits.split_at(waits.len().min(80));
        let checkpoints = &network.certificates[height as usize..];
        println!(
            "seed {seed}: mean {:.1?}, p99 {:.1?}; max {:.1?} in the first 80 blocks, then {:.1?}; \
             {} messages per signer and checkpoint; rounds {:?}",
            waits.iter().sum::<Duration>() / waits.len() as u32,
            network.get_wait(99),
            onset_waits.iter().max().unwrap(),
            later_waits.iter().max().unwrap(),
            network.statistics.message_count / member_count / checkpoints.len(),
            checkpoints.iter().map(|value| value.checkpoint.round).collect::<Vec<_>>(),
        );
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_overload_recovery() {
    for phase_time in [to_seconds(2), to_seconds(5)] {
        let (height, time) = super::latency::measure_overload(300, phase_time);
        println!(
            "{phase_time:?} per phase: one collector again at height {height}, after {time:.0?}"
        );
    }
}

/// Times the search for invalid shares that are spread evenly, the worst case for bisection.
#[test]
#[ignore = "benchmark"]
fn measure_invalid_share_isolation() {
    let signers = Signers::with_bls(&[1; 300], 3600);
    let (committee, message) = (&*signers.committee, CHAIN_ID);
    let verifier = Verifier { scheme: &*signers.scheme, committee, message };
    for (invalid_count, stride) in [(1, 300), (10, 30), (99, 3)] {
        let mut shares = Shares::default();
        for (index, key) in signers.keys.iter().enumerate() {
            let is_invalid = index % stride == 0 && index / stride < invalid_count;
            let signature = key.sign_message(&if is_invalid { [1; 32] } else { message.0 });
            shares.add_share(committee, index as u16, signature);
        }
        let start = read_cpu_time();
        assert_eq!(shares.remove_invalid(&verifier).len(), invalid_count);
        println!("{invalid_count} invalid of 300 shares: {:.0?}", read_cpu_time() - start);
    }
}

#[test]
#[ignore = "benchmark"]
fn measure_sync_time() {
    for max_delay in [10, 100, 2000].map(to_millis) {
        let mut network = Network::with_equal_seats(30, 1);
        network.delay_requests(max_delay, is_disk_request);
        print_measurement(&format!("syncs of up to {max_delay:?}"), network, to_seconds(300));
    }
}

/// Starts `fault` in a third of the members, and returns for the next 40 s the duration of each height
/// and the waits of deposits that are submitted every 10 ms and mined in the next block.
fn run_fault(member_count: usize, seed: u64, fault: &str) -> (Vec<Duration>, Vec<Duration>) {
    let mut network = Network::with_equal_seats(member_count, seed);
    (network.delay, network.jitter) = (to_millis(70), to_millis(20));
    network.delay_requests(to_millis(10), is_request);
    network.add_gossip_lag(to_millis(200));
    network.run_for(to_seconds(15));
    let (start, faulty_members) = (network.now, 1..=(member_count - 1) / 3);
    match fault {
        "calm" => {}
        "dead" => network.stop_nodes(faulty_members),
        "silent" => network.partitioned = faulty_members.collect(),
        "proposers" => corrupt_proposers(&mut network, faulty_members),
        _ => panic!("unknown fault {fault}"),
    }
    let period = start..start + to_seconds(40);
    let block_count = network.eligible_times.partition_point(|time| *time < period.end) + 1;
    network.run_until(to_seconds(100), |network| network.statistics.waits.len() >= block_count);
    let (mut durations, mut waits) = (Vec::new(), Vec::new());
    let (mut submitted_at, mut previous_final_at) = (start, Duration::ZERO);
    for (&eligible_at, &wait) in network.eligible_times.iter().zip(&network.statistics.waits) {
        let final_at = eligible_at + wait;
        if final_at > previous_final_at && period.contains(&eligible_at) {
            durations.push(final_at - previous_final_at.max(eligible_at));
        }
        previous_final_at = final_at;
        while submitted_at < eligible_at.min(period.end) {
            waits.push(final_at - submitted_at);
            submitted_at += to_millis(10);
        }
    }
    assert_eq!(submitted_at, period.end, "seed {seed} has deposits that are not final");
    (durations, waits)
}

#[test]
#[ignore = "benchmark"]
fn measure_faulty_third_over_seeds() {
    let member_count = std::env::var("MEMBER_COUNT").map_or(300, |text| text.parse().unwrap());
    let summarize = |samples: Vec<Vec<Duration>>| {
        let mut samples = samples.concat();
        samples.sort_unstable();
        let [p50, p95, p99, max] =
            [50, 95, 99, 100].map(|percentile| samples[(samples.len() - 1) * percentile / 100]);
        format!("p50 {p50:.2?}, p95 {p95:.2?}, p99 {p99:.2?}, max {max:.2?}")
    };
    for fault in std::env::var("FAULTS").unwrap_or("calm dead silent proposers".into()).split(' ') {
        let (durations, waits) =
            (0..100).into_par_iter().map(|seed| run_fault(member_count, seed, fault)).unzip();
        println!("{fault}: height {}; deposit {}", summarize(durations), summarize(waits));
    }
}
