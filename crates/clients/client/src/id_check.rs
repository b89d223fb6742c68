//! Refuses a response whose `id` is no number before `jsonrpsee` parses it, which would buffer any
//! value at up to 40 times the size of its text.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use jsonrpsee::{
    core::http_helpers::{HttpError, read_body},
    http_client::{HttpBackend, HttpBody, HttpRequest, HttpResponse, transport::Error},
};
use pawl_api::limits::MAX_RESPONSE_BYTES;
use tower::Service;

#[derive(serde::Deserialize)]
struct Envelope {
    #[serde(rename = "id")]
    _id: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct IdCheckService(pub HttpBackend);

impl Service<HttpRequest> for IdCheckService {
    type Response = HttpResponse;
    type Error = Error;
    type Future = Pin<Box<dyn Future<Output = Result<HttpResponse, Error>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: HttpRequest) -> Self::Future {
        let response = self.0.call(request);
        Box::pin(async move {
            let (parts, body) = response.await?.into_parts();
            if !parts.status.is_success() {
                return Ok(HttpResponse::from_parts(parts, HttpBody::empty()));
            }
            let (text, _) = read_body(&parts.headers, body, MAX_RESPONSE_BYTES).await?;
            serde_json::from_slice::<Envelope>(&text)
                .map_err(|error| HttpError::Stream(error.into()))?;
            Ok(HttpResponse::from_parts(parts, text.into()))
        })
    }
}
