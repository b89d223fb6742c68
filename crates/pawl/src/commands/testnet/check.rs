//! `pawl testnet check`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use pawl_testnet::report::{REPORT_FILE, check_run};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of each host of one run
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// Where to write the report [default: the first DIR]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

/// Checks a run, prints its summary, and returns success only if it passed.
pub fn check_directories(
    directories: &[PathBuf],
    report_directory: &Path,
) -> anyhow::Result<ExitCode> {
    let report = check_run(directories, report_directory)?;
    println!("{report}; see {}", report_directory.join(REPORT_FILE).display());
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn run(Arguments { directories, output_directory }: Arguments) -> anyhow::Result<ExitCode> {
    check_directories(&directories, output_directory.as_ref().unwrap_or(&directories[0]))
}
