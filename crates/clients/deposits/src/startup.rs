//! The first transaction: creates or migrates the tables, and stores what the options request.

use std::{collections::HashMap, path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use pawl_client::{ChainOrigin, RecoveryHistory, StreamCursor};

use crate::{
    CheckpointName, RescanRequest, Role, ServiceConfig,
    commands::{
        Command, Journal, append_command, open_instance_journal, preserve_registry,
        report_failed_preservation,
    },
    credit_limit::CreditLimit,
    migration::{find_rescan_start, mark_earlier_losses, migrate_state},
    network_check::{BUILT_IN_NETWORK_NAME, fetch_agreed_network},
    nodes::Nodes,
    position::Position,
    recovery::{
        add_earlier_chains, add_unrecorded_network, check_previous_histories,
        complete_halted_network, move_to_recovered_chain, move_to_recovered_network,
    },
    registry::clear_first_positions,
    row_audit::{check_last_rows, count_rows},
    scan::OWN_ADDRESSES_ADVICE,
    state::{SCHEMA_VERSION, State},
    store::{LOST_CURSOR_ERROR, Store, StoredConflict},
    watchdog::Watchdog,
};

/// The position before this height is needed, and a node must prove it.
#[derive(Debug, thiserror::Error)]
#[error("the position before checkpoint {0} is unknown")]
struct MissingCursor(u64);

/// A node must prove what the record's chain id commits to.
#[derive(Debug, thiserror::Error)]
#[error("the origin of the chain is unknown")]
struct MissingOrigin;

struct Startup<'a> {
    config: &'a ServiceConfig,
    histories: &'a [Arc<RecoveryHistory>],
    /// The network that the nodes agree on.
    network_name: Option<String>,
    /// For some heights, an earlier position that nodes have proven.
    proven_cursors: HashMap<u64, StreamCursor>,
    origin: Option<ChainOrigin>,
}

/// Returns the committed state, and whether the credits of a recovery history should precede the next checkpoint.
pub(crate) fn initialize_database(
    config: &ServiceConfig,
    store: &mut Store,
    nodes: &Nodes,
    histories: &[Arc<RecoveryHistory>],
    watchdog: &Watchdog,
) -> Result<(State, bool)> {
    let network_name =
        fetch_agreed_network(nodes, !config.names_own_addresses() && !config.has_wildcard);
    let mut startup =
        Startup { config, histories, network_name, proven_cursors: HashMap::new(), origin: None };
    loop {
        // Other instances must not wait for this one's nodes, so the transaction is repeated.
        let MissingCursor(height) =
            match run_first_transaction(store, |it| startup.apply_options(it)) {
                Ok(result) => return Ok(result),
                Err(error) if error.is::<MissingOrigin>() => {
                    let fetch = || nodes.fetch_origin(config.initial_cursor.chain_id);
                    let subject = "a node that has the genesis";
                    startup.origin = Some(watchdog.run_operation(subject, Duration::MAX, fetch));
                    continue;
                }
                Err(error) if error.is::<StoredConflict>() => {
                    report_failed_preservation(startup.preserve_registry(store));
                    return Err(error);
                }
                Err(error) => error.downcast()?,
            };
        let fetch = || match config.initial_cursor {
            trusted if trusted.checkpoint_height < height => {
                nodes.fetch_later_cursor(trusted, height)
            }
            trusted => nodes.fetch_earlier_cursor(trusted, height),
        };
        let subject = "a node that has the first checkpoint to read";
        startup
            .proven_cursors
            .insert(height, watchdog.run_operation(subject, Duration::MAX, fetch));
    }
}

/// Runs `body` in an exclusive transaction. A start that fails again and again must not leave a journal each time.
fn run_first_transaction<T>(
    store: &mut Store,
    body: impl FnOnce(&mut Store) -> Result<T>,
) -> Result<T> {
    store.run_transaction(true, |store| {
        // The lock is still held, so no other instance has seen the journal.
        body(store).inspect_err(|_| _ = store.journal.take().map(Journal::delete_if_new))
    })
}

