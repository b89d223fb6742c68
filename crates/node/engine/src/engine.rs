//! Dispatches inputs to the parts of a node.

use std::{collections::VecDeque, mem, net::SocketAddr, sync::Arc, time::Duration};

use pawl_agreement::Voter;
use pawl_api::Status;
use pawl_chain::{
    Block, Genesis, Transaction, TransactionError, compute_transactions_root,
    dag::{Dag, check_header},
    ledger::Ledger,
    mempool::{Admission, AdmissionLimit, Mempool, Origin},
};
use pawl_finality::{WorkChain, certificate_chain::CertificateChain, election::Election};
use pawl_gadget::{Completion, Job, SyncTicket};
use pawl_peers::lease::LeaseAuthority;
use pawl_store::StoreResult;
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    ConnectionId, EngineConfig, EngineError, Input, Message, Output, Protocol, Queries, Resources,
    finalizer::Finalizer,
    miner::Miner,
    peers::{LinkChange, LinkManager, Peers},
    signing::Signing,
    state::ChainState,
    status::create_lease_context,
    sync::{Context, Provenance, Synchronizer, serve},
};

/// Time between rounds of periodic work, normally and while links are being opened.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const CONNECTING_TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Transactions that stay pending are sent to one peer this often, this many at a time (rule S3).
const REBROADCAST_INTERVAL: Duration = Duration::from_secs(3);
const MAX_REBROADCAST_TRANSACTIONS: usize = 512;
/// Upper bound on the pending transactions that are sent on a newly dialed relay link.
const MAX_GREETING_TRANSACTIONS: usize = 8192;

/// Identifies one call of [`Engine::submit_transactions`].
pub type SubmissionId = u64;
type SubmissionResults = Vec<Result<(), TransactionError>>;

/// One node.
pub struct Engine {
    pub(crate) state: ChainState,
    pub(crate) peers: Peers,
    pub(crate) sync: Synchronizer,
    pub(crate) finalizer: Finalizer,
    pub(crate) signing: Option<Signing>,
    pub(crate) started_at: Duration,
    pub(crate) links: LinkManager,
    miner: Miner,
    rng: ChaCha8Rng,
    transaction_batch_delay: Duration,
    transaction_push_count: usize,
    /// The time of the newest call.
    now: Duration,
    /// By how much the clock of leases is ahead of `now`.
    pub(crate) suspended_time: Duration,
    tick_at: Duration,
    rebroadcast_at: Duration,
    /// From this time on, a client's transaction is sent at once (rule S3).
    first_hop_at: Duration,
    submission_count: u64,
    submissions: VecDeque<(SyncTicket, SubmissionId, SubmissionResults)>,
}

impl Engine {
    /// Resumes from the store, or starts at genesis. The engine keeps no reference to `genesis`.
    pub fn open(
        config: EngineConfig,
        genesis: &Genesis,
        Resources { store, scheme, signer }: Resources,
        now: Duration,
    ) -> Result<Self, EngineError> {
        let mut rng = ChaCha8Rng::from_seed(config.random_seed);
        let state =
            ChainState::open(genesis, store, scheme.clone(), config.trusted_checkpoint, now)?;
        let mut miner = Miner::new(state.parameters.difficulty, config.unix_time_origin, &mut rng);
        miner.set_hash_rate(now, config.hash_rate);
        let create_signing = |signer: pawl_signer::Signer| {
            Signing::new(Voter::new(config.voter.clone(), signer.get_state(), scheme, now), signer)
        };
        let mut engine = Self {
            peers: Peers::default(),
            sync: Synchronizer::default(),
            finalizer: Finalizer::new(signer.is_some(), &state),
            signing: signer.map(create_signing),
            started_at: now,
            transaction_batch_delay: config.transaction_batch_delay,
            transaction_push_count: config.transaction_push_count,
            links: LinkManager::open(config, &state, &mut rng, now)?,
            state,
            miner,
            rng,
            now,
            suspended_time: Duration::ZERO,
            tick_at: now,
            rebroadcast_at: now,
            first_hop_at: now,
            submission_count: 0,
            submissions: VecDeque::new(),
        };
        // Signs the address record, which the first `Hello` needs.
        engine.handle_tick()?;
        Ok(engine)
    }

