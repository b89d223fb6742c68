//! The HTTP API. A request is read completely before a thread with a connection of its own runs it, and the
//! response is sent after that, so no client holds a transaction open.

mod endpoints;
mod openapi;
mod route;
mod server;

pub use openapi::create_openapi_document;
pub(crate) use server::start_api;

use crate::ApiTokens;

#[derive(Clone, Debug)]
pub struct ApiConfig {
    /// The `HOST:PORT` to listen on.
    pub address: String,
    pub tokens: ApiTokens,
}
