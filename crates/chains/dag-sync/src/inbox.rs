//! The peers' messages that wait for a slice of chain work, in one queue per peer.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use pawl_gadget::count_bytes;
use pawl_peers::ConnectionId;
use tracing::debug;

use crate::DagMessage;

/// Upper bound on the encoded size of all queued messages, with `ENTRY_BYTES` added to each. Responses
/// are neither counted nor dropped: the windows of the links bound them, and their requests would wait for a timeout.
const MAX_INBOX_BYTES: usize = 8 << 20;
const ENTRY_BYTES: usize = 256;

struct Entry {
    message: DagMessage,
    byte_count: usize,
}

#[derive(Default)]
struct PeerQueue {
    messages: VecDeque<Entry>,
    byte_count: usize,
    /// Since when the peer has waited for its turn.
    waiting_since: Duration,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// No queue is empty.
    queues: BTreeMap<ConnectionId, PeerQueue>,
    byte_count: usize,
    /// The keys of `queues`, in the order of their turns. A new link thus overtakes none.
    turns: VecDeque<ConnectionId>,
}

impl PeerQueue {
    /// Returns the position of a new `message`.
    fn find_index(&self, message: &DagMessage) -> usize {
        // An announcement must follow the transactions that it names. Nothing else waits for them.
        let is_gossip =
            |it: &DagMessage| matches!(it, DagMessage::Announce(_) | DagMessage::Transactions(_));
        let end = self.messages.partition_point(|it| is_gossip(message) || !is_gossip(&it.message));
        let is_request = |it: &DagMessage| matches!(it, DagMessage::Request { .. });
        if !is_request(message) {
            return end;
        }
        // No other node may have what a request names, so requests alternate with the waiting responses.
        let last_index = self.messages.range(..end).rposition(|it| is_request(&it.message));
        end.min(last_index.map_or(1, |index| index + 2))
    }
}

impl Inbox {
    /// Queues `message`. If the inbox is full, drops the last messages of the longest queue.
    pub fn push_message(&mut self, now: Duration, connection: ConnectionId, message: DagMessage) {
        let is_response = matches!(message, DagMessage::Response { .. });
        let byte_count = if is_response { 0 } else { ENTRY_BYTES + count_bytes(&message) };
        let queue = self.queues.entry(connection).or_insert_with(|| {
            self.turns.push_back(connection);
            PeerQueue { waiting_since: now, ..PeerQueue::default() }
        });
        let index = queue.find_index(&message);
        queue.messages.insert(index, Entry { message, byte_count });
        queue.byte_count += byte_count;
        self.byte_count += byte_count;
        while self.byte_count > MAX_INBOX_BYTES
            && let Some((&longest, _)) = self.queues.iter().max_by_key(|(_, it)| it.byte_count)
        {
            debug!(connection = longest.0, "the inbox is full; dropping a message");
            self.remove_message(longest, |entries| {
                entries.remove(entries.iter().rposition(|entry| entry.byte_count > 0)?)
            });
        }
    }

    /// Returns the next peer, in round-robin order, whose first message satisfies `is_ready`.
    pub fn find_ready_peer(
        &self,
        is_ready: impl Fn(ConnectionId, &DagMessage) -> bool,
    ) -> Option<ConnectionId> {
        self.turns.iter().copied().find(|id| is_ready(*id, &self.queues[id].messages[0].message))
    }

    /// Removes the first message of the peer that [`Self::find_ready_peer`] returns.
    pub fn pop_message(
        &mut self,
        now: Duration,
        is_ready: impl Fn(ConnectionId, &DagMessage) -> bool,
    ) -> Option<(ConnectionId, DagMessage)> {
        let connection = self.find_ready_peer(is_ready)?;
        self.remove_turn(connection);
        self.turns.push_back(connection);
        self.queues.get_mut(&connection)?.waiting_since = now;
        Some((connection, self.remove_message(connection, VecDeque::pop_front)?))
    }

    pub fn count_ready_peers(&self, is_ready: impl Fn(ConnectionId, &DagMessage) -> bool) -> usize {
        self.queues.iter().filter(|(id, queue)| is_ready(**id, &queue.messages[0].message)).count()
    }

    /// Returns since when a peer has waited for its turn. The length of its own queue has no effect.
    pub fn find_oldest_time(&self) -> Option<Duration> {
        self.queues.values().map(|queue| queue.waiting_since).min()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.byte_count -= self.queues.remove(&connection).map_or(0, |queue| queue.byte_count);
        self.remove_turn(connection);
    }

    fn remove_turn(&mut self, connection: ConnectionId) {
        self.turns.iter().position(|id| *id == connection).map(|index| self.turns.remove(index));
    }

    fn remove_message(
        &mut self,
        connection: ConnectionId,
        pop_entry: impl FnOnce(&mut VecDeque<Entry>) -> Option<Entry>,
    ) -> Option<DagMessage> {
        let queue = self.queues.get_mut(&connection)?;
        let Entry { message, byte_count, .. } = pop_entry(&mut queue.messages)?;
        queue.byte_count -= byte_count;
        self.byte_count -= byte_count;
        if queue.messages.is_empty() {
            self.remove_peer(connection);
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Request;

    fn create_request(id: u32, id_count: usize) -> DagMessage {
        let request = Request::Transactions { short_ids: vec![0; id_count] };
        DagMessage::Request { id, request }
    }

    #[test]
    fn flood_from_one_peer_displaces_and_delays_no_other() {
        let mut inbox = Inbox::default();
        for id in 0..100 {
            inbox.push_message(Duration::ZERO, ConnectionId(1), create_request(id, 1 << 15));
        }
        inbox.push_message(Duration::ZERO, ConnectionId(2), create_request(0, 1 << 16));
        assert!(inbox.byte_count <= MAX_INBOX_BYTES);
        let senders =
            std::iter::from_fn(|| Some(inbox.pop_message(Duration::ZERO, |_, _| true)?.0.0));
        assert_eq!(Vec::from_iter(senders)[..3], [1, 2, 1]);
        assert_eq!(inbox.byte_count, 0);
    }

    #[test]
    fn new_links_do_not_overtake_a_waiting_one() {
        let mut inbox = Inbox::default();
        for id in [2, 3, 1, 4] {
            inbox.push_message(Duration::ZERO, ConnectionId(id), create_request(0, 0));
            if id == 2 {
                inbox.pop_message(Duration::ZERO, |_, _| true);
            }
        }
        let senders =
            std::iter::from_fn(|| Some(inbox.pop_message(Duration::ZERO, |_, _| true)?.0.0));
        assert_eq!(Vec::from_iter(senders), [3, 1, 4]);
    }

    #[test]
    fn requests_alternate_with_responses_precede_transactions_and_keep_their_order() {
        let (mut inbox, transactions) = (Inbox::default(), DagMessage::Transactions(Vec::new()));
        let [first, second, third] =
            [0, 1, 2].map(|id| DagMessage::Response { id, response: crate::Response::Unavailable });
        let [request_0, request_1, request_2, request_3] =
            [0, 1, 2, 3].map(|id| create_request(id, 0));
        let expected =
            [first, request_0, second, request_1, third, request_2, request_3, transactions];
        for index in [7, 0, 2, 4, 1, 3, 5, 6] {
            inbox.push_message(Duration::ZERO, ConnectionId(1), expected[index].clone());
        }
        let messages =
            std::iter::from_fn(|| Some(inbox.pop_message(Duration::ZERO, |_, _| true)?.1));
        assert_eq!(Vec::from_iter(messages), expected);
    }
}
