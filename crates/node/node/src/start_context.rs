//! What a program that embeds a node is told when it wraps the engine.

use std::time::Duration;

use pawl_certificate::PublicKey;
use pawl_chain::Genesis;
use pawl_engine::EngineConfig;

use crate::NodeConfig;

/// What the engine was opened with.
pub struct StartContext<'a> {
    pub node_config: &'a NodeConfig,
    pub engine_config: &'a EngineConfig,
    pub genesis: &'a Genesis,
    pub public_key: Option<PublicKey>,
    /// The current monotonic time, on the clock that the protocol is given.
    pub now: Duration,
}
