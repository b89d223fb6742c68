//! The state's list of journals. It tells a command on another host that an instance has copied it, and tells an
//! instance which journals may have commands that a restore has lost.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    CommandLog, Journal,
    journal::Header,
    log::{LogPosition, copy_commands, has_commands},
};
use crate::{
    Operator,
    failure::TemporaryFailure,
    state::{State, get_unix_time_s},
    store::Store,
    transfer_ids::record_id,
};

const RENEWAL_INTERVAL_S: u64 = 300;
/// The record of an instance that has stopped is removed after this time, unless it awaits a comparison.
const RECORD_LIFETIME_S: u64 = 3 * RENEWAL_INTERVAL_S;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct JournalRecord {
    /// On the host of its instance.
    path: PathBuf,
    file_id: String,
    /// The `Database::query_incarnation` with whose log the journal was last compared.
    incarnation: String,
    /// Whether another journal has shown a loss since, which not every incarnation does.
    has_loss: bool,
    /// The journal has every command up to it.
    copied_position: LogPosition,
    renewal_time_s: u64,
}

impl JournalRecord {
    pub fn require_comparison(&mut self) {
        self.has_loss = true;
    }

    fn is_compared(&self, incarnation: &str) -> bool {
        self.incarnation == incarnation && !self.has_loss
    }

    /// Adds the commands of the recorded journal to `target`. Returns false unless it is on this host.
    fn export_commands(&self, target: &mut Journal) -> bool {
        let source = Journal::open(&self.path).ok().filter(|it| it.file_id == self.file_id);
        source.is_some_and(|it| target.import_commands(&it, 0).is_ok())
    }
}

impl CommandLog {
    /// Lists `journal` in place of its original, if that is gone from another directory. Call it only for a database
    /// that has moved too: in a restore, a copy of the journal may lack commands.
    pub(super) fn follow_moved_journal(&mut self, journal: &Journal, header: &Header) {
        for record in &mut self.journals {
            if record.path.file_name() == journal.path.file_name()
                && !record.path.exists()
                && header.copied_id >= record.copied_position.last_id
            {
                (record.path, record.file_id) = (journal.path.clone(), journal.file_id.clone());
            }
        }
    }

    pub(super) fn has_journal(&self, file_id: &str) -> bool {
        self.journals.iter().any(|it| it.file_id == file_id)
    }
}

fn get_copied_position(header: &Header) -> Option<LogPosition> {
    header.covering_position.map(|it| LogPosition { last_id: header.copied_id, ..it })
}

/// Copies the new commands to the journal of `store`. Returns the state, and the database's incarnation.
fn copy_log(store: &mut Store) -> Result<(State, String)> {
    store.read_state_and_header(|store, state, header| {
        header.map_or(Ok(()), |header| copy_commands(store, &state, header))?;
        Ok((state, store.call_database(|it| it.query_incarnation())?))
    })
}

/// Compares the instance's journal with the log, and records that. Returns a message for each journal that awaits
/// the operator's decision, or is on another host and awaits a comparison.
pub(crate) fn update_journal(store: &mut Store) -> Result<Vec<String>> {
    let (mut state, incarnation) = copy_log(store)?;
    record_id(store, state.credits.last_id)?;
    let journal = store.journal.as_mut().expect("an instance has a journal");
    let (path, file_id) = (journal.path.clone(), journal.file_id.clone());
    let list_uncompared = |state: &State| {
        let records = state.command_log.journals.iter().cloned();
        Vec::from_iter(records.filter(|it| !it.is_compared(&incarnation) && it.file_id != file_id))
    };
    let mut imported = list_uncompared(&state);
    imported.retain(|it| it.export_commands(journal));
    let (copied_position, time_s) =
        (get_copied_position(&journal.read_header()?), get_unix_time_s());
    let is_recorded = state.command_log.journals.iter().any(|it| {
        (&it.path, &it.file_id, Some(it.copied_position)) == (&path, &file_id, copied_position)
            && it.is_compared(&incarnation)
            && it.renewal_time_s.abs_diff(time_s) < RENEWAL_INTERVAL_S
    });
    if !is_recorded || !imported.is_empty() {
        ((), state) = store.update_state(|store, state| {
            let header = store.read_journal_header()?;
            let copied_position = header.as_ref().and_then(get_copied_position).unwrap_or_default();
            let log = &mut state.command_log;
            let is_expired = |it: &JournalRecord| {
                it.is_compared(&incarnation)
                    && it.renewal_time_s + RECORD_LIFETIME_S < time_s
                    && copied_position == log.position
            };
            log.journals.retain(|it| it.file_id != file_id && !is_expired(it));
            for record in log
                .journals
                .iter_mut()
                .filter(|it| imported.iter().any(|other| other.file_id == it.file_id))
            {
                (record.incarnation, record.has_loss) = (incarnation.clone(), false);
            }
            let (file_id, incarnation) = (file_id.clone(), incarnation.clone());
            log.journals.push(JournalRecord {
                path,
                file_id,
                incarnation,
                has_loss: false,
                copied_position,
                renewal_time_s: time_s,
            });
            Ok(())
        })?;
    }
    let unassigned = state.command_log.unassigned_journals.iter().map(|it| {
        let path = it.path.display();
        format!(
            "the database lacks commands of the journal {path}, which was written at another location; if that was this \
             database before a restore, run `pawl deposits accept-journal {path}`; if it was a copy or another database, \
             run `pawl deposits forget-journals` once you have accepted every journal of this database"
        )
    });
    let uncompared = list_uncompared(&state).into_iter().map(|it| {
        format!(
            "the database was restored, moved or promoted, and may lack commands of the journal {}; start its instance, \
             or repeat the lost commands and run `pawl deposits forget-journals`",
            it.path.display()
        )
    });
    Ok(unassigned.chain(uncompared).collect())
}

