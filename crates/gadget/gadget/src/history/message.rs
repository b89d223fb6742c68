//! The messages with which nodes compare, confirm and complete their stored history.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Certificate, CommitteeRecord, Hash};
use pawl_finality::leaves::{LeafPage, LeafProof};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum HistoryMessage {
    Request(HistoryRequest),
    /// Names what it answers, and so needs no id.
    Response(Box<HistoryResponse>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// The checkpoints up to `height` that the receiver never deletes. Rule N10.
    ArchivedRange { height: u64 },
    /// What the receiver's history has at `height`. Rule N8.
    Ancestor { height: u64 },
    /// A suffix of these leaves of the accumulator. It has no response if the last is missing. Rule N11.
    Leaves { heights: Range<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum HistoryResponse {
    /// `None` from a node with a retention.
    ArchivedRange(Option<ArchivedRange>),
    Ancestor {
        height: u64,
        ancestor: Ancestor,
    },
    Leaves(LeafPage),
}

/// Consecutive checkpoints that are durable, with their blocks, on a node without a retention.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ArchivedRange {
    pub first_height: u64,
    pub last_height: u64,
    pub last_hash: Hash,
}

/// The best evidence that a node has of its checkpoint at one height.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ancestor {
    Unavailable,
    Certificate(Box<Certificate>),
    /// The first handoff after that height, the record that it names, and the leaf in that record.
    Leaf(Box<(Certificate, CommitteeRecord, LeafProof)>),
}
