//! `pawl deposits`.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Context;
use pawl_certificate::Hash;
use pawl_client::{SecretUrl, StreamError};
use pawl_deposits::{
    CheckpointName, MaxUnconfirmedAmount, RecoveryConfig, RescanRequest, ServiceConfig,
    is_temporary_failure, run_service,
};
use pawl_node::recovery::read_first_chain_id;

use super::{
    credit_output::CreditOutput,
    deposits_interfaces::{DescriptorArguments, InterfaceArguments},
    deposits_operator::{Command, DatabaseArguments, run_command},
};
use crate::work_chain::{stock_node::StockNodeOptions, wallet_payments::WalletOptions};

/// `EX_TEMPFAIL` of sysexits.h.
const TEMPORARY_FAILURE_STATUS: u8 = 75;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 stopped, 75 restart it, 1 or 2 it needs a person.")]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The committee record that you trust
    #[arg(long, value_name = "FILE", required = true)]
    committee: Option<PathBuf>,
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
    /// Beside a Bitcoin-family chain, the most that may be credited without the confirmations of a stock
    /// node, in the smallest unit. The database stores it, and a new one on a public network needs it
    #[arg(long, value_name = "AMOUNT|unlimited")]
    max_unconfirmed_amount: Option<MaxUnconfirmedAmount>,
    /// The confirmations after which a credit no longer counts against that limit. The database stores it
    #[arg(long, value_name = "COUNT")]
    min_confirmation_count: Option<u32>,
    #[command(flatten)]
    stock_node: StockNodeOptions,
    #[command(flatten)]
    wallets: WalletOptions,
    /// A node's RPC address. Repeat it, or separate addresses with commas, for failover
    #[arg(long = "rpc-url", value_name = "URL", required = true, value_delimiter = ',')]
    rpc_urls: Vec<SecretUrl>,
    /// Your customers' deposit addresses, one per line. The file is read again whenever it changes
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    /// Your hot, cold and change addresses, which are never credited. Required beside a Bitcoin-family
    /// chain unless a descriptor has them, and may be empty
    #[arg(long, value_name = "FILE")]
    own_addresses: Option<PathBuf>,
    #[command(flatten)]
    descriptors: DescriptorArguments,
    /// Treat every unregistered address as a deposit address
    #[arg(long, conflicts_with_all = ["addresses", "descriptor"])]
    all_addresses: bool,
    /// Credit faster, without the indexes by hash and by recipient. A start without it builds them
    #[arg(long, requires = "all_addresses", conflicts_with_all = ["addresses", "rescan", "rescan_from", "recovery_history"])]
    defer_indexes: bool,
    #[command(flatten)]
    database: DatabaseArguments,
    /// Keeps confirmed commands across a restore or a failover. By default pawl-journals, beside a SQLite
    /// file or in the working directory
    #[arg(long, value_name = "DIRECTORY")]
    journal_directory: Option<PathBuf>,
    /// Read every checkpoint of the database again, and write the rows that it lacks
    #[arg(long)]
    rescan: bool,
    /// As --rescan, but from this checkpoint, which may precede the database's first
    #[arg(long, value_name = "[CHAIN_ID:]HEIGHT")]
    rescan_from: Option<CheckpointName>,
    /// The history.jsonl of `pawl genesis recover`. It moves the database to the recovered chain of
    /// --committee, and is the source of every later scan of the halted chains
    #[arg(long, value_name = "FILE")]
    recovery_history: Option<PathBuf>,
    /// Move it although exactly this many of its credits and internal transfers are not on that history
    #[arg(long, value_name = "COUNT", requires = "recovery_history")]
    accept_lost_credits: Option<u64>,
    /// Beside a Bitcoin-family chain, move the database from this halted network, whose last checkpoint
    /// has this height, to the recovered network of --committee
    #[arg(long, value_name = "CHAIN_ID:HEIGHT", conflicts_with = "recovery_history", value_parser = parse_previous_chain)]
    previous_chain: Option<(Hash, u64)>,
    /// Move it although it has not read exactly this many blocks below the recovered network's anchor
    #[arg(long, value_name = "COUNT", requires = "previous_chain")]
    accept_skipped_blocks: Option<u64>,
    /// The output of `export-history` for such a network, as the source of its scans. Repeat it for several
    #[arg(long, value_name = "FILE", conflicts_with = "recovery_history")]
    previous_history: Vec<PathBuf>,
    /// Exit once this checkpoint and all earlier ones are scanned
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
    /// Log a warning whenever the nodes or the database delay crediting for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_timeout)]
    stall_timeout: Duration,
    /// List the deposits that are not final in pawl_pending_deposits, for display
    #[arg(long, conflicts_with = "defer_indexes")]
    pending_deposits: bool,
    /// Serve /metrics and /ready on this address
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    #[command(flatten)]
    interfaces: InterfaceArguments,
}

pub fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration >= Duration::from_secs(1), "expected at least 1s");
    Ok(duration)
}

fn parse_previous_chain(text: &str) -> anyhow::Result<(Hash, u64)> {
    let CheckpointName { chain_id, height } = text.parse()?;
    Ok((chain_id.context("expected CHAIN_ID:HEIGHT")?, height))
}

pub fn run(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    pawl_node::initialize_logging(&Default::default());
    let result = match arguments.command.take() {
        Some(command) => run_command(command),
        None => credit_deposits(arguments).map(|()| ExitCode::SUCCESS),
    };
    match result {
        Err(error) if is_temporary_failure(&error) => {
            crate::report_error(&error);
            Ok(TEMPORARY_FAILURE_STATUS.into())
        }
        result => result.map_err(name_option),
    }
}

fn credit_deposits(arguments: Arguments) -> anyhow::Result<()> {
    let committee = pawl_audit::read_committee(&arguments.committee.expect("clap requires it"))?;
    let first_chain_id =
        arguments.recovery_history.as_deref().map(read_first_chain_id).transpose()?.flatten();
    let config = ServiceConfig {
        pin_hash: arguments.pin,
        journal_directory: arguments.journal_directory,
        min_confirmation_delay: arguments.min_confirmation_delay,
        max_unconfirmed_amount: arguments.max_unconfirmed_amount,
        min_confirmation_count: arguments.min_confirmation_count,
        stock_node: arguments.stock_node.create_node()?,
        wallets: arguments.wallets.create_wallets()?,
        start_height: arguments.start_height,
        should_track_pending: arguments.pending_deposits,
        metrics_address: arguments.metrics_address,
        address_file: arguments.addresses,
        own_address_file: arguments.own_addresses,
        descriptors: arguments.descriptors.read_descriptors()?,
        api: arguments.interfaces.read_api_config()?,
        webhook: arguments.interfaces.read_webhook_config()?,
        has_wildcard: arguments.all_addresses,
        should_defer_indexes: arguments.defer_indexes,
        rescan: (arguments.rescan_from.map(RescanRequest::From))
            .or(arguments.rescan.then_some(RescanRequest::Complete)),
        recovery: arguments.recovery_history.map(|history_file| RecoveryConfig {
            history_file,
            first_chain_id,
            accepted_lost_credit_count: arguments.accept_lost_credits,
        }),
        previous_chain: arguments.previous_chain,
        accepted_skipped_block_count: arguments.accept_skipped_blocks,
        previous_history_files: arguments.previous_history,
        until_height: arguments.until_height,
        stall_timeout: arguments.stall_timeout,
        ..ServiceConfig::new(arguments.rpc_urls, arguments.database.into(), &committee)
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
    result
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
