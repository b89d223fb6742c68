//! Times the chain store under the writes of 6,000 transfers a second as its index grows.
//!
//! Usage: `cargo run --release -p pawl-storage --example store_benchmark -- [ROW_COUNT]`

use std::{env, error::Error, time::Instant};

use pawl_certificate::hash_value;
use pawl_storage::SqliteStore;
use pawl_store::{Batch, Store, StoreResult, Table};

const TRANSFERS_PER_CHECKPOINT: u64 = 6000;
const ACCOUNT_COUNT: u64 = 10_000;
const MEASURED_CHECKPOINT_COUNT: u64 = 20;
const FILL_BATCH_ROW_COUNT: u64 = 1_000_000;

fn compute_key(index: u64) -> [u8; 32] {
    hash_value("benchmark", &index).0
}

fn fill_index(store: &dyn Store, row_count: u64) -> StoreResult<()> {
    for start in (0..row_count).step_by(FILL_BATCH_ROW_COUNT as usize) {
        let mut batch = Batch::default();
        for index in start..row_count.min(start + FILL_BATCH_ROW_COUNT) {
            batch.put(Table::TransactionIndex, &compute_key(index), &[index; 2]);
        }
        batch.writes.sort_unstable_by(|first, second| first.key.cmp(&second.key));
        store.write(batch)?;
        store.sync()?;
    }
    Ok(())
}

fn write_checkpoint(store: &dyn Store, first_index: u64) -> StoreResult<()> {
    let mut batch = Batch::default();
    for index in first_index..first_index + TRANSFERS_PER_CHECKPOINT {
        batch.put(Table::TransactionIndex, &compute_key(index), &[index; 2]);
        batch.put(Table::Accounts, &compute_key(index % ACCOUNT_COUNT), &[index; 2]);
    }
    let bytes = vec![1u8; 150 * TRANSFERS_PER_CHECKPOINT as usize];
    batch.put(Table::Bodies, &compute_key(first_index), &bytes);
    batch.put(Table::Receipts, &first_index.to_be_bytes(), &bytes);
    store.write(batch)?;
    store.sync()
}

fn main() -> Result<(), Box<dyn Error>> {
    let row_count = env::args().nth(1).map_or(Ok(10_000_000), |text| text.parse())?;
    let directory = tempfile::tempdir()?;
    let store = SqliteStore::open(directory.path())?;
    fill_index(&store, row_count)?;

    let mut durations = Vec::new();
    for checkpoint in 0..MEASURED_CHECKPOINT_COUNT {
        let start = Instant::now();
        write_checkpoint(&store, row_count + checkpoint * TRANSFERS_PER_CHECKPOINT)?;
        durations.push(start.elapsed());
    }
    durations.sort();
    let mean = durations.iter().sum::<std::time::Duration>() / durations.len() as u32;
    println!("checkpoint: mean {mean:.1?}, max {:.1?}", durations[durations.len() - 1]);

    let start = Instant::now();
    for index in 0..100_000 {
        store
            .get(Table::TransactionIndex, &compute_key(index % row_count))?
            .ok_or("missing row")?;
    }
    println!("random read: mean {:.1?}", start.elapsed() / 100_000);
    Ok(())
}
