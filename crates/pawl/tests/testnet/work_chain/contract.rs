//! The real node behaves as the simulator's model does.

use pawl_bitcoin_driver::{PeerConnection, execute_request};
use pawl_bitcoin_model::check_contract;
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{PORTS_PER_WORK_NODE, WorkNode},
};
use tempfile::TempDir;

use super::fixture::*;

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_keeps_the_contract() {
    check_node(&[]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_with_a_transaction_index_keeps_the_contract() {
    check_node(&["-txindex=1"]);
}

fn check_node(arguments: &[&str]) {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_ports(PORTS_PER_WORK_NODE).unwrap());
    let launcher = create_launcher(directory.path());
    let node = WorkNode::new("node".into(), "node".into(), ports.base_port, 1);
    let _process = start_work_node(&launcher, &node, arguments);
    let (client, network) = (node.create_client(), launcher.chain.get_network());
    // Without a peer, the node gives no template.
    let _peer = RUNTIME
        .block_on(PeerConnection::connect(node.get_peer_address(), network, "/test/"))
        .unwrap();
    check_contract(|request| RUNTIME.block_on(execute_request(&client, network, request)).unwrap());
}
