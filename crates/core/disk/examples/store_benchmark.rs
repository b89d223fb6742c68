//! Times the chain store under a ledger's reads and writes, with uniformly chosen accounts and one
//! sync per checkpoint.
//!
//! Usage: `store_benchmark ACCOUNT_COUNT TRANSFERS_PER_CHECKPOINT CHECKPOINT_COUNT`

use std::{
    env,
    error::Error,
    fs,
    time::{Duration, Instant},
};

use pawl_certificate::hash_value;
use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, StoreReader, Table};

const BODY_BYTES_PER_TRANSFER: usize = 151;
const RECEIPT_BYTES: usize = 108;
const FILL_BATCH_ROW_COUNT: u64 = 1024;
const READ_COUNT: u32 = 100_000;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn compute_key(index: u64) -> [u8; 32] {
    hash_value("benchmark", &index).0
}

fn create_accounts(store: &dyn Store, account_count: u64) -> Result<()> {
    for start in (0..account_count).step_by(FILL_BATCH_ROW_COUNT as usize) {
        let mut batch = Batch::default();
        for index in start..account_count.min(start + FILL_BATCH_ROW_COUNT) {
            batch.put(Table::Accounts, &compute_key(index), &[0_u64; 2]);
        }
        store.write(batch)?;
    }
    Ok(store.sync()?)
}

fn create_checkpoint_batch(
    store: &dyn Store,
    account_count: u64,
    height: u64,
    transfer_count: u64,
) -> Result<Batch> {
    let mut batch = Batch::default();
    for index in height * transfer_count..(height + 1) * transfer_count {
        batch.put(Table::TransactionIndex, &compute_key(index), &(height, Some(0_u32)));
        for _ in 0..2 {
            let key = compute_key(rand::random_range(0..account_count));
            let [balance, nonce]: [u64; 2] =
                store.load(Table::Accounts, &key)?.ok_or("missing account")?;
            batch.put(Table::Accounts, &key, &[balance, nonce + 1]);
        }
    }
    let key = height.to_be_bytes();
    batch.put(Table::Bodies, &key, &vec![1_u8; BODY_BYTES_PER_TRANSFER * transfer_count as usize]);
    batch.put(Table::Receipts, &key, &vec![1_u8; RECEIPT_BYTES * transfer_count as usize]);
    batch.put(Table::Blocks, &key, &[1_u8; 300]);
    batch.put(Table::Certificates, &key, &[1_u8; 700]);
    Ok(batch)
}

/// Returns the number after `label` in the file at `path`.
fn read_counter(path: &str, label: &str) -> Result<f64> {
    let text = fs::read_to_string(path)?;
    let count = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(count.ok_or(format!("no {label} in {path}"))?.parse()?)
}

fn read_cpu_microseconds(stat_path: &str) -> Result<f64> {
    let text = fs::read_to_string(stat_path)?;
    let tick_counts = text.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(1e4 * tick_counts.sum::<std::result::Result<f64, _>>()?)
}

/// Returns the CPU microseconds of the process and of this thread, and the bytes written.
fn read_usage() -> Result<[f64; 3]> {
    Ok([
        read_cpu_microseconds("/proc/self/stat")?,
        read_cpu_microseconds("/proc/thread-self/stat")?,
        read_counter("/proc/self/io", "write_bytes:")?,
    ])
}

fn main() -> Result<()> {
    let arguments: Vec<u64> =
        env::args().skip(1).map(|text| Ok(text.parse()?)).collect::<Result<_>>()?;
    let [account_count @ (1..), transfer_count @ (1..), checkpoint_count @ (1..)] = arguments[..]
    else {
        return Err(
            "expected positive ACCOUNT_COUNT TRANSFERS_PER_CHECKPOINT CHECKPOINT_COUNT".into()
        );
    };
    let directory = tempfile::tempdir()?;
    let store = DiskStore::open(directory.path())?;
    create_accounts(&store, account_count)?;
    store.wait_for_compaction();

    let (initial_usage, mut longest_write) = (read_usage()?, Duration::ZERO);
    for height in 0..checkpoint_count {
        let batch = create_checkpoint_batch(&store, account_count, height, transfer_count)?;
        let start = Instant::now();
        store.write(batch)?;
        longest_write = longest_write.max(start.elapsed());
        store.sync()?;
    }
    store.wait_for_compaction();
    let (usage, total_count) = (read_usage()?, transfer_count * checkpoint_count);
    let [cpu, caller_cpu, byte_count] =
        [0, 1, 2].map(|index| (usage[index] - initial_usage[index]) / total_count as f64);
    println!(
        "transfer: CPU {cpu:.1} us, {caller_cpu:.1} of them the caller's, {byte_count:.0} bytes"
    );
    let peak_rss_mib = read_counter("/proc/self/status", "VmHWM:")? / 1024.0;
    println!("longest write: {longest_write:.1?}; peak RSS: {peak_rss_mib:.0} MiB");

    let start = Instant::now();
    for _ in 0..READ_COUNT {
        let key = compute_key(rand::random_range(0..total_count));
        store.get(Table::TransactionIndex, &key)?.ok_or("missing index row")?;
    }
    println!("index read: {:.1?}", start.elapsed() / READ_COUNT);

    drop(store);
    let start = Instant::now();
    let _store = DiskStore::open(directory.path())?;
    println!("open: {:.1?}; {} files", start.elapsed(), fs::read_dir(&directory)?.count());
    Ok(())
}