/// Fails if this instance must not scan into `state`. Another instance, a command or a restore can cause that.
pub(crate) fn check_settings(
    config: &ServiceConfig,
    store: &mut Store,
    state: &State,
) -> Result<()> {
    ensure!(
        state.has_wildcard() || !config.has_wildcard,
        "the database has changed from --all-addresses to an address list"
    );
    ensure!(
        config.has_wildcard || !state.has_wildcard(),
        "the database credits all addresses; pass --all-addresses, or end that with `pawl deposits set-role all foreign`"
    );
    ensure!(
        state.has_own_addresses
            || !state.needs_own_addresses
            || config.names_own_addresses()
            || state.descriptors.iter().any(|it| it.role == Role::Own),
        "the database has internal transfers, or its chain is of the Bitcoin family; {OWN_ADDRESSES_ADVICE}"
    );
    state.credit_limit.check_settings(config)?;
    if !config.should_defer_indexes {
        return Ok(());
    }
    ensure!(
        !state.has_previous_network,
        "after --previous-chain, only the unique index prevents a second row for a deposit that is mined again; \
         start without --defer-indexes"
    );
    let query =
        format!("SELECT checkpoint_height FROM pawl_credits WHERE id = {}", state.credits.last_id);
    let height = store.scan_number(&query)?.unwrap_or(0);
    // A row of a halted chain may have any height.
    let has_history = !state.halted_chains.is_empty() || state.recovery_ids != [0; 2];
    ensure!(
        state.unscanned.is_empty() && (has_history || height <= state.cursor.checkpoint_height),
        "checkpoints that have rows are to be scanned, and those would be written twice; \
         start without --defer-indexes until the service has caught up"
    );
    Ok(())
}

