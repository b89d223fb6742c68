//! Passes large batches to a thread, so that the caller does not wait while they are encoded, appended
//! and indexed. The batches that follow are queued too, which keeps their order.

use std::{collections::VecDeque, sync::Arc, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use pawl_store::{Batch, StoreError, StoreResult, Table};

use super::writer::Writer;

/// A smaller batch takes less time than the start of a thread saves.
const MIN_QUEUED_BYTES: usize = 256 << 10;
/// A write waits while the queue has this many bytes or batches.
const MAX_QUEUE_BYTES: usize = 64 << 20;
const MAX_QUEUE_LENGTH: usize = 256;
/// A read waits for a batch that has more writes to its table, instead of searching them.
const MAX_SEARCHED_WRITES: usize = 256;

struct QueuedBatch {
    batch: Batch,
    byte_count: usize,
    /// Indexed by `Table`: the indexes of its writes, up to one more than `MAX_SEARCHED_WRITES`.
    write_indexes: Vec<Vec<usize>>,
}

#[derive(Default)]
struct QueueState {
    /// The thread exists while there is any. It removes the first once the writer has it.
    batches: VecDeque<Arc<QueuedBatch>>,
    written_count: usize,
    byte_count: usize,
}

pub(super) struct WriteQueue {
    pub writer: Arc<Writer>,
    state: Mutex<QueueState>,
    batch_written: Condvar,
}

impl WriteQueue {
    pub fn new(writer: Arc<Writer>) -> Arc<Self> {
        Arc::new(Self { writer, state: Mutex::default(), batch_written: Condvar::new() })
    }

    /// The error of a queued batch fails the store, so the next call returns it.
    pub fn write_batch(self: &Arc<Self>, batch: Batch) -> StoreResult<()> {
        let sizes =
            batch.writes.iter().map(|it| it.key.len() + it.value.as_ref().map_or(0, |it| it.len()));
        let (byte_count, mut state) = (sizes.sum(), self.state.lock());
        self.batch_written.wait_while(&mut state, |state| {
            state.byte_count >= MAX_QUEUE_BYTES || state.batches.len() >= MAX_QUEUE_LENGTH
        });
        if state.batches.is_empty() && byte_count < MIN_QUEUED_BYTES {
            drop(state);
            return self.writer.write_batch(&batch);
        }
        self.writer.shared.run_operation(|| {
            if state.batches.is_empty() {
                let (queue, builder) =
                    (self.clone(), thread::Builder::new().name("store-log".into()));
                let thread = builder.spawn(move || queue.drain_batches());
                self.writer
                    .add_thread(thread.map_err(|it| StoreError::io("the store's thread", it))?);
            }
            let mut write_indexes = vec![Vec::new(); Table::ALL.len()];
            for (index, write) in batch.writes.iter().enumerate() {
                let indexes = &mut write_indexes[write.table as usize];
                indexes.extend((indexes.len() <= MAX_SEARCHED_WRITES).then_some(index));
            }
            state.byte_count += byte_count;
            state.batches.push_back(Arc::new(QueuedBatch { batch, byte_count, write_indexes }));
            Ok(())
        })
    }

    fn drain_batches(&self) {
        let mut next = self.state.lock().batches.front().cloned();
        while let Some(queued) = next {
            // The writer records an error.
            let _ = self.writer.write_batch(&queued.batch);
            let mut state = self.state.lock();
            state.batches.pop_front();
            state.written_count += 1;
            state.byte_count -= queued.byte_count;
            next = state.batches.front().cloned();
            self.batch_written.notify_all();
        }
    }

    /// Waits until the writer has the first `batch_count` batches of the queue.
    fn wait_for_prefix(&self, mut state: MutexGuard<QueueState>, batch_count: usize) {
        let end_count = state.written_count + batch_count;
        self.batch_written.wait_while(&mut state, |state| state.written_count < end_count);
    }

    /// Waits until the writer has every earlier write, or every earlier one to `table`.
    pub fn wait_for_writes(&self, table: Option<Table>) {
        let state = self.state.lock();
        let is_awaited = |queued: &Arc<QueuedBatch>| {
            table.is_none_or(|table| !queued.write_indexes[table as usize].is_empty())
        };
        let batch_count = state.batches.iter().rposition(is_awaited).map_or(0, |index| index + 1);
        self.wait_for_prefix(state, batch_count);
    }

    /// Returns the value of the newest queued write of `key`, or `None` once the writer has that write.
    pub fn find_value(&self, table: Table, key: &[u8]) -> Option<Option<Vec<u8>>> {
        let state = self.state.lock();
        for (batch_index, queued) in state.batches.iter().enumerate().rev() {
            let indexes = &queued.write_indexes[table as usize];
            if indexes.len() > MAX_SEARCHED_WRITES {
                self.wait_for_prefix(state, batch_index + 1);
                return None;
            }
            let mut writes = indexes.iter().map(|index| &queued.batch.writes[*index]);
            if let Some(write) = writes.rfind(|write| *write.key == *key) {
                return Some(write.value.as_deref().map(<[u8]>::to_vec));
            }
        }
        None
    }
}
