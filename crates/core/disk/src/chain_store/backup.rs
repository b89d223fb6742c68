//! Copies a store that another process may be writing, without any help from that process.
//!
//! The files that a manifest names are immutable, and the log only grows. The copy is therefore the
//! store that a kill would have left. If a merge deletes a file first, the copy continues from the
//! newer manifest and keeps the files that it already has.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{self, Path},
    sync::Arc,
};

use pawl_store::{Store, StoreError, StoreResult, Table};
use rustix::fs::OFlags;

use super::{
    DiskStore,
    files::{Directory, FileId},
    manifest::{Manifest, SyncMarker},
    run::Run,
};
use crate::{
    data_directory::{Content, DataDirectory, is_valid_backup_target, read_content},
    sync_directory,
};

/// A read can overlap a write of the sync marker, so one error alone shows no damage.
const MAX_ATTEMPTS_PER_MANIFEST: u32 = 3;
/// Rows that the verification holds at once. One can have several megabytes.
const VERIFIED_ROW_COUNT: usize = 64;

/// Copies the store in `source` to `target`, which must be missing, empty or an incomplete backup, and
/// verifies every row of the copy. The copy has all batches that were written before the call.
pub fn back_up_store(source: &Path, target: &Path) -> StoreResult<()> {
    let source = Directory::open_unlocked(source)?;
    if read_content(&source.path)? != Content::Store {
        let message = "it has no chain store; start its node once, which creates or migrates it";
        return Err(StoreError::io(source.path.display(), message));
    }
    check_target(target)?;
    let target = Arc::new(create_target(target)?);
    target.abort_creation()?;
    target.begin_creation()?;
    let result = copy_store(&source, &target);
    if result.is_err() {
        // The error of the copy is the one to report.
        let _ = target.abort_creation();
    }
    result
}

fn check_target(target: &Path) -> StoreResult<()> {
    match is_valid_backup_target(target) {
        Ok(true) => Ok(()),
        Ok(false) => Err(StoreError::io(target.display(), "expected a new or empty directory")),
        Err(error) => Err(StoreError::from_io(target.display(), &error)),
    }
}

/// Locks `target` and writes the placeholder, so that a node refuses it. A missing `target` is
/// renamed into position, so that no interruption leaves an empty directory under that name.
fn create_target(target: &Path) -> StoreResult<DataDirectory> {
    let convert_error = |error| StoreError::from_io(target.display(), &error);
    let absolute_path = path::absolute(target).map_err(convert_error)?;
    if let Some(parent) = absolute_path.parent().filter(|_| !target.exists()) {
        let temporary_path = parent.join(format!(".pawl-backup-{:016x}", rand::random::<u64>()));
        DataDirectory::lock(&temporary_path)?.create_placeholder()?;
        fs::rename(temporary_path, target)
            .and_then(|()| sync_directory(parent))
            .map_err(convert_error)?;
    }
    let directory = DataDirectory::lock(target)?;
    // Another backup may have completed since the first check.
    check_target(target)?;
    directory.create_placeholder()?;
    Ok(directory)
}

fn copy_store(source: &Directory, target: &Arc<DataDirectory>) -> StoreResult<()> {
    let mut backup =
        Backup { source, target: Directory::new(target)?, copied_ids: BTreeSet::new() };
    let (mut failed_files, mut failure_count) = (None, 0);
    while let Err(error) = backup.copy_files() {
        let (_, manifest) = Manifest::load(source)?;
        let files = Some(Vec::from_iter(manifest.runs.iter().map(|run| run.number)));
        failure_count = if files == failed_files { failure_count + 1 } else { 1 };
        failed_files = files;
        if !error.is_corruption() || failure_count == MAX_ATTEMPTS_PER_MANIFEST {
            return Err(error);
        }
    }
    let store = DiskStore::open_locked(target.clone())?;
    verify_rows(&store)?;
    drop(store);
    target.commit_creation()
}

/// Reads every row, which verifies its checksum.
fn verify_rows(store: &dyn Store) -> StoreResult<()> {
    for &table in Table::ALL {
        let mut rows = store.scan(table, &[], VERIFIED_ROW_COUNT)?;
        while let Some((last_key, _)) = rows.get(VERIFIED_ROW_COUNT - 1) {
            rows = store.scan(table, last_key, VERIFIED_ROW_COUNT)?;
        }
    }
    Ok(())
}

struct Backup<'a> {
    source: &'a Directory,
    target: Directory,
    /// The immutable files that `target` has.
    copied_ids: BTreeSet<FileId>,
}

impl Backup<'_> {
    fn copy_files(&mut self) -> StoreResult<()> {
        let source = self.source;
        // In this order, no log file ends before the position of the marker or of the next file.
        let synced_end = SyncMarker::read_position(source)?;
        let (_, manifest) = Manifest::load(source)?;
        let next_log_id = manifest.log_start.get_next_file_start().get_file_id();
        let mut log_ids = vec![manifest.log_start.get_file_id()];
        log_ids.extend(source.list_files()?.contains(&next_log_id).then_some(next_log_id));
        // An open file survives its deletion.
        let open_file = |id| Ok((id, source.open_file(id, OFlags::RDONLY)?));
        let logs = log_ids.into_iter().map(open_file).collect::<StoreResult<Vec<_>>>()?;
        let mut ids = BTreeSet::new();
        for pointer in &manifest.runs {
            ids.extend(Run::open(source, *pointer)?.iter_files().map(|file| **file));
        }
        // The runs are few and short-lived. There can be too many value files to open at once.
        let (run_ids, value_ids) = (ids.difference(&self.copied_ids).copied())
            .partition::<Vec<_>, _>(|id| matches!(id, FileId::Run(_)));
        let runs = run_ids.into_iter().map(open_file).collect::<StoreResult<Vec<_>>>()?;
        for id in self.target.list_files()?.into_iter().filter(|id| !ids.contains(id)) {
            self.target.remove_file(id)?;
        }
        for entry in value_ids.into_iter().map(open_file).chain(runs.into_iter().map(Ok)) {
            let (id, file) = entry?;
            self.copy_file(id, file)?;
            self.copied_ids.insert(id);
        }
        logs.into_iter().try_for_each(|(id, file)| self.copy_file(id, file))?;
        SyncMarker::create_file(&self.target, synced_end)?;
        manifest.save(&self.target)
    }

    fn copy_file(&self, id: FileId, mut input: File) -> StoreResult<()> {
        let mut output = self.target.create_file(id)?;
        self.target.access_file(id, |_| {
            io::copy(&mut input, &mut output)?;
            output.sync_data()
        })
    }
}
