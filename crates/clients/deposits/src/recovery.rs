//! Moves a database from a halted chain to its recovered successor. Rule V8.

use std::{
    io::{self, Write},
    mem,
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::Hash;
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};

use crate::{
    automatic_rescan::take_unscanned_additions,
    classification::ScanKind,
    database::CREDITS_TABLE,
    history_scan::HistoryScan,
    state::State,
    store::{Store, TransferRow},
    watch_list::WatchList,
};

/// Rows that are compared in one pass over the history: about 100 MB.
const PAGE_ROW_COUNT: usize = 200_000;

#[derive(Clone, Debug)]
pub struct RecoveryConfig {
    /// The `history.jsonl` of `pawl genesis recover`.
    pub history_file: PathBuf,
    /// See [`RecoveryHistory::check_first_chain`].
    pub first_chain_id: Option<Hash>,
    /// Continues from a cursor that is not on the history, if exactly this many rows are not.
    pub accepted_lost_credit_count: Option<u64>,
    /// The halted chain and the height at which the database started, unless it has stored them.
    pub history_start: Option<(Hash, u64)>,
}

/// Credits the rest of the recovered history, and moves `state` to `new_cursor`, within the caller's
/// transaction.
pub(crate) fn apply_recovery(
    config: &RecoveryConfig,
    scan: &HistoryScan,
    new_cursor: StreamCursor,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    let history = scan.history;
    // A repair covers the added addresses in `rescan_history`, which must count each restored row.
    let has_repair = scan.config.is_repair() && select_rescan_kind(state) == ScanKind::Repair;
    let first_change_id = take_unscanned_additions(state).filter(|_| !has_repair);
    let scan = &HistoryScan { first_change_id, ..*scan };
    let automatic_height = first_change_id.map_or(u64::MAX, |_| state.get_first_certain_height());
    let next_height = state.rescan.map_or(state.cursor, |it| it.cursor).checkpoint_height + 1;
    let first_height = match history.check_cursor(&state.cursor) {
        Ok(()) => next_height,
        Err(error @ RecoveryError::CursorNotOnHistory(_)) => {
            let count = print_lost_transfers(history, store, state)?;
            ensure!(
                config.accepted_lost_credit_count == Some(count),
                "{error}, and neither is any transfer listed above ({count} in all); reconcile them, then add --accept-lost-credits {count}"
            );
            state.first_height
        }
        Err(error) => return Err(error.into()),
    };
    let (chain_id, row_count) = (state.cursor.chain_id, state.count_rows());
    state.history_start.get_or_insert((chain_id, state.first_height));
    state.record_halted_chain();
    let start = (chain_id, first_height.min(automatic_height).max(state.first_height));
    credit_history(scan, start, first_height..state.cursor.checkpoint_height + 1, store, state)?;
    tracing::info!(
        recovery_height = history.get_point().checkpoint_height,
        row_count = state.count_rows() - row_count,
        chain_id = %new_cursor.chain_id,
        "moving to the recovered chain"
    );
    move_cursor(new_cursor, store, state)
}

/// Moves `state` from a halted network, which ended at `last_height`, to `new_cursor` of one beside the
/// same Bitcoin-family chain. An output has one key on both, so the unique index prevents a second row.
pub(crate) fn move_to_recovered_network(
    last_height: u64,
    new_cursor: StreamCursor,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    // The recovered network can mine a reversed credit again, which then needs a new row.
    store
        .require_no_conflict()
        .context("after a conflict, use a new database instead of --previous-chain")?;
    let height = state.cursor.checkpoint_height;
    ensure!(
        height >= last_height,
        "the database ends at checkpoint {height} of the halted network, and --previous-chain at {last_height}; \
         complete it from a node of that network, or book the deposits between them and give the lower height"
    );
    if take_unscanned_additions(state).is_some() || state.rescan.is_some() {
        tracing::warn!("the move cancels the pending rescan of the halted network");
    }
    state.record_halted_chain();
    move_cursor(new_cursor, store, state)
}

/// Ends all of `state` that refers to the heights of its chain, and continues at `new_cursor`.
fn move_cursor(new_cursor: StreamCursor, store: &mut Store, state: &mut State) -> Result<()> {
    let missing_rows = &mut state.missing_rows;
    missing_rows.previous_chains += mem::take(&mut missing_rows.current_chain);
    missing_rows.rewritten_count = 0;
    (state.all_addresses_end_height, state.previous_chain_last_change_id) =
        (0, state.address_log.last_id);
    state.address_list_ranges.clear();
    state.last_legacy_rescan_height = state.last_legacy_rescan_height.and(Some(0));
    if let Some(additions) = &mut state.backdated_additions {
        additions.last_height = None;
    }
    // A recovery can replace the confirmation delay.
    let min_confirmation_delay_ms =
        state.get_min_confirmation_delay_ms().max(new_cursor.min_confirmation_delay_ms);
    state.cursor = StreamCursor { min_confirmation_delay_ms, ..new_cursor };
    (state.first_height, state.first_listed_height, state.rescan) = (1, 0, None);
    store.delete_conflicts()
}

