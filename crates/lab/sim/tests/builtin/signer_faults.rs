//! Restarted and slow signers, and wrong wall clocks, against production engines.

use std::time::Duration;

use pawl_adversary::{Activity, Behavior, SignerConfig};
use pawl_certificate::Announcement;
use pawl_engine::Message;
use pawl_sim::{Action, Config, Medium, Outage, Outcome, SignerFaults, Simulation};

const DELAY: Duration = Duration::from_secs(40);

/// Two of seven signers have `behavior` from `start_s` on.
pub fn create_faults(behavior: Behavior, start_s: u64) -> SignerFaults {
    let start = Duration::from_secs(start_s);
    SignerFaults {
        signer_count: 7,
        malicious_count: 2,
        malicious_config: SignerConfig { start, end: None, behaviors: vec![behavior] },
        delay: DELAY,
        duration: Duration::from_secs(100),
        ..SignerFaults::default()
    }
}

pub fn create_outages(node_count: usize, disk: Medium) -> Vec<Outage> {
    let period = Duration::from_secs(50)..Duration::from_secs(80);
    vec![Outage { nodes: 0..node_count, period, disk }]
}

pub fn run_checked(faults: &SignerFaults) -> Outcome {
    let outcome = faults.run_simulation();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    let mut reports = outcome.adversary_reports.iter();
    assert!(reports.any(|(_, report)| matches!(report.activity, Activity::Misbehaved { .. })));
    outcome
}

#[test]
fn a_quorum_that_needs_restarted_signers_does_not_wait_for_their_downtime() {
    for disk in [Medium::Intact, Medium::Empty] {
        let outages = create_outages(2, disk);
        let outcome = run_checked(&SignerFaults { outages, ..create_faults(Behavior::Silent, 85) });
        let wait_s = outcome.report.compute_excess_wait(..).max;
        assert!(wait_s < 10.0, "{disk:?}: a deposit waited {wait_s} s");
    }
}

/// The checker of P3 rejects a certificate that false times have made early. Only two honest signers have
/// kept their times, which is less than rule T5 adopts, so deposits may wait for the downtime.
#[test]
fn false_times_do_not_shorten_the_delay_of_a_restarted_quorum() {
    let outages = create_outages(3, Medium::Intact);
    run_checked(&SignerFaults { outages, ..create_faults(Behavior::FalsePivotTimes, 0) });
}

/// The malicious signers' votes are invalid, so the quorum needs both restarted signers.
#[test]
fn false_times_do_not_extend_the_delay_of_a_restarted_quorum() {
    for seed in 0..8 {
        let outages = create_outages(2, Medium::Intact);
        let mut faults =
            SignerFaults { seed, outages, ..create_faults(Behavior::FalsePivotTimes, 0) };
        faults.malicious_config.behaviors.push(Behavior::BadShares);
        // These deposits are due after the quorum has returned.
        let wait_s = run_checked(&faults).report.compute_excess_wait(40_000_000..).max;
        assert!(wait_s < 10.0, "seed {seed}: a deposit waited {wait_s} s");
    }
}

/// The limit is that of `scenarios/quorum-loss.toml`.
#[test]
#[ignore = "the returning signers need that CPU time to catch up"]
#[should_panic(expected = "after the return of the quorum")]
fn open_defect_backlog_waits_10_s_after_a_loss_of_quorum_with_2_percent_of_a_core() {
    let [delay, start, end, duration] = [180, 200, 800, 900].map(Duration::from_secs);
    let outcome = SignerFaults {
        signer_count: 13,
        outages: vec![Outage { nodes: 0..7, period: start..end, disk: Medium::Intact }],
        cpu_share: Some(0.02),
        delay,
        duration,
        ..SignerFaults::default()
    }
    .run_simulation();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    let wait_s = outcome.report.compute_excess_wait((end - delay).as_micros() as u64..).max;
    assert!(wait_s <= 10.0, "a deposit waited {wait_s} s after the return of the quorum");
}

/// The signers are near saturation without any fault.
#[test]
#[ignore = "each quorum then waits for the slowest honest signer"]
#[should_panic(expected = "with 33 malicious signers")]
fn open_defect_malice_adds_at_most_half_to_the_wait_with_2_percent_of_a_core() {
    use Behavior::{BadShares, EquivocatingProposer, EquivocatingVoter, SilentProposer};
    let measure_wait = |malicious_count| {
        let [delay, start, duration] = [20, 60, 80].map(Duration::from_secs);
        let behaviors = vec![EquivocatingProposer, EquivocatingVoter, SilentProposer, BadShares];
        let outcome = SignerFaults {
            signer_count: 100,
            malicious_count,
            malicious_config: SignerConfig { start, end: None, behaviors },
            cpu_share: Some(0.02),
            delay,
            duration,
            ..SignerFaults::default()
        }
        .run_simulation();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        outcome.report.compute_excess_wait((start - delay).as_micros() as u64..).p99
    };
    let [calm_wait_s, wait_s] = [0, 33].map(measure_wait);
    assert!(
        wait_s <= 1.5 * calm_wait_s,
        "the p99 wait is {wait_s} s with 33 malicious signers, and {calm_wait_s} s without"
    );
}

