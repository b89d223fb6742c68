//! Stake that is locked on the chain.

use pawl_sim::{
    Medium, NodeConfig,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation},
};

use crate::{create_config, finish_run, get_status, seconds};

const STAKE: u64 = 100_000_000;

/// Returns 5 signers and 3 keys without stake, with terms of about 12 s and a lock margin of 100 s.
fn create_stake_config() -> BitcoinConfig {
    let mut base = create_config(seconds(3), 0).base;
    base.nodes.push(NodeConfig::create_signer(100, 0.0));
    base.nodes.extend(vec![NodeConfig::create_signer(0, 0.0); 3]);
    (base.parameters.term_length, base.parameters.stake.lock_time_ms) = (10, 100_000);
    base.into()
}

fn list_seated_machines(simulation: &BitcoinSimulation) -> Vec<usize> {
    get_status(simulation, 0);
    let committee = simulation.get_gadget(0).unwrap().get_checkpoints().get_committee();
    (0..8)
        .filter(|it| committee.find_member(&simulation.get_public_key(*it).unwrap()).is_some())
        .collect()
}

#[test]
fn stake_is_drawn_only_while_its_lock_outlasts_the_margin() {
    let mut config = create_stake_config();
    (config.machines[3].lock_end, config.machines[4].lock_end) =
        (Some(seconds(170)), Some(seconds(170)));
    let minimum = config.base.parameters.minimum_stake.0;
    let mut simulation = BitcoinSimulation::new(config);
    // A second lock, a new key, a lock that ends too soon, and an amount that is too small.
    for (machine, amount, end) in
        [(3, STAKE, 1000), (5, STAKE, 1000), (6, STAKE, 99), (7, minimum - 1, 1000)]
    {
        simulation.apply_action(BitcoinAction::LockStake { machine, amount, end: seconds(end) });
    }
    simulation.run_for(seconds(60));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3, 4, 5]);
    simulation.apply_action(BitcoinAction::Kill { machine: 0, is_power_loss: true });
    simulation.apply_action(BitcoinAction::Start { machine: 0, disk: Medium::Intact });
    simulation.run_for(seconds(60));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3, 5]);

    let backend = simulation.get_gadget(0).unwrap().get_backend();
    let list_staked_amounts = |machine| {
        let outputs = backend.list_stake_outputs(&simulation.get_public_key(machine).unwrap());
        let mut amounts = Vec::from_iter(outputs.iter().map(|it| it.staked_amount.0));
        amounts.sort_unstable();
        amounts
    };
    assert_eq!([3, 4, 6].map(list_staked_amounts), [vec![0, STAKE], vec![0], vec![]]);
    finish_run(simulation);
}

#[test]
fn evidence_excludes_a_key_for_good() {
    let mut simulation = BitcoinSimulation::new(create_stake_config());
    simulation.run_for(seconds(5));
    simulation.apply_action(BitcoinAction::ReportDoubleSigner { machine: 7, offender: 2 });
    simulation.run_for(seconds(10));
    simulation.apply_action(BitcoinAction::LockStake {
        machine: 2,
        amount: STAKE,
        end: seconds(1000),
    });
    simulation.run_for(seconds(60));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 3, 4]);
    assert_eq!(finish_run(simulation).coverage.get_count("stake_updates"), 1);
}

#[test]
fn voter_learns_of_evidence_before_it_is_final() {
    let mut simulation = BitcoinSimulation::new(create_stake_config());
    simulation.run_for(seconds(5));
    simulation.apply_action(BitcoinAction::ReportDoubleSigner { machine: 7, offender: 2 });
    simulation.run_for(seconds(1));
    let backend = simulation.get_gadget(0).unwrap().get_backend();
    let has_evidence = |machine| {
        let key = simulation.get_public_key(machine).unwrap();
        pawl_finality::WorkChain::has_double_sign_evidence(backend, &key).unwrap()
    };
    assert_eq!([1, 2].map(has_evidence), [false, true]);
}

