//! Parameter and result types of the JSON-RPC interface.

mod account;
mod block;
mod error;
mod feed;
mod flattened;
pub mod limits;
pub mod methods;
pub mod unconfirmed;
pub mod work_chain;

pub use account::*;
pub use block::*;
pub use error::*;
pub use feed::*;
pub use pawl_status::*;
