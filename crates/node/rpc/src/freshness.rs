//! The one check for every answer that a newer checkpoint could change (rule R5).

use pawl_api::{ErrorCode, ErrorData, FinalityState, RpcError, Status};

/// Returns the checkpoint height that such an answer holds for, or fails if the node is not current.
pub(crate) fn require_current(status: &Status) -> Result<u64, RpcError> {
    let Status { checkpoint_height, reason, .. } = status;
    if status.is_current() {
        return Ok(*checkpoint_height);
    }
    let (code, summary) = match status.finality {
        FinalityState::Conflict => (ErrorCode::Conflict, "the node reports no new finality".into()),
        FinalityState::Syncing => {
            (ErrorCode::Syncing, format!("the node is syncing, at checkpoint {checkpoint_height}"))
        }
        _ => (ErrorCode::Syncing, format!("checkpoints above {checkpoint_height} may exist")),
    };
    Err(create_error(status, code, format!("{summary}: {reason}")))
}

/// Returns the error `code`, which depends on the node's state, unless that state may be stale.
pub(crate) fn create_state_error(status: &Status, code: ErrorCode, message: String) -> RpcError {
    require_current(status).err().unwrap_or_else(|| create_error(status, code, message))
}

pub(crate) fn create_error(status: &Status, code: ErrorCode, message: String) -> RpcError {
    let checkpoint_height = Some(status.checkpoint_height);
    let data = Some(ErrorData { checkpoint_height, ..ErrorData::default() });
    RpcError { data, ..RpcError::new(code, message) }
}
