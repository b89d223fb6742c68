//! The inclusion rule, and the attacks that beat simpler rules. Blocks are overdue after 210 s.

use pawl_certificate::Hash;

use super::fixture::{Fixture, GENESIS};
use crate::dag::BlockStatus;

fn select_required_block(fixture: &Fixture, pivot: Hash) -> Option<Hash> {
    fixture.dag.select_required_block(&pivot).unwrap()
}

fn is_accepted(fixture: &Fixture, pivot: Hash, required: Hash) -> bool {
    fixture.dag.check_required_block(&pivot, &required).unwrap()
}

/// Mines a censor's chain and a lighter honest one, a block per second. Returns both.
fn mine_censored_chain(fixture: &mut Fixture, seconds: usize) -> (Vec<Hash>, Vec<Hash>) {
    let censor_chain = fixture.add_chain(GENESIS, seconds + 1);
    let mut honest_chain = Vec::new();
    for _ in 0..seconds {
        honest_chain.push(fixture.add_block(*honest_chain.last().unwrap_or(&GENESIS), &[]));
        fixture.advance_seconds(1);
    }
    (censor_chain, honest_chain)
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
    let decoy = fixture.add_block(GENESIS, &[]);
    let (censor_chain, honest_chain) = mine_censored_chain(&mut fixture, 240);
    let pivot = censor_chain[0];
    for useless in [decoy, censor_chain[100], honest_chain[0], honest_chain[100], Hash::ZERO] {
        assert!(!is_accepted(&fixture, pivot, useless));
    }
    assert!(is_accepted(&fixture, pivot, honest_chain[225]));
}

#[test]
fn required_block_covers_the_oldest_half_epoch() {
    let mut fixture = Fixture::with_max_epoch_blocks(64);
    let (censor_chain, honest_chain) = mine_censored_chain(&mut fixture, 240);
    assert_eq!(select_required_block(&fixture, censor_chain[0]), Some(honest_chain[31]));
    assert!(is_accepted(&fixture, censor_chain[0], honest_chain[31]));
    assert!(!is_accepted(&fixture, censor_chain[0], honest_chain[32]));
}

/// Covering the oldest blocks first would spend a whole requirement on a single leaf.
#[test]
fn flood_of_older_leaves_does_not_displace_honest_blocks() {
    let mut fixture = Fixture::with_max_epoch_blocks(256);
    let leaves = fixture.add_children(GENESIS, 300);
    fixture.advance_seconds(20);
    let (censor_chain, honest_chain) = mine_censored_chain(&mut fixture, 240);
    assert_eq!(select_required_block(&fixture, censor_chain[0]), Some(honest_chain[127]));
    assert!(!is_accepted(&fixture, censor_chain[0], leaves[0]));
}

/// Beats a rule that weighs a fork by its blocks that include the required block.
#[test]
fn empty_parent_with_many_including_children_does_not_win() {
    let mut fixture = Fixture::default();
    let required = fixture.add_block(GENESIS, &[]);
    let checkpoint = fixture.add_block(GENESIS, &[]);
    fixture.finalize(checkpoint, Some(required));
    let honest_entry = fixture.mine_template();
    fixture.mine_template();
    let empty_parent = fixture.add_block(checkpoint, &[]);
    for _ in 0..100 {
        fixture.add_block(empty_parent, &[required]);
    }
    assert!(fixture.is_pivot(honest_entry));
}

/// Beats a rule that measures the age of a block against the first-seen time of the pivot block.
#[test]
fn pivot_block_published_early_does_not_hide_overdue_blocks() {
    let mut fixture = Fixture::default();
    let early_chain = fixture.add_chain(GENESIS, 10);
    fixture.advance_seconds(60);
    let honest = fixture.add_block(early_chain[0], &[]);
    fixture.advance_seconds(211);
    assert_eq!(select_required_block(&fixture, early_chain[0]), Some(honest));
}

/// Beats a rule that lets the required block be discarded.
#[test]
fn required_decoy_outlives_the_checkpoint_that_passes_it() {
    let mut fixture = Fixture::default();
    let (censor_chain, honest_chain) = mine_censored_chain(&mut fixture, 240);
    let decoy = fixture.add_block(GENESIS, &[honest_chain[239]]);
    assert!(is_accepted(&fixture, censor_chain[0], decoy));
    fixture.finalize(censor_chain[0], Some(decoy));
    fixture.restart(fixture.store.count_batches());
    fixture.dag.discard_dead_blocks(&[]).unwrap();
    assert_eq!(fixture.get_status(decoy), Some(BlockStatus::Dead));

    let entry = fixture.mine_template();
    fixture.add_chain(censor_chain[240], 10);
    assert!(fixture.is_pivot(entry));
    fixture.finalize(entry, None);
    assert_eq!(fixture.get_status(honest_chain[0]), Some(BlockStatus::Final));
}
