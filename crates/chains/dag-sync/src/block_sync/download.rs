//! The state of one download from one peer.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{Block, Transaction};
use pawl_gadget::{FetchTable, RETRANSMIT_DELAY};
use pawl_store::StoreResult;

use super::headers::{CheckedHeaders, create_locator};
use crate::{Announcement, DagMessage, Mirror, Request};

/// A response with bodies is large, and is far more often late than lost.
const BODIES_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
/// A download defers only the offers within this many heights of its own target.
pub(super) const OVERLAP_HEIGHT_RANGE: u64 = 32;

pub(super) type DownloadTable = FetchTable<Download, DagMessage>;

pub(super) struct Download {
    pub target: Target,
    pub stage: Stage,
}

/// The block whose past is downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Target {
    /// A certified pivot block.
    Certified(Hash),
    /// A live block that a proposal or requirement names.
    Needed(Hash),
    /// A block that the peer offers, which must be live.
    Offered(BlockId),
}

/// What a download waits for.
pub(super) enum Stage {
    /// Headers that end above this height.
    Headers {
        above_height: u64,
    },
    Bodies {
        headers: CheckedHeaders,
        hashes: Vec<Hash>,
    },
    /// The transactions for the empty `slots`.
    Transactions {
        announcement: Arc<Announcement>,
        slots: Vec<Option<Transaction>>,
    },
    /// The verdict on the body of the first block.
    Verification(ReceivedBlocks),
}

pub(super) struct ReceivedBlocks {
    /// They match their headers, and are in topological order.
    pub blocks: VecDeque<(Hash, Block)>,
    /// The headers that remain after them. `None` for an announced block.
    pub headers: Option<CheckedHeaders>,
}

impl ReceivedBlocks {
    pub fn from_announced(hash: Hash, block: Block) -> Self {
        Self { blocks: [(hash, block)].into(), headers: None }
    }
}

impl Target {
    pub fn get_hash(self) -> Hash {
        match self {
            Self::Certified(hash) | Self::Needed(hash) | Self::Offered(BlockId { hash, .. }) => {
                hash
            }
        }
    }

    /// Returns whether this is an offer so far above the tip that no download near the tip brings its past.
    pub fn is_distant(self, mirror: &Mirror) -> bool {
        matches!(self, Self::Offered(it) if it.height > mirror.dag.get_tip().height + OVERLAP_HEIGHT_RANGE)
    }
}

impl Stage {
    /// Asks for the next epochs toward `target`, after the stored block `hint` if it is on the way.
    pub fn request_epochs(
        mirror: &Mirror,
        target: Hash,
        hint: Option<BlockId>,
    ) -> StoreResult<(Self, Request)> {
        let stage = Self::Headers { above_height: hint.map_or(0, |hint| hint.height) };
        Ok((stage, Request::Epochs { target, locator: create_locator(&mirror.dag, hint)? }))
    }

    /// Asks for the transactions of the announced block `hash` that the mempool lacks.
    pub fn request_transactions(
        mirror: &Mirror,
        hash: Hash,
        announcement: Arc<Announcement>,
    ) -> (Self, Request) {
        let find_transaction =
            |short_id: &u64| mirror.mempool.find_by_short_id(&mirror.dag, *short_id);
        let slots = Vec::from_iter(announcement.short_ids.iter().map(find_transaction));
        let indexes = (0..).zip(&slots).filter(|(_, slot)| slot.is_none()).map(|(index, _)| index);
        let request = Request::BlockTransactions { hash, indexes: indexes.collect() };
        (Self::Transactions { announcement, slots }, request)
    }

    /// Returns the stored blocks that must not be discarded while the download is in this stage.
    pub fn get_dependencies(&self) -> &[Hash] {
        match self {
            Self::Headers { .. } => &[],
            Self::Bodies { headers, .. }
            | Self::Verification(ReceivedBlocks { headers: Some(headers), .. }) => {
                &headers.dependencies
            }
            Self::Verification(received) => &received.blocks[0].1.header.references,
            Self::Transactions { announcement, .. } => &announcement.header.references,
        }
    }

    pub fn get_retransmit_delay(&self) -> Duration {
        if matches!(self, Self::Bodies { .. }) { BODIES_RETRANSMIT_DELAY } else { RETRANSMIT_DELAY }
    }
}
