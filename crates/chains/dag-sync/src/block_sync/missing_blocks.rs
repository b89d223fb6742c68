//! The blocks whose headers this node has checked and that it has not stored, and the links that hold them.
//!
//! Each dependency of a block here is stored or here too, and a link that holds a block holds its past. A block
//! without a body stays for as long as a link holds it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pawl_certificate::{Hash, Header};
use pawl_chain::batch::BodyLayout;
use pawl_chain::{Transaction, compute_transactions_root};
use pawl_peers::ConnectionId;

use crate::fetch::{Need, TRANSFER_BYTES};

pub(super) struct MissingBlock {
    pub header: Arc<Header>,
    /// Greater than that of each block in its past.
    pub sequence: u64,
    pub need: Need,
    /// Whether it is in the past of a certified block, which a quorum has verified (rule S6).
    pub is_certified: bool,
    /// Whether its parent chain passed through the checkpoint when that was last known.
    pub is_live: bool,
    /// Whether a link has offered it or the voter needs it, so that it is announced once it is stored.
    pub is_target: bool,
    /// As the first link has claimed it.
    pub transaction_count: u32,
    /// The first that a link has supplied, for the links that have supplied none.
    pub layout: Option<Arc<BodyLayout>>,
    /// It matches the header, and is valid or certified.
    pub body: Option<ReceivedBody>,
    pub holders: BTreeSet<ConnectionId>,
    dependents: Vec<Hash>,
}

pub(super) struct ReceivedBody {
    pub transactions: Vec<Transaction>,
    pub source: ConnectionId,
}

/// The blocks of one link.
#[derive(Default)]
struct Holder {
    /// Those beyond its lookahead, by need and sequence.
    waiting: BTreeMap<(Need, u64), Hash>,
    /// The others, with the size that each adds to `scheduled_bytes`.
    scheduled: BTreeMap<Hash, usize>,
    /// By [`Need`].
    scheduled_bytes: [usize; 2],
}

#[derive(Default)]
pub(super) struct MissingBlocks {
    blocks: BTreeMap<Hash, MissingBlock>,
    holders: BTreeMap<ConnectionId, Holder>,
    /// The blocks that have a body and a stored past, by sequence.
    storable: BTreeMap<u64, Hash>,
    next_sequence: u64,
    /// The links that may be able to schedule a further block.
    pub changed_links: BTreeSet<ConnectionId>,
}

impl MissingBlock {
    pub fn estimate_bytes(&self) -> usize {
        TRANSFER_BYTES * self.transaction_count.max(1) as usize
    }
}

impl Holder {
    fn remove_block(&mut self, hash: &Hash, block: &MissingBlock) {
        self.waiting.remove(&(block.need, block.sequence));
        self.scheduled_bytes[block.need as usize] -= self.scheduled.remove(hash).unwrap_or(0);
    }
}

impl MissingBlocks {
    pub fn get(&self, hash: &Hash) -> Option<&MissingBlock> {
        self.blocks.get(hash)
    }

    pub fn get_mut(&mut self, hash: &Hash) -> Option<&mut MissingBlock> {
        self.blocks.get_mut(hash)
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.blocks.contains_key(hash)
    }

    pub fn is_held_by(&self, hash: &Hash, connection: ConnectionId) -> bool {
        self.get(hash).is_some_and(|block| block.holders.contains(&connection))
    }

    pub fn has_missing_past(&self, hash: &Hash) -> bool {
        self.get(hash)
            .is_some_and(|block| block.header.iter_dependencies().any(|it| self.contains(it)))
    }

    pub fn iter_holders(&self) -> impl Iterator<Item = ConnectionId> {
        self.holders.keys().copied()
    }

    /// Returns the number of blocks that `connection` holds.
    pub fn count_blocks(&self, connection: ConnectionId) -> usize {
        self.holders.get(&connection).map_or(0, |it| it.waiting.len() + it.scheduled.len())
    }

