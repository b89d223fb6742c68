//! Defers small writes, so that they reach their B-trees together and in key order.
//!
//! Written directly, each row dirties a page of its own at every commit. Here a batch appends one
//! row to a log table and updates a map. The map is frozen now and then, and later batches each move
//! a part of it to the tables; its log is deleted once it is empty. All of this happens inside the
//! store's transactions, so the tables with the log replayed over them always hold a prefix of the
//! batches.

use std::{
    array,
    collections::BTreeMap,
    mem,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Table, Write};

use crate::{database::Result, tables::Tables};

/// A larger value fills pages by itself, and goes straight to its table.
const MAX_BUFFERED_VALUE_BYTES: usize = 2048;
/// Hashes and addresses fit. A longer key goes straight to its table.
const MAX_BUFFERED_KEY_BYTES: usize = 32;
/// The memory of a map entry beyond its value.
const ENTRY_OVERHEAD_BYTES: usize = 104;
/// The age at which the map is frozen. It makes memory proportional to the write rate.
const MAX_GENERATION_AGE: Duration = Duration::from_secs(30);
/// The amount of writes at which the map is frozen. Bounds the memory of both maps together, and
/// half of what a restart replays.
const MAX_GENERATION_BYTES: usize = 64 << 20;
/// A batch moves as much as it adds, and at least this much.
const MIN_MOVED_BYTES: usize = 4096;

/// Returns how much of one generation a table may take; further writes go straight to it. A peer
/// decides how many blocks arrive at once, and most of their rows are adjacent and share pages.
fn get_table_limit(table: Table) -> usize {
    match table {
        Table::Blocks
        | Table::Bodies
        | Table::Pivot
        | Table::UnmergedBlocks
        | Table::LatestRecords
        | Table::LatestBlocks => 256 << 10,
        Table::BlockIndex => 2 << 20,
        _ => usize::MAX,
    }
}

/// What the log holds for a write, after the table's name and the key.
#[derive(BorshSerialize, BorshDeserialize)]
enum LoggedWrite {
    /// `None` deletes the key.
    Buffered(Option<Box<[u8]>>),
    /// The table has the value, and earlier entries for the key must not hide it.
    Direct,
}

/// A key held inline, so that a search follows no pointer per comparison. Sorts as its bytes do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ShortKey {
    /// Big-endian, padded with zeros.
    words: [u64; MAX_BUFFERED_KEY_BYTES / 8],
    length: usize,
}

impl ShortKey {
    /// Keeps the first `MAX_BUFFERED_KEY_BYTES` of `key`.
    fn from_prefix(key: &[u8]) -> Self {
        let (mut bytes, length) =
            ([0; MAX_BUFFERED_KEY_BYTES], key.len().min(MAX_BUFFERED_KEY_BYTES));
        bytes[..length].copy_from_slice(&key[..length]);
        Self {
            words: array::from_fn(|index| u64::from_be_bytes(bytes.as_chunks().0[index])),
            length,
        }
    }

    fn new(key: &[u8]) -> Option<Self> {
        (key.len() <= MAX_BUFFERED_KEY_BYTES).then(|| Self::from_prefix(key))
    }

    fn write_value(self, tables: &Tables, table: Table, value: Option<&[u8]>) -> Result<()> {
        let bytes = self.words.map(u64::to_be_bytes);
        tables.write_value(table, &bytes.as_flattened()[..self.length], value)
    }
}

type Map = BTreeMap<ShortKey, Option<Box<[u8]>>>;

fn create_maps() -> Vec<Map> {
    vec![Map::new(); Table::ALL.len()]
}

fn measure_entry(value: Option<&[u8]>) -> usize {
    ENTRY_OVERHEAD_BYTES + value.map_or(0, <[u8]>::len)
}

/// Borrows a Borsh string or byte list from the front of `bytes`.
fn split_field<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = u32::deserialize(bytes)? as usize;
    Ok(bytes.split_off(..length).ok_or("truncated row in write_log")?)
}

/// Both generations have one map per table. A key is in at most one of them.
pub(crate) struct WriteBuffer {
    active: Vec<Map>,
    active_since: Instant,
    /// Counts overwritten entries too, because the log keeps them.
    active_bytes: usize,
    /// The buffered part of `active_bytes`, by table.
    table_bytes: [usize; Table::ALL.len()],
    frozen: Vec<Map>,
    /// What `active_bytes` was at the last freeze.
    frozen_bytes: usize,
    /// The last log row of `frozen`, until that part of the log is deleted.
    frozen_sequence: Option<i64>,
    last_sequence: i64,
}

