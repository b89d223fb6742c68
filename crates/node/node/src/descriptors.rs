//! Divides the process's file descriptors, so that sockets never take those that the store needs.

use anyhow::{Result, ensure};
use tracing::warn;

use crate::config::RpcConfig;

/// Covers everything but the readers beyond [`MAX_CONNECTION_COUNT`].
const BASE_LIMIT: u64 = 8192;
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
    /// For inbound handshakes, and for the RPC connections that readers cannot take, each.
    pub connection_count: usize,
    /// For WebSockets and long polls.
    pub reader_count: usize,
    pub gateway_connection_count: usize,
    pub link_count: usize,
}

/// Returns the limit on open files at which nothing is reduced.
fn compute_preferred_limit(reader_count: usize) -> u64 {
    BASE_LIMIT + reader_count.saturating_sub(MAX_CONNECTION_COUNT) as u64
}

impl SocketLimits {
    /// Raises the process's limit on open files, and divides it.
    pub fn reserve_descriptors(rpc: Option<&RpcConfig>, has_gateway: bool) -> Result<Self> {
        let configured_count = rpc.and_then(|it| it.max_connections).map(|it| it.get() as usize);
        let default_count =
            rpc.map_or(0, |_| pawl_rpc::RpcConfig::DEFAULT_MAX_CONNECTIONS as usize);
        let reader_count = configured_count.unwrap_or(default_count);
        let preferred_limit = compute_preferred_limit(reader_count);
        let open_file_limit = rlimit::increase_nofile_limit(preferred_limit)?;
        let advice = format!("raise it to {preferred_limit} with `ulimit -n` or LimitNOFILE");
        ensure!(
            open_file_limit >= MIN_LIMIT,
            "the hard limit on open files is {open_file_limit}, below {MIN_LIMIT}; {advice}"
        );
        let limits = Self::divide_limit(open_file_limit, reader_count, has_gateway);
        ensure!(
            configured_count.is_none_or(|count| count == limits.reader_count),
            "rpc.max_connections is {reader_count}, but the hard limit of {open_file_limit} open \
             files allows {}; {advice}",
            limits.reader_count
        );
        if open_file_limit < BASE_LIMIT {
            warn!(
                open_file_limit,
                expected = preferred_limit,
                max_rpc_connections = limits.reader_count,
                max_links = limits.link_count,
                "the hard limit on open files is low, which reduces the limits on connections"
            );
        }
        Ok(limits)
    }

    /// Readers get the descriptors beyond [`BASE_LIMIT`], and so never those of links.
    fn divide_limit(open_file_limit: u64, max_reader_count: usize, has_gateway: bool) -> Self {
        let socket_count = open_file_limit.min(BASE_LIMIT) as usize - RESERVED_COUNT;
        let connection_count = (socket_count / 12).min(MAX_CONNECTION_COUNT);
        let gateway_connection_count =
            if has_gateway { connection_count.min(MAX_GATEWAY_CONNECTION_COUNT) } else { 0 };
        let remaining_count = socket_count - 3 * connection_count - gateway_connection_count;
        let link_count = remaining_count - MAX_DIALED_LINK_COUNT.min(remaining_count / 2);
        let extra_count = open_file_limit.saturating_sub(BASE_LIMIT).min(u32::MAX.into()) as usize;
        let reader_count = max_reader_count.min(connection_count + extra_count);
        Self { connection_count, reader_count, gateway_connection_count, link_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_take_only_descriptors_that_nothing_else_needs() {
        let base_limits = SocketLimits::divide_limit(BASE_LIMIT, 0, true);
        for (open_file_limit, expected) in
            [(1024, 72), (8192, 512), (20_000, 12_320), (24_064, 16_384), (u64::MAX, 16_384)]
        {
            let limits = SocketLimits::divide_limit(open_file_limit, 16_384, true);
            assert_eq!(limits.reader_count, expected);
            assert!(open_file_limit < BASE_LIMIT || limits.link_count == base_limits.link_count);
        }
        assert_eq!(compute_preferred_limit(16_384), 24_064);
    }
}
