//! An instance's copy of the log, in a SQLite file of its own. It only gains commands.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    mem,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::Hash;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use serde::{Deserialize, Serialize};

use super::{log::LogPosition, succession::Succession};
use crate::{
    credited_keys::copy_credited_keys,
    failure::TemporaryFailure,
    sqlite::identify_file,
    transfer_ids::{copy_limit_entries, copy_maximum},
};

const EXTENSION: &str = "commands";
/// A process that is suspended within a write must not stop the crediting of another that shares the file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// An import takes one synced write for this many bytes of commands.
const IMPORT_BATCH_BYTES: usize = 16 << 20;

/// The only database that writes to a journal. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    /// Copies and backups of the database have it too.
    pub database_id: u64,
    /// Random, and drawn when the database arrives at `location`. All its instances there share it.
    pub location_id: u64,
    pub location: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Counts the writes.
    revision: u64,
    pub(super) owner: Owner,
    /// Those of the other databases whose journals the operator has accepted for the owner.
    pub(super) previous_database_ids: BTreeSet<u64>,
    /// Both are as of the last start.
    pub(super) chain_id: Hash,
    #[serde(default)]
    pub(super) incarnation: String,
    /// A log that has reached this position has every command of the journal.
    pub covering_position: Option<LogPosition>,
    /// The journal has every command of that log up to this id.
    pub copied_id: i64,
    pub(super) succession: Option<Succession>,
}

impl Header {
    /// Returns the databases whose commands the journal has.
    pub(super) fn list_database_ids(&self) -> BTreeSet<u64> {
        self.previous_database_ids.iter().copied().chain([self.owner.database_id]).collect()
    }

    /// Returns the header that a write of this one stores.
    pub fn get_successor(&self) -> Self {
        Self { revision: self.revision + 1, ..self.clone() }
    }
}

/// A file beside a journal. It has no lock that a suspended process could hold.
#[derive(Clone, Copy)]
pub(crate) enum CompanionFile {
    /// See `transfer_ids`.
    LastId,
    /// See `credited_keys`.
    CreditedKeys,
}

const COMPANION_FILES: [CompanionFile; 2] = [CompanionFile::LastId, CompanionFile::CreditedKeys];

pub(crate) struct Journal {
    connection: Connection,
    companion_files: [Option<File>; COMPANION_FILES.len()],
    /// Whether its file was created for this connection.
    pub(super) is_new: bool,
    pub path: PathBuf,
    /// Differs between hosts, and for a copy from a backup, which may lack commands.
    pub file_id: String,
}

fn describe_journal(path: &Path) -> String {
    format!("cannot use the command journal {}", path.display())
}

/// The path of a journal is valid, so SQLite cannot open its files only while the volume is full, or it is deleted.
fn mark_temporary(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) {
        Some(ErrorCode::CannotOpen) => TemporaryFailure(error.to_string()).into(),
        _ => error,
    }
}

fn read_header(connection: &Connection) -> Result<Header> {
    let text: String = connection.query_row("SELECT value FROM header", [], |row| row.get(0))?;
    Ok(serde_json::from_str(&text)?)
}

/// The file gets its name once it is complete.
fn create_file(directory: &Path, owner: &Owner, chain_id: Hash) -> Result<PathBuf> {
    let path = directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
    let temporary_path = path.with_extension("new");
    File::create(&temporary_path)?;
    let connection = Connection::open(&temporary_path)?;
    connection.execute_batch(
        "CREATE TABLE commands (id INTEGER PRIMARY KEY, command TEXT NOT NULL) STRICT;
         CREATE TABLE header (value TEXT NOT NULL) STRICT",
    )?;
    let header = Header {
        revision: 0,
        owner: owner.clone(),
        previous_database_ids: BTreeSet::new(),
        chain_id,
        incarnation: String::new(),
        covering_position: None,
        copied_id: 0,
        succession: None,
    };
    connection.execute("INSERT INTO header VALUES (?)", [serde_json::to_string(&header)?])?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    drop(connection);
    fs::rename(temporary_path, &path)?;
    directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())?;
    Ok(path)
}

/// It is random, and stays when the directory is moved.
pub(super) fn get_journal_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().display().to_string()
}

/// Returns the journals in `directory` in the order of their names.
pub(super) fn list_journals(directory: &Path) -> Result<Vec<(Journal, Header)>> {
    let mut paths =
        fs::read_dir(directory)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
    paths.sort();
    let open_journal = |path: &PathBuf| {
        Journal::open(path).and_then(|it| it.read_header().map(|header| (it, header)))
    };
    paths.iter().map(open_journal).collect()
}

