//! Commits, one transaction at a time, what the live stream, the backfill and the address files deliver.
//! Every transaction starts from the stored state, so any number of instances may run at once.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pawl_client::StreamError;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    CheckpointName, Credit, Role, ServiceConfig,
    address_file::AddressFile,
    address_filter::advance_filter,
    backfill::{Backfill, Delivery},
    commands::{preserve_registry, report_failed_preservation, update_journal},
    credit_limit::{ConfirmedPrefix, CreditLimit, admit_checkpoints},
    descriptor_registration::DescriptorRegistration,
    enforcing_node_check::EnforcingNodeCheck,
    failure::is_temporary_failure,
    gap_check::GapCheck,
    http_api::start_api,
    live_stream::{LiveStream, get_first_block_height, receive_checkpoints},
    lookahead::admit_recipients,
    metrics::{LimitReport, MAX_IDLE_INTERVAL_COUNT, Metrics},
    network_check::UnconfirmedNetwork,
    network_proof::NetworkProof,
    nodes::Nodes,
    own_address_check::OwnAddressCheck,
    pending::PendingMonitor,
    position::Position,
    recovery::open_histories,
    registration_queue::QueueCompletion,
    row_audit::RowAudit,
    scan::{Batch, scan_batch},
    startup::{check_settings, initialize_database},
    state::{State, count_checkpoints},
    stock_node::{Observation, StockNodeMonitor},
    store::{Store, StoredConflict, create_conflict_error},
    wallet_check::WalletCheck,
    watchdog::Watchdog,
    webhook::WebhookSender,
};

/// How often the address files and the stored state are examined while no checkpoint arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The same while a file is being registered, or the address filter is being loaded.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Worker {
    config: ServiceConfig,
    runtime: Handle,
    watchdog: Watchdog,
    metrics: Arc<Metrics>,
    enforcing_node_check: EnforcingNodeCheck,
    nodes: Nodes,
    network_proof: NetworkProof,
    gap_check: GapCheck,
    store: Store,
    /// As of the last transaction. The backfill reads it too.
    state: watch::Sender<State>,
    row_audit: RowAudit,
    /// The file of own addresses is first.
    files: Vec<AddressFile>,
    descriptors: DescriptorRegistration,
    queue_completion: QueueCompletion,
    own_addresses: Arc<OwnAddressCheck>,
    /// The id of the last credit, which wakes the webhook.
    newest_credit_id: watch::Sender<i64>,
    live: LiveStream,
    backfill: Backfill,
    /// Whether the credits of halted chains should precede the next ones of the current chain.
    should_await_history: bool,
    stock_node: StockNodeMonitor,
    wallet_check: WalletCheck,
    /// Whether the credit limit has held a checkpoint in the last pass.
    is_limit_reached: bool,
    /// When `reload_state` has last run.
    reload_time: Instant,
}

/// Runs until `until_height` and the end of the backfill, or until the sender of `shutdown` drops.
pub(crate) fn run_worker(
    config: ServiceConfig,
    runtime: Handle,
    watchdog: Watchdog,
    metrics: Arc<Metrics>,
    mut shutdown: watch::Receiver<()>,
    report_credits: impl FnMut(&[Credit]) -> Result<()>,
) -> Result<()> {
    let mut worker = Worker::start(config, runtime, watchdog, metrics)?;
    let result = worker.credit_deposits(&mut shutdown, report_credits);
    // Proof of a conflict may have arrived while the database failed.
    let conflict = match result.as_ref().map_err(anyhow::Error::downcast_ref) {
        Err(Some(error @ StreamError::Conflict(_))) => Some(error.clone()),
        _ => worker.check_for_conflict().err(),
    };
    let result = conflict.map_or(result, |error| Err(worker.record_conflict(&error)));
    if result.as_ref().is_err_and(|it| it.is::<StoredConflict>()) {
        let store = worker.store.connector.open_store();
        report_failed_preservation(store.and_then(|mut it| preserve_registry(&mut it)));
    }
    result
}

/// Another instance can apply a recovery, and a restore can undo one.
fn require_own_chain(config: &ServiceConfig, state: &State) -> Result<()> {
    let (actual, expected) = (state.cursor.chain_id, config.initial_cursor.chain_id);
    ensure!(actual == expected, "the database has moved from chain {expected} to chain {actual}");
    Ok(())
}

