//! Dispatches inputs to the components of a node.

use std::{collections::VecDeque, mem, net::SocketAddr, sync::Arc, time::Duration};

use pawl_agreement::{Voter, VoterCompletion, VoterMessage, VoterTiming};
use pawl_certificate::{Hash, ProtocolVersion, encode};
use pawl_finality::{BlockState, signer_policy::SignerPolicy};
use pawl_peers::{
    ConnectionId, Endpoint, LEASE_DURATION, LinkChange, LinkManager, LinkOutput, Peer, Peers,
    Quota, Reservation, SignedAddressRecord,
};
use pawl_signer::{GuardState, SignRequest, SignResponse, TakeoverPriority};
use pawl_status::{ChangeState, RefusedFork, Status};
use pawl_store::StoreResult;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tracing::warn;

use crate::{
    ChainBackend, ChainInput, CheckpointChain, Completion, Context, EngineError, GadgetConfig,
    GadgetGenesis, Input, Job, MESSAGE_COST, Message, Output, Persistence, Priority, RefusedForks,
    StakeAction, Verdict, Verification, WritePosition,
    block_dates::BlockDateRecorder,
    certificate_sync::CertificateSync,
    change_status::classify_change,
    clock::Clock,
    finalizer::Finalizer,
    gadget_verdict::GadgetVerdict,
    guard_queue::SignPurpose,
    history::History,
    lease_proofs::{LeaseProofs, Route},
    link_view::LinkView,
    readiness::{
        ChainPosition, HeartbeatState, NotReadyReason, check_chain, check_readiness,
        find_contact_age,
    },
    signing::{Signing, VoterInput},
    snapshot::complete_installation,
    status::{StatusSource, find_attested_height},
    store_identity::check_identity,
    tip_queue::TipQueue,
    vote_quota::estimate_cost,
};

/// Time between rounds of periodic work, normally and while links are being opened.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const CONNECTING_TICK_INTERVAL: Duration = Duration::from_millis(250);

/// The time to hash one full chunk. The number of chunks is unknown when a job starts.
const STATE_HASH_COST: Duration = Duration::from_millis(1);

/// One node, beside the chain `B`.
///
/// After each call that takes `&mut self`, the host drains [`Self::poll_output`] and
/// [`Self::poll_command`], and reads [`Self::get_deadline`] again.
/// `now` is monotonic and starts anywhere.
pub struct Gadget<B: ChainBackend> {
    context: Context<B::Message>,
    backend: B,
    links: LinkManager,
    lease_proofs: LeaseProofs,
    certificate_sync: CertificateSync<B::Message>,
    tip_queue: TipQueue,
    finalizer: Finalizer,
    block_dates: BlockDateRecorder,
    history: History<B::Message>,
    signing: Option<Signing>,
    clock: Clock,
    tick_at: Duration,
    is_slice_deferred: bool,
    /// [`CheckpointChain::get_revision`] and [`ChainBackend::get_revision`], as the components last saw them.
    checkpoint_revision: Option<[u64; 3]>,
    backend_revision: u64,
}