/// Credits the history from the chain and height `start`. The database has scanned that chain below the end of
/// `requested_heights`, and has no row of a later chain. Earlier heights belong to an automatic rescan.
pub(crate) fn credit_history(
    scan: &HistoryScan,
    start: (Hash, u64),
    requested_heights: Range<u64>,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    let rescan_kind = select_rescan_kind(state);
    let get_kind = |chain_id, height| match chain_id == start.0 && height < requested_heights.end {
        true if height < requested_heights.start && !scan.config.is_repair() => {
            ScanKind::AutomaticRescan
        }
        true => rescan_kind,
        false => ScanKind::First,
    };
    scan.insert_transfers(start, get_kind, store, state)?;
    state.mark_rows_as_halted();
    Ok(())
}

fn select_rescan_kind(state: &State) -> ScanKind {
    if state.missing_rows.compute_total() > 0 {
        ScanKind::Repair
    } else {
        ScanKind::RequestedRescan
    }
}

/// Reads again all of the history that the database has scanned, for late addresses and missing rows.
pub(crate) fn rescan_history(
    config: &RecoveryConfig,
    scan: &HistoryScan,
    store: &mut Store,
    state: &mut State,
) -> Result<()> {
    let HistoryScan { history, watch_list, .. } = *scan;
    state.has_unscanned_history = false;
    if !state.is_history_start_known && config.history_start.is_some() {
        (state.history_start, state.is_history_start_known) = (config.history_start, true);
    }
    if !state.is_history_start_known {
        history.check_first_chain(config.first_chain_id).context("--recovery-history")?;
    }
    let Some(start) = find_history_start(history, store, watch_list, state)? else {
        tracing::warn!("the database has scanned no halted chain, so the rescan omits the history");
        return Ok(());
    };
    let (row_count, mut missing_rows) = (state.count_rows(), state.missing_rows);
    let kind = select_rescan_kind(state);
    // A late deposit must not offset a missing row that the history cannot restore.
    let restored_count = scan.insert_transfers(start, |_, _| kind, store, state)?;
    let new_count = state.count_rows() - row_count;
    let restored_count = restored_count.min(missing_rows.previous_chains);
    missing_rows.previous_chains -= restored_count;
    // A row that an earlier rescan of the history wrote counts as one of the current chain.
    missing_rows.add_rewritten_rows(new_count - restored_count, state.rescan.is_none());
    state.missing_rows = missing_rows;
    tracing::info!(row_count = new_count, "rescanned the history of the halted chains");
    Ok(())
}

/// Returns the chain and the height from which the database has scanned `history`, if it has.
fn find_history_start(
    history: &RecoveryHistory,
    store: &mut Store,
    watch_list: Option<&WatchList>,
    state: &State,
) -> Result<Option<(Hash, u64)>> {
    let chain_ids = Vec::from_iter(history.list_links().iter().map(|link| link.point.chain_id));
    // A database that release 0.2.0 moved appears to start at height 1 of a later chain.
    let is_exact = |(chain_id, height)| chain_id == chain_ids[0] || height > 1;
    if state.is_history_start_known || state.history_start.is_some_and(is_exact) {
        return Ok(state.history_start);
    }
    // The start has no effect if the database has covered the first watched transfer.
    let is_watched =
        |it: &Deposit| watch_list.is_none_or(|list| list.contains(&it.receipt.recipient));
    for transfers in history.read_deposits_from(chain_ids[0], 1)? {
        let Some(first) = transfers.context("--recovery-history")?.into_iter().find(is_watched)
        else {
            continue;
        };
        let (hash, height) = (first.receipt.transaction_hash, first.checkpoint_height);
        // A greater first height may refer to the recovered chain, after a start with `--all-addresses`.
        let changes = store.load_address_changes(0)?;
        let is_logged = state.previous_chain_last_credit_id > 0
            && chain_ids.len() == 1
            && changes.first().is_some_and(|change| change.first_height == 1);
        if is_logged || store.has_transfer(&first)? {
            break;
        }
        // An earlier start would credit deposits that the operator skipped.
        bail!(
            "the database has not stored whether it covered transaction {hash}, in checkpoint {height} of a halted chain; \
             add --history-start CHAIN_ID:HEIGHT with the checkpoint at which it started, such as {}:1 for all of \
             the history, or omit --recovery-history",
            chain_ids[0]
        );
    }
    Ok(Some((chain_ids[0], 1)))
}

/// Prints each row of the halted chain whose transaction `history` lacks, and returns their number.
fn print_lost_transfers(
    history: &RecoveryHistory,
    store: &mut Store,
    state: &State,
) -> Result<u64> {
    let mut lost_count = 0;
    for (table, mut last_id) in state.list_previous_chain_ids() {
        let kind = if table == CREDITS_TABLE { "credit" } else { "internal transfer" };
        loop {
            let rows = store.load_transfers(table, last_id, PAGE_ROW_COUNT)?;
            let Some(last) = rows.last() else { break };
            last_id = last.id;
            let hashes = rows.iter().map(|row| row.transaction_hash).collect();
            let lost_hashes =
                history.find_lost_transactions(hashes).context("--recovery-history")?;
            for TransferRow { id, transaction_hash, output_index, recipient, amount } in &rows {
                if lost_hashes.contains(transaction_hash) {
                    let line = format!(
                        "lost {kind}: id={id} transaction_hash={transaction_hash} recipient={recipient} amount={amount} output_index={output_index}\n"
                    );
                    // The log drops lines that its reader does not accept in time, and its thread
                    // would split a line that takes several writes.
                    io::stderr().write_all(line.as_bytes())?;
                    lost_count += 1;
                }
            }
        }
    }
    Ok(lost_count)
}
