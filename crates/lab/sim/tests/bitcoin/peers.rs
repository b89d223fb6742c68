//! A peer that sends invalid and extreme messages.

use std::time::Duration;

use pawl_bitcoin::{BitcoinMessage, NodeRole, RawBlock, RawTransaction, Request, Response};
use pawl_bitcoin_model::BlockBuilder;
use pawl_certificate::{BlockId, Hash, hash_value};
use pawl_sim::{
    Config, Medium, NodeConfig,
    bitcoin::{BitcoinAction, BitcoinConfig, BitcoinSimulation},
};

use crate::{create_config, finish_run, get_status, seconds};

/// Returns messages about `tip` that differ for each `index`.
fn create_messages(tip: BlockId, index: u32) -> Vec<BitcoinMessage> {
    let hash = hash_value("test", &index);
    let (id, block) = BlockBuilder::new(tip, u32::MAX - index).mine_block();
    let truncated = RawBlock(block.0[..90].into());
    let requests = [
        Request::Headers { tip: Some(tip.hash), first_height: u64::MAX, count: u16::MAX },
        Request::Headers { tip: None, first_height: 0, count: u16::MAX },
        Request::Blocks { hashes: vec![tip.hash; 128], offset: u32::MAX },
        Request::Blocks { hashes: vec![hash; 128], offset: 0 },
        Request::Blocks { hashes: Vec::new(), offset: 0 },
    ];
    let mut messages = vec![
        BitcoinMessage::Block { height: id.height, block: truncated },
        BitcoinMessage::Announce {
            block: BlockId { height: u64::MAX, hash },
            parent_hash: tip.hash,
        },
        BitcoinMessage::Announce { block: BlockId { height: 0, hash }, parent_hash: Hash::ZERO },
        BitcoinMessage::Response {
            id: index,
            response: Response::BlockPart { bytes: vec![], is_last: true },
        },
        BitcoinMessage::Transactions(vec![RawTransaction(hash.0.into()); 256]),
    ];
    messages.extend(requests.map(|request| BitcoinMessage::Request { id: index, request }));
    messages.rotate_left(index as usize % 10);
    messages
}

#[test]
fn flood_of_invalid_messages_costs_the_node_bounded_work_and_delays_no_deposit() {
    let mut simulation = BitcoinSimulation::new(create_config(seconds(3), 0));
    simulation.run_for(seconds(10));
    let (request_count, stored_bytes) = (
        simulation.get_outcome().messages.get_count("node_requests"),
        simulation.count_disk_bytes(0),
    );
    for index in 0..5000 {
        for message in create_messages(simulation.get_node(0, NodeRole::Enforcing).get_tip(), index)
        {
            simulation.apply_action(BitcoinAction::SendMessage { machine: 0, message });
        }
        simulation.run_for(Duration::from_millis(2));
    }
    let added_count = simulation.get_outcome().messages.get_count("node_requests") - request_count;
    assert!(added_count < 2000, "50,000 messages caused {added_count} requests");
    assert!(simulation.count_disk_bytes(0) < stored_bytes + 100_000);
    assert!(get_status(&simulation, 0).finality_lag_ms < 3000);
    let wait = finish_run(simulation).report.compute_excess_wait(10_000_000..);
    assert!(wait.max < 5.0, "{wait:?}");
}

#[test]
fn requests_for_transactions_outside_the_mempool_cause_no_call_to_the_node() {
    let count_calls = |request_count: usize| {
        let mut config = create_config(seconds(3), 0);
        config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        config.base.traffic.deposits_per_second = 0.0;
        let mut simulation = BitcoinSimulation::new(config);
        simulation.run_for(seconds(10));
        for index in 0..500 {
            if index < request_count {
                let message = BitcoinMessage::GetTransactions(vec![Hash::ZERO; 64]);
                simulation.apply_action(BitcoinAction::SendMessage { machine: 0, message });
            }
            simulation.run_for(Duration::from_millis(20));
        }
        simulation.get_outcome().messages.get_count("node_requests")
    };
    let (idle_count, flooded_count) = (count_calls(0), count_calls(500));
    // The requests can shift the periodic calls.
    assert!(flooded_count < idle_count + 20, "{flooded_count} calls, and {idle_count} when idle");
}

