//! Registers the addresses of a file, which may change while the service runs.
//!
//! The state records which contents the registry includes. So a restart or an append parses no earlier
//! row, instances share the work, and a restore undoes the record together with the addresses.

use std::{
    collections::HashMap,
    fs,
    io::{self, Read},
    mem,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Hash, hash_value};
use pawl_text_file::{TextFile, expand_path, is_pipe};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    ListedAddress, Role,
    commands::{Command, append_command},
    first_column::AmbiguousRow,
    network_check::{UnconfirmedNetwork, confirm_network},
    nodes::Nodes,
    position::Position,
    registration_queue::{compute_file_chunk_id, dequeue_chunk, queue_file_part},
    registry::{
        Entry, REGISTRATION_CHUNK_SIZE, pause_registration, sort_addresses, update_entries,
    },
    spreadsheet::{Layout, is_blank_list},
    staging::{STAGING_CHUNK_SIZE, select_staged_part, unstage_addresses},
    state::State,
    store::Store,
};

/// Two writes within this time may leave a file with the same timestamps.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);
/// How long a file is not read after a failed read, or after the nodes have failed to confirm its network.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A larger file of deposit addresses is registered beside crediting.
const MAX_FOREGROUND_BYTES: u64 = 1 << 20;
const MAX_RECORD_COUNT: usize = 16;

/// The contents of a file whose addresses are registered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileRecord {
    role: Role,
    length: usize,
    digest: Hash,
    /// The last row, which an append may extend. `None` if it is the first, which decides the layout.
    last_row: Option<Layout>,
    /// During the registration, the number of addresses to register, and of those that are done.
    progress: Option<(usize, usize)>,
    /// During the registration, the number of those addresses that have been staged.
    #[serde(default)]
    staged_count: usize,
    /// Whether the rows with a leading `#` are left out. No later read starts from such a record.
    #[serde(default)]
    has_omitted_rows: bool,
}

/// The rows of a file that follow the contents of `base`.
struct Additions {
    record: FileRecord,
    base: Option<FileRecord>,
    addresses: Vec<ListedAddress>,
    /// Why `record` has omitted rows.
    row_error: Option<anyhow::Error>,
}

/// Includes the status change time, which a copy cannot preserve as it can the modification time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct FileVersion {
    inode: u64,
    length: u64,
    change_time: (i64, i64),
}

enum Status {
    Unread,
    Reading(JoinHandle<Result<Additions>>),
    Registering(Box<Additions>),
    Registered(FileRecord),
    Invalid(Instant),
}

/// The rows that a file gains during a long registration. They are staged at once, and registered after it.
#[derive(Default)]
struct LaterRows {
    /// The last version that was read for them.
    version: Option<FileVersion>,
    /// The last contents whose addresses are staged.
    record: Option<FileRecord>,
    reader: Option<JoinHandle<Result<Additions>>>,
}

pub(crate) struct AddressFile {
    pub role: Role,
    path: PathBuf,
    file: Arc<TextFile>,
    is_pipe: bool,
    version: FileVersion,
    /// When `version` was first observed.
    version_time: Instant,
    /// Whether the file was read so long after `version_time` that any later write changes `version`.
    is_version_read: bool,
    status: Status,
    /// The record of `version`, while the file is read again only because of `is_version_read`.
    unchanged_record: Option<FileRecord>,
    later_rows: LaterRows,
    /// The failure of the last completed read.
    error: Option<anyhow::Error>,
    /// Why that read has omitted some rows.
    row_error: Option<anyhow::Error>,
}

