//! A guard in another process, which serves one node at a time. Rules G10 and G11.
//!
//! The guard alone prevents conflicting signatures. The lease only keeps each voter's copy of the
//! guard's record complete, on which rules G8 and R5 depend.

mod client;
mod server;
mod wire;

use std::time::Duration;

pub use client::{GuardClient, GuardEvent};
pub use server::GuardServer;
pub use wire::TakeoverPriority;

/// The server gives the guard to another node only this long after it last renewed the lease.
const LEASE_DURATION: Duration = Duration::from_secs(2);
