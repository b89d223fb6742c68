//! What the inclusion rules read from a chain.

use std::time::Duration;

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use crate::pivot_time::PivotChain;

/// What a transaction consumes, and a conflicting one consumes too: a sender and a nonce. A chain
/// whose conflicts are not transitive identifies the transaction itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Resource {
    pub owner: [u8; 32],
    pub index: u64,
}

/// A live block, as its parent lists it.
#[derive(Clone, Copy, Debug)]
pub struct ChildBlock {
    pub hash: Hash,
    /// The time since this node stored the block.
    pub age: Duration,
    pub pivot_time: Duration,
}

/// The result of executing a block, and the blocks that it merges, on the state of its parent.
#[derive(Clone, Debug, Default)]
pub struct Consumption {
    /// The resources of the transactions that take effect.
    pub resources: Vec<Resource>,
    /// A lower bound on the template transactions that an honest miner's body executes in this position.
    pub capacity: usize,
    /// The number of transactions that were executed to compute this result.
    pub cost: usize,
}

/// A transaction that a stored block has named, and that an honest block would consume.
#[derive(Clone, Copy, Debug)]
pub struct ExcludedResource {
    pub resource: Resource,
    /// Whether it takes effect on every branch above the base, and a side block holds it.
    pub is_certain: bool,
    /// Whether it counts only because a new side block holds it. Any miner can cause that for a moment.
    pub is_transient: bool,
    /// Whether an honest block consumes it by a reference, and so needs no room for it in its body.
    pub is_referenced: bool,
}

impl From<Resource> for ExcludedResource {
    fn from(resource: Resource) -> Self {
        Self { resource, is_certain: true, is_transient: false, is_referenced: true }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Exclusion {
    /// A resource may occur several times, and the strongest claims then hold.
    pub resources: Vec<ExcludedResource>,
    /// The number of transactions that were visited to compute this result.
    pub cost: usize,
}

/// A chain that brings its transactions up to date on demand.
pub trait InclusionSource {
    /// Returns a counter that grows by one with each block that is live when it is stored.
    fn count_stored_blocks(&self) -> u64;

    /// Returns whether this node is late in processing blocks, by its own measurement.
    fn is_saturated(&self) -> bool {
        false
    }

    /// Asks a chain that validates a side block only on demand to validate the block `hash`, if stored.
    fn request_validation(&mut self, _hash: Hash) {}

    /// Returns the view at the current tip, or `None` while the chain cannot tell what its blocks consume.
    /// The work of one call is bounded, and the caller tries again.
    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>>;
}

/// The live blocks of a chain and the transactions in them.
pub trait InclusionChain {
    fn get_pivot_chain(&self) -> &dyn PivotChain;

    /// Returns the number of resources from which a block may have had no room for another.
    fn get_block_capacity(&self) -> usize {
        usize::MAX
    }

    /// Returns `None` for a block that is not stored.
    fn get_block_height(&self, hash: &Hash) -> StoreResult<Option<u64>>;

    fn find_exclusion(&self, base_height: u64) -> StoreResult<Exclusion>;

    /// Returns whether `resource`, which the exclusion omits, may lack only room in an honest block.
    fn may_lack_room(&self, _resource: &Resource) -> bool {
        false
    }

    /// Returns what the pivot block at `height` consumes. It may be empty for an eligible block.
    fn list_pivot_resources(&self, height: u64) -> StoreResult<Vec<Resource>>;

    /// Returns up to `limit` valid children of a live block or the checkpoint, newest first.
    fn list_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>>;

    /// As [`Self::list_children`], to count work. A chain that validates a side block only on demand
    /// includes those that it has not validated, and starts no validation.
    fn list_stored_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>> {
        self.list_children(parent, limit)
    }

    /// Executes a live block that is off the pivot chain. Parents are executed before their children.
    fn execute_side_block(&mut self, hash: &Hash) -> StoreResult<Consumption>;
}
