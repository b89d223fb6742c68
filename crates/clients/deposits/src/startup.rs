//! The first transaction: creates or migrates the tables, and stores what the options request.

use std::{collections::HashMap, mem};

use anyhow::{Context, Result, bail, ensure};
use pawl_client::{RecoveryHistory, StreamCursor};

use crate::{
    RescanRequest, ServiceConfig,
    automatic_rescan::{record_additions, resume_deferred_rescan, take_unscanned_additions},
    database::CREDITS_TABLE,
    history_scan::HistoryScan,
    recovery::{apply_recovery, credit_history, move_to_recovered_network, rescan_history},
    repair::{infer_address_list_range, recount_rows, require_no_missing_rows},
    state::{MissingRows, Rescan, State, StoredState},
    store::{RESTORE_ADVICE, Store},
    watch_list::WatchList,
};

/// The position before this height is needed, and a node must prove it.
#[derive(Debug, thiserror::Error)]
#[error("the position before checkpoint {0} is unknown")]
struct MissingCursor(u64);

struct Startup<'a> {
    config: &'a ServiceConfig,
    history: Option<RecoveryHistory>,
    /// For some heights, an earlier position that nodes have proven.
    earlier_cursors: HashMap<u64, StreamCursor>,
    /// With `--prune-addresses`, the last checkpoint that is scanned for the pruned addresses.
    pruning_height: Option<u64>,
}

/// Returns the committed state. `fetch_cursor` returns a proven position before a height.
pub(crate) fn initialize_database(
    config: &ServiceConfig,
    store: &mut Store,
    watch_list: Option<&mut WatchList>,
    pruning_height: Option<u64>,
    fetch_cursor: impl Fn(u64) -> StreamCursor,
) -> Result<State> {
    let history = config.recovery.as_ref().map(|recovery| {
        let path = &recovery.history_file;
        RecoveryHistory::open(path, config.initial_cursor.chain_id)
            .with_context(|| format!("--recovery-history {}", path.display()))
    });
    let mut startup = Startup {
        config,
        history: history.transpose()?,
        earlier_cursors: HashMap::new(),
        pruning_height,
    };
    let plan = loop {
        store.begin_transaction()?;
        store.create_tables(config.initial_cursor.chain_id)?;
        match startup.create_plan(store) {
            Ok(plan) => break plan,
            Err(error) => {
                let MissingCursor(height) = error.downcast()?;
                // Other instances must not wait for this one's nodes.
                store.roll_back_transaction()?;
                startup.earlier_cursors.insert(height, fetch_cursor(height));
            }
        }
    };
    let state = startup.apply_plan(plan, store, watch_list)?;
    store.save_state(&state)?;
    store.commit_transaction()?;
    require_no_missing_rows(&state)?;
    Ok(state)
}

/// What the start does, as decided before any row changes.
struct Plan {
    state: State,
    is_version_1: bool,
    /// The start of the recovered chain, if the database moves to it.
    recovered_cursor: Option<StreamCursor>,
}

