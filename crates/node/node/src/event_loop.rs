//! Feeds a gadget its inputs and performs its outputs, on one thread.

use std::{
    future::{pending, poll_fn},
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use pawl_finality::signer_policy::check_genesis_time;
use pawl_gadget::{ChainMessage, Completion, Input, Job, MAX_PRIORITY_TIME, Message, Output};
use pawl_network::{LinkId, Network, NetworkEvent, ReservedPeer};
use pawl_peers::{ConnectionId, NodeId, encode_frame};
use pawl_rpc::{RpcServer, ServedEngine};
use pawl_signer::GuardEvent;
use pawl_store::Store;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing::{debug, error, info, warn};

use crate::{
    NodeConfig,
    bootstrap::BootstrapResolver,
    frame_decoder::{DecodedEvent, FrameDecoder},
    heap_policy::HeapPolicy,
    hosted_chain::HostedChain,
    job_pool::JobPool,
    logging::Logger,
    metrics::Metrics,
    remote_signer::RemoteGuard,
    suspend::SuspensionClock,
    timer::Timer,
};

/// After this much work the loop lets the runtime poll sockets and run handshake and RPC tasks.
const YIELD_INTERVAL: Duration = Duration::from_millis(1);
/// A smaller step of the wall clock is not passed to the engine.
const MIN_CLOCK_STEP: Duration = Duration::from_secs(10);

pub(crate) struct Signals {
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
}

impl Signals {
    pub fn install() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
        })
    }

    pub async fn wait_for_stop(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// What the peers of the chain `C` send.
type PeerMessage<C> = Message<ChainMessage<C>>;

enum Wakeup<C: HostedChain> {
    Timer(io::Result<()>),
    Network(DecodedEvent<PeerMessage<C>>),
    Completed(Completion),
    GuardReply(Result<Vec<u8>, String>),
    Driver(C::DriverEvent),
    Rpc,
    Resolved(Vec<SocketAddr>),
    Reload,
    Stop,
}

pub(crate) struct EventLoop<C: HostedChain> {
    pub config_path: PathBuf,
    pub config: NodeConfig,
    /// The instant at which the gadget's clock reads zero.
    pub clock_origin: Instant,
    /// The Unix time of `clock_origin`, as the engine last received it.
    pub unix_time_origin: Duration,
    pub suspension_clock: SuspensionClock,
    pub chain: C,
    pub store: Arc<dyn Store>,
    pub jobs: JobPool,
    /// If present, it takes the requests to the guard in place of `jobs`.
    pub remote_guard: Option<RemoteGuard>,
    pub network: Network,
    pub decoder: FrameDecoder<PeerMessage<C>>,
    pub rpc: Option<RpcServer<C::Engine>>,
    pub resolver: BootstrapResolver,
    pub signals: Signals,
    pub logger: Logger,
    pub metrics: Metrics,
    pub heap_policy: HeapPolicy,
}

async fn wait_for_requests(rpc: &mut Option<RpcServer<impl ServedEngine>>) {
    match rpc {
        Some(rpc) => rpc.wait_for_requests().await,
        None => pending().await,
    }
}

async fn wait_for_guard_reply(guard: &mut Option<RemoteGuard>) -> Result<Vec<u8>, String> {
    match guard {
        Some(guard) => guard.wait_for_reply().await,
        None => pending().await,
    }
}

async fn select_in_order<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        value = first => value,
        value = second => value,
    }
}

