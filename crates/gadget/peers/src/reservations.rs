//! The peers for which the host reserves handshakes, link slots and buffers (rule S21).

use std::net::{IpAddr, SocketAddr};

use crate::{ChainView, NodeId, directory::Directory};

/// Of each configured address, this many links are trusted. The host reserves as many.
pub(crate) const MAX_LINKS_PER_RESERVED_ADDRESS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservation {
    pub ip_address: IpAddr,
    /// A member's node id. Another peer has a new one after each start.
    pub node_id: Option<NodeId>,
}

#[derive(Default)]
pub(crate) struct Reservations {
    entries: Vec<Reservation>,
    /// The directory's digest when `entries` was built.
    revision: Option<u64>,
    is_changed: bool,
}

impl Reservations {
    /// Makes the next update read the configured addresses again.
    pub fn invalidate_entries(&mut self) {
        self.revision = None;
    }

    pub fn update_entries(
        &mut self,
        bootstrap_addresses: &[SocketAddr],
        reserved_addresses: &[IpAddr],
        directory: &Directory,
        chain: &impl ChainView,
    ) {
        let revision = Some(directory.get_digest());
        if std::mem::replace(&mut self.revision, revision) == revision {
            return;
        }
        let members = directory.iter_member_records(chain).map(|record| Reservation {
            ip_address: record.address.ip(),
            node_id: Some(record.node_id),
        });
        let configured = bootstrap_addresses.iter().map(SocketAddr::ip);
        let configured = configured.chain(reserved_addresses.iter().copied());
        let configured = configured.map(|ip_address| Reservation { ip_address, node_id: None });
        (self.entries, self.is_changed) = (members.chain(configured).collect(), true);
    }

    /// Returns all entries, once after each update.
    pub fn poll_entries(&mut self) -> Option<&[Reservation]> {
        std::mem::take(&mut self.is_changed).then_some(&self.entries)
    }

    pub fn contains(&self, node_id: NodeId, ip_address: IpAddr) -> bool {
        self.entries.iter().any(|entry| match entry.node_id {
            Some(member_id) => member_id == node_id,
            None => entry.ip_address.to_canonical() == ip_address.to_canonical(),
        })
    }
}
