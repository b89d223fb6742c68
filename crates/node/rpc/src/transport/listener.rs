//! The thread that accepts and serves connections. It starts with the first connection, and its
//! worker threads start with their jobs.

use std::{
    io::{self, Write},
    net::SocketAddr,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use futures::future::BoxFuture;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Caller, HttpResponse, Registry, RpcConfig, Scheduler, access::AccessPolicy,
    budget::MemoryBudget, caller::Connection, http::serve_http, scheduler::ClientId,
    share_table::ShareTable,
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Workers take at most half of the cores, and at most this many.
const MAX_WORKER_COUNT: usize = 4;
/// Connections that are accepted in one turn, which on a busy thread is long.
const ACCEPT_GROUP_SIZE: u64 = 16;
/// Lets thousands of clients reconnect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// Bounds what the kernel queues for a client that does not read, without limiting what is in flight.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 << 10;
const REFUSAL: &[u8] = b"HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\n\
    content-length: 35\r\n\r\nthe node is at rpc.max_connections\n";
const IS_REGISTERED: &str = "the socket is registered with the current runtime";

/// What a server serves.
pub(crate) struct Application {
    pub registry: Registry,
    /// Answers a `GET` request for a path.
    pub serve_path: Box<dyn Fn(Caller, String) -> BoxFuture<'static, HttpResponse> + Send + Sync>,
}

/// What all connections share.
pub(super) struct ServerState {
    pub application: Application,
    pub access_policy: AccessPolicy,
    pub request_budget: MemoryBudget,
    pub response_budget: MemoryBudget,
    pub readers: Arc<ShareTable>,
    pub subscription_bytes: Arc<ShareTable>,
    pub workers: Scheduler,
    pub request_timeout: Duration,
}

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit it.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Waits on the current runtime for the first connection. `create_application` then runs on the
/// server's runtime. Dropping the result closes every connection.
pub(crate) fn start_listener(
    listener: TcpListener,
    config: RpcConfig,
    create_application: impl FnOnce() -> Application + Clone + Send + 'static,
) -> DropGuard {
    let shutdown = CancellationToken::new();
    let guard = shutdown.clone().drop_guard();
    tokio::spawn(shutdown.clone().run_until_cancelled_owned(async move {
        let first_stream = accept_stream(&listener).await.into_std().expect(IS_REGISTERED);
        let sockets = Arc::new((listener.into_std().expect(IS_REGISTERED), first_stream));
        while let Err(error) = spawn_thread(
            sockets.clone(),
            config.clone(),
            shutdown.clone(),
            create_application.clone(),
        ) {
            tracing::warn!(%error, "cannot start the RPC thread");
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }));
    guard
}

/// The listener and its first connection, between two runtimes.
type Sockets = (std::net::TcpListener, std::net::TcpStream);

fn spawn_thread(
    sockets: Arc<Sockets>,
    config: RpcConfig,
    shutdown: CancellationToken,
    create_application: impl FnOnce() -> Application + Send + 'static,
) -> io::Result<()> {
    thread::Builder::new().name("rpc".into()).spawn(move || {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let worker_count = (core_count / 2).clamp(1, MAX_WORKER_COUNT);
        let (runtime, listener, first_stream) = loop {
            match create_runtime(&sockets, worker_count) {
                Ok(result) => break result,
                Err(error) => tracing::warn!(%error, "cannot create the RPC runtime"),
            }
            thread::sleep(ACCEPT_RETRY_DELAY);
        };
        drop(sockets);
        runtime.block_on(shutdown.run_until_cancelled(async {
            let server = ServerState {
                application: create_application(),
                access_policy: AccessPolicy {
                    hosts: config.allowed_hosts,
                    origins: config.allowed_origins,
                },
                request_budget: MemoryBudget::new(config.max_request_bytes),
                response_budget: MemoryBudget::new(config.max_unsent_bytes),
                readers: ShareTable::new(
                    "WebSockets and long polls",
                    config.max_connections as usize,
                ),
                subscription_bytes: ShareTable::new(
                    "bytes of subscriptions",
                    config.max_subscription_bytes,
                ),
                workers: Scheduler::new(worker_count as u32),
                request_timeout: config.request_timeout,
            };
            let limit = config.max_connections as usize + config.reserved_connections as usize;
            accept_connections(listener, first_stream, Arc::new(server), limit).await;
        }));
    })?;
    Ok(())
}

fn create_runtime(
    (listener, stream): &Sockets,
    worker_count: usize,
) -> io::Result<(tokio::runtime::Runtime, TcpListener, TcpStream)> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder
        .enable_all()
        .max_blocking_threads(worker_count)
        .thread_name("rpc-worker")
        .build()?;
    let _context = runtime.enter();
    Ok((
        runtime,
        TcpListener::from_std(listener.try_clone()?)?,
        TcpStream::from_std(stream.try_clone()?)?,
    ))
}

async fn accept_stream(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept an RPC connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

async fn accept_connections(
    listener: TcpListener,
    first_stream: TcpStream,
    server: Arc<ServerState>,
    limit: usize,
) {
    let connections = ShareTable::new("connections", limit);
    let mut first_stream = Some(first_stream);
    for id in 0.. {
        let stream = match first_stream.take() {
            Some(stream) => stream,
            None => accept_stream(&listener).await,
        };
        // Fails only if the client has already gone.
        let Ok(address) = stream.set_nodelay(true).and_then(|()| stream.peer_addr()) else {
            continue;
        };
        let (client, cancellation) = (ClientId::new(address.ip()), CancellationToken::new());
        if let Some(slot) = connections.add_entry(client, 1, &cancellation) {
            // Connections without a request must not lock out the other clients of a proxy.
            slot.set_idle(true);
            let (server, reader_slot) = (server.clone(), OnceLock::new());
            let connection = Connection { server, id, client, cancellation, slot, reader_slot };
            tokio::spawn(serve_http(Arc::new(connection), stream));
        } else {
            // The socket does not block, and the client may already have gone.
            drop(stream.into_std().and_then(|mut stream| stream.write(REFUSAL)));
        }
        // A displaced connection must close its descriptor before many more are accepted.
        if id % ACCEPT_GROUP_SIZE == 0 {
            tokio::task::yield_now().await;
        }
    }
}
