//! Creates a store from sorted rows. They go straight to one run, so no log or merge needs space.

use pawl_store::{StoreError, StoreResult, Table};

use super::{
    files::Directory,
    manifest::Manifest,
    recovery::create_files,
    row::{Row, Value},
    run::{BlockSource, ValueFiles},
    run_writer::RunWriter,
};

/// Receives the rows of one table, in ascending order of keys.
pub(crate) struct TableLoader<'a, 'b> {
    writer: &'a mut RunWriter<'b>,
    table: Table,
    last_key: Option<Vec<u8>>,
}

impl TableLoader<'_, '_> {
    pub fn add_row(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        let previous_key = self.last_key.replace(key.to_vec());
        if key.len() > pawl_store::MAX_KEY_BYTES || previous_key.is_some_and(|other| *other >= *key)
        {
            return Err(StoreError::corrupt_row(
                self.table,
                key,
                "the key is too long or out of order",
            ));
        }
        // A new manifest numbers the tables in the order of their discriminants.
        self.writer.add_row(self.table as u8, Row { key, value: Value::Inline(value) })
    }
}

/// Returns an upper bound on the size of a store with `row_count` rows, whose keys and values have
/// `byte_count` bytes. Keys of up to 80 bytes add less than 6% in index blocks and pointers.
pub(crate) fn estimate_store_bytes(row_count: u64, byte_count: u64) -> u64 {
    const ROW_OVERHEAD_BYTES: u64 = 7;
    const FIXED_BYTES: u64 = 256 << 10;
    (byte_count + row_count * ROW_OVERHEAD_BYTES) * 106 / 100 + FIXED_BYTES
}

/// Durably creates a store in `directory`, with the rows that `load_table` adds to each table.
pub(super) fn load_tables<E: From<StoreError>>(
    directory: Directory,
    mut load_table: impl FnMut(Table, &mut TableLoader) -> Result<(), E>,
) -> Result<(), E> {
    let (source, mut manifest) = (BlockSource::new(directory, 0), Manifest::create_empty());
    let mut writer = RunWriter::create(&source, manifest.hasher, 0, ValueFiles::new(), &[])?;
    for &table in Table::ALL {
        load_table(table, &mut TableLoader { writer: &mut writer, table, last_key: None })?;
        writer.finish_table(table as u8)?;
    }
    manifest.runs.push(writer.finish_run()?.pointer);
    Ok(create_files(&source.directory, &manifest)?)
}
