//! Crashes of pawl and of its nodes.

use pawl_api::Status;
use pawl_bitcoin::{NodeRequest, NodeRole};
use pawl_sim::{
    Medium, Partition,
    bitcoin::{BitcoinAction::*, BitcoinSimulation, NodeDisk},
};

use crate::{create_config, finish_run, get_status, seconds};

const ENFORCING: NodeRole = NodeRole::Enforcing;

#[test]
fn power_loss_of_all_machines_loses_no_final_block() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 0));
    simulation.run_for(seconds(30));
    let before = get_status(&simulation, 0);
    for machine in 0..4 {
        simulation.apply_action(Kill { machine, is_power_loss: true });
        simulation.apply_action(KillNode { machine, role: ENFORCING });
        simulation.apply_action(StartNode { machine, role: ENFORCING, disk: NodeDisk::Flushed });
    }
    assert!(simulation.get_node(0, ENFORCING).get_tip().height < before.finalized_height);
    (0..4).for_each(|machine| simulation.apply_action(Start { machine, disk: Medium::Intact }));
    simulation.run_for(seconds(15));
    for machine in 0..4 {
        let hash = simulation.get_node(machine, ENFORCING).get_active_hash(before.finalized_height);
        assert_eq!(hash, Some(before.finalized_hash));
        assert!(get_status(&simulation, machine).checkpoint_height > before.checkpoint_height);
    }
    finish_run(simulation);
}

fn is_ready_to_vote(simulation: &BitcoinSimulation, machine: usize) -> bool {
    let gadget = simulation.get_gadget(machine).unwrap();
    gadget.get_takeover_priority(gadget.get_deadline()) > pawl_signer::TakeoverPriority::NotReady
}

#[test]
fn signer_without_its_enforcing_node_is_not_ready_and_does_not_count_for_can_stop() {
    let mut config = create_config(seconds(3), 0);
    // A new checkpoint would show the signer to be behind.
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    for (action, expected) in [
        (KillNode { machine: 3, role: ENFORCING }, false),
        (StartNode { machine: 3, role: ENFORCING, disk: NodeDisk::Flushed }, true),
    ] {
        simulation.apply_action(action);
        simulation.run_for(seconds(3));
        let can_stop = get_status(&simulation, 0).signer.unwrap().can_stop;
        assert_eq!((is_ready_to_vote(&simulation, 3), can_stop), (expected, expected));
    }
}

#[test]
fn signer_that_starts_long_before_its_enforcing_node_counts_only_after_the_delay() {
    for (outage_s, expected) in [(1, true), (20, false)] {
        let mut config = create_config(seconds(30), 0);
        config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        let mut simulation = BitcoinSimulation::new(config);
        simulation.apply_action(KillNode { machine: 3, role: ENFORCING });
        simulation.run_for(seconds(outage_s));
        simulation.apply_action(StartNode { machine: 3, role: ENFORCING, disk: NodeDisk::Flushed });
        for (duration_s, expected) in [(10, expected), (30, true)] {
            simulation.run_for(seconds(duration_s));
            assert_eq!(
                get_status(&simulation, 0).signer.unwrap().can_stop,
                expected,
                "{outage_s} s"
            );
        }
    }
}

#[test]
fn signer_whose_connected_node_accepts_no_block_is_not_ready() {
    // A checkpoint would show the signer to be behind. The pause is too short to end the node's session.
    let mut simulation = BitcoinSimulation::new(create_config(seconds(180), 0));
    simulation.run_for(seconds(20));
    assert!(is_ready_to_vote(&simulation, 3));
    simulation.apply_action(PauseNode { machine: 3, role: ENFORCING, duration: seconds(10) });
    simulation.run_for(seconds(9));
    assert_eq!([0, 3].map(|machine| is_ready_to_vote(&simulation, machine)), [true, false]);
    simulation.run_for(seconds(3));
    assert!(is_ready_to_vote(&simulation, 3));
}

#[test]
fn signer_stays_ready_while_its_enforcing_node_connects_blocks() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 0));
    simulation.run_for(seconds(10));
    for _ in 0..6000 {
        simulation.run_for(seconds(1) / 200);
        assert!(is_ready_to_vote(&simulation, 0), "time {:?}", simulation.get_time());
    }
}

