//! `pawl participation`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    process::ExitCode,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use pawl_api::methods::{GetCertificates, GetCommittee};
use pawl_audit::{
    KeyParticipation, ParticipationEntry, ParticipationReport, Refusal, count_participation,
    read_committee,
};
use pawl_certificate::Amount;
use pawl_node::parse_timestamp;
use serde_json::json;

use super::verify::check_record_age;
use crate::account::NodeOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the committee records and certificates from a term on, as JSON Lines
    Export {
        #[arg(long, value_name = "TERM")]
        first_term: u64,
        /// [default: the current one, up to its newest certificate]
        #[arg(long, value_name = "TERM")]
        last_term: Option<u64>,
        #[command(flatten)]
        node: NodeOptions,
    },
    /// Verify an export offline, and print each key's participation in its whole terms
    #[command(after_help = "Exit status: 0 valid, 1 invalid, 2 unreadable input.")]
    Report(ReportArguments),
}

#[derive(clap::Args)]
struct ReportArguments {
    /// The output of `pawl participation export`
    file: PathBuf,
    /// The committee record that you trust, of any term that has a certificate in the export
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// When you saved the export and trusted the record, such as 2027-01-08T09:00:00Z. By default now
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    trusted_at: Option<SystemTime>,
    /// [default: the export's first]
    #[arg(long, value_name = "TERM")]
    first_term: Option<u64>,
    /// [default: the export's last whole term]
    #[arg(long, value_name = "TERM")]
    last_term: Option<u64>,
    /// Divide this many units by credited seats, rounding down
    #[arg(long, value_name = "AMOUNT")]
    budget: Option<Amount>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { command }: Arguments) -> Result<ExitCode> {
    match command {
        Command::Export { first_term, last_term, node } => {
            export_terms(first_term, last_term, &node)?
        }
        Command::Report(arguments) => match verify_export(&arguments) {
            Ok(report) => print_report(&report, &arguments)?,
            Err(refusal) => {
                drop(writeln!(io::stderr(), "{refusal}"));
                return Ok(refusal.get_exit_code().into());
            }
        },
    }
    Ok(ExitCode::SUCCESS)
}

#[tokio::main(flavor = "current_thread")]
async fn export_terms(first_term: u64, last_term: Option<u64>, node: &NodeOptions) -> Result<()> {
    let pool = node.create_pool()?;
    let fetch_record = async |height| {
        let result = pool.call(GetCommittee { height: Some(height) }).await;
        result.with_context(|| format!("the committee of checkpoint {height}"))
    };
    let newest_height = pool.get_status().await?.checkpoint_height;
    ensure!(newest_height > 0, "the node has no certificate");
    let mut record = fetch_record(newest_height).await?;
    let last_term = last_term.unwrap_or(record.term);
    ensure!(
        first_term <= last_term && last_term <= record.term,
        "expected --first-term <= --last-term <= {}, the term of the newest certificate",
        record.term
    );
    // The length of a term can change, so only a record shows where its predecessor ends.
    for _ in first_term..record.term {
        record = fetch_record(record.first_height.saturating_sub(1)).await?;
    }
    let mut output = BufWriter::new(io::stdout().lock());
    let mut write_entry = |entry: ParticipationEntry| -> Result<()> {
        serde_json::to_writer(&mut output, &entry)?;
        Ok(writeln!(output)?)
    };
    for term in first_term..=last_term {
        let (mut height, last_height) =
            (record.first_height, record.last_height.min(newest_height));
        write_entry(ParticipationEntry::Committee(Box::new(record.clone())))?;
        while height <= last_height {
            let page = pool.call(GetCertificates { height, limit: None }).await?;
            ensure!(!page.is_empty(), "the node returned no certificate {height}");
            for certificate in page.into_iter().take((last_height - height + 1) as usize) {
                write_entry(ParticipationEntry::Certificate(Box::new(certificate)))?;
                height += 1;
            }
        }
        if term < last_term {
            record = fetch_record(height).await?;
        }
    }
    Ok(output.flush()?)
}

fn verify_export(arguments: &ReportArguments) -> Result<ParticipationReport, Refusal> {
    let committee = read_committee(&arguments.committee)?;
    check_record_age(&committee, arguments.trusted_at)?;
    let source = arguments.file.display().to_string();
    let reader = pawl_text_file::open_text_file(&arguments.file)
        .map_err(|error| Refusal::Unreadable(format!("{source}: {error}")))?;
    let terms = (arguments.first_term, arguments.last_term);
    count_participation(&committee, terms, &source, io::BufReader::new(reader))
}

fn print_report(report: &ParticipationReport, arguments: &ReportArguments) -> Result<()> {
    let ParticipationReport { chain_id, first_term, last_term, last_checkpoint_hash, keys } =
        report;
    let total: u128 = keys.values().map(|key| u128::from(key.credited_seat_count)).sum();
    let compute_payout = |key: &KeyParticipation| {
        let product = u128::from(arguments.budget?.0) * u128::from(key.credited_seat_count);
        Some(Amount(product.checked_div(total).unwrap_or(0) as u64))
    };
    let mut output = io::stdout().lock();
    if arguments.json {
        let mut value = json!(report);
        let rows = keys.iter().map(|(public_key, key)| {
            let mut row = json!(key);
            (row["public_key"], row["payout"]) = (json!(public_key), json!(compute_payout(key)));
            row
        });
        value["keys"] = rows.collect();
        return Ok(writeln!(output, "{value:#}")?);
    }
    writeln!(output, "Chain {chain_id}")?;
    writeln!(
        output,
        "Terms {first_term} to {last_term}, ending in checkpoint {last_checkpoint_hash}\n"
    )?;
    let payout_title = if arguments.budget.is_some() { "  Payout" } else { "" };
    writeln!(
        output,
        "{:98}  Credited terms  Credited seats       In certificates{payout_title}",
        "Public key"
    )?;
    for (public_key, key) in keys {
        let terms = format!("{} of {}", key.credited_term_count, key.term_count);
        let certificates = format!("{} of {}", key.signed_certificate_count, key.certificate_count);
        let payout = compute_payout(key).map(|amount| format!("  {amount}")).unwrap_or_default();
        writeln!(
            output,
            "{public_key}  {terms:>14}  {:>14}  {certificates:>20}{payout}",
            key.credited_seat_count
        )?;
    }
    Ok(())
}
