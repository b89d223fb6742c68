//! A run: an immutable file with one tree of sorted blocks per table.
//!
//! A row of an index block has the last key of a child block and its [`Extent`]. The footer has the
//! extents of the roots, and the manifest that of the footer. So every read, also one that finds no
//! row, is verified along a chain of checksums from the manifest.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::StoreResult;
use quick_cache::{Weighter, sync::Cache};
use rustix::fs::OFlags;

use super::{
    block::Block,
    cursor::Cursor,
    files::{Directory, Extent, FileId, FileReference},
    row::{Row, TableId, Value},
};

#[derive(Clone)]
pub(super) struct BlockWeighter;

impl Weighter<(u64, u64), Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &(u64, u64), block: &Arc<Block>) -> u64 {
        block.count_bytes() as u64
    }
}

/// What reading a run needs.
pub(super) struct BlockSource {
    pub directory: Directory,
    /// Index blocks by run number and offset. The operating system caches the data blocks.
    pub cache: Cache<(u64, u64), Arc<Block>, BlockWeighter>,
}

impl BlockSource {
    pub fn new(directory: Directory, cache_bytes: u64) -> Self {
        // So low an estimate of the item count selects a single shard.
        Self { directory, cache: Cache::with_weighter(32, cache_bytes, BlockWeighter) }
    }

    /// Evicts the blocks of all runs but `live_runs`. Otherwise those of merged runs would fill the
    /// cache of a quiet node, over hours.
    pub fn evict_obsolete_blocks(&self, live_runs: &[Arc<Run>]) {
        self.cache.retain(|(number, _), _| live_runs.iter().any(|it| it.pointer.number == *number));
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RunPointer {
    pub number: u64,
    pub footer: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Tree {
    pub root: Extent,
    /// The number of index levels. Data blocks have level 0.
    pub root_level: u8,
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
}

/// The size of a file that holds values, and how much of it the rows of a run point to.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ValueFileUsage {
    pub file_bytes: u64,
    pub live_bytes: u64,
}

impl ValueFileUsage {
    /// Returns whether a merge copies the live values out of the file.
    pub fn is_mostly_garbage(&self) -> bool {
        self.live_bytes < self.file_bytes / 2
    }
}

/// Each value file belongs to one run.
pub(super) type ValueFiles = BTreeMap<FileReference, ValueFileUsage>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Footer {
    pub trees: BTreeMap<TableId, Tree>,
    pub value_files: ValueFiles,
    /// The size of the rows and values in older runs that this run's tombstones hide.
    #[borsh(deserialize_with = "read_optional_count")]
    pub hidden_bytes: u64,
}

/// A footer of format version 2 ends before this field.
fn read_optional_count(reader: &mut impl Read) -> io::Result<u64> {
    u64::deserialize_reader(&mut reader.chain(io::repeat(0)))
}

pub(super) struct Run {
    pub pointer: RunPointer,
    pub footer: Footer,
    reference: FileReference,
    file: File,
}

fn decode_child(row: Row) -> Extent {
    let Value::Inline(bytes) = row.value else { unreachable!("an index row has an inline value") };
    borsh::from_slice(bytes).expect("the block passed its checksum")
}

impl Run {
    pub fn open(directory: &Directory, pointer: RunPointer) -> StoreResult<Self> {
        let id = FileId::Run(pointer.number);
        let file = directory.open_file(id, OFlags::RDONLY)?;
        let footer = borsh::from_slice(&directory.read_extent(id, &file, pointer.footer)?)
            .map_err(|error| directory.create_corruption_error(id, error))?;
        Ok(Self { pointer, footer, reference: Arc::new(id), file })
    }

    /// Excludes the value files.
    pub fn count_bytes(&self) -> u64 {
        self.pointer.footer.offset + u64::from(self.pointer.footer.length)
    }

    /// Includes the value files.
    pub fn count_disk_bytes(&self) -> u64 {
        self.count_bytes() + self.footer.value_files.values().map(|it| it.file_bytes).sum::<u64>()
    }

    /// Returns how much of the disk's space this run would free in merges with all older ones.
    pub fn count_garbage_bytes(&self) -> u64 {
        let files = self.footer.value_files.values().filter(|usage| usage.is_mostly_garbage());
        self.footer.hidden_bytes + files.map(|it| it.file_bytes - it.live_bytes).sum::<u64>()
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &FileReference> {
        self.footer.value_files.keys().chain([&self.reference])
    }

    fn load_block(
        &self,
        source: &BlockSource,
        extent: Extent,
        level: u8,
    ) -> StoreResult<Arc<Block>> {
        let cache_key = (self.pointer.number, extent.offset);
        if level > 0
            && let Some(block) = source.cache.get(&cache_key)
        {
            return Ok(block);
        }
        let bytes = source.directory.read_extent(*self.reference, &self.file, extent)?;
        let mut block = Block::new(bytes);
        if level == 0 {
            return Ok(Arc::new(block));
        }
        block.index_key_prefixes();
        let block = Arc::new(block);
        source.cache.insert(cache_key, block.clone());
        Ok(block)
    }

    fn get_value(
        &self,
        source: &BlockSource,
        table: TableId,
        key: &[u8],
        key_hash: u64,
    ) -> StoreResult<Option<Value<Vec<u8>>>> {
        let has_key_in_range =
            |tree: &&Tree| (&tree.first_key[..]..=&tree.last_key[..]).contains(&key);
        let Some(tree) = self.footer.trees.get(&table).filter(has_key_in_range) else {
            return Ok(None);
        };
        let mut extent = tree.root;
        for level in (1..=tree.root_level).rev() {
            let block = self.load_block(source, extent, level)?;
            if !block.may_contain(key_hash) {
                return Ok(None);
            }
            let row = block.get_row(block.find_lower_bound(key));
            extent = decode_child(row.expect("the key is at most the block's last key"));
        }
        let block = self.load_block(source, extent, 0)?;
        let row = block.get_row(block.find_lower_bound(key));
        Ok(row.filter(|row| row.key == key).map(|row| row.value.into_owned()))
    }

    /// Returns a cursor at the first key of `table` that is at least `start`, if there is one.
    fn create_cursor<'a>(
        &'a self,
        source: &'a BlockSource,
        table: TableId,
        start: &[u8],
    ) -> StoreResult<Option<RunCursor<'a>>> {
        let Some(tree) = self.footer.trees.get(&table).filter(|tree| start <= &tree.last_key[..])
        else {
            return Ok(None);
        };
        let mut cursor =
            RunCursor { run: self, source, root_level: tree.root_level, path: Vec::new() };
        cursor.descend_tree(tree.root, start)?;
        Ok(Some(cursor))
    }
}

/// Returns the value of `key` in the first of `runs` that has a row for it.
pub(super) fn find_value(
    runs: &[Arc<Run>],
    source: &BlockSource,
    table: TableId,
    key: &[u8],
    key_hash: u64,
) -> StoreResult<Value<Vec<u8>>> {
    let value = runs.iter().find_map(|run| run.get_value(source, table, key, key_hash).transpose());
    value.unwrap_or(Ok(Value::Tombstone))
}

/// Returns a cursor for each of `runs` that has a key in `table` that is at least `start`.
pub(super) fn create_cursors<'a>(
    runs: &'a [Arc<Run>],
    source: &'a BlockSource,
    table: TableId,
    start: &[u8],
) -> StoreResult<Vec<Box<dyn Cursor + 'a>>> {
    let cursors = runs.iter().filter_map(|run| run.create_cursor(source, table, start).transpose());
    cursors.map(|cursor| Ok(Box::new(cursor?) as Box<dyn Cursor>)).collect()
}

