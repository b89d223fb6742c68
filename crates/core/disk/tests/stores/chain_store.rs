//! The chain store against the memory store, across flushes, merges and restarts.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, StoreError, StoreReader, Table};
use rand::RngExt;
use tempfile::tempdir;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    copy_directory,
    file_damage::DirectoryImage,
    workload::{Workload, open_store},
};

#[test]
fn reads_and_snapshots_match_the_memory_store() {
    for (seed, key_count) in (0..).zip([4, 40, 400]) {
        let (directory, mut workload) = (tempdir().unwrap(), Workload::new(seed, key_count));
        for _ in 0..12 {
            let store = open_store(directory.path(), 4096).unwrap();
            let mut snapshots = Vec::new();
            for _ in 0..4 {
                snapshots.push((store.create_snapshot(), workload.reference.create_snapshot()));
                let batch_count = workload.rng.random_range(0..30);
                workload.write_batches(&store, batch_count);
                workload.compare_rows(&store, &workload.reference, "store").unwrap();
                store.sync().unwrap();
            }
            for (actual, expected) in snapshots {
                workload.compare_rows(&*actual, &*expected, "snapshot").unwrap();
            }
        }
    }
}

/// A large batch is written by another thread, and the small ones queue behind it.
#[test]
fn reads_see_queued_batches_in_order() {
    let (directory, mut workload) = (tempdir().unwrap(), Workload::new(0, 40));
    for round in 0..12_u32 {
        let (store, mut batch) =
            (open_store(directory.path(), 64 << 20).unwrap(), Batch::default());
        workload.compare_rows(&store, &workload.reference, "reopened").unwrap();
        for index in 0..20_000_u32 {
            batch.put(Table::Receipts, &index.to_be_bytes(), &[round; 8]);
        }
        store.write(batch).unwrap();
        workload.write_batches(&store, 20);
        let last_key = 19_999_u32.to_be_bytes();
        match round % 4 {
            0 => workload.compare_rows(&store, &workload.reference, "queued").unwrap(),
            1 => workload
                .compare_rows(&*store.create_snapshot(), &workload.reference, "snapshot")
                .unwrap(),
            2 => assert_eq!(
                <dyn Store>::load(&store, Table::Receipts, &last_key),
                Ok(Some([round; 8]))
            ),
            _ => {
                store.sync().unwrap();
                let copy = copy_directory(directory.path());
                let copied_store = DiskStore::open(copy.path()).unwrap();
                workload.compare_rows(&copied_store, &workload.reference, "synced").unwrap();
            }
        }
    }
}

#[test]
fn run_with_three_index_levels_returns_every_row() {
    const ROW_COUNT: u32 = 20_000;
    let (directory, mut batch) = (tempdir().unwrap(), Batch::default());
    let create_key = |index: u32| [&index.to_be_bytes()[..], &[0; 251]].concat();
    for index in 0..ROW_COUNT {
        batch.put(Table::Accounts, &create_key(2 * index + 1), &index);
    }
    open_store(directory.path(), 1).unwrap().write(batch).unwrap();
    let store: &dyn Store = &DiskStore::open(directory.path()).unwrap();
    for index in 0..2 * ROW_COUNT {
        assert_eq!(
            store.load(Table::Accounts, &create_key(index)),
            Ok((index % 2 == 1).then_some(index / 2))
        );
    }
    let keys =
        store.scan(Table::Accounts, &[], usize::MAX).unwrap().into_iter().map(|(key, _)| key);
    assert!(keys.eq((0..ROW_COUNT).map(|index| create_key(2 * index + 1))));
}

#[test]
fn concurrent_readers_see_whole_batches() {
    check_batch_atomicity(50, 3000, 4096);
}

#[test]
fn readers_that_interrupt_a_large_batch_see_none_of_it() {
    check_batch_atomicity(5000, 60, 8 << 20);
}

fn check_batch_atomicity(key_count: u16, batch_count: u32, memtable_bytes: usize) {
    let directory = tempdir().unwrap();
    let (store, is_finished) =
        (open_store(directory.path(), memtable_bytes).unwrap(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                let rows = store.scan(Table::Accounts, &[], usize::MAX).unwrap();
                assert!(
                    rows.is_empty()
                        || (rows.len() == usize::from(key_count)
                            && rows.iter().all(|row| row.1[4..8] == rows[0].1[4..8]))
                );
            }
        });
        scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                store.sync().unwrap();
            }
        });
        for version in 0..batch_count {
            let mut batch = Batch::default();
            for key in 0..key_count {
                batch.put(
                    Table::Accounts,
                    &key.to_be_bytes(),
                    &vec![version; if key == 7 { 200 } else { 1 }],
                );
            }
            store.write(batch).unwrap();
            thread::yield_now();
        }
        is_finished.store(true, Relaxed);
    });
}

#[test]
fn overwritten_and_deleted_values_free_their_space() {
    let directory = tempdir().unwrap();
    // Each round fills one log file with 3 MiB, and deletes the values of the round before last.
    for round in 0..24_u8 {
        let (store, mut batch) = (open_store(directory.path(), 1).unwrap(), Batch::default());
        let snapshot = store.create_snapshot();
        batch.put(Table::Bodies, &[round], &vec![round; 3 << 20]);
        batch.put(Table::Metadata, b"overwritten", &vec![round; 1 << 18]);
        batch.delete(Table::Bodies, &[round.wrapping_sub(2)]);
        store.write(batch).unwrap();
        store.wait_for_compaction();
        if let Some(deleted) = round.checked_sub(2) {
            assert!(snapshot.load(Table::Bodies, &[deleted]) == Ok(Some(vec![deleted; 3 << 20])));
            assert_eq!(store.scan(Table::Bodies, &[], 9).unwrap().len(), 2);
        }
    }
    let byte_count: usize =
        DirectoryImage::read_files(directory.path()).0.values().map(Vec::len).sum();
    assert!(byte_count < 24 << 20, "{byte_count}");
}

