//! A complete node as a state machine without IO: peers, relay, sync, mining and finalization.
//!
//! The node and the simulator both drive an [`Engine`] through the [`Protocol`] trait.

mod address_record;
mod config;
mod engine;
mod event;
mod finalizer;
mod message;
mod message_cost;
mod miner;
mod peers;
mod protocol;
mod query;
mod signing;
mod state;
mod status;
mod sync;
mod vote_quota;
mod work_chain;

pub use address_record::{AddressRecord, SignedAddressRecord};
pub use config::{EngineConfig, Resources};
pub use engine::{Engine, SubmissionId};
pub use event::Event;
pub use message::*;
pub use pawl_finality::trusted_history::CheckpointId;
pub use pawl_gadget::{Completion, Job, JobRunner, Priority, Verdict, Verification};
pub use pawl_peers::lease::{Echo, LEASE_DURATION, LeaseMessage, RelayedLease};
pub use protocol::{ConnectionId, EngineError, Input, NodeId, Output, Protocol};
pub use query::Queries;