    /// Returns the stored blocks that those here depend on.
    pub fn iter_stored_dependencies(&self) -> impl Iterator<Item = &Hash> {
        let dependencies = self.blocks.values().flat_map(|block| block.header.iter_dependencies());
        dependencies.filter(|hash| !self.contains(hash))
    }

    /// Adds a new block that `connection` holds. Each dependency must be stored or here.
    pub fn insert_block(
        &mut self,
        connection: ConnectionId,
        (hash, header): (Hash, Arc<Header>),
        transaction_count: u32,
        is_live: bool,
    ) {
        for dependency in header.iter_dependencies() {
            self.blocks.entry(*dependency).and_modify(|block| block.dependents.push(hash));
        }
        let is_empty = header.transactions_root == compute_transactions_root(&[]);
        let block = MissingBlock {
            header,
            sequence: self.next_sequence,
            need: Need::Block,
            is_certified: false,
            is_live,
            is_target: false,
            transaction_count,
            layout: None,
            body: None,
            holders: BTreeSet::new(),
            dependents: Vec::new(),
        };
        self.next_sequence += 1;
        self.blocks.insert(hash, block);
        self.add_holder(connection, hash);
        if is_empty {
            self.set_body(hash, ReceivedBody { transactions: Vec::new(), source: connection });
        }
    }

    /// Records that `connection` holds the block `hash`, and so its past.
    pub fn add_holder(&mut self, connection: ConnectionId, hash: Hash) {
        let mut hashes = vec![hash];
        while let Some(hash) = hashes.pop() {
            if let Some(block) = self.blocks.get_mut(&hash)
                && block.holders.insert(connection)
            {
                let holder = self.holders.entry(connection).or_default();
                holder.waiting.insert((block.need, block.sequence), hash);
                self.changed_links.insert(connection);
                hashes.extend(block.header.iter_dependencies());
            }
        }
    }

    pub fn mark_target(&mut self, hash: &Hash) {
        self.blocks.entry(*hash).and_modify(|block| block.is_target = true);
    }

    /// Gives the block `hash` and its past [`Need::Finality`]. Their links schedule them again.
    pub fn raise_need(&mut self, hash: Hash, is_certified: bool) {
        let mut hashes = vec![hash];
        while let Some(hash) = hashes.pop() {
            let Some(block) = self.blocks.get_mut(&hash) else { continue };
            if block.need != Need::Finality {
                for connection in &block.holders {
                    let holder = self.holders.get_mut(connection).expect("it holds this block");
                    holder.remove_block(&hash, block);
                    holder.waiting.insert((Need::Finality, block.sequence), hash);
                }
                self.changed_links.extend(&block.holders);
            } else if block.is_certified >= is_certified {
                continue;
            }
            (block.need, block.is_certified) = (Need::Finality, is_certified);
            hashes.extend(block.header.iter_dependencies());
        }
    }

    /// Returns the next block of `connection`, unless its earlier ones of that need have `lookahead_bytes`.
    pub fn schedule_block(
        &mut self,
        connection: ConnectionId,
        lookahead_bytes: usize,
    ) -> Option<Hash> {
        let holder = self.holders.get_mut(&connection)?;
        let entry = holder.waiting.first_entry()?;
        let scheduled_bytes = &mut holder.scheduled_bytes[entry.key().0 as usize];
        let hash = (*scheduled_bytes < lookahead_bytes).then(|| entry.remove())?;
        let byte_count = self.blocks[&hash].estimate_bytes();
        *scheduled_bytes += byte_count;
        holder.scheduled.insert(hash, byte_count);
        Some(hash)
    }

