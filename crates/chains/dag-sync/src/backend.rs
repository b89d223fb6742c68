//! Dispatches the gadget's commands and events to the parts of the chain, in slices of bounded work.

use std::{
    collections::BTreeMap, convert::Infallible, mem, ops::RangeInclusive, sync::Arc, time::Duration,
};

use pawl_certificate::{BlockId, Checkpoint, Hash, PublicKey, SignatureScheme};
use pawl_chain::{
    Genesis, Parameters, Transaction,
    dag::{
        BlockStatus, archive_epochs, discard_archived_epochs, is_window_complete, restore_window,
    },
    ledger::restore_ledger,
    verifier::VerifiedBody,
};
use pawl_finality::{election::Handoff, pivot_time::PivotChain};
use pawl_gadget::{
    ChainBackend, ChainInput, ChainSummary, Event, FinalizationEffects, GadgetGenesis, Manifest,
    RequestId, StakeStatus, SyncTicket, Verdict,
};
use pawl_peers::{ConnectionId, Quota, UnknownBlock};
use pawl_store::{Batch, Store, StoreReader, StoreResult, Table};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    ChainState, Context, DagConfig, DagMessage, MAX_MESSAGE_TRANSACTIONS, Mirror, Response,
    SubmissionId, SubmissionResults,
    admission::Source,
    block_sync::BlockSync,
    execution_poll::ExecutionPoller,
    inbox::Inbox,
    initial_sync::InitialSync,
    links::Links,
    load_monitor::LoadSample,
    miner::{Miner, SelectedBlock},
    peer_error::PeerError,
    serve::answer_request,
    state_cell::JobEnd,
    state_work::WorkResult,
    transaction_pipeline::{InlineStep, TransactionPipeline},
    work_proof,
};

/// A slice takes no further message once its estimated cost has reached this.
const SLICE_COST: Duration = Duration::from_millis(1);
/// The estimated cost of a pass of block sync, which stores at most one block.
const PASS_COST: Duration = Duration::from_micros(200);
/// A node that is further behind cannot tell which transactions apply, and mines none.
const MAX_ADMISSION_LAG_HEIGHTS: u64 = 16;

pub struct DagBackend {
    pub mirror: Mirror,
    inbox: Inbox,
    links: Links,
    transactions: TransactionPipeline,
    miner: Miner,
    initial_sync: InitialSync,
    saves_pivot_times: bool,
    /// A miner that lacks a certified block waits for it (rule S6).
    is_mining_suspended: bool,
    is_tick_due: bool,
    /// Whether dead blocks are discarded once the mempool has recovered their transactions.
    is_discard_due: bool,
    /// The final epochs below this height may be deleted.
    prunable_height: u64,
    pub(crate) execution: ExecutionPoller,
}

impl DagBackend {
    /// Resumes from `store`, or starts at `genesis`, to which it keeps no reference.
    pub fn open(
        config: &DagConfig,
        (genesis, gadget_genesis): (&Genesis, &GadgetGenesis),
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        rng: &mut ChaCha8Rng,
        now: Duration,
    ) -> StoreResult<Self> {
        let mirror = Mirror::open(config, (genesis, gadget_genesis), store, scheme, now)?;
        let mut miner = Miner::new(mirror.parameters.difficulty, config.unix_time_origin, rng);
        miner.set_hash_rate(now, config.hash_rate);
        Ok(Self {
            mirror,
            prunable_height: 0,
            execution: ExecutionPoller::default(),
            inbox: Inbox::default(),
            links: Links::new(config),
            transactions: TransactionPipeline::new(config, ChaCha8Rng::from_rng(rng)),
            miner,
            initial_sync: InitialSync::default(),
            saves_pivot_times: config.signer.is_some(),
            is_mining_suspended: true,
            is_tick_due: false,
            is_discard_due: false,
        })
    }

