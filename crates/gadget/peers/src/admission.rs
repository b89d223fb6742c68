//! Decides whether a connection becomes a link, and which link yields to it (rules S1 and S12).

use pawl_certificate::Hash;
use rand::{Rng, seq::IndexedRandom};

use crate::{ConnectionId, Hello, NodeId, Peer, Peers, WIRE_VERSION, WireMessage};

/// Upper bound on the links to one signing key. More than one is needed only across a move.
const MAX_LINKS_PER_SIGNER: usize = 2;
/// Upper bound on a signer's untrusted inbound links. Those that do not relay carry leases and certificates.
pub(crate) const MAX_SIGNER_INBOUND_LINKS: usize = 512;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HelloError {
    #[error("wire version mismatch: the peer has {0}, this node has {WIRE_VERSION}")]
    WireVersion(u16),
    #[error("chain id mismatch: the peer has {actual}, this node's genesis has {expected}")]
    ChainId { actual: Hash, expected: Hash },
    #[error("invalid address record: it names another node id than the connection")]
    AddressRecord,
}

/// `node_id` is the connection's. The signature of the address record is verified later (rule S8).
pub(crate) fn check_hello(
    hello: &Hello,
    chain_id: Hash,
    node_id: NodeId,
) -> Result<(), HelloError> {
    if hello.wire_version != WIRE_VERSION {
        return Err(HelloError::WireVersion(hello.wire_version));
    }
    if hello.chain_id != chain_id {
        return Err(HelloError::ChainId { actual: hello.chain_id, expected: chain_id });
    }
    match &hello.address_record {
        Some(signed) if signed.record.node_id != node_id => Err(HelloError::AddressRecord),
        _ => Ok(()),
    }
}

/// Returns the link to evict if more than `limit` untrusted links satisfy `is_counted`. The oldest
/// `limit / 2` are exempt from new links, and the choice among the others is random, so that old links
/// cannot hold every slot.
pub(crate) fn select_eviction<M: WireMessage>(
    peers: &Peers<M>,
    limit: usize,
    is_counted: impl Fn(&Peer) -> bool,
    rng: &mut impl Rng,
) -> Option<ConnectionId> {
    let links = peers.iter().filter(|(_, peer)| !peer.is_trusted && is_counted(peer));
    let mut links = Vec::from_iter(links.map(|(connection, peer)| (peer.opened_at, connection)));
    if links.len() <= limit {
        return None;
    }
    links.select_nth_unstable(limit / 2);
    links[limit / 2..].choose(rng).map(|(_, connection)| *connection)
}

/// Closes the link that one to `peer` supersedes. Returns false if an existing link supersedes it.
pub(crate) fn close_duplicate_link<M: WireMessage>(
    peer: &Peer,
    peers: &mut Peers<M>,
    own_instance_id: u64,
) -> bool {
    // Both ends prefer the link that the lower instance id dialed.
    let is_preferred = |link: &Peer| link.is_outbound == (own_instance_id < link.instance_id);
    let is_same_node = |(_, other): &(ConnectionId, &Peer)| {
        other.node_id == peer.node_id
            && (other.instance_id == peer.instance_id || other.address == peer.address)
    };
    let duplicate = peers.iter().find(is_same_node);
    if let Some((duplicate, other)) = duplicate {
        if other.instance_id == peer.instance_id && is_preferred(other) && !is_preferred(peer) {
            return false;
        }
        peers.close_link(duplicate, "duplicate link");
    }
    true
}

/// Closes the oldest link to the key of `connection`, if that key has too many.
pub(crate) fn limit_signer_links<M: WireMessage>(connection: ConnectionId, peers: &mut Peers<M>) {
    let signer = peers.get(connection).and_then(|peer| peer.signer);
    let links = signer.map_or(&[][..], |signer| peers.get_signer_links(&signer));
    if links.len() > MAX_LINKS_PER_SIGNER {
        peers.disconnect(links[0], "too many links to one signing key");
    }
}
