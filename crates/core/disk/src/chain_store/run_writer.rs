//! Writes a run from sorted rows.

use std::{mem, sync::Arc};

use pawl_store::StoreResult;

use super::{
    block::BlockBuilder,
    files::{Extent, FileId, FileWriter},
    row::{KeyHasher, MAX_INLINE_VALUE_BYTES, Row, TableId, Value, ValuePointer, append_encoding},
    run::{BlockSource, Footer, Run, RunPointer, Tree, ValueFileUsage, ValueFiles, find_value},
};

/// The values of a file with fewer live bytes are copied, which bounds the number of files.
const MIN_VALUE_FILE_BYTES: u64 = 2 << 20;
/// Blocks of this level have a filter of all keys below them.
const FILTER_LEVEL: usize = 1;

/// Returns the size of its rows at which a block of `level` is finished.
fn get_block_limit(level: usize) -> usize {
    match level {
        0 => 2 << 10,
        FILTER_LEVEL => 4 << 10,
        _ => 32 << 10,
    }
}

/// Builds the tree of one table from the bottom up.
#[derive(Default)]
struct TreeBuilder {
    /// The unfinished block of each level.
    levels: Vec<BlockBuilder>,
    /// The keys below the unfinished block of `FILTER_LEVEL`.
    key_hashes: Vec<u64>,
    first_key: Option<Vec<u8>>,
}

impl TreeBuilder {
    fn add_row(&mut self, file: &mut FileWriter, level: usize, row: Row) -> StoreResult<()> {
        if level == self.levels.len() {
            self.levels.push(BlockBuilder::default());
        }
        self.levels[level].add_row(row);
        if self.levels[level].count_bytes() >= get_block_limit(level) {
            self.finish_child(file, level)?;
        }
        Ok(())
    }

    /// Writes the block of `level` unless it is empty, and returns its last key and its extent.
    fn write_block(
        &mut self,
        file: &mut FileWriter,
        level: usize,
    ) -> StoreResult<Option<(Vec<u8>, Extent)>> {
        let builder = &mut self.levels[level];
        let Some(last_key) = builder.get_last_key().map(Vec::from) else { return Ok(None) };
        let key_hashes =
            if level == FILTER_LEVEL { mem::take(&mut self.key_hashes) } else { Vec::new() };
        Ok(Some((last_key, builder.finish_block(&key_hashes, |bytes| file.append_bytes(bytes))?)))
    }

    fn finish_child(&mut self, file: &mut FileWriter, level: usize) -> StoreResult<()> {
        let Some((key, extent)) = self.write_block(file, level)? else { return Ok(()) };
        let mut bytes = Vec::with_capacity(Extent::ENCODED_BYTES);
        append_encoding(&mut bytes, &extent);
        self.add_row(file, level + 1, Row { key: &key, value: Value::Inline(&bytes) })
    }

    fn finish_tree(mut self, file: &mut FileWriter) -> StoreResult<Option<Tree>> {
        let Some(first_key) = self.first_key.take() else { return Ok(None) };
        let mut level = 0;
        while level < FILTER_LEVEL || level + 1 < self.levels.len() {
            self.finish_child(file, level)?;
            level += 1;
        }
        let (last_key, root) = self.write_block(file, level)?.expect("the top level has a row");
        Ok(Some(Tree { root, root_level: level as u8, first_key, last_key }))
    }
}

pub(super) struct RunWriter<'a> {
    source: &'a BlockSource,
    hasher: KeyHasher,
    number: u64,
    /// The files to which the input rows point.
    input_files: ValueFiles,
    /// The runs that are older than all input rows.
    older_runs: &'a [Arc<Run>],
    run_file: FileWriter<'a>,
    value_file: Option<FileWriter<'a>>,
    tree: TreeBuilder,
    footer: Footer,
}

