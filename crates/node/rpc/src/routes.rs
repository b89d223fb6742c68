//! The routes that are not JSON-RPC.

use http::{StatusCode, header};
use jsonrpsee::server::HttpResponse;
use pawl_api::{RpcError, Status};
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
        "staleness_ms": status.staleness_ms,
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
