//! Decides from the acknowledgements of the linked members whether the committee lacks a block.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pawl_certificate::{PublicKey, Seats};

use crate::Context;

/// A member that has sent nothing for this long has missed two `Status` messages, and does not count.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// A member that is further behind is fetching certified blocks, and does not count.
const MAX_MEMBER_LAG_HEIGHTS: u64 = 16;
/// With fewer drawn members, one key could limit this node.
const MIN_SAMPLE_SIZE: usize = 2;

/// A member whose acknowledgements count.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkedMember {
    pub seats: Seats,
    /// Whether this node has chosen it as a peer (rule S2). No member can add itself to that sample.
    pub is_drawn: bool,
    /// When its newest message arrived.
    pub heard_at: Duration,
}

pub(super) struct CommitteeView {
    pub members: BTreeMap<PublicKey, LinkedMember>,
    pub own_seats: Seats,
    pub quorum: Seats,
    pub total_seats: Seats,
}

impl CommitteeView {
    pub fn new(context: &Context, own_key: Option<PublicKey>) -> Self {
        let committee = context.checkpoints.get_committee();
        let get_seats =
            |key: &PublicKey| Some(committee.get_member(committee.find_member(key)?).ok()?.seats);
        let min_height =
            context.checkpoints.get_executed().height.saturating_sub(MAX_MEMBER_LAG_HEIGHTS);
        let mut members = BTreeMap::<_, LinkedMember>::new();
        for (_, peer) in context.peers.iter_relay() {
            if let Some(key) = peer.signer.filter(|key| Some(*key) != own_key)
                && peer.own_subscription.finality
                && context.now <= peer.last_received_at + MAX_SILENCE
                && peer.status_height >= min_height
                && let Some(seats) = get_seats(&key)
            {
                let member = members.entry(key).or_default();
                member.seats = seats;
                member.is_drawn |= peer.own_subscription.relay;
                member.heard_at = member.heard_at.max(peer.last_received_at);
            }
        }
        Self {
            members,
            own_seats: own_key.as_ref().and_then(get_seats).unwrap_or(0),
            quorum: committee.get_quorum(),
            total_seats: committee.get_total_seats(),
        }
    }

    /// Returns whether the committee lacks a block that this node and `holders` have stored: the members
    /// without it prevent a quorum, or they are the whole sample and no quorum is known to have it. A member
    /// counts as without it only if it has sent a message since `min_time`.
    pub fn lacks_block(&self, holders: &BTreeSet<PublicKey>, min_time: Duration) -> bool {
        let (mut holding_seats, mut lacking_seats) = (self.own_seats, 0);
        let (mut has_drawn_holder, mut drawn_lacking_count) = (false, 0);
        for (key, member) in &self.members {
            if holders.contains(key) {
                holding_seats += member.seats;
                has_drawn_holder |= member.is_drawn;
            } else if member.heard_at >= min_time {
                lacking_seats += member.seats;
                drawn_lacking_count += usize::from(member.is_drawn);
            }
        }
        lacking_seats > self.total_seats - self.quorum
            || (drawn_lacking_count >= MIN_SAMPLE_SIZE
                && !has_drawn_holder
                && holding_seats < self.quorum)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_key(index: usize) -> PublicKey {
        let mut key = PublicKey([0; _]);
        key.0[0] = index as u8;
        key
    }

    /// `members` has the seats of each member, and whether it is drawn.
    pub fn create_view(own_seats: Seats, members: &[(Seats, bool)]) -> CommitteeView {
        let members = members.iter().enumerate().map(|(index, &(seats, is_drawn))| {
            (create_key(index), LinkedMember { seats, is_drawn, heard_at: Duration::MAX })
        });
        CommitteeView { members: members.collect(), own_seats, quorum: 201, total_seats: 300 }
    }

    fn lacks_block(view: &CommitteeView, holder_indexes: &[usize]) -> bool {
        view.lacks_block(&holder_indexes.iter().copied().map(create_key).collect(), Duration::ZERO)
    }

    #[test]
    fn one_fast_member_does_not_outweigh_100_slow_seats() {
        assert!(lacks_block(&create_view(0, &[(200, true), (99, false), (1, false)]), &[0]));
        assert!(!lacks_block(&create_view(0, &[(201, true), (98, true), (1, true)]), &[0]));
    }

    #[test]
    fn sample_decides_in_a_large_committee_and_no_member_can_join_it() {
        let view = create_view(0, &[(1, true), (1, true), (97, false)]);
        assert!(lacks_block(&view, &[2]));
        assert!(!lacks_block(&view, &[0]));
    }

    #[test]
    fn neither_one_key_nor_a_sample_beside_a_known_quorum_limits_a_node() {
        assert!(!lacks_block(&create_view(0, &[(99, true)]), &[]));
        assert!(!lacks_block(&create_view(298, &[(1, true), (1, true)]), &[]));
        assert!(!lacks_block(&create_view(0, &[]), &[]));
    }
}
