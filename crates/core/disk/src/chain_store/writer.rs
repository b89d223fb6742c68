//! Appends batches, syncs the log, and starts a background thread for each full memtable.

use std::{
    mem,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Instant,
};

use parking_lot::{Condvar, Mutex};
use pawl_store::{Batch, StoreError, StoreResult};

use super::{
    compaction::Compactor,
    log::{LogFile, LogPosition},
    manifest::SyncMarker,
    memory_limit::MemoryLimit,
    memtable::Memtable,
    recovery::RecoveredStore,
    version::SharedState,
};

/// A log file ends at this size even if its memtable is not full, which bounds the replay.
const MAX_LOG_FILE_BYTES: u64 = 256 << 20;
/// If the disk is slower than the writes, they wait once the active memtable has this size.
const BACKPRESSURE_BYTES: usize = 128 << 20;

struct AppendState {
    log: LogFile,
    /// The file before `log`, until it is synced.
    previous_log: Option<LogFile>,
    limit: MemoryLimit,
    is_flushing: bool,
    threads: Vec<JoinHandle<()>>,
}

impl AppendState {
    fn add_thread(&mut self, thread: JoinHandle<()>) {
        self.threads.retain(|thread| !thread.is_finished());
        self.threads.push(thread);
    }
}

pub(super) struct Writer {
    pub shared: Arc<SharedState>,
    pub compactor: Compactor,
    /// Never held during an fsync.
    state: Mutex<AppendState>,
    flush_ended: Condvar,
    /// Held for the whole of a sync.
    marker: Mutex<SyncMarker>,
}

impl Writer {
    pub fn start(store: RecoveredStore, limit: MemoryLimit) -> StoreResult<Arc<Self>> {
        let RecoveredStore { shared, manifest, marker, log, frozen_log_end } = store;
        let shared = Arc::new(shared);
        let state =
            AppendState { log, previous_log: None, limit, is_flushing: false, threads: Vec::new() };
        let writer = Arc::new(Self {
            compactor: Compactor::new(shared.clone(), manifest),
            shared,
            state: Mutex::new(state),
            flush_ended: Condvar::new(),
            marker: Mutex::new(marker),
        });
        if let Some(log_end) = frozen_log_end {
            writer.start_flush(&mut writer.state.lock(), log_end)?;
        }
        Ok(writer)
    }

    pub fn write_batch(self: &Arc<Self>, batch: &Batch) -> StoreResult<()> {
        let (shared, mut state) = (&self.shared, self.state.lock());
        self.flush_ended.wait_while(&mut state, |state| {
            state.is_flushing && shared.get_version().active.count_bytes() >= BACKPRESSURE_BYTES
        });
        shared.run_operation(|| {
            if batch.writes.is_empty() {
                return Ok(());
            }
            let memtable = shared.get_version().active.clone();
            state.log.append_batch(
                &shared.source.directory,
                batch,
                &shared.table_ids,
                &memtable,
            )?;
            let (memtable_bytes, now) = (memtable.count_bytes(), Instant::now());
            let is_full = memtable_bytes >= state.limit.get_memtable_bytes(now)
                || state.log.end.offset >= MAX_LOG_FILE_BYTES;
            if is_full && !state.is_flushing {
                state.limit.record_freeze(now, memtable_bytes);
                self.freeze_memtable(&mut state)?;
            }
            Ok(())
        })
    }

    fn freeze_memtable(self: &Arc<Self>, state: &mut AppendState) -> StoreResult<()> {
        let (shared, log_end) = (&self.shared, state.log.end);
        let mut log = LogFile::create(&shared.source.directory, log_end.get_next_file_start())?;
        // The next sync must record that the previous file is complete.
        log.needs_sync = true;
        let memtable =
            Arc::new(Memtable::new(log.end.file_number, shared.table_count, shared.hasher));
        let unsynced_log = state.previous_log.replace(mem::replace(&mut state.log, log));
        assert!(unsynced_log.is_none(), "the previous flush synced its log file");
        shared.update_version(|version| {
            version.frozen = Some(mem::replace(&mut version.active, memtable))
        });
        self.start_flush(state, log_end)
    }

    fn start_flush(
        self: &Arc<Self>,
        state: &mut AppendState,
        log_end: LogPosition,
    ) -> StoreResult<()> {
        let (writer, cache_bytes) = (self.clone(), state.limit.get_cache_bytes(Instant::now()));
        let thread = thread::Builder::new().name("store".into()).spawn(move || {
            let Self { shared, compactor, .. } = &*writer;
            shared.source.cache.set_capacity(cache_bytes);
            // `run_operation` records an error, and the next call to the store returns it.
            let _ = shared.run_operation(|| {
                writer.sync_log().and_then(|()| compactor.flush_memtable(log_end))
            });
            writer.state.lock().is_flushing = false;
            writer.flush_ended.notify_all();
            let _ = shared.run_operation(|| compactor.compact_runs());
        });
        state.add_thread(thread.map_err(|error| StoreError::io("the store's thread", error))?);
        state.is_flushing = true;
        Ok(())
    }

    pub fn sync_log(&self) -> StoreResult<()> {
        let (directory, mut marker) = (&self.shared.source.directory, self.marker.lock());
        self.shared.run_operation(|| {
            let (previous_log, log) = {
                let mut state = self.state.lock();
                (state.previous_log.take(), state.log.take_unsynced_file())
            };
            if let Some(previous_log) = previous_log {
                previous_log.sync_file(directory)?;
                directory.sync_entries()?;
            }
            if let Some(log) = log {
                log.sync_file(directory)?;
                marker.set_position(directory, log.end)?;
                self.state.lock().log.append_sync_record(directory, log.end, self.shared.hasher)?;
            }
            Ok(())
        })
    }

    /// Makes [`Self::join_threads`] wait for `thread` too.
    pub fn add_thread(&self, thread: JoinHandle<()>) {
        self.state.lock().add_thread(thread);
    }

    pub fn join_threads(&self) {
        let threads = mem::take(&mut self.state.lock().threads);
        for thread in threads {
            thread.join().expect("the store's threads do not panic");
        }
    }

    /// Waits for the current flush, cancels merges, and deletes the obsolete files.
    pub fn close_files(&self) {
        self.compactor.cancel_merges();
        self.join_threads();
        // `run_operation` logs an error, and the next open repeats the deletion.
        let _ = self.shared.run_operation(|| self.compactor.delete_obsolete_files());
    }
}
