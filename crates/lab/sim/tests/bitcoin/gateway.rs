//! The mining gateway (rules B21 and B22). Every template of a run is also checked against its
//! machine's newest certificate.

use std::time::Duration;

use pawl_bitcoin::{MinedBlockResult, NodeRole, RawBlock};
use pawl_bitcoin_model::BlockBuilder;
use pawl_certificate::BlockId;
use pawl_peers::LEASE_DURATION;
use pawl_sim::{
    Medium, Partition,
    bitcoin::{BitcoinAction, BitcoinSimulation, NodeDisk},
};

use super::{create_config, finish_run, get_status, seconds};

/// It has a border node, and does not sign.
const POOL: usize = 4;
const SIGNER_COUNT: usize = 4;
const ENFORCING: NodeRole = NodeRole::Enforcing;
const SHORT_WAIT: Duration = Duration::from_millis(50);

fn start_network(confirmation_delay: Duration) -> BitcoinSimulation {
    let mut config = create_config(confirmation_delay, 1);
    config.machines[POOL].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(confirmation_delay + seconds(20));
    simulation
}

fn set_block_rates(simulation: &mut BitcoinSimulation, block_rate: f64) {
    for machine in 0..SIGNER_COUNT {
        simulation.apply_action(BitcoinAction::SetBlockRate { machine, block_rate });
    }
    simulation.run_for(seconds(1));
}

fn get_tip(simulation: &BitcoinSimulation, role: NodeRole) -> BlockId {
    simulation.get_node(POOL, role).get_tip()
}

fn submit_block(simulation: &mut BitcoinSimulation, block: RawBlock) -> Option<MinedBlockResult> {
    simulation.submit_to_gateway(POOL, block);
    simulation.run_for(SHORT_WAIT);
    simulation.take_mined_block_result(POOL)
}

#[test]
fn results_of_submissions_are_those_of_a_node() {
    let mut simulation = start_network(seconds(18));
    set_block_rates(&mut simulation, 0.0);
    let parent = simulation.request_template(POOL).unwrap().parent;
    let (id, block) = simulation.create_block(parent, Vec::new());
    assert_eq!(submit_block(&mut simulation, block.clone()), Some(MinedBlockResult::Accepted));
    assert_eq!(simulation.request_template(POOL).unwrap().parent, id);
    assert_eq!(submit_block(&mut simulation, block), Some(MinedBlockResult::Duplicate));
    let (_, sibling) = simulation.create_block(parent, Vec::new());
    assert_eq!(submit_block(&mut simulation, sibling), Some(MinedBlockResult::Inconclusive));

    let (unknown_parent, _) = simulation.create_block(id, Vec::new());
    let height = get_status(&simulation, POOL).finalized_height - 1;
    let hash = simulation.get_node(POOL, ENFORCING).get_active_hash(height).unwrap();
    for (parent, reason) in
        [(unknown_parent, "prev-blk-not-found"), (BlockId { height, hash }, "stale-prevblk")]
    {
        let (id, block) = simulation.create_block(parent, Vec::new());
        let expected = MinedBlockResult::Rejected(reason.into());
        assert_eq!(submit_block(&mut simulation, block), Some(expected));
        for role in [ENFORCING, NodeRole::Border] {
            assert!(!simulation.get_node(POOL, role).is_candidate(&id.hash), "{role:?} has it");
        }
    }
    set_block_rates(&mut simulation, 0.5);
    finish_run(simulation);
}

