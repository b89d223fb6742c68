//! Runs the engine on sockets, disk and timers.

pub mod config;
mod hooks;
pub mod keystore;
pub mod signer_files;
mod startup;

pub use config::NodeConfig;
pub use hooks::{NoHooks, NodeHooks, StartContext};
pub use startup::run_node;
