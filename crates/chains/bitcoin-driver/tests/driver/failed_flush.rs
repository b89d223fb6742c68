//! A node whose flush fails answers `gettxoutsetinfo` without an error, and then shuts down.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use pawl_bitcoin::{Network, NodeRequest};
use pawl_bitcoin_driver::{CallError, RpcClient, execute_request};

#[tokio::test]
async fn flush_fails_if_the_node_shuts_down_after_its_reply() {
    // A node that was paused can answer a second call before it notices the shutdown request.
    for reply_count in [1, 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://user:password@{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten().take(reply_count) {
                BufReader::new(&stream).skip_until(b'}').unwrap();
                let head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 12\r\n\r\n";
                write!(stream, "{head}{{\"result\":1}}").unwrap();
            }
        });
        let client = RpcClient::new(&url, None).unwrap();
        let result = execute_request(&client, Network::LitecoinRegtest, NodeRequest::Flush).await;
        assert!(matches!(result, Err(CallError::Unavailable(_))), "{result:?}");
    }
}
