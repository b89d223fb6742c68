//! `pawl backup`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Context;
use pawl_disk::back_up_store;
use pawl_node::NodeConfig;

#[derive(clap::Args)]
#[command(
    after_help = "The copy has no key and no guard. To restore it, stop the node and put the \
                        copy in place of its data_directory."
)]
pub struct Arguments {
    /// The node's TOML file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A new or empty directory for the copy
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn run(Arguments { config, output_directory }: Arguments) -> anyhow::Result<ExitCode> {
    let data_directory = NodeConfig::load(&config)?.data_directory;
    let (source, target) = (data_directory.display(), output_directory.display());
    back_up_store(&data_directory, &output_directory)
        .with_context(|| format!("no backup of {source} was made"))?;
    eprintln!("copied {source} to {target}, and verified the copy");
    Ok(ExitCode::SUCCESS)
}
