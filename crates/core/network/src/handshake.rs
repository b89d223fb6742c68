//! Accepts and dials TCP connections, and authenticates them.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{Instant, Sleep, sleep, timeout},
};
use tokio_rustls::TlsStream;

use crate::{
    Limits,
    accept_limiter::AcceptLimiter,
    reservations::Reservations,
    tls::{Identity, TransportKey, get_peer_key},
};

/// Holds a whole committee that dials at once, with room to spare.
const LISTEN_BACKLOG: u32 = 1024;
/// Bounds the sockets accepted in one poll, so that a flood of them does not starve the links.
const MAX_ACCEPTS_PER_POLL: usize = 64;
/// The pause after a failed accept, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) type Stream = Box<TlsStream<TcpStream>>;

/// A finished handshake.
pub(crate) struct Handshake {
    pub address: SocketAddr,
    pub is_outbound: bool,
    pub result: io::Result<(Stream, TransportKey)>,
}

/// With `SO_REUSEADDR` on dialing sockets too, neither `TIME_WAIT` nor another node's ephemeral
/// port keeps a restarted node from its listening port.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit it.
    socket.set_nodelay(true)?;
    Ok(socket)
}

pub(crate) struct Handshakes {
    pub identity: Identity,
    pub listener: TcpListener,
    pub reservations: Reservations,
    accept_limiter: AcceptLimiter,
    limits: Limits,
    /// Each holds its descriptor until the runtime drops it.
    evicted_tasks: Vec<AbortHandle>,
    accept_retry: Option<Pin<Box<Sleep>>>,
    tasks: JoinSet<Handshake>,
    /// Oldest first, each with its source: an IPv4 address, a reserved IPv6 address or an IPv6 /48.
    inbound_tasks: Vec<(IpAddr, AbortHandle)>,
}

impl Handshakes {
    pub fn bind(address: SocketAddr, seed: &[u8; 32], limits: Limits) -> io::Result<Self> {
        let socket = create_socket(address)?;
        socket.bind(address)?;
        Ok(Self {
            identity: Identity::from_seed(seed).map_err(io::Error::other)?,
            listener: socket.listen(LISTEN_BACKLOG)?,
            reservations: Reservations::default(),
            accept_limiter: AcceptLimiter::new(Instant::now()),
            limits,
            evicted_tasks: Vec::new(),
            accept_retry: None,
            tasks: JoinSet::new(),
            inbound_tasks: Vec::new(),
        })
    }

    pub fn dial_address(&mut self, address: SocketAddr) {
        let connector = self.identity.connector.clone();
        self.spawn_handshake(address, true, async move {
            let socket = create_socket(address)?.connect(address).await?;
            Ok(connector.connect(address.ip().into(), socket).await?.into())
        });
    }

    pub fn poll_handshake(&mut self, context: &mut Context<'_>) -> Poll<Handshake> {
        let _ = self.poll_listener(context);
        loop {
            match ready!(self.tasks.poll_join_next(context)) {
                Some(Ok(handshake)) => return Poll::Ready(handshake),
                Some(Err(error)) if error.is_panic() => {
                    std::panic::resume_unwind(error.into_panic())
                }
                Some(Err(_evicted)) => {}
                None => return Poll::Pending,
            }
        }
    }

    fn poll_listener(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.evicted_tasks.retain(|task| !task.is_finished());
        for _ in self.evicted_tasks.len()..MAX_ACCEPTS_PER_POLL {
            if let Some(retry) = &mut self.accept_retry {
                ready!(retry.as_mut().poll(context));
                self.accept_retry = None;
            }
            match ready!(self.listener.poll_accept(context)) {
                Ok((socket, address)) => self.accept_socket(socket, address),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    self.accept_retry = Some(Box::pin(sleep(ACCEPT_RETRY_DELAY)));
                }
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// At the limit, evicts the oldest handshake of the sources that most exceed their reservation:
    /// silent sockets then cannot hold every slot, and a flood from few sources evicts no other.
    fn accept_socket(&mut self, socket: TcpStream, address: SocketAddr) {
        let ip_address = address.ip().to_canonical();
        let reserved_count = self.reservations.get_handshake_count(ip_address);
        let source = match ip_address {
            IpAddr::V6(address) if reserved_count == 0 => {
                IpAddr::V6((address.to_bits() & (u128::MAX << 80)).into())
            }
            address => address,
        };
        let shared_rate = self.limits.max_inbound_handshakes_per_second;
        if !self.accept_limiter.admit_handshake(Instant::now(), source, reserved_count, shared_rate)
        {
            return;
        }
        let accept = self.identity.acceptor.accept(socket);
        let task = self.spawn_handshake(address, false, async { Ok(accept.await?.into()) });
        self.inbound_tasks.retain(|(_, task)| !task.is_finished());
        self.inbound_tasks.push((source, task));
        if self.inbound_tasks.len() > self.limits.max_inbound_handshake_count {
            let mut excess_counts = HashMap::new();
            for (source, _) in &self.inbound_tasks {
                *excess_counts.entry(*source).or_insert_with(|| {
                    -(self.reservations.get_handshake_count(*source) as isize)
                }) += 1;
            }
            let max_count = excess_counts.values().max();
            let evicted =
                self.inbound_tasks.extract_if(.., |it| excess_counts.get(&it.0) == max_count);
            self.evicted_tasks.extend(evicted.take(1).map(|it| it.1).inspect(AbortHandle::abort));
        }
    }

    fn spawn_handshake(
        &mut self,
        address: SocketAddr,
        is_outbound: bool,
        handshake: impl Future<Output = io::Result<TlsStream<TcpStream>>> + Send + 'static,
    ) -> AbortHandle {
        let handshake = Box::pin(timeout(self.limits.handshake_timeout, handshake));
        let authenticate = async {
            let stream = Box::new(handshake.await??);
            let key = get_peer_key(stream.get_ref().1).map_err(io::Error::other)?;
            Ok((stream, key))
        };
        self.tasks
            .spawn(async move { Handshake { address, is_outbound, result: authenticate.await } })
    }
}