#[test]
fn rejected_block_does_not_drop_the_next_one() {
    let mut simulation = start_network(seconds(3));
    set_block_rates(&mut simulation, 0.0);
    let parent = get_tip(&simulation, ENFORCING);
    let (_, invalid_block) = BlockBuilder::new(parent, 0).with_excessive_reward().mine_block();
    let result = submit_block(&mut simulation, invalid_block);
    assert!(matches!(result, Some(MinedBlockResult::Rejected(_))), "{result:?}");

    simulation.apply_action(BitcoinAction::KillNode { machine: POOL, role: NodeRole::Border });
    let builder = BlockBuilder::new(parent, u32::MAX).with_excessive_reward();
    simulation.submit_to_gateway(POOL, builder.mine_block().1);
    let (id, block) = simulation.create_block(parent, Vec::new());
    assert_eq!(submit_block(&mut simulation, block), Some(MinedBlockResult::Accepted));
    assert_eq!(get_tip(&simulation, ENFORCING), id);
}

#[test]
fn block_reaches_the_border_node_while_the_enforcing_node_hangs() {
    let mut simulation = start_network(seconds(3));
    set_block_rates(&mut simulation, 0.0);
    let (id, block) = simulation.create_block(get_tip(&simulation, ENFORCING), Vec::new());
    let (machine, role, duration) = (POOL, ENFORCING, seconds(5));
    simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration });
    assert_eq!(submit_block(&mut simulation, block), None);
    assert_eq!(get_tip(&simulation, NodeRole::Border), id);
    simulation.run_for(duration);
    assert_eq!(simulation.take_mined_block_result(POOL), Some(MinedBlockResult::Accepted));
}

#[test]
fn chain_of_16_blocks_waits_for_the_enforcing_node_and_a_further_block_is_refused() {
    let mut simulation = start_network(seconds(18));
    set_block_rates(&mut simulation, 0.0);
    let (machine, role, duration) = (POOL, ENFORCING, seconds(3));
    simulation.apply_action(BitcoinAction::KillNode { machine, role: NodeRole::Border });
    simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration });
    let (mut tip, mut results) = (get_tip(&simulation, role), Vec::new());
    for _ in 0..17 {
        let block;
        (tip, block) = simulation.create_block(tip, Vec::new());
        results.push(submit_block(&mut simulation, block));
    }
    assert_eq!(results, [vec![None; 16], vec![Some(MinedBlockResult::QueueFull)]].concat());
    simulation.run_for(duration);
    assert_eq!(get_tip(&simulation, role).height, tip.height - 1);
}

#[test]
fn block_outlasts_a_crash_of_the_enforcing_node_during_its_submission() {
    let mut simulation = start_network(seconds(3));
    set_block_rates(&mut simulation, 0.0);
    let (machine, role) = (POOL, ENFORCING);
    simulation.apply_action(BitcoinAction::KillNode { machine, role: NodeRole::Border });
    let (id, block) = simulation.create_block(get_tip(&simulation, role), Vec::new());
    simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration: seconds(1) });
    assert_eq!(submit_block(&mut simulation, block), None);
    simulation.apply_action(BitcoinAction::KillNode { machine, role });
    simulation.run_for(seconds(1));
    assert_eq!(simulation.request_template(POOL), None);
    simulation.apply_action(BitcoinAction::StartNode { machine, role, disk: NodeDisk::Flushed });
    simulation.run_for(seconds(5));
    assert_eq!(simulation.take_mined_block_result(POOL), Some(MinedBlockResult::Accepted));
    assert_eq!(simulation.get_node(0, role).get_tip(), id);
}