/// Parses the part of `bytes` that none of `records` covers.
fn parse_additions(role: Role, bytes: &[u8], mut records: Vec<FileRecord>) -> Result<Additions> {
    records.retain(|it| {
        it.role == role && it.progress.is_none() && !it.has_omitted_rows && it.length <= bytes.len()
    });
    records.sort_by_key(|it| it.length);
    let (mut hasher, mut hashed_length, mut base) = (Sha256::new(), 0, None);
    let mut hash_prefix = |length| {
        hasher.update(&bytes[mem::replace(&mut hashed_length, length)..length]);
        Hash(hasher.clone().finalize().into())
    };
    for record in records {
        base = Some(record).filter(|it| it.digest == hash_prefix(it.length)).or(base);
    }
    if let Some(record) = base.filter(|it| it.length == bytes.len()) {
        return Ok(Additions { record, base, addresses: Vec::new(), row_error: None });
    }
    let last_row = base.and_then(|it| it.last_row);
    let mut layout = if last_row.is_some() { last_row } else { Layout::detect(bytes)? };
    let first_layout = layout.unwrap_or_default();
    let addresses = layout.as_mut().map(|it| it.read_addresses(bytes, role)).transpose();
    let (mut addresses, row_error) = match addresses {
        // An omitted own address could be registered as a deposit address.
        Err(error) if role == Role::Deposit && error.is::<AmbiguousRow>() => {
            let mut layout = first_layout;
            layout.should_omit_marked_rows = true;
            match layout.read_addresses(bytes, role) {
                Ok(addresses) if !addresses.is_empty() => (addresses, Some(error)),
                _ => return Err(error),
            }
        }
        result => (result?.unwrap_or_default(), None),
    };
    first_layout.check_appended_text(bytes, base.map_or(0, |it| it.length), &addresses)?;
    ensure!(
        !addresses.is_empty()
            || last_row.is_some()
            || (role == Role::Own && (layout.is_some() || is_blank_list(bytes))),
        "it holds no address"
    );
    let last_row = layout.filter(|_| last_row.is_some() || addresses.len() > 1);
    sort_addresses(&mut addresses);
    let (length, digest) = (bytes.len(), hash_prefix(bytes.len()));
    let has_omitted_rows = row_error.is_some();
    let record = FileRecord {
        role,
        length,
        digest,
        last_row,
        progress: None,
        staged_count: 0,
        has_omitted_rows,
    };
    Ok(Additions { record, base, addresses, row_error })
}

/// Returns whether `state` has the record of any file with `role`.
fn has_complete_record(state: &State, role: Role) -> bool {
    state.file_records.iter().any(|it| it.role == role && it.progress.is_none())
}

/// Registers the distinct `addresses` of a file with `role`, and logs the changes, because a later version of the file
/// may lack them. The first file of a database precedes its backups.
pub(crate) fn register_file_addresses(
    store: &mut Store,
    state: &mut State,
    addresses: &[ListedAddress],
    role: Role,
) -> Result<()> {
    let addresses = apply_file_addresses(store, state, addresses, role)?;
    if !addresses.is_empty() && (!state.is_unused() || has_complete_record(state, role)) {
        append_command(store, state, &Command::RegisterFile { role, addresses })?;
    }
    Ok(())
}

/// Returns those of `addresses` whose entry it has changed, or whose index it has marked as used.
pub(crate) fn apply_file_addresses(
    store: &mut Store,
    state: &mut State,
    addresses: &[ListedAddress],
    role: Role,
) -> Result<Vec<ListedAddress>> {
    let (mut changed_addresses, mut derivations, mut written) =
        (Vec::new(), Vec::new(), Vec::new());
    let used_counts =
        HashMap::<_, _>::from_iter(state.descriptors.iter().map(|it| (it.id, it.used_count)));
    update_entries(store, state, addresses, |listed @ (address, _), old| {
        derivations.extend(old.as_ref().and_then(|it| it.derivation));
        let entry = match old.clone() {
            // An internal transfer can become a credit, but a credit may already be withdrawn.
            Some(entry)
                if role == Role::Own && entry.role == Role::Deposit && !entry.is_explicit =>
            {
                changed_addresses.push(*address);
                Entry { role, ..entry }
            }
            Some(entry) if entry.role == role => Entry { first_position: Position::MIN, ..entry },
            entry => entry.unwrap_or(Entry::new(role, Position::MIN)),
        }
        .pin_own_role(role);
        let is_new_index = entry
            .derivation
            .is_some_and(|it| Some(&it.index) >= used_counts.get(&it.descriptor_id));
        written.extend((is_new_index || old.as_ref() != Some(&entry)).then(|| listed.clone()));
        Ok(entry)
    })?;
    state.mark_registered(derivations, Position::MIN);
    if let Some(first_address) = changed_addresses.first() {
        tracing::warn!(
            address_count = changed_addresses.len(),
            %first_address,
            "--own-addresses changes the role of deposit addresses; pawl_invalid_credits lists their credits"
        );
    }
    Ok(written)
}

impl Additions {
    /// Identifies `addresses`.
    fn compute_key(&self) -> Hash {
        let FileRecord { role, digest, .. } = self.record;
        hash_value(
            "pawl/file-registration",
            &(role == Role::Own, digest, self.addresses.len() as u64),
        )
    }

    /// Returns whether `record` has the progress of this registration.
    fn is_partial_record(&self, record: &FileRecord) -> bool {
        FileRecord { progress: None, staged_count: 0, ..*record } == self.record
            && record.progress.is_some_and(|(count, _)| count == self.addresses.len())
    }

