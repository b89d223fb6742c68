//! A 70% miner of empty blocks, at two block intervals.

use std::{collections::BTreeSet, time::Duration};

use pawl_bitcoin::{Network, NodeRole, convert_hash};
use pawl_bitcoin_model::create_payment;
use pawl_certificate::BlockId;
use pawl_finality::{BlockState, WorkChain};
use pawl_sim::{
    Medium, Outcome,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation, MachineKind, NodeDisk},
};
use rayon::prelude::*;

use crate::{create_config, finish_run, get_status, seconds};

/// Gives machine 4 a share of `censor_share` of one block per `block_interval`, and the signers the rest.
fn set_miners(config: &mut BitcoinConfig, block_interval: Duration, censor_share: f64) {
    let rate = 1.0 / block_interval.as_secs_f64();
    config.base.parameters.block_interval_ms = block_interval.as_millis() as u64;
    config
        .base
        .nodes
        .iter_mut()
        .for_each(|node| node.block_rate = rate * (1.0 - censor_share) / 4.0);
    (config.base.nodes[4].block_rate, config.machines[4].kind) =
        (rate * censor_share, MachineKind::Censor);
}

/// Returns the p99 wait of the deposits between the start of defense and `end`.
fn compute_defended_wait(outcome: &Outcome, end: Duration) -> f64 {
    let start = outcome.defense_start.expect("defense has started");
    assert!(start < end / 2, "defense started at {start:?}");
    outcome.report.compute_excess_wait(start.as_micros() as u64..end.as_micros() as u64).p99
}

#[test]
fn censor_delays_no_deposit_by_20_seconds_and_no_invalid_block_is_required() {
    let mut config = create_config(seconds(18), 1);
    set_miners(&mut config, Duration::from_millis(500), 0.7);
    let mut simulation = BitcoinSimulation::new(config);
    for (second, machine) in
        (10..300).step_by(5).flat_map(|it| (0..4).map(move |machine| (it, machine)))
    {
        simulation.schedule_action(seconds(second), BitcoinAction::PushInvalidSibling { machine });
    }
    simulation.run_for(seconds(300));
    let outcome = finish_run(simulation);
    let wait = compute_defended_wait(&outcome, seconds(260));
    assert!(wait < 20.0, "the p99 wait is {wait} s");
    assert!(outcome.coverage.get_count("blocks_reconsidered") > 0, "no block was probed");
}

/// The parameters that `pawl genesis new` gives Litecoin.
pub fn create_slow_config(censor_share: f64) -> BitcoinConfig {
    let mut config = create_config(seconds(600), 1);
    set_miners(&mut config, seconds(150), censor_share);
    config.base.parameters = Network::Litecoin.create_default_parameters();
    (config.base.traffic.deposits_per_second, config.base.heal_timeout) = (0.02, seconds(4 * 3600));
    config
}

#[test]
fn chain_with_150_second_blocks_finalizes_each_block_at_the_delay() {
    // By default a block also waits for its child, and no block is mined for 700 s.
    for (min_confirmation_count, expected_ages) in [(1, 600..602), (0, 602..3000)] {
        let mut config = create_slow_config(0.0);
        config.base.parameters.min_confirmation_count = min_confirmation_count;
        let block_rate = config.base.nodes[0].block_rate;
        let mut simulation = BitcoinSimulation::new(config);
        for (machine, (time_s, block_rate)) in
            (0..4).flat_map(|it| [(it, (1800, 0.0)), (it, (2500, block_rate))])
        {
            simulation.schedule_action(
                seconds(time_s),
                BitcoinAction::SetBlockRate { machine, block_rate },
            );
        }
        simulation.run_for(seconds(3 * 3600));
        let age = simulation.get_max_final_age();
        assert!(expected_ages.contains(&age.as_secs()), "a block became final after {age:?}");
        let outcome = finish_run(simulation);
        assert_eq!(outcome.defense_start, None);
        assert!(outcome.report.handoff_count > 0);
    }
}

