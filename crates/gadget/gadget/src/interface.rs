//! The contract between a state machine and the host that gives it sockets and timers.

use std::{net::SocketAddr, time::Duration};

use pawl_certificate::Hash;
use pawl_finality::trusted_history::{CheckpointId, ExpiredHistory};
use pawl_peers::{ConnectionId, NodeId};
use pawl_store::StoreError;

use crate::{Completion, Event, Job, Message};

/// Frames and completions carry the votes and only queue chain work, which timers then do. So a host
/// delivers them first, and defers a due timer or a client's request by at most this much work.
pub const MAX_PRIORITY_TIME: Duration = Duration::from_millis(5);

/// `M` is the message type of the chain.
#[derive(Debug)]
pub enum Input<M> {
    /// For an outbound connection, `address` is the one given to `Output::Dial`.
    Connected {
        connection: ConnectionId,
        node_id: NodeId,
        address: SocketAddr,
        is_outbound: bool,
    },
    DialFailed {
        address: SocketAddr,
    },
    /// The peer or the host closed the connection, for example for a malformed frame.
    Disconnected {
        connection: ConnectionId,
    },
    /// One frame. Frames may be lost, duplicated or reordered; those of unknown connections are ignored.
    Received {
        connection: ConnectionId,
        messages: Vec<Message<M>>,
    },
    /// The deadline has passed. Its `now` was read after the previous call returned (rule T1).
    Timer,
    /// Answers an `Output::Job`.
    Completed(Completion),
}

#[derive(Debug)]
pub enum Output<M> {
    /// One frame, within `MAX_FRAME_BYTES`. The host ignores it if the connection is closed.
    Send {
        connection: ConnectionId,
        messages: Vec<Message<M>>,
    },
    /// The host answers with `Connected` or, within a few seconds, `DialFailed`.
    Dial {
        address: SocketAddr,
    },
    /// The host closes the connection; no `Disconnected` is needed.
    Disconnect {
        connection: ConnectionId,
        reason: String,
    },
    Event(Event),
    Job(Job),
}

/// A fatal error. The host performs no further output and stops the node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("invalid genesis field {field}: {reason}")]
    InvalidGenesis { field: String, reason: String },
    #[error(
        "the data directory is incompatible: it holds chain {actual}, but the genesis file describes chain {expected}"
    )]
    WrongChain { actual: Hash, expected: Hash },
    #[error(
        "the data directory is incompatible: its schema version is {actual}, expected {expected}"
    )]
    WrongSchema { actual: u16, expected: u16 },
    #[error("trusted_checkpoint {trusted} belongs to another chain than genesis_file")]
    ForeignTrustedCheckpoint { trusted: CheckpointId },
    #[error(
        "trusted_checkpoint {trusted} is not on the history in data_directory, which has {own}; \
         correct the setting, or start with an empty data_directory"
    )]
    UntrustedHistory { trusted: CheckpointId, own: CheckpointId },
    #[error(
        "trusted_checkpoint {trusted} cannot be checked, because data_directory has no history \
         before checkpoint {first_retained_height}; name a later checkpoint, or remove the setting"
    )]
    PrunedTrustedCheckpoint { trusted: CheckpointId, first_retained_height: u64 },
    #[error("{0}")]
    ExpiredHistory(ExpiredHistory),
    #[error(
        "checkpoint {height} hands off to protocol version {version}, but this release supports up \
         to version {}; install a newer release",
        pawl_certificate::PROTOCOL_VERSION
    )]
    UnknownVersion { version: u16, height: u64 },
}