/// Yields the `files` before the first invalid one. The later ones are not read.
fn iter_valid_files(files: &[AddressFile]) -> impl Iterator<Item = &AddressFile> {
    files.iter().take_while(|file| file.get_error().is_none())
}

fn find_start(batch: &Batch, state: &State) -> Result<Position> {
    state.find_position(CheckpointName {
        chain_id: Some(batch.chain_id),
        height: batch.first_height,
    })
}

impl Worker {
    fn start(
        config: ServiceConfig,
        runtime: Handle,
        watchdog: Watchdog,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        // Refuses a bad path or URL before the database is changed.
        let nodes = Nodes::new(&config.rpc_urls, runtime.clone())?;
        nodes.report_other_chains(config.initial_cursor.chain_id);
        let paths = [(&config.own_address_file, Role::Own), (&config.address_file, Role::Deposit)];
        let files = paths
            .into_iter()
            .filter_map(|(path, role)| Some(AddressFile::open(path.as_ref()?, role)));
        let files = watchdog
            .run_operation("an address file", Duration::MAX, || files.collect::<Result<_>>())?;
        let own_addresses = Arc::new(OwnAddressCheck::new(&config));
        let webhook = config
            .webhook
            .clone()
            .map(|it| WebhookSender::new(it, metrics.clone(), own_addresses.clone()))
            .transpose()?;
        let api = config.api.as_ref().map(|api| {
            (runtime
                .block_on(TcpListener::bind(&api.address))
                .map(|listener| (listener, api.tokens.clone())))
            .with_context(|| format!("cannot listen on --api-address {}", api.address))
        });
        let api = api.transpose()?;
        let mut store = Store::open(&config.database, true, watchdog.clone())?;
        store.has_indexes = !config.should_defer_indexes;
        let histories = open_histories(&config)?;
        let (state, should_await_history) =
            initialize_database(&config, &mut store, &nodes, &histories, &watchdog)?;
        let row_audit = RowAudit::start(&mut store, &state)?;
        let live = LiveStream::new(&config, &state)?;
        let newest_credit_id = watch::Sender::new(state.credits.last_id);
        webhook
            .map(|it| it.start(store.connector.clone(), newest_credit_id.subscribe()))
            .transpose()?;
        api.map(|(listener, tokens)| {
            start_api(
                listener,
                tokens,
                &config,
                &store.connector,
                &own_addresses,
                &metrics,
                &runtime,
            )
        })
        .transpose()?;
        let state = watch::Sender::new(state);
        let backfill =
            Backfill::start(config.clone(), nodes.clone(), histories, state.subscribe(), &runtime);
        let enforcing_node_check = EnforcingNodeCheck::start(nodes.clients.clone(), &runtime);
        Ok(Self {
            stock_node: StockNodeMonitor::start(config.stock_node.clone(), &runtime),
            wallet_check: WalletCheck::new(config.wallets.clone()),
            queue_completion: QueueCompletion::new(config.stall_timeout),
            is_limit_reached: false,
            reload_time: Instant::now(),
            config,
            runtime,
            watchdog,
            metrics,
            enforcing_node_check,
            nodes,
            network_proof: NetworkProof::default(),
            gap_check: GapCheck::default(),
            store,
            state,
            row_audit,
            files,
            descriptors: DescriptorRegistration::default(),
            own_addresses,
            newest_credit_id,
            live,
            backfill,
            should_await_history,
        })
    }

