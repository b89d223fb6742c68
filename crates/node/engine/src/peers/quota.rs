//! Divides the time that a node spends on messages among its peers (rule S9).

use std::time::Duration;

use super::Peers;
use crate::ConnectionId;

/// A peer counts as busy for this long after its debt ends. Otherwise links that take turns would
/// each be charged for fewer competing links than they have.
const BUSY_RETENTION: Duration = Duration::from_secs(30);

/// A kind of work with a share of its own, so that a flood of one kind does not starve another.
#[derive(Clone, Copy, Debug)]
pub enum Quota {
    /// Requests and address records.
    Requests,
    Transactions,
    /// All other messages that a peer can repeat at no cost of work or stake.
    Announcements,
}

/// For each [`Quota`], the time until which the share is used.
#[derive(Clone, Copy, Default)]
pub struct Debts([Duration; 3]);

impl Quota {
    /// Returns the divisor of the peers' share of the node's time, and the work of one burst.
    fn get_limits(self) -> (u32, Duration) {
        match self {
            Self::Requests => (2, Duration::from_secs(2)),
            Self::Transactions => (2, Duration::from_millis(200)),
            Self::Announcements => (4, Duration::from_millis(200)),
        }
    }
}

impl Peers {
    /// As [`Self::charge_quota`], for [`Quota::Requests`].
    pub fn charge_peer(&mut self, now: Duration, connection: ConnectionId, cost: Duration) -> bool {
        self.charge_quota(now, connection, Quota::Requests, cost)
    }

    /// Counts `cost` of this node's time against a peer, and returns whether the peer was still within
    /// its share. One peer may use all of `quota`; once it is exhausted, the busy peers get equal parts.
    pub fn charge_quota(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        quota: Quota,
        cost: Duration,
    ) -> bool {
        let (index, (share_divisor, burst)) = (quota as usize, quota.get_limits());
        let max_debt = share_divisor * burst;
        if self.links.get(&connection).is_none_or(|peer| peer.busy_until.0[index] >= now + max_debt)
        {
            return false;
        }
        let mut busy_count = 1;
        if self.busy_until.0[index] >= now + max_debt {
            let others = self.iter().filter(|(other, _)| *other != connection);
            let busy = others.filter(|(_, peer)| peer.busy_until.0[index] + BUSY_RETENTION > now);
            busy_count += busy.count() as u32;
        }
        // A new link starts with the total debt, so its cap bounds that link's wait.
        let total = &mut self.busy_until.0[index];
        *total = (now.max(*total) + share_divisor * cost).min(now + 2 * max_debt);
        let peer = self.links.get_mut(&connection).expect("the link was just found");
        let own = &mut peer.busy_until.0[index];
        *own = now.max(*own) + share_divisor * busy_count * cost;
        true
    }
}
