//! Runs a JSON-RPC batch of `pawl_sendTransaction` calls concurrently, so that they share one sync.
//! Other batches run one call at a time, which bounds the memory of their results.

use futures::future::join_all;
use jsonrpsee::{
    BatchResponseBuilder, MethodResponse,
    core::middleware::{Batch, BatchEntry, Notification, Request, RpcServiceT},
};
use pawl_api::{
    limits::MAX_RESPONSE_BYTES,
    methods::{Method, SendTransaction},
};

#[derive(Clone)]
pub(crate) struct SendBatchService<S>(pub S);

impl<S> RpcServiceT for SendBatchService<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, BatchResponse = MethodResponse>
        + Clone
        + Send
        + Sync
        + 'static,
{
    type MethodResponse = MethodResponse;
    type BatchResponse = MethodResponse;
    type NotificationResponse = S::NotificationResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.0.call(request)
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = S::NotificationResponse> + Send + 'a {
        self.0.notification(notification)
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let service = self.0.clone();
        let sends: Option<Vec<_>> = (batch.iter())
            .map(|entry| match entry {
                Ok(BatchEntry::Call(call)) if call.method == SendTransaction::NAME => {
                    Some(call.clone())
                }
                _ => None,
            })
            .collect();
        async move {
            let Some(sends) = sends else { return service.batch(batch).await };
            let calls: Vec<_> = sends.into_iter().map(|call| service.call(call)).collect();
            let mut builder = BatchResponseBuilder::new_with_limit(MAX_RESPONSE_BYTES as usize);
            // Without the cooperative budget, the calls enter the queue in order and in one turn.
            let responses = tokio::task::unconstrained(join_all(calls)).await;
            match responses.into_iter().try_for_each(|response| builder.append(response)) {
                Ok(()) => MethodResponse::from_batch(builder.finish()),
                Err(response) => response,
            }
        }
    }
}
