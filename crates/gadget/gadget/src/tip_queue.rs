//! The tips that members name on vote links, which become offers in turn (rule S7).
//!
//! A signer has such a link to nearly every member. If each tip were an offer, a signer that needs more
//! than [`MAX_DEFERRAL`] to catch up would download the same blocks from all of them.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::BlockId;
use pawl_peers::ConnectionId;

use crate::MAX_DEFERRAL;

#[derive(Default)]
pub(crate) struct TipQueue {
    /// At most one per open link.
    tips: VecDeque<(ConnectionId, BlockId)>,
    next_turn_at: Duration,
}

impl TipQueue {
    /// A link's newer tip keeps the position of its older one.
    pub fn push_tip(&mut self, connection: ConnectionId, tip: BlockId) {
        match self.tips.iter_mut().find(|entry| entry.0 == connection) {
            Some(entry) => entry.1 = tip,
            None => self.tips.push_back((connection, tip)),
        }
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.tips.retain(|entry| entry.0 != connection);
    }

    /// Returns the tip that has waited longest, at most once per [`MAX_DEFERRAL`].
    pub fn pop_due_tip(&mut self, now: Duration) -> Option<(ConnectionId, BlockId)> {
        let entry = self.tips.pop_front_if(|_| now >= self.next_turn_at)?;
        self.next_turn_at = now + MAX_DEFERRAL;
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Hash;

    use super::*;

    #[test]
    fn link_that_repeats_its_tip_gets_one_turn_like_the_others() {
        let (mut queue, links) = (TipQueue::default(), [1, 2, 3, 4].map(ConnectionId));
        let create_tip = |height| BlockId { height, hash: Hash::ZERO };
        links.iter().for_each(|link| queue.push_tip(*link, create_tip(0)));
        queue.remove_peer(links[2]);
        let mut turns = Vec::new();
        for second in 0..8 {
            queue.push_tip(links[0], create_tip(second));
            let turn = queue.pop_due_tip(Duration::from_secs(second));
            turns.extend(turn.map(|(link, tip)| (second, link.0, tip.height)));
        }
        assert_eq!(turns, [(0, 1, 0), (2, 2, 0), (4, 4, 0), (6, 1, 6)]);
    }
}
