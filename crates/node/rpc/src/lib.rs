//! The node's JSON-RPC server, with its metrics, health checks and page, on one port.
//!
//! Connections run as tasks on the caller's runtime. They reach the engine through bounded queues,
//! which the node's event loop serves:
//!
//! ```no_run
//! # async fn run(mut engine: pawl_engine::Engine, now: std::time::Duration) {
//! let config = pawl_rpc::RpcConfig::new("127.0.0.1:8545".parse().unwrap());
//! let mut server = pawl_rpc::RpcServer::start(&config).await.unwrap();
//! loop {
//!     server.wait_for_requests().await; // One branch of the loop's `select!`.
//!     server.serve_requests(&mut engine, now, |_status| String::new()).unwrap();
//!     // Perform the engine's outputs, and pass each event to `server.handle_event`.
//! }
//! # }
//! ```

mod answers;
mod budget;
mod dispatch;
mod engine_handle;
mod feed;
mod freshness;
mod http;
mod methods;
mod openrpc;
mod page;
mod routes;
mod server;
mod unsubscribe;

pub use server::{RpcConfig, RpcServer};
