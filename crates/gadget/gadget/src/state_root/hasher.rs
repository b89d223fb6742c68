//! The Merkle root of the sorted final state. Rule M2.

use std::{collections::BTreeMap, io, ops::Bound, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, hash_value, merkle};
use pawl_store::{Entry, Snapshot, StoreResult, Table};

/// 229 KB of accounts.
const CHUNK_ROW_COUNT: usize = 4096;
/// Bounds the time for which the engine writes a job's chunks.
const MAX_CHUNKS_PER_JOB: usize = 8;

/// The value that a row had at the handoff. `None` if the row did not exist.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UndoRow {
    table_index: u8,
    key: Vec<u8>,
    value: Option<Vec<u8>>,
}

/// The state tables as they were after a handoff.
pub(super) struct FrozenState {
    snapshot: Snapshot,
    tables: &'static [Table],
    /// For each table, the rows that changed between the handoff and `snapshot`.
    overlays: Vec<BTreeMap<Vec<u8>, Option<Vec<u8>>>>,
}

impl FrozenState {
    pub fn new(snapshot: Snapshot, tables: &'static [Table], undo_rows: Vec<UndoRow>) -> Self {
        let mut overlays = vec![BTreeMap::new(); tables.len()];
        for UndoRow { table_index, key, value } in undo_rows {
            overlays[usize::from(table_index)].insert(key, value);
        }
        Self { snapshot, tables, overlays }
    }

    /// Returns `None` if `table` is no part of the state.
    pub fn create_undo_row(&self, table: Table, key: &[u8]) -> StoreResult<Option<UndoRow>> {
        let Some(index) = self.tables.iter().position(|it| *it == table) else { return Ok(None) };
        let value = match self.overlays[index].get(key) {
            Some(value) => value.clone(),
            None => self.snapshot.get(table, key)?,
        };
        Ok(Some(UndoRow { table_index: index as u8, key: key.to_vec(), value }))
    }

    /// Returns the first `CHUNK_ROW_COUNT` rows whose keys are at least `start`.
    fn read_chunk(&self, table_index: usize, start: &[u8]) -> StoreResult<Vec<Entry>> {
        let (mut chunk, mut next_start) = (Vec::new(), Some(start.to_vec()));
        while let Some(start) = next_start.filter(|_| chunk.len() < CHUNK_ROW_COUNT) {
            let page = self.snapshot.scan(self.tables[table_index], &start, CHUNK_ROW_COUNT)?;
            next_start = compute_next_start(&page);
            let end = next_start.clone().map_or(Bound::Unbounded, Bound::Excluded);
            let overlay = &self.overlays[table_index];
            chunk.extend(page.into_iter().filter(|(key, _)| !overlay.contains_key(key)));
            let undo_rows = overlay.range((Bound::Included(start), end));
            chunk.extend(undo_rows.filter_map(|(key, value)| Some((key.clone(), value.clone()?))));
        }
        chunk.sort();
        chunk.truncate(CHUNK_ROW_COUNT);
        Ok(chunk)
    }
}

/// Returns the least key after `rows`, unless they are the last of their table.
fn compute_next_start(rows: &[Entry]) -> Option<Vec<u8>> {
    rows.get(CHUNK_ROW_COUNT - 1).map(|(key, _)| [key, &[0][..]].concat())
}

/// Returns the hash of the chunk that `bytes` encode.
pub(crate) fn compute_chunk_hash(bytes: &[u8]) -> Hash {
    struct Encoding<'a>(&'a [u8]);

    impl BorshSerialize for Encoding<'_> {
        fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
            writer.write_all(self.0)
        }
    }
    hash_value("pawl/state-chunk", &Encoding(bytes))
}

pub(crate) fn compute_manifest_root(election_hash: Hash, chunk_hashes: &[Hash]) -> Hash {
    let chunks_root = merkle::compute_root(chunk_hashes.to_vec());
    hash_value("pawl/state", &(election_hash, chunk_hashes.len() as u32, chunks_root))
}

