//! The unfinalized blocks that the enforcing node has stored, its active chain, and their timers.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash};
use pawl_finality::pivot_time::{AttestedChain, Clock, PivotChain, PivotTimer};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use crate::RawHeader;

const STATE_KEY: &[u8] = b"bitcoin/tree";

/// What the enforcing node has found out about a stored block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Validity {
    Unknown,
    /// The node has connected it.
    Valid,
    /// The node did not connect it in a probe.
    Invalid,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRecord {
    pub height: u64,
    pub header: RawHeader,
    pub arrival_index: u64,
    pub stored_at: Clock,
    pub timer: PivotTimer,
    pub validity: Validity,
    pub summary: BlockSummary,
}

/// What is known of a block's transactions without reading them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockSummary {
    /// What the block counts against the limit of one checkpoint (rule B10).
    pub weight: u32,
    pub coinbase_receipt_count: u32,
    pub flags: BlockFlags,
}

/// One byte. A record from before the signal existed has only the first bit.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockFlags(u8);

impl BlockFlags {
    pub fn new(has_transactions: bool, has_signal: bool) -> Self {
        Self(u8::from(has_transactions) | u8::from(has_signal) << 1)
    }

    /// Returns whether the block has transactions that its miner did not create.
    pub fn has_transactions(self) -> bool {
        self.0 & 1 != 0
    }

    /// Rule B28.
    pub fn has_signal(self) -> bool {
        self.0 & 2 != 0
    }
}

/// Written with the records that it describes (rule T3).
#[derive(BorshSerialize, BorshDeserialize)]
struct TreeState {
    checkpoint: BlockId,
    base: BlockId,
    clock: Clock,
    next_arrival_index: u64,
}

/// Every record descends from the checkpoint, and is an ancestor or a descendant of the base.
pub(crate) struct BlockTree {
    pub confirmation_delay: Duration,
    pub min_confirmation_count: u64,
    state: TreeState,
    records: BTreeMap<Hash, BlockRecord>,
    ids: BTreeSet<BlockId>,
    /// From the child of the checkpoint to the tip.
    pivot: VecDeque<Hash>,
    /// Blocks that have left the tree, and whose rows remain. Oldest first.
    dead_blocks: BTreeSet<BlockId>,
    /// The blocks off the pivot chain that [`Self::take_side_block`] has not returned since they left it.
    unread_side_blocks: BTreeSet<BlockId>,
    changed_hashes: BTreeSet<Hash>,
    is_state_changed: bool,
    /// The pivot blocks from this height on joined after the newest clock reading.
    first_untimed_height: Option<u64>,
    /// The timers of the pivot blocks from this height on stand still.
    first_suspended_height: Option<u64>,
    is_clock_running: bool,
    /// The newest clock reading, if the clock has run ever since.
    running_since: Option<Duration>,
    /// The number of blocks that have left the pivot chain since [`Self::take_reorg_depth`].
    reorg_depth: u64,
    revision: u64,
}

impl BlockTree {
    pub fn open(store: &dyn Store, anchor: BlockId) -> StoreResult<Self> {
        let initial =
            TreeState { checkpoint: anchor, base: anchor, clock: 0, next_arrival_index: 0 };
        let (state, tip): (TreeState, BlockId) =
            store.load(Table::Metadata, STATE_KEY)?.unwrap_or((initial, anchor));
        let base = state.base;
        let mut tree = Self {
            min_confirmation_count: 1,
            confirmation_delay: Duration::MAX,
            state: TreeState { base: state.checkpoint, ..state },
            records: BTreeMap::new(),
            ids: BTreeSet::new(),
            pivot: VecDeque::new(),
            dead_blocks: BTreeSet::new(),
            unread_side_blocks: BTreeSet::new(),
            changed_hashes: BTreeSet::new(),
            is_state_changed: false,
            first_untimed_height: None,
            first_suspended_height: None,
            is_clock_running: false,
            running_since: None,
            reorg_depth: 0,
            revision: 1,
        };
        let mut rows = Vec::new();
        for (key, value) in store.scan(Table::MirrorBlocks, &[], u32::MAX as usize)? {
            let hash = decode_value(Table::MirrorBlocks, &key, &key)?;
            let record: BlockRecord = decode_value(Table::MirrorBlocks, &key, &value)?;
            rows.push((BlockId { height: record.height, hash }, record));
        }
        rows.sort_unstable_by_key(|(id, _)| *id);
        for (id, record) in rows {
            if tree.find_block(&record.header.get_parent_hash()).is_some() {
                tree.records.insert(id.hash, record);
                tree.ids.insert(id);
            } else {
                tree.dead_blocks.insert(id);
            }
        }
        if let Some(block) = [tip, base].iter().find(|it| tree.find_block(&it.hash).is_none()) {
            let reason = "the block or one of its ancestors is missing";
            return Err(StoreError::corrupt_row(Table::MirrorBlocks, &block.hash.0, reason));
        }
        tree.pivot = tree.list_side_path(tip.hash).1.into();
        tree.unread_side_blocks = tree.iter_blocks(0).filter(|it| !tree.is_pivot(*it)).collect();
        tree.set_base(base);
        // The last process may have ended during a probe.
        tree.suspend_timers(0);
        tree.resume_timers();
        Ok(tree)
    }

