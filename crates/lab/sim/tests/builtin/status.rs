//! What the status tells a signer's operator about changes, clocks and spare seats.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use pawl_api::{ChangeState, FinalityState, SignerState, Status, StopSafety};
use pawl_certificate::{Announcement, PROTOCOL_VERSION, Parameters};
use pawl_engine::{LinkMessage, Message};
use pawl_sim::{Action, Config, Hardware, Medium, NodeConfig, Partition, Simulation};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Two days ahead of the simulator's clocks, so within the trusting period.
const WRONG_TIME_ORIGIN: Duration = Duration::from_secs(1_000_000 + 2 * 86_400);

fn create_config() -> Config {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(1));
    config.parameters.term_length = 8;
    config
}

fn get_status(simulation: &mut Simulation, node: usize) -> Status {
    simulation.get_engine(node).unwrap().create_status().unwrap()
}

#[test]
fn status_follows_a_change_and_names_a_superseded_one() {
    let mut config = create_config();
    for (evidence_terms, nodes) in [(7, vec![0, 1, 2]), (9, vec![3])] {
        let parameters = Parameters { revision: 1, evidence_terms, ..config.parameters };
        config.changes.push((Announcement { version: PROTOCOL_VERSION, parameters }, nodes));
    }
    let mut simulation = Simulation::new(config);
    let mut wait_for_changes = |node, expected: &[(ChangeState, Option<u32>)]| {
        let is_reported = simulation.wait_until(TIMEOUT, |simulation| {
            let Some(engine) = simulation.get_engine(node) else { return false };
            let changes = engine.create_status().unwrap().changes;
            changes.iter().map(|it| (it.state, it.approving_seats)).eq(expected.iter().copied())
        });
        assert!(is_reported, "{expected:?}: {:?}", get_status(&mut simulation, node).changes);
    };
    wait_for_changes(0, &[(ChangeState::Approved, Some(225))]);
    wait_for_changes(3, &[(ChangeState::Certified, None), (ChangeState::Approved, Some(75))]);
    wait_for_changes(0, &[(ChangeState::InForce, None)]);
    wait_for_changes(3, &[(ChangeState::Inapplicable, None)]);
}

#[test]
fn status_says_whether_a_signer_can_stop() {
    let mut simulation = Simulation::new(create_config());
    simulation.run_for(Duration::from_secs(7));
    for expected in [(true, Some(1)), (false, Some(0)), (false, None)] {
        simulation.run_for(Duration::from_secs(3));
        let signer = get_status(&mut simulation, 0).signer.unwrap();
        assert_eq!((signer.can_stop, signer.tolerated_failure_count), expected);
        simulation.apply_action(Action::Kill { node: if expected.0 { 1 } else { 2 } });
    }
}

#[test]
fn linked_member_that_does_not_vote_lets_no_other_stop() {
    for is_restarted in [false, true] {
        let mut simulation = Simulation::new(create_config());
        simulation.run_for(Duration::from_secs(1));
        let can_stop = |it: &mut Simulation| get_status(it, 0).signer.unwrap().can_stop;
        assert!(simulation.wait_until(TIMEOUT, can_stop));
        simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, message| {
            let is_dropped = [sender, receiver].contains(&1)
                && matches!(message, Message::Voter(_) | Message::Heartbeat(_));
            (!is_dropped).then_some(Duration::ZERO)
        })));
        if is_restarted {
            simulation.apply_action(Action::Kill { node: 1 });
            simulation.apply_action(Action::start_intact(1));
        }
        simulation.run_for(Duration::from_secs(if is_restarted { 3 } else { 20 }));
        let signer = get_status(&mut simulation, 0).signer.unwrap();
        assert_eq!((signer.can_stop, signer.reachable_seats), (false, 300));
        assert_eq!(signer.tolerated_failure_count, Some(0));
        simulation.set_frame_filter(None);
        assert!(simulation.wait_until(TIMEOUT, can_stop));
    }
}

fn get_can_stop(simulation: &mut Simulation, node: usize) -> bool {
    get_status(simulation, node).signer.unwrap().can_stop
}

