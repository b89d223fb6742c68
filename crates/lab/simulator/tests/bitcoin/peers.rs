//! A peer that sends invalid and extreme messages.

use std::time::Duration;

use pawl_bitcoin::{BitcoinMessage, NodeRole, RawBlock, RawTransaction, Request, Response};
use pawl_bitcoin_model::BlockBuilder;
use pawl_certificate::{BlockId, Hash, hash_value};
use pawl_sim::bitcoin::{BitcoinAction, BitcoinSimulation};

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
        simulation.count_stored_bytes(0),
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
    assert!(simulation.count_stored_bytes(0) < stored_bytes + 100_000);
    assert!(get_status(&simulation, 0).finality_lag_ms < 3000);
    let wait = finish_run(simulation).report.compute_excess_wait(10_000_000..);
    assert!(wait.max < 5.0, "{wait:?}");
}
