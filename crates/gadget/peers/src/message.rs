//! The messages that open and maintain links.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, PublicKey};

use crate::{SignedAddressRecord, decode_list, lease::LeaseMessage};

/// Version of all peer-to-peer messages.
pub const WIRE_VERSION: u16 = 4;
/// Upper bound on the addresses of one message.
pub const MAX_ADDRESSES: usize = 16;
/// Upper bound on the address records of one message; each can cost the receiver a pairing.
pub const MAX_ADDRESS_RECORDS: usize = 64;
pub(crate) const MAX_APPROVED_CHANGES: usize = 8;
const MAX_WORK_PROOF_BYTES: usize = 2048;

/// A message type that includes [`LinkMessage`].
pub trait WireMessage: From<LinkMessage> + BorshSerialize + Clone {}

impl<M: From<LinkMessage> + BorshSerialize + Clone> WireMessage for M {}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum LinkMessage {
    /// The dialer repeats it until the acceptor answers with its own. Until a node
    /// has the peer's `Hello`, it ignores all other messages.
    Hello(Box<Hello>),
    /// Sent every few seconds on a link with a subscription. It repairs lost announcements.
    Status(PeerStatus),
    /// Listening addresses of the sender's peers.
    Addresses(#[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESSES>")] Vec<SocketAddr>),
    /// The sender has evicted the receiver from its relay links, and suggests other addresses.
    Full(#[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESSES>")] Vec<SocketAddr>),
    AddressRecords(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESS_RECORDS>")]
        Vec<SignedAddressRecord>,
    ),
    /// The key and version of each member's record that the sender holds. Answered with those that it lacks.
    GetAddressRecords(Vec<(PublicKey, crate::RecordVersion)>),
    Lease(LeaseMessage),
    /// Replaces the sender's previous one. It accompanies each `Status`, which repairs a loss.
    Subscription(Subscription),
    /// Asks for a `Status`.
    Ping,
    /// The sender closes the link for lack of slots, and suggests other addresses (rule S12).
    Evicted(#[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESSES>")] Vec<SocketAddr>),
}

/// What one end of a link asks of the other (rule S13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Subscription {
    /// Blocks and transactions, in both directions.
    pub relay: bool,
    /// Each new certificate. On a relay link, also every new block.
    pub finality: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub wire_version: u16,
    pub chain_id: Hash,
    pub advertised_address: SocketAddr,
    /// From the dialer: the address that it has dialed, which a proxy may own (rule S1).
    pub dialed_address: Option<SocketAddr>,
    /// From the dialer: `Subscription::relay`, until its first `Subscription`.
    pub is_relay: bool,
    /// The sender's own record, if it has a signing key.
    pub address_record: Option<SignedAddressRecord>,
    /// Random per start, so that a link to a restarted node replaces the one to its predecessor.
    pub instance_id: u64,
    pub status: PeerStatus,
    /// The hashes of the changes that the sender's operator approves. Only the status reads them.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_APPROVED_CHANGES>")]
    pub approved_changes: Vec<Hash>,
    /// From the dialer: the header of its tip in the encoding of the chain, or nothing (rule S12).
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_WORK_PROOF_BYTES>")]
    pub work_proof: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Copy)]
pub struct PeerStatus {
    /// The newest checkpoint whose certificate and blocks the sender can serve.
    pub checkpoint_height: u64,
    pub checkpoint_hash: Hash,
    pub tip: BlockId,
    /// Changes when the sender's address records of members change.
    pub address_digest: u64,
}
