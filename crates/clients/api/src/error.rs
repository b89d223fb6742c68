//! The errors that a node returns.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Cursor;

macro_rules! define_error_codes {
    ($($(#[doc = $line:literal])+ $name:ident = $code:literal,)*) => {
        /// The `code` of a JSON-RPC error.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum ErrorCode {
            $($(#[doc = $line])+ $name = $code,)*
        }

        impl ErrorCode {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// Returns the variant's documentation.
            pub fn get_description(self) -> &'static str {
                match self {
                    $(Self::$name => concat!($($line),+).trim_start(),)*
                }
            }
        }
    };
}

define_error_codes! {
    /// A parameter is invalid. The message names it.
    InvalidParams = -32602,
    /// The node is stopping.
    Unavailable = -32603,
    /// The node may be behind and cannot tell. Retry, or ask another node.
    Syncing = 1001,
    /// The cursor is ahead of this node. Retry, or ask another node.
    BehindCursor = 1002,
    /// The height or transaction is not final on this node.
    NotFinal = 1003,
    /// The node is current, and has no such item.
    NotFound = 1004,
    /// The node has seen conflicting certificates and reports no new finality.
    Conflict = 1005,
    /// A scan found nothing in its time limit. Continue from `data.next_cursor`.
    ScanIncomplete = 1006,
    /// The answer needs history from before `data.first_retained_height`. Ask a node that has it.
    Pruned = 1007,
    /// The transaction is invalid in every state.
    InvalidTransaction = 1010,
    /// The transaction can never take effect, because another final one has its nonce or spends its input.
    InapplicableTransaction = 1011,
    /// The node is overloaded. Repeat the call after `data.retry_after_ms`.
    MempoolFull = 1012,
    /// The node has not stored the transaction, for a reason that can change, such as a pending one
    /// with its nonce or a low balance. It may still take effect through another node, or later.
    DeclinedTransaction = 1013,
    /// The node lacks the history from before a recovery, which may contain the transaction.
    MissingRecoveryHistory = 1014,
    /// The transaction may take effect, and the node cannot tell yet. Repeat the same call.
    UnknownOutcome = 1015,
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

/// The `data` of an error.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorData {
    /// With codes 1001 to 1005, 1011, 1013 and 1014: the newest checkpoint that the node reports final.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_height: Option<u64>,
    /// With code 1007: the oldest checkpoint that the node holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_retained_height: Option<u64>,
    /// With code 1006; and with 1014 for a null cursor, to skip the halted chains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<Cursor>,
    /// With code 1012: the delay after which the node expects to have capacity.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl RpcError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code as i32, message: message.into(), data: None }
    }

    /// Returns the error for a bad value of the parameter `field`.
    pub fn for_parameter(field: &str, reason: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidParams, format!("invalid parameter `{field}`: {reason}"))
    }

    /// Returns the refusal by an overloaded node.
    pub fn for_overload(message: impl Into<String>, retry_delay: Duration) -> Self {
        let retry_after_ms = Some(retry_delay.as_millis() as u64);
        let data = Some(ErrorData { retry_after_ms, ..ErrorData::default() });
        Self { data, ..Self::new(ErrorCode::MempoolFull, message) }
    }

    /// Returns the delay after which an overloaded node advises a retry.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        self.data.as_ref()?.retry_after_ms.map(Duration::from_millis)
    }

    pub fn has_code(&self, code: ErrorCode) -> bool {
        self.code == code as i32
    }
}
