//! Generates a long history, and times sync, restart and queries on it with `pawl node` processes.

mod generate;
mod measure;

use std::path::PathBuf;

use clap::Parser;

const GENESIS_FILE: &str = "genesis.json";
const SOURCE_DIRECTORY: &str = "source";
/// A copy of the source from before its last two handoffs. A node on it computes their snapshots.
const SERVER_DIRECTORY: &str = "server";

#[derive(Parser)]
struct Arguments {
    /// Holds the genesis file and the nodes' data directories
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the history
    Generate(generate::Arguments),
    /// Time an empty node's sync, then its restart after SIGKILL, and queries to it
    Measure(measure::Arguments),
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory, command } = Arguments::parse();
    match command {
        Command::Generate(arguments) => generate::generate_history(&directory, &arguments),
        Command::Measure(arguments) => pawl_testnet::process::run_to_completion(
            measure::measure_history(&directory, &arguments),
        ),
    }
}
