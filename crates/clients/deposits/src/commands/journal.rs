//! An instance's copy of the log, in a SQLite file of its own. It only gains commands.

use std::{
    fs::{self, File},
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::Hash;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use serde::{Deserialize, Serialize};

use super::log::LogPosition;
use crate::{failure::TemporaryFailure, sqlite::identify_file};

const EXTENSION: &str = "commands";
/// A process that is suspended within a write must not stop the crediting of another that shares the file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Counts the writes.
    revision: u64,
    database_id: u64,
    /// The location of the database and the id of its chain, at the last start.
    origin: Option<(String, Hash)>,
    /// A log that has reached this position has every command of the journal.
    pub covering_position: Option<LogPosition>,
    /// The journal has every command of that log up to this id.
    pub copied_id: i64,
}

impl Header {
    /// Returns the header that a write of this one stores.
    pub fn get_successor(&self) -> Self {
        Self { revision: self.revision + 1, ..self.clone() }
    }
}

pub(crate) struct Journal {
    connection: Connection,
    pub path: PathBuf,
    /// Differs between hosts, and for a copy from a backup, which may lack commands.
    pub file_id: String,
}

fn describe_journal(path: &Path) -> String {
    format!("cannot use the command journal {}", path.display())
}

fn read_header(connection: &Connection) -> Result<Header> {
    let text: String = connection.query_row("SELECT value FROM header", [], |row| row.get(0))?;
    Ok(serde_json::from_str(&text)?)
}

/// The file gets its name once it is complete.
fn create_file(directory: &Path) -> Result<PathBuf> {
    let path = directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
    let temporary_path = path.with_extension("new");
    let connection = Connection::open(&temporary_path)?;
    connection.execute_batch(
        "CREATE TABLE commands (id INTEGER PRIMARY KEY, command TEXT NOT NULL) STRICT;
         CREATE TABLE header (value TEXT NOT NULL) STRICT",
    )?;
    connection
        .execute("INSERT INTO header VALUES (?)", [serde_json::to_string(&Header::default())?])?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    drop(connection);
    fs::rename(temporary_path, &path)?;
    directory.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())?;
    Ok(path)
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
            anyhow::Ok(Self { connection, path: path.into(), file_id })
        };
        open_connection().with_context(|| describe_journal(path))
    }

    /// Returns the journal in `directory` of the database `database_id`. A database that is new, or is a backup
    /// from before the journal, has another id: it gets the journal of its predecessor at the same `origin`.
    ///
    /// The caller holds the database's lock, so instances that share `directory` create one file.
    pub fn select(directory: &Path, database_id: u64, origin: (String, Hash)) -> Result<Self> {
        let (directory, origin) = (path::absolute(directory)?, Some(origin));
        let advice = || {
            format!(
                "cannot write to {}; give another directory as --journal-directory",
                directory.display()
            )
        };
        let mut candidates = Vec::new();
        for entry in fs::create_dir_all(&directory)
            .and_then(|()| fs::read_dir(&directory))
            .with_context(advice)?
        {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == EXTENSION) {
                let header = Self::open(&path)?.read_header()?;
                if header.database_id == database_id || header.origin == origin {
                    candidates.push((header.database_id != database_id, path));
                }
            }
        }
        candidates.sort();
        let mut paths = candidates.into_iter().map(|(_, path)| path);
        let mut journal = Self::open(
            &paths.next().map_or_else(|| create_file(&directory).with_context(advice), Ok)?,
        )?;
        paths.try_for_each(|path| journal.import_commands(&Self::open(&path)?))?;
        let header = journal.read_header()?;
        let new = Header { database_id, origin, ..header.clone() };
        ensure!(
            header == new || journal.write_commands(&header, new, &[])?,
            journal.create_busy_error()
        );
        Ok(journal)
    }

    pub(super) fn is_writable(&self) -> bool {
        self.connection.execute("DELETE FROM header WHERE 0", []).is_ok()
    }

    pub fn read_header(&self) -> Result<Header> {
        read_header(&self.connection).with_context(|| describe_journal(&self.path))
    }

    pub(super) fn list_ids(&self) -> Result<Vec<i64>> {
        let mut statement = self.connection.prepare("SELECT id FROM commands ORDER BY id")?;
        let ids = statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>();
        ids.with_context(|| describe_journal(&self.path))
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

    /// Adds the commands of `source`.
    pub(super) fn import_commands(&mut self, source: &Self) -> Result<()> {
        let (mut ids, own_ids) = (source.list_ids()?, self.list_ids()?);
        ids.retain(|id| own_ids.binary_search(id).is_err());
        for chunk in ids.chunks(super::log::PAGE_COMMAND_COUNT) {
            let commands = chunk.iter().map(|id| Ok((*id, source.read_command(*id)?)));
            let (commands, header) = (commands.collect::<Result<Vec<_>>>()?, self.read_header()?);
            let new = Header { covering_position: None, ..header.clone() };
            ensure!(self.write_commands(&header, new, &commands)?, self.create_busy_error());
        }
        Ok(())
    }
}
