//! The chain store reports damage, and never takes it for the effect of a power loss.

use std::collections::BTreeMap;

use pawl_disk::DiskStore;
use pawl_store::Store;
use tempfile::tempdir;

use crate::{
    file_damage::{Damage, DirectoryImage, get_trial_count},
    workload::{Workload, open_store},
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
    image.0.get_mut("chain-00000000.segment").unwrap().truncate(100);
    image.0.insert("chain-00000001.segment".into(), Vec::new());
    image.write_files(directory.path());
    assert!(DiskStore::open(directory.path()).is_err_and(|error| error.is_corruption()));
}

#[test]
fn damage_to_synced_batches_is_reported_despite_a_stale_sync_marker() {
    const SYNC_RECORD_BYTES: usize = 49;
    const LOG_NAME: &str = "chain-00000000.segment";
    let (directory, mut workload) = (tempdir().unwrap(), Workload::new(0, 40));
    let store = DiskStore::open(directory.path()).unwrap();
    let stale_image = DirectoryImage::read_files(directory.path());
    for _ in 0..3 {
        workload.write_batches(&store, 2);
        store.sync().unwrap();
    }
    drop(store);
    let mut image = DirectoryImage::read_files(directory.path());
    image.0.insert("chain.synced".into(), stale_image.0["chain.synced"].clone());
    let synced_bytes = image.0[LOG_NAME].len() - SYNC_RECORD_BYTES;
    for offset in (0..16).chain((16..synced_bytes).rev().step_by(97)) {
        for length in [1, 512] {
            let mut image = image.clone();
            let synced_log = &mut image.0.get_mut(LOG_NAME).unwrap()[..synced_bytes];
            synced_log.iter_mut().skip(offset).take(length).for_each(|byte| *byte ^= 0x80);
            image.write_files(directory.path());
            let result = DiskStore::open(directory.path());
            assert!(result.is_err_and(|error| error.is_corruption()), "{offset} {length}");
            assert!(DirectoryImage::read_files(directory.path()) == image);
        }
    }
}
