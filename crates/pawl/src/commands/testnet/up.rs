//! `pawl testnet up`.

use std::{path::PathBuf, process::ExitCode};

use pawl_testnet::{launcher::run_network, process::run_to_completion};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `pawl testnet init` wrote
    directory: PathBuf,
    /// This host's line in the hosts file, from 0 [default: the nodes with this machine's addresses]
    #[arg(long)]
    host_index: Option<usize>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_to_completion(run_network(&arguments.directory, arguments.host_index))?;
    Ok(ExitCode::SUCCESS)
}
