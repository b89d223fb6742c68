//! `pawl signer`.

use std::{path::PathBuf, process::ExitCode};

use pawl_node::run_signer;

#[derive(clap::Args)]
pub struct Arguments {
    /// The signer's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_signer(&arguments.config)?;
    Ok(ExitCode::SUCCESS)
}
