//! The settings of a server.

use std::{net::SocketAddr, time::Duration};

use super::{AllowedHost, AllowedOrigin};

#[derive(Clone, Debug)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    /// Accepted in `Host`, beside `localhost` and IP addresses.
    pub allowed_hosts: Vec<AllowedHost>,
    /// Accepted in `Origin`, beside the origin that `Host` names.
    pub allowed_origins: Vec<AllowedOrigin>,
    /// Upper bound on HTTP connections, and separately on WebSocket connections.
    pub max_connections: u32,
    /// Upper bound on the incomplete and running requests of all connections together.
    pub max_request_bytes: usize,
    /// Upper bound on the unsent responses of all connections together.
    pub max_unsent_bytes: usize,
    /// The time for a request's headers, from the previous response on, and again for its body.
    pub request_timeout: Duration,
}

impl RpcConfig {
    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            listen_address,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            max_connections: 512,
            max_request_bytes: 48 << 20,
            max_unsent_bytes: 128 << 20,
            request_timeout: Duration::from_secs(30),
        }
    }
}
