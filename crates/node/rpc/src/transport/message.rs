//! The objects of JSON-RPC 2.0. No value of a request is parsed into a tree.

use std::fmt;

use pawl_api::{RpcError, limits::*, methods::NOTIFICATION_NAME};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, IgnoredAny, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

const VERSION: &str = "2.0";
/// Bounds an error message that quotes a parameter.
const MAX_ERROR_CHARACTERS: usize = 1000;

/// A string, a number or, by default, null.
pub(super) type RequestId = Box<RawValue>;

/// The errors that are not those of a method.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("the request is not valid JSON")]
    Parse = -32700,
    #[error(
        "expected an object with `jsonrpc` \"2.0\", a string `method`, an object or array as `params` and a \
         string or number `id`"
    )]
    InvalidRequest = -32600,
    #[error("the method does not exist; rpc.discover lists all methods")]
    MethodNotFound = -32601,
    #[error("subscriptions need a WebSocket connection")]
    WebSocketRequired = -32004,
    #[error(
        "the connection has {MAX_SUBSCRIPTIONS_PER_CONNECTION} subscriptions, which is the limit"
    )]
    TooManySubscriptions = -32006,
    #[error("the request exceeds {MAX_REQUEST_BYTES} bytes")]
    OversizedRequest = -32007,
    #[error("the response exceeds {MAX_RESPONSE_BYTES} bytes")]
    OversizedResponse = -32008,
    #[error("the batch exceeds {MAX_BATCH_CALLS} calls")]
    OversizedBatch = -32010,
    #[error("the batch's response exceeds {MAX_RESPONSE_BYTES} bytes; repeat this call")]
    OversizedBatchResponse = -32011,
}

impl From<ProtocolError> for RpcError {
    fn from(error: ProtocolError) -> Self {
        Self { code: error as i32, message: error.to_string(), data: None }
    }
}

#[derive(Deserialize)]
struct RequestFields<'a> {
    #[serde(borrow)]
    jsonrpc: Option<&'a RawValue>,
    #[serde(default, deserialize_with = "deserialize_present")]
    id: Option<RequestId>,
    method: Option<&'a RawValue>,
    params: Option<&'a RawValue>,
}

/// Distinguishes a null `id` from an absent one.
fn deserialize_present<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<RequestId>, D::Error> {
    RequestId::deserialize(deserializer).map(Some)
}

pub(super) struct Request<'a> {
    /// `None` for a notification, which has no response.
    pub id: Option<RequestId>,
    pub method: String,
    pub parameters: &'a str,
}

impl<'a> Request<'a> {
    /// The error is the `id` for [`ProtocolError::InvalidRequest`].
    pub fn parse(json: &'a RawValue) -> Result<Self, RequestId> {
        let fields = json.get().starts_with('{').then(|| RequestFields::deserialize(json).ok());
        let RequestFields { jsonrpc, id, method, params } =
            fields.flatten().ok_or_else(RequestId::default)?;
        if id.as_ref().is_some_and(|id| id.get().starts_with(['[', '{', 't', 'f'])) {
            return Err(RequestId::default());
        }
        let parse_string = |field: Option<&RawValue>| String::deserialize(field?).ok();
        // A null `params` counts as absent, because many clients send that.
        let parameters = params.map_or("{}", RawValue::get);
        match (parse_string(jsonrpc).as_deref(), parse_string(method)) {
            (Some(VERSION), Some(method)) if parameters.starts_with(['{', '[']) => {
                Ok(Self { id, method, parameters })
            }
            _ => Err(id.unwrap_or_default()),
        }
    }
}

/// Returns the requests in `bytes`, and whether they are a batch.
pub(super) fn split_message(bytes: &[u8]) -> Result<(Vec<&RawValue>, bool), ProtocolError> {
    let json: &RawValue = serde_json::from_slice(bytes).map_err(|_| ProtocolError::Parse)?;
    if !json.get().starts_with('[') {
        return Ok((vec![json], false));
    }
    match json.deserialize_seq(ArrayVisitor).map_err(|_| ProtocolError::Parse)? {
        None => Err(ProtocolError::OversizedBatch),
        Some(requests) if requests.is_empty() => Err(ProtocolError::InvalidRequest),
        Some(requests) => Ok((requests, true)),
    }
}

/// Returns the elements of an array, unless there are more than [`MAX_BATCH_CALLS`].
struct ArrayVisitor;

impl<'a> Visitor<'a> for ArrayVisitor {
    type Value = Option<Vec<&'a RawValue>>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut access: A) -> Result<Self::Value, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = access.next_element()? {
            if elements.len() == MAX_BATCH_CALLS as usize {
                return IgnoredAny.visit_seq(access).map(|_| None);
            }
            elements.push(element);
        }
        Ok(Some(elements))
    }
}

/// Returns the object that has the elements of the array `text` under `names`.
fn name_parameters(text: &str, names: &[&str]) -> Result<String, RpcError> {
    let values = match serde_json::Deserializer::from_str(text).deserialize_seq(ArrayVisitor) {
        Ok(Some(values)) if values.len() <= names.len() => values,
        _ => {
            let reason = format!("expected at most the {} values {names:?}", names.len());
            return Err(RpcError::for_parameter("params", reason));
        }
    };
    let members = names.iter().zip(values).map(|(name, value)| format!("\"{name}\":{value}"));
    Ok(format!("{{{}}}", Vec::from_iter(members).join(",")))
}

/// `text` is an object, or an array in the order of `names`.
pub(super) fn parse_parameters<T: DeserializeOwned>(
    text: &str,
    names: &[&str],
) -> Result<T, RpcError> {
    let named_text = text.starts_with('[').then(|| name_parameters(text, names)).transpose()?;
    let mut deserializer =
        serde_json::Deserializer::from_str(named_text.as_deref().unwrap_or(text));
    serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        let [path, reason] = [error.path().to_string(), error.inner().to_string()]
            .map(|text| format!("{text:.MAX_ERROR_CHARACTERS$}"));
        RpcError::for_parameter(if path == "." { "params" } else { &path }, reason)
    })
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome<T> {
    Result(T),
    Error(RpcError),
}

#[derive(Serialize)]
pub(super) struct Response<T> {
    jsonrpc: &'static str,
    id: RequestId,
    #[serde(flatten)]
    outcome: Outcome<T>,
}

impl<T> Response<T> {
    pub fn new(id: RequestId, result: Result<T, RpcError>) -> Self {
        Self { jsonrpc: VERSION, id, outcome: result.map_or_else(Outcome::Error, Outcome::Result) }
    }
}

pub(super) fn encode_error(id: RequestId, error: impl Into<RpcError>) -> Vec<u8> {
    serde_json::to_vec(&Response::<()>::new(id, Err(error.into()))).expect("an error has no map")
}

#[derive(Serialize)]
struct SubscriptionItem<T> {
    subscription: u64,
    #[serde(flatten)]
    outcome: Outcome<T>,
}

#[derive(Serialize)]
pub(super) struct Notification<T> {
    jsonrpc: &'static str,
    method: &'static str,
    params: SubscriptionItem<T>,
}

impl<T> Notification<T> {
    pub fn new(subscription: u64, item: Result<T, RpcError>) -> Self {
        let outcome = item.map_or_else(Outcome::Error, Outcome::Result);
        Self {
            jsonrpc: VERSION,
            method: NOTIFICATION_NAME,
            params: SubscriptionItem { subscription, outcome },
        }
    }
}
