//! The loss of the only copy of a required block (rule I9).

use std::{sync::Arc, time::Duration};

use pawl_adversary::{MinerConfig, SignerConfig, Strategy};
use pawl_agreement::VoterMessage;
use pawl_certificate::{Checkpoint, Hash, PROTOCOL_VERSION};
use pawl_engine::{DagMessage, Message};
use pawl_sim::{Action, Config, Medium, NodeConfig, Role, Simulation};
use rayon::prelude::*;

const DELAY: Duration = Duration::from_secs(10);

/// Returns whether node 1 has executed a requirement for a block that only node 0 has.
fn is_required_block_unreplicated(simulation: &mut Simulation) -> bool {
    let checkpoints = simulation.get_engine(1).unwrap().get_checkpoints();
    checkpoints.get_executed().required_block.is_some_and(|hash| {
        (1..3).all(|node| {
            simulation.get_engine(node).unwrap().get_dag().get_status(&hash).unwrap().is_none()
        })
    })
}

fn is_block_data(message: &Message) -> bool {
    matches!(message, Message::Chain(DagMessage::Announce(_) | DagMessage::Response { .. }))
}

fn count_withdrawals(simulation: &mut Simulation) -> usize {
    let chain = simulation.get_engine(0).unwrap().get_certificates();
    let checkpoints = chain.scan_certificates(1, usize::MAX).unwrap().into_iter();
    checkpoints
        .filter(|it| it.checkpoint.block_count == 0 && it.checkpoint.required_block.is_none())
        .count()
}

/// Returns a network 200 s after it has lost the only copy of its required block.
fn lose_required_block(version: u16, seed: u64) -> Simulation {
    // Node 0 is a quorum by itself and the only honest miner, and node 2 censors.
    let mut config = Config { seed, ..Config::with_equal_signers(2, DELAY) };
    (config.genesis_version, config.parameters) = (version, config.parameters.to_version(version));
    (config.nodes[0].stake, config.nodes[0].block_rate, config.nodes[1].block_rate) =
        (900, 0.4, 0.0);
    config.nodes.push(NodeConfig::create_malicious_miner(MinerConfig::new(Strategy::Censor), 1.6));
    let mut simulation = Simulation::new(config);
    simulation.run_for(DELAY);
    simulation.set_frame_filter(Some(Box::new(|_, sender, _, message| {
        (sender != 0 || !is_block_data(message)).then_some(Duration::ZERO)
    })));
    assert!(simulation.wait_until(20 * DELAY, is_required_block_unreplicated), "set-up failed");
    simulation.apply_action(Action::Kill { node: 0 });
    simulation.apply_action(Action::Start { node: 0, disk: Medium::Empty, guard: Medium::Intact });
    simulation.apply_action(Action::Heal);
    simulation.run_for(20 * DELAY);
    simulation
}

#[test]
fn finality_resumes_after_the_loss_of_the_only_copy_of_a_required_block() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut simulation = lose_required_block(PROTOCOL_VERSION, seed);
        let height = simulation.get_final_height();
        simulation.run_for(10 * DELAY);
        assert!(
            simulation.get_final_height() > height,
            "finality has not resumed with seed {seed}: {}",
            simulation.describe_nodes()
        );
        assert_eq!(count_withdrawals(&mut simulation), 1, "seed {seed}");
    });
}

#[test]
fn version_4_withdraws_no_requirement() {
    assert_eq!(count_withdrawals(&mut lose_required_block(4, 0)), 0);
}

/// Runs for `duration`, in which each proposal of a malicious node is a withdrawal.
fn propose_withdrawals(simulation: &mut Simulation, duration: Duration) {
    let step = Duration::from_millis(100);
    for _ in 0..duration.as_millis() / step.as_millis() {
        let parent = simulation.get_engine(0).unwrap().get_election().get_context().parent.clone();
        simulation.set_message_rewriter(Some(Box::new(move |message| {
            if let Message::Voter(message) = message
                && let VoterMessage::Proposal(proposal) = Arc::make_mut(message)
            {
                (proposal.signature, proposal.prepare_quorum) = (None, None);
                proposal.checkpoint = Checkpoint {
                    pivot_hash: parent.pivot_hash,
                    pivot_height: parent.pivot_height,
                    block_count: 0,
                    receipt_count: 0,
                    receipts_root: Hash::ZERO,
                    required_block: None,
                    round: proposal.round,
                    ..proposal.checkpoint.clone()
                };
            }
        })));
        simulation.run_for(step);
    }
}

/// Returns `honest_stakes`, a malicious signer with `malicious_stake` and a censor, once defense has started.
/// Node 0 is the only honest miner.
fn start_defense(honest_stakes: &[u64], malicious_stake: u64, term_length: u64) -> Simulation {
    let mut config = Config::with_equal_signers(1, DELAY);
    config.parameters.term_length = term_length;
    config.nodes = honest_stakes.iter().map(|it| NodeConfig::create_signer(*it, 0.0)).collect();
    config.nodes[0].block_rate = 0.6;
    let role = Role::MaliciousSigner(SignerConfig::default());
    config.nodes.push(NodeConfig { role, ..NodeConfig::create_signer(malicious_stake, 0.0) });
    config.nodes.push(NodeConfig::create_malicious_miner(MinerConfig::new(Strategy::Censor), 1.4));
    let mut simulation = Simulation::new(config);
    assert!(simulation.wait_until(20 * DELAY, |it| it.get_outcome().defense_start.is_some()));
    simulation
}

/// Node 1 has 99 seats, and receives no block.
#[test]
fn malicious_proposer_withdraws_no_requirement_whose_block_an_honest_signer_lacks() {
    let mut simulation = start_defense(&[102, 99], 99, 1_000_000);
    simulation.set_frame_filter(Some(Box::new(|_, _, receiver, message| {
        (receiver != 1 || !is_block_data(message)).then_some(Duration::ZERO)
    })));
    simulation.run_for(DELAY / 2);
    propose_withdrawals(&mut simulation, 40 * DELAY);
    assert_eq!(count_withdrawals(&mut simulation), 0);
    simulation.set_message_rewriter(None);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

/// Node 1 takes nearly all seats at a handoff, and from just before it receives no block for `block_delay`.
fn count_withdrawals_after_handoff(block_delay: Duration) -> usize {
    let mut simulation = start_defense(&[900, 0], 100, 40);
    simulation.apply_action(Action::LockStake { node: 1, stake: 100_000, private_miner: None });
    let key = simulation.get_public_key(1).unwrap();
    let is_handoff_near = |simulation: &mut Simulation| {
        let election = simulation.get_engine(0).unwrap().get_election();
        election.get_upcoming_committee().is_some_and(|committee| {
            committee.find_member(&key).is_some()
                && election.get_context().parent.height + 5 >= committee.get_record().first_height
        })
    };
    assert!(simulation.wait_until(60 * DELAY, is_handoff_near), "set-up failed");
    let end_time = simulation.get_time() + block_delay;
    simulation.set_frame_filter(Some(Box::new(move |time, _, receiver, message| {
        (receiver != 1 || time > end_time || !is_block_data(message)).then_some(Duration::ZERO)
    })));
    propose_withdrawals(&mut simulation, block_delay + 6 * DELAY);
    count_withdrawals(&mut simulation)
}

#[test]
fn new_committee_waits_two_minutes_for_a_required_block() {
    let delays = [110, 150].map(Duration::from_secs);
    assert_eq!(delays.map(count_withdrawals_after_handoff), [0, 1]);
}
