//! The inclusion rule, and the attacks that beat simpler rules. Blocks are overdue after 210 s.

use std::time::Duration;

use pawl_certificate::Hash;
use pawl_finality::pivot_time::PivotChain;

use super::fixture::{Fixture, GENESIS};
use crate::dag::BlockStatus;

fn select_required_block(fixture: &Fixture, pivot: Hash) -> Option<Hash> {
    fixture.dag.select_required_block(&pivot).unwrap()
}

fn is_accepted(fixture: &Fixture, pivot: Hash, required: Hash) -> bool {
    fixture.dag.check_required_block(&pivot, &required).unwrap()
}

/// Mines a censor's chain, two blocks per second, and each second an honest child of the pivot
/// tip that the censor passes by. Returns both.
fn mine_censored_chain(fixture: &mut Fixture, seconds: usize) -> (Vec<Hash>, Vec<Hash>) {
    let (mut censor_chain, mut honest_blocks) = (fixture.add_chain(GENESIS, 2), Vec::new());
    for _ in 0..seconds {
        honest_blocks.push(fixture.mine_template());
        censor_chain.extend(fixture.add_chain(censor_chain[censor_chain.len() - 1], 2));
        fixture.advance_seconds(1);
    }
    (censor_chain, honest_blocks)
}

#[test]
fn nothing_is_overdue_during_catch_up() {
    let mut fixture = Fixture::default();
    let first = fixture.mine_template();
    for _ in 0..1000 {
        fixture.add_children(fixture.dag.get_tip().hash, 2);
        fixture.mine_template();
        fixture.advance_seconds(2);
    }
    assert_eq!(select_required_block(&fixture, first), None);
    assert!(!is_accepted(&fixture, first, fixture.dag.get_pivot_hash(5).unwrap().unwrap()));
}

#[test]
fn signer_accepts_before_a_proposer_selects() {
    for (seconds, is_selected, is_expected) in
        [(195, false, false), (196, false, true), (211, true, true)]
    {
        let mut fixture = Fixture::default();
        let (censor_chain, honest_chain) = mine_censored_chain(&mut fixture, seconds);
        let newest = honest_chain[seconds - 1];
        assert_eq!(select_required_block(&fixture, censor_chain[0]), is_selected.then_some(newest));
        assert_eq!(is_accepted(&fixture, censor_chain[0], newest), is_expected);
    }
}

#[test]
fn useless_requirement_is_refused_and_a_lagging_one_is_accepted() {
    let mut fixture = Fixture::default();
    let (censor_chain, honest) = mine_censored_chain(&mut fixture, 240);
    let pivot = fixture.dag.get_newest_eligible().unwrap().unwrap().hash;
    for useless in [pivot, censor_chain[481], honest[0], honest[100], Hash::ZERO] {
        assert!(!is_accepted(&fixture, pivot, useless));
    }
    assert!(is_accepted(&fixture, pivot, honest[225]));
}

/// A rule that needs an eligible block to open a requirement lets a miner restart the timer first.
#[test]
fn requirement_opens_while_no_block_is_eligible() {
    let mut fixture = Fixture::default();
    let displaced = fixture.mine_template();
    fixture.advance_seconds(177);
    fixture.add_chain(GENESIS, 2);
    fixture.mine_template();
    fixture.advance_seconds(177);
    assert_eq!(select_required_block(&fixture, GENESIS), None, "one reorg is not censorship");
    fixture.add_chain(GENESIS, 4);
    let honest = fixture.mine_template();
    fixture.advance_seconds(37);
    assert_eq!(fixture.dag.get_newest_eligible().unwrap(), None);
    assert_eq!(select_required_block(&fixture, GENESIS), Some(honest));
    fixture.finalize(GENESIS, Some(honest));

    // No weight displaces the required block, even if it includes that block.
    let rival = fixture.add_block(GENESIS, &[honest]);
    fixture.add_chain(rival, 100);
    fixture.advance_seconds(143);
    assert_eq!(fixture.dag.get_newest_eligible().unwrap().unwrap().hash, honest);
    fixture.finalize(honest, None);
    assert_eq!(fixture.get_status(displaced), Some(BlockStatus::Final));
}

#[test]
fn stockpiled_dead_blocks_add_nothing_to_a_score() {
    let mut fixture = Fixture::default();
    let (censor_chain, honest) = mine_censored_chain(&mut fixture, 100);
    fixture.finalize(censor_chain[0], None);
    let dead_tip = fixture.add_chain(GENESIS, 2000)[1999];
    let carrier = fixture.add_block(censor_chain[200], &[dead_tip]);
    fixture.advance_seconds(111);
    assert_eq!(select_required_block(&fixture, censor_chain[0]), Some(honest[99]));
    assert!(!is_accepted(&fixture, censor_chain[0], carrier));
}

