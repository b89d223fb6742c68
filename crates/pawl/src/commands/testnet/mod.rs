//! `pawl testnet`.

use std::{path::PathBuf, process::ExitCode};

mod check;
mod init;
mod load;
mod run;
mod trace;
mod up;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the genesis, keys, guards, configs and manifest of a network
    Init(init::Arguments),
    /// Run this host's nodes, each as its own process, until Ctrl-C
    Up(up::Arguments),
    /// Sign and submit a trace of transfers, or generated traffic, open-loop
    Load(load::Arguments),
    /// Run a scenario on real processes and check the promises
    Run(run::Arguments),
    /// Merge and check the outputs of a scenario's hosts
    Check(check::Arguments),
    /// Write a scenario's traffic as a trace
    Trace(trace::Arguments),
    /// Run one node of a scenario; started by `run`
    #[command(hide = true)]
    ScenarioNode { network_directory: PathBuf, node_index: usize },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Init(arguments) => init::run(arguments),
        Command::Up(arguments) => up::run(arguments),
        Command::Load(arguments) => load::run(arguments),
        Command::Run(arguments) => run::run(arguments),
        Command::Trace(arguments) => trace::run(arguments),
        Command::Check(arguments) => check::run(arguments),
        Command::ScenarioNode { network_directory, node_index } => {
            pawl_testnet::node::run_scenario_node(&network_directory, node_index)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}
