//! Reopens every state that a simulated power loss leaves. The tests fail if a sync is removed.

mod traced_disk;

use std::{fs, path::Path};

use pawl_disk::{DiskStore, SqliteGuardStore, back_up_store, migrate_data_directory};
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
fn damage_to_the_last_synced_batch_is_reported_after_a_power_loss() {
    const LOG_NAME: &str = "chain-00000000.segment";
    for seed in 0..24 {
        let disk = TracedDisk::new(&CrashImage::default(), seed);
        let mut store = DiskStore::open(disk.get_path()).unwrap();
        store.write(create_batch(0)).unwrap();
        // A start also makes the batches durable that it finds.
        if seed % 2 == 0 {
            drop(store);
            store = DiskStore::open(disk.get_path()).unwrap();
        }
        store.sync().unwrap();
        disk.acknowledge_writes(1);
        let mut image = disk.take_images().pop().unwrap();
        image.files.get_mut(LOG_NAME).unwrap()[20] ^= 1;
        let result = DiskStore::open(image.create_directory().path());
        assert!(result.is_err_and(|error| error.is_corruption()), "seed={seed}");
    }
}

#[test]
fn interrupted_backup_opens_complete_or_not_at_all() {
    let source = CrashImage::default().create_directory();
    let (store, _) = open_store(source.path());
    (0..40).for_each(|index| store.write(create_batch(index)).unwrap());
    store.wait_for_compaction();
    let mut refused_count = 0;
    for seed in 0..5 {
        let disk = TracedDisk::new(&CrashImage::default(), seed);
        back_up_store(source.path(), disk.get_path()).unwrap();
        disk.acknowledge_writes(1);
        // Until the first rename, the directory is as empty as its creator left it.
        let is_started = |image: &CrashImage| {
            image.files.keys().any(|name| name != "chain.lock" && !name.ends_with(".tmp"))
        };
        for image in disk.take_images().into_iter().filter(is_started) {
            let directory = image.create_directory();
            match DiskStore::open(directory.path()) {
                Ok(copy) => assert!(list_accounts(&copy) == list_accounts(&store)),
                Err(error) => {
                    assert_eq!(image.acknowledged_count, 0, "{error}");
                    refused_count += 1;
                }
            }
        }
    }
    assert!(refused_count >= 25, "refused_count={refused_count}");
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
