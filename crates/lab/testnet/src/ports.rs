//! Finds ranges of free loopback ports.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Result, bail};
use rand::RngExt;

/// Ports are taken from below the ephemeral range, where outgoing connections cannot occupy them.
/// They start above 10080, the highest port that browsers refuse to open.
const PORT_RANGE: std::ops::Range<usize> = 10240..32768;
const ATTEMPT_COUNT: usize = 200;
const BLOCK_PORT_COUNT: usize = 128;

/// Consecutive free ports, which other launchers avoid for as long as this value exists.
pub struct PortRange {
    pub base_port: u16,
    _block_locks: Vec<std::net::UdpSocket>,
}

/// Finds `port_count` consecutive TCP ports that are free on 127.0.0.1.
pub fn reserve_ports(port_count: usize) -> Result<PortRange> {
    let last_block = PORT_RANGE.end.saturating_sub(port_count) / BLOCK_PORT_COUNT;
    let first_block = PORT_RANGE.start / BLOCK_PORT_COUNT;
    for _ in 0..if first_block <= last_block { ATTEMPT_COUNT } else { 0 } {
        let base_port = rand::rng().random_range(first_block..=last_block) * BLOCK_PORT_COUNT;
        let addresses =
            (base_port..base_port + port_count).map(|port| (Ipv4Addr::LOCALHOST, port as u16));
        // A UDP socket on each block's first port is the lock: the kernel releases it on exit, and
        // it stays in force while a node is down and its TCP ports are free.
        let locks = addresses.clone().step_by(BLOCK_PORT_COUNT).map(std::net::UdpSocket::bind);
        if let Ok(locks) = locks.collect()
            && addresses.into_iter().all(|address| TcpListener::bind(address).is_ok())
        {
            return Ok(PortRange { base_port: base_port as u16, _block_locks: locks });
        }
    }
    bail!("found no {port_count} consecutive free ports; choose them with --base-port")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_ranges_are_disjoint() {
        let ranges: Vec<_> = (0..20).map(|_| reserve_ports(200).unwrap()).collect();
        let mut base_ports: Vec<_> = ranges.iter().map(|range| range.base_port).collect();
        base_ports.sort();
        assert!(base_ports.windows(2).all(|pair| pair[1] - pair[0] >= 200), "{base_ports:?}");
    }
}
