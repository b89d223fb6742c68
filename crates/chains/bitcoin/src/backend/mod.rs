//! Dispatches the gadget's inputs and the driver's events to the parts of the backend.

mod mining;
mod node_status;
mod slice;

use std::{collections::VecDeque, time::Duration};

use node_status::NodeMonitors;
use pawl_certificate::{Amount, BlockId, Checkpoint, Hash, Parameters, PublicKey, StakeTable};
use pawl_finality::{election::Handoff, pivot_time::PivotChain, stake::Stake};
use pawl_gadget::{
    ChainBackend, ChainInput, ChainSummary, EngineError, FinalizationEffects, Gadget, GadgetConfig,
    StakeStatus, SyncTicket,
};
use pawl_peers::{ConnectionId, Quota};
use pawl_status::OutboxEntry;
use pawl_store::{Batch, StoreResult, Table};

use crate::{
    BitcoinGenesis, BitcoinMessage, BlockInfo, Context, NodeCommand, NodeEvent, NodeReport,
    NodeRole, RawTransaction, Source, StakeOutput, SubmissionResult, TransactionState,
    activation::Activation,
    candidates::Candidates,
    certified::CertifiedBlocks,
    ledger::{Execution, Stakes},
    links::{BlockRelay, Downloader},
    mirror::Mirror,
    nodes::{
        Enforcer, Feeder, HistoryReader, KernelBackfill, MinedBlocks, MinerAdmission, Sessions,
        StallDetector,
    },
    stake_proofs::StakeProofs,
    transactions::Transactions,
};

/// Local settings.
#[derive(Clone, Debug)]
pub struct BitcoinConfig {
    /// The nodes that are configured besides the enforcing one.
    pub optional_roles: Vec<NodeRole>,
    /// Whether the enforcing node may be switched to a lighter branch for a moment, to validate it.
    /// A signer needs that to defend against a censor. Miners would get templates on that branch.
    pub may_probe: bool,
    /// How long transactions from peers wait to share a request to the enforcing node.
    pub transaction_batch_delay: Duration,
    /// Whether a pool depends on this node, which then starts also with an expired genesis (rule B27).
    pub has_miners: bool,
    /// A signer's conditions for the first checkpoint (rule B29). `None` selects the network's default.
    pub is_activation_approved: Option<bool>,
    pub min_signal_percent: Option<u8>,
}

impl Default for BitcoinConfig {
    fn default() -> Self {
        Self {
            optional_roles: Vec::new(),
            may_probe: false,
            transaction_batch_delay: Duration::from_millis(200),
            has_miners: false,
            is_activation_approved: None,
            min_signal_percent: None,
        }
    }
}

pub struct BitcoinBackend {
    pub(crate) mirror: Mirror,
    pub(crate) parameters: Parameters,
    /// The result for the newest pivot block that was executed.
    pub(crate) execution: Option<Execution>,
    pub(crate) enforcer: Enforcer,
    pub(crate) activation: Activation,
    pub(crate) transactions: Transactions,
    pub(crate) stake_proofs: StakeProofs,
    stakes: Stakes,
    sessions: Sessions,
    border: Feeder,
    final_only: Feeder,
    history: HistoryReader,
    kernel_backfill: KernelBackfill,
    stall_detector: StallDetector,
    monitors: NodeMonitors,
    miner_admission: MinerAdmission,
    mined_blocks: MinedBlocks,
    certified: CertifiedBlocks,
    candidates: Candidates,
    downloader: Downloader,
    relay: BlockRelay,
    /// Messages that were within their senders' quotas.
    inbox: VecDeque<(ConnectionId, BitcoinMessage)>,
    is_signer: bool,
    is_slice_due: bool,
    /// Counts the slices after which an unexecuted certificate may be ready.
    wakeup_count: u64,
}