    pub fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        self.miner.set_hash_rate(now, hash_rate);
    }

    /// Follows a change of the wall clock, which only block timestamps read.
    pub fn set_unix_time_origin(&mut self, origin: Duration) {
        self.miner.unix_time_origin = origin;
    }

    /// Returns whether this node's own chain work queues for longer than normal (rule S11).
    pub fn is_saturated(&self) -> bool {
        self.mirror.load.is_saturated()
    }

    /// Admits and relays clients' transactions. A transaction that the node already has is accepted again.
    pub fn submit_transactions(
        &mut self,
        context: &mut Context,
        transactions: &[Transaction],
    ) -> StoreResult<SubmissionId> {
        self.sample_load(context)?;
        let admission = &mut self.transactions.admission;
        let id = admission.push_batch(context.now, Source::Client, transactions.to_vec());
        self.check_batches(context).map(|()| id)
    }

    /// Takes the time for which the next submission has waited in the RPC server (rule S11).
    pub fn record_client_delay(&mut self, delay: Duration) {
        self.mirror.load.record_client_delay(delay);
    }

    /// Returns the oldest submission's results, once its accepted transactions are durable.
    pub fn poll_submission(
        &mut self,
        durable_ticket: SyncTicket,
    ) -> Option<(SubmissionId, SubmissionResults)> {
        self.transactions.admission.poll_results(durable_ticket)
    }

    /// Brings the latest state and the mempool to the pivot tip.
    pub fn update_latest(&mut self, context: &mut Context) -> StoreResult<()> {
        self.transactions.update_latest(context, &mut self.mirror)
    }

    /// Does one bounded step of [`Self::update_latest`]. Timers do the others, while [`Self::is_recovering`] holds.
    pub fn update_latest_slice(&mut self, context: &mut Context) -> StoreResult<()> {
        self.transactions.update_latest_slice(context, &mut self.mirror)
    }

    /// Returns whether the latest state or the mempool is incomplete, so that neither may answer a client.
    pub fn is_recovering(&self) -> bool {
        self.mirror.state.is_recovering()
    }

    /// As [`Self::update_latest_slice`], but at a high rate only twice a second, and not while jobs do it or the
    /// node catches up.
    pub fn update_latest_for_status(&mut self, context: &mut Context) -> StoreResult<()> {
        if self.mirror.state.get_local().is_none()
            || self.mirror.is_catching_up
            || self.transactions.is_latest_recent(context.now, &self.mirror)
        {
            return Ok(());
        }
        self.transactions.update_latest_slice(context, &mut self.mirror)
    }

    /// The mempool takes back the transactions of a block before its body is deleted.
    fn continue_recovery(&mut self, context: &mut Context) -> StoreResult<()> {
        self.transactions.update_latest_slice(context, &mut self.mirror)?;
        if !self.mirror.state.is_recovering() && mem::take(&mut self.is_discard_due) {
            self.mirror
                .dag
                .discard_dead_blocks(&self.links.block_sync.list_pinned_blocks(context.now))?;
        }
        Ok(())
    }

    fn sample_load(&mut self, context: &Context) -> StoreResult<()> {
        let now = context.now;
        let times = [
            self.inbox.find_oldest_time(),
            self.transactions.admission.find_oldest_time(),
            self.links.block_sync.bodies.find_oldest_verification_time(),
        ];
        let Mirror { parameters, dag, state, load, flow_control, checkpoint_capacity, .. } =
            &mut self.mirror;
        let counts = state.get_counts();
        flow_control.update_window(context, dag);
        load.record_sample(LoadSample {
            time: now,
            delay: now - times.into_iter().flatten().min().unwrap_or(now),
            insertion_count: counts.insertion_count,
            block_rates: dag.estimate_block_rates(),
            execution_count: counts.execution_count,
            ready_count: counts.ready_count,
        });
        if flow_control.is_congested() {
            load.record_overload();
        }
        checkpoint_capacity.record_executions(now, counts.execution_count);
        if state.get_local().is_some() {
            let limits = load.compute_selection_limits(parameters.get_block_interval());
            state.get_mut()?.mempool.set_selection_limits(now, limits);
        }
        Ok(())
    }

    /// Charges `message` to its sender (rule S9), and queues it if that is within its share.
    fn queue_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: DagMessage,
    ) {
        let (now, cost) = (context.now, message.estimate_cost());
        let admits_gossip = context.checkpoints.count_unexecuted() <= MAX_ADMISSION_LAG_HEIGHTS;
        let mut charge_quota =
            |quota, cost| context.peers.charge_quota(now, connection, quota, cost);
        let is_accepted = match &message {
            DagMessage::Transactions(list)
            | DagMessage::Response { response: Response::Transactions(list), .. }
                if list.len() > MAX_MESSAGE_TRANSACTIONS =>
            {
                return PeerError::TransactionCount(list.len()).close_link(context, connection);
            }
            DagMessage::Transactions(_) => charge_quota(Quota::Transactions, cost) && admits_gossip,
            DagMessage::TransactionIds(short_ids) => {
                // They only join a queue. In the inbox, they would delay the peer's requests and blocks.
                if charge_quota(Quota::Transactions, cost) && admits_gossip {
                    self.links.add_announced_ids(context, connection, short_ids);
                    let short_ids = short_ids.iter().copied();
                    self.transactions.relay.unqueue_transactions(connection, short_ids);
                }
                false
            }
            DagMessage::Acknowledge(hashes) => {
                // A wait in the inbox would count as the member's.
                if charge_quota(Quota::Announcements, cost) {
                    self.mirror.flow_control.handle_acknowledgement(context, connection, hashes);
                }
                false
            }
            DagMessage::Announce(_) => charge_quota(Quota::Announcements, cost),
            DagMessage::Request { .. } => charge_quota(Quota::Requests, Duration::ZERO),
            DagMessage::Response { id, response } => {
                // A response is always handled. The debt delays the message that leads to the next request.
                match response {
                    Response::Headers(_) | Response::Layouts(_) => {
                        charge_quota(Quota::Announcements, cost)
                    }
                    Response::Transactions(_) => charge_quota(Quota::Transactions, cost),
                    _ => true,
                };
                self.links.accept_response(now, (connection, *id), response)
            }
        };
        if is_accepted {
            self.inbox.push_message(now, connection, message);
        }
    }

    /// Returns the estimated cost.
    fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: DagMessage,
    ) -> StoreResult<Duration> {
        let (now, mut cost, mirror) = (context.now, message.estimate_cost(), &mut self.mirror);
        match message {
            _ if context.peers.get(connection).is_none() => {}
            DagMessage::Announce(announcement) => {
                self.links.block_sync.handle_announcement(
                    context,
                    mirror,
                    connection,
                    announcement,
                )?;
            }
            DagMessage::Response { id, response } => {
                let gossip =
                    self.links.handle_response(context, mirror, (connection, id), response)?;
                if !gossip.is_empty() {
                    self.transactions.handle_transactions(now, connection, gossip);
                    self.check_batches(context)?;
                }
            }
            DagMessage::Request { id, request } => {
                if context.peers.charge_quota(now, connection, Quota::Requests, Duration::ZERO) {
                    let response;
                    (response, cost) = answer_request(request, mirror)?;
                    context.peers.charge_quota(now, connection, Quota::Requests, cost);
                    context.peers.send(connection, DagMessage::Response { id, response });
                }
            }
            DagMessage::Transactions(transactions) => {
                self.transactions.handle_transactions(now, connection, transactions);
                self.check_batches(context)?;
            }
            DagMessage::TransactionIds(_) | DagMessage::Acknowledge(_) => {
                unreachable!("it is handled on arrival")
            }
        }
        Ok(cost)
    }

    /// Handles up to one message per peer, and adds to `cost`. Returns whether there was any. A pass
    /// reads every peer's offers, so one per message would cost the square of the peer count.
    fn handle_round(&mut self, context: &mut Context, cost: &mut Duration) -> StoreResult<bool> {
        let peer_count =
            self.inbox.count_ready_peers(|id, it| self.transactions.admission.is_ready(id, it));
        for _ in 0..peer_count {
            if *cost < SLICE_COST
                && let Some((connection, message)) = self
                    .inbox
                    .pop_message(context.now, |id, it| self.transactions.admission.is_ready(id, it))
            {
                *cost += self.handle_message(context, connection, message)?;
            }
        }
        Ok(peer_count > 0)
    }

    /// Does the periodic work, handles messages up to `SLICE_COST`, and mines a block, each if it is due.
    fn run_slice(&mut self, context: &mut Context) -> StoreResult<()> {
        self.sample_load(context)?;
        self.finish_work(context)?;
        self.transactions.relay.handle_timer(context, &self.mirror);
        if self.mirror.state.is_recovering() {
            // No block is stored meanwhile, so no peer can prolong the recovery.
            return self.continue_recovery(context);
        }
        if self.mirror.state.get_local().is_some() && mem::take(&mut self.is_tick_due) {
            self.handle_tick(context)?;
        }
        if self.transactions.budget.is_busy(context.now) {
            self.start_work(context, InlineStep::MineBlock)?;
        }
        let mut cost = Duration::ZERO;
        while cost < SLICE_COST && !self.mirror.state.is_recovering() {
            // A pass follows each round, so that a burst of announcements overflows no offer queue.
            if self.links.run_block_pass(context, &mut self.mirror)? {
                cost += PASS_COST;
            } else if self.has_inline_work(context.now) {
                cost += self.start_work(context, InlineStep::AdmitBatch)?;
            } else if !self.handle_round(context, &mut cost)? {
                break;
            }
        }
        self.links.send_requests(context, &mut self.mirror, &self.transactions.admission);
        self.start_work(context, InlineStep::MineBlock)?;
        self.mirror.flow_control.send_acknowledgements(context);
        Ok(())
    }

    fn handle_tick(&mut self, context: &mut Context) -> StoreResult<()> {
        self.mirror.dag.prune_epochs(self.prunable_height)?;
        self.links.handle_tick(context, &mut self.mirror);
        if !context.checkpoints.is_behind() {
            self.is_discard_due = true;
            self.continue_recovery(context)?;
        }
        self.transactions.handle_tick(context, &mut self.mirror)?;
        if self.saves_pivot_times { self.mirror.dag.save_clock() } else { Ok(()) }
    }

    /// The job that frees bodies has a verdict of no listed type.
    fn handle_verdict(&mut self, context: &mut Context, verdict: Verdict) -> StoreResult<()> {
        let _ = (verdict.downcast().map(|it| self.transactions.admission.handle_verdict(it)))
            .or_else(|it| it.downcast().map(|it| self.links.block_sync.queue_verdict(it)))
            .or_else(|it| it.downcast().map(|JobEnd| self.handle_job_end()))
            .or_else(|it| it.downcast().map(|it| self.execution.handle_prepared_checkpoint(it)))
            .or_else(|it| it.downcast().map(|shard| self.mirror.loaded_shards.push(shard)));
        self.mirror.start_ledger_jobs(context)
    }

    fn handle_job_end(&mut self) {
        self.mirror.state.handle_job_end();
        self.execution.handle_job_end();
    }

    fn can_mine(&self) -> bool {
        !self.is_mining_suspended && !self.initial_sync.is_waiting()
    }

    fn has_inline_work(&self, now: Duration) -> bool {
        self.transactions.has_work(&self.mirror) && !self.transactions.budget.is_busy(now)
    }

    /// A node that is not busy checks new batches at once, so that the next announcement finds their transactions.
    fn check_batches(&mut self, context: &mut Context) -> StoreResult<()> {
        if self.has_inline_work(context.now) {
            self.start_work(context, InlineStep::None)?;
        }
        Ok(())
    }

    /// See [`TransactionPipeline::start_work`]. It does nothing while the state is lent or recovering.
    fn start_work(&mut self, context: &mut Context, step: InlineStep) -> StoreResult<Duration> {
        self.finish_work(context)?;
        if self.mirror.state.get_local().is_none() || self.mirror.state.is_recovering() {
            return Ok(Duration::ZERO);
        }
        let is_block_due = step == InlineStep::MineBlock
            && self.can_mine()
            && self.miner.get_deadline().is_some_and(|time| time <= context.now);
        // A selection completes any update, so one that is too long for a job runs in slices before it.
        let ChainState { ledger, mempool, .. } = self.mirror.state.get();
        if is_block_due && mempool.create_excerpt(&self.mirror.dag, ledger, None)?.is_none() {
            self.update_latest_slice(context)?;
            if self.is_recovering() {
                return Ok(Duration::ZERO);
            }
        }
        let found_block = match is_block_due {
            true => self.miner.find_block(context.now, &self.mirror)?,
            false => None,
        };
        let cost = self.transactions.start_work(context, &mut self.mirror, found_block, step)?;
        self.finish_work(context).map(|()| cost)
    }

    /// Acts on the result of the last work, if it has one.
    fn finish_work(&mut self, context: &mut Context) -> StoreResult<()> {
        let Some(WorkResult { admitted, checked, selected_block }) =
            self.mirror.state.take_result()?
        else {
            return Ok(());
        };
        if !admitted.is_empty() {
            self.links.handle_admission();
        }
        let TransactionPipeline { admission, relay, .. } = &mut self.transactions;
        admitted
            .into_iter()
            .for_each(|it| admission.finish_batch(context, &self.mirror, relay, it));
        checked.into_iter().for_each(|it| admission.start_verification(context, &self.mirror, it));
        self.transactions.relay_restored_transactions(context, &mut self.mirror)?;
        selected_block.map_or(Ok(()), |block| self.store_mined_block(context, block))
    }

    /// Discards a block that a checkpoint has made dead during its selection. Its transactions are still pending.
    fn store_mined_block(
        &mut self,
        context: &mut Context,
        selected: SelectedBlock,
    ) -> StoreResult<()> {
        if selected.is_outdated(&self.mirror.dag)? {
            return Ok(());
        }
        let SelectedBlock { hash, block, .. } = selected;
        let transaction_count = block.transactions.len();
        let event = Event::BlockMined { hash, header: block.header.clone(), transaction_count };
        if self.mirror.store_block(context, (hash, &block), event)? != Ok(BlockStatus::Live) {
            return Ok(());
        }
        BlockSync::announce_mined_block(context, &block);
        // The mempool marks the transactions as mined when it observes the block, or when a reorg undoes its
        // execution (rule I1).
        if self.mirror.dag.get_tip().hash != hash || self.transactions.budget.is_busy(context.now) {
            self.mirror.new_bodies.push(VerifiedBody::from_trusted(block.transactions));
            return Ok(());
        }
        self.update_latest_slice(context)
    }
}

