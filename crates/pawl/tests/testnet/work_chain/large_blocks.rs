//! Blocks above the node's limit on an RPC request reach it through its peer port.

use pawl_bitcoin::{NodeRequest, NodeResponse, NodeRole, RawBlock, SubmitResult};
use pawl_bitcoin_driver::NodeEndpoint;
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{PORTS_PER_WORK_NODE, WorkNode},
};
use serde_json::json;
use tempfile::TempDir;

use super::{cluster::*, fixture::*};

const USER_AGENT: &str = "/test/";

fn create_endpoint(node: &WorkNode) -> NodeEndpoint {
    NodeEndpoint {
        role: NodeRole::Enforcing,
        client: node.create_client(),
        peer_address: node.get_peer_address(),
    }
}

/// Returns a new block of `node`. A node ignores the zeros that extend it to `min_byte_count`.
fn mine_raw_block(node: &WorkNode, min_byte_count: usize) -> RawBlock {
    let digits = call_node(node, "getblock", json!([mine_blocks(node, 1), 0]));
    let mut bytes = const_hex::decode(digits.as_str().unwrap()).unwrap();
    bytes.resize(bytes.len().max(min_byte_count), 0);
    RawBlock(bytes.into())
}

#[track_caller]
fn assert_rejected(result: &SubmitResult, expected: &str) {
    assert!(
        matches!(result, SubmitResult::Rejected(reason) if reason.contains(expected)),
        "{result:?}"
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn peer_port_takes_a_block_with_at_least_the_work_of_the_tip() {
    let cluster = Cluster::create_files();
    let nodes @ [node, miner] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let (_processes, network) =
        (nodes.map(|it| cluster.start_node(it)), cluster.launcher.chain.get_network());
    let submit_block = |block: &RawBlock| {
        RUNTIME
            .block_on(async {
                create_endpoint(node).submit_as_peer(network, USER_AGENT, block).await
            })
            .unwrap()
    };
    let first = mine_raw_block(miner, 3_000_000);
    let mut altered = first.0.to_vec();
    altered[130] ^= 1;
    assert_rejected(&submit_block(&RawBlock(altered.into())), "has not taken the block");
    for _ in 0..2 {
        assert_eq!(submit_block(&first), SubmitResult::Stored);
        assert_eq!(get_tip_hash(node), get_tip_hash(miner));
    }
    let first_hash = get_tip_hash(node);
    call_node(node, "invalidateblock", json!([first_hash]));
    assert_rejected(&submit_block(&first), "duplicate-invalid");
    call_node(node, "reconsiderblock", json!([first_hash]));

    mine_blocks(node, 1);
    assert_eq!(submit_block(&mine_raw_block(miner, 0)), SubmitResult::Stored);
    let rival_hash = mine_blocks(node, 2);
    let lighter = mine_raw_block(miner, 0);
    assert_rejected(&submit_block(&lighter), "less work than the node's tip");
    call_node(node, "invalidateblock", json!([rival_hash]));
    assert_eq!(submit_block(&lighter), SubmitResult::Stored);
}

/// A small block takes the path of a large one, because Debian's version accepts no message above 4 MB.
#[test]
#[ignore = "the driver does not announce the descendants' headers, which would make the node request the block"]
#[should_panic(expected = "the first block of the heavier branch is not stored")]
fn open_defect_peer_port_takes_a_lighter_block_whose_branch_has_overtaken() {
    let cluster = Cluster::create_files();
    let nodes @ [node, miner] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    mine_blocks(node, 2);
    let blocks = [(); 3].map(|()| mine_raw_block(miner, 0));
    for block in &blocks {
        call_node(node, "submitheader", json!([const_hex::encode(block.get_header().unwrap().0)]));
    }
    let network = cluster.launcher.chain.get_network();
    let result = RUNTIME.block_on(async {
        create_endpoint(node).submit_as_peer(network, USER_AGENT, &blocks[0]).await.unwrap()
    });
    assert_eq!(result, SubmitResult::Stored, "the first block of the heavier branch is not stored");
}

/// Litecoin Core 0.21.5 takes peer messages of 32 MB. Debian's version and Bitcoin's nodes take 4 MB.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn block_above_the_request_limit_is_stored_or_rejected_without_ending_the_session() {
    let (directory, ports) =
        (TempDir::new().unwrap(), reserve_ports(2 * PORTS_PER_WORK_NODE).unwrap());
    let launcher = create_launcher(directory.path());
    let nodes @ [node, miner] = &[("node", 0), ("miner", PORTS_PER_WORK_NODE as u16)]
        .map(|(name, offset)| WorkNode::new(name.into(), name.into(), ports.base_port + offset, 1));
    let _processes = nodes.each_ref().map(|it| start_work_node(&launcher, it, &[]));
    let send_request = |request| {
        let network = launcher.chain.get_network();
        RUNTIME
            .block_on(async {
                create_endpoint(node).execute_request(network, USER_AGENT, request).await
            })
            .unwrap()
    };
    let response = send_request(NodeRequest::SubmitBlocks(vec![
        mine_raw_block(miner, 9 << 20),
        mine_raw_block(miner, 9 << 20),
    ]));
    let NodeResponse::Submitted { results, tip } = response else { panic!("{response:?}") };
    assert_eq!((results, tip.height), (vec![SubmitResult::Stored; 2], 2));

    let large_block = mine_raw_block(miner, 26_000_000);
    let response = send_request(NodeRequest::ImportBlock(large_block.clone()));
    let NodeResponse::Imported { result, tip, block } = response else { panic!("{response:?}") };
    if is_litecoin()
        && call_node(node, "getnetworkinfo", json!([]))["version"].as_u64() >= Some(210_506)
    {
        assert_eq!((result, Some(tip.hash)), (SubmitResult::Stored, large_block.compute_hash()));
        assert_eq!(block.unwrap().compute_hash(), large_block.compute_hash());
    } else {
        assert_rejected(&result, "has not taken the block of 26000000 bytes");
        assert_eq!((tip.height, block), (2, None));
    }
}
