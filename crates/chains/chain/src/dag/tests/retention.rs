//! Blocks that a checkpoint bypasses before they are overdue. They are retained after 15 s off the
//! pivot chain.

use pawl_certificate::Hash;

use super::fixture::{Fixture, GENESIS};
use crate::dag::{BlockStatus, retention::RETENTION_HEIGHT};

fn finalize_and_discard(fixture: &mut Fixture, pivot: Hash) {
    fixture.finalize(pivot, None);
    fixture.dag.discard_dead_blocks(&[]).unwrap();
}

/// Returns an honest block and the censor's checkpoint that has bypassed it after one delay.
fn bypass_honest_block(fixture: &mut Fixture) -> (Hash, Hash) {
    let honest = fixture.mine_template();
    let checkpoint = fixture.add_chain(fixture.dag.get_checkpoint().hash, 2)[1];
    fixture.advance_seconds(180);
    finalize_and_discard(fixture, checkpoint);
    (honest, checkpoint)
}

#[test]
fn next_honest_block_references_a_bypassed_block_and_is_required_at_once() {
    let mut fixture = Fixture::default();
    let (first, checkpoint) = bypass_honest_block(&mut fixture);
    assert_eq!(fixture.get_status(first), Some(BlockStatus::Dead));
    fixture.advance_seconds(1000);
    let second = fixture.mine_template();
    fixture.add_chain(checkpoint, 20);
    fixture.advance_seconds(1);
    assert_eq!(fixture.dag.select_required_block(&checkpoint), Ok(Some(second)));
    assert_eq!(fixture.dag.check_required_block(&checkpoint, &second), Ok(true));

    finalize_and_discard(&mut fixture, second);
    assert_eq!(fixture.get_status(first), Some(BlockStatus::Final));
    assert_eq!(fixture.list_retained_blocks(), []);
}

#[test]
fn retained_block_is_never_required_and_opens_no_requirement_for_the_censor() {
    let mut fixture = Fixture::default();
    let (honest, checkpoint) = bypass_honest_block(&mut fixture);
    let censor_tip = fixture.add_chain(checkpoint, 3)[2];
    fixture.advance_seconds(100);
    assert_eq!(fixture.dag.select_required_block(&checkpoint), Ok(None));
    for required in [honest, censor_tip] {
        assert_eq!(fixture.dag.check_required_block(&checkpoint, &required), Ok(false));
    }
}

#[test]
fn bypassed_successor_replaces_the_block_that_it_references() {
    let mut fixture = Fixture::default();
    let (first, _) = bypass_honest_block(&mut fixture);
    let (second, _) = bypass_honest_block(&mut fixture);
    assert_eq!(fixture.list_retained_blocks(), [second]);
    let third = fixture.mine_template();
    assert_eq!(fixture.dag.get_epoch(&third), Ok(Some(vec![first, second, third])));
}

/// The fork races the certificate of its rival, or the node has followed it during a partition.
#[test]
fn heavier_fork_that_a_checkpoint_displaces_is_not_retained() {
    for seconds_on_fork in [0, 1000] {
        let mut fixture = Fixture::default();
        let certified = fixture.add_block(GENESIS, &[]);
        fixture.advance_seconds(180);
        fixture.add_chain(GENESIS, 100);
        fixture.advance_seconds(seconds_on_fork);
        finalize_and_discard(&mut fixture, certified);
        assert_eq!(fixture.dag.count_unfinalized_blocks(), 0);
        assert_eq!(fixture.dag.create_template().unwrap().references, []);
    }
}

#[test]
fn late_extension_of_a_bypassed_block_is_not_retained() {
    let mut fixture = Fixture::default();
    let certified = fixture.add_chain(GENESIS, 2)[0];
    let early_block = fixture.add_block(GENESIS, &[]);
    fixture.advance_seconds(180);
    let fork = fixture.add_chain(early_block, 100);
    fixture.advance_seconds(14);
    finalize_and_discard(&mut fixture, certified);
    assert_eq!(fixture.list_retained_blocks(), [early_block]);
    assert_eq!(fixture.get_status(fork[0]), None);
}

#[test]
fn oldest_blocks_are_retained_up_to_half_an_epoch() {
    let mut fixture = Fixture::with_max_epoch_blocks(16);
    let mut bypassed = Vec::new();
    for _ in 0..4 {
        let parent = fixture.dag.get_checkpoint().hash;
        let checkpoint = fixture.add_chain(parent, 2)[1];
        bypassed.extend(fixture.add_children(parent, 3));
        fixture.advance_seconds(180);
        finalize_and_discard(&mut fixture, checkpoint);
    }
    assert_eq!(fixture.list_retained_blocks(), bypassed[..8]);
    assert_eq!(fixture.dag.count_unfinalized_blocks(), 8);
}

#[test]
fn retained_block_expires() {
    let mut fixture = Fixture::default();
    let (honest, checkpoint) = bypass_honest_block(&mut fixture);
    let chain = fixture.add_chain(checkpoint, RETENTION_HEIGHT as usize - 1);
    finalize_and_discard(&mut fixture, chain[chain.len() - 2]);
    assert_eq!(fixture.get_status(honest), Some(BlockStatus::Dead));
    finalize_and_discard(&mut fixture, chain[chain.len() - 1]);
    assert_eq!(fixture.get_status(honest), None);
}