    /// Admits and relays clients' transactions. A transaction that the node already has is accepted again.
    pub fn submit_transactions(
        &mut self,
        now: Duration,
        transactions: &[Transaction],
    ) -> Result<SubmissionId, EngineError> {
        self.set_time(now)?;
        let results = self.admit_transactions(transactions, Origin::Client, None)?;
        self.submission_count += 1;
        let ticket = self.state.persistence.request_sync();
        self.submissions.push_back((ticket, self.submission_count, results));
        self.flush_links();
        Ok(self.submission_count)
    }

    /// Returns the oldest submission's results, once its accepted transactions are durable.
    pub fn poll_submission(&mut self) -> Option<(SubmissionId, SubmissionResults)> {
        let entry = self.submissions.pop_front_if(|it| self.state.persistence.is_durable(it.0));
        entry.map(|(_, id, results)| (id, results))
    }

    /// Stores and announces an external miner's block. Ignores it unless it is valid, its past is
    /// stored and its parent is live or the checkpoint.
    pub fn submit_block(&mut self, now: Duration, block: &Block) -> Result<(), EngineError> {
        self.set_time(now)?;
        let header = &block.header;
        if check_header(header, &header.compute_hash(), self.state.parameters.difficulty).is_ok()
            && compute_transactions_root(&block.transactions) == header.transactions_root
            && self.state.is_extendable(&header.parent_hash)? == Some(true)
        {
            let context =
                &mut Context { now: self.now, state: &mut self.state, peers: &mut self.peers };
            self.sync.import_local_block(context, block.clone(), Provenance::Peer)?;
            self.flush_links();
        }
        Ok(())
    }

    /// Follows a change of the wall clock, which only block timestamps read.
    pub fn set_unix_time_origin(&mut self, origin: Duration) {
        self.miner.unix_time_origin = origin;
    }

