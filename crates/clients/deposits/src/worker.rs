//! Moves transfers from the verified streams into the database.
//!
//! The invariant is that every watched transfer up to the stored cursor has one row, except in the
//! range of a stored rescan. Rescans are idempotent and cursors only advance over what was written,
//! so any number of instances may run at once.

use std::{cmp::max_by_key, future::pending, path::Path, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Certificate, Hash};
use pawl_client::{DepositStream, StreamCursor, StreamError, TrustPolicy, VerifiedCheckpoint};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    Credit, ServiceConfig,
    address_file::AddressFile,
    automatic_rescan::{RescanStart, apply_rescan_start, resume_deferred_rescan},
    classification::{Scan, ScanKind},
    enforcing_node_check::EnforcingNodeCheck,
    failure::is_temporary_failure,
    metrics::Metrics,
    network_check::{NetworkCheck, UnconfirmedNetwork},
    nodes::{NoAnswer, Nodes},
    repair::require_no_missing_rows,
    row_audit::RowAudit,
    startup::{initialize_database, require_indexes_for_rescan},
    state::{State, StoredState},
    store::{RESTORE_ADVICE, Store, create_conflict_error},
    sweep_check::LateRows,
    watch_list::WatchList,
    watchdog::Watchdog,
};

/// How often the address file is examined while no checkpoint arrives, or while it is invalid.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const ADDRESS_FILE: &str = "the address file";

/// Consecutive checkpoints from one stream. Empty if only the address file has changed.
#[derive(Default)]
struct Batch {
    checkpoints: Vec<VerifiedCheckpoint>,
    is_rescan: bool,
    /// The result of `Worker::rescan_start_task`, in a batch without checkpoints.
    rescan_start: Option<RescanStart>,
    /// Whether `Worker::deferred_rescan_task` has ended, in a batch without checkpoints.
    should_resume_rescan: bool,
}

struct Worker {
    config: ServiceConfig,
    runtime: Handle,
    watchdog: Watchdog,
    metrics: Arc<Metrics>,
    enforcing_node_check: EnforcingNodeCheck,
    nodes: Nodes,
    store: Store,
    row_audit: RowAudit,
    watch_list: Option<WatchList>,
    stream: DepositStream,
    /// Runs beside `stream`, so that a rescan does not delay new deposits.
    rescan_stream: Option<DepositStream>,
    /// The stored cursor and first height, while an automatic rescan is due or pending.
    automatic_rescan_bounds: Option<(StreamCursor, u64)>,
    /// At most one task, which finds the position from which an automatic rescan can read.
    rescan_start_task: JoinSet<RescanStart>,
    /// At most one task, which waits for the nodes whose checkpoints an automatic rescan has omitted.
    deferred_rescan_task: JoinSet<()>,
    /// The greatest height that a node had reported when `stream` delivered its first checkpoint.
    initial_node_height: Option<u64>,
    /// A node can deny a recovery without proof, so each one is asked until it answers.
    recovery_checks: JoinSet<Option<Hash>>,
    /// As of the last transaction.
    rescan_request_count: u64,
    /// The state at the start, until the first checkpoint shows that a node answers.
    initial_state: Option<State>,
}

/// The history up to the stored cursor and up to the committee record is trusted, so the later of
/// them is the anchor.
fn select_anchor(config: &ServiceConfig, state: &State) -> StreamCursor {
    max_by_key(state.cursor, config.initial_cursor, |it| it.checkpoint_height)
}

/// Returns the stream after `cursor`.
fn create_stream(
    config: &ServiceConfig,
    cursor: StreamCursor,
    state: &State,
    min_confirmation_delay: Duration,
) -> Result<DepositStream> {
    let urls = Vec::from_iter(config.rpc_urls.iter().map(|url| url.expose_secret()));
    let anchor = select_anchor(config, state);
    let policy =
        TrustPolicy { anchor: Some(anchor.apply_pin(config.pin_hash)), min_confirmation_delay };
    Ok(DepositStream::with_policy(&urls, cursor.apply_pin(config.pin_hash), policy)?)
}

