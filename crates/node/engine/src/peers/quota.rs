//! Divides the time that a node spends on requests and address records among its peers (rule S9).

use std::time::Duration;

use super::Peers;
use crate::ConnectionId;

/// The peers may use one part in this many of the node's time.
const SHARE_DIVISOR: u32 = 2;
/// How far `busy_until` may be ahead of the clock, which allows a burst of 2 s.
const MAX_DEBT: Duration = Duration::from_secs(4);
/// The same for all peers together. A new link starts with that debt, so this bounds its wait.
const MAX_TOTAL_DEBT: Duration = MAX_DEBT.saturating_mul(2);
/// A peer counts as busy for this long after its debt ends. Otherwise links that take turns would
/// each be charged for fewer rivals than they have.
const BUSY_RETENTION: Duration = Duration::from_secs(30);

impl Peers {
    /// Counts `cost` of this node's time against a peer, and returns whether the peer was still within
    /// its share. One peer may use the whole quota; once it is exhausted, the busy peers get equal parts.
    pub fn charge_peer(&mut self, now: Duration, connection: ConnectionId, cost: Duration) -> bool {
        if self.links.get(&connection).is_none_or(|peer| peer.busy_until >= now + MAX_DEBT) {
            return false;
        }
        let mut busy_count = 1;
        if self.busy_until >= now + MAX_DEBT {
            let others = self.iter().filter(|(other, _)| *other != connection);
            let busy_peers = others.filter(|(_, peer)| peer.busy_until + BUSY_RETENTION > now);
            busy_count += busy_peers.count() as u32;
        }
        self.busy_until =
            (self.busy_until.max(now) + SHARE_DIVISOR * cost).min(now + MAX_TOTAL_DEBT);
        let peer = self.links.get_mut(&connection).expect("the link was just found");
        peer.busy_until = peer.busy_until.max(now) + SHARE_DIVISOR * busy_count * cost;
        true
    }
}
