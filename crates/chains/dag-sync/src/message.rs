//! The wire format of blocks and transactions.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::Transaction;
use pawl_gadget::{Message, RequestId};
use pawl_peers::decode_list;

/// Upper bound on the entries of a locator.
pub const MAX_LOCATOR_BLOCKS: usize = 80;
/// Upper bound on the bodies of one request or response.
pub const MAX_BODIES: usize = 2048;
/// At most 1.7 KiB each, so one `Transactions` message stays below half a frame.
pub const MAX_MESSAGE_TRANSACTIONS: usize = 1024;

/// A lookup and a node of the transactions root.
const SHORT_ID_COST: Duration = Duration::from_nanos(200);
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
}

impl DagMessage {
    /// Returns the estimated time to look up the items of this message, without verification (rule S9).
    pub(crate) fn estimate_cost(&self) -> Duration {
        let (item_cost, item_count) = match self {
            Self::Announce(announcement) => (SHORT_ID_COST, announcement.short_ids.len()),
            Self::Transactions(transactions)
            | Self::Response { response: Response::BlockTransactions(transactions), .. } => {
                (TRANSACTION_COST, transactions.len())
            }
            Self::Response { response: Response::Headers(headers), .. } => {
                (HEADER_COST, headers.len())
            }
            Self::Response { response: Response::Bodies(bodies), .. } => {
                (TRANSACTION_COST, bodies.iter().map(Vec::len).sum())
            }
            Self::Request { .. } | Self::Response { .. } => (Duration::ZERO, 0),
        };
        pawl_gadget::MESSAGE_COST + item_cost * item_count as u32
    }
}

impl From<DagMessage> for Message<DagMessage> {
    fn from(message: DagMessage) -> Self {
        Self::Chain(message)
    }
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
