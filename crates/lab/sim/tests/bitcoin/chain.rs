//! Deposits, forks and the three kinds of nodes.

use pawl_bitcoin::{COINBASE_MATURITY, NodeRole};
use pawl_sim::{
    Partition,
    bitcoin::{BitcoinAction, BitcoinSimulation, MachineKind},
};

use crate::{create_config, finish_run, get_status, seconds};

#[test]
fn deposits_and_matured_rewards_are_final_soon_after_the_delay() {
    let mut config = create_config(seconds(6), 1);
    (config.machines[4].has_border_node, config.machines[4].has_final_only_node) = (true, true);
    let anchor_height = config.anchor_height;
    let mut simulation = BitcoinSimulation::new(config);
    assert_eq!(get_status(&simulation, 0).finalized_height, anchor_height);
    simulation.run_for(seconds(90));

    let status = get_status(&simulation, 0);
    assert!(status.finalized_height > anchor_height + COINBASE_MATURITY);
    let [border, final_only] =
        [NodeRole::Border, NodeRole::FinalOnly].map(|role| simulation.get_node(4, role).get_tip());
    assert!(border.height.abs_diff(status.tip_height) <= 1);
    assert!(final_only.height.abs_diff(status.finalized_height) <= 4);
    let backend = simulation.get_gadget(0).unwrap().get_backend();
    let is_reward_pending = |height| {
        let hash = backend.get_pivot_block(height).unwrap().unwrap().id.hash;
        let transactions = simulation.list_transactions(&hash);
        matches!(
            backend.find_transaction_state(&transactions[0].hash).unwrap(),
            pawl_bitcoin::TransactionState::Mined(_)
        )
    };
    let matured_height = status.finalized_height - COINBASE_MATURITY;
    assert_eq!([matured_height, matured_height + 1].map(is_reward_pending), [false, true]);
    let wait = finish_run(simulation).report.compute_excess_wait(10_000_000..);
    assert!(wait.p99 < 5.0, "{wait:?}");
}

#[test]
fn fork_of_20000_blocks_reaches_no_enforcing_node() {
    let mut config = create_config(seconds(3), 1);
    config.machines[0].has_border_node = true;
    config.machines[4].kind = MachineKind::Nonenforcing;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(30));
    let stored_bytes = simulation.count_disk_bytes(0);
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 30, lead: 20_000 });
    simulation.run_for(seconds(20));

    assert!(simulation.get_node(0, NodeRole::Border).get_tip().height > 20_000);
    assert!(get_status(&simulation, 4).tip_height > 20_000);
    for machine in 0..4 {
        assert!(simulation.get_node(machine, NodeRole::Enforcing).count_blocks() < 300);
        assert!(get_status(&simulation, machine).finality_lag_ms < 3000);
    }
    assert!(simulation.count_disk_bytes(0) < 2 * stored_bytes);
    let forks = simulation.get_gadget(0).unwrap().get_refused_forks();
    assert!(forks.iter().any(|fork| fork.tip_height > 20_000), "{forks:?}");
    finish_run(simulation);
}

#[test]
fn heavier_fork_above_the_checkpoint_is_followed() {
    let mut config = create_config(seconds(20), 0);
    config.base.parameters.tolerated_reorg_count = 1;
    config.machines[0].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(30));
    let tip_height = get_status(&simulation, 0).tip_height;
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 15, lead: 1500 });
    simulation.run_for(seconds(15));
    for machine in 0..4 {
        assert!(get_status(&simulation, machine).tip_height >= tip_height + 1500);
    }
    assert!(finish_run(simulation).report.double_spent_count > 0);
}

#[test]
fn heavier_fork_above_the_checkpoint_is_undone_by_default() {
    let mut config = create_config(seconds(60), 0);
    config.machines[0].has_border_node = true;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(90));
    let tip = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let height = tip.height - 4;
    let hash = simulation.get_node(0, NodeRole::Enforcing).get_active_hash(height);
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 60, lead: 20 });
    simulation.run_for(seconds(90));
    assert!(get_status(&simulation, 0).finalized_height > height);
    assert_eq!(simulation.get_node(0, NodeRole::Enforcing).get_active_hash(height), hash);
    assert!(simulation.get_outcome().defense_start.is_some());
}

#[test]
fn certificate_displaces_a_heavier_branch_and_its_deposits_are_mined_again() {
    let mut config = create_config(seconds(3), 1);
    (config.base.nodes[4].block_rate, config.machines[4].bypasses_gateway) = (6.0, true);
    config.base.traffic.deposits_per_second = 5.0;
    for is_paused in [false, true] {
        let mut simulation = BitcoinSimulation::new(config.clone());
        simulation.run_for(seconds(10));
        // The blocks of a paused process's node never reach its mirror.
        simulation.apply_action(match is_paused {
            true => BitcoinAction::Pause { machine: 4, duration: seconds(20) },
            false => BitcoinAction::SetPartition(Some(Partition::isolate_group(5, &[4]))),
        });
        simulation.run_for(seconds(19));
        let get_height =
            |machine| simulation.get_node(machine, NodeRole::Enforcing).get_tip().height;
        assert!(get_height(4) > get_height(0) + 20);
        assert!(finish_run(simulation).coverage.get_count("blocks_invalidated") > 0);
    }
}

#[test]
fn block_larger_than_a_frame_is_relayed_and_becomes_final() {
    let mut config = create_config(seconds(3), 0);
    config.base.encodes_frames = true;
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    let anchor_height = config.anchor_height;
    let mut simulation = BitcoinSimulation::new(config);
    for byte_count in [100_000, 9_000_000] {
        simulation.run_for(seconds(6));
        simulation.apply_action(BitcoinAction::MineLargeBlock { machine: 0, byte_count });
    }
    simulation.run_for(seconds(10));
    for machine in 0..4 {
        assert_eq!(get_status(&simulation, machine).finalized_height, anchor_height + 2);
    }
}
