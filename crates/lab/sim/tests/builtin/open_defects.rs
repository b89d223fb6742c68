//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use std::time::Duration;

use pawl_adversary::{Behavior, Strategy};
use pawl_api::StopSafety;
use pawl_engine::{DagMessage, Message};
use pawl_sim::{Action, Attack, Config, Medium, NodeConfig, SignerFaults, Simulation};

use crate::{
    flow_control::{MINER, create_config, get_count, start_traffic},
    signer_faults::{create_faults, create_outages, run_checked},
    status::{get_stop_safety, start_idle_simulation},
};

/// Three of seven signers restart, and two others report false pivot times.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a deposit waits for the downtime")]
fn open_defect_false_times_do_not_extend_the_delay_of_three_restarted_signers() {
    for seed in 0..8 {
        let outages = create_outages(3, Medium::Intact);
        let faults = SignerFaults { seed, outages, ..create_faults(Behavior::FalsePivotTimes, 0) };
        // These deposits are due after the quorum has returned.
        let wait_s = run_checked(&faults).report.compute_excess_wait(40_000_000..).max;
        assert!(wait_s < 10.0, "a deposit waits for the downtime: {wait_s} s with seed {seed}");
    }
}

/// The observer's links to members hold under 199 seats, so it needs lease proofs. Every link is slow.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the observer is never current; round_trip_ms is 2400")]
fn open_defect_observer_is_current_with_a_round_trip_of_2400_ms() {
    const SIGNER_COUNT: usize = 30;
    for round_trip_ms in [200, 2400] {
        let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(180));
        config.nodes.resize(SIGNER_COUNT + 10, NodeConfig::create_observer());
        config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        config.traffic.deposits_per_second = 0.0;
        config.site_delays = vec![vec![Duration::from_millis(round_trip_ms / 2)]];
        let mut simulation = Simulation::new(config);
        simulation.run_for(Duration::from_secs(60));
        assert!(simulation.query_status(0).unwrap().is_current());
        let is_current = |it: &mut Simulation| it.query_status(SIGNER_COUNT).unwrap().is_current();
        assert!(
            simulation.wait_until(Duration::from_secs(60), is_current),
            "the observer is never current; round_trip_ms is {round_trip_ms}"
        );
    }
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "stop_safety is unknown")]
fn open_defect_stop_safety_is_known_with_a_round_trip_of_4400_ms() {
    let mut simulation = start_idle_simulation();
    simulation.apply_action(Action::SetNodeLag { node: 1, lag: Duration::from_millis(2200) });
    simulation.run_for(Duration::from_secs(30));
    let is_unknown = |it: &mut Simulation| get_stop_safety(it, 1) == StopSafety::Unknown;
    assert!(!simulation.wait_until(Duration::from_secs(60), is_unknown), "stop_safety is unknown");
}

/// Signers 0 and 1 hold 99 seats, and are the only members that the only miner reaches. An observer relays its
/// blocks to the others.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the miner is limited; is_withheld is true")]
fn open_defect_members_that_withhold_acknowledgements_limit_no_miner() {
    for is_withheld in [false, true] {
        let mut config = create_config(1.0);
        config
            .nodes
            .iter_mut()
            .zip([49, 50, 100, 101])
            .for_each(|(node, stake)| node.stake = stake);
        config.nodes.push(NodeConfig::create_observer());
        let mut simulation = start_traffic(config, &[MINER], 2000.0);
        simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
            let is_cut = matches!((sender, receiver), (MINER, 2 | 3) | (2 | 3, MINER));
            let is_block = matches!(
                message,
                Message::Chain(DagMessage::Announce(_) | DagMessage::Response { .. })
            );
            let is_dropped = is_cut || (is_withheld && is_block && receiver < 2);
            (!is_dropped).then_some(Duration::ZERO)
        })));
        simulation.run_for(Duration::from_secs(19));
        let mined_count = get_count(&simulation, "mined_transactions");
        assert!(
            mined_count > 28_000,
            "the miner is limited; is_withheld is {is_withheld}, and {mined_count} of 32,000 transfers are mined"
        );
    }
}

/// A miner with 70% puts 29 transfers into each block, and links take 250 ms.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "max_checkpoint_transactions is 32")]
fn open_defect_miner_that_ignores_the_capacity_of_checkpoints_delays_no_deposit() {
    let (account, withholding_time) = (Attack::MINER_ACCOUNT, Duration::ZERO);
    let attack = Attack {
        strategy: Strategy::FullBlocks { account, withholding_time },
        hash_share: 0.7,
        has_malicious_seats: false,
        delay: Duration::from_secs(30),
        duration: Duration::from_secs(150),
        seed: 0,
    };
    for max_count in [4096, 32] {
        let mut config = attack.create_config();
        config.site_delays = vec![vec![Duration::from_millis(250)]];
        config.parameters.limits.max_checkpoint_transactions = max_count;
        let wait_s = attack.run_config(config).report.compute_excess_wait(100_000_000..).max;
        assert!(
            wait_s < 20.0,
            "a deposit waited {wait_s} s; max_checkpoint_transactions is {max_count}"
        );
    }
}