fn create_live_stream(config: &ServiceConfig, state: &State) -> Result<DepositStream> {
    if let Some(delay) = config.min_confirmation_delay {
        return create_stream(
            config,
            state.cursor.apply_min_confirmation_delay(delay),
            state,
            delay,
        );
    }
    // The reported delay matters only until the cursor has a minimum of its own.
    let reported_ms =
        state.cursor.min_confirmation_delay_ms.map_or(state.reported_confirmation_delay_ms, |_| 0);
    let delay_ms = config.initial_cursor.min_confirmation_delay_ms.unwrap_or(0).max(reported_ms);
    create_stream(config, state.cursor, state, Duration::from_millis(delay_ms))
}

/// Waits for the nodes if the file has addresses of a Bitcoin-family chain.
fn open_address_file(path: &Path, nodes: &Nodes) -> Result<AddressFile> {
    let (mut check, mut is_first_read) = (NetworkCheck::new(nodes.clone()), true);
    let check_texts = move |texts: &[&str]| loop {
        match check.check_addresses(texts) {
            Err(error) if is_first_read && error.is::<UnconfirmedNetwork>() => {
                tracing::warn!("crediting waits for the address list: {error:#}");
                std::thread::sleep(RELOAD_INTERVAL);
            }
            result => {
                is_first_read = false;
                return result;
            }
        }
    };
    AddressFile::open(path, Box::new(check_texts))
}

/// Runs until `until_height` and the end of any rescan, or until the sender of `shutdown` drops.
pub(crate) fn run_worker(
    config: ServiceConfig,
    runtime: Handle,
    watchdog: Watchdog,
    metrics: Arc<Metrics>,
    mut shutdown: watch::Receiver<()>,
    report_credits: impl FnMut(&[Credit]) -> Result<()>,
) -> Result<()> {
    // Refuses a bad file or URL before the database is changed.
    let nodes = Nodes::new(&config.rpc_urls, runtime.clone())?;
    nodes.report_other_chains(config.initial_cursor.chain_id);
    ensure!(
        config.previous_chain.is_none()
            || !nodes
                .fetch_networks(true)
                .is_ok_and(|networks| networks.iter().all(Option::is_none)),
        "the nodes run the built-in chain, which needs --recovery-history instead of --previous-chain"
    );
    let open_file =
        || config.address_file.as_deref().map(|it| open_address_file(it, &nodes)).transpose();
    let watch_list =
        watchdog.run_operation(ADDRESS_FILE, Duration::MAX, open_file)?.map(WatchList::new);
    Worker::start(config, nodes, watch_list, runtime, watchdog, metrics)?
        .credit_deposits(&mut shutdown, report_credits)
}

fn create_halted_chain_error(halted_chain_id: Hash) -> anyhow::Error {
    anyhow!(
        "this chain continues the halted chain {halted_chain_id}, which the database has not read; \
         add --recovery-history to credit its deposits too, or --start-height 1 to skip them"
    )
}

