//! Malicious miners and signers against production engines. Each test first proves its attack.

use std::{collections::BTreeSet, time::Duration};

use pawl_adversary::{
    Activity, Behavior, ForkPoint, MinerConfig, PrivateForkConfig, Release, ReleaseTrigger,
    SignerConfig, StackedForksConfig, Strategy,
};
use pawl_chain::ledger::StateView;
use pawl_history::Percentiles;
use pawl_sim::{Action, Attack, Config, Medium, NodeConfig, Outcome, Partition, Role, Simulation};
use rayon::prelude::*;

const SIGNER_COUNT: usize = 4;
const FORK_DELAY: Duration = Duration::from_secs(30);

fn assert_no_failure(outcome: &Outcome, name: &str) {
    assert_eq!(outcome.list_failures(), Vec::<String>::new(), "{name}");
}

fn iter_activities(outcome: &Outcome) -> impl Iterator<Item = &Activity> {
    outcome.adversary_reports.iter().map(|(_, report)| &report.activity)
}

/// Returns the longest wait beyond the delay and the p99 after defense started.
fn measure_waits(name: &str, outcome: &Outcome) -> (f64, f64) {
    assert_no_failure(outcome, name);
    assert!(outcome.iter_defended_waits().count() >= 20, "{name} started no defense in time");
    let defended_wait = Percentiles::from_samples(outcome.iter_defended_waits()).p99;
    (outcome.report.compute_excess_wait(..).max, defended_wait)
}

fn create_attack(strategy: &Strategy, has_malicious_seats: bool, seconds: [u64; 2]) -> Attack {
    let ([delay, duration], strategy) = (seconds.map(Duration::from_secs), strategy.clone());
    Attack { strategy, hash_share: 0.7, has_malicious_seats, delay, duration, seed: 0 }
}

#[test]
fn every_deposit_becomes_final_under_each_censoring_miner() {
    let mut strategies = Strategy::list_censoring();
    // It delays nothing, and `defense.rs` tests what it gains.
    strategies.retain(|(_, strategy)| *strategy != Strategy::Orphan);
    strategies.push(("short forks", Strategy::create_repeated_fork(Duration::from_secs(5))));
    let mut limits = Vec::from_iter(strategies.iter().map(|each| (each, [40, 240], 100.0)));
    assert_eq!(strategies[0].1, Strategy::Censor);
    limits[0].2 = 20.0;
    limits.push((&strategies[0], [180, 1080], 60.0));
    let cases = Vec::from_iter(limits.into_iter().flat_map(|each| [(each, false), (each, true)]));
    cases.into_par_iter().for_each(
        |(((name, strategy), seconds, max_wait), has_malicious_seats)| {
            let attack = create_attack(strategy, has_malicious_seats, seconds);
            let (wait, defended_wait) = measure_waits(name, &attack.run_simulation());
            assert!(wait <= max_wait, "{name} delayed a deposit by {wait} s");
            assert!(
                defended_wait <= 15.0,
                "{name} delayed a deposit by {defended_wait} s in defense"
            );
        },
    );
}

#[test]
fn every_deposit_becomes_final_under_a_censor_on_version_1() {
    [false, true].into_par_iter().for_each(|has_malicious_seats| {
        let attack = create_attack(&Strategy::Censor, has_malicious_seats, [40, 180]);
        let mut config = attack.create_config();
        (config.genesis_version, config.parameters) = (1, config.parameters.to_version(1));
        let mut simulation = Simulation::new(config);
        simulation.run_for(attack.duration / 2);
        // A version 1 checkpoint has no `defense` field, so these signers must derive the window again.
        for (node, disk) in [(0, Medium::Intact), (1, Medium::Empty)] {
            simulation.apply_action(Action::Kill { node });
            simulation.apply_action(Action::Start { node, disk, guard: Medium::Intact });
        }
        simulation.run_for(attack.duration / 2);
        let chain = simulation.get_engine(0).unwrap().get_certificates();
        let certificates = chain.scan_certificates(1, usize::MAX).unwrap();
        assert!(certificates.iter().all(|each| each.checkpoint.version == 1));

        let (wait, defended_wait) = measure_waits("censor", &simulation.finish());
        assert!(wait <= 20.0 && defended_wait <= 15.0, "{wait} s, {defended_wait} s in defense");
    });
}

