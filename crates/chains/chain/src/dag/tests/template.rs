//! Mining templates under backlogs and floods.

use pawl_certificate::MAX_REFERENCES;

use super::fixture::{Fixture, GENESIS};

#[test]
fn backlog_is_merged_oldest_first_in_full_epochs() {
    let mut fixture = Fixture::with_max_epoch_blocks(16);
    fixture.add_chain(GENESIS, 60);
    let backlog = fixture.add_chain(GENESIS, 50);
    for expected in backlog.chunks(15) {
        let block = fixture.mine_template();
        assert_eq!(fixture.dag.get_epoch(&block).unwrap().unwrap(), [expected, &[block]].concat());
    }
}

/// Each honest block is displaced at once, so each template starts from an unmerged flood.
#[test]
fn displaced_blocks_make_progress_through_a_flood_of_leaves() {
    let mut fixture = Fixture::with_max_epoch_blocks(256);
    let mut censor_tip = fixture.add_chain(GENESIS, 2)[1];
    fixture.add_children(GENESIS, 1000);
    let mut previous = None;
    for round in 0..6 {
        let block = fixture.mine_template();
        let epoch = fixture.dag.get_epoch(&block).unwrap().unwrap();
        assert_eq!(epoch.len(), MAX_REFERENCES * (round + 1) + 1);
        assert!(previous.replace(block).is_none_or(|previous| epoch.contains(&previous)));
        censor_tip = fixture.add_chain(censor_tip, 2)[1];
    }
}

#[test]
fn blocks_that_were_dead_on_arrival_fill_at_most_a_quarter_of_an_epoch() {
    let mut fixture = Fixture::with_max_epoch_blocks(16);
    let chain = fixture.add_chain(GENESIS, 4);
    fixture.finalize(chain[0], None);
    let carriers = [5, 3, 2, 1].map(|dead_count| {
        let dead_chain = fixture.add_chain(GENESIS, dead_count);
        fixture.add_block(chain[0], &dead_chain[dead_count - 1..])
    });
    let mut expected = [carriers[1], carriers[3]];
    expected.sort();
    assert_eq!(fixture.dag.create_template().unwrap().references, expected);
}

#[test]
fn unmergeable_block_does_not_hold_back_later_ones() {
    let mut fixture = Fixture::with_max_epoch_blocks(16);
    let dead_tip = fixture.add_chain(GENESIS, 15)[14];
    let chain = fixture.add_chain(GENESIS, 4);
    fixture.finalize(chain[0], None);
    fixture.add_block(chain[0], &[dead_tip]);
    let leaf = fixture.add_block(chain[0], &[]);
    assert_eq!(fixture.dag.create_template().unwrap().references, [leaf]);
}

#[test]
fn standalone_references_exist_only_while_a_recent_block_is_unreferenceable() {
    let mut fixture = Fixture::with_max_epoch_blocks(16);
    let dead_tip = fixture.add_chain(GENESIS, 15)[14];
    let chain = fixture.add_chain(GENESIS, 5);
    fixture.finalize(chain[0], None);
    let side_chain = fixture.add_chain(chain[0], 2);
    assert_eq!(fixture.dag.select_standalone_references().unwrap(), None);
    fixture.add_block(chain[0], &[dead_tip]);
    assert_eq!(fixture.dag.select_standalone_references().unwrap(), Some(vec![side_chain[0]]));
    fixture.add_chain(chain[4], 64);
    assert_eq!(fixture.dag.select_standalone_references().unwrap(), None);
}

#[test]
fn leaves_are_live_and_newest_first() {
    let mut fixture = Fixture::default();
    fixture.add_block(GENESIS, &[]);
    let chain = fixture.add_chain(GENESIS, 4);
    let side_chain = fixture.add_chain(chain[0], 2);
    fixture.finalize(chain[0], None);
    assert_eq!(fixture.dag.get_leaves(5).unwrap(), [side_chain[1], chain[3]]);
    assert_eq!(fixture.dag.get_leaves(1).unwrap(), [side_chain[1]]);
}
