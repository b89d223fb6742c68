//! Reopens every state that a simulated power loss leaves. The tests fail if a sync is removed.

mod traced_disk;

use std::{fs, path::Path};

use pawl_disk::{DiskStore, SqliteGuardStore, migrate_data_directory};
use pawl_signer::GuardStore;
use pawl_store::{Batch, Entry, MemoryStore, Store, StoreReader, Table};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use traced_disk::{CrashImage, TracedDisk};

const BATCH_COUNT_KEY: &[u8] = b"batch_count";

fn create_batch(index: usize) -> Batch {
    let (mut rng, mut batch) = (StdRng::seed_from_u64(index as u64), Batch::default());
    for _ in 0..rng.random_range(1..20) {
        let key = [rng.random()];
        match rng.random_range(0..10) {
            0..2 => batch.delete(Table::Accounts, &key),
            2 => batch.put(Table::Accounts, &key, &[index; 80]),
            _ => batch.put(Table::Accounts, &key, &[index; 5]),
        }
    }
    batch.put(Table::Metadata, BATCH_COUNT_KEY, &(index + 1));
    batch
}

fn list_accounts(store: &dyn StoreReader) -> Vec<Entry> {
    store.scan(Table::Accounts, &[], usize::MAX).unwrap()
}

/// Returns the store and the number of its batches, which must be a prefix of all batches.
fn open_store(directory: &Path) -> (DiskStore, usize) {
    let store = DiskStore::open_with_memtable_bytes(directory, 4096..=4096).unwrap();
    let batch_count = <dyn Store>::load(&store, Table::Metadata, BATCH_COUNT_KEY).unwrap();
    let (batch_count, expected) = (batch_count.unwrap_or(0), MemoryStore::default());
    (0..batch_count).for_each(|index| expected.write(create_batch(index)).unwrap());
    assert!(list_accounts(&store) == list_accounts(&expected), "batch_count={batch_count}");
    (store, batch_count)
}

#[test]
fn chain_store_keeps_a_prefix_with_all_synced_batches() {
    let (mut rng, mut lossy_image_count) = (StdRng::seed_from_u64(0), 0);
    for _ in 0..6 {
        let mut image = CrashImage::default();
        for _ in 0..3 {
            let disk = TracedDisk::new(&image, rng.random());
            let mut written_count = 0;
            // The second start follows a kill, so it finds unsynced batches in the page cache.
            for _ in 0..2 {
                let (store, recovered_count) = open_store(disk.get_path());
                disk.acknowledge_writes(recovered_count);
                written_count = recovered_count + rng.random_range(0..40);
                for index in recovered_count..written_count {
                    store.write(create_batch(index)).unwrap();
                    if rng.random_ratio(1, 5) {
                        store.sync().unwrap();
                        disk.acknowledge_writes(index + 1);
                    }
                    if rng.random_ratio(1, 3) {
                        store.wait_for_compaction();
                    }
                }
            }
            let images = disk.take_images();
            for image in &images {
                let (_, batch_count) = open_store(image.create_directory().path());
                assert!(batch_count >= image.acknowledged_count, "batch_count={batch_count}");
                lossy_image_count += usize::from(batch_count < written_count);
            }
            image = images.choose(&mut rng).unwrap().clone();
        }
    }
    assert!(lossy_image_count > 500, "lossy_image_count={lossy_image_count}");
}

#[test]
fn guard_keeps_its_last_acknowledged_record() {
    let load_count = |store: &mut SqliteGuardStore| {
        store.load_record().unwrap().map_or(0, |record| usize::from(record[0]))
    };
    let (mut rng, mut image) = (StdRng::seed_from_u64(0), CrashImage::default());
    for generation in 0..24 {
        if generation % 4 == 0 {
            image = CrashImage::default();
        }
        let disk = TracedDisk::new(&image, rng.random());
        let mut store = SqliteGuardStore::open(disk.get_path()).unwrap();
        let recovered_count = load_count(&mut store);
        disk.acknowledge_writes(recovered_count);
        for count in recovered_count + 1..recovered_count + 4 {
            store.save_record(&[count as u8; 2000]).unwrap();
            disk.acknowledge_writes(count);
        }
        drop(store);
        let images = disk.take_images();
        for image in &images {
            let directory = image.create_directory();
            let count = load_count(&mut SqliteGuardStore::open(directory.path()).unwrap());
            assert!(count >= image.acknowledged_count, "count={count}");
        }
        image = images.choose(&mut rng).unwrap().clone();
    }
}

#[test]
fn migration_loses_no_row() {
    let source = CrashImage::default().create_directory();
    let path = source.path().join("chain.sqlite");
    let connection = rusqlite::Connection::open(&path).unwrap();
    connection
        .execute_batch("PRAGMA user_version = 1; CREATE TABLE write_log (sequence, writes)")
        .unwrap();
    for table in Table::ALL {
        connection.execute(&format!("CREATE TABLE [{table:?}] (key, value)"), []).unwrap();
    }
    let rows = Vec::from_iter((0..20).map(|key| (vec![key], vec![key; 50 * usize::from(key)])));
    for row in rows.iter().rev() {
        connection.execute("INSERT INTO Accounts VALUES (?, ?)", row.clone()).unwrap();
    }
    let files = [("chain.sqlite".into(), fs::read(path).unwrap())].into();
    let image = CrashImage { files, acknowledged_count: 0 };

    for seed in 0..10 {
        let disk = TracedDisk::new(&image, seed);
        migrate_data_directory(disk.get_path(), |_| Ok(())).unwrap();
        disk.acknowledge_writes(1);
        for image in disk.take_images() {
            let directory = image.create_directory();
            migrate_data_directory(directory.path(), |_| {
                assert_eq!(image.acknowledged_count, 0, "the completed migration runs again");
                Ok(())
            })
            .unwrap();
            assert!(list_accounts(&DiskStore::open(directory.path()).unwrap()) == rows);
        }
    }
}
