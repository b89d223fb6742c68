use pawl_certificate::{
    Certificate, Checkpoint, Hash, Signature, SignerSet, compute_accumulator_leaf, hash_value,
    merkle::{self, MerkleTree},
};
use pawl_finality::{
    accumulator::{Accumulator, load_path, load_peaks},
    leaves::{LeafPage, LeafProof, LeafRange},
};
use pawl_store::{Batch, MemoryStore, Store, StoreReader, Table};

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

const SIZE: u64 = 70;

fn create_store(domain: &str) -> MemoryStore {
    let store = MemoryStore::default();
    for height in 0..SIZE {
        Accumulator::open(&store, height, &hash_value(domain, &height)).unwrap();
    }
    store
}

fn delete_leaves(store: &MemoryStore, end_height: u64) {
    let (mut range, mut batch) = (LeafRange::load(store).unwrap(), Batch::default());
    assert!(!range.delete_leaves(end_height, &mut batch));
    range.save(&mut batch);
    store.write(batch).unwrap();
}

#[test]
fn pruning_keeps_the_peaks_before_the_first_leaf_and_all_later_paths() {
    let (store, unpruned) = (create_store("test"), create_store("test"));
    for height in 1..SIZE {
        delete_leaves(&store, height);
        let load_hashes = |store: &MemoryStore| {
            let proofs = (height..SIZE).map(|index| LeafProof::load(store, index, SIZE).unwrap());
            (load_peaks(store, 0, height).unwrap(), Vec::from_iter(proofs))
        };
        assert_eq!(load_hashes(&store), load_hashes(&unpruned), "height {height}");
        assert_eq!(LeafProof::load(&store, height - 1, SIZE).unwrap(), None);
    }
}

#[test]
fn page_restores_the_rows_of_deleted_leaves_only_from_the_same_history() {
    let (unpruned, foreign) = (create_store("test"), create_store("other"));
    let list_rows = |store: &MemoryStore| store.scan(Table::Accumulator, &[], usize::MAX).unwrap();
    for (start, end) in (1..SIZE).flat_map(|end| (0..end).map(move |start| (start, end))) {
        let [store, expected] = [(); 2].map(|()| unpruned.clone());
        delete_leaves(&store, end);
        delete_leaves(&expected, start);
        // A page may extend into the stored leaves.
        let [page, foreign_page] =
            [&unpruned, &foreign].map(|it| LeafPage::load(it, start..end + 1).unwrap().unwrap());
        assert!(foreign_page.create_batch(&store).unwrap().is_err());
        store.write(page.clone().create_batch(&store).unwrap().unwrap().unwrap()).unwrap();
        assert_eq!(list_rows(&store), list_rows(&expected), "{start}..{end}");
        assert!(page.create_batch(&store).unwrap().unwrap().is_none());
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