impl<B: ChainBackend> Gadget<B> {
    /// Resumes from the store, or starts at genesis. `open_backend` runs once the store is known to
    /// belong to this chain.
    pub fn open(
        config: GadgetConfig,
        genesis: &GadgetGenesis,
        now: Duration,
        open_backend: impl FnOnce(&mut ChaCha8Rng) -> StoreResult<B>,
    ) -> Result<Self, EngineError> {
        let (store, scheme) = (&config.store, &config.scheme);
        let mut rng = ChaCha8Rng::from_seed(config.random_seed);
        check_identity(&**store, genesis.chain_id, B::SCHEMA_VERSION)?;
        complete_installation::<B>(&config)?;
        let mut backend = open_backend(&mut rng)?;
        let mut checkpoints = CheckpointChain::open::<B>(genesis, &config, now)?;
        checkpoints.initialize_checkpoint_time()?;
        let height_context = checkpoints.election.get_context();
        backend.set_parameters(height_context.get_version(), &height_context.parameters)?;
        let history = History::open::<B>(&config, genesis, &checkpoints)?;
        let view = &LinkView(&checkpoints, &backend);
        let mut links =
            LinkManager::open(now, config.links, store.clone(), scheme.clone(), view, &mut rng)?;
        let mut approved_hashes = Vec::new();
        for change in &config.approved_changes {
            let hash = change.compute_hash(&genesis.chain_id);
            if let (ChangeState::Inapplicable, reason) = classify_change(height_context, change) {
                warn!(%hash, reason, "an approved change is not proposed");
                // Only a change for a later revision, or after version 1, can still become applicable.
                if ProtocolVersion(height_context.get_version()).has_announcements()
                    && change.parameters.revision <= height_context.parameters.revision + 1
                {
                    continue;
                }
            }
            approved_hashes.push(hash);
        }
        links.set_standby(config.guard.as_ref().is_some_and(|it| it.standby_reason.is_some()));
        links.set_approved_changes(approved_hashes.into_iter().rev());
        // A killed process can leave writes that are readable and not yet durable.
        store.sync()?;
        let persistence = Persistence::new(get_write_position(&checkpoints, &backend));
        let mut voter =
            config.guard.map(|guard| Voter::new(config.voter, guard, scheme.clone(), now));
        if let Some(voter) = &mut voter {
            *voter.get_policy_mut() = SignerPolicy {
                unix_time_origin: config.unix_time_origin,
                approved_changes: config.approved_changes,
            };
        }
        let mut gadget = Self {
            finalizer: Finalizer::new(voter.is_some(), &checkpoints, now),
            block_dates: BlockDateRecorder::open(&**store)?,
            signing: voter.map(|voter| Signing::new(voter, scheme.clone())),
            context: Context {
                lease_time: now,
                unix_time: config.unix_time_origin + now,
                now,
                checkpoints,
                is_restoring: false,
                peers: Peers::default(),
                persistence,
                refused_forks: RefusedForks::load(&**store)?,
                outputs: VecDeque::new(),
            },
            backend,
            links,
            lease_proofs: LeaseProofs::new(scheme.clone(), rng.random()),
            certificate_sync: CertificateSync::new(),
            tip_queue: TipQueue::default(),
            history,
            clock: Clock::new(config.unix_time_origin),
            tick_at: now,
            is_slice_deferred: false,
            checkpoint_revision: None,
            backend_revision: 0,
        };
        // Requests the signature of the address record, which the first `Hello` needs.
        gadget.handle_tick()?;
        Ok(gadget)
    }

