//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use std::time::Duration;

use serde_json::json;

use crate::call_permits::{send_response, start_server};

/// Returns the error of a batch of 64 calls that the node has lost, while it lists `active_commands`.
async fn wait_for_lost_batch(active_commands: serde_json::Value) -> String {
    let client = start_server(move |call, mut stream| match call["method"].as_str() {
        Some("getrpcinfo") => {
            send_response(stream, 200, json!({ "result": { "active_commands": active_commands } }))
        }
        _ => drop(std::io::copy(&mut stream, &mut std::io::sink())),
    });
    client.call_batch::<u64>("getblockcount", [(); 64]).await.unwrap_err().to_string()
}

#[tokio::test]
#[ignore = "open defect"]
#[should_panic(expected = "another client's call hides the lost one")]
async fn open_defect_lost_batch_is_noticed_beside_newer_calls_of_another_client() {
    let other_call = json!([{ "method": "getblockcount", "duration": 0 }]);
    let hidden_batch = tokio::spawn(wait_for_lost_batch(other_call));
    let error = wait_for_lost_batch(json!([])).await;
    assert!(error.contains("the connection is lost"), "{error}");
    let result = tokio::time::timeout(Duration::from_secs(5), hidden_batch).await;
    assert!(result.is_ok(), "another client's call hides the lost one");
}
