//! The gadget joined with the built-in chain: a complete node as a state machine without IO.
//!
//! The node and the simulator both drive an [`Engine`] through the [`Protocol`] trait.

mod config;
mod engine;
mod query;

use std::io;

pub use config::{EngineConfig, Resources};
pub use engine::Engine;
pub use pawl_dag_sync::{
    Announcement, BlockOutline, DagBackend, DagMessage, MAX_BODIES, MAX_LOCATOR_BLOCKS, Request,
    Response, SubmissionId, SubmissionResults, create_body_response,
};
pub use pawl_finality::{leaves::LeafPage, trusted_history::CheckpointId};
pub use pawl_gadget::{
    Ancestor, ArchivedRange, CertificatePage, Completion, EngineError, Event, Heartbeat,
    HeartbeatState, HistoryMessage, HistoryRequest, HistoryResponse, Job, JobRunner, LeaseAnswer,
    LeaseProofMessage, MAX_PRIORITY_TIME, MAX_RESPONSE_CERTIFICATES, Manifest, ManifestPage,
    PAIRING_COST, PathStep, Priority, Protocol, RequestId, SnapshotMessage, SnapshotRequest,
    SnapshotResponse, Verdict, Verification, compute_state_root, get_due_state_height,
};
pub use pawl_peers::{
    AddressRecord, ConnectionId, Hello, LinkMessage, MAX_ADDRESS_RECORDS, MAX_ADDRESSES,
    MAX_FRAME_BYTES, MAX_FRAME_MESSAGES, NodeId, PeerStatus, SignedAddressRecord, Subscription,
    WIRE_VERSION,
    lease::{Echo, LEASE_DURATION, LeaseMessage, LeaseProof},
};
pub use query::Queries;

/// An [`Engine`], or any wrapper around one.
pub type DynProtocol = dyn Protocol<Backend = DagBackend, Engine = Engine>;
pub type Message = pawl_gadget::Message<DagMessage>;
pub type Input = pawl_gadget::Input<DagMessage>;
pub type Output = pawl_gadget::Output<DagMessage>;

pub fn encode_frame(messages: &[Message]) -> Vec<u8> {
    pawl_peers::encode_frame(messages)
}

/// Decodes a frame. On an error the host closes the connection.
pub fn decode_frame(bytes: &[u8]) -> io::Result<Vec<Message>> {
    pawl_peers::decode_frame(bytes)
}
