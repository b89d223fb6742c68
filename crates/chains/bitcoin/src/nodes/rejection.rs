//! Records that the enforcing node has found a certified block invalid (rule B26).
//!
//! A rejection alone does not show that: a peer can attach any body to a certified header, and a probe or an
//! operator can have marked a valid block.

use pawl_certificate::{BlockId, Hash};
use pawl_status::RejectedBlock;
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::{error, info};

use super::MARKED_INVALID;

const REJECTION_KEY: &[u8] = b"bitcoin/rejected-block";
/// The prefixes of the results with which a node rejects a block without marking it, for a fault in the header or
/// in a transaction that the header commits to. It checks the Merkle root first.
const UNMARKED_FAULTS: [&str; 8] = [
    "high-hash",
    "bad-diffbits",
    "bad-version",
    "time-too-old",
    "bad-cb-length",
    "bad-txns-inputs-duplicate",
    "bad-txns-txouttotal",
    "bad-txns-vout-negative",
];

pub(crate) struct RejectionRecord {
    /// The block, and the node's reason.
    rejection: Option<(BlockId, String)>,
    /// The newest result other than [`MARKED_INVALID`], which has the reason for a later mark.
    last_result: Option<(Hash, String)>,
    /// The block whose mark pawl has removed last in this session, until it is on the active chain. Until then a
    /// new mark is the node's own verdict.
    reconsidered_block: Option<BlockId>,
}

impl RejectionRecord {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let stored: Option<Option<_>> = store.load(Table::Metadata, REJECTION_KEY)?;
        Ok(Self { rejection: stored.flatten(), last_result: None, reconsidered_block: None })
    }

    pub fn reset_session(&mut self) {
        self.reconsidered_block = None;
    }

    pub fn get_block(&self) -> Option<BlockId> {
        self.rejection.as_ref().map(|(block, _)| *block)
    }

    pub fn describe_block(&self) -> Option<RejectedBlock> {
        let (BlockId { height, hash }, reason) = self.rejection.clone()?;
        Some(RejectedBlock { hash, height, reason })
    }

    /// Takes the node's rejection of the certified `block`. The caller reconsiders a marked one.
    pub fn record_result(
        &mut self,
        store: &dyn Store,
        block: BlockId,
        result: &str,
    ) -> StoreResult<()> {
        let is_invalid = if result == MARKED_INVALID {
            self.reconsidered_block.replace(block) == Some(block)
        } else {
            self.last_result = Some((block.hash, result.into()));
            UNMARKED_FAULTS.iter().any(|prefix| result.starts_with(prefix))
        };
        if !is_invalid || self.rejection.is_some() {
            return Ok(());
        }
        let last_result = self.last_result.take().filter(|(hash, _)| *hash == block.hash);
        let reason = last_result.map_or_else(|| result.into(), |(_, reason)| reason);
        error!(
            hash = %block.hash,
            height = block.height,
            reason,
            "the enforcing node has found a certified block invalid; its rules differ from those of the signers' nodes"
        );
        self.save_rejection(store, Some((block, reason)))
    }

    /// Returns the blocks for which the caller reports [`Self::record_connection`].
    pub fn list_watched_blocks(&self) -> [Option<BlockId>; 2] {
        [self.get_block(), self.reconsidered_block]
    }

    /// Records that the node's active chain has `block`.
    pub fn record_connection(&mut self, store: &dyn Store, block: BlockId) -> StoreResult<()> {
        self.reconsidered_block.take_if(|reconsidered_block| *reconsidered_block == block);
        if self.get_block() != Some(block) {
            return Ok(());
        }
        info!("the enforcing node has connected the certified block that it had rejected");
        self.save_rejection(store, None)
    }

    fn save_rejection(
        &mut self,
        store: &dyn Store,
        rejection: Option<(BlockId, String)>,
    ) -> StoreResult<()> {
        let mut batch = Batch::default();
        batch.put(Table::Metadata, REJECTION_KEY, &rejection);
        (self.rejection, self.reconsidered_block) = (rejection, None);
        store.write(batch)
    }
}