#[test]
fn chain_with_150_second_blocks_defends_against_a_censor() {
    let mut simulation = BitcoinSimulation::new(create_slow_config(0.7));
    let mut honest_counts = vec![0];
    let mut run_minute = || {
        simulation.run_for(seconds(60));
        honest_counts.push(simulation.get_outcome().coverage.get_count("honest_blocks"));
        simulation.get_outcome().defense_start
    };
    let start = (0..270).find_map(|_| run_minute());
    let start_us = start.expect("defense has started within 4.5 hours").as_micros() as u64;
    (0..8 * 60).for_each(|_| _ = run_minute());
    let report = finish_run(simulation).report;
    // A limit in seconds would fail whenever the honest miners are unlucky.
    for &(sent_us, wait_s) in report.excess_waits.iter().filter(|it| it.0 < start_us) {
        let sent_s = sent_us as f64 / 1e6;
        let [first, last] = [(sent_s / 60.0).floor(), ((sent_s + wait_s) / 60.0).ceil()];
        let count = honest_counts[last as usize] - honest_counts[first as usize];
        assert!(count <= 10, "a deposit waited for {count} honest blocks before defense");
    }
    let window_us = start_us..start_us + 7 * 3_600_000_000;
    let wait = report.compute_excess_wait(window_us.clone()).p99;
    // No deposit is mined before the next honest block, whose time is random.
    let deposits = report.excess_waits.iter().filter(|it| window_us.contains(&it.0));
    let mut block_waits_s = Vec::from_iter(deposits.map(|(sent_us, _)| {
        let counts = &honest_counts[(sent_us / 60_000_000) as usize + 1..];
        60 * counts.iter().take_while(|count| **count == counts[0]).count()
    }));
    block_waits_s.sort_unstable();
    let limit = block_waits_s[block_waits_s.len() * 99 / 100] as f64 + 300.0;
    assert!(wait < limit, "the p99 wait is {wait} s, expected less than {limit} s");
}

/// A displaced transaction is briefly in neither the pivot chain nor the last template that was read.
#[test]
fn lateness_adds_up_over_reorgs_and_starts_defense_within_the_delay() {
    for seed in 0..3 {
        let mut config = create_config(seconds(180), 1);
        set_miners(&mut config, Duration::from_millis(500), 0.7);
        config.base.seed = seed;
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(120));
        assert!(get_status(&simulation, 0).is_defending, "seed {seed}");
    }
}

#[test]
fn probes_defeat_a_censor_that_wins_every_race() {
    let run_censor = |serves_miners| {
        let mut config = create_config(seconds(18), 1);
        set_miners(&mut config, Duration::from_millis(500), 0.7);
        config.machines[4].kind = MachineKind::RacingCensor;
        config.machines.iter_mut().for_each(|machine| machine.serves_miners = serves_miners);
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(200));
        simulation
    };
    let wait = compute_defended_wait(&finish_run(run_censor(false)), seconds(160));
    assert!(wait < 20.0, "the p99 wait is {wait} s");
    let reconsidered_count =
        run_censor(true).get_outcome().coverage.get_count("blocks_reconsidered");
    assert_eq!(reconsidered_count, 0, "a node that serves miners was probed");
}

/// A probe of a stale block above the checkpoint would stop the pivot time of every later block.
#[test]
fn stale_blocks_are_not_probed_without_evidence_of_censorship() {
    let mut config = create_config(seconds(30), 0);
    config.base.site_delays = vec![vec![Duration::from_millis(150)]];
    config.base.traffic.deposits_per_second = 10.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(200));
    let tip_height = get_status(&simulation, 0).tip_height;
    let outcome = finish_run(simulation);
    assert!(outcome.report.block_count > tip_height + 30, "few blocks were stale");
    assert_eq!(outcome.coverage.get_count("blocks_reconsidered"), 0);
}

