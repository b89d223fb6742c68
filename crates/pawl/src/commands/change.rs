//! `pawl change`.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Announcement, PROTOCOL_VERSION, Parameters, ProtocolVersion};
use pawl_node::{AnyGenesis, read_any_genesis_file, read_change_file};

use crate::parameter_assignment::{assign_parameters, format_field, list_fields};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a change file, and print its hash
    New {
        #[command(flatten)]
        files: Files,
        /// A parameter as the genesis file names it, such as confirmation_delay=90s. Repeatable
        #[arg(long = "set", value_name = "NAME=VALUE")]
        assignments: Vec<String>,
        /// The version that the chain changes to [default: the newest, or 2 from version 1]
        #[arg(long, value_parser = clap::value_parser!(u16).range(2..=i64::from(PROTOCOL_VERSION)))]
        protocol_version: Option<u16>,
    },
    /// Validate a change file, list what it changes, and print its hash
    Check(Files),
}

#[derive(clap::Args)]
struct Files {
    change_file: PathBuf,
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    genesis_file: PathBuf,
    /// The current committee record, as pawl_getCommittee returns it
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
}

pub fn run(Arguments { command }: Arguments) -> Result<ExitCode> {
    let (Command::New { files, .. } | Command::Check(files)) = &command;
    let (chain_id, genesis_parameters) = match read_any_genesis_file(&files.genesis_file)? {
        AnyGenesis::Builtin(genesis) => (genesis.compute_chain_id(), genesis.parameters),
        AnyGenesis::Bitcoin(genesis) => (genesis.compute_chain_id(), genesis.parameters),
    };
    let committee = pawl_audit::read_committee(&files.committee)?;
    let record = committee.get_record();
    ensure!(
        record.chain_id == chain_id,
        "--committee is for chain {}, --genesis-file for {chain_id}",
        record.chain_id
    );
    let parameters = record.parameters.unwrap_or(genesis_parameters);
    let current = Announcement { version: record.version, parameters };
    let change = match &command {
        Command::New { assignments, protocol_version, .. } => {
            let revision = parameters
                .revision
                .saturating_add(ProtocolVersion(record.version).has_announcements().into());
            let newest_version = if ProtocolVersion(record.version).has_announcements() {
                PROTOCOL_VERSION
            } else {
                2
            };
            let version = protocol_version.unwrap_or(newest_version);
            let parameters = Parameters { revision, ..parameters };
            Announcement { version, parameters: assign_parameters(parameters, assignments)? }
        }
        Command::Check(_) => read_change_file(&files.change_file)?,
    };
    change.check_succession(current.version, &current.parameters)?;
    if let Command::New { .. } = command {
        let path = &files.change_file;
        write_change_file(path, &change)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    print_differences(&current, &change);
    println!("{}", change.compute_hash(&chain_id));
    Ok(ExitCode::SUCCESS)
}

fn write_change_file(path: &Path, change: &Announcement) -> Result<()> {
    Ok(writeln!(File::create_new(path)?, "{}", serde_json::to_string_pretty(change)?)?)
}

fn print_differences(current: &Announcement, change: &Announcement) {
    if current.version != change.version {
        eprintln!("version: {} -> {}", current.version, change.version);
    }
    let old_fields = list_fields(&current.parameters);
    for (name, new) in list_fields(&change.parameters) {
        if old_fields[&name] != new {
            eprintln!(
                "{name}: {} -> {}",
                format_field(&name, &old_fields[&name]),
                format_field(&name, &new)
            );
        }
    }
}
