//! Forks from above and below the checkpoint.

use pawl_certificate::BlockId;
use pawl_chain::{Block, dag::BlockStatus};
use pawl_engine::*;

use crate::{history_gaps::copy_node, network::*, raw_peers::create_headers};

const SECOND_LINK: ConnectionId = ConnectionId(999);

fn create_network() -> Network {
    let mut network = Network::new(2);
    network.run_for(8.0);
    network.attach_peer(1, network.create_hello());
    assert!(network.get_status(1).finalized_height > 2);
    network
}

/// Returns a chain on `parent` with one transfer per block.
fn create_fork(network: &Network, mut parent: BlockId, length: u64) -> Vec<Block> {
    let extend_fork = |nonce| {
        let block = create_block(parent, &[], vec![network.create_transfer(nonce, 1)]);
        parent = get_block_id(&block);
        block
    };
    (0..length).map(extend_fork).collect()
}

fn get_genesis_id(network: &Network) -> BlockId {
    BlockId { height: 0, hash: network.genesis.compute_chain_id() }
}

/// Returns an announcement whose body must be fetched whole.
fn announce_header(block: &Block) -> Message {
    let layout = BodyLayout::without_entries(block.transactions.len() as u32).into();
    DagMessage::Announce(Announcement { header: block.header.clone(), layout }.into()).into()
}

fn create_bodies(blocks: &[Block]) -> Response {
    Response::Bodies(blocks.iter().map(|block| block.transactions.clone()).collect())
}

#[test]
fn fork_below_the_checkpoint_is_refused_in_one_round_trip_without_bodies() {
    for is_peer_truthful in [true, false] {
        let mut network = create_network();
        let fork = create_fork(&network, get_genesis_id(&network), 200);
        let before = network.get_status(1);
        network.send_message(1, create_announcement(&fork[198]));
        let response = if is_peer_truthful {
            Response::NoCommonAncestor
        } else {
            create_headers(&fork[..199])
        };
        assert!(matches!(network.answer_request(1, response), Request::Epochs { .. }));
        // A replay and an extension cost no further request.
        network.send_message(1, create_announcement(&fork[198]));
        network.send_message(1, create_announcement(&fork[199]));
        assert_eq!(network.take_requests(), []);
        let after = network.get_status(1);
        assert_eq!(
            (after.tip_hash, after.unfinalized_block_count),
            (before.tip_hash, before.unfinalized_block_count)
        );
        let refused = network.engines[1].query(network.now).unwrap().refused_forks.to_vec();
        assert_eq!(refused.last().map(|fork| fork.tip_height), Some(200));
    }
}

#[test]
fn refused_fork_is_listed_after_a_restart() {
    let mut network = create_network();
    let fork = create_fork(&network, get_genesis_id(&network), 40);
    network.send_message(1, create_announcement(&fork[39]));
    network.answer_request(1, Response::NoCommonAncestor);
    network.run_for(2.0);
    let index = copy_node(&mut network, 1, |_| {});
    let [expected, actual] = [1, index].map(|it| network.engines[it].get_refused_forks().to_vec());
    assert_eq!(expected.len(), 1);
    assert_eq!(actual, expected);
}

#[test]
fn heavier_fork_above_the_checkpoint_wins_and_is_relayed() {
    let mut network = create_network();
    let fork = create_fork(&network, network.engines[1].get_dag().get_checkpoint(), 40);
    network.send_message(1, announce_header(&fork[39]));
    network.answer_request(1, create_headers(&fork));
    network.answer_request(1, create_bodies(&fork[..25]));
    network.answer_request(1, create_bodies(&fork[25..]));
    for index in 0..2 {
        assert_eq!(network.get_status(index).tip_hash, get_block_id(&fork[39]).hash);
    }
}

#[test]
fn dead_fork_that_a_live_block_references_is_fetched_and_finalized() {
    let mut network = create_network();
    let mut blocks = create_fork(&network, get_genesis_id(&network), 10);
    let dead_tip = get_block_id(&blocks[9]).hash;
    let live = create_block(network.engines[1].get_dag().get_tip(), &[dead_tip], Vec::new());
    network.send_message(1, create_announcement(&live));
    blocks.push(live);
    network.answer_request(1, create_headers(&blocks));
    network.answer_request(1, create_bodies(&blocks[..10]));
    assert_eq!(
        network.engines[0].get_dag().get_status(&dead_tip).unwrap(),
        Some(BlockStatus::Dead)
    );
    network.run_for(8.0);
    assert_eq!(
        network.engines[0].get_dag().get_status(&dead_tip).unwrap(),
        Some(BlockStatus::Final)
    );
}

