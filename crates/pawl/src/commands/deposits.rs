//! `pawl deposits`.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Context;
use pawl_certificate::{Address, Hash};
use pawl_client::{SecretUrl, StreamCursor, StreamError};
use pawl_deposits::{
    RecoveryConfig, RescanRequest, ServiceConfig, is_temporary_failure, run_service,
};
use pawl_node::recovery::read_first_chain_id;

use super::credit_output::CreditOutput;

/// `EX_TEMPFAIL` of sysexits.h.
const TEMPORARY_FAILURE_STATUS: u8 = 75;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 stopped, 75 restart it, 1 or 2 it needs a person.")]
#[command(group(clap::ArgGroup::new("recipients").required(true)))]
pub struct Arguments {
    /// The committee record that you trust
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// Let a new database skip the deposits below this checkpoint. By default it skips none
    #[arg(long, value_name = "HEIGHT")]
    start_height: Option<u64>,
    /// Trust the expired cursor or record with this hash again. Only for a long pause of finality
    #[arg(long, value_name = "HASH")]
    pin: Option<Hash>,
    /// Exit at a term with a shorter confirmation delay. The database stores it. By default, the
    /// greater of the stored one and the committee record's
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    min_confirmation_delay: Option<Duration>,
    /// A node's RPC address. Repeat it, or separate addresses with commas, for failover
    #[arg(long = "rpc-url", value_name = "URL", required = true, value_delimiter = ',')]
    rpc_urls: Vec<SecretUrl>,
    /// The deposit addresses, one per line. The file is read again whenever it changes
    #[arg(long, value_name = "FILE", group = "recipients")]
    addresses: Option<PathBuf>,
    /// Credit every transfer, whatever its recipient
    #[arg(long, group = "recipients")]
    all_addresses: bool,
    /// Stop watching the addresses that the database has and the file lacks
    #[arg(long, conflicts_with = "all_addresses")]
    prune_addresses: bool,
    /// Credit faster, without the indexes by hash and by recipient. A start without it builds them
    #[arg(long, conflicts_with_all = ["addresses", "rescan", "rescan_from", "recovery_history"])]
    defer_indexes: bool,
    /// A SQLite file, or a postgres:// URL
    #[arg(long, env = "PAWL_DATABASE", hide_env_values = true, default_value = "deposits.sqlite")]
    database: SecretUrl,
    /// The PostgreSQL schema of the tables. By default search_path selects it
    #[arg(long, value_name = "NAME")]
    schema: Option<String>,
    /// Read every checkpoint of the database again, and write the rows that it lacks
    #[arg(long)]
    rescan: bool,
    /// As --rescan, but from this checkpoint or an earlier one
    #[arg(long, value_name = "HEIGHT")]
    rescan_from: Option<u64>,
    /// Continue although --rescan has not written exactly this many missing rows again
    #[arg(long, value_name = "COUNT")]
    accept_missing_rows: Option<u64>,
    /// Record these transfers, which an error has listed, as internal
    #[arg(long, value_name = "HASH:INDEX", num_args = 1.., value_parser = parse_transfer_key)]
    accept_internal_transfers: Vec<(Hash, u32)>,
    /// Credit the transfers from these pruned addresses, which are not yours
    #[arg(long, value_name = "ADDRESS", num_args = 1..)]
    external_senders: Vec<Address>,
    /// Confirm that you have reversed the credits from these addresses, which were listed late
    #[arg(long, value_name = "ADDRESS", num_args = 1..)]
    reversed_senders: Vec<Address>,
    /// The history.jsonl of `pawl genesis recover`. It moves the database to the recovered chain of
    /// --committee, and a new database or a rescan reads it too
    #[arg(long, value_name = "FILE")]
    recovery_history: Option<PathBuf>,
    /// Move it although exactly this many of its credits and internal transfers are not on that history
    #[arg(long, value_name = "COUNT", requires = "recovery_history")]
    accept_lost_credits: Option<u64>,
    /// The halted chain and the checkpoint at which the database started, if release 0.2.0 moved it
    #[arg(long, value_name = "CHAIN_ID:HEIGHT", requires = "recovery_history", value_parser = parse_history_start)]
    history_start: Option<(Hash, u64)>,
    /// Beside a Bitcoin-family chain, move the database from this halted network, whose last checkpoint
    /// has this height, to the recovered network of --committee
    #[arg(long, value_name = "CHAIN_ID:HEIGHT", conflicts_with = "recovery_history", value_parser = parse_history_start)]
    previous_chain: Option<(Hash, u64)>,
    /// Exit once this checkpoint is credited, and any rescan is complete
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
    /// Log a warning whenever the nodes or the database delay crediting for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_stall_timeout)]
    stall_timeout: Duration,
    /// Serve /metrics and /ready on this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
}