impl Journal {
    pub fn open(path: &Path) -> Result<Self> {
        let open_connection = || {
            let connection = Connection::open_with_flags(
                path,
                OpenFlags::default() - OpenFlags::SQLITE_OPEN_CREATE,
            )?;
            connection.busy_timeout(LOCK_TIMEOUT)?;
            connection.pragma_update(None, "synchronous", "FULL")?;
            let file_id = format!(
                "{}/{}",
                path.file_stem().unwrap_or_default().display(),
                identify_file(path)?
            );
            anyhow::Ok(Self {
                connection,
                companion_files: Default::default(),
                is_new: false,
                path: path.into(),
                file_id,
            })
        };
        open_connection().map_err(mark_temporary).with_context(|| describe_journal(path))
    }

    /// Returns the journal of `owner` in the absolute `directory`.
    pub(super) fn open_or_create(
        directory: &Path,
        owner: &Owner,
        chain_id: Hash,
        incarnation: String,
    ) -> Result<Self> {
        let advice = || {
            format!(
                "cannot write to {}; give another directory as --journal-directory",
                directory.display()
            )
        };
        fs::create_dir_all(directory).with_context(advice)?;
        let mut journal =
            match list_journals(directory)?.into_iter().find(|(_, it)| it.owner == *owner) {
                Some((journal, _)) => journal,
                None => {
                    let path = create_file(directory, owner, chain_id)
                        .map_err(mark_temporary)
                        .with_context(advice)?;
                    Self { is_new: true, ..Self::open(&path)? }
                }
            };
        // A command of another user must not be the one to create them.
        for path in COMPANION_FILES.map(|it| journal.get_companion_path(it)) {
            File::options().create(true).append(true).open(path).with_context(advice)?;
        }
        journal.change_header(|header| {
            (header.chain_id, header.incarnation) = (chain_id, incarnation)
        })?;
        Ok(journal)
    }

    pub fn delete_if_new(self) -> std::io::Result<()> {
        let paths = COMPANION_FILES.map(|it| self.get_companion_path(it)).into_iter();
        let paths = self.is_new.then(|| paths.chain([self.path.clone()]));
        drop(self);
        paths.into_iter().flatten().try_for_each(fs::remove_file)
    }

    pub fn get_companion_path(&self, kind: CompanionFile) -> PathBuf {
        self.path.with_extension(match kind {
            CompanionFile::LastId => "last-id",
            CompanionFile::CreditedKeys => "credits",
        })
    }

    /// It stays open, so that crediting needs no free descriptor.
    pub fn get_companion_file(&mut self, kind: CompanionFile) -> std::io::Result<&File> {
        let file = match self.companion_files[kind as usize].take() {
            Some(file) => file,
            None => {
                let file =
                    File::options().read(true).write(true).open(self.get_companion_path(kind))?;
                // The last process may have been killed between a write and its sync.
                file.sync_data().map(|()| file)?
            }
        };
        Ok(self.companion_files[kind as usize].insert(file))
    }

    fn change_header(&mut self, change: impl FnOnce(&mut Header)) -> Result<()> {
        let header = self.read_header()?;
        let mut new = header.clone();
        change(&mut new);
        ensure!(header == new || self.write_commands(&header, new, &[])?, self.create_busy_error());
        Ok(())
    }

    /// `last_id` is the last command of the registry.
    pub(super) fn mark_succession(&mut self, succession: Succession, last_id: i64) -> Result<()> {
        ensure!(self.read_header()?.copied_id >= last_id, self.create_busy_error());
        self.change_header(|header| header.succession = Some(succession))
    }

    /// Adds the registry of the database in this directory that a conflict has stopped on the same network, if there
    /// is only one.
    pub fn import_predecessor(&mut self, chain_id: Hash, network_name: Option<&str>) -> Result<()> {
        let directory = self.path.parent().expect("the path is absolute");
        let predecessors = Vec::from_iter(list_journals(directory)?.into_iter().filter_map(
            |(journal, header)| {
                let succession =
                    header.succession.filter(|it| it.applies_to(chain_id, network_name))?;
                Some((succession, header.owner.database_id, journal))
            },
        ));
        let Some((last, database_id, source)) =
            predecessors.iter().max_by_key(|(it, ..)| it.after_id)
        else {
            return Ok(());
        };
        if predecessors.iter().any(|(it, id, _)| it.chain_id == last.chain_id && id != database_id)
        {
            return Ok(());
        }
        tracing::info!(path = %source.path.display(), "taking the registry of the database that a conflict has stopped");
        self.import_commands(source, last.after_id)
    }

    /// See `earlier_release`.
    pub(super) fn store_initial_roles(&mut self, changes: &[(i64, String)]) -> Result<()> {
        let transaction = self.connection.transaction()?;
        transaction.execute_batch("CREATE TABLE IF NOT EXISTS initial_roles (id INTEGER, command TEXT, PRIMARY KEY (id, command)) STRICT")?;
        for (id, command) in changes {
            transaction
                .execute("INSERT OR IGNORE INTO initial_roles VALUES (?, ?)", (id, command))?;
        }
        transaction.commit().with_context(|| describe_journal(&self.path))
    }

