//! Times a node that syncs the generated history from one peer on the loopback interface.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use pawl_api::{Cursor, Status, methods::*};
use pawl_certificate::{Bls, Committee};
use pawl_client::Client;
use pawl_testnet::process::{Process, read_last_error};
use rand::RngExt;

use crate::{GENESIS_FILE, SERVER_DIRECTORY, SOURCE_DIRECTORY};

const TARGET_DIRECTORY: &str = "target";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESTART_COUNT: usize = 3;
const SAMPLE_COUNT: usize = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The pawl program
    #[arg(long, default_value = "target/release/pawl")]
    program: PathBuf,
    /// The first of six ports
    #[arg(long, default_value_t = 25_000)]
    base_port: u16,
    /// Give the empty node a retention and a trusted checkpoint, so that it starts from a snapshot
    #[arg(long)]
    snapshot: bool,
}

struct Node {
    process: Process,
    client: Client,
    log_path: PathBuf,
    started_at: Instant,
}

impl Node {
    /// Node `index` dials the one before it. `settings` are further lines of its config.
    fn start(
        directory: &Path,
        name: &str,
        index: u16,
        settings: &str,
        arguments: &Arguments,
    ) -> Result<Self> {
        let port = arguments.base_port + 2 * index;
        let (config_path, rpc_port) = (directory.join(format!("{name}.toml")), port + 1);
        let bootstrap = (index > 0).then(|| format!("127.0.0.1:{}", port - 2));
        let config = format!(
            "version = 1\ngenesis_file = {GENESIS_FILE:?}\ndata_directory = {name:?}\n\
             network.listen_address = '127.0.0.1:{port}'\n\
             network.bootstrap_addresses = {:?}\nrpc.listen_address = '127.0.0.1:{rpc_port}'\n{settings}",
            bootstrap.as_slice()
        );
        fs::write(&config_path, config)?;
        let mut command = Command::new(&arguments.program);
        command.args(["node", "--config"]).arg(config_path);
        let (log_path, started_at) = (directory.join(format!("{name}.log")), Instant::now());
        let client = Client::new(&format!("http://127.0.0.1:{rpc_port}"))?;
        Ok(Self { process: Process::spawn(command, &log_path)?, client, log_path, started_at })
    }

    async fn wait_for_status(&mut self, is_expected: impl Fn(&Status) -> bool) -> Result<Status> {
        loop {
            if self.process.get_exit_status()?.is_some() {
                bail!("a node exited: {}", read_last_error(&self.log_path));
            }
            match self.client.get_status().await {
                Ok(status) if is_expected(&status) => return Ok(status),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Prints the elapsed time, CPU time and peak memory since the start, and the machine's load.
    fn report_usage(&self, name: &str) -> Result<()> {
        let read_file =
            |name| fs::read_to_string(format!("/proc/{}/{name}", self.process.get_id()));
        let (stat, status) = (read_file("stat")?, read_file("status")?);
        let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
        let cpu_s = ticks.sum::<Result<f64, _>>()? / 100.0;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
        let (elapsed, load) = (self.started_at.elapsed(), fs::read_to_string("/proc/loadavg")?);
        let load = load.split(' ').next().unwrap_or_default();
        println!("{name}: {elapsed:.2?}, {cpu_s} s of CPU, peak RSS {}, load {load}", peak.trim());
        Ok(())
    }
}

async fn time_call<M: Method>(
    client: &Client,
    times: &mut Vec<Duration>,
    call: M,
) -> Result<M::Output> {
    let start = Instant::now();
    let result = client.call(call).await?;
    times.push(start.elapsed());
    Ok(result)
}

/// Reads a page of the feed at a random height, and the verified proof of a deposit at another.
async fn measure_queries(client: &Client, status: &Status) -> Result<()> {
    let (mut rng, scheme) = (rand::rng(), Bls::default());
    let [mut status_times, mut feed_times] = Default::default();
    let mut hashes = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        time_call(client, &mut status_times, GetStatus {}).await?;
        let height =
            rng.random_range(status.first_retained_height.max(1)..status.checkpoint_height);
        let Some(checkpoint) = client.get_certificate(height).await.ok() else {
            bail!("no certificate at height {height}")
        };
        let receipt_count = checkpoint.checkpoint.receipt_count;
        let cursor =
            Some(Cursor::new(&status.chain_id, height, &checkpoint.checkpoint_hash, receipt_count));
        let call = GetDeposits { cursor, addresses: None, limit: Some(100), wait_ms: None };
        let page = time_call(client, &mut feed_times, call).await?;
        hashes.extend(page.deposits.last().map(|deposit| deposit.receipt.transaction_hash));
    }
    let [mut transaction_times, mut proof_times] = Default::default();
    for transaction_hash in hashes {
        let proof = time_call(
            client,
            &mut proof_times,
            GetDepositProof { transaction_hash, output_index: None, trusted_term: None },
        )
        .await?;
        proof.verify(
            &scheme,
            &Committee::new(client.get_committee(proof.certificate.checkpoint.height).await?)?,
        )?;
        time_call(client, &mut transaction_times, GetTransaction { transaction_hash }).await?;
    }
    for (name, mut times) in [
        (GetStatus::NAME, status_times),
        (GetDeposits::NAME, feed_times),
        (GetDepositProof::NAME, proof_times),
        (GetTransaction::NAME, transaction_times),
    ] {
        times.sort();
        let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, {} calls", times.len());
    }
    Ok(())
}

pub async fn measure_history(directory: &Path, arguments: &Arguments) -> Result<()> {
    let mut source = Node::start(directory, SOURCE_DIRECTORY, 0, "", arguments)?;
    let expected = source.wait_for_status(|_| true).await?;
    let target_directory = directory.join(TARGET_DIRECTORY);
    if target_directory.exists() {
        fs::remove_dir_all(&target_directory)?;
    }
    // Without signers no node leaves the state `syncing`.
    let is_ready = |status: &Status| status.checkpoint_hash == expected.checkpoint_hash;
    let (mut server, mut settings) = (None, String::new());
    if arguments.snapshot {
        let node = server.insert(Node::start(directory, SERVER_DIRECTORY, 1, "", arguments)?);
        node.wait_for_status(is_ready).await?;
        let Status { checkpoint_height: height, checkpoint_hash: hash, .. } = expected;
        settings = format!(
            "history.retention = '30days'\ntrusted_checkpoint = {{ height = {height}, hash = '{hash}' }}\n"
        );
    }
    let index = 1 + u16::from(arguments.snapshot);
    let start_target = || Node::start(directory, TARGET_DIRECTORY, index, &settings, arguments);
    let mut target = start_target()?;
    let status = target.wait_for_status(is_ready).await?;
    ensure!(status.finalized_hash == expected.finalized_hash, "the final blocks differ");
    target.report_usage(&format!("sync of {} checkpoints", status.checkpoint_height))?;
    for _ in 0..RESTART_COUNT {
        drop(target);
        target = start_target()?;
        target.wait_for_status(is_ready).await?;
        target.report_usage("restart after SIGKILL")?;
    }
    measure_queries(&target.client, &status).await
}
