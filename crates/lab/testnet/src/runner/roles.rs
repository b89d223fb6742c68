//! Which hosts run the clients: those that have no node, or else host 0.

use super::CLIENT_HOST_INDEX;
use crate::{scenario::RunSettings, trace::Transfer};

/// One host's part of the clients.
#[derive(Clone, Copy)]
pub(crate) struct ClientRoles {
    /// Its index among the client hosts, if it is one.
    client_index: Option<usize>,
    client_count: usize,
}

impl ClientRoles {
    pub fn new(RunSettings { scenario, hosts, .. }: &RunSettings, host_index: usize) -> Self {
        let host_count = hosts.get_count();
        // The hosts from this one on have no node. A work chain's clients use their own host's nodes.
        let first_spare_index = match scenario.work_chain {
            Some(_) => host_count,
            None => scenario.count_nodes(),
        };
        match host_count.saturating_sub(first_spare_index) {
            0 => Self {
                client_index: (host_index == CLIENT_HOST_INDEX).then_some(0),
                client_count: 1,
            },
            client_count => {
                Self { client_index: host_index.checked_sub(first_spare_index), client_count }
            }
        }
    }

    pub fn is_client(self) -> bool {
        self.client_index.is_some()
    }

    /// Returns whether this host also runs the exchange, and sends the transactions of the faults.
    pub fn runs_exchange(self) -> bool {
        self.client_index == Some(0)
    }

    /// One host sends all transfers of a sender.
    pub fn sends_transfer(self, transfer: &Transfer) -> bool {
        self.client_index == Some((transfer.sender_index % self.client_count as u64) as usize)
    }
}
