//! `pawl testnet run`.

use std::{
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use pawl_testnet::{
    hosts::Hosts,
    layout::generate_seed,
    process::{listen_for_stop_signal, run_to_completion},
    runner::{Progress, Run, RunOptions, check_host},
    scenario::Scenario,
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// The seed on which the hosts of a distributed run agree without `--seed`.
const DISTRIBUTED_SEED: u64 = 1;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario's TOML file
    scenario: PathBuf,
    /// Where to write the history and the report
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Determines keys, topology, traffic and fault targets [default: random; 1 with --hosts]
    #[arg(long)]
    seed: Option<u64>,
    /// Replaces the scenario's traffic
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// The first port; each node takes two, and its work-chain node three [default: free ports; 7400 on several hosts]
    #[arg(long)]
    base_port: Option<u16>,
    /// Replaces a value of the scenario, for example groups.relays.count=100
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// A file with one host name or address per line; each host runs this command
    #[arg(long, value_name = "FILE", requires_all = ["host_index", "start_at"])]
    hosts: Option<PathBuf>,
    /// This host's position in the hosts file, from 0. The hosts without a node, or else host 0, run the clients
    #[arg(long, requires = "hosts")]
    host_index: Option<usize>,
    /// When the scenario's clock starts, in seconds of Unix time [default: once the nodes are up]
    #[arg(long, value_name = "UNIX_TIME")]
    start_at: Option<f64>,
    /// Where the nodes keep their files and records [default: network in the output directory]
    #[arg(long, value_name = "DIR")]
    network_directory: Option<PathBuf>,
    /// Write digests in place of most finality reports and signatures
    #[arg(long)]
    digest: bool,
    /// Compress the output, and drop resource samples until it has at most this size
    #[arg(long, value_name = "BYTES", requires_all = ["digest", "network_directory"])]
    max_output_bytes: Option<u64>,
    /// Only check this host's disks, and its clock against the other hosts until --start-at
    #[arg(long, requires = "hosts")]
    dry_run: bool,
    /// Keep the nodes' chain data after the run
    #[arg(long)]
    keep_data: bool,
    /// The node of the scenario's work chain [default: litecoind or bitcoind on PATH]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
}

fn create_options(arguments: &Arguments) -> anyhow::Result<RunOptions> {
    let mut scenario = Scenario::load(&arguments.scenario, &arguments.overrides)?;
    scenario.traffic.trace = arguments.trace.clone().or(scenario.traffic.trace);
    let start_time =
        arguments.start_at.map(Duration::try_from_secs_f64).transpose().context("--start-at")?;
    let seed = arguments.seed.or(arguments.hosts.as_ref().map(|_| DISTRIBUTED_SEED));
    let output_directory = arguments.output_directory.clone();
    Ok(RunOptions {
        scenario,
        seed: seed.unwrap_or_else(generate_seed),
        hosts: Hosts::load(arguments.hosts.as_deref())?,
        host_index: arguments.host_index.unwrap_or(0),
        start_unix_ms: start_time
            .map(|time| time.as_millis().try_into())
            .transpose()
            .context("--start-at")?,
        base_port: arguments.base_port,
        network_directory: arguments
            .network_directory
            .clone()
            .unwrap_or(output_directory.join("network")),
        output_directory,
        writes_digests: arguments.digest,
        max_output_bytes: arguments.max_output_bytes,
        node_binary: arguments.node_binary.clone(),
    })
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let options = create_options(&arguments)?;
    if arguments.dry_run {
        run_to_completion(check_host(&options))?;
        println!("this host's disks and clock are ready");
        return Ok(ExitCode::SUCCESS);
    }
    let mut run = Run::prepare(options)?;
    let plan = run.get_plan();
    eprintln!("{}", plan.get_scenario().description);
    eprintln!("{} nodes, seed {}", plan.nodes.len(), plan.settings.seed);
    let (is_client, mut last_line_time) = (run.is_client(), Instant::now());
    let show_progress = |progress: &Progress| {
        if is_client && last_line_time.elapsed() >= PROGRESS_INTERVAL {
            last_line_time = Instant::now();
            eprintln!("{progress}");
        }
    };
    let result = run_to_completion(async {
        tokio::select! {
            () = listen_for_stop_signal()? => bail!("interrupted"),
            result = run.execute(show_progress) => result,
        }
    });
    run.stop_nodes();
    if let Err(error) = &result
        && run.get_plan().is_distributed()
        && let Err(output_error) = run.write_partial_output(error)
    {
        eprintln!("the output lacks this host's records: {output_error:#}");
    }
    result?;
    // This frees the space that the output needs on a full disk.
    if !arguments.keep_data {
        run.remove_chain_data()?;
    }
    run.write_output()?;
    if run.get_plan().is_distributed() {
        println!("this host's share is complete; give all hosts' outputs to pawl testnet check");
        let failures = run.list_failures();
        ensure!(
            failures.is_empty(),
            "{} failures on this host, first: {}",
            failures.len(),
            failures[0]
        );
        return Ok(ExitCode::SUCCESS);
    }
    let directory = arguments.output_directory;
    super::check::check_directories(std::slice::from_ref(&directory), &directory)
}
