//! Times the chain store under a ledger's writes, with one sync per checkpoint.
//!
//! Usage: `store_benchmark INDEX_ROW_COUNT TRANSFERS_PER_CHECKPOINT CHECKPOINT_COUNT`

use std::{
    env,
    error::Error,
    fs,
    time::{Duration, Instant},
};

use pawl_certificate::hash_value;
use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, StoreReader, StoreResult, Table};

const ACCOUNT_COUNT: u64 = 10_000;
const FILL_BATCH_ROW_COUNT: u64 = 10_000;
const READ_COUNT: u32 = 100_000;

/// Returns the key of a row that exists from the start. They ascend, so that filling is quick.
fn compute_fill_key(index: u64, row_count: u64) -> [u8; 32] {
    let mut key = compute_key(index);
    key[..8].copy_from_slice(&(u64::MAX / row_count * index).to_be_bytes());
    key
}

fn compute_key(index: u64) -> [u8; 32] {
    hash_value("benchmark", &index).0
}

fn fill_index(store: &dyn Store, row_count: u64) -> StoreResult<()> {
    for start in (0..row_count).step_by(FILL_BATCH_ROW_COUNT as usize) {
        let mut batch = Batch::default();
        for index in start..row_count.min(start + FILL_BATCH_ROW_COUNT) {
            batch.put(Table::TransactionIndex, &compute_fill_key(index, row_count), &[index; 2]);
        }
        store.write(batch)?;
        store.sync()?;
    }
    // A scan empties the table's write buffer, so that none of the fill is timed.
    store.scan(Table::TransactionIndex, &[], 1)?;
    Ok(())
}

fn write_checkpoint(store: &dyn Store, height: u64, transfer_count: u64) -> StoreResult<()> {
    let mut batch = Batch::default();
    for index in height * transfer_count..(height + 1) * transfer_count {
        batch.put(Table::TransactionIndex, &compute_key(index), &[index; 2]);
        batch.put(Table::Accounts, &compute_key(index % ACCOUNT_COUNT), &[index; 2]);
    }
    let (key, bytes) = (height.to_be_bytes(), vec![1u8; 150 * transfer_count as usize]);
    batch.put(Table::Bodies, &key, &bytes);
    batch.put(Table::Receipts, &key, &bytes);
    batch.put(Table::Blocks, &key, &[1u8; 300]);
    batch.put(Table::Certificates, &key, &[1u8; 700]);
    store.write(batch)?;
    store.sync()
}

fn count_written_bytes() -> Result<u64, Box<dyn Error>> {
    let text = fs::read_to_string("/proc/self/io")?;
    let count = text.lines().find_map(|line| line.strip_prefix("wchar: "));
    Ok(count.ok_or("no wchar in /proc/self/io")?.parse()?)
}

/// Unlike elapsed time, this changes little on a loaded machine.
fn read_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let text = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().ok_or("empty schedstat")?.parse()?))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<u64> =
        env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [row_count, transfer_count, checkpoint_count] = arguments[..] else {
        return Err("expected INDEX_ROW_COUNT TRANSFERS_PER_CHECKPOINT CHECKPOINT_COUNT".into());
    };
    let directory = tempfile::tempdir()?;
    let store = DiskStore::open(directory.path())?;
    fill_index(&store, row_count)?;

    let (mut durations, initial_bytes) = (Vec::new(), count_written_bytes()?);
    let cpu_start = read_cpu_time()?;
    for height in 0..checkpoint_count {
        let start = Instant::now();
        write_checkpoint(&store, height, transfer_count)?;
        durations.push(start.elapsed());
    }
    let mean = durations.iter().sum::<Duration>() / durations.len() as u32;
    let cpu = (read_cpu_time()? - cpu_start) / durations.len().max(1) as u32;
    let max = durations.iter().max().ok_or("CHECKPOINT_COUNT is 0")?;
    let written_kib = (count_written_bytes()? - initial_bytes) / checkpoint_count / 1024;
    println!(
        "checkpoint: mean {mean:.2?}, max {max:.1?}, CPU {cpu:.2?}, {written_kib} KiB written"
    );

    let start = read_cpu_time()?;
    for index in 0..READ_COUNT {
        let key = compute_fill_key(u64::from(index) * 7919 % row_count, row_count);
        store.get(Table::TransactionIndex, &key)?.ok_or("missing row")?;
    }
    println!("random read: CPU {:.1?}", (read_cpu_time()? - start) / READ_COUNT);

    drop(store);
    let start = read_cpu_time()?;
    let _store = DiskStore::open(directory.path())?;
    println!("open: CPU {:.1?}", read_cpu_time()? - start);
    Ok(())
}
