//! The set of a node's connections.

use std::{
    cmp::Reverse,
    collections::{HashMap, VecDeque},
    io, mem,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use tokio::time::Instant;

use crate::{
    ReservedPeer, TransportKey,
    handshake::{Handshake, Handshakes},
    link::{Link, PREFIX_BYTES, Remote},
    ready_queue::ReadyQueue,
    reservations::Reservations,
};

/// Bounds the work of one poll that finds no event.
const MAX_LINKS_PER_POLL: usize = 256;

/// Names one connection. Never reused.
pub type LinkId = u64;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub max_frame_bytes: usize,
    /// Replaces `max_frame_bytes` on an inbound link until a frame is sent on it, so that peers which
    /// the owner has not answered hold little of `max_buffered_bytes`.
    pub max_handshake_frame_bytes: usize,
    /// A link whose unsent frames would exceed this is closed.
    pub max_send_queue_bytes: usize,
    /// While the unsent and partly received frames of all links exceed this, a link with a large buffer
    /// is closed: an inbound one, else a dialed one, else a reserved one. Among those it is the one
    /// whose buffer has been large for longest. A choice by size would let many idle links close it.
    pub max_buffered_bytes: usize,
    /// The sustained rate at which one link is read. Above zero.
    pub max_bytes_per_second: u32,
    /// While this many links exist, an inbound connection replaces one that is closing or was
    /// never answered, or else is refused. Only a reserved peer replaces a reserved link.
    pub max_link_count: usize,
    pub max_inbound_handshake_count: usize,
    /// Further connections are closed at once, unless they are reserved. A handshake takes about 0.2 ms.
    pub max_inbound_handshakes_per_second: usize,
    /// Covers the TCP and the TLS handshake.
    pub handshake_timeout: Duration,
    /// How long a closed link may take to deliver its queued frames.
    pub close_timeout: Duration,
}

impl Limits {
    pub fn new(max_frame_bytes: usize, max_bytes_per_second: u32) -> Self {
        Self {
            max_frame_bytes,
            max_handshake_frame_bytes: 4096,
            max_send_queue_bytes: 4 * max_frame_bytes,
            max_buffered_bytes: 32 * max_frame_bytes,
            max_bytes_per_second,
            max_link_count: 4096,
            max_inbound_handshake_count: 512,
            max_inbound_handshakes_per_second: 1000,
            handshake_timeout: Duration::from_secs(4),
            close_timeout: Duration::from_secs(1),
        }
    }

    /// Returns the size above which a link's buffer is large. The others fit half of the limit.
    fn get_small_buffer_bytes(&self) -> usize {
        self.max_buffered_bytes / (2 * self.max_link_count.max(1))
    }
}

#[derive(Debug)]
pub enum NetworkEvent {
    Connected {
        link: LinkId,
        peer_key: TransportKey,
        address: SocketAddr,
        is_outbound: bool,
    },
    DialFailed {
        address: SocketAddr,
        error: io::Error,
    },
    Received {
        link: LinkId,
        frame: Vec<u8>,
    },
    /// Never follows [`Network::close_link`].
    Disconnected {
        link: LinkId,
        error: io::Error,
    },
}

/// Totals over all links, with length prefixes and without TLS overhead.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub sent_frames: u64,
    pub received_bytes: u64,
    pub received_frames: u64,
}

/// At a limit, a link of a lower class is closed first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LinkClass {
    Closing,
    Inbound,
    Dialed,
    Reserved,
}

pub struct Network {
    limits: Limits,
    handshakes: Handshakes,
    links: HashMap<LinkId, Link>,
    next_link_id: LinkId,
    ready_queue: Arc<ReadyQueue>,
    /// Links whose send queue has become non-empty since the last flush.
    unflushed_links: Vec<LinkId>,
    /// At most one per link.
    disconnections: VecDeque<NetworkEvent>,
    /// The sum of `Link::get_buffered_bytes`.
    buffered_bytes: usize,
    traffic: Traffic,
}

impl Network {
    /// Listens on `address` with the Ed25519 key of `seed`. Needs a Tokio runtime.
    pub fn bind(address: SocketAddr, seed: &[u8; 32], limits: Limits) -> io::Result<Self> {
        Ok(Self {
            limits,
            handshakes: Handshakes::bind(address, seed, limits)?,
            links: HashMap::new(),
            next_link_id: 0,
            ready_queue: Arc::default(),
            unflushed_links: Vec::new(),
            disconnections: VecDeque::new(),
            buffered_bytes: 0,
            traffic: Traffic::default(),
        })
    }

    pub fn get_key(&self) -> TransportKey {
        self.handshakes.identity.key
    }

    pub fn get_listen_address(&self) -> io::Result<SocketAddr> {
        self.handshakes.listener.local_addr()
    }

    /// Counts closing links too.
    pub fn get_link_count(&self) -> usize {
        self.links.len()
    }

    pub fn get_traffic(&self) -> Traffic {
        self.traffic
    }

    /// Replaces the peers whose handshakes, link slots and buffers no other peers can take.
    pub fn set_reserved_peers(&mut self, peers: &[ReservedPeer]) {
        self.handshakes.reservations = Reservations::new(peers);
    }

    /// Yields `Connected` or `DialFailed` within `handshake_timeout`.
    pub fn dial_address(&mut self, address: SocketAddr) {
        self.handshakes.dial_address(address);
    }

