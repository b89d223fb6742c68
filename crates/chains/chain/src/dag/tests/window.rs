//! Rule W12, and DAGs that have pruned their old blocks or started from a snapshot.

use std::{sync::Arc, time::Duration};

use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreReader, Table, Write};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::fixture::{Fixture, GENESIS, RecordingStore};
use crate::{
    Block, Parameters,
    dag::{BlockError, BlockStatus, Dag, is_window_complete, restore_window, tables::Limits},
};

fn create_fixture(reference_depth: u32) -> Fixture {
    Fixture::new(&Parameters { reference_depth, ..Parameters::default() }, Limits::default())
}

/// Returns whether the DAG in `fixture` could be restored from its window.
fn has_complete_window(fixture: &Fixture) -> bool {
    let first_row = fixture.store.scan(Table::WindowBlocks, &[], 1).unwrap().pop();
    let (pivot, depth) = (fixture.dag.get_checkpoint(), fixture.dag.parameters.reference_depth);
    is_window_complete(first_row.as_ref().map(|(key, _)| &key[..]), pivot, depth)
}

fn restore_fixture(source: &Fixture) -> Fixture {
    assert!(has_complete_window(source));
    let (mut fixture, store) = (create_fixture(1), Arc::new(RecordingStore::default()));
    let rows = source.store.scan(Table::WindowBlocks, &[], usize::MAX).unwrap().into_iter();
    let table = Table::WindowBlocks;
    let writes = rows.map(|(key, value): (Vec<u8>, Vec<u8>)| Write {
        table,
        key: key.into(),
        value: Some(value.into()),
    });
    store.write(Batch { writes: writes.collect() }).unwrap();
    restore_window(&*store, GENESIS, (source.checkpoint_height, source.dag.get_checkpoint()))
        .unwrap();
    fixture.dag =
        Dag::open(store.clone(), GENESIS, &source.dag.parameters, Duration::ZERO).unwrap();
    (fixture.store, fixture.checkpoint_height) = (store, source.checkpoint_height);
    fixture
}

#[test]
fn block_whose_epoch_reaches_below_the_window_is_dead() {
    let mut fixture = create_fixture(4);
    let chain = fixture.add_chain(GENESIS, 6);
    // A child of the tip has height 7, so it may depend on the epochs from height 3.
    let [old_side, recent_side] = [1, 2].map(|index| fixture.add_block(chain[index], &[]));
    for (reference, expected) in [
        (chain[1], BlockStatus::Dead),
        (old_side, BlockStatus::Dead),
        (chain[2], BlockStatus::Live),
        (recent_side, BlockStatus::Live),
    ] {
        let hash = fixture.add_block(chain[5], &[reference]);
        assert_eq!(fixture.get_status(hash), Some(expected));
    }
    fixture.mine_template();
    assert!(!fixture.dag.is_covered_by(&old_side, &fixture.dag.get_tip().hash).unwrap());
}

#[test]
fn rule_starts_a_window_after_the_upgrade_and_no_node_decides_earlier() {
    let depth = Parameters::default().reference_depth as usize;
    let mut fixture = create_fixture(0);
    let chain = fixture.add_chain(GENESIS, depth + 10);
    fixture.finalize(chain[4], None);
    let [exempt, undecided] =
        [4, 5].map(|offset| fixture.create_block(chain[depth + offset - 1], &[GENESIS]));
    assert_eq!(fixture.insert_block(&exempt).status, BlockStatus::Live);
    assert_eq!(fixture.dag.insert_block(&undecided).unwrap(), Err(BlockError::Undecided));

    fixture.dag.set_parameters(&Parameters::default());
    assert_eq!(fixture.insert_block(&undecided).status, BlockStatus::Dead);
    fixture.finalize(chain[depth + 3], None);
    fixture.restart(fixture.store.count_batches());
    let late_exempt = fixture.create_block(chain[depth + 3], &[chain[0]]);
    assert_eq!(fixture.insert_block(&late_exempt).status, BlockStatus::Live);
    for (index, expected) in [(depth + 3, false), (depth + 4, true)] {
        fixture.finalize(chain[index], None);
        fixture.dag.prune_epochs(100).unwrap();
        assert_eq!(has_complete_window(&fixture), expected);
        assert_eq!(fixture.get_status(GENESIS).is_none(), expected);
    }
}

