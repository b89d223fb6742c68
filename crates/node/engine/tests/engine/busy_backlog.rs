//! A node that trails a busy chain requests several bodies per round trip (rule S7).

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Block, GenesisAccount};
use pawl_engine::*;

use crate::{funded_flood::create_transfer, network::*, raw_peers::*};

const BLOCK_COUNT: u64 = 30;
const CLIENT: u64 = 10;

/// Returns the round trips in which a node fetches `BLOCK_COUNT` blocks from a member that sends one body
/// per response, while it admits `transfer_count` transfers per round trip of 100 ms.
fn count_round_trips(transfer_count: u64) -> u64 {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    let address = AccountKey::derive_test_key(CLIENT).get_address();
    network.genesis.accounts.push(GenesisAccount { address, balance: Amount(1 << 30) });
    network.add_node(|config| config.hash_rate = 0.0);
    network.run_for(5.0);
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, Some(1));
    let (mut tip, mut blocks) = (network.engines[0].get_dag().get_tip(), Vec::<Block>::new());
    for nonce in 0..BLOCK_COUNT {
        blocks.push(create_block(tip, &[], vec![create_transfer(&network, [50, 50], nonce, 1)]));
        tip = get_block_id(&blocks[nonce as usize]);
    }
    // The node's average rate needs these steps to rise.
    let first_step = 10;
    for step in 0..200 {
        let nonces = step * transfer_count..(step + 1) * transfer_count;
        let transfers =
            Vec::from_iter(nonces.map(|it| create_transfer(&network, [CLIENT, CLIENT], it, 1)));
        network.engines[0].submit_transactions(network.now, &transfers).unwrap();
        if step == first_step {
            link.send_message(&mut network, create_announcement(blocks.last().unwrap()));
        }
        for (_, message) in collect_messages(&mut network, 0.1) {
            if let Message::Chain(DagMessage::Request { id, request }) = message {
                let mut response = create_response(&request, &blocks);
                match &mut response {
                    Response::Bodies(bodies) => bodies.truncate(1),
                    Response::ShortIds(bodies) => bodies.truncate(1),
                    _ => {}
                }
                link.send_message(&mut network, DagMessage::Response { id, response });
            }
        }
        if network.engines[0].get_dag().get_tip() == tip {
            return step - first_step;
        }
    }
    panic!("the node has not fetched {BLOCK_COUNT} blocks within 20 s");
}

#[test]
fn only_a_busy_node_requests_bodies_ahead() {
    let [quiet_count, busy_count] = [1, 1200].map(count_round_trips);
    assert!(quiet_count > BLOCK_COUNT, "a quiet node took {quiet_count} round trips");
    // Without requests ahead, short ids and transactions take two round trips per block.
    assert!(busy_count < BLOCK_COUNT, "a busy node took {busy_count} round trips");
}
