//! The download of headers from one peer (rule S5).

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{FetchTable, RETRANSMIT_DELAY};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::headers::create_locator;
use crate::{Context, DagMessage, Mirror, Request};

/// A download defers only the offers within this many heights of its own target.
pub(super) const OVERLAP_HEIGHT_RANGE: u64 = 32;

pub(super) type DownloadTable = FetchTable<Download, DagMessage>;

#[derive(Clone, Copy)]
pub(super) struct Download {
    pub target: Target,
    /// A known block on the way to the target. The next headers must end above it.
    pub hint: Option<BlockId>,
}

/// The block whose past is downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Target {
    /// The pivot block of the checkpoint at a height.
    Certified { hash: Hash, checkpoint_height: u64 },
    /// A live block that a proposal or requirement names.
    Needed(Hash),
    /// A block that the peer offers, which must be live.
    Offered(BlockId),
}

impl Target {
    pub fn get_hash(self) -> Hash {
        match self {
            Self::Certified { hash, .. }
            | Self::Needed(hash)
            | Self::Offered(BlockId { hash, .. }) => hash,
        }
    }

    /// Returns whether this is an offer so far above the tip that no download near the tip brings its past.
    pub fn is_distant(self, mirror: &Mirror) -> bool {
        matches!(self, Self::Offered(it) if it.height > mirror.dag.get_tip().height + OVERLAP_HEIGHT_RANGE)
    }
}

impl Download {
    /// Asks `connection` for the next epochs toward the target.
    pub fn request_epochs(
        self,
        context: &mut Context,
        mirror: &Mirror,
        downloads: &mut DownloadTable,
        connection: ConnectionId,
    ) -> StoreResult<()> {
        let (target, locator) = (self.target.get_hash(), create_locator(&mirror.dag, self.hint)?);
        let request = Request::Epochs { target, locator };
        let create_request = |id| DagMessage::Request { id, request }.into();
        downloads.send_request(context, connection, self, RETRANSMIT_DELAY, create_request);
        Ok(())
    }
}
