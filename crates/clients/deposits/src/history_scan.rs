//! Scans the checkpoints of halted chains into the database.

use anyhow::{Context, Result};
use pawl_certificate::Hash;
use pawl_client::RecoveryHistory;

use crate::{
    ServiceConfig,
    classification::{Scan, ScanKind},
    state::{ChangeIds, State},
    store::Store,
    sweep_check::LateRows,
    watch_list::WatchList,
};

pub(crate) struct HistoryScan<'a> {
    pub history: &'a RecoveryHistory,
    pub watch_list: Option<&'a WatchList>,
    /// The first row of the address log whose automatic rescan this scan completes.
    pub first_change_id: Option<i64>,
    pub config: &'a ServiceConfig,
}

impl HistoryScan<'_> {
    /// Inserts the rows from `first_height` of the chain `first_chain_id` on. `get_kind` takes the chain
    /// and height of a checkpoint. Returns the number of missing rows that were restored.
    pub fn insert_transfers(
        &self,
        (first_chain_id, first_height): (Hash, u64),
        get_kind: impl Fn(Hash, u64) -> ScanKind,
        store: &mut Store,
        state: &mut State,
    ) -> Result<u64> {
        let Self { history, watch_list, first_change_id, config } = *self;
        let mut checkpoints = history.read_deposits_from(first_chain_id, first_height)?;
        let (mut change_ids, mut restored_count) = (find_unassigned_change_ids(state), 0);
        let (mut has_started, mut late_rows) = (false, LateRows::default());
        let get_next_ids =
            |state: &State| [&state.credits, &state.internal_transfers].map(|it| it.last_id + 1);
        for (id, ranges) in get_next_ids(state).into_iter().zip(&mut state.history_id_ranges) {
            ranges.push(id..i64::MAX);
        }
        for point in history.list_links().into_iter().map(|link| link.point) {
            let stored = state.halted_chains.iter().find(|(id, _)| *id == point.chain_id).copied();
            let halted_change_ids = Some(stored.map_or(change_ids, |(_, ids)| ids));
            if let Some((_, ChangeIds { last_id, .. })) = stored {
                // A move can pass a chain, which then has no changes.
                change_ids = ChangeIds { previous_id: last_id, last_id };
            }
            let start_height = if has_started { 1 } else { first_height.max(1) };
            has_started |= point.chain_id == first_chain_id;
            if !has_started {
                continue;
            }
            for (height, transfers) in
                (start_height..=point.checkpoint_height).zip(&mut checkpoints)
            {
                let kind = get_kind(point.chain_id, height);
                let first_change_id = first_change_id.filter(|_| kind != ScanKind::First);
                let scan = Scan { kind, watch_list, halted_change_ids, first_change_id, config };
                let transfers = transfers.context("--recovery-history")?;
                restored_count +=
                    scan.insert_transfers(transfers, &mut late_rows, store, state)?.restored_count;
            }
        }
        late_rows.require_no_credited_sweep(config, true, store, state)?;
        for (id, ranges) in get_next_ids(state).into_iter().zip(&mut state.history_id_ranges) {
            let ids = ranges.pop().map(|ids| ids.start..id);
            ranges.extend(ids.filter(|ids| !ids.is_empty()));
        }
        Ok(restored_count)
    }
}

/// Returns the address changes of the chains that precede `State::halted_chains`.
fn find_unassigned_change_ids(state: &State) -> ChangeIds {
    let first_stored = state.halted_chains.first().map(|(_, ids)| ids.previous_id);
    let last_id = match first_stored.unwrap_or(state.previous_chain_last_change_id) {
        // Release 0.2.0 did not store where the changes of a chain end.
        0 if !state.is_history_start_known => i64::MAX,
        last_id => last_id,
    };
    ChangeIds { previous_id: 0, last_id }
}