/// A computation in progress. It holds the chunks of one job, and 32 bytes for each earlier one.
pub(crate) struct StateHasher {
    state: Arc<FrozenState>,
    election_hash: Hash,
    table_index: usize,
    start: Vec<u8>,
    pub(super) chunk_hashes: Vec<Hash>,
    /// The hash and the encoding of each chunk of the last job.
    pub(super) new_chunks: Vec<(Hash, Vec<u8>)>,
}

impl StateHasher {
    pub(super) fn new(state: Arc<FrozenState>, election_hash: Hash) -> Self {
        let (start, chunk_hashes, new_chunks) = Default::default();
        Self { state, election_hash, table_index: 0, start, chunk_hashes, new_chunks }
    }

    /// Returns `None` while chunks remain.
    pub(super) fn get_root(&self) -> Option<Hash> {
        (self.table_index == self.state.tables.len())
            .then(|| compute_manifest_root(self.election_hash, &self.chunk_hashes))
    }

    /// Hashes all remaining chunks.
    pub fn compute_root(mut self) -> StoreResult<Hash> {
        loop {
            match self.get_root() {
                None => self = self.hash_chunks()?,
                Some(root) => return Ok(root),
            }
        }
    }

    /// Reads and hashes the next chunks, on any thread.
    pub fn hash_chunks(mut self) -> StoreResult<Self> {
        self.new_chunks.clear();
        while self.new_chunks.len() < MAX_CHUNKS_PER_JOB
            && self.table_index < self.state.tables.len()
        {
            let rows = self.state.read_chunk(self.table_index, &self.start)?;
            if !rows.is_empty() {
                let bytes = borsh::to_vec(&(self.table_index as u8, &rows));
                let bytes = bytes.expect("writing to a vector cannot fail");
                let hash = compute_chunk_hash(&bytes);
                self.chunk_hashes.push(hash);
                self.new_chunks.push((hash, bytes));
            }
            let next_start = compute_next_start(&rows);
            self.table_index += usize::from(next_start.is_none());
            self.start = next_start.unwrap_or_default();
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use pawl_store::{Batch, MemoryStore, Store, StoreReader};

    use super::*;

    const TABLES: &[Table] = &[Table::Accounts, Table::Stakes];

    fn compute_root(state: FrozenState) -> Hash {
        StateHasher::new(Arc::new(state), Hash::ZERO).compute_root().unwrap()
    }

    fn compute_reference_root(store: &MemoryStore) -> Hash {
        let mut hashes = Vec::new();
        for (index, table) in (0u8..).zip(TABLES) {
            let rows = store.scan(*table, &[], usize::MAX).unwrap();
            hashes.extend(
                rows.chunks(4096).map(|rows| hash_value("pawl/state-chunk", &(index, rows))),
            );
        }
        hash_value("pawl/state", &(Hash::ZERO, hashes.len() as u32, merkle::compute_root(hashes)))
    }

    #[test]
    fn undo_rows_restore_the_root_after_insertions_updates_and_deletions() {
        for row_count in [0, 1, 4095, 4096, 4097, 64 * 4096 + 1u32] {
            let (store, mut batch) = (MemoryStore::default(), Batch::default());
            (0..row_count)
                .for_each(|index| batch.put(Table::Accounts, &(index * 4).to_be_bytes(), &index));
            batch.put(Table::Stakes, b"key", &1u8);
            store.write(batch).unwrap();
            let expected = compute_reference_root(&store);
            let frozen = FrozenState::new(store.create_snapshot(), TABLES, Vec::new());

            let mut batch = Batch::default();
            for index in 0..20_000u32 {
                match index % 3 {
                    0 => batch.delete(Table::Accounts, &index.to_be_bytes()),
                    1 => batch.put(Table::Accounts, &index.to_be_bytes(), &0u8),
                    _ => {}
                }
            }
            batch.delete(Table::Stakes, b"key");
            let writes = batch.writes.iter();
            let undo_rows = writes
                .filter_map(|it| frozen.create_undo_row(it.table, &it.key).unwrap())
                .collect();
            store.write(batch).unwrap();
            assert_ne!(compute_reference_root(&store), expected);
            assert_eq!(compute_root(frozen), expected, "row_count {row_count}");
            let restored = FrozenState::new(store.create_snapshot(), TABLES, undo_rows);
            assert_eq!(compute_root(restored), expected, "row_count {row_count}");
        }
    }
}
