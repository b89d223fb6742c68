//! Estimates the time that a message costs its receiver, before it is handled (rule S9).

use std::time::Duration;

use crate::{
    ConnectionId, Message, Response,
    peers::{MAX_BATCH_TRANSACTIONS, Peers, quota::Quota},
};

/// A few reads of the store and one scheduling pass.
const MESSAGE_COST: Duration = Duration::from_micros(50);
/// A lookup and a node of the transactions root.
const SHORT_ID_COST: Duration = Duration::from_nanos(200);
/// A hash and the lookups of a block and its dependencies.
const HEADER_COST: Duration = Duration::from_micros(5);
/// The decoding and lookup of a transaction.
const TRANSACTION_COST: Duration = Duration::from_micros(1);

impl Peers {
    /// Charges `message` to its sender, and returns false if it must be ignored. A connection that
    /// is not a link yet is not charged: its first `Hello` completes or ends the handshake.
    pub fn charge_message(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        message: &Message,
    ) -> bool {
        if self.get(connection).is_none() {
            return true;
        }
        let (quota, item_cost, item_count) = match message {
            Message::Transactions(list) if list.len() > MAX_BATCH_TRANSACTIONS => {
                let count = list.len();
                let reason = format!(
                    "a message has {count} transactions; the limit is {MAX_BATCH_TRANSACTIONS}"
                );
                self.disconnect(connection, reason);
                return false;
            }
            Message::Transactions(list) => (Quota::Transactions, TRANSACTION_COST, list.len()),
            Message::Announce(block) => {
                (Quota::Announcements, SHORT_ID_COST, block.short_ids.len())
            }
            Message::Response { response: Response::Headers(headers), .. } => {
                // It was requested, so it is handled. The debt delays the offer that asks for more.
                let cost = HEADER_COST * headers.len() as u32;
                self.charge_quota(now, connection, Quota::Announcements, cost);
                return true;
            }
            // The handlers charge requests and votes. Other responses carry work or certificates.
            Message::Request { .. } | Message::Voter(_) | Message::Response { .. } => return true,
            _ => (Quota::Announcements, Duration::ZERO, 0),
        };
        let cost = MESSAGE_COST + item_cost * item_count as u32;
        self.charge_quota(now, connection, quota, cost)
    }

    /// Charges a peer the `cost` of checking and verifying the transactions that it has sent.
    pub fn charge_admission(&mut self, now: Duration, connection: ConnectionId, cost: Duration) {
        self.charge_quota(now, connection, Quota::Transactions, cost);
    }
}
