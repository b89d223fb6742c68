//! Malicious signers.

mod config;

use std::{sync::Arc, time::Duration};

pub use config::{Behavior, SignerConfig};
use pawl_certificate::SignatureScheme;
use pawl_chain::Genesis;
use pawl_engine::{Engine, EngineError, Input, Output, Protocol};
use pawl_signer::SecretKey;

use crate::{Adversary, Report, Setup};

/// A signing node that rewrites its engine's messages and forges others with the raw key.
pub struct MaliciousSigner {
    engine: Engine,
}

impl MaliciousSigner {
    /// Wraps `engine`, whose signer holds `key`. The engine may also mine, honestly.
    pub fn new(
        engine: Engine,
        _genesis: &Genesis,
        _config: SignerConfig,
        _key: Arc<dyn SecretKey>,
        _scheme: Arc<dyn SignatureScheme>,
        _setup: Setup,
    ) -> Self {
        Self { engine }
    }
}

impl Protocol for MaliciousSigner {
    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.engine.handle_input(now, input)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.engine.poll_output()
    }

    fn get_deadline(&self) -> Duration {
        self.engine.get_deadline()
    }

    fn get_engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

impl Adversary for MaliciousSigner {
    fn poll_report(&mut self) -> Option<Report> {
        None
    }
}
