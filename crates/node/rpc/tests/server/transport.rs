//! The HTTP routes, limits, parameter errors and the OpenRPC document, without the typed client.

use std::{sync::atomic::Ordering, time::Duration};

use jsonrpsee::{
    core::client::{ClientT, Subscription, SubscriptionClientT},
    core::params::ObjectParams,
    rpc_params,
    ws_client::WsClientBuilder,
};
use pawl_api::limits::*;
use pawl_certificate::{Address, Hash, encode};
use pawl_signer::SecretKey;
use pawl_store::MemoryStore;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::node::{TestNode, get_sender, get_signing_key};

/// Returns the status code and body of the response.
pub async fn send_http(
    node: &TestNode,
    request_line: &str,
    length: usize,
    body: &str,
) -> (u16, String) {
    let mut stream = TcpStream::connect(node.address).await.unwrap();
    let headers = format!(
        "host: localhost\r\nconnection: close\r\ncontent-type: application/json\r\ncontent-length: {length}"
    );
    stream
        .write_all(format!("{request_line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

pub async fn get_path(node: &TestNode, path: &str) -> (u16, String) {
    send_http(node, &format!("GET {path}"), 0, "").await
}

pub async fn post_json(node: &TestNode, request: Value) -> Value {
    let body = request.to_string();
    serde_json::from_str(&send_http(node, "POST /", body.len(), &body).await.1).unwrap()
}

pub fn create_call(method: &str, parameters: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": parameters })
}

pub async fn call_method(node: &TestNode, method: &str, parameters: Value) -> Value {
    post_json(node, create_call(method, parameters)).await
}

fn encode_transfer(node: &TestNode, nonce: u64) -> String {
    const_hex::encode_prefixed(encode(&node.create_transfer(nonce, 1)))
}

#[tokio::test]
async fn routes_report_health_readiness_and_metrics() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[]);
    assert_eq!(get_path(&node, "/metrics").await, (200, "height 1\n".into()));
    assert!(get_path(&node, "/").await.1.to_lowercase().starts_with("<!doctype html>"));
    assert_eq!(get_path(&node, "/absent").await.0, 404);
    assert_eq!(
        (get_path(&node, "/healthy").await.0, get_path(&node, "/ready").await.0),
        (200, 200)
    );
    node.disconnect_peer();
    let (code, body) = get_path(&node, "/ready").await;
    assert_eq!((get_path(&node, "/healthy").await.0, code), (503, 503));
    assert!(body.contains(r#""finality":"syncing""#), "{body}");
}

#[tokio::test]
async fn parameter_errors_name_the_field() {
    let node = TestNode::start().await;
    for (method, parameters, expected) in [
        ("pawl_getBlock", json!({ "block": "safe" }), "`block`"),
        ("pawl_getBlock", json!({}), "`block`"),
        ("pawl_getBlock", json!(["latest", true, 1]), "at most the 2 values"),
        ("pawl_getCertificate", json!({ "height": -1 }), "`height`"),
        ("pawl_getCertificate", json!({ "height": 0 }), "`height`"),
        ("pawl_getCheckpoints", json!({ "height": 0 }), "`height`"),
        ("pawl_getDeposits", json!({ "cursor": "0x01" }), "`cursor`"),
        ("pawl_getDeposits", json!({ "limit": 0 }), "`limit`"),
        ("pawl_getDeposits", json!({ "address": Address::ZERO }), "`address`"),
        ("pawl_getDeposits", json!({ "addresses": [] }), "`addresses`"),
        ("pawl_getDeposits", json!({ "addresses": [Address::ZERO, "0x1"] }), "`addresses[1]`"),
        (
            "pawl_getDeposits",
            json!({ "addresses": vec![Address::ZERO; MAX_FILTER_ADDRESSES + 1] }),
            "`addresses`",
        ),
        ("pawl_getTransaction", json!({ "transaction_hash": 7 }), "`transaction_hash`"),
        ("pawl_sendTransaction", json!({ "transaction": "0xzz" }), "`transaction`"),
        ("pawl_sendTransactions", json!({ "transactions": ["0x00"] }), "`transactions[0]`"),
        (
            "pawl_sendTransactions",
            json!({ "transactions": vec![""; MAX_SENT_TRANSACTIONS + 1] }),
            "`transactions`",
        ),
    ] {
        let error = &post_json(&node, create_call(method, parameters)).await["error"];
        assert_eq!(error["code"], -32602, "{method}: {error}");
        assert!(error["message"].as_str().unwrap().contains(expected), "{method}: {error}");
    }
    for parameters in [json!(null), json!([]), json!({})] {
        let response = post_json(&node, create_call("pawl_getStatus", parameters)).await;
        assert_eq!(response["result"]["checkpoint_height"], 0);
    }
}

#[tokio::test]
async fn a_batch_of_sends_shares_one_sync() {
    let node = TestNode::start().await;
    let create_send = |nonce| {
        create_call("pawl_sendTransaction", json!({ "transaction": encode_transfer(&node, nonce) }))
    };
    let sync_count = node.counters.syncs.load(Ordering::Relaxed);
    let responses = post_json(&node, (0..500).map(create_send).collect()).await;
    assert_eq!(node.counters.syncs.load(Ordering::Relaxed), sync_count + 1);
    for nonce in 0..500 {
        let hash = node.create_transfer(nonce, 1).get_hash();
        assert_eq!(responses[nonce as usize]["result"]["transaction_hash"], json!(hash));
    }
}

#[tokio::test]
async fn requests_batches_and_subscriptions_beyond_their_limits_are_refused() {
    let node = TestNode::start().await;
    assert_eq!(send_http(&node, "POST /", MAX_REQUEST_BYTES as usize + 1, "").await.0, 413);
    let create_batch =
        |count| json!(vec![create_call("pawl_getStatus", json!({})); count as usize]);
    assert!(post_json(&node, create_batch(MAX_BATCH_CALLS)).await[999]["result"].is_object());
    assert_eq!(post_json(&node, create_batch(MAX_BATCH_CALLS + 1)).await["error"]["code"], -32010);

    let client = WsClientBuilder::new().build(format!("ws://{}", node.address)).await.unwrap();
    let mut subscriptions = Vec::new();
    for index in 0..=MAX_SUBSCRIPTIONS_PER_CONNECTION {
        let request = client.subscribe::<Value, _>(
            "pawl_subscribeDeposits",
            rpc_params![],
            "pawl_unsubscribeDeposits",
        );
        subscriptions.push(request.await);
        assert_eq!(subscriptions[index as usize].is_ok(), index < MAX_SUBSCRIPTIONS_PER_CONNECTION);
    }
}

#[tokio::test]
async fn unsubscribe_takes_its_parameter_by_name() {
    let node = TestNode::start().await;
    let client = WsClientBuilder::new().build(format!("ws://{}", node.address)).await.unwrap();
    for name in ["pawl_subscribeDeposits", "pawl_subscribeCertificates"] {
        let id: u64 = client.request(name, rpc_params![]).await.unwrap();
        for expected in [true, false] {
            let mut parameters = ObjectParams::new();
            parameters.insert("subscription", id).unwrap();
            let result = client.request(&name.replace("_sub", "_unsub"), parameters).await;
            assert_eq!(result.ok(), Some(expected));
        }
    }
}

#[tokio::test]
async fn idle_connections_at_the_limit_lock_nobody_out() {
    let node = TestNode::start_without_peer("test", Box::new(MemoryStore::default()), |config| {
        (config.max_connections, config.reserved_connections) = (1, 1)
    })
    .await;
    let mut oldest = TcpStream::connect(node.address).await.unwrap();
    let _second = TcpStream::connect(node.address).await.unwrap();
    assert_eq!(get_path(&node, "/metrics").await.0, 200);
    // Without eviction, a connection with no request would stay open for 30 s.
    assert_eq!(timeout(Duration::from_secs(20), oldest.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn every_method_matches_the_openrpc_document() {
    let node = TestNode::start().await;
    pawl_rpc::ensure_chain_id_preimage(&*node.store, || vec![1]).unwrap();
    let transfers = [node.create_transfer(0, 1), node.create_transfer(1, 1)];
    node.finalize_transactions(&transfers);
    for _ in 1..crate::node::TERM_LENGTH {
        node.finalize_transactions(&[]);
    }
    let block_hash = node.mine_block(&[node.create_transfer(2, 1)]);
    let client = WsClientBuilder::new().build(format!("ws://{}", node.address)).await.unwrap();
    let document: Value = client.request("rpc.discover", rpc_params![]).await.unwrap();
    let assert_valid = |descriptor: &Value, value: &Value| {
        let schema =
            json!({ "allOf": [descriptor["schema"]], "components": document["components"] });
        let validator = jsonschema::draft7::new(&schema).unwrap();
        assert_eq!(
            validator.validate(value).map_err(|error| error.to_string()),
            Ok(()),
            "{descriptor}"
        );
        assert!(!validator.is_valid(&json!(0.5)), "{descriptor} accepts anything");
    };
    let examples = json!({
        "address": Address([1; 32]), "addresses": [Address([1; 32]), get_sender().get_address()],
        "block": "latest", "cursor": null, "height": 1, "include_committee": true, "index": 0,
        "limit": 5, "public_key": get_signing_key().get_public_key(), "term": 0, "wait_ms": 0,
        "transaction": encode_transfer(&node, 3), "transaction_hash": transfers[1].get_hash(),
        "transactions": [encode_transfer(&node, 4)], "trusted_term": 1, "min_height": 1,
        "end_index": 1, "page_index": 0, "block_hash": block_hash,
        "transaction_hashes": [node.create_transfer(3, 1).get_hash()],
    });
    let reference = include_str!("../../../../../docs/rpc.md");
    let methods = document["methods"].as_array().unwrap();
    assert_eq!(methods.len(), 33);
    for method in methods {
        let name = method["name"].as_str().unwrap();
        assert!(reference.contains(&format!("`{name}`")), "docs/rpc.md lacks {name}");
        assert!(method["description"].is_string(), "{name}");
        assert!(!method["errors"].as_array().unwrap().is_empty(), "{name}");
        if name.starts_with("pawl_unsubscribe") {
            assert_valid(&method["result"], &client.request(name, rpc_params![0]).await.unwrap());
            continue;
        }
        let [mut all, mut required] = [ObjectParams::new(), ObjectParams::new()];
        for parameter in method["params"].as_array().unwrap() {
            let key = parameter["name"].as_str().unwrap();
            assert_valid(parameter, &examples[key]);
            all.insert(key, &examples[key]).unwrap();
            if parameter["required"] == true {
                required.insert(key, &examples[key]).unwrap();
            }
        }
        if let Some(notification) = method.get("x-notification") {
            let mut items: Subscription<Value> =
                client.subscribe(name, all, &name.replace("_sub", "_unsub")).await.unwrap();
            assert_valid(&notification["result"], &items.next().await.unwrap().unwrap());
        } else {
            for parameters in [all, required] {
                assert_valid(
                    &method["result"],
                    &client.request(name, parameters).await.expect(name),
                );
            }
        }
    }
}

#[tokio::test]
async fn extreme_numbers_get_an_answer() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    let cursor = pawl_api::Cursor::new(&node.chain_id, u64::MAX, &Hash::ZERO, u32::MAX);
    let mut calls = vec![
        create_call("pawl_getBlock", json!({ "block": u64::MAX })),
        create_call("pawl_getStakeTable", json!({ "term": u64::MAX })),
        create_call("pawl_getReceipts", json!({ "height": 1, "index": u32::MAX })),
        create_call("pawl_getDeposits", json!({ "cursor": cursor })),
        create_call("pawl_getUnfinalizedBlocks", json!({ "height": u64::MAX })),
        create_call("pawl_getPendingHashes", json!({ "index": u32::MAX })),
        create_call(
            "pawl_getMinedTransfers",
            json!({ "block_hash": node.mine_block(&[]), "index": u32::MAX }),
        ),
        create_call("pawl_getCommittee", json!({ "height": u64::MAX })),
    ];
    for method in ["pawl_getHeaders", "pawl_getDag", "pawl_getCertificates", "pawl_getCheckpoints"]
    {
        calls.extend(
            [0, 1, u64::MAX]
                .map(|height| create_call(method, json!({ "height": height, "limit": u64::MAX }))),
        );
    }
    for call in calls {
        let response = post_json(&node, call).await;
        assert!(response.get("id").is_some() && response["error"]["code"] != -32603, "{response}");
    }
}