impl Worker {
    fn start(
        config: ServiceConfig,
        nodes: Nodes,
        mut watch_list: Option<WatchList>,
        runtime: Handle,
        watchdog: Watchdog,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        let mut store = Store::open(&config, watchdog.clone())?;
        let fetch_cursor = |height| {
            let fetch = || match config.initial_cursor {
                trusted if trusted.checkpoint_height < height => {
                    nodes.fetch_later_cursor(trusted, height)
                }
                trusted => nodes.fetch_earlier_cursor(trusted, height),
            };
            watchdog.run_operation(
                "a node that has the first checkpoint to read",
                Duration::MAX,
                fetch,
            )
        };
        let pruning_height = config.should_prune_addresses.then(|| {
            let node_height = nodes.fetch_checkpoint_height(config.initial_cursor.chain_id);
            node_height.unwrap_or(u64::MAX).min(config.until_height.unwrap_or(u64::MAX))
        });
        let state = initialize_database(
            &config,
            &mut store,
            watch_list.as_mut(),
            pruning_height,
            fetch_cursor,
        )?;
        let row_audit = RowAudit::start(&config, &mut store, &state)?;
        tracing::info!(
            after_checkpoint = state.cursor.checkpoint_height,
            address_count = watch_list.as_ref().map(WatchList::count_addresses),
            "crediting deposits"
        );
        let stream = create_live_stream(&config, &state)?;
        let mut worker = Self {
            config,
            runtime,
            watchdog,
            metrics,
            enforcing_node_check: nodes.start_enforcing_node_check(),
            nodes,
            store,
            row_audit,
            watch_list,
            stream,
            rescan_stream: None,
            automatic_rescan_bounds: None,
            rescan_start_task: JoinSet::new(),
            deferred_rescan_task: JoinSet::new(),
            initial_node_height: None,
            recovery_checks: JoinSet::new(),
            rescan_request_count: 0,
            initial_state: Some(state.clone()),
        };
        worker.align_streams(&state)?;
        Ok(worker)
    }

    fn credit_deposits(
        &mut self,
        shutdown: &mut watch::Receiver<()>,
        mut report_credits: impl FnMut(&[Credit]) -> Result<()>,
    ) -> Result<()> {
        if let Err(error) = self.check_for_conflict() {
            return self.record_conflict(error);
        }
        let (mut report_time, mut retention_check_time) = (Instant::now(), Instant::now());
        // Nothing is received while a batch waits for a valid address file, or for a node's answer.
        let (mut pending_batch, mut is_interrupted) = (None, false);
        while pending_batch.is_some() || !self.is_finished() {
            let result = self.runtime.clone().block_on(async {
                tokio::select! {
                    biased;
                    _ = shutdown.changed() => None,
                    result = self.receive_batch(), if pending_batch.is_none() => Some(result),
                    () = sleep(RELOAD_INTERVAL) => Some(Ok(pending_batch.take().unwrap_or_default())),
                }
            });
            let batch = match self.check_for_conflict().and(result.transpose()) {
                Ok(Some(batch)) => batch,
                Ok(None) => {
                    is_interrupted = true;
                    break;
                }
                Err(error @ StreamError::Conflict(_)) => return self.record_conflict(error),
                Err(error) => return Err(error.into()),
            };
            self.row_audit.check_results()?;
            while let Some(result) = self.recovery_checks.try_join_next() {
                if let Some(halted_chain_id) = result? {
                    return Err(create_halted_chain_error(halted_chain_id));
                }
            }
            self.metrics.record_health(self.stream.get_health());
            // The file is read after the checkpoints arrive, so that it is at least as new.
            match self.reload_address_file() {
                Err(error) => {
                    tracing::warn!("crediting waits for the address list: {error:#}");
                    pending_batch = Some(batch);
                    continue;
                }
                Ok(false)
                    if batch.checkpoints.is_empty()
                        && batch.rescan_start.is_none()
                        && !batch.should_resume_rescan => {}
                Ok(_) => {
                    let reported_delay_ms = match self.inspect_chain(&batch) {
                        Err(error) if error.is::<NoAnswer>() => {
                            tracing::warn!("crediting waits: {error}");
                            pending_batch = Some(batch);
                            continue;
                        }
                        result => result?,
                    };
                    let credits = self.store_batch(&batch, reported_delay_ms)?;
                    let report = || report_credits(&credits);
                    self.watchdog.run_operation(
                        "the reader of the output",
                        Duration::MAX,
                        report,
                    )?;
                }
            }
            // Between blocks no transaction reveals a lost connection. The next one reports the error.
            let should_probe =
                self.config.metrics_address.is_some() && batch.checkpoints.is_empty();
            if !should_probe || self.store.check_connection().is_ok() {
                let health =
                    self.enforcing_node_check.mark_disconnected_nodes(self.stream.get_health());
                self.metrics.record_idle_nodes(&health);
            }
            // The nodes may have pruned the rescan's next checkpoint.
            if retention_check_time.elapsed() >= RELOAD_INTERVAL
                && self.rescan_stream.as_ref().is_some_and(has_only_failed_nodes)
            {
                retention_check_time = Instant::now();
                self.request_rescan_start();
            }
            if report_time.elapsed() >= self.config.stall_timeout && self.report_stalls() {
                report_time = Instant::now();
            }
        }
        if let Some(stream) = &self.rescan_stream {
            let height = stream.get_cursor().checkpoint_height;
            tracing::warn!(height, "the rescan is incomplete, and resumes at the next start");
        } else if !self.rescan_start_task.is_empty() {
            tracing::warn!("the rescan for added addresses is pending, and runs at the next start");
        }
        if self.watch_list.as_ref().and_then(WatchList::get_pruning_height).is_some() {
            tracing::warn!(
                "no address was pruned, because the database is behind; repeat --prune-addresses"
            );
        }
        if is_interrupted {
            return Ok(());
        }
        self.watchdog
            .run_operation("a count of the rows", Duration::MAX, || self.row_audit.wait_for_count())
    }