/// Runs `config` until node 0 can stop.
fn start_simulation(config: Config) -> Simulation {
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(10));
    assert!(simulation.wait_until(TIMEOUT, |it| get_can_stop(it, 0)));
    simulation
}

#[test]
fn members_without_contact_to_each_other_let_no_third_stop() {
    let mut simulation = start_simulation(create_config());
    simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, _| {
        (!matches!((sender, receiver), (1, 2) | (2, 1))).then_some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(5));
    assert!(!simulation.wait_until(TIMEOUT, |it| get_can_stop(it, 0)));
    simulation.set_frame_filter(None);
    assert!(simulation.wait_until(TIMEOUT, |it| get_can_stop(it, 0)));
}

#[test]
fn contact_with_a_member_that_cannot_vote_keeps_no_quorum() {
    let mut simulation = start_simulation(Config::with_equal_signers(7, Duration::from_secs(1)));
    simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, _| {
        (!matches!((sender, receiver), (1, 2) | (2, 1))).then_some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(5));
    assert!(get_can_stop(&mut simulation, 0));
    simulation.apply_action(create_sync_delay(6, TIMEOUT));
    simulation.run_for(Duration::from_secs(6));
    assert!(!simulation.wait_until(TIMEOUT / 6, |it| get_can_stop(it, 0)));
}

#[test]
fn member_that_cannot_vote_can_stop() {
    let mut simulation = start_simulation(create_config());
    simulation.block_guard(0, TIMEOUT);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!([0, 1].map(|node| get_can_stop(&mut simulation, node)), [true, false]);
}

pub fn get_stop_safety(simulation: &mut Simulation, node: usize) -> StopSafety {
    get_status(simulation, node).signer.unwrap().stop_safety
}

#[test]
fn stop_safety_is_unknown_without_recent_heartbeats() {
    // The delay exceeds the validity of a heartbeat, so each is outdated when it arrives.
    for heartbeat_delay in [None, Some(Duration::from_secs(4))] {
        let mut simulation = start_simulation(create_config());
        simulation.set_frame_filter(Some(Box::new(move |_, _, receiver, message| {
            match (receiver, message) {
                (0, Message::Heartbeat(_)) => heartbeat_delay,
                _ => Some(Duration::ZERO),
            }
        })));
        simulation.run_for(Duration::from_secs(4));
        let is_known = |it: &mut Simulation| get_stop_safety(it, 0) != StopSafety::Unknown;
        assert!(!simulation.wait_until(TIMEOUT / 3, is_known), "{heartbeat_delay:?}");
        let signer = get_status(&mut simulation, 0).signer.unwrap();
        assert!(!signer.is_ready && !signer.can_stop, "{signer:?}");
    }
}

#[test]
fn status_names_the_reason_for_which_members_do_not_count_a_signer() {
    type Fault = fn(&mut Simulation);
    let faults: [(Fault, &str); 3] = [
        (|it| it.apply_action(create_sync_delay(1, TIMEOUT)), "a sync of data_directory"),
        (|it| it.block_guard(1, TIMEOUT), "the guard has not answered"),
        (
            |it| it.apply_action(Action::SetPartition(Some(Partition::isolate_group(4, &[1])))),
            "no lease",
        ),
    ];
    for (inject_fault, expected_reason) in faults {
        let mut simulation = start_idle_simulation();
        let signer = get_status(&mut simulation, 1).signer.unwrap();
        assert_eq!((signer.is_ready, signer.reason), (true, None));
        inject_fault(&mut simulation);
        simulation.run_for(Duration::from_secs(6));
        let signer = get_status(&mut simulation, 1).signer.unwrap();
        assert!(!signer.is_ready, "{expected_reason}");
        assert!(signer.reason.as_ref().unwrap().contains(expected_reason), "{signer:?}");
        assert_eq!(get_stop_safety(&mut simulation, 0), StopSafety::Unsafe, "{expected_reason}");
    }
}