    pub(super) fn has_initial_role(&self, (id, command): &(i64, String)) -> bool {
        let query = "SELECT 1 FROM initial_roles WHERE id = ? AND command = ?";
        self.connection.query_row(query, (id, command), |_| Ok(())).is_ok()
    }

    pub(super) fn is_writable(&self) -> bool {
        self.connection.execute("DELETE FROM header WHERE 0", []).is_ok()
    }

    pub fn read_header(&self) -> Result<Header> {
        read_header(&self.connection)
            .map_err(mark_temporary)
            .with_context(|| describe_journal(&self.path))
    }

    pub(super) fn list_ids(&self) -> Result<Vec<i64>> {
        let mut statement = self.connection.prepare("SELECT id FROM commands ORDER BY id")?;
        let ids = statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>();
        ids.with_context(|| describe_journal(&self.path))
    }

    /// Returns whether it has a command that the service does not log by itself, for its options, files or scans.
    pub(super) fn has_operator_command(&self) -> Result<bool> {
        let query = r#"SELECT EXISTS (SELECT 1 FROM commands WHERE command NOT LIKE '{"register_file"%' AND command NOT LIKE '{"hold"%'
            AND command NOT LIKE '{"set_credit_limit"%' AND command NOT LIKE '{"start_wildcard"%'
            AND command NOT LIKE '{"register_descriptor":{"is_from_options":true%')"#;
        self.connection
            .query_row(query, [], |row| row.get(0))
            .with_context(|| describe_journal(&self.path))
    }

    pub(super) fn has_command(&self, id: i64) -> bool {
        self.connection.query_row("SELECT 1 FROM commands WHERE id = ?", [id], |_| Ok(())).is_ok()
    }

    pub(super) fn read_command(&self, id: i64) -> Result<String> {
        (self
            .connection
            .query_row("SELECT command FROM commands WHERE id = ?", [id], |row| row.get(0)))
        .with_context(|| describe_journal(&self.path))
    }

    /// Adds `commands` and stores `new`, durably. Returns false if the header is no longer `old`, or another
    /// process holds the lock.
    pub(super) fn write_commands(
        &mut self,
        old: &Header,
        new: Header,
        commands: &[(i64, String)],
    ) -> Result<bool> {
        let mut write = || {
            ensure!(self.path.exists(), TemporaryFailure("it was deleted".into()));
            let transaction =
                match self.connection.transaction_with_behavior(TransactionBehavior::Immediate) {
                    Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
                        return Ok(false);
                    }
                    result => result?,
                };
            if read_header(&transaction)? != *old {
                return Ok(false);
            }
            for (id, command) in commands {
                transaction
                    .execute("INSERT OR IGNORE INTO commands VALUES (?, ?)", (id, command))?;
            }
            let text = serde_json::to_string(&new.get_successor())?;
            transaction.execute("UPDATE header SET value = ?", [text])?;
            transaction.commit()?;
            Ok(true)
        };
        write().with_context(|| describe_journal(&self.path))
    }

    fn create_busy_error(&self) -> TemporaryFailure {
        TemporaryFailure(format!("{}: another process writes to it", describe_journal(&self.path)))
    }

    /// Continues `source`: takes its commands, and what it has of the credits.
    pub(super) fn import_journal(&mut self, source: &Self) -> Result<()> {
        let mut previous_database_ids = source.read_header()?.list_database_ids();
        self.import_commands(source, 0)?;
        copy_maximum(source, self)?;
        copy_limit_entries(source, self)?;
        copy_credited_keys(source, self)?;
        self.change_header(|header| {
            previous_database_ids.remove(&header.owner.database_id);
            header.previous_database_ids.append(&mut previous_database_ids);
        })
    }

    /// Adds the commands of `source` that follow `after_id`.
    fn import_commands(&mut self, source: &Self, after_id: i64) -> Result<()> {
        let (mut ids, own_ids) = (source.list_ids()?, self.list_ids()?);
        ids.retain(|id| *id > after_id && own_ids.binary_search(id).is_err());
        let (mut commands, mut byte_count) = (Vec::new(), 0);
        for &id in &ids {
            let text = source.read_command(id)?;
            byte_count += text.len();
            commands.push((id, text));
            if byte_count >= IMPORT_BATCH_BYTES || ids.last() == Some(&id) {
                self.add_commands(&mem::take(&mut commands))?;
                byte_count = 0;
            }
        }
        Ok(())
    }

    /// Adds `commands` that the log may lack.
    pub(super) fn add_commands(&mut self, commands: &[(i64, String)]) -> Result<()> {
        let header = self.read_header()?;
        let new = Header { covering_position: None, ..header.clone() };
        ensure!(self.write_commands(&header, new, commands)?, self.create_busy_error());
        Ok(())
    }
}
