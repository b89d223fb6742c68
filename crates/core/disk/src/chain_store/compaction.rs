//! Writes frozen memtables to runs, merges runs, and deletes the files that they replace.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use pawl_store::StoreResult;
use tracing::debug;

use super::{
    cursor::merge_rows,
    files::FileReference,
    log::LogPosition,
    manifest::Manifest,
    row::TableId,
    run::{Run, ValueFileUsage, ValueFiles, create_cursors},
    run_writer::RunWriter,
    version::SharedState,
};

/// A run is merged with all newer ones once they are this many times its size. A row is then
/// rewritten about once each time that the store grows fourfold.
const MERGE_SIZE_RATIO: f64 = 2.5;
/// All runs are merged once more than one part in this many of the store is garbage.
const MAX_GARBAGE_DIVISOR: u64 = 4;

/// Returns how many of the newest runs to merge. `sizes` is ordered from the newest run.
fn count_runs_to_merge(sizes: impl Iterator<Item = u64>) -> usize {
    let (mut newer_bytes, mut run_count) = (0, 0);
    for (index, size) in sizes.enumerate() {
        if newer_bytes as f64 >= MERGE_SIZE_RATIO * size as f64 {
            run_count = index + 1;
        }
        newer_bytes += size;
    }
    run_count
}

/// Returns whether deletions justify a merge of all `runs`. Deleted history is in the oldest run,
/// which the size ratio alone would never rewrite in a store that has stopped growing.
fn has_excess_garbage(runs: &[Arc<Run>]) -> bool {
    let garbage_bytes: u64 = runs.iter().map(|run| run.count_garbage_bytes()).sum();
    let disk_bytes: u64 = runs.iter().map(|run| run.count_disk_bytes()).sum();
    garbage_bytes > disk_bytes / MAX_GARBAGE_DIVISOR
}

struct Catalog {
    manifest: Manifest,
    /// The numbers of the runs that a thread is merging.
    merging_runs: BTreeSet<u64>,
    /// Files that the manifest no longer needs, and that a snapshot may still read.
    obsolete_files: Vec<FileReference>,
}

pub(super) struct Compactor {
    shared: Arc<SharedState>,
    /// Held during each change to the list of runs.
    catalog: Mutex<Catalog>,
    next_run_number: AtomicU64,
    is_cancelled: AtomicBool,
}

impl Compactor {
    pub fn new(shared: Arc<SharedState>, manifest: Manifest) -> Self {
        let next_run_number = manifest.runs.iter().map(|run| run.number + 1).max().unwrap_or(0);
        let catalog =
            Catalog { manifest, merging_runs: BTreeSet::new(), obsolete_files: Vec::new() };
        Self {
            shared,
            catalog: Mutex::new(catalog),
            next_run_number: next_run_number.into(),
            is_cancelled: false.into(),
        }
    }

