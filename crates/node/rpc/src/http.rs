//! HTTP connections.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use http::{Method, StatusCode, Version};
use jsonrpsee::{
    core::{BoxError, middleware::RpcServiceBuilder},
    server::{
        BatchRequestConfig, HttpRequest, PingConfig, Server, ServerConfig, serve, stop_channel,
        ws::is_upgrade_request,
    },
};
use pawl_api::limits::*;
use tokio::{
    net::TcpListener,
    task::{self, JoinSet},
};
use tower::Service;

use crate::{
    RpcConfig,
    budget::ResponseBudget,
    dispatch::DispatchService,
    engine_handle::EngineHandle,
    methods::create_methods,
    routes::{create_response, serve_path},
    unsubscribe::UnsubscribeService,
};

/// Unsent messages, and running calls, per WebSocket connection.
const MAX_BUFFERED_MESSAGES: u32 = 32;
/// A WebSocket peer that stays silent, without even a pong, for two intervals is disconnected.
const PING_INTERVAL: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const NO_PANIC: &str = "no code panics while it holds a request time";

pub(crate) async fn accept_connections(
    listener: TcpListener,
    RpcConfig { max_connections, max_unsent_bytes, .. }: RpcConfig,
    handle: Arc<EngineHandle>,
) {
    let ping = PingConfig::new().ping_interval(PING_INTERVAL).inactive_limit(2 * PING_INTERVAL);
    let config = ServerConfig::builder()
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_RESPONSE_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_CALLS))
        .max_subscriptions_per_connection(MAX_SUBSCRIPTIONS_PER_CONNECTION)
        .set_message_buffer_capacity(MAX_BUFFERED_MESSAGES)
        .enable_ws_ping(ping);
    // A builder has one limit for its WebSockets and running HTTP requests. `Connections` bounds the latter.
    let [http_builder, websocket_builder] = [u32::MAX, max_connections].map(|limit| {
        Server::builder()
            .set_config(config.clone().max_connections(limit).build())
            .to_service_builder()
    });
    let budget = ResponseBudget::new(max_unsent_bytes);
    let methods = create_methods(handle.clone());
    // Dropping `_server_handle` with this task closes the WebSocket connections.
    let (stop_handle, _server_handle) = stop_channel();
    let mut connections = Connections::new(max_connections as usize);
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an RPC connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // Fails only if the client has already gone.
        drop(stream.set_nodelay(true));
        let last_request_time = Arc::new(Mutex::new(Instant::now()));
        let request_time = last_request_time.clone();
        let stream = budget.wrap_stream(stream);
        let [http_service, websocket_service] =
            [&http_builder, &websocket_builder].map(|builder| {
                let meter = stream.meter.clone();
                let middleware = RpcServiceBuilder::new()
                    .layer_fn(UnsubscribeService)
                    .layer_fn(move |inner| DispatchService { inner, meter: meter.clone() });
                builder
                    .clone()
                    .set_rpc_middleware(middleware)
                    .build(methods.clone(), stop_handle.clone())
            });
        let (handle, meter) = (handle.clone(), stream.meter.clone());
        let service = tower::service_fn(move |mut request: HttpRequest<_>| {
            *request_time.lock().expect(NO_PANIC) = Instant::now();
            // Subscriptions charge their notifications to it.
            request.extensions_mut().insert(meter.clone());
            let is_upgrade = is_upgrade_request(&request);
            let rpc_service = if is_upgrade { &websocket_service } else { &http_service };
            let (mut rpc_service, handle) = (rpc_service.clone(), handle.clone());
            async move {
                let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
                if request.version() > Version::HTTP_11 {
                    // The budget cannot tell when one of several interleaved responses is sent.
                    let code = StatusCode::HTTP_VERSION_NOT_SUPPORTED;
                    Ok(create_response(code, "text/plain", "expected HTTP/1.1\n".into()))
                } else if is_read && !is_upgrade {
                    let path = request.uri().path().to_owned();
                    Ok(serve_path(&path, &handle).await.unwrap_or_else(|error| {
                        create_response(
                            StatusCode::SERVICE_UNAVAILABLE,
                            "text/plain",
                            error.message,
                        )
                    }))
                } else {
                    rpc_service
                        .call(request)
                        .await
                        .map_err(|error: BoxError| std::io::Error::other(error))
                }
            }
        });
        connections.add_connection(last_request_time, serve(stream, service));
    }
}

/// The open HTTP connections. Dropping it closes them.
struct Connections {
    limit: usize,
    tasks: JoinSet<()>,
    last_request_times: HashMap<task::Id, (Arc<Mutex<Instant>>, task::AbortHandle)>,
}

impl Connections {
    fn new(limit: usize) -> Self {
        Self { limit, tasks: JoinSet::new(), last_request_times: HashMap::new() }
    }

    /// At the limit, closes the least recently used connection, so that idle ones lock nobody out.
    fn add_connection(
        &mut self,
        last_request_time: Arc<Mutex<Instant>>,
        connection: impl Future + Send + 'static,
    ) {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.last_request_times.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        }
        if self.last_request_times.len() >= self.limit
            && let Some((_, task)) = self
                .last_request_times
                .values()
                .min_by_key(|(time, _)| *time.lock().expect(NO_PANIC))
        {
            task.abort();
            self.last_request_times.remove(&task.id());
        }
        let task = self.tasks.spawn(async move { drop(connection.await) });
        self.last_request_times.insert(task.id(), (last_request_time, task));
    }
}
