//! `pawl node`.

use std::{path::PathBuf, process::ExitCode};

use pawl_node::run_node;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_node(&arguments.config)?;
    Ok(ExitCode::SUCCESS)
}