impl Startup<'_> {
    /// Returns the latest known position that precedes the checkpoint at `height`.
    fn get_cursor_before(&self, height: u64) -> Result<StreamCursor, MissingCursor> {
        let trusted = Some(self.config.initial_cursor).filter(|it| it.checkpoint_height < height);
        let earlier = self.earlier_cursors.get(&height);
        trusted.or(earlier.copied()).ok_or(MissingCursor(height))
    }

    /// As [`Self::get_cursor_before`], but skips the terms below `height`, which the nodes may have pruned.
    fn get_start_cursor(&self, height: u64) -> Result<StreamCursor, MissingCursor> {
        if height <= self.config.initial_cursor.checkpoint_height + 1 {
            return self.get_cursor_before(height);
        }
        self.earlier_cursors.get(&height).copied().ok_or(MissingCursor(height))
    }

    fn check_record_age(&self) -> Result<()> {
        Ok(self.config.initial_cursor.apply_pin(self.config.pin_hash).check_age()?)
    }

    fn create_plan(&self, store: &mut Store) -> Result<Plan> {
        let (config, stored) = (self.config, store.load_state()?);
        let is_version_1 = matches!(stored, StoredState::Version1(_));
        let mut state = match stored {
            StoredState::Current(state) => *state,
            // Version 1 did not record the first height.
            StoredState::Version1(cursor) => State::new(cursor, 1),
            StoredState::Missing => {
                ensure!(
                    config.is_repair() || store.summarize_table(CREDITS_TABLE)?.row_count == 0,
                    "pawl_cursor has lost its row: {RESTORE_ADVICE}"
                );
                self.check_record_age()?;
                let first_height = config.start_height.unwrap_or(1).max(1);
                let cursor = self.get_start_cursor(first_height)?;
                tracing::info!(
                    first_height,
                    "the database has no cursor, and starts at this checkpoint"
                );
                State { should_cover_history: true, ..State::new(cursor, first_height) }
            }
        };
        let (stored, trusted) = (state.cursor.chain_id, config.initial_cursor.chain_id);
        let mut recovered_cursor = None;
        if stored == trusted {
            store.require_no_conflict()?;
            self.apply_start_height(&mut state)?;
            ensure!(
                !(config.is_repair() && state.has_history() && self.history.is_none())
                    || state.has_previous_network(),
                "the database has deposits from before a recovery; add --recovery-history to rescan them too, \
                 or use --rescan-from 1 to skip them"
            );
            if let Some(request) = config.rescan {
                self.schedule_rescan(request, &mut state)?;
            }
        } else {
            ensure!(
                self.history.is_some() || config.previous_chain.is_some_and(|(id, _)| id == stored),
                "the database is for chain {stored}, the committee record for {trusted}; after a recovery, add --recovery-history, \
                 or --previous-chain beside a Bitcoin-family chain"
            );
            self.check_record_age()?;
            recovered_cursor = Some(self.get_cursor_before(1)?);
        }
        Ok(Plan { state, is_version_1, recovered_cursor })
    }

    /// The option applies until the database has scanned a checkpoint, also after a start that failed.
    fn apply_start_height(&self, state: &mut State) -> Result<()> {
        let Some(height) = self.config.start_height.map(|it| it.max(1)) else {
            // Earlier releases did not store it.
            state.should_cover_history |=
                state.is_unused() && !state.is_history_start_known && state.first_height == 1;
            return Ok(());
        };
        if mem::take(&mut state.should_cover_history) && state.is_unused() {
            state.first_height = height;
        }
        // A newer record avoids the checkpoints below `first_height`, which the nodes may have pruned.
        let cursor_height = state.cursor.checkpoint_height;
        if cursor_height + 1 < state.first_height
            && (cursor_height < self.config.initial_cursor.checkpoint_height
                || cursor_height < self.get_start_cursor(state.first_height)?.checkpoint_height)
        {
            self.check_record_age()?;
            let cursor = self.get_start_cursor(state.first_height)?;
            let min_confirmation_delay_ms =
                cursor.min_confirmation_delay_ms.max(state.cursor.min_confirmation_delay_ms);
            state.cursor = StreamCursor { min_confirmation_delay_ms, ..cursor };
        }
        Ok(())
    }

    fn schedule_rescan(&self, request: RescanRequest, state: &mut State) -> Result<()> {
        let first_height = match request {
            RescanRequest::Complete => state.first_height,
            // A late deposit of a partial rescan would count as a missing row.
            RescanRequest::FromHeight(height) if state.missing_rows.current_chain > 0 => {
                height.clamp(1, state.first_height)
            }
            RescanRequest::FromHeight(height) => height.max(1),
        };
        let unscanned_change_id = take_unscanned_additions(state);
        let cursor = match state.rescan {
            Some(pending) if pending.cursor.checkpoint_height < first_height => pending.cursor,
            _ if request == RescanRequest::Complete => self.get_start_cursor(first_height)?,
            _ => self.get_cursor_before(first_height)?,
        };
        state.rescan_request_count += 1;
        state.first_rescanned_height =
            Some(first_height.min(state.first_rescanned_height.unwrap_or(u64::MAX)));
        state.has_unlogged_scans |= first_height < state.first_height;
        state.first_height = state.first_height.min(first_height);
        state.rescan = (cursor.checkpoint_height < state.cursor.checkpoint_height)
            .then_some(Rescan { cursor, end: state.cursor, first_change_id: None });
        if let Some(first_change_id) = unscanned_change_id {
            record_additions(state, first_change_id);
        }
        Ok(())
    }

    fn apply_plan(
        &self,
        plan: Plan,
        store: &mut Store,
        mut watch_list: Option<&mut WatchList>,
    ) -> Result<State> {
        let (config, Plan { mut state, is_version_1, recovered_cursor }) = (self.config, plan);
        resume_deferred_rescan(&mut state);
        // Schema version 3 did not store it, and the next checkpoint may take several minutes.
        if state.block_interval_ms == 0 && !state.is_unused() {
            state.block_interval_ms = config.initial_block_interval_ms;
        }
        ensure!(
            watch_list.is_some() || take_unscanned_additions(&mut state).is_none(),
            "the rescan for added addresses is pending; complete it with --addresses before you change to --all-addresses"
        );
        require_indexes_for_rescan(config, &state)?;
        ensure!(
            !config.should_defer_indexes || (config.recovery.is_none() && watch_list.is_none()),
            "--defer-indexes needs --all-addresses, and no --recovery-history"
        );
        store.update_indexes()?;
        if is_version_1 || config.is_repair() {
            let internal_count = state.internal_transfers.row_count;
            recount_rows(store, &mut state)?;
            infer_address_list_range(store, &mut state)?;
            ensure!(
                watch_list.is_some() || state.internal_transfers.row_count >= internal_count,
                "pawl_internal_transfers lacks rows, and --all-addresses would write them as credits; \
                 restore a complete backup, or run --rescan with --addresses"
            );
        }
        if recovered_cursor.is_some() && !config.is_repair() {
            // The list of lost credits is complete only if no row is missing.
            recount_rows(store, &mut state)?;
            let missing_count = state.missing_rows.compute_total();
            ensure!(
                missing_count == 0 || config.accepted_missing_row_count == Some(missing_count),
                "rows are missing ({missing_count} in all), and may be credits that the recovery has lost; \
                 restore a complete backup, or add --rescan"
            );
        }
        store.check_last_rows(&state)?;
        match &mut watch_list {
            None if state.watches_all_addresses => {}
            None => {
                state.watches_all_addresses = true;
                // A database without a log has had no list.
                let heights = state.all_addresses_end_height..state.cursor.checkpoint_height + 1;
                state
                    .address_list_ranges
                    .extend((state.address_log.last_id > 0).then_some(heights));
            }
            Some(list) => {
                update_watch_list(config, store, list, &mut state, is_version_1)?;
                if let Some(height) = self.pruning_height {
                    list.schedule_pruning(height, &state);
                }
                list.report_unlisted_addresses();
            }
        }
        if let Some((recovery, history)) = config.recovery.as_ref().zip(self.history.as_ref()) {
            store.disable_idle_timeout()?;
            let scan = HistoryScan {
                history,
                watch_list: watch_list.as_deref(),
                first_change_id: None,
                config,
            };
            if let Some(cursor) = recovered_cursor {
                apply_recovery(recovery, &scan, cursor, store, &mut state)?;
            } else if state.first_height == 1 && state.is_unused() {
                history.check_first_chain(recovery.first_chain_id).context("--recovery-history")?;
                state.is_history_start_known = true;
                let first_chain_id = history.list_links()[0].point.chain_id;
                state.history_start = Some((first_chain_id, 1));
                credit_history(&scan, (first_chain_id, 1), 0..0, store, &mut state)?;
            }
            // The nodes have hidden a recovery from the database.
            let full_start = Some((history.list_links()[0].point.chain_id, 1));
            if mem::take(&mut state.should_cover_history) && state.history_start != full_start {
                history.check_first_chain(recovery.first_chain_id).context("--recovery-history")?;
                (state.history_start, state.has_unscanned_history) = (full_start, true);
                state.has_unlogged_scans = true;
            }
            if config.is_repair() || state.has_unscanned_history {
                rescan_history(recovery, &scan, store, &mut state)?;
            }
        }
        if let Some(((_, last_height), cursor)) = config.previous_chain.zip(recovered_cursor) {
            move_to_recovered_network(last_height, cursor, store, &mut state)?;
        }
        if config.is_repair() && state.has_previous_network() {
            tracing::warn!(
                "--rescan omits the halted network of --previous-chain; book its missing deposits from your wallet"
            );
        }
        ensure!(
            !(config.should_defer_indexes && state.has_previous_network()),
            "after --previous-chain, only the unique index prevents a second row for a deposit that is mined again; \
             start without --defer-indexes"
        );
        if let Some(list) = watch_list {
            list.remove_unlisted_addresses(store, &mut state, 0)?;
        }
        if let Some(delay) = config.min_confirmation_delay {
            state.cursor = state.cursor.apply_min_confirmation_delay(delay);
        }
        if config.accepted_missing_row_count == Some(state.missing_rows.compute_total()) {
            state.missing_rows = MissingRows::default();
        }
        Ok(state)
    }
}

