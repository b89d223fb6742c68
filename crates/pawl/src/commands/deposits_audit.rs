//! `pawl deposits export` and `pawl deposits reconcile`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    process::ExitCode,
    time::UNIX_EPOCH,
};

use anyhow::Result;
use pawl_bitcoin_driver::{CallError, identify_network};
use pawl_client::SecretUrl;
use pawl_deposits::{Operator, PeriodBound, TemporaryFailure};
use pawl_node::parse_timestamp;

use super::deposits_operator::{DIFFERENCE_STATUS, DatabaseArguments};
use crate::work_chain::{
    WorkNodeOptions,
    wallet_history::{read_history, read_outputs},
};

const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 the bundle is complete, 75 try again, 1 or 2 an error.")]
pub struct ExportArguments {
    /// The committee record that the bundle's verifier trusts, of any term
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// A node's RPC address. Repeat it, or separate addresses with commas, for failover
    #[arg(long = "rpc-url", value_name = "URL", env = "PAWL_RPC_URL", hide_env_values = true)]
    #[arg(required = true, value_delimiter = ',')]
    rpc_urls: Vec<SecretUrl>,
    /// The first checkpoint height, UTC date or time of the period. By default the database's first
    #[arg(long, value_name = "HEIGHT|DATE|TIME", value_parser = parse_bound)]
    from: Option<PeriodBound>,
    /// The last one, which is included. By default the newest that the service has passed
    #[arg(long, value_name = "HEIGHT|DATE|TIME", value_parser = parse_bound)]
    to: Option<PeriodBound>,
    #[command(flatten)]
    database: DatabaseArguments,
}

/// A date stands for its whole day, and a time without a fraction for its whole second.
fn parse_bound(text: &str) -> Result<PeriodBound, String> {
    if let Ok(height) = text.parse::<i64>() {
        return Ok(PeriodBound::Height(
            height.try_into().map_err(|_| "expected a positive height")?,
        ));
    }
    let (time, length_ms) = match text.contains(':') {
        true => (parse_timestamp(text), if text.contains('.') { 1 } else { 1000 }),
        false => (parse_timestamp(&format!("{text}T00:00:00Z")), DAY_MS),
    };
    let time = time.map_err(|_| "expected a checkpoint height, a date such as 2027-01-31, or a time such as 2027-01-31T09:00:00Z")?;
    let first_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    Ok(PeriodBound::Time(first_ms..=first_ms + length_ms - 1))
}

pub fn export_bundle(arguments: ExportArguments) -> Result<ExitCode> {
    let ExportArguments { committee, rpc_urls, from, to, database } = arguments;
    let committee = pawl_audit::read_committee(&committee)?;
    let credit_count = database.open_operator()?.wait_for_backfill(|operator| {
        let output = BufWriter::new(io::stdout().lock());
        operator.export_bundle(&rpc_urls, &committee, [from.clone(), to.clone()], output)
    })?;
    tracing::info!(credit_count, "the bundle is complete");
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 all is explained, 3 something is not, 75 try again, 1 or 2 an error."
)]
pub struct ReconcileArguments {
    #[command(flatten)]
    node: WorkNodeOptions,
    /// A loaded wallet of that node. Repeat it for several, such as a hot and a watch-only cold one
    #[arg(long = "wallet", value_name = "NAME")]
    wallets: Vec<String>,
    /// The first block. By default the first that the database covers
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// The block after which the balance is compared. By default the newest that the service has passed
    #[arg(long, value_name = "HEIGHT")]
    height: Option<u64>,
    /// Print one JSON object, with amounts in the smallest unit
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    database: DatabaseArguments,
}

pub fn reconcile_wallets(arguments: ReconcileArguments) -> Result<ExitCode> {
    let mut operator = arguments.database.open_operator()?;
    let blocks = operator.select_blocks(arguments.from_height, arguments.height)?;
    let client = arguments.node.create_client()?;
    let mut wallets =
        Vec::from_iter(arguments.wallets.iter().map(|name| client.select_wallet(name)));
    wallets.extend(wallets.is_empty().then(|| client.clone()));
    let runtime = tokio::runtime::Runtime::new()?;
    let create_statement = |operator: &mut Operator| {
        let network = runtime.block_on(identify_network(&client))?;
        let history = runtime.block_on(read_history(wallets.clone(), network, &blocks))?;
        operator.reconcile_wallet(network, &blocks, &history, |it| {
            runtime.block_on(read_outputs(&wallets, &it))
        })
    };
    let statement = operator.wait_for_backfill(create_statement).map_err(|error| {
        match error.downcast_ref() {
            Some(CallError::Unavailable(_)) => TemporaryFailure(format!("{error:#}")).into(),
            _ => error,
        }
    })?;
    let mut output = BufWriter::new(io::stdout().lock());
    match arguments.json {
        true => writeln!(output, "{}", serde_json::to_string(&statement)?)?,
        false => write!(output, "{statement}")?,
    }
    output.flush()?;
    Ok(if statement.unexplained.is_empty() { ExitCode::SUCCESS } else { DIFFERENCE_STATUS.into() })
}

#[test]
fn bound_covers_its_whole_day_or_second() {
    let start_ms = 1_798_761_600_000;
    for (text, expected) in [
        ("17", PeriodBound::Height(17)),
        ("2027-01-01", PeriodBound::Time(start_ms..=start_ms + DAY_MS - 1)),
        ("2027-01-01T02:00:00+02:00", PeriodBound::Time(start_ms..=start_ms + 999)),
        ("2027-01-01T00:00:00.5Z", PeriodBound::Time(start_ms + 500..=start_ms + 500)),
    ] {
        assert_eq!(parse_bound(text), Ok(expected));
    }
    for text in ["-1", "", "2027-02-30", "yesterday", "18446744073709551615"] {
        assert!(parse_bound(text).is_err(), "{text}");
    }
}
