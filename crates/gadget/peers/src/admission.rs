//! Decides whether a connection becomes a link (rule S1).

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use crate::{ChainView, ConnectionId, Hello, NodeId, Peer, Peers, WIRE_VERSION, WireMessage};

/// Upper bound on the links to one signing key. More than one is needed only across a move.
const MAX_LINKS_PER_SIGNER: usize = 2;
/// Upper bound on inbound links of staked keys that are not members, such as starting signers.
const MAX_UNSEATED_SIGNER_LINKS: usize = 512;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HelloError {
    #[error("wire version is {0}, expected {WIRE_VERSION}")]
    WireVersion(u16),
    #[error("chain id is {actual}, expected {expected}")]
    ChainId { actual: Hash, expected: Hash },
    #[error("invalid address record")]
    AddressRecord,
}

/// `node_id` is the connection's, and `is_signature_valid` is the verdict on the address record, if any.
pub(crate) fn authenticate_hello(
    hello: &Hello,
    chain_id: Hash,
    node_id: NodeId,
    is_signature_valid: bool,
) -> Result<(), HelloError> {
    if hello.wire_version != WIRE_VERSION {
        return Err(HelloError::WireVersion(hello.wire_version));
    }
    if hello.chain_id != chain_id {
        return Err(HelloError::ChainId { actual: hello.chain_id, expected: chain_id });
    }
    match &hello.address_record {
        Some(signed) if !is_signature_valid || signed.record.node_id != node_id => {
            Err(HelloError::AddressRecord)
        }
        _ => Ok(()),
    }
}

/// Inbound relay links, members and other signers have separate limits, and none of them counts
/// against outbound links, so that no group can exhaust the capacity of another.
pub(crate) fn has_inbound_capacity<M: WireMessage>(
    peer: &Peer,
    peers: &Peers<M>,
    chain: &impl ChainView,
    max_inbound_peer_count: usize,
) -> StoreResult<bool> {
    let is_member = |peer: &Peer| peer.signer.is_some_and(|signer| chain.is_member(&signer));
    if peer.is_relay {
        let inbound = peers.iter_relay().filter(|(_, other)| !other.is_outbound);
        return Ok(inbound.count() < max_inbound_peer_count);
    }
    let Some(signer) = peer.signer else { return Ok(false) };
    if is_member(peer) {
        return Ok(true);
    }
    let unseated = peers.iter().filter(|(_, other)| !other.is_relay && !is_member(other));
    Ok(unseated.count() < MAX_UNSEATED_SIGNER_LINKS && chain.is_staked(&signer)?)
}

/// Closes the links that one to `peer` supersedes. Returns false if an existing link supersedes it.
pub(crate) fn close_superseded_links<M: WireMessage>(
    peer: &Peer,
    peers: &mut Peers<M>,
    own_instance_id: u64,
) -> bool {
    // Both ends rank two links alike: relay first, then the one dialed by the lower instance id.
    let rank_link =
        |link: &Peer| (link.is_relay, link.is_outbound == (own_instance_id < link.instance_id));
    let is_same_node = |(_, other): &(ConnectionId, &Peer)| {
        other.node_id == peer.node_id
            && (other.instance_id == peer.instance_id || other.address == peer.address)
    };
    let duplicate = peers.iter().find(is_same_node);
    if let Some((duplicate, other)) = duplicate {
        if other.instance_id == peer.instance_id && rank_link(other) > rank_link(peer) {
            return false;
        }
        peers.disconnect(duplicate, "duplicate link");
    }
    let signer_links = peer.signer.map_or(&[][..], |signer| peers.get_signer_links(&signer));
    if signer_links.len() >= MAX_LINKS_PER_SIGNER {
        peers.disconnect(signer_links[0], "too many links to one signing key");
    }
    true
}
