//! `pawl status`.

use std::{
    io::{self, Write},
    process::ExitCode,
    time::{Duration, UNIX_EPOCH},
};

use pawl_api::{Status, StopSafety};
use pawl_client::{Client, SecretUrl};
use pawl_node::{config::DEFAULT_RPC_ADDRESS, format_state};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's RPC URL
    #[arg(long, value_name = "URL", env = "PAWL_RPC_URL", hide_env_values = true)]
    #[arg(default_value_t = SecretUrl::new(&format!("http://{DEFAULT_RPC_ADDRESS}")))]
    rpc_url: SecretUrl,
    /// Print the result of pawl_getStatus as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let status = runtime
        .block_on(async { Client::new(arguments.rpc_url.expose_secret())?.get_status().await })?;
    let mut output = io::stdout().lock();
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string_pretty(&status)?)?;
    } else {
        for (label, value) in list_rows(&status) {
            // The node chooses the reasons, so they must not reach the terminal as control codes.
            writeln!(output, "{label:<13}{}", value.replace(char::is_control, " "))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn list_rows(status: &Status) -> Vec<(&'static str, String)> {
    let age = humantime::format_duration(Duration::from_secs(status.checkpoint_age_ms / 1000));
    let delay = humantime::format_duration(Duration::from_millis(status.confirmation_delay_ms));
    let mut rows = vec![
        ("Finality", format!("{}: {}", format_state(status.finality), status.reason)),
        ("Checkpoint", format!("{}, {age} ago, term {}", status.checkpoint_height, status.term)),
        ("Final block", format!("{} {}", status.finalized_height, status.finalized_hash)),
        ("Tip", format!("{} {}", status.tip_height, status.tip_hash)),
        ("Unfinalized", format!("{} blocks, delay {delay}", status.unfinalized_block_count)),
        ("Pending", format!("{} transactions", status.pending_transaction_count)),
        ("Peers", status.peer_count.to_string()),
        ("Chain id", status.chain_id.to_string()),
    ];
    rows.extend(
        status.is_defending.then(|| ("Defense", "active against a censoring miner".into())),
    );
    rows.extend(status.pruning_blocked_reason.clone().map(|reason| ("Pruning", reason)));
    rows.extend(status.work_chain.iter().flat_map(super::work_chain_rows::list_work_chain_rows));
    rows.extend(status.required_block.map(|hash| ("Required", hash.to_string())));
    rows.extend(status.changes.iter().map(|change| {
        let seats =
            change.approving_seats.map(|seats| format!(", {seats} seats")).unwrap_or_default();
        (
            "Change",
            format!("{} {}{seats}: {}", change.hash, format_state(change.state), change.reason),
        )
    }));
    if let Some(signer) = &status.signer {
        let reason = signer.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
        let can_stop = match signer.stop_safety {
            _ if signer.can_stop => "yes",
            StopSafety::Unsafe => "no: finality could pause",
            _ => "unknown: this node lacks recent evidence from the members",
        };
        rows.extend([
            ("Signer", format!("{}{reason}", format_state(signer.state))),
            ("Public key", signer.public_key.to_string()),
            ("Seats", format!("{} held, {} reachable", signer.seats, signer.reachable_seats)),
            ("Can stop", can_stop.into()),
            ("Last signed", format!("checkpoint {}", signer.last_signed_height)),
        ]);
        rows.extend(signer.stake_end_time_ms.map(|time_ms| {
            // A lock time has 32 bits.
            let time = UNIX_EPOCH + Duration::from_secs((time_ms / 1000).min(u32::MAX.into()));
            let time = humantime::format_rfc3339_seconds(time);
            ("Stake ends", format!("{time}; lock other coins before then"))
        }));
    }
    rows
}
