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
        (r#"{"jsonrpc":"2.0","id":true,"method":"pawl_getStatus"}"#, -32600, json!(null)),
        (r#"{"id":2,"method":"pawl_getStatus"}"#, -32600, json!(2)),
        (r#"{"jsonrpc":2.0,"id":2,"method":"pawl_getStatus"}"#, -32600, json!(2)),
        (r#"{"jsonrpc":"2.0","id":2,"Method":"pawl_getStatus"}"#, -32600, json!(2)),
        (r#"{"jsonrpc":"2.0","id":2,"method":"pawl_getStatus","params":3}"#, -32600, json!(2)),
        (r#"{"jsonrpc":"2.0","method":"pawl_getStatus","params":"bar"}"#, -32600, json!(null)),
        (
            r#"{"jsonrpc":"2.0","id":2,"method":"pawl_getBlock","params":[0,true,1]}"#,
            -32602,
            json!(2),
        ),
        (r#"{"jsonrpc":"2.0","id":2,"method":"pawl_getBlock"}"#, -32602, json!(2)),
        (r#"{"jsonrpc":"2.0","id":"","method":"PAWL_GETSTATUS"}"#, -32601, json!("")),
        (r#"{"jsonrpc":"2.0","id":2,"method":"rpc.absent"}"#, -32601, json!(2)),
        (r#"{"jsonrpc":"2.0","id":2,"method":"pawl_getStatus"} 1"#, -32700, json!(null)),
        (r#"{"jsonrpc":"2.0","id":-1.5,"method":"absent"}"#, -32601, json!(-1.5)),
        (r#"{"jsonrpc":"2.0","id":null,"method":"pawl_subscribeDeposits"}"#, -32004, json!(null)),
    ] {
        let (_, body) = send_http(&node, "POST /", request.len(), request).await;
        let response: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(response["error"]["code"], expected_code, "{request}");
        assert_eq!(response.get("id"), Some(&expected_id), "{request}");
        assert!(response["jsonrpc"] == "2.0" && response["error"]["message"].is_string());
        assert_eq!(response.get("result"), None);
    }
}

#[tokio::test]
async fn response_repeats_the_id_exactly_and_has_a_null_result() {
    let node = TestNode::start().await;
    for id in ["null", "0", "1e3", "123456789012345678901234567890", r#""\u00e9 \"""#] {
        for parameters in ["", r#","params":{}"#, r#","params":[ ]"#, r#","params":null"#] {
            let request = format!(
                r#" {{"method":"pawl_getConflict","id":{id},"jsonrpc":"2.0"{parameters}}}"#
            );
            let expected = format!(r#"{{"jsonrpc":"2.0","id":{id},"result":null}}"#);
            assert_eq!(send_http(&node, "POST /", request.len(), &request).await, (200, expected));
        }
    }
}

#[tokio::test]
async fn parameters_by_position_equal_those_by_name() {
    let node = TestNode::start().await;
    (0..3).for_each(|_| drop(node.finalize_transactions(&[])));
    let call =
        async |parameters| post_json(&node, create_call("pawl_getCertificates", parameters)).await;
    for (values, members, count) in [
        (json!([2]), json!({ "height": 2 }), Some(2)),
        (json!([2, 1]), json!({ "limit": 1, "height": 2 }), Some(1)),
        (json!([]), json!({}), None),
    ] {
        let response = call(values).await;
        assert_eq!(response["result"].as_array().map(Vec::len), count);
        assert_eq!(response, call(members).await);
    }
}

/// The batches of section 7 of the specification.
#[tokio::test]
async fn batch_has_one_response_for_each_entry_that_is_no_notification() {
    let node = TestNode::start().await;
    let create_notification = |method| json!({ "jsonrpc": "2.0", "method": method });
    let notifications = ["absent", "pawl_getBlock", "pawl_subscribeDeposits", "pawl_getStatus"];
    let notifications = notifications.map(create_notification);
    for body in notifications.iter().chain([&json!(notifications)]).map(Value::to_string) {
        assert_eq!(send_http(&node, "POST /", body.len(), &body).await, (204, String::new()));
    }
    let call = |id, method| json!({ "jsonrpc": "2.0", "id": id, "method": method });
    for (batch, expected) in [
        (json!([1]), json!([[null, -32600]])),
        (json!([1, [], null]), json!([[null, -32600], [null, -32600], [null, -32600]])),
        (
            json!([call("1", "pawl_getStatus"), notifications[0], { "foo": "boo" }, call("5", "foo.get")]),
            json!([["1", null], [null, -32600], ["5", -32601]]),
        ),
    ] {
        let responses = post_json(&node, batch).await;
        let summarize = |response: &Value| json!([response["id"], response["error"]["code"]]);
        assert_eq!(Value::from_iter(responses.as_array().unwrap().iter().map(summarize)), expected);
    }
}

#[tokio::test]
async fn oversized_batch_response_keeps_its_first_results_and_every_id() {
    let node = TestNode::start().await;
    let batch = (0..1000).map(|id| json!({ "jsonrpc": "2.0", "id": id, "method": "rpc.discover" }));
    let responses = post_json(&node, batch.collect()).await;
    assert!(responses.to_string().len() <= pawl_api::limits::MAX_RESPONSE_BYTES as usize);
    let ids = responses.as_array().unwrap().iter().map(|response| response["id"].as_u64().unwrap());
    assert!(ids.eq(0..1000));
    assert!(responses[0]["result"].is_object() && responses[999]["error"]["code"] == -32011);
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

#[tokio::test]
async fn error_that_ends_a_subscription_has_its_code_and_data() {
    let node = TestNode::start().await;
    let checkpoint = node.finalize_transactions(&[]).checkpoint;
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    let call = create_call("pawl_subscribeCertificates", json!({}));
    sender.send_text(call.to_string()).await.unwrap();
    receiver.receive_data(&mut Vec::new()).await.unwrap();
    node.certify_checkpoint(pawl_certificate::Checkpoint { round: 1, ..checkpoint });
    let mut bytes = Vec::new();
    receiver.receive_data(&mut bytes).await.unwrap();
    let error = serde_json::from_slice::<Value>(&bytes).unwrap()["params"]["error"].take();
    assert_eq!(error["code"], 1005, "{error}");
    assert_eq!(error["data"]["checkpoint_height"], 1, "{error}");
}
