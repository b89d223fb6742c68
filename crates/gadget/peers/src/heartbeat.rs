//! Sends `Status` on every link, and closes the links on which nothing arrives (rule S1).

use std::{mem, time::Duration};

use crate::{Peer, Peers, WireMessage};

/// Time between `Status` messages on a relay link, and on one of the many links between signers.
const RELAY_STATUS_INTERVAL: Duration = Duration::from_secs(2);
const SIGNER_STATUS_INTERVAL: Duration = Duration::from_secs(10);
/// A link on which nothing has arrived for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(35);

pub(crate) struct Heartbeat {
    ticked_at: Duration,
}

impl Heartbeat {
    pub fn new(now: Duration) -> Self {
        Self { ticked_at: now }
    }

    pub fn handle_tick<M: WireMessage>(&mut self, now: Duration, peers: &mut Peers<M>) {
        // After a pause of this process, the peers' messages are still unread.
        let was_paused = now - mem::replace(&mut self.ticked_at, now) > IDLE_TIMEOUT / 4;
        let (mut idle_links, mut due_links) = (Vec::new(), Vec::new());
        for (connection, peer) in peers.iter() {
            if !was_paused && now > peer.last_received_at + IDLE_TIMEOUT {
                idle_links.push(connection);
            } else if now >= peer.status_sent_at + get_status_interval(peer) {
                due_links.push(connection);
            }
        }
        for connection in idle_links {
            peers.disconnect(connection, format!("no message for {IDLE_TIMEOUT:?}"));
        }
        due_links.into_iter().for_each(|connection| peers.schedule_frame(connection));
    }
}

/// Returns whether a frame to `peer` must include `Status`: once half of the interval has passed. A
/// busy link thus never needs a frame for its heartbeat.
pub(crate) fn take_due_status(now: Duration, peer: &mut Peer) -> bool {
    let is_due = now >= peer.status_sent_at + get_status_interval(peer) / 2;
    if is_due {
        peer.status_sent_at = now;
    }
    is_due
}

fn get_status_interval(peer: &Peer) -> Duration {
    if peer.is_relay { RELAY_STATUS_INTERVAL } else { SIGNER_STATUS_INTERVAL }
}