    /// Queues `frame` until [`Self::flush_links`]. Does nothing if the link is closed.
    pub fn send_frame(&mut self, id: LinkId, frame: &[u8]) {
        let Some(link) = self.links.get(&id).filter(|link| !link.is_closing()) else { return };
        if link.get_queued_bytes() == 0 {
            self.unflushed_links.push(id);
        }
        self.traffic.sent_frames += 1;
        self.traffic.sent_bytes += (PREFIX_BYTES + frame.len()) as u64;
        self.use_link(id, |link, limits| {
            let limit = limits.max_send_queue_bytes;
            if link.get_queued_bytes() + frame.len() > limit {
                return Err(io::Error::other(format!("send queue exceeds {limit} bytes")));
            }
            link.enqueue_frame(frame);
            Ok(())
        });
    }

    /// Writes each link's queued frames together, without blocking.
    pub fn flush_links(&mut self) {
        for id in mem::take(&mut self.unflushed_links) {
            self.use_link(id, |link, _| link.write_queue());
        }
    }

    /// Stops receiving on the link, and closes it once its queued frames are delivered.
    pub fn close_link(&mut self, id: LinkId) {
        self.use_link(id, |link, limits| {
            link.start_closing(limits.close_timeout);
            Ok(())
        });
        self.disconnections.retain(
            |event| !matches!(event, NetworkEvent::Disconnected { link, .. } if *link == id),
        );
    }

    /// Returns the next event. Links take turns, one frame each. Writing and closing also progress
    /// only while this is polled.
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<NetworkEvent> {
        while let Poll::Ready(handshake) = self.handshakes.poll_handshake(context) {
            if let Some(event) = self.finish_handshake(handshake) {
                return Poll::Ready(event);
            }
        }
        // While this call works through the queue, a link that joins it need not wake the task.
        self.ready_queue.owner.take();
        for _ in 0..MAX_LINKS_PER_POLL {
            if let Some(event) = self.disconnections.pop_front() {
                return Poll::Ready(event);
            }
            let Some(id) = self.ready_queue.pop_link().or_else(|| {
                self.ready_queue.owner.register(context.waker());
                self.ready_queue.pop_link()
            }) else {
                return Poll::Pending;
            };
            if let Some(frame) = self.use_link(id, Link::advance_io).flatten() {
                self.traffic.received_frames += 1;
                self.traffic.received_bytes += (PREFIX_BYTES + frame.len()) as u64;
                return Poll::Ready(NetworkEvent::Received { link: id, frame });
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn finish_handshake(&mut self, handshake: Handshake) -> Option<NetworkEvent> {
        let Handshake { address, is_outbound, result } = handshake;
        let (stream, peer_key) = match result {
            Ok(connection) => connection,
            Err(error) if is_outbound => return Some(NetworkEvent::DialFailed { address, error }),
            Err(error) => {
                tracing::debug!(%address, %error, "inbound handshake failed");
                return None;
            }
        };
        let link = self.next_link_id;
        self.next_link_id += 1;
        let remote = Remote { key: peer_key, ip_address: address.ip(), is_dialed: is_outbound };
        self.links.insert(link, Link::new(stream, self.ready_queue.create_waker(link), remote));
        let limit = self.limits.max_link_count;
        if !is_outbound && self.links.len() > limit {
            let links = self.classify_links().into_iter();
            let unused =
                links.filter(|(class, _, it)| *class == LinkClass::Closing || !it.is_accepted);
            let (_, evicted) =
                unused.map(|(class, id, _)| (class, id)).min().expect("the new link is unanswered");
            if evicted == link {
                tracing::debug!(%address, "inbound connection refused at max_link_count");
                self.links.remove(&link);
                return None;
            }
            self.drop_link(evicted, io::Error::other(format!("{limit} links are open")));
        }
        Some(NetworkEvent::Connected { link, peer_key, address, is_outbound })
    }

    /// A reserved peer's newest links take its reservation, since older ones may have lost their process.
    fn classify_links(&self) -> Vec<(LinkClass, LinkId, &Link)> {
        let mut links = Vec::from_iter(&self.links);
        links.sort_unstable_by_key(|(id, _)| Reverse(**id));
        let mut allocate_link = self.handshakes.reservations.create_link_allocator();
        Vec::from_iter(links.into_iter().map(|(id, link)| {
            let class = match link.remote {
                _ if link.is_closing() => LinkClass::Closing,
                Remote { key, ip_address, .. } if allocate_link(key, ip_address) => {
                    LinkClass::Reserved
                }
                Remote { is_dialed: true, .. } => LinkClass::Dialed,
                _ => LinkClass::Inbound,
            };
            (class, *id, link)
        }))
    }

    /// Runs `operation` on the link if it exists, drops the link on an error, and enforces
    /// `max_buffered_bytes`.
    fn use_link<T>(
        &mut self,
        id: LinkId,
        operation: impl FnOnce(&mut Link, &Limits) -> io::Result<T>,
    ) -> Option<T> {
        let link = self.links.get_mut(&id)?;
        self.buffered_bytes -= link.get_buffered_bytes();
        let result = operation(link, &self.limits);
        self.buffered_bytes += link.get_buffered_bytes();
        link.large_since = (link.get_buffered_bytes() > self.limits.get_small_buffer_bytes())
            .then(|| link.large_since.unwrap_or_else(Instant::now));
        let value = result.map_err(|error| self.drop_link(id, error)).ok();
        let limit = self.limits.max_buffered_bytes;
        while self.buffered_bytes > limit
            && let Some((.., oldest)) = (self.classify_links().into_iter())
                .filter_map(|(class, id, link)| Some((class, link.large_since?, id)))
                .min()
        {
            self.drop_link(oldest, io::Error::other(format!("link buffers exceed {limit} bytes")));
        }
        value
    }

    fn drop_link(&mut self, id: LinkId, error: io::Error) {
        let Some(link) = self.links.remove(&id) else { return };
        self.buffered_bytes -= link.get_buffered_bytes();
        if !link.is_closing() {
            self.disconnections.push_back(NetworkEvent::Disconnected { link: id, error });
            self.ready_queue.owner.wake();
        }
    }
}
