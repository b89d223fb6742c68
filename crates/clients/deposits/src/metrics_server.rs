//! Serves `/metrics` and `/ready` over HTTP.

use std::{convert::Infallible, sync::Arc, time::Duration};

use hyper::{Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::metrics::Metrics;

const MAX_CONNECTIONS: usize = 64;
/// Each connection serves one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

fn create_response(metrics: &Metrics, path: &str) -> Response<String> {
    let (status, body) = match (path, metrics.check_readiness()) {
        ("/metrics", _) => (StatusCode::OK, metrics.render_text()),
        ("/ready", Ok(())) => (StatusCode::OK, "ready\n".into()),
        ("/ready", Err(reason)) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
        _ => (StatusCode::NOT_FOUND, "expected /metrics or /ready\n".into()),
    };
    let builder = Response::builder()
        .status(status)
        .header(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
    builder.body(body).expect("the header is valid")
}

pub(crate) async fn serve_metrics(listener: TcpListener, metrics: Arc<Metrics>) {
    let connections = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = connections.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let metrics = metrics.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(create_response(&metrics, request.uri().path())))
        });
        let connection = (http1::Builder::new().keep_alive(false).max_buf_size(MAX_REQUEST_BYTES))
            .serve_connection(TokioIo::new(socket), service);
        tokio::spawn(async move {
            drop(timeout(CONNECTION_TIMEOUT, connection).await);
            drop(permit);
        });
    }
}
