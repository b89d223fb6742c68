//! Parameter and result types of the JSON-RPC interface.

mod account;
mod block;
mod feed;
mod status;

pub use account::*;
pub use block::*;
pub use feed::*;
pub use status::*;
