//! A signer and its standby, which share a remote guard (rules G10 and G11).

use std::time::Duration;

use pawl_certificate::{Announcement, PROTOCOL_VERSION, Parameters};
use pawl_engine::Message;
use pawl_sim::{Action, Config, Hardware, NodeConfig, Partition, Role, Simulation};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const NETWORK_SIZE: usize = 5;
/// The two nodes of the key with half of the seats, which every quorum needs.
const NODES: [usize; 2] = [0, 4];

fn start_network(seed: u64) -> Simulation {
    start_network_with_standbys(seed, 1)
}

fn start_network_with_standbys(seed: u64, standby_count: usize) -> Simulation {
    start_network_with_delay(seed, standby_count, Duration::from_secs(5))
}

fn start_network_with_delay(seed: u64, standby_count: usize, delay: Duration) -> Simulation {
    let mut config = Config::with_equal_signers(4, delay);
    (config.seed, config.parameters.term_length) = (seed, 20);
    (config.nodes[0].stake, config.nodes[0].block_rate) = (300, 0.0);
    config.nodes[1..].iter_mut().for_each(|node| node.block_rate = 4.0);
    let role = Role::Standby { original: 0 };
    let standby = NodeConfig { role, has_key: true, ..NodeConfig::create_observer() };
    config.nodes.extend(vec![standby; standby_count]);
    config.traffic.consumer_nodes = vec![1];
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_millis(20_000 + 97 * seed));
    simulation
}

fn find_active_node(simulation: &mut Simulation) -> Option<usize> {
    NODES.into_iter().find(|&node| {
        let status = simulation.get_engine(node).map(|engine| engine.create_status().unwrap());
        status.is_some_and(|it| it.signer.unwrap().state == pawl_api::SignerState::Active)
    })
}

fn isolate_nodes(simulation: &mut Simulation, nodes: &[usize]) {
    let partition = Partition::isolate_group(NETWORK_SIZE, nodes);
    simulation.apply_action(Action::SetPartition(Some(partition)));
}

/// Takes the active node.
type Fault = fn(&mut Simulation, usize);

fn check_failover(seed: u64, inject_fault: Fault, timeout_s: u64) {
    let mut simulation = start_network(seed);
    let node = find_active_node(&mut simulation).unwrap();
    inject_fault(&mut simulation, node);
    let is_replaced = |it: &mut _| find_active_node(it).is_some_and(|other| other != node);
    assert!(simulation.wait_until(Duration::from_secs(timeout_s), is_replaced), "seed {seed}");
    let height = simulation.get_final_height() + 3;
    let has_advanced = |it: &mut Simulation| it.get_final_height() >= height;
    assert!(simulation.wait_until(Duration::from_secs(5), has_advanced), "seed {seed}");
    simulation.set_guard_link_cut(node, false);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new(), "seed {seed}");
}

fn delay_syncs(simulation: &mut Simulation, node: usize, delay_s: u64) {
    let hardware = Hardware { sync_latency: Duration::from_secs(delay_s), ..Hardware::UNLIMITED };
    simulation.apply_action(Action::SetHardware { node, hardware });
}

#[test]
fn standby_replaces_an_active_node_whose_disk_hangs() {
    let block_syncs: Fault = |simulation, node| {
        delay_syncs(simulation, node, 30);
        let is_blocked = |it: &mut Simulation| {
            it.get_engine(node).unwrap().get_persistence().has_outstanding_sync()
        };
        assert!(simulation.wait_until(Duration::from_secs(2), is_blocked));
    };
    (0..4).into_par_iter().for_each(|seed| check_failover(seed, block_syncs, 3));
}

#[test]
fn standby_replaces_an_active_node_that_reaches_members_but_no_quorum() {
    let cut_two_members: Fault = |simulation, node| {
        simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, _: &Message| {
            let ends = [sender, receiver];
            let is_cut = ends.contains(&node) && (ends.contains(&2) || ends.contains(&3));
            (!is_cut).then_some(Duration::ZERO)
        })));
    };
    (0..4).into_par_iter().for_each(|seed| check_failover(seed, cut_two_members, 8));
}