struct RunCursor<'a> {
    run: &'a Run,
    source: &'a BlockSource,
    root_level: u8,
    /// A block and a row index for each level, from the root down. Empty after the last row.
    path: Vec<(Arc<Block>, usize)>,
}

impl RunCursor<'_> {
    /// Extends the path through `extent` to the first key that is at least `start`.
    fn descend_tree(&mut self, mut extent: Extent, start: &[u8]) -> StoreResult<()> {
        for level in (0..=self.root_level - self.path.len() as u8).rev() {
            let block = self.run.load_block(self.source, extent, level)?;
            let index = block.find_lower_bound(start);
            if level > 0 {
                extent = decode_child(block.get_row(index).expect("start is at most the last key"));
            }
            self.path.push((block, index));
        }
        Ok(())
    }
}

impl Cursor for RunCursor<'_> {
    fn get_row(&self) -> Option<Row<'_>> {
        self.path.last().and_then(|(block, index)| block.get_row(*index))
    }

    fn advance_row(&mut self) -> StoreResult<()> {
        let mut is_data_block = true;
        while let Some((block, index)) = self.path.last_mut() {
            *index += 1;
            match block.get_row(*index) {
                Some(_) if is_data_block => break,
                Some(row) => {
                    let child = decode_child(row);
                    return self.descend_tree(child, &[]);
                }
                None => {
                    self.path.pop();
                    is_data_block = false;
                }
            }
        }
        Ok(())
    }
}
