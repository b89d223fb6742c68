//! Enforcement beside a node that has other peers, reindexes, lags or has a wrong setting.

use std::{
    fs,
    process::Command,
    sync::mpsc,
    thread::sleep,
    time::{Duration, Instant},
};

use pawl_api::work_chain::GetWorkChain;
use pawl_bitcoin::NodeRequest;
use pawl_bitcoin_driver::{PeerConnection, execute_request};
use pawl_testnet::{process::stop_processes, work_chain::WorkNode};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::{
    cluster::*,
    fixture::*,
    retention::{configure_proxy, start_observing_proxy},
};
use crate::support::*;

/// Until the result is dropped, dials `node` again as soon as it closes the connection.
pub fn start_reconnecting_peer(cluster: &Cluster, node: &WorkNode) -> JoinSet<()> {
    let (address, network) = (node.get_peer_address(), cluster.launcher.chain.get_network());
    let redial_node = async move {
        loop {
            if let Ok(mut peer) = PeerConnection::connect(address, network, "/other/").await {
                while peer.wait_for_announcement().await.is_ok() {}
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let mut tasks = JoinSet::new();
    tasks.spawn_on(redial_node, RUNTIME.handle());
    tasks
}

/// Submits the blocks of `source` from `first_height` on to `target`.
pub fn copy_blocks(source: &WorkNode, target: &WorkNode, first_height: u64) {
    let hashes =
        (first_height..).map_while(|it| try_call_node(source, "getblockhash", json!([it])).ok());
    for hash in hashes {
        call_node(target, "submitblock", json!([call_node(source, "getblock", json!([hash, 0]))]));
    }
}

fn list_other_peer_ids(node: &WorkNode) -> Vec<Value> {
    let peers = call_node(node, "getpeerinfo", json!([]));
    let peers = peers.as_array().unwrap().iter().filter(|it| it["subver"] == "/other/");
    peers.map(|it| it["id"].clone()).collect()
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn enforcement_continues_beside_a_peer_that_reconnects() {
    let cluster = Cluster::create_files();
    let (enforcing, final_only, stock) = (
        cluster.get_enforcing_node(0),
        &cluster.work_chain.final_only_node,
        &cluster.work_chain.stock_pool_node,
    );
    let nodes = [enforcing, final_only];
    let (processes, _stock) = (nodes.map(|it| cluster.start_node(it)), cluster.start_node(stock));
    let _pawl = cluster.start_pawl(0);
    let final_hash = mine_blocks(enforcing, 5);
    let is_ready =
        || call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready;
    wait_until("the final-only node is ready", || {
        get_tip_hash(final_only) == final_hash && is_ready()
    });

    // The peers connect before pawl's next sessions do.
    stop_processes(processes.into());
    let _peers = nodes.map(|it| start_reconnecting_peer(&cluster, it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    mine_blocks(stock, 6);
    for node in nodes {
        for _ in 0..3 {
            let old_ids = list_other_peer_ids(node);
            wait_until("the peer has reconnected", || {
                list_other_peer_ids(node).iter().any(|id| !old_ids.contains(id))
            });
        }
        copy_blocks(stock, node, cluster.work_chain.anchor_height + 1);
        wait_until("the node has left the fork", || get_tip_hash(node) == final_hash);
    }
    let final_hash = mine_blocks(enforcing, 1);
    wait_until("the next block is final", || get_tip_hash(final_only) == final_hash);
    assert!(!is_ready());
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn no_node_gets_a_session_during_its_import() {
    let cluster = Cluster::create_files();
    let nodes = [
        cluster.get_enforcing_node(0),
        &cluster.work_chain.border_node,
        &cluster.work_chain.final_only_node,
    ];
    // An import lasts until its pipe has had a writer.
    let pipe_paths =
        nodes.map(|it| cluster.launcher.network_directory.join(format!("{}.pipe", it.first_port)));
    assert!(Command::new("mkfifo").args(&pipe_paths).status().unwrap().success());
    stop_processes(nodes.map(|it| cluster.start_node(it)).into());
    let _processes = Vec::from_iter(nodes.iter().zip(&pipe_paths).map(|(node, path)| {
        start_work_node(
            &cluster.launcher,
            node,
            &["-reindex", &format!("-loadblock={}", path.display())],
        )
    }));
    let _pawl = cluster.start_pawl(0);
    let count_lines =
        |text| fs::read_to_string(cluster.get_log_path(0)).unwrap().matches(text).count();
    wait_until("pawl has checked each node", || {
        count_lines("is reindexing") >= nodes.len() || count_lines("work-chain node connected") > 0
    });
    assert_eq!(count_lines("work-chain node connected"), 0);

    pipe_paths.iter().for_each(|path| fs::write(path, []).unwrap());
    wait_until("each import has ended", || count_lines("work-chain node connected") >= nodes.len());
    let hash = mine_blocks(nodes[0], 1);
    wait_until("each node has the block", || nodes.iter().all(|it| get_tip_hash(it) == hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn miners_get_no_template_before_the_first_peer_answers() {
    let cluster = Cluster::create_files();
    let nodes @ [miner, lagging_node] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = nodes.map(|it| cluster.start_node(it));
    let signer = cluster.start_pawl(0);
    let final_hash = mine_blocks(miner, 20);
    cluster.wait_for_final_tip(0, miner);
    drop(signer);

    let _follower = cluster.start_pawl(1);
    wait_for_line(&cluster.get_log_path(1), "located the enforcing node");
    // Longer than the wait of rule B3.
    sleep(Duration::from_secs(7));
    assert_eq!(call_node(lagging_node, "getconnectioncount", json!([])), 0);
    let _signer = cluster.start_pawl(0);
    wait_until("pawl is the node's peer", || {
        call_node(lagging_node, "getconnectioncount", json!([])) == 1
    });
    assert_eq!(cluster.get_template(lagging_node).unwrap()["previousblockhash"], final_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn empty_node_with_rpcserialversion_is_refused_once_it_has_blocks() {
    let cluster = Cluster::create_files();
    let [miner, node] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let (_miner, _signer) = (cluster.start_node(miner), cluster.start_pawl(0));
    let network = cluster.launcher.chain.get_network();
    let block_hash =
        serde_json::from_value::<pawl_bitcoin_driver::NodeHash>(get_tip_hash(miner)).unwrap().0;
    for argument in
        ["-rpcserialversion=0", "-rpcserialversion=1"].into_iter().filter(|_| is_litecoin())
    {
        let process = start_work_node(&cluster.launcher, node, &[argument]);
        let mut follower = cluster.start_pawl(1);
        wait_until("pawl has ended", || follower.get_exit_status().unwrap().is_some());
        let text = fs::read_to_string(cluster.get_log_path(1)).unwrap();
        assert!(text.lines().last().unwrap().contains("remove -rpcserialversion"), "{text}");
        // No session stores an incomplete block, whatever the tip was at its start.
        let request = NodeRequest::GetBlocks(vec![block_hash]);
        let result = RUNTIME
            .block_on(async { execute_request(&node.create_client(), network, request).await });
        assert!(result.unwrap_err().to_string().contains("remove -rpcserialversion"));
        drop(process);
        fs::remove_dir_all(cluster.launcher.network_directory.join(&node.directory)).unwrap();
    }
    let (_node, _follower) = (cluster.start_node(node), cluster.start_pawl(1));
    mine_blocks(miner, 1);
    cluster.wait_for_final_tip(1, miner);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn templates_end_after_the_peer_timeout_if_pawl_is_paused_while_it_connects() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (node_address, (sender, receiver)) = (node.get_rpc_address().to_string(), mpsc::channel());
    // The proxy withholds the batch that would close the connection.
    let withhold_batch = move |request: &str| {
        if request.contains("\"waitforblockheight\"") && sender.send(()).is_ok() {
            sleep(Duration::MAX);
        }
    };
    let proxy_address = start_observing_proxy(node_address.clone(), withhold_batch);
    configure_proxy(&cluster, &node_address, &proxy_address);
    let (_process, mut signer) = (cluster.start_node(node), cluster.start_pawl(0));
    receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    signer.pause().unwrap();
    // The node's default `-peertimeout` is 60 s.
    let deadline = Instant::now() + Duration::from_secs(75);
    while cluster.get_template(node).is_some() {
        assert!(Instant::now() < deadline, "the node gives a template 75 s after the pause");
        sleep(Duration::from_millis(500));
    }
    assert_eq!(call_node(node, "getconnectioncount", json!([])), 0);
}
