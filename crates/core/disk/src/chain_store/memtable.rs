//! The rows of one log file, in memory, with every version of each.

use std::{
    collections::BTreeSet,
    ops::Bound,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use hashbrown::{HashTable, hash_table::Entry};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use pawl_store::StoreResult;

use super::{
    cursor::Cursor,
    files::{FileId, FileReference},
    row::{KeyHasher, Row, TableId, Value, get_key_prefix},
};

/// The keys that a scan visits while it holds the lock that a write needs.
const KEYS_PER_LOCK: usize = 256;
/// The rows that a write inserts before waiting readers get the lock. A checkpoint can have 400,000.
const ROWS_PER_LOCK: usize = 1024;
/// The rows that a scan reads ahead.
const PREFETCH_BYTES: usize = 512;
const NO_PREVIOUS_VERSION: u32 = u32::MAX;

/// A sequence of versions. Each is the offset of the key's previous version, followed by a row.
#[derive(Default)]
struct Arena(Vec<u8>);

impl Arena {
    fn get_key(&self, offset: u32) -> &[u8] {
        Row::decode_key(&self.0[offset as usize + size_of::<u32>()..])
    }

    fn get_row(&self, offset: u32) -> Row<'_> {
        Row::decode(&self.0[offset as usize + size_of::<u32>()..])
    }

    fn get_previous_offset(&self, offset: u32) -> Option<u32> {
        let previous = u32::from_le_bytes(self.0[offset as usize..].as_chunks().0[0]);
        (previous != NO_PREVIOUS_VERSION).then_some(previous)
    }
}

struct Slot {
    /// Lets the hash table grow without reading the arena.
    short_hash: u32,
    newest_offset: u32,
}

/// The hash table uses both the lowest and the highest bits of a hash.
fn widen_hash(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

#[derive(Default)]
struct TableIndex {
    slots: HashTable<Slot>,
    /// The first version of each key, in order of insertion.
    first_offsets: Vec<u32>,
}

pub(super) struct Rows {
    arena: Arena,
    tables: Vec<TableIndex>,
    /// The total length of the values in the log to which newest versions point.
    pub live_value_bytes: u64,
}

impl Rows {
    /// Returns the newest version of `key` among the first `visible_bytes` of the arena.
    fn find_row(
        &self,
        table: TableId,
        key: &[u8],
        key_hash: u64,
        visible_bytes: usize,
    ) -> Option<Row<'_>> {
        let has_key = |slot: &Slot| self.arena.get_key(slot.newest_offset) == key;
        let slots = &self.tables[usize::from(table)].slots;
        let mut offset = slots.find(widen_hash(key_hash as u32), has_key)?.newest_offset;
        while offset as usize >= visible_bytes {
            offset = self.arena.get_previous_offset(offset)?;
        }
        Some(self.arena.get_row(offset))
    }

    /// Returns the newest version of each key of `table`, in key order.
    pub fn sort_rows(&self, table: TableId) -> impl Iterator<Item = Row<'_>> {
        let get_key = |offset| self.arena.get_key(offset);
        let offsets = self.tables[usize::from(table)].slots.iter().map(|slot| slot.newest_offset);
        let mut keys =
            Vec::from_iter(offsets.map(|offset| (get_key_prefix(get_key(offset)), offset)));
        keys.sort_unstable_by(|left, right| {
            left.0.cmp(&right.0).then_with(|| get_key(left.1).cmp(get_key(right.1)))
        });
        keys.into_iter().map(|(_, offset)| self.arena.get_row(offset))
    }
}

pub(super) struct Memtable {
    pub log_file: FileReference,
    hasher: KeyHasher,
    rows: RwLock<Rows>,
    /// The length of the arena after the last complete batch.
    committed_bytes: AtomicUsize,
    /// Built by scans, so that a table that is never scanned pays nothing for order.
    sorted_keys: Vec<Mutex<SortedKeys>>,
}

type SortedKeys = BTreeSet<Box<[u8]>>;

impl Memtable {
    pub fn new(log_number: u64, table_count: usize, hasher: KeyHasher) -> Self {
        let tables = (0..table_count).map(|_| TableIndex::default()).collect();
        Self {
            log_file: Arc::new(FileId::Log(log_number)),
            hasher,
            rows: RwLock::new(Rows { arena: Arena::default(), tables, live_value_bytes: 0 }),
            committed_bytes: AtomicUsize::new(0),
            sorted_keys: (0..table_count).map(|_| Mutex::default()).collect(),
        }
    }