#[test]
fn pivot_time_stands_still_while_the_node_is_down() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(20), 0));
    simulation.run_for(seconds(10));
    (0..4).for_each(|machine| simulation.apply_action(KillNode { machine, role: ENFORCING }));
    simulation.run_for(seconds(60));
    for machine in 0..4 {
        simulation.apply_action(StartNode { machine, role: ENFORCING, disk: NodeDisk::Flushed });
    }
    simulation.run_for(seconds(8));
    assert_eq!(get_status(&simulation, 0).certified_height, 0);
    simulation.run_for(seconds(14));
    assert!(get_status(&simulation, 0).checkpoint_height > 0);
    finish_run(simulation);
}

#[test]
fn empty_machine_gets_the_anchors_ancestors_and_the_blocks_that_only_nodes_keep() {
    let mut config = create_config(seconds(60), 1);
    config.base.nodes[..4].iter_mut().for_each(|node| node.block_rate = 0.02);
    (config.anchor_height, config.base.traffic.deposits_per_second) = (5000, 0.2);
    config.machines[4].has_final_only_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.apply_action(Kill { machine: 4, is_power_loss: false });
    simulation.apply_action(KillNode { machine: 4, role: ENFORCING });
    simulation.run_for(seconds(3595));
    let stored_bytes = simulation.count_disk_bytes(0);
    simulation.run_for(seconds(10));
    assert!(simulation.count_disk_bytes(0) < stored_bytes, "the hourly flush frees the bodies");

    let final_height = get_status(&simulation, 0).finalized_height;
    simulation.apply_action(StartNode { machine: 4, role: ENFORCING, disk: NodeDisk::Empty });
    simulation.apply_action(Start { machine: 4, disk: Medium::Empty });
    simulation.run_for(seconds(30));
    assert!(simulation.get_node(4, NodeRole::FinalOnly).get_tip().height >= final_height);
    finish_run(simulation);
}

#[test]
fn node_that_was_refilled_is_flushed() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 0));
    for disk in [NodeDisk::Empty, NodeDisk::Flushed] {
        simulation.run_for(seconds(20));
        simulation.apply_action(KillNode { machine: 0, role: ENFORCING });
        simulation.apply_action(StartNode { machine: 0, role: ENFORCING, disk });
    }
    assert!(simulation.get_node(0, ENFORCING).get_tip().height >= 120, "it has lost the anchor");
    finish_run(simulation);
}

/// Returns the simulation as the node of machine 4 starts, and that machine's status before.
pub fn reindex_node_with_displaced_branch() -> (BitcoinSimulation, Status) {
    let mut config = create_config(seconds(3), 1);
    (config.base.nodes[4].block_rate, config.machines[4].bypasses_gateway) = (20.0, true);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.schedule_action(seconds(10), Pause { machine: 4, duration: seconds(15) });
    simulation.schedule_action(seconds(24), SetBlockRate { machine: 4, block_rate: 0.0 });
    simulation.run_for(seconds(35));
    let status = get_status(&simulation, 4);
    simulation.apply_action(KillNode { machine: 4, role: ENFORCING });
    simulation.apply_action(StartNode { machine: 4, role: ENFORCING, disk: NodeDisk::Reindexed });
    (simulation, status)
}

#[test]
fn reindexed_node_leaves_the_heavier_branch_within_a_second() {
    let (mut simulation, status) = reindex_node_with_displaced_branch();
    simulation.run_for(seconds(1));
    let hash = simulation.get_node(4, ENFORCING).get_active_hash(status.finalized_height);
    assert_eq!(hash, Some(status.finalized_hash));
    finish_run(simulation);
}

