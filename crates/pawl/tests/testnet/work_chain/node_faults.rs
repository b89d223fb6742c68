//! Nodes that fail or are configured differently are named, and only the enforcing node can stop a signer.

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    net::{SocketAddr, TcpStream},
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use base64::prelude::*;
use pawl_api::{
    BorderState, FinalityState, WorkNodeRole, WorkNodeState, WorkNodeStatus,
    work_chain::GetWorkChain,
};
use pawl_bitcoin::NodeRole;
use pawl_bitcoin_driver::{
    CallError, GATEWAY_RPC_METHODS, PeerConnection, RPC_METHODS, RpcClient, WALLET_RPC_METHODS,
    get_template_rules, iter_rpc_methods,
};
use pawl_testnet::{
    process::{Process, stop_processes},
    work_chain::{
        WorkNode, ensure_wallet,
        miner::{BlockTemplate, MinedBlock},
    },
};
use serde_json::{Value, json};

use super::{cluster::*, enforcement::copy_blocks, fixture::*, lossy_proxy::LossyProxy};
use crate::support::*;

/// Makes pawl node 0 reach `address` through a new proxy.
fn insert_proxy(cluster: &Cluster, address: SocketAddr) -> LossyProxy {
    let proxy = LossyProxy::start(address);
    let path = cluster.launcher.network_directory.join("nodes/node-0/config.toml");
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(&address.to_string()));
    fs::write(path, text.replace(&address.to_string(), &proxy.address.to_string())).unwrap();
    proxy
}

/// Starts `node` with the chain's history and `arguments`.
pub fn start_with_arguments(cluster: &Cluster, node: &WorkNode, arguments: &[&str]) -> Process {
    stop_processes(vec![cluster.start_node(node)]);
    start_work_node(&cluster.launcher, node, arguments)
}

/// pawl uses the cookie file, and the test a password.
fn create_whitelist_arguments(role: NodeRole, omitted_method: &str) -> [String; 2] {
    let wallet_methods = WALLET_RPC_METHODS.iter().copied().filter(|_| role != NodeRole::Border);
    let methods = iter_rpc_methods(role).chain(wallet_methods);
    let methods = Vec::from_iter(methods.filter(|it| *it != omitted_method));
    [format!("-rpcwhitelist=__cookie__:{}", methods.join(",")), "-rpcwhitelistdefault=0".into()]
}

fn get_node_status(cluster: &Cluster, role: WorkNodeRole) -> Option<WorkNodeStatus> {
    cluster.get_status(0)?.work_chain?.nodes.into_iter().find(|node| node.role == role)
}

#[track_caller]
pub fn wait_for_state(cluster: &Cluster, role: WorkNodeRole, state: WorkNodeState, reason: &str) {
    let mut last_reason = None;
    wait_until(&format!("the {role:?} node is {state:?} with {reason:?}"), || {
        let Some(status) = get_node_status(cluster, role) else { return false };
        if last_reason.replace(status.reason.clone()).as_ref() != Some(&status.reason) {
            println!("{status:?}");
        }
        status.state == state && status.reason.unwrap_or_default().contains(reason)
    });
}

#[track_caller]
fn wait_for_peer_count(node: &WorkNode, expected: u64) {
    wait_until(&format!("the node has {expected} peers"), || {
        let peers = call_node(node, "getpeerinfo", json!([]));
        let peers = peers.as_array().unwrap().iter();
        peers.filter(|it| it["bytesrecv_per_msg"]["verack"].is_number()).count() as u64 == expected
    });
}

#[track_caller]
fn assert_next_block_becomes_final(cluster: &Cluster) {
    mine_blocks(cluster.get_enforcing_node(0), 1);
    cluster.wait_for_final_tip(0, cluster.get_enforcing_node(0));
}

/// Returns an address of the wallet of `node`, once that has a final coin to spend.
fn fund_wallet(cluster: &Cluster, node: &WorkNode) -> Value {
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await }).unwrap();
    let address = call_node(node, "getnewaddress", json!([]));
    call_node(node, "generatetoaddress", json!([101, address]));
    cluster.wait_for_final_tip(0, node);
    address
}