#[test]
fn killed_process_keeps_every_batch() {
    let (directory, mut workload) = (tempdir().unwrap(), Workload::new(0, 40));
    let store = DiskStore::open(directory.path()).unwrap();
    workload.write_batches(&store, 10);
    store.sync().unwrap();
    workload.write_batches(&store, 10);
    let copy = copy_directory(directory.path());
    workload
        .compare_rows(&DiskStore::open(copy.path()).unwrap(), &workload.reference, "copy")
        .unwrap();
}

#[test]
fn second_store_on_one_directory_is_refused() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("missing/data");
    let first = DiskStore::open(&path).unwrap();
    assert!(matches!(DiskStore::open(&path), Err(StoreError::Locked { .. })));
    drop(first);
    fs::write(path.join("node.log"), "a file of the operator").unwrap();
    DiskStore::open(&path).unwrap();
    assert!(path.join("node.log").exists());
}

#[test]
fn other_format_version_is_refused() {
    let directory = tempdir().unwrap();
    drop(DiskStore::open(directory.path()).unwrap());
    let version = 99_u32.to_le_bytes();
    let manifest = [&version[..], &xxh3_64(&version).to_le_bytes()].concat();
    fs::write(directory.path().join("chain.manifest"), manifest).unwrap();
    let error = DiskStore::open(directory.path()).err().unwrap();
    assert!(matches!(&error, StoreError::Mismatch { actual, .. } if actual == "99"), "{error}");
}

#[test]
fn failed_flush_fails_every_later_call_and_loses_no_batch() {
    for blocked_name in ["chain-00000000.run", "chain.manifest.tmp"] {
        let (directory, mut workload) = (tempdir().unwrap(), Workload::new(0, 40));
        let store = open_store(directory.path(), 1).unwrap();
        let (snapshot, blocked_path) =
            (store.create_snapshot(), directory.path().join(blocked_name));
        fs::create_dir(&blocked_path).unwrap();
        workload.write_batches(&store, 1);
        store.wait_for_compaction();
        let error = store.sync().unwrap_err();
        assert!(matches!(error, StoreError::Io { .. }), "{error}");
        assert_eq!(store.write(Batch::default()), Err(error.clone()));
        assert_eq!(snapshot.get(Table::Bodies, b"a"), Err(error));
        drop(store);
        fs::remove_dir(blocked_path).unwrap();
        for _ in 0..2 {
            let store = DiskStore::open(directory.path()).unwrap();
            store.wait_for_compaction();
            workload.compare_rows(&store, &workload.reference, blocked_name).unwrap();
        }
    }
}

#[test]
fn deleted_lock_file_admits_no_second_store() {
    let directory = tempdir().unwrap();
    let _first = DiskStore::open(directory.path()).unwrap();
    fs::remove_file(directory.path().join("chain.lock")).unwrap();
    assert!(matches!(DiskStore::open(directory.path()), Err(StoreError::Locked { .. })));
}

#[test]
fn store_in_a_moved_directory_leaves_its_successor_intact() {
    let directory = tempdir().unwrap();
    let paths = ["moved", "data"].map(|name| directory.path().join(name));
    let first = open_store(&paths[1], 1024).unwrap();
    fs::rename(&paths[1], &paths[0]).unwrap();
    let stores = [first, open_store(&paths[1], 1024).unwrap()];
    let mut workloads = [0, 1].map(|seed| Workload::new(seed, 40));
    for (workload, store) in workloads.iter_mut().zip(stores) {
        workload.write_batches(&store, 50);
    }
    for (workload, path) in workloads.iter().zip(paths) {
        let store = DiskStore::open(&path).unwrap();
        workload.compare_rows(&store, &workload.reference, "reopened").unwrap();
    }
}

#[test]
fn deleting_old_rows_frees_the_space_of_a_store_that_does_not_grow() {
    const BATCH_COUNT: u32 = 40;
    let directory = tempdir().unwrap();
    let store = open_store(directory.path(), 1).unwrap();
    let write_rows = |index: u32, is_deleted: bool| {
        let mut batch = Batch::default();
        let small_rows = (0..500).map(|row| (Table::TransactionIndex, row << 16 | index, 8));
        for (table, key, length) in small_rows.chain([(Table::Bodies, index, 100_000)]) {
            match is_deleted {
                true => batch.delete(table, &key.to_be_bytes()),
                false => batch.put(table, &key.to_be_bytes(), &vec![1_u8; length]),
            }
        }
        store.write(batch).unwrap();
        store.wait_for_compaction();
        DirectoryImage::read_files(directory.path()).0.values().map(Vec::len).sum::<usize>()
    };
    let full_bytes = (0..BATCH_COUNT).fold(0, |_, index| write_rows(index, false));
    for index in 0..3 * BATCH_COUNT {
        write_rows(index, true);
        let byte_count = write_rows(index + BATCH_COUNT, false);
        assert!(byte_count < 2 * full_bytes, "{byte_count} of {full_bytes} at {index}");
    }
    let indexes = 3 * BATCH_COUNT..4 * BATCH_COUNT - 4;
    let byte_count = indexes.fold(0, |_, index| write_rows(index, true));
    assert!(byte_count < full_bytes / 4, "{byte_count} of {full_bytes}");
}
