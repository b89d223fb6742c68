//! `pawl verify`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    process::ExitCode,
    time::{SystemTime, UNIX_EPOCH},
};

use pawl_audit::{
    BundleReport, Evidence, Finding, InputFile, Refusal, read_committee, verify_bundle,
    verify_evidence,
};
use pawl_certificate::Committee;
use pawl_client::{StreamCursor, StreamError};
use pawl_node::parse_timestamp;

const NO_TIME_WARNING: &str = "warning: the committee record has no time, so its age is unknown; its \
    signatures prove only what was saved while its members' stake was locked";

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 valid, 1 invalid, 2 unreadable input.")]
pub struct Arguments {
    /// The committee record that you trust, as pawl_getCommittee returns it
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// When you saved the files and trusted the record, such as 2027-01-08T09:00:00Z. By default now
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    trusted_at: Option<SystemTime>,
    /// RPC results or responses, in any order: certificates, deposit proofs, checkpoints with
    /// receipts, later committee records, headers, stake tables and conflicts. Or a bundle of `pawl deposits export`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

fn verify_files(arguments: &Arguments) -> Result<(Vec<Finding>, Vec<BundleReport>), Refusal> {
    let committee = read_committee(&arguments.committee)?;
    let (mut evidence, mut reports) = (Evidence::default(), Vec::new());
    for path in &arguments.files {
        match InputFile::open(path)? {
            file if file.is_bundle => {
                reports.push(verify_bundle(&file.source, &committee, file.reader)?)
            }
            file => drop(evidence.add_input(file)?),
        }
    }
    let findings = verify_evidence(&committee, &evidence)?;
    if findings.iter().any(|finding| matches!(finding, Finding::Certificates { .. }))
        || reports.iter().any(|report| report.has_used_keys)
    {
        check_record_age(&committee, arguments.trusted_at)?;
    }
    Ok((findings, reports))
}

fn print_results(findings: &[Finding], reports: &[BundleReport]) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    findings.iter().try_for_each(|finding| writeln!(output, "{finding}"))?;
    reports.iter().try_for_each(|report| write!(output, "{report}"))?;
    writeln!(output, "valid")?;
    output.flush()
}

/// Rule F21. Members whose stake is free can sign anything.
pub(super) fn check_record_age(
    committee: &Committee,
    trusted_at: Option<SystemTime>,
) -> Result<(), Refusal> {
    if committee.get_record().time_ms == 0 {
        drop(writeln!(io::stderr(), "{NO_TIME_WARNING}"));
    }
    let time =
        trusted_at.unwrap_or_else(SystemTime::now).duration_since(UNIX_EPOCH).unwrap_or_default();
    match StreamCursor::from_committee(committee).check_age_at(time.as_millis() as u64) {
        Err(StreamError::Expired { age, trusting_period, .. }) => Err(Refusal::Invalid(format!(
            "the committee record has expired: it {} {} s old, and the trusting period is {} s; ask for the proof \
             with the trusted_term of a recent record, or give --trusted-at with the time at which you saved these files",
            if trusted_at.is_some() { "was" } else { "is" },
            age.as_secs(),
            trusting_period.as_secs()
        ))),
        _ => Ok(()),
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match verify_files(&arguments) {
        Ok((findings, reports)) => {
            // A closed pipe must not change the verdict.
            drop(print_results(&findings, &reports));
            Ok(ExitCode::SUCCESS)
        }
        Err(refusal) => {
            drop(writeln!(io::stderr(), "{refusal}"));
            Ok(refusal.get_exit_code().into())
        }
    }
}
