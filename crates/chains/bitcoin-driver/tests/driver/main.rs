//! The driver beside mock nodes.

mod call_permits;
mod failed_flush;
mod node_limits;
mod open_defects;
