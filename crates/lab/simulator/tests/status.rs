//! What the status tells a signer's operator about changes, clocks and spare seats.

use std::time::Duration;

use pawl_api::{ChangeState, FinalityState, Status};
use pawl_certificate::{Announcement, PROTOCOL_VERSION, Parameters};
use pawl_engine::Message;
use pawl_sim::{Action, Config, Simulation};

const TIMEOUT: Duration = Duration::from_secs(60);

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
            let is_dropped =
                [sender, receiver].contains(&1) && matches!(message, Message::Voter(_));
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

#[test]
fn pause_names_the_wall_clock() {
    let mut simulation = Simulation::new(create_config());
    simulation.run_for(Duration::from_secs(1));
    for node in [2, 3] {
        simulation
            .apply_action(Action::SetWallClock { node, origin: Duration::from_secs(1 << 32) });
    }
    simulation.run_for(TIMEOUT);
    for node in 0..4 {
        let status = get_status(&mut simulation, node);
        assert_eq!(status.finality, FinalityState::Paused);
        assert!(status.reason.contains("wall clock"), "{}", status.reason);
    }
}
