//! Decides which of the addresses that peers name may be dialed (rule S10).

use std::net::{IpAddr, SocketAddr};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// Unspecified, multicast or broadcast.
    NotUnicast,
    Loopback,
    LinkLocal,
    Private,
    Public,
}

/// An IPv4 address in its IPv6 form has the scope of the IPv4 address.
fn get_scope(address: SocketAddr) -> Scope {
    match address.ip().to_canonical() {
        ip if ip.is_unspecified() || ip.is_multicast() => Scope::NotUnicast,
        ip if ip.is_loopback() => Scope::Loopback,
        IpAddr::V4(ip) if ip.is_broadcast() => Scope::NotUnicast,
        IpAddr::V4(ip) if ip.is_link_local() => Scope::LinkLocal,
        // 100.64.0.0/10 is the shared address space of carrier-grade NAT and overlay networks.
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => {
            Scope::Private
        }
        IpAddr::V6(ip) if ip.is_unicast_link_local() => Scope::LinkLocal,
        IpAddr::V6(ip) if ip.is_unique_local() => Scope::Private,
        _ => Scope::Public,
    }
}

pub(crate) fn is_loopback(address: SocketAddr) -> bool {
    get_scope(address) == Scope::Loopback
}

/// The scopes that the configured addresses show this node's network to use.
#[derive(Clone, Copy)]
pub(crate) struct DialPolicy {
    allows_loopback: bool,
    allows_link_local: bool,
    allows_private: bool,
}

impl DialPolicy {
    pub fn new(own_address: SocketAddr, bootstrap_addresses: &[SocketAddr]) -> Self {
        let is_configured = |scope| {
            bootstrap_addresses.iter().chain([&own_address]).any(|it| get_scope(*it) == scope)
        };
        Self {
            allows_loopback: is_loopback(own_address),
            allows_link_local: is_configured(Scope::LinkLocal),
            // A signer that reaches the network through a node on its own host may be on either kind.
            allows_private: is_configured(Scope::Private) || !is_configured(Scope::Public),
        }
    }

    pub fn is_dialable(&self, address: SocketAddr) -> bool {
        match get_scope(address) {
            Scope::NotUnicast => false,
            Scope::Loopback => self.allows_loopback,
            Scope::LinkLocal => self.allows_link_local,
            Scope::Private => self.allows_private,
            Scope::Public => true,
        }
    }
}
