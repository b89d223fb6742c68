//! The table `pawl_commands`, and its comparison with a journal.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Command, journal::Header, journal_records::JournalRecord, replay::replay_command,
    succession::Succession,
};
use crate::{failure::TemporaryFailure, state::State, store::Store};

pub(crate) const COMMANDS_TABLE: &str = "pawl_commands";
pub(crate) const COMMAND_COLUMNS: &str = "id bigint PRIMARY KEY, command text NOT NULL";

/// A command has up to about 2 MB.
const PAGE_COMMAND_COUNT: usize = 32;
/// An id is the Unix time in nanoseconds plus a random number below this. So ids order the commands of
/// diverged copies of a database, and differ between them also if a clock is set back.
const ID_JITTER: i64 = 1 << 19;

/// Within an epoch, the log only gains rows at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub epoch: u64,
    pub last_id: i64,
}

/// The logged commands whose effects are lost with rows of other tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ReplayScope {
    Decisions,
    All,
}

/// The part of the state that describes the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommandLog {
    /// Random, and 0 until the first start.
    pub database_id: u64,
    /// The rows up to it are applied.
    pub(super) position: LogPosition,
    pub(super) row_count: usize,
    pub requested_replay: Option<ReplayScope>,
    /// Replayed commands that wait for a row, a descriptor or a chain, in order.
    pub(super) deferred_commands: Vec<Command>,
    pub(super) journals: Vec<JournalRecord>,
    /// The file name of each journal that the operator has assigned to another database.
    pub(super) foreign_journal_names: Vec<String>,
    pub(super) succession: Option<Succession>,
}

impl CommandLog {
    pub fn get_last_id(&self) -> i64 {
        self.position.last_id
    }
}

fn insert_command(store: &mut Store, id: i64, text: &str) -> Result<()> {
    store.query_rows(&format!("INSERT INTO {COMMANDS_TABLE} VALUES ({id}, $1)"), &[text]).map(drop)
}

/// Logs `command`, which the current transaction has applied, and returns its id.
pub(crate) fn append_command(
    store: &mut Store,
    state: &mut State,
    command: &Command,
) -> Result<i64> {
    let log = &mut state.command_log;
    let time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
    let id = log.position.last_id.max(time_ns) + rand::random_range(1..ID_JITTER);
    insert_command(store, id, &serde_json::to_string(command)?)?;
    (log.position.last_id, log.row_count) = (id, log.row_count + 1);
    log.deferred_commands.retain(|it| !command.supersedes(it));
    Ok(id)
}

/// Returns the first rows after `after_id` that meet `condition`.
fn load_page(store: &mut Store, after_id: i64, condition: &str) -> Result<Vec<(i64, String)>> {
    let rows = store.scan_rows(&format!(
        "SELECT CAST(id AS text) AS id_text, command FROM {COMMANDS_TABLE}
         WHERE id > {after_id} {condition} ORDER BY id LIMIT {PAGE_COMMAND_COUNT}"
    ))?;
    rows.into_iter().map(|mut row| Ok((row[0].parse()?, row.remove(1)))).collect()
}

/// Returns whether the log has a row for each of the distinct `ids`.
pub(super) fn has_commands(store: &mut Store, ids: &[i64]) -> Result<bool> {
    let query = format!("SELECT '' FROM {COMMANDS_TABLE} WHERE id = CAST($1 AS bigint)");
    Ok(store.query_each(&query, ids)?.len() == ids.len())
}

/// Returns whether `state` has applied exactly the log, and that has every command of the journal whose
/// `header` was read before the transaction's snapshot.
pub(crate) fn is_log_complete(
    store: &mut Store,
    state: &State,
    header: Option<&Header>,
) -> Result<bool> {
    let CommandLog { database_id, position, requested_replay, .. } = state.command_log;
    ensure!(
        header.is_none_or(|it| it.owner.database_id == database_id),
        TemporaryFailure(
            "another database has replaced the one that this process has opened".into()
        )
    );
    if requested_replay.is_some() || store.find_last_ids([COMMANDS_TABLE])? != [position.last_id] {
        return Ok(false);
    }
    match header.map(|it| it.covering_position) {
        None => Ok(true),
        Some(Some(LogPosition { epoch, last_id })) if epoch == position.epoch => {
            Ok([0, position.last_id].contains(&last_id) || has_commands(store, &[last_id])?)
        }
        Some(_) => Ok(false),
    }
}