    fn credit_deposits(
        &mut self,
        shutdown: &mut watch::Receiver<()>,
        mut report_credits: impl FnMut(&[Credit]) -> Result<()>,
    ) -> Result<()> {
        self.check_for_conflict()?;
        self.reload_state()?;
        self.register_first_files()?;
        let _pending_monitor = self
            .config
            .should_track_pending
            .then(|| PendingMonitor::start(&self.config, self.store.connector.clone()))
            .transpose()?;
        let State { cursor, address_count, .. } = *self.state.borrow();
        tracing::info!(
            after_checkpoint = cursor.checkpoint_height,
            address_count,
            "crediting deposits"
        );
        let (mut report_time, mut delivery) = (Instant::now(), None::<Delivery>);
        loop {
            self.check_for_conflict()?;
            self.row_audit.check_results()?;
            self.metrics.record_health(self.live.stream.get_health());
            self.record_gap()?;
            // The files are read after the checkpoints arrive, which spares a backfill of those.
            self.register_files()?;
            let (mut groups, observation) = (Vec::new(), self.stock_node.get_observation()?);
            self.is_limit_reached = false;
            if let Some((batch, _)) = &mut delivery {
                groups.extend(self.commit_backfill(batch, observation.confirmed)?);
            }
            delivery.take_if(|(batch, _commit_signal)| batch.transfers.is_empty());
            groups.extend(self.commit_live_checkpoints(observation.confirmed)?);
            self.store_confirmations(observation.confirmed)?;
            self.update_limit(delivery.as_ref(), observation);
            let has_answers = self.ask_wallets(delivery.is_none());
            // Other instances and commands change the state too, and between blocks only this read reveals a
            // lost connection.
            if (groups.is_empty() || self.reload_time.elapsed() >= POLL_INTERVAL)
                && let Err(error) = self.reload_state()
            {
                ensure!(is_temporary_failure(&error), error);
                tracing::warn!("connecting to the database again: {error:#}");
                // The settings have worked, and a start tells whether they still do.
                self.store
                    .reopen_connection()
                    .map_err(|cause| error.context(format!("cannot connect again: {cause:#}")))?;
                self.reload_state()?;
            }
            self.record_metrics();
            for credits in groups {
                let report = || report_credits(&credits);
                self.watchdog.run_operation("the reader of the output", Duration::MAX, report)?;
            }
            if self.config.until_height.is_some() {
                // A repetition would fail again, so this is no temporary failure.
                self.state.borrow().command_log.require_decisions().map_err(|it| anyhow!(it.0))?;
            }
            if self.has_reached_end() && self.is_finished()? {
                return self
                    .list_problems()
                    .into_iter()
                    .next()
                    .map_or(Ok(()), |it| Err(anyhow!(it)));
            }
            if report_time.elapsed() >= self.config.stall_timeout && self.report_problems() {
                report_time = Instant::now();
            }
            let is_busy = iter_valid_files(&self.files).any(AddressFile::is_busy)
                || self.store.address_filter.is_loading()
                || self.queue_completion.is_busy()
                || self.state.borrow().has_incomplete_descriptor();
            let poll_interval = match is_busy {
                _ if has_answers => Duration::ZERO,
                true if self.descriptors.has_ready_work(&self.state.borrow()) => Duration::ZERO,
                true => BUSY_POLL_INTERVAL,
                false => POLL_INTERVAL,
            };
            let should_receive = self.live.pending.is_empty() && !self.has_reached_end();
            let (live, backfill) = (&mut self.live, &mut self.backfill);
            let should_continue = self.runtime.block_on(async {
                tokio::select! {
                    _ = shutdown.changed() => return Ok(false),
                    result = receive_checkpoints(&mut live.stream, self.config.until_height), if should_receive => {
                        live.pending = result?;
                    }
                    result = backfill.deliveries.recv(), if delivery.is_none() => delivery = Some(result.context("the backfill panicked")??),
                    _ = backfill.gaps.changed() => {}
                    () = self.stock_node.wait_for_change() => {}
                    () = sleep(poll_interval) => {}
                }
                anyhow::Ok(true)
            })?;
            if !should_continue {
                return Ok(());
            }
        }
    }

    fn record_gap(&mut self) -> Result<()> {
        let health = self.live.stream.get_health();
        let update = self.gap_check.find_update(
            &self.state.borrow(),
            self.config.initial_cursor.checkpoint_height,
            &health,
            &self.nodes,
            &self.runtime,
        );
        let Some(gap) = update else { return Ok(()) };
        let (_, state) = self.store.update_state(|_, state| Ok(state.gap.replace(gap.clone())))?;
        self.publish_state(state)
    }

    fn publish_state(&mut self, state: State) -> Result<()> {
        require_own_chain(&self.config, &state)?;
        self.metrics.lock_values().state = Some(state.clone());
        self.live.align_stream(&self.config, &state)?;
        let last_id = state.credits.last_id;
        self.newest_credit_id.send_if_modified(|id| std::mem::replace(id, last_id) != last_id);
        self.state.send_replace(state);
        Ok(())
    }

