//! A candidate chain store on the LSM library fjall, with a checksum over each table, key and value.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable,
};
use pawl_store::{
    Batch, Entry, Snapshot, Store, StoreError, StoreReader, StoreResult, Table, Write,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

fn convert_error(error: fjall::Error) -> StoreError {
    StoreError::io("the fjall store", error)
}

/// Tables with one access pattern share a keyspace, since each keyspace costs files and memory.
fn get_keyspace_index(table: Table) -> usize {
    match table {
        Table::Accounts => 0,
        Table::TransactionIndex => 1,
        Table::Bodies | Table::Receipts | Table::Certificates => 2,
        _ => 3,
    }
}

fn encode_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table as u8], key].concat()
}

fn compute_checksum(encoded_key: &[u8], value: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(value, xxh3_64(encoded_key)) as u32).to_le_bytes()
}

fn verify_value(table: Table, encoded_key: &[u8], bytes: &[u8]) -> StoreResult<Vec<u8>> {
    match bytes.split_last_chunk() {
        Some((value, checksum)) if compute_checksum(encoded_key, value) == *checksum => {
            Ok(value.to_vec())
        }
        _ => Err(StoreError::corrupt_row(table, &encoded_key[1..], "it fails its checksum")),
    }
}

pub struct FjallStore {
    database: Database,
    keyspaces: Arc<[Keyspace]>,
    has_unsynced_writes: AtomicBool,
}

impl FjallStore {
    pub fn open(directory: &Path, memtable_bytes: u64, cache_bytes: u64) -> StoreResult<Self> {
        let builder = Database::builder(directory).worker_threads(1).cache_size(cache_bytes);
        let database = builder.open().map_err(convert_error)?;
        let open_keyspace = |index| {
            let separation = (index >= 2).then(KvSeparationOptions::default);
            let options = KeyspaceCreateOptions::default()
                .max_memtable_size(memtable_bytes)
                .with_kv_separation(separation);
            database.keyspace(&format!("keyspace{index}"), || options).map_err(convert_error)
        };
        let keyspaces = (0..4).map(open_keyspace).collect::<StoreResult<_>>()?;
        Ok(Self { database, keyspaces, has_unsynced_writes: false.into() })
    }
}

struct FjallSnapshot(fjall::Snapshot, Arc<[Keyspace]>);

impl StoreReader for FjallSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        let key = encode_key(table, key);
        let bytes = self.0.get(&self.1[get_keyspace_index(table)], &key).map_err(convert_error)?;
        bytes.map(|bytes| verify_value(table, &key, &bytes)).transpose()
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let rows = self.0.range(
            &self.1[get_keyspace_index(table)],
            encode_key(table, start)..vec![table as u8 + 1],
        );
        let decode_row = |row: fjall::Guard| {
            let (key, bytes) = row.into_inner().map_err(convert_error)?;
            Ok((key[1..].to_vec(), verify_value(table, &key, &bytes)?))
        };
        rows.take(limit).map(decode_row).collect()
    }
}

impl StoreReader for FjallStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        let key = encode_key(table, key);
        let bytes = self.keyspaces[get_keyspace_index(table)].get(&key).map_err(convert_error)?;
        bytes.map(|bytes| verify_value(table, &key, &bytes)).transpose()
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.create_snapshot().scan(table, start, limit)
    }
}

impl Store for FjallStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        let mut output = self.database.batch();
        for Write { table, key, value } in batch.writes {
            let (keyspace, key) =
                (&self.keyspaces[get_keyspace_index(table)], encode_key(table, &key));
            match value {
                Some(mut value) => {
                    value.extend(compute_checksum(&key, &value));
                    output.insert(keyspace, key, value);
                }
                None => output.remove(keyspace, key),
            }
        }
        output.commit().map_err(convert_error)?;
        self.has_unsynced_writes.store(true, SeqCst);
        Ok(())
    }

    fn sync(&self) -> StoreResult<()> {
        match self.has_unsynced_writes.swap(false, SeqCst) {
            true => self.database.persist(PersistMode::SyncData).map_err(convert_error),
            false => Ok(()),
        }
    }

    fn create_snapshot(&self) -> Snapshot {
        Arc::new(FjallSnapshot(self.database.snapshot(), self.keyspaces.clone()))
    }
}