impl ChainBackend for DagBackend {
    type Message = DagMessage;
    type DriverCommand = Infallible;
    type DriverEvent = Infallible;

    /// A release with version 1 prunes the accumulator's leaves without updating their recorded range.
    const SCHEMA_VERSION: u16 = 2;
    const STATE_TABLES: &'static [Table] = &[Table::Accounts, Table::Stakes, Table::WindowBlocks];
    const HAS_SNAPSHOTS: bool = true;

    fn is_snapshot_complete(manifest: &Manifest, first_keys: &BTreeMap<Table, Vec<u8>>) -> bool {
        let first_key = first_keys.get(&Table::WindowBlocks).map(Vec::as_slice);
        let (pivot, parameters) =
            (manifest.handoff.checkpoint.get_pivot(), manifest.election.committee.parameters);
        parameters.is_some_and(|it| is_window_complete(first_key, pivot, it.reference_depth))
    }

    fn archive_history(store: &dyn Store, batch: &mut Batch) -> StoreResult<()> {
        archive_epochs(store, batch)
    }

    fn discard_archived_history(batch: &mut Batch) {
        discard_archived_epochs(batch);
    }

    fn create_history_challenges(
        store: &dyn StoreReader,
        pivot_heights: RangeInclusive<u64>,
        id: RequestId,
    ) -> StoreResult<Vec<[DagMessage; 2]>> {
        crate::history_challenge::create_history_challenges(store, pivot_heights, id)
    }

