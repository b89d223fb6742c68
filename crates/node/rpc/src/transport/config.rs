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
    /// Upper bound on the readers: WebSocket connections, and HTTP connections with long polls.
    pub max_connections: u32,
    /// Further connections, which readers cannot take.
    pub reserved_connections: u32,
    /// Upper bound on the parameters of all open subscriptions together.
    pub max_subscription_bytes: usize,
    /// Upper bound on the incomplete and running requests of all connections together.
    pub max_request_bytes: usize,
    /// Upper bound on the unsent responses of all connections together.
    pub max_unsent_bytes: usize,
    /// The time for a request's headers, from the previous response on, and again for its body.
    pub request_timeout: Duration,
}

impl RpcConfig {
    pub const DEFAULT_MAX_CONNECTIONS: u32 = 16_384;

    pub fn new(listen_address: SocketAddr) -> Self {
        Self {
            listen_address,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            max_connections: Self::DEFAULT_MAX_CONNECTIONS,
            reserved_connections: 512,
            max_subscription_bytes: 128 << 20,
            max_request_bytes: 48 << 20,
            max_unsent_bytes: 128 << 20,
            request_timeout: Duration::from_secs(30),
        }
    }
}