    /// Returns whether each address is staged or registered.
    fn is_staged(&self, state: &State) -> bool {
        state.file_records.iter().any(|it| {
            *it == self.record
                || (self.is_partial_record(it) && it.staged_count == self.addresses.len())
        })
    }

    /// Replaces the record of this registration in `state`.
    fn store_record(&self, state: &mut State, record: FileRecord) {
        let is_superseded = |it: &FileRecord| {
            record.progress.is_none()
                && match it.has_omitted_rows {
                    true => it.role == record.role && it.length < record.length,
                    false => Some(*it) == self.base && !record.has_omitted_rows,
                }
        };
        let records = &mut state.file_records;
        records.retain(|it| !self.is_partial_record(it) && !is_superseded(it));
        records.push(record);
        records.drain(..records.len().saturating_sub(MAX_RECORD_COUNT));
    }

    /// Stages or registers the next addresses. Returns whether some remain, or `None` if `state` has lost `base`.
    fn register_chunk(&self, store: &mut Store, state: &mut State) -> Result<Option<bool>> {
        let (records, total) = (&state.file_records, self.addresses.len());
        if records.contains(&self.record) {
            return Ok(Some(false));
        }
        if self.base.is_some_and(|base| !records.contains(&base)) {
            return Ok(None);
        }
        let partial = records.iter().find(|it| self.is_partial_record(it));
        let mut record =
            *partial.unwrap_or(&FileRecord { progress: Some((total, 0)), ..self.record });
        let (role, start) = (record.role, record.progress.unwrap_or_default().1);
        let unstaged = &select_staged_part(&self.addresses)[record.staged_count..];
        if let Some(chunk) = unstaged.chunks(STAGING_CHUNK_SIZE).next() {
            queue_file_part(store, chunk, role, self.compute_key(), record.staged_count)?;
            record.staged_count += chunk.len();
            self.store_record(state, record);
            return Ok(Some(true));
        }
        let end = total.min(start + REGISTRATION_CHUNK_SIZE);
        register_file_addresses(store, state, &self.addresses[start..end], role)?;
        dequeue_chunk(store, compute_file_chunk_id(self.compute_key(), start))?;
        unstage_addresses(store, &self.addresses[..end], start, role == Role::Own)?;
        let is_complete = end == total;
        record.progress = Some((total, end));
        self.store_record(state, if is_complete { self.record } else { record });
        state.has_own_addresses |= is_complete && role == Role::Own;
        if is_complete {
            tracing::info!(%role, address_count = total, "registered the new rows of an address file");
        }
        Ok(Some(!is_complete))
    }
}

impl AddressFile {
    pub fn open(path: &Path, role: Role) -> Result<Self> {
        let path = expand_path(path);
        let file = (fs::metadata(&path).and_then(|_| TextFile::open(&path)))
            .with_context(|| format!("cannot read addresses from {}", path.display()))?;
        Ok(Self {
            role,
            is_pipe: is_pipe(&path),
            path,
            file: Arc::new(file),
            version: FileVersion::default(),
            version_time: Instant::now(),
            is_version_read: false,
            status: Status::Unread,
            unchanged_record: None,
            later_rows: LaterRows::default(),
            error: None,
            row_error: None,
        })
    }

    /// Returns why the file's newest contents are not registered, if the last read failed.
    pub fn get_error(&self) -> Option<&anyhow::Error> {
        self.error.as_ref()
    }

    /// Returns why some or all of the file's newest rows are not registered.
    pub fn get_problem(&self) -> Option<&anyhow::Error> {
        self.error.as_ref().or(self.row_error.as_ref())
    }

    /// Returns whether [`Self::advance_registration`] has more to do.
    pub fn is_busy(&self) -> bool {
        matches!(self.status, Status::Unread | Status::Reading(_) | Status::Registering(_))
    }

    /// Returns the record of the newest contents, once they are registered.
    pub fn get_record(&self) -> Option<FileRecord> {
        if let Status::Registered(record) = self.status { Some(record) } else { None }
    }

    /// Returns whether a scan with `state` knows every address of the file's last read. A restore can undo that.
    pub fn is_known_to_scans(&self, state: &State) -> bool {
        match &self.status {
            _ if self.later_rows.reader.is_some() => false,
            Status::Registering(additions) => additions.is_staged(state),
            _ => (self.get_record().or(self.unchanged_record))
                .is_some_and(|record| state.file_records.contains(&record)),
        }
    }

