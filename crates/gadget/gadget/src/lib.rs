//! The chain-independent part of a node, as a state machine without IO: links, certificate sync,
//! signing, finalization and status. It sees its proof-of-work chain only through [`ChainBackend`].

mod backend;
mod block_dates;
mod certificate_sync;
mod change_status;
mod checkpoint_chain;
mod clock;
mod config;
mod context;
mod engine;
mod event;
mod fetch_table;
mod finalizer;
mod gadget_verdict;
mod guard_queue;
mod header_times;
mod history;
mod interface;
mod job;
mod lag;
mod lease_proofs;
mod link_view;
mod message;
mod persistence;
mod protocol;
mod readiness;
mod refused_forks;
mod replica;
mod signing;
mod snapshot;
mod stake_actions;
mod state_root;
mod status;
mod store_identity;
mod tip_queue;
mod vote_quota;

pub use backend::{
    ChainBackend, ChainInput, ChainSummary, FinalizationEffects, StakeAction, StakeStatus,
};
pub use checkpoint_chain::{CheckpointChain, Divergence};
pub use config::{GadgetConfig, GadgetGenesis};
pub use context::Context;
pub use engine::Gadget;
pub use event::Event;
pub use fetch_table::{
    Fetch, FetchTable, HEDGE_DELAY, MAX_DEFERRAL, REQUEST_TIMEOUT, RETRANSMIT_DELAY,
};
pub use header_times::{HeaderSource, HeaderTimes};
pub use history::{Ancestor, ArchivedRange, HistoryMessage, HistoryRequest, HistoryResponse};
pub use interface::{EngineError, Input, MAX_PRIORITY_TIME, Output};
pub use job::{Completion, Job, JobRunner, Priority, Verdict, Verification};
pub use lease_proofs::{LeaseAnswer, LeaseProofMessage, PathStep};
pub use message::{
    CertificatePage, MAX_RESPONSE_CERTIFICATES, MESSAGE_COST, Message, RESPONSE_TARGET_BYTES,
    RequestId, count_bytes, estimate_response_cost,
};
pub use pawl_peers::PAIRING_COST;
pub use protocol::{ChainMessage, Protocol};
pub use readiness::{Heartbeat, HeartbeatState, NotReadyReason};
pub use refused_forks::RefusedForks;
pub use replica::Replica;
pub use snapshot::{Manifest, ManifestPage, SnapshotMessage, SnapshotRequest, SnapshotResponse};

pub use persistence::{Persistence, SyncTicket, WritePosition};
pub use state_root::{compute_state_root, get_due_state_height};
pub use store_identity::check_identity;
