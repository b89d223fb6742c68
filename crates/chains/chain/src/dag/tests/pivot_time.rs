//! The time between a clock reading and a later change of the pivot chain is not pivot time (rule T1).

use pawl_certificate::Hash;

use super::fixture::{Fixture, GENESIS};
use crate::{Parameters, dag::tables::Limits};

fn get_pivot_seconds(fixture: &Fixture, hash: Hash) -> u64 {
    fixture.dag.get_pivot_time(&hash).unwrap().unwrap().as_secs()
}

#[test]
fn period_of_a_new_block_starts_at_the_next_reading() {
    let mut fixture = Fixture::default();
    let parent = fixture.add_block(GENESIS, &[]);
    fixture.advance_seconds(1);
    let child = fixture.add_block(parent, &[]);
    fixture.end_turn_after(100);
    fixture.advance_seconds(2);
    assert_eq!([parent, child].map(|hash| get_pivot_seconds(&fixture, hash)), [103, 2]);
}

#[test]
fn turn_of_a_reorg_counts_for_neither_branch() {
    let mut fixture = Fixture::default();
    let first = fixture.add_block(GENESIS, &[]);
    fixture.advance_seconds(5);
    let second = fixture.add_chain(GENESIS, 2)[0];
    fixture.advance_seconds(7);
    fixture.add_chain(first, 2);
    fixture.end_turn_after(100);
    assert_eq!([first, second].map(|hash| get_pivot_seconds(&fixture, hash)), [5, 7]);

    fixture.finalize(GENESIS, Some(second));
    fixture.end_turn_after(100);
    fixture.advance_seconds(1);
    assert_eq!([first, second].map(|hash| get_pivot_seconds(&fixture, hash)), [5, 8]);
}

#[test]
fn crash_while_timers_start_credits_no_time() {
    let limits = Limits { dirty_record_count: 2, ..Limits::default() };
    let mut fixture = Fixture::new(&Parameters::default(), limits);
    let hashes = fixture.add_chain(GENESIS, 8);
    let first_batch_count = fixture.store.count_batches();
    fixture.end_turn_after(100);
    fixture.dag.save_clock().unwrap();
    let last_batch_count = fixture.store.count_batches();
    assert!(last_batch_count > first_batch_count + 2);
    for batch_count in (first_batch_count..=last_batch_count).rev() {
        fixture.restart(batch_count);
        assert!(hashes.iter().all(|hash| get_pivot_seconds(&fixture, *hash) == 0));
    }
}
