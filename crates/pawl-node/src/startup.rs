//! Opens a node's files and sockets.

use std::path::Path;

use crate::NodeHooks;

/// Runs the node that the file at `config_path` describes, until SIGTERM, SIGINT or a fatal error.
pub fn run_node(_config_path: &Path, _hooks: impl NodeHooks) -> anyhow::Result<()> {
    todo!()
}
