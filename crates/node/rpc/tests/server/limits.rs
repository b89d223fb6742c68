//! The bounds on connections and on unsent responses.

use std::time::Duration;

use pawl_rpc::RpcConfig;
use pawl_store::MemoryStore;
use serde_json::{Value, json};
use soketto::{Receiver, Sender, handshake::ServerResponse};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

use crate::node::TestNode;

const TIMEOUT: Duration = Duration::from_secs(20);
const MAX_UNSENT_BYTES: usize = 4 << 20;
/// `rpc.discover` calls whose results total between a quarter and half of `MAX_UNSENT_BYTES`.
const CALL_COUNT: usize = 18;
const UPLOAD_BYTES: usize = 500_000;

type Socket = Compat<TcpStream>;

async fn start_node(max_connections: u32) -> TestNode {
    let configure = |config: &mut RpcConfig| {
        (config.max_connections, config.max_unsent_bytes) = (max_connections, MAX_UNSENT_BYTES);
        config.max_request_bytes = 3 * UPLOAD_BYTES;
    };
    let node = TestNode::start_without_peer("test", Box::<MemoryStore>::default(), configure).await;
    node.connect_peer();
    node
}

pub async fn connect_socket(node: &TestNode) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1 << 16).unwrap();
    socket.connect(node.address).await.unwrap()
}

/// Returns the HTTP status code of a refusal.
pub async fn connect_websocket(node: &TestNode) -> Result<(Sender<Socket>, Receiver<Socket>), u16> {
    let stream = connect_socket(node).await.compat();
    let mut client = soketto::handshake::Client::new(stream, "localhost", "/");
    match client.handshake().await.unwrap() {
        ServerResponse::Rejected { status_code } => Err(status_code),
        _ => Ok(client.into_builder().finish()),
    }
}

fn create_batch(call_count: usize) -> Vec<Value> {
    vec![json!({ "jsonrpc": "2.0", "id": 1, "method": "rpc.discover" }); call_count]
}

async fn send_batch(
    sender: &mut Sender<Socket>,
    batch: &[Value],
) -> Result<(), soketto::connection::Error> {
    sender.send_text(json!(batch).to_string()).await?;
    sender.flush().await
}

#[tokio::test]
async fn websockets_at_their_limit_do_not_block_http() {
    let node = start_node(2).await;
    let _open = [connect_websocket(&node).await.unwrap(), connect_websocket(&node).await.unwrap()];
    assert_eq!(connect_websocket(&node).await.err(), Some(429));
    node.client.get_status().await.unwrap();
}

#[tokio::test]
async fn websocket_that_does_not_read_is_closed_and_one_that_reads_is_not() {
    let node = start_node(8).await;
    let (mut reading_sender, mut reading_receiver) = connect_websocket(&node).await.unwrap();
    let (mut sender, _receiver) = connect_websocket(&node).await.unwrap();
    let send_until_closed = async {
        while send_batch(&mut sender, &create_batch(CALL_COUNT)).await.is_ok() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, send_until_closed).await.expect("the connection is still open");
    let mut byte_count = 0;
    while byte_count < 4 * MAX_UNSENT_BYTES {
        send_batch(&mut reading_sender, &create_batch(CALL_COUNT)).await.unwrap();
        let mut response = Vec::new();
        reading_receiver.receive_data(&mut response).await.unwrap();
        assert!(
            (MAX_UNSENT_BYTES / 4..MAX_UNSENT_BYTES / 2).contains(&response.len()),
            "{}",
            response.len()
        );
        byte_count += response.len();
    }
}

/// The tasks of a closed connection must get a turn, too, before other batches grow.
#[tokio::test]
async fn batch_of_methods_that_never_wait_yields_to_other_tasks() {
    let node = start_node(8).await;
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    for call_count in [CALL_COUNT, 1] {
        send_batch(&mut sender, &create_batch(call_count)).await.unwrap();
    }
    let mut response = Vec::new();
    receiver.receive_data(&mut response).await.unwrap();
    assert_eq!(serde_json::from_slice::<Vec<Value>>(&response).unwrap().len(), 1);
}

#[tokio::test]
async fn results_of_incomplete_batches_count() {
    expect_close_during_long_poll(CALL_COUNT, CALL_COUNT).await;
}