/// The fork would displace blocks whose certificates arrive while the node is paused. The pause starts at
/// each stage of the submission of the block that makes the fork heavier.
#[test]
fn reorg_by_a_miner_stops_the_execution_of_checkpoints() {
    let mut reorg_count = 0;
    for pause_offset in (0..10).map(|index| Duration::from_micros(500 * index)) {
        let mut simulation = start_network(seconds(18));
        set_block_rates(&mut simulation, 0.0);
        let (machine, role, old_tip) = (POOL, ENFORCING, get_tip(&simulation, ENFORCING));
        // pawl keeps at most 32 blocks of a branch that is not the heaviest.
        let height = (get_status(&simulation, POOL).finalized_height + 6).max(old_tip.height - 30);
        let hash = simulation.get_node(POOL, role).get_active_hash(height).unwrap();
        // The signers do not hear of the fork, and go on to certify the old branch.
        let partition =
            Partition { sides: vec![1, 1, 1, 1, 0], is_one_way: true, holds_frames: false };
        simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
        let mut fork_tip = BlockId { height, hash };
        while fork_tip.height <= old_tip.height {
            simulation.run_for(Duration::from_millis(10));
            let block;
            (fork_tip, block) = simulation.create_block(fork_tip, Vec::new());
            simulation.submit_to_gateway(POOL, block);
        }
        simulation.run_for(pause_offset);
        simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration: seconds(9) });
        simulation.run_for(seconds(8));
        let status = get_status(&simulation, POOL);
        let active_hash = simulation.get_node(POOL, role).get_active_hash(status.finalized_height);
        assert_eq!(active_hash, Some(status.finalized_hash));
        let certificates =
            simulation.get_gadget(POOL).unwrap().get_checkpoints().get_certificates();
        let is_certified_past_fork = certificates.get_newest().pivot_height > height;
        reorg_count +=
            usize::from(get_tip(&simulation, role) == fork_tip && is_certified_past_fork);
        set_block_rates(&mut simulation, 0.5);
        finish_run(simulation);
    }
    assert!(reorg_count > 0, "no run paused the node on the fork");
}

#[test]
fn first_template_after_a_pause_extends_the_newest_checkpoint() {
    let mut simulation = start_network(seconds(3));
    simulation.apply_action(BitcoinAction::Pause { machine: POOL, duration: seconds(30) });
    simulation.run_for(seconds(29));
    assert_eq!(simulation.request_template(POOL), None);
    let finalized_height = get_status(&simulation, 0).finalized_height;
    assert!(get_tip(&simulation, ENFORCING).height < finalized_height);
    let grant = (0..20_000).find_map(|_| {
        simulation.run_for(Duration::from_millis(1));
        simulation.request_template(POOL)
    });
    assert!(grant.unwrap().parent.height >= finalized_height);
    finish_run(simulation);
}

#[test]
fn pause_restarts_the_wait_for_a_lease() {
    check_wait_for_lease_after_pause(false);
}

#[test]
fn pause_restarts_the_wait_for_a_lease_also_if_miners_were_not_admitted() {
    check_wait_for_lease_after_pause(true);
}

/// With `is_node_down`, the enforcing node is down when the pause starts.
fn check_wait_for_lease_after_pause(is_node_down: bool) {
    let mut simulation = start_network(seconds(18));
    if is_node_down {
        simulation.apply_action(BitcoinAction::KillNode { machine: POOL, role: ENFORCING });
        simulation.run_for(SHORT_WAIT);
    }
    simulation.apply_action(BitcoinAction::Pause { machine: POOL, duration: seconds(10) });
    if is_node_down {
        let disk = NodeDisk::Flushed;
        simulation.apply_action(BitcoinAction::StartNode { machine: POOL, role: ENFORCING, disk });
    }
    // One signer is a peer, but has too few seats for a lease.
    let partition = Partition::isolate_group(SIGNER_COUNT + 1, &[0, POOL]);
    simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
    simulation.run_for(seconds(10));
    for _ in 0..29 {
        simulation.run_for(seconds(1));
        assert_eq!(simulation.request_template(POOL), None);
    }
    simulation.run_for(seconds(3));
    assert!(simulation.request_template(POOL).is_some());
    finish_run(simulation);
}