    pub fn handle_input(
        &mut self,
        now: Duration,
        input: Input<B::Message>,
    ) -> Result<(), EngineError> {
        self.set_time(now)?;
        let Self { context: Context { now, checkpoints, peers, .. }, backend, links, .. } = self;
        match input {
            Input::Connected { connection, node_id, address, is_outbound } => {
                let endpoint = Endpoint { node_id, address, is_outbound };
                links.handle_connected(
                    *now,
                    connection,
                    endpoint,
                    peers,
                    &LinkView(checkpoints, backend),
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
                self.context.persistence.complete_sync();
                self.finalizer.report_checkpoints(&mut self.context);
                if let Some(signing) = &mut self.signing {
                    signing.sync_monitor.complete_sync(self.context.now);
                }
            }
            Input::Completed(Completion::Verified(verdict)) => self.handle_verdict(verdict)?,
            Input::Completed(Completion::Signed(response)) => self.handle_signature(response)?,
        }
        self.restore_snapshot()?;
        self.context.checkpoints.check_trusted_history()?;
        self.context.checkpoints.check_next_version()?;
        self.propagate_changes()?;
        self.flush_links();
        Ok(())
    }

    /// Delivers an event of the backend's driver.
    pub fn handle_event(
        &mut self,
        now: Duration,
        event: B::DriverEvent,
    ) -> Result<(), EngineError> {
        self.set_time(now)?;
        self.backend.handle_event(&mut self.context, event)?;
        self.propagate_changes()?;
        self.flush_links();
        Ok(())
    }

    /// Returns the next command for the backend's driver.
    pub fn poll_command(&mut self) -> Option<B::DriverCommand> {
        self.backend.poll_command()
    }

    pub fn poll_output(&mut self) -> Option<Output<B::Message>> {
        let Context { now, outputs, peers, persistence, checkpoints, .. } = &mut self.context;
        outputs.pop_front().or_else(|| match peers.poll_output() {
            Some(LinkOutput::Send { connection, messages }) => {
                Some(Output::Send { connection, messages })
            }
            Some(LinkOutput::Dial { address }) => Some(Output::Dial { address }),
            Some(LinkOutput::Disconnect { connection, reason }) => {
                Some(Output::Disconnect { connection, reason })
            }
            None => {
                persistence.start_sync(get_write_position(checkpoints, &self.backend)).then(|| {
                    if let Some(signing) = &mut self.signing {
                        signing.sync_monitor.start_sync(*now);
                    }
                    Output::Job(Job::Persist)
                })
            }
        })
    }

    /// Returns when the host should deliver `Input::Timer`.
    pub fn get_deadline(&self) -> Duration {
        let Context { now, checkpoints, .. } = &self.context;
        let is_due = self.finalizer.can_execute()
            || self.checkpoint_revision != Some(checkpoints.get_revision());
        let deadlines = [
            is_due.then_some(*now),
            self.certificate_sync.get_deadline(),
            self.history.get_deadline(),
            self.lease_proofs.get_deadline(),
            self.get_heartbeat_deadline(),
            self.backend.get_deadline(),
            self.get_voter_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.tick_at, Duration::min).max(*now)
    }

    pub fn get_checkpoints(&self) -> &CheckpointChain {
        &self.context.checkpoints
    }

    /// Returns the most recently refused forks, oldest first.
    pub fn get_refused_forks(&self) -> &[RefusedFork] {
        self.context.refused_forks.get_forks()
    }

    pub fn get_voter_timing(&self) -> Option<VoterTiming> {
        self.signing.as_ref().map(|signing| signing.voter.get_timing())
    }

    pub fn get_backend(&self) -> &B {
        &self.backend
    }

    pub fn get_backend_mut(&mut self) -> &mut B {
        &mut self.backend
    }

    /// Runs an operation that only this chain has, such as a client's submission.
    pub fn call_backend<T>(
        &mut self,
        now: Duration,
        operation: impl FnOnce(&mut B, &mut Context<B::Message>) -> StoreResult<T>,
    ) -> Result<T, EngineError> {
        self.set_time(now)?;
        let value = operation(&mut self.backend, &mut self.context)?;
        self.flush_links();
        Ok(value)
    }

    pub fn get_persistence(&self) -> &Persistence {
        &self.context.persistence
    }

    /// Closes a connection on which the host could not decode a frame, and reports `error`.
    pub fn report_malformed_frame(&mut self, connection: ConnectionId, error: &str) {
        let Context { now, peers, .. } = &mut self.context;
        self.links.handle_malformed_frame(*now, connection, error, peers);
    }

    /// Takes the cause of an `Input::DialFailed`, for the log and the status.
    pub fn report_dial_error(&mut self, address: SocketAddr, error: &str) {
        self.links.record_dial_error(address, error, &mut self.context.peers);
    }

    /// Replaces the bootstrap addresses, after their host names were resolved again.
    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        self.links.set_bootstrap_addresses(addresses);
    }

    /// Returns all peers for which the host must reserve resources, once after each change (rule S21).
    pub fn poll_reservations(&mut self) -> Option<&[Reservation]> {
        self.links.poll_reservations()
    }

    /// Sets the total time for which the monotonic clock has stood still. Leases expire during it.
    pub fn set_suspended_time(&mut self, suspended_time: Duration) {
        self.links.set_suspended_time(suspended_time);
    }

    /// Follows a step of the wall clock. `origin` is the Unix time at which the monotonic clock read zero.
    pub fn set_wall_time_origin(&mut self, origin: Duration) {
        self.clock.set_wall_origin(origin);
        self.update_unix_times();
        let Some(signing) = &mut self.signing else { return };
        let stake = &self.context.checkpoints.election.get_context().parameters.stake;
        match self.clock.get_signer_origin(Duration::from_millis(stake.trusting_period_ms)) {
            Some(origin) => signing.voter.get_policy_mut().unix_time_origin = origin,
            None => {
                warn!(?origin, "the wall clock stepped back too far; the signer ignores the step")
            }
        }
    }

