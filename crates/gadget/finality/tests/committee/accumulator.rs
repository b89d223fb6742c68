use pawl_certificate::{
    Certificate, Checkpoint, Hash, Signature, SignerSet, compute_accumulator_leaf, hash_value,
    merkle::{self, MerkleTree},
};
use pawl_finality::{
    accumulator::{Accumulator, load_path, load_peaks},
    retention::prune_checkpoint,
};
use pawl_store::{Batch, MemoryStore, Store, Table};

use crate::fixture::{CHAIN_ID, create_child};

#[test]
fn roots_and_paths_of_every_size_equal_those_of_the_merkle_tree() {
    let hashes = Vec::from_iter((0..70u64).map(|height| hash_value("test", &height)));
    let leaves = Vec::from_iter(hashes.iter().map(compute_accumulator_leaf));
    let store = MemoryStore::default();
    for height in 1..hashes.len() {
        let mut accumulator =
            Accumulator::open(&store, height as u64 - 1, &hashes[height - 1]).unwrap();
        let mut batch = Batch::default();
        accumulator.append_checkpoint(&hashes[height], &mut batch);
        store.write(batch).unwrap();
        assert_eq!(accumulator.compute_root(), merkle::compute_root(leaves[..=height].to_vec()));
    }
    for size in 1..=leaves.len() {
        let tree = MerkleTree::new(leaves[..size].to_vec());
        for index in 0..size {
            assert_eq!(load_path(&store, index as u64, size as u64).unwrap(), tree.get_path(index));
        }
    }
}

#[test]
fn pruning_keeps_the_peaks_of_the_last_pruned_height_and_all_later_paths() {
    const SIZE: u64 = 70;
    let store = MemoryStore::default();
    for height in 0..SIZE {
        Accumulator::open(&store, height, &hash_value("test", &height)).unwrap();
    }
    let (unpruned, genesis) = (store.clone(), Checkpoint::create_genesis(CHAIN_ID, Hash::ZERO));
    for height in 1..SIZE {
        let (checkpoint, mut batch) = (Checkpoint { height, ..genesis.clone() }, Batch::default());
        prune_checkpoint(&store, &checkpoint, 8, &mut batch).unwrap();
        store.write(batch).unwrap();
        let load_hashes = |store: &MemoryStore| {
            let paths = (height + 1..SIZE).map(|index| load_path(store, index, SIZE).unwrap());
            (load_peaks(store, 0, height).unwrap(), Vec::from_iter(paths))
        };
        assert_eq!(load_hashes(&store), load_hashes(&unpruned), "height {height}");
    }
}

#[test]
fn missing_rows_are_built_from_the_certificates() {
    let mut checkpoint = Checkpoint::create_genesis(CHAIN_ID, Hash::ZERO);
    let (store, mut batch) = (MemoryStore::default(), Batch::default());
    let mut hashes = vec![checkpoint.compute_hash()];
    for height in 1..=9000u64 {
        checkpoint = create_child(&checkpoint, 0);
        let certificate = Certificate {
            checkpoint: checkpoint.clone(),
            checkpoint_hash: checkpoint.compute_hash(),
            signers: SignerSet::default(),
            signature: Signature::ZERO,
        };
        hashes.push(certificate.checkpoint_hash);
        batch.put(Table::Certificates, &height.to_be_bytes(), &certificate);
    }
    batch.delete(Table::Certificates, &8995u64.to_be_bytes());
    store.write(batch).unwrap();
    // Each call finds the rows of the previous one, as after an interruption.
    for height in [5, 6, 8990, 8990] {
        let accumulator = Accumulator::open(&store, height as u64, &hashes[height]).unwrap();
        let leaves = hashes[..=height].iter().map(compute_accumulator_leaf).collect();
        assert_eq!(accumulator.compute_root(), merkle::compute_root(leaves));
    }
    assert!(Accumulator::open(&store, 8999, &hashes[8999]).is_err());
}
