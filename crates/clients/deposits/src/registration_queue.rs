//! `pawl_queued_registrations`: the chunks of long lists that `register` has staged, and has yet to register.
//!
//! Invariant: the transaction that stages an address of such a list also queues it. If the command stops, any
//! instance completes it, so that no address stays staged.

use std::{
    collections::HashMap,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use pawl_certificate::Address;

use crate::{
    ListedAddress, Role,
    commands::{Command, RecordedStart, append_command, replay_command},
    failure::is_temporary_failure,
    registry::{REGISTRATION_CHUNK_SIZE, load_entries, pause_registration},
    staging::{
        STAGING_CHUNK_SIZE, STAGING_TABLE, StagedRole, delete_registered_rows, stage_addresses,
    },
    state::State,
    store::Store,
};

pub(crate) const QUEUE_TABLE: &str = "pawl_queued_registrations";
pub(crate) const QUEUE_COLUMNS: &str = "id bigint PRIMARY KEY, command text NOT NULL";

/// Returns the command that registers `addresses` with those of `labels` that are theirs.
pub(crate) fn create_registration(
    addresses: &[ListedAddress],
    labels: &HashMap<Address, String>,
    role: Role,
    start: RecordedStart,
) -> Command {
    let labels = addresses.iter().filter_map(|(it, _)| Some((*it, labels.get(it)?.clone())));
    Command::Register { role, start, addresses: addresses.into(), labels: labels.collect() }
}

/// Stages and queues the sorted `addresses`, in transactions of its own. Returns the id of each chunk of
/// `REGISTRATION_CHUNK_SIZE`.
pub(crate) fn queue_list(
    store: &mut Store,
    addresses: &[ListedAddress],
    labels: &HashMap<Address, String>,
    role: Role,
    start: RecordedStart,
) -> Result<Vec<i64>> {
    let mut ids = Vec::new();
    for part in addresses.chunks(STAGING_CHUNK_SIZE) {
        let chunks = part.chunks(REGISTRATION_CHUNK_SIZE);
        let texts =
            chunks.map(|it| serde_json::to_string(&create_registration(it, labels, role, start)));
        let texts = texts.collect::<Result<Vec<_>, _>>()?;
        store.run_transaction(true, |store| {
            stage_addresses(store, part, StagedRole { role, is_own_file: false })?;
            // The time keeps the id of a deleted row from being used again.
            let [last_id] = store.find_last_ids([QUEUE_TABLE])?;
            let first_id = (last_id + 1).max(UNIX_EPOCH.elapsed()?.as_nanos() as i64);
            ids.extend((first_id..).take(texts.len()));
            let mut rows = (first_id..).zip(texts).map(|(id, text)| vec![id.into(), text.into()]);
            store.call_database(|it| it.insert_rows(QUEUE_TABLE, "id, command", &mut rows))
        })?;
        pause_registration();
    }
    Ok(ids)
}

pub(crate) fn dequeue_chunk(store: &mut Store, id: i64) -> Result<()> {
    store.query_rows(&format!("DELETE FROM {QUEUE_TABLE} WHERE id = {id}"), &[]).map(drop)
}

/// Registers the oldest chunk up to `last_id`, and returns whether there was one. An address that has got another
/// role or label since keeps it.
fn register_oldest_chunk(store: &mut Store, state: &mut State, last_id: i64) -> Result<bool> {
    let query = format!(
        "SELECT CAST(id AS text) AS id_text, command FROM {QUEUE_TABLE} WHERE id <= {last_id} ORDER BY id LIMIT 1"
    );
    let Some(row) = store.query_rows(&query, &[])?.pop() else { return Ok(false) };
    let mut command =
        serde_json::from_str(&row[1]).context("pawl_queued_registrations is corrupt")?;
    if let Command::Register { role, addresses, labels, .. } = &mut command {
        let entries = load_entries(store, state, addresses.iter().map(|(it, _)| *it))?;
        addresses.retain(|(it, _)| entries.get(it).is_none_or(|entry| entry.role == *role));
        labels.retain(|it, _| entries.get(it).is_none_or(|entry| entry.label.is_none()));
    }
    append_command(store, state, &command)?;
    replay_command(store, state, command)?;
    dequeue_chunk(store, row[0].parse()?).map(|()| true)
}

enum Step {
    /// The chunks up to this id are abandoned.
    Registering(i64),
    /// The staged rows after this id have yet to be examined.
    Unstaging(i64),
}

/// Takes over the queue once it and the staged rows have not changed for a timeout. That decides only when the
/// entries are written, since scans already know the staged addresses.
pub(crate) struct QueueCompletion {
    timeout: Duration,
    check_time: Instant,
    /// The numbers of rows and the last ids of both tables at `check_time`, and whether a completion has followed them.
    last_summary: (Vec<String>, bool),
    step: Option<Step>,
}

impl QueueCompletion {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, check_time: Instant::now(), last_summary: Default::default(), step: None }
    }

    pub fn is_busy(&self) -> bool {
        self.step.is_some()
    }

    fn find_abandoned_rows(&mut self, store: &mut Store) -> Result<Option<Step>> {
        self.check_time = Instant::now();
        let columns = [QUEUE_TABLE, STAGING_TABLE].map(|table| {
            format!(
                "SELECT CAST(count(*) AS text), CAST(coalesce(max(id), 0) AS text) FROM {table}"
            )
        });
        let query = columns.join(" UNION ALL ");
        let summary = store.run_transaction(false, |store| store.query_rows(&query, &[]))?.concat();
        let (last_summary, is_completed) = &mut self.last_summary;
        if *last_summary != summary {
            self.last_summary = (summary, false);
            return Ok(None);
        }
        let is_due = !std::mem::replace(is_completed, true) && summary.iter().any(|it| it != "0");
        Ok(is_due.then_some(Step::Registering(summary[1].parse()?)))
    }

    /// Takes at most one transaction, and keeps `state` current.
    pub fn advance_completion(&mut self, store: &mut Store, state: &mut State) -> Result<()> {
        self.step = match self.step {
            None if self.check_time.elapsed() < self.timeout => None,
            None => match self.find_abandoned_rows(store) {
                // The worker's next read of the state replaces a lost connection.
                Err(error) if is_temporary_failure(&error) => None,
                result => result?,
            },
            Some(Step::Registering(id)) => {
                let has_chunk;
                (has_chunk, *state) =
                    store.update_state(|store, state| register_oldest_chunk(store, state, id))?;
                Some(if has_chunk { Step::Registering(id) } else { Step::Unstaging(0) })
            }
            Some(Step::Unstaging(id)) => store
                .run_transaction(true, |store| delete_registered_rows(store, id))?
                .map(Step::Unstaging),
        };
        Ok(())
    }
}