    /// Takes a change of a remote guard's state that completes no request (rule G11).
    pub fn set_guard_state(&mut self, now: Duration, state: GuardState) -> Result<(), EngineError> {
        self.set_time(now)?;
        self.update_guard(state);
        Ok(())
    }

    /// Returns why this node's signer cannot vote at `now`, if it has one (rule A20).
    pub fn find_not_ready_reason(&self, now: Duration) -> Option<NotReadyReason> {
        let (signing, times) = (self.signing.as_ref()?, (now, self.links.get_lease_time(now)));
        check_readiness(&self.context, &self.backend, &self.finalizer, signing, times).err()
    }

    /// Returns what this node tells its remote guard (rule G10).
    pub fn get_takeover_priority(&self, now: Duration) -> TakeoverPriority {
        let reason = self.find_not_ready_reason(now);
        reason.map_or(TakeoverPriority::Ready, |reason| reason.get_takeover_priority())
    }

    /// Returns the hashes of the changes that this node's operator approves, and that can still apply.
    pub fn get_approved_changes(&self) -> &[Hash] {
        self.links.get_approved_changes()
    }

    /// Returns whether the node lacks a source of leases. It verifies no proof.
    pub fn needs_lease(&self, now: Duration) -> bool {
        let age = self.context.peers.get_leases().get_claimed_age(self.links.get_lease_time(now));
        age.is_none_or(|age| age > LEASE_DURATION)
    }

    /// Returns whether clients may read the final state, because it is durable (rule R2). Otherwise
    /// requests a sync, and the host repeats the call directly after each `Completion::Persisted`.
    pub fn prepare_query(&mut self, now: Duration) -> Result<bool, EngineError> {
        self.set_time(now)?;
        Ok(self.finalizer.prepare_query(&mut self.context))
    }

    /// Returns the status at the newest clock reading. It names the newest durable checkpoint.
    pub fn create_status(&self) -> StoreResult<Status> {
        let parameters = &self.context.checkpoints.election.get_context().parameters;
        let chain = self.backend.create_summary()?;
        let source = StatusSource {
            context: &self.context,
            finalizer: &self.finalizer,
            signing: self.signing.as_ref(),
            not_ready_reason: self.find_not_ready_reason(self.context.now),
            lease_time: self.links.get_lease_time(self.context.now),
            pending_lease_height: self.lease_proofs.get_pending_height(&self.context),
            tip: self.backend.get_tip(),
            restored_dates: self.block_dates.find_restored_dates(&chain),
            chain,
            confirmation_delay: parameters.get_confirmation_delay(),
            term_length: parameters.term_length,
            history_reason: self.history.describe_delay(&self.context),
        };
        let mut status = source.create_status();
        status.pruning_blocked_reason = self.history.describe_blocked_pruning(&self.context);
        if let Some(signer) = &mut status.signer {
            signer.stake_end_time_ms = self.backend.find_stake_end_time_ms(&signer.public_key);
        }
        Ok(status)
    }

    /// A repeated reading may predate the last call's changes, so it starts no timer (rule T1).
    fn set_time(&mut self, now: Duration) -> StoreResult<()> {
        if now > self.context.now {
            (self.context.now, self.context.lease_time) = (now, self.links.get_lease_time(now));
            self.update_unix_times();
            self.backend.advance_clock(now)?;
        }
        Ok(())
    }

    fn update_unix_times(&mut self) {
        let Context { now, lease_time, unix_time, checkpoints, .. } = &mut self.context;
        let certified_time_ms = checkpoints.election.get_context().get_parent_time_ms();
        let times =
            self.clock.read_times(*now, *lease_time, Duration::from_millis(certified_time_ms));
        (*unix_time, checkpoints.wall_time) = (times.confirmed_time, times.wall_time);
        checkpoints.certificates.set_unix_time(times.trust_time);
    }