/// Pushes a chain on `parent`, with one block for each entry of `validities`.
fn push_chain(simulation: &mut BitcoinSimulation, parent: BlockId, validities: &[bool]) -> BlockId {
    validities.iter().fold(parent, |parent, is_valid| {
        let block = simulation.push_block(parent, *is_valid);
        simulation.run_for(Duration::from_millis(50));
        block
    })
}

/// Returns a network without miners and deposits, and its anchor.
fn start_idle_network(confirmation_delay: Duration) -> (BitcoinSimulation, BlockId) {
    let mut config = create_config(confirmation_delay, 0);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(6));
    let anchor = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    (simulation, anchor)
}

#[test]
fn probe_does_not_expose_the_valid_part_of_a_dead_branch_whose_tip_is_invalid() {
    let (mut simulation, anchor) = start_idle_network(seconds(10));
    let first = push_chain(&mut simulation, anchor, &[true]);
    simulation.run_for(seconds(5));
    let tip = push_chain(&mut simulation, first, &[true; 5]);
    let lighter = push_chain(&mut simulation, first, &[true]);
    push_chain(&mut simulation, anchor, &[true, true, true, true, true, false, true]);
    simulation.run_for(seconds(6));
    assert_eq!(get_status(&simulation, 0).finalized_hash, first.hash);

    simulation.apply_action(BitcoinAction::ProbeBlock { machine: 0, hash: lighter.hash });
    simulation.run_for(seconds(1));
    assert_eq!(get_status(&simulation, 0).tip_hash, tip.hash);
    let state = simulation.get_gadget(0).unwrap().get_backend().get_block_state(&lighter.hash);
    assert!(matches!(state, Ok(BlockState::Live { .. })), "{state:?}");
}

#[test]
fn probe_stops_the_pivot_time_of_the_displaced_blocks_only() {
    let (mut simulation, anchor) = start_idle_network(seconds(100));
    let shared = push_chain(&mut simulation, anchor, &[true]);
    let displaced = push_chain(&mut simulation, shared, &[true, true]);
    let [first, invalid, second] =
        [true, false, true].map(|it| push_chain(&mut simulation, shared, &[it]));
    let get_states = |simulation: &BitcoinSimulation| {
        let backend = simulation.get_gadget(0).unwrap().get_backend();
        [shared, displaced, first, invalid, second].map(|block| {
            match backend.get_block_state(&block.hash) {
                Ok(BlockState::Live { remaining_delay, .. }) => Some(remaining_delay.as_secs_f64()),
                _ => None,
            }
        })
    };
    assert_eq!(get_states(&simulation)[2..], [None; 3]);
    let probe_block = |simulation: &mut BitcoinSimulation, BlockId { hash, .. }, duration| {
        simulation.apply_action(BitcoinAction::ProbeBlock { machine: 0, hash });
        simulation.run_for(duration);
    };
    // The first probe takes 3 s, so the second starts 27 s after it.
    let (role, duration) = (NodeRole::Enforcing, seconds(3));
    simulation.apply_action(BitcoinAction::PauseNode { machine: 0, role, duration });
    probe_block(&mut simulation, first, seconds(5));
    probe_block(&mut simulation, second, seconds(15));
    assert_eq!(get_states(&simulation)[2..], [Some(100.0), None, None]);
    simulation.run_for(seconds(15));
    probe_block(&mut simulation, invalid, seconds(5));
    let states = get_states(&simulation);
    assert_eq!(states[2..], [Some(100.0), None, Some(100.0)]);
    // The newest clock reading is up to one tick old, and `displaced` is 0.1 s newer.
    let (shared, displaced) = (states[0].unwrap(), states[1].unwrap());
    assert!(shared < 61.0 && (3.1..3.2).contains(&(displaced - shared)), "{states:?}");
}