#[tokio::test]
async fn waiting_entries_of_batches_count() {
    expect_close_during_long_poll(999, 0).await;
}

/// Sends five batches of `call_count` calls, each with a long poll inserted at `poll_index`.
async fn expect_close_during_long_poll(call_count: usize, poll_index: usize) {
    let node = start_node(8).await;
    let mut batch = create_batch(call_count);
    let parameters = json!({ "height": 1, "wait_ms": 30_000 });
    batch.insert(
        poll_index,
        json!({ "jsonrpc": "2.0", "id": 2, "method": "pawl_getCheckpoints", "params": parameters }),
    );
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    for _ in 0..5 {
        // Fails once the connection is closed.
        drop(send_batch(&mut sender, &batch).await);
    }
    let result = timeout(TIMEOUT, receiver.receive_data(&mut Vec::new())).await;
    assert!(result.expect("the connection is still open").is_err());
}

#[tokio::test]
async fn http_responses_are_released_when_read_and_bounded_when_not() {
    let node = start_node(8).await;
    let create_request = |call_count, connection_header| {
        let body = json!(create_batch(call_count)).to_string();
        let headers = format!("connection: {connection_header}\r\ncontent-length: {}", body.len());
        format!(
            "POST / HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n{headers}\r\n\r\n{body}"
        )
    };
    let exchange_requests = async |requests: String| {
        let (mut stream, mut response) = (connect_socket(&node).await, Vec::new());
        stream.write_all(requests.as_bytes()).await.unwrap();
        // A closed connection may be reset.
        drop(timeout(TIMEOUT, stream.read_to_end(&mut response)).await.unwrap());
        String::from_utf8_lossy(&response).matches("HTTP/1.1 200").count()
    };
    let pipeline = create_request(CALL_COUNT, "keep-alive").repeat(9) + &create_request(1, "close");
    assert_eq!(exchange_requests(pipeline).await, 10);
    assert_eq!(exchange_requests(create_request(5 * CALL_COUNT, "close")).await, 0);
}

/// Sends `prefix` on eight connections, of which at least five must be closed before their timeout.
async fn expect_eviction_of_uploads(prefix: &[u8]) {
    let (node, mut uploads) = (start_node(64).await, tokio::task::JoinSet::new());
    for _ in 0..8 {
        let mut stream = connect_socket(&node).await;
        drop(stream.write_all(prefix).await);
        uploads.spawn(async move { drop(stream.read_to_end(&mut Vec::new()).await) });
    }
    for _ in 0..5 {
        timeout(TIMEOUT, uploads.join_next()).await.expect("too many uploads are open");
    }
    node.client.get_status().await.unwrap();
    while uploads.try_join_next().is_some() {}
    assert!(!uploads.is_empty(), "uploads within the limit were closed");
}

