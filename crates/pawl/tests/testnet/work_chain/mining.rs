//! Pools at the mining gateway, and at the enforcing node's own port.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    sync::mpsc,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use base64::prelude::*;
use pawl_bitcoin_driver::{CallError, NodeHash, RpcClient, get_template_rules};
use pawl_testnet::work_chain::{
    WorkNode,
    miner::{BlockTemplate, MinedBlock},
};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::{
    activation::open_customer_wallet,
    cluster::*,
    fixture::*,
    retention::{assert_within_timeout, configure_proxy, start_observing_proxy},
};
use crate::support::*;

/// Long enough for a working gateway to answer, where a test expects that it does not.
const SILENCE: Duration = Duration::from_secs(2);

/// Sends `getblocktemplate` to the gateway in front of `node`, without waiting for its result.
fn start_template_call(
    cluster: &Cluster,
    node: &WorkNode,
    long_poll_id: &Value,
) -> JoinHandle<Result<Value, CallError>> {
    let rules = get_template_rules(cluster.launcher.chain.get_network());
    let (client, request) =
        (node.create_gateway_client(), json!({ "rules": rules, "longpollid": long_poll_id }));
    RUNTIME.spawn(async move { client.call("getblocktemplate", [request]).await })
}

pub fn wait_for_template(cluster: &Cluster, node: &WorkNode) -> Value {
    let mut template = None;
    wait_until("the gateway gives a template", || {
        template = RUNTIME.block_on(start_template_call(cluster, node, &Value::Null)).unwrap().ok();
        template.is_some()
    });
    template.unwrap()
}

pub fn solve_template(cluster: &Cluster, template: &Value) -> MinedBlock {
    let template: BlockTemplate = serde_json::from_value(template.clone()).unwrap();
    template.solve_block(cluster.launcher.chain.get_network()).unwrap()
}

pub fn submit_block(node: &WorkNode, block: &MinedBlock) -> Option<String> {
    RUNTIME.block_on(async { block.submit_to(&node.create_gateway_client()).await }).unwrap()
}

fn has_block(node: &WorkNode, block: &MinedBlock) -> bool {
    try_call_node(node, "getblockheader", json!([NodeHash(block.id.hash)])).is_ok()
}

fn connect_to_gateway(node: &WorkNode) -> TcpStream {
    TcpStream::connect(node.get_gateway_url().rsplit_once('@').unwrap().1).unwrap()
}

