//! The routes that are not JSON-RPC.

use http::{StatusCode, header};
use jsonrpsee::server::HttpResponse;
use pawl_api::{FinalityState, RpcError, Status};
use serde_json::json;

use crate::{engine_handle::EngineHandle, page};

const METRICS_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(crate) async fn serve_path(
    path: &str,
    handle: &EngineHandle,
) -> Result<HttpResponse, RpcError> {
    Ok(match path {
        "/metrics" => create_response(StatusCode::OK, METRICS_TYPE, handle.render_metrics().await?),
        "/healthy" => {
            let status = handle.get_status().await?;
            report_check(status.peer_count > 0, &status)
        }
        // A pause affects every node at once, so it must not take them out of a load balancer.
        "/ready" => {
            let status = handle.get_status().await?;
            let is_ready =
                !matches!(status.finality, FinalityState::Syncing | FinalityState::Conflict);
            report_check(is_ready, &status)
        }
        _ => match page::find_asset(path) {
            Some((content_type, text)) => {
                create_response(StatusCode::OK, content_type, text.into())
            }
            None => create_response(StatusCode::NOT_FOUND, "text/plain", "not found\n".into()),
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
        "peer_count": status.peer_count,
    });
    let code = if has_passed { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    create_response(code, "application/json", format!("{body}\n"))
}

pub(crate) fn create_response(
    code: StatusCode,
    content_type: &'static str,
    body: String,
) -> HttpResponse {
    HttpResponse::builder()
        .status(code)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, page::CONTENT_SECURITY_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(body.into())
        .expect("the headers are constants")
}
