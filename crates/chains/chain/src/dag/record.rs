//! The stored formats of the DAG.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, Header};
pub use pawl_finality::pivot_time::Clock;
use pawl_finality::pivot_time::PivotTimer;

/// Version of every format in this file.
pub const STATE_VERSION: u16 = 1;

/// Upper bound on [`Record::mergers`].
pub const MAX_MERGERS: usize = 8;

/// A block's position in this node's arrival order, which is a topological order. Genesis is 0.
pub type Index = u64;

/// Locates a block without a read of its record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub index: Index,
    pub height: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub index: Index,
    pub hash: Hash,
    pub header: Header,
    pub transaction_count: u32,
    pub parent: Index,
    pub references: Vec<Index>,
    /// An ancestor at a skew-binary distance, for ancestor searches in logarithmic time.
    pub jump: Link,
    /// The list of children that were live on arrival.
    pub first_child: Option<Index>,
    pub next_sibling: Option<Index>,
    /// Number of stored blocks that depend on this one. Not maintained once it is final.
    pub dependent_count: u64,
    /// The epoch in ledger order, without the block itself. `None` if it was dead on arrival.
    pub epoch: Option<Vec<Index>>,
    /// The first blocks whose `epoch` holds this one. Complete if shorter than [`MAX_MERGERS`].
    pub mergers: Vec<Link>,
    /// The pivot block whose epoch holds this one; the block itself if it is a pivot block.
    pub pivot_merger: Option<Link>,
    /// Size of the subtree. Maintained off the pivot chain only, for a child of a pivot block.
    pub weight: u64,
    pub first_seen: Clock,
    pub pivot_timer: PivotTimer,
    pub checkpoint_height: Option<u64>,
}

impl Record {
    /// Returns the record of a dead block without links.
    pub fn new(index: Index, hash: Hash, header: Header, first_seen: Clock) -> Self {
        Self {
            index,
            hash,
            header,
            transaction_count: 0,
            parent: 0,
            references: Vec::new(),
            jump: Link::default(),
            first_child: None,
            next_sibling: None,
            dependent_count: 0,
            epoch: None,
            mergers: Vec::new(),
            pivot_merger: None,
            weight: 0,
            first_seen,
            pivot_timer: PivotTimer::default(),
            checkpoint_height: None,
        }
    }

    pub fn create_genesis(chain_id: Hash) -> Self {
        let header = Header {
            version: 0,
            parent_hash: Hash::ZERO,
            height: 0,
            references: Vec::new(),
            transactions_root: Hash::ZERO,
            miner_tag: 0,
            timestamp_ms: 0,
            nonce: 0,
        };
        Self {
            epoch: Some(Vec::new()),
            pivot_merger: Some(Link::default()),
            checkpoint_height: Some(0),
            ..Self::new(0, chain_id, header, 0)
        }
    }

    pub fn get_id(&self) -> BlockId {
        BlockId { height: self.header.height, hash: self.hash }
    }

    pub fn get_link(&self) -> Link {
        Link { index: self.index, height: self.header.height }
    }

    pub fn is_pivot(&self) -> bool {
        self.pivot_merger.is_some_and(|merger| merger.index == self.index)
    }

    pub fn is_final(&self) -> bool {
        self.checkpoint_height.is_some()
    }

    /// Yields the parent, then the references.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = Index> {
        std::iter::once(self.parent).chain(self.references.iter().copied())
    }

    /// Yields the epoch in ledger order, ending with the block itself.
    pub fn iter_epoch(&self) -> impl Iterator<Item = Index> {
        self.epoch.iter().flatten().copied().chain([self.index])
    }
}

/// Written with every batch, so that each prefix of the batches is a consistent DAG.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub version: u16,
    pub clock: Clock,
    pub next_index: Index,
    pub unfinalized_count: u64,
    pub checkpoint: BlockId,
    pub tip: BlockId,
    pub required_block: Option<Hash>,
    /// The pivot chain up to this height leads to a checkpoint or a required block, whatever the weights.
    pub forced_height: u64,
    /// Whether fork choice has to be recomputed: it was deferred, or spilled before it completed.
    pub is_fork_choice_stale: bool,
}

impl State {
    pub fn create_genesis(chain_id: Hash) -> Self {
        let genesis = BlockId { height: 0, hash: chain_id };
        Self {
            version: STATE_VERSION,
            clock: 0,
            next_index: 1,
            unfinalized_count: 0,
            checkpoint: genesis,
            tip: genesis,
            required_block: None,
            forced_height: 0,
            is_fork_choice_stale: false,
        }
    }
}