/// Beats a rule that weighs a fork by its blocks that include the required block.
#[test]
fn empty_parent_with_many_including_children_does_not_win() {
    let mut fixture = Fixture::default();
    let checkpoint = fixture.add_block(GENESIS, &[]);
    let required = fixture.add_block(checkpoint, &[]);
    fixture.finalize(checkpoint, Some(required));
    let empty_parent = fixture.add_block(checkpoint, &[]);
    for _ in 0..100 {
        fixture.add_block(empty_parent, &[required]);
    }
    assert!(fixture.is_pivot(required));
}

/// Beats a rule that measures the age of a block against the first-seen time of the pivot block.
#[test]
fn pivot_block_published_early_does_not_hide_overdue_blocks() {
    let mut fixture = Fixture::default();
    let early_chain = fixture.add_chain(GENESIS, 10);
    fixture.advance_seconds(60);
    let overdue = fixture.add_block(early_chain[0], &[]);
    fixture.advance_seconds(211);
    fixture.add_chain(early_chain[9], 2);
    let honest = fixture.add_block(early_chain[9], &[overdue]);
    assert_eq!(select_required_block(&fixture, early_chain[0]), Some(honest));
}

/// Beats a rule that accepts a required block which the same checkpoint passes by.
#[test]
fn decoy_is_neither_selected_nor_accepted() {
    let mut fixture = Fixture::default();
    let (censor_chain, honest) = mine_censored_chain(&mut fixture, 240);
    let decoy = fixture.add_block(GENESIS, &[honest[239], censor_chain[481]]);
    assert_eq!(select_required_block(&fixture, censor_chain[0]), Some(honest[239]));
    assert!(!is_accepted(&fixture, censor_chain[0], decoy));
}

#[test]
fn required_block_stays_on_the_pivot_branch() {
    let mut fixture = Fixture::default();
    let (censor_chain, honest) = mine_censored_chain(&mut fixture, 240);
    let pivot = fixture.dag.get_newest_eligible().unwrap().unwrap().hash;
    let shortcut = fixture.add_block(pivot, &[honest[239], censor_chain[481]]);
    assert_eq!(select_required_block(&fixture, pivot), Some(honest[239]));
    assert!(!is_accepted(&fixture, pivot, shortcut));
}

/// Mines two forks of genesis that reference each other, one block each per second. The first
/// stays the pivot chain.
fn mine_balanced_forks(fixture: &mut Fixture, seconds: usize) -> (Vec<Hash>, Vec<Hash>) {
    let (mut first, mut second) = (fixture.add_chain(GENESIS, 2), fixture.add_chain(GENESIS, 1));
    for index in 0..seconds {
        first.push(fixture.add_block(first[index + 1], &[second[index]]));
        second.push(fixture.add_block(second[index], &[first[index + 1]]));
        fixture.advance_seconds(1);
    }
    (first, second)
}

#[test]
fn deadlock_needs_rounds_that_fail_for_longer_than_the_delay() {
    let mut fixture = Fixture::default();
    let (_, second) = mine_balanced_forks(&mut fixture, 400);
    assert!(!is_accepted(&fixture, GENESIS, second[400]), "no block is overdue");
    for (seconds, is_selected, is_expected) in
        [(195, false, false), (196, false, true), (211, true, true)]
    {
        let time = Duration::from_secs(seconds);
        assert_eq!(fixture.dag.select_deadlock_block(time).unwrap().is_some(), is_selected);
        assert_eq!(fixture.dag.check_deadlock_block(&second[400], time), Ok(is_expected));
    }
}

#[test]
fn deadlock_block_may_be_on_any_fork_but_must_cover_the_old_blocks() {
    let mut fixture = Fixture::default();
    let empty_child = fixture.add_block(GENESIS, &[]);
    let (first, second) = mine_balanced_forks(&mut fixture, 400);
    let time = Duration::from_secs(211);
    let selected = fixture.dag.select_deadlock_block(time).unwrap().unwrap();
    for required in [selected, first[401], second[400], second[385]] {
        assert_eq!(fixture.dag.check_deadlock_block(&required, time), Ok(true));
    }
    for required in [GENESIS, empty_child, first[0], first[300], second[300], Hash::ZERO] {
        assert_eq!(fixture.dag.check_deadlock_block(&required, time), Ok(false));
    }
}

#[test]
fn failed_time_carries_over_only_while_old_blocks_stay_unfinalized() {
    let mut fixture = Fixture::default();
    let (first, _) = mine_balanced_forks(&mut fixture, 400);
    // The oldest blocks have an age of 400 s, which is 205 s more than `D + G/2`.
    let cases = [
        (first[0], None, 100, 100),
        (first[1], None, 300, 205),
        (first[2], Some(first[401]), 300, 0),
        (first[220], None, 300, 0),
    ];
    for (pivot, required, failed_seconds, expected_seconds) in cases {
        fixture.finalize(pivot, required);
        let carried_time = fixture.dag.limit_failed_time(Duration::from_secs(failed_seconds));
        assert_eq!(carried_time, Ok(Duration::from_secs(expected_seconds)));
    }
}
