//! Each test takes the place of the event loop, which it lets hang.

use std::{convert::Infallible, net::SocketAddr};

use base64::prelude::*;
use http_body_util::BodyExt;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use pawl_bitcoin::TemplateGrant;
use pawl_certificate::{BlockId, Hash};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::*;

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

const GRANT: Grant =
    Ok(TemplateGrant { parent: BlockId { height: 0, hash: Hash::ZERO }, signal: None });

/// What a mock node answers to each call, and how many calls it has received.
#[derive(Clone)]
struct MockNode {
    /// A call waits while this is `None`.
    reply: watch::Sender<Option<Value>>,
    call_count: watch::Sender<usize>,
}

impl MockNode {
    /// Starts with a template on the block with the zero hash.
    fn new() -> Self {
        let reply = json!({ "result": { "previousblockhash": "00".repeat(32) } });
        Self { reply: watch::Sender::new(Some(reply)), call_count: watch::Sender::new(0) }
    }
}

/// Returns the URL of a server for `node`.
async fn start_node(node: MockNode) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://user:password@{}", listener.local_addr().unwrap());
    let service = service_fn(move |request: http::Request<hyper::body::Incoming>| {
        let node = node.clone();
        async move {
            let body = request.into_body().collect().await.unwrap().to_bytes();
            // A node answers this method also while it holds its validation lock.
            if serde_json::from_slice::<Value>(&body).unwrap()["method"] == "getrpcinfo" {
                return Ok(http::Response::new(json!({ "result": null }).to_string()));
            }
            node.call_count.send_modify(|count| *count += 1);
            let reply = node.reply.subscribe().wait_for(Option::is_some).await.unwrap().clone();
            Ok::<_, Infallible>(http::Response::new(reply.unwrap().to_string()))
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let stream = TokioIo::new(stream);
            tokio::spawn(http1::Builder::new().serve_connection(stream, service.clone()));
        }
    });
    url
}

async fn start_gateway() -> (MiningGateway, SocketAddr) {
    start_gateway_beside(MockNode::new()).await
}

/// Starts a gateway whose event loop grants each template.
async fn start_granting_gateway(node: &MockNode) -> SocketAddr {
    let (mut gateway, address) = start_gateway_beside(node.clone()).await;
    gateway.grant.send(GRANT).unwrap();
    tokio::spawn(async move {
        while let Operation::DecideGrant(reply) = gateway.wait_for_request().await.0 {
            _ = reply.send(GRANT);
        }
    });
    address
}

async fn start_gateway_beside(node: MockNode) -> (MiningGateway, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let config = GatewayConfig {
        listener,
        user: "pool".into(),
        password: "secret".into(),
        node_client: RpcClient::new(&start_node(node).await, None).unwrap(),
        network: Network::LitecoinRegtest,
        max_connection_count: 64,
    };
    (MiningGateway::start(config).unwrap(), address)
}

/// Submits a header without transactions.
fn create_submission() -> Value {
    json!({ "method": "submitblock", "params": ["00".repeat(81)] })
}

