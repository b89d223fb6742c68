//! One machine's disk: a store and a guard that lose, and refuse, what real ones may.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_signer::GuardStore;
use pawl_store::{
    Batch, Entry, MemoryTables, Snapshot, Store, StoreError, StoreReader, StoreResult, Table, Write,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    DiskFault, DiskFaultKind, Trigger,
    cost::{self, CpuMeter},
};

/// The operating system writes back older batches by itself.
const MAX_UNSYNCED_BATCHES: usize = 1024;
const INJECTED_ERROR: &str = "injected disk error";

/// Both the node's `Store` and its `GuardStore`.
#[derive(Clone)]
pub(crate) struct Disk(Arc<Mutex<DiskState>>);

pub(crate) struct DiskState {
    tables: MemoryTables,
    /// For each unsynced batch, oldest first, the writes that undo it when applied in reverse.
    undo_log: VecDeque<Vec<Write>>,
    pub guard: Option<Vec<u8>>,
    backup_tables: MemoryTables,
    pub backup_guard: Option<Vec<u8>>,
    pub armed_fault: Option<DiskFault>,
    /// The fault that is active in the running process.
    pub active_fault: Option<DiskFault>,
    /// After a power loss, the process runs to the end of its input, and these batches are undone.
    unwritten_batch_count: usize,
    /// Whether the next power loss undoes every unsynced batch.
    pub is_loss_total: bool,
    /// The number of batches written so far.
    pub write_position: u64,
    /// The stored blocks that may not be durable, oldest first, each with the next `write_position`.
    recent_blocks: VecDeque<(Hash, u64)>,
    pub uncharged_sync_count: u32,
    meter: CpuMeter,
    /// The number of live [`Inspection`] values.
    inspection_count: u32,
    /// Reads, scanned entries and writes.
    pub operation_count: u64,
    rng: ChaCha8Rng,
}

/// While it lives, operations meet no fault and cost no time, so that a checker can read the store.
pub(crate) struct Inspection(Disk);

impl Drop for Inspection {
    fn drop(&mut self) {
        self.0.lock_state().inspection_count -= 1;
    }
}

pub(crate) fn is_injected(error: &str) -> bool {
    error.contains(INJECTED_ERROR)
}

impl Disk {
    pub fn new(guard: Option<Vec<u8>>, meter: CpuMeter, rng: ChaCha8Rng) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            tables: MemoryTables::default(),
            undo_log: VecDeque::new(),
            backup_tables: MemoryTables::default(),
            backup_guard: guard.clone(),
            guard,
            armed_fault: None,
            active_fault: None,
            unwritten_batch_count: 0,
            is_loss_total: false,
            write_position: 0,
            recent_blocks: VecDeque::new(),
            uncharged_sync_count: 0,
            meter,
            inspection_count: 0,
            operation_count: 0,
            rng,
        })))
    }

    pub fn start_inspection(&self) -> Inspection {
        self.lock_state().inspection_count += 1;
        Inspection(self.clone())
    }

    pub fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("no code panics while it holds the disk")
    }
}

impl DiskState {
    /// Counts one occurrence of `trigger`, at which the armed fault may become active.
    pub fn count_trigger(&mut self, trigger: Trigger) {
        if let Some(fault) = self.armed_fault.as_mut().filter(|fault| fault.trigger == trigger) {
            match fault.skip_count.checked_sub(1) {
                Some(remaining) => fault.skip_count = remaining,
                None => self.active_fault = self.armed_fault.take(),
            }
        }
    }

    /// Returns an injected error, or else whether the operation reaches the medium.
    fn start_operation(&mut self, trigger: Trigger) -> StoreResult<bool> {
        if self.inspection_count > 0 {
            return Ok(true);
        }
        let was_active = self.active_fault.is_some();
        self.count_trigger(trigger);
        match self.active_fault {
            Some(fault) if fault.kind == DiskFaultKind::PowerLoss => {
                Ok(!was_active && self.rng.random())
            }
            Some(fault) if fault.trigger == trigger => {
                Err(StoreError::io("the disk", INJECTED_ERROR))
            }
            _ => Ok(true),
        }
    }

    fn charge_operations(&mut self, unit_cost: Duration, count: usize, byte_count: usize) {
        if self.inspection_count > 0 {
            return;
        }
        self.operation_count += count as u64;
        self.meter.add_cost(unit_cost, count);
        self.meter.add_cost(cost::STORE_BYTE, byte_count);
    }

    /// Undoes a random suffix of the unsynced batches, often all, and returns their number.
    pub fn cut_power(&mut self) -> usize {
        let real_count = self.undo_log.len() - std::mem::take(&mut self.unwritten_batch_count);
        let is_total = self.rng.random::<bool>() | std::mem::take(&mut self.is_loss_total);
        let kept_count = if is_total { 0 } else { self.rng.random_range(0..=real_count) };
        for write in self.undo_log.split_off(kept_count).into_iter().flatten().rev() {
            self.tables.apply_write(write);
        }
        self.undo_log.clear();
        real_count - kept_count
    }

    /// Makes the batches before `write_position` durable, and no later one.
    pub fn sync_to(&mut self, write_position: u64) -> StoreResult<()> {
        let later_count = (self.write_position - write_position) as usize;
        let batch_count = self.undo_log.len().saturating_sub(later_count);
        if batch_count > 0 && self.start_operation(Trigger::Sync)? {
            self.undo_log.drain(..batch_count);
        }
        Ok(())
    }

    fn get_durable_position(&self) -> u64 {
        self.write_position - self.undo_log.len() as u64
    }