/// Makes the log complete, within an exclusive transaction. It also replays the commands that follow a lost one,
/// so that the newest applies.
pub(crate) fn restore_commands(store: &mut Store, state: &mut State) -> Result<()> {
    let header = store.read_journal_header()?;
    if is_log_complete(store, state, header.as_ref())? {
        return Ok(());
    }
    let journal_ids = store.journal.as_ref().map_or(Ok(Vec::new()), |it| it.list_ids())?;
    let rows = store.scan_rows(&format!(
        "SELECT CAST(id AS text) AS id_text FROM {COMMANDS_TABLE} ORDER BY id"
    ))?;
    let logged_ids = rows.iter().map(|row| row[0].parse()).collect::<Result<Vec<i64>, _>>()?;
    let lost_ids =
        Vec::from_iter(journal_ids.iter().filter(|id| logged_ids.binary_search(id).is_err()));
    // A restore under a running instance can bring a state that never had its location.
    let records = &state.command_log.journals;
    ensure!(
        lost_ids.is_empty() || header.as_ref().is_some_and(|header| records.iter().any(|it| it.has_owner(&header.owner))),
        TemporaryFailure("the database no longer lists the journal of this process, and lacks some of its commands".into())
    );
    for id in &lost_ids {
        let text = store.journal.as_ref().expect("it has listed the id").read_command(**id)?;
        insert_command(store, **id, &text)?;
    }

    // A restore of some tables can leave rows of the log that the state has not applied.
    let log = &mut state.command_log;
    let (scope, applied_count) =
        (log.requested_replay.take(), logged_ids.partition_point(|id| *id <= log.position.last_id));
    let first_id = match scope == Some(ReplayScope::All) || applied_count > log.row_count {
        true => Some(1),
        false => lost_ids
            .first()
            .copied()
            .into_iter()
            .chain(logged_ids.get(applied_count))
            .min()
            .copied(),
    };
    let [last_id] = store.find_last_ids([COMMANDS_TABLE])?;
    if first_id.is_some() || last_id != log.position.last_id {
        log.position = LogPosition { epoch: rand::random(), last_id };
    }
    log.row_count = logged_ids.len() + lost_ids.len();
    if !lost_ids.is_empty() {
        tracing::warn!(
            command_count = lost_ids.len(),
            "the database has lost commands, as after a restore; replaying them from the journal"
        );
        log.journals.iter_mut().for_each(JournalRecord::require_comparison);
    }
    match (first_id, scope) {
        (Some(id), None) => replay_log(store, state, id - 1, "")?,
        (id, Some(_)) => {
            let condition = format!(
                r#"AND (id >= {} OR command LIKE '{{"resolve"%' OR command LIKE '{{"hold"%')"#,
                id.unwrap_or(i64::MAX)
            );
            replay_log(store, state, 0, &condition)?;
        }
        (None, None) => {}
    }

    // No log has a new epoch unless this transaction commits, so the header is right either way.
    let Some((journal, header)) = store.journal.as_mut().zip(header) else { return Ok(()) };
    let first_uncopied_id = logged_ids.iter().find(|id| journal_ids.binary_search(id).is_err());
    let copied_id = first_uncopied_id.map_or(last_id, |id| id - 1);
    let mut new = header.clone();
    (new.covering_position, new.copied_id) = (Some(state.command_log.position), copied_id);
    // If the write fails, the next transaction compares the ids again.
    journal.write_commands(&header, new, &[]).map(drop)
}

fn replay_log(
    store: &mut Store,
    state: &mut State,
    mut after_id: i64,
    condition: &str,
) -> Result<()> {
    while let page @ [.., (last_id, _)] = &load_page(store, after_id, condition)?[..] {
        for (id, text) in page {
            let command = serde_json::from_str(text)
                .with_context(|| format!("the command {id} of {COMMANDS_TABLE} is corrupt"))?;
            replay_command(store, state, command)?;
        }
        after_id = *last_id;
    }
    Ok(())
}

/// Copies rows of the log to the journal, within a snapshot that is complete for `header`. Stops early if
/// another process writes to the journal.
pub(super) fn copy_commands(store: &mut Store, state: &State, mut header: Header) -> Result<()> {
    let LogPosition { epoch, last_id } = state.command_log.position;
    while header.copied_id < last_id {
        let page = load_page(store, header.copied_id, "")?;
        let mut new = header.clone();
        new.copied_id = page.last().map_or(last_id, |(id, _)| *id);
        let covered_id = header.covering_position.map_or(0, |it| it.last_id).max(new.copied_id);
        new.covering_position = Some(LogPosition { epoch, last_id: covered_id });
        let journal = store.journal.as_mut().expect("it has a header");
        if !journal.write_commands(&header, new.clone(), &page)? {
            break;
        }
        header = new.get_successor();
    }
    Ok(())
}