/// Machine 0 is the only signer, machine 1 an unstaked peer, and machine 2 the miner. Once a minute,
/// machine 1 offers a block that does not exist, sends its first part, and stays silent.
fn expect_large_block_to_become_final(sends_first_part: bool) {
    let mut config = create_config(seconds(3), 0);
    config.base.nodes.truncate(1);
    config.base.nodes[0].block_rate = 0.0;
    config.base.nodes.extend(vec![NodeConfig::create_observer(); 2]);
    config.base.traffic.deposits_per_second = 0.0;
    let config = BitcoinConfig::from(config.base);
    let anchor_height = config.anchor_height;
    let mut simulation = BitcoinSimulation::new(config);
    simulation.apply_action(BitcoinAction::Kill { machine: 2, is_power_loss: false });
    simulation.run_for(seconds(5));
    simulation.apply_action(BitcoinAction::Start { machine: 2, disk: Medium::Intact });
    simulation.run_for(seconds(5));
    // The process of machine 1 answers no request from now on.
    simulation.apply_action(BitcoinAction::Pause { machine: 1, duration: seconds(300) });
    let send_message = |simulation: &mut BitcoinSimulation, message| {
        simulation.apply_action(BitcoinAction::SendMessage { machine: 0, message });
        simulation.run_for(Duration::ZERO);
    };
    let tip = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let block = BlockId { height: tip.height + 1, hash: Hash([1; 32]) };
    for step in 0..12 {
        send_message(&mut simulation, BitcoinMessage::Announce { block, parent_hash: tip.hash });
        simulation.run_for(Duration::from_millis(10));
        // The test does not know the id of the request.
        for id in (0..200).rev().filter(|_| sends_first_part && step % 3 == 0) {
            let response = Response::BlockPart { bytes: vec![0; 4_000_000], is_last: false };
            send_message(&mut simulation, BitcoinMessage::Response { id, response });
        }
        if step == 0 {
            simulation
                .apply_action(BitcoinAction::MineLargeBlock { machine: 2, byte_count: 9_000_000 });
        }
        simulation.run_for(seconds(20));
    }
    let heights = [0, 2].map(|machine| get_status(&simulation, machine).tip_height);
    assert_eq!(heights, [anchor_height + 1; 2]);
    assert_eq!(get_status(&simulation, 0).finalized_height, anchor_height + 1);
}

#[test]
fn silent_peer_does_not_delay_a_block_that_comes_in_parts() {
    expect_large_block_to_become_final(false);
}

#[test]
fn peer_that_sends_one_part_does_not_block_every_other_large_block() {
    expect_large_block_to_become_final(true);
}

/// Before MWEB is active, Litecoin Core 0.21.2 stores such a copy, and treats the outputs as immature.
#[test]
fn stray_mweb_marker_of_a_peer_does_not_reach_the_node() {
    let mut config = create_config(seconds(10), 0);
    config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    let mut simulation = BitcoinSimulation::new(config);
    simulation.run_for(seconds(6));
    let anchor = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let (id, block) = simulation.create_block(anchor, Vec::new());
    // The header, the count of transactions and the coinbase's version; then its inputs and outputs.
    let (start, rest) = block.0.split_at(85);
    let (middle, lock_time) = rest.split_at(rest.len() - 4);
    let block = RawBlock([start, &[0, 8], middle, &[0], lock_time].concat().into());
    let message = BitcoinMessage::Block { height: id.height, block };
    simulation.apply_action(BitcoinAction::SendMessage { machine: 0, message });
    simulation.run_for(seconds(15));
    assert_eq!(get_status(&simulation, 3).finalized_hash, id.hash);
}