fn create_sync_delay(node: usize, sync_latency: Duration) -> Action {
    Action::SetHardware { node, hardware: Hardware { sync_latency, ..Hardware::UNLIMITED } }
}

#[test]
fn member_with_a_slower_disk_counts_and_signs() {
    let config = Config { site_delays: vec![vec![Duration::from_millis(1)]], ..create_config() };
    let mut simulation = start_simulation(config);
    simulation.apply_action(create_sync_delay(3, Duration::from_millis(30)));
    for _ in 0..60 {
        simulation.run_for(Duration::from_millis(500));
        let signer = get_status(&mut simulation, 0).signer.unwrap();
        assert_eq!((signer.can_stop, signer.tolerated_failure_count), (true, Some(1)));
        let status = get_status(&mut simulation, 3);
        assert!(status.signer.unwrap().last_signed_height + 1 >= status.checkpoint_height);
    }
}

#[test]
fn member_whose_process_or_disk_hangs_stops_counting() {
    let pause = Action::Pause { node: 1, duration: TIMEOUT };
    for action in [pause, create_sync_delay(1, TIMEOUT)] {
        let mut simulation = start_simulation(create_config());
        simulation.apply_action(action.clone());
        simulation.run_for(Duration::from_millis(3500));
        let has_counted = simulation.wait_until(TIMEOUT / 3, |it| get_can_stop(it, 0));
        assert!(!has_counted, "{action:?}");
    }
}

pub fn start_idle_simulation() -> Simulation {
    let mut config = create_config();
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.traffic.deposits_per_second = 0.0;
    start_simulation(config)
}

#[test]
fn member_whose_disk_hangs_between_blocks_stops_counting() {
    let mut simulation = start_idle_simulation();
    simulation.apply_action(create_sync_delay(1, TIMEOUT));
    simulation.run_for(Duration::from_millis(3500));
    assert!(!get_can_stop(&mut simulation, 0));
}

#[test]
fn member_whose_guard_hangs_between_blocks_stops_counting() {
    let mut simulation = start_idle_simulation();
    simulation.block_guard(1, TIMEOUT);
    simulation.run_for(Duration::from_millis(3500));
    assert!(!simulation.wait_until(TIMEOUT / 2, |it| get_can_stop(it, 0)));
    assert!(simulation.wait_until(TIMEOUT, |it| get_can_stop(it, 0)));
}

