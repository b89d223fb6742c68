//! HTTP with basic authentication, for every path.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use base64::prelude::*;
use http::{HeaderValue, Method, Request, StatusCode, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::{
    body::{Body, Bytes, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use pawl_certificate::{Hash, hash_value};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tracing::warn;

use crate::{json_rpc::answer_request, methods::Methods};

/// The node's limit, which holds a block of 16 MiB.
const MAX_BODY_BYTES: usize = 32 << 20;
const MAX_HEADER_BYTES: usize = 8 << 10;
/// For the headers and for the body, and for an idle connection. It is the node's `-rpcservertimeout`.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Slows the guessing of passwords, as a node does.
const REFUSAL_DELAY: Duration = Duration::from_millis(250);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type Response = http::Response<Full<Bytes>>;

pub(crate) struct HttpServer {
    methods: Methods,
    /// Comparing hashes takes a time that tells nothing about the password.
    credentials_hash: Hash,
}

struct Connection {
    task: AbortHandle,
    is_authenticated: Arc<AtomicBool>,
}

fn hash_credentials(credentials: &[u8]) -> Hash {
    hash_value("pawl/gateway-credentials", &credentials)
}

fn create_response(status: StatusCode, content_type: &'static str, body: String) -> Response {
    let response =
        http::Response::builder().status(status).header(header::CONTENT_TYPE, content_type);
    response.body(body.into()).expect("the status and the header are valid")
}

fn create_text_response(status: StatusCode, text: impl std::fmt::Display) -> Response {
    create_response(status, "text/plain", format!("{text}\n"))
}

impl HttpServer {
    pub fn new(methods: Methods, user: &str, password: &str) -> Arc<Self> {
        let credentials_hash = hash_credentials(format!("{user}:{password}").as_bytes());
        Arc::new(Self { methods, credentials_hash })
    }

    /// At `max_count`, a new connection replaces the oldest that has shown no credentials, or is closed.
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener, max_count: usize) {
        let mut connections: Vec<Connection> = Vec::new();
        loop {
            let stream = match listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    warn!(%error, "cannot accept a miner's connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            connections.retain(|connection| !connection.task.is_finished());
            if connections.len() >= max_count {
                let is_anonymous = |it: &Connection| !it.is_authenticated.load(Ordering::Relaxed);
                let Some(index) = connections.iter().position(is_anonymous) else {
                    warn!(max_count, "closing a miner's connection, because too many are open");
                    continue;
                };
                connections.remove(index).task.abort();
            }
            let is_authenticated = Arc::<AtomicBool>::default();
            let task =
                tokio::spawn(self.clone().serve_connection(stream, is_authenticated.clone()));
            connections.push(Connection { task: task.abort_handle(), is_authenticated });
            // A replaced connection closes its descriptor before the next one is accepted.
            tokio::task::yield_now().await;
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        is_authenticated: Arc<AtomicBool>,
    ) {
        // It fails only if the client has already gone.
        drop(stream.set_nodelay(true));
        let service = service_fn(|request| async {
            if !self.has_credentials(&request) {
                return Ok(refuse_credentials().await);
            }
            is_authenticated.store(true, Ordering::Relaxed);
            // A disconnection drops this future, even before it has read a body that has fully arrived.
            let (_sender, connection) = watch::channel(());
            tokio::spawn(self.clone().handle_request(request, connection)).await
        });
        let mut builder = http1::Builder::new();
        // Some pool software compares header names by case.
        builder.title_case_headers(true).max_header_size(MAX_HEADER_BYTES);
        builder.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT);
        drop(builder.serve_connection(TokioIo::new(stream), service).await);
    }

    fn has_credentials(&self, request: &Request<Incoming>) -> bool {
        let value = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let encoded = value.and_then(|value| value.strip_prefix("Basic "));
        let credentials = encoded.and_then(|encoded| BASE64_STANDARD.decode(encoded.trim()).ok());
        credentials.is_some_and(|it| hash_credentials(&it) == self.credentials_hash)
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        connection: watch::Receiver<()>,
    ) -> Response {
        match (request.method(), request.uri().path()) {
            (&Method::POST, _) => match read_body(request.into_body()).await {
                Ok(body) => {
                    let execute_call = |call| self.methods.execute_call(call, connection.clone());
                    let (status, reply) = answer_request(&body, execute_call).await;
                    create_response(status, "application/json", reply)
                }
                Err((status, reason)) => create_text_response(status, reason),
            },
            (&Method::GET, path @ ("/ready" | "/current")) => {
                match self.methods.templates.check_readiness(path == "/current").await {
                    Ok(()) => create_text_response(StatusCode::OK, &path[1..]),
                    Err(error) => {
                        create_text_response(StatusCode::SERVICE_UNAVAILABLE, error.message)
                    }
                }
            }
            _ => create_text_response(
                StatusCode::METHOD_NOT_ALLOWED,
                "expected POST, GET /ready or GET /current",
            ),
        }
    }
}

async fn refuse_credentials() -> Response {
    sleep(REFUSAL_DELAY).await;
    let reason = "expected mining.rpc_user and the password in mining.password_file";
    let mut response = create_text_response(StatusCode::UNAUTHORIZED, reason);
    let challenge = HeaderValue::from_static("Basic realm=\"jsonrpc\"");
    response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    response
}

async fn read_body(body: Incoming) -> Result<Bytes, (StatusCode, String)> {
    let refuse_size =
        || (StatusCode::PAYLOAD_TOO_LARGE, format!("the request exceeds {MAX_BODY_BYTES} bytes"));
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        return Err(refuse_size());
    }
    match timeout(READ_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(refuse_size()),
        Ok(Err(error)) => Err((StatusCode::BAD_REQUEST, error.to_string())),
        Err(_) => {
            let reason = format!("the request body did not arrive within {READ_TIMEOUT:?}");
            Err((StatusCode::REQUEST_TIMEOUT, reason))
        }
    }
}