    fn reload_state(&mut self) -> Result<()> {
        self.reload_time = Instant::now();
        let uncompared_journals = update_journal(&mut self.store)?;
        self.metrics.lock_values().uncompared_journals = uncompared_journals;
        let state = self.store.read_state(|store, state| {
            store.require_no_conflict()?;
            advance_filter(store, &state).map(|()| state)
        })?;
        self.publish_state(state)
    }

    /// Without a valid file of own addresses, one of them could be registered as a deposit address.
    fn register_files(&mut self) -> Result<()> {
        let mut state = self.state.borrow().clone();
        if let Some(update) = self.network_proof.find_update(&state, &self.nodes, &self.runtime)? {
            ((), state) = self.store.update_state(|_, state| update(state))?;
        }
        let descriptors = &self.config.descriptors;
        while let Err(error) =
            self.descriptors.store_options(descriptors, &mut self.store, &mut state, &self.nodes)
        {
            ensure!(error.is::<UnconfirmedNetwork>(), error);
            tracing::warn!("the descriptors are not registered yet: {error:#}");
            std::thread::sleep(POLL_INTERVAL);
        }
        self.descriptors.advance_registration(&mut self.store, &mut state)?;
        self.queue_completion.advance_completion(&mut self.store, &mut state)?;
        for file in &mut self.files {
            file.advance_registration(&mut self.store, &mut state, &self.nodes)?;
            if file.role == Role::Own && file.has_predecessor(&state) {
                self.own_addresses.set_file_record(file.get_record());
            }
            if file.get_error().is_some() {
                break;
            }
        }
        if !iter_valid_files(&self.files).any(AddressFile::is_busy) {
            self.queue_completion.adopt_file_chunks(&mut self.store)?;
        }
        // No credit precedes the journal's copy of its registration.
        if state.command_log.get_last_id() != self.state.borrow().command_log.get_last_id() {
            update_journal(&mut self.store)?;
        }
        self.publish_state(state)
    }

    /// An invalid file is a wrong setting if the database has never had one with its role. Otherwise
    /// crediting continues with the registered addresses.
    fn register_first_files(&mut self) -> Result<()> {
        loop {
            self.register_files()?;
            let state = self.state.borrow().clone();
            let mut new_files = self.files.iter().filter(|file| !file.has_predecessor(&state));
            match new_files.find_map(AddressFile::get_error) {
                Some(error) if error.is::<UnconfirmedNetwork>() => {
                    let wait = || std::thread::sleep(POLL_INTERVAL);
                    self.watchdog.run_operation("the network of the nodes", Duration::MAX, wait);
                }
                Some(error) => bail!("{error:#}"),
                None => return Ok(()),
            }
        }
    }

    /// Scans the batch that `get_batch` returns in one transaction. Returns its new credits, or `None`
    /// if nothing was scanned.
    fn commit_batch(
        &mut self,
        get_batch: impl FnOnce(
            &mut Store,
            &mut LiveStream,
            &mut WalletCheck,
            &ServiceConfig,
            &mut State,
        ) -> Result<Option<Batch>>,
    ) -> Result<Option<Vec<Credit>>> {
        let (credits, state) = self.store.update_state(|store, state| {
            store.require_no_conflict()?;
            require_own_chain(&self.config, state)?;
            // Proof may have arrived during the wait for the lock.
            self.runtime.block_on(self.live.stream.check_for_conflict())?;
            check_settings(&self.config, store, state)?;
            // A restore may have undone a registration.
            if !iter_valid_files(&self.files).all(|file| file.is_known_to_scans(state))
                || state.command_log.require_decisions().is_err()
                || self.live.stream.describe_dispute().is_some()
                || !state.has_descriptors(&self.config.descriptors)
                || (state.needs_own_addresses && !state.has_own_addresses)
            {
                return Ok(None);
            }
            advance_filter(store, state)?;
            let batch =
                get_batch(store, &mut self.live, &mut self.wallet_check, &self.config, state)?;
            batch.map(|batch| scan_batch(store, state, batch, &self.wallet_check)).transpose()
        })?;
        self.publish_state(state)?;
        Ok(credits)
    }

