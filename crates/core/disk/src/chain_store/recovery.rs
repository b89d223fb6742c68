//! Creates the files of an empty store, and reads those of an existing one.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use pawl_store::{StoreResult, Table};

use super::{
    files::{Directory, FileId},
    log::{LogFile, LogPosition},
    manifest::{FORMAT_VERSION, Manifest, SyncMarker},
    memtable::Memtable,
    run::{BlockSource, Run},
    version::{SharedState, Version},
};

/// Durably creates a store with the runs of `manifest` and an empty log.
pub(super) fn create_files(directory: &Directory, manifest: &Manifest) -> StoreResult<()> {
    LogFile::create(directory, manifest.log_start)?;
    SyncMarker::create_file(directory, manifest.log_start)?;
    manifest.save(directory)
}

/// A store whose batches are all durable.
pub(super) struct RecoveredStore {
    pub shared: SharedState,
    pub manifest: Manifest,
    pub marker: SyncMarker,
    pub log: LogFile,
    /// The end of the frozen memtable's log file, if its flush was interrupted.
    pub frozen_log_end: Option<LogPosition>,
}

/// Discards nothing unless the log reaches every position that is known to be synced, and every file is present.
pub(super) fn recover_store(source: BlockSource) -> StoreResult<RecoveredStore> {
    let directory = &source.directory;
    let (stored_version, mut manifest) = Manifest::load(directory)?;
    let mut marker = SyncMarker::open(directory)?;
    let stored_table_count = manifest.table_names.len();
    let table_ids = Table::ALL.iter().map(|table| manifest.register_table(*table)).collect();
    let (hasher, table_count) = (manifest.hasher, manifest.table_names.len());
    let runs = open_runs(directory, &manifest)?;

    let replay_file = |start: LogPosition| {
        let memtable = Arc::new(Memtable::new(start.file_number, table_count, hasher));
        LogFile::replay(directory, start, marker.position, &memtable).map(|log| (log, memtable))
    };
    let (mut log, mut active) = replay_file(manifest.log_start)?;
    let mut frozen = None;
    // A third file is created only after the manifest has moved past the first.
    let next_start = log.end.get_next_file_start();
    let file_ids = directory.list_files()?;
    if file_ids.contains(&next_start.get_file_id()) {
        frozen = Some((log, active));
        (log, active) = replay_file(next_start)?;
    }
    let (frozen_log, frozen) = frozen.unzip();
    let mut synced_ends = vec![marker.position];
    for log in frozen_log.iter().chain([&log]) {
        synced_ends.extend(log.find_later_syncs(directory, hasher)?);
    }
    for synced_end in synced_ends.into_iter().rev() {
        check_log_ends(directory, frozen_log.as_ref().map(|log| log.end), log.end, synced_end)?;
    }

    for log in frozen_log.iter().chain([&log]) {
        log.truncate_file(directory)?;
        log.sync_file(directory)?;
    }
    directory.sync_entries()?;
    // From here on, an earlier release refuses the directory.
    if table_count > stored_table_count || stored_version < FORMAT_VERSION {
        manifest.save(directory)?;
    }
    marker.set_position(directory, log.end)?;
    let version = Version { active, frozen, runs };
    delete_unreferenced_files(directory, file_ids, &version)?;
    let (version, failure) = (Mutex::new(Arc::new(version)), OnceLock::new());
    let shared = SharedState { source, hasher, table_ids, table_count, version, failure };
    Ok(RecoveredStore {
        shared,
        manifest,
        marker,
        log,
        frozen_log_end: frozen_log.map(|log| log.end),
    })
}

/// Fails unless the valid records of the log files reach `synced_end`.
fn check_log_ends(
    directory: &Directory,
    frozen_end: Option<LogPosition>,
    active_end: LogPosition,
    synced_end: LogPosition,
) -> StoreResult<()> {
    let end =
        frozen_end.filter(|end| end.file_number == synced_end.file_number).unwrap_or(active_end);
    // At the start of a file, only the checksum shows whether the previous file is complete.
    if synced_end == end || synced_end.is_before(end) {
        return Ok(());
    }
    let end = frozen_end.filter(|_| active_end.offset == 0).unwrap_or(end);
    let reason = format!(
        "its valid records end at offset {}, but the log was synced up to offset {} of {}",
        end.offset,
        synced_end.offset,
        synced_end.get_file_id()
    );
    Err(directory.create_corruption_error(end.get_file_id(), reason))
}

fn open_runs(directory: &Directory, manifest: &Manifest) -> StoreResult<Vec<Arc<Run>>> {
    let mut runs = Vec::new();
    for pointer in &manifest.runs {
        let run = Run::open(directory, *pointer)?;
        for (file, usage) in &run.footer.value_files {
            let (actual, expected) = (directory.read_file_size(**file)?, usage.file_bytes);
            if actual < expected {
                let reason = format!("it has {actual} bytes, expected {expected}");
                return Err(directory.create_corruption_error(file, reason));
            }
        }
        runs.push(Arc::new(run));
    }
    Ok(runs)
}

/// Deletes the inputs or the output of an interrupted flush or merge.
fn delete_unreferenced_files(
    directory: &Directory,
    file_ids: Vec<FileId>,
    version: &Version,
) -> StoreResult<()> {
    let logs = version.frozen.iter().chain([&version.active]).map(|memtable| &memtable.log_file);
    let files = version.runs.iter().flat_map(|run| run.iter_files()).chain(logs);
    let referenced_ids = BTreeSet::from_iter(files.map(|file| **file));
    let mut unreferenced_ids = file_ids.into_iter().filter(|id| !referenced_ids.contains(id));
    unreferenced_ids.try_for_each(|id| directory.remove_file(id))
}
