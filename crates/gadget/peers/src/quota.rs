//! Divides the time that a node spends on messages among its peers (rule S9).

use std::{collections::BTreeMap, time::Duration};

use crate::ConnectionId;

/// The estimated time of one pairing check.
pub const PAIRING_COST: Duration = Duration::from_micros(1200);
/// A peer counts as busy for this long after its debt ends. Otherwise links that take turns would
/// each be charged for fewer competing links than they have.
const BUSY_RETENTION: Duration = Duration::from_secs(30);

/// A kind of work with a share of its own, so that a flood of one kind does not starve another.
#[derive(Clone, Copy, Debug)]
pub enum Quota {
    Requests,
    AddressRecords,
    Transactions,
    /// Certificates and the messages that maintain a link. They are small, and override false leases.
    Control,
    /// All other messages that a peer can repeat at no cost of work or stake.
    Announcements,
}

/// For each [`Quota`], the time until which the share is used.
#[derive(Clone, Copy, Default)]
struct QuotaDeadlines([Duration; 5]);

impl Quota {
    /// Returns the divisor of the peers' share of the node's time, and the work of one burst.
    fn get_limits(self) -> (u32, Duration) {
        match self {
            Self::Requests => (2, Duration::from_secs(2)),
            Self::AddressRecords => (4, Duration::from_secs(2)),
            Self::Transactions => (2, Duration::from_millis(200)),
            Self::Control | Self::Announcements => (4, Duration::from_millis(200)),
        }
    }
}

/// The quotas that one class of links shares.
#[derive(Default)]
pub(crate) struct Quotas {
    links: BTreeMap<ConnectionId, QuotaDeadlines>,
    total: QuotaDeadlines,
}

impl Quotas {
    /// A new link starts with the total debt, so that reconnecting brings no new burst.
    pub fn add_link(&mut self, connection: ConnectionId) {
        self.links.insert(connection, self.total);
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// See [`crate::Peers::charge_quota`].
    pub fn charge_link(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        quota: Quota,
        cost: Duration,
    ) -> bool {
        let (index, (share_divisor, burst)) = (quota as usize, quota.get_limits());
        let max_debt = share_divisor * burst;
        if self.links.get(&connection).is_none_or(|deadlines| deadlines.0[index] >= now + max_debt)
        {
            return false;
        }
        let mut busy_count = 1;
        if self.total.0[index] >= now + max_debt {
            let others = self.links.iter().filter(|(other, _)| **other != connection);
            let busy = others.filter(|(_, deadlines)| deadlines.0[index] + BUSY_RETENTION > now);
            busy_count += busy.count() as u32;
        }
        // A new link starts with the total debt, so its cap bounds that link's wait.
        let total = &mut self.total.0[index];
        *total = (now.max(*total) + share_divisor * cost).min(now + 2 * max_debt);
        let deadlines = self.links.get_mut(&connection).expect("the link was just found");
        let own = &mut deadlines.0[index];
        *own = now.max(*own) + share_divisor * busy_count * cost;
        true
    }
}
