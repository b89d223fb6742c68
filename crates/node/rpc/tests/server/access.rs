//! The checks of `Origin` and `Host`, on every kind of request.

use pawl_rpc::RpcConfig;
use pawl_store::MemoryStore;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::node::TestNode;

/// The request line, the rest of the request, and the status code of success.
const REQUESTS: [(&str, &str, &str); 3] = [
    ("POST /", "content-type: application/json\r\ncontent-length: 2\r\n\r\n{}", "200"),
    ("GET /metrics", "\r\n", "200"),
    (
        "GET /",
        "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
         sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
        "101",
    ),
];

/// Each case is `Host`, `Origin` and whether the request is allowed.
async fn check_access(hosts: &[&str], origins: &[&str], cases: &[(&str, Option<&str>, bool)]) {
    let configure = |config: &mut RpcConfig| {
        config.allowed_hosts = serde_json::from_value(hosts.into()).unwrap();
        config.allowed_origins = serde_json::from_value(origins.into()).unwrap();
    };
    let node = TestNode::start_without_peer("test", Box::<MemoryStore>::default(), configure).await;
    for &(host, origin, is_allowed) in cases {
        for (line, rest, success_code) in REQUESTS {
            let origin = origin.map(|origin| format!("origin: {origin}\r\n")).unwrap_or_default();
            let request = format!("{line} HTTP/1.1\r\nhost: {host}\r\n{origin}{rest}");
            let (mut stream, mut status_line) =
                (TcpStream::connect(node.address).await.unwrap(), [0; 12]);
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.read_exact(&mut status_line).await.unwrap();
            let expected = if is_allowed { success_code } else { "403" };
            assert_eq!(str::from_utf8(&status_line[9..]), Ok(expected), "{request}");
        }
    }
}

#[tokio::test]
async fn default_allows_only_programs_and_the_page_of_the_node() {
    let cases = [
        ("127.0.0.1:7401", None, true),
        ("[::1]:7401", Some("http://[::1]:7401"), true),
        ("LOCALHOST:80", Some("http://localhost"), true),
        ("127.0.0.1:7401", Some("https://other.test"), false),
        ("127.0.0.1:7401", Some("http://127.0.0.1:3000"), false),
        ("127.0.0.1:7401", Some("null"), false),
        ("localhost", Some("http://localhost.other.test"), false),
        ("other.test:7401", Some("http://other.test:7401"), false),
        ("other.test:7401", None, false),
        ("127.0.0.1.other.test", None, false),
        ("other.test@localhost", None, false),
    ];
    check_access(&[], &[], &cases).await;
}

#[tokio::test]
async fn settings_allow_a_proxy() {
    let cases = [
        ("rpc.test:8443", None, true),
        ("rpc.test", Some("https://rpc.test"), true),
        ("127.0.0.1:7401", Some("https://app.test"), true),
        ("rpc.test", Some("http://app.test"), false),
        ("app.test", None, false),
    ];
    check_access(&["RPC.test"], &["https://app.test:443/"], &cases).await;
    check_access(&["*"], &[], &[("a.test", None, true), ("a.test", Some("http://b.test"), false)])
        .await;
    check_access(&[], &["*"], &[("a.test", None, false), ("localhost", Some("null"), true)]).await;
}
