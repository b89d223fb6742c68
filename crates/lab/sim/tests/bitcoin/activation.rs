//! The time before the first certificate (rules B27 to B29), and `min_confirmation_count`. Every run also
//! checks that no certificate precedes the genesis time, and that only a signer that would vote invalidates a block
//! without one.

use std::time::Duration;

use pawl_api::FinalityState;
use pawl_bitcoin::{NodeRole, RawBlock, SIGNAL_WINDOW};
use pawl_certificate::{BlockId, Hash};
use pawl_sim::{
    Config, Medium, NodeConfig, Partition,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation, MachineKind},
};

use super::{create_config, finish_run, get_status, seconds};

const ENFORCING: NodeRole = NodeRole::Enforcing;
/// The least count that is 80% of the window.
const MIN_SIGNAL_COUNT: u64 = 1613;

fn get_tip(simulation: &BitcoinSimulation, machine: usize) -> BlockId {
    simulation.get_node(machine, ENFORCING).get_tip()
}

fn submit_blocks(simulation: &mut BitcoinSimulation, machine: usize, blocks: &[RawBlock]) {
    simulation.call_node(machine, ENFORCING, |node| {
        blocks.iter().for_each(|block| _ = node.submit_block(block))
    });
}

/// Extends the chain by `count` blocks that signal for `chain_id`.
fn mine_signals(simulation: &mut BitcoinSimulation, chain_id: Hash, count: u64) {
    let (mut tip, mut blocks) = (get_tip(simulation, 0), Vec::new());
    for _ in 0..count {
        let block;
        (tip, block) = simulation.create_signalling_block(tip, &chain_id);
        blocks.push(block);
    }
    submit_blocks(simulation, 0, &blocks);
}

fn stop_miners(config: &mut BitcoinConfig) {
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.base.traffic.deposits_per_second = 0.0;
}

#[track_caller]
fn assert_waiting(simulation: &BitcoinSimulation, machine: usize, expected_reason: &str) {
    let status = get_status(simulation, machine);
    assert_eq!(
        (status.certified_height, status.finality),
        (0, FinalityState::Waiting),
        "{status:?}"
    );
    assert!(status.reason.contains(expected_reason), "{}", status.reason);
    assert_eq!(status.finality_lag_ms, 0);
}

#[test]
fn pools_follow_a_reorg_of_200_blocks_and_a_displaced_lock_never_counts() {
    let mut base = create_config(seconds(3), 1).base;
    base.nodes.push(NodeConfig::create_signer(0, 0.0));
    (base.parameters.term_length, base.traffic.deposits_per_second) = (10, 0.0);
    let (mut config, pool, staker) = (BitcoinConfig::from(base), 4, 5);
    (config.machines[pool].has_border_node, config.machines[pool].has_final_only_node) =
        (true, true);
    config.genesis_time = seconds(200);
    let mut simulation = BitcoinSimulation::new(config);
    let end = seconds(100 * 24 * 3600);
    simulation.run_for(seconds(10));
    let fork_height = get_tip(&simulation, pool).height;
    simulation.apply_action(BitcoinAction::LockStake { machine: staker, amount: 1 << 40, end });
    while get_tip(&simulation, pool).height < fork_height + 200 {
        simulation.run_for(seconds(1));
    }
    let depth = get_tip(&simulation, pool).height + 1 - fork_height;
    simulation.apply_action(BitcoinAction::ReleaseFork { depth, lead: 50 });
    let fork_tip = simulation.get_node(pool, NodeRole::Border).get_tip();
    simulation.run_for(seconds(10));
    for machine in 0..=staker {
        let parent = (0..100).find_map(|_| {
            simulation.run_for(Duration::from_millis(1));
            simulation.request_template(machine)
        });
        assert!(parent.unwrap().parent.height >= fork_tip.height);
        let active_hash = simulation.get_node(machine, ENFORCING).get_active_hash(fork_tip.height);
        assert_eq!(active_hash, Some(fork_tip.hash));
        assert_waiting(&simulation, machine, "the genesis time 2027-01-15T08:03:20Z");
    }
    let is_final_only_ready = |simulation: &BitcoinSimulation| {
        simulation.get_gadget(pool).unwrap().get_backend().is_final_only_ready().unwrap()
    };
    assert!(!is_final_only_ready(&simulation));

    simulation.run_for(seconds(260) - simulation.get_time());
    let status = get_status(&simulation, pool);
    assert!(status.finalized_height > fork_tip.height && status.term > 2, "{status:?}");
    assert!(is_final_only_ready(&simulation));
    let key = simulation.get_public_key(staker).unwrap();
    assert_eq!(simulation.get_gadget(pool).unwrap().get_backend().list_stake_outputs(&key), []);
    let outcome = finish_run(simulation);
    assert_eq!(outcome.report.double_spent_count, 1);
    assert_eq!(outcome.coverage.get_count("forks_refused"), 0);
}

