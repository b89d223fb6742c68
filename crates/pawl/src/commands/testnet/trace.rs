//! `pawl testnet trace`.

use std::{io::Write, path::PathBuf, process::ExitCode};

use pawl_testnet::{
    files::{create_file, write_json_line},
    scenario::Scenario,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario's TOML file
    scenario: PathBuf,
    /// Where to write the trace
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The seed of the run whose traffic to write
    #[arg(long)]
    seed: u64,
    /// Replaces a value of the scenario, for example traffic.deposits_per_hour=1000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut scenario = Scenario::load(&arguments.scenario, &arguments.overrides)?;
    let trace =
        scenario.take_trace()?.map_or_else(|| scenario.generate_traffic(arguments.seed), Ok)?;
    let mut output = create_file(&arguments.output)?;
    trace.iter().try_for_each(|transfer| write_json_line(&mut output, transfer))?;
    output.flush()?;
    Ok(ExitCode::SUCCESS)
}