#[test]
fn every_deposit_becomes_final_under_a_balancing_miner_if_the_first_reorg_is_tolerated() {
    let strategies = [Strategy::Balance, Strategy::Rebalance];
    let cases = Vec::from_iter(strategies.iter().flat_map(|each| [(each, false), (each, true)]));
    cases.into_par_iter().for_each(|(strategy, has_malicious_seats)| {
        let attack = create_attack(strategy, has_malicious_seats, [180, 450]);
        let mut config = attack.create_config();
        config.parameters.tolerated_reorg_count = 1;
        let (wait, defended_wait) = measure_waits("balance", &attack.run_config(config));
        assert!(wait > 90.0, "the forks of {strategy:?} caused no deadlock: {wait} s");
        assert!(
            wait <= 230.0 && defended_wait <= 20.0,
            "{strategy:?}: {wait} s, {defended_wait} s"
        );
    });
}

#[test]
fn first_attack_of_each_kind_has_a_bounded_wait() {
    let (account, seconds) = (Attack::MINER_ACCOUNT, Duration::from_secs);
    let cases = [
        (Strategy::Withhold, 20.0),
        (Strategy::create_copying_fork(seconds(170)), 20.0),
        (Strategy::FullBlocks { account, withholding_time: seconds(70) }, 20.0),
        (Strategy::FullBlocks { account, withholding_time: Duration::ZERO }, 35.0),
        (Strategy::Censor, 35.0),
        (Strategy::Balance, 45.0),
        (Strategy::Rebalance, 45.0),
        (Strategy::LateBalance { withholding_time: seconds(100) }, 60.0),
    ];
    cases.into_par_iter().for_each(|(strategy, max_wait)| {
        let outcome = create_attack(&strategy, true, [180, 100]).run_simulation();
        assert_no_failure(&outcome, "first attack");
        assert!(outcome.defense_start.is_some(), "{strategy:?} has started no defense");
        let wait = outcome.report.compute_excess_wait(..).max;
        assert!(wait <= max_wait, "{strategy:?} has delayed a deposit by {wait} s");
    });
}

/// Each height then ends with an earlier block before its fourth round.
#[test]
fn balancing_has_a_bounded_wait_while_earlier_blocks_become_final() {
    let forks = StackedForksConfig {
        fork_count: 1,
        last_interval: Duration::from_secs(26),
        is_balancing: true,
        ..StackedForksConfig::default()
    };
    let strategies = [Strategy::Balance, Strategy::StackedForks(forks)];
    let cases = Vec::from_iter(strategies.iter().flat_map(|it| (0..4).map(move |seed| (it, seed))));
    cases.into_par_iter().for_each(|(strategy, seed)| {
        let attack = Attack { seed, ..create_attack(strategy, true, [180, 260]) };
        let mut config = attack.create_config();
        Attack::set_start(&mut config, Duration::from_secs(200));
        let outcome = attack.run_config(config);
        assert_no_failure(&outcome, "balance");
        assert!(outcome.defense_start.is_some(), "{strategy:?} has started no defense");
        let wait = outcome.report.compute_excess_wait(..).max;
        assert!(wait <= 50.0, "{strategy:?} has delayed a deposit by {wait} s for seed {seed}");
    });
}

#[test]
#[ignore = "takes 4 GiB and a minute of CPU in release mode"]
fn full_blocks_do_not_delay_inclusion() {
    let (strategy, delay) = (Strategy::Fill { transaction_count: 20_000 }, Duration::from_secs(30));
    let duration = 3 * delay;
    let attack =
        Attack { strategy, hash_share: 0.7, has_malicious_seats: false, delay, duration, seed: 0 };
    let outcome = attack.run_simulation();
    assert_no_failure(&outcome, "fill");
    assert!(outcome.defense_start.is_some());
    let wait = outcome.report.compute_excess_wait(..).max;
    assert!(wait <= 30.0, "the slowest deposit waited for {wait} s");
}

/// A block of a lagging miner displaces many full blocks, which the next honest block merges.
#[test]
fn full_blocks_that_exceed_the_epoch_limit_do_not_prevent_inclusion() {
    let attack = create_attack(&Strategy::Fill { transaction_count: 1700 }, false, [60, 90]);
    let mut config = attack.create_config();
    config.parameters.limits.max_epoch_transactions = 1 << 14;
    let outcome = attack.run_with_lagging_miner(config, Duration::from_secs(4));
    assert_no_failure(&outcome, "fill");
    // The epoch that merges ten full blocks exceeds the limit of rule L18.
    assert!(outcome.coverage.get_count("reorgs_of_10_or_more_blocks") > 0);
    let wait = outcome.report.compute_excess_wait(..).max;
    assert!(wait <= 90.0, "the slowest deposit waited for {wait} s");
}

