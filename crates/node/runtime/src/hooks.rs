//! How a program that embeds a node observes it and wraps its engine.

use std::{io, sync::Arc, time::Duration};

use pawl_chain::Genesis;
use pawl_engine::{Engine, EngineConfig, Event, Protocol};
use pawl_signer::SecretKey;

use crate::NodeConfig;

/// What the engine was opened with.
pub struct StartContext<'a> {
    pub node_config: &'a NodeConfig,
    pub engine_config: &'a EngineConfig,
    pub genesis: &'a Genesis,
    pub key: Option<Arc<dyn SecretKey>>,
    /// The current monotonic time, on the clock that the protocol is given.
    pub now: Duration,
}

/// Callbacks of [`crate::run_node`], all on the node's thread. The defaults change nothing.
pub trait NodeHooks {
    /// Called before the engine is opened.
    fn adjust_config(&mut self, _config: &mut EngineConfig) {}

    /// Returns the protocol that the event loop drives.
    fn wrap_engine(
        &mut self,
        engine: Engine,
        _context: StartContext<'_>,
    ) -> anyhow::Result<Box<dyn Protocol>> {
        Ok(Box::new(engine))
    }

    /// Called for each event before any later output is performed. An error stops the node.
    fn observe_event(&mut self, _event: &Event) -> io::Result<()> {
        Ok(())
    }
}

/// The hooks of an ordinary node.
pub struct NoHooks;

impl NodeHooks for NoHooks {}