#[test]
fn pool_mines_without_a_committee_but_not_without_a_peer() {
    const PEER: usize = POOL + 1;
    let mut config = create_config(seconds(3), 2);
    config.machines[POOL].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(23));
    for machine in (0..SIGNER_COUNT).chain([POOL]) {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    simulation.apply_action(BitcoinAction::Start { machine: POOL, disk: Medium::Intact });
    simulation.run_for(seconds(29));
    assert_eq!(simulation.request_template(POOL), None);
    simulation.run_for(seconds(3));
    for _ in 0..600 {
        assert!(!simulation.request_template(POOL).unwrap().is_current());
        simulation.run_for(seconds(1));
    }
    simulation.apply_action(BitcoinAction::Kill { machine: PEER, is_power_loss: false });
    simulation.run_for(LEASE_DURATION + SHORT_WAIT);
    assert_eq!(simulation.request_template(POOL), None);
    finish_run(simulation);
}

#[test]
fn pool_before_the_genesis_time_needs_a_peer_or_a_border_node() {
    let mut config = create_config(seconds(3), 1);
    config.genesis_time = seconds(60);
    config.machines[POOL].has_border_node = true;
    config.machines.iter_mut().for_each(|machine| machine.is_activation_approved = Some(false));
    let mut simulation = BitcoinSimulation::new(config);
    for machine in 0..SIGNER_COUNT {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    simulation.run_for(seconds(32));
    assert!(simulation.request_template(POOL).is_some());
    simulation.apply_action(BitcoinAction::KillNode { machine: POOL, role: NodeRole::Border });
    simulation.run_for(SHORT_WAIT);
    assert_eq!(simulation.request_template(POOL), None);
}

/// Starts a network that is not activated, after its genesis time, and kills the pool's peers after `contact_duration`.
fn lose_peers_before_activation(contact_duration: Duration) -> BitcoinSimulation {
    let mut config = create_config(seconds(3), 1);
    config.machines.iter_mut().for_each(|machine| machine.is_activation_approved = Some(false));
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    config.machines[POOL].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(contact_duration);
    for machine in 0..SIGNER_COUNT {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    simulation
}

#[test]
fn pool_before_the_activation_mines_through_an_outage_of_its_peers() {
    let mut simulation = lose_peers_before_activation(seconds(50));
    for index in 0..120 {
        if index == 60 {
            simulation.apply_action(BitcoinAction::Start { machine: 0, disk: Medium::Intact });
        }
        simulation.run_for(seconds(1));
        assert!(simulation.request_template(POOL).is_some(), "no template after {index} s");
    }
}

#[test]
fn border_node_replaces_a_peer_only_for_an_hour_after_contact() {
    for (contact_s, outage_s, has_template) in [(0, 40, false), (50, 3590, true), (50, 3610, false)]
    {
        let mut simulation = lose_peers_before_activation(seconds(contact_s));
        simulation.run_for(seconds(outage_s));
        let grant = simulation.request_template(POOL);
        assert_eq!(grant.is_some(), has_template, "contact_s {contact_s}, outage_s {outage_s}");
    }
}

/// To these two nodes, the partition equals a committee that is down, which mining must outlast (P3).
#[test]
fn template_of_an_isolated_group_on_a_refused_fork_is_not_current() {
    const PEER: usize = POOL + 1;
    let mut config = create_config(seconds(3), 2);
    config.machines[POOL].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(23));
    let mut fork_tip = get_tip(&simulation, ENFORCING);
    let partition = Partition::isolate_group(SIGNER_COUNT + 2, &[POOL, PEER]);
    simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
    simulation.run_for(seconds(20));
    assert!(get_status(&simulation, 0).finalized_height > fork_tip.height);
    for _ in 0..300 {
        let block;
        (fork_tip, block) = simulation.create_block(fork_tip, Vec::new());
        simulation.call_node(POOL, NodeRole::Border, |node| node.submit_block(&block));
    }
    simulation.run_for(seconds(60));
    let grant = simulation.request_template(POOL).unwrap();
    assert_eq!((grant.parent, grant.is_current()), (fork_tip, false));

    simulation.apply_action(BitcoinAction::SetPartition(None));
    simulation.run_for(seconds(20));
    let grant = simulation.request_template(POOL).unwrap();
    assert!(
        grant.is_current() && simulation.get_node(0, ENFORCING).is_candidate(&grant.parent.hash)
    );
    finish_run(simulation);
}

/// The committee certifies further blocks, and the pool's border node follows a heavier fork from below them.
#[test]
fn pool_without_a_peer_gets_no_template_on_a_refused_fork() {
    for is_restarted in [false, true] {
        let mut simulation = start_network(seconds(3));
        let (machine, mut fork_tip) = (POOL, get_tip(&simulation, ENFORCING));
        let partition = Partition::isolate_group(SIGNER_COUNT + 1, &[POOL]);
        simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
        if is_restarted {
            simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
            simulation.apply_action(BitcoinAction::Start { machine, disk: Medium::Intact });
        }
        simulation.run_for(seconds(20));
        let fork_height = fork_tip.height;
        assert!(get_status(&simulation, 0).finalized_height > fork_height);
        for _ in 0..300 {
            let block;
            (fork_tip, block) = simulation.create_block(fork_tip, Vec::new());
            simulation.call_node(POOL, NodeRole::Border, |node| node.submit_block(&block));
        }
        for _ in 0..60 {
            simulation.run_for(seconds(1));
            assert_eq!(simulation.request_template(POOL), None);
        }
        assert_eq!(get_tip(&simulation, ENFORCING), fork_tip);

        // The first frame of a peer precedes its certificates.
        simulation.apply_action(BitcoinAction::SetPartition(None));
        let grant = (0..100_000).find_map(|_| {
            simulation.run_for(Duration::from_micros(200));
            simulation.request_template(POOL)
        });
        let parent = grant.unwrap().parent;
        let signer_node = simulation.get_node(0, ENFORCING);
        assert!(parent.height > fork_height && signer_node.is_candidate(&parent.hash));
        finish_run(simulation);
    }
}

#[test]
fn pool_with_a_new_data_directory_and_no_peer_gets_no_template_on_a_refused_fork() {
    let mut simulation = start_network(seconds(3));
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 20, lead: 300 });
    simulation.run_for(seconds(5));
    let partition = Partition::isolate_group(SIGNER_COUNT + 1, &[POOL]);
    simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
    simulation.apply_action(BitcoinAction::Kill { machine: POOL, is_power_loss: false });
    simulation.apply_action(BitcoinAction::Start { machine: POOL, disk: Medium::Empty });
    for _ in 0..60 {
        simulation.run_for(seconds(1));
        assert_eq!(simulation.request_template(POOL), None);
    }
    simulation.apply_action(BitcoinAction::SetPartition(None));
    simulation.run_for(seconds(40));
    let parent = simulation.request_template(POOL).unwrap().parent;
    assert!(simulation.get_node(0, ENFORCING).is_candidate(&parent.hash));
    finish_run(simulation);
}

#[test]
fn signer_gives_no_template_on_the_branch_that_it_probes() {
    let mut simulation = start_network(seconds(18));
    set_block_rates(&mut simulation, 0.0);
    let (machine, tip) = (0, get_tip(&simulation, ENFORCING));
    let height = tip.height - 3;
    let hash = simulation.get_node(machine, ENFORCING).get_active_hash(height).unwrap();
    let side_block = simulation.push_block(BlockId { height, hash }, true);
    simulation.run_for(seconds(1));
    simulation.apply_action(BitcoinAction::ProbeBlock { machine, hash: side_block.hash });
    let mut was_on_side_block = false;
    for _ in 0..10_000 {
        simulation.run_for(Duration::from_micros(200));
        was_on_side_block |= simulation.get_node(machine, ENFORCING).get_tip() == side_block;
        assert!(simulation.request_template(machine).is_none_or(|grant| grant.parent == tip));
    }
    assert!(was_on_side_block);
    assert_eq!(simulation.request_template(machine).unwrap().parent, tip);
}