#[test]
fn quorum_pause_and_partition_cause_no_repeated_pivot() {
    [false, true].into_par_iter().for_each(|is_partition| {
        let mut simulation = Simulation::new(Config::with_equal_signers(SIGNER_COUNT, FORK_DELAY));
        simulation.run_for(2 * FORK_DELAY);
        if is_partition {
            let partition = Partition::isolate_group(SIGNER_COUNT, &[2, 3]);
            simulation.apply_action(Action::SetPartition(Some(partition)));
        } else {
            [2, 3].into_iter().for_each(|node| simulation.apply_action(Action::Kill { node }));
        }
        simulation.run_for(5 * FORK_DELAY);
        let paused_height =
            simulation.get_engine(0).unwrap().get_certificates().get_newest().height;
        simulation.apply_action(Action::Heal);
        simulation.run_for(4 * FORK_DELAY);

        let chain = simulation.get_engine(0).unwrap().get_certificates();
        let certificates = chain.scan_certificates(paused_height, usize::MAX).unwrap();
        assert!(certificates.len() > 10, "is_partition = {is_partition}");
        let has_repeated_pivot = certificates.iter().any(|each| each.checkpoint.block_count == 0);
        assert!(!has_repeated_pivot, "is_partition = {is_partition}");
        assert_no_failure(&simulation.finish(), "pause");
    });
}

/// Returns four signers with 30% of the hash rate, and a 70% pool that starts its fork at 40 s.
fn create_fork_config(fork: PrivateForkConfig) -> Config {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, FORK_DELAY);
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.3);
    let start = Duration::from_secs(40);
    let miner = MinerConfig { start, ..MinerConfig::new(Strategy::PrivateFork(fork)) };
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 1.4));
    config
}

/// Returns the outcome with its only release, which is heavier than the public chain.
fn run_fork(fork: PrivateForkConfig) -> (Outcome, Release) {
    let mut simulation = Simulation::new(create_fork_config(fork));
    simulation.run_for(Duration::from_secs(130));
    let outcome = simulation.finish();
    assert_no_failure(&outcome, "private fork");
    let [release] = Vec::from_iter(outcome.iter_releases().cloned()).try_into().unwrap();
    assert!(release.fork_weight > release.public_weight && release.peer_count > 0, "{release:?}");
    (outcome, release)
}

fn count_double_spends(outcome: &Outcome) -> u64 {
    iter_activities(outcome).filter(|each| matches!(each, Activity::DoubleSpent(_))).count() as u64
}

#[test]
fn heavier_fork_below_the_checkpoint_is_refused_without_a_body() {
    for (premined_block_count, sends_dead_headers) in [(0, false), (0, true), (20_000, true)] {
        let (outcome, release) = run_fork(PrivateForkConfig {
            release: ReleaseTrigger::Depth(30),
            premined_block_count,
            filler_transaction_count: 2,
            double_spend_accounts: vec![0, 1],
            backdate: Duration::from_secs(3600),
            replay_count: 3,
            replay_interval: Duration::from_secs(2),
            sends_dead_headers,
            ..PrivateForkConfig::default()
        });
        assert!(release.fork_point.height < release.finalized_height && release.public_depth >= 30);
        assert!(count_double_spends(&outcome) > 0);
        let count_activities =
            |filter: fn(&&Activity) -> bool| iter_activities(&outcome).filter(filter).count();
        assert_eq!(count_activities(|each| matches!(each, Activity::Replayed { .. })), 3);
        assert_eq!(count_activities(|each| matches!(each, Activity::DeadBodiesServed { .. })), 0);
        assert!(outcome.report.compute_excess_wait(..).max < 15.0);
    }
}

#[test]
fn heavier_fork_above_the_checkpoint_wins_and_opens_no_requirement() {
    let mut config = create_fork_config(PrivateForkConfig {
        release: ReleaseTrigger::After(Duration::from_secs(25)),
        double_spend_accounts: vec![0, 1],
        ..PrivateForkConfig::default()
    });
    config.parameters.tolerated_reorg_count = 1;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(130));
    let release = simulation.get_outcome().iter_releases().next().unwrap().clone();
    assert!(release.is_live && release.displaced_depth >= 8, "{release:?}");
    let engine = simulation.get_engine(0).unwrap();
    assert!(engine.get_dag().get_checkpoint().height >= release.tip.height);
    assert_eq!(engine.get_dag().get_pivot_hash(release.tip.height), Ok(Some(release.tip.hash)));
    let certificates = engine.get_certificates().scan_certificates(1, usize::MAX).unwrap();
    assert!(certificates.iter().all(|each| each.checkpoint.required_block.is_none()));

    let outcome = simulation.finish();
    assert_no_failure(&outcome, "shallow fork");
    assert!(count_double_spends(&outcome) > 0);
}