    /// Returns the chain as the voter sees it.
    pub fn get_work_chain(&mut self) -> impl WorkChain + '_ {
        self.state.split_for_voter().0
    }

    /// Replaces the bootstrap addresses, after their host names were resolved again.
    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        self.links.set_bootstrap_addresses(addresses);
    }

    /// Sets the total time for which the monotonic clock has stood still. Leases expire during it.
    pub fn set_suspended_time(&mut self, suspended_time: Duration) {
        self.suspended_time = self.suspended_time.max(suspended_time);
    }

    pub fn has_lease(&self, now: Duration) -> bool {
        self.peers.leases.is_valid(now + self.suspended_time)
    }

    pub fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        self.miner.set_hash_rate(now, hash_rate);
    }

    /// Returns the status, which names the newest durable checkpoint (rule R2).
    pub fn report_status(&mut self, now: Duration) -> Result<Status, EngineError> {
        self.set_time(now)?;
        self.update_latest()?;
        let (checkpoint, checkpoint_hash) = self.finalizer.get_reported();
        let mut status = self.create_status(self.now)?;
        if checkpoint.height < status.checkpoint_height {
            (status.checkpoint_height, status.checkpoint_hash) =
                (checkpoint.height, *checkpoint_hash);
            (status.finalized_height, status.finalized_hash) =
                (checkpoint.pivot_height, checkpoint.pivot_hash);
        }
        Ok(status)
    }

    /// Returns a read-only view for answering clients, or `None` while an executed checkpoint is not
    /// durable. The host then repeats the call directly after each `Completion::Persisted`.
    pub fn query(&mut self, now: Duration) -> Result<Option<Queries<'_>>, EngineError> {
        if !self.finalizer.prepare_query(now, &mut self.state) {
            return Ok(None);
        }
        let status = self.report_status(now)?;
        let ChainState { dag, ledger, mempool, certificates, election, .. } = &self.state;
        let refused_forks = self.sync.get_refused_forks();
        Ok(Some(Queries { status, dag, ledger, mempool, certificates, election, refused_forks }))
    }

    pub fn get_dag(&self) -> &Dag {
        &self.state.dag
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.state.ledger
    }

    pub fn get_mempool(&self) -> &Mempool {
        &self.state.mempool
    }

    pub fn get_certificates(&self) -> &CertificateChain {
        &self.state.certificates
    }

    pub fn get_election(&self) -> &Election {
        &self.state.election
    }

    /// A repeated reading may predate the last call's changes, so it starts no timer (rule T1).
    fn set_time(&mut self, now: Duration) -> StoreResult<()> {
        if now > self.now {
            self.now = now;
            self.state.dag.advance_clock(now)?;
        }
        Ok(())
    }

    fn update_latest(&mut self) -> StoreResult<()> {
        self.state.mempool.update(&self.state.dag, &mut self.state.ledger)?;
        let restored = self.state.mempool.take_restored_transactions();
        self.peers.relay_transactions(&restored, None, self.now + self.transaction_batch_delay);
        Ok(())
    }

    /// Offers `transactions` to the mempool and relays the new ones.
    fn admit_transactions(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
        source: Option<ConnectionId>,
    ) -> StoreResult<Vec<Result<(), TransactionError>>> {
        self.update_latest()?;
        let ChainState { ledger, mempool, verifier, .. } = &mut self.state;
        let submission =
            mempool.prepare_submission(ledger, transactions, origin, AdmissionLimit::UNLIMITED)?;
        if let Some(connection) = source {
            self.peers.charge_admission(self.now, connection, submission.estimate_cost());
        }
        let results = mempool.complete_submission(ledger, submission.verify(verifier))?;
        let added = transactions
            .iter()
            .zip(&results)
            .filter(|(_, result)| **result == Ok(Admission::Added));
        let added = Vec::from_iter(added.map(|(transaction, _)| transaction.clone()));
        self.peers.relay_transactions(&added, source, self.now + self.transaction_batch_delay);
        if source.is_none() && !added.is_empty() && self.now >= self.first_hop_at {
            // The first hop does not wait: until then only this node has the transaction. Under load
            // it does, because a frame for each transaction would rule out batch verification.
            self.first_hop_at = self.now + self.transaction_batch_delay;
            self.peers.push_transactions(usize::MAX);
        }
        Ok(results.into_iter().map(|result| result.map(drop)).collect())
    }

    fn handle_message(&mut self, connection: ConnectionId, message: Message) -> StoreResult<()> {
        let Self { state, peers, sync, links, signing, now, .. } = self;
        let now = *now;
        if !peers.charge_message(now, connection, &message) {
            return Ok(());
        }
        match &message {
            Message::Hello(hello) => links.handle_hello(now, connection, hello, peers, state)?,
            Message::Full(addresses) => links.handle_full(now, connection, addresses, peers),
            _ => {}
        }
        let Some(peer) = peers.get_mut(connection) else { return Ok(()) };
        peer.last_received_at = now;
        let sender = peer.signer;
        if let Message::Addresses(addresses) = &message {
            links.handle_addresses(now, peer, addresses);
        }
        if let Message::Lease(message) = &message {
            let member = sender.filter(|key| state.is_member(key));
            let authority = LeaseAuthority { member, is_selected: links.is_selected(peer) };
            peers.leases.handle_message(now + self.suspended_time, connection, authority, message);
        }
        let context = &mut Context { now, state, peers };
        match message {
            Message::Hello(hello) => sync.handle_status(context, connection, &hello.status)?,
            Message::Status(status) => sync.handle_status(context, connection, &status)?,
            Message::Announce(block) => sync.handle_announcement(context, connection, block)?,
            Message::Certificate(certificate) => {
                sync.handle_certificate(context, Some(connection), certificate)?
            }
            Message::Response { id, response } => {
                sync.handle_response(context, connection, id, response)?
            }
            Message::Request { id, request } => {
                if peers.charge_peer(now, connection, Duration::ZERO) {
                    let (response, cost) = serve::answer_request(request, state)?;
                    peers.charge_peer(now, connection, cost);
                    peers.send(connection, Message::Response { id, response });
                }
            }
            Message::Transactions(transactions) => {
                self.handle_transactions(connection, &transactions)?
            }
            Message::AddressRecords(records) => {
                links.handle_records(now, connection, records, peers, state)?
            }
            Message::GetAddressRecords(sequences) => {
                links.serve_records(now, connection, sequences, peers)
            }
            Message::Voter(message) => {
                if let (Some(signing), Some(sender)) = (signing, sender) {
                    signing.handle_message(
                        context,
                        sync,
                        connection,
                        sender,
                        Arc::unwrap_or_clone(message),
                    )?;
                }
            }
            Message::Addresses(_) | Message::Full(_) | Message::Lease(_) => {}
        }
        Ok(())
    }

    fn handle_transactions(
        &mut self,
        connection: ConnectionId,
        transactions: &[Transaction],
    ) -> StoreResult<()> {
        // A node that is far behind cannot tell which transactions apply, and mines none.
        if self.state.get_certified_height() > self.state.get_checkpoint().height + 16 {
            return Ok(());
        }
        self.peers.unqueue_transactions(connection, transactions);
        let results = self.admit_transactions(transactions, Origin::Peer, Some(connection))?;
        let mut errors = results.into_iter().filter_map(Result::err);
        if let Some(error) = errors.find(|error| matches!(error, TransactionError::Invalid(_))) {
            self.peers.disconnect(connection, error.to_string());
        }
        Ok(())
    }

    fn handle_timer(&mut self) -> StoreResult<()> {
        let now = self.now;
        self.state.dag.advance_clock(now)?;
        // Execution and its sync wait for a timer, so that the host first relays the certificate.
        if self.finalizer.finalize(now, &mut self.state, &mut self.peers)? {
            self.sync.note_new_data();
            self.need_required_block()?;
        }
        if let Some(block) = self.miner.mine_block(now, &mut self.state)? {
            let context = &mut Context { now, state: &mut self.state, peers: &mut self.peers };
            self.sync.import_local_block(context, block, Provenance::Mined)?;
        }
        if self.peers.get_batch_deadline().is_some_and(|deadline| deadline <= now) {
            self.peers.push_transactions(self.transaction_push_count);
        }
        if now >= self.tick_at {
            self.handle_tick()?;
        }
        Ok(())
    }

    /// Fetches the block of the open requirement if it is missing.
    fn need_required_block(&mut self) -> StoreResult<()> {
        if let Some(hash) = self.state.get_checkpoint().required_block
            && !self.state.is_behind()
            && !self.state.has_block(&hash)?
        {
            self.sync.need_block(self.now, hash, None);
        }
        Ok(())
    }

    fn handle_tick(&mut self) -> StoreResult<()> {
        let now = self.now;
        self.need_required_block()?;
        self.sync.wake();
        if !self.state.is_behind() {
            // The mempool takes back the transactions of a block before its body is deleted.
            self.update_latest()?;
            self.state.dag.discard_dead_blocks(&self.sync.list_pinned_blocks())?;
        }
        if now >= self.rebroadcast_at {
            self.rebroadcast_at = now + REBROADCAST_INTERVAL;
            let stale = self.state.mempool.collect_stale_transactions(MAX_REBROADCAST_TRANSACTIONS);
            if !stale.is_empty()
                && let Some((connection, _)) = self.peers.iter_relay().choose(&mut self.rng)
            {
                self.peers.send(connection, Message::Transactions(stale));
            }
        }
        if let Some(signing) = &mut self.signing {
            self.state.dag.save_clock()?;
            signing.resume_stake(now, &self.state)?;
            signing.submit_evidence(now, &self.state);
        }
        let signing = self.signing.as_ref();
        let lease_context = create_lease_context(now + self.suspended_time, &self.state, signing);
        self.peers.leases.handle_tick(lease_context.now, lease_context.committee, &mut self.rng);
        if !self.state.is_behind() {
            self.links.update_search(now, self.has_lease(now), &self.state);
        }
        let required_signers =
            signing.map(|signing| signing.list_required_signers(&self.state)).unwrap_or_default();
        let signer = signing.map(|signing| &signing.signer);
        self.links.handle_tick(now, &mut self.peers, &self.state, signer, &required_signers)?;
        self.tick_at =
            now + if self.links.is_connecting() { CONNECTING_TICK_INTERVAL } else { TICK_INTERVAL };
        Ok(())
    }

    /// Lets each part react to what the input, or another part, has changed.
    fn propagate_changes(&mut self) -> StoreResult<()> {
        let Self { state, peers, sync, signing, finalizer, now, .. } = self;
        let context = &mut Context { now: *now, state, peers };
        sync.advance(context)?;
        while let Some(change) = context.peers.poll_change() {
            match (change, &mut *signing) {
                (LinkChange::Dialed(connection), _) => {
                    // Clients may have sent these while the node had no link.
                    let pending = context
                        .state
                        .mempool
                        .collect_pending_transactions(MAX_GREETING_TRANSACTIONS);
                    for batch in pending.chunks(MAX_REBROADCAST_TRANSACTIONS) {
                        context.peers.send(connection, Message::Transactions(batch.to_vec()));
                    }
                }
                (LinkChange::Closed(connection), _) => sync.remove_source(connection),
                (LinkChange::Reachability { signer, is_reachable }, Some(signing)) => {
                    signing.voter.set_reachable(signer, is_reachable);
                    signing.is_stale = true;
                }
                (LinkChange::Reachability { .. }, None) => {}
            }
        }
        let mut has_new_data = sync.take_new_data();
        if let Some(signing) = signing {
            signing.is_stale |= has_new_data;
            signing.advance(context, sync)?;
            signing.is_stale = sync.take_new_data();
            has_new_data |= signing.is_stale;
        }
        finalizer.is_due |= has_new_data && context.state.is_behind();
        finalizer.observe_state(context.now, context.state, context.peers);
        let created = self.signing.as_mut().map(|signing| mem::take(&mut signing.transactions));
        if let Some(transactions) = created.filter(|transactions| !transactions.is_empty()) {
            self.admit_transactions(&transactions, Origin::Client, None)?;
        }
        Ok(())
    }

    fn flush_links(&mut self) {
        let Self { peers, links, state, signing, now, suspended_time, .. } = self;
        let lease_time = *now + *suspended_time;
        peers.leases.advance(&create_lease_context(lease_time, state, signing.as_ref()));
        peers.flush(lease_time, |peer| links.piggyback_status(*now, peer, state));
    }
}

