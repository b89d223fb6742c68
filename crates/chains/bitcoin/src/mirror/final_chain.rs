//! The headers of the final blocks, and of as many of the anchor's ancestors as a node has needed.

use std::sync::Arc;

use pawl_certificate::{BlockId, Hash};
use pawl_store::{Batch, Snapshot, Store, StoreError, StoreResult, Table};

use crate::RawHeader;

const OLDEST_HEADER_KEY: &[u8] = b"bitcoin/oldest-header";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockInfo {
    pub id: BlockId,
    pub header: RawHeader,
    /// The checkpoint that made the block final, or 0 for the anchor and its ancestors.
    pub checkpoint_height: Option<u64>,
    /// Whether the block is final or on the pivot chain.
    pub is_pivot: bool,
}

/// Reads final blocks from a store or a snapshot, on any thread.
#[derive(Clone)]
pub struct FinalBlockReader(Snapshot);

impl FinalBlockReader {
    pub fn new(snapshot: Snapshot) -> Self {
        Self(snapshot)
    }

    pub fn get_by_height(&self, height: u64) -> StoreResult<Option<BlockInfo>> {
        let row: Option<(RawHeader, u64)> =
            self.0.load(Table::FinalHeaders, &height.to_be_bytes())?;
        Ok(row.map(|(header, checkpoint_height)| BlockInfo {
            id: BlockId { height, hash: header.compute_hash() },
            header,
            checkpoint_height: Some(checkpoint_height),
            is_pivot: true,
        }))
    }

    /// Returns `None` for the anchor's ancestors.
    pub fn get_by_hash(&self, hash: &Hash) -> StoreResult<Option<BlockInfo>> {
        match self.0.load(Table::FinalHeights, &hash.0)? {
            Some(height) => self.get_by_height(height),
            None => Ok(None),
        }
    }
}

pub(crate) struct FinalChain {
    store: Arc<dyn Store>,
    pub reader: FinalBlockReader,
    pub anchor: BlockId,
    /// The height of the oldest stored header, and the hash of that block's parent.
    oldest_header: (u64, Hash),
    /// The height down to which headers are fetched (rule B7).
    target_height: u64,
}

impl FinalChain {
    pub fn open(store: Arc<dyn Store>, anchor: BlockId) -> StoreResult<Self> {
        let oldest_header = store.load(Table::Metadata, OLDEST_HEADER_KEY)?;
        Ok(Self {
            oldest_header: oldest_header.unwrap_or((anchor.height + 1, anchor.hash)),
            reader: FinalBlockReader::new(store.clone()),
            target_height: anchor.height,
            store,
            anchor,
        })
    }

    pub fn get_oldest_header_height(&self) -> u64 {
        self.oldest_header.0
    }

    /// Returns the least height for which [`Self::get_hash`] has a result.
    pub fn get_min_height(&self) -> u64 {
        self.oldest_header.0.saturating_sub(1)
    }

    /// `height` is at most that of the newest final block.
    pub fn get_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        let (oldest_height, parent_hash) = self.oldest_header;
        if height < oldest_height {
            return Ok((height + 1 == oldest_height).then_some(parent_hash));
        }
        Ok(Some(self.load_header(height)?.compute_hash()))
    }

    /// Returns the header at a `height` from the oldest stored one to the newest final block.
    pub fn load_header(&self, height: u64) -> StoreResult<RawHeader> {
        let block = self.reader.get_by_height(height)?;
        block.map(|block| block.header).ok_or_else(|| {
            StoreError::corrupt_row(Table::FinalHeaders, &height.to_be_bytes(), "it is missing")
        })
    }

    pub fn add_header(
        &self,
        height: u64,
        header: &RawHeader,
        checkpoint_height: u64,
        batch: &mut Batch,
    ) {
        batch.put(Table::FinalHeaders, &height.to_be_bytes(), &(header, checkpoint_height));
        if height >= self.anchor.height {
            batch.put(Table::FinalHeights, &header.compute_hash().0, &height);
        }
    }

    /// Has the headers of the anchor's ancestors fetched down to `height`.
    pub fn request_ancestors(&mut self, height: u64) {
        self.target_height = self.target_height.min(height);
    }

    /// Returns the newest heights, at most `limit`, whose headers were requested and are not stored.
    pub fn get_missing_heights(&self, limit: u64) -> std::ops::Range<u64> {
        let end = self.oldest_header.0;
        self.target_height.max(end.saturating_sub(limit))..end
    }

    /// Stores the suffix of the consecutive `headers` that leads to the oldest stored one. Returns
    /// whether there is any.
    pub fn add_ancestors(&mut self, headers: &[RawHeader]) -> StoreResult<bool> {
        let (mut batch, previous) = (Batch::default(), self.oldest_header);
        for header in headers.iter().rev() {
            let (height, expected_hash) = self.oldest_header;
            if height > 0 && header.compute_hash() == expected_hash {
                self.add_header(height - 1, header, 0, &mut batch);
                self.oldest_header = (height - 1, header.get_parent_hash());
            }
        }
        if self.oldest_header == previous {
            return Ok(false);
        }
        batch.put(Table::Metadata, OLDEST_HEADER_KEY, &self.oldest_header);
        self.store.write(batch).map(|()| true)
    }
}
