//! The driver beside a mock node with the limits of Litecoin Core 0.21.5.6.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

use pawl_bitcoin::{Network, NodeRequest, NodeResponse, RawTransaction};
use pawl_bitcoin_driver::{NodeHash, RpcClient, execute_request};
use pawl_certificate::Hash;
use serde::Deserialize;
use serde_json::{Value, json};

/// Returns a client of a server that answers each call with `create_reply` of it.
pub fn start_mock(mut create_reply: impl FnMut(&Value) -> Value + Send + 'static) -> RpcClient {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://user:password@{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let mut reader = BufReader::new(&stream);
            (&mut reader).lines().find(|line| line.as_ref().unwrap().is_empty());
            let request = Value::deserialize(&mut serde_json::Deserializer::from_reader(reader));
            let body = match request.unwrap() {
                Value::Array(calls) => calls.iter().map(&mut create_reply).collect(),
                call => create_reply(&call),
            };
            let response = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).unwrap();
        }
    });
    RpcClient::new(&url, None).unwrap()
}

/// Executes `request` against a server that answers each call with `create_reply` of its parameters.
async fn execute_with_mock(
    request: NodeRequest,
    create_reply: fn(&Value) -> Value,
) -> NodeResponse {
    let client = start_mock(move |call| create_reply(&call["params"]));
    execute_request(&client, Network::Litecoin, request).await.unwrap()
}

#[tokio::test]
async fn one_response_holds_64_of_the_largest_standard_transactions() {
    let request = NodeRequest::GetTransactions(vec![Hash::ZERO; 64]);
    let client = start_mock(|call| match call["method"].as_str() {
        // A node's default `limitancestorcount` is 25.
        Some("getmempoolancestors") => json!({ "result": vec![NodeHash(Hash::ZERO); 1000] }),
        _ => json!({ "result": "00".repeat(840_000) }),
    });
    let response = execute_request(&client, Network::Litecoin, request).await.unwrap();
    let expected = vec![Some(RawTransaction(vec![0; 840_000].into())); 64];
    assert_eq!(response, NodeResponse::Transactions(expected));
}

#[tokio::test]
async fn transfer_inside_mweb_is_accepted_with_more_than_the_base_fee() {
    let request = NodeRequest::SendTransactions(vec![RawTransaction([0].into())]);
    let response = execute_with_mock(request, |parameters| {
        let message = "Fee exceeds maximum configured by user (e.g. -maxtxfee, maxfeerate)";
        match parameters[1] == 0 {
            true if parameters[0] == json!(NodeHash(Hash::ZERO)) => json!({ "result": "00" }),
            true => json!({ "result": NodeHash(Hash::ZERO) }),
            false => json!({ "error": { "code": -25, "message": message } }),
        }
    });
    assert_eq!(response.await, NodeResponse::Sent(vec![Ok(Hash::ZERO)]));
}

/// Bitcoin Knots after 29.4 has headers of 164 bytes.
#[tokio::test]
async fn header_of_164_bytes_is_refused_with_its_cause() {
    let client = start_mock(|call| match call["method"].as_str() {
        Some("getblockhash") => json!({ "result": NodeHash(Hash::ZERO) }),
        _ => json!({ "result": "00".repeat(164) }),
    });
    let result = execute_request(&client, Network::Bitcoin, NodeRequest::GetHeaders(vec![1])).await;
    let error = result.unwrap_err().to_string();
    assert!(error.contains("164 bytes"), "the error does not name the header's length: {error}");
}