#[test]
fn false_claim_of_a_deep_fork_does_not_hide_the_block_from_other_peers() {
    let mut network = create_network();
    network.partition_index = 1;
    network.run_for(3.0);
    let dag = network.engines[0].get_dag();
    let tip = dag.get_tip();
    let header = dag.get_summary(&tip.hash).unwrap().unwrap().header;
    network.send_message(1, create_announcement(&Block { header, transactions: Vec::new() }));
    network.answer_request(1, Response::NoCommonAncestor);
    network.partition_index = 0;
    network.run_for(3.0);
    assert!(network.engines[1].get_dag().get_status(&tip.hash).unwrap().is_some());
}

/// Announces `block` to node 1 on a second scripted link, and returns the requests that follow.
fn announce_on_second_link(network: &mut Network, block: &Block) -> Vec<(RequestId, Request)> {
    let (connection, node_id, address) = (SECOND_LINK, get_node_id(9), get_address(9));
    let hello = Hello { advertised_address: address, instance_id: 2, ..network.create_hello() };
    let connected = Input::Connected { connection, node_id, address, is_outbound: false };
    network.engines[1].handle_input(network.now, connected).unwrap();
    send_on_second_link(
        network,
        vec![Message::Link(LinkMessage::Hello(Box::new(hello))), announce_header(block)],
    )
}

fn send_on_second_link(network: &mut Network, messages: Vec<Message>) -> Vec<(RequestId, Request)> {
    let engine = &mut network.engines[1];
    engine
        .handle_input(network.now, Input::Received { connection: SECOND_LINK, messages })
        .unwrap();
    let mut requests = Vec::new();
    while let Some(output) = engine.poll_output() {
        let Output::Send { connection: SECOND_LINK, messages } = output else { continue };
        for message in messages {
            if let Message::Chain(DagMessage::Request { id, request }) = message {
                requests.push((id, request));
            }
        }
    }
    requests
}

#[test]
fn download_holds_back_only_the_offers_near_its_target() {
    for (length, request_count) in [(20, 0), (200, 1)] {
        let mut network = create_network();
        let live_fork = create_fork(&network, network.engines[1].get_dag().get_tip(), 2);
        network.send_message(1, create_announcement(&live_fork[1]));
        assert_eq!(network.take_requests().len(), 1);
        let dead_fork = create_fork(&network, get_genesis_id(&network), length);
        let requests = announce_on_second_link(&mut network, dead_fork.last().unwrap());
        assert_eq!(requests.len(), request_count, "length {length}");
    }
}

#[test]
fn bodies_are_requested_from_a_second_peer_only_once_the_first_is_late() {
    for (seconds, request_count) in [(0.5, 0), (2.0, 1)] {
        let mut network = create_network();
        network.partition_index = 1;
        let fork = create_fork(&network, network.engines[1].get_dag().get_tip(), 5);
        network.send_message(1, announce_header(&fork[4]));
        network.answer_request(1, create_headers(&fork));
        network.run_for(seconds);
        assert!(matches!(network.take_requests()[..], [(_, Request::Bodies { .. }), ..]));
        let requests = announce_on_second_link(&mut network, &fork[4]);
        assert_eq!(requests.len(), request_count, "after {seconds} s: {requests:?}");
    }
}

#[test]
fn certificate_that_arrives_during_the_import_of_a_heavier_fork_wins() {
    let mut network = Network::new(2);
    network.run_for(6.0);
    network.partition_index = 1;
    network.run_for(1.0);
    network.attach_peer(1, network.create_hello());
    let fork_point = network.engines[1].get_dag().get_checkpoint();
    let mut fork = vec![create_block(fork_point, &[], vec![network.create_transfer(0, 5)])];
    for nonce in 1..60 {
        let parent = get_block_id(fork.last().unwrap());
        fork.push(create_block(parent, &[], vec![network.create_transfer(nonce, 5)]));
    }
    let list_bodies = |blocks: &[pawl_chain::Block]| {
        Response::Bodies(blocks.iter().map(|block| block.transactions.clone()).collect())
    };
    network.send_message(1, announce_header(&fork[59]));
    network.answer_request(1, create_headers(&fork));
    network.answer_request(1, list_bodies(&fork[..30]));
    assert_eq!(network.engines[1].get_dag().get_tip(), get_block_id(&fork[29]));
    let [(id, _)] = network.take_requests().try_into().unwrap();

    network.partition_index = 0;
    network.run_for(4.0);
    network.send_message(
        1,
        Message::Chain(DagMessage::Response { id, response: list_bodies(&fork[30..]) }),
    );
    network.run_for(4.0);
    let (expected, actual) = (network.get_status(0), network.get_status(1));
    assert_eq!(
        (actual.checkpoint_hash, actual.tip_hash),
        (expected.checkpoint_hash, expected.tip_hash)
    );
    let dag = network.engines[1].get_dag();
    assert!(dag.get_checkpoint().height > fork_point.height);
    assert_ne!(dag.get_pivot_hash(fork_point.height + 1), Ok(Some(get_block_id(&fork[0]).hash)));
}

