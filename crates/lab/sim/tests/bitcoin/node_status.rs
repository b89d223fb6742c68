//! What a process reports about its nodes agrees with those nodes (rules B23 to B26).

use std::collections::BTreeMap;

use pawl_api::{BorderState, FinalityState, WorkChainStatus};
use pawl_bitcoin::NodeRole;
use pawl_sim::{
    Medium,
    bitcoin::{BitcoinAction, BitcoinSimulation, NodeDisk},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{create_config, finish_run, get_status, seconds};

const MACHINE: usize = 0;
const BORDER: NodeRole = NodeRole::Border;

fn create_simulation(seed: u64) -> BitcoinSimulation {
    let mut config = create_config(seconds(3), 0);
    (config.base.seed, config.machines[MACHINE].has_border_node) = (seed, true);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(30));
    simulation
}

fn get_work_chain(simulation: &BitcoinSimulation) -> WorkChainStatus {
    get_status(simulation, MACHINE).work_chain.unwrap()
}

/// Returns the height after which the border node's chain conflicts with the checkpoint, if it does.
fn find_fork_height(simulation: &BitcoinSimulation) -> Option<u64> {
    let [own, border] =
        [NodeRole::Enforcing, BORDER].map(|role| simulation.get_node(MACHINE, role));
    let max_height = get_status(simulation, MACHINE).finalized_height.min(border.get_tip().height);
    (1..=max_height)
        .find(|it| own.get_active_hash(*it) != border.get_active_hash(*it))
        .map(|it| it - 1)
}

fn restart_process(simulation: &mut BitcoinSimulation) {
    simulation.apply_action(BitcoinAction::Kill { machine: MACHINE, is_power_loss: false });
    simulation.apply_action(BitcoinAction::Start { machine: MACHINE, disk: Medium::Intact });
}

#[test]
fn border_state_follows_the_border_nodes_chain_under_random_faults() {
    let mut diverged_count = 0;
    for seed in 0..4 {
        let (mut simulation, mut rng) = (create_simulation(seed), ChaCha8Rng::seed_from_u64(seed));
        // The greatest height of the border node's tip on each fork.
        let mut seen_forks = BTreeMap::new();
        for _ in 0..10 {
            match rng.random_range(0..5) {
                0 | 1 => simulation.apply_action(BitcoinAction::ReleaseFork {
                    depth: rng.random_range(0..30),
                    lead: rng.random_range(1..60),
                }),
                2 => restart_process(&mut simulation),
                3 => {
                    simulation.apply_action(BitcoinAction::PushInvalidSibling { machine: MACHINE })
                }
                _ => {
                    let role = if rng.random() { BORDER } else { NodeRole::Enforcing };
                    let disk = [NodeDisk::Flushed, NodeDisk::Reindexed][rng.random_range(0..2)];
                    simulation.apply_action(BitcoinAction::KillNode { machine: MACHINE, role });
                    simulation.apply_action(BitcoinAction::StartNode {
                        machine: MACHINE,
                        role,
                        disk,
                    });
                }
            }
            let mut run_and_record = |simulation: &mut BitcoinSimulation, duration_s| {
                for _ in 0..10 * duration_s {
                    simulation.run_for(seconds(1) / 10);
                    let height = simulation.get_node(MACHINE, BORDER).get_tip().height;
                    if let Some(fork_height) = find_fork_height(simulation) {
                        let max_height = seen_forks.entry(fork_height).or_insert(height);
                        *max_height = height.max(*max_height);
                    }
                }
            };
            run_and_record(&mut simulation, 8);
            let (before, status) = (find_fork_height(&simulation), get_work_chain(&simulation));
            let border_height = simulation.get_node(MACHINE, BORDER).get_tip().height;
            run_and_record(&mut simulation, 1);
            // The border node may have changed its chain just before the first reading.
            if before == find_fork_height(&simulation) && status.fork_height != before {
                // A fork that the node has lost is reported until its chain is longer. Each block has a work of 2.
                let status = get_work_chain(&simulation);
                let is_lost = status.fork_height.is_some_and(|height| {
                    let work = status.border_branch_work.as_ref().unwrap().parse::<u64>().unwrap();
                    seen_forks.get(&height).is_some_and(|it| height + work / 2 <= *it)
                        && before.is_none_or(|it| it > height)
                        && border_height <= height + work / 2
                });
                assert!(is_lost || status.fork_height == before, "seed {seed}: {status:?}");
            }
            let expected =
                status.fork_height.map_or(BorderState::Agreed, |_| BorderState::Diverged);
            assert_eq!(status.border_state, expected, "seed {seed}");
            assert!(!status.is_certified_block_rejected, "seed {seed}");
            assert!(get_status(&simulation, MACHINE).is_current(), "seed {seed}");
            diverged_count += usize::from(before.is_some());
        }
        finish_run(simulation);
    }
    assert!((5..35).contains(&diverged_count), "{diverged_count} of 40 readings were diverged");
}

#[test]
fn divergence_lasts_through_an_outage_and_a_restart_until_the_border_node_agrees() {
    let mut simulation = create_simulation(0);
    assert_eq!(get_work_chain(&simulation).border_state, BorderState::Agreed);
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 30, lead: 200 });
    simulation.run_for(seconds(10));
    let (diverged, fork_height) =
        (get_work_chain(&simulation), find_fork_height(&simulation).unwrap());
    assert_eq!(
        (diverged.border_state, diverged.fork_height),
        (BorderState::Diverged, Some(fork_height))
    );
    // Each block has a work of 2.
    let compute_height =
        |work: &Option<String>| fork_height + work.as_ref().unwrap().parse::<u64>().unwrap() / 2;
    assert_eq!(
        compute_height(&diverged.border_branch_work),
        simulation.get_node(MACHINE, BORDER).get_tip().height
    );
    let status = get_status(&simulation, MACHINE);
    assert!(
        (status.finalized_height..=status.tip_height)
            .contains(&compute_height(&diverged.certified_branch_work))
    );
    assert_eq!(status.finality, FinalityState::Advancing);

    simulation.apply_action(BitcoinAction::KillNode { machine: MACHINE, role: BORDER });
    restart_process(&mut simulation);
    for _ in 0..30 {
        let status = get_work_chain(&simulation);
        assert_eq!(
            (status.border_state, status.fork_height),
            (BorderState::Diverged, Some(fork_height))
        );
        assert_eq!(status.border_branch_work, diverged.border_branch_work);
        simulation.run_for(seconds(1));
    }
    let disk = NodeDisk::Reindexed;
    simulation.apply_action(BitcoinAction::StartNode { machine: MACHINE, role: BORDER, disk });
    simulation.run_for(seconds(10));
    assert_eq!(get_work_chain(&simulation).border_state, BorderState::Diverged);

    // The certified branch overtakes the fork.
    simulation.run_for(seconds(120));
    let status = get_work_chain(&simulation);
    assert_eq!((status.border_state, status.fork_height), (BorderState::Agreed, None));
    simulation.apply_action(BitcoinAction::KillNode { machine: MACHINE, role: BORDER });
    simulation.run_for(seconds(21));
    assert_eq!(get_work_chain(&simulation).border_state, BorderState::Unknown);
    finish_run(simulation);
}
