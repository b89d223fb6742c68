//! A call occupies a thread of the node until that has answered, whatever its caller does.

use std::{
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc, OnceLock, RwLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use pawl_bitcoin::{Network, NodeRequest, NodeResponse, RawBlock};
use pawl_bitcoin_driver::{CallBudget, RpcClient, execute_request};
use pawl_certificate::Hash;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

const NETWORK: Network = Network::LitecoinRegtest;

/// Returns a client of a server that runs `handle_request` on a thread per connection.
pub fn start_server(
    handle_request: impl Fn(Value, TcpStream) + Clone + Send + 'static,
) -> RpcClient {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://user:password@{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let handle_request = handle_request.clone();
            thread::spawn(move || {
                let mut reader = BufReader::new(&stream);
                (&mut reader).lines().map_while(Result::ok).find(String::is_empty);
                let mut deserializer = serde_json::Deserializer::from_reader(reader);
                if let Ok(request) = Value::deserialize(&mut deserializer) {
                    handle_request(request, stream);
                }
            });
        }
    });
    RpcClient::new(&url, None).unwrap()
}

pub fn send_response(mut stream: TcpStream, status: u16, body: impl ToString) {
    let body = body.to_string();
    let head =
        format!("HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {}", body.len());
    drop(stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()));
}

/// With `is_connection_closed`, a proxy ends the connection of each scan, which the node continues.
async fn check_repeated_flushes(is_connection_closed: bool) {
    let (scan_count, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(RwLock::new(())));
    let (closing_sender, closing_receiver) = std::sync::mpsc::channel::<()>();
    let (locked_sender, locked_receiver) = std::sync::mpsc::channel();
    let held_gate = gate.clone();
    thread::spawn(move || {
        let _guard = held_gate.write().unwrap();
        locked_sender.send(()).unwrap();
        _ = closing_receiver.recv();
    });
    locked_receiver.recv().unwrap();
    let (counter, scan_time) = (scan_count.clone(), Arc::new(OnceLock::new()));
    let client = start_server(move |call, stream| {
        let is_scanning = gate.try_read().is_err();
        if call["method"] == "gettxoutsetinfo" {
            scan_time.get_or_init(Instant::now);
            counter.fetch_add(1, Relaxed);
            if is_scanning && is_connection_closed {
                return;
            }
            drop(gate.read());
        }
        let command = scan_time.get().filter(|_| is_scanning).map(
            |time| json!({ "method": "gettxoutsetinfo", "duration": time.elapsed().as_micros() }),
        );
        let result = json!({ "active_commands": Vec::from_iter(command) });
        send_response(stream, 200, json!({ "result": result }));
    });
    // Each iteration is a session that ends during its flush.
    let mut repeat_count = 0;
    while repeat_count < 5 {
        let flush = execute_request(&client, NETWORK, NodeRequest::Flush);
        assert!(!matches!(timeout(Duration::from_millis(200), flush).await, Ok(Ok(_))));
        repeat_count += usize::from(scan_count.load(Relaxed) > 0);
    }
    assert_eq!(scan_count.load(Relaxed), 1);
    client.call::<Value>("getblockcount", ()).await.unwrap();
    drop(closing_sender);
    let response = execute_request(&client, NETWORK, NodeRequest::Flush).await;
    assert_eq!((response, scan_count.load(Relaxed)), (Ok(NodeResponse::Flushed), 2));
}

#[tokio::test]
async fn flush_waits_for_the_scan_of_an_ended_session() {
    check_repeated_flushes(false).await;
}

#[tokio::test]
async fn flush_waits_for_a_scan_whose_connection_was_closed() {
    check_repeated_flushes(true).await;
}

#[tokio::test]
async fn calls_that_time_out_do_not_fill_the_threads_of_the_node() {
    let streams = Arc::new(RwLock::new(Vec::new()));
    let open_streams = streams.clone();
    let client = start_server(move |call, stream| match call["method"].as_str() {
        Some("getblockcount") => open_streams.write().unwrap().push(stream),
        _ => send_response(stream, 200, json!({ "result": null })),
    });
    let client = client.with_timeout(Duration::from_millis(50));
    for _ in 0..20 {
        let error = client.call::<Value>("getblockcount", ()).await.unwrap_err();
        assert!(error.to_string().contains("no reply within"), "{error}");
    }
    assert!(streams.read().unwrap().len() <= 5, "{} calls are open", streams.read().unwrap().len());
}

#[tokio::test]
async fn call_that_a_full_work_queue_refuses_is_repeated() {
    // Litecoin Core 0.21 answers with the first status, and later versions with the second.
    for status in [500, 503] {
        let call_count = Arc::new(AtomicUsize::new(0));
        let client = start_server(move |_, stream| match call_count.fetch_add(1, Relaxed) {
            0..3 => send_response(stream, status, "Work queue depth exceeded"),
            _ => send_response(stream, 200, json!({ "result": 7 })),
        });
        assert_eq!(client.call("getconnectioncount", ()).await, Ok(7));
    }
}

#[tokio::test]
async fn blocks_that_exceed_one_response_are_answered_by_a_prefix() {
    let client = start_server(|request, mut stream| match request.as_array().unwrap().len() {
        count @ ..=2 => send_response(stream, 200, json!(vec![json!({ "result": "00" }); count])),
        _ => {
            drop(stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 200000000\r\n\r\n"));
            drop(std::io::copy(&mut std::io::repeat(b' '), &mut stream));
        }
    });
    let response = execute_request(&client, NETWORK, NodeRequest::GetBlocks(vec![Hash::ZERO; 8]));
    assert_eq!(response.await, Ok(NodeResponse::Blocks(vec![Some(RawBlock([0].into())); 2])));
}

/// Returns a client of a node that always lists a call of `method` that has just started, as if another client
/// repeated it. `handle_lost_call` gets the connections of the requests with the parameter `lost`.
fn start_server_with_later_calls(
    method: &'static str,
    handle_lost_call: fn(TcpStream),
) -> RpcClient {
    start_server(move |request, stream| {
        if request.get(0).unwrap_or(&request)["params"] == json!(["lost"]) {
            return handle_lost_call(stream);
        }
        let result = json!({ "active_commands": [{ "method": method, "duration": 0 }] });
        send_response(stream, 200, json!({ "result": result }));
    })
}

/// Takes both permits of a budget with requests of `call_count` calls that fail, and expects a later call to succeed.
async fn check_permits_are_released(
    method: &'static str,
    call_count: usize,
    handle_lost_call: fn(TcpStream),
) {
    let client = start_server_with_later_calls(method, handle_lost_call);
    let client = client.with_budget(CallBudget::Lookups).with_timeout(Duration::from_secs(60));
    let send_batch = || client.call_batch::<Value>(method, vec![["lost"]; call_count]);
    let results = tokio::join!(send_batch(), send_batch());
    for error in [results.0.unwrap_err(), results.1.unwrap_err()] {
        assert!(!error.to_string().contains("no reply within"), "{error}");
    }
    client.call::<Value>("uptime", ()).await.expect("a permit is available");
}

#[tokio::test]
async fn listing_keeps_no_permit_of_a_failed_getrpcinfo() {
    check_permits_are_released("getrpcinfo", 1, |stream| send_response(stream, 502, "")).await;
}

#[tokio::test]
async fn later_calls_keep_no_permit_of_a_batch_whose_connection_was_closed() {
    check_permits_are_released("waitforblockheight", 100, drop).await;
}

#[tokio::test]
async fn later_calls_keep_no_permit_of_a_call_that_was_lost_without_notice() {
    check_permits_are_released("getblock", 1, std::mem::forget).await;
}
