//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use pawl_bitcoin::{Network, NodeRequest};
use pawl_bitcoin_driver::{NodeHash, execute_request};
use pawl_certificate::Hash;
use serde_json::json;

use crate::node_limits::start_mock;

/// Bitcoin Knots after 29.4 has headers of 164 bytes.
#[tokio::test]
#[ignore = "open defect"]
#[should_panic(expected = "the error does not name the header")]
async fn open_defect_header_of_164_bytes_is_refused_with_its_cause() {
    let client = start_mock(|call| match call["method"].as_str() {
        Some("getblockhash") => json!({ "result": NodeHash(Hash::ZERO) }),
        _ => json!({ "result": "00".repeat(164) }),
    });
    let result = execute_request(&client, Network::Bitcoin, NodeRequest::GetHeaders(vec![1])).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("164 bytes"), "the error does not name the header's length: {error}");
}
