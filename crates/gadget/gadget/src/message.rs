//! The peer-to-peer wire format.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_agreement::VoterMessage;
use pawl_certificate::{Certificate, CommitteeRecord};
use pawl_peers::{LinkMessage, decode_list};

use crate::{Heartbeat, HeartbeatState, HistoryMessage, LeaseProofMessage, SnapshotMessage};

/// Upper bound on the certificates of one response.
pub const MAX_RESPONSE_CERTIFICATES: usize = 256;
/// A response takes no further item beyond this size. With one more body of the maximum size it
/// still fits a frame.
pub const RESPONSE_TARGET_BYTES: usize = 1 << 20;

/// The estimated time of a few reads of the store and one scheduling pass (rule S9).
pub const MESSAGE_COST: Duration = Duration::from_micros(50);
/// The estimated time per request, and per byte that is read or sent for it.
const REQUEST_COST: Duration = Duration::from_micros(200);
const BYTE_COST: Duration = Duration::from_nanos(10);

/// A request's id, chosen by the requester and repeated in the response.
pub type RequestId = u32;

/// `M` is the message type of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message<M> {
    Link(LinkMessage),
    /// The sender's newest certificate.
    Certificate(Arc<Certificate>),
    /// Asks for consecutive certificates from `height` on.
    GetCertificates {
        id: RequestId,
        height: u64,
    },
    Certificates {
        id: RequestId,
        page: CertificatePage,
    },
    Voter(Arc<VoterMessage>),
    Chain(M),
    Snapshot(SnapshotMessage),
    History(HistoryMessage),
    Heartbeat(Heartbeat),
    LeaseProof(LeaseProofMessage),
}

impl<M> Message<M> {
    /// Returns whether the sender is a standby, if this message shows that (rule G11).
    pub(crate) fn is_from_standby(&self) -> Option<bool> {
        match self {
            Self::Voter(message) => message.implies_guard_lease().then_some(false),
            Self::Heartbeat(heartbeat) => Some(heartbeat.state == HeartbeatState::Standby),
            _ => None,
        }
    }
}

/// Empty if the responder does not hold the requested height.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CertificatePage {
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_RESPONSE_CERTIFICATES>")]
    pub certificates: Vec<Certificate>,
    /// The record of each term that starts among `certificates`.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_RESPONSE_CERTIFICATES>")]
    pub committees: Vec<CommitteeRecord>,
}

impl<M> From<LinkMessage> for Message<M> {
    fn from(message: LinkMessage) -> Self {
        Self::Link(message)
    }
}

/// Returns the length of the encoding of `value`.
pub fn count_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Returns roughly the time that it takes to read and send a response of `byte_count` (rule S9).
pub fn estimate_response_cost(byte_count: usize) -> Duration {
    REQUEST_COST + BYTE_COST * byte_count as u32
}
