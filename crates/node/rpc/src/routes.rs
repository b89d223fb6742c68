//! The routes that are not JSON-RPC.

use http::{HeaderValue, StatusCode, header};
use pawl_api::{RpcError, Status};
use serde_json::json;

use crate::{
    engine_handle::EngineHandle,
    page,
    transport::{HttpResponse, create_response},
};

const METRICS_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(crate) async fn serve_path(path: String, handle: EngineHandle) -> HttpResponse {
    let mut response = route_request(&path, &handle).await.unwrap_or_else(|error| {
        create_response(StatusCode::SERVICE_UNAVAILABLE, "text/plain", error.message)
    });
    response.headers_mut().extend(
        [
            (header::CACHE_CONTROL, "no-store"),
            (header::CONTENT_SECURITY_POLICY, page::CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ]
        .map(|(name, value)| (name, HeaderValue::from_static(value))),
    );
    response
}

async fn route_request(path: &str, handle: &EngineHandle) -> Result<HttpResponse, RpcError> {
    Ok(match path {
        "/metrics" => create_response(StatusCode::OK, METRICS_TYPE, handle.render_metrics().await?),
        "/healthy" => {
            let status = handle.get_status().await?;
            report_check(status.peer_count > 0, &status)
        }
        "/ready" => {
            let status = handle.get_status().await?;
            report_check(status.is_current(), &status)
        }
        // A pause can end every node's lease at once, which must not empty a load balancer's pool.
        "/serving" => {
            let status = handle.get_status().await?;
            let has_final_data = status.is_partitioned && status.checkpoint_height > 0;
            report_check(status.is_current() || has_final_data, &status)
        }
        _ => match page::find_asset(path) {
            Some((content_type, text)) => create_response(StatusCode::OK, content_type, text),
            None => create_response(StatusCode::NOT_FOUND, "text/plain", "not found\n"),
        },
    })
}

fn report_check(has_passed: bool, status: &Status) -> HttpResponse {
    let body = json!({
        "ok": has_passed,
        "finality": status.finality,
        "reason": status.reason,
        "checkpoint_height": status.checkpoint_height,
        "checkpoint_age_ms": status.checkpoint_age_ms,
        "staleness_ms": status.staleness_ms,
        "peer_count": status.peer_count,
    });
    let code = if has_passed { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    create_response(code, "application/json", format!("{body}\n"))
}