/// Records the unlisted journals beside that of `store` that have the database's id, and a command that the complete
/// log lacks. If `is_upgrade`, the database has just got its id, so every journal of its chain can be its own.
pub(crate) fn record_unassigned_journals(
    store: &mut Store,
    state: &mut State,
    is_upgrade: bool,
) -> Result<()> {
    let (log, chain_id) = (&mut state.command_log, state.cursor.chain_id);
    let journal = store.journal.as_ref().expect("an instance has a journal");
    let (own_file_id, own_ids) = (journal.file_id.clone(), journal.list_ids()?);
    log.unassigned_journals.retain(|it| it.file_id != own_file_id);
    for (source, header) in journal.list_siblings()? {
        let is_related = header.database_id == log.database_id
            || header.previous_database_ids.contains(&log.database_id)
            || (is_upgrade && header.origin.as_ref().is_some_and(|it| it.1 == chain_id));
        let is_known = log.has_journal(&source.file_id)
            || log.foreign_journal_ids.contains(&source.file_id)
            || log.unassigned_journals.iter().any(|it| it.file_id == source.file_id);
        if !is_related || is_known {
            continue;
        }
        let mut ids = source.list_ids()?;
        ids.retain(|id| own_ids.binary_search(id).is_err());
        if !ids.is_empty() && !has_commands(store, &ids)? {
            let Journal { path, file_id, .. } = source;
            tracing::warn!(path = %path.display(), "a journal of another location has commands that the database lacks; run `pawl deposits accept-journal` or `forget-journals`");
            log.unassigned_journals.push(JournalRecord { path, file_id, ..Default::default() });
        }
    }
    Ok(())
}

/// Adds the commands of the other journals on this host to `journal`. Not every restore changes the incarnation.
pub(crate) fn import_listed_journals(journal: &mut Journal, state: &State) {
    for record in &state.command_log.journals {
        if record.file_id != journal.file_id {
            record.export_commands(journal);
        }
    }
}

/// Gives `store` an instance's journal that this process can write, if there is one. A copy of the database lists
/// the journals of the original, which have another location, or another server behind the same one.
pub(crate) fn select_listed_journal(store: &mut Store) -> Result<()> {
    let (log, location) = store.read_state(|store, state| {
        Ok((state.command_log, store.call_database(|it| it.query_location())?))
    })?;
    let server = store.call_database(|it| it.get_server());
    let prefix = server.map_or_else(String::new, |it| format!("{}/", it.system_identifier));
    let journal = (log.journals.iter().rev().filter(|it| it.incarnation.starts_with(&prefix)))
        .filter_map(|it| Journal::open(&it.path).ok())
        .filter(|it| it.read_header().is_ok_and(|it| it.has_location(&location)))
        .find(Journal::is_writable);
    store.set_journal(journal);
    Ok(())
}

/// Returns once a journal has the committed commands `ids`, which are in ascending order.
pub(crate) fn confirm_commands(store: &mut Store, ids: &[i64]) -> Result<()> {
    let (Some(last_id), start_time) = (ids.last(), Instant::now()) else { return Ok(()) };
    loop {
        let is_copied = store.read_state_and_header(|store, state, header| {
            ensure!(
                has_commands(store, ids)?,
                TemporaryFailure(
                    "the database has lost the command, as after a failover; repeat it".into()
                )
            );
            header.map_or(Ok(()), |header| copy_commands(store, &state, header))?;
            let CommandLog { position, journals, .. } = state.command_log;
            let has_copy = |it: LogPosition| it.epoch == position.epoch && it.last_id >= *last_id;
            Ok(store
                .journal
                .as_ref()
                .is_some_and(|journal| ids.iter().all(|id| journal.has_command(*id)))
                || journals.iter().any(|it| has_copy(it.copied_position)))
        })?;
        if is_copied {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < CONFIRMATION_TIMEOUT,
            TemporaryFailure(format!(
                "the command is committed, but no instance has copied it to its journal within {CONFIRMATION_TIMEOUT:?}, \
                 so a restore could lose it; start the service, or give exactly its --database, and repeat the command"
            ))
        );
        thread::sleep(CONFIRMATION_POLL_INTERVAL);
    }
}

impl Operator {
    /// Lists the unassigned journal at `path`, so that an instance replays its commands.
    pub fn accept_journal(&mut self, path: &Path) -> Result<()> {
        let has_name = |it: &JournalRecord| it.path.file_name() == path.file_name();
        let accept = |_: &mut Store, state: &mut State| {
            let log = &mut state.command_log;
            log.journals.extend(log.unassigned_journals.extract_if(.., |it| has_name(it)));
            log.journals.iter().any(has_name).then_some(()).with_context(|| {
                format!(
                    "the journal {} awaits no decision; give the path that /ready names",
                    path.display()
                )
            })
        };
        self.store.update_state(accept).map(drop)
    }

    /// Gives up the unassigned journals or, if there are none, those that await a comparison. Returns their paths.
    pub fn forget_journals(&mut self) -> Result<Vec<PathBuf>> {
        let forget = |store: &mut Store, state: &mut State| {
            let incarnation = store.call_database(|it| it.query_incarnation())?;
            let log = &mut state.command_log;
            let mut records = std::mem::take(&mut log.unassigned_journals);
            log.foreign_journal_ids.extend(records.iter().map(|it| it.file_id.clone()));
            if records.is_empty() {
                records.extend(log.journals.extract_if(.., |it| !it.is_compared(&incarnation)));
            }
            Ok(Vec::from_iter(records.into_iter().map(|it| it.path)))
        };
        Ok(self.store.update_state(forget)?.0)
    }
}
