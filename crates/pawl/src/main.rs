//! The `pawl` command line. Each subcommand has one module in `commands`.

use std::{path::PathBuf, process::ExitCode};

use clap::{Parser, Subcommand};
use pawl_client::SecretUrl;
use pawl_node::{EXIT_FLUSH_TIMEOUT, STANDARD_ERROR};

mod account;
mod commands;
mod genesis_review;
mod parameter_assignment;
mod work_chain;

/// Stake-certified finality for a proof-of-work chain.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The Bitcoin-family chain, if it is not built in: its profile, or a genesis file that has one
    #[arg(long, global = true, value_name = "FILE", env = "PAWL_PROFILE")]
    #[arg(help_heading = "Other chains")]
    profile: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Credit deposits on a local network, then refuse a heavier fork that spends them again
    #[cfg(feature = "lab")]
    Demo(commands::demo::Arguments),
    /// Run one node in the foreground
    Node(commands::node::Arguments),
    /// Hold a signing key and its guard for one node and its standby
    Signer(commands::signer::Arguments),
    /// Show a node's finality, chain and signer state
    Status(commands::status::Arguments),
    /// Copy the data directory of a running or stopped node
    Backup(commands::backup::Arguments),
    /// Credit verified deposits exactly once, into SQLite or PostgreSQL
    Deposits(Box<commands::deposits::Arguments>),
    /// Check certificates and deposit proofs offline
    Verify(commands::verify::Arguments),
    /// Create accounts, send transfers and track them
    Wallet(commands::wallet::Arguments),
    /// Create, inspect and move a signer's key and signing guard
    Key(commands::key::Arguments),
    /// Lock, unlock and inspect stake
    Stake(commands::stake::Arguments),
    /// Report which keys have signed, from certificates
    Participation(commands::participation::Arguments),
    /// Build the genesis file of a network from public data
    Genesis(commands::genesis::Arguments),
    /// Print and check the profile that describes a Bitcoin-family chain
    Profile(commands::profile::Arguments),
    /// Describe a change of the protocol version or the parameters, for signers to approve
    Change(commands::change::Arguments),
    /// Create, run, load and attack test networks
    #[cfg(feature = "lab")]
    Testnet(commands::testnet::Arguments),
    /// Check the promises in the deterministic simulator
    #[cfg(feature = "lab")]
    Simulate(commands::simulate::Arguments),
}

/// Redacts each URL of the command line that `message` quotes, as after a misplaced argument.
fn redact_url_arguments(mut message: String) -> String {
    for argument in std::env::args_os() {
        let argument = argument.to_string_lossy();
        let option = argument.strip_prefix("--").and_then(|option| option.split_once('='));
        let value = option.map_or(&*argument, |(_name, value)| value);
        if value.contains("://") {
            let url = SecretUrl::new(value);
            message = message.replace(value, &url.to_string());
        }
    }
    message
}

fn report_error(error: &anyhow::Error) {
    STANDARD_ERROR.write_line(redact_url_arguments(format!("error: {error:#}")));
}

fn main() -> ExitCode {
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => {
            eprint!("{}", redact_url_arguments(error.to_string()));
            return ExitCode::from(2);
        }
        Err(help) => help.exit(),
    };
    let selection = arguments.profile.as_deref().map_or(Ok(()), commands::profile::select_network);
    let result = selection.and_then(|()| match arguments.command {
        #[cfg(feature = "lab")]
        Command::Demo(arguments) => commands::demo::run(arguments),
        Command::Node(arguments) => commands::node::run(arguments),
        Command::Signer(arguments) => commands::signer::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Backup(arguments) => commands::backup::run(arguments),
        Command::Deposits(arguments) => commands::deposits::run(*arguments),
        Command::Verify(arguments) => commands::verify::run(arguments),
        Command::Wallet(arguments) => commands::wallet::run(arguments),
        Command::Key(arguments) => commands::key::run(arguments),
        Command::Stake(arguments) => commands::stake::run(arguments),
        Command::Participation(arguments) => commands::participation::run(arguments),
        Command::Genesis(arguments) => commands::genesis::run(arguments),
        Command::Profile(arguments) => commands::profile::run(arguments),
        Command::Change(arguments) => commands::change::run(arguments),
        #[cfg(feature = "lab")]
        Command::Testnet(arguments) => commands::testnet::run(arguments),
        #[cfg(feature = "lab")]
        Command::Simulate(arguments) => commands::simulate::run(arguments),
    });
    let exit_code = result.unwrap_or_else(|error| {
        report_error(&error);
        account::Failure::get_exit_code(&error)
    });
    STANDARD_ERROR.flush_lines(EXIT_FLUSH_TIMEOUT);
    exit_code
}