#[test]
fn first_certificate_needs_80_percent_of_the_last_2016_blocks() {
    let mut config = create_config(seconds(3), 0);
    stop_miners(&mut config);
    config.machines.iter_mut().for_each(|machine| machine.min_signal_percent = Some(80));
    let mut simulation = BitcoinSimulation::new(config);
    let chain_id = get_status(&simulation, 0).chain_id;
    // The first signals leave the window, and another network's do not count.
    mine_signals(&mut simulation, chain_id, 100);
    mine_signals(&mut simulation, Hash([1; 32]), SIGNAL_WINDOW - MIN_SIGNAL_COUNT + 1);
    mine_signals(&mut simulation, chain_id, MIN_SIGNAL_COUNT - 1);
    simulation.run_for(seconds(60));
    simulation.apply_action(BitcoinAction::Kill { machine: 1, is_power_loss: false });
    simulation.apply_action(BitcoinAction::Start { machine: 1, disk: Medium::Intact });
    simulation.run_for(seconds(10));
    for machine in 0..4 {
        assert_waiting(&simulation, machine, "signer.min_signal_percent of 80; 79% of");
    }
    mine_signals(&mut simulation, chain_id, 1);
    simulation.run_for(seconds(20));
    assert_eq!(get_status(&simulation, 3).finalized_hash, get_tip(&simulation, 0).hash);

    // Nothing deactivates a network.
    mine_signals(&mut simulation, Hash([1; 32]), SIGNAL_WINDOW);
    simulation.apply_action(BitcoinAction::Kill { machine: 1, is_power_loss: true });
    simulation.apply_action(BitcoinAction::Start { machine: 1, disk: Medium::Empty });
    simulation.apply_action(BitcoinAction::Kill { machine: 2, is_power_loss: false });
    simulation.run_for(seconds(60));
    assert_eq!(get_status(&simulation, 1).finalized_hash, get_tip(&simulation, 0).hash);
}

#[test]
fn first_certificate_needs_the_approval_of_201_seats() {
    let mut config = BitcoinConfig::from(Config::with_equal_signers(3, seconds(3)));
    config.machines[2].is_activation_approved = Some(false);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(300));
    let approving_seats = [0, 1].map(|it| get_status(&simulation, it).signer.unwrap().seats);
    assert_eq!(approving_seats, [100, 100]);
    assert_waiting(&simulation, 0, "waits for the first certificate");
    assert_waiting(&simulation, 2, "waits for signer.is_activation_approved");
    simulation.approve_activation(2);
    simulation.run_for(seconds(60));
    assert!(get_status(&simulation, 0).checkpoint_height > 0);
    finish_run(simulation);
}

#[test]
fn miners_at_the_gateway_signal_only_while_pawl_is_current() {
    let mut config = create_config(seconds(3), 1);
    (config.machines[4].has_border_node, config.genesis_time) = (true, seconds(1000));
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(300));
    let block_count = get_tip(&simulation, 4).height - 120;
    let percent = get_status(&simulation, 4).work_chain.unwrap().signal_percent.unwrap();
    assert!(u64::from(percent).abs_diff(100 * block_count / SIGNAL_WINDOW) <= 1, "{percent}");
    for machine in 0..5 {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    // No certificate can exist yet, so the pool does not wait for a lease.
    simulation.apply_action(BitcoinAction::Start { machine: 4, disk: Medium::Intact });
    simulation.run_for(seconds(7));
    assert_eq!(simulation.request_template(4).unwrap().signal, None);
}

#[test]
fn censor_starts_no_defense_before_the_activation() {
    let mut config = create_config(seconds(18), 1);
    config.base.nodes[4].block_rate = 5.0;
    config.machines[4].kind = MachineKind::RacingCensor;
    config.machines[0].is_activation_approved = Some(false);
    config.machines[1].min_signal_percent = Some(80);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(60));
    assert_waiting(&simulation, 2, "the first certificate");
    simulation.approve_activation(0);
    simulation.run_for(seconds(60));
    assert!(get_status(&simulation, 2).is_defending);
}