impl<'a> RunWriter<'a> {
    pub fn create(
        source: &'a BlockSource,
        hasher: KeyHasher,
        number: u64,
        input_files: ValueFiles,
        older_runs: &'a [Arc<Run>],
    ) -> StoreResult<Self> {
        Ok(Self {
            source,
            hasher,
            number,
            input_files,
            older_runs,
            run_file: FileWriter::create(&source.directory, FileId::Run(number))?,
            value_file: None,
            tree: TreeBuilder::default(),
            footer: Footer::default(),
        })
    }

    /// Adds the next row of `table`, unless it is a tombstone that hides nothing.
    pub fn add_row(&mut self, table: TableId, mut row: Row) -> StoreResult<()> {
        let key_hash = self.hasher.hash_key(row.key);
        match row.value {
            Value::Inline(bytes) if bytes.len() > MAX_INLINE_VALUE_BYTES => {
                row.value = Value::Pointer(self.append_value(bytes)?);
            }
            Value::Inline(_) => {}
            Value::Pointer(pointer) => row.value = Value::Pointer(self.retain_value(pointer)?),
            Value::Tombstone => {
                let older_value =
                    find_value(self.older_runs, self.source, table, row.key, key_hash)?;
                let value_bytes = match older_value {
                    Value::Tombstone => return Ok(()),
                    Value::Inline(bytes) => bytes.len(),
                    Value::Pointer(pointer) => pointer.extent.length as usize,
                };
                self.footer.hidden_bytes += (2 * row.count_encoded_bytes() + value_bytes) as u64;
            }
        }
        self.tree.first_key.get_or_insert_with(|| row.key.to_vec());
        self.tree.key_hashes.push(key_hash);
        self.tree.add_row(&mut self.run_file, 0, row)
    }

    /// Leaves a value in its file, or copies it if that file is small or more than half garbage.
    fn retain_value(&mut self, pointer: ValuePointer) -> StoreResult<ValuePointer> {
        let input_file = self.input_files.get_key_value(&pointer.file);
        let (reference, usage) = input_file.expect("a row points to a file of its own run");
        if usage.live_bytes >= MIN_VALUE_FILE_BYTES && !usage.is_mostly_garbage() {
            let entry = self.footer.value_files.entry(reference.clone());
            entry.or_insert(ValueFileUsage { live_bytes: 0, ..*usage }).live_bytes +=
                u64::from(pointer.extent.length);
            return Ok(pointer);
        }
        self.append_value(&pointer.read_value(&self.source.directory)?)
    }

    /// Writes `bytes` to this run's own value file.
    fn append_value(&mut self, bytes: &[u8]) -> StoreResult<ValuePointer> {
        let (directory, file) = (&self.source.directory, FileId::Values(self.number));
        let writer = match &mut self.value_file {
            Some(writer) => writer,
            None => self.value_file.insert(FileWriter::create(directory, file)?),
        };
        Ok(ValuePointer { file, extent: writer.append_bytes(bytes)? })
    }

    /// Must follow the last row of `table`.
    pub fn finish_table(&mut self, table: TableId) -> StoreResult<()> {
        let tree = mem::take(&mut self.tree).finish_tree(&mut self.run_file)?;
        self.footer.trees.extend(tree.map(|tree| (table, tree)));
        Ok(())
    }

    /// Makes the content of the new files durable.
    pub fn finish_run(mut self) -> StoreResult<Run> {
        if let Some(writer) = &mut self.value_file {
            let file_bytes = writer.sync_file()?;
            let usage = ValueFileUsage { file_bytes, live_bytes: file_bytes };
            self.footer.value_files.insert(Arc::new(FileId::Values(self.number)), usage);
        }
        let mut bytes = Vec::new();
        append_encoding(&mut bytes, &self.footer);
        let pointer =
            RunPointer { number: self.number, footer: self.run_file.append_bytes(&bytes)? };
        self.run_file.sync_file()?;
        let mut run = Run::open(&self.source.directory, pointer)?;
        // The references must be those that snapshots of the input share.
        run.footer.value_files = self.footer.value_files;
        Ok(run)
    }
}
