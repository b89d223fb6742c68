//! The `pawl` command line. Each subcommand has one module in `commands`.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

mod account;
mod commands;

/// Stake-certified finality for a proof-of-work chain.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Credit deposits on a local network, then refuse a heavier fork that spends them again
    Demo(commands::demo::Arguments),
    /// Run one node in the foreground
    Node(commands::node::Arguments),
    /// Show a node's finality, chain and signer state
    Status(commands::status::Arguments),
    /// Credit verified deposits exactly once, into SQLite or PostgreSQL
    Deposits(commands::deposits::Arguments),
    /// Check certificates and deposit proofs offline
    Verify(commands::verify::Arguments),
    /// Create accounts, send transfers and track them
    Wallet(commands::wallet::Arguments),
    /// Create, inspect and move a signer's key and signing guard
    Key(commands::key::Arguments),
    /// Lock, unlock and inspect stake
    Stake(commands::stake::Arguments),
    /// Build the genesis file of a network from public data
    Genesis(commands::genesis::Arguments),
    /// Create, run, load and attack test networks
    Testnet(commands::testnet::Arguments),
    /// Check the promises in the deterministic simulator
    Simulate(commands::simulate::Arguments),
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
        Command::Demo(arguments) => commands::demo::run(arguments),
        Command::Node(arguments) => commands::node::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Deposits(arguments) => commands::deposits::run(arguments),
        Command::Verify(arguments) => commands::verify::run(arguments),
        Command::Wallet(arguments) => commands::wallet::run(arguments),
        Command::Key(arguments) => commands::key::run(arguments),
        Command::Stake(arguments) => commands::stake::run(arguments),
        Command::Genesis(arguments) => commands::genesis::run(arguments),
        Command::Testnet(arguments) => commands::testnet::run(arguments),
        Command::Simulate(arguments) => commands::simulate::run(arguments),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
