//! Divides the time that a node spends on messages among its peers (rule S9).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::ConnectionId;

/// The estimated time of one pairing check.
pub const PAIRING_COST: Duration = Duration::from_micros(1200);
/// A peer counts as busy for this long after its debt ends. Otherwise links that take turns would
/// each be charged for fewer competing links than they have.
const BUSY_RETENTION: Duration = Duration::from_secs(30);
/// Closed links that were busy count too, until the busy ones number all open links or this many.
const MIN_COUNTED_LINKS: usize = 32;
/// A new link may send one batch after its wait, and a forged one takes up to 150 ms.
const MAX_TOTAL_TRANSACTION_DEBT: Duration = Duration::from_secs(30);

/// While a quota is exhausted, the first messages of new links get one part in this many of it. Each is
/// charged only afterwards, and a forged batch costs five times its estimate.
const FIRST_MESSAGE_DIVISOR: u32 = 8;

/// A kind of work with a share of its own, so that a flood of one kind does not starve another.
#[derive(Clone, Copy, Debug)]
pub enum Quota {
    Requests,
    AddressRecords,
    Transactions,
    /// Certificates and the messages that maintain a link. They are small, and include leases.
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
    /// Those of the links that have closed, newest first.
    closed_links: VecDeque<QuotaDeadlines>,
    total: QuotaDeadlines,
    /// The links that have not used [`Quota::Transactions`], and when the next of them may.
    new_links: BTreeSet<ConnectionId>,
    first_message_at: Duration,
}

impl Quotas {
    /// A new link starts with the total debt, so that reconnecting brings no new burst.
    pub fn add_link(&mut self, connection: ConnectionId) {
        self.links.insert(connection, self.total);
        self.new_links.insert(connection);
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.new_links.remove(&connection);
        if let Some(deadlines) = self.links.remove(&connection) {
            self.closed_links.push_front(deadlines);
            self.closed_links.truncate(self.links.len().max(MIN_COUNTED_LINKS));
        }
    }

    /// Counts `cost` against `quota`, and against no link.
    pub fn charge_total(&mut self, now: Duration, quota: Quota, cost: Duration) {
        let (share_divisor, burst) = quota.get_limits();
        // A new link starts with the total debt, so its cap bounds that link's wait.
        let max_total_debt = match quota {
            Quota::Transactions => MAX_TOTAL_TRANSACTION_DEBT,
            _ => 2 * share_divisor * burst,
        };
        let total = &mut self.total.0[quota as usize];
        *total = (now.max(*total) + share_divisor * cost).min(now + max_total_debt);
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
        let is_exhausted = self.total.0[index] >= now + max_debt;
        if matches!(quota, Quota::Transactions) && self.new_links.contains(&connection) {
            if is_exhausted && now < self.first_message_at {
                return false;
            }
            self.first_message_at = now + FIRST_MESSAGE_DIVISOR * share_divisor * cost;
            self.new_links.remove(&connection);
        }
        let mut busy_count = 1;
        if is_exhausted {
            let others = self.links.iter().filter(|(other, _)| **other != connection);
            let others = others.map(|(_, deadlines)| deadlines).chain(&self.closed_links);
            let busy = others.filter(|deadlines| deadlines.0[index] + BUSY_RETENTION > now);
            busy_count += busy.take(self.links.len().max(MIN_COUNTED_LINKS) - 1).count() as u32;
        }
        self.charge_total(now, quota, cost);
        let deadlines = self.links.get_mut(&connection).expect("the link was just found");
        let own = &mut deadlines.0[index];
        *own = now.max(*own) + share_divisor * busy_count * cost;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time that links get in 300 s if each reconnects after each message.
    fn measure_reconnecting_links(link_count: u64) -> Duration {
        let (mut quotas, cost) = (Quotas::default(), Duration::from_millis(50));
        let mut links = Vec::from_iter((0..link_count).map(ConnectionId));
        links.iter().for_each(|link| quotas.add_link(*link));
        let mut used_time = Duration::ZERO;
        for now in (0..3000).map(|index| Duration::from_millis(100 * index)) {
            for link in &mut links {
                if quotas.charge_link(now, *link, Quota::Transactions, cost) {
                    used_time += cost;
                    quotas.remove_link(*link);
                    link.0 += link_count;
                    quotas.add_link(*link);
                }
            }
        }
        used_time
    }

    #[test]
    fn links_that_reconnect_after_each_message_stay_within_the_share() {
        for link_count in [100, 576] {
            let used_time = measure_reconnecting_links(link_count);
            // Half of 300 s, and at most 100 messages.
            let is_within_share = (140..=155).contains(&used_time.as_secs());
            assert!(is_within_share, "{link_count} links used {used_time:?}");
        }
    }
}