    /// Removes from `batch` the checkpoints that it has scanned.
    fn commit_backfill(
        &mut self,
        batch: &mut Batch,
        confirmed: ConfirmedPrefix,
    ) -> Result<Option<Vec<Credit>>> {
        let (mut held_count, pruned) = (0, self.backfill.gaps.borrow().pruned.clone());
        let credits = self.commit_batch(|store, _, wallet_check, _, state| {
            let start = find_start(batch, state)?;
            // The backfill reads the batch again in its next pass, after the earlier checkpoints.
            if state.has_backlog_before(start, &pruned) {
                batch.transfers.clear();
                return Ok(None);
            }
            let receipts = batch.transfers.iter().flatten().map(|it| &it.receipt);
            let (first_height, last_block) =
                (batch.first_block_height, batch.pivots.last().copied());
            if !admit_recipients(store, state, receipts.clone().map(|it| it.recipient))?
                || !wallet_check.admit_receipts(store, state, receipts, first_height, last_block)?
            {
                return Ok(None);
            }
            let receipts =
                batch.transfers.iter().map(|it| it.iter().map(|deposit| &deposit.receipt));
            let checkpoints = batch.pivots.iter().copied().zip(receipts);
            held_count = batch.pivots.len()
                - admit_checkpoints(store, state, confirmed, batch.first_height, checkpoints)?;
            let count = batch.transfers.len() - held_count;
            let end = Position { height: start.height + count as u64, ..start };
            state.backfill_position =
                state.unscanned.overlaps(&(end..Position::MAX)).then_some(end);
            Ok((count > 0).then(|| batch.take_prefix(count)))
        })?;
        self.is_limit_reached |= held_count > 0;
        Ok(credits)
    }

    fn commit_live_checkpoints(
        &mut self,
        confirmed: ConfirmedPrefix,
    ) -> Result<Option<Vec<Credit>>> {
        let state = self.state.borrow().clone();
        let halted_positions = Position::MIN..Position::new(state.chain_index, 0);
        self.should_await_history &= state.unscanned.overlaps(&halted_positions);
        let count = self.live.count_admitted_checkpoints(&state, &self.nodes)?;
        if count == 0 || self.should_await_history {
            return Ok(None);
        }
        let (mut last_checkpoint, mut is_held) = (None, false);
        let pruned = self.backfill.gaps.borrow().pruned.clone();
        let credits = self.commit_batch(|store, live, wallet_check, config, state| {
            let height = live.get_passed_height() + 1;
            let checkpoints = live.pending[..count].iter();
            let start = Position::new(state.chain_index, height);
            let receipts = checkpoints.clone().flat_map(|it| &it.receipts);
            let first_height = get_first_block_height(&live.pending[0].certificate.checkpoint);
            let last_block = Some(live.pending[count - 1].certificate.checkpoint.get_pivot());
            if state.has_backlog_before(start, &pruned)
                || !admit_recipients(store, state, receipts.clone().map(|it| it.recipient))?
                || !wallet_check.admit_receipts(store, state, receipts, first_height, last_block)?
            {
                return Ok(None);
            }
            let checkpoints =
                checkpoints.map(|it| (it.certificate.checkpoint.get_pivot(), it.receipts.iter()));
            let admitted =
                &live.pending[..admit_checkpoints(store, state, confirmed, height, checkpoints)?];
            is_held = admitted.len() < count;
            last_checkpoint = admitted.last().map(|it| it.certificate.checkpoint.clone());
            match admitted.len() {
                0 => Ok(None),
                count => live.advance_cursor(count, config, state),
            }
        })?;
        self.is_limit_reached |= is_held;
        if let Some(checkpoint) = last_checkpoint.filter(|_| credits.is_some()) {
            self.metrics.record_checkpoint(&checkpoint);
        }
        Ok(credits)
    }

    /// Returns whether the wallets have answered for a checkpoint that waits.
    fn ask_wallets(&mut self, is_backfill_idle: bool) -> bool {
        if is_backfill_idle && self.live.pending.is_empty() {
            self.wallet_check.clear_answers();
        }
        let ask = || self.runtime.block_on(self.wallet_check.run_queries());
        self.watchdog.run_operation("--wallet-url", Duration::MAX, ask)
    }

