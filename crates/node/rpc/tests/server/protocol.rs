//! The framing of JSON-RPC 2.0: ids, notifications, batches and their errors.

use serde_json::{Value, json};

use crate::{
    limits::connect_websocket,
    node::TestNode,
    transport::{create_call, post_json, send_http},
};

#[tokio::test]
async fn malformed_requests_get_the_standard_error_and_id() {
    let node = TestNode::start().await;
    for (request, expected_code, expected_id) in [
        ("", -32700, json!(null)),
        (r#"[{"jsonrpc":"2.0","id":1"#, -32700, json!(null)),
        ("[]", -32600, json!(null)),
        ("7", -32600, json!(null)),
        (r#"{"jsonrpc":"2.0","method":1}"#, -32600, json!(null)),
        (r#"{"jsonrpc":"1.0","id":"a","method":"pawl_getStatus"}"#, -32600, json!("a")),
        (r#"{"jsonrpc":"2.0","id":[1],"method":"pawl_getStatus"}"#, -32600, json!(null)),
        (r#"{"jsonrpc":"2.0","id":-1.5,"method":"absent"}"#, -32601, json!(-1.5)),
        (r#"{"jsonrpc":"2.0","id":null,"method":"pawl_subscribeDeposits"}"#, -32004, json!(null)),
    ] {
        let (_, body) = send_http(&node, "POST /", request.len(), request).await;
        let response: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(response["error"]["code"], expected_code, "{request}");
        assert_eq!(response.get("id"), Some(&expected_id), "{request}");
    }
}

#[tokio::test]
async fn notification_takes_effect_and_has_no_response() {
    let node = TestNode::start().await;
    let transfer = node.create_transfer(0, 1);
    let parameters =
        json!({ "transaction": const_hex::encode(pawl_certificate::encode(&transfer)) });
    let notification =
        json!({ "jsonrpc": "2.0", "method": "pawl_sendTransaction", "params": parameters });
    for body in [notification.to_string(), json!([notification]).to_string()] {
        assert_eq!(send_http(&node, "POST /", body.len(), &body).await, (204, String::new()));
    }
    node.client.get_transaction(transfer.get_hash()).await.unwrap();
    let responses =
        post_json(&node, json!([notification, 1, create_call("pawl_getStatus", json!({}))])).await;
    assert_eq!(responses.as_array().unwrap().len(), 2);
    assert!(responses[0]["error"]["code"] == -32600 && responses[1]["result"].is_object());
}

#[tokio::test]
async fn response_of_a_batch_precedes_the_notifications_of_its_subscription() {
    let node = TestNode::start().await;
    node.finalize_transactions(&[]);
    let mut batch = vec![create_call("pawl_getStatus", json!({})); 50];
    batch[0] = create_call("pawl_subscribeCertificates", json!({ "height": 1 }));
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    sender.send_text(" ".repeat(pawl_api::limits::MAX_REQUEST_BYTES as usize + 1)).await.unwrap();
    sender.send_text(json!(batch).to_string()).await.unwrap();
    let mut receive_json = async || {
        let mut bytes = Vec::new();
        receiver.receive_data(&mut bytes).await.unwrap();
        serde_json::from_slice::<Value>(&bytes).unwrap()
    };
    assert_eq!(receive_json().await["error"]["code"], -32007);
    let id = receive_json().await[0]["result"].as_u64().unwrap();
    assert_eq!(receive_json().await["params"]["subscription"], id);
}
