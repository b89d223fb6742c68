//! `pawl demo`.

use std::{
    io::IsTerminal,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use pawl_api::methods::GetDag;
use pawl_client::Client;
use pawl_testnet::{
    hosts::Hosts,
    layout::generate_seed,
    load::submit_trace,
    manifest::Manifest,
    process::{listen_for_stop_signal, run_to_completion},
    report::{REPORT_FILE, Report, check_run},
    runner::{PROOF_COMMITTEE_FILE, PROOF_FILE, Progress, Run, RunOptions},
    scenario::{Plan, Scenario},
    trace::{Phase, generate_trace},
    work_chain::{WorkChain, WorkChainKind},
};

const SCENARIO: &str = include_str!("demo.toml");
/// The name of the scenario's attack.
const ATTACK: &str = "double_spend";
/// How often progress is printed when standard error is not a terminal.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The traffic of `--keep-running`, which repeats.
const IDLE_TRAFFIC: Phase =
    Phase { start: Duration::ZERO, end: Duration::from_secs(600), transfers_per_s: 3.0 };

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the network running until Ctrl-C, and print a node's web address
    #[arg(long)]
    keep_running: bool,
    /// Where to write the proof, the report and the nodes' files [default: a new temporary directory]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// The first port; each node takes two [default: free ports]
    #[arg(long)]
    base_port: Option<u16>,
    /// Run beside unmodified regtest nodes of `litecoin` or `bitcoin` [default: the built-in chain]
    #[arg(long, value_name = "CHAIN")]
    work_chain: Option<WorkChainKind>,
    /// The work chain's node [default: litecoind or bitcoind on PATH]
    #[arg(long, value_name = "FILE", requires = "work_chain")]
    node_binary: Option<PathBuf>,
}

/// Returns a function that shows the progress, and announces each stage when it starts.
fn create_display(plan: &Plan, bar: ProgressBar) -> impl FnMut(&Progress) + use<> {
    let (attack, delay) = (&plan.faults[0], plan.get_scenario().chain.confirmation_delay);
    let mut stages = vec![
        (Duration::ZERO, format!("Sending deposits. Each is credited from a verified certificate, {delay:?} after it is mined.")),
        (attack.start, "A pool with 70% of the hash rate starts a private fork, which spends its own deposits again.".into()),
        (attack.end.unwrap_or_default(), "The pool releases its fork.".into()),
    ];
    let mut next_line_time = PROGRESS_INTERVAL;
    move |progress| {
        let Some(elapsed) = progress.elapsed else { return };
        for (_, text) in stages.extract_if(.., |(start, _)| *start <= elapsed) {
            bar.suspend(|| println!("{text}"));
        }
        bar.set_message(progress.to_string());
        if !std::io::stderr().is_terminal() && elapsed >= next_line_time {
            next_line_time += PROGRESS_INTERVAL;
            eprintln!("  {progress}");
        }
    }
}

fn print_result(report: &Report, directory: &Path) -> anyhow::Result<()> {
    if !report.passed {
        println!("\n{report}; see {}", directory.join(REPORT_FILE).display());
        return Ok(());
    }
    let forks = report.faults[ATTACK].forks.as_ref().context("the report has no fork")?;
    let (wait, fork_weight) = (report.run.excess_wait_s, forks.fork_weight.max);
    println!();
    println!(
        "The fork had {fork_weight} blocks of work against the public chain's {}.",
        forks.public_weight.max
    );
    println!(
        "{} nodes refused it, the slowest after {:.0} ms, without fetching a block's body.",
        forks.refusal_count,
        forks.refusal_s.max * 1000.0
    );
    println!(
        "The {} deposits that it spent again are still final.",
        forks.double_spent_credited_count
    );
    println!(
        "All {} other deposits were credited once, {:.1} s (median) and {:.1} s (p99) beyond the delay.",
        report.credited_count, wait.p50, wait.p99
    );
    println!("Nothing credited was reverted.");
    print_proof_paths(directory)
}

pub(super) fn print_proof_paths(directory: &Path) -> anyhow::Result<()> {
    let [committee, proof] = [PROOF_COMMITTEE_FILE, PROOF_FILE].map(|name| directory.join(name));
    let executable = std::env::current_exe()?;
    println!("\nCommittee record: {}", committee.display());
    println!("Deposit proof:    {}", proof.display());
    println!("Check it offline, with no node:");
    println!(
        "  {} verify --committee {} {}",
        quote_path(&executable),
        quote_path(&committee),
        quote_path(&proof)
    );
    Ok(())
}

fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| text.to_string(), Into::into)
}

/// Returns only with an error.
async fn send_idle_traffic(manifest: &Manifest) -> anyhow::Result<()> {
    loop {
        let trace = generate_trace(&[IDLE_TRAFFIC], manifest.account_count, generate_seed())?;
        submit_trace(manifest, &trace, &mut std::io::sink()).await?;
    }
}

/// Returns the URL of a node that has refused the fork, if any. Only the pool's peers hear of it.
async fn select_page_url(manifest: &Manifest) -> anyhow::Result<&str> {
    for node in &manifest.nodes {
        let request = GetDag { height: None, limit: Some(1), allow_stale: Some(true) };
        if !Client::new(&node.rpc_url)?.call(request).await?.refused_forks.is_empty() {
            return Ok(&node.rpc_url);
        }
    }
    Ok(&manifest.nodes[0].rpc_url)
}

async fn run_demo(run: &mut Run, directory: &Path, keeps_running: bool) -> anyhow::Result<bool> {
    let mut stop_signal = Box::pin(listen_for_stop_signal()?);
    let plan = run.get_plan();
    println!("Starting {} node processes in {}", plan.nodes.len(), directory.display());
    let bar = ProgressBar::new_spinner().with_finish(indicatif::ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    let display = create_display(plan, bar);
    tokio::select! {
        () = &mut stop_signal => bail!("interrupted"),
        result = run.execute(display) => result?,
    }
    run.write_output()?;
    let report = check_run(&[directory.to_owned()], directory)?;
    print_result(&report, directory)?;
    if keeps_running {
        let url = select_page_url(&run.get_network().manifest).await?;
        println!("\nA node's web page and JSON-RPC: {url}/");
        println!("The network keeps running. Ctrl-C stops it.");
        tokio::select! {
            () = stop_signal => {}
            result = send_idle_traffic(&run.get_network().manifest) => result?,
        }
    }
    Ok(report.passed)
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let directory = match arguments.output_directory {
        Some(directory) => std::path::absolute(directory)?,
        None => tempfile::Builder::new().prefix("pawl-demo-").tempdir()?.keep(),
    };
    if let Some(chain) = arguments.work_chain.map(WorkChain::from) {
        let binary = chain.resolve_binary(arguments.node_binary.as_deref())?;
        super::work_chain_demo::run_demo(
            chain,
            binary,
            &directory,
            arguments.base_port,
            arguments.keep_running,
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut run = Run::prepare(RunOptions {
        scenario: Scenario::parse_toml(SCENARIO, &[])?,
        seed: generate_seed(),
        hosts: Hosts::load(None)?,
        host_index: 0,
        start_unix_ms: None,
        base_port: arguments.base_port,
        network_directory: directory.join("network"),
        output_directory: directory.clone(),
        writes_digests: false,
        max_output_bytes: None,
        node_binary: None,
    })?;
    let result = run_to_completion(run_demo(&mut run, &directory, arguments.keep_running));
    run.stop_nodes();
    run.remove_chain_data()?;
    Ok(if result? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