    fn create_credit(&mut self, deposit: Deposit) -> Result<Credit> {
        let recipient = &deposit.receipt.recipient;
        let address = match self.watch_list.as_ref().map(|list| list.file.get_text(recipient)) {
            Some(None) if deposit.receipt.output_index.is_some() => {
                self.store.load_address_text(recipient)?
            }
            text => text.flatten().map(Into::into),
        };
        Ok(Credit { address, deposit })
    }

    fn has_reached_end(&self) -> bool {
        let height = self.stream.get_cursor().checkpoint_height;
        self.config.until_height.is_some_and(|until_height| height >= until_height)
    }

    fn is_finished(&self) -> bool {
        self.has_reached_end() && self.rescan_stream.is_none() && self.rescan_start_task.is_empty()
    }

    fn request_rescan_start(&mut self) {
        if let Some((anchor, height)) = self.automatic_rescan_bounds
            && self.rescan_start_task.is_empty()
        {
            let fetch = self.nodes.clone().fetch_retained_cursor(
                anchor,
                self.config.initial_cursor,
                height,
            );
            self.rescan_start_task.spawn_on(fetch, &self.runtime);
        }
    }

    /// Returns whether it logged a warning.
    fn report_stalls(&self) -> bool {
        let live_stream =
            (!self.has_reached_end() && !self.metrics.is_awaiting_block()).then_some(&self.stream);
        let mut is_stalled = false;
        for (name, stream) in
            [("crediting", live_stream), ("the rescan", self.rescan_stream.as_ref())]
        {
            if let Some(health) = stream.map(DepositStream::get_health)
                && health.checkpoint_age >= self.config.stall_timeout
            {
                let health = self.enforcing_node_check.mark_disconnected_nodes(health);
                tracing::warn!("{name} has stalled: {health}");
                is_stalled = true;
            }
        }
        is_stalled
    }

    /// Cancel-safe.
    async fn receive_batch(&mut self) -> Result<Batch, StreamError> {
        // `pruning_height` is at most `until_height`.
        let pruning_height = self.watch_list.as_ref().and_then(WatchList::get_pruning_height);
        let last_height = pruning_height.or(self.config.until_height);
        let live_stream = (!self.has_reached_end()).then_some(&mut self.stream);
        let (checkpoints, is_rescan) = tokio::select! {
            result = receive_checkpoints(live_stream, last_height) => (result?, false),
            result = receive_checkpoints(self.rescan_stream.as_mut(), None) => (result?, true),
            Some(result) = self.rescan_start_task.join_next() => {
                let rescan_start = Some(result.expect("the task does not panic"));
                return Ok(Batch { rescan_start, ..Batch::default() });
            }
            Some(_) = self.deferred_rescan_task.join_next() => {
                return Ok(Batch { should_resume_rescan: true, ..Batch::default() });
            }
        };
        Ok(Batch { checkpoints, is_rescan, ..Batch::default() })
    }

