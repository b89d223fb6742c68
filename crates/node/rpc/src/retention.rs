//! The answers of a node that lacks old history. It never reports pruned data as absent. Rule N6.

use pawl_api::{ErrorCode, ErrorData, RpcError, Status};

use crate::{engine_handle::QueryError, freshness::create_state_error, view::NodeView};

/// Returns the error for `subject`, which is or may be in the pruned history.
pub(crate) fn report_pruned(status: &Status, subject: &str) -> QueryError {
    let height = status.first_retained_height;
    let message = format!(
        "{subject}: this node has no history before checkpoint {height}; ask a node without history.retention"
    );
    let data = Some(ErrorData { first_retained_height: Some(height), ..ErrorData::default() });
    RpcError { data, ..RpcError::new(ErrorCode::Pruned, message) }.into()
}

/// Returns the end of the consecutive retained heights from `height`.
pub(crate) fn require_retained(view: &NodeView, height: u64) -> Result<u64, QueryError> {
    match view.find_retained_range(height)? {
        None => Err(report_pruned(&view.status, &format!("checkpoint {height} is pruned"))),
        Some(range) => Ok(range.end),
    }
}

/// Fails if the node has pruned history, in which `subject` may have become final.
pub(crate) fn require_complete_history(
    status: &Status,
    subject: impl std::fmt::Display,
) -> Result<(), QueryError> {
    match status.first_retained_height {
        0 => Ok(()),
        _ => Err(report_pruned(status, &format!("{subject} may be final"))),
    }
}

/// Returns the error for a block or transaction that the node does not find by its hash.
pub(crate) fn report_unknown(status: &Status, subject: String) -> QueryError {
    require_complete_history(status, &subject).err().unwrap_or_else(|| {
        create_state_error(status, ErrorCode::NotFound, format!("{subject} is unknown")).into()
    })
}
