//! Runs the worker on a thread of its own, so that signals and warnings never wait for it.

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use pawl_api::Deposit;
use pawl_certificate::{Address, Hash};
use pawl_client::{SecretUrl, StreamCursor};
use tokio::{
    net::TcpListener,
    runtime,
    signal::unix::{SignalKind, signal},
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use crate::{
    RecoveryConfig, failure::MissingRowsError, metrics::Metrics, metrics_server::serve_metrics,
    watchdog::Watchdog, worker::run_worker,
};

/// How long a transaction in progress may delay the exit after a signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the exit waits for a scrape that shows missing rows.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(65);
/// The time in which the response to that scrape is sent.
const RESPONSE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct ServiceConfig {
    pub rpc_urls: Vec<SecretUrl>,
    /// A `postgres://` URL, or the path of a SQLite file.
    pub database: SecretUrl,
    /// The PostgreSQL schema of the tables. By default `search_path` selects it.
    pub schema: Option<String>,
    /// The file of addresses to watch. Without one, every transfer is credited.
    pub address_file: Option<PathBuf>,
    /// Whether to stop watching the addresses that `address_file` lacks at the start.
    pub should_prune_addresses: bool,
    /// Drops the indexes of `pawl_credits` until a start without this setting. An index on random
    /// keys costs one page write per row, so this makes sustained crediting several times faster. It
    /// is off because lookups by hash or recipient then scan the table. Turn it on if the service
    /// falls behind without an `address_file`. See `journal/crediting-throughput.md`.
    pub should_defer_indexes: bool,
    /// The start of the trusted record's term. It authenticates every earlier position.
    pub initial_cursor: StreamCursor,
    /// The mean time between blocks in the record of `initial_cursor`, or 0 if it has none.
    pub initial_block_interval_ms: u64,
    /// The first checkpoint that a new database credits. By default it skips no deposit.
    pub start_height: Option<u64>,
    /// Restarts the trusting period of the cursor with this hash, after a pause of finality.
    pub pin_hash: Option<Hash>,
    /// Replaces the stored least confirmation delay. The service fails at a term with a shorter one.
    pub min_confirmation_delay: Option<Duration>,
    pub rescan: Option<RescanRequest>,
    /// Continues although exactly this many missing rows have not been written again.
    pub accepted_missing_row_count: Option<u64>,
    /// The transaction hash and output index of each ambiguous transfer that the operator declares internal.
    pub accepted_internal_transfers: Vec<(Hash, u32)>,
    /// Pruned addresses that are not the operator's, so that their transfers are credits.
    pub external_senders: Vec<Address>,
    /// The senders whose credits the operator has reversed, so that a rescan may write their earlier deposits.
    pub reversed_senders: Vec<Address>,
    /// The history of the halted chains that the one of `initial_cursor` continues.
    pub recovery: Option<RecoveryConfig>,
    /// The halted network beside the same Bitcoin-family chain, and the height of its last checkpoint.
    pub previous_chain: Option<(Hash, u64)>,
    /// The checkpoint after which to return, once no rescan is pending.
    pub until_height: Option<u64>,
    /// How long the service may wait for anything before a warning is logged.
    pub stall_timeout: Duration,
    /// The `HOST:PORT` on which to serve `/metrics` and `/ready`.
    pub metrics_address: Option<String>,
}

impl ServiceConfig {
    /// Only a complete rescan can write every missing row again.
    pub(crate) fn is_repair(&self) -> bool {
        self.rescan == Some(RescanRequest::Complete)
    }
}

/// A new row of `pawl_credits`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Credit {
    #[serde(flatten)]
    pub deposit: Deposit,
    /// The recipient as the address file has it, if that is in the format of a Bitcoin-family chain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

/// What a rescan must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RescanRequest {
    /// Every checkpoint that the database has scanned.
    Complete,
    FromHeight(u64),
}

/// Credits deposits until `until_height`, SIGINT or SIGTERM, and passes each group of new credits
/// to `report_credits` after its commit.
///
/// Blocks the calling thread, which must not be within an asynchronous runtime. A thread that the
/// database blocks may outlive the call; exiting the process rolls its transaction back.
pub fn run_service(
    config: ServiceConfig,
    report_credits: impl FnMut(&[Credit]) -> Result<()> + Send + 'static,
) -> Result<()> {
    // The runtime's threads download while the worker writes.
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let runtime = Arc::new(runtime);
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let (watchdog, stall_timeout) = (Watchdog::default(), config.stall_timeout);
        let metrics = Arc::new(Metrics::new(stall_timeout));
        if let Some(address) = &config.metrics_address {
            let listener = (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on --metrics-address {address}"))?;
            tokio::spawn(serve_metrics(listener, metrics.clone()));
        }
        let served_metrics = config.metrics_address.is_some().then(|| metrics.clone());
        let (shutdown_sender, shutdown_receiver) = watch::channel(());
        let (result_sender, result_receiver) = oneshot::channel();
        let (worker_runtime, worker_watchdog) = (runtime.clone(), watchdog.clone());
        thread::Builder::new().name("crediting".into()).spawn(move || {
            let handle = worker_runtime.handle().clone();
            let result = run_worker(
                config,
                handle,
                worker_watchdog,
                metrics,
                shutdown_receiver,
                report_credits,
            );
            result_sender.send(result).ok();
        })?;
        let mut result = Box::pin(async { result_receiver.await.context("the worker panicked")? });
        tokio::select! {
            result = &mut result => {
                if let (Err(error), Some(metrics)) = (&result, served_metrics)
                    && let Some(MissingRowsError { count, .. }) = error.downcast_ref()
                {
                    tracing::error!("exiting after the next scrape of /metrics: {error:#}");
                    tokio::select! {
                        _ = timeout(SCRAPE_TIMEOUT, metrics.report_missing_rows(*count)) => sleep(RESPONSE_DELAY).await,
                        _ = interrupt.recv() => {}
                        _ = terminate.recv() => {}
                    }
                }
                return result;
            }
            error = watchdog.wait_for_timeout(stall_timeout) => return Err(error),
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        drop(shutdown_sender);
        timeout(SHUTDOWN_TIMEOUT, result).await.unwrap_or_else(|_| {
            tracing::warn!(
                "exiting during a blocked operation; the next start resumes from the cursor"
            );
            Ok(())
        })
    })
}
