//! The first transaction: creates or migrates the tables, and stores what the options request.

use anyhow::{Context, Result, bail, ensure};
use pawl_client::RecoveryHistory;

use crate::{
    RecoveryConfig, RescanRequest, ServiceConfig,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
    recovery::apply_recovery,
    state::{Rescan, State, StoredState},
    store::{RESTORE_ADVICE, Store},
    watch_list::WatchList,
};

/// Returns the committed state.
pub(crate) fn initialize_database<'a>(
    config: &'a ServiceConfig,
    store: &mut Store,
    mut watch_list: Option<&mut WatchList>,
) -> Result<State> {
    let initial_cursor = config.initial_cursor;
    let open_history = |recovery: &'a RecoveryConfig| {
        let path = &recovery.history_file;
        let history = RecoveryHistory::open(path, initial_cursor.chain_id);
        anyhow::Ok((
            recovery,
            history.with_context(|| format!("--recovery-history {}", path.display()))?,
        ))
    };
    let recovery = config.recovery.as_ref().map(open_history).transpose()?;
    store.begin_transaction()?;
    store.create_tables(initial_cursor.chain_id)?;
    // A complete rescan writes every missing row again, so it starts from the rows that exist.
    let is_repair = config.rescan == Some(RescanRequest::Complete);
    let stored = store.load_state()?;
    let is_migration = matches!(stored, StoredState::Version1(_));
    let mut state = match stored {
        StoredState::Current(state) => *state,
        // Version 1 did not record the first height.
        StoredState::Version1(cursor) => State::new(cursor, 1),
        StoredState::Missing if recovery.is_some() => bail!(
            "the database has no cursor to continue from; omit --recovery-history for a new one"
        ),
        StoredState::Missing if store.summarize_table(CREDITS_TABLE)?.row_count == 0 => {
            initial_cursor.apply_pin(config.pin_hash).check_age()?;
            State::new(initial_cursor, initial_cursor.checkpoint_height + 1)
        }
        StoredState::Missing if is_repair => State::new(initial_cursor, 1),
        StoredState::Missing => bail!("pawl_cursor has lost its row: {RESTORE_ADVICE}"),
    };
    let (stored, trusted) = (state.cursor.chain_id, initial_cursor.chain_id);
    let recovery = recovery.filter(|_| stored != trusted);
    if recovery.is_some() {
        ensure!(
            config.rescan.is_none(),
            "request the rescan with the previous chain's committee record, then apply --recovery-history"
        );
        store.disable_idle_timeout()?;
    } else {
        ensure!(
            stored == trusted,
            "the database is for chain {stored}, the committee record for {trusted}; after a recovery, add --recovery-history"
        );
        store.require_no_conflict()?;
    }
    if let Some(request) = config.rescan {
        schedule_rescan(config, request, &mut state)?;
    }
    if is_migration || is_repair {
        let expected = state.credits.row_count;
        state.credits = store.summarize_table(CREDITS_TABLE)?;
        let row_count = state.credits.row_count;
        if row_count < expected {
            tracing::warn!(
                row_count,
                expected,
                "pawl_credits lacks rows; the rescan writes them again"
            );
        }
        state.internal_transfers = store.summarize_table(INTERNAL_TRANSFERS_TABLE)?;
    }
    store.check_last_rows(&state)?;
    match &mut watch_list {
        None => state.watches_all_addresses = true,
        Some(list) => {
            if is_repair {
                list.accept_log(store, &mut state)?;
            }
            if config.should_prune_addresses {
                state.watches_all_addresses = false;
            }
            list.update_addresses(store, &mut state)?;
            if config.should_prune_addresses {
                list.remove_unlisted_addresses(store, &mut state)?;
            } else if is_migration {
                require_credited_addresses(store, list)?;
            }
            list.report_unlisted_addresses();
        }
    }
    if let Some((recovery, history)) = recovery {
        apply_recovery(
            recovery,
            &history,
            initial_cursor,
            store,
            watch_list.as_deref(),
            &mut state,
        )?;
    }
    store.save_state(&state)?;
    store.commit_transaction()?;
    store.check_row_counts(&state)?;
    Ok(state)
}

/// The recipients of its credits are all that version 1 stored about its address list.
fn require_credited_addresses(store: &mut Store, watch_list: &WatchList) -> Result<()> {
    let mut unlisted = store.load_credited_addresses()?;
    unlisted.retain(|address| !watch_list.contains(address));
    ensure!(
        unlisted.is_empty(),
        "the address file lacks {} of the recipients in pawl_credits, such as {}; add them, or pass --prune-addresses to stop crediting them",
        unlisted.len(),
        unlisted[0]
    );
    Ok(())
}

fn schedule_rescan(
    config: &ServiceConfig,
    request: RescanRequest,
    state: &mut State,
) -> Result<()> {
    let required_height = match request {
        RescanRequest::Complete => state.first_height,
        RescanRequest::FromHeight(height) => height.max(1),
    };
    let first_height = config.initial_cursor.checkpoint_height + 1;
    ensure!(
        first_height <= required_height,
        "cannot rescan from checkpoint {required_height}, because the committee record starts at {first_height}; \
         give an earlier record, or --rescan-from {first_height} if no missed deposit is older"
    );
    state.rescan_request_count += 1;
    state.first_height = state.first_height.min(first_height);
    let cursor = match state.rescan {
        Some(pending) if pending.cursor.checkpoint_height < first_height => pending.cursor,
        _ => config.initial_cursor,
    };
    state.rescan = (cursor.checkpoint_height < state.cursor.checkpoint_height)
        .then_some(Rescan { cursor, end: state.cursor });
    Ok(())
}