    fn restore_snapshot(store: &dyn Store, manifest: &Manifest) -> StoreResult<()> {
        let handoff = &manifest.handoff.checkpoint;
        restore_window(store, handoff.chain_id, (handoff.height, handoff.get_pivot()))?;
        restore_ledger(store, handoff.height, manifest.election.committee.term)
    }

    fn reload_tables(&mut self, now: Duration) -> StoreResult<()> {
        self.transactions.invalidate_latest();
        self.mirror.reload_tables(now)
    }

    fn allows_snapshot(&self, pivot_height: u64) -> bool {
        self.mirror.dag.has_complete_window(pivot_height)
    }

    fn prune_history(&mut self, pivot_height: u64) {
        self.prunable_height = pivot_height + 1;
    }

    fn advance_clock(&mut self, now: Duration) -> StoreResult<()> {
        self.mirror.dag.advance_clock(now)
    }

    fn get_tip(&self) -> BlockId {
        self.mirror.dag.get_tip()
    }

    fn create_work_proof(&self) -> Vec<u8> {
        work_proof::create_work_proof(&self.mirror)
    }

    fn verify_work_proof(&self, proof: &[u8]) -> StoreResult<Option<UnknownBlock>> {
        work_proof::verify_work_proof(&self.mirror, proof)
    }