    /// Returns whether `state` has the record of any file with this role.
    pub fn has_predecessor(&self, state: &State) -> bool {
        has_complete_record(state, self.role)
    }

    /// Returns the version of the file if it differs from `known_version`.
    fn find_new_version(&self, known_version: FileVersion) -> Option<FileVersion> {
        let version = fs::metadata(&self.path).map_or(FileVersion::default(), |it| FileVersion {
            inode: it.ino(),
            length: it.len(),
            change_time: (it.ctime(), it.ctime_nsec()),
        });
        (version != known_version && !self.is_pipe).then_some(version)
    }

    fn should_read(&mut self, state: &State) -> bool {
        if let Some(version) = self.find_new_version(self.version) {
            (self.version, self.version_time, self.is_version_read) =
                (version, Instant::now(), false);
            self.unchanged_record = None;
            return true;
        }
        self.unchanged_record = self.get_record();
        let is_due = |time: Instant| time.elapsed() >= RETRY_INTERVAL;
        // Neither depends on the file's contents, so either can end without a new version.
        let is_temporary =
            |it: &anyhow::Error| it.is::<UnconfirmedNetwork>() || it.is::<io::Error>();
        let should_retry = self.error.as_ref().is_some_and(is_temporary);
        self.get_record().is_some_and(|record| !state.file_records.contains(&record))
            || (!self.is_version_read && self.version_time.elapsed() > TIMESTAMP_RESOLUTION)
            || matches!(self.status, Status::Unread)
            || matches!(self.status, Status::Invalid(time) if should_retry && is_due(time))
    }

    /// Starts a thread that returns the rows of the file that neither `state` nor `extra_records` covers.
    fn spawn_reader(
        &self,
        state: &State,
        extra_records: &[FileRecord],
        nodes: &Nodes,
    ) -> Result<JoinHandle<Result<Additions>>> {
        let (role, file, nodes) = (self.role, self.file.clone(), nodes.clone());
        let records = [&state.file_records, extra_records].concat();
        let network_name = state.network_name.clone();
        let mut bytes = Vec::with_capacity(self.version.length as usize);
        let read = move || {
            file.create_reader()?.read_to_end(&mut bytes)?;
            let additions = parse_additions(role, &bytes, records)?;
            drop(bytes);
            confirm_network(&additions.addresses, network_name.as_deref(), &nodes)?;
            Ok(additions)
        };
        Ok(thread::Builder::new().name("address-file".into()).spawn(read)?)
    }

    /// Takes one step toward staging the rows that the file has gained during its registration.
    fn stage_later_rows(&mut self, store: &mut Store, state: &State, nodes: &Nodes) -> Result<()> {
        let Status::Registering(additions) = &self.status else { return Ok(()) };
        if !additions.is_staged(state) {
            self.later_rows = LaterRows::default();
        } else if let Some(reader) = self.later_rows.reader.take_if(|it| it.is_finished()) {
            // The read that follows the registration reports an invalid file.
            if let Ok(later) = reader.join().ok().context("the reader of a file panicked")? {
                let parts = later.addresses.chunks(STAGING_CHUNK_SIZE);
                for (offset, part) in (0..).step_by(STAGING_CHUNK_SIZE).zip(parts) {
                    let queue = |store: &mut Store| {
                        queue_file_part(store, part, self.role, later.compute_key(), offset)
                    };
                    store.run_transaction(true, queue)?;
                    pause_registration();
                }
                self.later_rows.record = Some(later.record);
            }
        } else if self.later_rows.reader.is_none()
            && let Some(version) =
                self.find_new_version(self.later_rows.version.unwrap_or(self.version))
        {
            let record = self.later_rows.record.unwrap_or(additions.record);
            self.later_rows.reader = Some(self.spawn_reader(state, &[record], nodes)?);
            self.later_rows.version = Some(version);
        }
        Ok(())
    }

    fn finish_read(&mut self, result: Result<Additions>, state: &State) -> Status {
        let previous_text = self.get_problem().map(|error| format!("{error:#}"));
        let (status, error, row_error) = match result {
            Ok(Additions { record, row_error, .. }) if state.file_records.contains(&record) => {
                (Status::Registered(record), None, row_error)
            }
            Ok(mut additions) => {
                let row_error = additions.row_error.take();
                (Status::Registering(additions.into()), None, row_error)
            }
            Err(error) => (Status::Invalid(Instant::now()), Some(error), None),
        };
        let context = format!("cannot read addresses from {}", self.path.display());
        [self.error, self.row_error] =
            [error, row_error].map(|it| it.map(|error| error.context(context.clone())));
        if let Some(error) =
            self.get_problem().filter(|it| previous_text != Some(format!("{it:#}")))
        {
            let subject =
                if self.error.is_some() { "new addresses" } else { "new rows with a leading `#`" };
            tracing::warn!("the {subject} of a file are not registered: {error:#}");
        }
        status
    }

