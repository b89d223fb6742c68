//! The state of one download from one peer.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, Header};
use pawl_chain::Block;
use pawl_gadget::{FetchTable, RETRANSMIT_DELAY};
use pawl_store::StoreResult;

use super::{
    headers::{CheckedHeaders, create_locator},
    partial_bodies::PartialBodies,
};
use crate::{DagMessage, Mirror, Request};

/// A response with bodies is large, and is far more often late than lost.
pub(super) const BODIES_RETRANSMIT_DELAY: Duration = Duration::from_secs(10);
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
    Headers { above_height: u64 },
    /// Another request's delivery of the first missing body, or the time at which this link is overdue.
    Deferral(CheckedHeaders),
    Bodies {
        headers: CheckedHeaders,
        hashes: Vec<Hash>,
        /// Those of a prefix of `hashes`, once their short ids have arrived.
        partial: Option<PartialBodies>,
    },
    /// The missing transactions of an announced block.
    Transactions { header: Arc<Header>, partial: PartialBodies },
    /// The verdict on the body of the first block, or on its `awaited_hashes`.
    Verification(ReceivedBlocks),
}

pub(super) struct ReceivedBlocks {
    /// They match their headers, and are in topological order.
    pub blocks: VecDeque<(Hash, Arc<Block>)>,
    /// The headers that remain after them. `None` for an announced block.
    pub headers: Option<CheckedHeaders>,
    /// The transactions of the first block whose verification for another source has not ended. `None`
    /// until the block waits for such.
    pub awaited_hashes: Option<Vec<Hash>>,
}

impl ReceivedBlocks {
    pub fn from_announced(hash: Hash, block: Arc<Block>) -> Self {
        Self { blocks: [(hash, block)].into(), headers: None, awaited_hashes: None }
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

    /// Lets other downloads request the transactions that this stage waits for.
    pub fn cancel_request(&self, mirror: &mut Mirror) {
        if let Self::Transactions { partial, .. } | Self::Bodies { partial: Some(partial), .. } =
            self
        {
            partial.cancel_request(mirror);
        }
    }

    pub fn get_partial_bodies(&mut self) -> Option<&mut PartialBodies> {
        match self {
            Self::Bodies { partial, .. } => partial.as_mut(),
            Self::Transactions { partial, .. } => Some(partial),
            Self::Headers { .. } | Self::Deferral(_) | Self::Verification(_) => None,
        }
    }

    pub fn has_partial_bodies(&self) -> bool {
        matches!(self, Self::Transactions { .. } | Self::Bodies { partial: Some(_), .. })
    }

    /// Returns the headers whose bodies the download has yet to receive.
    pub fn get_headers(&self) -> Option<&CheckedHeaders> {
        match self {
            Self::Deferral(headers) | Self::Bodies { headers, .. } => Some(headers),
            Self::Verification(received) => received.headers.as_ref(),
            Self::Headers { .. } | Self::Transactions { .. } => None,
        }
    }

    /// Returns the stored blocks that must not be discarded while the download is in this stage.
    pub fn get_dependencies(&self) -> &[Hash] {
        match self {
            Self::Headers { .. } => &[],
            Self::Deferral(headers)
            | Self::Bodies { headers, .. }
            | Self::Verification(ReceivedBlocks { headers: Some(headers), .. }) => {
                &headers.dependencies
            }
            Self::Verification(received) => &received.blocks[0].1.header.references,
            Self::Transactions { header, .. } => &header.references,
        }
    }

    pub fn get_retransmit_delay(&self) -> Duration {
        if matches!(self, Self::Bodies { .. }) { BODIES_RETRANSMIT_DELAY } else { RETRANSMIT_DELAY }
    }
}
