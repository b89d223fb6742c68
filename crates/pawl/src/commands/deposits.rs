//! `pawl deposits`.

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use pawl_client::StreamCursor;
use pawl_deposits::{ServiceConfig, WatchList, open_database, run_service};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("recipients").required(true)))]
pub struct Arguments {
    /// The committee record that you trust. A new database starts at its first checkpoint
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// A node's RPC address. Repeat it, or separate addresses with commas, for failover
    #[arg(long = "rpc-url", value_name = "URL", required = true, value_delimiter = ',')]
    rpc_urls: Vec<String>,
    /// The deposit addresses, one per line. The file is read again whenever it changes
    #[arg(long, value_name = "FILE", group = "recipients")]
    addresses: Option<PathBuf>,
    /// Credit every transfer, whatever its recipient
    #[arg(long, group = "recipients")]
    all_addresses: bool,
    /// A SQLite file, or a postgres:// URL
    #[arg(long, env = "PAWL_DATABASE", hide_env_values = true, default_value = "deposits.sqlite")]
    database: String,
    /// Read again from the committee record's first checkpoint, for addresses that were added late
    #[arg(long)]
    rescan: bool,
    /// Exit once this checkpoint is credited
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
    /// Log a warning whenever no checkpoint has arrived for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_stall_timeout)]
    stall_timeout: Duration,
}

fn parse_stall_timeout(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration >= Duration::from_secs(1), "expected at least 1s");
    Ok(duration)
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    tracing_subscriber::fmt().with_writer(io::stderr).init();
    let committee = pawl_audit::read_committee(&arguments.committee)?;
    let watch_list = arguments.addresses.as_deref().map(WatchList::open).transpose()?;
    let config = ServiceConfig {
        rpc_urls: arguments.rpc_urls,
        initial_cursor: StreamCursor::from_committee(&committee),
        should_rescan: arguments.rescan,
        until_height: arguments.until_height,
        stall_timeout: arguments.stall_timeout,
    };
    run_service(&config, open_database(&arguments.database)?, watch_list, |credits| {
        let mut lines = Vec::new();
        for credit in credits {
            serde_json::to_writer(&mut lines, credit)?;
            lines.push(b'\n');
        }
        Ok(io::stdout().write_all(&lines)?)
    })?;
    Ok(ExitCode::SUCCESS)
}
