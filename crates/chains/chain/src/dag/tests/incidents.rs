//! Failures of deployed chains: long stalls, withheld forks and floods.

use pawl_finality::pivot_time::PivotChain;
use pawl_store::{Batch, Table};

use super::fixture::{Fixture, GENESIS};
use crate::{
    AccountKey, Action, Parameters,
    dag::{BlockStatus, tables::Limits},
};

fn create_spilling_fixture() -> Fixture {
    let limits =
        Limits { record_cache_bytes: 64 << 10, dirty_record_count: 16, ..Limits::default() };
    Fixture::new(&Parameters::default(), limits)
}

/// Conflux pull request 3396: pruning followed work confirmation instead of finality.
#[test]
fn deep_reorg_after_a_long_stall_finds_every_body() {
    let mut fixture = create_spilling_fixture();
    let key = AccountKey::derive_test_key(0);
    let action = Action::Transfer {
        recipient: key.get_address(),
        amount: Default::default(),
        memo: String::new(),
    };
    let mut block = fixture.create_block(GENESIS, &[]);
    block.transactions.push(key.sign_transaction(&GENESIS, 0, action));
    fixture.insert_block(&block);
    let hash = block.header.compute_hash();
    let displaced = fixture.add_chain(hash, 1000);
    let competing_chain = fixture.add_chain(GENESIS, 1500);
    fixture.advance_seconds(3600);
    fixture.dag.discard_dead_blocks(&[]).unwrap();
    assert!(fixture.is_pivot(competing_chain[1499]));

    assert_eq!(fixture.finalize(hash, None), 1500);
    fixture.dag.discard_dead_blocks(&[]).unwrap();
    assert_eq!(fixture.dag.get_tip().hash, displaced[999]);
    assert_eq!(fixture.dag.get_transactions(&hash).unwrap(), Some(block.transactions));
    assert_eq!(fixture.get_status(competing_chain[0]), None);
}

/// Syscoin pull request 560: a lock without an ancestry check.
#[test]
fn withheld_fork_is_never_eligible_or_finalized() {
    let mut fixture = Fixture::default();
    let checkpoint = fixture.add_block(GENESIS, &[]);
    fixture.finalize(checkpoint, None);
    let withheld = fixture.add_chain(GENESIS, 500)[499];
    fixture.advance_seconds(1000);
    assert_eq!(fixture.dag.get_newest_eligible().unwrap(), None);
    assert_eq!(fixture.dag.limit_checkpoint(&withheld).unwrap(), None);
    let mut batch = Batch::default();
    let error = fixture.dag.finalize(2, &withheld, None, &mut batch).unwrap_err();
    assert!(error.to_string().contains("is not a live block"), "{error}");
    assert!(batch.writes.is_empty());
    assert_eq!(fixture.dag.get_tip().hash, checkpoint);
}

/// Bitcoin Core's header spam: forks from below the checkpoint were kept.
#[test]
fn forks_from_below_the_checkpoint_leave_no_rows() {
    let mut fixture = Fixture::default();
    let checkpoint = fixture.add_block(GENESIS, &[]);
    fixture.finalize(checkpoint, None);
    fixture.add_children(GENESIS, 2500);
    let pinned = fixture.add_chain(GENESIS, 2500)[9];
    for _ in 0..5 {
        fixture.dag.discard_dead_blocks(&[pinned]).unwrap();
    }
    assert_eq!(fixture.dag.count_unfinalized_blocks(), 10);
    assert_eq!(fixture.get_status(pinned), Some(BlockStatus::Dead));

    fixture.dag.discard_dead_blocks(&[]).unwrap();
    let tables = [Table::Blocks, Table::BlockIndex, Table::UnmergedBlocks];
    assert_eq!(tables.map(|table| fixture.store.count_entries(table)), [2, 2, 0]);
    assert_eq!(
        fixture.count_operations(|fixture| fixture.dag.discard_dead_blocks(&[]).unwrap()),
        0
    );
}

/// Lighthouse issue 7053: cost grew with the length of a stall.
#[test]
fn store_operations_do_not_grow_with_a_pause() {
    let measure_pause = |length: usize| {
        let mut fixture = create_spilling_fixture();
        let chain = fixture.add_chain(GENESIS, length);
        let mut side_tip = fixture.add_chain(chain[0], length / 2)[length / 2 - 1];
        let mut tip = chain[length - 1];
        fixture.end_turn_after(0);
        fixture.count_operations(|fixture| {
            for &old_block in &chain[..100] {
                tip = fixture.add_block(tip, &[old_block]);
                side_tip = fixture.add_block(side_tip, &[old_block]);
                fixture.add_block(chain[0], &[]);
                fixture.advance_seconds(1);
                fixture.dag.get_newest_eligible().unwrap();
            }
            fixture.finalize(chain[50], None);
        })
    };
    let (short_count, long_count) = (measure_pause(500), measure_pause(16_000));
    assert!(long_count < 2 * short_count, "{short_count} and {long_count} operations");
}
