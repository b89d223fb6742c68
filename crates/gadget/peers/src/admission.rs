//! Decides whether a connection becomes a link, and which link it supersedes (rule S1).

use pawl_certificate::Hash;

use crate::{ConnectionId, Hello, NodeId, Peer, Peers, WIRE_VERSION, WireMessage};

/// Upper bound on the links to one signing key: its active node, and standbys or its previous address.
const MAX_LINKS_PER_SIGNER: usize = 4;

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

/// Closes the link that one to `peer` supersedes. Returns false if an existing link supersedes it.
pub(crate) fn close_duplicate_link<M: WireMessage>(
    peer: &Peer,
    peers: &mut Peers<M>,
    own_instance_id: u64,
) -> bool {
    // Both ends prefer the link that the lower instance id dialed.
    let is_preferred = |link: &Peer| link.is_outbound == (own_instance_id < link.instance_id);
    let is_same_node = |(_, other): &(ConnectionId, &Peer)| {
        (other.node_id, other.indirect_address) == (peer.node_id, peer.indirect_address)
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

/// Closes the oldest link to the key of `connection`, an indirect one first, if that key has too many.
/// Of the direct links, it keeps the one to the node that votes.
pub(crate) fn limit_signer_links<M: WireMessage>(connection: ConnectionId, peers: &mut Peers<M>) {
    let signer = peers.get(connection).and_then(|peer| peer.signer);
    let links = signer.map_or(&[][..], |signer| peers.get_signer_links(&signer));
    if links.len() > MAX_LINKS_PER_SIGNER {
        let get_vote_time = |link: &ConnectionId| peers.get(*link).and_then(|peer| peer.voted_at);
        let newest_time = links.iter().filter_map(get_vote_time).max();
        let is_active = |link| newest_time.is_some() && get_vote_time(link) == newest_time;
        let evicted = links.iter().min_by_key(|link| (peers.is_direct(**link), is_active(link)));
        peers.disconnect(
            *evicted.expect("there are several links"),
            "too many links to one signing key",
        );
    }
}