impl<C: HostedChain> EventLoop<C> {
    /// Returns `Ok` after SIGTERM or SIGINT, with all writes durable.
    pub async fn run_until_stopped(mut self) -> Result<()> {
        let context = self.chain.get_gadget().get_checkpoints().get_election().get_context();
        if context.parent.height == 0 {
            let clock_ms = self.unix_time_origin.as_millis() as u64;
            check_genesis_time(context.get_parent_time_ms(), context.anchor.is_some(), clock_ms)
                .context("genesis_file")?;
        }
        let mut timer = Timer::new().context("cannot create the timer")?;
        let (mut busy_duration, mut priority_duration) = (Duration::ZERO, Duration::ZERO);
        let mut deadline = self.finish_turn()?;
        loop {
            let wakeup = self.wait_for_wakeup(timer.wait_until(deadline), priority_duration).await;
            let is_priority =
                matches!(wakeup, Wakeup::Network(_) | Wakeup::Completed(_) | Wakeup::GuardReply(_));
            let now = self.clock_origin.elapsed();
            self.chain.get_gadget().set_suspended_time(self.suspension_clock.read_suspended_time());
            let origin = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(now);
            if origin.abs_diff(self.unix_time_origin) > MIN_CLOCK_STEP {
                self.unix_time_origin = origin;
                self.chain.set_unix_time_origin(origin);
            }
            self.update_remote_guard(now, None)?;
            match wakeup {
                Wakeup::GuardReply(reply) => self.update_remote_guard(now, Some(reply))?,
                Wakeup::Timer(result) => {
                    result.context("cannot wait for the timer")?;
                    self.chain.handle_input(now, Input::Timer)?;
                }
                Wakeup::Network(event) => {
                    let input = self.convert_decoded_event(event);
                    self.chain.handle_input(now, input)?;
                }
                Wakeup::Completed(completion) => {
                    let is_sync = matches!(completion, Completion::Persisted(_));
                    self.chain.handle_input(now, Input::Completed(completion))?;
                    if is_sync {
                        self.serve_requests(now)?;
                    }
                }
                Wakeup::Driver(event) => self.chain.handle_driver_event(now, event)?,
                Wakeup::Rpc => self.serve_requests(now)?,
                Wakeup::Resolved(addresses) => {
                    self.chain.get_gadget().set_bootstrap_addresses(&addresses)
                }
                Wakeup::Reload => self.reload_config(now),
                Wakeup::Stop => break,
            }
            deadline = self.finish_turn()?;
            let turn_duration = self.clock_origin.elapsed() - now;
            self.metrics.record_input_duration(turn_duration);
            priority_duration =
                if is_priority { priority_duration + turn_duration } else { Duration::ZERO };
            busy_duration += turn_duration;
            if busy_duration >= YIELD_INTERVAL {
                busy_duration = Duration::ZERO;
                tokio::task::yield_now().await;
            }
        }
        self.store.sync()?;
        info!("node stopped");
        Ok(())
    }

    /// Frames and completions go first, until `priority_duration`, the sum of their turns since the
    /// last other turn, reaches [`MAX_PRIORITY_TIME`].
    async fn wait_for_wakeup(
        &mut self,
        timer: impl Future<Output = io::Result<()>>,
        priority_duration: Duration,
    ) -> Wakeup<C> {
        // `select!` starts at a random branch, so no source starves another of its group.
        let poll_event =
            poll_fn(|it| self.decoder.poll_event(it, |it| self.network.poll_event(it)));
        let priority_wakeup = async {
            tokio::select! {
                event = poll_event => Wakeup::Network(event),
                completion = self.jobs.wait_for_completion() => Wakeup::Completed(completion),
                reply = wait_for_guard_reply(&mut self.remote_guard) => Wakeup::GuardReply(reply),
            }
        };
        let other_wakeup = async {
            tokio::select! {
                result = timer => Wakeup::Timer(result),
                event = self.chain.wait_for_driver_event() => Wakeup::Driver(event),
                () = wait_for_requests(&mut self.rpc) => Wakeup::Rpc,
                addresses = self.resolver.wait_for_addresses() => Wakeup::Resolved(addresses),
                _ = self.signals.hangup.recv() => Wakeup::Reload,
                _ = self.signals.terminate.recv() => Wakeup::Stop,
                _ = self.signals.interrupt.recv() => Wakeup::Stop,
            }
        };
        if priority_duration < MAX_PRIORITY_TIME {
            select_in_order(priority_wakeup, other_wakeup).await
        } else {
            select_in_order(other_wakeup, priority_wakeup).await
        }
    }

    /// Performs the outputs and the periodic work. Returns the gadget's deadline.
    fn finish_turn(&mut self) -> Result<Instant> {
        self.perform_outputs()?;
        let now = self.clock_origin.elapsed();
        if let Some(rpc) = &mut self.rpc {
            rpc.answer_submissions(self.chain.get_engine());
        }
        if self.chain.get_gadget().needs_lease(now) {
            self.resolver.request_lookup(now);
        }
        if let Some(reservations) = self.chain.get_gadget().poll_reservations() {
            self.network.set_reserved_peers(&Vec::from_iter(reservations.iter().map(|it| {
                ReservedPeer { ip_address: it.ip_address, key: it.node_id.map(|id| id.0) }
            })));
        }
        self.heap_policy.update_allocator(now);
        if self.logger.is_status_due(now) {
            self.logger.log_status(now, &self.chain.report_status(now)?);
        }
        let mut deadline = self.chain.get_deadline();
        if let Some(guard) = &mut self.remote_guard {
            let suspended_time = self.suspension_clock.read_suspended_time();
            let gadget = self.chain.get_gadget();
            let priority = gadget.get_takeover_priority(now);
            guard.start_call(now + suspended_time, priority, gadget.get_approved_changes());
            let guard_deadline = guard.client.get_deadline().unwrap_or(Duration::MAX);
            deadline = deadline.min(guard_deadline.saturating_sub(suspended_time));
        }
        Ok(self.clock_origin + deadline)
    }