    /// Returns whether the file has new addresses.
    fn reload_address_file(&mut self) -> Result<bool> {
        let Some(WatchList { file, .. }) = &mut self.watch_list else { return Ok(false) };
        self.watchdog.run_operation(ADDRESS_FILE, Duration::MAX, || file.reload_addresses())?;
        Ok(file.has_new_addresses())
    }

    fn check_for_conflict(&mut self) -> Result<(), StreamError> {
        self.runtime.block_on(self.stream.check_for_conflict())
    }

    /// Stops every instance for good. Always fails, and never with a temporary failure, because a
    /// restart may not receive the proof again.
    fn record_conflict<T>(&mut self, error: StreamError) -> Result<T> {
        // The database may be unavailable.
        tracing::error!("stopping because of a conflict: {error}");
        self.store.detach_watchdog();
        let mut result = self.commit_conflict(&error);
        while let Err(cause) = &result
            && is_temporary_failure(cause)
        {
            tracing::warn!("the exit waits until pawl_conflicts has the conflict: {cause:#}");
            std::thread::sleep(RELOAD_INTERVAL);
            result = Store::open(&self.config, Watchdog::default()).and_then(|store| {
                self.store = store;
                self.commit_conflict(&error)
            });
        }
        result.and(Err(create_conflict_error(&error.to_string())))
    }

    fn commit_conflict(&mut self, error: &StreamError) -> Result<()> {
        if !self.store.has_transaction() {
            self.store.begin_transaction()?;
        }
        if let StoredState::Current(stored) = self.store.load_state()? {
            self.require_own_chain(&stored)?;
        }
        if let StreamError::Conflict(certificate) = error {
            self.store.insert_conflict(&error.to_string(), certificate)?;
        }
        self.store.commit_transaction()
    }

    fn load_state(&mut self) -> Result<Box<State>> {
        let StoredState::Current(stored) = self.store.load_state()? else {
            bail!("pawl_cursor has lost its row or its version: {RESTORE_ADVICE}");
        };
        self.require_own_chain(&stored)?;
        Ok(stored)
    }

    /// Another instance can apply a recovery, and a restore can undo one.
    fn require_own_chain(&self, stored: &State) -> Result<()> {
        let (actual, expected) = (stored.cursor.chain_id, self.config.initial_cursor.chain_id);
        ensure!(
            actual == expected,
            "the database has moved from chain {expected} to chain {actual}"
        );
        Ok(())
    }

    /// Asks the nodes, before the first checkpoint is stored, what the committee record does not
    /// show. Returns the confirmation delay that they report for a chain of protocol version 1.
    fn inspect_chain(&mut self, batch: &Batch) -> Result<Option<u64>> {
        let Some(first) = batch.checkpoints.first().filter(|_| !batch.is_rescan) else {
            return Ok(None);
        };
        let Some(state) = &self.initial_state else { return Ok(None) };
        let chain_id = state.cursor.chain_id;
        if state.should_cover_history && self.recovery_checks.is_empty() {
            if state.is_unused()
                && let Some(halted_chain_id) = self.nodes.find_halted_chain(chain_id)?
            {
                return Err(create_halted_chain_error(halted_chain_id));
            }
            self.recovery_checks = self.nodes.start_recovery_checks(chain_id);
        }
        let is_unknown = first.cursor.min_confirmation_delay_ms.is_none()
            && state.reported_confirmation_delay_ms == 0;
        let delay_ms = is_unknown.then(|| self.nodes.fetch_confirmation_delay_ms(chain_id));
        let delay_ms = delay_ms.transpose()?.flatten();
        self.initial_state = None;
        Ok(delay_ms)
    }

