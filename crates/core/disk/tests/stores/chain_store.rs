//! The chain store against the in-memory reference, and across process ends.

use std::path::Path;

use pawl_disk::SqliteStore;
use pawl_store::{Batch, MemoryStore, Store, StoreReader, Table, Write};
use proptest::{collection::vec, option, prelude::*, sample::select};
use tempfile::tempdir;

use crate::copy_directory;

fn put_value(store: &SqliteStore, key: &[u8], value: &[u8]) {
    let write = Write { table: Table::Bodies, key: key.into(), value: Some(value.into()) };
    store.write(Batch { writes: vec![write] }).unwrap();
}

fn list_keys(directory: &Path) -> Vec<Vec<u8>> {
    let entries = SqliteStore::open(directory).unwrap().scan(Table::Bodies, &[], usize::MAX);
    entries.unwrap().into_iter().map(|(key, _)| key).collect()
}

fn generate_write() -> impl Strategy<Value = Write> {
    // With the long prefix, keys lie on both sides of the write buffer's limit on key length.
    let key = (select(&[0, 31][..]), vec(select(&[0, 255][..]), 0..3))
        .prop_map(|(prefix_length, suffix)| [vec![0; prefix_length], suffix].concat());
    let value = option::of(prop_oneof![
        vec(any::<u8>(), 0..40),
        (any::<u8>(), 1000..3000usize).prop_map(|(byte, length)| vec![byte; length])
    ]);
    (select(&Table::ALL[..2]), key, value).prop_map(|(table, key, value)| Write {
        table,
        key,
        value,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn reads_match_the_memory_store(
        steps in vec((vec(generate_write(), 0..8), generate_write(), 0..12usize), 1..60)
    ) {
        let directory = tempdir().unwrap();
        let mut store = SqliteStore::open(directory.path()).unwrap();
        let reference = MemoryStore::default();
        for (writes, Write { table, key, .. }, limit) in steps {
            store.write(Batch { writes: writes.clone() }).unwrap();
            reference.write(Batch { writes }).unwrap();
            if limit % 4 == 0 {
                store.commit_writes().unwrap();
                drop(store);
                store = SqliteStore::open(directory.path()).unwrap();
            }
            prop_assert_eq!(store.get(table, &key), reference.get(table, &key));
            // A scan empties the write buffer, so most steps have none.
            if limit < 3 {
                prop_assert_eq!(store.scan(table, &key, limit), reference.scan(table, &key, limit));
            }
        }
        for table in &Table::ALL[..2] {
            prop_assert_eq!(store.scan(*table, &[], 99), reference.scan(*table, &[], 99));
        }
    }
}

#[test]
fn write_log_stays_bounded_when_a_few_keys_are_overwritten() {
    let directory = tempdir().unwrap();
    let store = SqliteStore::open(directory.path()).unwrap();
    // 200 MB in all, which is three generations of the write buffer.
    for index in 0..100_000u32 {
        put_value(&store, &[(index % 100) as u8], &index.to_be_bytes().repeat(500));
    }
    store.sync().unwrap();
    drop(store);
    assert!(directory.path().join("chain.sqlite").metadata().unwrap().len() < 170_000_000);
    let value = SqliteStore::open(directory.path()).unwrap().get(Table::Bodies, &[99]).unwrap();
    assert_eq!(value, Some(99_999u32.to_be_bytes().repeat(500)));
}

#[test]
fn killed_process_keeps_synced_and_committed_batches() {
    let directory = tempdir().unwrap();
    let store = SqliteStore::open(directory.path()).unwrap();
    put_value(&store, b"a", b"synced");
    store.sync().unwrap();
    assert_eq!(store.get_oldest_write_time(), None);
    assert_eq!(list_keys(copy_directory(directory.path()).path()), [b"a"]);

    put_value(&store, b"b", b"committed");
    assert!(store.get_oldest_write_time().is_some());
    store.commit_writes().unwrap();
    // These exceed the page cache, so part of the open transaction reaches the log.
    for key in [b"c", b"d", b"e", b"f"] {
        put_value(&store, key, &vec![1; 2 << 20]);
    }
    assert_eq!(store.get(Table::Bodies, b"c").unwrap(), Some(vec![1; 2 << 20]));
    assert_eq!(list_keys(copy_directory(directory.path()).path()), [b"a", b"b"]);
}

#[test]
fn second_store_on_one_directory_is_refused() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("missing/data");
    let first = SqliteStore::open(&path).unwrap();
    let error = SqliteStore::open(&path).err().unwrap();
    assert!(error.to_string().contains("locked by another process"), "{error}");
    drop(first);
    SqliteStore::open(&path).unwrap();
}

#[test]
fn other_format_version_is_refused() {
    let directory = tempdir().unwrap();
    drop(SqliteStore::open(directory.path()).unwrap());
    let connection = rusqlite::Connection::open(directory.path().join("chain.sqlite")).unwrap();
    connection.pragma_update(None, "user_version", 99).unwrap();
    drop(connection);
    let error = SqliteStore::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("format version is 99"), "{error}");
}

#[test]
fn failed_batch_is_never_committed_in_part() {
    let directory = tempdir().unwrap();
    drop(SqliteStore::open(directory.path()).unwrap());
    let connection = rusqlite::Connection::open(directory.path().join("chain.sqlite")).unwrap();
    let trigger =
        "CREATE TRIGGER fail BEFORE INSERT ON Blocks BEGIN SELECT RAISE(FAIL, 'full'); END";
    connection.execute_batch(trigger).unwrap();
    drop(connection);

    let store = SqliteStore::open(directory.path()).unwrap();
    let mut batch = Batch::default();
    // Large values bypass the write buffer.
    batch.put(Table::Bodies, b"a", &[1u8; 4096]);
    batch.put(Table::Blocks, b"a", &[1u8; 4096]);
    let error = store.write(batch).unwrap_err();
    assert_eq!(store.sync(), Err(error.clone()));
    assert_eq!(store.get(Table::Bodies, b"a"), Err(error));
    drop(store);
    assert!(list_keys(directory.path()).is_empty());
}

#[test]
fn writes_past_the_buffer_limit_of_a_table_replace_buffered_ones() {
    let directory = tempdir().unwrap();
    let store = SqliteStore::open(directory.path()).unwrap();
    // The first rows are buffered, and 1 MiB exceeds the limit.
    for index in 0..1024_u16 {
        put_value(&store, &index.to_be_bytes(), &[1; 1024]);
    }
    put_value(&store, &[0, 0], b"new");
    let mut batch = Batch::default();
    batch.delete(Table::Bodies, &[0, 1]);
    store.write(batch).unwrap();
    let check_rows = |store: &SqliteStore| {
        let values = [0, 1, 2].map(|index| store.get(Table::Bodies, &[0, index]).unwrap());
        assert_eq!(values, [Some(b"new".to_vec()), None, Some(vec![1; 1024])]);
    };
    check_rows(&store);
    store.sync().unwrap();
    drop(store);
    check_rows(&SqliteStore::open(directory.path()).unwrap());
    assert_eq!(list_keys(directory.path()).len(), 1023);
}
