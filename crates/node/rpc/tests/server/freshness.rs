//! Every answer that a newer checkpoint could change needs a lease, and names its height (rule R5).

use pawl_certificate::{Address, Hash, encode};
use pawl_signer::SecretKey;
use serde_json::{Value, json};

use crate::{
    node::{TestNode, get_signing_key},
    transport::{call_method, get_path},
};

/// Returns a node with one checkpoint and one unfinalized block, and requests with the JSON pointer
/// of a height of 1 in each response.
async fn create_requests() -> (TestNode, Vec<(&'static str, Value, &'static str)>) {
    const ERROR: &str = "/error/data/checkpoint_height";
    const RESULT: &str = "/result/checkpoint_height";
    const UNFINALIZED: &str = "/result/unfinalized_at_height";
    let node = TestNode::start().await;
    node.finalize_transactions(&[node.create_transfer(0, 1)]);
    let mined = [node.create_transfer(1, 1)];
    let (block_hash, mined_hash) = (node.mine_block(&mined), mined[0].get_hash());
    let used_nonce = const_hex::encode_prefixed(encode(&node.create_transfer(0, 2)));
    let requests = vec![
        ("pawl_getBlock", json!({ "block": "latest" }), UNFINALIZED),
        ("pawl_getBlock", json!({ "block": block_hash }), UNFINALIZED),
        ("pawl_getBlock", json!({ "block": 2 }), UNFINALIZED),
        ("pawl_getBlock", json!({ "block": "finalized" }), RESULT),
        ("pawl_getBlock", json!({ "block": 3 }), ERROR),
        ("pawl_getHeaders", json!({ "height": 2 }), ERROR),
        ("pawl_getDag", json!({}), RESULT),
        ("pawl_getCertificate", json!({}), "/result/checkpoint/height"),
        ("pawl_getCertificate", json!({ "height": 2 }), ERROR),
        ("pawl_getCertificates", json!({ "height": 2 }), ERROR),
        ("pawl_getCheckpoints", json!({ "height": 2 }), RESULT),
        ("pawl_getCheckpoints", json!({ "height": 3 }), ERROR),
        ("pawl_getReceipts", json!({ "height": 2 }), ERROR),
        ("pawl_getCommittee", json!({}), "/result/first_height"),
        ("pawl_getCommittee", json!({ "height": 999 }), ERROR),
        ("pawl_getStakeTable", json!({ "term": 9 }), ERROR),
        ("pawl_getDeposits", json!({ "addresses": [Address::ZERO] }), RESULT),
        ("pawl_getDepositProof", json!({ "transaction_hash": mined_hash }), ERROR),
        ("pawl_getTransaction", json!({ "transaction_hash": mined_hash }), UNFINALIZED),
        ("pawl_getTransaction", json!({ "transaction_hash": Hash::ZERO }), ERROR),
        (
            "pawl_getUnfinalizedTransfers",
            json!({ "address": Address([1; 32]) }),
            "/result/0/unfinalized_at_height",
        ),
        ("pawl_getUnfinalizedBlocks", json!({}), UNFINALIZED),
        ("pawl_getMinedTransfers", json!({ "block_hash": block_hash }), UNFINALIZED),
        ("pawl_getMinedTransfers", json!({ "block_hash": Hash::ZERO }), ERROR),
        ("pawl_getPendingHashes", json!({}), UNFINALIZED),
        ("pawl_getPendingTransfers", json!({ "transaction_hashes": [] }), UNFINALIZED),
        ("pawl_getAccount", json!({ "address": Address::ZERO }), RESULT),
        ("pawl_getStake", json!({ "public_key": get_signing_key().get_public_key() }), RESULT),
        ("pawl_sendTransaction", json!({ "transaction": used_nonce }), ERROR),
    ];
    (node, requests)
}

#[tokio::test]
async fn answers_name_their_checkpoint_height_and_end_with_the_lease() {
    let (node, requests) = create_requests().await;
    for (method, parameters, pointer) in &requests {
        let response = call_method(&node, method, parameters.clone()).await;
        assert_eq!(response.pointer(pointer), Some(&json!(1)), "{method}: {response}");
    }
    node.simulate_partition();
    for (method, parameters, _) in requests {
        let error = call_method(&node, method, parameters).await["error"].take();
        assert_eq!(error["code"], 1001, "{method}: {error}");
        assert_eq!(error["data"]["checkpoint_height"], 1, "{method}: {error}");
    }
}

#[tokio::test]
async fn node_without_a_lease_serves_final_data_and_accepts_transactions() {
    let (node, _) = create_requests().await;
    node.simulate_partition();
    assert_eq!(get_path(&node, "/ready").await.0, 503);
    assert_eq!(get_path(&node, "/serving").await.0, 200);
    let final_transfer = json!({ "transaction_hash": node.create_transfer(0, 1).get_hash() });
    for (method, parameters) in [
        ("pawl_getBlock", json!({ "block": 1 })),
        ("pawl_getCertificate", json!({ "height": 1 })),
        ("pawl_getDeposits", json!({})),
        ("pawl_getDepositProof", final_transfer.clone()),
        ("pawl_getTransaction", final_transfer),
        ("pawl_getBlock", json!({ "block": 2, "allow_stale": true })),
        ("pawl_getDag", json!({ "allow_stale": true })),
    ] {
        let response = call_method(&node, method, parameters).await;
        assert!(response["result"].is_object(), "{method}: {response}");
    }
    node.client.send_transaction(&node.create_transfer(2, 1)).await.unwrap();
}
