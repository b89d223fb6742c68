//! The SQL tables of the chain store: one for each [`Table`], and the write buffer's log.

use pawl_store::{Entry, Table};
use rusqlite::{Connection, OptionalExtension};

use crate::database::Result;

/// The SQL text for one table.
struct Statements {
    name: String,
    get: String,
    scan: String,
    put: String,
    delete: String,
}

impl Statements {
    fn new(table: &Table) -> Self {
        let name = format!("{table:?}");
        Self {
            get: format!("SELECT value FROM [{name}] WHERE key = ?"),
            scan: format!("SELECT key, value FROM [{name}] WHERE key >= ? ORDER BY key"),
            put: format!(
                "INSERT INTO [{name}] VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2"
            ),
            delete: format!("DELETE FROM [{name}] WHERE key = ?"),
            name,
        }
    }
}

pub(crate) struct Tables {
    pub connection: Connection,
    statements: Vec<Statements>,
}

impl Tables {
    /// Creates the tables that are missing.
    pub fn open(connection: Connection) -> Result<Self> {
        connection.set_prepared_statement_cache_capacity(4 * Table::ALL.len() + 4);
        connection.execute_batch(
            "CREATE TABLE IF NOT EXISTS write_log (sequence INTEGER PRIMARY KEY, writes BLOB)",
        )?;
        for table in Table::ALL {
            // Not WITHOUT ROWID: there, each key comparison reads the whole of a large value.
            connection.execute_batch(&format!(
                "CREATE TABLE IF NOT EXISTS [{table:?}] (key BLOB PRIMARY KEY, value BLOB)"
            ))?;
        }
        Ok(Self { connection, statements: Table::ALL.iter().map(Statements::new).collect() })
    }

    pub fn get_name(&self, table: Table) -> &str {
        &self.statements[table as usize].name
    }

    pub fn read_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut statement = self.connection.prepare_cached(&self.statements[table as usize].get)?;
        Ok(statement.query_row([key], |row| row.get(0)).optional()?)
    }

    pub fn scan_entries(&self, table: Table, start: &[u8], limit: usize) -> Result<Vec<Entry>> {
        let mut statement =
            self.connection.prepare_cached(&self.statements[table as usize].scan)?;
        let entries = statement.query_map([start], |row| Ok((row.get(0)?, row.get(1)?)))?;
        Ok(entries.take(limit).collect::<rusqlite::Result<_>>()?)
    }

    /// A `value` of `None` deletes the key.
    pub fn write_value(&self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let statements = &self.statements[table as usize];
        match value {
            Some(value) => self.connection.prepare_cached(&statements.put)?.execute([key, value]),
            None => self.connection.prepare_cached(&statements.delete)?.execute([key]),
        }?;
        Ok(())
    }

    pub fn append_log(&self, sequence: i64, writes: &[u8]) -> Result<()> {
        let mut statement =
            self.connection.prepare_cached("INSERT INTO write_log VALUES (?, ?)")?;
        statement.execute((sequence, writes))?;
        Ok(())
    }

    /// Deletes the log up to and including `sequence`.
    pub fn truncate_log(&self, sequence: i64) -> Result<()> {
        self.connection.execute("DELETE FROM write_log WHERE sequence <= ?", [sequence])?;
        Ok(())
    }

    pub fn replay_log(&self, mut visit: impl FnMut(i64, &[u8]) -> Result<()>) -> Result<()> {
        let mut statement = self.connection.prepare("SELECT * FROM write_log ORDER BY sequence")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            visit(row.get(0)?, row.get_ref(1)?.as_blob()?)?;
        }
        Ok(())
    }
}