    /// Writes the rows and the cursor of `batch` in one transaction, and returns the new credits.
    fn store_batch(
        &mut self,
        batch: &Batch,
        reported_delay_ms: Option<u64>,
    ) -> Result<Vec<Credit>> {
        self.store.begin_transaction()?;
        self.store.require_no_conflict()?;
        let stored = self.load_state()?;
        // Proof may have arrived during the wait for the lock.
        if let Err(error) = self.check_for_conflict().and_then(|()| check_cursors(&stored, batch)) {
            return self.record_conflict(error);
        }
        self.store.check_last_rows(&stored)?;
        require_indexes_for_rescan(&self.config, &stored)?;
        let mut state = State::clone(&stored);
        match &mut self.watch_list {
            Some(list) => {
                list.update_addresses(&mut self.store, &mut state)?;
                list.report_unlisted_addresses();
            }
            None if state.watches_all_addresses => {}
            None => bail!("the database has changed from --all-addresses to an address list"),
        }
        let checkpoints = advance_cursor(&mut state, batch);
        // Another instance may have stored the start of the batch.
        let first_height = state.first_height.max(if batch.is_rescan {
            0
        } else {
            stored.cursor.checkpoint_height + 1
        });
        let first_index =
            checkpoints.partition_point(|it| it.cursor.checkpoint_height < first_height);
        let new_checkpoints = &checkpoints[first_index..];
        if !batch.is_rescan && self.config.min_confirmation_delay.is_none() {
            enforce_stored_min_delay(&stored, checkpoints, &mut state)?;
        }
        let last_new_checkpoint = new_checkpoints
            .last()
            .filter(|_| !batch.is_rescan)
            .map(|it| &it.certificate.checkpoint);
        if let Some(last) = last_new_checkpoint {
            self.bound_backdated_additions(last.height, &mut state);
        }
        let first_change_id =
            stored.rescan.filter(|_| batch.is_rescan).and_then(|it| it.first_change_id);
        let kind = match (batch.is_rescan, first_change_id) {
            (false, _) => ScanKind::First,
            (true, Some(_)) => ScanKind::AutomaticRescan,
            (true, None) if state.missing_rows.current_chain > 0 => ScanKind::Repair,
            (true, None) => ScanKind::RequestedRescan,
        };
        let scan = Scan {
            kind,
            watch_list: self.watch_list.as_ref(),
            halted_change_ids: None,
            first_change_id,
            config: &self.config,
        };
        let transfers = new_checkpoints.iter().flat_map(VerifiedCheckpoint::iter_deposits);
        let mut late_rows = LateRows::default();
        let deposits =
            scan.insert_transfers(transfers, &mut late_rows, &mut self.store, &mut state)?.credits;
        late_rows.require_no_credited_sweep(&self.config, false, &mut self.store, &state)?;
        if let Some(last) = last_new_checkpoint {
            state
                .backdated_additions
                .take_if(|it| !it.covers_checkpoint(last.height + 1, last.time_ms));
        }
        if let Some(list) = &mut self.watch_list {
            let last = checkpoints.last().filter(|_| !batch.is_rescan);
            let time_ms = last.map_or(0, |it| it.certificate.checkpoint.time_ms);
            list.remove_unlisted_addresses(&mut self.store, &mut state, time_ms)?;
        }
        let credits =
            deposits.into_iter().map(|it| self.create_credit(it)).collect::<Result<_>>()?;
        if batch.is_rescan {
            let new_count = state.count_rows() - stored.count_rows();
            state.missing_rows.add_rewritten_rows(new_count, state.rescan.is_none());
        }
        if let Some(last) = new_checkpoints.last().filter(|_| !batch.is_rescan) {
            state.block_interval_ms =
                last.committee.get_record().parameters.map_or(0, |it| it.block_interval_ms);
        }
        if let Some(delay_ms) = reported_delay_ms {
            state.reported_confirmation_delay_ms =
                stored.reported_confirmation_delay_ms.max(delay_ms);
        }
        if let Some(start) = batch.rescan_start {
            apply_rescan_start(&mut state, start);
        }
        if batch.should_resume_rescan {
            resume_deferred_rescan(&mut state);
        }
        if state != *stored {
            self.store.save_state(&state)?;
        }
        self.store.commit_transaction()?;
        require_no_missing_rows(&state)?;
        if reported_delay_ms.is_some() {
            self.stream = create_live_stream(
                &self.config,
                &State { cursor: self.stream.get_cursor(), ..state.clone() },
            )?;
        }
        if let Some(last) = batch.checkpoints.last().filter(|_| !batch.is_rescan) {
            self.metrics.record_checkpoint(&last.certificate.checkpoint);
        }
        self.align_streams(&state)?;
        Ok(credits)
    }