fn list_refused_heights(network: &mut Network) -> Vec<u64> {
    let queries = network.engines[1].query(network.now).unwrap();
    queries.refused_forks.iter().map(|fork| fork.tip_height).collect()
}

#[test]
fn deep_fork_does_not_wait_for_the_transactions_of_another_block_from_its_peer() {
    let mut network = create_network();
    let live_fork = create_fork(&network, network.engines[1].get_dag().get_tip(), 1);
    network.send_message(1, create_announcement(&live_fork[0]));
    let [(id, request)] = network.take_requests().try_into().unwrap();
    assert!(matches!(request, Request::Transactions { .. }));
    let dead_fork = create_fork(&network, get_genesis_id(&network), 200);
    network.send_message(1, create_announcement(&dead_fork[199]));
    network.answer_request(1, Response::NoCommonAncestor);
    assert_eq!(list_refused_heights(&mut network), [200]);
    let response = Response::Transactions(live_fork[0].transactions.clone());
    network.send_message(1, DagMessage::Response { id, response }.into());
    assert_eq!(network.get_status(1).tip_hash, get_block_id(&live_fork[0]).hash);
}

#[test]
fn deep_fork_does_not_wait_for_the_bodies_of_a_shallow_one() {
    let mut network = create_network();
    network.partition_index = 1;
    let live_fork = create_fork(&network, network.engines[1].get_dag().get_tip(), 5);
    network.send_message(1, announce_header(&live_fork[4]));
    network.answer_request(1, create_headers(&live_fork));
    network.run_for(0.5);
    assert_eq!(announce_on_second_link(&mut network, &live_fork[4]), []);
    let dead_fork = create_fork(&network, get_genesis_id(&network), 200);
    let requests = send_on_second_link(&mut network, vec![create_announcement(&dead_fork[199])]);
    assert!(matches!(requests[..], [(_, Request::Epochs { .. })]), "{requests:?}");
}

#[test]
fn consecutive_blocks_of_a_deep_fork_are_refused_with_one_request() {
    let mut network = create_network();
    let fork = create_fork(&network, get_genesis_id(&network), 200);
    let announcements = Vec::from_iter(fork[196..].iter().map(create_announcement));
    announce_on_second_link(&mut network, &fork[0]);
    let [(id, _)] = send_on_second_link(&mut network, announcements).try_into().unwrap();
    let response =
        Message::Chain(DagMessage::Response { id, response: Response::NoCommonAncestor });
    assert_eq!(send_on_second_link(&mut network, vec![response]), []);
    assert_eq!(list_refused_heights(&mut network), [1, 197, 198, 199, 200]);
}

/// A miner with an empty store and ten times the hash rate reaches its peers `isolation_s` after its start.
fn expect_no_fork_from_syncing_miner(isolation_s: f64) {
    let mut network = Network::new(2);
    network.link_delay = std::time::Duration::from_millis(100);
    network.run_for(12.0);
    network.partition_index = 2;
    network.add_node(|config| config.hash_rate = 20.0 * DIFFICULTY as f64);
    network.run_for(isolation_s);
    network.partition_index = 0;
    network.run_for(8.0);
    for engine in &mut network.engines[..2] {
        assert_eq!(engine.query(network.now).unwrap().refused_forks, [], "{isolation_s} s");
    }
    let height = network.get_status(0).finalized_height;
    network.run_for(2.0);
    assert!(network.get_status(0).finalized_height > height + 15, "the miner does not mine");
}

#[test]
fn syncing_miner_causes_no_refused_fork() {
    [0.0, 2.0, 6.0, 15.0].into_iter().for_each(expect_no_fork_from_syncing_miner);
}

#[test]
fn false_claims_to_be_ahead_suspend_a_starting_miner_for_at_most_ten_seconds() {
    let mut network = Network::new(0);
    network.signer_count = 0;
    network.add_node(|config| config.hash_rate = 20.0 * DIFFICULTY as f64);
    let mut hello = network.create_hello();
    (hello.status.checkpoint_height, hello.status.tip.height) = (1000, 1_000_000);
    let mut heights = Vec::new();
    for _ in 0..4 {
        network.attach_peer(0, hello.clone());
        network.run_for(6.0);
        heights.push(network.get_status(0).tip_height);
        network.detach_peer(0);
    }
    assert!(heights[0] == 0 && heights[1] > 0 && heights[3] > heights[1] + 180, "{heights:?}");
}
