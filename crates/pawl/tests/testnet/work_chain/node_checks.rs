//! `pawl node` refuses a node that could not enforce the certificates, and says why.

use std::{fs, path::Path};

use pawl_bitcoin::{Network, NodeRole};
use pawl_bitcoin_driver::{PeerConnection, identify_network, iter_rpc_methods};
use pawl_node::{NodeConfig, config::WorkNodeConfig};
use pawl_testnet::{
    manifest::Manifest,
    ports::reserve_ports,
    work_chain::{NodeLauncher, WorkNode},
};
use serde_json::json;
use tempfile::TempDir;

use super::fixture::*;
use crate::support::*;

const CONFIG_PATH: &str = "network/nodes/node-0/config.toml";

/// Runs pawl with its config file changed by `edit`, and asserts that it ends with `expected`.
#[track_caller]
fn assert_refused(directory: &Path, expected: &str, edit: impl FnOnce(&mut NodeConfig)) {
    let mut config = NodeConfig::load(&directory.join(CONFIG_PATH)).unwrap();
    edit(&mut config);
    fs::write(directory.join("edited.toml"), config.to_toml().unwrap()).unwrap();
    let mut process = spawn_pawl(directory, "node --config edited.toml", "refused.log");
    wait_until("pawl has ended", || process.get_exit_status().unwrap().is_some());
    let text = fs::read_to_string(directory.join("refused.log")).unwrap();
    fs::remove_file(directory.join("refused.log")).unwrap();
    assert_eq!(process.get_exit_status().unwrap().unwrap().code(), Some(1), "{text}");
    assert!(text.lines().last().unwrap().contains(expected), "{text}");
    assert!(!text.contains("secret-password"), "{text}");
}

fn get_enforcing_node(config: &mut NodeConfig) -> &mut WorkNodeConfig {
    &mut config.work_chain.as_mut().unwrap().enforcing_node
}

fn check_settings(directory: &Path, launcher: &NodeLauncher, node: &WorkNode) {
    let serialization_case =
        is_litecoin().then_some(("-rpcserialversion=1", "remove -rpcserialversion"));
    let methods = iter_rpc_methods(NodeRole::Enforcing).filter(|it| *it != "waitforblockheight");
    let whitelist = format!("-rpcwhitelist=__cookie__:{}", Vec::from_iter(methods).join(","));
    let cases = [
        ("-blocksonly", "remove -blocksonly"),
        ("-addnode=127.0.0.1:1", "is set to dial other peers"),
        ("-minimumchainwork=0xffffffff", "-minimumchainwork=0"),
        // It leaves one inbound slot.
        ("-maxconnections=12", "raise its -maxconnections"),
        (&whitelist, "add waitforblockheight to its -rpcwhitelist"),
    ];
    for (argument, expected) in
        cases.into_iter().chain(serialization_case).chain([("-prune=550", "is pruned")])
    {
        let _node = start_work_node(launcher, node, &[argument, "-rpcwhitelistdefault=0"]);
        assert_refused(directory, expected, |_| {});
    }
}

