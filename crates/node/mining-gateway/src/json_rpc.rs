//! JSON-RPC 1.0 with batches, as a node of the Bitcoin Core family speaks it.

use std::fmt::Display;

use http::StatusCode;
use pawl_bitcoin_driver::CallError;
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};

const MAX_BATCH_LENGTH: usize = 100;

/// The codes of Bitcoin Core's `rpc/protocol.h`.
pub(crate) mod code {
    pub const MISC_ERROR: i32 = -1;
    pub const INVALID_PARAMETER: i32 = -8;
    pub const CLIENT_NOT_CONNECTED: i32 = -9;
    pub const CLIENT_IN_INITIAL_DOWNLOAD: i32 = -10;
    pub const DESERIALIZATION_ERROR: i32 = -22;
    pub const INVALID_REQUEST: i32 = -32600;
    pub const METHOD_NOT_FOUND: i32 = -32601;
    pub const PARSE_ERROR: i32 = -32700;
}

pub(crate) type RpcResult = Result<Box<RawValue>, RpcError>;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct RpcError {
    pub code: i32,
    pub message: String,
}

impl RpcError {
    pub fn new(code: i32, message: impl Display) -> Self {
        Self { code, message: message.to_string() }
    }

    /// The error of a node that is catching up, after which mining software tries again.
    pub fn unavailable(reason: impl Display) -> Self {
        Self::new(code::CLIENT_IN_INITIAL_DOWNLOAD, reason)
    }

    pub fn is_temporary(&self) -> bool {
        matches!(self.code, code::CLIENT_NOT_CONNECTED | code::CLIENT_IN_INITIAL_DOWNLOAD)
    }
}

impl From<CallError> for RpcError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused { code, message, .. } => Self { code, message },
            error => Self::unavailable(error),
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Call {
    pub method: String,
    #[serde(default)]
    pub params: Value,
}

impl Call {
    /// Removes the first positional parameter, or the one with `name`.
    pub fn take_first_parameter(&mut self, name: &str) -> Option<Value> {
        match &mut self.params {
            Value::Object(parameters) => parameters.get_mut(name),
            parameters => parameters.get_mut(0),
        }
        .map(Value::take)
    }
}

#[derive(Serialize)]
struct Reply {
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
    id: Value,
}

impl Reply {
    fn new(id: Value, result: RpcResult) -> Self {
        match result {
            Ok(result) => Self { result: Some(result), error: None, id },
            Err(error) => Self { result: None, error: Some(error), id },
        }
    }

    fn get_status(&self) -> StatusCode {
        match self.error.as_ref().map(|error| error.code) {
            None => StatusCode::OK,
            Some(code::INVALID_REQUEST) => StatusCode::BAD_REQUEST,
            Some(code::METHOD_NOT_FOUND) => StatusCode::NOT_FOUND,
            Some(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

pub(crate) fn encode_result(result: &impl Serialize) -> Box<RawValue> {
    serde_json::value::to_raw_value(result).expect("a result has a JSON form")
}

/// Executes the call or the batch in `body`, in order. Returns the status and the body of the response.
pub(crate) async fn answer_request<F: Future<Output = RpcResult>>(
    body: &[u8],
    execute_call: impl Fn(Call) -> F,
) -> (StatusCode, String) {
    let answer_call = async |mut call: Value| {
        let id = call.get_mut("id").map(Value::take).unwrap_or_default();
        let result = match serde_json::from_value(call) {
            Ok(call) => execute_call(call).await,
            Err(error) => Err(RpcError::new(code::INVALID_REQUEST, error)),
        };
        Reply::new(id, result)
    };
    let refuse = |code, message: String| Reply::new(Value::Null, Err(RpcError { code, message }));
    let reply = match serde_json::from_slice(body) {
        Err(error) => refuse(code::PARSE_ERROR, error.to_string()),
        Ok(Value::Array(calls)) if calls.len() > MAX_BATCH_LENGTH => refuse(
            code::INVALID_REQUEST,
            format!("the batch has {} calls, above {MAX_BATCH_LENGTH}", calls.len()),
        ),
        Ok(Value::Array(calls)) => {
            let mut replies = Vec::new();
            for call in calls {
                replies.push(answer_call(call).await);
            }
            return (StatusCode::OK, encode_body(&replies));
        }
        Ok(call) => answer_call(call).await,
    };
    (reply.get_status(), encode_body(&reply))
}

/// Some pool software reads a response up to its line feed.
fn encode_body(reply: &impl Serialize) -> String {
    serde_json::to_string(reply).expect("a reply has a JSON form") + "\n"
}
