//! Miners follow what the members store, and nothing else limits them (rules S17 and S18).

use std::{collections::BTreeMap, time::Duration};

use pawl_engine::{DagMessage, Message};
use pawl_gadget::count_bytes;
use pawl_sim::{Action, Config, FrameFilter, Hardware, NodeConfig, Partition, Simulation};

const CONFIRMATION_DELAY: Duration = Duration::from_secs(6);
const SIGNER_COUNT: usize = 4;
/// The node after the signers.
pub const MINER: usize = SIGNER_COUNT;
const TRAFFIC_START: Duration = Duration::from_secs(3);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// `miner_share` of 4 blocks per second goes to [`MINER`], and the rest to the signers.
pub fn create_config(miner_share: f64) -> Config {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, CONFIRMATION_DELAY);
    config.nodes.iter_mut().for_each(|node| node.block_rate = 1.0 - miner_share);
    config
        .nodes
        .push(NodeConfig { block_rate: 4.0 * miner_share, ..NodeConfig::create_observer() });
    config.parameters.block_interval_ms = 250;
    config.traffic.account_count = 2000;
    config
}

pub fn start_traffic(
    config: Config,
    entry_nodes: &[usize],
    deposits_per_second: f64,
) -> Simulation {
    let mut simulation = Simulation::new(config);
    simulation.set_entry_nodes(entry_nodes);
    simulation.schedule_action(TRAFFIC_START, Action::SetDepositRate { deposits_per_second });
    simulation
}

pub fn get_count(simulation: &Simulation, name: &str) -> u64 {
    assert_eq!(simulation.get_outcome().list_failures(), Vec::<String>::new());
    simulation.get_outcome().coverage.get_count(name)
}

/// The checkpoints of node 0, and the lag.
#[derive(Debug, Default)]
struct Progress {
    final_per_second: f64,
    max_checkpoint_gap: Duration,
    /// The greatest among the signers.
    max_lag: Duration,
}

/// Runs `simulation` until the first deposits are due, and measures it for `duration`.
fn measure_progress(simulation: &mut Simulation, duration: Duration) -> Progress {
    simulation.run_until(TRAFFIC_START + CONFIRMATION_DELAY);
    let get_height = |it: &mut Simulation| it.query_status(0).unwrap().checkpoint_height;
    let (mut progress, mut certified_at) = (Progress::default(), simulation.get_time());
    let (end, mut height) = (certified_at + duration, get_height(simulation));
    while simulation.get_time() < end {
        simulation.run_for(Duration::from_millis(250));
        let gap = simulation.get_time() - certified_at;
        progress.max_checkpoint_gap = progress.max_checkpoint_gap.max(gap);
        for next_height in height + 1..=get_height(simulation) {
            let certificates = simulation.get_engine(0).unwrap().get_certificates();
            let checkpoint = certificates.get_certificate(next_height).unwrap().unwrap().checkpoint;
            progress.final_per_second +=
                f64::from(checkpoint.receipt_count) / duration.as_secs_f64();
            (height, certified_at) = (next_height, simulation.get_time());
        }
        let lags_ms =
            (0..SIGNER_COUNT).map(|node| simulation.query_status(node).unwrap().finality_lag_ms);
        progress.max_lag = progress.max_lag.max(Duration::from_millis(lags_ms.max().unwrap()));
    }
    progress
}

/// Each signer has a tenth of a core, which finalizes about 1,800 transfers a second. The miner has a whole one.
fn run_fast_miner(miner_share: f64) -> (Simulation, Progress) {
    let mut config = create_config(miner_share);
    config.hardware = Hardware { cpu_share: 0.1, ..Hardware::UNLIMITED };
    let mut simulation = start_traffic(config, &[MINER], 5000.0);
    let hardware = Hardware { cpu_share: 1.0, ..Hardware::UNLIMITED };
    simulation.schedule_action(Duration::ZERO, Action::SetHardware { node: MINER, hardware });
    let progress = measure_progress(&mut simulation, seconds(25));
    (simulation, progress)
}

#[test]
fn only_miner_does_not_outrun_slower_signers() {
    let (_, progress) = run_fast_miner(1.0);
    assert!(progress.max_lag < seconds(10) && progress.final_per_second > 1200.0, "{progress:?}");
}

#[test]
fn fast_miner_with_70_percent_is_not_refused_as_a_fork() {
    let (simulation, progress) = run_fast_miner(0.7);
    assert_eq!(get_count(&simulation, "forks_refused"), 0);
    assert_eq!(get_count(&simulation, "reorgs_of_10_or_more_blocks"), 0);
    assert!(progress.max_lag < seconds(10) && progress.final_per_second > 1200.0, "{progress:?}");
}

/// Returns a filter with which each node reads its links at `bytes_per_second` in all.
fn limit_downlinks(bytes_per_second: f64) -> FrameFilter {
    let mut idle_times = BTreeMap::<usize, Duration>::new();
    Box::new(move |now, _, receiver, message| {
        let idle_at = idle_times.entry(receiver).or_default();
        let transfer_time = Duration::from_secs_f64(count_bytes(message) as f64 / bytes_per_second);
        *idle_at = now.max(*idle_at) + transfer_time;
        Some(*idle_at - now)
    })
}

