//! Verifications that store no block must not defer the download of a valid one forever (rule S7).

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::{Amount, BlockId, Hash};
use pawl_chain::{AccountKey, Action};
use pawl_engine::*;

use crate::{fetch_starvation::add_signer_and_miner, network::*, raw_peers::*};

/// What the attacker's links serve the signer.
#[derive(Clone, Copy, PartialEq)]
enum Decoy {
    /// One of two blocks with a forged signature.
    InvalidBlock,
    /// The same, and then the valid block.
    InvalidAndValidBlock,
    /// The valid block. The link closes before the verdict.
    ValidBlock,
    /// As `InvalidAndValidBlock`. Every 3 s, the attacker also gives the miner a child of the checkpoint.
    InvalidAndValidBlockWithLeaves,
}

/// Node 0 signs, and node 1 mines. A verification on node 0 takes 30 ms. Finality must never pause for
/// 30 s in 180 s.
///
/// The attacker gives the miner one valid block, whose announcement is lost. For each verification, a
/// new unstaked link serves `decoy`.
fn expect_finality_beside_verifications(decoy: Decoy, is_miner_member: bool) {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 9;
    network.signer_count = 1 + usize::from(is_miner_member);
    let mut network = add_signer_and_miner(network);
    let mut peers = RawPeers::new(&mut network);
    let miner_link = peers.open_link(&mut network, 1, None);
    let tip = network.engines[0].get_dag().get_tip();
    // No mempool admits a transfer of this account, which has no balance.
    let sender = AccountKey::derive_test_key(50);
    let chain_id = network.genesis.compute_chain_id();
    let create_child = |parent, chain_id: Hash, nonce| {
        let (recipient, memo) = (sender.get_address(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), memo };
        create_block(parent, &[], vec![sender.sign_transaction(&chain_id, nonce, action)])
    };
    let valid_block = create_child(tip, chain_id, 0);
    let offers = [1, 2].map(|index| {
        let mut epoch = Vec::new();
        epoch.extend((decoy != Decoy::ValidBlock).then(|| create_child(tip, Hash::ZERO, index)));
        epoch.extend((decoy != Decoy::InvalidBlock).then(|| valid_block.clone()));
        let mut references = Vec::from_iter(epoch.iter().map(|it| get_block_id(it).hash));
        references.sort();
        epoch.push(create_block(tip, &references, Vec::new()));
        (create_block(BlockId { height: index << 20, hash: Hash([1; 32]) }, &[], vec![]), epoch)
    });
    network.drops_frames = true;
    publish_epoch(&mut network, miner_link, &[valid_block]);

    network.engines[0].defer_jobs(|job| matches!(job, Job::Verify(_)));
    let (mut stall_timer, mut links) = (StallTimer::new(&network), VecDeque::new());
    let (mut held_responses, mut leaves) = (Vec::<(RawLink, DagMessage)>::new(), Vec::new());
    for (step_index, (orphan, epoch)) in offers.iter().cycle().take(6000).enumerate() {
        network.drops_frames = step_index < 5;
        if decoy == Decoy::InvalidAndValidBlockWithLeaves && step_index % 100 == 99 {
            let parent = network.engines[0].get_dag().get_checkpoint();
            let leaf = create_child(parent, chain_id, step_index as u64);
            miner_link.send_message(&mut network, create_announcement(&leaf));
            leaves = vec![leaf];
        }
        // The previous link's response starts the next verification, and the new link's is held.
        for (link, message) in mem::take(&mut held_responses) {
            link.send_message(&mut network, message);
        }
        let new_link = peers.open_link(&mut network, 0, None);
        links.push_back((new_link, epoch));
        for round_index in 0..4 {
            for (link, message) in collect_messages(&mut network, 0.0) {
                let Message::Chain(DagMessage::Request { id, request }) = message else { continue };
                let epoch = links.iter().find(|it| it.0 == link).map_or(&leaves, |it| it.1);
                let is_held = link == new_link
                    && matches!(request, Request::Epochs { .. }) == (decoy == Decoy::ValidBlock);
                let message =
                    DagMessage::Response { id, response: create_response(&request, epoch) };
                match is_held {
                    true => held_responses.push((link, message)),
                    false => link.send_message(&mut network, message),
                }
            }
            if round_index == 1 {
                new_link.send_message(&mut network, create_announcement(orphan));
            }
        }
        network.run_for(0.03);
        if let Some((link, _)) = links.pop_front_if(|it| it.0 != new_link) {
            link.close(&mut network);
        }
        network.run_for(0.0);
        network.engines[0].run_deferred_jobs(network.now).unwrap();
        stall_timer.sample_height(&network);
    }
    let stall = stall_timer.longest_stall;
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}

#[test]
fn invalid_bodies_do_not_stall_finality() {
    expect_finality_beside_verifications(Decoy::InvalidBlock, false);
}

#[test]
fn invalid_bodies_before_a_valid_block_do_not_defer_an_untrusted_miner() {
    expect_finality_beside_verifications(Decoy::InvalidAndValidBlock, false);
}

#[test]
fn invalid_bodies_before_a_valid_block_do_not_defer_a_member() {
    expect_finality_beside_verifications(Decoy::InvalidAndValidBlock, true);
}

#[test]
fn links_that_close_before_the_verdict_on_a_valid_block_do_not_defer_a_member() {
    expect_finality_beside_verifications(Decoy::ValidBlock, true);
}

/// A request for a leaf's transactions must not restart the wait after which the miner is asked for bodies.
#[test]
fn leaves_that_a_member_relays_do_not_defer_its_other_offers() {
    expect_finality_beside_verifications(Decoy::InvalidAndValidBlockWithLeaves, true);
}
