//! Unstaked peers must not cancel every download from an unstaked miner (rule S7).

use std::ops::Range;

use pawl_certificate::{BlockId, Hash};
use pawl_chain::Block;
use pawl_engine::*;

use crate::{fetch_starvation::create_network, network::*, raw_peers::*};

const MINER: usize = 1;
const LINK_COUNT: usize = 16;

/// Returns a child of `parent` for each of `nonces`. Each has a body, and references the one before.
fn create_siblings(network: &Network, parent: BlockId, nonces: Range<u64>) -> Vec<Block> {
    let mut blocks = Vec::<Block>::new();
    for nonce in nonces {
        let references = Vec::from_iter(blocks.last().map(|it| get_block_id(it).hash));
        blocks.push(create_block(parent, &references, vec![network.create_transfer(nonce, 1)]));
    }
    blocks
}

/// Appends a child of `parent` that references the `blocks` at `indexes`.
fn append_child(mut blocks: Vec<Block>, parent: BlockId, indexes: &[usize]) -> Vec<Block> {
    let mut references = Vec::from_iter(indexes.iter().map(|it| get_block_id(&blocks[*it]).hash));
    references.sort();
    blocks.push(create_block(parent, &references, Vec::new()));
    blocks
}

/// Node 0 signs, and node 1 mines. The round trip is 100 ms, and no frame is lost.
///
/// The attacker gives the miner a block whose epoch has `sibling_count` dead blocks, so the signer must
/// download those. Its 16 links answer each request for headers with 66, and send no body. A
/// further link announces an orphan and reconnects every 20 ms.
fn expect_finality_beside_large_downloads(sibling_count: usize) {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..LINK_COUNT).map(|_| peers.open_link(&mut network, 0, None)));
    let miner_link = peers.open_link(&mut network, MINER, None);
    collect_messages(&mut network, 1.0);

    let dag = network.engines[0].get_dag();
    let old_block = BlockId { height: 1, hash: dag.get_pivot_hash(1).unwrap().unwrap() };
    let tip = dag.get_tip();
    let shared_blocks = create_siblings(&network, old_block, 1000..1064);
    let decoys = Vec::from_iter((1..=LINK_COUNT as u64).map(|index| {
        let mut blocks = create_siblings(&network, old_block, 2000 + index..2001 + index);
        blocks.extend(shared_blocks.iter().cloned());
        let orphan =
            create_block(BlockId { height: index << 20, hash: Hash([1; 32]) }, &[], vec![]);
        (orphan, append_child(blocks, tip, &[0, 64]))
    }));
    let siblings = create_siblings(&network, old_block, 3000..3000 + sibling_count as u64);
    let epoch =
        append_child(siblings, network.engines[MINER].get_dag().get_tip(), &[sibling_count - 1]);
    for (link, (orphan, _)) in links.iter().zip(&decoys) {
        link.send_message(&mut network, create_announcement(orphan));
    }
    let orphan = create_block(BlockId { height: 1 << 40, hash: Hash([1; 32]) }, &[], Vec::new());
    let mut start_height = 0;
    for step_index in 0..7500 {
        match step_index {
            0 => miner_link.send_message(&mut network, create_announcement(epoch.last().unwrap())),
            4500 => start_height = network.get_status(0).checkpoint_height,
            _ => {}
        }
        // Each start of a download applies the limit. The signer restarts the cancelled ones by itself.
        let new_link = peers.open_link(&mut network, 0, None);
        new_link.send_message(&mut network, create_announcement(&orphan));
        for (link, message) in collect_messages(&mut network, 0.02) {
            let Message::Chain(DagMessage::Request { id, request }) = message else { continue };
            let response = match (links.iter().position(|other| *other == link), &request) {
                (Some(index), Request::Epochs { .. }) => {
                    create_response(&request, &decoys[index].1)
                }
                _ if link == miner_link => create_response(&request, &epoch),
                _ => continue,
            };
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
        new_link.close(&mut network);
    }
    let (signer, miner) = (network.get_status(0), network.get_status(MINER));
    assert!(
        signer.checkpoint_height > start_height && signer.tip_height + 4 >= miner.tip_height,
        "{} checkpoints in the last 60 s; the signer's tip_height is {}, the miner's {}",
        signer.checkpoint_height - start_height,
        signer.tip_height,
        miner.tip_height,
    );
}

#[test]
fn signer_fetches_an_epoch_of_41_blocks_beside_large_downloads() {
    expect_finality_beside_large_downloads(40);
}

#[test]
fn signer_fetches_an_epoch_of_71_blocks_beside_large_downloads() {
    expect_finality_beside_large_downloads(70);
}
