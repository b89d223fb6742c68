//! Sends `Status`, pings silent links, and closes those that do not answer (rules S14 and S15).

use std::{mem, time::Duration};

use crate::{ConnectionId, LinkMessage, Peer, Peers, WireMessage};

/// Time between `Status` messages on a link with a subscription. Other links have no periodic frame.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
/// A link that has been silent for this long is pinged, and again at this interval.
pub(crate) const PING_DELAY: Duration = Duration::from_secs(10);
/// The same between members while checkpoints advance. Each frame costs both ends a wakeup.
const ADVANCING_PING_DELAY: Duration = Duration::from_secs(120);
/// A link is closed if nothing arrives for this long after the first ping.
const PING_TIMEOUT: Duration = Duration::from_secs(25);

pub(crate) struct Heartbeat {
    ticked_at: Duration,
}

impl Heartbeat {
    pub fn new(now: Duration) -> Self {
        Self { ticked_at: now }
    }

    /// `is_advancing` is whether this node has recently executed a checkpoint.
    pub fn handle_tick<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        is_advancing: bool,
    ) {
        // After a pause of this process, the peers' messages are still unread.
        let was_paused = now - mem::replace(&mut self.ticked_at, now) > PING_DELAY;
        let is_silent = |peer: &Peer| now >= peer.last_received_at + PING_DELAY;
        let due = peers.iter().filter(|(_, peer)| is_silent(peer) || is_status_overdue(now, peer));
        let due = due.filter(|(_, peer)| {
            peer.has_subscription()
                || peer.get_ping_times().is_some()
                || now >= peer.last_received_at + ADVANCING_PING_DELAY
                || !(is_advancing && is_only_member_link(peer, peers))
        });
        for connection in Vec::from_iter(due.map(|(connection, _)| connection)) {
            check_link(now, connection, peers, was_paused);
        }
    }
}

/// Rule G7 needs to know whether a second process with one key is alive.
fn is_only_member_link<M: WireMessage>(peer: &Peer, peers: &Peers<M>) -> bool {
    peer.is_trusted && peer.signer.is_some_and(|key| peers.get_signer_links(&key).len() == 1)
}

fn is_status_overdue(now: Duration, peer: &Peer) -> bool {
    peer.has_subscription() && now >= peer.status_sent_at + STATUS_INTERVAL
}

fn check_link<M: WireMessage>(
    now: Duration,
    connection: ConnectionId,
    peers: &mut Peers<M>,
    was_paused: bool,
) {
    let peer = peers.get_mut(connection).expect("the link was just listed");
    let ping_times = peer.get_ping_times();
    if !was_paused && ping_times.is_some_and(|times| now > times.0 + PING_TIMEOUT) {
        let idle_time = now - peer.last_received_at;
        peers.close_link(connection, format!("no message for {} s", idle_time.as_secs()));
    } else if now >= ping_times.map_or(peer.last_received_at, |times| times.1) + PING_DELAY {
        peer.ping_times = Some((ping_times.map_or(now, |times| times.0), now));
        peers.send(connection, LinkMessage::Ping);
        peers.schedule_status(connection);
    } else if is_status_overdue(now, peer) {
        peers.schedule_status(connection);
    }
}

/// Returns whether a frame to `peer` must include `Status`. With a subscription it does once half of
/// the interval has passed, so a busy link needs no frame for its heartbeat.
pub(crate) fn take_due_status(now: Duration, peer: &mut Peer) -> bool {
    let is_due = mem::take(&mut peer.is_status_scheduled)
        || (peer.has_subscription() && now >= peer.status_sent_at + STATUS_INTERVAL / 2);
    if is_due {
        peer.status_sent_at = now;
    }
    is_due
}