    /// Makes current and later merges return early. The next open deletes their output.
    pub fn cancel_merges(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    /// Returns false once merges are cancelled or the store has failed.
    fn is_active(&self) -> bool {
        !self.is_cancelled.load(Relaxed) && self.shared.failure.get().is_none()
    }

    fn iter_tables(&self) -> impl Iterator<Item = TableId> {
        (0..=TableId::MAX).take(self.shared.table_count)
    }

    fn create_writer<'a>(
        &'a self,
        input_files: ValueFiles,
        older_runs: &'a [Arc<Run>],
    ) -> StoreResult<RunWriter<'a>> {
        let number = self.next_run_number.fetch_add(1, Relaxed);
        RunWriter::create(&self.shared.source, self.shared.hasher, number, input_files, older_runs)
    }

    /// Replaces the frozen memtable by a run. Its log file must be durable, and ends at `log_end`.
    pub fn flush_memtable(&self, log_end: LogPosition) -> StoreResult<()> {
        let version = self.shared.get_version();
        let memtable = version.frozen.as_ref().expect("a memtable was frozen for this flush");
        let rows = memtable.lock_rows();
        let usage =
            ValueFileUsage { file_bytes: log_end.offset, live_bytes: rows.live_value_bytes };
        let mut writer =
            self.create_writer([(memtable.log_file.clone(), usage)].into(), &version.runs)?;
        for table in self.iter_tables() {
            rows.sort_rows(table).try_for_each(|row| writer.add_row(table, row))?;
            writer.finish_table(table)?;
        }
        let run = Arc::new(writer.finish_run()?);
        debug!(run = run.pointer.number, byte_count = run.count_bytes(), "memtable flushed");

        let mut catalog = self.catalog.lock();
        catalog.update_manifest(&self.shared, |manifest| {
            manifest.log_start = log_end.get_next_file_start();
            manifest.runs.insert(0, run.pointer);
        })?;
        catalog.retire_files([&memtable.log_file], &run);
        self.shared.update_version(|version| {
            version.frozen = None;
            version.runs.insert(0, run);
        });
        Ok(())
    }

    /// Merges runs until no merge is due. Several threads may do so, each on runs of its own.
    pub fn compact_runs(&self) -> StoreResult<()> {
        while self.is_active() {
            self.delete_obsolete_files()?;
            let mut catalog = self.catalog.lock();
            let runs = self.shared.get_version().runs.clone();
            let idle_runs =
                runs.iter().take_while(|run| !catalog.merging_runs.contains(&run.pointer.number));
            let input_count = match catalog.merging_runs.is_empty() && has_excess_garbage(&runs) {
                true => runs.len(),
                false => count_runs_to_merge(idle_runs.map(|run| run.count_bytes())),
            };
            let (inputs, older_runs) = runs.split_at(input_count);
            if inputs.is_empty() {
                break;
            }
            catalog.merging_runs.extend(inputs.iter().map(|run| run.pointer.number));
            drop(catalog);
            self.merge_runs(inputs, older_runs)?;
        }
        Ok(())
    }

    fn merge_runs(&self, inputs: &[Arc<Run>], older_runs: &[Arc<Run>]) -> StoreResult<()> {
        let input_files = inputs.iter().flat_map(|run| run.footer.value_files.clone()).collect();
        let mut writer = self.create_writer(input_files, older_runs)?;
        for table in self.iter_tables() {
            merge_rows(create_cursors(inputs, &self.shared.source, table, &[])?, |row| {
                writer.add_row(table, row)?;
                Ok(self.is_active())
            })?;
            if !self.is_active() {
                return Ok(());
            }
            writer.finish_table(table)?;
        }
        let run = Arc::new(writer.finish_run()?);
        debug!(
            run = run.pointer.number,
            byte_count = run.count_bytes(),
            input_count = inputs.len(),
            "runs merged"
        );

        let mut catalog = self.catalog.lock();
        let start =
            catalog.manifest.runs.iter().position(|run| run.number == inputs[0].pointer.number);
        let start = start.expect("only this merge removes its inputs");
        let range = start..start + inputs.len();
        catalog.update_manifest(&self.shared, |manifest| {
            manifest.runs.splice(range.clone(), [run.pointer]);
        })?;
        for input in inputs {
            catalog.merging_runs.remove(&input.pointer.number);
            catalog.retire_files(input.iter_files(), &run);
        }
        self.shared.update_version(|version| drop(version.runs.splice(range, [run])));
        self.shared.source.evict_obsolete_blocks(&self.shared.get_version().runs);
        Ok(())
    }

    /// Deletes the obsolete files that no snapshot can read.
    pub fn delete_obsolete_files(&self) -> StoreResult<()> {
        let is_unused = |file: &mut FileReference| Arc::strong_count(file) == 1;
        let files = Vec::from_iter(self.catalog.lock().obsolete_files.extract_if(.., is_unused));
        files.iter().try_for_each(|file| self.shared.source.directory.remove_file(**file))
    }
}