fn parse_stall_timeout(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration >= Duration::from_secs(1), "expected at least 1s");
    Ok(duration)
}

fn parse_history_start(text: &str) -> anyhow::Result<(Hash, u64)> {
    let (chain_id, height) = text.split_once(':').context("expected CHAIN_ID:HEIGHT")?;
    Ok((chain_id.parse().map_err(anyhow::Error::msg)?, height.parse()?))
}

fn parse_transfer_key(text: &str) -> anyhow::Result<(Hash, u32)> {
    let (hash, output_index) = text.split_once(':').context("expected HASH:INDEX")?;
    Ok((hash.parse().map_err(anyhow::Error::msg)?, output_index.parse()?))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    pawl_node::initialize_logging(&Default::default());
    let committee = pawl_audit::read_committee(&arguments.committee)?;
    let first_chain_id =
        arguments.recovery_history.as_deref().map(read_first_chain_id).transpose()?.flatten();
    let config = ServiceConfig {
        rpc_urls: arguments.rpc_urls,
        initial_cursor: StreamCursor::from_committee(&committee),
        initial_block_interval_ms: committee
            .get_record()
            .parameters
            .map_or(0, |it| it.block_interval_ms),
        pin_hash: arguments.pin,
        min_confirmation_delay: arguments.min_confirmation_delay,
        start_height: arguments.start_height,
        accepted_missing_row_count: arguments.accept_missing_rows,
        accepted_internal_transfers: arguments.accept_internal_transfers,
        external_senders: arguments.external_senders,
        reversed_senders: arguments.reversed_senders,
        metrics_address: arguments.metrics_address,
        database: arguments.database,
        schema: arguments.schema,
        address_file: arguments.addresses,
        should_prune_addresses: arguments.prune_addresses,
        should_defer_indexes: arguments.defer_indexes,
        rescan: (arguments.rescan_from.map(RescanRequest::FromHeight))
            .or(arguments.rescan.then_some(RescanRequest::Complete)),
        recovery: arguments.recovery_history.map(|history_file| RecoveryConfig {
            history_file,
            first_chain_id,
            accepted_lost_credit_count: arguments.accept_lost_credits,
            history_start: arguments.history_start,
        }),
        previous_chain: arguments.previous_chain,
        until_height: arguments.until_height,
        stall_timeout: arguments.stall_timeout,
    };
    let output = CreditOutput::new();
    let service_output = output.clone();
    let result = run_service(config, move |credits| {
        service_output.print_credits(credits);
        Ok(())
    });
    if result.is_ok() && arguments.until_height.is_some() {
        output.wait_for_reader()?;
    }
    output.flush_before_exit();
    match result {
        Err(error) if is_temporary_failure(&error) => {
            crate::report_error(&error);
            Ok(TEMPORARY_FAILURE_STATUS.into())
        }
        result => result.map(|()| ExitCode::SUCCESS).map_err(name_option),
    }
}

/// Adds the option that resolves `error`, if there is one.
fn name_option(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(StreamError::Expired { .. }) => {
            error.context("a newer --committee or --pin is needed")
        }
        Some(StreamError::DelayTooShort { .. }) => {
            error.context("a lower --min-confirmation-delay is needed")
        }
        _ => error,
    }
}