    fn advance_status(
        &mut self,
        store: &mut Store,
        state: &mut State,
        nodes: &Nodes,
    ) -> Result<()> {
        self.status = match mem::replace(&mut self.status, Status::Unread) {
            Status::Unread => {
                self.is_version_read = self.version_time.elapsed() > TIMESTAMP_RESOLUTION;
                self.later_rows = LaterRows::default();
                Status::Reading(self.spawn_reader(state, &[], nodes)?)
            }
            Status::Reading(thread) => self
                .finish_read(thread.join().ok().context("the reader of a file panicked")?, state),
            Status::Registering(additions) => {
                let has_remainder;
                (has_remainder, *state) =
                    store.update_state(|store, state| additions.register_chunk(store, state))?;
                match has_remainder {
                    None => Status::Unread,
                    Some(false) => Status::Registered(additions.record),
                    Some(true) => {
                        pause_registration();
                        Status::Registering(additions)
                    }
                }
            }
            status => status,
        };
        Ok(())
    }

    /// Registers the file if it has changed, and keeps `state` current. For a large file of deposit
    /// addresses it returns while a thread reads it, and after each step once it is staged, unless the
    /// database is unused. An invalid file is no failure.
    pub fn advance_registration(
        &mut self,
        store: &mut Store,
        state: &mut State,
        nodes: &Nodes,
    ) -> Result<()> {
        self.stage_later_rows(store, state, nodes)?;
        if !matches!(self.status, Status::Reading(_) | Status::Registering(_))
            && self.should_read(state)
        {
            self.status = Status::Unread;
        }
        let is_foreground = self.role == Role::Own
            || self.version.length <= MAX_FOREGROUND_BYTES
            || state.is_unused();
        while self.is_busy()
            && (is_foreground || !matches!(&self.status, Status::Reading(it) if !it.is_finished()))
        {
            self.advance_status(store, state, nodes)?;
            if !is_foreground && (self.later_rows.reader.is_some() || self.is_known_to_scans(state))
            {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Address;

    use super::*;

    #[test]
    fn only_appended_extended_and_rewritten_lines_are_parsed() {
        let ([a, b, c, d], mut records) =
            ([1, 2, 3, 4].map(|byte| Address([byte; 32])), Vec::new());
        let mut parse_text = |text: String| {
            let additions = parse_additions(Role::Deposit, text.as_bytes(), records.clone());
            let additions = additions.map_err(|error| format!("{error:#}"))?;
            records.push(additions.record);
            Ok::<_, String>(Vec::from_iter(additions.addresses.iter().map(|(address, _)| *address)))
        };
        assert_eq!(parse_text(format!("{a}\n{b}")), Ok(vec![a, b]));
        assert!(parse_text(format!("{a}\n{b}{c}\n")).unwrap_err().contains("line 2"));
        assert_eq!(parse_text(format!("{a}\n{b}\n{c}\n")), Ok(vec![b, c]));
        assert!(parse_text(format!("{a}\n{b}\n{c}\nx\n")).unwrap_err().contains("line 4"));
        assert_eq!(parse_text(format!("{d}\n{b}\n{c}\n")), Ok(vec![b, c, d]));
        assert_eq!(parse_text(format!("{a}\n{b}\n{c}\n")), Ok(vec![]));
    }

    #[test]
    fn failed_read_is_repeated_without_a_new_version() {
        let chain = pawl_fixtures::TestChain::create_sample(0);
        let cursor = pawl_client::StreamCursor::from_committee(&chain.committees[0]);
        let (state, file) =
            (State::new(cursor, Position::MIN), tempfile::NamedTempFile::new().unwrap());
        let mut file = AddressFile::open(file.path(), Role::Deposit).unwrap();
        assert!(file.should_read(&state));
        file.is_version_read = true;
        let errors =
            [(anyhow::anyhow!("line 1"), false), (io::Error::other("EMFILE").into(), true)];
        for (error, expected) in errors {
            file.finish_read(Err(error), &state);
            file.status = Status::Invalid(Instant::now() - RETRY_INTERVAL);
            assert_eq!(file.should_read(&state), expected);
        }
    }
}