    pub fn get_checkpoint(&self) -> BlockId {
        self.state.checkpoint
    }

    /// Returns the newest stored block that is known to be certified or required.
    pub fn get_base(&self) -> BlockId {
        self.state.base
    }

    pub fn get_tip(&self) -> BlockId {
        let BlockId { height, hash } = self.state.checkpoint;
        BlockId {
            height: height + self.pivot.len() as u64,
            hash: *self.pivot.back().unwrap_or(&hash),
        }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_next_arrival_index(&self) -> u64 {
        self.state.next_arrival_index
    }

    pub fn count_blocks(&self) -> usize {
        self.records.len()
    }

    pub fn get_record(&self, hash: &Hash) -> Option<&BlockRecord> {
        self.records.get(hash)
    }

    /// Finds an unfinalized block or the checkpoint.
    pub fn find_block(&self, hash: &Hash) -> Option<BlockId> {
        match self.records.get(hash) {
            Some(record) => Some(BlockId { height: record.height, hash: *hash }),
            None => Some(self.state.checkpoint).filter(|checkpoint| checkpoint.hash == *hash),
        }
    }

    /// Finds the block `hash` if the node has never connected it.
    pub fn find_unconnected(&self, hash: &Hash) -> Option<BlockId> {
        let record = self.records.get(hash).filter(|record| record.validity != Validity::Valid)?;
        Some(BlockId { height: record.height, hash: *hash })
    }

    /// Finds the block `hash` if a new child of it would be admitted (rule B2).
    pub fn find_parent(&self, hash: &Hash) -> Option<BlockId> {
        self.find_block(hash).filter(|parent| parent.height >= self.state.base.height)
    }

    /// Yields the unfinalized blocks from `height` on, in ascending order of height.
    pub fn iter_blocks(&self, height: u64) -> impl Iterator<Item = BlockId> {
        self.ids.range(BlockId { height, hash: Hash::ZERO }..).copied()
    }

    pub fn iter_children(&self, parent: BlockId) -> impl Iterator<Item = (Hash, &BlockRecord)> {
        let blocks = self.iter_blocks(parent.height + 1);
        let blocks = blocks.take_while(move |block| block.height == parent.height + 1);
        let records = blocks.map(|block| (block.hash, &self.records[&block.hash]));
        records.filter(move |(_, record)| record.header.get_parent_hash() == parent.hash)
    }

    /// Returns the children of the block `hash` that the node has connected.
    pub fn list_valid_children(&self, hash: &Hash) -> Vec<Hash> {
        let children = self.find_block(hash).into_iter().flat_map(|it| self.iter_children(it));
        children.filter(|it| it.1.validity == Validity::Valid).map(|(hash, _)| hash).collect()
    }

    /// Returns the block of the pivot chain at `height`, from the checkpoint to the tip.
    pub fn get_pivot_hash(&self, height: u64) -> Option<Hash> {
        match height.checked_sub(self.state.checkpoint.height)? {
            0 => Some(self.state.checkpoint.hash),
            distance => self.pivot.get(usize::try_from(distance - 1).ok()?).copied(),
        }
    }

    pub fn is_pivot(&self, block: BlockId) -> bool {
        self.get_pivot_hash(block.height) == Some(block.hash)
    }

    /// Returns the newest pivot block among the block `hash` and its ancestors, and the blocks that
    /// lead from it to `hash`. [`Self::find_block`] finds `hash`.
    pub fn list_side_path(&self, mut hash: Hash) -> (BlockId, Vec<Hash>) {
        let mut path = Vec::new();
        loop {
            let block = self.find_block(&hash).expect("the tree holds the ancestors of its blocks");
            if self.is_pivot(block) {
                path.reverse();
                return (block, path);
            }
            path.push(hash);
            hash = self.records[&hash].header.get_parent_hash();
        }
    }

    /// Returns the ancestor at `height` of the block `hash`, or that block at its own height.
    pub fn get_ancestor(&self, hash: &Hash, height: u64) -> Option<Hash> {
        let mut block = self.find_block(hash).filter(|block| block.height >= height)?;
        while block.height > height && !self.is_pivot(block) {
            block = self.find_block(&self.records[&block.hash].header.get_parent_hash())?;
        }
        if block.height == height { Some(block.hash) } else { self.get_pivot_hash(height) }
    }

    /// Returns the blocks above the checkpoint up to the block `hash`, which [`Self::find_block`] finds.
    pub fn iter_path(&self, hash: Hash) -> impl Iterator<Item = BlockId> {
        let (fork, side_path) = self.list_side_path(hash);
        let first_height = self.state.checkpoint.height + 1;
        let pivot_path = self.pivot.iter().take((fork.height + 1 - first_height) as usize);
        let hashes = pivot_path.copied().chain(side_path);
        (first_height..).zip(hashes).map(|(height, hash)| BlockId { height, hash })
    }

    /// [`Self::find_parent`] finds the parent of `header`.
    pub fn insert_block(
        &mut self,
        id @ BlockId { height, hash }: BlockId,
        header: RawHeader,
        summary: BlockSummary,
    ) {
        let (arrival_index, stored_at) = (self.state.next_arrival_index, self.state.clock);
        let (timer, validity) = (PivotTimer::default(), Validity::Unknown);
        self.records.insert(
            hash,
            BlockRecord { height, header, arrival_index, stored_at, timer, validity, summary },
        );
        self.ids.insert(id);
        self.dead_blocks.remove(&id);
        self.unread_side_blocks.insert(id);
        self.state.next_arrival_index += 1;
        self.edit_record(hash);
    }

    fn edit_record(&mut self, hash: Hash) -> &mut BlockRecord {
        self.changed_hashes.insert(hash);
        self.revision += 1;
        self.records.get_mut(&hash).expect("the block is in the tree")
    }

    /// Also sets that of the ancestors, if `validity` is `Valid`.
    pub fn set_validity(&mut self, mut hash: Hash, validity: Validity) {
        while self.records.get(&hash).is_some_and(|record| record.validity != validity) {
            let record = self.edit_record(hash);
            record.validity = validity;
            if validity == Validity::Valid {
                hash = record.header.get_parent_hash();
            }
        }
    }

    /// Makes the pivot chain end at `tip`, which is in the tree and on the node's active chain.
    pub fn set_tip(&mut self, tip: BlockId) {
        let (fork, path) = self.list_side_path(tip.hash);
        self.truncate_pivot(fork.height);
        if !path.is_empty() {
            let height = self.first_untimed_height.unwrap_or(u64::MAX).min(fork.height + 1);
            self.first_untimed_height = Some(height);
        }
        let clock = self.state.clock;
        for hash in path {
            let record = self.edit_record(hash);
            record.timer.start_period(clock);
            record.validity = Validity::Valid;
            let height = record.height;
            self.unread_side_blocks.remove(&BlockId { height, hash });
            self.pivot.push_back(hash);
        }
    }

    fn truncate_pivot(&mut self, height: u64) {
        let clock = self.state.clock;
        let hashes = self.pivot.split_off((height - self.state.checkpoint.height) as usize);
        for (height, hash) in (height + 1..).zip(hashes) {
            self.unread_side_blocks.insert(BlockId { height, hash });
            self.edit_record(hash).timer.end_period(clock);
            self.reorg_depth += 1;
        }
    }

    /// Removes the blocks that conflict with `base`, which is in the tree. An older base has no effect.
    pub fn set_base(&mut self, base: BlockId) {
        let old_height = self.state.base.height;
        if base.height <= old_height {
            return;
        }
        let (fork, side_path) = self.list_side_path(base.hash);
        if !side_path.is_empty() {
            self.truncate_pivot(fork.height);
        }
        let mut dead_blocks = Vec::new();
        for block in self.iter_blocks(old_height + 1).take_while(|it| it.height <= base.height) {
            let kept_hash = match block.height.checked_sub(fork.height + 1) {
                Some(index) => Some(side_path[index as usize]),
                None => self.get_pivot_hash(block.height),
            };
            dead_blocks.extend((kept_hash != Some(block.hash)).then_some(block));
        }
        while let Some(block) = dead_blocks.pop() {
            if block.height >= base.height {
                let create_id = |(hash, _)| BlockId { height: block.height + 1, hash };
                dead_blocks.extend(self.iter_children(block).map(create_id));
            }
            self.records.remove(&block.hash);
            self.ids.remove(&block);
            self.unread_side_blocks.remove(&block);
            self.dead_blocks.insert(block);
        }
        (self.state.base, self.is_state_changed) = (base, true);
        self.revision += 1;
    }

    /// Moves the base back to the checkpoint, so that blocks which conflict with it can be stored again.
    pub fn reset_base(&mut self) {
        (self.state.base, self.is_state_changed) = (self.state.checkpoint, true);
        self.revision += 1;
    }

    /// Removes and returns the side block `root`, which is above the base, and its descendants.
    pub fn remove_branch(&mut self, root: BlockId) -> Vec<BlockId> {
        let (mut blocks, mut index) = (vec![root], 0);
        while let Some(&block) = blocks.get(index) {
            blocks.extend(
                self.iter_children(block)
                    .map(|(hash, record)| BlockId { height: record.height, hash }),
            );
            self.records.remove(&block.hash);
            self.ids.remove(&block);
            self.unread_side_blocks.remove(&block);
            index += 1;
        }
        self.revision += 1;
        blocks
    }

    /// Moves the checkpoint to the pivot block `checkpoint`, and returns the heights and headers of the
    /// blocks that become final.
    pub fn set_checkpoint(
        &mut self,
        checkpoint: BlockId,
        batch: &mut Batch,
    ) -> Vec<(u64, RawHeader)> {
        assert!(self.is_pivot(checkpoint), "a checkpoint is ready only on the active chain");
        self.set_base(checkpoint);
        let mut blocks = Vec::new();
        for block in Vec::from_iter(self.iter_path(checkpoint.hash)) {
            self.pivot.pop_front();
            blocks.extend(self.records.remove(&block.hash).map(|it| (it.height, it.header)));
            self.ids.remove(&block);
            batch.delete(Table::MirrorBlocks, &block.hash.0);
        }
        (self.state.checkpoint, self.is_state_changed) = (checkpoint, true);
        self.write_changes(batch);
        blocks
    }

    /// Returns the oldest block that is new off the pivot chain, or has left it since it was last returned.
    pub fn take_side_block(&mut self) -> Option<BlockId> {
        self.unread_side_blocks.pop_first()
    }

    pub fn get_oldest_dead_block(&self) -> Option<BlockId> {
        self.dead_blocks.first().copied()
    }

    /// Returns the oldest block that has left the tree, and adds the deletion of its record to `batch`.
    pub fn pop_dead_block(&mut self, batch: &mut Batch) -> Option<BlockId> {
        let block = self.dead_blocks.pop_first()?;
        self.write_changes(batch);
        batch.delete(Table::MirrorBlocks, &block.hash.0);
        Some(block)
    }

    pub fn take_reorg_depth(&mut self) -> u64 {
        mem::take(&mut self.reorg_depth)
    }

    /// Pivot time passes only while the pivot chain is known to be on the active chain (rule B4).
    pub fn set_clock_running(&mut self, is_running: bool) {
        self.is_clock_running = is_running;
        self.running_since = self.running_since.filter(|_| is_running);
    }

    /// Stops the timers of the pivot blocks from `height` on. The tip must not advance until
    /// [`Self::resume_timers`].
    pub fn suspend_timers(&mut self, height: u64) {
        let (clock, index) =
            (self.state.clock, height.saturating_sub(self.state.checkpoint.height + 1));
        for hash in Vec::from_iter(self.pivot.iter().skip(index as usize).copied()) {
            let timer = &mut self.edit_record(hash).timer;
            timer.end_period(clock);
            // A period that starts in the future adds no time, also after a crash.
            timer.start_period(Clock::MAX);
        }
        self.first_suspended_height = Some(height);
    }

    pub fn resume_timers(&mut self) {
        let heights = [self.first_untimed_height, self.first_suspended_height.take()];
        self.first_untimed_height = heights.into_iter().flatten().min();
    }

    /// `now` was read after every earlier call returned (rule T1).
    pub fn advance_clock(&mut self, now: Duration) {
        let previous = self.running_since.unwrap_or(now);
        self.state.clock += now.saturating_sub(previous).as_nanos() as u64;
        self.running_since = self.is_clock_running.then_some(now.max(previous));
        let (clock, first_height) = (self.state.clock, self.state.checkpoint.height + 1);
        let Some(untimed_height) = self.first_untimed_height.take() else { return };
        for index in untimed_height.saturating_sub(first_height) as usize..self.pivot.len() {
            let hash = self.pivot[index];
            self.changed_hashes.insert(hash);
            self.records.entry(hash).and_modify(|record| record.timer.start_period(clock));
        }
    }

    /// Returns whether a timer or the clock waits for the next [`Self::advance_clock`] to start.
    pub fn has_unstarted_timers(&self) -> bool {
        self.first_untimed_height.is_some() || self.is_clock_running && self.running_since.is_none()
    }

    pub fn get_age(&self, record: &BlockRecord) -> Duration {
        Duration::from_nanos(self.state.clock - record.stored_at)
    }

    pub fn get_pivot_time(&self, hash: &Hash) -> Option<Duration> {
        let record = self.records.get(hash)?;
        let is_pivot = self.is_pivot(BlockId { height: record.height, hash: *hash });
        Some(Duration::from_nanos(record.timer.get_time_ns(self.state.clock, is_pivot)))
    }

    /// Makes the next [`Self::write_changes`] write the clock.
    pub fn save_clock(&mut self) {
        self.is_state_changed = true;
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        if mem::take(&mut self.is_state_changed) || !self.changed_hashes.is_empty() {
            batch.put(Table::Metadata, STATE_KEY, &(&self.state, self.get_tip()));
        }
        for hash in mem::take(&mut self.changed_hashes) {
            if let Some(record) = self.records.get(&hash) {
                batch.put(Table::MirrorBlocks, &hash.0, record);
            }
        }
    }
}

impl PivotChain for BlockTree {
    fn get_confirmation_delay(&self) -> Duration {
        self.confirmation_delay
    }

    fn get_min_confirmation_count(&self) -> u64 {
        self.min_confirmation_count
    }

    fn get_height_range(&self) -> (u64, u64) {
        (self.state.checkpoint.height, self.get_tip().height)
    }

    fn get_timed_block(&self, height: u64) -> StoreResult<(BlockId, Duration)> {
        let hash = self.get_pivot_hash(height).expect("the height is within the pivot chain");
        Ok((BlockId { height, hash }, self.get_pivot_time(&hash).unwrap_or_default()))
    }
}

impl AttestedChain for BlockTree {
    fn get_timed_ancestor(
        &self,
        hash: &Hash,
        height: u64,
    ) -> StoreResult<Option<(Hash, Duration)>> {
        let ancestor = self.get_ancestor(hash, height);
        Ok(ancestor.and_then(|hash| Some((hash, self.get_pivot_time(&hash)?))))
    }

    fn raise_pivot_time(&mut self, height: u64, time: Duration) -> StoreResult<()> {
        let (hash, clock) = (self.get_timed_block(height)?.0.hash, self.state.clock);
        self.edit_record(hash).timer.raise_time(clock, time.as_nanos() as u64);
        Ok(())
    }
}
