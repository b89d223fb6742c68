//! Runs the calls of one HTTP request or WebSocket message.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use futures::{StreamExt, future::join_all, stream};
use pawl_api::{RpcError, limits::*};
use serde_json::value::RawValue;

use super::{
    Caller, Registry,
    budget::ChargedBuffer,
    caller::{Connection, MAX_INLINE_BYTES},
    message::{ProtocolError, Request, RequestId, Response, encode_error, split_message},
    registry::Operation,
    subscriptions::SubscriptionContext,
};

/// Upper bound on the memory of a parsed batch entry, which is many times its text.
const BATCH_ENTRY_BYTES: usize = 1024;
/// Leaves room for an error, with its `id`, for each call whose result does not fit.
const MAX_BATCH_RESULT_BYTES: usize =
    (MAX_RESPONSE_BYTES - MAX_REQUEST_BYTES - 128 * MAX_BATCH_CALLS) as usize;

struct ParsedCall {
    /// `None` for a notification.
    id: Option<RequestId>,
    operation: Result<(&'static str, Operation), RpcError>,
}

impl ParsedCall {
    fn parse(registry: &Registry, json: &RawValue) -> Self {
        match Request::parse(json) {
            Ok(Request { id, method, parameters }) => {
                Self { id, operation: registry.parse_operation(&method, parameters) }
            }
            Err(id) => Self { id: Some(id), operation: Err(ProtocolError::InvalidRequest.into()) },
        }
    }
}

pub(super) fn create_error(
    connection: &Connection,
    id: RequestId,
    error: impl Into<RpcError>,
) -> ChargedBuffer {
    ChargedBuffer::new(encode_error(id, error), connection.create_response_reservation())
}

pub(super) struct Dispatcher<'a> {
    pub connection: &'a Arc<Connection>,
    /// `None` over HTTP.
    pub subscriptions: Option<&'a SubscriptionContext>,
}

impl Dispatcher<'_> {
    /// Returns the response, or `None` if the message has only notifications.
    pub async fn handle_message(&self, bytes: Vec<u8>) -> Option<ChargedBuffer> {
        let (server, is_inline) = (self.connection.server.clone(), bytes.len() <= MAX_INLINE_BYTES);
        let parse_message = move || {
            let (requests, is_batch) = split_message(&bytes)?;
            let parse_call = |json| ParsedCall::parse(&server.application.registry, json);
            Ok::<_, ProtocolError>((Vec::from_iter(requests.into_iter().map(parse_call)), is_batch))
        };
        let result = match is_inline {
            true => parse_message(),
            false => Caller::new(self.connection, "parse").run_job(parse_message).await,
        };
        match result {
            Ok((calls, true)) => self.run_batch(calls).await,
            Ok((mut calls, false)) => self.run_call(calls.pop()?).await,
            Err(error) => Some(create_error(self.connection, RequestId::default(), error)),
        }
    }

    async fn run_call(&self, ParsedCall { id, operation }: ParsedCall) -> Option<ChargedBuffer> {
        let (method, operation) = match operation {
            Ok(operation) => operation,
            Err(error) => return Some(create_error(self.connection, id?, error)),
        };
        let caller = Caller::new(self.connection, method);
        Some(match (operation, self.subscriptions) {
            (Operation::Call(call), _) => {
                let (response, id) = (call(caller, id.clone().unwrap_or_default()).await, id?);
                if response.count_bytes() > MAX_RESPONSE_BYTES as usize {
                    return Some(create_error(
                        self.connection,
                        id,
                        ProtocolError::OversizedResponse,
                    ));
                }
                response
            }
            (_, None) => create_error(self.connection, id?, ProtocolError::WebSocketRequired),
            (Operation::Subscribe(subscribe), Some(context)) => {
                let (id, result) =
                    (id?, context.add_subscription(method, &caller, subscribe).await);
                caller.serialize_message(Response::new(id, result)).await
            }
            (Operation::Unsubscribe { method, subscription }, Some(context)) => {
                let is_removed = context.subscriptions.remove_subscription(method, subscription);
                caller.serialize_message(Response::new(id?, Ok(is_removed))).await
            }
        })
    }

    async fn run_batch(&self, calls: Vec<ParsedCall>) -> Option<ChargedBuffer> {
        let mut reservation = self.connection.create_response_reservation();
        reservation.set_byte_count(calls.len() * BATCH_ENTRY_BYTES);
        let concurrent_method = self.connection.server.application.registry.concurrent_method;
        let is_concurrent = |call: &ParsedCall| matches!(call.operation, Ok((method, _)) if method == concurrent_method);
        let ids = Vec::from_iter(calls.iter().map(|call| call.id.clone()));
        let is_full = &AtomicBool::new(false);
        let responses = if calls.iter().all(is_concurrent) {
            // Without the cooperative budget, all calls start in order and in one poll.
            let responses = join_all(calls.into_iter().map(|call| self.run_call(call)));
            stream::iter(tokio::task::unconstrained(responses).await).boxed()
        } else {
            let run_call = |call: ParsedCall| async {
                // Some calls never wait, and other connections share this thread.
                tokio::task::yield_now().await;
                match call.id.is_some() && is_full.load(Ordering::Relaxed) {
                    true => None,
                    false => self.run_call(call).await,
                }
            };
            stream::iter(calls).then(run_call).boxed()
        };
        let mut responses = responses.zip(stream::iter(ids));
        let mut batch =
            ChargedBuffer::new(Vec::new(), self.connection.create_response_reservation());
        while let Some((response, id)) = responses.next().await {
            let Some(id) = id else { continue };
            batch.append_bytes(if batch.count_bytes() == 0 { b"[" } else { b"," });
            match response
                .filter(|it| batch.count_bytes() + it.count_bytes() <= MAX_BATCH_RESULT_BYTES)
            {
                Some(response) => response.iter_parts().for_each(|it| batch.append_bytes(it)),
                None => {
                    is_full.store(true, Ordering::Relaxed);
                    batch.append_bytes(&encode_error(id, ProtocolError::OversizedBatchResponse));
                }
            }
        }
        (batch.count_bytes() > 0).then(|| {
            batch.append_bytes(b"]");
            batch
        })
    }
}
