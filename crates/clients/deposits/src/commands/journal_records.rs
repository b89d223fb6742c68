//! The state's list of journals. It tells a command on another host that an instance has copied it, and tells an
//! instance which journals may have commands that a restore has lost.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    CommandLog, Journal,
    journal::{Header, Owner, get_journal_name},
    journal_selection::{Occasion, request_decisions},
    log::{LogPosition, copy_commands, has_commands, is_log_complete},
};
use crate::{
    Operator,
    credited_keys::record_credits,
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

/// About a journal with commands that the log lacks, which this database or another one may have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Decision {
    Pending,
    /// As `Pending`, and crediting waits.
    Blocking,
    /// The instance on its host has yet to import it.
    Accepted,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct JournalRecord {
    /// On the host of its instance.
    path: PathBuf,
    pub file_id: String,
    /// The `location` and `location_id` of its owner, for as long as that is this database.
    pub writer: Option<(String, u64)>,
    decision: Option<Decision>,
    /// The [`query_run`] with whose log the journal was last compared.
    incarnation: String,
    /// Whether another journal has shown a loss since, which not every incarnation does.
    has_loss: bool,
    /// The journal has every command up to it.
    copied_position: LogPosition,
    renewal_time_s: u64,
}

impl JournalRecord {
    pub fn new(journal: &Journal) -> Self {
        Self { path: journal.path.clone(), file_id: journal.file_id.clone(), ..Self::default() }
    }

    pub fn require_comparison(&mut self) {
        self.has_loss = true;
    }

    fn is_compared(&self, incarnation: &str) -> bool {
        self.incarnation == incarnation && !self.has_loss
    }

    pub fn request_decision(&mut self, decision: Decision) {
        (self.decision, self.has_loss) = (self.decision.max(Some(decision)), true);
    }

    fn awaits_decision(&self) -> bool {
        self.decision.is_some_and(|it| it != Decision::Accepted)
    }

    pub fn get_location_id(&self, location: &str) -> Option<u64> {
        self.writer.as_ref().filter(|it| it.0 == location).map(|it| it.1)
    }

    pub fn has_owner(&self, owner: &Owner) -> bool {
        self.get_location_id(&owner.location) == Some(owner.location_id)
    }

    /// Returns whether this database writes to the journal at another location than `location_id`.
    pub fn has_other_location(&self, location_id: u64) -> bool {
        self.writer.as_ref().is_some_and(|it| it.1 != location_id) && self.decision.is_none()
    }

    /// Returns whether an instance at `location_id` may take the commands of the journal.
    pub fn is_replayable(&self, location_id: u64) -> bool {
        self.writer.as_ref().is_some_and(|it| it.1 == location_id) || self.is_accepted()
    }

    /// Returns `None` unless the journal is on this host.
    pub fn open_journal(&self) -> Option<Journal> {
        Journal::open(&self.path).ok().filter(|it| it.file_id == self.file_id)
    }

    /// Adds the commands of the recorded journal to `target`. Returns false unless it is on this host.
    pub fn export_commands(&self, target: &mut Journal) -> bool {
        self.open_journal().is_some_and(|it| target.import_journal(&it).is_ok())
    }

    pub fn is_accepted(&self) -> bool {
        self.decision == Some(Decision::Accepted)
    }

    /// Records the journal's copy in `directory`, if the original is gone. If the database writes to it, call this only
    /// after a move of that too: in a restore, a copy of the journal may lack commands.
    pub fn follow_move(&mut self, directory: &Path) {
        if (!self.path.exists() || (self.writer.is_none() && self.open_journal().is_none()))
            && let Ok(copy) = Journal::open(&directory.join(get_journal_name(&self.path)))
            && copy.read_header().is_ok_and(|it| it.copied_id >= self.copied_position.last_id)
        {
            (self.path, self.file_id) = (copy.path, copy.file_id);
        }
    }

    fn describe_repair(&self) -> String {
        let path = self.path.display();
        let prefix = if self.decision == Some(Decision::Blocking) {
            "crediting waits, because "
        } else {
            ""
        };
        match self.awaits_decision() {
            true => format!(
                "{prefix}the database lacks commands of the journal {path}, which another database may have written; if \
                 this one continues that database, as after a restore, run `pawl deposits accept-journal {path}`; if that \
                 was a copy or an unrelated database, run `pawl deposits forget-journals` once you have accepted every \
                 journal of this database"
            ),
            false => format!(
                "the database was restored, moved, promoted or restarted, and may lack commands of the journal {path}; start its \
                 instance, or repeat the lost commands and run `pawl deposits forget-journals`"
            ),
        }
    }
}

impl CommandLog {
    pub(super) fn request_decision(&mut self, source: &Journal, decision: Decision) {
        let record = match self.journals.iter().position(|it| it.file_id == source.file_id) {
            Some(index) => &mut self.journals[index],
            None => self.journals.push_mut(JournalRecord::new(source)),
        };
        record.request_decision(decision);
    }

    /// Returns whether a journal awaits the operator's decision, or its import after `accept-journal`.
    pub fn has_unimported_journal(&self) -> bool {
        self.journals.iter().any(|it| it.decision.is_some())
    }

    /// Fails while a journal may have the role or the decision that makes a credit invalid, and the operator has yet to
    /// decide about it, or an instance to import it. Nothing may then be credited, delivered or reported.
    pub fn require_decisions(&self) -> Result<(), TemporaryFailure> {
        if self.journals.iter().all(|it| it.decision < Some(Decision::Blocking)) {
            return Ok(());
        }
        let records = self.journals.iter().filter(|it| it.decision.is_some());
        Err(TemporaryFailure(
            Vec::from_iter(records.map(JournalRecord::describe_repair)).join(". "),
        ))
    }
}

/// Returns the database's incarnation, and the start time of its server. A base backup or a snapshot of the server's
/// disk keeps the former, but needs a restart.
fn query_run(store: &mut Store) -> Result<String> {
    let incarnation = store.call_database(|it| it.query_incarnation())?;
    let server = store.call_database(|it| it.get_server());
    Ok(incarnation + &server.map_or_else(String::new, |it| format!("/{}", it.start_time)))
}

fn get_copied_position(header: &Header) -> Option<LogPosition> {
    header.covering_position.map(|it| LogPosition { last_id: header.copied_id, ..it })
}

/// Copies the new commands and credits to the journal of `store`. Returns the state, and the database's incarnation.
fn copy_log(store: &mut Store) -> Result<(State, String)> {
    store.read_state_and_header(|store, state, header| {
        header.map_or(Ok(()), |header| copy_commands(store, &state, header))?;
        record_credits(store, &state)?;
        Ok((state, query_run(store)?))
    })
}

/// Returns whether `source` has a command that neither the log nor the journal of `store` has.
fn lacks_commands(store: &mut Store, source: &Journal) -> Result<bool> {
    lacks_commands_after(store, source, 0)
}

/// As [`lacks_commands`], for those that follow `after_id`.
pub(super) fn lacks_commands_after(
    store: &mut Store,
    source: &Journal,
    after_id: i64,
) -> Result<bool> {
    let mut ids = source.list_ids()?;
    let own_ids = store.journal.as_ref().expect("an instance has a journal").list_ids()?;
    ids.retain(|id| *id > after_id && own_ids.binary_search(id).is_err());
    Ok(!has_commands(store, &ids)?)
}

/// Records that the complete log has the commands of the instance's journal, of those with `imported_ids`, and of any
/// other on this host that has no further command.
pub(super) fn record_own_journal(
    store: &mut Store,
    state: &mut State,
    imported_ids: &[String],
) -> Result<()> {
    let (incarnation, time_s) = (query_run(store)?, get_unix_time_s());
    let journal = store.journal.as_ref().expect("an instance has a journal");
    let (header, log) = (journal.read_header()?, &mut state.command_log);
    let own_record = JournalRecord {
        copied_position: get_copied_position(&header).unwrap_or_default(),
        writer: Some((header.owner.location, header.owner.location_id)),
        incarnation: incarnation.clone(),
        renewal_time_s: time_s,
        ..JournalRecord::new(journal)
    };
    let is_expired = |it: &JournalRecord| {
        it.is_compared(&incarnation)
            && it.renewal_time_s + RECORD_LIFETIME_S < time_s
            && own_record.copied_position == log.position
    };
    log.journals.retain(|it| it.file_id != own_record.file_id && !is_expired(it));
    for record in log.journals.iter_mut().filter(|it| !it.is_compared(&incarnation)) {
        if !imported_ids.contains(&record.file_id) {
            // An acceptance ends only with the search for further journals that follows an import.
            let Some(source) = record.open_journal().filter(|_| !record.is_accepted()) else {
                continue;
            };
            if lacks_commands(store, &source)? {
                if !record.is_replayable(header.owner.location_id) {
                    record.request_decision(Decision::Pending);
                }
                continue;
            }
        }
        (record.incarnation, record.renewal_time_s) = (incarnation.clone(), time_s);
        (record.has_loss, record.decision) = (false, None);
    }
    log.journals.push(own_record);
    Ok(())
}

/// Compares the instance's journal with the log, and records that. Returns a message for each journal that awaits
/// the operator's decision, or is on another host and awaits a comparison.
pub(crate) fn update_journal(store: &mut Store) -> Result<Vec<String>> {
    let (mut state, incarnation) = copy_log(store)?;
    record_id(store, state.credits.last_id)?;
    let journal = store.journal.as_mut().expect("an instance has a journal");
    let (location_id, file_id) =
        (journal.read_header()?.owner.location_id, journal.file_id.clone());
    let list_uncompared = |state: &State| {
        let records = state.command_log.journals.iter().cloned();
        Vec::from_iter(records.filter(|it| !it.is_compared(&incarnation) && it.file_id != file_id))
    };
    let mut imported = list_uncompared(&state);
    imported.retain(|it| it.is_replayable(location_id) && it.export_commands(journal));
    let copied_position = get_copied_position(&journal.read_header()?);
    let is_recorded = state.command_log.journals.iter().any(|it| {
        (&it.path, &it.file_id, Some(it.copied_position))
            == (&journal.path, &file_id, copied_position)
            && it.writer.is_some()
            && it.is_compared(&incarnation)
            && it.renewal_time_s.abs_diff(get_unix_time_s()) < RENEWAL_INTERVAL_S
    });
    if !is_recorded || !imported.is_empty() {
        let has_acceptance = imported.iter().any(JournalRecord::is_accepted);
        let imported_ids = Vec::from_iter(imported.into_iter().map(|it| it.file_id));
        ((), state) = store.update_state(|store, state| {
            record_own_journal(store, state, &imported_ids)?;
            if has_acceptance {
                request_decisions(store, state, Occasion::SameLocation)?;
            }
            Ok(())
        })?;
    }
    Ok(list_uncompared(&state).iter().map(JournalRecord::describe_repair).collect())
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
        .filter(|it| it.get_location_id(&location).is_some())
        .filter_map(|it| Journal::open(&it.path).ok())
        .find(Journal::is_writable);
    store.set_journal(journal);
    Ok(())
}

/// Runs `read` on a snapshot that lacks no confirmed command, for a report. It replays none, because a report only reads.
pub(crate) fn read_report_state<T>(
    store: &mut Store,
    read: impl FnOnce(&mut Store, State) -> Result<T>,
) -> Result<T> {
    // The journals are read first, because they may gain commands after the snapshot.
    let mut journal_ids = HashMap::new();
    for record in store.run_transaction(false, Store::load_state)?.command_log.journals {
        if let Some(journal) = record.open_journal() {
            journal_ids.insert(record.file_id, journal.list_ids()?);
        }
    }
    store.run_transaction(false, |store| {
        store.call_database(|it| it.disable_idle_timeout())?;
        let (state, incarnation) = (store.load_state()?, query_run(store)?);
        state.command_log.require_decisions()?;
        let records = state.command_log.journals.iter();
        for record in records.filter(|it| it.writer.is_some() && !it.awaits_decision()) {
            let is_complete = match journal_ids.get(&record.file_id) {
                Some(ids) => has_commands(store, ids)?,
                None => record.is_compared(&incarnation),
            };
            ensure!(is_complete, TemporaryFailure(record.describe_repair()));
        }
        ensure!(
            is_log_complete(store, &state, None)?,
            TemporaryFailure("the database has yet to apply some commands, as after a partial restore; start the service".into())
        );
        read(store, state)
    })
}

/// Polls `is_done`. The error of a timeout has that between `failure` and `advice`.
fn wait_for_instance(
    failure: &str,
    advice: &str,
    mut is_done: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let start_time = Instant::now();
    while !is_done()? {
        ensure!(
            start_time.elapsed() < CONFIRMATION_TIMEOUT,
            TemporaryFailure(format!("{failure} {CONFIRMATION_TIMEOUT:?}; {advice}"))
        );
        thread::sleep(CONFIRMATION_POLL_INTERVAL);
    }
    Ok(())
}

/// Returns once a journal has the committed commands `ids`, which are in ascending order.
pub(crate) fn confirm_commands(store: &mut Store, ids: &[i64]) -> Result<()> {
    let Some(last_id) = ids.last() else { return Ok(()) };
    let failure = "the command is committed, but no instance has copied it to its journal within";
    let advice = "a restore could lose it, so start the service, or give exactly its --database, and repeat the command";
    wait_for_instance(failure, advice, || {
        store.read_state_and_header(|store, state, header| {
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
        })
    })
}

impl Operator {
    /// Returns once the log has the commands of the journal at `path`, which this process or the instance on its host
    /// imports.
    pub fn accept_journal(&mut self, path: &Path) -> Result<()> {
        let has_name = |it: &JournalRecord| it.path.file_name() == path.file_name();
        let accept = |store: &mut Store, state: &mut State| {
            let incarnation = query_run(store)?;
            let records = &mut state.command_log.journals;
            let awaits_instance =
                |it: &JournalRecord| it.decision.is_none() && !it.is_compared(&incarnation);
            ensure!(
                !records.iter().any(|it| has_name(it) && awaits_instance(it)),
                "only its instance can replay the journal {}; start that with the journal's directory",
                path.display()
            );
            (records.iter_mut().filter(|it| has_name(it) && it.awaits_decision()))
                .for_each(|it| it.request_decision(Decision::Accepted));
            records.iter().any(has_name).then_some(()).with_context(|| {
                format!(
                    "the journal {} awaits no decision; give the path that /ready names",
                    path.display()
                )
            })
        };
        select_listed_journal(&mut self.store)?;
        self.store.update_state(accept)?;
        let failure = "no instance has imported the journal within";
        wait_for_instance(
            failure,
            "start the service on its host before any `forget-journals`",
            || {
                if self.store.journal.is_some() {
                    update_journal(&mut self.store)?;
                }
                let records = self.store.read_state(|_, state| Ok(state.command_log.journals))?;
                let is_imported = !records.iter().any(|it| has_name(it) && it.is_accepted());
                for record in records.iter().filter(|it| is_imported && it.awaits_decision()) {
                    tracing::warn!("{}", record.describe_repair());
                }
                Ok(is_imported)
            },
        )
    }

    /// Gives up the journals that await a decision or, if there are none, a comparison. Returns their paths.
    pub fn forget_journals(&mut self) -> Result<Vec<PathBuf>> {
        let forget = |store: &mut Store, state: &mut State| {
            let incarnation = query_run(store)?;
            let log = &mut state.command_log;
            let mut records =
                Vec::from_iter(log.journals.extract_if(.., |it| it.awaits_decision()));
            log.foreign_journal_names.extend(records.iter().map(|it| get_journal_name(&it.path)));
            if records.is_empty() {
                records.extend(log.journals.extract_if(.., |it| !it.is_compared(&incarnation)));
            }
            Ok(Vec::from_iter(records.into_iter().map(|it| it.path)))
        };
        Ok(self.store.update_state(forget)?.0)
    }
}
