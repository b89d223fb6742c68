//! The wire format of blocks and transactions.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::{Block, Transaction, mempool::MAX_PENDING_TRANSACTION_BYTES};
use pawl_gadget::{Message, RequestId};
use pawl_peers::{MAX_FRAME_BYTES, decode_list};

use crate::BodyLayout;

/// Upper bound on the entries of a locator.
pub const MAX_LOCATOR_BLOCKS: usize = 80;
/// Upper bound on the bodies of one request or response.
pub const MAX_BODIES: usize = 2048;
/// Upper bound on the blocks of one acknowledgement.
pub const MAX_ACKNOWLEDGED_BLOCKS: usize = 64;
/// Upper bound on the relayed transactions of one message, which must fit a frame.
pub const MAX_MESSAGE_TRANSACTIONS: usize = 1024;
const _: () =
    assert!((MAX_MESSAGE_TRANSACTIONS + 1) * MAX_PENDING_TRANSACTION_BYTES <= MAX_FRAME_BYTES);

/// A lookup and a node of the transactions root.
pub(crate) const SHORT_ID_COST: Duration = Duration::from_nanos(200);
/// A hash and the lookups of a block and its dependencies.
const HEADER_COST: Duration = Duration::from_micros(5);
/// The decoding and lookup of a transaction.
pub(crate) const TRANSACTION_COST: Duration = Duration::from_micros(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DagMessage {
    /// A new live block.
    Announce(Arc<Announcement>),
    Transactions(Vec<Transaction>),
    Request {
        id: RequestId,
        request: Request,
    },
    Response {
        id: RequestId,
        response: Response,
    },
    /// The short ids of transactions that the sender holds.
    TransactionIds(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_TRANSACTIONS>")] Vec<u64>,
    ),
    /// The sender is a member, and has stored these blocks (rule S17).
    Acknowledge(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_ACKNOWLEDGED_BLOCKS>")] Vec<Hash>,
    ),
}

impl DagMessage {
    /// Returns the estimated time to look up the items of this message, without verification (rule S9).
    pub(crate) fn estimate_cost(&self) -> Duration {
        let (item_cost, item_count) = match self {
            Self::Announce(announcement) => (SHORT_ID_COST, announcement.layout.short_ids.len()),
            Self::TransactionIds(ids)
            | Self::Request { request: Request::Transactions { short_ids: ids }, .. } => {
                (SHORT_ID_COST, ids.len())
            }
            Self::Response { response: Response::Headers(headers), .. } => {
                (HEADER_COST, headers.len())
            }
            Self::Response { response: Response::Layouts(layouts), .. } => {
                (SHORT_ID_COST, layouts.iter().map(|it| it.short_ids.len()).sum())
            }
            _ => (TRANSACTION_COST, self.get_transaction_lists().iter().map(Vec::len).sum()),
        };
        pawl_gadget::MESSAGE_COST + item_cost * item_count as u32
    }

    /// Returns the whole transactions that this message carries.
    pub fn get_transaction_lists(&self) -> &[Vec<Transaction>] {
        match self {
            Self::Transactions(list)
            | Self::Response { response: Response::Transactions(list), .. } => {
                std::slice::from_ref(list)
            }
            Self::Response { response: Response::Bodies(bodies), .. } => bodies,
            _ => &[],
        }
    }
}

impl From<DagMessage> for Message<DagMessage> {
    fn from(message: DagMessage) -> Self {
        Self::Chain(message)
    }
}

/// A receiver that holds all the transactions of the layout needs no round trip.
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
    /// Those of these transactions that are pending or in a recent block.
    Transactions {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_TRANSACTIONS>")]
        short_ids: Vec<u64>,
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
    Bodies(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")] Vec<Vec<Transaction>>),
    Transactions(Vec<Transaction>),
    /// The responder does not hold what was asked for.
    Unavailable,
    Layouts(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BODIES>")] Vec<Arc<BodyLayout>>),
}

impl Announcement {
    pub fn new(header: Header, transactions: &[Transaction]) -> Self {
        Self { header, layout: BodyLayout::new(transactions).into() }
    }
}
