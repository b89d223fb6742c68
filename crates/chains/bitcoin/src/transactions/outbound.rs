//! Queues accepted transactions for each link, where most wait to share another message's frame.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use pawl_certificate::Hash;
use pawl_peers::ConnectionId;

use super::queue::{Queued, TransactionQueue};
use crate::{BitcoinMessage, Context, Source};

/// After each batch from peers, this many of the longest queues get a frame of their own.
const PUSHED_LINK_COUNT: usize = 2;

/// Between calls no queue holds a full batch. A link's `Status` empties its queue at the latest.
#[derive(Default)]
pub(crate) struct OutboundQueues {
    queues: BTreeMap<ConnectionId, TransactionQueue>,
}

impl OutboundQueues {
    /// Queues each transaction for the links that are not among its holders. One that no peer has sent
    /// leaves at once, also on the links without a relay slot.
    pub(super) fn queue_transactions(
        &mut self,
        context: &mut Context,
        entries: &[(Queued, BTreeSet<Source>)],
    ) {
        if entries.is_empty() {
            return;
        }
        let is_first_hop =
            |holders: &BTreeSet<Source>| holders.iter().all(|it| matches!(it, Source::Node(_)));
        for (connection, peer) in context.peers.iter().filter(|(_, peer)| peer.carries_blocks()) {
            let unknown = entries.iter().filter(|(_, holders)| {
                is_first_hop(holders)
                    || peer.is_relay && !holders.contains(&Source::Peer(connection))
            });
            self.queues.entry(connection).or_default().extend(unknown.map(|it| it.0.clone()));
        }
        let is_urgent = entries.iter().any(|(_, holders)| is_first_hop(holders));
        let queues = self.queues.iter().map(|(id, it)| (Reverse(it.count_entries()), *id));
        for (index, (_, connection)) in BTreeSet::from_iter(queues).into_iter().enumerate() {
            if is_urgent || index < PUSHED_LINK_COUNT || self.queues[&connection].has_full_batch() {
                for message in self.take_messages(connection) {
                    context.peers.send(connection, message);
                }
            }
        }
    }

    /// Drops from the queue of `connection` the transactions that its peer has sent.
    pub(super) fn remove_transactions(
        &mut self,
        connection: ConnectionId,
        digests: &BTreeSet<Hash>,
    ) {
        self.queues.entry(connection).and_modify(|queue| queue.remove_entries(digests));
    }

    pub(super) fn remove_queue(&mut self, connection: ConnectionId) {
        self.queues.remove(&connection);
    }

    /// Empties the queue of `connection`.
    pub fn take_messages(&mut self, connection: ConnectionId) -> Vec<BitcoinMessage> {
        self.queues.remove(&connection).unwrap_or_default().into_messages()
    }
}
