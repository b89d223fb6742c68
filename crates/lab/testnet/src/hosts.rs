//! The machines of a test network, and the addresses of its nodes.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// The machines over which nodes are spread. Node `i` runs on host `i % host_count`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hosts {
    addresses: Vec<IpAddr>,
}

impl Hosts {
    /// Reads one name or address per line; blank lines and text after `#` are ignored. Without a
    /// file, the only host is 127.0.0.1.
    pub fn load(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else {
            return Ok(Self { addresses: vec![Ipv4Addr::LOCALHOST.into()] });
        };
        let text = crate::files::read_text(path)?;
        Self::parse_text(&text).with_context(|| format!("invalid hosts file {}", path.display()))
    }

    fn parse_text(text: &str) -> Result<Self> {
        let mut addresses = Vec::new();
        for (line_index, line) in text.lines().enumerate() {
            let name = line.split('#').next().unwrap_or_default().trim();
            if name.is_empty() {
                continue;
            }
            let describe = || format!("line {}: cannot resolve host {name:?}", line_index + 1);
            let candidates = (name, 0).to_socket_addrs().with_context(describe)?;
            // The minimum is the same on every machine, and prefers IPv4.
            let address = candidates.map(|address| address.ip()).min().with_context(describe)?;
            ensure!(
                !addresses.contains(&address),
                "line {}: host {name:?} repeats the address {address}",
                line_index + 1
            );
            addresses.push(address);
        }
        ensure!(!addresses.is_empty(), "it names no host");
        Ok(Self { addresses })
    }

    pub fn get_count(&self) -> usize {
        self.addresses.len()
    }

    pub fn get_address(&self, host_index: usize) -> IpAddr {
        self.addresses[host_index]
    }

    pub fn get_host_index(&self, node_index: usize) -> usize {
        node_index % self.addresses.len()
    }

    /// Returns how many consecutive ports each host needs for `node_count` nodes.
    pub fn count_ports(&self, node_count: usize) -> usize {
        2 * node_count.div_ceil(self.addresses.len())
    }

    /// Returns a node's peer and RPC addresses. The caller has checked [`Self::count_ports`].
    pub fn get_node_addresses(&self, node_index: usize, base_port: u16) -> [SocketAddr; 2] {
        let address = self.addresses[self.get_host_index(node_index)];
        let port = base_port + 2 * (node_index / self.addresses.len()) as u16;
        [port, port + 1].map(|port| SocketAddr::new(address, port))
    }

    /// Returns the index of the node with this peer address, which may exceed the node count.
    pub fn find_node(&self, peer_address: SocketAddr, base_port: u16) -> Option<usize> {
        let host_index = self.addresses.iter().position(|&ip| ip == peer_address.ip())?;
        let offset = usize::from(peer_address.port().checked_sub(base_port)?);
        Some(offset / 2 * self.addresses.len() + host_index)
    }
}

/// Returns where a node that advertises `address` listens: on all interfaces, unless it is loopback.
pub fn get_listen_address(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        ip if ip.is_loopback() => address,
        IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        IpAddr::V6(_) => (std::net::Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_alternate_between_hosts() {
        let hosts = Hosts::parse_text("127.0.0.1 # first\r\n\r\n 127.0.0.2\r\n").unwrap();
        assert_eq!(hosts.count_ports(5), 6);
        let addresses = hosts.get_node_addresses(3, 9000).map(|address| address.to_string());
        assert_eq!(addresses, ["127.0.0.2:9002", "127.0.0.2:9003"]);
        assert_eq!(hosts.find_node(addresses[0].parse().unwrap(), 9000), Some(3));
    }

    #[test]
    fn repeated_host_is_refused() {
        let error = Hosts::parse_text("127.0.0.1\n127.0.0.1\n").unwrap_err();
        assert!(error.to_string().contains("line 2"), "{error}");
    }
}
