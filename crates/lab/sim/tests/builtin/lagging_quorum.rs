//! Every quorum needs signers that receive each message seconds late, because the others equivocate.

use std::{collections::BTreeMap, time::Duration};

use pawl_adversary::{Behavior, SignerConfig};
use pawl_chain::Parameters;
use pawl_sim::{Action, Config, FrameFilter, NodeConfig, Outcome, Role, Simulation};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// Group 0 has no lag, groups 1 and 2 have that of `get_lag`, and group 3 equivocates.
const GROUP_SIZE: usize = 6;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the least delay of a message to `receiver` that is sent at `now`.
fn get_lag(now: Duration, receiver: usize) -> Option<Duration> {
    match (receiver / GROUP_SIZE, now.as_secs()) {
        (1, 50..330) => Some(Duration::from_secs(2)),
        (2, time_s @ 60..330) if (time_s - 60) % 45 < 30 => Some(Duration::from_secs(4)),
        _ => None,
    }
}

/// Adds up to 1 s to each lag, and keeps the order of the messages of each link.
fn create_lag_filter(seed: u64) -> FrameFilter {
    let (mut rng, mut release_times) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    Box::new(move |now, sender, receiver, _| {
        let lag = get_lag(now, receiver).map(|lag| lag + Duration::from_secs_f64(rng.random()));
        let release_time = release_times.entry((sender, receiver)).or_insert(now);
        *release_time = (now + lag.unwrap_or_default()).max(*release_time);
        Some(*release_time - now)
    })
}

/// Returns the outcome and the longest time between two checkpoints.
fn run_scenario(seed: u64) -> (Outcome, Duration) {
    let mut config = Config::with_equal_signers(4 * GROUP_SIZE, Duration::from_secs(30));
    (config.seed, config.parameters.term_length) = (seed, 1_000_000);
    config.parameters.inclusion_grace_ms = Parameters::default().inclusion_grace_ms;
    config.site_delays = vec![vec![Duration::from_millis(2)]];
    let [start, end] = [70, 330].map(Duration::from_secs);
    let (honest_nodes, faulty_nodes) = config.nodes.split_at_mut(3 * GROUP_SIZE);
    honest_nodes.iter_mut().for_each(|node| node.block_rate *= 4.0 / 3.0);
    for node in faulty_nodes {
        let behaviors = vec![Behavior::EquivocatingProposer, Behavior::EquivocatingVoter];
        let config = SignerConfig { start, end: Some(end), behaviors };
        (node.role, node.block_rate) = (Role::MaliciousSigner(config), 0.0);
    }
    config.traffic.consumer_nodes = vec![config.nodes.len()];
    config.nodes.push(NodeConfig::create_observer());
    let mut simulation = Simulation::new(config);
    simulation.set_frame_filter(Some(create_lag_filter(seed)));
    let stop_deposits = Action::SetDepositRate { deposits_per_second: 0.0 };
    simulation.schedule_action(Duration::from_secs(300), stop_deposits);
    simulation.run_for(Duration::from_secs(50));
    let (mut gap, mut max_gap) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..3000 {
        let height = simulation.get_final_height();
        simulation.run_for(SAMPLE_INTERVAL);
        gap += SAMPLE_INTERVAL;
        max_gap = max_gap.max(gap);
        if simulation.get_final_height() > height {
            gap = Duration::ZERO;
        }
    }
    (simulation.finish(), max_gap)
}

/// The limits are on means, because any change to a message draws other proposers for a seed. One
/// round of these links takes up to 19 s, and a deposit waits for two.
#[test]
fn finality_keeps_up_while_a_quarter_equivocates_and_half_lags() {
    let measure_seed = |seed| {
        let (outcome, max_gap) = run_scenario(seed);
        assert_eq!(outcome.list_failures(), Vec::<String>::new(), "seed {seed}");
        assert_eq!(outcome.defense_start, None, "seed {seed}");
        (max_gap.as_secs_f64(), outcome.report.compute_excess_wait(..).p99)
    };
    let (gaps_s, waits_s): (Vec<_>, Vec<_>) = (1..6).into_par_iter().map(measure_seed).unzip();
    let compute_mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
    assert!(
        compute_mean(&gaps_s) < 28.0 && compute_mean(&waits_s) < 44.0,
        "the longest heights took {gaps_s:.1?} s, and the p99 waits are {waits_s:.1?} s"
    );
}