/// Machine 0 holds the quorum. `member_count` members offer it a block that does not exist, send seven parts
/// each, and stay silent. The last machine, which has no stake, then mines a block of four parts.
fn expect_finality_beside_members_that_hold_parts(member_count: usize) {
    let miner = member_count + 1;
    let mut config = Config::with_equal_signers(1 + member_count, seconds(3));
    config.nodes[0].stake *= 20;
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.nodes.push(NodeConfig { outbound_peer_count: 12, ..NodeConfig::create_observer() });
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config.into());
    simulation.apply_action(BitcoinAction::Kill { machine: miner, is_power_loss: false });
    simulation.run_for(seconds(5));
    simulation.apply_action(BitcoinAction::Start { machine: miner, disk: Medium::Intact });
    simulation.run_for(seconds(5));
    assert_eq!(get_status(&simulation, 0).peer_count, miner);
    for machine in 1..=member_count {
        simulation.apply_action(BitcoinAction::Pause { machine, duration: seconds(300) });
    }
    let tip = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let mut request_ids = 0..;
    for peer_index in 0..member_count {
        let block = BlockId { height: tip.height + 1, hash: hash_value("test", &peer_index) };
        let parts = request_ids.by_ref().take(7).map(|id| {
            let bytes = vec![id as u8; 4_000_000];
            BitcoinMessage::Response { id, response: Response::BlockPart { bytes, is_last: false } }
        });
        let announcement = BitcoinMessage::Announce { block, parent_hash: tip.hash };
        for message in [announcement].into_iter().chain(parts) {
            simulation.apply_action(BitcoinAction::SendPeerMessage {
                machine: 0,
                peer_index,
                message,
            });
            simulation.run_for(Duration::from_millis(100));
        }
        // The request for the eighth part stays unanswered.
        request_ids.next();
    }
    simulation
        .apply_action(BitcoinAction::MineLargeBlock { machine: miner, byte_count: 13_000_000 });
    simulation.run_for(seconds(10));
    assert_eq!(get_status(&simulation, 0).finalized_height, tip.height + 1);
}

#[test]
fn members_that_hold_parts_do_not_cancel_the_fetch_from_an_unstaked_miner() {
    // The parts of five members exceed the limit.
    [2, 5].into_iter().for_each(expect_finality_beside_members_that_hold_parts);
}

/// Rule S12. The miner has no bootstrap address, and its link is not among the signer's oldest.
#[test]
fn link_that_delivers_blocks_outlasts_a_flood_of_dials() {
    const MINER: usize = 3;
    let mut config = Config::with_equal_signers(1, seconds(3));
    (config.nodes[0].block_rate, config.nodes[0].outbound_peer_count) = (0.0, 0);
    config.nodes.extend(vec![NodeConfig::create_observer(); MINER]);
    config.nodes[MINER].block_rate = 2.0;
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = BitcoinSimulation::new(config.into());
    for machine in 1..=MINER {
        simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
    }
    (0..600).for_each(|_| simulation.open_sybil_link(0));
    simulation.run_for(seconds(1));
    simulation.apply_action(BitcoinAction::Start { machine: MINER, disk: Medium::Intact });
    simulation.run_for(seconds(4));
    let (connections, status) = (simulation.list_connections(0), get_status(&simulation, 0));
    assert_eq!(connections.len(), 1);
    for dial_index in 0..5000 {
        simulation.open_sybil_link(0);
        simulation.run_for(Duration::from_millis(5));
        assert_eq!(simulation.list_connections(0), connections, "after dial {dial_index}");
    }
    assert!(get_status(&simulation, 0).finalized_height > status.tip_height);
}

#[test]
fn missing_block_that_a_member_has_announced_counts_as_lag() {
    let mut config = create_config(seconds(3), 0);
    config.base.nodes.truncate(2);
    let mut simulation = BitcoinSimulation::new(config.base.into());
    simulation.run_for(seconds(10));
    for machine in 0..2 {
        simulation.apply_action(BitcoinAction::SetBlockRate { machine, block_rate: 0.0 });
    }
    simulation.run_for(seconds(10));
    assert_eq!(get_status(&simulation, 0).finality_lag_ms, 0);
    simulation.apply_action(BitcoinAction::Pause { machine: 1, duration: seconds(300) });
    let tip = simulation.get_node(0, NodeRole::Enforcing).get_tip();
    let (block, _) = simulation.create_block(tip, Vec::new());
    let message = BitcoinMessage::Announce { block, parent_hash: tip.hash };
    simulation.apply_action(BitcoinAction::SendMessage { machine: 0, message });
    simulation.run_for(seconds(20));
    let lag_ms = get_status(&simulation, 0).finality_lag_ms;
    assert!((16_000..=17_000).contains(&lag_ms), "finality_lag_ms is {lag_ms}");
}