#[track_caller]
fn wait_for_payment(cluster: &Cluster, hash: &Value) {
    wait_until("the enforcing node has the payment", || {
        try_call_node(cluster.get_enforcing_node(0), "getmempoolentry", json!([hash])).is_ok()
    });
}

fn read_route(cluster: &Cluster, index: usize, path: &str) -> String {
    let url = format!("{}{path}", cluster.get_rpc_url(index));
    run_command(std::process::Command::new("curl").args(["--silent", "--include", &url]), 0)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn payment_arrives_after_a_silent_loss_of_the_border_nodes_peer_connection() {
    let cluster = Cluster::create_files();
    let nodes @ [_, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let proxy = insert_proxy(&cluster, border.get_peer_address());
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let address = fund_wallet(&cluster, border);
    wait_for_peer_count(border, 1);

    // An idle connection that works is kept.
    thread::sleep(Duration::from_secs(15));
    assert_eq!(proxy.count_connections(), 1);
    proxy.lose_connections();
    let hash = call_node(border, "sendtoaddress", json!([address, 0.001]));
    wait_for_line(&cluster.get_log_path(0), "answers no ping");
    wait_for_payment(&cluster, &hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn session_starts_after_a_reset_of_the_nodes_host_during_its_checks() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let proxies =
        [node.get_rpc_address(), node.get_peer_address()].map(|it| insert_proxy(&cluster, it));
    let (mut process, _pawl) = (cluster.start_node(node), cluster.start_pawl(0));
    assert_next_block_becomes_final(&cluster);
    process.pause().unwrap();
    wait_for_state(&cluster, WorkNodeRole::Enforcing, WorkNodeState::Disconnected, "no reply");
    let connection_count = proxies[0].count_connections();
    wait_until("pawl has dialed again", || proxies[0].count_connections() > connection_count);
    proxies.iter().for_each(LossyProxy::lose_connections);
    drop(process);
    let _process = cluster.start_node(node);
    wait_for_state(&cluster, WorkNodeRole::Enforcing, WorkNodeState::Healthy, "");
    cluster.wait_for_tip(0, node);
    assert_next_block_becomes_final(&cluster);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn long_call_completes_and_a_lost_one_fails_before_its_timeout() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, proxy) = (cluster.start_node(node), LossyProxy::start(node.get_rpc_address()));
    let url =
        node.get_rpc_url().replace(&node.get_rpc_address().to_string(), &proxy.address.to_string());
    RUNTIME.block_on(async {
        let client = RpcClient::new(&url, None).unwrap().with_timeout(Duration::from_secs(60));
        let direct_client = node.create_client();
        let long_call = direct_client.call::<Value>("waitforblockheight", (i32::MAX, 18_000));
        let lost_call = async {
            client.call::<Value>("getblockcount", ()).await.unwrap();
            proxy.lose_connections();
            // The node executes the same method for the other call, which is older.
            tokio::time::sleep(Duration::from_secs(3)).await;
            client.call::<Value>("waitforblockheight", (0, 1)).await
        };
        let (long_result, lost_result) = tokio::join!(long_call, lost_call);
        assert_eq!(long_result.unwrap()["height"], cluster.work_chain.anchor_height);
        assert!(lost_result.unwrap_err().to_string().contains("the connection is lost"));
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn long_poll_of_a_pool_does_not_hide_a_lost_call_for_a_template() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    // A node holds no long poll before its first new block.
    mine_blocks(node, 1);
    wait_until("the node gives a template", || cluster.get_template(node).is_some());
    let rules = get_template_rules(cluster.launcher.chain.get_network());
    let long_poll_id = cluster.get_template(node).unwrap()["longpollid"].take();
    let proxy = LossyProxy::start(node.get_rpc_address());
    let url =
        node.get_rpc_url().replace(&node.get_rpc_address().to_string(), &proxy.address.to_string());
    // An `RpcClient` makes no long polls, so the pool uses a plain connection.
    let request = json!({ "rules": rules, "longpollid": long_poll_id });
    let body = json!({ "method": "getblocktemplate", "params": [request] }).to_string();
    let credentials = BASE64_STANDARD.encode(format!("pawl:{}", node.rpc_password));
    let head = format!(
        "POST / HTTP/1.1\r\nAuthorization: Basic {credentials}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut pool = TcpStream::connect(node.get_rpc_address()).unwrap();
    RUNTIME.block_on(async {
        let client = RpcClient::new(&url, None).unwrap().with_timeout(Duration::from_secs(60));
        client.call::<Value>("getblockcount", ()).await.unwrap();
        proxy.lose_connections();
        let start_long_poll = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            pool.write_all((head + &body).as_bytes()).unwrap();
        };
        let lost_call = client.call::<Value>("getblocktemplate", [json!({ "rules": rules })]);
        let error = tokio::join!(lost_call, start_long_poll).0.unwrap_err().to_string();
        assert!(error.contains("the connection is lost"), "{error}");
    });
    assert!(call_node(node, "getrpcinfo", json!([])).to_string().contains("getblocktemplate"));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn signer_certifies_beside_optional_nodes_with_any_fault_and_names_it() {
    use WorkNodeRole::{Border, FinalOnly};
    use WorkNodeState::{Degraded, Disconnected, Healthy};
    let cluster = Cluster::create_files();
    let (border, final_only) =
        (&cluster.work_chain.border_node, &cluster.work_chain.final_only_node);
    let _enforcing = cluster.start_node(cluster.get_enforcing_node(0));
    let whitelist = create_whitelist_arguments(NodeRole::Border, "getrpcinfo");
    for (role, node, arguments, state, reason) in [
        (Border, border, &["-maxconnections=0"][..], Degraded, "raise its -maxconnections"),
        (Border, border, &["-blocksonly"], Degraded, "remove -blocksonly"),
        (Border, border, &["-nowhitelist"], Degraded, "-whitelist=noban@"),
        (
            Border,
            border,
            &[&whitelist[0], &whitelist[1]],
            Degraded,
            "add getrpcinfo to its -rpcwhitelist",
        ),
        (Border, border, &["-rpccookiefile=other"], Disconnected, "cannot read the cookie file"),
        (Border, border, &["-rpcwhitelist=other:help", "-rpcwhitelistdefault=0"], Healthy, ""),
        (
            FinalOnly,
            final_only,
            &["-addnode=127.0.0.1:1"],
            Disconnected,
            "is set to dial other peers",
        ),
        (FinalOnly, final_only, &["-maxconnections=0"], Degraded, "raise its -maxconnections"),
    ] {
        let process = start_with_arguments(&cluster, node, arguments);
        let mut pawl = cluster.start_pawl(0);
        wait_for_state(&cluster, role, state, reason);
        assert_next_block_becomes_final(&cluster);
        if state != Disconnected {
            wait_until("the node has the block", || {
                get_tip_hash(node) == get_tip_hash(cluster.get_enforcing_node(0))
            });
        }
        assert_eq!(pawl.get_exit_status().unwrap(), None, "{arguments:?}");
        stop_processes(vec![pawl, process]);
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn border_node_whose_slots_are_taken_is_degraded_until_one_is_free() {
    let cluster = Cluster::create_files();
    let (border, network) = (&cluster.work_chain.border_node, cluster.launcher.chain.get_network());
    // 11 slots are for outbound connections.
    let _border = start_with_arguments(&cluster, border, &["-maxconnections=12"]);
    let peer = RUNTIME
        .block_on(PeerConnection::connect(border.get_peer_address(), network, "/other/"))
        .unwrap();
    let _processes = (cluster.start_node(cluster.get_enforcing_node(0)), cluster.start_pawl(0));
    wait_for_state(&cluster, WorkNodeRole::Border, WorkNodeState::Degraded, "-maxconnections");
    let address = fund_wallet(&cluster, border);
    wait_for_payment(&cluster, &call_node(border, "sendtoaddress", json!([address, 0.001])));
    drop(peer);
    wait_for_state(&cluster, WorkNodeRole::Border, WorkNodeState::Healthy, "");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn listed_methods_suffice_and_each_nodes_state_is_in_the_status_and_the_metrics() {
    let cluster = Cluster::create_files();
    let work_chain = &cluster.work_chain;
    let nodes = [
        (NodeRole::Enforcing, cluster.get_enforcing_node(0)),
        (NodeRole::Border, &work_chain.border_node),
        (NodeRole::FinalOnly, &work_chain.final_only_node),
    ];
    let [enforcing, border, _final_only] = nodes.map(|(role, node)| {
        let [whitelist, default] = create_whitelist_arguments(role, "");
        start_with_arguments(&cluster, node, &[&whitelist, &default])
    });
    let _pawl = cluster.start_pawl(0);
    let hash = mine_blocks(&work_chain.border_node, 3);
    wait_until("the block is final", || get_tip_hash(&work_chain.final_only_node) == hash);
    stop_processes(vec![border]);
    wait_for_state(&cluster, WorkNodeRole::Border, WorkNodeState::Disconnected, "");
    let arguments = format!("status --rpc-url {}", cluster.get_rpc_url(0));
    let text = run_command(&mut create_command(Path::new("."), &arguments), 0)
        + &read_route(&cluster, 0, "/metrics");
    let height = work_chain.anchor_height + 3;
    for expected in [
        &format!("Enforcing    healthy at block {height}\n"),
        "Border       disconnected: ",
        "Final-only   healthy at block ",
        "pawl_work_node_state{role=\"border\",state=\"disconnected\"} 1",
        "pawl_work_node_state{role=\"border\",state=\"healthy\"} 0",
        "pawl_work_node_state{role=\"final_only\",state=\"healthy\"} 1",
        &format!("pawl_work_node_height{{role=\"enforcing\"}} {height}"),
    ] {
        assert!(text.contains(expected), "{expected:?} is missing from {text}");
    }
    assert!(!fs::read_to_string(cluster.get_log_path(0)).unwrap().contains("-rpcwhitelist"));

    // Once pawl enforces on a node, a wrong setting is reported and does not stop it.
    stop_processes(vec![enforcing]);
    let [whitelist, default] =
        create_whitelist_arguments(NodeRole::Enforcing, "waitforblockheight");
    let _enforcing = start_work_node(&cluster.launcher, nodes[0].1, &[&whitelist, &default]);
    wait_for_state(
        &cluster,
        WorkNodeRole::Enforcing,
        WorkNodeState::Degraded,
        "add waitforblockheight",
    );
    assert_next_block_becomes_final(&cluster);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn whitelist_without_a_wallet_method_is_named_and_stops_no_signer() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let [whitelist, default] = create_whitelist_arguments(NodeRole::Enforcing, "listwallets");
    let _processes =
        (start_with_arguments(&cluster, node, &[&whitelist, &default]), cluster.start_pawl(0));
    wait_for_line(&cluster.get_log_path(0), "forbids this client to call listwallets");
    assert_next_block_becomes_final(&cluster);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn flipped_bit_in_a_block_file_is_a_fault_of_the_node_and_no_conflict() {
    const MARKER: [u8; 32] = [0xa7; 32];
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let process = cluster.start_node(node);
    let descriptor = format!("raw(6a20{})", const_hex::encode(MARKER));
    let hash = call_node(node, "generatetodescriptor", json!([1, descriptor]))[0].take();
    // At its start, a node checks its newest 24 blocks.
    mine_blocks(node, 30);
    let directory = cluster.launcher.network_directory.join(&node.directory);
    let path = directory.join("regtest/blocks/blk00000.dat");
    stop_processes(vec![process]);
    let _process = start_work_node(&cluster.launcher, node, &[]);
    let key = fs::read(path.with_file_name("xor.dat")).unwrap_or(vec![0]);
    let mut bytes = fs::read(&path).unwrap();
    let plain = Vec::from_iter(bytes.iter().zip(key.iter().cycle()).map(|(byte, key)| byte ^ key));
    let offset = plain.windows(MARKER.len()).position(|it| it == MARKER).unwrap();
    let mut flip_bit = || {
        bytes[offset] ^= 1;
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&bytes[offset..=offset], offset as u64).unwrap();
    };
    flip_bit();
    let _pawl = cluster.start_pawl(0);
    let reason = format!("returns a damaged copy of block 0x{}", hash.as_str().unwrap());
    wait_for_state(&cluster, WorkNodeRole::Enforcing, WorkNodeState::Degraded, &reason);
    let status = cluster.get_status(0).unwrap();
    assert_eq!(status.tip_height, cluster.work_chain.anchor_height);
    assert_ne!(status.finality, FinalityState::Conflict);

    flip_bit();
    cluster.wait_for_final_tip(0, node);
    wait_for_state(&cluster, WorkNodeRole::Enforcing, WorkNodeState::Healthy, "");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn block_that_an_operator_invalidates_twice_is_not_reported_as_rejected() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    let hash = mine_blocks(node, 1);
    for _ in 0..2 {
        assert_next_block_becomes_final(&cluster);
        let tip_hash = get_tip_hash(node);
        call_node(node, "invalidateblock", json!([hash]));
        wait_until("pawl has restored the tip", || get_tip_hash(node) == tip_hash);
    }
    let log = fs::read_to_string(cluster.get_log_path(0)).unwrap();
    assert!(!log.contains("has found a certified block invalid"), "{log}");
}

/// The node tells which of the string literals in the sources are methods.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn list_of_methods_equals_those_of_the_sources_and_the_manual() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _process = cluster.start_node(node);
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let directories = [
        "chains/bitcoin-driver/src",
        "chains/bitcoin-driver/src/rpc_client",
        "node/mining-gateway/src",
    ];
    let paths = directories.map(|it| fs::read_dir(root.join("crates").join(it)).unwrap());
    let paths = paths.into_iter().flatten().map(|it| it.unwrap().path()).filter(|it| it.is_file());
    let paths = paths.chain([root.join("crates/node/rpc/src/bitcoin_transactions.rs")]);
    let sources = String::from_iter(
        paths
            // Only `pawl profile check` runs the second file, and docs/profiles.md lists its calls.
            .filter(|it| !it.ends_with("rpc_methods.rs") && !it.ends_with("profile_check.rs"))
            .map(|it| fs::read_to_string(it).unwrap()),
    );
    let is_method = |word: &&str| {
        word.bytes().all(|it| it.is_ascii_lowercase())
            && !matches!(
                try_call_node(node, word, json!({ "unknown": true })),
                Err(CallError::Refused { code: -32601, .. })
            )
    };
    let called = BTreeSet::from_iter(sources.split('"').filter(is_method));
    let expected = iter_rpc_methods(NodeRole::Enforcing).chain(WALLET_RPC_METHODS.iter().copied());
    assert_eq!(called, BTreeSet::from_iter(expected));
    let manual = fs::read_to_string(root.join("docs/bitcoin.md")).unwrap();
    let gateway_methods = GATEWAY_RPC_METHODS.iter().copied();
    let gateway_methods = Vec::from_iter(gateway_methods.filter(|it| !called.contains(it)));
    for methods in RPC_METHODS
        .iter()
        .map(|(_, methods)| *methods)
        .chain([WALLET_RPC_METHODS, &gateway_methods])
    {
        let cell = format!("| `{}` |", methods.join("`, `"));
        assert!(manual.contains(&cell), "docs/bitcoin.md lacks {cell}");
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn node_that_trails_its_border_node_is_not_ready_and_admits_no_miner_but_certifies() {
    let cluster = Cluster::create_files();
    let nodes @ [node, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let proxy = insert_proxy(&cluster, border.get_rpc_address());
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    assert_next_block_becomes_final(&cluster);
    wait_until("the border node has that block", || get_tip_hash(border) == get_tip_hash(node));
    wait_for_peer_count(node, 1);
    proxy.lose_text("\"getblock\"");
    mine_blocks(border, 50);
    let is_behind = || {
        let status = cluster.get_status(0).unwrap();
        status.finality == FinalityState::Syncing
            && status.reason.contains("behind the border node at block")
    };
    wait_until("pawl is behind, fails /ready and admits no miner", || {
        is_behind()
            && read_route(&cluster, 0, "/ready").contains(" 503 ")
            && call_node(node, "getconnectioncount", json!([])) == 0
    });
    assert_next_block_becomes_final(&cluster);
    // Each reading is taken between two at which pawl is behind, which ends after 15 s without an import.
    wait_until("pawl stops waiting for the border node", || {
        let readiness = read_route(&cluster, 0, "/ready");
        let connection_count = call_node(node, "getconnectioncount", json!([]));
        if !is_behind() {
            return true;
        }
        assert!(
            readiness.contains(" 503 ") && connection_count == 0,
            "{connection_count} {readiness}"
        );
        false
    });
    wait_for_peer_count(node, 1);
    wait_until("pawl is ready", || read_route(&cluster, 0, "/ready").contains(" 200 "));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn border_node_that_lacks_its_blocks_does_not_stop_the_gateway() {
    let cluster = Cluster::create_files();
    let (node, border) = (cluster.get_enforcing_node(0), &cluster.work_chain.border_node);
    let _processes =
        (cluster.start_node(node), start_with_arguments(&cluster, border, &["-prune=1"]));
    let anchor_height = cluster.work_chain.anchor_height;
    mine_blocks(border, 3);
    copy_blocks(border, node, anchor_height + 1);
    // A node prunes whole files of 128 MiB, and only on a chain of over 1,000 blocks.
    call_node(
        border,
        "generatetodescriptor",
        json!([150, format!("raw(6a{})", "00".repeat(950_000))]),
    );
    mine_blocks(border, 900);
    assert!(
        call_node(border, "pruneblockchain", json!([anchor_height + 700])).as_u64().unwrap()
            > anchor_height + 3
    );

    let _pawl = cluster.start_pawl(0);
    wait_for_state(&cluster, WorkNodeRole::Border, WorkNodeState::Degraded, "-prune=0");
    cluster.wait_for_final_tip(0, node);
    // pawl is the node's peer only while it admits miners.
    wait_for_peer_count(node, 1);
    wait_until("pawl is ready", || read_route(&cluster, 0, "/ready").contains(" 200 "));
    // This exceeds the 5 s of rule B24.
    for _ in 0..30 {
        let reason = cluster.get_status(0).unwrap().reason;
        assert!(!reason.contains("border node"), "{reason}");
        thread::sleep(Duration::from_millis(200));
    }
    wait_for_state(&cluster, WorkNodeRole::Border, WorkNodeState::Degraded, "-prune=0");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn divergence_is_reported_through_a_restart_while_the_node_stays_ready() {
    let cluster = Cluster::create_files();
    let (border, pool) = (&cluster.work_chain.border_node, &cluster.work_chain.stock_pool_node);
    let (node, anchor_height) = (cluster.get_enforcing_node(0), cluster.work_chain.anchor_height);
    let [_node, border_process, _pool] = [node, border, pool].map(|it| cluster.start_node(it));
    let pawl = cluster.start_pawl(0);
    let wait_for_divergence = |expected: (BorderState, Option<u64>, [Option<&str>; 2])| {
        wait_until(&format!("pawl_getWorkChain has {expected:?}"), || {
            call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).is_ok_and(|it| {
                let work = [it.certified_branch_work.as_deref(), it.border_branch_work.as_deref()];
                (it.border_state, it.fork_height, work) == expected
            })
        })
    };
    mine_blocks(node, 3);
    cluster.wait_for_final_tip(0, node);
    wait_for_divergence((BorderState::Agreed, None, [None; 2]));
    mine_blocks(pool, 7);
    copy_blocks(pool, border, anchor_height + 1);
    // Each block of regtest has a work of 2.
    wait_for_divergence((BorderState::Diverged, Some(anchor_height), [Some("6"), Some("14")]));
    assert_next_block_becomes_final(&cluster);
    wait_for_divergence((BorderState::Diverged, Some(anchor_height), [Some("8"), Some("14")]));

    stop_processes(vec![pawl, border_process]);
    let _pawl = cluster.start_pawl(0);
    wait_until("pawl is ready", || cluster.get_status(0).is_some_and(|it| it.is_current()));
    // pawl can be ready before it has read the enforcing node's tip, and that metric has no series until then.
    let mut metrics = String::new();
    wait_until("the enforcing node has a height", || {
        metrics = read_route(&cluster, 0, "/metrics");
        metrics.contains("pawl_work_node_height")
    });
    for expected in [
        "pawl_border_state{state=\"diverged\"} 1",
        &format!("pawl_fork_height {anchor_height}"),
        "pawl_certified_branch_work 8",
        "pawl_border_branch_work 14",
    ] {
        assert!(metrics.contains(expected), "{expected:?} is missing from {metrics}");
    }
    let rows = include_str!("../../../../../docs/bitcoin.md")
        .lines()
        .filter_map(|it| it.strip_prefix("| `pawl_"));
    for name in
        rows.filter_map(|row| row.split('`').next()).filter(|it| !it.contains(char::is_uppercase))
    {
        assert!(
            metrics.contains(&format!("# TYPE pawl_{name} ")),
            "pawl_{name} is missing from {metrics}"
        );
    }
    let _border = cluster.start_node(border);
    mine_blocks(node, 4);
    wait_for_divergence((BorderState::Agreed, None, [None; 2]));
}

const OUTDATED_RULES: &str = "-vbparams=taproot:-2:0:0:0";

/// Starts a node that lacks Taproot, and so accepts a spend without a signature.
pub fn start_outdated_node(cluster: &Cluster, node: &WorkNode) -> Process {
    start_with_arguments(cluster, node, &[OUTDATED_RULES])
}

/// Returns the hash of a block whose coinbase is a mature Taproot output.
pub fn mine_taproot_coin(outdated: &WorkNode) -> Value {
    let hashes = call_node(
        outdated,
        "generatetodescriptor",
        json!([101, format!("raw(5120{})", "11".repeat(32))]),
    );
    hashes[0].clone()
}

/// Mines a block that spends the coin of [`mine_taproot_coin`] without a signature.
pub fn mine_unsigned_spend(
    cluster: &Cluster,
    outdated: &WorkNode,
    coin_block_hash: &Value,
) -> MinedBlock {
    let input = json!({ "txid": call_node(outdated, "getblock", json!([coin_block_hash]))["tx"][0], "vout": 0 });
    let spend =
        call_node(outdated, "createrawtransaction", json!([[input], { "data": "00".repeat(20) }]));
    let transaction_hash =
        call_node(outdated, "decoderawtransaction", json!([spend]))["txid"].take();
    wait_until("the node gives a template", || cluster.get_template(outdated).is_some());
    let mut template = cluster.get_template(outdated).unwrap();
    template["transactions"]
        .as_array_mut()
        .unwrap()
        .insert(0, json!({ "data": spend, "txid": transaction_hash }));
    template["default_witness_commitment"].take();
    let template: BlockTemplate = serde_json::from_value(template).unwrap();
    let invalid_block = template.solve_block(cluster.launcher.chain.get_network()).unwrap();
    assert_eq!(
        RUNTIME.block_on(async { invalid_block.submit_to(&outdated.create_client()).await }),
        Ok(None)
    );
    invalid_block
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn block_that_outdated_signers_certify_is_reported_as_rejected_until_the_node_accepts_it() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let [outdated, upgraded] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _outdated = start_outdated_node(&cluster, outdated);
    let (upgraded_process, _signer, follower) =
        (cluster.start_node(upgraded), cluster.start_pawl(0), cluster.start_pawl(1));
    let coin_block_hash = mine_taproot_coin(outdated);
    cluster.wait_for_final_tip(1, outdated);
    let get_work_chain = || cluster.get_status(1).and_then(|it| it.work_chain);
    assert!(!get_work_chain().unwrap().is_certified_block_rejected);

    let invalid_block = mine_unsigned_spend(&cluster, outdated, &coin_block_hash);
    wait_until("the block is rejected", || get_work_chain().unwrap().is_certified_block_rejected);
    let assert_rejection = || {
        let status = cluster.get_status(1).unwrap();
        let block = status.work_chain.unwrap().rejected_block.unwrap();
        assert_eq!(block.hash, invalid_block.id.hash);
        assert_eq!(
            (status.finality, status.finalized_height + 1),
            (FinalityState::Syncing, block.height)
        );
        assert!(status.reason.contains("rejects the certified block"), "{}", status.reason);
        assert!(
            call_pawl(cluster.get_rpc_url(1), GetWorkChain {}).unwrap().is_certified_block_rejected
        );
        assert!(read_route(&cluster, 1, "/metrics").contains("pawl_certified_block_rejected 1"));
    };
    assert_rejection();
    wait_for_peer_count(upgraded, 0);

    stop_processes(vec![follower, upgraded_process]);
    let _follower = cluster.start_pawl(1);
    wait_until("pawl answers", || get_work_chain().is_some());
    assert_rejection();
    let _downgraded = start_work_node(&cluster.launcher, upgraded, &[OUTDATED_RULES]);
    cluster.wait_for_final_tip(1, outdated);
    wait_until("the block is accepted", || !get_work_chain().unwrap().is_certified_block_rejected);
}
