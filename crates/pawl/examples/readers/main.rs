//! Measures how many readers one node serves, and checks every item that each of them receives.
//!
//! Two signers hold half of the seats each, so every checkpoint needs the votes of the measured one.
//! The other has no readers: it dates each checkpoint, and afterwards supplies the expected items.

mod connection;
mod reader;

use std::{
    collections::{BTreeMap, HashMap},
    fmt::Write,
    fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pawl_certificate::Address;
use pawl_chain::AccountKey;
use pawl_testnet::{
    manifest::Manifest,
    process::{Process, run_to_completion},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::json;
use tokio::{sync::Semaphore, time::sleep};

use crate::{
    connection::{HttpConnection, Message},
    reader::{Mode, Page, Stream, hash_item},
};

const SENDER_COUNT: u64 = 10_000;
/// Connections that are being opened at once.
const MAX_OPENING_COUNT: u32 = 256;
/// Covers the confirmation delay of 3 s, and leaves the readers time to finish.
const DRAIN_DURATION: Duration = Duration::from_secs(12);

#[derive(Parser)]
struct Arguments {
    /// The pawl executable to measure
    pawl: PathBuf,
    #[arg(long, value_enum, default_value = "subscriptions")]
    mode: Mode,
    #[arg(long, default_value_t = 10_000)]
    connections: usize,
    /// Subscriptions per connection
    #[arg(long, default_value_t = 10)]
    subscriptions: usize,
    /// Addresses per subscription or long poll; 0 is no filter
    #[arg(long, default_value_t = 1)]
    addresses: usize,
    /// Further connections, which subscribe to everything and never read
    #[arg(long, default_value_t = 0)]
    stalled: usize,
    /// Transfers per second
    #[arg(long, default_value_t = 3000)]
    rate: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The CPU list of the measured node. Run this program on the others
    #[arg(long, default_value = "0-3")]
    node_cpus: String,
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
}

/// The hash of an item's JSON, and its checkpoint's height.
type Item = (u64, usize);

/// All items in ledger order, and the indexes of each recipient's.
#[derive(Default)]
struct Ledger {
    items: Vec<Item>,
    indexes: HashMap<Address, Vec<usize>>,
}

impl Ledger {
    /// Reads from the store of a node, without a wait.
    async fn read(address: &str, mode: Mode, end_height: usize) -> Result<Self> {
        #[derive(Deserialize)]
        struct Deposit {
            recipient: Address,
            checkpoint_height: usize,
        }
        let (mut ledger, mut cursor) = (Self::default(), None);
        let mut connection = HttpConnection::connect(address).await?;
        while ledger.items.last().is_none_or(|(_, height)| *height <= end_height) {
            let height = ledger.items.len() + 1;
            let (method, parameters) = match mode {
                Mode::Certificates | Mode::CheckpointPolls if height > end_height => break,
                Mode::Certificates => ("pawl_getCertificate", json!({ "height": height })),
                Mode::CheckpointPolls => {
                    ("pawl_getCheckpoints", json!({ "height": height, "limit": 1 }))
                }
                _ => ("pawl_getDeposits", json!({ "cursor": cursor })),
            };
            let bytes = connection.call_method(method, &parameters).await?;
            let result = serde_json::from_slice::<Message>(&bytes)?.get_result()?;
            if mode == Mode::Certificates {
                ledger.items.push((hash_item(result), height));
                continue;
            }
            let page: Page = serde_json::from_str(result)?;
            for json in page.items.iter().map(|it| it.get()) {
                let mut height = height;
                if mode != Mode::CheckpointPolls {
                    let deposit: Deposit = serde_json::from_str(json)?;
                    ledger.indexes.entry(deposit.recipient).or_default().push(ledger.items.len());
                    height = deposit.checkpoint_height;
                }
                ledger.items.push((hash_item(json), height));
            }
            if page.items.is_empty() {
                break;
            }
            cursor = page.next_cursor;
        }
        Ok(ledger)
    }

    fn select_items(&self, addresses: &[Address]) -> Vec<Item> {
        if addresses.is_empty() {
            return self.items.clone();
        }
        let indexes = addresses.iter().filter_map(|it| self.indexes.get(it)).flatten();
        let mut indexes = Vec::from_iter(indexes.copied());
        indexes.sort_unstable();
        indexes.into_iter().map(|index| self.items[index]).collect()
    }
}

impl Arguments {
    fn count_streams_per_connection(&self) -> usize {
        if matches!(self.mode, Mode::Subscriptions | Mode::Certificates) {
            self.subscriptions
        } else {
            1
        }
    }

    fn count_addresses_per_stream(&self) -> usize {
        if matches!(self.mode, Mode::Subscriptions | Mode::DepositPolls) {
            self.addresses
        } else {
            0
        }
    }

    fn run_pawl(&self, directory: &Path, arguments: &str) -> Result<()> {
        let mut command = Command::new(fs::canonicalize(&self.pawl)?);
        command.current_dir(directory).args(arguments.split(' ')).stdout(Stdio::null());
        ensure!(command.status()?.success(), "pawl {arguments} failed");
        Ok(())
    }

    /// Four fifths of the recipients are uniform, which wakes the most readers. The rest follow Zipf's law.
    fn write_trace(&self, path: &Path, recipient_count: usize) -> Result<()> {
        let (mut random, mut text) = (StdRng::seed_from_u64(1), String::new());
        for index in 0..self.rate * self.seconds {
            let recipient_index = match random.random_ratio(4, 5) {
                true => random.random_range(0..recipient_count),
                false => (recipient_count as f64).powf(random.random()) as usize - 1,
            };
            let transfer = json!({
                "at_ms": 1000 * index / self.rate, "sender_index": random.random_range(0..SENDER_COUNT),
                "recipient_index": recipient_index, "amount": 1 + index, "is_deposit": true,
                "entry_node_index": index,
            });
            writeln!(text, "{transfer}")?;
        }
        Ok(fs::write(path, text)?)
    }
}

/// Returns the CPU time of a process in seconds, and its peak memory in MiB.
fn read_usage(process: &Process) -> Result<(f64, u64)> {
    let read_file = |name| fs::read_to_string(format!("/proc/{}/{name}", process.get_id()));
    let (stat, status) = (read_file("stat")?, read_file("status")?);
    let ticks = stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>();
    let peak_kib = status.split("VmHWM:").nth(1).and_then(|it| it.split_whitespace().next());
    Ok((ticks / 100.0, peak_kib.context("no VmHWM")?.parse::<u64>()? >> 10))
}

fn format_percentiles(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let find_value = |percent: usize| values.get(values.len().saturating_sub(1) * percent / 100);
    let [p50, p99, max] = [50, 99, 100].map(|it| find_value(it).copied().unwrap_or(f64::NAN));
    format!("p50 {p50:.3} s, p99 {p99:.3} s, max {max:.3} s")
}

async fn wait_until_ready(address: &str) -> Result<()> {
    for _ in 0..300 {
        if let Ok(mut connection) = HttpConnection::connect(address).await
            && String::from_utf8(connection.send_request("GET /ready", "").await?)?
                .contains("\"ok\":true")
        {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
    anyhow::bail!("the node at {address} is not ready after 30 s")
}

/// Returns the count of each error that has ended a connection so far.
async fn start_readers(
    arguments: &Arguments,
    address: &str,
    streams: &[Arc<Stream>],
) -> Result<Arc<Mutex<BTreeMap<String, usize>>>> {
    let (errors, mode) = (Arc::<Mutex<BTreeMap<_, usize>>>::default(), arguments.mode);
    let openings = Arc::new(Semaphore::new(MAX_OPENING_COUNT as usize));
    for streams in streams.chunks(arguments.count_streams_per_connection()) {
        let permit = openings.clone().acquire_owned().await?;
        let (address, streams, errors) = (address.to_owned(), streams.to_vec(), errors.clone());
        tokio::spawn(async move {
            let report_ready = || drop(permit);
            let result = match mode {
                Mode::Subscriptions | Mode::Certificates => {
                    reader::read_subscriptions(&address, mode, &streams, report_ready).await
                }
                _ => reader::read_long_polls(&address, mode, &streams[0], report_ready).await,
            };
            let error = format!(
                "{:.100}",
                result.expect_err("a reader ends only with an error").to_string()
            );
            *errors.lock().expect("counting does not panic").entry(error).or_default() += 1;
        });
    }
    drop(openings.acquire_many(MAX_OPENING_COUNT).await?);
    Ok(errors)
}

async fn run_benchmark(arguments: Arc<Arguments>, directory: &Path) -> Result<bool> {
    let Arguments { mode, connections, base_port, .. } = *arguments;
    let options = format!("--nodes 2 --signers 2 --confirmation-delay 3s --base-port {base_port}");
    arguments.run_pawl(directory, &format!("testnet init network {options}"))?;
    let manifest = Manifest::load(&directory.join("network"))?;
    let [address, reference] = [0, 1].map(|it| manifest.nodes[it].rpc_url.replace("http://", ""));
    let mut commands = [Command::new("taskset"), Command::new(&arguments.pawl)];
    commands[0].args(["-c", &arguments.node_cpus]).arg(&arguments.pawl);
    let start_node = |(mut command, node): (Command, &pawl_testnet::manifest::ManifestNode)| {
        command.args(["node", "--config"]).arg(directory.join("network").join(&node.config_path));
        Process::spawn(command, &directory.join("network").join(&node.log_path))
    };
    let nodes =
        commands.into_iter().zip(&manifest.nodes).map(start_node).collect::<Result<Vec<_>>>()?;

    let (stream_count, address_count) = (
        connections * arguments.count_streams_per_connection(),
        arguments.count_addresses_per_stream(),
    );
    let create_stream = |index: usize| {
        let indexes = index * address_count..(index + 1) * address_count;
        let addresses = indexes.map(|it| AccountKey::derive_test_key(it as u64).get_address());
        Arc::new(Stream { addresses: addresses.collect(), ..Stream::default() })
    };
    let streams: Vec<_> = (0..stream_count).into_par_iter().map(create_stream).collect();
    arguments
        .write_trace(&directory.join("trace.jsonl"), (stream_count * address_count).max(100_000))?;
    wait_until_ready(&address).await?;
    let certificates = [Arc::<Stream>::default()];
    let (reference_address, reference_streams) = (reference.clone(), certificates.clone());
    tokio::spawn(async move {
        reader::read_subscriptions(
            &reference_address,
            Mode::Certificates,
            &reference_streams,
            || {},
        )
        .await
    });

    let opening_time = Instant::now();
    let errors = start_readers(&arguments, &address, &streams).await?;
    let mut stalled_sockets = Vec::new();
    for _ in 0..arguments.stalled {
        stalled_sockets.push(reader::stall_subscriptions(&address).await?);
    }
    println!(
        "{connections} connections, {stream_count} streams: opened in {:.1?}",
        opening_time.elapsed()
    );
    let (start_time, (first_cpu_s, _)) = (Instant::now(), read_usage(&nodes[0])?);
    let (load_arguments, load_directory) = (arguments.clone(), directory.to_owned());
    let load = "testnet load network --trace trace.jsonl --output load.jsonl";
    tokio::task::spawn_blocking(move || load_arguments.run_pawl(&load_directory, load)).await??;
    let (load_duration, (last_cpu_s, _)) = (start_time.elapsed(), read_usage(&nodes[0])?);
    sleep(DRAIN_DURATION).await;

    let times =
        Vec::from_iter(certificates[0].items.lock().expect("no panic").iter().map(|it| it.1));
    let end_height = times.partition_point(|time| time.elapsed() > DRAIN_DURATION / 2);
    let received =
        Vec::from_iter(streams.iter().map(|it| it.items.lock().expect("no panic").clone()));
    let (errors, (_, peak_mib)) =
        (errors.lock().expect("no panic").clone(), read_usage(&nodes[0])?);
    let ledger = Ledger::read(&reference, mode, times.len()).await?;
    let (mut lags, mut wrong_count, mut missing_count) = (Vec::new(), 0, 0);
    for (stream, items) in streams.iter().zip(received) {
        let expected = ledger.select_items(&stream.addresses);
        // The last item may be newer than the reference's last checkpoint.
        let is_linear = matches!(mode, Mode::Certificates | Mode::CheckpointPolls);
        wrong_count += if is_linear { 0 } else { items.len().saturating_sub(expected.len()) };
        for (index, &(hash, height)) in expected.iter().enumerate() {
            let item = items.get(index);
            wrong_count += usize::from(item.is_some_and(|it| it.0 != hash));
            if height <= end_height && times[height - 1] >= start_time {
                missing_count += usize::from(item.is_none());
                lags.push(
                    item.map_or(f64::INFINITY, |it| (it.1 - times[height - 1]).as_secs_f64()),
                );
            }
        }
    }
    let load_times =
        times.iter().filter(|it| (start_time..start_time + load_duration).contains(it));
    let load_times = Vec::from_iter(load_times);
    let gaps = Vec::from_iter(load_times.windows(2).map(|it| (*it[1] - *it[0]).as_secs_f64()));
    println!(
        "{} items: {wrong_count} wrong, {missing_count} missing; errors: {errors:?}",
        lags.len()
    );
    println!("lag: {}", format_percentiles(lags));
    println!(
        "{} checkpoints in {load_duration:.1?}; gaps: {}",
        load_times.len(),
        format_percentiles(gaps)
    );
    let core_count = (last_cpu_s - first_cpu_s) / load_duration.as_secs_f64();
    println!("node: {core_count:.2} cores, at most {peak_mib} MiB");
    let metrics = HttpConnection::connect(&address).await?.send_request("GET /metrics", "").await?;
    let is_relevant = |line: &&str| {
        line.starts_with("pawl_")
            && (line.contains("round") || line.contains("duration_seconds_sum"))
    };
    String::from_utf8(metrics)?.lines().filter(is_relevant).for_each(|line| println!("{line}"));
    Ok(wrong_count == 0 && missing_count == 0 && errors.is_empty())
}

fn main() -> Result<ExitCode> {
    let (arguments, directory) = (Arc::new(Arguments::parse()), tempfile::tempdir()?);
    let has_passed = run_to_completion(run_benchmark(arguments, directory.path()))?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
