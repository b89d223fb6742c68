//! Each test takes the place of the event loop, which it lets hang.

use std::{convert::Infallible, net::SocketAddr};

use base64::prelude::*;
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

/// Returns the URL of a node that answers each call with a template on the block with the zero hash.
async fn start_node() -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://user:password@{}", listener.local_addr().unwrap());
    let service = service_fn(|_| async {
        let reply = json!({ "result": { "previousblockhash": "00".repeat(32) } });
        Ok::<_, Infallible>(http::Response::new(reply.to_string()))
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    });
    url
}

async fn start_gateway() -> (MiningGateway, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let config = GatewayConfig {
        listener,
        user: "pool".into(),
        password: "secret".into(),
        node_client: RpcClient::new(&start_node().await, None).unwrap(),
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
    let grant = Ok(TemplateGrant { parent: BlockId { height: 0, hash: Hash::ZERO }, signal: None });
    gateway.grant.send(grant).unwrap();
    let call = json!({ "method": "getblocktemplate" });
    let stream = send_request(address, "POST /", &call).await;
    let request = timeout(TEST_TIMEOUT, gateway.wait_for_request()).await.unwrap();
    let Operation::DecideGrant(reply) = request.0 else { panic!("expected a request for a grant") };
    reply.send(grant).unwrap();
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
