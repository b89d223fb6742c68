//! Copies of a store that is being written.

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use pawl_disk::{DiskStore, back_up_store};
use pawl_store::{Batch, Store, StoreReader, Table};

use crate::file_damage::DirectoryImage;

const KEY_COUNT: u64 = 50;

/// Batch `index` adds one row, and overwrites one with a value that stays in the log.
fn write_batch(store: &DiskStore, index: u64) {
    let mut batch = Batch::default();
    batch.put(Table::Accounts, &index.to_be_bytes(), &index);
    batch.put(Table::Bodies, &(index % KEY_COUNT).to_be_bytes(), &vec![index; 600]);
    store.write(batch).unwrap();
}

/// Returns the number of batches in `directory`, which must be a prefix of those written.
fn count_batches(directory: &Path) -> u64 {
    let store = DiskStore::open(directory).unwrap();
    let rows = store.scan(Table::Accounts, &[], usize::MAX).unwrap();
    let count = rows.len() as u64;
    assert!(rows.into_iter().map(|row| row.0).eq((0..count).map(u64::to_be_bytes)));
    for index in count.saturating_sub(KEY_COUNT)..count {
        let key = (index % KEY_COUNT).to_be_bytes();
        assert_eq!(<dyn Store>::load(&store, Table::Bodies, &key), Ok(Some(vec![index; 600])));
    }
    count
}

#[test]
fn backup_during_flushes_and_merges_has_every_earlier_batch() {
    let directory = tempfile::tempdir().unwrap();
    let source = directory.path().join("source");
    let store = DiskStore::open_with_memtable_bytes(&source, 2048..=2048).unwrap();
    let written_count = AtomicU64::new(0);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for index in 0..3000 {
                write_batch(&store, index);
                written_count.store(index + 1, Ordering::SeqCst);
                if index % 8 == 0 {
                    store.sync().unwrap();
                }
            }
        });
        loop {
            let (is_last, target) = (writer.is_finished(), directory.path().join("copy"));
            let min_count = written_count.load(Ordering::SeqCst);
            back_up_store(&source, &target).unwrap();
            assert!(count_batches(&target) >= min_count);
            fs::remove_dir_all(target).unwrap();
            if is_last {
                break;
            }
        }
    });
}

#[test]
fn damaged_or_missing_source_and_used_target_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
    let get_error = |target: &Path| back_up_store(&source, target).unwrap_err().to_string();
    assert!(get_error(&target).contains("No such file") && !source.exists() && !target.exists());
    let store = DiskStore::open_with_memtable_bytes(&source, 1..=1).unwrap();
    write_batch(&store, 0);
    store.wait_for_compaction();
    assert!(get_error(&source).contains("expected a new or empty directory"));
    let paths = fs::read_dir(&source).unwrap().map(|entry| entry.unwrap().path());
    let largest_path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&largest_path).unwrap();
    bytes[1000] ^= 1;
    fs::write(&largest_path, bytes).unwrap();
    assert!(get_error(&target).contains("checksum"));
    assert!(!target.join("chain.manifest").exists());
    assert!(DiskStore::open(&target).is_err(), "the failed backup opens as an empty store");
}

/// Release 0.3.0 wrote the marker `chain.incomplete` first, and the placeholder last.
#[test]
fn interrupted_backup_of_release_0_3_0_is_refused_and_kept() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
    write_batch(&DiskStore::open(&source).unwrap(), 0);
    fs::remove_file(source.join("chain.sqlite")).unwrap();
    fs::write(source.join("chain.incomplete"), "").unwrap();
    let image = DirectoryImage::read_files(&source);
    for result in [back_up_store(&source, &target), DiskStore::open(&source).map(drop)] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("no complete store"), "{error}");
    }
    assert!(DirectoryImage::read_files(&source) == image);
}

#[test]
fn placeholder_without_a_store_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    write_batch(&DiskStore::open(directory.path()).unwrap(), 0);
    let mut image = DirectoryImage::read_files(directory.path());
    image.0.retain(|name, _| name == "chain.sqlite");
    image.write_files(directory.path());
    let error = DiskStore::open(directory.path()).map(drop).unwrap_err().to_string();
    assert!(error.contains("no complete store"), "{error}");
}

#[test]
fn failed_backup_does_not_block_its_retry() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
    write_batch(&DiskStore::open(&source).unwrap(), 0);
    let manifest_path = source.join("chain.manifest");
    let manifest = fs::read(&manifest_path).unwrap();
    fs::write(&manifest_path, "damaged").unwrap();
    assert!(back_up_store(&source, &target).is_err());
    assert!(DiskStore::open(&target).is_err());
    fs::write(&manifest_path, manifest).unwrap();
    back_up_store(&source, &target).unwrap();
    assert_eq!(count_batches(&target), 1);
}

#[test]
fn backup_replaces_only_an_incomplete_backup_without_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
    let store = DiskStore::open(&source).unwrap();
    write_batch(&store, 0);
    back_up_store(&source, &target).unwrap();
    write_batch(&store, 1);
    let assert_refused = || {
        let image = DirectoryImage::read_files(&target);
        let error = back_up_store(&source, &target).unwrap_err().to_string();
        assert!(error.contains("expected a new or empty directory"), "{error}");
        assert!(DirectoryImage::read_files(&target) == image);
    };
    assert_refused();
    for name in ["chain.incomplete", "notes.txt"] {
        fs::write(target.join(name), "").unwrap();
    }
    assert_refused();
    fs::remove_file(target.join("notes.txt")).unwrap();
    back_up_store(&source, &target).unwrap();
    assert_eq!(count_batches(&target), 2);
}