    /// Notes that one of the batches so far holds the block `hash`.
    pub fn record_block(&mut self, hash: Hash) {
        let durable_position = self.get_durable_position();
        while self.recent_blocks.pop_front_if(|it| it.1 <= durable_position).is_some() {}
        self.recent_blocks.push_back((hash, self.write_position));
    }

    /// Returns whether a power loss can remove the stored block `hash`.
    pub fn is_block_unsynced(&self, hash: &Hash) -> bool {
        self.recent_blocks.iter().any(|it| it.0 == *hash && it.1 > self.get_durable_position())
    }

    /// Makes all writes durable, unless the disk is failing. Returns whether it did.
    pub fn write_back(&mut self) -> bool {
        let is_working = self.active_fault.is_none();
        if is_working {
            self.undo_log.clear();
        }
        is_working
    }

    pub fn take_backup(&mut self) {
        (self.backup_tables, self.backup_guard) = (self.tables.clone(), self.guard.clone());
    }

    /// Replaces the store by its backup, or by an empty one.
    pub fn replace_tables(&mut self, uses_backup: bool) {
        self.tables =
            if uses_backup { self.backup_tables.clone() } else { MemoryTables::default() };
        self.undo_log.clear();
    }

    pub fn count_bytes(&self) -> usize {
        self.tables.count_bytes()
    }
}

impl StoreReader for Disk {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        let mut state = self.lock_state();
        state.start_operation(Trigger::Read)?;
        let value = state.tables.get(table, key)?;
        state.charge_operations(cost::STORE_READ, 1, value.as_ref().map_or(0, Vec::len));
        Ok(value)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let mut state = self.lock_state();
        state.start_operation(Trigger::Read)?;
        let entries = state.tables.scan(table, start, limit)?;
        let byte_count = entries.iter().map(|(_, value)| value.len()).sum();
        state.charge_operations(cost::STORE_READ, 1 + entries.len(), byte_count);
        Ok(entries)
    }
}

impl Store for Disk {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        let mut state = self.lock_state();
        let is_real = state.start_operation(Trigger::Write)?;
        let byte_count =
            batch.writes.iter().flat_map(|write| &write.value).map(|value| value.len()).sum();
        state.charge_operations(cost::STORE_WRITE, batch.writes.len(), byte_count);
        let inverse =
            batch.writes.into_iter().map(|write| state.tables.apply_write(write)).collect();
        state.undo_log.push_back(inverse);
        state.write_position += 1;
        state.unwritten_batch_count += usize::from(!is_real);
        if is_real && state.undo_log.len() > MAX_UNSYNCED_BATCHES {
            state.undo_log.pop_front();
        }
        Ok(())
    }

    fn sync(&self) -> StoreResult<()> {
        let mut state = self.lock_state();
        state.uncharged_sync_count += u32::from(!state.undo_log.is_empty());
        let write_position = state.write_position;
        state.sync_to(write_position)
    }

    fn create_snapshot(&self) -> Snapshot {
        Arc::new(self.lock_state().tables.clone())
    }
}

impl GuardStore for Disk {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.lock_state().guard.clone())
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        let mut state = self.lock_state();
        let result = state.start_operation(Trigger::GuardSave);
        // After an error the store holds either record.
        if result.clone().unwrap_or_else(|_| state.rng.random()) {
            state.guard = Some(record.to_vec());
        }
        result.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    /// Writes batches 0 to 4, each of two keys, with a sync after the first two.
    fn write_batches(seed: u64, armed_fault: Option<DiskFault>) -> Disk {
        let disk = Disk::new(None, CpuMeter::default(), ChaCha8Rng::seed_from_u64(seed));
        disk.lock_state().armed_fault = armed_fault;
        for index in 0..5_u8 {
            let mut batch = Batch::default();
            batch.put(Table::Blocks, &[index], &index);
            batch.put(Table::Metadata, b"count", &(index + 1));
            disk.write(batch).unwrap();
            if index == 1 {
                disk.sync().unwrap();
            }
        }
        disk
    }

    fn list_surviving_counts(armed_fault: Option<DiskFault>) -> Vec<usize> {
        let count_durable_batches = |seed| {
            let disk = write_batches(seed, armed_fault);
            disk.lock_state().cut_power();
            let count = disk.scan(Table::Blocks, &[], 10).unwrap().len();
            let stored_count =
                disk.get(Table::Metadata, b"count").unwrap().map_or(0, |bytes| bytes[0]);
            assert_eq!(usize::from(stored_count), count, "a batch was torn");
            count
        };
        Vec::from_iter(BTreeSet::from_iter((0..200).map(count_durable_batches)))
    }

    #[test]
    fn a_power_loss_keeps_any_prefix_that_includes_the_synced_batches() {
        assert_eq!(list_surviving_counts(None), [2, 3, 4, 5]);
    }

    #[test]
    fn a_sync_does_not_cover_batches_that_were_written_after_its_request() {
        let disk = write_batches(0, None);
        let mut state = disk.lock_state();
        state.sync_to(3).unwrap();
        state.is_loss_total = true;
        assert_eq!(state.cut_power(), 2);
    }

    #[test]
    fn nothing_after_a_crash_at_a_write_reaches_the_disk() {
        let fault = DiskFault {
            kind: DiskFaultKind::PowerLoss,
            trigger: Trigger::Write,
            skip_count: 1,
            downtime: Duration::ZERO,
            is_widespread: false,
            guard: crate::Medium::Intact,
        };
        assert_eq!(list_surviving_counts(Some(fault)), [0, 1, 2]);
    }
}
