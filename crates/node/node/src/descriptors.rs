//! Divides the process's file descriptors, so that sockets never take those that the store needs.

use anyhow::{Result, ensure};
use tracing::warn;

const PREFERRED_LIMIT: u64 = 8192;
const MIN_LIMIT: u64 = 256;
const MAX_CONNECTION_COUNT: usize = 512;
/// A pool has a few servers, each with a long poll and a few calls.
const MAX_GATEWAY_CONNECTION_COUNT: usize = 64;
/// For the store, the guard, the runtimes, and sockets that are being refused or closed.
const RESERVED_COUNT: usize = 160;
/// Dialed links are never refused. They are at most `network.outbound_peer_count` and one per member.
const MAX_DIALED_LINK_COUNT: usize = 2048;

/// Upper bounds on each kind of socket.
#[derive(Clone, Copy)]
pub(crate) struct SocketLimits {
    /// For inbound handshakes, HTTP connections and WebSocket connections, each.
    pub connection_count: usize,
    pub gateway_connection_count: usize,
    pub link_count: usize,
}

impl SocketLimits {
    /// Raises the process's limit on open files, and divides it.
    pub fn reserve_descriptors(has_gateway: bool) -> Result<Self> {
        let open_file_limit = rlimit::increase_nofile_limit(PREFERRED_LIMIT)?;
        ensure!(
            open_file_limit >= MIN_LIMIT,
            "the hard limit on open files is {open_file_limit}, below {MIN_LIMIT}; raise it to \
             {PREFERRED_LIMIT} with `ulimit -n` or LimitNOFILE"
        );
        let socket_count = open_file_limit.min(PREFERRED_LIMIT) as usize - RESERVED_COUNT;
        let connection_count = (socket_count / 12).min(MAX_CONNECTION_COUNT);
        let gateway_connection_count =
            if has_gateway { connection_count.min(MAX_GATEWAY_CONNECTION_COUNT) } else { 0 };
        let remaining_count = socket_count - 3 * connection_count - gateway_connection_count;
        let link_count = remaining_count - MAX_DIALED_LINK_COUNT.min(remaining_count / 2);
        if open_file_limit < PREFERRED_LIMIT {
            warn!(
                open_file_limit,
                expected = PREFERRED_LIMIT,
                max_rpc_connections = connection_count,
                max_links = link_count,
                "the hard limit on open files is low, which reduces the limits on connections"
            );
        }
        Ok(Self { connection_count, gateway_connection_count, link_count })
    }
}