/// A rescan reads checkpoints whose rows exist, so it needs the unique index.
pub(crate) fn require_indexes_for_rescan(config: &ServiceConfig, state: &State) -> Result<()> {
    ensure!(
        !config.should_defer_indexes || state.rescan.is_none(),
        "a rescan is pending; start without --defer-indexes"
    );
    Ok(())
}

fn update_watch_list(
    config: &ServiceConfig,
    store: &mut Store,
    list: &mut WatchList,
    state: &mut State,
    is_version_1: bool,
) -> Result<()> {
    if config.is_repair() {
        list.repair_log(store, state, config.accepted_missing_row_count)?;
    }
    if config.should_prune_addresses && state.watches_all_addresses {
        state.watches_all_addresses = false;
        state.all_addresses_end_height = state.cursor.checkpoint_height + 1;
    }
    list.update_addresses(store, state)?;
    if is_version_1 {
        // Version 1 watched these addresses without a log.
        (state.first_unscanned_change_id, state.backdated_additions) = (None, None);
    }
    if is_version_1 && !config.should_prune_addresses {
        require_credited_addresses(store, list)?;
    }
    Ok(())
}

/// The recipients of its credits are all that version 1 stored about its address list.
fn require_credited_addresses(store: &mut Store, watch_list: &WatchList) -> Result<()> {
    let mut unlisted = store.load_credited_addresses()?;
    unlisted.retain(|address| !watch_list.contains(address));
    if let Some(example) = unlisted.first() {
        bail!(
            "the address file lacks {} of the recipients in pawl_credits, such as {example}; add them, or pass --prune-addresses to stop crediting them",
            unlisted.len()
        );
    }
    Ok(())
}