    /// Replaces the claimed size of the block `hash` by that of the body that `connection` has delivered.
    /// Returns the size of that link's scheduled blocks with the same need.
    pub fn correct_size(
        &mut self,
        connection: ConnectionId,
        hash: &Hash,
        transaction_count: usize,
    ) -> usize {
        let Some(block) = self.blocks.get_mut(hash) else { return 0 };
        block.transaction_count = transaction_count as u32;
        let Some(holder) = self.holders.get_mut(&connection) else { return 0 };
        let scheduled_bytes = &mut holder.scheduled_bytes[block.need as usize];
        if let Some(byte_count) = holder.scheduled.get_mut(hash) {
            *scheduled_bytes = *scheduled_bytes - *byte_count + block.estimate_bytes();
            *byte_count = block.estimate_bytes();
        }
        *scheduled_bytes
    }

    /// Does nothing if the block `hash` is not here or has a body.
    pub fn set_body(&mut self, hash: Hash, body: ReceivedBody) {
        if let Some(block) = self.blocks.get_mut(&hash) {
            block.body.get_or_insert(body);
            self.check_storable(hash);
        }
    }

    fn check_storable(&mut self, hash: Hash) {
        if let Some(block) = self.blocks.get(&hash)
            && block.body.is_some()
            && !self.has_missing_past(&hash)
        {
            self.storable.insert(block.sequence, hash);
        }
    }

    /// Returns the oldest block that has a body and a stored past.
    pub fn find_storable_block(&self) -> Option<Hash> {
        self.storable.values().next().copied()
    }

    fn take_block(&mut self, hash: &Hash) -> Option<MissingBlock> {
        let block = self.blocks.remove(hash)?;
        self.storable.remove(&block.sequence);
        for connection in &block.holders {
            let holder = self.holders.get_mut(connection).expect("it holds this block");
            holder.remove_block(hash, &block);
            if holder.waiting.is_empty() && holder.scheduled.is_empty() {
                self.holders.remove(connection);
            }
        }
        self.changed_links.extend(&block.holders);
        Some(block)
    }

    /// Removes the block `hash`, which is now stored. Unless it `is_live`, its descendants are dead too.
    pub fn remove_stored_block(&mut self, hash: &Hash, is_live: bool) -> Option<MissingBlock> {
        let mut dead_hashes = Vec::from_iter((!is_live).then_some(*hash));
        while let Some(dead_hash) = dead_hashes.pop() {
            let block = self.blocks.get_mut(&dead_hash)?;
            if std::mem::take(&mut block.is_live) {
                let is_child =
                    |it: &Hash| self.get(it).is_some_and(|it| it.header.parent_hash == dead_hash);
                dead_hashes
                    .extend(self.blocks[&dead_hash].dependents.iter().copied().filter(is_child));
            }
        }
        let block = self.take_block(hash)?;
        block.dependents.iter().for_each(|dependent| self.check_storable(*dependent));
        Some(block)
    }

    /// Removes the block `hash`, and all that have it in their past.
    pub fn remove_with_dependents(&mut self, hash: Hash) {
        let mut hashes = vec![hash];
        while let Some(hash) = hashes.pop() {
            let Some(block) = self.take_block(&hash) else { continue };
            for dependency in block.header.iter_dependencies() {
                self.blocks
                    .entry(*dependency)
                    .and_modify(|it| it.dependents.retain(|it| *it != hash));
            }
            hashes.extend(block.dependents);
        }
    }

    /// Forgets that `connection` holds any block. One that no link holds stays only if it has a body or
    /// `is_verifying`.
    pub fn remove_holder(
        &mut self,
        connection: ConnectionId,
        is_verifying: impl Fn(&Hash) -> bool,
    ) {
        let Some(Holder { waiting, scheduled, .. }) = self.holders.remove(&connection) else {
            return;
        };
        let mut hashes = Vec::from_iter(waiting.into_values().chain(scheduled.into_keys()));
        hashes.retain(|hash| {
            let block = self.blocks.get_mut(hash).expect("a link holds only blocks that are here");
            block.holders.remove(&connection);
            block.holders.is_empty() && block.body.is_none() && !is_verifying(hash)
        });
        hashes.into_iter().for_each(|hash| self.remove_with_dependents(hash));
    }
}