    /// Sets the last height of new backdated additions. The live stream has delivered `stream_height`.
    fn bound_backdated_additions(&mut self, stream_height: u64, state: &mut State) {
        let node_height = *self.initial_node_height.get_or_insert_with(|| {
            let answers =
                self.stream.get_health().nodes.into_iter().filter_map(|it| it.outcome?.ok());
            answers.map(|(_, height)| height).fold(stream_height, u64::max)
        });
        if let Some(additions) = &mut state.backdated_additions {
            additions.last_height.get_or_insert(node_height);
        }
    }

    /// Restarts a stream that is ahead of its stored cursor, as after a restore, and starts or ends
    /// the stream of the rescan.
    fn align_streams(&mut self, state: &State) -> Result<()> {
        if state.rescan_request_count < self.rescan_request_count {
            bail!("the database was restored to a time before a rescan; run with --rescan again");
        }
        self.rescan_request_count = state.rescan_request_count;
        self.metrics.record_state(state, self.watch_list.as_ref().map(WatchList::count_addresses));
        let is_ahead = |stream: &DepositStream, cursor: &StreamCursor| {
            stream.get_cursor().checkpoint_height > cursor.checkpoint_height
        };
        if is_ahead(&self.stream, &state.cursor) {
            let height = state.cursor.checkpoint_height;
            tracing::warn!(height, "the database's cursor moved back; resuming from it");
            self.stream = create_live_stream(&self.config, state)?;
            self.initial_node_height = None;
        }
        let first_change_id =
            state.rescan.and_then(|it| it.first_change_id).or(state.first_unscanned_change_id);
        let anchor = select_anchor(&self.config, state);
        self.automatic_rescan_bounds =
            first_change_id.map(|_| (anchor, state.get_first_certain_height()));
        if first_change_id.is_none() {
            self.rescan_start_task = JoinSet::new();
        } else if state.rescan.is_none() {
            self.request_rescan_start();
        }
        if state.first_deferred_change_id.is_some() && self.deferred_rescan_task.is_empty() {
            let wait =
                self.nodes.clone().wait_for_retention_answers(state.get_first_certain_height());
            self.deferred_rescan_task.spawn_on(wait, &self.runtime);
        }
        match state.rescan {
            Some(rescan) => {
                // A stream that is behind may wait for a pruned checkpoint.
                let is_outdated = |stream: &DepositStream| {
                    let is_behind =
                        stream.get_cursor().checkpoint_height < rescan.cursor.checkpoint_height;
                    is_ahead(stream, &rescan.cursor) || (is_behind && has_only_failed_nodes(stream))
                };
                if self.rescan_stream.as_ref().is_none_or(is_outdated) {
                    tracing::info!(
                        first_height = rescan.cursor.checkpoint_height + 1,
                        last_height = rescan.end.checkpoint_height,
                        "rescanning"
                    );
                    // The stored cursor has accepted the delays of these terms.
                    let cursor = rescan.cursor.apply_min_confirmation_delay(Duration::ZERO);
                    self.rescan_stream =
                        Some(create_stream(&self.config, cursor, state, Duration::ZERO)?);
                }
            }
            None => {
                if self.rescan_stream.take().is_some() {
                    tracing::info!("the rescan is complete");
                }
            }
        }
        Ok(())
    }
}