/// Debian's version predates the fixes for MWEB. The node has no peer, so it has only the main network's block 0.
fn check_version(directory: &Path, launcher: &NodeLauncher, node: &WorkNode) {
    let _node = start_work_node(launcher, node, &["-regtest=0"]);
    let mut genesis = read_json(&directory.join("network/genesis.json"));
    genesis["work_chain"] = json!(Network::Litecoin);
    fs::write(directory.join("other.json"), genesis.to_string()).unwrap();
    assert_refused(directory, "upgrade it to Litecoin Core 0.21.5.6", |config| {
        (config.genesis_file, config.chain_id, config.signer) = ("other.json".into(), None, None);
        config.data_directory = "other-data/version".into();
        let work_chain = config.work_chain.as_mut().unwrap();
        (work_chain.border_node, work_chain.final_only_node) = (None, None);
        work_chain.enforcing_node.cookie_file =
            Some(launcher.network_directory.join(&node.directory).join(".cookie"));
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn wrong_node_is_refused_with_its_cause() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(14).unwrap());
    let directory = directory.path();
    let arguments = format!("testnet init network --nodes 1 --base-port {}", ports.base_port);
    run_command(&mut create_work_chain_command(directory, &arguments), 0);
    let work_chain = Manifest::load(&directory.join("network")).unwrap().work_chain.unwrap();
    let (launcher, node) = (
        work_chain.create_launcher(&directory.join("network")).unwrap(),
        &work_chain.enforcing_nodes[0].0,
    );
    let nodes = [node, &work_chain.border_node];
    let processes =
        RUNTIME.block_on(work_chain.start_nodes(&directory.join("network"), &nodes)).unwrap();
    let network =
        RUNTIME.block_on(async { identify_network(&node.create_client()).await }).unwrap();

    fs::write(directory.join("password.txt"), "secret-password\r\n").unwrap();
    let use_password = |config: &mut NodeConfig| {
        let node = get_enforcing_node(config);
        (node.cookie_file, node.rpc_user) = (None, Some("pawl".into()));
        node.password_file = Some("password.txt".into());
    };
    assert_refused(directory, "refuses the credentials", use_password);
    assert_refused(directory, "needs its cookie file", |config| {
        get_enforcing_node(config).cookie_file = None
    });
    assert_refused(directory, "belongs to another node", |config| {
        config.work_chain.as_mut().unwrap().border_node = None;
        get_enforcing_node(config).peer_address = work_chain.border_peer_address;
    });
    assert_refused(directory, "needs the section work_chain", |config| {
        (config.work_chain, config.mining) = (None, None)
    });
    let other_network = if is_litecoin() { Network::Litecoin } else { Network::Bitcoin };
    for (pointer, value, expected) in [
        (
            "/work_chain",
            json!(other_network),
            format!("is on the network {network}, but genesis_file is for {other_network}"),
        ),
        ("/anchor/height", json!(7), "is on another chain than genesis_file".into()),
    ] {
        let mut genesis = read_json(&directory.join("network/genesis.json"));
        *genesis.pointer_mut(pointer).unwrap() = value;
        fs::write(directory.join("other.json"), genesis.to_string()).unwrap();
        assert_refused(directory, &expected, |config| {
            (config.genesis_file, config.chain_id, config.signer) =
                ("other.json".into(), None, None);
            config.data_directory = format!("other-data/{pointer}").into();
        });
    }
    let connect_peer = || {
        RUNTIME
            .block_on(PeerConnection::connect(node.get_peer_address(), network, "/other/"))
            .unwrap()
    };
    let peer = connect_peer();
    assert_refused(directory, "has 1 other peers", |_| {});
    drop(peer);

    // With the right password pawl connects, and then disconnects a peer that comes later.
    fs::write(directory.join("password.txt"), format!("{}\r\n", node.rpc_password)).unwrap();
    let mut config = NodeConfig::load(&directory.join(CONFIG_PATH)).unwrap();
    use_password(&mut config);
    fs::write(directory.join("edited.toml"), config.to_toml().unwrap()).unwrap();
    let pawl = spawn_pawl(directory, "node --config edited.toml", "pawl.log");
    wait_for_line(&directory.join("pawl.log"), "work-chain node connected role=Enforcing");
    let mut peer = connect_peer();
    wait_for_line(&directory.join("pawl.log"), "disconnecting a peer");
    RUNTIME.block_on(async { while peer.wait_for_announcement().await.is_ok() {} });
    drop((pawl, processes));

    check_settings(directory, &launcher, node);
    if is_litecoin() {
        check_version(directory, &launcher, node);
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn node_has_no_peer_and_so_no_template_until_it_has_caught_up() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(14).unwrap());
    let (directory, network_directory) = (directory.path(), directory.path().join("network"));
    let arguments = format!("testnet init network --nodes 1 --base-port {}", ports.base_port);
    run_command(&mut create_work_chain_command(directory, &arguments), 0);
    let work_chain = Manifest::load(&network_directory).unwrap().work_chain.unwrap();
    let (launcher, node) =
        (work_chain.create_launcher(&network_directory).unwrap(), &work_chain.enforcing_nodes[0].0);
    let _empty_node = start_work_node(&launcher, node, &[]);
    let _pawl = spawn_pawl(directory, &format!("node --config {CONFIG_PATH}"), "pawl.log");
    wait_for_line(&directory.join("pawl.log"), "work-chain node connected role=Enforcing");
    let _border = launcher.start_with_history(&work_chain.border_node).unwrap();
    wait_until("pawl is the node's peer", || call_node(node, "getconnectioncount", json!([])) == 1);
    assert_eq!(call_node(node, "getblockcount", json!([])), work_chain.anchor_height);
}
