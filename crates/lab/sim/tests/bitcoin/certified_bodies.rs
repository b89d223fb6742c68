//! A wrong body under the header of a certified block must not keep a node from that block (rule B14).

use std::time::Duration;

use pawl_bitcoin::{BitcoinMessage, NodeRequest, NodeResponse, NodeRole, RawBlock, Response};
use pawl_sim::{
    Medium, NodeConfig, Partition,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation},
};

use crate::{create_config, get_status, seconds};

const VICTIM: usize = 0;
const ATTACKER: usize = 1;
const MINER: usize = 2;
const STEP: Duration = Duration::from_millis(100);

/// Returns the header of the block that the victim needs next, with a body that does not decode.
fn create_wrong_block(simulation: &BitcoinSimulation) -> RawBlock {
    let height = simulation.get_node(VICTIM, NodeRole::Enforcing).get_tip().height + 1;
    let mut node = simulation.get_node(MINER, NodeRole::Enforcing).restart_with_reindex();
    let hashes = Vec::from_iter(node.get_active_hash(height));
    let NodeResponse::Blocks(blocks) = node.execute_request(NodeRequest::GetBlocks(hashes)) else {
        unreachable!("GetBlocks returns blocks")
    };
    RawBlock(blocks.first().and_then(Option::as_ref).map_or(&[0; 90][..], |it| &it.0[..90]).into())
}

/// Returns how many blocks become final in the second minute after the victim's links recover.
///
/// The victim has 60 seats, the miner 141 and the attacker 99, at a round trip of 600 ms. The victim
/// misses 10 s of frames. The attacker then stops voting, and for `attack_time` answers each request
/// with [`create_wrong_block`].
fn count_final_blocks(attack_time: Duration, seed: u64) -> u64 {
    let mut config = create_config(seconds(3), 0).base;
    config.seed = seed;
    config.nodes = [(60, 0.0), (99, 0.0), (141, 2.0)]
        .map(|(stake, block_rate)| NodeConfig::create_signer(stake, block_rate))
        .into();
    config.site_delays = vec![vec![Duration::from_millis(300)]];
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(BitcoinConfig::from(config));
    // `SendMessage` uses the victim's oldest link.
    simulation.apply_action(BitcoinAction::Kill { machine: MINER, is_power_loss: false });
    simulation.run_for(seconds(5));
    simulation.apply_action(BitcoinAction::Start { machine: MINER, disk: Medium::Intact });
    simulation.run_for(seconds(15));
    for (is_one_way, duration) in [(false, seconds(10)), (true, seconds(3))] {
        let partition = Partition { sides: vec![0, 1, 1], is_one_way, holds_frames: false };
        simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
        simulation.run_for(duration);
    }
    simulation.apply_action(BitcoinAction::Pause { machine: ATTACKER, duration: seconds(300) });
    simulation.apply_action(BitcoinAction::SetPartition(None));
    let (start_time, mut heights) = (simulation.get_time(), Vec::new());
    for _ in 0..2 {
        for _ in 0..600 {
            if simulation.get_time() < start_time + attack_time {
                let response = Response::Blocks(vec![create_wrong_block(&simulation)]);
                // The test does not know the id of the request.
                for id in (0..400).rev() {
                    let message = BitcoinMessage::Response { id, response: response.clone() };
                    simulation
                        .apply_action(BitcoinAction::SendMessage { machine: VICTIM, message });
                }
            }
            simulation.run_for(STEP);
            assert!(
                !get_status(&simulation, VICTIM).work_chain.unwrap().is_certified_block_rejected
            );
        }
        heights.push(get_status(&simulation, MINER).finalized_height);
    }
    heights[1] - heights[0]
}

fn assert_finality_resumes(attack_time: Duration) {
    for seed in 0..4 {
        let block_count = count_final_blocks(attack_time, seed);
        assert!(block_count > 60, "{block_count} blocks became final with seed {seed}");
    }
}

#[test]
fn finality_resumes_once_a_signer_has_fetched_the_certified_blocks() {
    assert_finality_resumes(Duration::ZERO);
}

#[test]
fn finality_resumes_after_a_wrong_body_of_a_certified_block() {
    assert_finality_resumes(seconds(5));
}

#[test]
fn finality_resumes_while_a_faster_link_keeps_sending_wrong_bodies() {
    assert_finality_resumes(seconds(120));
}