#[test]
fn fork_that_races_the_certificate_of_the_public_branch_reverts_nothing() {
    for (release, is_live) in
        [(ReleaseTrigger::CompetitorEligible, true), (ReleaseTrigger::CompetitorCertified, false)]
    {
        let (_, release) = run_fork(PrivateForkConfig { release, ..PrivateForkConfig::default() });
        assert_eq!(release.is_live, is_live);
    }
}

#[test]
fn restored_node_that_meets_only_the_attacker_follows_the_fork_and_then_drops_it() {
    let mut config = create_fork_config(PrivateForkConfig {
        release: ReleaseTrigger::Depth(30),
        hides_certificates: true,
        ..PrivateForkConfig::default()
    });
    // The eclipsed node dials every node that it hears of, so the attacker learns its address.
    config.nodes.push(NodeConfig { outbound_peer_count: 32, ..NodeConfig::create_observer() });
    let (attacker, eclipsed_node) = (SIGNER_COUNT, SIGNER_COUNT + 1);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(35));
    simulation.apply_action(Action::Kill { node: eclipsed_node });
    simulation.run_for(Duration::from_secs(95));
    let tip = simulation.get_outcome().iter_releases().next().unwrap().tip;

    let partition = Partition::isolate_group(eclipsed_node + 1, &[attacker, eclipsed_node]);
    simulation.apply_action(Action::SetPartition(Some(partition)));
    simulation.apply_action(Action::start_intact(eclipsed_node));
    let is_on_fork = |simulation: &mut Simulation| {
        simulation.get_engine(eclipsed_node).unwrap().get_dag().get_pivot_hash(tip.height)
            == Ok(Some(tip.hash))
    };
    assert!(simulation.wait_until(Duration::from_secs(120), is_on_fork));
    simulation.apply_action(Action::Heal);
    assert!(simulation.wait_until(Duration::from_secs(120), |simulation| !is_on_fork(simulation)));
    assert_no_failure(&simulation.finish(), "restored node");
}

#[test]
fn stake_that_exists_only_on_a_refused_fork_never_gets_a_seat() {
    let fork = PrivateForkConfig {
        fork_point: ForkPoint::BelowTip(2),
        release: ReleaseTrigger::CompetitorCertified,
        ..PrivateForkConfig::default()
    };
    let mut config = create_fork_config(fork);
    config.parameters.term_length = 6;
    config.nodes.extend([NodeConfig::create_signer(0, 0.0), NodeConfig::create_signer(0, 0.0)]);
    let (private_staker, public_staker) = (SIGNER_COUNT + 1, SIGNER_COUNT + 2);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(42));
    for (node, private_miner) in [(private_staker, Some(SIGNER_COUNT)), (public_staker, None)] {
        simulation.apply_action(Action::LockStake { node, stake: 100, private_miner });
    }
    simulation.run_for(Duration::from_secs(120));
    assert_eq!(simulation.get_outcome().iter_releases().count(), 1);
    let keys = [private_staker, public_staker].map(|node| simulation.get_public_key(node).unwrap());
    let chain = simulation.get_engine(0).unwrap().get_certificates();
    let was_seated = |key| {
        (1..=chain.get_newest().height)
            .any(|height| chain.get_committee(height).unwrap().unwrap().find_member(&key).is_some())
    };
    assert_eq!(keys.map(was_seated), [false, true]);
    assert_no_failure(&simulation.finish(), "stake on a fork");
}

