//! The chain store tells damage, which it reports, from a power loss, from which it recovers.

use std::{collections::BTreeMap, fs};

use pawl_disk::DiskStore;
use pawl_store::{Store, StoreReader};
use rand::RngExt;
use tempfile::tempdir;

use crate::{
    file_damage::{Damage, DirectoryImage, get_trial_count},
    workload::{TABLES, Workload, open_store},
};

#[test]
fn damage_never_causes_a_wrong_answer() {
    let (directory, mut workload, mut images) =
        (tempdir().unwrap(), Workload::new(0, 400), Vec::new());
    // The last rounds stay in the log.
    for memtable_bytes in [16 << 10; 10].into_iter().chain([1 << 20; 3]) {
        let store = open_store(directory.path(), memtable_bytes).unwrap();
        workload.write_batches(&store, 50);
        store.sync().unwrap();
        store.wait_for_compaction();
        drop(store);
        images.push(DirectoryImage::read_files(directory.path()));
    }
    let (image, mut outcome_counts) = (images.pop().unwrap(), BTreeMap::<_, usize>::new());
    for damage in Damage::ALL.into_iter().cycle().take(get_trial_count(300)) {
        let (damaged_image, description) = image.apply_damage(damage, &images, &mut workload.rng);
        damaged_image.write_files(directory.path());
        let result = DiskStore::open(directory.path())
            .inspect_err(|_| {
                assert!(
                    DirectoryImage::read_files(directory.path()) == damaged_image,
                    "{description}"
                )
            })
            .and_then(|store| workload.compare_rows(&store, &workload.reference, &description));
        assert!(
            result.as_ref().err().is_none_or(|error| error.is_corruption()),
            "{description}: {result:?}"
        );
        *outcome_counts.entry((damage, result.is_err())).or_default() += 1;
    }
    println!("trials by damage and whether it was reported: {outcome_counts:?}");
    assert!(Damage::ALL.iter().all(|damage| outcome_counts.contains_key(&(*damage, true))));
}

#[test]
fn later_log_file_does_not_hide_the_loss_of_synced_batches() {
    let directory = tempdir().unwrap();
    let store = DiskStore::open(directory.path()).unwrap();
    Workload::new(0, 40).write_batches(&store, 2);
    store.sync().unwrap();
    drop(store);
    let mut image = DirectoryImage::read_files(directory.path());
    image.0.get_mut("chain-00000000.segment").unwrap().pop();
    image.0.insert("chain-00000001.segment".into(), Vec::new());
    image.write_files(directory.path());
    assert!(DiskStore::open(directory.path()).is_err_and(|error| error.is_corruption()));
}

#[test]
fn power_loss_keeps_a_prefix_with_all_synced_batches() {
    const SECTOR_BYTES: usize = 512;
    let list_rows =
        |store: &dyn StoreReader| TABLES.map(|table| store.scan(table, &[], usize::MAX).unwrap());
    let (directory, mut workload) = (tempdir().unwrap(), Workload::new(0, 40));
    let store = DiskStore::open(directory.path()).unwrap();
    workload.write_batches(&store, 5);
    store.sync().unwrap();
    drop(store);
    let synced_image = DirectoryImage::read_files(directory.path());

    // The later batches span two log files. A link keeps the first one past its flush.
    let names = ["chain-00000000.segment", "chain-00000001.segment"];
    fs::hard_link(directory.path().join(names[0]), directory.path().join("link")).unwrap();
    let mut prefixes = vec![workload.reference.clone()];
    for index in 0..12 {
        let store = open_store(directory.path(), if index == 5 { 1 } else { 1 << 20 }).unwrap();
        workload.write_batches(&store, 1);
        prefixes.push(workload.reference.clone());
    }
    let logs = ["link", names[1]].map(|name| fs::read(directory.path().join(name)).unwrap());

    let mut kept_counts = Vec::new();
    for _ in 0..60 {
        let mut image = synced_image.clone();
        for (name, mut bytes) in names.into_iter().zip(logs.clone()) {
            let synced_bytes = image.0.get(name).map_or(0, Vec::len);
            let offset = workload.rng.random_range(synced_bytes..bytes.len());
            match workload.rng.random_range(0..5) {
                0 => continue,
                1 => bytes.truncate(offset),
                2 => bytes.iter_mut().skip(offset).take(SECTOR_BYTES).for_each(|byte| *byte = 0),
                _ => {}
            }
            image.0.insert(name.into(), bytes);
        }
        image.write_files(directory.path());
        let store = DiskStore::open(directory.path()).unwrap();
        let rows = list_rows(&store);
        let kept_count = prefixes.iter().position(|prefix| list_rows(prefix) == rows).unwrap();
        kept_counts.push(kept_count);
        // Discarded batches must not return after further writes.
        workload.reference = prefixes[kept_count].clone();
        workload.write_batches(&store, 1);
        drop(store);
        workload
            .compare_rows(
                &DiskStore::open(directory.path()).unwrap(),
                &workload.reference,
                "reopened",
            )
            .unwrap();
    }
    assert!([0, 6, 12].iter().all(|count| kept_counts.contains(count)), "{kept_counts:?}");
}
