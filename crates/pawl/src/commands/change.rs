//! `pawl change`.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Announcement, PROTOCOL_VERSION, Parameters};
use pawl_node::{read_change_file, read_genesis_file};
use serde_json::{Value, json};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a change file for the newest protocol version, and print its hash
    New {
        #[command(flatten)]
        files: Files,
        /// A parameter as the genesis file names it, such as confirmation_delay_ms=60000. Repeatable
        #[arg(long = "set", value_name = "NAME=VALUE")]
        assignments: Vec<String>,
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
    let genesis = read_genesis_file(&files.genesis_file)?;
    let committee = pawl_audit::read_committee(&files.committee)?;
    let (record, chain_id) = (committee.get_record(), genesis.compute_chain_id());
    ensure!(
        record.chain_id == chain_id,
        "--committee is for chain {}, --genesis-file for {chain_id}",
        record.chain_id
    );
    let parameters = record.parameters.unwrap_or(genesis.parameters);
    let current = Announcement { version: record.version, parameters };
    let change = match &command {
        Command::New { assignments, .. } => {
            let revision = parameters.revision.saturating_add((record.version > 1).into());
            let parameters = assign_parameters(Parameters { revision, ..parameters }, assignments)?;
            Announcement { version: PROTOCOL_VERSION, parameters }
        }
        Command::Check(_) => read_change_file(&files.change_file)?,
    };
    change.check_succession(current.version, &current.parameters)?;
    if let Command::New { .. } = command {
        let path = &files.change_file;
        write_change_file(path, &change)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    print_differences("", &json!(current), &json!(change));
    println!("{}", change.compute_hash(&chain_id));
    Ok(ExitCode::SUCCESS)
}

fn write_change_file(path: &Path, change: &Announcement) -> Result<()> {
    Ok(writeln!(File::create_new(path)?, "{}", serde_json::to_string_pretty(change)?)?)
}

fn assign_parameters(parameters: Parameters, assignments: &[String]) -> Result<Parameters> {
    let mut fields = json!(parameters);
    for assignment in assignments {
        let describe = |reason| format!("--set {assignment}: {reason}");
        let (name, text) =
            assignment.split_once('=').with_context(|| describe("expected NAME=VALUE"))?;
        let number: u64 = text.parse().with_context(|| describe("expected an unsigned integer"))?;
        let field = fields.pointer_mut(&format!("/{}", name.replace('.', "/")));
        let field = field
            .filter(|field| !field.is_object())
            .with_context(|| describe("unknown parameter"))?;
        *field = if field.is_string() { number.to_string().into() } else { number.into() };
    }
    serde_json::from_value(fields).context("--set")
}

fn print_differences(name: &str, old: &Value, new: &Value) {
    match old.as_object() {
        Some(fields) => {
            fields.iter().for_each(|(name, old)| print_differences(name, old, &new[name]))
        }
        None if old != new => eprintln!("{name}: {old} -> {new}"),
        None => {}
    }
}