/// Offers `pruned` each of `blocks` that it lacks and that `archive` holds, in order of arrival.
fn copy_blocks(blocks: &[(Hash, Block)], archive: &Fixture, pruned: &mut Fixture) {
    for (hash, block) in blocks.iter().filter(|(hash, _)| archive.get_status(*hash).is_some()) {
        let status = pruned.dag.insert_block(block).unwrap().ok().map(|it| it.status);
        let expected = archive.get_status(*hash);
        assert!(status == expected || (status.is_none() && expected != Some(BlockStatus::Live)));
    }
    assert_eq!(pruned.dag.get_tip(), archive.dag.get_tip());
}

#[test]
fn pruned_and_restored_dags_agree_with_an_archive() {
    let mut stale_count = 0;
    for seed in 0..40 {
        let (mut rng, depth) = (ChaCha8Rng::seed_from_u64(seed), 1 + seed as u32 % 8);
        let (mut archive, mut others) =
            (create_fixture(depth), [create_fixture(depth), create_fixture(depth)]);
        let mut blocks = Vec::<(Hash, Block)>::new();
        for _ in 0..300 {
            let mut select_block = |max_age: usize| {
                let recent = blocks.iter().rev().take(max_age).map(|(hash, _)| *hash);
                let stored =
                    Vec::from_iter(recent.filter(|hash| archive.get_status(*hash).is_some()));
                stored.choose(&mut rng).copied().unwrap_or(archive.dag.get_tip().hash)
            };
            let [recent, older, old] = [3, 12, 40].map(&mut select_block);
            let template = archive.dag.create_template().unwrap();
            let block = match rng.random_range(0..6) {
                0 | 1 => archive.create_block(template.parent.hash, &template.references),
                2 => archive.create_block(template.parent.hash, &[older]),
                3 => archive.create_block(recent, &[old]),
                4 => archive.create_block(older, &[]),
                _ => archive.create_block(recent, &[]),
            };
            let status = archive.insert_block(&block).status;
            stale_count += usize::from(
                status == BlockStatus::Dead && block.header.parent_hash == template.parent.hash,
            );
            blocks.push((block.header.compute_hash(), block));

            let (checkpoint, tip) = (archive.dag.get_checkpoint(), archive.dag.get_tip());
            if rng.random_ratio(1, 30) {
                others[1] = restore_fixture(&archive);
            }
            others.iter_mut().for_each(|other| {
                copy_blocks(&blocks[blocks.len().saturating_sub(100)..], &archive, other)
            });
            if rng.random_ratio(1, 4) {
                let height = rng.random_range(checkpoint.height..=tip.height);
                let pivot = archive.dag.get_pivot_hash(height).unwrap().unwrap();
                for other in &mut others {
                    assert_eq!(
                        other.dag.is_covered_by(&blocks[blocks.len() - 1].0, &pivot),
                        archive.dag.is_covered_by(&blocks[blocks.len() - 1].0, &pivot)
                    );
                    other.finalize(pivot, None);
                    other.dag.prune_epochs(height).unwrap();
                    other.dag.create_template().unwrap();
                }
                archive.finalize(pivot, None);
                let list_window =
                    |it: &Fixture| it.store.scan(Table::WindowBlocks, &[], usize::MAX);
                assert!(others.iter().all(|other| list_window(other) == list_window(&archive)));
            }
            if rng.random_ratio(1, 10) {
                others.iter_mut().for_each(|other| other.dag.discard_dead_blocks(&[]).unwrap());
            }
        }
        let pivot_count = others[0].store.count_entries(Table::Pivot) as u64;
        let unfinalized_count = archive.dag.get_tip().height - archive.dag.get_checkpoint().height;
        assert!(pivot_count <= u64::from(depth) + unfinalized_count + 1, "{pivot_count}");
    }
    assert!(stale_count > 200, "{stale_count}");
}
