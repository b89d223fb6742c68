//! What a host drives.

use std::time::Duration;

use crate::{Engine, EngineError, Input, Output};

/// An [`Engine`], or a wrapper around one.
///
/// After each input and each use of [`Self::get_engine`], the host drains [`Self::poll_output`]
/// and reads [`Self::get_deadline`] again. `now` is monotonic and starts anywhere.
pub trait Protocol {
    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError>;

    fn poll_output(&mut self) -> Option<Output>;

    /// Returns when the host should deliver `Input::Timer`.
    fn get_deadline(&self) -> Duration;

    /// Gives access to queries and client operations.
    fn get_engine(&mut self) -> &mut Engine;
}