#[test]
fn suspended_key_resumes_through_a_checkpoint() {
    let mut simulation = BitcoinSimulation::new(create_stake_config());
    let key = simulation.get_public_key(4).unwrap();
    let is_suspended = |simulation: &BitcoinSimulation| {
        simulation
            .get_gadget(0)
            .unwrap()
            .get_backend()
            .get_stake(&key)
            .unwrap()
            .suspended_term
            .is_some()
    };
    simulation
        .schedule_action(seconds(5), BitcoinAction::Kill { machine: 4, is_power_loss: false });
    simulation.run_for(seconds(50));
    assert!(is_suspended(&simulation));
    simulation.apply_action(BitcoinAction::Start { machine: 4, disk: Medium::Intact });
    simulation.run_for(seconds(40));
    assert!(!is_suspended(&simulation));
    assert!(finish_run(simulation).coverage.get_count("stake_updates") > 0);
}

/// Returns a network whose locks all stop counting after 40 s.
fn create_expiring_network(version: u16) -> BitcoinSimulation {
    let mut config = create_stake_config();
    config.base.genesis_version = version;
    config.machines.iter_mut().for_each(|machine| machine.lock_end = Some(seconds(140)));
    BitcoinSimulation::new(config)
}

#[test]
fn locks_that_end_together_leave_no_seat_to_a_trivial_stake() {
    let (mut simulation, end) = (create_expiring_network(4), seconds(10_000));
    simulation.run_for(seconds(80));
    simulation.apply_action(BitcoinAction::LockStake { machine: 5, amount: STAKE / 100, end });
    simulation.apply_action(BitcoinAction::Kill { machine: 0, is_power_loss: true });
    simulation.apply_action(BitcoinAction::Start { machine: 0, disk: Medium::Intact });
    simulation.run_for(seconds(200));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3, 4]);
    simulation.apply_action(BitcoinAction::LockStake { machine: 1, amount: STAKE, end });
    simulation.run_for(seconds(60));
    assert_eq!(list_seated_machines(&simulation), [1, 5]);
    finish_run(simulation);
}

/// The new key has 5% of the former stake, with which version 4 gives it every seat.
#[test]
fn locks_that_end_together_keep_their_seats_until_they_are_replaced() {
    let (mut simulation, end) = (create_expiring_network(5), seconds(10_000));
    simulation.run_for(seconds(80));
    simulation.apply_action(BitcoinAction::LockStake { machine: 5, amount: STAKE / 4, end });
    simulation.apply_action(BitcoinAction::Kill { machine: 0, is_power_loss: true });
    simulation.apply_action(BitcoinAction::Start { machine: 0, disk: Medium::Intact });
    simulation.run_for(seconds(400));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3, 4, 5]);
    assert!((14..=15).contains(&get_status(&simulation, 5).signer.unwrap().seats));
    for machine in 0..3 {
        simulation.apply_action(BitcoinAction::LockStake { machine, amount: 2 * STAKE, end });
    }
    simulation.run_for(seconds(60));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 5]);
    finish_run(simulation);
}

#[test]
fn status_gives_the_time_at_which_most_of_the_stake_ends() {
    let (mut simulation, end) = (create_expiring_network(4), seconds(1000));
    let get_end_time_ms = |simulation: &BitcoinSimulation| {
        get_status(simulation, 0).signer.unwrap().stake_end_time_ms.unwrap()
    };
    let (backend, key) =
        (simulation.get_gadget(0).unwrap().get_backend(), simulation.get_public_key(0));
    let lock_time = backend.list_stake_outputs(&key.unwrap())[0].lock.lock_time;
    let first_end_ms = u64::from(lock_time - 100) * 1000;
    for expected_ms in [first_end_ms, first_end_ms + 860_000] {
        simulation.apply_action(BitcoinAction::LockStake { machine: 0, amount: STAKE / 2, end });
        simulation.run_for(seconds(15));
        assert_eq!(get_end_time_ms(&simulation), expected_ms);
    }
}

