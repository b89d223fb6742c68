//! Peer links as a state machine without IO.

pub mod lease;

/// Names one connection. The host never reuses a value within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);
