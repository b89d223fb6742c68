//! Runs the engine on sockets, disk and timers.

#[cfg(target_env = "gnu")]
mod allocator;
mod bitcoin_node;
mod bootstrap;
mod change_file;
pub mod config;
mod descriptors;
mod event_loop;
mod frame_decoder;
mod genesis_check;
mod genesis_summary;
mod heap_policy;
mod hosted_chain;
mod job_pool;
mod json_file;
pub mod keystore;
mod line_writer;
mod logging;
mod metrics;
mod migration;
mod mining_config;
pub mod recovery;
mod remote_signer;
pub mod signer_files;
mod start_context;
mod startup;
mod suspend;
mod timer;
mod timestamp;
mod work_chain_config;
mod work_chain_metrics;

pub use bitcoin_node::{NodeMonitor, run_monitored_node};
pub use bootstrap::BootstrapAddress;
pub use change_file::{ApprovedChange, read_change_file};
pub use config::NodeConfig;
pub use json_file::{
    AnyGenesis, read_any_genesis_file, read_genesis_file, read_json_file, read_text_file,
};
pub use line_writer::{EXIT_FLUSH_TIMEOUT, LineWriter, STANDARD_ERROR};
pub use logging::{format_state, initialize_logging};
pub use remote_signer::run_signer;
pub use start_context::StartContext;
pub use startup::{EngineWrapper, run_node, run_wrapped_node};
pub use timestamp::parse_timestamp;
