//! The contract between a state machine and the host that gives it sockets and timers.

use std::{net::SocketAddr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_chain::GenesisError;
use pawl_gadget::{Completion, Job};
pub use pawl_peers::ConnectionId;
use pawl_store::StoreError;

use crate::{Engine, Event, Message};

/// A node's Ed25519 transport key, whose possession the host's handshake has proved.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Copy, PartialOrd, Ord,
)]
pub struct NodeId(pub [u8; 32]);

#[derive(Debug)]
pub enum Input {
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
        messages: Vec<Message>,
    },
    /// The deadline has passed. Its `now` was read after the previous call returned (rule T1).
    Timer,
    /// Answers an `Output::Job`.
    Completed(Completion),
}

#[derive(Debug)]
pub enum Output {
    /// One frame, within `MAX_FRAME_BYTES`. The host ignores it if the connection is closed.
    Send {
        connection: ConnectionId,
        messages: Vec<Message>,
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
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the data directory is incompatible: {0}")]
    Incompatible(String),
    #[error("trusted_checkpoint {0}")]
    Untrusted(String),
}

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
