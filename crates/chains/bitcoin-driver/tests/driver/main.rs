//! The driver beside mock nodes.

mod failed_flush;
mod node_limits;