    /// Inserts the rows of one batch, which readers see all at once. Calls must not overlap.
    pub fn insert_rows<'a>(&self, rows: impl Iterator<Item = (TableId, Row<'a>)>) {
        let mut guard = self.rows.write();
        for (row_count, (table, row)) in (1..).zip(rows) {
            if row_count % ROWS_PER_LOCK == 0 {
                RwLockWriteGuard::bump(&mut guard);
            }
            let Rows { arena, tables, live_value_bytes } = &mut *guard;
            let TableIndex { slots, first_offsets } = &mut tables[usize::from(table)];
            let offset = u32::try_from(arena.0.len()).expect("a memtable is smaller than 4 GiB");
            let short_hash = self.hasher.hash_key(row.key) as u32;
            let has_key = |slot: &Slot| arena.get_key(slot.newest_offset) == row.key;
            let entry =
                slots.entry(widen_hash(short_hash), has_key, |slot| widen_hash(slot.short_hash));
            let previous_offset = match entry {
                Entry::Occupied(entry) => {
                    *live_value_bytes -=
                        arena.get_row(entry.get().newest_offset).count_external_bytes();
                    std::mem::replace(&mut entry.into_mut().newest_offset, offset)
                }
                Entry::Vacant(entry) => {
                    entry.insert(Slot { short_hash, newest_offset: offset });
                    first_offsets.push(offset);
                    NO_PREVIOUS_VERSION
                }
            };
            arena.0.extend_from_slice(&previous_offset.to_le_bytes());
            row.encode(&mut arena.0);
            *live_value_bytes += row.count_external_bytes();
        }
        self.committed_bytes.store(guard.arena.0.len(), Ordering::Release);
    }

    /// Returns the length of the complete batches. As `visible_bytes`, it selects the current versions.
    pub fn count_bytes(&self) -> usize {
        self.committed_bytes.load(Ordering::Acquire)
    }

    pub fn get_value(
        &self,
        table: TableId,
        key: &[u8],
        key_hash: u64,
        visible_bytes: usize,
    ) -> Option<Value<Vec<u8>>> {
        Some(self.rows.read().find_row(table, key, key_hash, visible_bytes)?.value.into_owned())
    }

    /// Blocks writes, so it is for a frozen memtable only.
    pub fn lock_rows(&self) -> RwLockReadGuard<'_, Rows> {
        self.rows.read()
    }

    /// Returns a cursor at the first key of `table` that is at least `start`.
    pub fn create_cursor(
        &self,
        table: TableId,
        start: &[u8],
        visible_bytes: usize,
    ) -> MemtableCursor<'_> {
        self.update_sorted_keys(table.into());
        let mut cursor = MemtableCursor {
            memtable: self,
            table,
            visible_bytes,
            rows: Vec::new(),
            offset: 0,
            next_key: Some(start.into()),
        };
        cursor.prefetch_rows();
        cursor
    }

    fn update_sorted_keys(&self, table: usize) {
        let mut keys = self.sorted_keys[table].lock();
        let key_count = self.rows.read().tables[table].first_offsets.len();
        while keys.len() < key_count {
            let rows = self.rows.read();
            let offsets = rows.tables[table].first_offsets[keys.len()..].iter().take(KEYS_PER_LOCK);
            keys.extend(offsets.map(|offset| Box::from(rows.arena.get_key(*offset))));
        }
    }
}

pub(super) struct MemtableCursor<'a> {
    memtable: &'a Memtable,
    table: TableId,
    visible_bytes: usize,
    /// Encoded rows, of which the one at `offset` is current.
    rows: Vec<u8>,
    offset: usize,
    /// The key from which the next prefetch continues.
    next_key: Option<Box<[u8]>>,
}

impl MemtableCursor<'_> {
    fn prefetch_rows(&mut self) {
        self.rows.clear();
        self.offset = 0;
        while self.rows.is_empty()
            && let Some(start) = self.next_key.take()
        {
            let sorted_keys = self.memtable.sorted_keys[usize::from(self.table)].lock();
            let rows = self.memtable.rows.read();
            let mut keys =
                sorted_keys.range::<[u8], _>((Bound::Included(&*start), Bound::Unbounded));
            for key in keys.by_ref().take(KEYS_PER_LOCK) {
                let key_hash = self.memtable.hasher.hash_key(key);
                if let Some(row) = rows.find_row(self.table, key, key_hash, self.visible_bytes) {
                    row.encode(&mut self.rows);
                }
                if self.rows.len() >= PREFETCH_BYTES {
                    break;
                }
            }
            self.next_key = keys.next().cloned();
        }
    }
}

impl Cursor for MemtableCursor<'_> {
    fn get_row(&self) -> Option<Row<'_>> {
        (self.offset < self.rows.len()).then(|| Row::decode(&self.rows[self.offset..]))
    }

    fn advance_row(&mut self) -> StoreResult<()> {
        self.offset += self.get_row().map_or(0, |row| row.count_encoded_bytes());
        if self.offset == self.rows.len() {
            self.prefetch_rows();
        }
        Ok(())
    }
}