#[test]
fn two_nodes_with_slow_disks_do_not_alternate() {
    let mut simulation = start_network(0);
    NODES.into_iter().for_each(|node| delay_syncs(&mut simulation, node, 3));
    simulation.run_for(Duration::from_secs(15));
    let (node, height) = (find_active_node(&mut simulation), simulation.get_final_height());
    assert!(!simulation.wait_until(Duration::from_secs(40), |it| find_active_node(it) != node));
    assert!(simulation.get_final_height() >= height + 4);
}

#[test]
fn standbys_close_no_link_of_the_active_node() {
    for standby_count in [2, 5] {
        let mut simulation = start_network_with_standbys(0, standby_count);
        for _ in 0..200 {
            simulation.run_for(Duration::from_millis(100));
            let signers = [0].into_iter().chain(4..4 + standby_count).map(|node| {
                simulation.get_engine(node).unwrap().create_status().unwrap().signer.unwrap()
            });
            let active_signers = signers.filter(|it| it.state == pawl_api::SignerState::Active);
            let reachable_seats = Vec::from_iter(active_signers.map(|it| it.reachable_seats));
            assert_eq!(reachable_seats, [300], "standby_count {standby_count}");
        }
    }
}

#[test]
fn standby_replaces_the_active_node_within_the_documented_time() {
    let faults: [(Fault, u64); 4] = [
        (|simulation, node| simulation.apply_action(Action::Kill { node }), 1),
        (|simulation, node| simulation.apply_action(Action::CutPower { node }), 3),
        (|simulation, node| simulation.set_guard_link_cut(node, true), 3),
        (|simulation, node| isolate_nodes(simulation, &[node]), 8),
    ];
    (0..20).into_par_iter().for_each(|seed| {
        let (inject_fault, timeout_s) = faults[seed as usize % 4];
        check_failover(seed, inject_fault, timeout_s);
    });
}