    /// Once a snapshot is complete, continues from it as a restart would.
    fn restore_snapshot(&mut self) -> Result<(), EngineError> {
        let Self { context, backend, history, .. } = self;
        let Some((checkpoints, root_certificate)) = history.install_snapshot::<B>(context)? else {
            return Ok(());
        };
        backend.reload_tables(context.now)?;
        let height_context = checkpoints.election.get_context();
        backend.set_parameters(height_context.get_version(), &height_context.parameters)?;
        let finalizer = Finalizer::new(self.signing.is_some(), &checkpoints, context.now);
        self.finalizer.lag = mem::replace(&mut self.finalizer, finalizer).lag;
        context.checkpoints = checkpoints;
        // It proves that the node is still behind.
        self.certificate_sync.handle_certificate(context, None, root_certificate);
        Ok(())
    }

    fn get_heartbeat_deadline(&self) -> Option<Duration> {
        self.signing.as_ref()?.heartbeats.get_deadline()
    }

    fn get_voter_deadline(&self) -> Option<Duration> {
        self.signing.as_ref()?.get_deadline(&self.context.checkpoints)
    }

    fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: Message<B::Message>,
    ) -> StoreResult<()> {
        let Self { context, backend, links, certificate_sync: sync, signing, history, .. } = self;
        let (now, mut sender) = (context.now, None);
        if let Some(peer) = context.peers.get_mut(connection) {
            (peer.last_received_at, sender) = (now, peer.signer);
            if let Some(is_standby) = message.is_from_standby() {
                peer.record_role(now, is_standby);
            }
            // Rule S9. The handlers charge the other messages, except requested certificates.
            if matches!(
                message,
                Message::Link(_) | Message::Certificate(_) | Message::LeaseProof(_)
            ) && !context.peers.charge_quota(now, connection, Quota::Control, MESSAGE_COST)
            {
                return Ok(());
            }
        } else if !matches!(message, Message::Link(_)) {
            return Ok(());
        }
        match message {
            Message::Link(message) => {
                let view = &LinkView(&context.checkpoints, backend);
                if let Some(status) =
                    links.handle_message(now, connection, message, &mut context.peers, view)?
                {
                    sync.handle_status(context, connection, &status)?;
                    if let Some(signing) =
                        signing.as_mut().filter(|_| context.peers.is_trusted(connection))
                    {
                        signing.outage_monitor.record_peer_tip(status.tip);
                    }
                    if history.advance_sync(context, true)? {
                        return Ok(());
                    }
                    if context.peers.get(connection).is_some_and(Peer::is_vote_link) {
                        self.tip_queue.push_tip(connection, status.tip);
                    } else {
                        let input = ChainInput::PeerTip { connection, tip: status.tip };
                        backend.handle_input(context, input)?;
                    }
                }
            }
            Message::Certificate(certificate) => {
                sync.handle_certificate(
                    context,
                    Some(connection),
                    Arc::unwrap_or_clone(certificate),
                );
            }
            Message::GetCertificates { id, height } => {
                CertificateSync::handle_request(context, connection, id, height)?;
            }
            Message::Certificates { id, page } => {
                sync.handle_response(context, connection, id, page)?
            }
            Message::Voter(message) => {
                if let (Some(signing), Some(sender)) = (signing, sender)
                    && signing.charge_message(context, connection, &sender, estimate_cost(&message))
                    && !(matches!(*message, VoterMessage::PivotTimeAnswer(_))
                        && signing.is_term_outdated(context))
                {
                    self.run_voter(VoterInput::Message(sender, message))?;
                }
            }
            Message::LeaseProof(message) => {
                let route = Route::Link(connection);
                self.lease_proofs.handle_message(context, signing.as_ref(), route, message);
            }
            Message::Heartbeat(heartbeat) => {
                if let (Some(signing), Some(sender)) = (signing, sender)
                    && signing.charge_message(context, connection, &sender, MESSAGE_COST)
                {
                    signing.heartbeats.receive_heartbeat(context, connection, &sender, heartbeat);
                }
            }
            Message::Snapshot(message) => {
                history.handle_snapshot_message(context, connection, message)?
            }
            Message::History(message) => {
                let reported = &self.finalizer.get_reported().0;
                history.handle_history_message(context, connection, message, reported)?;
            }
            Message::Chain(message) => {
                if !history.handle_chain_message(context, connection, &message)?
                    && !context.is_restoring
                {
                    backend.handle_input(context, ChainInput::Received { connection, message })?;
                }
            }
        }
        Ok(())
    }

    fn run_voter(&mut self, input: VoterInput) -> StoreResult<()> {
        let signing = self.signing.as_mut().expect("only a signer has input for a voter");
        signing.run_voter(&mut self.context, &mut self.backend, &mut self.certificate_sync, input)
    }

    fn handle_verdict(&mut self, verdict: Verdict) -> StoreResult<()> {
        let Self { context, backend, .. } = self;
        let verdict = match verdict.downcast() {
            Ok(verdict) => verdict,
            Err(verdict) => return backend.handle_input(context, ChainInput::Verified(verdict)),
        };
        match verdict {
            GadgetVerdict::Votes(id, response) => {
                self.run_voter(VoterInput::Completion(id, VoterCompletion::Verified(*response)))
            }
            GadgetVerdict::Certificates(verdict) => {
                self.certificate_sync.handle_verdict(context, verdict)
            }
            GadgetVerdict::AddressRecords(verdict) => {
                let view = &LinkView(&context.checkpoints, backend);
                self.links.handle_record_verdict(context.now, verdict, &mut context.peers, view)
            }
            GadgetVerdict::StateHash(progress) => {
                context.checkpoints.record_hash_progress(*progress?)
            }
            GadgetVerdict::ManifestPage(verdict) => self.history.handle_verdict(context, *verdict),
            GadgetVerdict::Lease(verdict) => {
                self.lease_proofs.handle_verdict(context, verdict);
                Ok(())
            }
            GadgetVerdict::Evidence(evidence) => evidence.map_or(Ok(()), |evidence| {
                let signing = self.signing.as_mut().expect("only a signer verifies evidence");
                signing.stake_actions.submit_evidence(context, backend, evidence)
            }),
        }
    }

    fn handle_signature(&mut self, response: SignResponse) -> StoreResult<()> {
        let signing = self.signing.as_mut().expect("only a signer emits Job::Sign");
        let records = signing.voter.get_guard_record().zip(response.state.record.as_deref());
        let has_saved = records.is_some_and(|(previous, record)| previous != record);
        let purpose = signing.guard_queue.complete_request(&response, has_saved);
        self.update_guard(response.state.clone());
        let Self { context, backend, links, .. } = self;
        match (purpose, response.result.clone().ok().flatten()) {
            (SignPurpose::Voter(id), _) => {
                self.run_voter(VoterInput::Completion(id, VoterCompletion::Signed(response)))
            }
            (SignPurpose::Lease, signature) => {
                self.lease_proofs.handle_signature(signature);
                Ok(())
            }
            // Only a remote guard fails these, and both are repeated.
            (_, None) | (SignPurpose::ProbeDisk, _) => Ok(()),
            (SignPurpose::AddressRecord(record), Some(signature)) => {
                let record = SignedAddressRecord { record, signature };
                let view = &LinkView(&context.checkpoints, backend);
                links.set_own_record(context.now, record, &mut context.peers, view)
            }
            (SignPurpose::Resume { suspended_term }, Some(signature)) => {
                let (public_key, proof) = (response.state.public_key, Box::new(signature));
                let action = StakeAction::Resume { public_key, suspended_term, proof };
                backend.handle_input(context, ChainInput::SubmitStakeAction(action))
            }
        }
    }

    fn update_guard(&mut self, state: GuardState) {
        let signing = self.signing.as_mut().expect("only a signer has a guard");
        self.links.set_standby(state.standby_reason.is_some());
        signing.update_guard(self.context.now, state);
    }

    /// Execution waits for a timer, so that the host first relays the certificate. The chain's slice
    /// waits for a timer without execution or a due vote, so that the host first sends the votes.
    fn handle_timer(&mut self) -> StoreResult<()> {
        let now = self.context.now;
        self.backend.advance_clock(now)?;
        let has_executed =
            self.finalizer.execute_certificates(&mut self.context, &mut self.backend)?;
        let reported = &self.finalizer.get_reported().0;
        self.history.prune_checkpoints(
            &mut self.context,
            &mut self.backend,
            reported,
            now >= self.tick_at,
        )?;
        if now >= self.tick_at {
            self.handle_tick()?;
        }
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|deadline| deadline <= now);
        if is_due(self.get_heartbeat_deadline()) {
            self.send_heartbeats()?;
        }
        let is_preempted = has_executed || is_due(self.get_voter_deadline());
        // A slice is deferred at most once, so that continuous votes cannot starve the chain.
        self.is_slice_deferred = is_preempted && !self.is_slice_deferred;
        if !self.is_slice_deferred && is_due(self.backend.get_deadline()) {
            self.backend.handle_input(&mut self.context, ChainInput::Timer)?;
        }
        self.is_slice_deferred &= is_due(self.backend.get_deadline());
        Ok(())
    }

    fn handle_tick(&mut self) -> StoreResult<()> {
        self.fetch_required_block()?;
        self.history.handle_tick(&mut self.context, &mut self.links)?;
        let Self { context, backend, links, signing, .. } = self;
        context.refused_forks.save_changes(&*context.checkpoints.store)?;
        self.certificate_sync.schedule_pass();
        backend.handle_input(context, ChainInput::Tick)?;
        if let Some((connection, tip)) = self.tip_queue.pop_due_tip(context.now) {
            backend.handle_input(context, ChainInput::PeerTip { connection, tip })?;
        }
        let required_signers =
            signing.as_ref().map(|it| it.list_required_signers(&context.checkpoints));
        let view = &LinkView(&context.checkpoints, backend);
        links.handle_tick(
            context.now,
            &mut context.peers,
            view,
            &required_signers.unwrap_or_default(),
        )?;
        if let Some(Signing { voter, guard_queue, stake_actions, .. }) = signing {
            if let Some(record) = links.poll_unsigned_record() {
                let request = SignRequest::AddressRecord { record_bytes: encode(&record) };
                guard_queue.send_request(context, SignPurpose::AddressRecord(record), request);
            }
            stake_actions.handle_tick(context, backend, voter, guard_queue)?;
        }
        self.block_dates.handle_tick(&self.context, &self.backend, &self.finalizer)?;
        self.lease_proofs.handle_tick(&mut self.context, self.signing.as_ref());
        self.send_heartbeats()?;
        self.tick_at = self.context.now
            + if self.links.is_connecting() { CONNECTING_TICK_INTERVAL } else { TICK_INTERVAL };
        Ok(())
    }

    /// Renews the evidence of readiness, and tells the members the result (rule A20).
    fn send_heartbeats(&mut self) -> StoreResult<()> {
        let Self { context, backend, finalizer, signing: Some(signing), .. } = self else {
            return Ok(());
        };
        let (now, lease_time) = (context.now, context.lease_time);
        let own_key = signing.voter.get_public_key();
        if signing.sync_monitor.is_probe_due(now) && backend.get_newest_eligible()?.is_none() {
            context.persistence.request_sync();
        }
        if !signing.voter.is_standby() && context.checkpoints.is_member(&own_key) {
            signing.guard_queue.probe_disk(context);
        }
        let delay = context.checkpoints.election.get_context().parameters.get_confirmation_delay();
        signing.outage_monitor.record_backend_state(
            lease_time,
            backend.can_validate_blocks(),
            delay,
        );
        if check_chain(context, backend, finalizer, signing).is_ok()
            && let Some(age) = find_contact_age(context)
        {
            let position =
                ChainPosition { tip: backend.get_tip(), suspended_time: lease_time - now };
            signing.outage_monitor.record_contact(lease_time, age, position, delay);
        }
        let state = match check_readiness(context, backend, finalizer, signing, (now, lease_time)) {
            _ if signing.voter.is_standby() => HeartbeatState::Standby,
            Ok(()) => {
                HeartbeatState::Ready { height: context.checkpoints.get_executed().height + 1 }
            }
            Err(_) => HeartbeatState::NotReady,
        };
        signing.heartbeats.send_heartbeats(context, &own_key, state);
        Ok(())
    }

    /// Fetches the block of the open requirement if it is missing.
    fn fetch_required_block(&mut self) -> StoreResult<()> {
        let Self { context, backend, .. } = self;
        if let Some(hash) = context.checkpoints.get_executed().required_block
            && !context.checkpoints.is_behind()
            && backend.get_block_state(&hash)? == BlockState::Missing
        {
            backend.handle_input(context, ChainInput::FetchBlock { hash, connection: None })?;
        }
        Ok(())
    }

    /// Lets each component react to what the input, or another component, has changed.
    fn propagate_changes(&mut self) -> StoreResult<()> {
        if let Some(hasher) = self.context.checkpoints.take_state_hasher() {
            let job = Verification::for_gadget(Priority::Background, STATE_HASH_COST, || {
                GadgetVerdict::StateHash(hasher.hash_chunks().map(Box::new))
            });
            self.context.start_verification(job);
        }
        while let Some(batch) = self.links.poll_record_batch() {
            let job = Verification::for_gadget(Priority::Chain, batch.estimate_cost(), || {
                GadgetVerdict::AddressRecords(batch.verify_records())
            });
            self.context.start_verification(job);
        }
        let is_restoring = self.history.advance_sync(&mut self.context, false)?;
        if mem::replace(&mut self.context.is_restoring, is_restoring) != is_restoring {
            self.checkpoint_revision = None;
        }
        self.certificate_sync.advance(&mut self.context)?;
        self.observe_revisions()?;
        let Self { context, backend, certificate_sync: sync, signing, finalizer, .. } = self;
        while let Some(change) = context.peers.poll_change() {
            match (change, &mut *signing) {
                (LinkChange::RelayStarted(connection), _) => {
                    backend.handle_input(context, ChainInput::RelayStarted(connection))?;
                }
                (LinkChange::Closed(connection), signing) => {
                    if let Some(signing) = signing {
                        signing.heartbeats.remove_link(connection);
                    }
                    sync.remove_peer(connection);
                    self.tip_queue.remove_peer(connection);
                    self.lease_proofs.remove_link(context, connection);
                    self.history.remove_peer(connection);
                    backend.handle_input(context, ChainInput::LinkClosed(connection))?;
                }
                (LinkChange::Reachability { signer, is_reachable }, Some(signing)) => {
                    signing.voter.set_reachable(signer, is_reachable);
                    signing.is_stale = true;
                }
                (LinkChange::Reachability { .. }, None) => {}
            }
        }
        if let Some(signing) = signing {
            signing.advance(context, backend, sync)?;
        }
        self.lease_proofs.advance(context, signing.as_mut());
        finalizer.observe_checkpoints(context);
        // The voter may have aggregated a certificate.
        self.observe_revisions()
    }

    /// Tells the components of new checkpoints and blocks.
    fn observe_revisions(&mut self) -> StoreResult<()> {
        let revision = Some(self.context.checkpoints.get_revision());
        let has_new_revision = mem::replace(&mut self.checkpoint_revision, revision) != revision;
        if has_new_revision {
            self.certificate_sync.schedule_pass();
            self.backend.handle_input(&mut self.context, ChainInput::CheckpointsChanged)?;
            self.fetch_required_block()?;
        }
        let revision = self.backend.get_revision();
        if mem::replace(&mut self.backend_revision, revision) != revision || has_new_revision {
            self.finalizer.is_due |= self.context.checkpoints.is_behind();
            if let Some(signing) = &mut self.signing {
                signing.is_stale = true;
            }
        }
        Ok(())
    }

    fn flush_links(&mut self) {
        let Self { context: Context { now, checkpoints, peers, .. }, backend, .. } = self;
        for connection in peers.list_flushable_links() {
            let messages = backend.take_deferred_messages(connection);
            if !messages.is_empty() {
                peers.prepend(connection, messages.into_iter().map(Message::Chain).collect());
            }
        }
        let height =
            self.signing.as_ref().and_then(|it| find_attested_height(&it.voter, checkpoints));
        self.links.flush_links(*now, peers, &LinkView(checkpoints, backend), height);
    }
}

fn get_write_position(checkpoints: &CheckpointChain, backend: &impl ChainBackend) -> WritePosition {
    WritePosition {
        checkpoint_height: checkpoints.get_executed().height,
        arrival_index_end: backend.get_next_arrival_index(),
    }
}