    /// `resolve` reads them from the state, also while no checkpoint arrives.
    fn store_confirmations(&mut self, confirmed: ConfirmedPrefix) -> Result<()> {
        let mut limit = self.state.borrow().credit_limit.clone();
        if !limit.apply_confirmations(confirmed) {
            return Ok(());
        }
        let (_, state) = self
            .store
            .update_state(|_, state| Ok(state.credit_limit.apply_confirmations(confirmed)))?;
        self.publish_state(state)
    }

    /// Has the stock node asked about each checkpoint that counts against the limit or waits for it.
    fn update_limit(&self, delivery: Option<&Delivery>, observation: Observation) {
        let state = self.state.borrow();
        let exposure = state.credit_limit.get_exposure();
        if let Some(exposure) = exposure {
            let pivots = (self.live.pending.iter().map(|it| it.certificate.checkpoint.get_pivot()))
                .chain(delivery.iter().flat_map(|(batch, _)| batch.pivots.iter().copied()))
                .chain(exposure.iter_pivots());
            let interval_ms = state.block_interval_ms.max(self.config.initial_block_interval_ms);
            let block_timeout =
                Duration::from_millis(interval_ms.saturating_mul(MAX_IDLE_INTERVAL_COUNT));
            self.stock_node.watch_blocks(
                pivots.collect(),
                exposure.min_confirmation_count,
                block_timeout.max(self.config.stall_timeout),
            );
        }
        self.metrics.lock_values().limit = exposure.map(|exposure| LimitReport {
            unconfirmed_amount: exposure.sum_unconfirmed(observation.confirmed),
            hold_reason: self.is_limit_reached.then(|| {
                let cause = observation
                    .problem
                    .as_deref()
                    .unwrap_or("it waits for the stock node's blocks");
                format!("crediting has reached {exposure}: {cause}")
            }),
            has_stock_node_problem: observation.problem.is_some(),
        });
    }

    fn has_reached_end(&self) -> bool {
        self.config.until_height.is_some_and(|height| self.live.get_passed_height() >= height)
    }

    /// Returns whether all addresses are registered, every unscanned checkpoint lacks a source, and the
    /// webhook has delivered every credit or has failed.
    fn is_finished(&mut self) -> Result<bool> {
        let wait = || self.row_audit.wait_for_count();
        self.watchdog.run_operation("a count of the rows", Duration::MAX, wait)?;
        self.reload_state()?;
        self.register_files()?;
        let state = self.state.borrow();
        Ok(self.has_reached_end()
            && !iter_valid_files(&self.files).any(AddressFile::is_busy)
            && !self.queue_completion.is_busy()
            && !state.has_incomplete_descriptor()
            && self.metrics.lock_values().webhook.is_none_or(|it| {
                it.failure_count > 0 || it.last_credit_id >= Some(state.credits.last_id)
            })
            && state.unscanned.iter().eq(&self.backfill.list_unavailable(&state)))
    }

    fn record_metrics(&self) {
        let unavailable_ranges = self.backfill.list_unavailable(&self.state.borrow());
        self.metrics.lock_values().unavailable_count = count_checkpoints(unavailable_ranges);
        let errors = self.files.iter().filter_map(AddressFile::get_problem);
        self.metrics.lock_values().invalid_file_count = errors.count() as u64;
        self.metrics.lock_values().suspension_reason = self.describe_suspension();
        self.metrics.lock_values().is_before_activation =
            self.enforcing_node_check.is_awaiting_activation();
        if self.live.pending.is_empty() {
            let health =
                self.enforcing_node_check.mark_disconnected_nodes(self.live.stream.get_health());
            self.metrics.record_idle_nodes(&health);
        }
    }

    /// Describes each reason for which earlier deposits may lack their credits.
    fn list_problems(&self) -> Vec<String> {
        let state = self.state.borrow();
        let ranges = self.backfill.list_unavailable(&state).into_iter().map(|range| {
            let source = match range.start.chain_index == state.chain_index {
                true => "a node that retains them",
                false if state.has_previous_network => "--previous-history",
                false => "--recovery-history",
            };
            format!(
                "the checkpoints from {} are unscanned, and may have deposits without a credit; add {source}, \
                 or give them up with `pawl deposits skip --below {}`",
                state.name_position(range.start),
                state.name_position(range.end)
            )
        });
        let errors = self.files.iter().filter_map(AddressFile::get_problem);
        let webhook = self.metrics.lock_values().webhook.filter(|it| it.failure_count > 0);
        let webhook =
            webhook.map(|_| "the webhook's receiver has not acknowledged every credit".into());
        errors
            .map(|error| format!("{error:#}"))
            .chain(self.metrics.describe_uncompared_journals())
            .chain(ranges)
            .chain(webhook)
            .collect()
    }