    fn get_arrival_index(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        self.mirror.dag.get_arrival_index(hash)
    }

    fn get_next_arrival_index(&self) -> u64 {
        self.mirror.dag.get_next_arrival_index()
    }

    fn get_revision(&self) -> u64 {
        self.get_next_arrival_index() + self.execution.wakeup_count
    }

    fn is_checkpoint_ready(&self, checkpoint: &Checkpoint) -> StoreResult<bool> {
        Ok(self.get_arrival_index(&checkpoint.pivot_hash)?.is_some())
    }

    fn get_stake_status(&self, key: &PublicKey) -> StoreResult<StakeStatus> {
        let stake = self.mirror.find_final_stake(key)?;
        Ok(stake.map_or(StakeStatus::Unstaked, |stake| stake.get_status()))
    }

    fn create_summary(&self) -> StoreResult<ChainSummary> {
        let dag = &self.mirror.dag;
        let oldest_hash = dag.get_pivot_hash(dag.get_checkpoint().height + 1)?;
        let oldest_block = oldest_hash.map(|hash| dag.get_summary(&hash)).transpose()?.flatten();
        Ok(ChainSummary {
            lag_reason: None,
            work_chain: None,
            wait_reason: dag.describe_missing_confirmations()?,
            oldest_pivot_time: dag.get_oldest_pivot_time()?,
            oldest_confirmed_hash: oldest_hash.filter(|_| dag.is_oldest_block_confirmed()),
            oldest_known_at: self.mirror.header_times.find_first_time(dag, dag.get_checkpoint())?,
            oldest_pivot_timestamp: oldest_block
                .map(|block| Duration::from_millis(block.header.timestamp_ms)),
            unfinalized_block_count: dag.count_unfinalized_blocks(),
            pending_transaction_count: self.mirror.state.get_counts().pending_count,
        })
    }

    fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()> {
        self.mirror.parameters = *parameters;
        self.mirror.dag.set_parameters(parameters);
        self.mirror.dag.set_min_confirmation_count(parameters.get_min_confirmation_count(version));
        self.mirror.state.get_mut()?.ledger.set_parameters(version, parameters)
    }

    fn finalize_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        handoff: Option<Handoff>,
        batch: &mut Batch,
    ) -> StoreResult<FinalizationEffects> {
        self.mirror.checkpoint_capacity.measure_height(&self.mirror.dag, checkpoint)?;
        let (Mirror { dag, state, .. }, height, pivot) =
            (&mut self.mirror, checkpoint.height, &checkpoint.pivot_hash);
        // The mempool must see the new final state before it admits a transaction.
        self.transactions.invalidate_latest();
        let ledger = &mut state.get_mut()?.ledger;
        let stake_table = ledger.finalize(dag, height, pivot, handoff.as_ref(), batch)?;
        let reorg_depth = dag.finalize(height, pivot, checkpoint.required_block, batch)?;
        Ok(FinalizationEffects { stake_table, reorg_depth })
    }

    fn handle_input(
        &mut self,
        context: &mut Context,
        input: ChainInput<DagMessage>,
    ) -> StoreResult<()> {
        self.mirror.start_ledger_jobs(context)?;
        self.initial_sync.update_state(context, self.get_tip(), self.is_mining_suspended);
        self.mirror.is_syncing = self.initial_sync.is_waiting();
        match input {
            ChainInput::Timer => self.run_slice(context)?,
            ChainInput::Tick => self.is_tick_due = true,
            ChainInput::Received { connection, message } => {
                self.queue_message(context, connection, message)
            }
            ChainInput::PeerTip { connection, tip } => {
                self.initial_sync.record_status(context, connection, tip);
                self.mirror.flow_control.handle_acknowledgement(context, connection, &[tip.hash]);
                self.links.block_sync.handle_tip(context, &self.mirror, connection, tip)?;
            }
            ChainInput::RelayStarted(connection) => {
                self.transactions.relay.send_pending(context, &mut self.mirror, connection)?;
            }
            ChainInput::LinkClosed(connection) => {
                self.inbox.remove_peer(connection);
                self.mirror.flow_control.remove_peer(connection);
                self.links.remove_peer(connection);
                self.transactions.relay.remove_peer(connection);
            }
            ChainInput::CheckpointsChanged => {
                let checkpoints = &context.checkpoints;
                self.mirror.is_catching_up =
                    checkpoints.count_unexecuted() > MAX_ADMISSION_LAG_HEIGHTS;
                self.is_mining_suspended = context.is_restoring
                    || checkpoints.is_at_snapshot()
                    || checkpoints.is_behind() && !checkpoints.is_halted();
                self.links.block_sync.schedule_pass();
                if context.is_restoring {
                    // The job must end before a snapshot replaces the tables.
                    self.mirror.state.get_mut()?;
                }
            }
            ChainInput::FetchBlock { hash, connection } => {
                self.links.block_sync.fetch_block(context.now, hash, connection);
            }
            ChainInput::SubmitStakeAction(action) => {
                self.transactions.submit_stake_action(context, action);
                self.check_batches(context)?;
            }
            ChainInput::Verified(verdict) => self.handle_verdict(context, verdict)?,
        }
        Ok(())
    }

    fn poll_command(&mut self) -> Option<Infallible> {
        None
    }

    fn handle_event(&mut self, _: &mut Context, event: Infallible) -> StoreResult<()> {
        match event {}
    }

    fn take_deferred_messages(&mut self, connection: ConnectionId) -> Vec<DagMessage> {
        self.transactions.relay.take_messages(&self.mirror, connection)
    }

    fn get_deadline(&self) -> Option<Duration> {
        let state = self.mirror.state.get_local();
        let is_due = state.is_some_and(|it| self.is_tick_due || it.ledger.has_checkpoint_job())
            || self.mirror.state.is_recovering()
            || self.mirror.state.has_result()
            || self.transactions.has_work(&self.mirror)
            || self.mirror.dag.has_unstarted_timers()
            || self
                .inbox
                .find_ready_peer(|id, message| self.transactions.admission.is_ready(id, message))
                .is_some();
        let deadlines = [
            is_due.then_some(Duration::ZERO),
            self.links.get_deadline(),
            self.transactions.relay.get_deadline(),
            self.miner.get_deadline().filter(|_| self.can_mine() && state.is_some()),
        ];
        deadlines.into_iter().flatten().min()
    }
}