/// `-reindex` discards a node's invalid marks, and no call deletes a block from its files.
#[test]
fn reindexed_node_gives_no_template_and_no_checkpoint_until_it_leaves_the_heavier_branch() {
    let (mut simulation, status) = reindex_node_with_displaced_branch();
    let get_hash =
        |it: &BitcoinSimulation| it.get_node(4, ENFORCING).get_active_hash(status.finalized_height);
    assert_ne!(get_hash(&simulation), Some(status.finalized_hash));
    // The invalidation is slow, so that certificates arrive before it.
    simulation.set_invalidation_delay(4, seconds(1));
    let get_executed_height =
        |it: &BitcoinSimulation| it.get_gadget(4).unwrap().get_checkpoints().get_executed().height;
    let (executed_height, deadline) =
        (get_executed_height(&simulation), simulation.get_time() + seconds(60));
    while get_hash(&simulation) != Some(status.finalized_hash) {
        assert_eq!(
            (simulation.request_template(4), get_executed_height(&simulation)),
            (None, executed_height)
        );
        assert!(simulation.get_time() < deadline);
        simulation.run_for(seconds(1) / 100);
    }
    assert!(get_status(&simulation, 0).checkpoint_height > executed_height);
    simulation.set_invalidation_delay(4, seconds(0));
    finish_run(simulation);
}

#[test]
fn node_gets_no_uncertified_block_after_a_suspension_until_the_lease_is_renewed() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 1));
    simulation.run_for(seconds(10));
    let partition =
        Partition { sides: vec![0, 0, 0, 0, 1], is_one_way: false, holds_frames: false };
    simulation.apply_action(SetPartition(Some(partition)));
    simulation.run_for(seconds(1));
    simulation.apply_action(ReportSuspension { machine: 4, duration: seconds(600) });
    simulation.run_for(seconds(1) / 1000);
    let tip = simulation.get_node(4, ENFORCING).get_tip();
    simulation.push_block(tip, true);
    simulation.run_for(seconds(2));
    assert_eq!(simulation.get_node(4, ENFORCING).get_tip(), tip);
    finish_run(simulation);
}

#[test]
fn process_that_restarts_within_each_flush_interval_deletes_final_bodies() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 0));
    for _ in 0..2 {
        simulation.run_for(seconds(30));
        let stored_bytes = simulation.count_disk_bytes(0);
        simulation.apply_action(Kill { machine: 0, is_power_loss: false });
        simulation.apply_action(Start { machine: 0, disk: Medium::Intact });
        simulation.run_for(seconds(1));
        assert!(simulation.count_disk_bytes(0) < stored_bytes);
    }
    finish_run(simulation);
}

#[test]
fn restoring_a_chain_with_stale_blocks_is_no_reorg() {
    let mut config = create_config(seconds(180), 0);
    config.base.site_delays = vec![vec![seconds(1) / 4]];
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 2.0);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(120));
    let count_reorgs =
        |it: &BitcoinSimulation| it.get_outcome().coverage.get_count("reorgs_deeper_than_10");
    let reorg_count = count_reorgs(&simulation);
    simulation.apply_action(KillNode { machine: 0, role: ENFORCING });
    simulation.apply_action(StartNode { machine: 0, role: ENFORCING, disk: NodeDisk::Flushed });
    simulation.run_for(seconds(2));
    assert!(simulation.get_node(0, ENFORCING).get_tip().height > 400);
    assert_eq!(count_reorgs(&simulation), reorg_count);
}

/// Lost blocks above the base are submitted again only once the certificates are executed.
#[test]
fn node_that_restarts_on_a_stale_block_executes_the_certificate_below_it() {
    let mut config = create_config(seconds(30), 0);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(6));
    let (machine, role) = (3, NodeRole::Enforcing);
    let first = simulation.push_block(simulation.get_node(machine, role).get_tip(), true);
    simulation.run_for(seconds(20));
    simulation.push_block(first, true);
    simulation.run_for(seconds(1));
    simulation.call_node(machine, role, |node| node.execute_request(NodeRequest::Flush));
    let tip = (0..3).fold(first, |parent, _| simulation.push_block(parent, true));
    simulation.run_for(seconds(2));
    simulation.apply_action(KillNode { machine, role });
    simulation.run_for(seconds(10));
    assert_eq!(get_status(&simulation, 0).finalized_hash, first.hash);
    simulation.apply_action(StartNode { machine, role, disk: NodeDisk::Flushed });
    simulation.run_for(seconds(5));
    assert_eq!(get_status(&simulation, machine).finalized_hash, first.hash);
    assert_eq!(simulation.get_node(machine, role).get_tip(), tip);
}