/// The key counts as honest, so the checkers refuse its conflicting votes and its false attestations.
/// It also cannot recover, so a guard that is taken for stale stops finality.
#[test]
fn no_partition_pause_or_restart_makes_the_key_sign_twice_or_lose_its_guard() {
    (0..12).into_par_iter().for_each(|seed| {
        let (mut simulation, mut rng) = (start_network(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut active_node, mut failover_count) = (None, 0);
        for fault_count in 0..120 {
            if fault_count >= 60 && failover_count >= 2 {
                break;
            }
            let (node, duration) = (NODES[rng.random_range(0..2)], rng.random_range(0..4000));
            let duration = Duration::from_millis(duration);
            match rng.random_range(0..8) {
                0..3 => simulation.set_guard_link_cut(node, rng.random_bool(0.4)),
                3 => isolate_nodes(&mut simulation, &[node, rng.random_range(0..NETWORK_SIZE)]),
                4 => simulation.apply_action(Action::SetPartition(None)),
                5 => simulation.apply_action(Action::Pause { node, duration }),
                6 => {
                    simulation.apply_action(Action::Kill { node });
                    simulation.apply_action(Action::start_intact(node));
                }
                _ => simulation.restart_remote_guard(node),
            }
            simulation.run_for(duration);
            if let Some(node) = find_active_node(&mut simulation) {
                failover_count += u32::from(active_node.replace(node) == Some(NODES[1] - node));
            }
        }
        NODES.into_iter().for_each(|node| simulation.set_guard_link_cut(node, false));
        assert_eq!(simulation.finish().list_failures(), Vec::<String>::new(), "seed {seed}");
        assert!(failover_count >= 2, "seed {seed} had {failover_count} failovers");
    });
}

#[test]
fn standby_that_missed_blocks_votes_on_time_after_it_takes_over() {
    let (delay, outage) = (Duration::from_secs(30), Duration::from_secs(20));
    let mut simulation = start_network_with_delay(0, 1, delay);
    simulation.run_for(delay);
    let node = find_active_node(&mut simulation).unwrap();
    let standby = NODES.into_iter().find(|other| *other != node).unwrap();
    simulation.apply_action(Action::Pause { node: standby, duration: outage });
    simulation.run_for(outage + Duration::from_secs(5));
    simulation.apply_action(Action::Kill { node });
    for _ in 0..8 {
        let height = simulation.get_final_height();
        simulation.run_for(Duration::from_secs(5));
        assert!(simulation.get_final_height() > height, "time {:?}", simulation.get_time());
    }
}

/// Node 0 has 150 seats, and loses the signer to its standby, node 4. Node 1 has 50 seats.
#[test]
fn approval_of_a_standby_counts_only_if_its_active_node_approves() {
    for (approving_nodes, expected_seats) in
        [(vec![0, 1], 50), (vec![1, 4], 200), (vec![0, 1, 4], 200)]
    {
        let mut config = Config::with_equal_signers(4, Duration::from_secs(1));
        (config.nodes[0].stake, config.parameters.term_length) = (300, 1000);
        let role = Role::Standby { original: 0 };
        config.nodes.push(NodeConfig { role, has_key: true, ..NodeConfig::create_observer() });
        let parameters = Parameters { revision: 1, evidence_terms: 7, ..config.parameters };
        let change = Announcement { version: PROTOCOL_VERSION, parameters };
        config.changes.push((change, approving_nodes.clone()));
        let mut simulation = Simulation::new(config);
        for is_cut in [true, false] {
            simulation.set_guard_link_cut(0, is_cut);
            simulation.run_for(Duration::from_secs(20));
        }
        assert_eq!(find_active_node(&mut simulation), Some(4));
        for node in approving_nodes {
            let status = simulation.get_engine(node).unwrap().create_status().unwrap();
            assert_eq!(status.changes[0].approving_seats, Some(expected_seats), "node {node}");
        }
    }
}

#[test]
fn standby_does_not_count_the_approval_of_another_standby() {
    let nodes = [0, 4, 5];
    for (seed, other_node) in (0..12).zip(nodes.into_iter().cycle()) {
        let mut config = Config::with_equal_signers(4, Duration::from_secs(1));
        (config.seed, config.nodes[0].stake, config.parameters.term_length) = (seed, 300, 1000);
        let role = Role::Standby { original: 0 };
        let standby = NodeConfig { role, has_key: true, ..NodeConfig::create_observer() };
        config.nodes.extend(vec![standby; 2]);
        let parameters = Parameters { revision: 1, evidence_terms: 7, ..config.parameters };
        let standbys = Vec::from_iter(nodes.into_iter().filter(|node| *node != other_node));
        config
            .changes
            .push((Announcement { version: PROTOCOL_VERSION, parameters }, standbys.clone()));
        let mut simulation = Simulation::new(config);
        for is_cut in [true, false] {
            standbys.iter().for_each(|node| simulation.set_guard_link_cut(*node, is_cut));
            simulation.run_for(Duration::from_secs(20));
        }
        for node in standbys {
            let status = simulation.get_engine(node).unwrap().create_status().unwrap();
            assert_eq!(status.changes[0].approving_seats, Some(0), "seed {seed}, node {node}");
        }
    }
}

#[test]
fn standby_replaces_an_active_node_whose_clock_refuses_the_certified_time() {
    let step_clock: Fault = |simulation, node| {
        // Two days ahead of the simulator's clocks, so within the trusting period.
        let origin = Duration::from_secs(1_000_000 + 2 * 86_400);
        simulation.apply_action(Action::SetWallClock { node, origin });
    };
    check_failover(0, step_clock, 3);
}

/// The other running member has under a third of the seats, so only the holder of the guard has a lease.
#[test]
fn standby_without_a_lease_replaces_an_isolated_node() {
    let mut config = Config::with_equal_signers(3, Duration::from_secs(1));
    for (node, stake) in config.nodes.iter_mut().zip([130, 85, 85]) {
        (node.stake, node.block_rate) = (stake, 2.0);
    }
    config.parameters.term_length = 1000;
    let role = Role::Standby { original: 0 };
    config.nodes.push(NodeConfig { role, has_key: true, ..NodeConfig::create_observer() });
    let mut simulation = Simulation::new(config);
    // All nodes have started by then, and the guard has granted no lease.
    simulation.run_for(Duration::from_millis(1500));
    [2, 3].into_iter().for_each(|node| simulation.apply_action(Action::Kill { node }));
    simulation.run_for(Duration::from_secs(15));
    simulation.apply_action(Action::SetPartition(Some(Partition::isolate_group(4, &[0]))));
    simulation.run_for(Duration::from_secs(6));
    simulation.apply_action(Action::start_intact(3));
    let height = simulation.get_final_height() + 3;
    assert!(height > 3);
    let has_advanced = |it: &mut Simulation| it.get_final_height() >= height;
    assert!(simulation.wait_until(Duration::from_secs(15), has_advanced));
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}
