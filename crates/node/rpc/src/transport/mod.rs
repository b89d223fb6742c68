//! JSON-RPC 2.0 over HTTP and WebSocket, with bounds on memory and a fair division of time.
//! Nothing here depends on the engine or on a chain.

mod access;
mod body;
mod budget;
mod caller;
mod config;
mod dispatch;
mod fragment_limit;
mod http;
mod json_text;
mod listener;
mod message;
mod registry;
mod scheduler;
mod share_table;
mod subscriptions;
mod websocket;

pub use access::{AllowedHost, AllowedOrigin};
pub(crate) use caller::Caller;
pub use config::RpcConfig;
pub(crate) use json_text::{Answer, JsonText, encode_json};
pub(crate) use listener::{Application, bind_listener, start_listener};
pub(crate) use message::ProtocolError;
pub(crate) use registry::Registry;
pub(crate) use scheduler::{Permit, Scheduler};
pub(crate) use subscriptions::Feed;

pub(crate) use self::http::{HttpResponse, create_response};