/// Waits for one checkpoint, and adds those that are already downloaded, up to `until_height`.
/// Without a `stream` it never returns.
async fn receive_checkpoints(
    stream: Option<&mut DepositStream>,
    until_height: Option<u64>,
) -> Result<Vec<VerifiedCheckpoint>, StreamError> {
    let Some(stream) = stream else { return pending().await };
    let mut checkpoints = vec![stream.receive_checkpoint().await?];
    while Some(stream.get_cursor().checkpoint_height) != until_height
        && let Some(checkpoint) = stream.take_received_checkpoint()?
    {
        checkpoints.push(checkpoint);
    }
    Ok(checkpoints)
}

fn has_only_failed_nodes(stream: &DepositStream) -> bool {
    stream.get_health().nodes.iter().all(|node| matches!(node.outcome, Some(Err(_))))
}

/// Applies rule F22 with the minimum of `stored`, which another instance may have raised above that
/// of the stream of `checkpoints`. Keeps the greater of both in `state`.
fn enforce_stored_min_delay(
    stored: &State,
    checkpoints: &[VerifiedCheckpoint],
    state: &mut State,
) -> Result<(), StreamError> {
    let minimum_ms = stored.get_min_confirmation_delay_ms().unwrap_or(0);
    for VerifiedCheckpoint { committee, cursor, .. } in checkpoints {
        let (record, minimum) = (committee.get_record(), Duration::from_millis(minimum_ms));
        if let Some(actual) = record.parameters.map(|it| it.get_confirmation_delay())
            && actual < minimum
            && cursor.checkpoint_height > stored.cursor.checkpoint_height
        {
            return Err(StreamError::DelayTooShort { term: record.term, actual, minimum });
        }
        if let Some(own_ms) = cursor.min_confirmation_delay_ms {
            state.cursor.min_confirmation_delay_ms = Some(own_ms.max(minimum_ms));
        } else {
            state.cursor.min_confirmation_delay_ms = stored.cursor.min_confirmation_delay_ms;
        }
    }
    Ok(())
}

/// Fails if `batch` contradicts a checkpoint that any instance has stored in `state`.
fn check_cursors(state: &State, batch: &Batch) -> Result<(), StreamError> {
    let rescan_cursors = state.rescan.iter().flat_map(|rescan| [rescan.cursor, rescan.end]);
    for cursor in rescan_cursors.chain([state.cursor]) {
        for VerifiedCheckpoint { certificate, .. } in &batch.checkpoints {
            let Certificate { checkpoint, checkpoint_hash, .. } = certificate;
            let hash = match checkpoint.height.checked_sub(cursor.checkpoint_height) {
                Some(0) => *checkpoint_hash,
                Some(1) => checkpoint.parent_hash,
                _ => continue,
            };
            if cursor.checkpoint_hash.is_some_and(|stored_hash| stored_hash != hash) {
                return Err(StreamError::Conflict(Box::new(certificate.clone())));
            }
        }
    }
    Ok(())
}

/// Advances the cursor that `batch` belongs to, and returns the checkpoints to write. There are none
/// if a gap separates the batch from that cursor.
fn advance_cursor<'a>(state: &mut State, batch: &'a Batch) -> &'a [VerifiedCheckpoint] {
    let get_height = |checkpoint: &VerifiedCheckpoint| checkpoint.cursor.checkpoint_height;
    let (cursor, end_height) = match (&mut state.rescan, batch.is_rescan) {
        (Some(rescan), true) => (&mut rescan.cursor, rescan.end.checkpoint_height),
        (None, true) => return &[],
        (_, false) => (&mut state.cursor, u64::MAX),
    };
    let count = batch.checkpoints.partition_point(|entry| get_height(entry) <= end_height);
    let checkpoints = &batch.checkpoints[..count];
    let (Some(first), Some(last)) = (checkpoints.first(), checkpoints.last()) else { return &[] };
    if get_height(first) > cursor.checkpoint_height + 1 {
        return &[];
    }
    if get_height(last) > cursor.checkpoint_height {
        *cursor = last.cursor;
    }
    if get_height(last) == end_height {
        state.rescan = state.suspended_rescan.take();
    }
    checkpoints
}
