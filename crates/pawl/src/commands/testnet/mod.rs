//! `pawl testnet`.

use std::process::ExitCode;

mod init;
mod load;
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
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Init(arguments) => init::run(arguments),
        Command::Up(arguments) => up::run(arguments),
        Command::Load(arguments) => load::run(arguments),
    }
}
