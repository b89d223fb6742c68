//! `pawl verify`.

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

use pawl_audit::{Evidence, Finding, Refusal, read_committee, verify_evidence};
use pawl_client::StreamCursor;

const EXPIRY_WARNING: &str = "warning: the committee record is older than the trusting period, so its \
    signatures prove only what was saved within that period; check a new proof with a recent record \
    and its trusted_term";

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
    let findings = verify_evidence(&committee, &evidence)?;
    // The verdict must not depend on the clock: evidence that was saved in time stays valid.
    if findings.iter().any(|finding| matches!(finding, Finding::Certificates { .. }))
        && StreamCursor::from_committee(&committee).check_age().is_err()
    {
        drop(writeln!(io::stderr(), "{EXPIRY_WARNING}"));
    }
    Ok(findings)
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
