//! The finality gadget: certificate chain, committee election and agreement.
//!
//! The gadget sees the work chain only through [`WorkChain`]. It has no sockets, disk or clock.

pub mod certificate_chain;
pub mod election;
pub mod sortition;
pub mod trusted_history;
pub mod voter;
mod work_chain;

pub use work_chain::{BlockState, Execution, WorkChain};
