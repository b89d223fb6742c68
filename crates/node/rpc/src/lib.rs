//! The node's JSON-RPC server, with its metrics, health checks and page, on one port.
//!
//! Connections and reads run on the server's own threads. They get snapshots, lookups in the mempool
//! and submissions through bounded queues, which the node's event loop serves:
//!
//! ```no_run
//! # async fn run(mut engine: pawl_engine::Engine, now: std::time::Duration,
//! #     store: std::sync::Arc<dyn pawl_store::Store>) {
//! let config = pawl_rpc::RpcConfig::new("127.0.0.1:8545".parse().unwrap());
//! let mut server = pawl_rpc::RpcServer::start(&config, store).await.unwrap();
//! loop {
//!     server.wait_for_requests().await; // One branch of the loop's `select!`.
//!     server.serve_requests(&mut engine, now, |_status| String::new()).unwrap();
//!     // Perform the engine's outputs, and pass each event to `server.handle_event`.
//! }
//! # }
//! ```

mod address_format;
mod balances;
mod bitcoin;
mod bitcoin_content;
mod bitcoin_transactions;
mod blocks;
mod chain_id_preimage;
mod engine_handle;
mod feed;
mod freshness;
mod history;
mod lookups;
mod methods;
mod openrpc;
mod page;
mod proofs;
mod read_queue;
mod recovered_history;
mod refusals;
mod retention;
mod routes;
mod search;
mod served_engine;
mod server;
mod submission;
mod transport;
mod unconfirmed;
mod unconfirmed_bitcoin;
mod unconfirmed_builtin;
mod view;
mod view_source;

pub use bitcoin_transactions::{OutboxChange, TransactionMethods, TransactionRequest};
pub use chain_id_preimage::{ensure_chain_id_preimage, has_chain_id_preimage};
pub use recovered_history::{
    has_first_chain, load_recovery_info, store_first_chain_id, store_recovered_entries,
    store_recovery_info,
};
pub use served_engine::ServedEngine;
pub use server::RpcServer;
pub use transport::{AllowedHost, AllowedOrigin, RpcConfig};
