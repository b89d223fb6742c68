//! `pawl testnet load`.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::ensure;
use pawl_testnet::{
    files::create_file,
    load::submit_trace,
    manifest::Manifest,
    process::run_to_completion,
    trace::{Phase, generate_trace, read_trace},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a running network
    directory: PathBuf,
    /// JSON Lines of transfers, sorted by time [default: Zipf traffic with bursts]
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Where to write one JSON line per transfer [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Mean transfers per second of generated traffic
    #[arg(long, default_value_t = 11.1, conflicts_with = "trace")]
    rate: f64,
    /// How long generated traffic lasts
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration, conflicts_with = "trace")]
    duration: Duration,
    /// Determines generated traffic
    #[arg(long, default_value_t = 1, conflicts_with = "trace")]
    seed: u64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let manifest = Manifest::load(&arguments.directory)?;
    ensure!(
        manifest.work_chain.is_none(),
        "this network has no test accounts; pay with the wallet at the first node's work_chain_rpc_url"
    );
    let trace = match &arguments.trace {
        Some(path) => {
            let output = arguments.output.as_ref().and_then(|output| output.canonicalize().ok());
            let trace = read_trace(path, manifest.account_count)?;
            ensure!(
                output.is_none() || output != path.canonicalize().ok(),
                "--output would overwrite --trace"
            );
            trace
        }
        None => {
            let Arguments { duration: end, rate: transfers_per_s, .. } = arguments;
            let phase = Phase { start: Duration::ZERO, end, transfers_per_s };
            generate_trace(&[phase], manifest.account_count, arguments.seed)?
        }
    };
    let mut output: Box<dyn std::io::Write> = match &arguments.output {
        Some(path) => Box::new(create_file(path)?),
        None => Box::new(std::io::stdout()),
    };
    let summary = run_to_completion(submit_trace(&manifest, &trace, &mut output))?;
    eprintln!(
        "{} of {} transfers accepted, the slowest {:.3} s after its scheduled time",
        summary.accepted_count,
        trace.len(),
        summary.max_acceptance_time.as_secs_f64()
    );
    if let Some(error) = &summary.first_error {
        eprintln!("first refusal, which also blocks its sender's later nonces: {error}");
    }
    ensure!(summary.accepted_count > 0 || trace.is_empty(), "no transfer was accepted");
    Ok(ExitCode::SUCCESS)
}
