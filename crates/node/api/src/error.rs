//! The errors that a node returns.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Cursor;

/// The `code` of a JSON-RPC error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    InvalidParams = -32602,
    /// The node is stopping.
    Unavailable = -32603,
    /// The node is catching up and cannot tell. Retry, or ask another node.
    Syncing = 1001,
    /// The cursor is ahead of this node. Retry, or ask another node.
    BehindCursor = 1002,
    /// The height or transaction is not final on this node.
    NotFinal = 1003,
    NotFound = 1004,
    /// The node has seen conflicting certificates and reports no new finality.
    Conflict = 1005,
    /// A filtered scan found nothing in its time limit. Continue from `data.next_cursor`.
    ScanIncomplete = 1006,
    /// The transaction is invalid in every state.
    InvalidTransaction = 1010,
    /// The transaction cannot take effect in this node's state.
    InapplicableTransaction = 1011,
    MempoolFull = 1012,
}

/// A JSON-RPC error object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[error("{message} (code {code})")]
pub struct RpcError {
    pub code: i32,
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<ErrorData>,
}

/// The `data` of an error with code 1006.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorData {
    pub next_cursor: Cursor,
}

impl RpcError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code as i32, message: message.into(), data: None }
    }

    /// Returns the error for a bad value of the parameter `field`.
    pub fn for_parameter(field: &str, reason: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidParams, format!("invalid parameter `{field}`: {reason}"))
    }

    pub fn has_code(&self, code: ErrorCode) -> bool {
        self.code == code as i32
    }
}