#[test]
fn end_of_a_suspension_leaves_later_locks_whole() {
    // The second lock stops counting before its suspension ends.
    for lock_end in [1000, 200] {
        let mut config = create_stake_config();
        (config.base.genesis_version, config.base.parameters.evidence_terms) = (4, 1);
        (config.base.nodes[4].stake, config.machines[4].lock_end) = (40, Some(seconds(lock_end)));
        let mut simulation = BitcoinSimulation::new(config);
        simulation.apply_action(BitcoinAction::Kill { machine: 4, is_power_loss: false });
        simulation.run_for(seconds(80));
        for index in 0..8 {
            let (amount, end) = (STAKE / 100, seconds(2000 + index));
            simulation.apply_action(BitcoinAction::LockStake { machine: 4, amount, end });
        }
        simulation.run_for(seconds(90));
        let backend = simulation.get_gadget(0).unwrap().get_backend();
        let mut outputs = backend.list_stake_outputs(&simulation.get_public_key(4).unwrap());
        outputs.sort_by_key(|output| output.lock.lock_time);
        let amounts = Vec::from_iter(outputs.iter().map(|output| output.staked_amount.0));
        // A lock that a wallet has sent to the stopped machine stays in that node's mempool.
        assert!(amounts.len() > 4 && amounts[0] == 0, "lock_end {lock_end}: {amounts:?}");
        assert_eq!(amounts[1..], vec![STAKE / 100; amounts.len() - 1], "lock_end {lock_end}");
    }
}

#[test]
fn other_keys_take_the_seats_of_a_dominant_lock_that_has_ended() {
    let mut config = create_stake_config();
    config.base.genesis_version = 4;
    (config.base.nodes[4].stake, config.machines[4].lock_end) = (10_000, Some(seconds(140)));
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(100));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3]);
}

/// A lock that has lasted, as one in the genesis, leaves by a withdrawal. `pawl-bitcoin` tests that.
#[test]
fn other_keys_take_the_seats_of_a_lock_with_nearly_all_stake_that_has_ended() {
    let mut simulation = BitcoinSimulation::new(create_stake_config());
    let (amount, end) = (2000 * STAKE, seconds(160));
    simulation.apply_action(BitcoinAction::LockStake { machine: 5, amount, end });
    simulation.run_for(seconds(55));
    assert!(get_status(&simulation, 5).signer.unwrap().seats >= 299);
    simulation.run_for(seconds(65));
    assert_eq!(list_seated_machines(&simulation), [0, 1, 2, 3, 4]);
    simulation.apply_action(BitcoinAction::Kill { machine: 5, is_power_loss: false });
    let height = get_status(&simulation, 0).checkpoint_height;
    simulation.run_for(seconds(30));
    assert!(get_status(&simulation, 0).checkpoint_height > height + 10);
    finish_run(simulation);
}

#[test]
fn end_of_a_later_lock_leaves_the_suspension_of_an_earlier_one() {
    let mut config = create_stake_config();
    (config.base.genesis_version, config.base.nodes[4].stake) = (4, 20);
    let mut simulation = BitcoinSimulation::new(config);
    let get_stake = |simulation: &BitcoinSimulation| {
        let (backend, key) = (
            simulation.get_gadget(0).unwrap().get_backend(),
            simulation.get_public_key(4).unwrap(),
        );
        (backend.get_stake(&key).unwrap().suspended_term, backend.list_stake_outputs(&key).len())
    };
    simulation.apply_action(BitcoinAction::Kill { machine: 4, is_power_loss: false });
    simulation.run_for(seconds(60));
    let (suspended_term, _) = get_stake(&simulation);
    assert!(suspended_term.is_some());
    simulation.apply_action(BitcoinAction::LockStake {
        machine: 4,
        amount: STAKE / 5,
        end: seconds(190),
    });
    simulation.run_for(seconds(70));
    assert_eq!(get_stake(&simulation), (suspended_term, 2));
}

#[test]
fn seeds_of_protocol_version_4_pass() {
    for seed in 100_000_000..100_000_003 {
        let mut scenario = pawl_sim::bitcoin::BitcoinScenario::from_seed(seed);
        scenario.config.base.genesis_version = 4;
        let outcome = scenario.run();
        assert_eq!(outcome.list_failures(), Vec::<String>::new(), "seed {seed}");
    }
}
