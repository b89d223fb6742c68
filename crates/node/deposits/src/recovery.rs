//! Moves a database from a halted chain to its recovered successor. Rule V8.

use std::{
    collections::HashMap,
    io::{self, Write},
    mem,
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, Hash};
use pawl_client::{RecoveryError, RecoveryHistory, StreamCursor};

use crate::{
    ServiceConfig,
    automatic_rescan::take_unscanned_additions,
    database::CREDITS_TABLE,
    state::State,
    store::{Store, TransferRow},
    watch_list::{WatchList, has_sender},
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

/// Checks the transfers of `history` after the cursor against the backdated additions.
pub(crate) fn check_backdated_senders(
    config: &ServiceConfig,
    history: &RecoveryHistory,
    watch_list: Option<&WatchList>,
    state: &mut State,
) -> Result<()> {
    let Some((additions, list)) = state.backdated_additions.as_mut().zip(watch_list) else {
        return Ok(());
    };
    let (chain_id, first_height) = (state.cursor.chain_id, state.cursor.checkpoint_height + 1);
    for transfers in history.read_deposits_from(chain_id, first_height)? {
        let transfers = transfers.context("--recovery-history")?;
        additions.check_transfers(transfers, list, config.accepted_internal_transfer_height)?;
    }
    // Heights start again on the recovered chain.
    additions.last_height = None;
    Ok(())
}

/// Credits the rest of the recovered history, and moves `state` to `new_cursor`, within the caller's
/// transaction.
pub(crate) fn apply_recovery(
    config: &RecoveryConfig,
    history: &RecoveryHistory,
    new_cursor: StreamCursor,
    store: &mut Store,
    watch_list: Option<&WatchList>,
    state: &mut State,
) -> Result<()> {
    if take_unscanned_additions(state).is_some() {
        tracing::warn!(
            "the recovery cancels the rescan for added addresses; run --rescan for them"
        );
    }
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
    // The heights of removals and of `all_addresses_end_height` end with their chain.
    let missing_rows = &mut state.missing_rows;
    missing_rows.previous_chains += mem::take(&mut missing_rows.current_chain);
    missing_rows.rewritten_count = 0;
    (state.all_addresses_end_height, state.previous_chain_last_change_id) =
        (0, state.address_log.last_id);
    state.address_list_ranges.clear();
    credit_history(
        history,
        (chain_id, first_height.max(state.first_height)),
        store,
        watch_list,
        state,
    )?;
    store.delete_conflicts()?;
    tracing::info!(
        recovery_height = history.get_point().checkpoint_height,
        row_count = state.count_rows() - row_count,
        chain_id = %new_cursor.chain_id,
        "moving to the recovered chain"
    );
    // A recovery can replace the confirmation delay.
    let min_confirmation_delay_ms =
        state.get_min_confirmation_delay_ms().max(new_cursor.min_confirmation_delay_ms);
    state.cursor = StreamCursor { min_confirmation_delay_ms, ..new_cursor };
    (state.first_height, state.first_listed_height, state.rescan) = (1, 0, None);
    Ok(())
}

/// Credits `history` from the chain and height `start`. The database has no row of a later chain.
pub(crate) fn credit_history(
    history: &RecoveryHistory,
    (chain_id, first_height): (Hash, u64),
    store: &mut Store,
    watch_list: Option<&WatchList>,
    state: &mut State,
) -> Result<()> {
    for transfers in history.read_deposits_from(chain_id, first_height)? {
        store.insert_watched_transfers(
            transfers.context("--recovery-history")?,
            watch_list,
            state,
        )?;
    }
    state.previous_chain_last_credit_id = state.credits.last_id;
    state.previous_chain_last_internal_id = state.internal_transfers.last_id;
    state.previous_chain_row_count = state.count_rows();
    Ok(())
}

/// Reads again all of `history` that the database has scanned, for late addresses and missing rows.
pub(crate) fn rescan_history(
    config: &RecoveryConfig,
    history: &RecoveryHistory,
    store: &mut Store,
    watch_list: Option<&WatchList>,
    state: &mut State,
) -> Result<()> {
    state.has_unscanned_history = false;
    if !state.is_history_start_known && config.history_start.is_some() {
        (state.history_start, state.is_history_start_known) = (config.history_start, true);
    }
    if !state.is_history_start_known {
        history.check_first_chain(config.first_chain_id).context("--recovery-history")?;
    }
    let Some((chain_id, first_height)) = find_history_start(history, store, watch_list, state)?
    else {
        tracing::warn!("the database has scanned no halted chain, so the rescan omits the history");
        return Ok(());
    };
    let (row_count, mut missing_rows) = (state.count_rows(), mem::take(&mut state.missing_rows));
    let first_heights = load_first_watched_heights(store, state)?;
    let was_watched = |address: &Address, transfer: &Deposit| {
        first_heights.get(address).is_some_and(|height| *height <= transfer.checkpoint_height)
    };
    let had_row = |transfer: &Deposit| {
        let recipient = &transfer.receipt.recipient;
        missing_rows.previous_chains > 0
            && (first_heights.is_empty() || was_watched(recipient, transfer))
            && watch_list.is_none_or(|list| list.contains(recipient))
    };
    let mut restored_count = 0;
    for transfers in history.read_deposits_from(chain_id, first_height)? {
        // A late deposit must not offset a missing row that the history cannot restore.
        let (watched, late): (Vec<_>, Vec<_>) =
            transfers.context("--recovery-history")?.into_iter().partition(had_row);
        let previous_count = state.count_rows();
        let tables =
            watched.into_iter().partition(|it| has_sender(it, |sender| was_watched(sender, it)));
        store.insert_into_both_tables(tables, state)?;
        restored_count += state.count_rows() - previous_count;
        store.insert_watched_transfers(late, watch_list, state)?;
    }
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

/// Returns the height from which each address was watched on the halted chains.
fn load_first_watched_heights(store: &mut Store, state: &State) -> Result<HashMap<Address, u64>> {
    let (mut heights, mut last_id, mut initial_height) = (HashMap::new(), 0, None);
    while let changes @ [.., last] = &store.load_address_changes(last_id)?[..] {
        last_id = last.id;
        for change in changes.iter().filter(|it| it.id <= state.previous_chain_last_change_id) {
            // The first list also applied before schema version 2 began the log.
            let is_initial =
                *initial_height.get_or_insert(change.first_height) == change.first_height;
            heights.entry(change.address).or_insert(if is_initial {
                0
            } else {
                change.first_height
            });
        }
    }
    Ok(heights)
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
