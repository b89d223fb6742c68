//! Runs the worker on a thread of its own, so that signals and warnings never wait for it.

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use pawl_certificate::{Committee, Hash};
use pawl_client::{SecretUrl, StreamCursor};
use tokio::{
    net::TcpListener,
    runtime,
    signal::unix::{SignalKind, signal},
    sync::{oneshot, watch},
    time::timeout,
};

use crate::{
    ApiConfig, CheckpointName, Credit, DatabaseConfig, MaxUnconfirmedAmount, RecoveryConfig, Role,
    StockNode, Wallet, WalletDescriptor, WebhookConfig, metrics::Metrics,
    metrics_server::serve_metrics, watchdog::Watchdog, worker::run_worker,
};

/// How long a transaction in progress may delay the exit after a signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct ServiceConfig {
    pub rpc_urls: Vec<SecretUrl>,
    pub database: DatabaseConfig,
    /// Keeps the operator's commands across a restore. By default it is `pawl-journals`, beside a SQLite file or in
    /// the working directory.
    pub journal_directory: Option<PathBuf>,
    /// A file whose unknown addresses get the role `deposit`.
    pub address_file: Option<PathBuf>,
    /// A file whose addresses get the role `own`, unless `set-role` has chosen another.
    pub own_address_file: Option<PathBuf>,
    /// The database stores them, so every instance keeps their addresses registered.
    pub descriptors: Vec<WalletDescriptor>,
    /// Whether every unregistered address has the role `deposit`.
    pub has_wildcard: bool,
    /// Drops the indexes of `pawl_credits` until a start without this setting. An index on random
    /// keys costs one page write per row, so this makes sustained crediting several times faster. It
    /// is off because lookups by hash or recipient then scan the table. Turn it on if the service
    /// falls behind with `has_wildcard`. See `journal/throughput.md`.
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
    /// Replaces the stored limit on credits that `stock_node` has not confirmed. A database on a public
    /// Bitcoin-family network needs it.
    pub max_unconfirmed_amount: Option<MaxUnconfirmedAmount>,
    /// Replaces the stored number of confirmations that `stock_node` must show.
    pub min_confirmation_count: Option<u32>,
    pub stock_node: Option<Arc<dyn StockNode>>,
    /// A transfer to a deposit address that one of them has paid is held.
    pub wallets: Vec<Arc<dyn Wallet>>,
    pub rescan: Option<RescanRequest>,
    /// The history of the halted chains that the one of `initial_cursor` continues.
    pub recovery: Option<RecoveryConfig>,
    /// The halted network beside the same Bitcoin-family chain, and the height of its last checkpoint.
    pub previous_chain: Option<(Hash, u64)>,
    /// Moves from that network although exactly this many blocks lie between the cursor and the new anchor.
    pub accepted_skipped_block_count: Option<u64>,
    /// The checkpoints of such networks, as `export_history` has written them.
    pub previous_history_files: Vec<PathBuf>,
    /// The checkpoint after which to return, once all up to it are scanned. It is an error if some have no
    /// source, or if an address file is invalid.
    pub until_height: Option<u64>,
    /// How long the service may wait for anything before a warning is logged.
    pub stall_timeout: Duration,
    /// The `HOST:PORT` on which to serve `/metrics` and `/ready`.
    pub metrics_address: Option<String>,
    /// Fills `pawl_pending_deposits`. It is off because a node then sends each transfer up to three times. Turn
    /// it on to show customers their deposits. See `journal/pending-deposits.md`.
    pub should_track_pending: bool,
    pub api: Option<ApiConfig>,
    pub webhook: Option<WebhookConfig>,
}

impl ServiceConfig {
    /// Returns the settings of a service that has no address file, and runs until a signal.
    pub fn new(rpc_urls: Vec<SecretUrl>, database: DatabaseConfig, committee: &Committee) -> Self {
        let parameters = committee.get_record().parameters;
        Self {
            rpc_urls,
            database,
            journal_directory: None,
            address_file: None,
            own_address_file: None,
            descriptors: Vec::new(),
            has_wildcard: false,
            should_defer_indexes: false,
            initial_cursor: StreamCursor::from_committee(committee),
            initial_block_interval_ms: parameters.map_or(0, |it| it.block_interval_ms),
            start_height: None,
            pin_hash: None,
            min_confirmation_delay: None,
            max_unconfirmed_amount: None,
            min_confirmation_count: None,
            stock_node: None,
            wallets: Vec::new(),
            rescan: None,
            recovery: None,
            previous_chain: None,
            accepted_skipped_block_count: None,
            previous_history_files: Vec::new(),
            until_height: None,
            stall_timeout: Duration::from_secs(30),
            metrics_address: None,
            should_track_pending: false,
            api: None,
            webhook: None,
        }
    }

    pub(crate) fn names_own_addresses(&self) -> bool {
        self.own_address_file.is_some() || self.descriptors.iter().any(|it| it.role == Role::Own)
    }
}

/// What a rescan must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RescanRequest {
    /// Every checkpoint that the database has scanned.
    Complete,
    /// The checkpoints from this one on, which the database then covers for good.
    From(CheckpointName),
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
            result = &mut result => return result,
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