/// The links carry about 3,000 transfers a second, and no node's own queues show the overload.
#[test]
fn miners_with_full_links_stay_on_one_chain() {
    expect_progress_with_full_links(0);
}

/// No window limits pushes, so the copies of this rate from eight links would fill a downlink.
#[test]
fn pushed_copies_do_not_fill_a_slow_downlink() {
    let mut simulation = Simulation::new(Config::with_relay_network(12, 8, 0.0));
    simulation.run_for(seconds(6));
    simulation.set_frame_filter(Some(limit_downlinks(600_000.0)));
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 500.0 });
    simulation.run_for(seconds(12));
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    let wait_s = outcome.report.compute_excess_wait(..).p99;
    assert!(wait_s < 5.0, "the p99 wait is {wait_s} s");
}

#[test]
#[ignore = "a campaign: runs 8 seeds from PAWL_FIRST_SEED"]
fn run_campaign_with_full_links() {
    let first_seed = std::env::var("PAWL_FIRST_SEED").map_or(1, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first_seed..first_seed + 8 {
            scope.spawn(move || expect_progress_with_full_links(seed));
        }
    });
}

fn expect_progress_with_full_links(seed: u64) {
    let mut config = create_config(0.0);
    config.seed = seed;
    config.nodes.truncate(SIGNER_COUNT);
    config.hardware = Hardware { cpu_share: 1.0, ..Hardware::UNLIMITED };
    let mut simulation = start_traffic(config, &[0, 1, 2, 3], 6000.0);
    simulation.set_frame_filter(Some(limit_downlinks(600_000.0)));
    let progress = measure_progress(&mut simulation, seconds(20));
    println!("seed {seed}: {progress:?}");
    assert!(
        progress.max_checkpoint_gap < seconds(8),
        "seed {seed}: finality has stalled: {progress:?}"
    );
    assert!(
        progress.max_lag < seconds(15) && progress.final_per_second > 600.0,
        "seed {seed}: finality has stalled: {progress:?}"
    );
}

/// Offers 2,000 transfers a second to the only miner, which small blocks cannot hold, and applies `fault`.
fn expect_full_rate(config: Config, fault: impl FnOnce(&mut Simulation)) {
    let mut simulation = start_traffic(config, &[MINER], 2000.0);
    simulation.run_until(TRAFFIC_START + seconds(1));
    fault(&mut simulation);
    simulation.run_for(seconds(15));
    assert_eq!(get_count(&simulation, "overload_refusals"), 0);
    let mined_count = get_count(&simulation, "mined_transactions");
    assert!(mined_count > 28_000, "{mined_count} of 32,000 transfers are mined");
}

/// The `nodes` stay in contact, and store no block.
fn withhold_blocks(simulation: &mut Simulation, nodes: &'static [usize]) {
    simulation.set_frame_filter(Some(Box::new(|_, _, receiver, message| {
        let is_block = matches!(
            message,
            Message::Chain(DagMessage::Announce(_) | DagMessage::Response { .. })
        );
        (!is_block || !nodes.contains(&receiver)).then_some(Duration::ZERO)
    })));
}

#[test]
fn peers_without_stake_and_a_third_of_the_seats_do_not_limit_a_miner() {
    let mut config = create_config(1.0);
    for (node, stake) in config.nodes.iter_mut().zip([49, 50, 100, 101]) {
        node.stake = stake;
    }
    config.nodes[MINER].outbound_peer_count = 8;
    config.nodes.extend(vec![NodeConfig::create_observer(); 2]);
    expect_full_rate(config, |simulation| withhold_blocks(simulation, &[0, 1, 5, 6]));
}

#[test]
fn stopped_signers_do_not_limit_a_miner() {
    expect_full_rate(create_config(1.0), |simulation| {
        (0..3).for_each(|node| simulation.apply_action(Action::Kill { node }));
    });
}

#[test]
fn unreachable_signers_do_not_limit_a_miner() {
    expect_full_rate(create_config(1.0), |simulation| {
        let partition = Partition::isolate_group(MINER + 1, &[MINER]);
        simulation.apply_action(Action::SetPartition(Some(partition)));
    });
}

#[test]
fn signers_that_certify_nothing_do_not_limit_a_miner() {
    expect_full_rate(create_config(1.0), |simulation| {
        simulation.set_frame_filter(Some(Box::new(|_, _, _, message| {
            (!matches!(message, Message::Voter(_))).then_some(Duration::ZERO)
        })));
    });
}

#[test]
fn round_trip_of_600_ms_does_not_limit_a_miner() {
    let mut config = create_config(1.0);
    config.site_delays = vec![vec![Duration::from_millis(300)]];
    expect_full_rate(config, |_| {});
}

#[test]
fn miner_that_resumes_after_a_pause_causes_no_refused_fork() {
    let mut simulation = Simulation::new(create_config(0.4));
    for _ in 0..5 {
        simulation.run_for(seconds(10));
        simulation.apply_action(Action::Pause { node: MINER, duration: seconds(20) });
        simulation.run_for(seconds(20));
    }
    simulation.run_for(seconds(5));
    assert_eq!(get_count(&simulation, "forks_refused"), 0);
}
