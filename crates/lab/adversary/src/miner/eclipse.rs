//! Presents a released fork as the chain to peers that are far behind, such as a restored node.

use std::collections::BTreeMap;

use pawl_certificate::BlockId;
use pawl_engine::{ConnectionId, DagMessage, LinkMessage, Message, PeerStatus};

/// A peer whose first status is this many checkpoints behind is eclipsed.
const MIN_CHECKPOINT_LAG: u64 = 4;

#[derive(Default)]
pub(super) struct Eclipse {
    /// The tip of the fork to present. Nobody is eclipsed until it is set.
    pub fork_tip: Option<BlockId>,
    /// Each peer's first status, with whether it was far behind.
    peers: BTreeMap<ConnectionId, (PeerStatus, bool)>,
}

impl Eclipse {
    pub fn add_peer(&mut self, connection: ConnectionId, status: PeerStatus, own_height: u64) {
        let is_behind = status.checkpoint_height.saturating_add(MIN_CHECKPOINT_LAG) <= own_height;
        self.peers.entry(connection).or_insert((status, is_behind && self.fork_tip.is_some()));
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.peers.remove(&connection);
    }

    /// Removes from the engine's `messages` all that reveals newer certificates or public blocks.
    pub fn rewrite_messages(&self, connection: ConnectionId, messages: &mut Vec<Message>) {
        let Some(tip) = self.fork_tip else { return };
        let peer_status = match self.peers.get(&connection) {
            Some((_, false)) => return,
            Some((status, true)) => Some(status),
            None => None,
        };
        let rewrite_status = |status: &mut PeerStatus| {
            *status = match peer_status {
                Some(peer_status) => PeerStatus { tip, ..*peer_status },
                None => PeerStatus { checkpoint_height: 0, tip, ..*status },
            };
        };
        messages.retain_mut(|message| {
            match message {
                Message::Link(LinkMessage::Hello(hello)) => rewrite_status(&mut hello.status),
                Message::Link(LinkMessage::Status(status)) => rewrite_status(status),
                Message::Certificates { page, .. } => *page = Default::default(),
                Message::Certificate(_)
                | Message::Chain(DagMessage::Announce(_))
                | Message::Link(LinkMessage::Addresses(_)) => {
                    return false;
                }
                _ => {}
            }
            true
        });
    }
}