    /// Passes the engine the result of `reply`, or the end of the guard's lease. Rule G11.
    fn update_remote_guard(
        &mut self,
        now: Duration,
        reply: Option<Result<Vec<u8>, String>>,
    ) -> Result<()> {
        let Some(RemoteGuard { client, .. }) = &mut self.remote_guard else { return Ok(()) };
        let lease_time = now + self.suspension_clock.read_suspended_time();
        match reply {
            Some(reply) => client.handle_reply(lease_time, reply),
            None => client.expire_lease(lease_time),
        }
        while let Some(event) = client.poll_event() {
            match event {
                GuardEvent::Response(response) => {
                    self.chain.handle_input(now, Input::Completed(Completion::Signed(response)))?;
                }
                GuardEvent::State(state) => self.chain.get_gadget().set_guard_state(now, state)?,
            }
        }
        Ok(())
    }

    fn perform_outputs(&mut self) -> Result<()> {
        while let Some(output) = self.chain.poll_output() {
            match output {
                Output::Send { connection, messages } => {
                    self.network.send_frame(connection.0, &encode_frame(&messages));
                }
                Output::Dial { address } => self.network.dial_address(address),
                Output::Disconnect { connection, reason } => {
                    debug!(connection = connection.0, reason, "closing a peer connection");
                    self.close_link(connection.0);
                }
                Output::Job(job) => match (job, &mut self.remote_guard) {
                    (Job::Sign(request), Some(guard)) => {
                        let committee = self.chain.get_gadget().get_checkpoints().get_committee();
                        guard.client.submit_request(request, committee.clone());
                    }
                    (job, _) => self.jobs.submit_job(job),
                },
                Output::Event(event) => {
                    self.logger.log_event(&event);
                    self.metrics.record_event(&event);
                    self.heap_policy.record_event(&event);
                    if let Some(rpc) = &self.rpc {
                        rpc.handle_event(&event);
                    }
                }
            }
        }
        self.network.flush_links();
        Ok(())
    }

    fn close_link(&mut self, link: LinkId) {
        self.network.close_link(link);
        self.decoder.discard_events(link);
    }

    fn convert_decoded_event(
        &mut self,
        event: DecodedEvent<PeerMessage<C>>,
    ) -> Input<ChainMessage<C>> {
        match event {
            DecodedEvent::Frame { link, messages: Ok(messages) } => {
                Input::Received { connection: ConnectionId(link), messages }
            }
            DecodedEvent::Frame { link, messages: Err(error) } => {
                self.close_link(link);
                let gadget = self.chain.get_gadget();
                gadget.report_malformed_frame(ConnectionId(link), &error.to_string());
                let error = io::Error::new(io::ErrorKind::InvalidData, error);
                self.convert_event(NetworkEvent::Disconnected { link, error })
            }
            DecodedEvent::Other(event) => self.convert_event(event),
        }
    }

    fn convert_event(&mut self, event: NetworkEvent) -> Input<ChainMessage<C>> {
        match event {
            NetworkEvent::Connected { link, peer_key, address, is_outbound } => {
                debug!(connection = link, %address, is_outbound, "peer connected");
                let (connection, node_id) = (ConnectionId(link), NodeId(peer_key));
                Input::Connected { connection, node_id, address, is_outbound }
            }
            NetworkEvent::DialFailed { address, error } => {
                debug!(%address, error = error.to_string(), "dial failed");
                self.chain.get_gadget().report_dial_error(address, &error.to_string());
                Input::DialFailed { address }
            }
            NetworkEvent::Received { .. } => unreachable!("the decoder takes every frame"),
            NetworkEvent::Disconnected { link, error } => {
                debug!(connection = link, error = error.to_string(), "peer disconnected");
                if error.kind() == io::ErrorKind::InvalidData {
                    self.metrics.malformed_frame_count += 1;
                }
                Input::Disconnected { connection: ConnectionId(link) }
            }
        }
    }

    fn serve_requests(&mut self, now: Duration) -> Result<()> {
        let Self { rpc, chain, metrics, network, .. } = self;
        if let Some(rpc) = rpc {
            let context = chain.get_gadget().get_checkpoints().get_election().get_context();
            let block_interval = Duration::from_millis(context.parameters.block_interval_ms);
            let engine = chain.get_engine();
            rpc.serve_requests(engine, now, |status| {
                metrics.render_text(status, block_interval, network)
            })?;
        }
        Ok(())
    }

    /// Applies the file's hash rate. An invalid file changes nothing.
    fn reload_config(&mut self, now: Duration) {
        if pawl_text_file::is_pipe(&self.config_path) {
            return error!("config not reloaded, because it came from a pipe");
        }
        match NodeConfig::load(&self.config_path) {
            Ok(config) => {
                let hash_rate = config.get_hash_rate();
                self.chain.set_hash_rate(now, hash_rate);
                self.config.miner = config.miner.clone();
                info!(hash_rate, "hash rate reloaded");
                if config != self.config {
                    warn!("changes to settings other than miner.hash_rate need a restart");
                }
            }
            Err(error) => error!(error = format!("{error:#}"), "config not reloaded"),
        }
    }
}