impl BitcoinBackend {
    /// Resumes from the store of `gadget_config`, or starts at `genesis`.
    pub fn open_gadget(
        gadget_config: GadgetConfig,
        genesis: &BitcoinGenesis,
        config: BitcoinConfig,
        now: Duration,
    ) -> Result<Gadget<Self>, EngineError> {
        genesis.validate()?;
        let gadget_config =
            GadgetConfig { allows_expired_genesis: config.has_miners, ..gadget_config };
        let gadget_genesis = genesis.create_gadget_genesis();
        let (store, scheme) = (gadget_config.store.clone(), gadget_config.scheme.clone());
        let is_signer = gadget_config.guard.is_some();
        Gadget::open(gadget_config, &gadget_genesis, now, |_| {
            let committee = gadget_genesis.create_committee();
            let seated_keys = committee.get_record().members.iter().map(|it| it.public_key);
            let mut mirror = Mirror::open(store.clone(), genesis)?;
            let mut backend = Self {
                stake_proofs: StakeProofs::new(scheme.clone()),
                stakes: Stakes::open(&*store, scheme, genesis, seated_keys)?,
                enforcer: Enforcer::open(&mirror, config.may_probe, now)?,
                activation: Activation::new(genesis, &config, is_signer, &mirror.tree),
                transactions: Transactions::open(
                    &mut mirror,
                    genesis,
                    config.transaction_batch_delay,
                )?,
                monitors: NodeMonitors::open(&mirror, &config.optional_roles, now)?,
                mirror,
                parameters: genesis.parameters,
                execution: None,
                sessions: Sessions::default(),
                border: Feeder::new(NodeRole::Border),
                final_only: Feeder::new(NodeRole::FinalOnly),
                history: HistoryReader::default(),
                kernel_backfill: KernelBackfill::open(&*store)?,
                stall_detector: StallDetector::default(),
                miner_admission: MinerAdmission::new(),
                mined_blocks: MinedBlocks::default(),
                certified: CertifiedBlocks::new(now, genesis.get_signed_block()),
                candidates: Candidates::default(),
                downloader: Downloader::default(),
                relay: BlockRelay::new(genesis.work_chain),
                inbox: VecDeque::new(),
                is_signer,
                is_slice_due: false,
                wakeup_count: 0,
            };
            backend.update_disputed_checkpoint()?;
            Ok(backend)
        })
    }

    /// Returns a block that is final, from the anchor on, or that can still become final.
    pub fn get_block(&self, hash: &Hash) -> StoreResult<Option<BlockInfo>> {
        self.mirror.get_block(hash)
    }

    /// Returns the final or pivot block at `height`.
    pub fn get_pivot_block(&self, height: u64) -> StoreResult<Option<BlockInfo>> {
        match self.mirror.tree.get_pivot_hash(height) {
            Some(hash) => self.mirror.get_block(&hash),
            None => self.mirror.final_chain.reader.get_by_height(height),
        }
    }

    /// Returns the state of a transaction that has yet to take effect.
    pub fn find_transaction_state(&self, hash: &Hash) -> StoreResult<TransactionState> {
        for block_hash in self.mirror.load_containing_hashes(hash)? {
            if self.mirror.get_block(&block_hash)?.is_some_and(|block| block.is_pivot) {
                return Ok(TransactionState::Mined(block_hash));
            }
        }
        self.transactions.find_state(&self.mirror, hash)
    }

    /// Returns the hash and the pivot time of the unfinalized pivot block at `height`.
    pub fn find_pivot_time(&self, height: u64) -> Option<(Hash, Duration)> {
        let hash = self.mirror.tree.get_pivot_hash(height)?;
        Some((hash, self.mirror.tree.get_pivot_time(&hash)?))
    }

