//! The chain-independent part of a node, as a state machine without IO.

mod job;
mod persistence;

pub use job::{Completion, Job, JobRunner, Priority, Verdict, Verification};
pub use persistence::{Persistence, SyncTicket, WritePosition};
