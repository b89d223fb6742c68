//! Detects an enforcing node that answers, but accepts none of the blocks that the peers have (rule G10).

use std::{collections::BTreeMap, time::Duration};

use pawl_certificate::BlockId;
use pawl_peers::ConnectionId;

use crate::Context;

/// Exceeds the time in which a block is fetched and validated.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A link with a subscription names its tip at least every 2 s.
const TIP_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StallDetector {
    /// The height of each trusted peer's newest tip, and when that expires.
    peer_tips: BTreeMap<ConnectionId, (u64, Duration)>,
    /// The own tip, and since when the peers have been above it.
    lag: Option<(BlockId, Duration)>,
    is_stalled: bool,
}

impl StallDetector {
    pub fn is_stalled(&self, tip: BlockId) -> bool {
        self.is_stalled && self.lag.is_some_and(|(lagging_tip, _)| lagging_tip == tip)
    }

    pub fn record_peer_tip(&mut self, context: &Context, connection: ConnectionId, tip: BlockId) {
        if context.peers.is_trusted(connection) {
            self.peer_tips.insert(connection, (tip.height, context.now + TIP_LIFETIME));
        }
    }

    /// Tips are unverified, so each key weighs as much as its seats, and at least 1.
    pub fn compare_tips(
        &mut self,
        Context { now, peers, checkpoints, .. }: &Context,
        tip: BlockId,
    ) {
        self.peer_tips.retain(|_, (_, expiry_time)| *now < *expiry_time);
        let (committee, mut claims) = (checkpoints.get_committee(), BTreeMap::new());
        for (connection, (height, _)) in &self.peer_tips {
            if let Some(peer) = peers.get(*connection) {
                *claims.entry(peer.signer).or_insert(false) |= *height > tip.height;
            }
        }
        let (mut total_weight, mut higher_weight) = (0, 0);
        for (key, is_higher) in claims {
            let member =
                key.and_then(|key| committee.get_member(committee.find_member(&key)?).ok());
            let weight = member.map_or(1, |member| member.seats);
            total_weight += weight;
            higher_weight += if is_higher { weight } else { 0 };
        }
        let lag = self.lag.filter(|(lagging_tip, _)| *lagging_tip == tip).unwrap_or((tip, *now));
        self.lag = (2 * higher_weight >= total_weight.max(1)).then_some(lag);
        self.is_stalled = *now >= lag.1 + STALL_TIMEOUT;
    }
}