    fn describe_suspension(&self) -> Option<String> {
        self.live.stream.describe_dispute().or_else(|| self.wallet_check.problem.clone())
    }

    /// Returns why the pending checkpoints wait for a descriptor, if they do.
    fn describe_descriptor_wait(&self) -> Option<String> {
        let (state, gaps) = (self.state.borrow(), self.backfill.gaps.borrow());
        match state.count_missing_addresses() {
            _ if self.live.pending.is_empty() => None,
            0 => (state.has_backlog_before(Position::MAX, &gaps.pruned))
                .then(|| "crediting waits for the backfill of a descriptor, until one node serves it or all have pruned it".into()),
            count => Some(format!(
                "crediting waits until {count} more addresses of descriptors are registered; \
                 `pawl deposits limit-lookahead` corrects a lookahead that is too large"
            )),
        }
    }

    /// Returns whether it logged a warning.
    fn report_problems(&self) -> bool {
        let (mut problems, health) = (self.list_problems(), self.live.stream.get_health());
        if health.checkpoint_age >= self.config.stall_timeout
            && self.live.pending.is_empty()
            && !self.has_reached_end()
            && !self.metrics.is_awaiting_block()
            && !self.metrics.is_awaiting_activation()
        {
            let health = self.enforcing_node_check.mark_disconnected_nodes(health);
            problems.push(format!("crediting has stalled: {health}"));
        }
        if let Some(gap) = self.state.borrow().get_gap() {
            problems.push(format!(
                "every node has pruned checkpoint {}; add a node that retains it, or give up the deposits of the gap \
                 with `pawl deposits skip --below {}`, and restart",
                gap.start.height, gap.end.height
            ));
        }
        if self.live.is_awaiting_origin(&self.state.borrow()) {
            problems.push("crediting has stalled: no node has proven the chain's genesis; a new database needs a node of release 0.4.0".into());
        }
        if self.is_limit_reached && self.state.borrow().credit_limit == CreditLimit::Undecided {
            problems.push("crediting has stalled: no node has proven the chain's network; add a node of release 0.4.0 or later, or --max-unconfirmed-amount".into());
        }
        problems.extend(self.describe_suspension());
        problems.extend(self.describe_descriptor_wait());
        problems.extend(self.metrics.find_abnormal_hold());
        problems.extend(self.metrics.find_stalled_interface());
        problems.iter().for_each(|problem| tracing::warn!("{problem}"));
        !problems.is_empty()
    }

    fn check_for_conflict(&mut self) -> Result<(), StreamError> {
        self.runtime.block_on(self.live.stream.check_for_conflict())
    }

    /// Stops every instance for good. The result is never a temporary failure, because a restart may
    /// not receive the proof again.
    fn record_conflict(&mut self, error: &StreamError) -> anyhow::Error {
        // The database may be unavailable.
        tracing::error!("stopping because of a conflict: {error}");
        let insert_conflict = |store: &mut Store| {
            require_own_chain(&self.config, &store.load_state()?)?;
            let StreamError::Conflict(certificate) = error else { return Ok(()) };
            store.insert_conflict(&error.to_string(), certificate)
        };
        self.store.detach_watchdog();
        let mut result = self.store.run_transaction(true, insert_conflict);
        while let Err(cause) = &result
            && is_temporary_failure(cause)
        {
            tracing::warn!("the exit waits until pawl_conflicts has the conflict: {cause:#}");
            std::thread::sleep(POLL_INTERVAL);
            result = Store::open(&self.config.database, false, Watchdog::default())
                .and_then(|mut store| store.run_transaction(true, insert_conflict));
        }
        result.err().unwrap_or_else(|| create_conflict_error(&error.to_string()))
    }
}
