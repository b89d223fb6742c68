//! The driver beside a mock node with the limits of Litecoin Core 0.21.5.6.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    ops::Range,
    time::Duration,
};

use pawl_bitcoin::{Network, NodeRequest, NodeResponse, RawTransaction};
use pawl_bitcoin_driver::{MempoolReader, NodeHash, RpcClient, execute_request};
use pawl_certificate::Hash;
use serde::Deserialize;
use serde_json::{Value, json};

/// Returns a client of a server that answers each call with `create_reply` of it.
fn start_mock(mut create_reply: impl FnMut(&Value) -> Value + Send + 'static) -> RpcClient {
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

fn create_hashes(indexes: Range<u32>) -> Vec<Hash> {
    indexes.map(|index| format!("{index:064x}").parse().unwrap()).collect()
}

/// The mock's successive listings have `transaction_counts`. A transaction's bytes are its hash.
fn start_mempool_mock(transaction_counts: Vec<u32>) -> RpcClient {
    let mut counts = transaction_counts.into_iter().peekable();
    start_mock(move |call| match call["method"].as_str().unwrap() {
        "getmempoolinfo" => json!({ "result": { "size": counts.peek() } }),
        "getrawmempool" => {
            let hashes = create_hashes(0..counts.next().unwrap_or(0));
            json!({ "result": Vec::from_iter(hashes.into_iter().map(NodeHash)) })
        }
        _ => json!({ "result": call["params"][0] }),
    })
}

#[tokio::test]
async fn read_of_a_large_mempool_is_bounded_and_the_next_has_only_new_transactions() {
    let (client, reader) = (start_mempool_mock(vec![20_000, 20_001]), MempoolReader::default());
    assert_eq!(reader.read_unknown(&client).await.unwrap().len(), 8192);
    let expected = RawTransaction(create_hashes(20_000..20_001)[0].0.into());
    assert_eq!(reader.read_unknown(&client).await.unwrap(), [expected]);
}

#[tokio::test]
async fn transaction_that_is_mined_during_a_read_is_read_after_a_reorg() {
    let (hash, mut listing_count) = (create_hashes(0..1)[0], 0);
    let client = start_mock(move |call| match call["method"].as_str().unwrap() {
        "getmempoolinfo" => json!({ "result": { "size": 1 } }),
        "getrawmempool" => {
            listing_count += 1;
            json!({ "result": Vec::from_iter((listing_count != 2).then_some(NodeHash(hash))) })
        }
        _ if listing_count == 1 => json!({ "error": { "code": -5, "message": "not found" } }),
        _ => json!({ "result": call["params"][0] }),
    });
    let reader = MempoolReader::default();
    assert_eq!(reader.read_unknown(&client).await.unwrap(), []);
    assert_eq!(reader.read_unknown(&client).await.unwrap(), [RawTransaction(hash.0.into())]);
}

#[tokio::test]
async fn invalidation_waits_for_no_read_of_a_mempool_above_65536_transactions() {
    let (client, reader) = (start_mempool_mock(vec![65_537]), MempoolReader::default());
    assert_eq!(reader.read_unknown(&client).await.unwrap().len(), 0);
}

#[tokio::test]
async fn polls_of_a_large_mempool_are_rarer_and_announce_each_hash_once() {
    let client = start_mempool_mock(vec![1, 40_000, 40_000, 40_000, 40_000]);
    let (reader, mut announced_hashes) = (MempoolReader::default(), Vec::new());
    assert_eq!(reader.poll_hashes(&client).await, (Vec::new(), Duration::from_secs(8)));
    for _ in 0..4 {
        let (hashes, delay) = reader.poll_hashes(&client).await;
        assert_eq!(delay, Duration::from_secs(24));
        assert!(hashes.len() <= 16_384);
        announced_hashes.extend(hashes);
    }
    assert!(announced_hashes == create_hashes(1..40_000), "{} hashes", announced_hashes.len());
}

#[tokio::test]
async fn one_response_holds_64_of_the_largest_standard_transactions() {
    let request = NodeRequest::GetTransactions(vec![Hash::ZERO; 64]);
    let response = execute_with_mock(request, |_| json!({ "result": "00".repeat(840_000) })).await;
    let expected = vec![Some(RawTransaction(vec![0; 840_000].into())); 64];
    assert_eq!(response, NodeResponse::Transactions(expected));
}

#[tokio::test]
async fn transfer_inside_mweb_is_accepted_with_more_than_the_base_fee() {
    let request = NodeRequest::SendTransactions(vec![RawTransaction([0].into())]);
    let response = execute_with_mock(request, |parameters| {
        let message = "Fee exceeds maximum configured by user (e.g. -maxtxfee, maxfeerate)";
        match parameters[1] == 0 {
            true => json!({ "result": NodeHash(Hash::ZERO) }),
            false => json!({ "error": { "code": -25, "message": message } }),
        }
    });
    assert_eq!(response.await, NodeResponse::Sent(vec![Some(Hash::ZERO)]));
}

#[tokio::test]
#[ignore = "the read is bounded, because it delays the invalidation"]
async fn open_defect_large_mempool_is_read_completely_before_an_invalidation() {
    let (client, reader) = (start_mempool_mock(vec![10_000]), MempoolReader::default());
    assert_eq!(reader.read_unknown(&client).await.unwrap().len(), 10_000);
}
