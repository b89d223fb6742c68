//! One HTTP connection.

use std::{convert::Infallible, future::poll_fn, sync::Arc};

use http::{HeaderValue, Method, StatusCode, header};
use http_body_util::BodyExt;
use hyper::{
    body::{Body, Bytes, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use pawl_api::limits::MAX_REQUEST_BYTES;
use soketto::handshake::http::{Server, is_upgrade_request};
use tokio::{net::TcpStream, time::timeout};

use super::{
    Caller,
    body::ResponseBody,
    budget::ChargedBuffer,
    caller::Connection,
    dispatch::Dispatcher,
    message::{ProtocolError, RequestId, encode_error},
    websocket::serve_websocket,
};

/// The read buffer, which must hold a request's headers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const JSON_TYPE: &str = "application/json; charset=utf-8";

type HttpRequest = http::Request<Incoming>;
pub(crate) type HttpResponse = http::Response<ResponseBody>;

pub(crate) fn create_response(
    code: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> HttpResponse {
    http::Response::builder()
        .status(code)
        .header(header::CONTENT_TYPE, HeaderValue::from_static(content_type))
        .body(ResponseBody::new(vec![body.into()]))
        .expect("the status and header are valid")
}

fn create_refusal(code: StatusCode, reason: impl std::fmt::Display) -> HttpResponse {
    create_response(code, "text/plain", format!("{reason}\n"))
}

/// Returns when the connection is closed or upgraded.
pub(super) async fn serve_http(connection: Arc<Connection>, stream: TcpStream) {
    let is_loopback =
        stream.local_addr().map_or(true, |address| address.ip().to_canonical().is_loopback());
    let service = service_fn(|request| {
        let connection = connection.clone();
        async move {
            connection.slot.set_idle(false);
            let response = handle_request(&connection, request, is_loopback).await;
            // A long poll is repeated at once, and a WebSocket stays in use.
            connection.slot.set_idle(connection.reader_slot.get().is_none());
            Ok::<_, Infallible>(response)
        }
    });
    // With vectored writes, a response's buffer stays charged until it is written, and is not copied.
    let serve_requests = http1::Builder::new()
        .max_buf_size(MAX_BUFFER_BYTES)
        .max_header_size(MAX_BUFFER_BYTES)
        .timer(TokioTimer::new())
        .header_read_timeout(connection.server.request_timeout)
        .writev(true)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    tokio::select! {
        biased;
        () = connection.cancellation.cancelled() => {}
        _ = serve_requests => {}
    }
}

async fn handle_request(
    connection: &Arc<Connection>,
    request: HttpRequest,
    is_loopback: bool,
) -> HttpResponse {
    if let Err(error) =
        connection.server.access_policy.check_headers(request.headers(), is_loopback)
    {
        tracing::debug!(error = error.to_string(), "RPC request refused");
        return create_refusal(StatusCode::FORBIDDEN, error);
    }
    match *request.method() {
        Method::GET if is_upgrade_request(&request) => upgrade_connection(connection, request),
        Method::GET | Method::HEAD => {
            let path = request.uri().path();
            (connection.server.application.serve_path)(Caller::new(connection, path), path.into())
                .await
        }
        Method::POST if has_json_body(&request) => {
            handle_post(connection, request.into_body()).await
        }
        Method::POST => create_refusal(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "expected Content-Type application/json",
        ),
        _ => create_refusal(StatusCode::METHOD_NOT_ALLOWED, "expected POST, GET or HEAD"),
    }
}

fn has_json_body(request: &HttpRequest) -> bool {
    let header = request.headers().get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = header.and_then(|text| text.split(';').next()).unwrap_or_default().trim();
    ["application/json", "application/json-rpc"]
        .iter()
        .any(|expected| media_type.eq_ignore_ascii_case(expected))
}

async fn handle_post(connection: &Arc<Connection>, body: Incoming) -> HttpResponse {
    let request_timeout = connection.server.request_timeout;
    let request = match timeout(request_timeout, read_body(connection, body)).await {
        Ok(Ok(Some(request))) => request,
        Ok(Ok(None)) => {
            let error = encode_error(RequestId::default(), ProtocolError::OversizedRequest);
            return create_response(StatusCode::PAYLOAD_TOO_LARGE, JSON_TYPE, error);
        }
        Ok(Err(error)) => return create_refusal(StatusCode::BAD_REQUEST, error),
        Err(_) => {
            let reason = format!("the request body did not arrive within {request_timeout:?}");
            return create_refusal(StatusCode::REQUEST_TIMEOUT, reason);
        }
    };
    let ChargedBuffer { text, reservation: _reservation } = request;
    match (Dispatcher { connection, subscriptions: None }).handle_message(text.bytes).await {
        Some(response) => create_response(StatusCode::OK, JSON_TYPE, "")
            .map(|_| ResponseBody::new(response.into_parts())),
        None => create_response(StatusCode::NO_CONTENT, JSON_TYPE, ""),
    }
}

/// Returns `None` if the body exceeds [`MAX_REQUEST_BYTES`].
async fn read_body(
    connection: &Connection,
    mut body: Incoming,
) -> hyper::Result<Option<ChargedBuffer>> {
    let mut request = ChargedBuffer::new(Vec::new(), connection.create_request_reservation());
    while body.size_hint().lower().saturating_add(request.count_bytes() as u64)
        <= MAX_REQUEST_BYTES.into()
    {
        poll_fn(|context| request.reservation.poll_capacity(context)).await;
        let Some(frame) = body.frame().await.transpose()? else { return Ok(Some(request)) };
        request.append_bytes(&frame.into_data().unwrap_or_default());
    }
    Ok(None)
}

fn upgrade_connection(connection: &Arc<Connection>, request: HttpRequest) -> HttpResponse {
    let response = match Server::new().receive_request(&request) {
        Ok(response) => response,
        Err(error) => return create_refusal(StatusCode::BAD_REQUEST, error),
    };
    if !connection.admit_reader() {
        return create_refusal(StatusCode::TOO_MANY_REQUESTS, "the node is at rpc.max_connections");
    }
    let (cancellation, connection) = (connection.cancellation.clone(), connection.clone());
    tokio::spawn(cancellation.run_until_cancelled_owned(async move {
        if let Ok(stream) = hyper::upgrade::on(request).await {
            serve_websocket(connection, stream).await;
        }
    }));
    response.map(|()| ResponseBody::default())
}