impl Catalog {
    /// Saves the manifest that `update` produces. A failure may leave either manifest on disk, so it
    /// fails the store while the catalog is locked, and no other thread saves one afterwards.
    fn update_manifest(
        &mut self,
        shared: &SharedState,
        update: impl FnOnce(&mut Manifest),
    ) -> StoreResult<()> {
        let mut manifest = self.manifest.clone();
        update(&mut manifest);
        shared.run_operation(|| manifest.save(&shared.source.directory))?;
        self.manifest = manifest;
        Ok(())
    }

    /// Marks those of `input_files` as obsolete that `output` does not point to.
    fn retire_files<'a>(
        &mut self,
        input_files: impl IntoIterator<Item = &'a FileReference>,
        output: &Run,
    ) {
        let is_obsolete = |file: &&FileReference| !output.footer.value_files.contains_key(*file);
        self.obsolete_files.extend(input_files.into_iter().filter(is_obsolete).cloned());
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use pawl_store::{Batch, Store, StoreReader, Table};

    use super::*;
    use crate::DiskStore;

    #[test]
    fn merge_that_outlives_a_failed_manifest_save_loses_no_row() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open_with_memtable_bytes(directory.path(), 1..=1).unwrap();
        let write_row = |key: u8| {
            let mut batch = Batch::default();
            batch.put(Table::Accounts, &[key], &key);
            store.write(batch).unwrap();
            store.wait_for_compaction();
        };
        (0..3).for_each(write_row);
        let runs = store.queue.writer.shared.get_version().runs.clone();
        let temporary_path = directory.path().join("chain.manifest.tmp");
        fs::create_dir(&temporary_path).unwrap();
        write_row(3);
        fs::remove_dir(&temporary_path).unwrap();

        let manifest = fs::read(directory.path().join("chain.manifest")).unwrap();
        store.queue.writer.compactor.merge_runs(&runs[..2], &runs[2..]).unwrap();
        assert_eq!(fs::read(directory.path().join("chain.manifest")).unwrap(), manifest);
        drop(store);
        let store = DiskStore::open(directory.path()).unwrap();
        assert_eq!(store.scan(Table::Accounts, &[], 9).unwrap().len(), 4);
    }

    #[test]
    fn cache_holds_no_block_of_a_merged_run() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            DiskStore::open_with_memtable_bytes(directory.path(), 1 << 14..=1 << 14).unwrap();
        let shared = &store.queue.writer.shared;
        for round in 0..20_u32 {
            let mut batch = Batch::default();
            (0..1000_u32)
                .for_each(|key| batch.put(Table::Accounts, &key.to_be_bytes(), &[round; 4]));
            store.write(batch).unwrap();
            store.wait_for_compaction();
            assert!(store.get(Table::Accounts, &[0; 4]).unwrap().is_some());
            let live_numbers =
                BTreeSet::from_iter(shared.get_version().runs.iter().map(|run| run.pointer.number));
            let cached_numbers = BTreeSet::from_iter(shared.source.cache.iter().map(|it| it.0.0));
            assert!(!cached_numbers.is_empty());
            assert!(cached_numbers.is_subset(&live_numbers), "{cached_numbers:?} {live_numbers:?}");
        }
        assert!(shared.get_version().runs.len() < 10);
    }

    #[test]
    fn run_count_and_rewrites_are_logarithmic() {
        let (mut sizes, mut flushed_bytes, mut merged_bytes) = (Vec::new(), 0, 0);
        for index in 0..4_u64.pow(8) {
            sizes.insert(0, 750 + index * 7919 % 500);
            flushed_bytes += sizes[0];
            while let run_count @ 1.. = count_runs_to_merge(sizes.iter().copied()) {
                let size = sizes.drain(..run_count).sum();
                sizes.insert(0, size);
                merged_bytes += size;
            }
            assert!(sizes.len() <= 3 * 9, "{sizes:?}");
        }
        assert!(merged_bytes <= 8 * flushed_bytes, "{merged_bytes} of {flushed_bytes}");
    }
}
