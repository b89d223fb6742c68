//! Compares the tables with the counts of the state. A difference makes every checkpoint unscanned,
//! so that the backfill writes the missing rows again.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};

use crate::{
    address_filter::create_digest,
    commands::ReplayScope,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
    position::Position,
    schema::format_held_query,
    state::{State, TableSummary},
    store::Store,
};

/// In the order of `State::list_summaries`.
const TABLES: [&str; 3] = [CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE, "pawl_address_changes"];
/// A database with at most this many rows is audited before crediting starts.
const MAX_FOREGROUND_ROW_COUNT: u64 = 10_000;
const AUDIT_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RowCounts {
    pub tables: [TableSummary; 3],
    pub held_count: u64,
}

impl RowCounts {
    fn from_state(state: &State) -> Self {
        Self { tables: state.list_summaries(), held_count: state.held_count }
    }
}

pub(crate) fn count_rows(store: &mut Store) -> Result<RowCounts> {
    let mut tables =
        store.find_last_ids(TABLES)?.map(|last_id| TableSummary { row_count: 0, last_id });
    let mut count = |source: &str| {
        anyhow::Ok(store.scan_number(&format!("SELECT count(*) FROM {source}"))?.unwrap_or(0))
    };
    for (table, summary) in TABLES.iter().zip(&mut tables) {
        summary.row_count = count(table)?;
    }
    Ok(RowCounts { tables, held_count: count(&format!("({}) AS held", format_held_query()))? })
}

/// Corrects `state`, which follows a snapshot whose tables had the counts `actual` instead of `expected`.
fn correct_state(state: &mut State, expected: RowCounts, actual: RowCounts) {
    state.correction_count += 1;
    state.held_count = (state.held_count + actual.held_count).saturating_sub(expected.held_count);
    if actual.tables == expected.tables {
        return;
    }
    let summaries = [&mut state.credits, &mut state.internal_transfers, &mut state.address_changes];
    let mut missing_counts = [0; 3];
    for (index, summary) in summaries.into_iter().enumerate() {
        let [expected, actual] = [expected, actual].map(|it| it.tables[index].row_count);
        summary.row_count = (summary.row_count + actual).saturating_sub(expected);
        missing_counts[index] = expected.saturating_sub(actual);
    }
    let [credit_count, internal_count, change_count] = missing_counts;
    state.record_missing_transfers(credit_count + internal_count);
    state.add_unscanned(Position::MIN..Position::MAX);
    let scope = if change_count > 0 { ReplayScope::All } else { ReplayScope::Decisions };
    state.command_log.requested_replay = state.command_log.requested_replay.max(Some(scope));
    tracing::error!(
        missing_credit_count = credit_count,
        missing_internal_transfer_count = internal_count,
        "the tables do not match pawl_cursor, so every checkpoint is scanned again; afterwards run `pawl deposits compare`"
    );
    if actual.tables[2] != expected.tables[2] {
        state.file_records.clear();
        state.restart_descriptors();
        state.registry_digest = create_digest();
        state.missing_change_count += change_count;
        state.address_count = state.address_count.saturating_sub(change_count);
    }
    if change_count > 0 {
        tracing::error!(
            missing_row_count = change_count,
            "pawl_address_changes has lost rows; repeat each register and set-role that pawl_commands lacks, as those of \
             release 0.4.0, and start once with --rescan"
        );
    }
}

/// Counts the rows within the caller's exclusive transaction if a table does not end as `state` says.
pub(crate) fn check_last_rows(store: &mut Store, state: &mut State) -> Result<()> {
    let last_ids = store.find_last_ids(TABLES)?;
    if last_ids != state.list_summaries().map(|it| it.last_id) {
        store.check_pages(true)?;
        correct_state(state, RowCounts::from_state(state), count_rows(store)?);
        [state.credits.last_id, state.internal_transfers.last_id, state.address_changes.last_id] =
            last_ids;
    }
    Ok(())
}

/// Counts the rows in a snapshot, which blocks no other transaction.
pub(crate) fn audit_rows(store: &mut Store) -> Result<()> {
    let (snapshot, actual) =
        store.run_transaction(false, |store| Ok((store.load_state()?, count_rows(store)?)))?;
    let expected = RowCounts::from_state(&snapshot);
    if actual != expected {
        store.check_pages(true)?;
        store.update_state(|_, state| {
            // Otherwise another instance, or `check_last_rows`, has applied the difference.
            if state.correction_count == snapshot.correction_count {
                correct_state(state, expected, actual);
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Audits on a thread and a connection of its own: at the start, and then once a day.
pub(crate) struct RowAudit {
    /// `Ok` follows each count of the rows.
    results: Receiver<Result<()>>,
    has_counted: bool,
    /// Dropping it ends the thread.
    _shutdown: SyncSender<()>,
}

impl RowAudit {
    pub fn start(store: &mut Store, state: &State) -> Result<Self> {
        let row_count: u64 = state.list_summaries().iter().map(|it| it.row_count).sum();
        let has_counted = row_count <= MAX_FOREGROUND_ROW_COUNT;
        if has_counted {
            store.check_pages(false)?;
            audit_rows(store)?;
        }
        let ((sender, results), (_shutdown, shutdown)) = (mpsc::channel(), mpsc::sync_channel(0));
        let connector = store.connector.clone();
        thread::Builder::new().name("row-audit".into()).spawn(move || {
            let scan_tables = || {
                let mut store = connector.open_store()?;
                store.scan_timeout = AUDIT_INTERVAL;
                audit_rows(&mut store)?;
                sender.send(Ok(())).ok();
                store.check_pages(false)
            };
            let mut delay = if has_counted { AUDIT_INTERVAL } else { Duration::ZERO };
            while shutdown.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Timeout) {
                if let Err(error) = scan_tables() {
                    sender.send(Err(error)).ok();
                }
                delay = AUDIT_INTERVAL;
            }
        })?;
        Ok(Self { results, has_counted, _shutdown })
    }

    /// Fails if an audit has failed.
    pub fn check_results(&mut self) -> Result<()> {
        self.results.try_iter().try_for_each(|result| result.map(|()| self.has_counted = true))
    }

    /// Waits until the rows have been counted once.
    pub fn wait_for_count(&mut self) -> Result<()> {
        if !self.has_counted {
            self.results.recv().context("the audit of the rows panicked")??;
            self.has_counted = true;
        }
        self.check_results()
    }
}