impl Protocol for Engine {
    fn handle_input(&mut self, now: Duration, input: Input) -> Result<(), EngineError> {
        self.set_time(now)?;
        let Self { links, peers, state, now, .. } = self;
        match input {
            Input::Connected { connection, node_id, address, is_outbound } => {
                links.handle_connected(
                    *now,
                    (connection, node_id, address, is_outbound),
                    peers,
                    state,
                );
            }
            Input::DialFailed { address } => links.handle_dial_failure(*now, address),
            Input::Disconnected { connection } => {
                links.handle_disconnected(*now, connection, peers)
            }
            Input::Received { connection, messages } => {
                for message in messages {
                    self.handle_message(connection, message)?;
                }
            }
            Input::Timer => self.handle_timer()?,
            Input::Completed(Completion::Persisted(result)) => {
                result?;
                state.persistence.complete_sync();
                self.finalizer.report_checkpoints(state, peers);
            }
            Input::Completed(Completion::Verified(verdict)) => {
                panic!("{verdict:?} answers no Job::Verify")
            }
        }
        self.state.check_trusted_history()?;
        self.propagate_changes()?;
        self.flush_links();
        Ok(())
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.peers.poll_output().or_else(|| {
            let position = self.state.get_write_position();
            self.state.persistence.start_sync(position).then_some(Output::Job(Job::Persist))
        })
    }

    fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.finalizer.can_execute().then_some(self.now),
            self.state.dag.has_unstarted_timers().then_some(self.now),
            self.miner.get_deadline(&self.state),
            self.sync.get_deadline(),
            self.peers.get_batch_deadline(),
            self.signing.as_ref().and_then(|signing| signing.get_deadline(&self.state)),
        ];
        deadlines.into_iter().flatten().fold(self.tick_at, Duration::min).max(self.now)
    }

    fn get_engine(&mut self) -> &mut Engine {
        self
    }
}