#[tokio::test]
async fn unfinished_http_uploads_are_bounded() {
    let headers = format!("content-type: application/json\r\ncontent-length: {UPLOAD_BYTES}");
    let body = " ".repeat(UPLOAD_BYTES - 1);
    expect_eviction_of_uploads(format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .await;
}

#[tokio::test]
async fn websocket_frames_count_from_their_header() {
    let headers = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
        sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==";
    let handshake = format!("GET / HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n");
    let length = (UPLOAD_BYTES as u64).to_be_bytes();
    // A final text frame with a 64-bit length and a mask.
    expect_eviction_of_uploads(&[handshake.as_bytes(), &[0x81, 0xff], &length, &[0; 4]].concat())
        .await;
}

#[tokio::test]
async fn running_calls_count_and_answered_calls_do_not() {
    let node = start_node(8).await;
    let create_request = |method, parameters| {
        crate::transport::create_call(method, parameters).to_string() + &" ".repeat(UPLOAD_BYTES)
    };
    let long_poll =
        create_request("pawl_getCheckpoints", json!({ "height": 1, "wait_ms": 30_000 }));
    let (mut sender, mut receiver) = connect_websocket(&node).await.unwrap();
    for _ in 0..8 {
        sender.send_text(create_request("pawl_getStatus", json!({}))).await.unwrap();
        receiver.receive_data(&mut Vec::new()).await.unwrap();
    }
    for _ in 0..4 {
        drop(sender.send_text(&long_poll).await);
    }
    let read_until_closed = async { while receiver.receive_data(&mut Vec::new()).await.is_ok() {} };
    timeout(TIMEOUT, read_until_closed).await.expect("the connection is still open");
}

const PARTIAL_REQUEST: &str = "HEAD / HTTP/1.1\r\nhost: localhost\r\nx-padding: ";

async fn exchange_headers(socket: &mut TcpStream, header_bytes: usize) -> String {
    let padding = "x".repeat(header_bytes - PARTIAL_REQUEST.len() - 4);
    socket.write_all(format!("{PARTIAL_REQUEST}{padding}\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        response.push(socket.read_u8().await.unwrap());
    }
    String::from_utf8_lossy(&response[9..12]).into()
}

#[tokio::test]
async fn header_limit_applies_to_every_request() {
    let node = start_node(8).await;
    for header_bytes in [(32 << 10) + 1, 48_000] {
        let mut socket = connect_socket(&node).await;
        assert_eq!(exchange_headers(&mut socket, 32 << 10).await, "200");
        assert_eq!(exchange_headers(&mut socket, header_bytes).await, "431");
    }
}

#[tokio::test]
async fn header_timeout_applies_to_every_request() {
    let configure = |config: &mut RpcConfig| config.request_timeout = Duration::from_secs(2);
    let node = TestNode::start_without_peer("test", Box::<MemoryStore>::default(), configure).await;
    let mut sockets = [connect_socket(&node).await, connect_socket(&node).await];
    assert_eq!(exchange_headers(&mut sockets[1], 100).await, "200");
    for socket in &mut sockets {
        socket.write_all(PARTIAL_REQUEST.as_bytes()).await.unwrap();
    }
    for mut socket in sockets {
        drop(
            timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.expect("it is still open"),
        );
    }
}

async fn connect_raw_websocket(node: &TestNode) -> TcpStream {
    let mut client =
        soketto::handshake::Client::new(connect_socket(node).await.compat(), "localhost", "/");
    client.handshake().await.unwrap();
    client.into_inner().into_inner()
}

#[tokio::test]
async fn oversized_fragmented_message_gets_an_error_and_one_at_the_limit_an_answer() {
    let node = start_node(8).await;
    let mut socket = connect_raw_websocket(&node).await;
    let limit = pawl_api::limits::MAX_REQUEST_BYTES as usize;
    for (byte_count, expected) in [(limit, "-32700"), (limit + 1, "-32007")] {
        // A text frame without FIN, and its last continuation, both with a zero mask.
        for (first_byte, length) in [(0x01, 600_000), (0x80, byte_count - 600_000)] {
            let header =
                [&[first_byte, 0xff][..], &(length as u64).to_be_bytes(), &[0; 4]].concat();
            // The server does not read the payload of the frame that exceeds the limit.
            let payload_length = if first_byte == 0x80 && byte_count > limit { 0 } else { length };
            socket.write_all(&[header, vec![b' '; payload_length]].concat()).await.unwrap();
        }
        let mut response = vec![0; 1000];
        timeout(TIMEOUT, socket.read(&mut response)).await.unwrap().unwrap();
        assert!(String::from_utf8_lossy(&response).contains(expected));
    }
    assert_eq!(timeout(TIMEOUT, socket.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn message_with_a_pong_between_its_fragments_is_answered() {
    let node = start_node(8).await;
    let mut socket = connect_raw_websocket(&node).await;
    let (start, end) = br#"{"jsonrpc":"2.0","id":1,"method":"absent"}"#.split_at(20);
    // A text frame without FIN, a pong and the last continuation, each with a zero mask.
    for (first_byte, payload) in [(0x01, start), (0x8a, &[]), (0x80, end)] {
        let header = [first_byte, 0x80 | payload.len() as u8, 0, 0, 0, 0];
        socket.write_all(&[&header, payload].concat()).await.unwrap();
    }
    let mut response = Vec::new();
    while !String::from_utf8_lossy(&response).contains("-32601") {
        assert_ne!(timeout(TIMEOUT, socket.read_buf(&mut response)).await.unwrap().unwrap(), 0);
    }
}
