//! The peers whose handshakes, link slots and buffers no number of other peers can take.

use std::{collections::HashMap, net::IpAddr};

use crate::TransportKey;

/// Of each reserved peer, this many handshakes and links are reserved. It covers a signer's standbys,
/// and the connections that a restart has left open.
const CONNECTIONS_PER_PEER: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReservedPeer {
    /// Identifies the peer until its handshake is complete.
    pub ip_address: IpAddr,
    /// Identifies it afterwards, at any address. With `None`, `ip_address` still does.
    pub key: Option<TransportKey>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Owner {
    Key(TransportKey),
    Address(IpAddr),
}

#[derive(Default)]
pub(crate) struct Reservations {
    handshake_counts: HashMap<IpAddr, usize>,
    link_counts: HashMap<Owner, usize>,
}

impl Reservations {
    pub fn new(peers: &[ReservedPeer]) -> Self {
        let mut reservations = Self::default();
        for peer in peers {
            let ip_address = peer.ip_address.to_canonical();
            let owner = peer.key.map_or(Owner::Address(ip_address), Owner::Key);
            *reservations.handshake_counts.entry(ip_address).or_default() += CONNECTIONS_PER_PEER;
            *reservations.link_counts.entry(owner).or_default() += CONNECTIONS_PER_PEER;
        }
        reservations
    }

    /// Returns how many handshakes are reserved for `ip_address`, which must be canonical.
    pub fn get_handshake_count(&self, ip_address: IpAddr) -> usize {
        self.handshake_counts.get(&ip_address).copied().unwrap_or(0)
    }

    /// Returns a function that takes one reserved link for a peer, and returns whether one was left.
    pub fn create_link_allocator(&self) -> impl FnMut(TransportKey, IpAddr) -> bool + '_ {
        let mut used_counts = HashMap::<Owner, usize>::new();
        move |key, ip_address| {
            [Owner::Key(key), Owner::Address(ip_address.to_canonical())].into_iter().any(|owner| {
                self.link_counts.get(&owner).is_some_and(|link_count| {
                    let used_count = used_counts.entry(owner).or_default();
                    *used_count += 1;
                    *used_count <= *link_count
                })
            })
        }
    }
}
