//! Accepts connections, authenticates and bounds their requests, and queues them for the database.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::Result;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::{Body, Bytes, Incoming},
    header::{ALLOW, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{
    create_openapi_document,
    endpoints::ROUTES,
    route::{Context, Route},
};
use crate::{
    ApiTokens, Operator, ServiceConfig,
    failure::Refusal,
    is_temporary_failure,
    metrics::Metrics,
    own_address_check::OwnAddressCheck,
    registry::pause_registration,
    store::{Connector, Store},
};

pub(super) const MAX_BODY_BYTES: usize = 1 << 20;
const MAX_HEADER_BYTES: usize = 32 << 10;
/// Each has at most one request in progress, so this also bounds the queues.
const MAX_CONNECTION_COUNT: usize = 256;
/// For the header, which includes the idle time before it, and again for the body.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const DATABASE_TIMEOUT: Duration = Duration::from_secs(30);
/// After it, a connection gets as long again for its last request. That ends a client which does not read.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often each queue gets a job without a request, which shows whether its threads reach the database.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const READER_COUNT: usize = 2;
const MAX_ERROR_LENGTH: usize = 500;
const DOCUMENT_PATH: &str = "/openapi.json";

/// The JSON body of a success, or the status and the message of a failure.
type Outcome = Result<String, (StatusCode, String)>;

struct Job {
    /// `None` for a probe.
    route: Option<&'static Route>,
    input: Bytes,
    outcome: oneshot::Sender<Outcome>,
}

struct Server {
    tokens: ApiTokens,
    document: String,
    reads: mpsc::Sender<Job>,
    /// One thread runs them, so crediting waits for at most one.
    writes: mpsc::Sender<Job>,
}

fn describe_failure(error: &anyhow::Error) -> (StatusCode, String) {
    let status = match error.downcast_ref() {
        Some(Refusal::Invalid(_)) => StatusCode::BAD_REQUEST,
        Some(Refusal::NotFound(_)) => StatusCode::NOT_FOUND,
        Some(Refusal::Conflict(_)) => StatusCode::CONFLICT,
        None if is_temporary_failure(error) => StatusCode::SERVICE_UNAVAILABLE,
        None => StatusCode::INTERNAL_SERVER_ERROR,
    };
    if status.is_server_error() {
        tracing::warn!("a request of the HTTP API has failed: {error:#}");
    }
    (status, format!("{error:#}"))
}

/// Starts threads that each connect at their first job, and end when the returned sender is dropped.
fn start_threads(
    thread_count: usize,
    config: &ServiceConfig,
    connector: &Connector,
    own_addresses: &Arc<OwnAddressCheck>,
) -> Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>(MAX_CONNECTION_COUNT);
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..thread_count {
        let (jobs, config, own_addresses) = (jobs.clone(), config.clone(), own_addresses.clone());
        let connector = connector.clone();
        thread::Builder::new().name("http-api".into()).spawn(move || {
            let receive_job = || jobs.lock().expect("no receiver panics").blocking_recv();
            let mut connection = None;
            for Job { route, input, outcome } in
                std::iter::from_fn(receive_job).filter(|it| !it.outcome.is_closed())
            {
                let open_operator = || connector.open_store().map(|store| Operator { store });
                let operator = connection.take().map_or_else(open_operator, Ok);
                let result = operator.and_then(|it| {
                    let context = Context {
                        operator: connection.insert(it),
                        config: &config,
                        own_addresses: &own_addresses,
                    };
                    match route {
                        Some(route) => (route.handle_request)(&input, context),
                        None => context
                            .operator
                            .store
                            .run_transaction(false, Store::load_state)
                            .map(|_| String::new()),
                    }
                });
                connection.take_if(|_| result.as_ref().is_err_and(|it| !it.is::<Refusal>()));
                outcome.send(result.map_err(|error| describe_failure(&error))).ok();
                if route.is_some_and(|it| it.method != Method::GET) {
                    pause_registration();
                }
            }
        })?;
    }
    Ok(sender)
}

async fn run_job(
    queue: &mpsc::Sender<Job>,
    route: Option<&'static Route>,
    input: Bytes,
) -> Outcome {
    let (outcome, receiver) = oneshot::channel();
    let receive_outcome = async {
        queue.send(Job { route, input, outcome }).await.ok()?;
        receiver.await.ok()
    };
    timeout(DATABASE_TIMEOUT, receive_outcome).await.ok().flatten().unwrap_or_else(|| {
        Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "the database has not answered; repeat the request".into(),
        ))
    })
}

async fn probe_queue(queue: mpsc::Sender<Job>, interface: &'static str, metrics: Arc<Metrics>) {
    loop {
        metrics.record_working_interface(interface, PROBE_INTERVAL);
        sleep(PROBE_INTERVAL).await;
        while run_job(&queue, None, Bytes::new()).await.is_err() {
            sleep(PROBE_INTERVAL).await;
        }
    }
}