/// A proposal names a new deep stale block every 3 s, and a node then stalls for 300 ms, as in a real probe.
#[test]
fn proposals_that_name_stale_blocks_stop_no_pivot_time() {
    let mut config = create_config(seconds(180), 0);
    // With several miners, the age would include the time until a tie is decided.
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.nodes[0].block_rate = 2.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(190));
    for _ in 0..350 {
        let (node, height) = (
            simulation.get_node(0, NodeRole::Enforcing),
            get_status(&simulation, 0).finalized_height + 10,
        );
        let parent = BlockId { height, hash: node.get_active_hash(height).unwrap() };
        let hash = push_chain(&mut simulation, parent, &[true]).hash;
        for machine in 0..4 {
            let (role, duration) = (NodeRole::Enforcing, Duration::from_millis(300));
            simulation.apply_action(BitcoinAction::RequestBlock { machine, hash });
            simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration });
        }
        simulation.run_for(seconds(3));
    }
    let (age, is_defending) =
        (simulation.get_max_final_age(), get_status(&simulation, 0).is_defending);
    assert!(
        age < seconds(183) && !is_defending,
        "a block became final after {age:?}; defense: {is_defending}"
    );
}

/// The simulator reports a checkpoint that is executed while `InvalidateBlock` is outstanding.
#[test]
fn slow_invalidation_delays_the_execution_of_checkpoints() {
    let mut config = create_config(seconds(18), 2);
    set_miners(&mut config, Duration::from_millis(500), 0.7);
    config.base.nodes[5].block_rate = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.set_invalidation_delay(5, seconds(3));
    simulation.run_for(seconds(150));
    assert!(get_status(&simulation, 5).is_defending);
    assert!(finish_run(simulation).coverage.get_count("blocks_invalidated") > 0);
}

/// `invalidateblock` does not return the transactions of the oldest of 11 blocks to the mempool.
#[test]
fn payments_that_are_mined_just_before_a_probe_become_final() {
    let mut config = create_config(seconds(18), 1);
    set_miners(&mut config, Duration::from_millis(500), 0.7);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(100));
    let funding_block_hash = simulation.get_node(0, NodeRole::Enforcing).get_active_hash(2);
    let funding_hash = simulation.list_transactions(&funding_block_hash.unwrap())[0].hash;
    let mut pending_hashes = BTreeSet::new();
    simulation.set_invalidation_delay(3, Duration::from_millis(20));
    for output_index in 0..5 {
        // Only a probe invalidates a block that can still become final.
        let is_probing = (0..200_000).any(|_| {
            simulation.run_for(Duration::from_millis(10));
            let backend = simulation.get_gadget(3).unwrap().get_backend();
            let hash = simulation.get_pending_invalidation(3);
            hash.and_then(|it| backend.get_block(&it).unwrap()).is_some()
        });
        assert!(
            is_probing,
            "machine 3 has started no probe for output_index {output_index} within 2,000 s"
        );
        let payment = create_payment((funding_hash, output_index), Vec::new());
        pending_hashes.insert(convert_hash(payment.compute_txid()));
        let parent = simulation.get_node(3, NodeRole::Enforcing).get_tip();
        let block = simulation.submit_block(3, parent, vec![payment]);
        (0..10).fold(block, |parent, _| simulation.submit_block(3, parent, Vec::new()));
        // Certificates arrive before the response. No single pause ends the session.
        for _ in 0..4 {
            let (role, duration) = (NodeRole::Enforcing, seconds(9));
            simulation.apply_action(BitcoinAction::PauseNode { machine: 3, role, duration });
            simulation.run_for(seconds(8));
        }
        simulation.run_for(seconds(10));
    }
    simulation.run_for(seconds(120));
    for height in 1..=get_status(&simulation, 0).finalized_height {
        let hash = simulation.get_node(0, NodeRole::Enforcing).get_active_hash(height).unwrap();
        for transaction in simulation.list_transactions(&hash) {
            pending_hashes.remove(&transaction.hash);
        }
    }
    assert_eq!(pending_hashes, BTreeSet::new());
}