#[test]
fn finality_continues_under_each_behavior_of_99_seats_within_its_interval() {
    let single_behaviors = Behavior::ALL.iter().map(|&behavior| vec![behavior]);
    let cases = Vec::from_iter(single_behaviors.chain([Behavior::ALL.to_vec()]));
    cases.into_par_iter().for_each(|behaviors| {
        let (start, end) = (Duration::from_secs(8), Duration::from_secs(50));
        let role = Role::MaliciousSigner(SignerConfig {
            start,
            end: Some(end),
            behaviors: behaviors.clone(),
        });
        let mut config = Config::with_equal_signers(1, Duration::from_secs(3));
        config.nodes = vec![NodeConfig::create_signer(67, 0.6); 3];
        config.nodes.extend(vec![NodeConfig { role, ..NodeConfig::create_signer(33, 0.0) }; 3]);
        let mut simulation = Simulation::new(config);
        if behaviors == [Behavior::FalsePivotTimes] {
            // Only a signer that starts asks for pivot times.
            simulation.schedule_action(2 * start, Action::Kill { node: 1 });
            simulation.schedule_action(3 * start, Action::start_intact(1));
        }
        simulation.run_for(Duration::from_secs(60));
        let (outcome, name) = (simulation.finish(), format!("{behaviors:?}"));
        assert_no_failure(&outcome, &name);

        let mut observed = BTreeSet::new();
        for (_, report) in &outcome.adversary_reports {
            assert!((start..end).contains(&report.time), "{name}: {report:?}");
            if let Activity::Misbehaved { behavior, .. } = report.activity {
                observed.insert(behavior);
            }
        }
        assert!(observed.len() >= behaviors.len().min(5), "{name} showed only {observed:?}");
        let wait = outcome.report.compute_excess_wait(..).max;
        assert!(wait < 15.0, "{name} delayed a deposit by {wait} s");
    });
}

#[test]
fn member_that_sends_bad_shares_is_ignored_and_causes_no_redial() {
    let behaviors = vec![Behavior::BadShares];
    let role = Role::MaliciousSigner(SignerConfig { start: Duration::ZERO, end: None, behaviors });
    let mut config = Config::with_equal_signers(1, Duration::from_secs(3));
    config.nodes = vec![NodeConfig::create_signer(67, 0.6); 3];
    config.nodes.extend(vec![NodeConfig { role, ..NodeConfig::create_signer(33, 0.0) }; 3]);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(30));
    let outcome = simulation.finish();
    assert_no_failure(&outcome, "bad shares");
    assert!(outcome.coverage.get_count("malicious_members_ignored") >= 3);
    assert_eq!(outcome.coverage.get_count("malicious_peers_disconnected"), 0);
}

#[test]
fn colluders_sign_one_private_checkpoint_that_never_becomes_final() {
    let behaviors = vec![Behavior::PrivateBranch];
    let role = Role::MaliciousSigner(SignerConfig { start: Duration::ZERO, end: None, behaviors });
    let mut config = Config::with_equal_signers(1, Duration::from_secs(3));
    config.nodes = vec![NodeConfig::create_signer(67, 0.6); 3];
    config.nodes.extend(vec![NodeConfig { role, ..NodeConfig::create_signer(33, 0.0) }; 3]);
    let mut simulation = Simulation::new(config);
    let (vote_sender, votes) = std::sync::mpsc::channel();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
        if let pawl_engine::Message::Voter(message) = message
            && let pawl_agreement::VoterMessage::Sign { vote, .. } = &**message
        {
            vote_sender.send((vote.checkpoint.pivot_hash, sender)).unwrap();
        }
        Some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(30));
    let status = simulation.get_engine(0).unwrap().create_status().unwrap();
    // The checkers require that a miner has published each final pivot block.
    assert_no_failure(&simulation.finish(), "private branch");
    let mut signers = std::collections::BTreeMap::<_, BTreeSet<_>>::new();
    for (pivot_hash, sender) in votes.try_iter() {
        signers.entry(pivot_hash).or_default().insert(sender);
    }
    let private_count = signers.values().filter(|it| it.iter().eq(&[3, 4, 5])).count();
    assert!(status.checkpoint_height >= 10 && private_count >= 10, "{signers:?}");
}

#[test]
fn member_that_signs_two_checkpoints_forfeits_its_stake() {
    let behaviors = vec![Behavior::EquivocatingVoter];
    let role = Role::MaliciousSigner(SignerConfig { start: Duration::ZERO, end: None, behaviors });
    let mut config = Config::with_equal_signers(1, Duration::from_secs(3));
    config.nodes = vec![NodeConfig::create_signer(90, 0.6); 3];
    config.nodes.push(NodeConfig { role, ..NodeConfig::create_signer(30, 0.0) });
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(1));
    let key = simulation.get_public_key(3).unwrap();
    let get_stake = |simulation: &mut Simulation| {
        simulation.get_engine(0).unwrap().get_ledger().get_stake(&key, StateView::Final).unwrap()
    };
    assert!(!get_stake(&mut simulation).unwrap().is_forfeited);
    simulation.run_for(Duration::from_secs(30));
    assert!(get_stake(&mut simulation).unwrap().is_forfeited);
    assert_no_failure(&simulation.finish(), "double sign");
}
