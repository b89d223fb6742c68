//! Forged address records must not keep a signer from verifying blocks (rules S8 and S9).

use std::time::Duration;

use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const STEP: Duration = Duration::from_millis(20);
const STEP_COUNT: u64 = 2000;
const TRANSFERS_PER_STEP: u64 = 6;
/// The runtime runs a shorter verification on its event loop.
const MAX_INLINE_COST: Duration = Duration::from_micros(500);

/// Returns how many pivot blocks the signer lacks after 40 s.
///
/// Node 0 signs, and verifies bodies and records on one thread. Node 1 mines, and gets 300 transfers a second.
/// Node 0 gets conflicting ones, so it must verify each body.
/// Each second, one of the unstaked links that opened at the start sends `message_count` messages of forged
/// records, and closes.
fn measure_block_lag(message_count: usize) -> u64 {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 99;
    (network.genesis.parameters.term_length, network.link_delay) =
        (3600, Duration::from_millis(50));
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    network.run_for(40.0);
    network.engines[0].defer_jobs(|job| {
        matches!(job, Job::Verify(it) if it.priority == Priority::Chain && it.cost > MAX_INLINE_COST)
    });
    let mut peers = RawPeers::new(&mut network);
    let mut links =
        Vec::from_iter((0..STEP_COUNT / 50).map(|_| peers.open_link(&mut network, 0, None)));
    let entry_links = [0, 1].map(|index| peers.open_link(&mut network, index, None));
    let mut forged = network.create_address_record(1, get_node_id(200), get_address(200));
    let mut idle_time = Duration::ZERO;
    for step_index in 0..STEP_COUNT {
        for (link, amount) in entry_links.into_iter().zip(1..) {
            let nonces = step_index * TRANSFERS_PER_STEP..(step_index + 1) * TRANSFERS_PER_STEP;
            let transfers = Vec::from_iter(nonces.map(|it| network.create_transfer(it, amount)));
            link.send_message(&mut network, DagMessage::push_transactions(&transfers));
        }
        if step_index % 50 == 0 {
            let link = links.pop().unwrap();
            for _ in 0..message_count {
                let records = Vec::from_iter((0..MAX_ADDRESS_RECORDS).map(|_| {
                    forged.record.sequence += 1;
                    forged.clone()
                }));
                link.send_message(&mut network, LinkMessage::AddressRecords(records));
            }
            link.close(&mut network);
            links.iter().for_each(|link| link.send_message(&mut network, LinkMessage::Ping));
        }
        collect_messages(&mut network, STEP.as_secs_f64());
        idle_time = network.complete_verifications(0, idle_time + STEP);
    }
    let [signer_height, miner_height] = [0, 1].map(|it| network.get_status(it).tip_height);
    miner_height - signer_height
}

#[test]
fn signer_follows_the_miner_beside_forged_records_that_use_half_a_thread() {
    let lag = measure_block_lag(6);
    assert!(lag < 10, "the signer lacks {lag} blocks");
}

#[test]
fn signer_follows_the_miner_while_each_link_sends_a_burst_of_forged_records() {
    let lag = measure_block_lag(26);
    assert!(lag < 10, "the signer lacks {lag} blocks");
}