#[test]
fn slow_proposers_are_skipped_or_cost_little() {
    for behavior in [Behavior::SlowProposer, Behavior::ThresholdProposer] {
        // The first rounds are honest, as on a network that has been running.
        let outcome = run_checked(&create_faults(behavior, 50));
        let wait_s = outcome.report.compute_excess_wait(..).p99;
        assert!(wait_s < 8.0, "{behavior:?}: the p99 wait is {wait_s} s");
        let skip_count = outcome.coverage.get_count("checkpoints_after_round_change");
        let is_skipped = 6 * skip_count > outcome.report.checkpoint_height;
        assert_eq!(is_skipped, behavior == Behavior::SlowProposer, "{skip_count} skipped rounds");
    }
}

#[test]
fn clocks_that_step_back_beyond_the_trusting_period_violate_no_promise() {
    // Under version 1 the chain has no time yet that would bound the first certified one (rule U1).
    for (stepped_count, step_time_s, version) in [(1, 0, 3), (4, 10, 3), (4, 0, 3), (4, 0, 1)] {
        let mut config = Config::with_equal_signers(4, Duration::from_secs(3));
        config.parameters.term_length = 6;
        if version == 1 {
            (config.genesis_version, config.parameters) = (1, config.parameters.to_version(1));
            let change = Announcement { version: 2, parameters: config.parameters };
            config.changes.push((change, (0..4).collect()));
        }
        let mut simulation = Simulation::new(config);
        for node in 0..stepped_count {
            // This is a step of 11.6 days.
            let step = Action::SetWallClock { node, origin: Duration::from_secs(1) };
            simulation.schedule_action(Duration::from_secs(step_time_s), step);
        }
        simulation.run_for(Duration::from_secs(40));
        simulation.apply_action(Action::Kill { node: 3 });
        simulation.apply_action(Action::start_intact(3));

        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        assert_eq!(outcome.faults.get_count("wall_clock_step"), stepped_count as u64);
        assert_eq!(outcome.coverage.get_count("upgrades"), u64::from(version == 1));
    }
}

/// Half of the signers get blocks late, so the others find the proposal after a slow round
/// stale (rule A19), although it covers all that a quorum has reported.
#[test]
fn lagging_half_does_not_fail_the_proposers_after_a_slow_round() {
    let count_round_changes = |seed| {
        let mut config = Config::with_equal_signers(30, Duration::from_secs(10));
        (config.seed, config.parameters.term_length) = (seed, 1_000_000);
        config.site_delays = vec![vec![Duration::from_millis(50)]];
        for (index, node) in config.nodes.iter_mut().enumerate() {
            node.block_rate = if index == 0 { 5.0 } else { 0.0 };
        }
        let mut simulation = Simulation::new(config);
        simulation.set_frame_filter(Some(Box::new(|now, _, receiver, message| {
            Some(Duration::from_millis(match message {
                Message::Chain(_) if receiver >= 15 => 1000,
                Message::Voter(_) if (30..32).contains(&now.as_secs()) => 250,
                _ => 0,
            }))
        })));
        simulation.run_for(Duration::from_secs(36));
        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        outcome.coverage.get_count("checkpoints_after_round_change")
    };
    // Only the slow round's own proposer is skipped later, and it has one height in 30.
    let counts = [0, 1, 2, 3].map(count_round_changes);
    assert!(counts.iter().sum::<u64>() <= 6, "{counts:?}");
}

#[test]
fn member_that_may_vote_late_reports_that_until_it_counts() {
    let (delay, outage) = (Duration::from_secs(30), Duration::from_secs(20));
    let mut simulation = Simulation::new(Config::with_equal_signers(4, delay));
    simulation.run_for(2 * delay);
    simulation.apply_action(Action::Pause { node: 1, duration: outage });
    simulation.run_for(outage + delay / 2);
    let get_signer = |simulation: &mut Simulation, node| {
        simulation.get_engine(node).unwrap().create_status().unwrap().signer.unwrap()
    };
    let [healthy, late] = [0, 1].map(|node| get_signer(&mut simulation, node));
    assert_eq!((healthy.can_stop, healthy.reason), (false, None));
    assert!(late.reason.unwrap().contains("may vote late"));
    assert!(simulation.wait_until(delay, |it| get_signer(it, 0).can_stop));
    assert_eq!(get_signer(&mut simulation, 1).reason, None);
}
