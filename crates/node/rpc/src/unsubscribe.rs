//! Lets the unsubscribe methods take their parameter by name, as all others do. `jsonrpsee`
//! implements them, and answers `false` to anything but `[id]`.

use std::borrow::Cow;

use jsonrpsee::core::middleware::{Batch, BatchEntry, Notification, Request, RpcServiceT};
use serde::Deserialize;
use serde_json::value::to_raw_value;

#[derive(Deserialize)]
struct Parameters {
    subscription: u64,
}

fn convert_parameters(request: &mut Request<'_>) {
    if request.method.starts_with("pawl_unsubscribe")
        && let Ok(Parameters { subscription }) = request.params().parse()
    {
        request.params = to_raw_value(&[subscription]).ok().map(Cow::Owned);
    }
}

#[derive(Clone)]
pub(crate) struct UnsubscribeService<S>(pub S);

impl<S: RpcServiceT> RpcServiceT for UnsubscribeService<S> {
    type MethodResponse = S::MethodResponse;
    type BatchResponse = S::BatchResponse;
    type NotificationResponse = S::NotificationResponse;

    fn call<'a>(
        &self,
        mut request: Request<'a>,
    ) -> impl Future<Output = S::MethodResponse> + Send + 'a {
        convert_parameters(&mut request);
        self.0.call(request)
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = S::NotificationResponse> + Send + 'a {
        self.0.notification(notification)
    }

    fn batch<'a>(
        &self,
        mut batch: Batch<'a>,
    ) -> impl Future<Output = S::BatchResponse> + Send + 'a {
        for entry in batch.iter_mut() {
            if let Ok(BatchEntry::Call(request)) = entry {
                convert_parameters(request);
            }
        }
        self.0.batch(batch)
    }
}
