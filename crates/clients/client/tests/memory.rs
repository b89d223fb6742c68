//! A node's response takes a small multiple of its size in the client, whatever its shape.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread,
};

use pawl_api::{BlockSelector, methods::*};
use pawl_client::Client;
use pawl_fixtures::create_dense_arrays;

/// Answers `parameters` with the `fields`, in which `@` stands for a dense array.
fn check_memory(parameters: impl Method + Clone, fields: &str) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for array in create_dense_arrays(1 << 20) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let body = format!(r#"{{"jsonrpc":"2.0",{}}}"#, fields.replace('@', &array));
        let server = thread::spawn(move || {
            let (mut socket, _) = listener.accept().unwrap();
            socket.read_exact(&mut [0]).unwrap();
            write!(socket, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len())
                .unwrap();
            socket
        });
        let usage = allocation_counter::measure(|| {
            assert!(runtime.block_on(client.call(parameters.clone())).is_err());
        });
        server.join().unwrap();
        assert!((1 << 20..8 << 20).contains(&usage.bytes_max), "{fields} {array:.20}: {usage:?}");
    }
}

#[test]
fn dense_response_takes_less_than_eight_times_its_size() {
    check_memory(GetStatus {}, r#""id":@,"result":0"#);
    check_memory(GetStatus {}, r#""id":0,"error":{"code":1,"message":"","data":{"unknown":@}}"#);
    check_memory(
        GetBlock { block: BlockSelector::Latest, allow_stale: None },
        r#""id":0,"result":{"unknown":@}"#,
    );
    check_memory(GetCertificate { height: None }, r#""id":0,"result":{"signers":@}"#);
    let parameters = GetDeposits { cursor: None, addresses: None, limit: None, wait_ms: None };
    check_memory(parameters, r#""id":0,"result":{"deposits":[{"unknown":@}]}"#);
}
