//! `pawl verify`.

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

use pawl_audit::{Evidence, Finding, Refusal, read_committee, verify_evidence};

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 valid, 1 invalid, 2 unreadable input.")]
pub struct Arguments {
    /// The committee record that you trust, as pawl_getCommittee returns it
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// RPC results or responses, in any order: certificates, deposit proofs, checkpoints with
    /// receipts, later committee records, headers, stake tables and conflicts
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

fn verify_files(arguments: &Arguments) -> Result<Vec<Finding>, Refusal> {
    let committee = read_committee(&arguments.committee)?;
    let mut evidence = Evidence::default();
    for path in &arguments.files {
        evidence.add_file(path)?;
    }
    verify_evidence(&committee, &evidence)
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match verify_files(&arguments) {
        Ok(findings) => {
            let lines: String = findings.iter().map(|finding| format!("{finding}\n")).collect();
            // A closed pipe must not change the verdict.
            drop(writeln!(io::stdout(), "{lines}valid"));
            Ok(ExitCode::SUCCESS)
        }
        Err(refusal) => {
            drop(writeln!(io::stderr(), "{refusal}"));
            Ok(refusal.get_exit_code().into())
        }
    }
}
