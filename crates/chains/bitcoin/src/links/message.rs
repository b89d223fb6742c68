//! The wire format.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{MESSAGE_COST, Message, RequestId, count_bytes};
use pawl_peers::decode_list;

use super::compact_block::{CompactBlock, MAX_COMPACT_PARTS};
use crate::{RawBlock, RawHeader, RawTransaction, StakeProof};

/// More than the blocks of one checkpoint.
pub const MAX_HEADERS: usize = 4096;
pub const MAX_BLOCKS: usize = 128;
pub const MAX_MESSAGE_TRANSACTIONS: usize = 256;
pub const MAX_LISTED_HASHES: usize = 1 << 14;
/// The driver's limit on a response holds this many of the largest standard transactions.
pub const MAX_REQUESTED_TRANSACTIONS: usize = 64;
/// A larger block is announced, and sent only on request.
pub const MAX_PUSHED_BLOCK_BYTES: usize = 32 << 10;
/// Fits one frame. Only a block with an extension block can be larger.
pub const MAX_PART_BYTES: usize = 4_000_000;
/// Above the largest block with its extension block.
pub const MAX_BLOCK_BYTES: usize = 32 << 20;

/// The estimated time to copy and hash one byte.
const BYTE_COST: Duration = Duration::from_nanos(10);

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum BitcoinMessage {
    /// A block that the sender's node has just stored.
    Block {
        height: u64,
        block: RawBlock,
    },
    /// The same, for a large block.
    Announce {
        block: BlockId,
        parent_hash: Hash,
    },
    Request {
        id: RequestId,
        request: Request,
    },
    Response {
        id: RequestId,
        response: Response,
    },
    /// Transactions that the sender's node has accepted, parents first.
    Transactions(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_MESSAGE_TRANSACTIONS>")]
        Vec<RawTransaction>,
    ),
    /// A proof that the sender has verified.
    StakeProof(StakeProof),
    /// Asks for the transactions of the receiver's template, as [`Self::Transactions`].
    GetTemplate,
    /// Asks for the hashes of the receiver's mempool from the index `offset` on.
    GetMempool {
        offset: u32,
    },
    /// Parents first. Only the last page has fewer than the maximum.
    Mempool(#[borsh(deserialize_with = "decode_list::<_, _, MAX_LISTED_HASHES>")] Vec<Hash>),
    GetTransactions(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_REQUESTED_TRANSACTIONS>")] Vec<Hash>,
    ),
    /// Those of [`Self::GetTransactions`] that the sender's node has, up to 1 MiB.
    RequestedTransactions(
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_REQUESTED_TRANSACTIONS>")]
        Vec<RawTransaction>,
    ),
    /// A large block, which the sender's node may not have validated yet.
    CompactBlock(CompactBlock),
    /// Asks for the compact block `hash` again, with the bytes of the parts at the ascending `part_indexes`.
    GetBlockParts {
        hash: Hash,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_COMPACT_PARTS>")]
        part_indexes: Vec<u16>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Up to `count` headers from `first_height` on, of the chain that ends in `tip`, or else of the
    /// final chain.
    Headers { tip: Option<Hash>, first_height: u64, count: u16 },
    /// A prefix of the blocks `hashes`. `offset` bytes of the first have been received.
    Blocks {
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_BLOCKS>")]
        hashes: Vec<Hash>,
        offset: u32,
    },
}

/// A list is empty if the sender lacks its first item.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Headers(#[borsh(deserialize_with = "decode_list::<_, _, MAX_HEADERS>")] Vec<RawHeader>),
    Blocks(#[borsh(deserialize_with = "decode_list::<_, _, MAX_BLOCKS>")] Vec<RawBlock>),
    /// The next bytes of a first block that does not fit one frame.
    BlockPart {
        bytes: Vec<u8>,
        is_last: bool,
    },
}

impl BitcoinMessage {
    pub(crate) fn is_request(&self) -> bool {
        matches!(
            self,
            Self::Request { .. }
                | Self::GetTemplate
                | Self::GetBlockParts { .. }
                | Self::GetMempool { .. }
                | Self::GetTransactions(_)
        )
    }

    /// Returns the estimated time to handle this message, without the node's (rule S9).
    pub(crate) fn estimate_cost(&self) -> Duration {
        MESSAGE_COST + BYTE_COST * count_bytes(self) as u32
    }
}

impl From<BitcoinMessage> for Message<BitcoinMessage> {
    fn from(message: BitcoinMessage) -> Self {
        Self::Chain(message)
    }
}
