//! Compares the links that a node has with those that it needs (rules S2 and S8).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pawl_certificate::PublicKey;

use crate::{
    LinkOutput, Peer, Peers, WireMessage,
    dialer::{Dialer, MissingLink},
    directory::Directory,
    discovery::{AddressState, Discovery},
};

/// Of two signers, the one with the higher key waits this long for the other to dial.
const SIGNER_DIAL_DELAY: Duration = Duration::from_secs(1);

/// Dials the relay targets and required signers that have no link, and closes surplus own links.
pub(crate) fn reconcile_links<M: WireMessage>(
    now: Duration,
    peers: &mut Peers<M>,
    discovery: &mut Discovery,
    dialer: &mut Dialer,
    directory: &Directory,
    own_key: Option<PublicKey>,
    required_signers: &BTreeSet<PublicKey>,
) {
    // An inbound peer must not keep this node from dialing an address by advertising it.
    let confirmed = peers.iter_relay().filter(|(_, peer)| peer.is_address_confirmed);
    let relay_addresses = BTreeSet::from_iter(confirmed.map(|(_, peer)| peer.address));
    let targets = discovery.select_targets(now, |address| match address {
        _ if relay_addresses.contains(&address) => AddressState::Connected,
        _ if dialer.is_failing(now, address) => AddressState::Failing,
        _ => AddressState::Untried,
    });
    let is_surplus = |peer: &Peer| match peer.is_relay {
        true => !targets.contains(&peer.address),
        false => !peer.signer.is_some_and(|signer| required_signers.contains(&signer)),
    };
    let surplus = peers.iter().filter(|(_, peer)| peer.is_outbound && is_surplus(peer));
    for connection in Vec::from_iter(surplus.map(|(connection, _)| connection)) {
        peers.disconnect(connection, "the link is no longer needed");
    }

    let mut missing_links = BTreeMap::new();
    for key in required_signers.iter().filter(|key| peers.get_signer_links(key).is_empty()) {
        // A record can name another node's address, whose link each dial would replace.
        if let Some(record) = directory.get_record(key).filter(|_| Some(*key) != own_key)
            && discovery.dial_policy.is_dialable(record.address)
            && !peers.iter().any(|(_, peer)| peer.is_outbound && peer.address == record.address)
        {
            let first_dial_delay =
                if own_key > Some(*key) { SIGNER_DIAL_DELAY } else { Duration::ZERO };
            missing_links.insert(record.address, MissingLink { is_relay: false, first_dial_delay });
        }
    }
    for target in targets.into_iter().filter(|target| !relay_addresses.contains(target)) {
        missing_links
            .insert(target, MissingLink { is_relay: true, first_dial_delay: Duration::ZERO });
    }
    for address in dialer.start_dials(now, missing_links) {
        peers.push_output(LinkOutput::Dial { address });
    }
}
