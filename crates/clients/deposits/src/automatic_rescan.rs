//! Schedules a rescan for added addresses.
//!
//! The database cannot tell a fresh address from one that has deposits below the cursor, such as one
//! whose addition a failover has lost. One rescan covers all additions that precede its start.

use pawl_client::StreamCursor;

use crate::state::{Rescan, State};

/// Records that addresses are added from the row `first_change_id` of the log on.
pub(crate) fn record_additions(state: &mut State, first_change_id: i64) {
    // A requested rescan is no substitute, because it may wait indefinitely for a pruned checkpoint.
    if state.cursor.checkpoint_height >= state.get_first_certain_height() {
        state.first_unscanned_change_id.get_or_insert(first_change_id);
    }
}

/// Cancels the automatic rescan, and returns the first row of the log that still needs one.
pub(crate) fn take_unscanned_additions(state: &mut State) -> Option<i64> {
    let rescan = state.rescan.take_if(|rescan| rescan.first_change_id.is_some());
    state.rescan = state.rescan.or(state.suspended_rescan.take());
    resume_deferred_rescan(state);
    let change_id = rescan.and_then(|rescan| rescan.first_change_id);
    change_id.into_iter().chain(state.first_unscanned_change_id.take()).min()
}

/// Schedules the rescan again that has omitted the checkpoints of a node that did not answer.
pub(crate) fn resume_deferred_rescan(state: &mut State) {
    let change_id = state.first_deferred_change_id.take();
    state.first_unscanned_change_id =
        change_id.into_iter().chain(state.first_unscanned_change_id).min();
}

/// The first position of the database's range that an answering node retains.
#[derive(Clone, Copy)]
pub(crate) struct RescanStart {
    pub cursor: StreamCursor,
    /// Whether a node that did not answer may retain an earlier one.
    pub is_uncertain: bool,
}

/// Starts the automatic rescan at `start`, or advances a pending one to it. It suspends a requested rescan
/// whose cursor precedes `start`, unless that is a repair.
pub(crate) fn apply_rescan_start(
    state: &mut State,
    RescanStart { cursor: start, is_uncertain }: RescanStart,
) {
    let (first_height, rescan) = match state.rescan {
        None | Some(Rescan { first_change_id: None, .. })
            if state.first_unscanned_change_id.is_some()
                && state.missing_rows.compute_total() == 0
                && state
                    .rescan
                    .is_none_or(|it| it.cursor.checkpoint_height < start.checkpoint_height) =>
        {
            state.suspended_rescan = state.rescan;
            let first_change_id = state.first_unscanned_change_id.take();
            (
                state.get_first_certain_height(),
                Rescan { cursor: start, end: state.cursor, first_change_id },
            )
        }
        Some(rescan @ Rescan { cursor, first_change_id: Some(_), .. })
            if cursor.checkpoint_height < start.checkpoint_height =>
        {
            (cursor.checkpoint_height + 1, Rescan { cursor: start, ..rescan })
        }
        _ => return,
    };
    if is_uncertain && first_height <= start.checkpoint_height {
        state.first_deferred_change_id =
            rescan.first_change_id.into_iter().chain(state.first_deferred_change_id).min();
        tracing::warn!(
            first_height,
            last_height = start.checkpoint_height,
            "the nodes that answer have pruned these checkpoints; the rescan is repeated once the others answer"
        );
    } else if first_height <= start.checkpoint_height {
        tracing::warn!(
            first_height,
            last_height = start.checkpoint_height,
            "every node has pruned these checkpoints; if an added address has deposits in them, \
             run --rescan with a node that retains them and all later ones"
        );
    }
    state.rescan = (start.checkpoint_height < rescan.end.checkpoint_height)
        .then_some(rescan)
        .or_else(|| state.suspended_rescan.take());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requested_rescan_is_suspended_only_if_its_next_checkpoint_is_pruned() {
        let chain = pawl_fixtures::TestChain::create_sample(0);
        let create_cursor = |checkpoint_height| StreamCursor {
            checkpoint_height,
            ..StreamCursor::from_committee(&chain.committees[0])
        };
        for (start_height, expected) in [(0, false), (3, false), (4, true)] {
            let mut state = State::new(create_cursor(9), 1);
            state.rescan =
                Some(Rescan { cursor: create_cursor(3), end: state.cursor, first_change_id: None });
            record_additions(&mut state, 7);
            let start = RescanStart { cursor: create_cursor(start_height), is_uncertain: false };
            apply_rescan_start(&mut state, start);
            assert_eq!(state.suspended_rescan.is_some(), expected, "{start_height}");
            assert_eq!(state.first_unscanned_change_id.is_none(), expected, "{start_height}");
        }
    }

    #[test]
    fn requested_rescan_does_not_cover_an_addition() {
        let chain = pawl_fixtures::TestChain::create_sample(0);
        let cursor = StreamCursor::from_committee(&chain.committees[0]);
        let mut state = State::new(StreamCursor { checkpoint_height: 5, ..cursor }, 1);
        for end_height in [5, 4] {
            let end = StreamCursor { checkpoint_height: end_height, ..cursor };
            state.rescan = Some(Rescan { cursor, end, first_change_id: None });
            record_additions(&mut state, 7);
            assert_eq!(state.first_unscanned_change_id.take(), Some(7));
        }
    }
}