#[test]
fn member_that_missed_blocks_counts_only_once_they_are_eligible() {
    let (delay, outage) = (Duration::from_secs(30), Duration::from_secs(20));
    let mut simulation = Simulation::new(Config::with_equal_signers(4, delay));
    simulation.run_for(2 * delay);
    assert!(get_can_stop(&mut simulation, 0));
    simulation.apply_action(Action::Pause { node: 1, duration: outage });
    simulation.run_for(outage);
    assert!(simulation.wait_until(delay + Duration::from_secs(8), |it| get_can_stop(it, 0)));
    simulation.apply_action(Action::Kill { node: 0 });
    let has_paused =
        simulation.wait_until(2 * delay, |it| get_status(it, 2).finality == FinalityState::Paused);
    assert!(!has_paused);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

#[test]
fn certificates_from_before_the_restart_of_a_member_do_not_count() {
    let mut simulation = start_simulation(create_config());
    simulation.apply_action(Action::Kill { node: 0 });
    simulation.run_for(Duration::from_secs(5));
    simulation.apply_action(Action::Kill { node: 1 });
    simulation.set_frame_filter(Some(Box::new(|_, sender, _, message| {
        (sender != 1 || !matches!(message, Message::Voter(_) | Message::Heartbeat(_)))
            .then_some(Duration::ZERO)
    })));
    simulation.apply_action(Action::start_intact(1));
    simulation.run_for(Duration::from_secs(20));
    simulation.apply_action(Action::start_intact(0));
    assert!(!simulation.wait_until(TIMEOUT / 3, |it| get_can_stop(it, 0)));
}

#[test]
fn signer_cannot_stop_for_lack_of_a_seat_in_an_outdated_or_ending_term() {
    let mut config = create_config();
    config.nodes.push(NodeConfig { has_key: true, ..NodeConfig::create_observer() });
    let mut simulation = start_simulation(config);
    assert!(get_can_stop(&mut simulation, 4));
    simulation.apply_action(Action::TakeBackup { node: 4 });
    simulation.apply_action(Action::LockStake { node: 4, stake: 400, private_miner: None });
    let key = simulation.get_public_key(4).unwrap();
    let is_listed = |it: &mut Simulation| {
        it.get_engine(4).unwrap().get_election().get_pending_stake().unwrap().contains_key(&key)
    };
    assert!(simulation.wait_until(TIMEOUT, is_listed));
    assert!(!get_can_stop(&mut simulation, 4), "the next draw gives it half of the seats");
    let is_drawn =
        |it: &mut Simulation| it.get_engine(4).unwrap().get_checkpoints().is_member(&key);
    assert!(simulation.wait_until(TIMEOUT, is_drawn));
    let signer = get_status(&mut simulation, 4).signer.unwrap();
    assert_eq!((signer.seats, signer.can_stop), (0, false), "the next term needs it");

    simulation.run_for(Duration::from_secs(20));
    simulation.apply_action(Action::Kill { node: 4 });
    simulation.apply_action(Action::SetPartition(Some(Partition::isolate_group(5, &[4]))));
    simulation.apply_action(Action::Start { node: 4, disk: Medium::Backup, guard: Medium::Intact });
    simulation.run_for(Duration::from_secs(2));
    let signer = get_status(&mut simulation, 4).signer.unwrap();
    assert_eq!((signer.seats, signer.can_stop), (0, false), "its committee is outdated");
}

#[test]
fn members_count_between_checkpoints_unless_they_cast_only_sign() {
    let mut simulation = start_simulation(create_config());
    stop_miners(&mut simulation);
    for (guard, state) in
        [(Medium::Intact, SignerState::Active), (Medium::Empty, SignerState::SignOnly)]
    {
        simulation.apply_action(Action::Kill { node: 1 });
        simulation.apply_action(Action::Start { node: 1, disk: Medium::Intact, guard });
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(get_status(&mut simulation, 1).signer.unwrap().state, state);
        assert_eq!(get_can_stop(&mut simulation, 0), state == SignerState::Active);
    }
}

/// Returns once the mined blocks are final.
fn stop_miners(simulation: &mut Simulation) {
    for node in 0..4 {
        simulation.apply_action(Action::SetBlockRate { node, block_rate: 0.0 });
    }
    simulation.run_for(Duration::from_secs(10));
}

#[test]
fn restart_keeps_the_checkpoint_age_without_a_certified_time() {
    for has_checkpoint in [true, false] {
        let mut config = Config { genesis_version: 1, ..create_config() };
        config.parameters = config.parameters.to_version(1);
        config.nodes.iter_mut().filter(|_| !has_checkpoint).for_each(|it| it.block_rate = 0.0);
        let mut simulation = Simulation::new(config);
        simulation.run_for(TIMEOUT);
        stop_miners(&mut simulation);
        simulation.run_for(TIMEOUT);
        let status = get_status(&mut simulation, 0);
        assert_eq!(status.checkpoint_height > 0, has_checkpoint);
        simulation.apply_action(Action::Kill { node: 0 });
        simulation.apply_action(Action::start_intact(0));
        let age_ms = get_status(&mut simulation, 0).checkpoint_age_ms;
        assert!(age_ms.abs_diff(status.checkpoint_age_ms) <= 1000, "{age_ms}, {status:?}");
    }
}

#[test]
fn pause_names_the_wall_clock() {
    let mut simulation = Simulation::new(create_config());
    simulation.run_for(Duration::from_secs(1));
    for node in [2, 3] {
        simulation.apply_action(Action::SetWallClock { node, origin: WRONG_TIME_ORIGIN });
    }
    simulation.run_for(TIMEOUT);
    for node in 0..4 {
        let status = get_status(&mut simulation, node);
        assert_eq!(status.finality, FinalityState::Paused);
        assert!(status.reason.contains("wall clock"), "{}", status.reason);
    }
}

#[test]
fn member_whose_clock_refuses_the_certified_time_does_not_count() {
    let mut simulation = start_simulation(create_config());
    simulation.apply_action(Action::SetWallClock { node: 1, origin: WRONG_TIME_ORIGIN });
    simulation.run_for(Duration::from_secs(3));
    assert!(!simulation.wait_until(TIMEOUT / 3, |it| get_can_stop(it, 0)));
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

#[test]
fn refused_change_is_not_advertised_as_approved() {
    for (term_length, expected_count) in [(16, 0), (8, 1)] {
        let mut config = create_config();
        let parameters = Parameters { revision: 1, term_length, ..config.parameters };
        config.changes.push((Announcement { version: PROTOCOL_VERSION, parameters }, vec![0]));
        let (mut simulation, (count_sender, counts)) = (Simulation::new(config), mpsc::channel());
        simulation.set_frame_filter(Some(Box::new(move |_, sender, _, message| {
            if let (0, Message::Link(LinkMessage::Hello(hello))) = (sender, message) {
                count_sender.send(hello.approved_changes.len()).unwrap();
            }
            Some(Duration::ZERO)
        })));
        simulation.run_for(Duration::from_secs(5));
        assert_eq!(counts.try_iter().max(), Some(expected_count));
    }
}

#[test]
fn periodic_heartbeats_of_all_members_leave_together() {
    for seed in 0..8 {
        let mut config = Config::with_equal_signers(20, Duration::from_secs(2));
        config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        (config.seed, config.traffic.deposits_per_second) = (seed, 0.0);
        let mut simulation = Simulation::new(config);
        simulation.run_for(Duration::from_secs(20));
        let send_times = Arc::new(Mutex::new(BTreeSet::new()));
        let recorded_times = send_times.clone();
        simulation.set_frame_filter(Some(Box::new(move |time, _, _, message| {
            if matches!(message, Message::Heartbeat(_)) {
                recorded_times.lock().unwrap().insert((time.as_millis() + 25) / 50);
            }
            Some(Duration::ZERO)
        })));
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(send_times.lock().unwrap().len(), 10, "seed {seed}");
    }
}

#[test]
fn member_with_a_round_trip_of_3_s_is_ready_and_counts() {
    let mut simulation = start_idle_simulation();
    simulation.apply_action(Action::SetNodeLag { node: 1, lag: Duration::from_millis(1460) });
    simulation.run_for(TIMEOUT / 2);
    let is_not_counted = |it: &mut Simulation| !get_can_stop(it, 0) || !get_can_stop(it, 1);
    assert!(!simulation.wait_until(TIMEOUT, is_not_counted));

    // One round trip more than on a short link.
    simulation.apply_action(Action::Pause { node: 1, duration: TIMEOUT });
    assert!(simulation.wait_until(Duration::from_secs(6), |it| !get_can_stop(it, 0)));
}

#[test]
fn member_that_has_missed_no_block_counts_soon_after_an_outage() {
    let mut config = Config::with_equal_signers(4, TIMEOUT);
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = start_simulation(config);
    let set_block_rate = |simulation: &mut Simulation, block_rate| {
        (0..4).for_each(|node| simulation.apply_action(Action::SetBlockRate { node, block_rate }));
    };
    set_block_rate(&mut simulation, 0.0);
    for has_missed_blocks in [false, true] {
        simulation.run_for(Duration::from_secs(5));
        simulation.apply_action(Action::Pause { node: 1, duration: Duration::from_secs(12) });
        set_block_rate(&mut simulation, if has_missed_blocks { 1.0 } else { 0.0 });
        simulation.run_for(Duration::from_secs(3));
        set_block_rate(&mut simulation, 0.0);
        simulation.run_for(Duration::from_secs(9));
        let is_counted = simulation.wait_until(Duration::from_secs(10), |it| get_can_stop(it, 0));
        assert_eq!(is_counted, !has_missed_blocks);
    }
}
