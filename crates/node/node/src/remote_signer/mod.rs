//! `pawl signer`, and a node's connection to it. `pawl_signer::GuardServer` has the rules.

mod client;
mod secret;
mod server;

use std::time::Duration;

pub(crate) use client::RemoteGuard;
pub use server::run_signer;

/// Both sides close a connection whose handshake or call takes longer.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