#[test]
fn defense_with_150_second_blocks_starts_within_270_minutes_for_every_seed() {
    let is_defense_late = |seed: &u64| {
        let mut config = create_slow_config(0.7);
        config.base.seed = *seed;
        let mut simulation = BitcoinSimulation::new(config);
        (0..270).all(|_| {
            simulation.run_for(seconds(60));
            !get_status(&simulation, 0).is_defending
        })
    };
    let late_seed = (0..64).into_par_iter().find_first(is_defense_late);
    assert_eq!(late_seed, None, "defense has not started after 270 minutes with this seed");
}

/// Rule B6. A miner's `submitblock` reorganizes the node, and certificates arrive before it answers `GetTip`.
#[test]
fn announced_tip_delays_the_execution_of_checkpoints() {
    let mut config = create_config(seconds(18), 1);
    config.base.nodes[4].block_rate = 0.0;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(40));
    let (machine, role) = (4, NodeRole::Enforcing);
    let executed = simulation.get_gadget(machine).unwrap().get_checkpoints().get_executed();
    let (executed_height, mut fork_tip) = (executed.height, executed.get_pivot());
    while simulation.get_node(machine, role).get_tip() != fork_tip {
        fork_tip = simulation.submit_block(machine, fork_tip, Vec::new());
    }
    simulation.apply_action(BitcoinAction::PauseNode { machine, role, duration: seconds(8) });
    simulation.run_for(seconds(7));
    let checkpoints = simulation.get_gadget(machine).unwrap().get_checkpoints();
    assert!(checkpoints.get_certified_height() > executed_height);
    assert_eq!(checkpoints.get_executed().height, executed_height);
    finish_run(simulation);
}

/// Rule I9. Machine 0 is a quorum by itself and the only honest miner. Machine 1 keeps the certificates,
/// and machine 2 is down with the only copy of the required block.
#[test]
fn finality_resumes_without_a_required_block_and_its_holder_follows() {
    let checked_seeds = (0..10).into_par_iter().filter(|&seed| {
        let mut config = create_config(seconds(18), 1);
        set_miners(&mut config, Duration::from_millis(500), 0.7);
        (config.base.seed, config.base.nodes[0].stake) = (seed, 10_000);
        (0..4).for_each(|it| config.base.nodes[it].block_rate = if it == 0 { 0.6 } else { 0.0 });
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(100));
        let role = NodeRole::Enforcing;
        simulation.apply_action(BitcoinAction::KillNode { machine: 1, role });
        simulation.run_for(seconds(12));
        // A censor that loses the race for the first checkpoints never starts a defense.
        if !get_status(&simulation, 0).is_defending {
            return false;
        }
        for machine in 0..5 {
            simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
        }
        for (machine, disk, node_disk) in [
            (0, Medium::Empty, NodeDisk::Empty),
            (1, Medium::Intact, NodeDisk::Flushed),
            (4, Medium::Empty, NodeDisk::Empty),
        ] {
            simulation.apply_action(BitcoinAction::KillNode { machine, role });
            simulation.apply_action(BitcoinAction::StartNode { machine, role, disk: node_disk });
            simulation.apply_action(BitcoinAction::Start { machine, disk });
        }
        simulation.run_for(seconds(30));
        let height = get_status(&simulation, 1).finalized_height;
        simulation.run_for(seconds(70));
        assert_eq!(get_status(&simulation, 1).finalized_height, height, "seed {seed} has a copy");
        simulation.run_for(seconds(150));
        let final_height = get_status(&simulation, 1).finalized_height;
        assert!(final_height > height + 30, "finality has not resumed with seed {seed}");

        simulation.apply_action(BitcoinAction::Start { machine: 2, disk: Medium::Intact });
        simulation.run_for(seconds(60));
        assert!(get_status(&simulation, 2).finalized_height > final_height, "seed {seed}");
        true
    });
    assert!(checked_seeds.count() >= 8, "fewer than 8 seeds have started a defense");
}