impl WriteBuffer {
    /// Rebuilds the buffer from the log.
    pub fn open(tables: &Tables) -> Result<Self> {
        let mut buffer = Self {
            active: create_maps(),
            active_since: Instant::now(),
            active_bytes: 0,
            table_bytes: [0; _],
            frozen: create_maps(),
            frozen_bytes: 0,
            frozen_sequence: None,
            last_sequence: 0,
        };
        tables.replay_log(|sequence, mut bytes| {
            buffer.last_sequence = sequence;
            while !bytes.is_empty() {
                let (name, key) = (split_field(&mut bytes)?, split_field(&mut bytes)?);
                let has_name = |table: &&Table| tables.get_name(**table).as_bytes() == name;
                let table = Table::ALL.iter().find(has_name).ok_or("unknown table in write_log")?;
                let key = ShortKey::new(key).ok_or("oversized key in write_log")?;
                buffer.record_write(*table, key, LoggedWrite::deserialize(&mut bytes)?);
            }
            Ok(())
        })?;
        buffer.freeze_generation();
        Ok(buffer)
    }

    /// Returns `Some(None)` for a deleted key, and `None` if the table has the answer.
    pub fn get_value(&self, table: Table, key: &[u8]) -> Option<Option<&[u8]>> {
        let (active, frozen) = (&self.active[table as usize], &self.frozen[table as usize]);
        let key = ShortKey::new(key)?;
        active.get(&key).or_else(|| frozen.get(&key)).map(Option::as_deref)
    }

    pub fn write_batch(&mut self, tables: &Tables, batch: Batch) -> Result<()> {
        let (mut log_row, mut added_bytes) = (Vec::new(), 0);
        for Write { table, key, value } in batch.writes {
            let value = value.as_deref();
            let Some(short_key) = ShortKey::new(&key) else {
                tables.write_value(table, &key, value)?;
                continue;
            };
            let table_bytes = &mut self.table_bytes[table as usize];
            let is_large = value.is_some_and(|value| value.len() > MAX_BUFFERED_VALUE_BYTES);
            let write = if is_large || *table_bytes >= get_table_limit(table) {
                tables.write_value(table, &key, value)?;
                added_bytes += measure_entry(None);
                LoggedWrite::Direct
            } else {
                added_bytes += measure_entry(value);
                *table_bytes += measure_entry(value);
                LoggedWrite::Buffered(value.map(Box::from))
            };
            (tables.get_name(table), &key, &write).serialize(&mut log_row)?;
            self.record_write(table, short_key, write);
        }
        self.last_sequence += 1;
        tables.append_log(self.last_sequence, &log_row)?;
        self.active_bytes += added_bytes;
        // A restart freezes both generations as one, which must shrink back to the limit.
        let is_full = self.active_bytes >= MAX_GENERATION_BYTES;
        let target_bytes = if is_full { 2 * added_bytes } else { added_bytes };
        self.move_frozen_entries(tables, target_bytes.max(MIN_MOVED_BYTES))?;
        let is_due = is_full || self.active_since.elapsed() >= MAX_GENERATION_AGE;
        if is_due && self.frozen_sequence.is_none() {
            self.freeze_generation();
        }
        Ok(())
    }

    /// Returns the size of the larger of the last two generations, which measures the write rate.
    pub fn get_generation_bytes(&self) -> usize {
        self.active_bytes.max(self.frozen_bytes)
    }

    pub fn has_entries_from(&self, table: Table, start: &[u8]) -> bool {
        let start = ShortKey::from_prefix(start);
        let has_entries = |maps: &[Map]| maps[table as usize].range(start..).next().is_some();
        has_entries(&self.active) || has_entries(&self.frozen)
    }

    /// Moves the entries of `table` whose keys are at least `start`, so that SQL can scan them.
    pub fn move_entries_from(&mut self, tables: &Tables, table: Table, start: &[u8]) -> Result<()> {
        for maps in [&mut self.frozen, &mut self.active] {
            for (key, value) in maps[table as usize].split_off(&ShortKey::from_prefix(start)) {
                key.write_value(tables, table, value.as_deref())?;
            }
        }
        Ok(())
    }

    fn record_write(&mut self, table: Table, key: ShortKey, write: LoggedWrite) {
        self.frozen[table as usize].remove(&key);
        match write {
            LoggedWrite::Buffered(value) => self.active[table as usize].insert(key, value),
            LoggedWrite::Direct => self.active[table as usize].remove(&key),
        };
    }

    /// `frozen` must be empty.
    fn freeze_generation(&mut self) {
        mem::swap(&mut self.active, &mut self.frozen);
        self.frozen_sequence = Some(self.last_sequence);
        (self.active_since, self.frozen_bytes) =
            (Instant::now(), mem::take(&mut self.active_bytes));
        self.table_bytes.fill(0);
    }

    fn move_frozen_entries(&mut self, tables: &Tables, target_bytes: usize) -> Result<()> {
        let Some(sequence) = self.frozen_sequence else { return Ok(()) };
        let mut moved_bytes = 0;
        for (table, map) in Table::ALL.iter().zip(&mut self.frozen) {
            while let Some((key, value)) = map.pop_first() {
                key.write_value(tables, *table, value.as_deref())?;
                moved_bytes += measure_entry(value.as_deref());
                if moved_bytes >= target_bytes {
                    return Ok(());
                }
            }
        }
        self.frozen_sequence = None;
        tables.truncate_log(sequence)
    }
}
