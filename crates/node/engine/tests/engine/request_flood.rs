//! Members that exhaust a miner's quota for requests (rule S9) must not keep its blocks from the signers.

use std::time::Duration;

use pawl_certificate::{Amount, BlockId};
use pawl_chain::{AccountKey, Action};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const STEP_SECONDS: f64 = 0.02;
const RUN_TIME: Duration = Duration::from_secs(120);

/// Returns by how many blocks the signer, node 0, trails the miner, node 1, after `RUN_TIME`.
///
/// With 25% of the hash power, the attacker gives only the miner side blocks of 1.9 MB. The miner references
/// them, so the signer must fetch them from it. Each of `member_count` members has two links to the miner,
/// on which it requests one transaction of such a block.
fn measure_block_lag(member_count: usize) -> u64 {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 10_000);
    network.stake_keys(100);
    network.genesis.stakes[0].amount.0 *= 201;
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|config| config.hash_rate = 1.5 * DIFFICULTY as f64);
    network.run_for(10.0);
    let mut peers = RawPeers::new(&mut network);
    let miner_link = peers.open_link(&mut network, 1, None);
    let member_links = Vec::from_iter((2..2 + 2 * member_count).map(|index| {
        peers.hello.instance_id = index as u64;
        peers.hello.advertised_address.set_port(index as u16);
        peers.open_link(&mut network, 1, Some(index / 2))
    }));
    let (sender, chain_id) = (AccountKey::derive_test_key(50), network.genesis.compute_chain_id());
    let (recipient, memo) = (sender.get_address(), "x".repeat(128));
    let action = Action::Transfer { recipient, amount: Amount(1), memo };
    let (mut requesters, mut hashes) = (member_links.iter().cycle(), Vec::new());
    for id in (0..).take((RUN_TIME.as_secs_f64() / STEP_SECONDS) as usize) {
        if id % 100 == 0 {
            let dag = network.engines[1].get_dag();
            let height = dag.get_tip().height - 2;
            let fork = BlockId { height, hash: dag.get_pivot_hash(height).unwrap().unwrap() };
            // One transfer stands for 7,000, to save their verification. No mempool admits it.
            let transfer = sender.sign_transaction(&chain_id, id.into(), action.clone());
            let block = create_block(fork, &[], vec![transfer; 7000]);
            hashes = vec![get_block_id(&block).hash];
            publish_epoch(&mut network, miner_link, &[block]);
        }
        for link in requesters.by_ref().take(10) {
            let request = Request::Bodies { hashes: hashes.clone() };
            link.send_message(&mut network, DagMessage::Request { id, request });
        }
        collect_messages(&mut network, STEP_SECONDS);
    }
    network.get_status(1).tip_height - network.get_status(0).tip_height
}

#[test]
fn signer_follows_a_miner_that_99_members_flood_with_requests() {
    for (member_count, max_lag) in [(0, 4), (99, 40)] {
        let lag = measure_block_lag(member_count);
        assert!(lag <= max_lag, "beside {member_count} members, the signer trails by {lag} blocks");
    }
}