    /// Returns `None` until the enforcing node's mempool has been listed.
    pub fn get_mempool_view(&self) -> Option<crate::MempoolView<'_>> {
        self.get_node_tip(NodeRole::Enforcing).and(self.transactions.get_mempool_view())
    }

    pub fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.stakes.get_stake(key)
    }

    /// Returns the stake that must be locked before a handoff stops repeating `drawn_table`. Rule C21.
    pub fn compute_stake_shortfall(&self, drawn_table: &StakeTable) -> Amount {
        self.stakes.compute_shortfall(drawn_table, self.parameters.seat_count)
    }

    /// Returns the final and unspent stake outputs of `key`, also those that no longer count.
    pub fn list_stake_outputs(&self, key: &PublicKey) -> Vec<StakeOutput> {
        self.stakes.iter_outputs().filter(|output| output.public_key == *key).cloned().collect()
    }

    /// Returns the newest known tip of a node, or `None` while that node is not connected.
    pub fn get_node_tip(&self, role: NodeRole) -> Option<BlockId> {
        match role {
            NodeRole::Enforcing => self.enforcer.get_node_tip(),
            NodeRole::Border => self.border.get_node_tip(),
            NodeRole::FinalOnly => self.final_only.get_node_tip(),
        }
    }

    /// Takes a client's transaction (rule O1). [`Self::poll_submission`] returns one result for `id`.
    pub fn submit_transaction(
        &mut self,
        context: &mut Context,
        id: u64,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        self.is_slice_due = true;
        self.transactions.submit_transaction(context, &self.mirror, id, transaction)
    }

    /// Returns the next answer to a client. `ticket` is the gadget's newest durable one.
    pub fn poll_submission(&mut self, ticket: SyncTicket) -> Option<(u64, SubmissionResult)> {
        self.transactions.submissions.poll_completion(ticket)
    }

    /// Removes a transaction and its descendants from the outbox. The result for `id` follows the sync.
    pub fn forget_transaction(
        &mut self,
        context: &mut Context,
        id: u64,
        hash: &Hash,
    ) -> StoreResult<()> {
        self.transactions.outbox.forget_transaction(hash)?;
        self.transactions.submissions.add_result(context, id, SubmissionResult::Forgotten);
        Ok(())
    }

    /// Returns up to `limit` rows of the outbox, in ascending order of their hashes.
    pub fn list_outbox(&self, after: Option<Hash>, limit: usize) -> Vec<OutboxEntry> {
        self.transactions.outbox.iter_entries(after).take(limit).collect()
    }

    /// Returns whether the final-only node is connected and has caught up, and its tip is final.
    pub fn is_final_only_ready(&self) -> StoreResult<bool> {
        let tip = self.final_only.get_resolved_tip().filter(|_| self.activation.is_activated());
        tip.map_or(Ok(false), |tip| self.is_final(&tip.hash))
    }

    pub(crate) fn is_final(&self, hash: &Hash) -> StoreResult<bool> {
        let final_chain = &self.mirror.final_chain;
        Ok(*hash == final_chain.anchor.hash || final_chain.reader.get_by_hash(hash)?.is_some())
    }

    pub(crate) fn take_execution(&mut self, pivot_hash: &Hash) -> StoreResult<Execution> {
        match self.execution.take().filter(|execution| execution.pivot_hash == *pivot_hash) {
            Some(execution) => Ok(execution),
            None => Execution::execute_blocks(&self.mirror, *pivot_hash, self.stakes.version),
        }
    }

    /// Charges `message` to its sender (rule S9), and queues it if that is within its share.
    fn queue_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: BitcoinMessage,
    ) {
        let quota = match message {
            BitcoinMessage::Transactions(_)
            | BitcoinMessage::Mempool(_)
            | BitcoinMessage::RequestedTransactions(_) => Quota::Transactions,
            _ if message.is_request() => Quota::Requests,
            _ => Quota::Announcements,
        };
        let is_within_share =
            context.peers.charge_quota(context.now, connection, quota, message.estimate_cost());
        // A requested response is always handled. The debt delays the next request.
        let is_accepted = match message {
            BitcoinMessage::Response { id, .. } => self.downloader.accept_response(connection, id),
            _ => is_within_share,
        };
        self.inbox.extend(is_accepted.then_some((connection, message)));
    }

    fn set_session(&mut self, role: NodeRole, session: Option<u64>) {
        self.sessions.set_session(role, session);
        self.transactions.reset_session(role);
        match role {
            NodeRole::Enforcing => {
                self.enforcer.reset_session(&mut self.mirror);
                self.miner_admission.reset_session();
                self.mined_blocks.reset_session();
            }
            NodeRole::Border => self.border = Feeder::new(role),
            NodeRole::FinalOnly => self.final_only = Feeder::new(role),
        }
    }
}

impl ChainBackend for BitcoinBackend {
    type Message = BitcoinMessage;
    type DriverCommand = NodeCommand;
    type DriverEvent = NodeEvent;

    /// Version 1 has `Table::RetainedTransactions` in place of the outbox, and version 2 lacks
    /// `Table::FinalSpenders` and `Table::ConflictRecords`.
    const SCHEMA_VERSION: u16 = 3;
    const STATE_TABLES: &'static [Table] =
        &[Table::Stakes, Table::ImmatureReceipts, Table::StakeOutputs, Table::OutputRecipients];

    fn advance_clock(&mut self, now: Duration) -> StoreResult<()> {
        self.mirror.tree.advance_clock(now);
        self.monitors.now = now;
        self.is_slice_due |=
            self.transactions.relay.get_batch_time().is_some_and(|time| time <= now);
        Ok(())
    }

    fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()> {
        self.stakes.version = version;
        self.parameters = *parameters;
        self.mirror.tree.confirmation_delay = parameters.get_confirmation_delay();
        self.mirror.tree.min_confirmation_count =
            parameters.get_min_confirmation_count(version).into();
        Ok(())
    }

    fn get_tip(&self) -> BlockId {
        self.mirror.tree.get_tip()
    }

    fn can_validate_blocks(&self) -> bool {
        let final_height = self.mirror.tree.get_checkpoint().height;
        self.enforcer.get_node_tip().is_some_and(|tip| tip.height >= final_height)
            && !self.stall_detector.is_stalled(self.get_tip())
    }

    /// A final block was written before all that the tree holds.
    fn get_arrival_index(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        match self.mirror.tree.get_record(hash) {
            Some(record) => Ok(Some(record.arrival_index)),
            None => Ok(self.is_final(hash)?.then_some(0)),
        }
    }

    fn get_next_arrival_index(&self) -> u64 {
        self.mirror.tree.get_next_arrival_index()
    }

    fn get_revision(&self) -> u64 {
        self.mirror.tree.get_revision() + self.wakeup_count
    }

    fn is_checkpoint_ready(&self, checkpoint: &Checkpoint) -> StoreResult<bool> {
        let tree = &self.mirror.tree;
        Ok(match tree.find_block(&checkpoint.pivot_hash) {
            Some(pivot) => {
                tree.is_pivot(pivot) && self.enforcer.has_active_block(&self.mirror, pivot.height)
            }
            None => {
                checkpoint.pivot_height <= tree.get_base().height
                    || self.certified.is_conflicting(&checkpoint.pivot_hash)
            }
        })
    }

    fn get_stake_status(&self, key: &PublicKey) -> StoreResult<StakeStatus> {
        Ok(self.stakes.get_stake(key).map_or(StakeStatus::Unstaked, Stake::get_status))
    }

    fn find_stake_end_time_ms(&self, key: &PublicKey) -> Option<u64> {
        let lock_end_ms = u64::from(self.stakes.find_lock_end(key)?) * 1000;
        Some(lock_end_ms.saturating_sub(self.parameters.stake.lock_time_ms))
    }

    fn create_summary(&self) -> StoreResult<ChainSummary> {
        let (tree, activation) = (&self.mirror.tree, &self.activation);
        let oldest_block = self.get_pivot_block(tree.get_height_range().0 + 1)?;
        Ok(ChainSummary {
            lag_reason: self.find_lag_reason(),
            work_chain: Some(self.create_work_chain_status()),
            oldest_pivot_time: tree.get_oldest_pivot_time()?.filter(|_| activation.is_activated()),
            oldest_confirmed_hash: tree
                .get_pivot_hash(tree.get_height_range().0 + 1)
                .filter(|_| tree.is_oldest_block_confirmed()),
            oldest_known_at: self
                .downloader
                .find_first_header_time(tree)?
                .filter(|_| activation.is_activated()),
            oldest_pivot_timestamp: oldest_block
                .map(|block| Duration::from_secs(block.header.decode().time.into())),
            wait_reason: activation.describe_wait(tree.describe_missing_confirmations()?),
            unfinalized_block_count: self.mirror.tree.count_blocks() as u64,
            pending_transaction_count: self.transactions.template.count_transactions(),
        })
    }

