//! What links need from the host and the chain, and what they ask of the host.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Committee, Hash, PublicKey};
use pawl_store::StoreResult;

/// Names one connection. The host never reuses a value within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A node's Ed25519 transport key, whose possession the host's handshake has proved.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Copy, PartialOrd, Ord,
)]
pub struct NodeId(pub [u8; 32]);

/// The remote end of a new connection.
#[derive(Clone, Copy, Debug)]
pub struct Endpoint {
    pub node_id: NodeId,
    /// For an outbound connection, the address of `LinkOutput::Dial`.
    pub address: SocketAddr,
    pub is_outbound: bool,
}

#[derive(Clone, Debug)]
pub struct LinkConfig {
    pub chain_id: Hash,
    pub node_id: NodeId,
    /// This node's signing key, if it has one.
    pub signer: Option<PublicKey>,
    pub advertised_address: SocketAddr,
    pub bootstrap_addresses: Vec<SocketAddr>,
    /// Inbound links from these addresses are trusted (rule S21).
    pub reserved_addresses: Vec<IpAddr>,
    /// Outbound relay links to maintain.
    pub outbound_peer_count: usize,
    /// Upper bound on inbound relay links.
    pub max_inbound_peer_count: usize,
    /// The host refuses inbound connections while this many links exist.
    pub max_link_count: usize,
}

#[derive(Clone, Debug)]
pub enum LinkOutput<M> {
    /// One frame, within `MAX_FRAME_BYTES`.
    Send {
        connection: ConnectionId,
        messages: Vec<M>,
    },
    Dial {
        address: SocketAddr,
    },
    Disconnect {
        connection: ConnectionId,
        reason: String,
    },
}

/// A block with valid work that this node lacks.
#[derive(Clone, Copy, Debug)]
pub struct UnknownBlock {
    pub hash: Hash,
    /// The Unix time that its miner claims.
    pub timestamp: Duration,
}

/// The node's state as of its newest executed checkpoint.
pub trait ChainView {
    /// Returns the height and hash of that checkpoint.
    fn get_checkpoint_id(&self) -> (u64, Hash);

    fn get_tip(&self) -> BlockId;

    /// Returns the committee of the next height.
    fn get_committee(&self) -> &Committee;

    /// Returns the hash of the next committee once it is drawn, or else of that one.
    fn get_newest_committee_hash(&self) -> Hash;

    /// Returns whether `key` is in that committee or, once it is drawn, the next.
    fn is_member(&self, key: &PublicKey) -> bool;

    /// Returns whether `key` is a member or has final stake.
    fn is_staked(&self, key: &PublicKey) -> StoreResult<bool>;

    /// Returns whether there is a verified certificate that has not been executed.
    fn is_behind(&self) -> bool;

    fn get_unix_time(&self) -> Duration;

    /// Returns the value of [`crate::Hello::work_proof`].
    fn create_work_proof(&self) -> Vec<u8>;

    fn verify_work_proof(&self, proof: &[u8]) -> StoreResult<Option<UnknownBlock>>;
}