async fn send_request(address: SocketAddr, request_line: &str, body: &Value) -> TcpStream {
    let (credentials, body) = (BASE64_STANDARD.encode("pool:secret"), body.to_string());
    let request = format!(
        "{request_line} HTTP/1.1\r\nAuthorization: Basic {credentials}\r\nConnection: close\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

async fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

/// Discards the requests that precede the next block.
async fn wait_for_block(gateway: &mut MiningGateway) {
    let skip_requests = async {
        while !matches!(gateway.wait_for_request().await.0, Operation::SubmitBlock(..)) {}
    };
    timeout(TEST_TIMEOUT, skip_requests).await.expect("the event loop receives no block");
}

#[tokio::test]
async fn last_grant_gives_no_template_while_the_event_loop_hangs() {
    let (mut gateway, address) = start_gateway().await;
    gateway.grant.send(GRANT).unwrap();
    let call = json!({ "method": "getblocktemplate" });
    let stream = send_request(address, "POST /", &call).await;
    let request = timeout(TEST_TIMEOUT, gateway.wait_for_request()).await.unwrap();
    let Operation::DecideGrant(reply) = request.0 else { panic!("expected a request for a grant") };
    reply.send(GRANT).unwrap();
    assert!(read_response(stream).await.contains("previousblockhash"));

    let response = read_response(send_request(address, "POST /", &call).await).await;
    assert!(response.contains(r#""code":-10"#), "{response}");
}

#[tokio::test]
async fn block_is_submitted_although_its_client_has_disconnected() {
    let (mut gateway, address) = start_gateway().await;
    // The first call is held, so the connection closes before the second starts.
    let calls = json!([{ "method": "getblocktemplate" }, create_submission()]);
    drop(send_request(address, "POST /", &calls).await);
    wait_for_block(&mut gateway).await;
}

#[tokio::test]
async fn inconclusive_block_stays_queued_beside_unanswered_requests_for_grants() {
    let (mut gateway, address) = start_gateway().await;
    let mut streams = Vec::new();
    for _ in 0..=MAX_QUEUED_REQUESTS {
        streams.push(send_request(address, "GET /ready", &Value::Null).await);
    }
    for stream in streams {
        assert!(read_response(stream).await.contains("pawl does not answer"));
    }
    let response = read_response(send_request(address, "POST /", &create_submission()).await).await;
    assert!(response.contains("inconclusive"), "{response}");
    wait_for_block(&mut gateway).await;
}

#[tokio::test]
async fn block_beyond_the_queue_of_a_hanging_event_loop_is_refused() {
    let (mut gateway, address) = start_gateway().await;
    let mut streams = Vec::new();
    for _ in 0..=MAX_QUEUED_REQUESTS {
        streams.push(send_request(address, "POST /", &create_submission()).await);
    }
    let mut refusal_count = 0;
    for stream in streams {
        refusal_count += usize::from(read_response(stream).await.contains("submit this one again"));
    }
    assert_eq!(refusal_count, 1);
    for _ in 0..MAX_QUEUED_REQUESTS {
        wait_for_block(&mut gateway).await;
    }
}

#[tokio::test]
async fn gateway_is_ready_only_while_the_node_returns_a_template() {
    let node = MockNode::new();
    let address = start_granting_gateway(&node).await;
    let check_readiness =
        async || read_response(send_request(address, "GET /ready", &Value::Null).await).await;
    let wait_until_ready = async || while !check_readiness().await.contains(" 200 ") {};
    let template = node.reply.borrow().clone();
    for (reply, reason) in [
        (Some(json!({ "error": { "code": -9, "message": "not connected" } })), "not connected"),
        (Some(json!({ "result": { "previousblockhash": "11".repeat(32) } })), "not on pawl's tip"),
        (None, "the enforcing node does not answer"),
    ] {
        timeout(TEST_TIMEOUT, wait_until_ready()).await.unwrap();
        node.reply.send_replace(reply);
        let wait_for_reason = async {
            while let response = check_readiness().await
                && !response.contains(reason)
            {
                assert!(response.contains(" 503 "), "{response}");
            }
        };
        timeout(TEST_TIMEOUT, wait_for_reason).await.expect(reason);
        node.reply.send_replace(template.clone());
    }
}

#[tokio::test]
async fn calls_of_disconnected_clients_keep_their_permits_until_the_node_answers() {
    for (method, max_count) in [("getbestblockhash", 1), ("getblocktemplate", 3)] {
        let (node, call) = (MockNode::new(), json!({ "method": method }));
        let (address, reply) = (start_granting_gateway(&node).await, node.reply.send_replace(None));
        for _ in 0..20 {
            let _stream = send_request(address, "POST /", &call).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        // The supervision of a call for a template can add a `getblockcount`.
        assert!(*node.call_count.borrow() <= max_count, "{method}: {:?}", node.call_count.borrow());
        node.reply.send_replace(reply);
        let response = read_response(send_request(address, "POST /", &call).await).await;
        assert!(response.contains("previousblockhash"), "{response}");
    }
}
