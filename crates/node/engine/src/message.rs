//! The peer-to-peer wire format. A frame is the Borsh encoding of a list of messages.

use std::{io, net::SocketAddr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_agreement::VoterMessage;
use pawl_certificate::{BlockId, Certificate, CommitteeRecord, Hash, Header, PublicKey, encode};
use pawl_chain::Transaction;
use pawl_peers::lease::LeaseMessage;

use crate::SignedAddressRecord;

/// Version of the messages in this module.
pub const WIRE_VERSION: u16 = 2;
/// Upper bound on an encoded frame.
pub const MAX_FRAME_BYTES: usize = 4 << 20;
/// Upper bound on the messages of a frame.
pub const MAX_FRAME_MESSAGES: usize = 64;

/// Upper bound on the addresses of one message.
pub const MAX_ADDRESSES: usize = 16;
/// Upper bound on the address records of one message; each can cost the receiver a pairing.
pub const MAX_ADDRESS_RECORDS: usize = 64;
/// Upper bound on the entries of a locator.
pub const MAX_LOCATOR_BLOCKS: usize = 80;
/// Upper bound on the certificates of one response.
pub const MAX_RESPONSE_CERTIFICATES: usize = 256;
/// Upper bound on the bodies of one request or response.
pub const MAX_BODIES: usize = 2048;

/// A request's id, chosen by the requester and repeated in the response.
pub type RequestId = u32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The dialer repeats it until the acceptor answers with its own, or with `Full`. Until a node
    /// has the peer's `Hello`, it ignores all other messages.
    Hello(Box<Hello>),
    /// Sent on every link every few seconds. It repairs lost announcements and proves liveness.
    Status(PeerStatus),
    /// A new live block.
    Announce(Arc<Announcement>),
    Transactions(Vec<Transaction>),
    /// The sender's newest certificate.
    Certificate(Arc<Certificate>),
    /// Listening addresses of the sender's peers.
    Addresses(#[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESSES>")] Vec<SocketAddr>),
    /// The acceptor has no room for this link, and suggests other addresses.
    Full(#[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESSES>")] Vec<SocketAddr>),
    AddressRecords(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_ADDRESS_RECORDS>")]
        Vec<SignedAddressRecord>,
    ),
    /// The key and sequence of each record that the sender holds. Answered with those that it lacks.
    GetAddressRecords(Vec<(PublicKey, u64)>),
    Request {
        id: RequestId,
        request: Request,
    },
    Response {
        id: RequestId,
        response: Response,
    },
    Voter(Arc<VoterMessage>),
    Lease(LeaseMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub wire_version: u16,
    pub chain_id: Hash,
    pub advertised_address: SocketAddr,
    /// From the dialer: whether blocks, transactions and certificates are relayed on this link.
    /// A link that is not for relay joins two signers and carries votes and requests.
    pub is_relay: bool,
    /// The sender's own record, if it has a signing key.
    pub address_record: Option<SignedAddressRecord>,
    /// Random per start, so that a link to a restarted node replaces the one to its predecessor.
    pub instance_id: u64,
    pub status: PeerStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Copy)]
pub struct PeerStatus {
    /// The newest checkpoint whose certificate and blocks the sender can serve.
    pub checkpoint_height: u64,
    pub checkpoint_hash: Hash,
    pub tip: BlockId,
    /// Changes when the sender's address records change.
    pub address_digest: u64,
}

/// A header, with the first 8 bytes, big-endian, of each transaction's hash. A receiver that holds
/// all the transactions needs no round trip.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub header: Header,
    pub short_ids: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Consecutive certificates from this height.
    Certificates { height: u64 },
    /// The epochs on the parent chain of `target`, forward from the first block of `locator` that is
    /// on that chain. `locator` runs from new to old and ends with the requester's checkpoint.
    Epochs {
        target: Hash,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_LOCATOR_BLOCKS>")]
        locator: Vec<BlockId>,
    },

    /// The transactions of a prefix of these blocks.
    Bodies {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")]
        hashes: Vec<Hash>,
    },
    /// The transactions at these positions of one block.
    BlockTransactions { hash: Hash, indexes: Vec<u32> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// `committees` has the record of each term that starts among `certificates`.
    Certificates {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_RESPONSE_CERTIFICATES>")]
        certificates: Vec<Certificate>,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_RESPONSE_CERTIFICATES>")]
        committees: Vec<CommitteeRecord>,
    },
    /// Whole epochs in ledger order: at most `max_epoch_blocks` headers, all in the past of the last.
    Headers(Vec<Header>),
    /// No block of the locator is on the parent chain of the target: it forks below the checkpoint.
    NoCommonAncestor,
    Bodies(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")] Vec<Vec<Transaction>>),
    BlockTransactions(Vec<Transaction>),
    /// The responder does not hold what was asked for.
    Unavailable,
}

impl Announcement {
    pub fn new(header: Header, transactions: &[Transaction]) -> Self {
        let compute_short_id = |transaction: &Transaction| {
            u64::from_be_bytes(*transaction.get_hash().0.first_chunk().expect("32 exceeds 8"))
        };
        Self { header, short_ids: transactions.iter().map(compute_short_id).collect() }
    }
}

pub fn encode_frame(messages: &[Message]) -> Vec<u8> {
    encode(messages)
}

/// Decodes a frame. On an error the host closes the connection.
pub fn decode_frame(mut bytes: &[u8]) -> io::Result<Vec<Message>> {
    let messages = decode_list::<_, _, MAX_FRAME_MESSAGES>(&mut bytes)?;
    match bytes.len() {
        0 => Ok(messages),
        byte_count => Err(io::Error::other(format!("frame has {byte_count} trailing bytes"))),
    }
}

/// Decodes a Borsh list, refusing more than `LIMIT` items before it reads any.
fn decode_list<R: io::Read, T: BorshDeserialize, const LIMIT: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let item_count = u32::deserialize_reader(reader)? as usize;
    if item_count > LIMIT {
        return Err(io::Error::other(format!("list has {item_count} items; the limit is {LIMIT}")));
    }
    (0..item_count).map(|_| T::deserialize_reader(reader)).collect()
}