    fn finalize_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        handoff: Option<Handoff>,
        batch: &mut Batch,
    ) -> StoreResult<FinalizationEffects> {
        let execution = self.take_execution(&checkpoint.pivot_hash)?;
        execution.write_receipts(checkpoint.height, batch);
        if checkpoint.block_count == 0 && checkpoint.required_block.is_none() {
            self.certified.withdraw_requirement(&mut self.mirror);
        }
        self.mirror.finalize_blocks(
            checkpoint.height,
            checkpoint.get_pivot(),
            &execution.transaction_hashes,
            batch,
        )?;
        self.mirror.finalized_bytes += execution.byte_count;
        self.stakes.apply_events(
            execution.stake_events,
            &self.parameters,
            checkpoint.time_ms,
            batch,
        );
        self.stakes.apply_updates(&checkpoint.stake_updates, batch);
        let stake_table = handoff.map(|handoff| self.stakes.start_term(&handoff, batch));
        self.stake_proofs.remove_inapplicable(&self.stakes);
        Ok(FinalizationEffects { stake_table, reorg_depth: 0 })
    }

    fn handle_input(
        &mut self,
        context: &mut Context,
        input: ChainInput<BitcoinMessage>,
    ) -> StoreResult<()> {
        let tree = &mut self.mirror.tree;
        match input {
            ChainInput::Timer => return self.run_slice(context),
            ChainInput::Tick => {
                if self.is_signer {
                    tree.save_clock();
                }
                self.stall_detector.compare_tips(context, tree.get_tip());
                self.stake_proofs.relay_proofs(context);
            }
            ChainInput::CheckpointsChanged => {}
            ChainInput::Received { connection, message } => {
                self.queue_message(context, connection, message);
                return Ok(());
            }
            ChainInput::PeerTip { connection, tip } => {
                self.stall_detector.record_peer_tip(context, connection, tip);
                self.downloader.handle_tip(context, tree, connection, tip);
                return Ok(());
            }
            ChainInput::RelayStarted(_) => return Ok(()),
            ChainInput::LinkClosed(connection) => {
                self.downloader.remove_peer(connection);
                self.relay.remove_peer(connection);
                self.candidates.remove_source(Source::Peer(connection));
                self.certified.bodies.remove_source(Source::Peer(connection));
                self.transactions.relay.remove_source(Source::Peer(connection));
            }
            // Any proposer can name a stored block. Only the inclusion rules start a probe.
            ChainInput::FetchBlock { hash, .. } if tree.get_record(&hash).is_some() => {
                return Ok(());
            }
            ChainInput::FetchBlock { hash, connection } => {
                self.downloader.fetch_block(context, hash, connection)
            }
            ChainInput::SubmitStakeAction(action) => {
                let proof = action.into();
                if self.stake_proofs.is_new(&self.stakes, &proof) {
                    self.stake_proofs.verify_proof(context, None, proof);
                }
            }
            ChainInput::Verified(verdict) => {
                let verdict = verdict.downcast().expect("only proofs are verified");
                self.stake_proofs.handle_verdict(context, &self.stakes, verdict);
            }
        }
        self.is_slice_due = true;
        Ok(())
    }

    fn poll_command(&mut self) -> Option<NodeCommand> {
        self.sessions.poll_command()
    }

    fn handle_event(
        &mut self,
        context: &mut Context,
        NodeEvent { role, report }: NodeEvent,
    ) -> StoreResult<()> {
        self.monitors.health.record_report(context.now, role, &report);
        match report {
            NodeReport::Checked { .. } => {}
            NodeReport::Connected { session } => {
                self.set_session(role, Some(session));
            }
            NodeReport::Disconnected => self.set_session(role, None),
            NodeReport::IsolationChanged { is_isolated } => match role {
                NodeRole::Enforcing => self.enforcer.reset_sweeper(),
                NodeRole::FinalOnly => {
                    self.monitors.isolation.record_report(is_isolated);
                    // Only a slice ends the wait, but it starts at once.
                    if !is_isolated {
                        self.final_only.set_isolation(false)
                    }
                }
                NodeRole::Border => {}
            },
            NodeReport::BlockAnnounced(hash) => match role {
                NodeRole::Enforcing => self.enforcer.handle_announcement(hash),
                NodeRole::Border => self.border.handle_announcement(hash),
                NodeRole::FinalOnly => self.final_only.handle_announcement(hash),
            },
            NodeReport::TransactionsAnnounced(hashes) => {
                self.is_slice_due |= self.transactions.handle_announcement(role, hashes);
                return Ok(());
            }
            NodeReport::Response { lane, response } => {
                self.sessions.add_response(role, lane, response)
            }
        }
        self.is_slice_due = true;
        Ok(())
    }

    fn take_deferred_messages(&mut self, connection: ConnectionId) -> Vec<BitcoinMessage> {
        self.transactions.relay.for_peers.take_messages(connection)
    }

    fn get_deadline(&self) -> Option<Duration> {
        let is_due =
            self.is_slice_due || !self.inbox.is_empty() || self.mirror.tree.has_unstarted_timers();
        let deadlines = [
            is_due.then_some(Duration::ZERO),
            self.enforcer.get_deadline(),
            self.downloader.get_deadline(),
            self.transactions.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
