//! Accounts for missing rows until a rescan has written them again.

use anyhow::{Result, bail};

use crate::{
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
    failure::MissingRowsError,
    state::{MissingRows, State, TableSummary},
    store::Store,
};

/// Binds `state` to the rows that exist, and adds those that it counted beyond them to `missing_rows`.
pub(crate) fn recount_rows(store: &mut Store, state: &mut State) -> Result<()> {
    let expected = state.count_rows();
    let missing_rows = &mut state.missing_rows;
    let was_complete = missing_rows.compute_total() == 0;
    for (table, summary, is_complete) in [
        (CREDITS_TABLE, &mut state.credits, &mut missing_rows.has_all_credits),
        (
            INTERNAL_TRANSFERS_TABLE,
            &mut state.internal_transfers,
            &mut missing_rows.has_all_internal_transfers,
        ),
    ] {
        let max_missing_id = summary.max_missing_id.max(summary.last_id);
        let actual = TableSummary { max_missing_id, ..store.summarize_table(table)? };
        *is_complete = (was_complete || *is_complete) && actual.row_count >= summary.row_count;
        *summary = actual;
    }
    let missing_count = expected.saturating_sub(state.count_rows());
    if missing_count == 0 {
        return Ok(());
    }
    tracing::warn!(missing_count, "rows are missing; the rescan writes them again");
    let mut previous_count = 0;
    for (table, last_id) in state.list_previous_chain_ids() {
        previous_count += store.count_rows(table, last_id)?;
    }
    let missing_previous_count =
        state.previous_chain_row_count.saturating_sub(previous_count).min(missing_count);
    state.previous_chain_row_count -= missing_previous_count;
    state.missing_rows.previous_chains += missing_previous_count;
    state.missing_rows.current_chain += missing_count - missing_previous_count;
    Ok(())
}

/// Release 0.3.0 did not store where a list ended and `--all-addresses` began. Takes the latest height
/// that the credits allow, so that a repair credits no withdrawal.
pub(crate) fn infer_address_list_range(store: &mut Store, state: &mut State) -> Result<()> {
    let end_height = match state.watches_all_addresses {
        true => state.cursor.checkpoint_height + 1,
        false => state.all_addresses_end_height,
    };
    let end_height = state.address_list_ranges.first().map_or(end_height, |range| range.start);
    let Some(change) = store.load_address_changes(0)?.into_iter().next() else { return Ok(()) };
    let is_halted = change.id <= state.previous_chain_last_change_id;
    let first_height = if is_halted { 0 } else { change.first_height };
    if first_height < end_height {
        let height =
            store.find_unlisted_credit_height(first_height, state.previous_chain_last_credit_id)?;
        state
            .address_list_ranges
            .insert(0, first_height..height.unwrap_or(end_height).min(end_height));
    }
    Ok(())
}

/// Fails if rows are missing and no rescan is pending.
pub(crate) fn require_no_missing_rows(state: &State) -> Result<()> {
    let (MissingRows { previous_chains, .. }, count) =
        (state.missing_rows, state.missing_rows.compute_total());
    if count == 0 || state.get_requested_rescan().is_some() {
        return Ok(());
    }
    let advice = match previous_chains {
        0 => "restore a complete backup, or list their addresses and run with --rescan".into(),
        _ if state.has_previous_network() => format!(
            "{previous_chains} precede a recovery, and the sweep of an output without its row can be credited; \
             restore a complete backup, or list those outputs as TXID:INDEX and reverse each credit whose memo names one"
        ),
        _ => format!(
            "{previous_chains} precede a recovery, and --rescan with --recovery-history restores neither \
             a credit that the recovery has lost nor one to an unlisted address; restore a complete backup"
        ),
    };
    let message = format!(
        "the rescan has not written {count} missing rows again: {advice}. To continue without them, add --accept-missing-rows {count}"
    );
    bail!(MissingRowsError { count, message })
}
