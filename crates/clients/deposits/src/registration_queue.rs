//! `pawl_queued_registrations`: the chunks of long lists that `register` or an address file has staged, and has yet
//! to register.
//!
//! Invariant: the transaction that stages an address also queues it. If its process stops, any
//! instance completes it, so that no address stays staged.

use std::{
    collections::HashMap,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use pawl_certificate::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    ListedAddress, Role,
    address_file::register_file_addresses,
    commands::{Command, RecordedStart, append_command, replay_command},
    failure::is_temporary_failure,
    registry::{REGISTRATION_CHUNK_SIZE, load_entries, pause_registration},
    spreadsheet::parse_address,
    staging::{
        STAGING_CHUNK_SIZE, STAGING_TABLE, StagedRole, delete_registered_rows, stage_addresses,
    },
    state::State,
    store::Store,
};

pub(crate) const QUEUE_TABLE: &str = "pawl_queued_registrations";
pub(crate) const QUEUE_COLUMNS: &str = "id bigint PRIMARY KEY, command text NOT NULL";

/// The row of a file's chunk. Its id is negative, and it has each address as a list does.
#[derive(Serialize, Deserialize)]
struct FileChunk {
    role: Role,
    addresses: Vec<Box<str>>,
}

const MAX_FILE_CHUNK_ID: i64 = -1;

/// Returns the id of the chunk at `offset` of the file registration `key`. Each instance computes the same.
pub(crate) fn compute_file_chunk_id(Hash(key): Hash, offset: usize) -> i64 {
    let hash = u64::from_be_bytes(*key.first_chunk().expect("a hash has 32 bytes"));
    i64::MIN / 2 - (hash >> 2) as i64 + (offset / REGISTRATION_CHUNK_SIZE) as i64
}

/// Stages and queues the sorted `addresses`, which are at `offset` of the file registration `key`.
pub(crate) fn queue_file_part(
    store: &mut Store,
    addresses: &[ListedAddress],
    role: Role,
    key: Hash,
    offset: usize,
) -> Result<()> {
    stage_addresses(store, addresses, StagedRole { role, is_own_file: role == Role::Own })?;
    let format_address = |(address, text): &ListedAddress| {
        text.clone().unwrap_or_else(|| address.to_string().into())
    };
    for (id, chunk) in
        (compute_file_chunk_id(key, offset)..).zip(addresses.chunks(REGISTRATION_CHUNK_SIZE))
    {
        let text = serde_json::to_string(&FileChunk {
            role,
            addresses: chunk.iter().map(format_address).collect(),
        })?;
        store.query_rows(
            &format!("INSERT INTO {QUEUE_TABLE} VALUES ({id}, $1) ON CONFLICT DO NOTHING"),
            &[&text],
        )?;
    }
    Ok(())
}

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
    let (id, context) = (row[0].parse()?, "pawl_queued_registrations is corrupt");
    dequeue_chunk(store, id)?;
    if id <= MAX_FILE_CHUNK_ID {
        let FileChunk { role, addresses } = serde_json::from_str(&row[1]).context(context)?;
        let addresses = addresses.iter().map(|it| parse_address(it)).collect::<Result<Vec<_>>>();
        return register_file_addresses(store, state, &addresses.context(context)?, role)
            .map(|()| true);
    }
    let mut command = serde_json::from_str(&row[1]).context(context)?;
    if let Command::Register { role, addresses, labels, .. } = &mut command {
        let entries = load_entries(store, state, addresses.iter().map(|(it, _)| *it))?;
        addresses.retain(|(it, _)| entries.get(it).is_none_or(|entry| entry.role == *role));
        labels.retain(|it, _| entries.get(it).is_none_or(|entry| entry.label.is_none()));
    }
    append_command(store, state, &command)?;
    replay_command(store, state, command).map(|()| true)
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
    has_checked_file_chunks: bool,
}

impl QueueCompletion {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            check_time: Instant::now(),
            last_summary: Default::default(),
            step: None,
            has_checked_file_chunks: false,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.step.is_some()
    }

    /// Call it while no file of this instance is being registered. After a start, it takes over what remains of other
    /// files without the timeout.
    pub fn adopt_file_chunks(&mut self, store: &mut Store) -> Result<()> {
        if self.step.is_none() && !std::mem::replace(&mut self.has_checked_file_chunks, true) {
            let query =
                format!("SELECT '' FROM {QUEUE_TABLE} WHERE id <= {MAX_FILE_CHUNK_ID} LIMIT 1");
            let rows = store.run_transaction(false, |store| store.query_rows(&query, &[]))?;
            self.step = rows.first().map(|_| Step::Registering(MAX_FILE_CHUNK_ID));
        }
        Ok(())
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