async fn read_body(body: Incoming) -> Result<Bytes, (StatusCode, String)> {
    let too_large =
        (StatusCode::PAYLOAD_TOO_LARGE, format!("the body exceeds {MAX_BODY_BYTES} bytes"));
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        return Err(too_large);
    }
    match timeout(READ_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large),
        Ok(Err(error)) => Err((StatusCode::BAD_REQUEST, format!("cannot read the body: {error}"))),
        Err(_) => {
            Err((StatusCode::REQUEST_TIMEOUT, format!("the body took more than {READ_TIMEOUT:?}")))
        }
    }
}

fn iter_routes(path: &str) -> impl Iterator<Item = &'static Route> {
    ROUTES.iter().filter(move |it| it.path == path)
}

impl Server {
    fn is_authenticated(&self, request: &Request<Incoming>) -> bool {
        let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
        header.and_then(|it| it.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer") && self.tokens.contains_token(token.trim())
        })
    }

    async fn run_request(&self, request: Request<Incoming>) -> Outcome {
        let (method, path) = (request.method(), request.uri().path());
        if (method, path) == (&Method::GET, DOCUMENT_PATH) {
            return Ok(self.document.clone());
        }
        if !self.is_authenticated(&request) {
            let message =
                "expected the header Authorization: Bearer TOKEN, with a line of --api-token-file";
            return Err((StatusCode::UNAUTHORIZED, message.into()));
        }
        let Some(route) = iter_routes(path).find(|it| it.method == method) else {
            let is_known = iter_routes(path).next().is_some();
            let status =
                if is_known { StatusCode::METHOD_NOT_ALLOWED } else { StatusCode::NOT_FOUND };
            return Err((status, format!("no such route; see {DOCUMENT_PATH}")));
        };
        let (queue, input) = match request.uri().query().unwrap_or_default() {
            query if method == Method::GET => (&self.reads, Bytes::from(query.to_owned())),
            "" => (&self.writes, read_body(request.into_body()).await?),
            _ => {
                return Err((
                    StatusCode::BAD_REQUEST,
                    "expected the parameters in the JSON body".into(),
                ));
            }
        };
        run_job(queue, Some(route), input).await
    }

    async fn create_response(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<String>, Infallible> {
        let methods =
            Vec::from_iter(iter_routes(request.uri().path()).map(|it| it.method.as_str()));
        let (status, body) = match self.run_request(request).await {
            Ok(body) => (StatusCode::OK, body),
            Err((status, message)) => (
                status,
                serde_json::json!({"error": format!("{message:.MAX_ERROR_LENGTH$}")}).to_string(),
            ),
        };
        let builder = Response::builder().status(status);
        let builder = match status {
            StatusCode::UNAUTHORIZED => builder.header(WWW_AUTHENTICATE, "Bearer"),
            StatusCode::METHOD_NOT_ALLOWED => builder.header(ALLOW, methods.join(", ")),
            StatusCode::SERVICE_UNAVAILABLE => builder.header(RETRY_AFTER, 1),
            _ => builder,
        };
        let builder =
            builder.header(CONTENT_TYPE, "application/json").header(CACHE_CONTROL, "no-store");
        Ok(builder.body(body + "\n").expect("the headers are valid"))
    }

    async fn serve_connection(&self, socket: TcpStream) {
        socket.set_nodelay(true).ok();
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(READ_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), service_fn(|it| self.create_response(it)));
        let mut connection = pin!(connection);
        if timeout(CONNECTION_LIFETIME, connection.as_mut()).await.is_err() {
            connection.as_mut().graceful_shutdown();
            _ = timeout(CONNECTION_LIFETIME, connection).await;
        }
    }
}

/// Serves on `listener` until `runtime` ends. The database must have its tables.
pub(crate) fn start_api(
    listener: TcpListener,
    tokens: ApiTokens,
    config: &ServiceConfig,
    connector: &Connector,
    own_addresses: &Arc<OwnAddressCheck>,
    metrics: &Arc<Metrics>,
    runtime: &Handle,
) -> Result<()> {
    let server = Arc::new(Server {
        tokens,
        document: serde_json::to_string_pretty(&create_openapi_document())?,
        reads: start_threads(READER_COUNT, config, connector, own_addresses)?,
        writes: start_threads(1, config, connector, own_addresses)?,
    });
    runtime.spawn(probe_queue(server.reads.clone(), "GET of the HTTP API", metrics.clone()));
    runtime.spawn(probe_queue(server.writes.clone(), "POST of the HTTP API", metrics.clone()));
    let connections = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    runtime.spawn(async move {
        while let Ok(permit) = connections.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let server = server.clone();
            tokio::spawn(async move {
                server.serve_connection(socket).await;
                drop(permit);
            });
        }
    });
    Ok(())
}
