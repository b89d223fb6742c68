//! The finality gadget: certificate chain and committee election.
//!
//! The gadget sees the work chain only through [`WorkChain`]. It has no sockets, disk or clock.

pub mod accumulator;
pub mod certificate_chain;
pub mod draw_seed;
pub mod election;
mod height_context;
pub mod history_reader;
pub mod inclusion;
pub mod leaves;
pub mod legacy;
pub mod pivot_time;
pub mod receipt_tables;
pub mod retention;
pub mod signer_policy;
pub mod sortition;
pub mod stake;
pub mod trusted_history;
mod work_chain;

pub use work_chain::{BlockState, ExecutionResult, WorkChain};