impl Startup<'_> {
    /// Returns the start of the term of `height`, or of the last earlier term that the nodes prove.
    /// If the record is later, returns the position before `height`.
    fn get_start_cursor(&self, height: u64) -> Result<StreamCursor> {
        let trusted = self.config.initial_cursor;
        trusted.apply_pin(self.config.pin_hash).check_age()?;
        let cursor = Some(trusted).filter(|it| it.checkpoint_height + 1 == height);
        Ok(cursor.or(self.proven_cursors.get(&height).copied()).ok_or(MissingCursor(height))?)
    }

    /// Returns the stored state or a new one, and whether that has yet to store `--all-addresses`.
    fn load_state(&self, store: &mut Store) -> Result<(State, bool)> {
        match store.load_state_text()? {
            Some((SCHEMA_VERSION, _)) => return Ok((store.load_state()?, false)),
            Some((version, text)) => {
                return Ok((
                    migrate_state(store, version, &text, self.config.initial_cursor.chain_id)?,
                    version == 1,
                ));
            }
            None => {}
        }
        let tables = count_rows(store)?.tables;
        if tables.iter().any(|table| table.row_count > 0) {
            ensure!(self.config.rescan == Some(RescanRequest::Complete), LOST_CURSOR_ERROR);
            clear_first_positions(store)?;
        }
        let start_height = self.config.start_height.map(|height| height.max(1));
        // A database that has moved takes the same command line's value as a height of the halted chain.
        ensure!(
            start_height <= Some(1)
                || (self.config.recovery.is_none() && self.config.previous_chain.is_none()),
            "after a recovery, --start-height of a new database may refer to either chain; omit it to read \
             every checkpoint, or omit --recovery-history and --previous-chain to start at that height of the new chain"
        );
        let first_position = start_height.map_or(Position::MIN, |height| Position::new(0, height));
        let cursor = self.get_start_cursor(start_height.unwrap_or(1))?;
        tracing::info!(start_height, "the database has no cursor, and starts anew");
        let mut state = State { start_height, ..State::new(cursor, first_position) };
        [state.credits, state.internal_transfers, state.address_changes] = tables;
        Ok((state, true))
    }

    fn apply_options(&self, store: &mut Store) -> Result<(State, bool)> {
        let config = self.config;
        ensure!(
            !config.should_defer_indexes || config.has_wildcard,
            "--defer-indexes needs --all-addresses"
        );
        ensure!(
            config.previous_chain.is_none()
                || self.network_name.as_deref() != Some(BUILT_IN_NETWORK_NAME),
            "the nodes run the built-in chain, which needs --recovery-history instead of --previous-chain"
        );
        store.create_tables(config.initial_cursor.chain_id)?;
        let (mut state, is_new) = self.load_state(store)?;
        check_last_rows(store, &mut state)?;
        state.start_credit_reviews();
        let wildcard_start = if is_new { Position::MIN } else { state.get_next_position() };
        let has_new_chains = self.follow_chain(store, &mut state)?;
        self.replay_journal(store, &mut state)?;
        if config.has_wildcard && !state.has_wildcard() {
            state.wildcard_ranges.insert(wildcard_start..Position::MAX);
            // Every backup of a new database has the wildcard.
            if !is_new {
                let CheckpointName { chain_id, height } = state.name_position(wildcard_start);
                let chain_id = chain_id.expect("the name is complete");
                append_command(store, &mut state, &Command::StartWildcard { chain_id, height })?;
            }
        }
        check_previous_histories(config, self.histories, &state)?;
        if let Some(request) = config.rescan {
            let start = match request {
                RescanRequest::Complete => find_rescan_start(&state)?,
                RescanRequest::From(name) => state.find_position(name)?,
            };
            state.unknown_start.take_if(|_| start < state.first_position);
            state.first_position = state.first_position.min(start);
            state.add_unscanned(start..Position::MAX);
            state.missing_change_count = 0;
            tracing::info!(first_position = %state.name_position(start), "rescanning");
        }
        // Schema version 3 did not store it, and the next checkpoint may take several minutes.
        if state.block_interval_ms == 0 && !state.is_unused() {
            state.block_interval_ms = config.initial_block_interval_ms;
        }
        if let Some(delay) = config.min_confirmation_delay {
            state.cursor = state.cursor.apply_min_confirmation_delay(delay);
        }
        let stored_limit = state.credit_limit.clone();
        state.credit_limit.apply_options(config, state.block_range.last_block)?;
        let choice = state.credit_limit.get_choice();
        // A backup without a choice must make one again.
        let is_changed =
            stored_limit != CreditLimit::Undecided && choice != stored_limit.get_choice();
        // `accept-journal` replays older choices, which must not weaken a limit that the options give.
        // With one option, the other half of `choice` may be older than the journal's.
        let has_limit_options = choice.is_some()
            && config.max_unconfirmed_amount.is_some()
            && config.min_confirmation_count.is_some();
        if is_changed || (has_limit_options && state.command_log.has_unimported_journal()) {
            append_command(store, &mut state, &Command::SetCreditLimit { choice })?;
        }
        if let Some(name) = self.network_name.clone().filter(|_| !state.is_network_proven) {
            state.record_network(name);
        }
        check_settings(config, store, &state)?;
        store.save_state(&state)?;
        Ok((state, has_new_chains))
    }

    /// Does what the exit at the conflict has not done, if that was killed or of an earlier release.
    fn preserve_registry(&self, store: &mut Store) -> Result<()> {
        let Some(name) = self.network_name.clone().filter(|it| it != BUILT_IN_NETWORK_NAME) else {
            return Ok(());
        };
        run_first_transaction(store, |store| {
            store.create_tables(self.config.initial_cursor.chain_id)?;
            let (mut state, _) = self.load_state(store)?;
            state.start_credit_reviews();
            state.network_name.get_or_insert(name);
            self.replay_journal(store, &mut state)?;
            store.save_state(&state)
        })?;
        preserve_registry(store)
    }

    fn replay_journal(&self, store: &mut Store, state: &mut State) -> Result<()> {
        let directory = self
            .config
            .journal_directory
            .clone()
            .map_or_else(|| store.find_journal_directory(), Ok)?;
        open_instance_journal(
            store,
            state,
            &path::absolute(directory)?,
            self.network_name.as_deref(),
        )
    }

    /// Moves `state` to the chain of the record. Returns whether a recovery history has added chains to it, or
    /// precedes a chain that the cursor has yet to enter.
    fn follow_chain(&self, store: &mut Store, state: &mut State) -> Result<bool> {
        let (config, chain_count) = (self.config, state.halted_chains.len());
        let (stored, trusted) = (state.cursor.chain_id, config.initial_cursor.chain_id);
        let recovery = config.recovery.as_ref().zip(self.histories.first());
        mark_earlier_losses(recovery.map(|(config, history)| (config, &**history)), store, state)?;
        if stored == trusted {
            store.require_no_conflict()?;
            // Otherwise `apply_start_height` would wait for a proof at the gap's end, which may be pruned.
            self.pass_skipped_gap(state)?;
            self.apply_start_height(state)?;
        } else if let Some((recovery, history)) = recovery {
            move_to_recovered_chain(recovery, history, self.get_start_cursor(1)?, store, state)?;
        } else {
            let last_height =
                config.previous_chain.filter(|(id, _)| *id == stored).map(|(_, it)| it);
            let Some(last_height) = last_height else {
                anyhow::bail!(
                    "the database is for chain {stored}, the committee record for {trusted}; after a recovery, add \
                     --recovery-history, or --previous-chain beside a Bitcoin-family chain"
                );
            };
            let start = self.origin.ok_or(MissingOrigin)?.network_start;
            let start =
                start.context("--previous-chain needs a network beside a Bitcoin-family chain")?;
            let cursor = self.get_start_cursor(1)?;
            let last_height = complete_halted_network(config, self.histories, start.anchor, state)?
                .unwrap_or(last_height);
            move_to_recovered_network(config, (last_height, start.anchor), cursor, store, state)?;
        }
        for (path, history) in config.previous_history_files.iter().zip(self.histories) {
            let chain_id = history.get_point().chain_id;
            if state.has_previous_network
                && state.iter_chains().all(|(id, _)| id != chain_id)
                && let Some(start) = self.origin.ok_or(MissingOrigin)?.network_start
            {
                add_unrecorded_network(config, history, start.anchor, state)
                    .with_context(|| format!("--previous-history {}", path.display()))?;
            }
        }
        let Some((recovery, history)) = recovery else { return Ok(false) };
        add_earlier_chains(recovery, history, state)?;
        // An earlier start may have moved the cursor, and then failed at a corrupt line of the history.
        Ok(state.halted_chains.len() > chain_count || state.cursor.checkpoint_height == 0)
    }

    /// A changed value replaces the start of an unused database, and can only lower that of a used one.
    fn apply_start_height(&self, state: &mut State) -> Result<()> {
        let Some(height) = self.config.start_height.map(|it| it.max(1)) else { return Ok(()) };
        let (start, previous_start) =
            (Position::new(state.chain_index, height), state.first_position);
        // After a move, the value refers to a halted chain.
        let has_moved = !state.halted_chains.is_empty() || state.recovery_ids != [0; 2];
        if state.start_height.replace(height) != Some(height) && !has_moved {
            let lowest = previous_start.max(Position::new(state.chain_index, 1));
            state.first_position = if state.is_unused() { start } else { start.min(lowest) };
            state.add_unscanned(start..lowest);
            if state.first_position < start {
                tracing::warn!(
                    start_height = height,
                    first_height = lowest.height,
                    "--start-height skips nothing, because the database has scanned earlier checkpoints"
                );
            }
        }
        // A newer record avoids the checkpoints below the start, which the nodes may have pruned.
        if state.get_next_position() < state.first_position {
            self.advance_cursor(state, state.first_position.height)?;
        }
        Ok(())
    }

    /// The nodes may have pruned more since the `skip`, so the cursor continues at a later record. The
    /// backfill reads the checkpoints in between, or reports them as unscanned.
    fn pass_skipped_gap(&self, state: &mut State) -> Result<()> {
        if state.get_gap().is_some_and(|gap| gap.start < state.first_position) {
            let record_height = self.config.initial_cursor.checkpoint_height + 1;
            self.advance_cursor(state, state.first_position.height.max(record_height))?;
            state.add_unscanned(state.first_position..Position::MAX);
        }
        Ok(())
    }

    /// Moves the cursor forward to the result of [`Self::get_start_cursor`], and scans nothing.
    fn advance_cursor(&self, state: &mut State, height: u64) -> Result<()> {
        let cursor = self.get_start_cursor(height)?;
        if cursor.checkpoint_height > state.cursor.checkpoint_height {
            let min_confirmation_delay_ms =
                cursor.min_confirmation_delay_ms.max(state.cursor.min_confirmation_delay_ms);
            state.cursor = StreamCursor { min_confirmation_delay_ms, ..cursor };
        }
        Ok(())
    }
}
