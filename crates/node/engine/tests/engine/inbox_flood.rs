//! Gossip must neither displace a requested body from the inbox (rule S7), nor delay a request (rule S3).

use pawl_certificate::{Amount, BlockId, Hash, MAX_MEMO_BYTES};
use pawl_chain::{AccountKey, Action};
use pawl_engine::*;

use crate::{fetch_starvation::create_network, network::*, raw_peers::*};

/// Each takes 10 ms.
const STEP_COUNT: usize = 24_000;

/// Node 0 signs, and node 1 mines. Verifications on node 0 end every 60 ms: 16 batches of 500
/// signatures, on 8 cores.
///
/// The attacker gives the miner a block that references a dead one of 1.1 MB. 30 ms before each response
/// with that body, `link_count` new links each send one message of 140 KB with invalid signatures.
fn expect_finality_beside_bursts(link_count: u64) {
    let mut network = create_network();
    let sender = AccountKey::derive_test_key(0);
    let create_forgery = |nonce| {
        let (recipient, memo) = (sender.get_address(), "m".repeat(MAX_MEMO_BYTES));
        sender.sign_transaction(
            &Hash::ZERO,
            nonce,
            Action::Transfer { recipient, amount: Amount(1), memo },
        )
    };
    let batches = Vec::from_iter(
        (0..link_count)
            .map(|index| Vec::from_iter((500 * index..500 * (index + 1)).map(create_forgery))),
    );
    let mut peers = RawPeers::new(&mut network);
    let miner_link = peers.open_link(&mut network, 1, None);
    let dag = network.engines[0].get_dag();
    let old_block = BlockId { height: 1, hash: dag.get_pivot_hash(1).unwrap().unwrap() };
    let large_block = create_block(old_block, &[], vec![network.create_transfer(1 << 20, 1); 7300]);
    let block = create_block(dag.get_tip(), &[get_block_id(&large_block).hash], Vec::new());
    publish_epoch(&mut network, miner_link, &[large_block, block]);

    network.engines[0].defer_jobs(|job| matches!(job, Job::Verify(_)));
    let (mut start_height, mut burst_index, mut burst_count) = (0, STEP_COUNT, 0);
    for step_index in 0..STEP_COUNT {
        if step_index == STEP_COUNT - 6000 {
            start_height = network.get_status(0).checkpoint_height;
        }
        let is_request = |it: &_| matches!(it, (0, Event::BodiesRequested { .. }));
        if std::mem::take(&mut network.events).iter().any(is_request) {
            (burst_index, burst_count) = (step_index + 7, burst_count + 1);
        }
        for batch in batches.iter().filter(|_| burst_index == step_index) {
            let link = peers.open_link(&mut network, 0, None);
            link.send_message(&mut network, DagMessage::Transactions(batch.clone()));
        }
        collect_messages(&mut network, 0.01);
        if step_index % 6 == (burst_index + 5) % 6 {
            network.engines[0].run_deferred_jobs(network.now).unwrap();
        }
    }
    let (signer, miner) = (network.get_status(0), network.get_status(1));
    assert!(
        signer.checkpoint_height > start_height && signer.tip_height + 4 >= miner.tip_height,
        "{} checkpoints in the last 60 s, after {burst_count} bursts; the signer's tip_height is {}, the miner's {}",
        signer.checkpoint_height - start_height,
        signer.tip_height,
        miner.tip_height,
    );
}

#[test]
fn signer_fetches_a_large_body_beside_bursts_from_42_links() {
    expect_finality_beside_bursts(42);
}

#[test]
fn signer_fetches_a_large_body_beside_bursts_from_120_links() {
    expect_finality_beside_bursts(120);
}

/// Only this node can deliver its clients' transactions, also while it lacks the time for its peers' gossip.
#[test]
fn request_does_not_wait_for_the_announced_ids_of_its_link() {
    let mut network = Network::new(1);
    network.attach_peer(0, network.create_hello());
    let announce_ids =
        |index: u64| DagMessage::TransactionIds(Vec::from_iter(index << 10..(index + 1) << 10));
    let request = Request::Transactions { short_ids: vec![u64::MAX] };
    let messages = (0..100).map(announce_ids).chain([DagMessage::Request { id: 7, request }]);
    let messages = messages.map(Message::Chain).collect();
    network.queue_input(0, Input::Received { connection: SCRIPTED, messages });
    network.run_for(0.0);
    // Each slice ends with requests for the ids so far.
    let is_response = |message: &Message| match message {
        Message::Chain(DagMessage::Response { id: 7, .. }) => Some(true),
        Message::Chain(DagMessage::Request { .. }) => Some(false),
        _ => None,
    };
    let kinds = Vec::from_iter(network.scripted_inbox.iter().filter_map(is_response));
    assert_eq!(kinds[..2], [true, false]);
}