/// Machine 4 is a pool with a border node. A genesis expires after 100 s.
fn create_expiring_config() -> BitcoinConfig {
    let mut config = create_config(seconds(3), 1);
    (config.base.nodes[4].block_rate, config.machines[4].has_border_node) = (0.5, true);
    config.base.parameters.stake.trusting_period_ms = 100_000;
    config
}

#[test]
fn pool_mines_on_after_its_genesis_has_expired_without_a_certificate() {
    let mut config = create_expiring_config();
    config.machines.iter_mut().for_each(|machine| machine.is_activation_approved = Some(false));
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(110));
    simulation.apply_action(BitcoinAction::Kill { machine: 4, is_power_loss: false });
    simulation.apply_action(BitcoinAction::Start { machine: 4, disk: Medium::Intact });
    simulation.run_for(seconds(40));
    simulation.apply_action(BitcoinAction::ReleaseFork { depth: 20, lead: 50 });
    let fork_tip = simulation.get_node(4, NodeRole::Border).get_tip();
    simulation.run_for(seconds(5));
    let grant = simulation.request_template(4).unwrap();
    assert!(grant.parent.height >= fork_tip.height && grant.signal.is_none());
    assert_eq!(get_status(&simulation, 4).finality, FinalityState::Syncing);
}

#[test]
fn pool_with_only_the_expired_genesis_of_an_activated_network_gets_no_template() {
    let mut simulation = BitcoinSimulation::new(create_expiring_config());
    simulation.run_for(seconds(110));
    simulation.apply_action(BitcoinAction::Kill { machine: 4, is_power_loss: false });
    simulation.apply_action(BitcoinAction::SetPartition(Some(Partition::isolate_group(5, &[4]))));
    simulation.apply_action(BitcoinAction::Start { machine: 4, disk: Medium::Empty });
    // Without a peer, it cannot know of the activation.
    simulation.apply_action(BitcoinAction::SetBlockRate { machine: 4, block_rate: 0.0 });
    simulation.run_for(seconds(35));
    assert_eq!(simulation.request_template(4), None);
    simulation.apply_action(BitcoinAction::SetPartition(None));
    while get_status(&simulation, 4).peer_count == 0 {
        simulation.run_for(seconds(1));
    }
    for _ in 0..100 {
        simulation.run_for(seconds(1));
        assert_eq!(simulation.request_template(4), None);
    }
    assert!(get_status(&simulation, 4).reason.contains("trusted_checkpoint"));
    // The network stays activated after the links to those peers have closed.
    simulation.apply_action(BitcoinAction::SetPartition(Some(Partition::isolate_group(5, &[4]))));
    for _ in 0..100 {
        simulation.run_for(seconds(1));
        assert_eq!(simulation.request_template(4), None);
    }
    assert_eq!(get_status(&simulation, 4).peer_count, 0);
}

#[test]
fn tie_at_one_confirmation_certifies_nothing() {
    let mut config = create_config(seconds(3), 0);
    stop_miners(&mut config);
    config.base.parameters.min_confirmation_count = 2;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(10));
    let first = simulation.push_block(get_tip(&simulation, 0), true);
    simulation.run_for(seconds(10));
    assert_eq!(
        get_status(&simulation, 0).reason,
        "finality is not activated, and waits for the first certificate; \
         the oldest unfinalized block has 1 of 2 confirmations"
    );
    let second = simulation.push_block(first, true);
    simulation.run_for(seconds(10));
    assert_eq!(get_status(&simulation, 0).finalized_hash, first.hash);
    let rival = simulation.push_block(first, true);
    simulation.run_for(seconds(600));
    let status = get_status(&simulation, 0);
    assert_eq!((status.tip_hash, status.finalized_hash), (second.hash, first.hash));
    assert_eq!((status.finality, status.finality_lag_ms), (FinalityState::Waiting, 0));
    assert_eq!(status.reason, "the oldest unfinalized block has 1 of 2 confirmations");

    let tip = simulation.push_block(rival, true);
    simulation.run_for(seconds(10));
    assert_eq!(get_status(&simulation, 0).finalized_hash, rival.hash);
    // The wait for a confirmation is no pause.
    simulation.push_block(tip, true);
    for _ in 0..1000 {
        simulation.run_for(Duration::from_millis(2));
        assert_ne!(get_status(&simulation, 0).finality, FinalityState::Paused);
    }
    assert_eq!(get_status(&simulation, 0).finalized_hash, tip.hash);
}
