//! The wire format of blocks and transactions.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::{
    Block, Transaction,
    batch::{
        BatchId, BatchReference, BatchedBody, BodyLayout, EncodedTransactions, split_into_batches,
    },
};
use pawl_gadget::{Message, RequestId};
use pawl_peers::decode_list;

/// Upper bound on the entries of a locator.
pub const MAX_LOCATOR_BLOCKS: usize = 80;
/// Upper bound on the bodies of one request or response.
pub const MAX_BODIES: usize = 1024;
/// Upper bound on the blocks of one acknowledgement.
pub const MAX_ACKNOWLEDGED_BLOCKS: usize = 64;
/// Upper bound on the batches that one message carries or names.
pub const MAX_MESSAGE_BATCHES: usize = 1024;
/// Upper bound on the batches of one message that need pairings.
pub const MAX_MESSAGE_PAIRINGS: usize = 16;

/// The lookups of a batch's id.
pub(crate) const BATCH_COST: Duration = Duration::from_nanos(400);
/// Copying and encrypting or hashing one byte of a batch.
pub(crate) const BYTE_COST: Duration = Duration::from_nanos(2);
/// The decoding and check of one range of a layout.
const RANGE_COST: Duration = Duration::from_nanos(10);
/// A hash and the lookups of a block and its dependencies.
const HEADER_COST: Duration = Duration::from_micros(5);
/// The decoding and lookup of a transaction.
pub(crate) const TRANSACTION_COST: Duration = Duration::from_micros(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DagMessage {
    /// A new live block.
    Announce(Arc<Announcement>),
    /// Batches with at most `MAX_BATCH_LENGTH` transactions in all.
    Batches(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_BATCHES>")]
        Vec<EncodedTransactions>,
    ),
    Request {
        id: RequestId,
        request: Request,
    },
    Response {
        id: RequestId,
        response: Response,
    },
    /// Batches that the sender holds.
    BatchReferences(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_BATCHES>")] Vec<BatchReference>,
    ),
    /// The sender is a member, and has stored these blocks (rule S17).
    Acknowledge(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_ACKNOWLEDGED_BLOCKS>")] Vec<Hash>,
    ),
}

impl DagMessage {
    /// Returns the estimated time to look up the items of this message, without verification (rule S9).
    pub(crate) fn estimate_cost(&self) -> Duration {
        let estimate_layout_cost = |layout: &Arc<BodyLayout>| {
            BATCH_COST * layout.batches.len() as u32 + RANGE_COST * layout.ranges.len() as u32
        };
        let item_cost = match self {
            Self::Announce(announcement) => estimate_layout_cost(&announcement.layout),
            Self::BatchReferences(references) => BATCH_COST * references.len() as u32,
            Self::Response { response: Response::Headers(headers), .. } => {
                HEADER_COST * headers.len() as u32
            }
            Self::Response { response: Response::Layouts(layouts), .. } => {
                layouts.iter().map(estimate_layout_cost).sum()
            }
            Self::Response { response: Response::Bodies(_), .. } => Duration::ZERO,
            // Each batch is hashed.
            _ => self
                .iter_encodings()
                .map(|it| BATCH_COST + BYTE_COST * it.get_byte_count() as u32)
                .sum(),
        };
        pawl_gadget::MESSAGE_COST + item_cost
    }

    /// Returns the message that pushes `transactions`, without a check of its limits.
    pub fn push_transactions(transactions: &[Transaction]) -> Self {
        Self::Batches(split_into_batches(transactions).map(EncodedTransactions::new).collect())
    }

    /// Yields the batches or bodies that this message carries.
    pub fn iter_encodings(&self) -> impl Iterator<Item = &EncodedTransactions> {
        let (encodings, optional_encodings) = match self {
            Self::Batches(list) | Self::Response { response: Response::Bodies(list), .. } => {
                (&list[..], &[][..])
            }
            Self::Response { response: Response::Batches(list), .. } => (&[][..], &list[..]),
            _ => (&[][..], &[][..]),
        };
        encodings.iter().chain(optional_encodings.iter().flatten())
    }

    /// Returns the number of whole transactions that this message claims to carry.
    pub fn count_transactions(&self) -> usize {
        self.iter_encodings().map(EncodedTransactions::get_length).sum()
    }
}

impl From<DagMessage> for Message<DagMessage> {
    fn from(message: DagMessage) -> Self {
        Self::Chain(message)
    }
}

/// A receiver that holds all the batches of the layout needs no round trip.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub header: Header,
    pub layout: Arc<BodyLayout>,
}

/// A header, and the length of its body as the sender claims it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockOutline {
    pub header: Header,
    pub transaction_count: u32,
}

impl From<&Block> for BlockOutline {
    fn from(block: &Block) -> Self {
        Self { header: block.header.clone(), transaction_count: block.transactions.len() as u32 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Request {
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
    /// A prefix of these batches. An empty request measures the round trip.
    Batches {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_BATCHES>")]
        ids: Vec<BatchId>,
    },
    /// As `Bodies`, with layouts instead of transactions.
    Layouts {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")]
        hashes: Vec<Hash>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Whole epochs in ledger order: at most `max_epoch_blocks` or 256 headers, all in the past of the last.
    Headers(Vec<BlockOutline>),
    /// No block of the locator is on the parent chain of the target: it forks below the checkpoint.
    NoCommonAncestor,
    Bodies(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")] Vec<EncodedTransactions>),
    /// `None` for one that the responder does not hold.
    Batches(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_BATCHES>")]
        Vec<Option<EncodedTransactions>>,
    ),
    /// The responder does not hold what was asked for.
    Unavailable,
    Layouts(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")] Vec<Arc<BodyLayout>>),
}

impl Announcement {
    pub fn new(header: Header, transactions: &[Transaction]) -> Self {
        Self { header, layout: BatchedBody::new(transactions).layout.into() }
    }
}