/// Sends `request_line` with `credentials` and `body`. Returns the status and the body of the response.
fn send_request(
    node: &WorkNode,
    request_line: &str,
    credentials: &str,
    body: &str,
) -> (u16, String) {
    let (mut stream, credentials) = (connect_to_gateway(node), BASE64_STANDARD.encode(credentials));
    let head = format!(
        "{request_line} HTTP/1.1\r\nAuthorization: Basic {credentials}\r\nConnection: close\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all((head + body).as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

fn format_credentials(node: &WorkNode) -> String {
    format!("pawl:{}", node.rpc_password)
}

fn post_json(node: &WorkNode, body: &str) -> (u16, Value) {
    let (status, body) = send_request(node, "POST /", &format_credentials(node), body);
    (status, serde_json::from_str(&body).unwrap())
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn pool_mines_through_the_gateway() {
    let cluster = Cluster::create_files();
    let nodes @ [node, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let (mut processes, _signer) = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let first_template = wait_for_template(&cluster, node);
    let (mut actual, mut expected) = (first_template.clone(), cluster.get_template(node).unwrap());
    for template in [&mut actual, &mut expected] {
        (template["curtime"], template["coinbaseaux"]) = Default::default();
    }
    assert_eq!(actual, expected);
    let block = solve_template(&cluster, &first_template);
    assert_eq!(submit_block(node, &block), None);
    assert_eq!(submit_block(node, &block).unwrap(), "duplicate");
    cluster.wait_for_final_tip(0, node);

    let sibling = solve_template(&cluster, &first_template);
    assert_eq!(submit_block(node, &sibling).unwrap(), "stale-prevblk");
    let template = wait_for_template(&cluster, node);
    assert_eq!(template["previousblockhash"], json!(NodeHash(block.id.hash)));
    let mut invalid_template = template.clone();
    invalid_template["coinbasevalue"] = json!(1_u64 << 40);
    let invalid_block = solve_template(&cluster, &invalid_template);
    assert_eq!(submit_block(node, &invalid_block).unwrap(), "bad-cb-amount");

    let block = solve_template(&cluster, &template);
    processes[0].pause().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| submit_block(node, &block));
        wait_until("the border node has the block", || has_block(border, &block));
        send_signal(processes[0].get_id(), Signal::CONT);
    });
    wait_until("the enforcing node has the block", || has_block(node, &block));
    assert!(nodes.iter().all(|it| !has_block(it, &sibling)));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn long_polls_end_with_a_new_tip_or_an_outage() {
    let cluster = Cluster::create_files();
    let nodes @ [node, border] = [cluster.get_enforcing_node(0), &cluster.work_chain.border_node];
    let ([process, _border], _signer) =
        (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let old_id = wait_for_template(&cluster, node)["longpollid"].take();
    // More than the node's `-rpcthreads` and `-rpcworkqueue` together.
    let polls = Vec::from_iter((0..40).map(|_| start_template_call(&cluster, node, &old_id)));
    sleep(SILENCE);
    assert!(polls.iter().all(|poll| !poll.is_finished()));
    let hash = mine_blocks(border, 1);
    for poll in polls.into_iter().chain([start_template_call(&cluster, node, &old_id)]) {
        assert_eq!(RUNTIME.block_on(poll).unwrap().unwrap()["previousblockhash"], hash);
    }

    let poll =
        start_template_call(&cluster, node, &wait_for_template(&cluster, node)["longpollid"]);
    drop(process);
    let result = RUNTIME.block_on(poll).unwrap();
    assert!(matches!(result, Err(CallError::Refused { code: -10, .. })), "{result:?}");
    let (status, reason) = send_request(node, "GET /ready", &format_credentials(node), "");
    assert!(status == 503 && reason.contains("enforcing node is not connected"), "{reason}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn new_transaction_ends_a_long_poll_after_a_minute() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, _signer) = (cluster.start_node(node), cluster.start_pawl(0));
    open_customer_wallet(&cluster, node);
    let (old_template, start_time) = (wait_for_template(&cluster, node), Instant::now());
    let poll = start_template_call(&cluster, node, &old_template["longpollid"]);
    let hash =
        call_node(node, "sendtoaddress", json!([call_node(node, "getnewaddress", json!([])), 1]));
    wait_until("the long poll ends", || poll.is_finished());
    assert!(start_time.elapsed() >= Duration::from_secs(60));
    let template = RUNTIME.block_on(poll).unwrap().unwrap();
    assert_eq!(template["previousblockhash"], old_template["previousblockhash"]);
    assert_eq!(template["transactions"][0]["txid"], hash);
}

/// The node alone would answer the long poll with the lower tip.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn long_poll_is_held_while_the_node_is_below_the_checkpoint() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, _signer) = (cluster.start_node(node), cluster.start_pawl(0));
    let final_hash = mine_blocks(node, 3);
    cluster.wait_for_final_tip(0, node);
    let poll =
        start_template_call(&cluster, node, &wait_for_template(&cluster, node)["longpollid"]);
    call_node(node, "invalidateblock", json!([final_hash]));
    assert_eq!(wait_for_template(&cluster, node)["previousblockhash"], final_hash);
    assert!(!poll.is_finished());
    let hash = mine_blocks(node, 1);
    assert_eq!(RUNTIME.block_on(poll).unwrap().unwrap()["previousblockhash"], hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn miners_get_no_template_while_pawl_is_paused() {
    let cluster = Cluster::create_files();
    let nodes @ [signer_node, node] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let _processes = (nodes.map(|it| cluster.start_node(it)), cluster.start_pawl(0));
    let mut pool = cluster.start_pawl(1);
    wait_for_template(&cluster, node);
    pool.pause().unwrap();
    let call = start_template_call(&cluster, node, &Value::Null);
    let final_hash = mine_blocks(signer_node, 20);
    cluster.wait_for_final_tip(0, signer_node);
    // Longer than a lease.
    sleep(Duration::from_secs(6));
    assert!(!call.is_finished());
    send_signal(pool.get_id(), Signal::CONT);
    match RUNTIME.block_on(call).unwrap() {
        Ok(template) => assert_eq!(template["previousblockhash"], final_hash),
        Err(error) => assert!(matches!(error, CallError::Refused { code: -10, .. }), "{error}"),
    }
    assert_eq!(wait_for_template(&cluster, node)["previousblockhash"], final_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn miners_get_no_template_if_pawl_is_paused_while_it_connects() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (node_address, (sender, receiver)) = (node.get_rpc_address().to_string(), mpsc::channel());
    // The request never arrives, as if pawl had stopped just before it.
    let proxy_address = start_observing_proxy(node_address.clone(), move |request| {
        if request.contains(&format!("[{},1000]", i32::MAX)) {
            _ = sender.send(());
            sleep(Duration::MAX);
        }
    });
    configure_proxy(&cluster, &node_address, &proxy_address);
    let (_process, mut signer) = (cluster.start_node(node), cluster.start_pawl(0));
    mine_blocks(node, 1);
    wait_until("pawl schedules the end of its connection", || receiver.try_recv().is_ok());
    signer.pause().unwrap();
    let call = start_template_call(&cluster, node, &Value::Null);
    sleep(SILENCE);
    assert!(cluster.get_template(node).is_some() && !call.is_finished());
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn gateway_requires_credentials_and_serves_only_listed_methods() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, _signer) = (cluster.start_node(node), cluster.start_pawl(0));
    wait_for_template(&cluster, node);
    let (credentials, tip_hash) = (format_credentials(node), get_tip_hash(node));
    for wrong in ["", "pawl:", &credentials[1..], &format!("{credentials}x")] {
        assert_eq!(send_request(node, "POST /", wrong, r#"{"method":"uptime"}"#).0, 401);
    }
    assert_eq!(send_request(node, "GET /ready", "", "").0, 401);
    assert_eq!(send_request(node, "GET /ready", &credentials, "").0, 200);

    let invalidation = json!({ "method": "invalidateblock", "params": [tip_hash], "id": "a" });
    let (status, reply) = post_json(node, &invalidation.to_string());
    assert_eq!((status, &reply["error"]["code"], &reply["id"]), (404, &json!(-32601), &json!("a")));
    let calls_and_codes = [
        (json!({ "method": "getbestblockhash" }), None),
        (json!({ "method": "getblockhash", "params": { "height": 0 } }), None),
        (invalidation.clone(), Some(-32601)),
        (json!([invalidation]), Some(-32600)),
        (json!({ "method": "stop" }), Some(-32601)),
        (json!({ "method": "getblockhash", "params": [1 << 30] }), Some(-8)),
        (json!({ "method": "getblocktemplate", "params": [{ "rules": [] }] }), Some(-8)),
        (json!({ "method": "getblocktemplate", "params": [{ "longpollid": "x" }] }), Some(-8)),
        (json!({ "method": "submitblock" }), Some(-1)),
        (json!({ "method": "submitblock", "params": { "hexdata": "00" } }), Some(-22)),
    ];
    let (calls, expected): (Vec<_>, Vec<_>) = calls_and_codes.into_iter().unzip();
    let (status, replies) = post_json(node, &json!(calls).to_string());
    let codes = replies.as_array().unwrap().iter().map(|reply| reply["error"]["code"].as_i64());
    assert_eq!((status, Vec::from_iter(codes), &replies[0]["result"]), (200, expected, &tip_hash));
    assert_eq!(post_json(node, "{").1["error"]["code"], -32700);
    assert_eq!(post_json(node, &json!(vec![&calls[0]; 101]).to_string()).0, 400);
    assert_eq!(get_tip_hash(node), tip_hash);

    let (mut stream, mut status_line) = (connect_to_gateway(node), String::new());
    let (encoded, length) = (BASE64_STANDARD.encode(&credentials), (32 << 20) + 1);
    let head = format!("Authorization: Basic {encoded}\r\nContent-Length: {length}");
    write!(stream, "POST / HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    BufReader::new(stream).read_line(&mut status_line).unwrap();
    assert!(status_line.contains(" 413 "), "{status_line}");

    let _idle_connections = Vec::from_iter((0..100).map(|_| connect_to_gateway(node)));
    let client = RpcClient::new(&node.get_gateway_url(), None).unwrap();
    assert_eq!(RUNTIME.block_on(client.call("getbestblockhash", ())), Ok(tip_hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn gateway_without_a_password_stops_the_node() {
    let cluster = Cluster::create_files();
    let directory = &cluster.launcher.network_directory;
    fs::write(directory.join("nodes/node-0/mining-password.txt"), "\n").unwrap();
    let output =
        run_command(&mut create_command(directory, "node --config nodes/node-0/config.toml"), 1);
    assert!(output.contains("mining.password_file") && output.contains("empty"), "{output}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn node_port_gives_no_template_once_the_connection_of_a_paused_pawl_expires() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let (_process, mut signer) = (cluster.start_node(node), cluster.start_pawl(0));
    mine_blocks(node, 1);
    wait_until("the node gives a template", || cluster.get_template(node).is_some());
    // The timeout includes the wait for the countdown.
    let mut is_paused = false;
    assert_within_timeout("the node gives no template", || {
        let active_calls = call_node(node, "getrpcinfo", json!([])).to_string();
        if !is_paused && active_calls.contains("waitforblockheight") {
            signer.pause().unwrap();
            is_paused = true;
        }
        is_paused && cluster.get_template(node).is_none()
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn miners_get_templates_beyond_the_lifetime_of_a_connection() {
    let cluster = Cluster::create_files();
    let node = cluster.get_enforcing_node(0);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    let count_peers = || call_node(node, "getconnectioncount", json!([])).as_u64().unwrap();
    wait_until("pawl is the node's peer", || count_peers() > 0);
    let deadline = Instant::now() + Duration::from_secs(17);
    while Instant::now() < deadline {
        assert!(count_peers() > 0);
        sleep(Duration::from_millis(20));
    }
}
