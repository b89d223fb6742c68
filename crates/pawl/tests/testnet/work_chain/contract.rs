//! The real node behaves as the simulator's model does.

use pawl_bitcoin::{NodeRequest, NodeResponse, convert_hash};
use pawl_bitcoin_driver::{PeerConnection, execute_request};
use pawl_bitcoin_model::{check_announcements, check_contract};
use pawl_testnet::{
    ports::reserve_ports,
    work_chain::{PORTS_PER_WORK_NODE, WorkNode},
};
use tempfile::TempDir;

use super::fixture::*;

/// Starts a node with `arguments` and one peer, without which it gives no template.
fn check_node(
    arguments: &[&str],
    check: impl FnOnce(&dyn Fn(NodeRequest) -> NodeResponse, &mut PeerConnection),
) {
    let (directory, ports) = (TempDir::new().unwrap(), reserve_ports(PORTS_PER_WORK_NODE).unwrap());
    let launcher = create_launcher(directory.path());
    let node = WorkNode::new("node".into(), "node".into(), ports.base_port, 1);
    let _process = start_work_node(&launcher, &node, arguments);
    let (client, network) = (node.create_client(), launcher.chain.get_network());
    let mut peer = RUNTIME
        .block_on(PeerConnection::connect(node.get_peer_address(), network, "/test/"))
        .unwrap();
    check(
        &|request| RUNTIME.block_on(execute_request(&client, network, request)).unwrap(),
        &mut peer,
    );
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_with_a_transaction_index_keeps_the_contract() {
    check_node(&["-txindex=1"], |execute, _| check_contract(!is_litecoin(), execute));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_keeps_the_contract() {
    check_node(&[], |execute, _| check_contract(!is_litecoin(), execute));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_keeps_the_contract_with_replacement() {
    check_node(&["-mempoolreplacement=1"], |execute, _| check_contract(true, execute));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn real_node_limits_its_announcements() {
    if !is_litecoin() {
        return;
    }
    check_node(&[], |execute, peer| {
        check_announcements(execute, || {
            let announcement = RUNTIME.block_on(peer.wait_for_announcement()).unwrap();
            announcement.transactions.into_iter().map(convert_hash).collect()
        })
    });
}
