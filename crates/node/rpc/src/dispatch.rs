//! Runs calls and batches, and charges their responses to the connection's [`Meter`].

use futures::future::join_all;
use jsonrpsee::{
    BatchResponseBuilder, MethodResponse,
    core::middleware::{Batch, BatchEntry, Notification, Request, RpcServiceT},
    types::{ErrorCode, Id},
};
use pawl_api::{
    limits::MAX_RESPONSE_BYTES,
    methods::{Method, SendTransaction},
};

use crate::budget::Meter;

/// Upper bound on the memory of a parsed batch entry, which is many times its text.
const BATCH_ENTRY_BYTES: usize = 1024;

#[derive(Clone)]
pub(crate) struct DispatchService<S> {
    pub inner: S,
    pub meter: Meter,
}

impl<S> DispatchService<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, NotificationResponse = MethodResponse>,
{
    /// Runs `sends` concurrently, so that they share one sync.
    async fn run_sends(&self, sends: Vec<Request<'_>>) -> Result<MethodResponse, MethodResponse> {
        let calls: Vec<_> = sends.into_iter().map(|call| self.inner.call(call)).collect();
        let mut builder = BatchResponseBuilder::new_with_limit(MAX_RESPONSE_BYTES as usize);
        // Without the cooperative budget, the calls enter the queue in order and in one turn.
        let responses = tokio::task::unconstrained(join_all(calls)).await;
        responses.into_iter().try_for_each(|response| builder.append(response))?;
        Ok(MethodResponse::from_batch(builder.finish()))
    }

    /// Runs the entries of the nonempty `batch` one at a time, and charges each result as it arrives.
    async fn run_entries(&self, batch: Batch<'_>) -> Result<MethodResponse, MethodResponse> {
        let mut builder = BatchResponseBuilder::new_with_limit(MAX_RESPONSE_BYTES as usize);
        let mut reservation = self.meter.create_reservation();
        for entry in batch {
            let response = match entry {
                Ok(BatchEntry::Call(call)) => self.inner.call(call).await,
                // No method handles a notification.
                Ok(BatchEntry::Notification(_)) => continue,
                Err(error) => {
                    let (error, id) = error.into_parts();
                    MethodResponse::error(id, error)
                }
            };
            reservation.add_bytes(response.as_json().get().len());
            builder.append(response)?;
            // A closed connection frees its memory only when its tasks run, and some methods never wait.
            tokio::task::yield_now().await;
        }
        if builder.is_empty() {
            return Ok(MethodResponse::notification());
        }
        Ok(MethodResponse::from_batch(builder.finish()))
    }

    /// Abandons `run` if the connection is closed first.
    async fn charge_response(&self, run: impl Future<Output = MethodResponse>) -> MethodResponse {
        let Some(response) = self.meter.cancellation.run_until_cancelled(run).await else {
            return MethodResponse::error(Id::Null, ErrorCode::ServerIsBusy);
        };
        // A subscription has sent its response already, and a notification has none.
        if response.is_method_call() || response.is_batch() {
            self.meter.charge_message(response.as_json().get().len());
        }
        response
    }
}

impl<S> RpcServiceT for DispatchService<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, NotificationResponse = MethodResponse>
        + Clone
        + Send
        + Sync
        + 'static,
{
    type MethodResponse = MethodResponse;
    type BatchResponse = MethodResponse;
    type NotificationResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let service = self.clone();
        async move { service.charge_response(service.inner.call(request)).await }
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.inner.notification(notification)
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let service = self.clone();
        let sends: Option<Vec<_>> = (batch.iter())
            .map(|entry| match entry {
                Ok(BatchEntry::Call(call)) if call.method == SendTransaction::NAME => {
                    Some(call.clone())
                }
                _ => None,
            })
            .collect();
        async move {
            let run = async {
                let mut reservation = service.meter.create_reservation();
                reservation.add_bytes(batch.len() * BATCH_ENTRY_BYTES);
                let result = match sends {
                    Some(sends) => service.run_sends(sends).await,
                    None => service.run_entries(batch).await,
                };
                result.unwrap_or_else(|error_response| error_response)
            };
            service.charge_response(run).await
        }
    }
}
